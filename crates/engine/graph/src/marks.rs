//! Which owned slots are flagged or cleared.

use tidewater_model::Mark;

use crate::Slot;
use crate::bits::Bits;

/// Each set reaches only as far as the last slot that has been in it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Marks {
    flagged: Bits,
    cleared: Bits,
    count: u64,
}

impl Marks {
    pub(crate) const KINDS: [Mark; 2] = [Mark::Flagged, Mark::Cleared];

    #[inline]
    pub(crate) fn has(&self, slot: Slot, mark: Mark) -> bool {
        self.bits(mark).contains(slot)
    }

    #[inline]
    pub(crate) fn get(&self, slot: Slot) -> Option<Mark> {
        Self::KINDS.into_iter().find(|&mark| self.has(slot, mark))
    }

    pub(crate) fn set(&mut self, slot: Slot, mark: Option<Mark>) {
        self.count = self.count + u64::from(mark.is_some()) - u64::from(self.get(slot).is_some());
        for (bits, kind) in [(&mut self.flagged, Mark::Flagged), (&mut self.cleared, Mark::Cleared)] {
            bits.set(slot, mark == Some(kind));
        }
    }

    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    /// The slots that have one mark, in order.
    pub(crate) fn slots(&self, mark: Mark) -> impl Iterator<Item = Slot> {
        self.bits(mark).ones()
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
    fn bits(&self, mark: Mark) -> &Bits {
        match mark {
            Mark::Flagged => &self.flagged,
            Mark::Cleared => &self.cleared,
        }
    }
}
