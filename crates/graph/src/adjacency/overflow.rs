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

impl<T: Folded> Folded for Entry<T> {
    #[inline]
    fn folded(&self) -> u64 {
        self.other.folded() ^ self.value.folded()
    }
}

impl Folded for Weights {
    #[inline]
    fn folded(&self) -> u64 {
        (self.made ^ self.received).into()
    }
}

impl Folded for TimedWeight {
    #[inline]
    fn folded(&self) -> u64 {
        match *self {
            Self::Total { weight, minute } => (weight ^ minute).into(),
            Self::ByTick(ring) => ring.into_iter().fold(1, |all, weight| all ^ weight).into(),
        }
    }
}

impl<T: Folded> Item for Entry<T> {
    fn key(&self) -> Slot {
        self.other
    }
}

impl<T: Folded> Overflow<T> {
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
