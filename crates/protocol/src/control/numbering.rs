//! How supersteps are numbered, so that a number means one cutoff for ever and a greater one never has a lower cutoff.
//!
//! A lone replica counts. Several cannot, since none waits for another, so each works its numbers out from the cutoff:
//! `origin + cutoff × 1000 + turn × 10 + replica`. The *turn* counts the supersteps that have the same cutoff.
//!
//! A new epoch that runs alone *leaps* to the present in microseconds. Numbers then rise even if the control log has gone
//! back together with every witness.

use serde::{Deserialize, Serialize};
use tidewater_model::{Position, Superstep};

use super::replica::Dismissal;
use super::state::ControlState;
use crate::epoch::Epoch;

/// The most replicas that a cluster can have: one for each last digit of a superstep's number.
pub const REPLICAS_MAX: usize = 10;
const PER_TURN: u64 = REPLICAS_MAX as u64;
const PER_CUTOFF: u64 = 100 * PER_TURN;
/// No leap goes further, whatever the clocks say. That leaves as many numbers again below 2^53, which JavaScript can hold.
const LEAP_MAX: Superstep = 1 << 52;

/// The present in microseconds, as of an epoch's claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leap {
    pub(super) epoch: u64,
    pub(super) present: Superstep,
}

impl ControlState {
    /// The number that this epoch's supersteps are to be above, if it has leapt.
    pub fn leap_of(&self, epoch: u64) -> Option<Superstep> {
        self.leap.filter(|leap| leap.epoch == epoch && leap.present <= LEAP_MAX).map(|leap| leap.present)
    }

    /// Whether this epoch's first superstep may be the first after a leap.
    pub fn follows_leap(&self, epoch: u64) -> bool {
        self.leap.is_some_and(|leap| leap.epoch == epoch || leap.present > self.declared.superstep)
    }

    /// Among replicas a leap raises the origin, and ends the epochs that still go by the old one.
    pub(super) fn leap_with(&mut self, claimed: &Epoch) {
        let Some(present) = self.leap_of(claimed.number) else { return };
        let Numbering::ByCutoff { origin } = &mut self.numbering else { return };
        if present > self.declared.superstep.max(*origin) {
            *origin = present.next_multiple_of(PER_CUTOFF);
            let running = self.replicas.iter_mut().filter(|replica| replica.is_running(replica.epoch_number()));
            running.for_each(|replica| replica.dismiss(Dismissal::Renumbered));
        }
    }
}

/// The rule in force. It changes only with a claim that leaves no epoch running under the old one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Numbering {
    #[default]
    Counted,
    ByCutoff {
        origin: Superstep,
    },
}

impl Numbering {
    /// The rule for so many replicas from now on, if `highest` is the highest number so far.
    pub(super) fn for_replicas(self, count: usize, highest: Superstep) -> Self {
        match self {
            _ if count == 1 => Self::Counted,
            Self::Counted => Self::ByCutoff { origin: highest.next_multiple_of(PER_CUTOFF) },
            Self::ByCutoff { .. } => self,
        }
    }

    /// The least number above `last` that this replica may give to this cutoff. `None` if its turns are used up.
    pub fn next(self, last: Superstep, cutoff: Position, replica: usize) -> Option<Superstep> {
        let Self::ByCutoff { origin } = self else { return Some(last + 1) };
        let start = origin + cutoff * PER_CUTOFF;
        (start + replica as u64..start + PER_CUTOFF).step_by(REPLICAS_MAX).find(|&number| number > last)
    }

    /// Whether this replica may give this number to this cutoff.
    pub fn allows(self, superstep: Superstep, cutoff: Position, replica: usize) -> bool {
        superstep.checked_sub(1).and_then(|last| self.next(last, cutoff, replica)) == Some(superstep)
    }

    /// Among several replicas, the lowest number that can have the same cutoff as this one.
    pub fn first_of_same_cutoff(superstep: Superstep) -> Superstep {
        superstep - superstep % PER_CUTOFF
    }

    /// Among several replicas, the highest number that can have the same cutoff as this one.
    pub fn last_of_same_cutoff(superstep: Superstep) -> Superstep {
        Self::first_of_same_cutoff(superstep).saturating_add(PER_CUTOFF - 1)
    }

    /// The replica whose number this is, in a cluster of so many.
    pub fn replica_of(superstep: Superstep, replicas: usize) -> usize {
        if replicas > 1 { (superstep % PER_TURN) as usize } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::control::state::ControlRecord;

    #[test]
    fn a_leap_raises_the_origin_and_ends_the_other_replicas_epochs_unless_the_clocks_are_behind_or_absurd() {
        let claim = |number, replica| Epoch { number, replica, replicas: 2, ..Epoch::on_machines(["m"]) };
        for (present, origin) in [(5_000_001, 5_001_000), (0, 0), (LEAP_MAX + 1, 0)] {
            let mut state = ControlState::default();
            state.apply(1, ControlRecord::Claim(Arc::new(claim(1, 0))));
            state.apply(2, ControlRecord::Claim(Arc::new(claim(2, 1))));
            state.apply(3, ControlRecord::Leap { epoch: 3, present });
            state.apply(4, ControlRecord::Claim(Arc::new(claim(3, 0))));
            assert_eq!(state.numbering, Numbering::ByCutoff { origin });
            assert_eq!((state.replica(0).is_running(3), state.replica(1).is_running(2)), (true, origin == 0));
        }
    }

    #[test]
    fn a_number_has_one_cutoff_and_one_replica_and_follows_those_that_were_counted() {
        let numbering = Numbering::Counted.for_replicas(2, 1_500);
        assert_eq!(numbering.next(1_500, 0, 1), Some(2_001));
        assert_eq!(numbering.next(2_001, 0, 0), Some(2_010));
        assert_eq!(numbering.next(2_010, 7, 0), Some(9_000));
        assert_eq!([0, 1].map(|replica| numbering.next(9_990, 7, replica)), [None, Some(9_991)]);
        assert_eq!(
            [(7, 1), (7, 0), (6, 1)].map(|(at, replica)| numbering.allows(9_011, at, replica)),
            [true, false, false]
        );
        assert_eq!(numbering.for_replicas(3, 9_011), numbering);
        assert_eq!(numbering.for_replicas(1, 9_011).next(9_011, 8, 0), Some(9_012));
    }
}
