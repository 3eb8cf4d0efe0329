//! What the phone library has made of each way of writing a number.
//!
//! It takes microseconds over a number, which is fifty times as long as the rest of a row. A subscriber comes in many
//! rows, and an import reads each row twice. The results are pure functions of their keys, so one cache serves every file.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use parking_lot::Mutex;
use tidewater_model::VertexId;
use tidewater_model::hash::{Map, TableKey};

use crate::convention::Clue;
use crate::{Edition, NumberFlaw, Numbering, Preference};

const SHARDS: usize = 1024;
/// A full shard is emptied. This many fill a table of 8,192 slots, so a cache has 7M numbers in 350 MB at most.
const SHARD_ENTRIES_MAX: usize = 7168;
/// The characters of the texts that are cached, of which 32 fit in a key.
const ALPHABET: &[u8; 15] = b"0123456789+ -()";

static SUBSCRIBERS: LazyLock<Cache<Result<VertexId, NumberFlaw>>> = LazyLock::new(Cache::new);
static CLUES: LazyLock<Cache<Option<Clue>>> = LazyLock::new(Cache::new);

/// The same as [`Numbering::parse_by`].
#[inline]
pub(crate) fn parse(
    numbering: Numbering,
    text: &[u8],
    preference: Option<Preference>,
    edition: Edition,
) -> Result<VertexId, NumberFlaw> {
    let by_library = || numbering.parse_by(edition, text, preference);
    numbering.parse_id(text).unwrap_or_else(|| {
        let present = || numbering.parse(text, preference);
        match SUBSCRIBERS.get_or_compute(Key::new(numbering, text, preference), present) {
            // Editions differ only in what the present one refuses.
            Err(_) if edition != Edition::Present => by_library(),
            parsed => parsed,
        }
    })
}

/// The same as [`Numbering::clue`].
pub(crate) fn clue(numbering: Numbering, text: &[u8]) -> Option<Clue> {
    CLUES.get_or_compute(Key::new(numbering, text, None), || numbering.clue(text))
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    /// Four bits for each character, which are never 0.
    text: (u64, u64),
    numbering: Numbering,
    preference: Option<Preference>,
}

impl Key {
    fn new(numbering: Numbering, text: &[u8], preference: Option<Preference>) -> Option<Self> {
        let text = text.iter().try_fold(0_u128, |packed, &byte| {
            let digit = byte.is_ascii_digit().then(|| usize::from(byte - b'0'));
            let position = digit.or_else(|| ALPHABET.iter().position(|&known| known == byte))?;
            Some(packed.checked_mul(16)? | (position as u128 + 1))
        })?;
        Some(Self { text: ((text >> 64) as u64, text as u64), numbering, preference })
    }
}

struct Cache<T> {
    hasher: TableKey,
    shards: Vec<Mutex<Map<Key, T>>>,
}

impl<T: Copy> Cache<T> {
    fn new() -> Self {
        Self { hasher: TableKey::default(), shards: std::iter::repeat_with(Mutex::default).take(SHARDS).collect() }
    }

    fn get_or_compute(&self, key: Option<Key>, compute: impl FnOnce() -> T) -> T {
        let Some(key) = key else { return compute() };
        // A table uses the highest and the lowest bits of the same hash.
        let shard = &self.shards[(self.hasher.hash_one(key) >> 32) as usize % SHARDS];
        if let Some(&known) = shard.lock().get(&key) {
            return known;
        }
        let value = compute();
        let mut shard = shard.lock();
        if shard.len() >= SHARD_ENTRIES_MAX {
            shard.clear();
        }
        shard.insert(key, value);
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cached_number_is_read_as_it_is_without_the_cache() {
        let mut rng = fastrand::Rng::with_seed(1);
        let numberings = ["GB", "US", "none"].map(|name| name.parse::<Numbering>().unwrap());
        let parts = ["", "", "", "0", "00", "+", " ", "-", ".", "44", "1", "                          "];
        for _ in 0..20_000 {
            let number = rng.choice(["7400123456", "6591234567", "2125550111"]).unwrap();
            let text = [rng.choice(parts).unwrap(), rng.choice(parts).unwrap(), number].concat().into_bytes();
            let numbering = rng.choice(numberings).unwrap();
            let preference = rng.choice([None, Some(Preference::National), Some(Preference::International)]).unwrap();
            assert_eq!(parse(numbering, &text, preference, Edition::Present), numbering.parse(&text, preference));
            assert_eq!(clue(numbering, &text), numbering.clue(&text));
        }
    }
}
