//! One file of an import. The first reading checks every row, and later ones notice if any of them has changed.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use tidewater_command::fields::{Fields, stop_at_row};
use tidewater_model::leap::CallTimes;
use tidewater_model::{BATCH_UPDATES_MAX, Edge, FileIndex, FileVersion, KnownFile, RowClaim, SampledLine, Time};
use tidewater_records::{CallFile, Convention, Edition, Flaw, Place, Row};

use super::rejects::Rejects;
use super::row::{GoodRow, RunningHash};
use super::search::{Findings, Probes, Sampler, Search};
use super::stray_times::StrayRows;

/// How to read a file.
#[derive(Clone, Debug)]
pub struct Rules {
    pub fields: Fields,
    /// The latest time that a windowed cluster takes.
    pub time_max: Option<u64>,
    /// Empty counts for each file to fill, if its dates are to be judged.
    pub call_times: Option<CallTimes>,
    /// Those that have been found so far.
    pub strays: StrayRows,
    /// Whether rows that an earlier import of the file rejected for their dates are rejected again.
    pub repeats_rejections: bool,
    /// Whether to take a last line that has no line end.
    pub is_finished: bool,
    /// Whether a bad row is set aside, and does not stop the import.
    pub keeps_rejects: bool,
}

/// A file that has been read to its end. From here on, its rows are the good ones that it had then.
#[derive(Clone)]
pub struct CheckedFile {
    path: PathBuf,
    rules: Rules,
    /// Its rows up to the end of each batch. The last is the whole file.
    batches: Vec<FileVersion>,
    lines: Vec<SampledLine>,
    findings: Findings,
    summary: Summary,
    call_times: Option<CallTimes>,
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
    /// How it writes bare numbers, if any of them is ambiguous.
    pub convention: Option<Convention>,
}

/// The rows of a file under some [`Rules`].
struct Reading<'a> {
    file: CallFile,
    rules: &'a Rules,
    progress: &'a ProgressBar,
    rows: u64,
    good_rows: u64,
    bytes_reported: u64,
}

impl<'a> Reading<'a> {
    fn begin(path: &Path, rules: &'a Rules, progress: &'a ProgressBar) -> Result<Self> {
        ensure!(path.metadata()?.is_file(), "this is not an ordinary file, and an import reads its input twice");
        Ok(Self { file: rules.fields.open(path)?, rules, progress, rows: 0, good_rows: 0, bytes_reported: 0 })
    }

    #[inline]
    fn next_row(&mut self) -> Result<Option<Row>> {
        let Some(mut row) = self.file.next_row()? else { return Ok(None) };
        if row.call.as_ref().is_ok_and(|call| self.rules.time_max.is_some_and(|max| u64::from(call.time) > max)) {
            row.call = Err(Flaw::Early);
        } else if row.call.as_ref().is_ok_and(|call| self.rules.strays.has(self.good_rows, call.time)) {
            row.call = Err(Flaw::Stray);
        }
        self.rows += 1;
        self.good_rows += u64::from(row.call.is_ok());
        if self.rows.is_multiple_of(1 << 16) {
            let bytes = self.file.bytes_read().max(self.bytes_reported);
            self.progress.inc(bytes - std::mem::replace(&mut self.bytes_reported, bytes));
        }
        Ok(Some(row))
    }
}

impl CheckedFile {
    pub fn check(path: PathBuf, rules: &Rules, probes: &Probes, progress: &ProgressBar) -> Result<Self> {
        Self::read(&path, rules, probes, progress).with_context(|| path.display().to_string())
    }

