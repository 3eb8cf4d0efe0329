//! Finding every stretch of rows that two files share, however large they are.
//!
//! Each row has a [`Tag`], which is what the store keeps. The tags of a few consecutive rows make a hash, and the hashes
//! of all files are sorted, through temporary files if they are many. The way in which tags are made must never change.

use std::fs::File;
use std::io::{Read, Seek, Write};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tidewater_model::Edge;
use xxhash_rust::xxh3::xxh3_128;

use super::runs::{RUN_ROWS, Run};
use super::sample::hash_of_call;

/// Sound files with coarse times, or with calls that repeat, do share four rows now and then. It takes this many there.
const LONG_ROWS: usize = 16;
/// Of which so many must differ from the one before.
const CHANGES_MIN: usize = LONG_ROWS / 2;

/// A hash of a row, whose lowest bit says whether it and the three before are enough to know a stretch by.
pub type Tag = [u8; 4];

/// What a tag says of its own row alone. The other bit depends on earlier rows, which another file need not share.
#[inline]
pub fn row_of(tag: Tag) -> u32 {
    u32::from_le_bytes(tag) & !1
}

/// Makes the tags of a file's rows, which it must be given in order.
#[derive(Default)]
pub struct Tagger(Run);

impl Tagger {
    #[inline]
    pub fn tag(&mut self, call: Edge) -> Tag {
        let hash = hash_of_call(call);
        self.0.add(call, hash);
        (hash as u32 & !1 | u32::from(self.0.has_seconds() && self.0.is_telling())).to_le_bytes()
    }
}

/// A few consecutive rows that no other file has by chance.
#[derive(Clone, Copy)]
pub struct Stretch {
    /// Its low 32 bits are zero.
    pub hash: u128,
    pub first_row: u64,
}

/// The last tags of a file.
#[derive(Default)]
pub struct Window {
    rows: u64,
    tags: [Tag; LONG_ROWS],
}

impl Window {
    /// Moves on by one row, and returns the stretch that ends there.
    #[inline]
    pub fn add(&mut self, tag: Tag) -> Option<Stretch> {
        let is_short = tag[0] & 1 == 1;
        self.rows += 1;
        self.tags.copy_within(1.., 0);
        self.tags[LONG_ROWS - 1] = row_of(tag).to_le_bytes();
        let is_varied = || self.tags.windows(2).filter(|pair| pair[0] != pair[1]).count() >= CHANGES_MIN;
        let length = if is_short { RUN_ROWS } else { is_varied().then_some(LONG_ROWS)? };
        let first_row = self.rows.checked_sub(length as u64)?;
        Some(Stretch { hash: xxh3_128(self.tags[LONG_ROWS - length..].as_flattened()) << u32::BITS, first_row })
    }
}

/// Which file has a stretch, and what that means.
#[derive(Clone, Copy)]
pub struct Holder {
    pub file: usize,
    /// Whether all of those rows are about to be sent.
    pub is_new: bool,
    /// Whether it keeps out another file that has it.
    pub keeps_out: bool,
}

impl Holder {
    fn of(entry: u128) -> Self {
        Self { file: (entry as u32 >> 2) as usize, is_new: entry & 2 != 0, keeps_out: entry & 1 != 0 }
    }

    fn entry(self, stretch: Stretch) -> u128 {
        stretch.hash | (self.file as u128) << 2 | u128::from(self.is_new) << 1 | u128::from(self.keeps_out)
    }
}

/// A stretch among the new rows of one file that another has too.
#[derive(Debug, PartialEq, Eq)]
pub struct Shared {
    pub hash: u128,
    pub file: usize,
    pub other: usize,
}

/// The stretches of several files, in buckets by their hashes. Only one bucket at a time need fit in memory.
pub struct Stretches {
    buckets: Vec<Bucket>,
    held_max: usize,
}

#[derive(Default)]
struct Bucket {
    held: Vec<u128>,
    spilled: Option<File>,
}

const BUCKET_BITS: u32 = 8;
const NO_ROOM: &str = "cannot use a temporary file, which takes 16 bytes for each row that is compared; set TMPDIR";

impl Stretches {
    /// Up to about so many are held in memory.
    pub fn holding(held_max: usize) -> Self {
        let buckets = std::iter::repeat_with(Bucket::default).take(1 << BUCKET_BITS).collect();
        Self { buckets, held_max: held_max >> BUCKET_BITS }
    }

