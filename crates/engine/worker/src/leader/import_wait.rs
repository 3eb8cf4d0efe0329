//! How long results are held back for the rest of an import. The preview and the full run go by the same rule.
//!
//! An importer declares its beginning and its end, so the only thing left to guess is that it has died. A declaration
//! may lie, and so only rows that change the graph earn any waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_model::Position;
use tidewater_protocol::sources::Imports;

pub(super) use crate::limits::leader_import_wait::IMPORT_TIMEOUT;
use crate::limits::leader_import_wait::{FIRST_HOLD, FIRST_HOLD_PER_ROW, HOLD_MAX};

/// The imports that have brought new rows to one superstep.
#[derive(Debug)]
pub(super) struct ImportWait {
    began: Duration,
    edges_before: u64,
    rows: u64,
    /// When each import last brought new rows, by the position of its declaration.
    last_heard: BTreeMap<Position, Duration>,
}

impl ImportWait {
    pub(super) fn new(edges_before: u64, now: Duration) -> Self {
        Self { began: now, edges_before, rows: 0, last_heard: BTreeMap::new() }
    }

    /// The new rows of imports so far.
    pub(super) fn rows(&self) -> u64 {
        self.rows
    }

    /// Counts new rows. Without an import to wait for, they earn no waiting.
    pub(super) fn note(&mut self, import: Option<Position>, rows: u64, now: Duration) {
        self.rows += rows;
        if let Some(import) = import
            && rows > 0
        {
            self.last_heard.insert(import, now);
        }
    }

    /// When the superstep must go on, whatever is still arriving.
    pub(super) fn deadline(&self) -> Duration {
        if self.rows > self.edges_before { self.first_deadline() } else { self.began + HOLD_MAX }
    }

    /// The same for an import that outweighs the graph.
    pub(super) fn first_deadline(&self) -> Duration {
        self.began + FIRST_HOLD.max(FIRST_HOLD_PER_ROW.mul_f64(self.rows as f64))
    }

    /// Until when to wait for more rows, unless every import has ended.
    pub(super) fn until(&self, imports: &Imports) -> Option<Duration> {
        let open = self.last_heard.iter().filter(|&(&import, _)| imports.is_open(import));
        open.map(|(_, &heard)| self.deadline().min(heard + IMPORT_TIMEOUT)).max()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::{Import, SourceChange};
    use tidewater_protocol::sources::Sources;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn with_open_import() -> Sources {
        let mut sources = Sources::default();
        sources.apply(1, SourceChange::BeginImport(Import { sources: vec![], rows: u64::MAX, latest: None }));
        sources
    }

    #[test]
    fn an_import_is_waited_for_until_it_ends_or_brings_nothing_new() {
        let (mut wait, mut sources) = (ImportWait::new(0, Duration::ZERO), with_open_import());
        wait.note(None, 1_000, SECOND);
        assert_eq!(wait.until(sources.imports()), None);
        wait.note(Some(1), 1_000, SECOND);
        wait.note(Some(1), 0, 9 * SECOND);
        assert_eq!(wait.until(sources.imports()), Some(SECOND + IMPORT_TIMEOUT));
        sources.apply(2, SourceChange::EndImport { began: 1 });
        assert_eq!(wait.until(sources.imports()), None);
    }

    #[test]
    fn billions_of_rows_make_one_full_run_but_a_trickle_does_not_starve_the_results() {
        let sources = with_open_import();
        let cut_short_at = |edges_before, rows_each_second| {
            let mut wait = ImportWait::new(edges_before, Duration::ZERO);
            (0..30_000).map(|second| second * SECOND).find(|&now| {
                wait.note(Some(1), rows_each_second, now);
                wait.until(sources.imports()) <= Some(now)
            })
        };
        assert_eq!(cut_short_at(0, 100_000), None);
        assert_eq!(cut_short_at(0, 10), Some(FIRST_HOLD));
        assert_eq!(cut_short_at(100_000_000, 1_000_000), Some(HOLD_MAX));
    }
}
