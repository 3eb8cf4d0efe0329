//! What a feed has lately told, so that it can go on from another replica's crossings.
//!
//! Replicas end their supersteps at different cutoffs, so their crossings do not line up. But at a cutoff that both
//! have, they had the same results. Comparing what each has seen cross since then shows who is not on the side of the
//! threshold that the client was last told.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_model::{Position, Superstep, VertexId};

use crate::{Crossing, Crossings, Layout, Threshold};

/// With these a trail takes at most about 2 MiB. A feed that tells more between two meetings cannot change replica.
const CROSSINGS_MAX: usize = 60_000;
const CUTOFFS_MAX: usize = 8192;
const LEFT_TRAILS_MAX: usize = 8;

/// The cutoffs that a feed has passed, and every crossing since the first of them.
#[derive(Debug)]
pub(super) struct Trail {
    /// Rising, and never empty. The last is where the client is.
    cutoffs: VecDeque<Position>,
    told: VecDeque<Told>,
}

#[derive(Clone, Copy, Debug)]
struct Told {
    cutoff: Position,
    id: VertexId,
    before: u64,
    after: u64,
}

/// By vertex, the value that the client last knew, for those that have since come to the other side.
pub(super) type Untold = BTreeMap<VertexId, u64>;

impl Trail {
    /// That of a client who knows the results at this cutoff, and of whom nothing else is known.
    pub(super) fn at(cutoff: Position) -> Self {
        Self { cutoffs: [cutoff].into(), told: VecDeque::new() }
    }

    /// That of a client who has been told this run and nothing before it, and is now at `cutoff`.
    pub(super) fn of(run: &Crossings, column: usize, cutoff: Position) -> Self {
        let mut trail = Self::at(run.ends.first().map_or(cutoff, |first| first.cutoff));
        trail.extend(run, column, cutoff);
        trail
    }

    pub(super) fn first_cutoff(&self) -> Position {
        self.cutoffs[0]
    }

    pub(super) fn cutoff(&self) -> Position {
        self.cutoffs[self.cutoffs.len() - 1]
    }

    /// Notes a run that follows on from what was told before, and ends at `cutoff`.
    pub(super) fn extend(&mut self, run: &Crossings, column: usize, cutoff: Position) {
        for cutoff in run.ends.iter().map(|end| end.cutoff).chain([cutoff]) {
            if cutoff > self.cutoff() {
                self.cutoffs.push_back(cutoff);
            }
        }
        self.told.extend(run.crossings.iter().map(|&Crossing { stamp, id, before, after, .. }| Told {
            cutoff: stamp.cutoff,
            id,
            before,
            after: after[column],
        }));
        let first_affordable = self.told.iter().nth_back(CROSSINGS_MAX).map(|told| told.cutoff);
        let first_kept = self.cutoffs.iter().nth_back(CUTOFFS_MAX).copied();
        self.forget_before(first_affordable.max(first_kept).unwrap_or(0));
    }

    pub(super) fn forget_before(&mut self, cutoff: Position) {
        let cutoff = cutoff.min(self.cutoff());
        self.cutoffs.drain(..self.cutoffs.partition_point(|&it| it < cutoff));
        let first = self.first_cutoff();
        self.told.drain(..self.told.partition_point(|told| told.cutoff <= first));
    }

    /// Who, at the cutoff `through` of another replica's run, is not on the side that the client was last told.
    /// `None` if the run has no cutoff in common with this trail.
    pub(super) fn untold(&self, other: &Crossings, through: Position, threshold: Threshold) -> Option<Untold> {
        let mut cutoffs = other.ends.iter().rev().map(|end| end.cutoff);
        let common = cutoffs.find(|cutoff| self.cutoffs.binary_search(cutoff).is_ok())?;
        // For each vertex, the value that the client last knew and one on the side where the other replica has it.
        let mut values = BTreeMap::<VertexId, (u64, u64)>::new();
        for told in self.told.iter().filter(|told| told.cutoff > common) {
            values.entry(told.id).or_insert((told.after, told.before)).0 = told.after;
        }
        for crossing in other.crossings.iter().filter(|it| it.stamp.cutoff > common && it.stamp.cutoff <= through) {
            let after = crossing.after[threshold.column];
            values.entry(crossing.id).or_insert((crossing.before, after)).1 = after;
        }
        values.retain(|_, (known, actual)| (*known >= threshold.value) != (*actual >= threshold.value));
        Some(values.into_iter().map(|(id, (known, _))| (id, known)).collect())
    }
}

/// The trail of a feed that has ended, with the layout that it was last read under.
pub(super) struct LeftTrail {
    pub trail: Trail,
    pub layout: Arc<Layout>,
    pub threshold: Threshold,
    /// Where the feed ended. Its client may have received less.
    pub told: Superstep,
}

