//! A random permutation that takes no memory, and can be read in both directions.
//!
//! It is a Feistel network over the next power of two, applied again until the value falls in range.

use crate::rng::Rng;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Shuffle {
    count: u64,
    low_bits: u32,
    high_bits: u32,
    key: u64,
}

impl Shuffle {
    /// A permutation of `0..count`.
    pub fn new(count: u64, mut rng: Rng) -> Self {
        let bits = count.next_power_of_two().ilog2().max(2);
        Self { count, low_bits: bits / 2, high_bits: bits - bits / 2, key: rng.word() }
    }

    #[inline]
    pub fn forward(&self, value: u64) -> u64 {
        self.walk(value, [0, 1, 2, 3])
    }

    #[inline]
    pub fn back(&self, value: u64) -> u64 {
        self.walk(value, [3, 2, 1, 0])
    }

    #[inline(always)]
    fn walk(&self, value: u64, rounds: [u32; 4]) -> u64 {
        let (mut high, mut low) = (value >> self.low_bits, value & ((1 << self.low_bits) - 1));
        loop {
            for round in rounds {
                let scramble = |half: u64, bits: u32| {
                    (half ^ self.key.rotate_left(16 * round)).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - bits)
                };
                if round % 2 == 0 {
                    low ^= scramble(high, self.low_bits);
                } else {
                    high ^= scramble(low, self.high_bits);
                }
            }
            let value = high << self.low_bits | low;
            if value < self.count {
                return value;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rng::Purpose;

    #[test]
    fn is_a_permutation_of_any_size() {
        for count in (1..70).chain([500, 4096, 4097]) {
            let shuffle = Shuffle::new(count, Rng::new(count, Purpose::Locations));
            for value in 0..count {
                assert!(shuffle.forward(value) < count);
                assert_eq!(shuffle.back(shuffle.forward(value)), value);
            }
        }
    }
}
