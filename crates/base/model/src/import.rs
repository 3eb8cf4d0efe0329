//! What an importer tells the cluster besides its rows: that it has begun, and what its files look like.
//!
//! Neither changes the graph. The first decides when results show, and the second is kept for later importers, so that
//! they can tell a new file from one that has grown or been edited.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{FileIndex, IndexRun, Source, Time};

/// The declaration of an import, which is known from then on by the position of this record.
///
/// Nothing checks it against the rows that follow, so it must never decide what is applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    /// The sources of its rows. Declaring one of them again ends the import that it was part of.
    pub sources: Vec<Source>,
    /// About how many rows are to come.
    pub rows: u64,
    /// The time of its latest call, if that is known. Calls that have left the window by then do not steer placement.
    pub latest: Option<Time>,
}

impl Import {
    /// The most sources that one import may have.
    pub const SOURCES_MAX: usize = 10_000;
}

/// What is remembered of a file. Its rows are consecutive ids of one source.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownFile {
    /// What it was called when it was last imported. A file of that name with only some of its rows is an edit.
    pub name: String,
    /// Its first version and its latest few, shortest first. Each begins with the one before.
    pub versions: Vec<FileVersion>,
    /// The samples that release 0.1.0 took of it. Only the [`SAMPLED_MAX`](Self::SAMPLED_MAX) latest files keep theirs.
    pub samples: Option<FileSamples>,
    /// Of its latest version. Without this, the file has no index, and only its versions and samples are known.
    pub index: Option<FileIndex>,
    /// The rows that may be sent. A file of release 0.1.0 has none, and all of its rows may.
    pub claim: Option<RowClaim>,
    /// How it was imported. Earlier releases did not keep this.
    pub provenance: Option<Provenance>,
}

/// How a file was imported, beyond what the hash of its calls shows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// A hash of the path of its folder.
    pub folder: u64,
    /// The options by which its latest version was read, by their long names. One that takes no value has an empty one.
    pub reading: BTreeMap<String, String>,
    /// For the versions of so many rows, a hash of their calls with weights and fields, which no order of the rows changes.
    pub contents: BTreeMap<u64, u32>,
    /// The hashes of the calls that were rejected for dates after the window's end, if they were few. Time would make good
    /// rows of them.
    pub early_calls: BTreeSet<u64>,
    /// The files that have calls which this one has left out. If one of those were taken back, both would lose them.
    pub leans_on: BTreeSet<Source>,
    /// Whether it may lean on any other file too, because they were too many to list, or an earlier release left rows out.
    pub leans_on_unlisted: bool,
}

impl Provenance {
    /// The most bytes that the options of a reading take, with a separator each.
    pub const READING_BYTES_MAX: usize = 1024;
    /// The most early calls that are kept.
    pub const EARLY_CALLS_MAX: usize = 64;
    /// The most files that are listed as leaned on.
    pub const LEANS_ON_MAX: usize = 16;

    /// What is kept of the canonical path of a folder.
    pub fn hash_of_folder(path: &[u8]) -> u64 {
        xxh3_64(path)
    }

    /// Notes that rows are left out because this file has them.
    pub fn lean_on(&mut self, file: &Source) {
        if self.leans_on.len() < Self::LEANS_ON_MAX {
            self.leans_on.insert(file.clone());
        }
        self.leans_on_unlisted |= !self.leans_on.contains(file);
    }

    /// What counts against [`Self::READING_BYTES_MAX`].
    pub fn reading_bytes(reading: &BTreeMap<String, String>) -> usize {
        reading.iter().map(|(name, value)| name.len() + value.len() + 1).sum()
    }

    fn is_bounded(&self) -> bool {
        Self::reading_bytes(&self.reading) <= Self::READING_BYTES_MAX
            && self.contents.len() <= KnownFile::VERSIONS_MAX
            && self.early_calls.len() <= Self::EARLY_CALLS_MAX
            && self.leans_on.len() <= Self::LEANS_ON_MAX
    }
}

/// The first so many rows of a file, which have been compared with other files and indexed, and may now be sent.
///
/// An importer sends no row before the log has a claim to it, so another that has read the log cannot miss that row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowClaim {
    /// How many.
    pub rows: u64,
    /// The `seq` of a row that is not yet applied is its number plus this.
    pub seq_offset: u64,
    /// Whether the rows have ids of their own.
    pub has_ids: bool,
    /// Whether the index also has rows that were left out, as one does that was lost and made again.
    pub has_surplus: bool,
    /// Their index. The last run may have further rows, which count for nothing.
    pub runs: Vec<IndexRun>,
    /// A sample of the file's lines. One that is not among the [latest](KnownFile::SAMPLED_MAX) keeps only a few.
    pub lines: Vec<SampledLine>,
}

/// A row as it is written, and what was read from it. A copy that is read with other options differs only in the latter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SampledLine {
    /// The hash of its text.
    pub text: u64,
    /// A hash of its call.
    pub call: u32,
    /// A hash of its id, if it has one.
    pub id: Option<u32>,
}

