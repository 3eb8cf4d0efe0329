//! Random numbers that are named rather than stored: the same key gives the same draws on every machine.

use tidewater_model::hash::{below, mix};

/// How many values 32 bits can have.
const HALF_WORDS: f64 = (1_u64 << 32) as f64;

/// What a generator is for, so that no two uses of one seed see the same draws.
/// Their order is part of what a seed means, so a new one goes last.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Towns,
    Circles,
    Locations,
    Numbers,
    Moves,
    Joins,
    Relocation,
    Contacts,
    Activity,
    Ownership,
    Rings,
    Delays,
    Repeats,
    Traffic,
    Bursts,
    Reads,
    Calls,
    Habits,
    Drift,
    Society,
    Country,
    Market,
    Crews,
}

/// A SplitMix64 sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Rng(u64);

impl Rng {
    pub fn new(seed: u64, purpose: Purpose) -> Self {
        Self(mix(seed)).of(purpose as u64)
    }

    /// An independent generator for one of many things.
    #[inline]
    pub fn of(self, thing: u64) -> Self {
        Self(mix(self.0 ^ thing))
    }

    /// An independent generator, and another each time.
    pub fn fork(&mut self) -> Self {
        Self(self.word())
    }

    /// One of some choices, of which there must be any.
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[below(self.word(), choices.len())]
    }

    /// One number for each of many things, from 0 up to 1. Quicker than drawing from their generators.
    #[inline]
    pub fn unit_of(self, thing: u64) -> f64 {
        f64::from((self.of(thing).0 >> 32) as u32) / HALF_WORDS
    }

    #[inline]
    pub fn word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9E37_79B9_7F4A_7C15);
        mix(self.0)
    }

    #[inline]
    pub fn below(&mut self, count: u32) -> u32 {
        below(self.word(), count as usize) as u32
    }

    /// Uniform, strictly between 0 and 1.
    #[inline]
    pub fn unit(&mut self) -> f64 {
        (f64::from((self.word() >> 32) as u32) + 0.5) / HALF_WORDS
    }

    #[inline]
    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    pub fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.unit()
    }

    /// Each doubling is as likely as any other.
    pub fn log_between(&mut self, low: f64, high: f64) -> f64 {
        low * libm::pow(high / low, self.unit())
    }

    /// Rounds up or down so that the mean is kept.
    pub fn round(&mut self, value: f64) -> u32 {
        (value + self.unit()) as u32
    }

    /// At least 1.
    pub fn geometric(&mut self, mean: f64) -> u32 {
        let mut count = 1;
        while self.unit() * mean > 1.0 {
            count += 1;
        }
        count
    }

    pub fn exponential(&mut self, mean: f64) -> f64 {
        -mean * libm::log(self.unit())
    }

    pub fn lognormal(&mut self, mean: f64, sigma: f64) -> f64 {
        let normal = self.exponential(2.0).sqrt() * libm::cos(std::f64::consts::TAU * self.unit());
        mean * libm::exp(sigma * normal - sigma * sigma / 2.0)
    }

    /// From `low` to `high`, with a density that falls as the square: the sizes that Zipf's law gives.
    pub fn zipf_size(&mut self, low: u32, high: u32) -> u32 {
        (1.0 / self.between(1.0 / (f64::from(high) + 1.0), 1.0 / f64::from(low))) as u32
    }

    /// From 0 to `count - 1`, with a probability that falls as the rank.
    pub fn zipf_rank(&mut self, count: u32) -> u32 {
        (libm::pow(f64::from(count) + 1.0, self.unit()) as u32).clamp(1, count) - 1
    }
}
