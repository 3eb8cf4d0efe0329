//! Which rows of which files the cluster lacks, given the files that it has had.
//!
//! A file's source is named after its first version. A later version continues that source only if it begins with all
//! of the latest one. A file that shares many rows with a known one in any other way is refused, since nothing says
//! which of its rows are new.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use indicatif::HumanCount;
use tidewater_client::SourceStatus;
use tidewater_model::{FileSamples, FileVersion, KnownFile, Source, Time};

use super::file::CheckedFile;

pub const SOURCE_PREFIX: &str = "import:";
pub const REMEDY: &str = "Import a file of only its new rows, or give --anyway if all of them are different calls";

/// Rows that are to be sent. Each has its number in the file for its `seq`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// An index into the import's files.
    pub file: usize,
    pub source: Source,
    pub rows: Range<u64>,
}

/// What the cluster is to remember of a source from now on.
pub type Change = (Source, KnownFile);

#[derive(Clone, Default)]
pub struct KnownFiles(BTreeMap<Source, Entry>);

#[derive(Clone)]
struct Entry {
    file: KnownFile,
    /// How many of its first rows need not be sent.
    applied: u64,
}

impl KnownFiles {
    pub fn of(sources: Vec<SourceStatus>) -> Self {
        let entries = sources.into_iter().filter_map(|SourceStatus { source, file, lowest_open, .. }| {
            Some((source, Entry { file: file?, applied: lowest_open.unwrap_or(u64::MAX) }))
        });
        Self(entries.collect())
    }

    /// Takes the files that have no call after `time` to have no index.
    pub fn forget_indexes_until(&mut self, time: Time) {
        self.0.values_mut().for_each(|entry| _ = entry.file.index.take_if(|index| index.latest <= time));
    }

    pub fn files(&self) -> impl Iterator<Item = &KnownFile> {
        self.0.values().map(|entry| &entry.file)
    }

    pub fn by_source(&self) -> impl Iterator<Item = (&Source, &KnownFile)> {
        self.0.iter().map(|(source, entry)| (source, &entry.file))
    }

    /// The latest version of each file that is to have an index.
    pub fn indexed_versions(&self) -> BTreeMap<FileVersion, &Source> {
        let indexed = self.by_source().filter(|(_, file)| file.index.is_some());
        indexed.filter_map(|(source, file)| Some((*file.versions.last()?, source))).collect()
    }

    /// How many rows a source's file has, or 0 if it has none yet.
    pub fn rows_of(&self, source: &Source) -> u64 {
        self.0.get(source).and_then(|entry| entry.file.versions.last()).map_or(0, |version| version.rows)
    }

    pub fn is_unfinished(&self, source: &Source) -> bool {
        self.0[source].applied < self.rows_of(source)
    }

    pub fn describe(&self, source: &Source) -> String {
        self.0[source].describe()
    }

    pub fn recall(&mut self, samples: Vec<(Source, Option<FileSamples>)>) {
        for (source, samples) in samples {
            self.0.entry(source).and_modify(|entry| entry.file.samples = samples);
        }
    }

    /// Whether the file has rows, and is no version of a known one.
    pub fn lacks(&self, file: &CheckedFile) -> bool {
        file.version().is_some_and(|version| self.source_with(version).is_none())
    }

    pub fn update(&mut self, changes: &[Change]) {
        for (source, file) in changes {
            let applied = self.0.get(source).map_or(0, |entry| entry.applied);
            self.0.insert(source.clone(), Entry { file: file.clone(), applied });
        }
    }

