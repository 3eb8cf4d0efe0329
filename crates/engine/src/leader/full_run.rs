//! When to compute everything from scratch, and how much to take in first.
//!
//! A full run costs the same however much was applied before it. So it takes in whatever arrives while it is
//! applying, and waits a little for the rest of an import, rather than pay that cost again and again.

use std::time::Duration;

use crate::Epoch;

/// A backlog of one update for every so many edges is quicker to compute from scratch.
const FULL_RUN_EDGES_PER_UPDATE: u64 = 16;
/// With one update for every so many edges, replaying it would take about as long as loading the whole graph.
const LARGE_EDGES_PER_UPDATE: u64 = 4;
/// An import is taken to be over once it has paused for this long for each edge of a worker. That is about what
/// computing would take, which is the price of being wrong.
const PAUSE_PER_EDGE: Duration = Duration::from_micros(1);
/// The longest that results are held back for an import: less than the lag at which gateways refuse other writes.
const HOLD_MAX: Duration = Duration::from_secs(15);
/// The same for an import that outweighs the graph, whose results so far say little.
pub(super) const FIRST_HOLD_MAX: Duration = Duration::from_secs(300);

/// Whether so many updates to a graph of so many edges are quicker to compute from scratch than incrementally.
pub(super) fn is_large_backlog(updates: u64, edges: u64, epoch: &Epoch) -> bool {
    updates > epoch.settings.limits.full_run_updates_min.max(edges / FULL_RUN_EDGES_PER_UPDATE)
}

/// What a full run has taken in so far.
#[derive(Debug)]
pub(super) struct FullRun {
    began: Duration,
    edges_before: u64,
    updates: u64,
    imported_rows: u64,
    /// When the last rows came that no preview has waited for.
    last_import_time: Option<Duration>,
    /// How often it has gone back for more with no import to wait for.
    reads: usize,
}

impl FullRun {
    pub(super) fn new(edges_before: u64, now: Duration) -> Self {
        Self { began: now, edges_before, updates: 0, imported_rows: 0, last_import_time: None, reads: 0 }
    }

    pub(super) fn has_import(&self) -> bool {
        self.imported_rows > 0
    }

    pub(super) fn note_updates(&mut self, updates: u64) {
        self.updates += updates;
    }

    /// Whether it is an import in effect, be it of chunks or of batches, and whether new or replayed.
    pub(super) fn is_large(&self, epoch: &Epoch) -> bool {
        self.updates > epoch.settings.limits.full_run_updates_min.max(self.edges_before / LARGE_EDGES_PER_UPDATE)
    }

    pub(super) fn note_import(&mut self, rows: u64, now: Duration) {
        (self.imported_rows, self.last_import_time) = (self.imported_rows + rows, Some(now));
    }

    pub(super) fn note_previewed(&mut self, rows: u64) {
        self.imported_rows += rows;
    }

    /// Having sequenced so many updates at once: `None` to compute, or else until when to wait for more.
    pub(super) fn ask_for_more(&mut self, updates: u64, epoch: &Epoch, now: Duration) -> Option<Duration> {
        let limits = epoch.settings.limits;
        let held_until = self.began + if self.imported_rows > self.edges_before { FIRST_HOLD_MAX } else { HOLD_MAX };
        let edges_each = (self.edges_before + self.imported_rows) / epoch.members.len() as u64;
        let over_at =
            self.last_import_time.map(|last| held_until.min(last + PAUSE_PER_EDGE.mul_f64(edges_each as f64)));
        if self.has_import() && Some(now) < over_at {
            return over_at;
        }
        // Each read brings what arrived while the last was applied, so they dwindle unless the workers cannot keep up.
        self.reads += 1;
        (updates > limits.full_run_updates_min && self.reads < limits.full_run_reads_max && now < held_until)
            .then_some(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const ROWS: u64 = 1_000_000;

    fn epoch() -> Epoch {
        Epoch::on_machines(["m"])
    }

    #[test]
    fn an_import_is_waited_for_until_it_pauses() {
        let mut full_run = FullRun::new(2 * ROWS, Duration::ZERO);
        full_run.note_import(ROWS, SECOND);
        assert_eq!(full_run.ask_for_more(ROWS, &epoch(), SECOND), Some(4 * SECOND));
        assert_eq!(full_run.ask_for_more(0, &epoch(), 4 * SECOND), None);
    }

    #[test]
    fn an_endless_import_or_stream_does_not_starve_the_results() {
        let seconds_held = |edges_before, rows| {
            let mut full_run = FullRun::new(edges_before, Duration::ZERO);
            (0..1_000).map(|second| second * SECOND).find(|&now| {
                full_run.note_import(rows, now);
                full_run.ask_for_more(ROWS, &epoch(), now).is_none()
            })
        };
        assert_eq!(seconds_held(0, ROWS), Some(FIRST_HOLD_MAX));
        assert_eq!(seconds_held(100 * ROWS, ROWS), Some(HOLD_MAX));
        assert_eq!(seconds_held(0, 0), Some(HOLD_MAX));
    }
}