    fn read(path: &Path, rules: &Rules, probes: &Probes, progress: &ProgressBar) -> Result<Self> {
        let mut reading = Reading::begin(path, rules, progress)?;
        let mut hash = RunningHash::default();
        let mut sampler = Sampler::default();
        let mut search = Search::new(probes);
        let mut summary = Summary::default();
        let mut call_times = rules.call_times.clone();
        let mut rejects = Rejects::default();
        let mut batches = Vec::new();
        while let Some(Row { place, call, fields, is_unfinished, fingerprint, id, earlier_id, .. }) =
            reading.next_row()?
        {
            summary.unfinished_line = is_unfinished.then_some(place);
            if call.is_err() {
                search.look_at_bad(fingerprint);
            }
            match call {
                _ if is_unfinished && !rules.is_finished => {}
                Err(flaw) if rules.keeps_rejects => rejects.add(path, place, &flaw, &reading.file.text())?,
                Err(flaw) => return Err(stop_at_row(&reading.file, place, &flaw)),
                Ok(call) => {
                    let row = GoodRow { number: hash.rows(), place, call, fields, id, earlier_id, text: fingerprint };
                    hash.add(&row);
                    sampler.add(&row);
                    search.look(&hash, &row);
                    summary.add(call);
                    summary.is_parquet = matches!(place, Place::Row(_));
                    summary.rows_with_fields += u64::from(fields.is_some());
                    call_times.iter_mut().filter(|_| call.src != call.dst).for_each(|times| times.add(call.time));
                    if summary.rows.is_multiple_of(BATCH_UPDATES_MAX as u64) {
                        batches.push(hash.version());
                    }
                }
            }
        }
        if !summary.rows.is_multiple_of(BATCH_UPDATES_MAX as u64) {
            batches.push(hash.version());
        }
        summary.lines_skipped = reading.file.lines_skipped();
        summary.convention = reading.file.convention();
        Ok(Self {
            path: path.into(),
            rules: rules.clone(),
            batches,
            lines: sampler.finish(),
            findings: search.finish(),
            summary,
            call_times,
            rejects,
        })
    }

    /// Reads the file again, as it would have been before the rules for its rows last changed.
    pub fn by_earlier_rules(&self, probes: &Probes) -> Result<Self> {
        let mut rules = Rules { keeps_rejects: true, ..self.rules.clone() };
        rules.fields.edition = Edition::Earlier;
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
            let mut reading = Reading::begin(&self.path, &self.rules, progress)?;
            if let Some(convention) = self.summary.convention {
                reading.file.follow(convention);
            }
            let mut hash = RunningHash::default();
            let mut rows = Vec::new();
            for &expected in &self.batches {
                while hash.rows() < expected.rows
                    && let Some(row) = reading.next_row()?
                {
                    if let Ok(call) = row.call {
                        let row = GoodRow {
                            number: hash.rows(),
                            place: row.place,
                            call,
                            fields: row.fields,
                            id: row.id,
                            earlier_id: row.earlier_id,
                            text: row.fingerprint,
                        };
                        hash.add(&row);
                        look(&hash, &row);
                        rows.push(row);
                    }
                }
                ensure!(hash.version() == expected, "it changed while it was being imported");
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
        self.batches.last().copied()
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

    pub fn call_times(&self) -> Option<&CallTimes> {
        self.call_times.as_ref()
    }

    pub fn strays(&self) -> StrayRows {
        self.rules.strays
    }

    /// Checks the file anew, with these rows as bad ones.
    pub fn without(&self, strays: StrayRows, probes: &Probes) -> Result<Self> {
        Self::check(self.path.clone(), &Rules { strays, ..self.rules.clone() }, probes, &ProgressBar::hidden())
    }

    pub fn rejects(&self) -> &Rejects {
        &self.rejects
    }

    /// What the cluster is to remember of it, if it is the first version of a file and no row is claimed yet.
    pub fn describe(&self) -> KnownFile {
        let name = self.path.file_name().unwrap_or_default().to_string_lossy();
        let name = name[..name.floor_char_boundary(KnownFile::NAME_BYTES_MAX)].into();
        KnownFile {
            name,
            versions: Vec::from_iter(self.version()),
            provenance: None,
            samples: None,
            index: self.index(),
            claim: Some(RowClaim { has_ids: self.has_ids(), lines: self.lines.clone(), ..RowClaim::default() }),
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
    #[inline]
    fn add(&mut self, call: Edge) {
        self.rows += 1;
        self.self_calls += u64::from(call.src == call.dst);
        let (earliest, latest) = self.times.unwrap_or((call.time, call.time));
        self.times = Some((earliest.min(call.time), latest.max(call.time)));
    }
}
