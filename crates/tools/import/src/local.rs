//! The calls that an empty cluster would take from some files, for the commands that need no cluster.

use std::fs::File;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use indicatif::{HumanCount, ProgressBar};
use itertools::Itertools;
use rayon::prelude::*;
use tempfile::TempDir;
use tidewater_command::fields::Fields;
use tidewater_model::{Bounds, Edge, Time, Window, date};

use super::compare::{SharedRows, compare_among};
use super::file::{CheckedFile, Rules};
use super::known::{KnownFiles, Target, Versions};
use super::search::Probes;
use super::session::EqualRows;
use super::{check, dates, edits, refusals};

/// A row that is further ahead of this machine's clock has a wrong date, whatever its zone.
const CLOCK_LEAD_MAX: Time = 24 * 3600;

/// What `import` would be told of the same files.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct LocalOptions {
    /// Rows that another file has too are the same calls. Count them once
    #[arg(long, conflicts_with = "anyway")]
    same_calls: bool,
    /// Rows that another file has too are different calls. Count them again
    #[arg(long)]
    anyway: bool,
    /// Where the window ends, such as 2026-03-31T23:59:59Z. Later rows are bad [default: at the latest row]
    #[arg(long, value_name = "TIME", value_parser = dates::parse_time)]
    until: Option<Time>,
    #[arg(long, hide = true)]
    trust_times: bool,
}

/// Files that have been checked, and compared with each other.
pub struct LocalImport {
    files: Vec<CheckedFile>,
    /// Of a file's copies and versions, only the longest.
    targets: Vec<(Target, SharedRows)>,
    _pipes: Vec<TempDir>,
}

impl LocalImport {
    /// Reads the files to their ends, by the rules of an import.
    pub fn check(
        mut paths: Vec<PathBuf>,
        fields: Fields,
        window: Option<Time>,
        keeps_rejects: bool,
        options: LocalOptions,
    ) -> Result<Self> {
        let is_pipe = |path: &&mut PathBuf| path.metadata().is_ok_and(|metadata| !metadata.is_file());
        let pipes = paths.iter_mut().filter(is_pipe).map(keep_copy).try_collect()?;
        ensure!(!options.trust_times, "--trust-times is gone. Say where the window ends with --until TIME");
        ensure!(window.is_some() || options.until.is_none(), "--until says where a window ends; give --window too");
        let rules = Rules { is_finished: true, keeps_rejects, ..Rules::new(fields) };
        let mut files = match window {
            Some(length) => check_in_window(paths, rules, Window::new(length), options.until)?,
            None => check(paths, &rules, &KnownFiles::default())?,
        };
        find_beginnings(&mut files)?;

        let none = KnownFiles::default();
        // Only its rows make a file without times a copy of another, so the user's word overrules that.
        let (apart, together): (Vec<_>, Vec<_>) =
            files.iter().cloned().partition(|file| options.anyway && !has_times(file));
        let groups = apart.chunks(1).chain([&together[..]]);
        let targets: Vec<_> = groups.map(|files| none.assign(files, Versions::OfAnyPath)).flatten_ok().try_collect()?;
        let equal_rows = EqualRows::of(options.same_calls, options.anyway);
        let comparison = compare_among(&targets, equal_rows == EqualRows::CountAgain)?;
        edits::ensure_none_among(&targets, &comparison, equal_rows, Some(0))?;
        if equal_rows == EqualRows::Refuse {
            refusals::ensure_no_same_calls(&none, &targets, &comparison.same_calls)?;
        }
        Ok(Self { files, targets: targets.into_iter().zip(comparison.shared).collect(), _pipes: pipes })
    }

    /// The files, in the order given.
    pub fn files(&self) -> &[CheckedFile] {
        &self.files
    }

    /// How many good rows count for nothing, because another file has them.
    pub fn repeated_rows(&self) -> u64 {
        let counted: u64 = self.targets.iter().map(|(target, shared)| target.rows() - shared.count()).sum();
        self.files.iter().map(|file| file.summary().rows).sum::<u64>() - counted
    }

