//! A real partition, as a policy sees it.

use tidewater_lanes::Store;
use tidewater_model::{Rank, VertexId};

use crate::{LocalGraph, Slot};

impl LocalGraph for Store {
    fn slot_count(&self) -> Slot {
        Store::slot_count(self)
    }

    #[inline]
    fn owner(&self, slot: Slot) -> Option<Rank> {
        self.used_head(slot).map(|head| head.place().owner())
    }

    #[inline]
    fn owner_of_neighbour(&self, slot: Slot) -> Option<Rank> {
        Some(self.head(slot).place().owner())
    }

    #[inline]
    fn id(&self, slot: Slot) -> VertexId {
        self.head(slot).id()
    }

    #[inline]
    fn is_hub(&self, slot: Slot) -> bool {
        self.head(slot).place().is_hub()
    }

    #[inline]
    fn load(&self, slot: Slot) -> u64 {
        Store::load(self, slot)
    }

    #[inline]
    fn for_each_neighbour(&self, slot: Slot, mut visit: impl FnMut(Slot, u32)) {
        self.neighbours(slot).for_each(|(other, calls)| visit(other, calls.edges()));
    }

    fn prefetching(&self, slots: &[Slot]) -> impl Iterator<Item = Slot> {
        Store::prefetching(self, slots, |slot| self.fetch_head(slot))
    }
}
