//! The true values of a field that packing has clipped, for the few edge pairs that need them.

use bytemuck::{Pod, Zeroable};
use tidewater_model::{Weights, Window};

use crate::Slot;
use crate::clock::TimedWeight;
use crate::lists::{Item, Lists};

/// It reaches only as far as the last slot that has had such a value.
#[derive(Clone, Default)]
pub(super) struct Overflow<T: Stored>(Lists<Entry<T::Words>>);

impl<T: Stored> std::fmt::Debug for Overflow<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Overflow").finish_non_exhaustive()
    }
}

/// A value that can be kept as plain words, all of whose bits a check can cover.
pub(super) trait Stored: Copy {
    type Words: Pod + Default;

    fn to_words(self) -> Self::Words;

    fn from_words(words: Self::Words) -> Self;
}

impl Stored for Weights {
    type Words = [u32; 2];

    fn to_words(self) -> Self::Words {
        [self.made, self.received]
    }

    fn from_words([made, received]: Self::Words) -> Self {
        Self { made, received }
    }
}

/// The first word says which kind it is.
impl Stored for TimedWeight {
    type Words = [u32; 1 + Window::TICKS];

    fn to_words(self) -> Self::Words {
        let mut words = [0; 1 + Window::TICKS];
        match self {
            Self::Total { weight, minute } => words[..3].copy_from_slice(&[1, weight, minute]),
            Self::ByTick(ring) => words[1..].copy_from_slice(&ring),
        }
        words
    }

    fn from_words(words: Self::Words) -> Self {
        match words {
            [0, ring @ ..] => Self::ByTick(ring),
            [_, weight, minute, ..] => Self::Total { weight, minute },
        }
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Entry<Words> {
    other: Slot,
    words: Words,
}

impl<Words: Pod> Item for Entry<Words> {
    fn key(&self) -> Slot {
        self.other
    }
}

impl<T: Stored> Overflow<T> {
    #[cold]
    pub(super) fn get(&self, slot: Slot, other: Slot) -> T {
        T::from_words(self.0.get(slot, other).expect("what is clipped is kept whole too").words)
    }

    /// Keeps or forgets one neighbour's value. `had` says whether there was one.
    #[inline]
    pub(super) fn set(&mut self, slot: Slot, other: Slot, had: bool, value: Option<T>) {
        if had || value.is_some() {
            self.0.grow(slot + 1);
            self.0.set(slot, other, value.map(|value| Entry { other, words: value.to_words() }));
        }
    }

    /// The same for all of a slot's neighbours.
    pub(super) fn replace(&mut self, slot: Slot, had: bool, values: impl Iterator<Item = (Slot, T)>) {
        let entries = Vec::from_iter(values.map(|(other, value)| Entry { other, words: value.to_words() }));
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
