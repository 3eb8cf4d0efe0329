//! The files that the cluster has had, and which of their sources each file of an import belongs to.
//!
//! A file's source is named after its first version. A later version continues that source only if it has the same
//! path, and begins with all of the latest one. Any other is a new file, whose rows are compared with those of the rest. If
//! it begins with all of another file it *inherits* those rows: it leaves them out, and an undo of it leaves them in.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use indicatif::HumanCount;
use itertools::Itertools;
use tidewater_client::{Client, SourceStatus};
use tidewater_model::{FileVersion, IndexRun, KnownFile, Position, Provenance, RowClaim, Source, Time};

use super::compare::SharedRows;
use super::file::CheckedFile;
use super::reading::Reading;
use super::replace::Attempt;
use super::row::GoodRow;

/// No two zones are more seconds apart.
pub const ZONES_APART_MAX: Time = 26 * 3600;

#[derive(Clone, Default)]
pub struct KnownFiles {
    /// The position that they are as of.
    pub position: Position,
    pub entries: BTreeMap<Source, Entry>,
}

/// A file, and how far its import has come.
#[derive(Clone)]
pub struct Entry {
    pub file: KnownFile,
    /// How many of its first rows are applied, or were left out.
    pub applied: u64,
    /// Whether later ones are too, which happens only if an operator has skipped a record or closed some ids.
    pub has_gaps: bool,
    /// If the rows from `applied` on were lost under ids that are closed, where those end.
    pub lost_below: Option<u64>,
}

/// A file of this import, with its source.
#[derive(Clone)]
pub struct Target {
    pub file: CheckedFile,
    pub source: Source,
    /// As the cluster has it, but with this file among its versions, and with any inherited rows as claimed and applied.
    pub entry: Entry,
    /// If it inherits rows, how many the log has a claim to.
    pub inherited: Option<u64>,
}

/// Which known files a file that begins with one is a version of.
#[derive(Clone, Copy)]
pub enum Versions<'a> {
    /// Any, where nothing can be undone.
    OfAnyPath,
    OfOnePath,
    /// None, since all new rows are to be staged.
    Replacing(&'a Attempt),
}

impl Entry {
    /// How many of its first rows may be sent.
    pub fn claimed(&self) -> u64 {
        self.file.claim.as_ref().map_or(self.file.rows(), |claim| claim.rows)
    }

    /// Whether some of its rows are claimed, and not all.
    pub fn is_under_way(&self) -> bool {
        (1..self.file.rows()).contains(&self.claimed())
    }

    /// Whether it is known to have been read with any of the fields of calls.
    pub fn names_fields(&self) -> bool {
        Reading::of(&self.file).is_some_and(|reading| !reading.fields_beyond(&Reading::default()).is_empty())
    }

    pub fn seq_offset(&self) -> u64 {
        self.file.claim.as_ref().map_or(0, |claim| claim.seq_offset)
    }

    pub fn has_ids(&self) -> bool {
        self.file.claim.as_ref().is_some_and(|claim| claim.has_ids)
    }

    /// Whether its index has rows that were left out, and does not say which.
    pub fn has_surplus(&self) -> bool {
        self.file.claim.as_ref().is_some_and(|claim| claim.has_surplus)
    }

    /// Whether a claimed row from this one on may have been left out.
    pub fn may_have_left_out_from(&self, row: u64) -> bool {
        self.has_surplus() || self.file.runs().iter().skip((row / IndexRun::ROWS) as usize).any(|run| run.has_left_out)
    }

    /// Whether the file stands for the same rows as this one, with the same index. Samples are forgotten in time.
    pub fn is_alike(&self, other: &KnownFile) -> bool {
        let outline = |file: &KnownFile| (file.index, file.claim.as_ref().map(|claim| (claim.rows, claim.seq_offset)));
        self.file.versions == other.versions
            && outline(&self.file) == outline(other)
            && self.file.runs() == other.runs()
            && self.file.contents(other.rows()) == other.contents(other.rows())
    }

