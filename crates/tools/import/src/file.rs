//! One file of an import. The first reading checks every row, and later ones notice if any of them has changed.

mod span;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use fixedbitset::FixedBitSet;
use indicatif::ProgressBar;
use rayon::prelude::*;
use tidewater_command::fields::{Fields, stop_at_row};
use tidewater_model::{
    BATCH_UPDATES_MAX, Bounds, Edge, FileIndex, FileVersion, KnownFile, OutOfBounds, Provenance, RowClaim, SampledLine,
    Time,
};
use tidewater_records::{CallFile, Convention, Edition, Flaw, Place, Row};

use self::span::SpanFinder;
use super::reading::Reading;
use super::rejects::Rejects;
use super::released::hash_of_call;
use super::row::{GoodRow, RunningHash};
use super::search::{Findings, Probes, Sampler, Search};

/// How to read a file.
#[derive(Clone, Debug)]
pub struct Rules {
    pub fields: Fields,
    /// The options that those were made from.
    pub reading: Reading,
    /// The dates that a windowed cluster takes.
    pub bounds: Option<Bounds>,
    /// Without a window, a row that is dated after this is taken although its date cannot be right.
    pub plausible_until: Time,
    /// Rows of this time or later are no part of the file.
    pub before: Option<Time>,
    /// The hashes of the calls that an earlier import rejected for their dates.
    pub once_early: BTreeSet<u64>,
    /// The rows whose ids have been found to belong to other calls.
    pub reused_ids: Arc<BTreeSet<Place>>,
    /// Whether to take a last line that has no line end.
    pub is_finished: bool,
    /// Whether a bad row is set aside, and does not stop the import.
    pub keeps_rejects: bool,
}

impl Rules {
    /// Those that take every row which can be read, and stop at any other.
    pub fn new(fields: Fields) -> Self {
        Self {
            fields,
            reading: Reading::default(),
            bounds: None,
            plausible_until: Time::MAX,
            before: None,
            once_early: BTreeSet::new(),
            reused_ids: Arc::default(),
            is_finished: false,
            keeps_rejects: false,
        }
    }
}

/// A file that has been read to its end. From here on, its rows are the good ones that it had then.
#[derive(Clone)]
pub struct CheckedFile {
    path: PathBuf,
    rules: Rules,
    /// Its rows and their contents up to the end of each batch. The last is the whole file.
    batches: Vec<(FileVersion, u32)>,
    lines: Vec<SampledLine>,
    findings: Findings,
    summary: Summary,
    /// The hashes of the calls that are bad for their dates, or of one more than the cluster keeps.
    early_calls: BTreeSet<u64>,
    rejects: Rejects,
}

/// What a file's good rows come to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    pub rows: u64,
    pub self_calls: u64,
    pub is_parquet: bool,
    pub rows_with_fields: u64,
    /// Those that are no rows at all, such as titles.
    pub lines_skipped: u64,
    /// The last, if it has no line end.
    pub unfinished_line: Option<Place>,
    /// The earliest and the latest.
    pub times: Option<(Time, Time)>,
    /// The first and the last of the seconds whose calls it has.
    pub span: Option<[Time; 2]>,
    /// How many are dated after [`Rules::plausible_until`], and the latest time of the others.
    pub future_rows: u64,
    pub latest_plausible: Time,
    /// How it writes bare numbers, if any of them is ambiguous.
    pub convention: Option<Convention>,
    /// How many are older than the window, and the latest of their times.
    pub old: Option<(u64, Time)>,
    /// The bad rows that are dated after the window's end.
    pub early: Option<EarlyRows>,
    /// How many rows are no part of it, because of [`Rules::before`].
    pub rows_cut_off: u64,
}

/// How many, and the time and the place of the latest.
#[derive(Clone, Copy, Debug)]
pub struct EarlyRows {
    pub rows: u64,
    pub latest: Time,
    pub place: Place,
}

/// One pass over the rows of a file, under some [`Rules`].
struct Pass<'a> {
    file: CallFile,
    rules: &'a Rules,
    progress: &'a ProgressBar,
    rows: u64,
    bytes_reported: u64,
    early: Option<EarlyRows>,
    early_calls: BTreeSet<u64>,
    rows_cut_off: u64,
}

impl<'a> Pass<'a> {
    fn begin(path: &Path, rules: &'a Rules, progress: &'a ProgressBar) -> Result<Self> {
        ensure!(path.metadata()?.is_file(), "this is not an ordinary file, and an import reads its input twice");
        let file = rules.fields.open(path)?;
        Ok(Self {
            file,
            rules,
            progress,
            rows: 0,
            bytes_reported: 0,
            early: None,
            early_calls: BTreeSet::new(),
            rows_cut_off: 0,
        })
    }