/// The trails of the last few feeds to end. If a replica is lost while a client is away, nothing else knows what that
/// client was told.
#[derive(Default)]
pub(super) struct LeftTrails(Mutex<VecDeque<LeftTrail>>);

impl LeftTrails {
    pub(super) fn leave(&self, trail: LeftTrail) {
        let mut trails = self.0.lock();
        trails.truncate(LEFT_TRAILS_MAX - 1);
        trails.push_front(trail);
    }

    /// A trail that ends at this superstep's cutoff. Who is above a threshold follows from the cutoff, so any client's
    /// will do. One that ended before the superstep might be of other programs.
    pub(super) fn take(
        &self,
        told: Superstep,
        cutoff: Position,
        threshold: impl Fn(&Layout) -> Option<Threshold>,
    ) -> Option<(Trail, Arc<Layout>)> {
        let mut trails = self.0.lock();
        let place = trails.iter().position(|left| {
            left.told >= told && left.trail.cutoffs.contains(&cutoff) && threshold(&left.layout) == Some(left.threshold)
        })?;
        let LeftTrail { mut trail, layout, .. } = trails.remove(place)?;
        trail.cutoffs.retain(|&it| it <= cutoff);
        trail.told.retain(|told| told.cutoff <= cutoff);
        Some((trail, layout))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use tidewater_programs::row;

    use super::*;
    use crate::Stamp;

    const THRESHOLD: Threshold = Threshold { program: 0, column: 0, value: 5 };

    /// What a replica sees that ends supersteps at these cutoffs, if vertex `id` has `values[id][cutoff]`.
    pub(in crate::reader) fn run(values: &[&[u64]], cutoffs: &[Position]) -> Crossings {
        let stamp = |cutoff| Stamp { superstep: cutoff, cutoff, ..Stamp::default() };
        let mut crossings = Vec::new();
        for (pair, (values, id)) in itertools::iproduct!(cutoffs.windows(2), values.iter().zip(0..)) {
            let (before, after) = (values[pair[0] as usize], values[pair[1] as usize]);
            if (before >= THRESHOLD.value) != (after >= THRESHOLD.value) {
                crossings.push(Crossing {
                    stamp: stamp(pair[1]),
                    id,
                    before,
                    after: row([after]),
                    has_converged: true,
                });
            }
        }
        let ends = cutoffs.iter().copied().map(stamp).collect();
        Crossings { after: cutoffs[0], through: cutoffs[cutoffs.len() - 1], ends, crossings }
    }

    fn trail(values: &[&[u64]], cutoffs: &[Position]) -> Trail {
        Trail::of(&run(values, cutoffs), 0, cutoffs[cutoffs.len() - 1])
    }

    #[test]
    fn what_both_replicas_saw_is_not_told_again_and_what_either_missed_is_made_good() {
        let seen_by_both = [0, 0, 6, 7, 7];
        let seen_only_by_the_old = [0, 0, 0, 8, 1];
        let missed_by_the_old = [1, 1, 9, 2, 9];
        let new = [2, 2, 2, 2, 6];
        let values: [&[u64]; 4] = [&seen_by_both, &seen_only_by_the_old, &missed_by_the_old, &new];
        let untold = trail(&values, &[0, 1, 3]).untold(&run(&values, &[1, 2, 4]), 4, THRESHOLD);
        assert_eq!(untold, Some([(1, 8), (2, 1), (3, 2)].into()));
    }

    #[test]
    fn nothing_can_be_said_without_a_cutoff_in_common() {
        let values: [&[u64]; 1] = [&[0, 9, 0, 9, 0]];
        let other = run(&values, &[1, 2, 4]);
        assert_eq!(Trail::at(3).untold(&other, 4, THRESHOLD), None);
        assert_eq!(Trail::at(2).untold(&other, 4, THRESHOLD), Some(Untold::new()));
        let mut trail = trail(&values, &[0, 1, 3]);
        trail.forget_before(1);
        assert_eq!(trail.untold(&other, 4, THRESHOLD), Some([(0, 9)].into()));
        trail.forget_before(2);
        assert_eq!(trail.untold(&other, 4, THRESHOLD), None);
    }

    #[test]
    fn a_trail_that_is_full_gives_up_its_oldest_cutoffs_with_their_crossings() {
        let trail = trail(&vec![&[0, 9, 0, 9][..]; CROSSINGS_MAX / 2], &[0, 1, 2, 3]);
        assert_eq!((trail.first_cutoff(), trail.told.len()), (1, CROSSINGS_MAX));
    }
}
