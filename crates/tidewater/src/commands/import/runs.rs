//! Recognising a stretch from the middle of a file, by hashes of a few consecutive calls.
//!
//! One equal row may be another call in the same second. Several in the same order are not, so one such *run* is enough
//! to refuse a file, and a sample of them finds any stretch that is a little longer than the space between two.
//! The cluster keeps these hashes, so the way in which they are made must never change.

use itertools::Itertools;
use tidewater_model::{Edge, FileSamples, Time};
use xxhash_rust::xxh3::xxh3_64;

pub const RUN_ROWS: usize = 4;

/// The last few rows that were read.
#[derive(Default)]
pub struct Run {
    rows: u64,
    hashes: [u64; RUN_ROWS],
    callers: [u64; RUN_ROWS],
    times: [Time; RUN_ROWS],
}

impl Run {
    /// Moves on by one call, which has this hash.
    #[inline]
    pub fn add(&mut self, call: Edge, hash: u64) {
        self.rows += 1;
        shift(&mut self.hashes, hash);
        shift(&mut self.callers, call.src);
        shift(&mut self.times, call.time);
    }

    #[inline]
    pub fn hash(&self) -> u64 {
        xxh3_64(self.hashes.map(u64::to_le_bytes).as_flattened())
    }

    /// Whether its times are seen to be finer than minutes.
    pub fn has_seconds(&self) -> bool {
        self.times.iter().any(|time| time % 60 != 0)
    }

    /// Whether another file is unlikely to have it by chance. One with coarse times that is sorted by caller may well
    /// have a call several times over, or one caller's usual calls.
    pub fn is_telling(&self) -> bool {
        self.rows >= RUN_ROWS as u64
            && are_distinct(&self.hashes)
            && (!self.times.iter().all_equal() || are_distinct(&self.callers))
    }
}

#[inline]
fn shift<T: Copy>(last: &mut [T; RUN_ROWS], next: T) {
    last.copy_within(1.., 0);
    last[RUN_ROWS - 1] = next;
}

fn are_distinct(values: &[u64]) -> bool {
    (1..values.len()).all(|index| !values[..index].contains(&values[index]))
}

/// Keeps the first telling run of every so many rows, and doubles that number whenever there are too many.
#[derive(Default)]
pub struct RunSampler {
    run: Run,
    doublings: u32,
    /// Where each ends, and its hash.
    kept: Vec<(u64, u64)>,
    has_times: bool,
}

impl RunSampler {
    #[inline]
    pub fn add(&mut self, call: Edge, hash: u64) {
        self.has_times |= self.run.rows > 0 && self.run.times[RUN_ROWS - 1] != call.time;
        self.run.add(call, hash);
        let end = self.run.rows;
        let is_due = self.kept.last().is_none_or(|(last, _)| last >> self.doublings != end >> self.doublings);
        if is_due && self.run.is_telling() {
            self.kept.push((end, self.run.hash()));
            while self.kept.len() > FileSamples::RUNS_MAX {
                self.doublings += 1;
                self.kept.dedup_by_key(|(end, _)| *end >> self.doublings);
            }
        }
    }

    /// A file with one time throughout has none. It lists who called whom, which another day's may do alike.
    pub fn finish(self) -> Vec<u64> {
        self.kept.into_iter().filter(|_| self.has_times).map(|(_, hash)| hash).collect()
    }
}
