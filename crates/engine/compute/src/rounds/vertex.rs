//! What a program may know about an owned vertex itself.

use tidewater_graph::Slot;
use tidewater_model::{Activity, VertexId};
use tidewater_programs::Vertex;
use tidewater_protocol::containment::broken_rule;

use super::view::SlotView;

/// Each fact is looked up only if the program asks for it.
pub(super) struct OwnedVertex<'a, G> {
    pub partition: &'a G,
    pub slot: Slot,
    pub reads_activity: bool,
}

impl<G: SlotView> Vertex for OwnedVertex<'_, G> {
    #[inline]
    fn id(&self) -> VertexId {
        self.partition.id(self.slot)
    }

    #[inline]
    fn is_flagged(&self) -> bool {
        self.partition.is_flagged(self.slot)
    }

    #[inline]
    fn is_cleared(&self) -> bool {
        self.partition.is_cleared(self.slot)
    }

    #[inline]
    fn degree(&self) -> usize {
        self.partition.degree(self.slot)
    }

    #[inline]
    fn out_degree(&self) -> u32 {
        self.partition.out_degree(self.slot)
    }

    #[inline]
    fn in_degree(&self) -> u32 {
        self.partition.in_degree(self.slot)
    }

    #[inline]
    fn activity(&self) -> Activity<'_> {
        if !self.reads_activity {
            broken_rule("only a program with a fixed number of rounds may read activities, and it must declare that");
        }
        self.partition.activity(self.slot)
    }
}
