//! Which replicas' results may be shown. This is the only filter: every read, pin and feed passes it, and what it
//! refuses does not raise the floor.

use std::collections::BTreeSet;
use std::ops::Range;

use tidewater_model::Superstep;
use tidewater_protocol::control::{ControlState, Promotion, REPLICAS_MAX};
use tidewater_protocol::epoch::Epoch;

/// What the control log says about who may answer. It changes seldom, so a reader keeps a copy and waits on that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Serving {
    replicas: Range<usize>,
    promotions: [Option<Promotion>; REPLICAS_MAX],
    is_disputed: [bool; REPLICAS_MAX],
    refused_epochs: BTreeSet<u64>,
}

impl Serving {
    pub(super) fn of(state: &ControlState) -> Self {
        Self {
            replicas: state.replica_numbers(),
            promotions: std::array::from_fn(|replica| state.replica(replica).promotion),
            is_disputed: std::array::from_fn(|replica| state.replica(replica).dispute.is_some()),
            refused_epochs: state.refused_epochs().clone(),
        }
    }

    /// The numbers of all replicas, whether or not their results may be shown.
    pub(super) fn replicas(&self) -> Range<usize> {
        self.replicas.clone()
    }

    /// The epochs whose results have differed from another replica's.
    pub(crate) fn into_refused_epochs(self) -> BTreeSet<u64> {
        self.refused_epochs
    }

    /// Whether this superstep of this epoch may be shown. That the epoch has ended is no obstacle, since its homes
    /// answer until the next one has recovered.
    ///
    /// A reader may be behind the control log. So a shadow is known by its own claim, and is shown only by a reader that
    /// has itself seen the promotion.
    pub(super) fn allows(&self, epoch: &Epoch, superstep: Superstep) -> bool {
        let is_promoted = self.promotions[epoch.replica]
            .is_some_and(|promotion| promotion.epoch == epoch.number && superstep > promotion.boundary);
        let is_refused = self.is_disputed[epoch.replica] || self.refused_epochs.contains(&epoch.number);
        (!epoch.is_shadow || is_promoted) && !is_refused
    }
}

#[cfg(test)]
impl Serving {
    /// So many replicas, of which nothing of the `refused` may be shown.
    pub(super) fn example(replicas: usize, refused: &[usize]) -> Self {
        let is_disputed = std::array::from_fn(|replica| refused.contains(&replica));
        Self { replicas: 0..replicas, is_disputed, ..Self::of(&ControlState::default()) }
    }
}