    /// The refusal of a file that has these calls, with other weights or fields.
    pub fn other_contents(&self, file: &CheckedFile) -> String {
        let then = Reading::of(&self.file).filter(|then| *then != file.reading());
        let options = then.map_or(String::new(), |then| format!(" It was read with {then} then."));
        format!(
            "{}: it has the calls of {}, but with other fields or weights.{options} A call keeps those that it was first \
             imported with, so these would be lost. Give --replaces and that file's name, import the file as it \
             was, or make its new rows a file of their own",
            file.path().display(),
            self.describe()
        )
    }

    /// Refuses a file that begins with this `version`, and has other `contents` for those rows than they were claimed with.
    fn ensure_same_contents(&self, file: &CheckedFile, version: FileVersion, contents: u32) -> Result<()> {
        let has_fields = file.summary().rows_with_fields > 0;
        let differs = match self.file.contents(version.rows) {
            Some(known) => known != contents,
            // Release 0.1.0 had no fields. Of the files of later ones nothing is known.
            None => self.file.claim.is_none() && has_fields,
        };
        let loses_nothing = !has_fields && self.applied >= file.summary().rows;
        ensure!(!differs || loses_nothing, "{}", self.other_contents(file));
        Ok(())
    }

    /// Its provenance, or as much as can be told if an earlier release imported it.
    pub fn provenance_so_far(&self) -> Provenance {
        let unknown = || Provenance { leans_on_unlisted: self.may_have_left_out_from(0), ..Provenance::default() };
        self.file.provenance.clone().unwrap_or_else(unknown)
    }

    pub fn describe(&self) -> String {
        let name = self.file.name.escape_debug();
        let rows = HumanCount(self.file.rows());
        if self.applied < self.file.rows() {
            format!("{name}, of whose {rows} rows the first {} were imported before", HumanCount(self.applied))
        } else {
            format!("{name} ({rows} rows), which was imported before")
        }
    }
}

impl Target {
    pub fn rows(&self) -> u64 {
        self.file.summary().rows
    }

    /// The claimed rows that are to be sent next.
    pub fn unsent_rows(&self) -> Range<u64> {
        self.entry.applied..self.entry.lost_below.unwrap_or(self.entry.claimed()).min(self.rows())
    }

    /// The id under which the first of those is sent.
    pub fn first_unsent_id(&self) -> (Source, u64) {
        match self.entry.lost_below.and(KnownFile::source_of_lost_rows(&self.source)) {
            Some(source) => (source, self.entry.applied),
            None => (self.source.clone(), self.entry.applied + self.entry.seq_offset()),
        }
    }

    /// Whether this row of it is new to the cluster, and is to count.
    pub fn brings(&self, row: &GoodRow, shared: &SharedRows) -> bool {
        row.number >= self.entry.claimed() && !row.is_old && shared.omission(row.number).is_none()
    }

    /// How many of its rows the log has a claim to.
    pub fn logged_rows(&self) -> u64 {
        self.inherited.unwrap_or(self.entry.claimed())
    }

    /// Whether it begins with all of this other file.
    pub fn begins_with(&self, other: &Entry) -> bool {
        other.file.versions.last().is_some_and(|latest| self.file.findings().versions.contains_key(latest))
    }

