//! Recognising a file by its rows: a hash of all of them in order, and samples that survive edits and reordering.
//!
//! The cluster keeps these hashes for good, so the way in which they are made must never change.

use std::collections::{BTreeSet, VecDeque};

use tidewater_model::hash::Map;
use tidewater_model::{Edge, FileSamples, FileVersion, KnownFile, RowSample};
use tidewater_records::Place;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::runs::{RUN_ROWS, Run, RunSampler};

/// Each end of a file is sampled over this many rows. An overlap of fewer is found only where two files meet.
const END_ROWS: usize = 64;
const END_STEP: usize = (END_ROWS - 1) / (RowSample::AT_EACH_END - 1);
const _: () = assert!(END_STEP * (RowSample::AT_EACH_END - 1) == END_ROWS - 1, "the very last row is sampled");

/// The hash of a file's calls so far.
#[derive(Default)]
pub struct RunningHash {
    rows: u64,
    hasher: Xxh3Default,
}

impl RunningHash {
    #[inline]
    pub fn add(&mut self, Edge { src, dst, weight, time }: Edge) {
        self.rows += 1;
        self.hasher.update([src, dst, u64::from(weight) << 32 | u64::from(time)].map(u64::to_le_bytes).as_flattened());
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    pub fn version(&self) -> FileVersion {
        let hash = self.hasher.digest128();
        FileVersion { rows: self.rows, hash: [(hash >> 64) as u64, hash as u64] }
    }
}

/// One row, hashed for each of the [`FileSamples`].
#[derive(Clone, Copy)]
pub struct RowHashes([u64; 2]);

impl RowHashes {
    #[inline]
    pub fn of(call: Edge, fingerprint: u64) -> Self {
        Self([hash_of_call(call), fingerprint])
    }

    pub fn of_call(self) -> u64 {
        self.0[0]
    }
}

#[inline]
pub fn hash_of_call(call: Edge) -> u64 {
    xxh3_64([call.src, call.dst, call.time.into()].map(u64::to_le_bytes).as_flattened())
}

/// Takes a file's samples as it is read.
#[derive(Default)]
pub struct Sampler {
    smallest: [BTreeSet<u64>; 2],
    /// The largest of each, once it is full.
    bounds: [Option<u64>; 2],
    first: Vec<RowHashes>,
    last: VecDeque<RowHashes>,
    runs: RunSampler,
}

impl Sampler {
    #[inline]
    pub fn add(&mut self, call: Edge, row: RowHashes) {
        self.runs.add(call, row.0[0]);
        for ((smallest, bound), hash) in self.smallest.iter_mut().zip(&mut self.bounds).zip(row.0) {
            if bound.is_none_or(|bound| hash < bound) && smallest.insert(hash) && smallest.len() > RowSample::SMALLEST {
                smallest.pop_last();
                *bound = smallest.last().copied();
            }
        }
        if self.first.len() < END_ROWS {
            self.first.push(row);
        } else {
            self.last.pop_front();
        }
        self.last.push_back(row);
    }

    pub fn finish(self) -> FileSamples {
        let last = Vec::from(self.last);
        let [calls, lines] = [0, 1].map(|way| {
            let end = |rows: &[RowHashes]| match rows.len() {
                END_ROWS => rows.iter().step_by(END_STEP).map(|row| row.0[way]).collect(),
                _ => Vec::new(),
            };
            RowSample {
                smallest: self.smallest[way].iter().copied().collect(),
                first: end(&self.first),
                last: end(&last),
            }
        });
        FileSamples { calls, lines, runs: self.runs.finish() }
    }
}

pub fn hashes_of(samples: &FileSamples) -> impl Iterator<Item = u64> {
    let lists = [&samples.calls, &samples.lines].map(|sample| [&sample.smallest, &sample.first, &sample.last]);
    lists.into_iter().flatten().flatten().copied()
}

/// What to look for in a file: the versions and the sampled rows of others.
#[derive(Default)]
pub struct Probes {
    /// How many rows each version has, in order.
    lengths: Vec<u64>,
    versions: BTreeSet<FileVersion>,
    rows: Map<u64, ()>,
    runs: Map<u64, ()>,
}

impl Probes {
    pub fn of<'a>(files: impl IntoIterator<Item = &'a KnownFile>) -> Self {
        let mut probes = Self::default();
        for file in files {
            probes.versions.extend(&file.versions);
            probes.rows.extend(file.samples.iter().flat_map(hashes_of).map(|hash| (hash, ())));
            probes.rows.extend(file.index.map(|index| (index.line, ())));
            probes.runs.extend(file.runs().iter().map(|&hash| (hash, ())));
        }
        probes.lengths = probes.versions.iter().map(|version| version.rows).collect();
        probes.lengths.dedup();
        probes
    }
}