impl RowClaim {
    /// The most runs that a file may have.
    pub const RUNS_MAX: usize = 4096;
    /// How many lines are sampled,
    pub const LINES_MAX: usize = 66;
    /// and how many of them are kept for good.
    pub const LINES_KEPT: usize = 8;
    /// More ids than any file has rows.
    const TURN_IDS: u64 = 2 * Self::RUNS_MAX as u64 * IndexRun::ROWS;

    /// A closing below this id [revokes](Self::revoke) a claim of this `seq_offset`. No file has so many rows, so it shuts
    /// out every one that is on its way.
    pub fn revoked_below(seq_offset: u64) -> u64 {
        seq_offset.saturating_add(Self::RUNS_MAX as u64 * IndexRun::ROWS + 1)
    }

    /// The same for an importer that takes another's turn away. The claim then [shows](Self::has_lost_its_turn) that.
    pub fn turn_taken_below(seq_offset: u64) -> u64 {
        Self::revoked_below(seq_offset).checked_next_multiple_of(Self::TURN_IDS).unwrap_or(u64::MAX)
    }

    /// Whether another importer has revoked it, and not an operator who does without the remaining rows.
    pub fn has_lost_its_turn(&self) -> bool {
        self.seq_offset > 0 && self.seq_offset.saturating_add(self.rows).is_multiple_of(Self::TURN_IDS)
    }

    /// Gives up the rows that are not applied, since their ids have been closed from `lowest_open` to just `below`.
    /// Whichever of them are still on their way have no effect, and they can be claimed again under the ids that follow.
    pub fn revoke(&mut self, lowest_open: u64, below: u64) {
        self.rows = self.rows.min(lowest_open.saturating_sub(self.seq_offset));
        self.seq_offset = below.saturating_sub(self.rows);
        self.runs.truncate(self.rows.div_ceil(IndexRun::ROWS) as usize);
    }
}

/// The first so many rows of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileVersion {
    /// How many.
    pub rows: u64,
    /// A hash of their calls, in order.
    pub hash: [u64; 2],
}

/// A file's rows, as release 0.1.0 sampled them in two ways.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSamples {
    /// By caller, callee and time, which stay the same in another format or with other weights.
    pub calls: RowSample,
    /// By the rows as they are written, which stay the same under another mapping.
    pub lines: RowSample,
    /// The hashes of short runs of consecutive calls. They are part of the layout, and nothing reads them.
    #[serde(default)]
    pub runs: Vec<u64>,
}

impl FileSamples {
    const RUNS_MAX: usize = 1024;

    fn is_bounded(&self) -> bool {
        self.calls.is_bounded() && self.lines.is_bounded() && self.runs.len() <= Self::RUNS_MAX
    }
}

/// What release 0.1.0 logged and saved stays readable, since each addition to a file has a variant of its own.
mod layout {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{FileIndex, FileSamples, FileVersion, KnownFile, Provenance, RowClaim, RowSample};

    #[derive(Serialize, Deserialize)]
    #[serde(remote = "KnownFile")]
    struct Readable {
        name: String,
        versions: Vec<FileVersion>,
        samples: Option<FileSamples>,
        index: Option<FileIndex>,
        claim: Option<RowClaim>,
        provenance: Option<Provenance>,
    }

    #[derive(Serialize, Deserialize)]
    enum Stored {
        Forgotten,
        Rows(RowSample, RowSample),
        RowsAndRuns(FileSamples),
        Indexed(FileIndex, Option<FileSamples>),
        Claimed(RowClaim, Option<FileIndex>, Option<FileSamples>),
        WithProvenance(Provenance, Option<RowClaim>, Option<FileIndex>, Option<FileSamples>),
    }

    impl Serialize for KnownFile {
        fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            if to.is_human_readable() {
                return Readable::serialize(self, to);
            }
            if let Self { name, versions, samples, index, claim, provenance: Some(provenance) } = self {
                let stored = Stored::WithProvenance(provenance.clone(), claim.clone(), *index, samples.clone());
                return (name, versions, stored).serialize(to);
            }
            let stored = match (self.claim.clone(), self.index, self.samples.clone()) {
                (Some(claim), index, samples) => Stored::Claimed(claim, index, samples),
                (None, Some(index), samples) => Stored::Indexed(index, samples),
                (None, None, None) => Stored::Forgotten,
                (None, None, Some(FileSamples { calls, lines, runs })) if runs.is_empty() => Stored::Rows(calls, lines),
                (None, None, Some(samples)) => Stored::RowsAndRuns(samples),
            };
            (&self.name, &self.versions, stored).serialize(to)
        }
    }

    impl<'a> Deserialize<'a> for KnownFile {
        fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
            if from.is_human_readable() {
                return Readable::deserialize(from);
            }
            let (name, versions, stored) = Deserialize::deserialize(from)?;
            let (claim, index, samples) = match stored {
                Stored::WithProvenance(provenance, claim, index, samples) => {
                    return Ok(Self { name, versions, samples, index, claim, provenance: Some(provenance) });
                }
                Stored::Forgotten => (None, None, None),
                Stored::Rows(calls, lines) => (None, None, Some(FileSamples { calls, lines, runs: Vec::new() })),
                Stored::RowsAndRuns(samples) => (None, None, Some(samples)),
                Stored::Indexed(index, samples) => (None, Some(index), samples),
                Stored::Claimed(claim, index, samples) => (Some(claim), index, samples),
            };
            Ok(Self { name, versions, samples, index, claim, provenance: None })
        }
    }
}