    #[inline]
    fn next_row(&mut self) -> Result<Option<Row>> {
        loop {
            let Some(mut row) = self.file.next_row()? else { return Ok(None) };
            self.rows += 1;
            if self.rows.is_multiple_of(1 << 16) {
                let bytes = self.file.bytes_read().max(self.bytes_reported);
                self.progress.inc(bytes - std::mem::replace(&mut self.bytes_reported, bytes));
            }
            let is_whole = !row.is_unfinished || self.rules.is_finished;
            match row.call {
                Err(_) => {}
                Ok(_) if !is_whole => {}
                Ok(call) if self.rules.before.is_some_and(|before| call.time >= before) => {
                    self.rows_cut_off += 1;
                    continue;
                }
                Ok(call) if self.rules.bounds.is_some_and(|bounds| call.time > bounds.time_max()) => {
                    self.note_early(row.place, call.time);
                    self.keep_early(call);
                    row.call = Err(Flaw::Early);
                }
                Ok(call)
                    if !self.rules.once_early.is_empty() && self.rules.once_early.contains(&hash_of_call(call)) =>
                {
                    self.keep_early(call);
                    row.call = Err(Flaw::WasEarly);
                }
                Ok(_) if self.rules.reused_ids.contains(&row.place) => row.call = Err(Flaw::ReusedId),
                Ok(_) => {}
            }
            return Ok(Some(row));
        }
    }

    #[cold]
    fn note_early(&mut self, place: Place, latest: Time) {
        let later = self.early.filter(|early| early.latest >= latest).unwrap_or(EarlyRows { rows: 0, latest, place });
        self.early = Some(EarlyRows { rows: self.early.map_or(0, |early| early.rows) + 1, ..later });
    }

    #[cold]
    fn keep_early(&mut self, call: Edge) {
        if self.early_calls.len() <= Provenance::EARLY_CALLS_MAX {
            self.early_calls.insert(hash_of_call(call));
        }
    }

    /// The row, which has this call, if so many good ones come before it.
    #[inline]
    fn good_row(&self, number: u64, row: &Row, call: Edge) -> GoodRow {
        let Row { place, fields, fingerprint: text, id, earlier_id, .. } = *row;
        let is_old = self.rules.bounds.is_some_and(|bounds| bounds.judge(call) == Err(OutOfBounds::Old));
        GoodRow { number, place, call, fields, id, earlier_id, text, is_old }
    }
}

impl CheckedFile {
    /// Rows that are dated after the window's end stop nothing here, since the advice depends on the latest of all.
    pub fn check(path: PathBuf, rules: &Rules, probes: &Probes, progress: &ProgressBar) -> Result<Self> {
        Self::read(&path, rules, probes, progress).with_context(|| path.display().to_string())
    }

    fn read(path: &Path, rules: &Rules, probes: &Probes, progress: &ProgressBar) -> Result<Self> {
        let mut pass = Pass::begin(path, rules, progress)?;
        let mut hash = RunningHash::default();
        let mut sampler = Sampler::default();
        let mut search = Search::new(probes);
        let mut summary = Summary::default();
        let mut rejects = Rejects::default();
        let mut batches = Vec::new();
        let mut span = SpanFinder::new(rules.bounds.map(|bounds| bounds.window));
        while let Some(row) = pass.next_row()? {
            summary.unfinished_line = row.is_unfinished.then_some(row.place);
            if row.call.is_err() {
                search.look_at_bad(row.fingerprint);
            }
            match &row.call {
                _ if row.is_unfinished && !rules.is_finished => {}
                Err(flaw) if rules.keeps_rejects => rejects.add(path, row.place, flaw, &pass.file.text())?,
                Err(Flaw::Early) => {}
                Err(flaw) => return Err(stop_at_row(&pass.file, row.place, flaw)),
                &Ok(call) => {
                    let row = pass.good_row(hash.rows(), &row, call);
                    hash.add(&row);
                    sampler.add(&row);
                    search.look(&hash, &row);
                    summary.add(&row, rules.plausible_until);
                    if !row.is_old {
                        span.add(call.time);
                    }
                    if summary.rows.is_multiple_of(BATCH_UPDATES_MAX as u64) {
                        batches.push((hash.version(), hash.contents()));
                    }
                }
            }
        }
        if !summary.rows.is_multiple_of(BATCH_UPDATES_MAX as u64) {
            batches.push((hash.version(), hash.contents()));
        }
        summary.span = summary.times.map(|(_, latest)| {
            let last = pass.file.end_of(summary.plausible_end().unwrap_or(latest), span.apart());
            [span.start(latest), rules.before.map_or(last, |before| last.min(before - 1))]
        });
        summary.lines_skipped = pass.file.lines_skipped();
        summary.convention = pass.file.convention();
        (summary.early, summary.rows_cut_off) = (pass.early, pass.rows_cut_off);
        Ok(Self {
            path: path.into(),
            rules: rules.clone(),
            batches,
            lines: sampler.finish(),
            findings: search.finish(),
            summary,
            early_calls: pass.early_calls,
            rejects,
        })
    }

