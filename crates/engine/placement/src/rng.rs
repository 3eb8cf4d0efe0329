//! Randomness that a seed replays.

use tidewater_model::hash::{below, mix};

/// A stream of random numbers.
#[derive(Clone, Debug)]
pub(crate) struct Rng(u64);

impl Rng {
    pub(crate) fn new(seed: u64) -> Self {
        Self(mix(seed))
    }

    pub(crate) fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(1);
        mix(self.0)
    }

    pub(crate) fn below(&mut self, count: usize) -> usize {
        below(self.next_u64(), count)
    }

    pub(crate) fn coin_toss(&mut self) -> bool {
        self.next_u64() & 1 == 0
    }
}