    pub fn add(&mut self, stretch: Stretch, holder: Holder) -> Result<()> {
        let bucket = &mut self.buckets[(stretch.hash >> (u128::BITS - BUCKET_BITS)) as usize];
        bucket.held.push(holder.entry(stretch));
        if bucket.held.len() >= self.held_max { bucket.spill().context(NO_ROOM) } else { Ok(()) }
    }

    /// Of two new files with the same stretch, this names the later.
    pub fn find_shared(self) -> Result<Option<Shared>> {
        for bucket in self.buckets {
            let mut entries = bucket.into_entries().context(NO_ROOM)?;
            entries.par_sort_unstable();
            entries.dedup();
            let groups = entries.chunk_by(|one, next| one >> u32::BITS == next >> u32::BITS);
            let shared = groups.filter(|group| group.len() > 1).find_map(|group| {
                let holders = || group.iter().copied().map(Holder::of);
                holders().rev().filter(|it| it.is_new).find_map(|Holder { file, .. }| {
                    let other = holders().find(|it| it.keeps_out && it.file != file)?.file;
                    Some(Shared { hash: group[0] >> u32::BITS << u32::BITS, file, other })
                })
            });
            if shared.is_some() {
                return Ok(shared);
            }
        }
        Ok(None)
    }
}

impl Bucket {
    fn spill(&mut self) -> std::io::Result<()> {
        let file = self.spilled.take().map_or_else(tempfile::tempfile, Ok)?;
        let entries = Vec::from_iter(self.held.drain(..).map(u128::to_le_bytes));
        self.spilled.insert(file).write_all(entries.as_flattened())
    }

    fn into_entries(mut self) -> std::io::Result<Vec<u128>> {
        if let Some(mut file) = self.spilled {
            let mut bytes = Vec::new();
            file.rewind()?;
            file.read_to_end(&mut bytes)?;
            self.held.extend(bytes.as_chunks().0.iter().copied().map(u128::from_le_bytes));
        }
        Ok(self.held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a new file is kept out by an old one. Nearly all of their stretches go through temporary files.
    fn is_kept_out(old: &[Edge], new: &[Edge]) -> bool {
        let mut stretches = Stretches::holding(2 << BUCKET_BITS);
        for (file, calls) in [old, new].into_iter().enumerate() {
            let (mut tagger, mut window) = (Tagger::default(), Window::default());
            for stretch in calls.iter().filter_map(|&call| window.add(tagger.tag(call))) {
                stretches.add(stretch, Holder { file, is_new: file == 1, keeps_out: true }).unwrap();
            }
        }
        stretches.find_shared().unwrap().inspect(|shared| assert_eq!((shared.file, shared.other), (1, 0))).is_some()
    }

    fn call(src: u64, dst: u64, time: u64) -> Edge {
        Edge { src, dst, weight: 1, time: time as u32 }
    }

    #[test]
    fn four_rows_are_enough_if_they_have_seconds_and_differ_and_sixteen_otherwise() {
        type Calls = fn(u64) -> Edge;
        let kinds: [(&str, Calls, u64); 5] = [
            ("seconds", |row| call(row, 1, row), 4),
            ("a busy second", |row| call(row, 1, 7), 4),
            ("dates", |row| call(row, 1, row / 10 * 86_400), 16),
            ("one caller's second", |row| call(1, row, 7), 16),
            ("each call twice", |row| call(row / 2, 1, row / 2), 16),
        ];
        for (what, call, enough) in kinds {
            let old = Vec::from_iter((0..200).map(call));
            for first in [1, 101, 183] {
                let new = |rows| Vec::from_iter((500..520).chain(first..first + rows).chain(600..620).map(call));
                assert_eq!([enough - 1, enough].map(|rows| is_kept_out(&old, &new(rows))), [false, true], "{what}");
            }
        }
    }

    #[test]
    fn a_file_may_repeat_itself_and_share_one_call_however_often() {
        let twice = Vec::from_iter((0..50).chain(0..50).map(|row| call(row, 1, row)));
        assert!(!is_kept_out(&[], &twice) && !is_kept_out(&twice, &[]));
        assert!(!is_kept_out(&[call(1, 2, 3); 100], &[call(1, 2, 3); 100]));
    }

    /// An index that is in the store would no longer find anything.
    #[test]
    fn a_row_keeps_its_tag() {
        let mut tagger = Tagger::default();
        assert_eq!(
            [1, 2, 3, 4].map(|row| u32::from_le_bytes(tagger.tag(call(row, 1, row)))),
            [134_070_608, 965_208_562, 397_817_936, 3_653_513_919]
        );
    }
}
