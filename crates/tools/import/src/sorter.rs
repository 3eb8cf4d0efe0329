//! Bringing together the rows of several files that have equal keys, however many rows there are.

use std::fs::File;
use std::io::{BufReader, Read, Seek, Write};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tidewater_model::Contents;
use tidewater_model::hash::mix;

const BUCKETS: usize = 128;
const NO_ROOM: &str = "cannot use a temporary file, which takes 40 bytes for each row that is compared; set TMPDIR";

/// One row of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Occurrence {
    pub key: u128,
    pub file: u32,
    pub row: u64,
    /// Whatever else must be known of the row, which depends on the kind of key.
    pub detail: u32,
    pub contents: Contents,
}

impl Occurrence {
    /// One of which nothing else is known.
    #[inline]
    pub fn new(key: u128, file: u32, row: u64) -> Self {
        Self { key, file, row, detail: 0, contents: Contents::UNKNOWN }
    }

    fn to_bytes(self) -> [[u8; 8]; 5] {
        let file_and_detail = u64::from(self.file) << 32 | u64::from(self.detail);
        [(self.key >> 64) as u64, self.key as u64, file_and_detail, self.row, self.contents.0].map(u64::to_le_bytes)
    }

    fn from_bytes(bytes: [[u8; 8]; 5]) -> Self {
        let [high, low, file_and_detail, row, contents] = bytes.map(u64::from_le_bytes);
        let (key, contents) = (u128::from(high) << 64 | u128::from(low), Contents(contents));
        Self { key, file: (file_and_detail >> 32) as u32, detail: file_and_detail as u32, row, contents }
    }
}

/// Occurrences in buckets by their keys. Only one bucket at a time need fit in memory.
pub struct Sorter {
    buckets: Vec<Bucket>,
    held_max: usize,
}

#[derive(Default)]
struct Bucket {
    held: Vec<Occurrence>,
    spilled: Option<File>,
    spilled_count: usize,
}

impl Default for Sorter {
    /// It holds 64 MiB.
    fn default() -> Self {
        Self::holding(1 << 21)
    }
}

impl Sorter {
    fn holding(held_max: usize) -> Self {
        Self { buckets: std::iter::repeat_with(Bucket::default).take(BUCKETS).collect(), held_max: held_max / BUCKETS }
    }

    #[inline]
    pub fn add(&mut self, occurrence: Occurrence) -> Result<()> {
        let bucket = &mut self.buckets[mix(occurrence.key as u64 ^ (occurrence.key >> 64) as u64) as usize % BUCKETS];
        bucket.held.push(occurrence);
        if bucket.held.len() >= self.held_max { bucket.spill().context(NO_ROOM) } else { Ok(()) }
    }

    /// Visits the occurrences of each key that has several, in the order of their files and rows.
    pub fn for_each_group(self, mut visit: impl FnMut(&[Occurrence])) -> Result<()> {
        self.try_for_each_group(|group| {
            visit(group);
            Ok(())
        })
    }

    pub fn try_for_each_group(self, mut visit: impl FnMut(&[Occurrence]) -> Result<()>) -> Result<()> {
        self.try_for_each_key(|group| if group.len() > 1 { visit(group) } else { Ok(()) })
    }

    /// The same for those that have only one, too.
    pub fn try_for_each_key(self, mut visit: impl FnMut(&[Occurrence]) -> Result<()>) -> Result<()> {
        for bucket in self.buckets {
            let mut occurrences = bucket.into_all().context(NO_ROOM)?;
            occurrences.par_sort_unstable();
            occurrences.chunk_by(|one, next| one.key == next.key).try_for_each(&mut visit)?;
        }
        Ok(())
    }
}

impl Bucket {
    fn spill(&mut self) -> std::io::Result<()> {
        let file = self.spilled.take().map_or_else(tempfile::tempfile, Ok)?;
        self.spilled_count += self.held.len();
        let bytes = Vec::from_iter(self.held.drain(..).map(Occurrence::to_bytes));
        self.spilled.insert(file).write_all(bytes.as_flattened().as_flattened())
    }

    fn into_all(mut self) -> std::io::Result<Vec<Occurrence>> {
        if let Some(mut file) = self.spilled {
            file.rewind()?;
            let mut file = BufReader::with_capacity(1 << 20, file);
            self.held.reserve_exact(self.spilled_count);
            for _ in 0..self.spilled_count {
                let mut bytes = [[0; 8]; 5];
                file.read_exact(bytes.as_flattened_mut())?;
                self.held.push(Occurrence::from_bytes(bytes));
            }
        }
        Ok(self.held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_keys_come_together_through_temporary_files() {
        let occurrence = |key: u64, file| Occurrence {
            key: u128::from(key) << 70,
            file,
            row: key + 1,
            detail: 7,
            contents: Contents(u64::MAX),
        };
        let mut sorter = Sorter::holding(3 * BUCKETS);
        for (file, keys) in [(2, 900..2_000), (1, 0..1_000)] {
            keys.for_each(|key| sorter.add(occurrence(key, file)).unwrap());
        }
        let mut groups = Vec::new();
        sorter.for_each_group(|group| groups.push(group.to_vec())).unwrap();
        groups.sort();
        assert_eq!(groups, Vec::from_iter((900..1_000).map(|key| vec![occurrence(key, 1), occurrence(key, 2)])));
    }
}
