//! A worker's graph by slots, as programs that run on one thread see it.

use tidewater_graph::{Place, Slot};
use tidewater_model::{Activity, Rank, VertexId, Weights};

/// One change to the weights between an owned vertex and a neighbour.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WeightChange {
    pub slot: Slot,
    pub other: Slot,
    pub before: Weights,
    pub after: Weights,
}

/// The ids of a worker's vertices and mirrors.
pub(crate) trait Ids {
    /// Every slot is below this.
    fn slot_count(&self) -> Slot;
    fn is_used(&self, slot: Slot) -> bool;
    fn id(&self, slot: Slot) -> VertexId;
    fn slot(&self, id: VertexId) -> Option<Slot>;
    fn prefetch_id(&self, slot: Slot);
    /// Prepares for lookups of a batch of ids, and calls `also` with the slots that they probably have.
    fn prefetch(&self, ids: impl Iterator<Item = VertexId> + Clone, also: impl FnMut(Slot));
}

/// The graph, and what this superstep has done to it.
pub(crate) trait SlotView {
    fn index(&self) -> &impl Ids;
    fn rank(&self) -> Rank;
    fn place(&self, slot: Slot) -> Place;
    fn owns(&self, slot: Slot) -> bool;
    /// In order.
    fn owned(&self) -> impl Iterator<Item = Slot>;

    #[inline]
    fn id(&self, slot: Slot) -> VertexId {
        self.index().id(slot)
    }

    // Of an owned vertex.
    fn exists(&self, slot: Slot) -> bool;
    fn is_flagged(&self, slot: Slot) -> bool;
    fn is_cleared(&self, slot: Slot) -> bool;
    fn degree(&self, slot: Slot) -> usize;
    fn out_degree(&self, slot: Slot) -> u32;
    fn in_degree(&self, slot: Slot) -> u32;
    fn activity(&self, slot: Slot) -> Activity<'_>;
    fn neighbours(&self, slot: Slot) -> impl Iterator<Item = (Slot, Weights)>;
    /// Zeros if the other is no neighbour.
    fn weights(&self, slot: Slot, other: Slot) -> Weights;

    /// Calls `visit` with the position of each of some mirrors, and each of its owned neighbours.
    fn for_each_mirror_neighbour(&self, mirrors: &[Slot], visit: impl FnMut(usize, Slot));

    /// Goes through owned vertices, having fetched the neighbours of each some way ahead. `also` is called with each vertex
    /// and each of its neighbours a little before they are reached, unless those are very many.
    fn prefetching(&self, slots: &[Slot], also: impl Fn(Slot)) -> impl Iterator<Item = Slot>;
    fn prefetch_place(&self, slot: Slot);

    /// Whether every vertex counts as created, so that no change of weights is listed.
    fn is_everything(&self) -> bool;
    fn created(&self) -> impl Iterator<Item = Slot>;
    fn is_created(&self, slot: Slot) -> bool;
    /// The owned vertices whose marks have changed.
    fn remarked(&self) -> impl Iterator<Item = Slot>;
    /// Those that existed when the superstep began, and do not now.
    fn vanished(&self) -> impl Iterator<Item = Slot>;
    /// Those of each pair are in order.
    fn weight_changes(&self) -> impl Iterator<Item = WeightChange>;
}
