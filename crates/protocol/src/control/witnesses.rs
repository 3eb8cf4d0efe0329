//! Which coordinators are the witnesses of the logs.

use tidewater_host::Address;

use super::state::{ControlRecord, ControlState};
use crate::site::Site;

/// Coordinators that have moved leave their addresses behind, so only the latest are kept.
const ENROLLED_MAX: usize = 16;

impl ControlState {
    /// The coordinators in the settings of the last one that started. If those list none, the ones in the workers'
    /// settings, and until a worker has been heard, the active one.
    pub fn witnesses(&self) -> Vec<Address> {
        let lists =
            [self.listed_by_coordinator(), self.listed_by_workers.clone(), Vec::from_iter(self.coordinator.clone())];
        lists.into_iter().find(|list| !list.is_empty()).unwrap_or_default()
    }

    /// The record that makes the coordinators in a worker's settings the witnesses, if one is needed.
    pub fn adoption_of_witnesses(&self, listed: &[Address]) -> Option<ControlRecord> {
        let is_needed = self.listed_by_coordinator().is_empty() && self.listed_by_workers != listed;
        is_needed.then(|| ControlRecord::ListedByWorkers { term: self.term, coordinators: listed.to_vec() })
    }

    fn listed_by_coordinator(&self) -> Vec<Address> {
        self.site.iter().flat_map(Site::coordinator_addresses).collect()
    }

    pub(super) fn enrol(&mut self, witness: Address) {
        self.enrolled_witnesses.retain(|other| *other != witness);
        self.enrolled_witnesses.push(witness);
        self.enrolled_witnesses.drain(..self.enrolled_witnesses.len().saturating_sub(ENROLLED_MAX));
    }
}