    /// Checks the file anew, by rules that are changed in this way.
    pub fn check_again(&self, change: impl FnOnce(&mut Rules), probes: &Probes) -> Result<Self> {
        let mut rules = self.rules.clone();
        change(&mut rules);
        Self::check(self.path.clone(), &rules, probes, &ProgressBar::hidden())
    }

    /// Checks it anew, with the good rows of these numbers as bad ones, whose ids belong to other calls.
    pub fn without_reused_ids(&self, rows: &FixedBitSet, probes: &Probes) -> Result<Self> {
        let mut places = BTreeSet::clone(&self.rules.reused_ids);
        self.read_batches(|batch| {
            places.extend(batch.iter().filter(|row| rows.contains(row.number as usize)).map(|row| row.place));
            Ok(())
        })?;
        self.check_again(|rules| rules.reused_ids = places.into(), probes)
    }

    /// Reads the file again, as an earlier release would have.
    pub fn by_rules_of(&self, edition: Edition, probes: &Probes) -> Result<Self> {
        let mut rules = Rules { keeps_rejects: true, ..self.rules.clone() };
        rules.fields.edition = edition;
        Self::check(self.path.clone(), &rules, probes, &ProgressBar::hidden())
    }

    /// Reads it again as if its local times were UTC, if they were given a zone.
    pub fn in_utc(&self, probes: &Probes) -> Result<Option<Self>> {
        let Some(fields) = self.rules.fields.in_utc() else { return Ok(None) };
        let rules = Rules { fields, keeps_rejects: true, ..self.rules.clone() };
        Self::check(self.path.clone(), &rules, probes, &ProgressBar::hidden()).map(Some)
    }

    /// Reads the file again, to look for more than was known at first.
    pub fn search(&mut self, probes: &Probes, progress: &ProgressBar) -> Result<()> {
        let mut search = Search::new(probes);
        self.read_again(progress, |hash, row| search.look(hash, row), |_| Ok(()))?;
        self.findings = Findings { bad_rows: std::mem::take(&mut self.findings.bad_rows), ..search.finish() };
        Ok(())
    }

    /// Delivers the rows a batch at a time, and none of a batch that is not as it was when the file was checked.
    /// Rows that have been appended since are left for the next import.
    pub fn read_batches(&self, deliver: impl FnMut(&[GoodRow]) -> Result<()>) -> Result<()> {
        self.read_again(&ProgressBar::hidden(), |_, _| (), deliver)
    }

    /// Reads the file again, and says where the good row of this number is.
    pub fn place_of(&self, number: u64) -> Result<Place> {
        let mut found = None;
        let look = |_: &RunningHash, row: &GoodRow| found = found.or((row.number == number).then_some(row.place));
        self.read_again(&ProgressBar::hidden(), look, |_| Ok(()))?;
        found.context("the file has no such row")
    }

