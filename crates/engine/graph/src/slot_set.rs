//! A set of slots that costs what it holds.

use crate::Slot;
use crate::bits::Bits;

const REMAINDER_WORDS: usize = 32;
/// An emptied set keeps room for so many, so that an ordinary superstep does not grow it step by step.
const KEPT_CAPACITY: usize = 2048;

/// A set of slots. Emptying it costs what it holds, not what it could hold.
///
/// ```
/// let mut active = tidewater_graph::SlotSet::default();
/// active.extend([9, 2, 9]);
/// assert_eq!(active.take_sorted(), [2, 9]);
/// assert!(!active.contains(2));
/// ```
#[derive(Debug, Default)]
pub struct SlotSet {
    bits: Bits,
    members: Vec<Slot>,
    /// A bit for each remainder of the members. While they are few, it answers most questions without a miss of the cache.
    remainders: [u64; REMAINDER_WORDS],
}

impl SlotSet {
    /// Adds a slot, if it is not there yet.
    #[inline]
    pub fn insert(&mut self, slot: Slot) {
        if slot as usize >= self.bits.reach() {
            self.bits.grow((slot as usize + 1).next_power_of_two());
        }
        if !self.bits.set(slot, true) {
            self.members.push(slot);
            self.remainders[slot as usize / 64 % REMAINDER_WORDS] |= 1 << (slot % 64);
        }
    }

    /// Whether a slot is there.
    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        let is_few = self.members.len() < 8 * REMAINDER_WORDS;
        (!is_few || self.remainders[slot as usize / 64 % REMAINDER_WORDS] >> (slot % 64) & 1 == 1)
            && self.bits.contains(slot)
    }

    /// Prepares for [`SlotSet::insert`] or [`SlotSet::contains`].
    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.bits.prefetch(slot);
    }

    /// The slots, in the order in which they were added.
    pub fn as_slice(&self) -> &[Slot] {
        &self.members
    }

    /// Empties the set.
    pub fn clear(&mut self) {
        self.remainders.fill(0);
        self.members.drain(..).for_each(|slot| _ = self.bits.set(slot, false));
        self.members.shrink_to(KEPT_CAPACITY);
    }

    /// Empties the set. The slots come out in order, which is the order of their data in memory.
    pub fn take_sorted(&mut self) -> Vec<Slot> {
        self.remainders.fill(0);
        let next = Vec::with_capacity(self.members.len().min(KEPT_CAPACITY));
        let mut members = std::mem::replace(&mut self.members, next);
        if members.len() > self.bits.reach() / 128 {
            members.clear();
            members.extend(self.bits.ones());
            self.bits.clear();
        } else {
            members.sort_unstable();
            members.iter().for_each(|&slot| _ = self.bits.set(slot, false));
        }
        members
    }
}

impl Extend<Slot> for SlotSet {
    fn extend<Slots: IntoIterator<Item = Slot>>(&mut self, slots: Slots) {
        slots.into_iter().for_each(|slot| self.insert(slot));
    }
}
