//! When to compute everything from scratch, and how much to take in first.
//!
//! A full run costs the same however much was applied before it. So it takes in whatever arrives while it is
//! applying, and waits for the rest of a declared import, rather than pay that cost again and again.
//! All counts here are of updates that change something: repeats and calls outside the window count for nothing.

use std::time::Duration;

use tidewater_model::Position;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::sources::Imports;

use super::import_wait::ImportWait;

/// A backlog of one update for every so many edges is quicker to compute from scratch.
const FULL_RUN_EDGES_PER_UPDATE: u64 = 16;
/// With one update for every so many edges, replaying it would take about as long as loading the whole graph.
const LARGE_EDGES_PER_UPDATE: u64 = 4;

/// Whether so many updates to a graph of so many edges are quicker to compute from scratch than incrementally.
pub(super) fn is_large_backlog(updates: u64, edges: u64, epoch: &Epoch) -> bool {
    updates > epoch.settings.limits.full_run_updates_min.max(edges / FULL_RUN_EDGES_PER_UPDATE)
}

/// What a full run has taken in so far.
#[derive(Debug)]
pub(super) struct FullRun {
    edges_before: u64,
    updates: u64,
    /// How many of them it had when it last went back for more.
    updates_before_read: u64,
    imports: ImportWait,
    /// How often it has gone back for more with no import to wait for.
    reads: usize,
}

impl FullRun {
    pub(super) fn new(edges_before: u64, now: Duration) -> Self {
        Self { edges_before, updates: 0, updates_before_read: 0, imports: ImportWait::new(edges_before, now), reads: 0 }
    }

    pub(super) fn has_import(&self) -> bool {
        self.imports.rows() > 0
    }

    pub(super) fn note_updates(&mut self, updates: u64) {
        self.updates += updates;
    }

    /// Whether it is an import in effect, be it of chunks or of batches, and whether new or replayed.
    pub(super) fn is_large(&self, epoch: &Epoch) -> bool {
        self.updates > epoch.settings.limits.full_run_updates_min.max(self.edges_before / LARGE_EDGES_PER_UPDATE)
    }

    /// Counts imported rows, and waits for more of `awaited`.
    pub(super) fn note_import(&mut self, awaited: Option<Position>, rows: u64, now: Duration) {
        self.imports.note(awaited, rows, now);
    }

    /// Once all that was read has been taken in: `None` to compute, or else until when to wait for more.
    pub(super) fn ask_for_more(&mut self, imports: &Imports, epoch: &Epoch, now: Duration) -> Option<Duration> {
        let limits = epoch.settings.limits;
        let last_read = self.updates - std::mem::replace(&mut self.updates_before_read, self.updates);
        let until = self.imports.until(imports);
        if Some(now) < until {
            return until;
        }
        // Each read brings what arrived while the last was applied, so they dwindle unless the workers cannot keep up.
        self.reads += 1;
        let may_read = self.reads < limits.full_run_reads_max && now < self.imports.deadline();
        (last_read > limits.full_run_updates_min && may_read).then_some(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_stream_does_not_starve_the_results() {
        let mut full_run = FullRun::new(0, Duration::ZERO);
        let held = (0..1_000).find(|&second| {
            full_run.note_updates(1_000_000);
            let now = Duration::from_secs(second);
            full_run.ask_for_more(&Imports::default(), &Epoch::on_machines(["m"]), now).is_none()
        });
        assert_eq!(held, Some(15));
    }
}
