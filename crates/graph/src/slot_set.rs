//! A set of slots that costs what it holds.

use crate::Slot;
use crate::bits::Bits;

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
        }
    }

    /// Whether a slot is there.
    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        self.bits.contains(slot)
    }

    /// The slots, in the order in which they were added.
    pub fn as_slice(&self) -> &[Slot] {
        &self.members
    }

    /// Empties the set.
    pub fn clear(&mut self) {
        std::mem::take(&mut self.members).into_iter().for_each(|slot| _ = self.bits.set(slot, false));
    }

    /// Empties the set. The slots come out in order, which is the order of their data in memory.
    pub fn take_sorted(&mut self) -> Vec<Slot> {
        let mut members = std::mem::take(&mut self.members);
        if members.len() > self.bits.reach() / 512 {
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
