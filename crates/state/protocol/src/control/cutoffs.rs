//! The one list of cutoffs at which replicas may end their supersteps.
//!
//! Results are a function of the cutoff. So replicas that go from one listed cutoff to the next see the same crossings,
//! and no read can show anything in between. See `journal/feeds-across-replicas.md`.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use super::state::ControlState;

/// Ten seconds of the shortest supersteps. A replica that is further behind goes to the oldest in one superstep.
const CUTOFFS_KEPT: usize = 1024;

/// The end of the list, in rising order. A lone replica lists nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutoffs(VecDeque<Position>);

impl Cutoffs {
    /// The last listed cutoff. The empty log's, 0, counts as listed.
    pub fn newest(&self) -> Position {
        self.0.back().copied().unwrap_or(0)
    }

    /// The listed cutoffs from this position on.
    pub fn from(&self, position: Position) -> impl ExactSizeIterator<Item = Position> {
        self.0.range(self.0.partition_point(|&cutoff| cutoff < position)..).copied()
    }

    /// Whether this cutoff is listed, and every one since is still kept.
    pub(super) fn contains(&self, cutoff: Position) -> bool {
        (cutoff == 0 && self.0.len() < CUTOFFS_KEPT) || self.from(cutoff).next() == Some(cutoff)
    }

    /// Whether `second` is known to be the next listed cutoff after `first`.
    pub fn are_consecutive(&self, first: Position, second: Position) -> bool {
        let begins_list = first == 0 && self.0.len() < CUTOFFS_KEPT && self.0.front() == Some(&second);
        begins_list || self.from(first).take(2).eq([first, second])
    }

    /// Drops the cutoffs that no superstep has had, since the log may no longer reach them.
    pub(super) fn forget_after(&mut self, declared: Position) {
        self.0.retain(|&cutoff| cutoff <= declared);
    }

    /// Of the proposals to follow one cutoff, the first wins.
    pub fn propose(&mut self, after: Position, cutoff: Position) {
        if after == self.newest() && cutoff > after {
            self.0.push_back(cutoff);
        }
        if self.0.len() > CUTOFFS_KEPT {
            self.0.pop_front();
        }
    }
}

impl ControlState {
    /// Whether a replica should propose cutoffs. One that nobody is answered from must not set a pace that the serving
    /// replicas cannot keep, so it only follows while any of those is in step.
    pub fn may_propose_cutoffs(&self, replica: usize) -> bool {
        let state = self.replica(replica);
        (!state.is_shadow() && state.dispute.is_none()) || self.cutoff_of_others(replica).is_none()
    }

    pub(super) fn propose_cutoff(&mut self, epoch: u64, after: Position, cutoff: Position) {
        if self.replicas.iter().any(|replica| replica.is_running(epoch)) {
            if self.cutoffs.newest() == 0 {
                // Earlier arrivals are from release 0.1.0, whose digests of the same results may be others.
                self.consistency_checks.forget_arrivals();
            }
            let newest = self.cutoffs.newest();
            self.cutoffs.propose(after, cutoff);
            if self.cutoffs.newest() > newest {
                self.number_newest_cutoff();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_proposal_to_follow_a_cutoff_wins_and_a_late_one_changes_nothing() {
        let mut cutoffs = Cutoffs::default();
        for (after, cutoff) in [(0, 5), (0, 6), (5, 5), (5, 9), (0, 5), (5, 12), (9, 11)] {
            cutoffs.propose(after, cutoff);
        }
        assert_eq!(Vec::from_iter(cutoffs.from(0)), [5, 9, 11]);
        let steps = [(0, 5), (5, 9), (0, 9), (5, 11), (6, 9)];
        assert_eq!(
            steps.map(|(first, second)| cutoffs.are_consecutive(first, second)),
            [true, true, false, false, false]
        );
    }

    #[test]
    fn nothing_is_known_to_follow_a_cutoff_that_is_no_longer_kept() {
        let mut cutoffs = Cutoffs::default();
        (0..=CUTOFFS_KEPT as Position).for_each(|after| cutoffs.propose(after, after + 1));
        assert_eq!([0, 1].map(|first| cutoffs.are_consecutive(first, 2)), [false, false]);
        assert!(cutoffs.are_consecutive(2, 3));
    }
}
