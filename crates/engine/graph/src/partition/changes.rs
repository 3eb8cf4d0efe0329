//! What a superstep's updates did to a partition, which is all that programs need to look at.

use tidewater_model::{Activity, Weights};

use crate::{Graph, Partition, Place, Slot, SlotSet};

/// One change to the weights between an owned vertex and a neighbour.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct WeightChange {
    pub slot: Slot,
    pub other: Slot,
    pub before: Weights,
    pub after: Weights,
}

/// Some of an owned vertex's counts of common neighbours have changed.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Recount {
    pub slot: Slot,
    /// The lowest that any of those counts was or is.
    pub lowest: u8,
}

/// What has happened to the owned vertices in this superstep.
#[derive(Debug, Default)]
pub struct Changes {
    /// Those that were created, that gained or lost an edge, or whose mark changed. A change of weight alone does not
    /// count. Some may no longer [exist](Graph::exists).
    pub touched: SlotSet,
    /// Those that were created.
    pub created: SlotSet,
    /// Those whose mark changed.
    pub reflagged: Vec<Slot>,
    /// Those whose activity changed, unless everything counts as created.
    pub activities: SlotSet,
    /// Those of them whose buckets or links changed.
    pub buckets_or_links: SlotSet,
    /// The handsets that entered or left those activities, each after its slot.
    pub handsets: Vec<(Slot, u64)>,
    /// Every change of weights, in order, unless everything counts as created.
    pub weights: Vec<WeightChange>,
    /// The same for counts of common neighbours, including those that went with their edge pairs.
    pub recounts: Vec<Recount>,
    /// The counts that went with their edge pairs, each after the pair's two ends.
    pub(super) dropped_common: Vec<(Slot, Slot, u8)>,
    /// The only touched ones that may not exist: those that were created, lost their last neighbour, or changed their mark.
    pub(super) maybe_vanished: SlotSet,
    /// See [`Changes::touched_with_many_neighbours`].
    large: SlotSet,
    /// Positions in `weights`.
    with_hubs: Vec<usize>,
    is_everything: bool,
}

impl Changes {
    /// See [`Changes::touched_with_many_neighbours`].
    pub const MANY_NEIGHBOURS: usize = 256;

    /// Whether every vertex counts as created.
    pub fn is_everything(&self) -> bool {
        self.is_everything
    }

    /// Some of the touched vertices, among them all that have had [`Changes::MANY_NEIGHBOURS`] or more after a change in the superstep.
    pub fn touched_with_many_neighbours(&self) -> &[Slot] {
        if self.is_everything { self.touched.as_slice() } else { self.large.as_slice() }
    }

    /// The changes of weights whose other end was a hub at the time.
    pub fn weights_with_hubs(&self) -> impl Iterator<Item = &WeightChange> {
        self.with_hubs.iter().map(|&position| &self.weights[position])
    }

    pub(super) fn regard_as_created(&mut self, graph: &Graph) {
        self.touched.extend(graph.owned());
        self.created.extend(graph.owned());
        (self.weights, self.recounts, self.dropped_common) = Default::default();
        self.with_hubs = Vec::new();
        self.is_everything = true;
    }

    /// `degree` is the vertex's after the change.
    #[inline]
    pub(super) fn note_weights(&mut self, change: WeightChange, degree: usize, other_end: Place) {
        if change.before.edges() != change.after.edges() {
            self.touched.insert(change.slot);
            match degree {
                0 => self.maybe_vanished.insert(change.slot),
                Self::MANY_NEIGHBOURS.. => self.large.insert(change.slot),
                _ => {}
            }
        }
        if !self.is_everything {
            self.with_hubs.extend(other_end.is_hub().then_some(self.weights.len()));
            self.weights.push(change);
        }
    }

    #[inline]
    pub(super) fn note_activity(&mut self, slot: Slot, old: Activity<'_>, new: Activity<'_>) {
        if self.is_everything {
            return;
        }
        self.activities.insert(slot);
        let [old, new] = &[old, new].map(Activity::lasting);
        if old == new {
            return;
        }
        self.buckets_or_links.insert(slot);
        if old.handsets().ne(new.handsets()) {
            for (one, other) in [(old, new), (new, old)] {
                let only_here = one.handsets().filter(|&handset| other.handsets().all(|it| it != handset));
                self.handsets.extend(only_here.map(|handset| (slot, handset)));
            }
        }
    }

    #[inline]
    pub(super) fn note_recount(&mut self, recount: Recount) {
        if !self.is_everything {
            self.recounts.push(recount);
        }
    }

    #[inline]
    pub(super) fn note_dropped_common(&mut self, slot: Slot, other: Slot, count: u8) {
        if !self.is_everything {
            self.dropped_common.push((slot, other, count));
            self.recounts.push(Recount { slot, lowest: 0 });
        }
    }

    /// Forgets everything.
    pub(super) fn clear(&mut self) {
        self.created.take_sorted();
        self.maybe_vanished.clear();
        self.large.clear();
        self.with_hubs = Vec::new();
        self.activities.clear();
        self.buckets_or_links.clear();
        self.handsets = Vec::new();
        (self.reflagged, self.weights, self.recounts, self.dropped_common, self.is_everything) = Default::default();
        self.touched.clear();
    }
}

impl Partition {
    /// Whether a vertex that this superstep has changed no longer [exists](Graph::exists). It seldom reads the vertex's list.
    #[inline]
    pub fn has_vanished(&self, slot: Slot) -> bool {
        (self.changes.is_everything || self.changes.maybe_vanished.contains(slot)) && !self.exists(slot)
    }

    /// The touched vertices that no longer exist.
    pub fn vanished(&self) -> impl Iterator<Item = Slot> {
        self.changes.touched.as_slice().iter().copied().filter(|&slot| self.has_vanished(slot))
    }
}