    /// Leaves out the longest other file that it begins with, as far as the cluster or the `earlier` targets have that.
    fn inherit(&mut self, entries: &BTreeMap<Source, Entry>, earlier: &[Self]) -> Result<()> {
        let rows_of = |source: &Source, other: &Entry| match earlier.iter().find(|it| it.source == *source) {
            Some(earlier) => earlier.rows().max(other.applied),
            None => other.applied,
        };
        let others = entries.iter().filter(|(source, other)| {
            **source != self.source
                && other.file.rows() < self.rows()
                && self.begins_with(other)
                && !may_lack_rows(entries, source)
        });
        let longest = others.map(|(source, other)| (rows_of(source, other), source, other)).max_by_key(|it| it.0);
        let claimed = self.entry.claimed();
        let Some((rows, from, other)) = longest.filter(|it| it.0 > claimed && self.entry.applied == claimed) else {
            return Ok(());
        };
        let version = *other.file.versions.last().expect("it begins with that");
        other.ensure_same_contents(&self.file, version, self.file.findings().versions[&version])?;
        let went_on_otherwise = |it: &&Entry| {
            it.file.has_path_of(&self.entry.file)
                && it.file.provenance.as_ref().is_some_and(|it| it.leans_on.contains(from))
                && it.file.rows() > rows
                && it.file.versions.last() != self.entry.file.versions.last()
                && !self.begins_with(it)
        };
        if let Some(edited) = entries.values().find(went_on_otherwise) {
            bail!(
                "{}: it is an edit of {}: both begin with {}, and go on with other rows. A corrected row would count beside \
                 the one that it corrects. Give --replaces and the edited file's name, or give this export a name of its own",
                self.file.path().display(),
                edited.describe(),
                other.file.name.escape_debug()
            );
        }
        self.entry.file.claim.iter_mut().for_each(|claim| claim.rows = rows);
        self.entry.file.provenance.iter_mut().for_each(|provenance| provenance.lean_on(from));
        (self.entry.applied, self.inherited) = (rows, Some(claimed));
        Ok(())
    }

    pub fn has_unclaimed_rows(&self) -> bool {
        self.entry.claimed() < self.rows()
    }

    /// Whether its times could be another file's, if either was read in the wrong zone.
    pub fn is_near(&self, other: &Entry) -> bool {
        self.entry.file.index.zip(other.file.index).is_some_and(|(own, other)| {
            own.earliest <= other.latest.saturating_add(ZONES_APART_MAX)
                && other.earliest <= own.latest.saturating_add(ZONES_APART_MAX)
        })
    }

    /// Whether this file and another could have the same record, so that their imports must not go on side by side.
    pub fn meets(&self, other: &Entry) -> bool {
        let other_lines = other.file.claim.iter().flat_map(|claim| &claim.lines);
        self.entry.file.index.zip(other.file.index).is_some_and(|(own, other)| own.meets(other))
            || (self.entry.has_ids() && other.has_ids())
            || (self.is_near(other)
                && Reading::of(&other.file).is_some_and(|it| it.locale() != self.file.reading().locale()))
            || other_lines.into_iter().any(|line| self.file.lines().iter().any(|own| own.text == line.text))
    }
}

impl KnownFiles {
    pub async fn read(client: &Client, min_cutoff: Position) -> Result<Self> {
        Self::read_under(client, Source::new(KnownFile::SOURCE_PREFIX)?, min_cutoff).await
    }

    /// Those whose sources begin with `prefix`.
    pub async fn read_under(client: &Client, prefix: Source, min_cutoff: Position) -> Result<Self> {
        let (position, sources) = client.sources_as_of(Some(prefix), min_cutoff).await?;
        let entries =
            sources.into_iter().filter_map(|SourceStatus { source, file, lowest_open, gaps, lost_rows, .. }| {
                let mut entry = Entry { file: file?, applied: 0, has_gaps: gaps > 0, lost_below: None };
                entry.applied = lowest_open.unwrap_or(u64::MAX).saturating_sub(entry.seq_offset()).min(entry.claimed());
                if let Some(lost) = lost_rows.filter(|lost| lost.start < entry.applied) {
                    entry = Entry { applied: lost.start, has_gaps: true, lost_below: Some(lost.end), ..entry };
                }
                Some((source, entry))
            });
        Ok(Self { position, entries: entries.collect() })
    }

    pub fn files(&self) -> impl Iterator<Item = &KnownFile> {
        self.entries.values().map(|entry| &entry.file)
    }

