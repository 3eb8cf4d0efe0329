//! Something for each slot, with twice the room, since moving it all would hold up a superstep.
//!
//! Only the pages that are written take memory. So the spare half is free, and so are the mirrors' slots in a vector
//! that is about owned vertices, for as long as none is among them. That holds only for memory that is asked for as
//! zeros: a plain reservation is given pages that were freed a moment ago, and keeps them resident for good.

use bytemuck::{Pod, zeroed_vec};
use tidewater_graph::{Slot, prefetch};

/// One item for each slot, which is zero until it is set.
#[derive(Clone)]
pub(super) struct SlotVec<T>(Vec<T>);

/// A borrowed [`SlotVec`], which a loop can keep in registers.
#[derive(Clone, Copy)]
pub(super) struct SlotView<'a, T>(&'a [T]);

impl<T: Pod> SlotVec<T> {
    pub(super) fn new() -> Self {
        Self(Vec::new())
    }

    #[inline]
    pub(super) fn view(&self) -> SlotView<'_, T> {
        SlotView(&self.0)
    }

    /// Returns the old item.
    #[inline]
    pub(super) fn set(&mut self, slot: Slot, item: T) -> T {
        std::mem::replace(&mut self.0[slot as usize], item)
    }

    pub(super) fn make_room(&mut self, slot_count: Slot) {
        if slot_count as usize > self.0.len() {
            let old = std::mem::replace(&mut self.0, zeroed_vec(2 * slot_count as usize));
            self.0[..old.len()].copy_from_slice(&old);
        }
    }

    /// Leaves the spare room untouched.
    pub(super) fn copy_from(&mut self, source: &Self, slot_count: Slot) {
        self.0[..slot_count as usize].copy_from_slice(&source.0[..slot_count as usize]);
    }

    /// Follows a compaction, given the old slot for each new one. Only the new slots in `kept` get their old items.
    pub(super) fn compact(&mut self, old_slots: &[Slot], kept: impl Iterator<Item = Slot>) {
        let old = std::mem::replace(&mut self.0, zeroed_vec(2 * old_slots.len()));
        for slot in kept.map(|slot| slot as usize) {
            self.0[slot] = old.get(old_slots[slot] as usize).copied().unwrap_or_else(T::zeroed);
        }
    }
}

impl<T: Copy> SlotView<'_, T> {
    #[inline(always)]
    pub(super) fn get(self, slot: Slot) -> T {
        self.0[slot as usize]
    }

    #[inline(always)]
    pub(super) fn prefetch(self, slot: Slot) {
        prefetch(&self.0[slot as usize]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_survive_growth_and_only_kept_ones_survive_compaction() {
        let mut items = SlotVec::<u8>::new();
        for slot in 0..5 {
            items.make_room(slot + 1);
            assert_eq!(items.set(slot, 10 + slot as u8), 0);
        }
        // A slot that was made after the vector last grew has no item yet.
        items.compact(&[4, 0, 2, 99], [0, 2, 3].into_iter());
        assert_eq!([0, 1, 2, 3].map(|slot| items.view().get(slot)), [14, 0, 12, 0]);
    }
}
