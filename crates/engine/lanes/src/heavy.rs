//! The calls of the few ties that have more than fit in ten bytes.

use tidewater_model::hash::Map;

use crate::{Checked, EdgePair, Slot, TimedWeight};

/// An edge pair as plain words: the calls received, whether those made are by tick, and those.
pub(crate) type Words = [u32; 10];

/// By the slots of the two ends. A key that changes in memory is missed, which is noticed too.
#[derive(Default)]
pub(crate) struct Heavy(Map<u64, Checked<Words, u32>>);

impl Heavy {
    #[cold]
    pub(crate) fn words(&self, slot: Slot, other: Slot) -> Words {
        let found = self.0.get(&key(slot, other));
        crate::ensure_parity(found.is_some());
        found.map(|words| words.get()).unwrap_or_default()
    }

    #[cold]
    pub(crate) fn get(&self, slot: Slot, other: Slot) -> EdgePair {
        edge_pair_of(self.words(slot, other))
    }

    #[cold]
    pub(crate) fn set(&mut self, slot: Slot, other: Slot, EdgePair { made, received }: EdgePair) {
        let mut words = [received, 0, 0, 0, 0, 0, 0, 0, 0, 0];
        match made {
            TimedWeight::Total { weight, minute } => words[2..4].copy_from_slice(&[weight, minute]),
            TimedWeight::ByTick(ring) => {
                words[1] = 1;
                words[2..].copy_from_slice(&ring);
            }
        }
        self.0.insert(key(slot, other), Checked::new(words));
    }

    #[cold]
    pub(crate) fn remove(&mut self, slot: Slot, other: Slot) {
        self.0.remove(&key(slot, other));
        if self.0.len() < self.0.capacity() / 8 {
            self.0.shrink_to(2 * self.0.len());
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.allocation_size()
    }
}

pub(crate) fn edge_pair_of([received, is_by_tick, ring @ ..]: Words) -> EdgePair {
    let made = match is_by_tick {
        0 => TimedWeight::Total { weight: ring[0], minute: ring[1] },
        _ => TimedWeight::ByTick(ring),
    };
    EdgePair { made, received }
}

fn key(slot: Slot, other: Slot) -> u64 {
    u64::from(slot) << Slot::BITS | u64::from(other)
}
