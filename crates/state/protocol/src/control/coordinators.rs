//! Which coordinators the cluster has.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::Position;

use super::state::{ControlRecord, ControlState};
use crate::limits::control_coordinators::ENROLLED_MAX;
use crate::site::Site;

/// An earlier release's change of the list, while its witnesses handed their anchors over. Nothing waits for it now, and
/// it is kept only because snapshots have it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ListChange {
    /// The record that last changed the list.
    pub position: Position,
    /// Each list that has been in force since the last change of lists ended.
    pub former_lists: Vec<Vec<Address>>,
}

impl ControlState {
    /// Makes a change, and forgets the starts of those that it takes off the list.
    pub(super) fn change_coordinators(&mut self, change: impl FnOnce(&mut Self)) {
        let sorted = |state: &Self| Vec::from_iter(BTreeSet::from_iter(state.coordinators()));
        let former = sorted(self);
        change(self);
        let present = sorted(self);
        self.starts.forget(|coordinator| former.contains(coordinator) && !present.contains(coordinator));
        if !former.is_empty() && former != present {
            let list_change = self.list_change.get_or_insert_default();
            list_change.position = self.position;
            if !list_change.former_lists.contains(&former) {
                list_change.former_lists.push(former);
            }
        }
    }

    /// The coordinators in the settings that were last asked for. If those list none, the ones in the workers'
    /// settings, and until a worker has been heard, the active one.
    pub fn coordinators(&self) -> Vec<Address> {
        let lists =
            [self.listed_by_coordinator(), self.listed_by_workers.clone(), Vec::from_iter(self.coordinator.clone())];
        lists.into_iter().find(|list| !list.is_empty()).unwrap_or_default()
    }

    /// The record that makes the coordinators in a worker's settings the cluster's, if one is needed.
    pub fn adoption_of_coordinators(&self, listed: &[Address]) -> Option<ControlRecord> {
        let is_needed = self.listed_by_coordinator().is_empty() && self.listed_by_workers != listed;
        is_needed.then(|| ControlRecord::ListedByWorkers { term: self.term, coordinators: listed.to_vec() })
    }

    fn listed_by_coordinator(&self) -> Vec<Address> {
        self.site.iter().flat_map(Site::coordinator_addresses).collect()
    }

    pub(super) fn enrol(&mut self, coordinator: Address) {
        self.enrolled_coordinators.retain(|other| *other != coordinator);
        self.enrolled_coordinators.push(coordinator);
        self.enrolled_coordinators.drain(..self.enrolled_coordinators.len().saturating_sub(ENROLLED_MAX));
    }
}
