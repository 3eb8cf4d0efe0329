//! Randomness that a seed replays.

use tidewater_model::hash::{below, mix};

/// A stream of random numbers.
#[derive(Clone, Debug)]
pub(crate) struct Dice(u64);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        Self(mix(seed))
    }

    pub(crate) fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(1);
        mix(self.0)
    }

    pub(crate) fn below(&mut self, count: usize) -> usize {
        below(self.roll(), count)
    }

    pub(crate) fn coin(&mut self) -> bool {
        self.roll() & 1 == 0
    }
}
