//! What an importer tells the cluster besides its rows: that it has begun, and what its files look like.
//!
//! Neither changes the graph. The first decides when results show, and the second is kept for later importers, so that
//! they can tell a new file from one that has grown or been edited.

use serde::{Deserialize, Serialize};

use crate::{FileIndex, Source, Time};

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

/// What is remembered of a file. Its rows are the ids of one source, counted from 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KnownFile {
    /// What it was called when it was last imported. This is only for messages.
    pub name: String,
    /// Its first version and its latest few, shortest first. Each begins with the one before.
    pub versions: Vec<FileVersion>,
    /// Samples of its latest version. Only the [`SAMPLED_MAX`](Self::SAMPLED_MAX) latest files keep theirs.
    pub samples: Option<FileSamples>,
    /// Of its latest version, unless that was imported by a release that kept no indexes.
    pub index: Option<FileIndex>,
}

/// The first so many rows of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileVersion {
    /// How many.
    pub rows: u64,
    /// A hash of their calls, in order.
    pub hash: [u64; 2],
}

/// A file's rows, sampled in two ways.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSamples {
    /// By caller, callee and time, which stay the same in another format or with other weights.
    pub calls: RowSample,
    /// By the rows as they are written, which stay the same under another mapping.
    pub lines: RowSample,
    /// The hashes of short runs of consecutive calls, evenly spread. Only the
    /// [`WITH_RUNS_MAX`](KnownFile::WITH_RUNS_MAX) latest files keep theirs.
    #[serde(default)]
    pub runs: Vec<u64>,
}

impl FileSamples {
    /// The most runs that are kept of one file.
    pub const RUNS_MAX: usize = 1024;

    pub(crate) fn is_bounded(&self) -> bool {
        self.calls.is_bounded() && self.lines.is_bounded() && self.runs.len() <= Self::RUNS_MAX
    }
}

/// Logs and checkpoints that were written before files had runs or an index stay readable, since a file without those is
/// still laid out with an `Option` of the other two samples.
mod layout {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{FileIndex, FileSamples, FileVersion, KnownFile, RowSample};

    #[derive(Serialize, Deserialize)]
    #[serde(remote = "KnownFile")]
    struct Readable {
        name: String,
        versions: Vec<FileVersion>,
        samples: Option<FileSamples>,
        index: Option<FileIndex>,
    }

    #[derive(Serialize, Deserialize)]
    enum Stored {
        Forgotten,
        Rows(RowSample, RowSample),
        RowsAndRuns(FileSamples),
        Indexed(FileIndex, Option<FileSamples>),
    }

    impl Serialize for KnownFile {
        fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            if to.is_human_readable() {
                return Readable::serialize(self, to);
            }
            let stored = match (self.index, self.samples.clone()) {
                (Some(index), samples) => Stored::Indexed(index, samples),
                (None, None) => Stored::Forgotten,
                (None, Some(FileSamples { calls, lines, runs })) if runs.is_empty() => Stored::Rows(calls, lines),
                (None, Some(samples)) => Stored::RowsAndRuns(samples),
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
            let (index, samples) = match stored {
                Stored::Forgotten => (None, None),
                Stored::Rows(calls, lines) => (None, Some(FileSamples { calls, lines, runs: Vec::new() })),
                Stored::RowsAndRuns(samples) => (None, Some(samples)),
                Stored::Indexed(index, samples) => (Some(index), samples),
            };
            Ok(Self { name, versions, samples, index })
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
    /// How many of the smallest hashes are kept.
    pub const SMALLEST: usize = 64;
    /// How many are kept from each end.
    pub const AT_EACH_END: usize = 4;

    fn is_bounded(&self) -> bool {
        self.smallest.len() <= Self::SMALLEST && self.first.len().max(self.last.len()) <= Self::AT_EACH_END
    }
}

impl KnownFile {
    /// The longest name.
    pub const NAME_BYTES_MAX: usize = 100;
    /// The most versions that are kept of one file.
    pub const VERSIONS_MAX: usize = 8;
    /// How many files keep their samples, which take about 1.3 KB each in every checkpoint.
    pub const SAMPLED_MAX: usize = 1_000;
    /// How many of those keep their runs too, which take up to 10 KB each. One record may have no more with runs.
    pub const WITH_RUNS_MAX: usize = 100;
    /// The most files that one record may describe.
    pub const PER_RECORD_MAX: usize = 400;

    /// Whether it has a version, and nothing in it is larger than it may be.
    pub fn is_well_formed(&self) -> bool {
        self.name.len() <= Self::NAME_BYTES_MAX
            && (1..=Self::VERSIONS_MAX).contains(&self.versions.len())
            && self.samples.iter().all(FileSamples::is_bounded)
    }

    /// The [runs](FileSamples::runs) that are kept of it.
    pub fn runs(&self) -> &[u64] {
        self.samples.as_ref().map_or(&[], |samples| &samples.runs)
    }

    /// Keeps only its other samples.
    pub fn forget_runs(&mut self) {
        self.samples.iter_mut().for_each(|samples| samples.runs = Vec::new());
    }
}
