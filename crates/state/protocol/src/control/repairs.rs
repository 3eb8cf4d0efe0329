//! How often the loss of workers has been repaired in place, and how often it took a new epoch. No decision rests on it.

use serde::{Deserialize, Serialize};

use super::state::ControlState;
use crate::epoch::Epoch;
use crate::error::CANNOT_REPAIR;

/// Counts over the cluster's whole life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repairs {
    /// The repairs after which a superstep was completed.
    pub completed: u64,
    /// The epochs that were claimed because a repair had failed, or could not be tried.
    pub fallbacks: u64,
    /// The reason for the last of those.
    pub last_fallback: Option<String>,
}

impl ControlState {
    /// What has become of the losses of workers.
    pub fn repairs(&self) -> &Repairs {
        &self.repairs
    }

    pub(super) fn count_fallback(&mut self, claimed: &Epoch) {
        let replica = self.replica(claimed.replica);
        // While a whole cluster is being stopped, a coordinator may try to repair the loss of its first workers.
        let has_survivors = || replica.members().iter().any(|member| claimed.members.contains(member));
        if (replica.is_repairing() || claimed.reason.contains(CANNOT_REPAIR)) && has_survivors() {
            self.repairs.fallbacks += 1;
            self.repairs.last_fallback = Some(claimed.reason.clone());
        }
    }
}
