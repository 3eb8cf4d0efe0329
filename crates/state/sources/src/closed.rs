//! The ids that were closed before any update had used them, so that a writer can be told why an update had no effect.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_model::{Position, Source};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ClosedIds {
    by_source: BTreeMap<Source, Unused>,
    /// Part of the layout of checkpoints, and read by nothing.
    changed_at: Position,
}

/// Which they are is not kept, since closing is there to free that memory.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Unused {
    pub count: u64,
    /// None is above this.
    pub through: u64,
}

impl ClosedIds {
    /// Takes note that these ids have been closed, of which some were `seen` before.
    pub(super) fn note(
        &mut self,
        position: Position,
        source: &Source,
        ids: &RangeInclusive<u64>,
        seen: &[RangeInclusive<u64>],
    ) {
        if seen != std::slice::from_ref(ids) {
            let unused = self.by_source.entry(source.clone()).or_default();
            unused.count = unused.count.saturating_add(count_ids([ids]) - count_ids(seen));
            unused.through = unused.through.max(*ids.end());
            self.changed_at = position;
        }
    }

    pub(super) fn of(&self, source: &Source) -> Option<Unused> {
        self.by_source.get(source).copied()
    }
}

/// How many ids some runs have, at most `u64::MAX`.
pub(super) fn count_ids<'a>(runs: impl IntoIterator<Item = &'a RangeInclusive<u64>>) -> u64 {
    runs.into_iter().map(|run| (run.end() - run.start()).saturating_add(1)).fold(0, u64::saturating_add)
}
