//! Which owned slots are flagged or cleared.

use fixedbitset::FixedBitSet;
use tidewater_model::Mark;

use crate::Slot;

/// Each set reaches only as far as the last slot that has been in it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Marks {
    flagged: FixedBitSet,
    cleared: FixedBitSet,
    count: u64,
}

impl Marks {
    pub(crate) const KINDS: [Mark; 2] = [Mark::Flagged, Mark::Cleared];

    #[inline]
    pub(crate) fn has(&self, slot: Slot, mark: Mark) -> bool {
        self.bits(mark).contains(slot as usize)
    }

    #[inline]
    pub(crate) fn get(&self, slot: Slot) -> Option<Mark> {
        Self::KINDS.into_iter().find(|&mark| self.has(slot, mark))
    }

    pub(crate) fn set(&mut self, slot: Slot, mark: Option<Mark>) {
        self.count = self.count + u64::from(mark.is_some()) - u64::from(self.get(slot).is_some());
        for (bits, kind) in [(&mut self.flagged, Mark::Flagged), (&mut self.cleared, Mark::Cleared)] {
            if mark == Some(kind) {
                bits.grow_and_insert(slot as usize);
            } else if bits.contains(slot as usize) {
                bits.remove(slot as usize);
            }
        }
    }

    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    /// The slots that have one mark, in order.
    pub(crate) fn slots(&self, mark: Mark) -> impl Iterator<Item = Slot> {
        self.bits(mark).ones().map(|slot| slot as Slot)
    }

    /// The same marks on other slots.
    pub(crate) fn renumbered(&self, new_slots: &[Slot]) -> Self {
        let mut marks = Self::default();
        for mark in Self::KINDS {
            self.slots(mark).for_each(|old| marks.set(new_slots[old as usize], Some(mark)));
        }
        marks
    }

    #[inline]
    fn bits(&self, mark: Mark) -> &FixedBitSet {
        match mark {
            Mark::Flagged => &self.flagged,
            Mark::Cleared => &self.cleared,
        }
    }
}
