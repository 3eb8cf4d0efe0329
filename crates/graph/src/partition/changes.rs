//! What a superstep's updates did to a partition, which is all that programs need to look at.

use tidewater_model::Weights;

use crate::{Graph, Slot, SlotSet};

/// One change to the weights between an owned vertex and a neighbour.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct WeightChange {
    pub slot: Slot,
    pub other: Slot,
    pub before: Weights,
    pub after: Weights,
}

/// One change to the count of neighbours that an owned vertex has in common with another.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct CommonChange {
    pub slot: Slot,
    pub other: Slot,
    pub before: u16,
}

/// What has happened to the owned vertices in this superstep.
#[derive(Debug, Default)]
pub struct Changes {
    /// Those that were created, or whose edges or mark changed. Some may no longer [exist](Graph::exists).
    pub touched: SlotSet,
    /// Those that were created.
    pub created: SlotSet,
    /// Those whose mark changed.
    pub reflagged: Vec<Slot>,
    /// Every change of weights, in order, unless everything counts as created.
    pub weights: Vec<WeightChange>,
    /// The same for counts of common neighbours, including those that went with their edge pairs.
    pub common: Vec<CommonChange>,
    is_everything: bool,
}

impl Changes {
    /// Whether every vertex counts as created.
    pub fn is_everything(&self) -> bool {
        self.is_everything
    }

    pub(super) fn regard_as_created(&mut self, graph: &Graph) {
        self.touched.extend(graph.owned());
        self.created.extend(graph.owned());
        (self.weights, self.common, self.is_everything) = (Vec::new(), Vec::new(), true);
    }

    #[inline]
    pub(super) fn note_weights(&mut self, change: WeightChange) {
        self.touched.insert(change.slot);
        if !self.is_everything {
            self.weights.push(change);
        }
    }

    #[inline]
    pub(super) fn note_common(&mut self, change: CommonChange) {
        if !self.is_everything {
            self.common.push(change);
        }
    }

    /// Forgets everything. Returns the vertices that were touched, in order.
    pub(super) fn clear(&mut self) -> Vec<Slot> {
        self.created.take_sorted();
        (self.reflagged, self.weights, self.common, self.is_everything) = Default::default();
        self.touched.take_sorted()
    }
}
