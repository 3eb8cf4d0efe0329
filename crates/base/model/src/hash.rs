//! Hashing: what gives the same answer on every machine and in every run, and what is keyed, for tables.

use std::fmt;
use std::hash::{BuildHasher, Hasher};
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// SplitMix64. It is a bijection, so different inputs never collide.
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

/// A SHA-256. Anyone can make two things with the same [`checksum`], so what a client chooses is named by this instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] [u8; 32]);

impl Digest {
    /// The digest of some bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

static TABLE_KEY: AtomicU64 = AtomicU64::new(0);

/// The secret by which a table in memory hashes.
///
/// [`mix`] is published and can be inverted, so whoever chooses phone numbers could otherwise choose ones that collide.
/// No result, checksum or stored byte's meaning may depend on it, and so no two processes need agree on it.
#[derive(Clone, Copy, Debug, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct TableKey(u64);

impl TableKey {
    /// Sets the key of all tables that this process makes from now on. Those that exist keep their own.
    ///
    /// A program that takes outside input begins by calling this with a random number. A simulation does not, and so
    /// replays exactly.
    pub fn set_default(secret: u64) {
        TABLE_KEY.store(secret, Ordering::Relaxed);
    }

    /// A hash, all of whose bits are good.
    #[inline]
    pub fn hash(self, value: u64) -> u64 {
        mix(self.0 ^ value)
    }
}

impl Default for TableKey {
    #[inline]
    fn default() -> Self {
        Self(TABLE_KEY.load(Ordering::Relaxed))
    }
}

impl BuildHasher for TableKey {
    type Hasher = KeyedHasher;

    #[inline]
    fn build_hasher(&self) -> KeyedHasher {
        KeyedHasher(self.0)
    }
}

/// A hash map whose order depends only on its [`TableKey`] and on what was done to it.
pub type Map<K, V> = hashbrown::HashMap<K, V, TableKey>;

/// The hasher behind [`Map`].
#[derive(Clone, Copy, Debug)]
pub struct KeyedHasher(u64);

impl Hasher for KeyedHasher {
    #[inline]
    fn finish(&self) -> u64 {
        self.0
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::hash::Hash;

    use super::*;

    /// A number that counts how often a map compares it with another.
    struct Counted<'a>(u64, &'a Cell<usize>);

    impl PartialEq for Counted<'_> {
        fn eq(&self, other: &Self) -> bool {
            self.1.set(self.1.get() + 1);
            self.0 == other.0
        }
    }

    impl Eq for Counted<'_> {}

    impl Hash for Counted<'_> {
        fn hash<H: Hasher>(&self, state: &mut H) {
            self.0.hash(state);
        }
    }

    #[test]
    #[allow(clippy::mutable_key_type)]
    fn numbers_that_collide_under_the_published_hash_do_not_in_a_map() {
        TableKey::set_default(0x1234_5678_9ABC_DEF1);
        for shift in [0, 20, 40] {
            let comparisons = Cell::new(0);
            let map: Map<_, _> = (0..4_000).map(|high| (Counted(unmix(high << shift), &comparisons), ())).collect();
            assert!(comparisons.get() < map.len(), "{comparisons:?}");
        }
    }
}
