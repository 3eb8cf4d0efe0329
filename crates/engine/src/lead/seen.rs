//! The numbers that one source has used, for ever.
//!
//! A bitmap alone needs an entry for every 65,536 numbers, which at 200,000 updates a second is eight million more each
//! month, all saved at every cut. So a block that has filled up is forgotten, and its number goes into a second bitmap.

use std::collections::BTreeMap;
use std::ops::Range;

use roaring::{RoaringBitmap, RoaringTreemap};
use serde::{Deserialize, Serialize};

const BLOCK: u64 = 1 << 16;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Seen {
    full_blocks: RoaringTreemap,
    /// For the other blocks, the offsets within them.
    open_blocks: BTreeMap<u64, RoaringBitmap>,
}

impl Seen {
    /// Returns whether the number is new.
    pub(super) fn insert(&mut self, seq: u64) -> bool {
        self.edit(seq / BLOCK, |offsets| offsets.insert(offset(seq))).unwrap_or(false)
    }

    /// Returns the numbers that are not new. The work is a step for every block, not for each number.
    pub(super) fn insert_range(&mut self, mut seqs: Range<u64>) -> RoaringTreemap {
        let mut repeats = RoaringTreemap::new();
        while !seqs.is_empty() {
            let (first, block) = (seqs.start, seqs.start / BLOCK);
            let last = (seqs.end - 1).min(block * BLOCK + (BLOCK - 1));
            let insert = |offsets: &mut RoaringBitmap| {
                let known = offsets.range(offset(first)..=offset(last));
                repeats.extend(known.map(|known| block * BLOCK + u64::from(known)));
                offsets.insert_range(offset(first)..=offset(last));
            };
            if self.edit(block, insert).is_none() {
                repeats.insert_range(first..=last);
            }
            seqs.start = last + 1;
        }
        repeats.optimize();
        repeats
    }

    /// Turns what it can into runs, ready to be saved.
    pub(super) fn compress(&mut self) {
        self.full_blocks.optimize();
        self.open_blocks.values_mut().for_each(|offsets| _ = offsets.optimize());
    }

    /// `None` if the block is full already.
    fn edit<T>(&mut self, block: u64, change: impl FnOnce(&mut RoaringBitmap) -> T) -> Option<T> {
        let offsets = match self.open_blocks.get_mut(&block) {
            Some(offsets) => offsets,
            None if self.full_blocks.contains(block) => return None,
            None => self.open_blocks.entry(block).or_default(),
        };
        let outcome = change(offsets);
        // Counting goes through every run, so it waits until the block's last number has come.
        if offsets.contains(offset(BLOCK - 1)) && offsets.len() == BLOCK {
            self.open_blocks.remove(&block);
            self.full_blocks.insert(block);
        }
        Some(outcome)
    }
}

fn offset(seq: u64) -> u32 {
    (seq % BLOCK) as u32
}

#[cfg(test)]
mod tests {
    use tidewater_model::format::{append, take};
    use tidewater_model::hash::mix_all;

    use super::*;

    fn saved(seen: &mut Seen) -> Vec<u8> {
        let mut bytes = Vec::new();
        seen.compress();
        append(&mut bytes, seen);
        bytes
    }

    #[test]
    fn it_agrees_with_a_plain_bitmap_as_blocks_fill_up() {
        for first in [0, 12_345, u64::MAX - 4 * BLOCK] {
            let (mut seen, mut plain) = (Seen::default(), RoaringTreemap::new());
            for step in 0..300 {
                let draw = |purpose: u64, bound: u64| mix_all([first, step, purpose]) % bound;
                let start = first + draw(0, 4 * BLOCK + 1);
                let seqs = start..start.saturating_add(draw(1, BLOCK / 4));
                if step % 2 == 0 {
                    seqs.for_each(|seq| assert_eq!(seen.insert(seq), plain.insert(seq)));
                } else {
                    let repeats = RoaringTreemap::from_iter(seqs.clone().filter(|&seq| !plain.insert(seq)));
                    assert!(seen.insert_range(seqs).iter().eq(repeats));
                }
                seen = take(&mut &*saved(&mut seen)).unwrap();
            }
            assert!(seen.full_blocks.len() >= 2);
        }
    }

    #[test]
    fn a_week_at_full_rate_takes_under_a_kilobyte() {
        let (mut seen, rate) = (Seen::default(), 200_000);
        (0..7 * 86_400).for_each(|second| _ = seen.insert_range(1 + second * rate..1 + (second + 1) * rate));
        assert!(saved(&mut seen).len() < 1_000);
        assert!(seen.insert(0) && !seen.insert(1) && !seen.insert(1 << 36) && seen.insert(1 << 37));
    }
}
