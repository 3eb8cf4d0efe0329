//! A bit for each slot, with parity.

use crate::{Checked, Slot, prefetch};

const WORD_SLOTS: Slot = u32::BITS;

/// It reaches only as far as it has been set or grown, and every bit beyond that is clear.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bits(Vec<Checked<u32>>);

impl Bits {
    /// How many slots it reaches.
    #[inline]
    pub(crate) fn reach(&self) -> usize {
        self.0.len() * WORD_SLOTS as usize
    }

    /// Makes room for `slot_count` bits.
    pub(crate) fn grow(&mut self, slot_count: usize) {
        self.0.resize(self.0.len().max(slot_count.div_ceil(WORD_SLOTS as usize)), Checked::default());
    }

    #[inline]
    pub(crate) fn contains(&self, slot: Slot) -> bool {
        self.0.get((slot / WORD_SLOTS) as usize).is_some_and(|word| word.get() >> (slot % WORD_SLOTS) & 1 == 1)
    }

    #[inline]
    pub(crate) fn prefetch(&self, slot: Slot) {
        self.0.get((slot / WORD_SLOTS) as usize).into_iter().for_each(prefetch);
    }

    /// Returns the old bit.
    #[inline(always)]
    pub(crate) fn set(&mut self, slot: Slot, bit: bool) -> bool {
        if slot as usize >= self.reach() {
            if !bit {
                return false;
            }
            self.grow(slot as usize + 1);
        }
        let stored = &mut self.0[(slot / WORD_SLOTS) as usize];
        let word = stored.get();
        let shift = slot % WORD_SLOTS;
        *stored = Checked::new(word & !(1 << shift) | u32::from(bit) << shift);
        word >> shift & 1 == 1
    }

    /// The slots whose bits are set, in order.
    #[inline]
    pub(crate) fn ones(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().enumerate().flat_map(|(number, word)| {
            let mut rest = word.get();
            std::iter::from_fn(move || {
                let lowest = (rest != 0).then(|| rest.trailing_zeros())?;
                rest &= rest - 1;
                Some(number as Slot * WORD_SLOTS + lowest)
            })
        })
    }

    pub(crate) fn clear(&mut self) {
        self.0.fill(Checked::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parity::tests::{flip, is_noticed};

    #[test]
    fn a_bit_that_has_changed_is_neither_read_nor_written_over() {
        for bit in 0..40 {
            let mut bits = Bits::default();
            assert_eq!([3, 31, 3, 70].map(|slot| bits.set(slot, true)), [false, false, true, false]);
            assert!(bits.ones().eq([3, 31, 70]));
            flip(&mut bits.0, bit);
            assert!(bits.contains(70) && !bits.contains(900));
            assert!(is_noticed(|| bits.contains(3)) && is_noticed(|| bits.ones().count()));
            assert!(is_noticed(|| bits.set(4, true)));
        }
    }
}