    fn read_again(
        &self,
        progress: &ProgressBar,
        mut look: impl FnMut(&RunningHash, &GoodRow),
        mut deliver: impl FnMut(&[GoodRow]) -> Result<()>,
    ) -> Result<()> {
        let mut read = || {
            let mut pass = Pass::begin(&self.path, &self.rules, progress)?;
            pass.file.trust_numbers();
            if let Some(convention) = self.summary.convention {
                pass.file.follow(convention);
            }
            let mut hash = RunningHash::default();
            let mut rows = Vec::new();
            for &expected in &self.batches {
                while hash.rows() < expected.0.rows
                    && let Some(row) = pass.next_row()?
                {
                    if let Ok(call) = row.call {
                        let row = pass.good_row(hash.rows(), &row, call);
                        hash.add(&row);
                        look(&hash, &row);
                        rows.push(row);
                    }
                }
                ensure!((hash.version(), hash.contents()) == expected, "it changed while it was being imported");
                deliver(&rows)?;
                rows.clear();
            }
            Ok(())
        };
        read().with_context(|| self.path.display().to_string())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// All of its rows, unless it has none.
    pub fn version(&self) -> Option<FileVersion> {
        self.batches.last().map(|&(version, _)| version)
    }

    /// The sum of the rows' [contents](GoodRow::contents).
    pub fn contents(&self) -> u32 {
        self.batches.last().map_or(0, |&(_, contents)| contents)
    }

    /// The options by which it is read, with what its own numbers have settled.
    pub fn reading(&self) -> Reading {
        self.rules.reading.following(self.summary.convention)
    }

    /// Where its span ends, if that is before its latest row.
    pub fn span_end(&self) -> Option<Time> {
        self.summary.plausible_end()
    }

    /// What its record says of its index, unless it has no rows.
    pub fn index(&self) -> Option<FileIndex> {
        let (earliest, latest) = self.summary.times?;
        Some(FileIndex { earliest, latest, line: self.lines.first()?.text })
    }

    pub fn lines(&self) -> &[SampledLine] {
        &self.lines
    }

    pub fn has_ids(&self) -> bool {
        self.lines.iter().any(|line| line.id.is_some())
    }

    pub fn findings(&self) -> &Findings {
        &self.findings
    }

    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// How many of its rows are bad because their ids belong to other calls.
    pub fn reused_ids(&self) -> u64 {
        self.rules.reused_ids.len() as u64
    }

    pub fn rejects(&self) -> &Rejects {
        &self.rejects
    }

    /// What the cluster is to remember of it, if it is the first version of a file and no row is claimed yet.
    pub fn describe(&self) -> KnownFile {
        KnownFile {
            name: KnownFile::kept_name(&self.path.file_name().unwrap_or_default().to_string_lossy()),
            versions: Vec::from_iter(self.version()),
            provenance: Some(self.provenance()),
            samples: None,
            index: self.index(),
            claim: Some(RowClaim { has_ids: self.has_ids(), lines: self.lines.clone(), ..RowClaim::default() }),
        }
    }

    /// The part of that which says how it is imported.
    pub fn provenance(&self) -> Provenance {
        let are_few = self.early_calls.len() <= Provenance::EARLY_CALLS_MAX;
        Provenance {
            folder: Provenance::hash_of_folder(folder_of(&self.path).as_os_str().as_encoded_bytes()),
            reading: self.reading().into_kept(),
            contents: [(self.summary.rows, self.contents())].into(),
            early_calls: if are_few { self.early_calls.clone() } else { BTreeSet::new() },
            ..Provenance::default()
        }
    }

    /// A sentence for each kind of row that an import leaves out.
    pub fn left_out(&self, rejects: Option<&Path>) -> Vec<String> {
        let path = self.path.display();
        let bad = self.rejects.describe(&self.path, rejects);
        let unfinished = self.summary.unfinished_line.filter(|_| !self.rules.is_finished).map(|place| {
            format!(
                "{path}: {place} is left for later, because it has no line end and may be half written. \
                 Import the file again once it has one, or now with --finished if it is whole"
            )
        });
        bad.into_iter().chain(unfinished).collect()
    }
}

impl Summary {
    /// Where its span ends, if that is before a few rows whose dates cannot be right. It would otherwise shut out every
    /// live call until then.
    fn plausible_end(&self) -> Option<Time> {
        (self.future_rows > 0 && 2 * self.future_rows <= self.rows).then_some(self.latest_plausible)
    }

    /// How many rows are calls that the cluster would count.
    pub fn counted_rows(&self) -> u64 {
        self.rows - self.self_calls - self.old_rows()
    }

    /// How many rows are older than the window.
    pub fn old_rows(&self) -> u64 {
        self.old.map_or(0, |(rows, _)| rows)
    }

    #[inline]
    fn add(&mut self, row: &GoodRow, plausible_until: Time) {
        let Edge { src, dst, time, .. } = row.call;
        self.rows += 1;
        self.self_calls += u64::from(src == dst);
        self.is_parquet = matches!(row.place, Place::Row(_));
        self.rows_with_fields += u64::from(row.fields.is_some());
        let (earliest, latest) = self.times.unwrap_or((time, time));
        self.times = Some((earliest.min(time), latest.max(time)));
        match time > plausible_until {
            true => self.future_rows += 1,
            false => self.latest_plausible = self.latest_plausible.max(time),
        }
        if row.is_old {
            self.old = Some(self.old.map_or((1, time), |(rows, latest)| (rows + 1, latest.max(time))));
        }
    }
}

/// The canonical path of a file's folder, as far as that still exists. The file itself may be a link, such as one that always
/// leads to the latest export.
pub fn folder_of(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_default();
    let folder = path.parent().unwrap_or(&path);
    let resolve = |above: &Path| Some(above.canonicalize().ok()?.join(folder.strip_prefix(above).ok()?));
    folder.ancestors().find_map(resolve).unwrap_or_else(|| folder.into()).components().collect()
}

/// Works side by side. The error is that of the first bad file, and not of the quickest.
pub fn for_each<T: Send>(
    files: Vec<T>,
    read: impl Fn(T) -> Result<CheckedFile> + Sync + Send,
) -> Result<Vec<CheckedFile>> {
    Vec::from_par_iter(files.into_par_iter().map(read)).into_iter().collect()
}
