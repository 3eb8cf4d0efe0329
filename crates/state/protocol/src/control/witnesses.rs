//! Which coordinators are the witnesses of the logs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::Position;

use super::state::{ControlRecord, ControlState};
use crate::limits::control_witnesses::ENROLLED_MAX;
use crate::site::Site;

/// A change of the witnesses' list, until the new ones have anchored all that the former ones had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The record that last changed the list.
    pub position: Position,
    /// Each list that has been in force since the last handover ended.
    pub former_lists: Vec<Vec<Address>>,
}

impl ControlState {
    /// The change of the witnesses' list that is under way.
    pub fn handover(&self) -> Option<&Handover> {
        self.handover.as_ref()
    }

    /// Makes a change, which begins a handover if it gives other witnesses.
    pub(super) fn change_witnesses(&mut self, change: impl FnOnce(&mut Self)) {
        let sorted = |state: &Self| Vec::from_iter(BTreeSet::from_iter(state.witnesses()));
        let former = sorted(self);
        change(self);
        let present = sorted(self);
        self.starts.forget(|coordinator| former.contains(coordinator) && !present.contains(coordinator));
        if !former.is_empty() && former != present {
            let handover = self.handover.get_or_insert_default();
            handover.position = self.position;
            if !handover.former_lists.contains(&former) {
                handover.former_lists.push(former);
            }
        }
    }

    /// The coordinators in the settings that were last asked for. If those list none, the ones in the workers'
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
