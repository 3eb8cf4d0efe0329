//! How supersteps are numbered, so that a number means one cutoff for ever and a greater one never has a lower cutoff.
//!
//! A lone replica counts. Several cannot, since none waits for another, so each works its numbers out from the cutoff:
//! `origin + cutoff × 1000 + turn × 10 + replica`. The *turn* counts the supersteps that have the same cutoff.

use serde::{Deserialize, Serialize};
use tidewater_model::{Position, Superstep};

use super::Declaration;

/// The most replicas that a cluster can have: one for each last digit of a superstep's number.
pub const REPLICAS_MAX: usize = 10;
const PER_TURN: u64 = REPLICAS_MAX as u64;
const PER_CUTOFF: u64 = 100 * PER_TURN;
/// What a lone replica allows for supersteps that took no record, such as those that only migrate.
const IDLE_LEAP: u64 = 1_000_000;

/// The rule in force. It changes only with a claim that leaves no epoch running under the old one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Numbering {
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
    pub(crate) fn next(self, last: Superstep, cutoff: Position, replica: usize) -> Option<Superstep> {
        let Self::ByCutoff { origin } = self else { return Some(last + 1) };
        let start = origin + cutoff * PER_CUTOFF;
        (start + replica as u64..start + PER_CUTOFF).step_by(REPLICAS_MAX).find(|&number| number > last)
    }

    /// Whether a leader that remembers no later superstep than this one cannot tell that the control log has all that were
    /// shown. Among replicas it is usual to have missed some, since the others go on.
    pub(crate) fn leaves_doubt(self, remembered: Superstep, completed: Superstep) -> bool {
        remembered < completed && (self == Self::Counted || remembered == 0)
    }

    /// A number above any that the control log may have lost after `last`, up to this cutoff.
    pub(crate) fn leap(self, last: Declaration, cutoff: Position) -> Superstep {
        match self {
            Self::Counted => last.superstep + IDLE_LEAP + (cutoff - last.cutoff) * PER_CUTOFF,
            // Only the last turn of that cutoff is left.
            Self::ByCutoff { .. } => self.first_of(cutoff + 1) - PER_TURN - 1,
        }
    }

    /// Whether this replica may give this number to this cutoff.
    pub(crate) fn allows(self, superstep: Superstep, cutoff: Position, replica: usize) -> bool {
        superstep.checked_sub(1).and_then(|last| self.next(last, cutoff, replica)) == Some(superstep)
    }

    /// Among several replicas, the highest number that can have the same cutoff as this one.
    pub(crate) fn last_of_same_cutoff(superstep: Superstep) -> Superstep {
        (superstep - superstep % PER_CUTOFF).saturating_add(PER_CUTOFF - 1)
    }

    /// The least number that this cutoff can have, or 0 if numbers do not follow from cutoffs.
    fn first_of(self, cutoff: Position) -> Superstep {
        match self {
            Self::Counted => 0,
            Self::ByCutoff { origin } => origin + cutoff * PER_CUTOFF,
        }
    }

    /// The replica whose number this is, in a cluster of so many.
    pub(crate) fn replica_of(superstep: Superstep, replicas: usize) -> usize {
        if replicas > 1 { (superstep % PER_TURN) as usize } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