/// Looks for [`Probes`] as a file is read.
pub struct Search<'a> {
    probes: &'a Probes,
    lengths_ahead: &'a [u64],
    run: Run,
    findings: Findings,
}

/// The [`Probes`] that a file has.
#[derive(Clone, Default)]
pub struct Findings {
    /// The versions that it begins with.
    versions: BTreeSet<FileVersion>,
    /// The last row with each hash: how many come before it, and where it is.
    rows: Map<u64, (u64, Place)>,
    /// Likewise the last row of each run.
    runs: Map<u64, (u64, Place)>,
}

impl<'a> Search<'a> {
    pub fn new(probes: &'a Probes) -> Self {
        Self { probes, lengths_ahead: &probes.lengths, run: Run::default(), findings: Findings::default() }
    }

    /// Looks at the row that has just been added to `hash`.
    #[inline]
    pub fn look(&mut self, hash: &RunningHash, call: Edge, row: RowHashes, place: Place) {
        while let [length, rest @ ..] = self.lengths_ahead
            && *length <= hash.rows()
        {
            self.lengths_ahead = rest;
            self.findings.versions.extend(self.probes.versions.get(&hash.version()));
        }
        for found in row.0.into_iter().filter(|row| self.probes.rows.contains_key(row)) {
            self.findings.rows.insert(found, (hash.rows() - 1, place));
        }
        self.run.add(call, row.0[0]);
        if !self.probes.runs.is_empty() && self.probes.runs.contains_key(&self.run.hash()) {
            self.findings.runs.insert(self.run.hash(), (hash.rows() - 1, place));
        }
    }

    pub fn finish(self) -> Findings {
        self.findings
    }
}

impl Findings {
    pub fn begins_with(&self, version: &FileVersion) -> bool {
        self.versions.contains(version)
    }

    pub fn has_row(&self, hash: u64) -> bool {
        self.rows.contains_key(&hash)
    }

    /// Where the file's `rows` run into another file: its last row near their beginning, or its first near their end.
    ///
    /// One equal row proves nothing anywhere else. Here it is what two exports that overlap by any number of rows have.
    pub fn seam(&self, rows: std::ops::Range<u64>, other: &FileSamples) -> Option<Place> {
        let head = rows.start..rows.end.min(rows.start + END_ROWS as u64);
        let tail = rows.start.max(rows.end.saturating_sub(END_ROWS as u64))..rows.end;
        let find = |hash: Option<&u64>, within: &std::ops::Range<u64>| {
            self.rows.get(hash?).filter(|(row, _)| within.contains(row)).map(|&(_, place)| place)
        };
        let seam = |sample: &RowSample| find(sample.last.last(), &head).or_else(|| find(sample.first.first(), &tail));
        seam(&other.calls).or_else(|| seam(&other.lines))
    }

    /// Where a run among the file's `rows` ends that another file has too.
    pub fn shared_run(&self, rows: std::ops::Range<u64>, other: &FileSamples) -> Option<Place> {
        let ends = rows.start + RUN_ROWS as u64 - 1..rows.end;
        let found = other.runs.iter().filter_map(|hash| self.runs.get(hash));
        found.filter(|(end, _)| ends.contains(end)).map(|&(_, place)| place).min()
    }

    /// One of the file's `rows` that another file has too, if they share too many for that to be chance.
    pub fn wide_overlap(&self, rows: std::ops::Range<u64>, other: &FileSamples) -> Option<Place> {
        let found = |hashes: &[u64]| {
            let found = hashes.iter().filter_map(|hash| self.rows.get(hash));
            Vec::from_iter(found.filter(|(row, _)| rows.contains(row)).map(|&(_, place)| place))
        };
        [&other.calls, &other.lines].into_iter().find_map(|RowSample { smallest, first, last }| {
            let shared = found(smallest);
            let has_a_quarter_of_it = 4 * shared.len() >= smallest.len();
            // The sample has every row of the other file up to its largest hash, which says what share of them it has.
            let sampled_share =
                smallest.get(RowSample::SMALLEST - 1).map_or(1.0, |&hash| hash as f64 / u64::MAX as f64);
            let is_half_within_it = 2.0 * shared.len() as f64 >= sampled_share * (rows.end - rows.start) as f64;
            let wide = if has_a_quarter_of_it || is_half_within_it { shared } else { Vec::new() };
            let ends =
                [first, last].map(|end| found(end)).into_iter().filter(|end| end.len() == RowSample::AT_EACH_END);
            ends.flatten().chain(wide).min()
        })
    }
}