/// The hashes of a few rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSample {
    /// The smallest distinct hashes, in order. They are a random sample that does not depend on the rows' order.
    pub smallest: Vec<u64>,
    /// Of a few rows near the beginning, unless the file is short.
    pub first: Vec<u64>,
    /// Likewise near the end.
    pub last: Vec<u64>,
}

impl RowSample {
    const SMALLEST: usize = 64;
    const AT_EACH_END: usize = 4;

    fn is_bounded(&self) -> bool {
        self.smallest.len() <= Self::SMALLEST && self.first.len().max(self.last.len()) <= Self::AT_EACH_END
    }
}

impl KnownFile {
    /// What the names of the sources that stand for files begin with.
    pub const SOURCE_PREFIX: &str = "import:";

    /// The source under which a file's rows are sent again, by their numbers, if they were lost and their ids are closed.
    pub fn source_of_lost_rows(file: &Source) -> Option<Source> {
        Source::new(format!("lost:{file}")).ok()
    }

    /// The source of the file whose rows come under this one, if it is one of a file's two.
    pub fn source_of_file(source: &Source) -> Option<Source> {
        let name = source.as_str().strip_prefix("lost:").unwrap_or(source.as_str());
        name.starts_with(Self::SOURCE_PREFIX).then(|| Source::new(name).ok())?
    }

    /// What is kept of a file's name. One that is too long ends in a hash, so that it is no other file's.
    pub fn kept_name(name: &str) -> String {
        if name.len() <= Self::NAME_BYTES_MAX {
            return name.into();
        }
        let end = format!("~{:016x}", xxh3_64(name.as_bytes()));
        format!("{}{end}", &name[..name.floor_char_boundary(Self::NAME_BYTES_MAX - end.len())])
    }

    /// Whether this is its name, or the canonical path from which it was imported.
    pub fn is_called(&self, given: &str) -> bool {
        let Some((folder, name)) = given.rsplit_once('/') else { return self.name == Self::kept_name(given) };
        let folder = Provenance::hash_of_folder(if folder.is_empty() { b"/" } else { folder.as_bytes() });
        self.name == Self::kept_name(name) && self.provenance.as_ref().is_some_and(|it| it.folder == folder)
    }

    /// Whether two files were imported from one path. Earlier releases kept only the name.
    pub fn has_path_of(&self, other: &Self) -> bool {
        let folders = self.provenance.as_ref().zip(other.provenance.as_ref());
        self.name == other.name && folders.is_none_or(|(own, other)| own.folder == other.folder)
    }

    /// The longest name.
    pub const NAME_BYTES_MAX: usize = 100;
    /// The most versions that are kept of one file.
    pub const VERSIONS_MAX: usize = 8;
    /// How many files keep their whole samples, which take about 1.3 KB each in every checkpoint.
    pub const SAMPLED_MAX: usize = 1_000;
    /// The most files that one record may describe.
    pub const PER_RECORD_MAX: usize = 400;

    /// Whether it has a version, its claim has the runs that it should, and nothing in it is larger than it may be.
    pub fn is_well_formed(&self) -> bool {
        let is_sound = |claim: &RowClaim| {
            claim.rows <= self.rows()
                && claim.lines.len() <= RowClaim::LINES_MAX
                && claim.runs.len() <= RowClaim::RUNS_MAX
                && claim.runs.len() as u64 == self.index.map_or(0, |_| claim.rows.div_ceil(IndexRun::ROWS))
        };
        self.name.len() <= Self::NAME_BYTES_MAX
            && (1..=Self::VERSIONS_MAX).contains(&self.versions.len())
            && self.samples.iter().all(FileSamples::is_bounded)
            && self.claim.iter().all(is_sound)
            && self.provenance.iter().all(Provenance::is_bounded)
    }

    /// How many rows its latest version has.
    pub fn rows(&self) -> u64 {
        self.versions.last().map_or(0, |version| version.rows)
    }

    /// The hash of the calls, weights and fields of its version of so many rows, unless an earlier release imported that.
    pub fn contents(&self, rows: u64) -> Option<u32> {
        self.provenance.as_ref()?.contents.get(&rows).copied()
    }

    /// The runs of its index.
    pub fn runs(&self) -> &[IndexRun] {
        self.claim.as_ref().map_or(&[], |claim| &claim.runs)
    }

    /// Leaves it to be known by its versions and samples.
    pub fn forget_index(&mut self) {
        self.index = None;
        if let Some(claim) = &mut self.claim {
            claim.has_surplus |= claim.runs.drain(..).any(|run| run.has_left_out);
        }
    }

    /// Keeps only what is kept for good.
    pub fn forget_samples(&mut self) {
        self.samples = None;
        if let Some(claim) = &mut self.claim {
            claim.lines.truncate(RowClaim::LINES_KEPT);
            claim.lines.shrink_to_fit();
        }
    }
}
