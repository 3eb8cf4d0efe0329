//! What an index of calls cannot show: that a file begins with another, or has another's lines and reads them otherwise.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::hash::Map;
use tidewater_model::{FileVersion, KnownFile, RowClaim, SampledLine};

use super::released;
use super::row::{GoodRow, RunningHash};

/// Samples a file's lines as it is read: the first, the last, and those whose hashes are smallest.
#[derive(Default)]
pub struct Sampler {
    ends: Option<[GoodRow; 2]>,
    smallest: BTreeMap<u64, SampledLine>,
    /// The largest of those, once there are enough.
    bound: Option<u64>,
}

impl Sampler {
    #[inline]
    pub fn add(&mut self, row: &GoodRow) {
        self.ends.get_or_insert([*row; 2])[1] = *row;
        if self.bound.is_none_or(|bound| row.text < bound) {
            self.smallest.insert(row.text, row.as_sampled());
            if self.smallest.len() > RowClaim::LINES_MAX - 2 {
                self.smallest.pop_last();
                self.bound = self.smallest.keys().next_back().copied();
            }
        }
    }

    /// Those that are to be kept longest come first.
    pub fn finish(self) -> Vec<SampledLine> {
        self.ends.iter().flatten().map(GoodRow::as_sampled).chain(self.smallest.into_values()).collect()
    }
}

/// What to look for in a file: the versions and the sampled rows of others.
#[derive(Default)]
pub struct Probes {
    /// How many rows each version has, in order.
    lengths: Vec<u64>,
    versions: BTreeSet<FileVersion>,
    rows: Map<u64, ()>,
    /// Whether those are hashes of calls too, and not only of lines.
    has_calls: bool,
    /// The hashes of the calls that were rejected for their dates.
    early_calls: Map<u64, ()>,
}

impl Probes {
    pub fn of<'a>(files: impl IntoIterator<Item = &'a KnownFile>) -> Self {
        let mut probes = Self::default();
        for file in files {
            probes.versions.extend(&file.versions);
            probes.rows.extend(file.claim.iter().flat_map(|claim| &claim.lines).map(|line| (line.text, ())));
            probes.rows.extend(released::sampled_hashes(file).map(|hash| (hash, ())));
            probes.early_calls.extend(file.provenance.iter().flat_map(|it| &it.early_calls).map(|&hash| (hash, ())));
            probes.has_calls |= file.claim.is_none() && file.index.is_none();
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
    findings: Findings,
}

/// The [`Probes`] that a file has.
#[derive(Clone, Default)]
pub struct Findings {
    /// The versions that it begins with, and the [contents](GoodRow::contents) that it has for the rows of each.
    pub versions: BTreeMap<FileVersion, u32>,
    /// The last row of each of those.
    pub last_rows: BTreeMap<FileVersion, GoodRow>,
    /// The last row with each hash.
    pub rows: BTreeMap<u64, GoodRow>,
    /// The hashes of lines that were good rows of another file, and are bad ones here.
    pub bad_rows: BTreeSet<u64>,
    /// The numbers of the good rows whose calls were once rejected for their dates, each with the hash of that call.
    pub once_early: BTreeMap<u64, u64>,
}

impl<'a> Search<'a> {
    pub fn new(probes: &'a Probes) -> Self {
        Self { probes, lengths_ahead: &probes.lengths, findings: Findings::default() }
    }

    /// Looks at the row that has just been added to `hash`.
    #[inline]
    pub fn look(&mut self, hash: &RunningHash, row: &GoodRow) {
        while let [length, rest @ ..] = self.lengths_ahead
            && *length <= hash.rows()
        {
            self.lengths_ahead = rest;
            if let Some(&version) = self.probes.versions.get(&hash.version()) {
                self.findings.versions.insert(version, hash.contents());
                self.findings.last_rows.insert(version, *row);
            }
        }
        if !self.probes.early_calls.is_empty() {
            let call = released::hash_of_call(row.call);
            self.findings.once_early.extend(self.probes.early_calls.contains_key(&call).then_some((row.number, call)));
        }
        let of_call = self.probes.has_calls.then(|| released::hash_of_call(row.call));
        for found in of_call.into_iter().chain([row.text]).filter(|hash| self.probes.rows.contains_key(hash)) {
            self.findings.rows.insert(found, *row);
        }
    }

    /// Looks at the hash of a bad row as it is written.
    pub fn look_at_bad(&mut self, text: u64) {
        self.findings.bad_rows.extend(self.probes.rows.contains_key(&text).then_some(text));
    }

    pub fn finish(self) -> Findings {
        self.findings
    }
}
