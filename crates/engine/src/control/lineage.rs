//! The latest claims, by which a control log shows that it is the one in which a milestone was reached.

use serde::{Deserialize, Serialize};
use tidewater_model::{Position, Superstep};

use super::ControlState;
use crate::{Epoch, Milestone};

/// A milestone from before so many claims can be compared only by its numbers.
const CLAIMS_KEPT: usize = 32;

/// What is kept of an accepted claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PastClaim {
    epoch: u64,
    nonce: u64,
    replica: usize,
    position: Position,
    /// The highest superstep that had been declared before it.
    superstep: Superstep,
    /// The last write that had been noted before it.
    acknowledged: Position,
}

impl ControlState {
    pub(super) fn note_claim(&mut self, epoch: &Epoch) {
        if self.claims.len() == CLAIMS_KEPT {
            self.claims.remove(0);
        }
        let (position, superstep) = (self.position, self.declared.superstep);
        self.claims.push(PastClaim {
            epoch: epoch.number,
            nonce: epoch.nonce,
            replica: epoch.replica,
            position,
            superstep,
            acknowledged: self.waiting_writes.end(),
        });
    }

    /// Where in the log a recent epoch was claimed.
    pub(crate) fn claim_position(&self, epoch: u64) -> Option<Position> {
        self.claims.iter().find(|claim| claim.epoch == epoch).map(|claim| claim.position)
    }

    /// How far this state has got. `None` until the first claim.
    pub(crate) fn milestone(&self) -> Option<Milestone> {
        let declared = Milestone::new(self.newest_epoch()?, self.declared.superstep);
        Some(Milestone { acknowledged: self.waiting_writes.end(), ..declared })
    }

    /// Whether this is a milestone of the cluster's that the log has not reached, or has gone on without. If the state
    /// is that of the log's true end, then the log has gone back.
    pub(crate) fn lacks(&self, milestone: &Milestone) -> bool {
        let mut claims = self.claims.iter();
        let own = claims.find(|claim| claim.epoch == milestone.epoch);
        let successor = own.and_then(|own| claims.find(|claim| claim.replica == own.replica));
        self.cluster == Some(milestone.cluster)
            && (milestone.epoch > self.epoch_number()
                || milestone.acknowledged > successor.map_or(self.waiting_writes.end(), |next| next.acknowledged)
                || own.is_some_and(|own| own.nonce != milestone.nonce)
                || milestone.superstep > successor.map_or(self.declared.superstep, |next| next.superstep))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_model::ClusterId;

    use super::*;
    use crate::{ControlRecord, Declaration, Landmark};

    #[test]
    fn a_log_lacks_what_it_never_reached_even_once_it_has_gone_further() {
        let epoch = |number, nonce| Epoch { number, nonce, ..Epoch::on_machines(["m"]) };
        let mut state = ControlState::default();
        for (number, superstep) in [(1, 5), (2, 20)] {
            state.apply(2 * number, ControlRecord::Claim(Arc::new(epoch(number, 7))));
            let declaration = Declaration { superstep, ..Declaration::default() };
            state.apply(2 * number + 1, ControlRecord::Declare { epoch: number, declaration });
        }
        let lacks = |(number, nonce, superstep)| state.lacks(&Milestone::new(&epoch(number, nonce), superstep));
        assert_eq!([(1, 7, 5), (2, 7, 6), (2, 7, 20)].map(lacks), [false; 3]);
        assert_eq!([(1, 7, 6), (2, 8, 6), (2, 7, 21), (3, 7, 20)].map(lacks), [true; 4]);
        assert!(!state.lacks(&Milestone::new(&Epoch { cluster: ClusterId::from_seed(9), ..epoch(3, 7) }, 99)));
        let write = Landmark::new(3, b"write");
        state.apply(6, ControlRecord::Acknowledged(write));
        assert_eq!([1, 2].map(|number| state.lacks(&Milestone::of_write(&epoch(number, 7), write))), [true, false]);
        let own = state.milestone().unwrap();
        assert_eq!((state.lacks(&own), Milestone::from_key(&own.key())), (false, Some(own)));
    }
}
