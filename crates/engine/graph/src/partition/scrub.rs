//! Finding out whether a partition has changed in memory.

use super::Partition;
use crate::{SealedGraph, Slot};

impl Partition {
    /// A pinned view, with what it takes to check it.
    pub fn sealed_view(&self) -> SealedGraph {
        SealedGraph::new(self.graph.clone(), self.seals.clone(), self.counts)
    }

    /// Checks the edges and marks from a slot on, for about so many slots and ends of edges. Returns where to go on,
    /// which after the last slot is the first, or `None` if any are not as they were written.
    ///
    /// ```
    /// # use tidewater_graph::{Graph, Partition, Place, VertexRef};
    /// # use tidewater_model::Mark;
    /// let mut partition = Partition::new(Graph::new(0), None);
    /// (0..40).for_each(|id| partition.set_mark(VertexRef { id, place: Place::new(0, false) }, Some(Mark::Flagged)));
    /// assert_eq!((partition.scrub(0, 30), partition.scrub(32, 30)), (Some(32), Some(0)));
    /// ```
    pub fn scrub(&self, first: Slot, work: u64) -> Option<Slot> {
        self.seals.scrub(&self.graph, first, work)
    }
}
