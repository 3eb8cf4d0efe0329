//! The true values of a field that packing has clipped, for the few edge pairs that need them.

use tidewater_model::Weights;

use crate::Slot;
use crate::clock::TimedWeight;
use crate::lists::{Item, Lists};
use crate::parity::Folded;

/// It reaches only as far as the last slot that has had such a value.
#[derive(Clone, Debug, Default)]
pub(super) struct Overflow<T>(Lists<Entry<T>>);

#[derive(Clone, Copy, Debug)]
struct Entry<T> {
    other: Slot,
    value: T,
}

/// The true value of a field.
pub(super) trait Value: Copy {
    /// Continues a CRC over all its bits.
    fn fold(self, seed: u32) -> u32;
}

impl<T: Value> Folded for Entry<T> {
    #[inline]
    fn fold(seed: u32, entries: &[Self]) -> u32 {
        entries.iter().fold(seed, |crc, entry| entry.value.fold(Folded::fold(crc, &[entry.other])))
    }
}

impl Value for Weights {
    #[inline]
    fn fold(self, seed: u32) -> u32 {
        Folded::fold(seed, &[self.made, self.received])
    }
}

impl Value for u16 {
    #[inline]
    fn fold(self, seed: u32) -> u32 {
        Folded::fold(seed, &[self])
    }
}

impl Value for TimedWeight {
    #[inline]
    fn fold(self, seed: u32) -> u32 {
        match self {
            Self::Total { weight, minute } => Folded::fold(seed, &[0, weight, minute]),
            Self::ByTick(ring) => Folded::fold(Folded::fold(seed, &[1_u32]), &ring),
        }
    }
}

impl<T: Value> Item for Entry<T> {
    fn key(&self) -> Slot {
        self.other
    }
}

impl<T: Value> Overflow<T> {
    #[cold]
    pub(super) fn get(&self, slot: Slot, other: Slot) -> T {
        self.0.get(slot, other).expect("what is clipped is kept whole too").value
    }

    pub(super) fn find(&self, slot: Slot, other: Slot) -> Option<T> {
        self.0.reaches(slot).then(|| self.0.get(slot, other))?.map(|entry| entry.value)
    }

    #[inline]
    pub(super) fn has_any(&self, slot: Slot) -> bool {
        self.0.reaches(slot) && self.0.length(slot) > 0
    }

    /// Keeps or forgets one neighbour's value. `had` says whether there was one.
    #[inline]
    pub(super) fn set(&mut self, slot: Slot, other: Slot, had: bool, value: Option<T>) {
        if had || value.is_some() {
            self.0.grow(slot + 1);
            self.0.set(slot, other, value.map(|value| Entry { other, value }));
        }
    }

    /// The same for all of a slot's neighbours.
    pub(super) fn replace(&mut self, slot: Slot, had: bool, values: impl Iterator<Item = (Slot, T)>) {
        let entries = Vec::from_iter(values.map(|(other, value)| Entry { other, value }));
        if had || !entries.is_empty() {
            self.0.grow(slot + 1);
            self.0.replace(slot, &entries);
        }
    }

    #[cfg(test)]
    pub(super) fn count(&self, slot_count: Slot) -> usize {
        let mut lists = self.0.clone();
        lists.grow(slot_count);
        (0..slot_count).map(|slot| lists.length(slot)).sum()
    }
}
