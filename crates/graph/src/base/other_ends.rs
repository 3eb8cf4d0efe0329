//! The ties that a base has only at their earlier ends, on their way to their later ones.
//!
//! A list for each slot would be allocated and grown a million times, all over memory. So ties wait by blocks of slots,
//! and a block is sorted out when its turn comes.

use tidewater_model::Weights;

use crate::Slot;

const BLOCK_SLOTS: Slot = 256;

pub(super) struct OtherEnds {
    later_blocks: Vec<Vec<(Slot, (Slot, Weights))>>,
    /// For each slot of the present block.
    present: Vec<Vec<(Slot, Weights)>>,
}

impl OtherEnds {
    pub(super) fn new(slot_count: Slot) -> Self {
        let later_blocks = vec![Vec::new(); slot_count.div_ceil(BLOCK_SLOTS) as usize];
        Self { later_blocks, present: vec![Vec::new(); BLOCK_SLOTS as usize] }
    }

    /// Must be told of each slot in turn.
    #[inline]
    pub(super) fn reach(&mut self, slot: Slot) {
        if slot.is_multiple_of(BLOCK_SLOTS) {
            for (slot, tie) in std::mem::take(&mut self.later_blocks[(slot / BLOCK_SLOTS) as usize]) {
                self.of(slot).push(tie);
            }
        }
    }

    /// Gives one of the present slot's ties to its other end.
    #[inline]
    pub(super) fn pass_on(&mut self, slot: Slot, (other, calls): (Slot, Weights)) {
        let tie = (slot, calls.reversed());
        if other / BLOCK_SLOTS == slot / BLOCK_SLOTS {
            self.of(other).push(tie);
        } else {
            self.later_blocks[(other / BLOCK_SLOTS) as usize].push((other, tie));
        }
    }

    /// What has been passed on to a slot of the present block, in the order of the slots that it came from.
    #[inline]
    pub(super) fn of(&mut self, slot: Slot) -> &mut Vec<(Slot, Weights)> {
        &mut self.present[(slot % BLOCK_SLOTS) as usize]
    }
}