    /// Reads the files again.
    pub fn for_each_call(&self, mut visit: impl FnMut(Edge, Option<tidewater_model::Fields>)) -> Result<()> {
        self.targets.iter().try_for_each(|(target, shared)| {
            target.file.read_batches(|batch| {
                let counted = batch.iter().filter(|row| !row.is_old && shared.omission(row.number).is_none());
                counted.for_each(|row| visit(row.call, row.fields));
                Ok(())
            })
        })
    }
}

/// A pipe can be read only once, so `path` becomes that of a copy, which lasts as long as its folder.
fn keep_copy(path: &mut PathBuf) -> Result<TempDir> {
    let folder = TempDir::new()?;
    let copy = folder.path().join(path.file_name().unwrap_or_default());
    let copied = File::open(&path).and_then(|mut pipe| std::io::copy(&mut pipe, &mut File::create(&copy)?));
    copied.with_context(|| format!("cannot copy {} to {}; see TMPDIR", path.display(), copy.display()))?;
    *path = copy;
    Ok(folder)
}

/// The window ends at `until`, or else at the latest row that is not in the future, unless all are, as made-up calls may be.
fn check_in_window(paths: Vec<PathBuf>, rules: Rules, window: Window, until: Option<Time>) -> Result<Vec<CheckedFile>> {
    let check = |until: Option<Time>| {
        let bounds = until.map(|until| Bounds::at(window, until));
        check(paths.clone(), &Rules { bounds, ..rules.clone() }, &KnownFiles::default())
    };
    let mut files = check(until)?;
    let mut end = until;
    let times = files.iter().filter_map(|file| file.summary().times).flat_map(|(earliest, latest)| [earliest, latest]);
    if let Some((earliest, latest)) = times.minmax().into_option().filter(|_| until.is_none()) {
        let present = Time::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_secs())?.saturating_add(CLOCK_LEAD_MAX);
        let time_max = if earliest > present { latest } else { present };
        if latest > time_max || latest - earliest >= window.length() {
            end = Some(find_end(&files, window, time_max)?);
            files = check(end)?;
        }
    }
    let end = date(end.unwrap_or_default());
    let explain =
        |time| format!("dated {}, after the window's end at {end}. If that is right, give it as --until", date(time));
    if let Some(early) = dates::describe_early(&files, explain).filter(|_| !rules.keeps_rejects) {
        bail!("{early}\nOtherwise mend the dates, or set bad rows aside with --rejects FILE");
    }
    if let old @ 1.. = files.iter().map(|file| file.summary().old_rows()).sum() {
        let rows = format!("{} rows are older than the window, which ends at {end}", HumanCount(old));
        ensure!(files.iter().any(|file| file.summary().counted_rows() > 0), "all {rows}; give an earlier --until");
        eprintln!("{rows}, and are left out.");
    }
    Ok(files)
}

/// The latest time up to `time_max` that a row has. It fails if the window would then have under half of the calls that it
/// has at its fullest, since a few wrong dates may be what has taken it there.
fn find_end(files: &[CheckedFile], window: Window, time_max: Time) -> Result<Time> {
    let (end, doubt) = dates::latest_row(files, window, time_max)?;
    match doubt {
        Some(doubt) => bail!("{doubt}, so say where it ends with --until TIME"),
        None => Ok(end),
    }
}

fn has_times(file: &CheckedFile) -> bool {
    file.summary().times != Some((0, 0))
}

/// Finds out which files begin with all of another. Only those with the same first call can.
fn find_beginnings(files: &mut [CheckedFile]) -> Result<()> {
    let by_first_call = files
        .iter_mut()
        .filter(|file| has_times(file))
        .into_group_map_by(|file| file.lines().first().map(|line| line.call));
    for alike in by_first_call.into_values().filter(|alike| !alike.iter().map(|file| file.version()).all_equal()) {
        let probes = Probes::of(&Vec::from_iter(alike.iter().map(|file| file.describe())));
        alike.into_par_iter().try_for_each(|file| file.search(&probes, &ProgressBar::hidden()))?;
    }
    Ok(())
}
