//! Where the latest claims are, by which a worker tells whether its control log is the cluster's.

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use super::state::ControlState;
use crate::epoch::Epoch;

const CLAIMS_KEPT: usize = 32;

/// What is kept of an accepted claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastClaim {
    pub(super) epoch: u64,
    pub(super) position: Position,
}

impl ControlState {
    pub(super) fn note_claim(&mut self, epoch: &Epoch) {
        if self.claims.len() == CLAIMS_KEPT {
            self.claims.remove(0);
        }
        self.claims.push(PastClaim { epoch: epoch.number, position: self.position });
    }

    /// Where in the log a recent epoch was claimed.
    pub fn claim_position(&self, epoch: u64) -> Option<Position> {
        self.claims.iter().find(|claim| claim.epoch == epoch).map(|claim| claim.position)
    }
}
