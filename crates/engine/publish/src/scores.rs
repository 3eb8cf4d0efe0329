//! What a home keeps so that gateways can follow its scores: a tally of each bucket's, and their recent changes.
//!
//! Only the tallies must be right. A gateway that has missed a change finds that its own differ, and fetches the
//! buckets whole. So changes are simply forgotten when there are too many, and stay behind when a bucket moves.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use tidewater_model::{Superstep, VertexId};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::homes::{BUCKETS, Bucket};
use tidewater_protocol::results::{BucketSet, Layout, PackedScore, ScoreChanges, ScoreColumn, Stamp, Tally};

const PAGE_TALLIES: usize = 128;
/// Keeping a superstep takes as much memory as so many of its changes.
const SUPERSTEP_COST: usize = 8;

/// It is copied on write, and published with its table.
#[derive(Clone)]
pub(super) struct ScoreLog {
    layout: Arc<Layout>,
    homes: Homes,
    column: Option<ScoreColumn>,
    /// By bucket.
    tallies: Vec<Arc<[Tally; PAGE_TALLIES]>>,
    /// Every change after this superstep is kept. `None` while those of the superstep in progress are not.
    complete_after: Option<Superstep>,
    past: RedBlackTreeMapSync<Superstep, Vec<Change>>,
    past_cost: usize,
    present: Vec<Change>,
}

#[derive(Clone, Copy)]
struct Change {
    id: VertexId,
    before: PackedScore,
    after: PackedScore,
}

impl ScoreLog {
    pub(super) fn new(layout: &Arc<Layout>) -> Self {
        Self {
            layout: Arc::clone(layout),
            homes: layout.epoch.homes(),
            column: ScoreColumn::kept(layout),
            tallies: (0..BUCKETS / PAGE_TALLIES).map(|_| Arc::new([Tally::default(); PAGE_TALLIES])).collect(),
            complete_after: None,
            past: RedBlackTreeMapSync::new_sync(),
            past_cost: 0,
            present: Vec::new(),
        }
    }

    /// The program whose scores these are.
    pub(super) fn program(&self) -> Option<usize> {
        self.column.map(|column| column.program)
    }

    /// The score in one of that program's packed rows.
    #[inline]
    pub(super) fn read(&self, row: &[u8]) -> PackedScore {
        self.column.map(|it| it.read_packed(&self.layout.schemas[it.program], row)).unwrap_or_default()
    }

    /// Notes that a superstep has changed a row.
    #[inline]
    pub(super) fn note(&mut self, id: VertexId, program: usize, before: &[u8], after: &[u8]) {
        if self.program() != Some(program) {
            return;
        }
        let (before, after) = (self.read(before), self.read(after));
        if before == after {
            return;
        }
        self.recount(id, before, after);
        if self.present.len() >= changes_max(&self.layout) {
            self.complete_after = None;
        }
        if self.complete_after.is_some() {
            self.present.push(Change { id, before, after });
        }
    }

    /// Changes only the tally, as when a score comes or goes with its bucket.
    pub(super) fn recount(&mut self, id: VertexId, before: PackedScore, after: PackedScore) {
        if before != after {
            let bucket = self.homes.bucket(id);
            let page = Arc::make_mut(&mut self.tallies[bucket / PAGE_TALLIES]);
            page[bucket % PAGE_TALLIES].replace(self.layout.epoch.home_key, id, before, after);
        }
    }

    /// Ends a superstep.
    pub(super) fn close(&mut self, superstep: Superstep) {
        let mut changes = std::mem::take(&mut self.present);
        if self.complete_after.is_none() {
            (self.complete_after, self.past, self.past_cost) = (Some(superstep), RedBlackTreeMapSync::new_sync(), 0);
        } else if !changes.is_empty() {
            changes.shrink_to_fit();
            self.past_cost += SUPERSTEP_COST + changes.len();
            self.past.insert_mut(superstep, changes);
        }
        while self.past_cost > changes_max(&self.layout)
            && let Some((&oldest, changes)) = self.past.first()
        {
            self.past_cost -= SUPERSTEP_COST + changes.len();
            self.past.remove_mut(&oldest);
            self.complete_after = Some(oldest);
        }
    }

