//! The edge pairs that a base has only at their earlier ends, held until the decoder reaches their later ones.
//!
//! A list for each slot would be allocated and grown a million times, all over memory. So they wait by blocks of slots,
//! and a block is sorted out when it is reached.

use tidewater_model::Weights;

use crate::Slot;

const BLOCK_SLOTS: Slot = 256;

pub(super) struct ReverseEdges {
    later_blocks: Vec<Vec<(Slot, (Slot, Weights))>>,
    /// For each slot of the present block.
    present: Vec<Vec<(Slot, Weights)>>,
}

impl ReverseEdges {
    pub(super) fn new(slot_count: Slot) -> Self {
        let later_blocks = vec![Vec::new(); slot_count.div_ceil(BLOCK_SLOTS) as usize];
        Self { later_blocks, present: vec![Vec::new(); BLOCK_SLOTS as usize] }
    }

    /// Must be told of each slot in order.
    #[inline]
    pub(super) fn reach(&mut self, slot: Slot) {
        if slot.is_multiple_of(BLOCK_SLOTS) {
            for (slot, neighbour) in std::mem::take(&mut self.later_blocks[(slot / BLOCK_SLOTS) as usize]) {
                self.of(slot).push(neighbour);
            }
        }
    }

    /// Gives one of the present slot's edge pairs to its other end.
    #[inline]
    pub(super) fn pass_on(&mut self, slot: Slot, (other, weights): (Slot, Weights)) {
        let neighbour = (slot, weights.reversed());
        if other / BLOCK_SLOTS == slot / BLOCK_SLOTS {
            self.of(other).push(neighbour);
        } else {
            self.later_blocks[(other / BLOCK_SLOTS) as usize].push((other, neighbour));
        }
    }

    /// What has been passed on to a slot of the present block, in the order of the slots that it came from.
    #[inline]
    pub(super) fn of(&mut self, slot: Slot) -> &mut Vec<(Slot, Weights)> {
        &mut self.present[(slot % BLOCK_SLOTS) as usize]
    }
}
