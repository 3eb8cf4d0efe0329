//! Which coordinators are the witnesses of the logs.

use tidewater_host::Address;

use super::state::ControlState;
use crate::site::Site;

/// Coordinators that have moved leave their addresses behind, so only the latest are kept.
const ENROLLED_MAX: usize = 16;

impl ControlState {
    /// The coordinators in the settings of the last one that started. If those list none, the active one.
    pub fn witnesses(&self) -> Vec<Address> {
        let listed = Vec::from_iter(self.site.iter().flat_map(Site::coordinator_addresses));
        if listed.is_empty() { Vec::from_iter(self.coordinator.clone()) } else { listed }
    }

    pub(super) fn enrol(&mut self, witness: Address) {
        self.enrolled_witnesses.retain(|other| *other != witness);
        self.enrolled_witnesses.push(witness);
        self.enrolled_witnesses.drain(..self.enrolled_witnesses.len().saturating_sub(ENROLLED_MAX));
    }
}
