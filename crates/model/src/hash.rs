//! Hashing that gives the same answer on every machine and in every run.

use std::hash::{BuildHasherDefault, Hasher};

/// SplitMix64. It is a bijection, so different inputs never draw.
///
/// ```
/// assert_eq!(tidewater_model::hash::mix(0), 0xE220_A839_7B1D_CDAF);
/// ```
#[inline]
pub fn mix(value: u64) -> u64 {
    let mut z = value.wrapping_add(0x9E37_79B9_7F4A_7C15);
    z = (z ^ (z >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    z ^ (z >> 31)
}

/// The inverse of [`mix`].
///
/// ```
/// use tidewater_model::hash::{mix, unmix};
/// assert_eq!(unmix(mix(447_700_900_123)), 447_700_900_123);
/// ```
#[inline]
pub fn unmix(hash: u64) -> u64 {
    let mut z = hash ^ (hash >> 31) ^ (hash >> 62);
    z = z.wrapping_mul(0x3196_42B2_D24D_8EC3);
    z = (z ^ (z >> 27) ^ (z >> 54)).wrapping_mul(0x96DE_1B17_3F11_9089);
    (z ^ (z >> 30) ^ (z >> 60)).wrapping_sub(0x9E37_79B9_7F4A_7C15)
}

/// One hash of several words, in order. Wrapping sums of these make checksums that ignore the order of their items.
#[inline]
pub fn mix_all(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0, |state, word| mix(state ^ word))
}

/// Maps a hash evenly onto `0..count`, using its high bits.
#[inline]
pub fn below(hash: u64, count: usize) -> usize {
    ((u128::from(hash) * count as u128) >> 64) as usize
}

/// The checksum of some bytes, continuing from `seed`.
pub fn checksum(seed: u64, bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, seed)
}

/// A hash map whose order depends only on what was done to it, so that a simulation replays exactly.
pub type Map<K, V> = hashbrown::HashMap<K, V, BuildHasherDefault<Repeatable>>;

/// The hasher behind [`Map`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Repeatable(u64);

impl Hasher for Repeatable {
    #[inline]
    fn finish(&self) -> u64 {
        // Homes are chosen by the high bits of `mix`, so all of one home's keys share them. Maps need other bits.
        self.0.rotate_left(20)
    }

    fn write(&mut self, bytes: &[u8]) {
        self.0 = checksum(self.0, bytes);
    }

    #[inline]
    fn write_u32(&mut self, value: u32) {
        self.write_u64(value.into());
    }

    #[inline]
    fn write_u64(&mut self, value: u64) {
        self.0 = mix(self.0 ^ value);
    }
}