    /// Those that may have calls which have not `expired`.
    pub fn holders(&self, expired: Option<Time>) -> impl Iterator<Item = (&Source, &Entry)> {
        let is_in_window = move |entry: &Entry| entry.file.index.is_some_and(|index| Some(index.latest) > expired);
        self.entries.iter().filter(move |(_, entry)| is_in_window(entry) && entry.claimed() > 0)
    }

    /// The time of each file's latest row, the greatest first.
    pub fn latest_times(&self) -> impl Iterator<Item = Time> {
        self.files().filter_map(|file| file.index).map(|index| index.latest).sorted_unstable().rev()
    }

    /// Whether the file has rows that nobody has claimed for it.
    pub fn lacks(&self, file: &CheckedFile) -> bool {
        let is_claimed = |version: FileVersion| {
            self.entries.values().any(|entry| entry.file.versions.contains(&version) && entry.claimed() >= version.rows)
        };
        !file.version().is_none_or(is_claimed)
    }

    /// Whether the target's file has been undone since it was assigned.
    pub fn has_undone(&self, target: &Target) -> bool {
        let now = self.entries.get(&target.source);
        now.is_some_and(|now| now.file.is_undone() && now.seq_offset() > target.entry.seq_offset())
    }

    /// Whether all of the file's rows are applied, or were left out.
    pub fn has_applied(&self, file: &CheckedFile) -> bool {
        file.version().is_some_and(|version| {
            self.entries.values().any(|entry| entry.file.versions.contains(&version) && entry.applied >= version.rows)
        })
    }

    /// The same, if that was an earlier release's doing.
    pub fn has_applied_earlier(&self, file: &CheckedFile) -> bool {
        let is_recent = |version: FileVersion| {
            self.files().any(|other| other.versions.contains(&version) && other.contents(version.rows).is_some())
        };
        self.has_applied(file) && !file.version().is_some_and(is_recent)
    }

    /// The files that `earlier` does not have, or has with other rows.
    pub fn changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = (&'a Source, &'a Entry)> {
        let has_changed =
            |source, entry: &Entry| earlier.entries.get(source).is_none_or(|old| !old.is_alike(&entry.file));
        self.entries.iter().filter(move |(source, entry)| has_changed(*source, entry))
    }

    /// Gives each file with rows its source. Of several versions of one file, only the longest becomes a target.
    pub fn assign(&self, files: &[CheckedFile], versions: Versions<'_>) -> Result<Vec<Target>> {
        let mut entries = self.entries.clone();
        // A file of which no row is claimed may still be read in any way.
        for file in files.iter().rev() {
            let is_unclaimed =
                |it: &&mut Entry| it.claimed() == 0 && it.file.versions.last() == file.version().as_ref();
            entries.values_mut().filter(is_unclaimed).for_each(|entry| entry.file.provenance = Some(file.provenance()));
        }
        let mut sources = BTreeMap::new();
        for (source, entry) in &entries {
            sources.extend(entry.file.versions.iter().map(|&version| (version, source.clone())));
        }
        let mut longest = Vec::<(Source, &CheckedFile)>::new();
        for file in files {
            let Some(version) = file.version() else { continue };
            let rows_max = RowClaim::RUNS_MAX as u64 * IndexRun::ROWS;
            ensure!(
                version.rows <= rows_max,
                "{}: split it into files of {} rows",
                file.path().display(),
                HumanCount(rows_max)
            );
            let source = match sources.get(&version) {
                Some(source) => {
                    entries[source].ensure_same_contents(file, version, file.contents())?;
                    source.clone()
                }
                None => add_version(&mut entries, &sources, file, version, versions)?,
            };
            sources.insert(version, source.clone());
            match longest.iter_mut().find(|(earlier, _)| *earlier == source) {
                Some((_, earlier)) if earlier.summary().rows < version.rows => *earlier = file,
                Some(_) => {}
                None => longest.push((source, file)),
            }
        }
        let mut targets = Vec::new();
        for (source, file) in longest {
            let mut entry = entries[&source].clone();
            // An index that was made from a shorter version has narrower times.
            if let Some((index, own)) = entry.file.index.as_mut().zip(file.index()) {
                index.earliest = index.earliest.min(own.earliest);
                index.latest = index.latest.max(own.latest);
            }
            let mut target = Target { file: file.clone(), source, entry, inherited: None };
            if !matches!(versions, Versions::OfAnyPath) {
                target.inherit(&entries, &targets)?;
            }
            targets.push(target);
        }
        Ok(targets)
    }
}

