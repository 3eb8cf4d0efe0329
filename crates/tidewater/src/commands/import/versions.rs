//! The ids of a file's rows, given the files that were imported before.
//!
//! A source's name says which file it stands for: the hash of its first row, how many rows it has, and the hash of all
//! of them. So the cluster's list of sources is also its list of imports. A file that has grown sends its old rows
//! under the source that first had them, which skips them or finishes an interrupted import, and only the rest under
//! its own.

use anyhow::{Result, bail};
use tidewater_model::Source;

/// The first so many rows of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    pub rows: u64,
    fingerprint: u128,
}

/// What the versions of one file have in common, which is their first row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Family(pub u64);

impl Version {
    /// It keeps as much of the hash as fits in a name.
    pub fn new(rows: u64, hash: u128) -> Self {
        Self { rows, fingerprint: hash >> 32 }
    }

    /// The version that a source's name stands for.
    pub fn of(source: &Source) -> Option<Self> {
        let mut parts = source.as_str().rsplit(':');
        Some(Self { fingerprint: u128::from_str_radix(parts.next()?, 16).ok()?, rows: parts.next()?.parse().ok()? })
    }
}

impl Family {
    /// What the names of its sources begin with.
    pub fn prefix(self) -> Result<Source> {
        Ok(Source::new(format!("import:{:016x}:", self.0))?)
    }

    pub fn source(self, Version { rows, fingerprint }: Version) -> Result<Source> {
        Ok(Source::new(format!("{}{rows}:{fingerprint:024x}", self.prefix()?))?)
    }
}

/// The versions whose sources take a file's rows, shortest first: each takes those that the one before lacks.
/// `starts` are versions of this very file, and end with the whole of it.
pub fn lineage(starts: &[Version], imported: &[Version], may_differ: bool) -> Result<Vec<Version>> {
    let whole = starts.last();
    let lineage =
        Vec::from_iter(starts.iter().filter(|&start| imported.contains(start) || Some(start) == whole).copied());
    let known_rows = lineage.iter().filter(|start| imported.contains(start)).map(|start| start.rows).max();
    let is_known = whole.is_some_and(|whole| imported.contains(whole));
    match imported.iter().find(|other| Some(other.rows) > known_rows) {
        Some(other) if !is_known && !may_differ => bail!(
            "it begins like a file of {} rows that was imported before, but does not have all of them unchanged, so \
             some calls might count twice. Import only its new rows, or use --anyway if they are different calls",
            other.rows
        ),
        _ => Ok(lineage),
    }
}