    /// The files with a version that `earlier` does not have.
    pub fn changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = &'a KnownFile> {
        let changed = self.0.iter().filter(|(source, entry)| {
            earlier.0.get(source).is_none_or(|earlier| earlier.file.versions != entry.file.versions)
        });
        changed.map(|(_, entry)| &entry.file)
    }

    pub fn has_same_versions(&self, other: &Self) -> bool {
        self.0.len() == other.0.len() && self.changed_since(other).next().is_none()
    }

    /// The rows to send, and what the cluster must be told first. Each file is compared with those before it too.
    pub fn plan(&self, files: &[CheckedFile], may_overlap: bool) -> Result<(Vec<Part>, Vec<Change>)> {
        let mut planned = self.clone();
        let mut parts = Vec::new();
        let mut changes = BTreeMap::new();
        for (index, file) in files.iter().enumerate() {
            let Some(version) = file.version() else { continue };
            let source = match planned.source_with(version) {
                Some(source) => source.clone(),
                None => {
                    let change = planned.admit(file, version, may_overlap);
                    let (source, known) = change.with_context(|| file.path().display().to_string())?;
                    planned.update(&[(source.clone(), known.clone())]);
                    changes.insert(source.clone(), known);
                    source
                }
            };
            let entry = planned.0.get_mut(&source).expect("it was known, or has just been added");
            if entry.applied < version.rows {
                parts.push(Part { file: index, source, rows: entry.applied..version.rows });
                entry.applied = version.rows;
            }
        }
        // The cluster would forget the others' at once.
        changes.values_mut().rev().skip(KnownFile::WITH_RUNS_MAX).for_each(KnownFile::forget_runs);
        Ok((parts, changes.into_iter().collect()))
    }

    fn source_with(&self, version: FileVersion) -> Option<&Source> {
        self.0.iter().find(|(_, entry)| entry.file.versions.contains(&version)).map(|(source, _)| source)
    }

    /// Takes a new version as the growth of a known file, or as a new file, unless it overlaps another.
    fn admit(&self, file: &CheckedFile, version: FileVersion, may_overlap: bool) -> Result<Change> {
        let findings = file.findings();
        let beginnings = self.0.iter().filter_map(|(source, entry)| {
            let longest = entry.file.versions.iter().rfind(|version| findings.begins_with(version))?;
            Some((longest.rows, entry.file.versions.last() == Some(longest), source))
        });
        let (known_rows, continued) = match beginnings.max() {
            Some((rows, true, source)) => (rows, Some(source)),
            Some((rows, false, source)) if !may_overlap => bail!(
                "its first {} rows are those of {}, but it does not go on as that did, so some calls would count \
                 twice. {REMEDY}",
                HumanCount(rows),
                self.0[source].describe()
            ),
            _ => (0, None),
        };
        // A file may repeat its own rows, whether or not it was imported while it grew.
        for (_, other) in self.0.iter().filter(|(source, _)| !may_overlap && Some(*source) != continued) {
            let samples = other.file.samples.as_ref();
            if let Some(place) = samples.and_then(|samples| findings.wide_overlap(known_rows..version.rows, samples)) {
                bail!(
                    "{place}: this row and many others are also in {}. The file may be an edited or reordered copy, or \
                     one read with other options, so those calls would count twice. {REMEDY}",
                    other.describe()
                );
            }
            if let Some(place) = samples.and_then(|samples| findings.seam(known_rows..version.rows, samples)) {
                bail!(
                    "{place}: this row is also at one end of {}. The two exports seem to overlap there, so those calls \
                     would count twice. {REMEDY}",
                    other.describe()
                );
            }
            if let Some(place) = samples.and_then(|samples| findings.shared_run(known_rows..version.rows, samples)) {
                bail!(
                    "{place}: this row and those just before it are also in {}, in the same order and with the same \
                     times, so those calls would count twice. {REMEDY}",
                    other.describe()
                );
            }
        }
        let mut known = file.describe();
        let Some(source) = continued else {
            let [high, low] = version.hash;
            return Ok((Source::new(format!("{SOURCE_PREFIX}{high:016x}{low:016x}"))?, known));
        };
        known.versions.splice(..0, self.0[source].file.versions.iter().copied());
        if known.versions.len() > KnownFile::VERSIONS_MAX {
            // The first stays, since a file that is just that version again would be given the same source's name.
            known.versions.remove(1);
        }
        Ok((source.clone(), known))
    }
}

impl Entry {
    fn describe(&self) -> String {
        let name = self.file.name.escape_debug();
        let rows = self.file.versions.last().map_or(0, |version| version.rows);
        if self.applied < rows {
            format!(
                "{name}, of whose {} rows the first {} were imported before",
                HumanCount(rows),
                HumanCount(self.applied)
            )
        } else {
            format!("{name} ({} rows), which was imported before or comes earlier in this import", HumanCount(rows))
        }
    }
}