/// Whether a file has left rows out for one that is undone, or for one that may lack them in turn.
fn may_lack_rows(entries: &BTreeMap<Source, Entry>, source: &Source) -> bool {
    let (mut ahead, mut seen) = (vec![source], BTreeSet::from([source]));
    while let Some(source) = ahead.pop() {
        let Some(Entry { file, .. }) = entries.get(source).filter(|it| !it.file.is_undone()) else { return true };
        let Some(provenance) = &file.provenance else { continue };
        if provenance.leans_on_unlisted && entries.values().any(|it| it.file.is_undone()) {
            return true;
        }
        ahead.extend(provenance.leans_on.iter().filter(|other| seen.insert(*other)));
    }
    false
}

/// That of a file with this first version, or how it begins if the file has replaced another.
pub fn name_of_source(FileVersion { hash: [high, low], .. }: FileVersion) -> String {
    format!("{}{high:016x}{low:016x}", KnownFile::SOURCE_PREFIX)
}

/// Takes a new version as the growth of a known file, or else as a new file.
fn add_version(
    entries: &mut BTreeMap<Source, Entry>,
    sources: &BTreeMap<FileVersion, Source>,
    file: &CheckedFile,
    version: FileVersion,
    versions: Versions<'_>,
) -> Result<Source> {
    let mut described = file.describe();
    let may_grow = |known: &KnownFile| match versions {
        Versions::OfAnyPath => true,
        // A file of which no path is known cannot be undone either.
        Versions::OfOnePath => known.provenance.is_none() || known.has_path_of(&described),
        Versions::Replacing(_) => false,
    };
    let continued = file.findings().versions.iter().rev().find_map(|(beginning, &contents)| {
        let source =
            sources.get(beginning).filter(|source| entries[*source].file.versions.last() == Some(beginning))?;
        may_grow(&entries[source].file).then_some((source, *beginning, contents))
    });
    let Some((source, beginning, contents)) = continued else {
        let source = match versions {
            Versions::Replacing(attempt) => attempt.source_of(version)?,
            _ => Source::new(name_of_source(version))?,
        };
        if let Some(earlier) = entries.get(&source) {
            ensure!(
                earlier.file.is_undone(),
                "{}: its source, {source}, stands for another file",
                file.path().display()
            );
            described.claim.iter_mut().for_each(|claim| claim.seq_offset = earlier.seq_offset());
        }
        entries.insert(source.clone(), Entry { file: described, applied: 0, has_gaps: false, lost_below: None });
        return Ok(source);
    };
    let entry = entries.get_mut(source).expect("every version is of an entry");
    entry.ensure_same_contents(file, beginning, contents)?;
    described.versions.splice(..0, entry.file.versions.iter().copied());
    if described.versions.len() > KnownFile::VERSIONS_MAX {
        // The first stays, since a file that is just that version again would be given the same source's name.
        described.versions.remove(1);
    }
    if let Some(provenance) = &mut described.provenance {
        let earlier = entry.provenance_so_far();
        let is_kept = |(rows, _): &(u64, u32)| described.versions.iter().any(|version| version.rows == *rows);
        provenance.contents.extend(earlier.contents.into_iter().filter(is_kept));
        (provenance.leans_on, provenance.leans_on_unlisted) = (earlier.leans_on, earlier.leans_on_unlisted);
    }
    let earlier = entry.file.claim.clone().unwrap_or(RowClaim { rows: entry.claimed(), ..RowClaim::default() });
    described.claim = Some(RowClaim { lines: file.lines().into(), ..earlier });
    entry.file = described;
    Ok(source.clone())
}