    pub(super) fn tally(&self, bucket: Bucket) -> Tally {
        self.tallies[bucket / PAGE_TALLIES][bucket % PAGE_TALLIES]
    }

    /// Whether it can still tell what the tallies were at a superstep of its own term.
    pub(super) fn reaches_back_to(&self, superstep: Superstep) -> bool {
        self.complete_after.is_some_and(|after| after <= superstep)
    }

    /// The changes after one superstep and up to another, to which it [reaches back](Self::reaches_back_to). They are
    /// left out if there are more than `limit`.
    pub(super) fn changes(&self, buckets: &BucketSet, after: Superstep, stamp: Stamp, limit: usize) -> ScoreChanges {
        let between = |range| {
            let changes = self.past.range(range).flat_map(|(_, changes)| changes);
            changes.filter(|change| buckets.contains(self.homes.bucket(change.id)))
        };
        let mut tally = Tally::default();
        buckets.iter().for_each(|bucket| tally += self.tally(bucket));
        for later in between((Excluded(stamp.superstep), Unbounded)) {
            tally.replace(self.layout.epoch.home_key, later.id, later.after, later.before);
        }
        let wanted = between((Excluded(after), Included(stamp.superstep.max(after))));
        let changes = Vec::from_iter(wanted.map(|change| (change.id, change.after)).take(limit.saturating_add(1)));
        ScoreChanges { stamp, changes: if changes.len() > limit { Vec::new() } else { changes }, tally }
    }
}

/// They may take half as much as a program's history, so 2 MiB. That is minutes of an ordinary stream, and a gateway needs
/// only as long as it takes to load.
fn changes_max(layout: &Layout) -> usize {
    layout.epoch.settings.limits.history_bytes_max / 2 / size_of::<Change>()
}

#[cfg(test)]
mod tests {
    use tidewater_programs::{Column, Meaning, Schema};
    use tidewater_protocol::epoch::Epoch;

    use super::*;

    const CHANGES_KEPT_MAX: usize = 1 << 17;

    /// Superstep 1 gives number 0 a score of 1. Each later one gives so many numbers its own number for a score.
    fn log(counts: &[u64]) -> ScoreLog {
        let columns = vec![Column::new("score", Meaning::Number, 1)];
        let schemas = vec![Schema { name: "scores".into(), rounds: 1, columns, group_columns: Vec::new() }];
        let mut log = ScoreLog::new(&Arc::new(Layout { epoch: Arc::new(Epoch::on_machines(["m"])), schemas }));
        let mut scores = vec![0; CHANGES_KEPT_MAX + 1];
        for (&count, superstep) in [1].iter().chain(counts).zip(1_u8..) {
            for id in 0..count {
                log.note(id, 0, &[std::mem::replace(&mut scores[id as usize], superstep)], &[superstep]);
            }
            log.close(superstep.into());
        }
        log
    }

    fn changes(log: &ScoreLog, after: Superstep, superstep: Superstep, limit: usize) -> (usize, Tally) {
        let found =
            log.changes(&BucketSet::from_iter(0..BUCKETS), after, Stamp { superstep, ..Stamp::default() }, limit);
        (found.changes.len(), found.tally)
    }

    #[test]
    fn an_earlier_superstep_has_the_tally_that_it_had_then() {
        let (then, now) = (log(&[5, 3]), log(&[5, 3, 9, 2]));
        assert_eq!(changes(&now, 1, 3, 100), changes(&then, 1, 3, 100));
        assert_eq!([3, 5].map(|at| changes(&now, 1, at, 100)).map(|(count, it)| (count, it.count)), [(8, 5), (19, 9)]);
        assert_eq!(changes(&now, 1, 5, 18), (0, changes(&now, 5, 5, 0).1));
    }

    #[test]
    fn what_does_not_fit_is_forgotten_and_still_tallied() {
        let most = CHANGES_KEPT_MAX as u64;
        for (counts, oldest) in [([1, 1, 1], 1), ([most / 2, most / 2, 1], 2), ([1, most + 1, 1], 3)] {
            let log = log(&counts);
            assert!(log.reaches_back_to(oldest) && !log.reaches_back_to(oldest - 1), "{counts:?}");
            assert_eq!(changes(&log, 4, 4, 0).1.count, counts[1]);
        }
    }
}
