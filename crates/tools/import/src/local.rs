//! The calls that an empty cluster would take from some files, for the commands that need no cluster.

use std::fs::File;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use itertools::Itertools;
use rayon::prelude::*;
use tempfile::TempDir;
use tidewater_command::fields::Fields;
use tidewater_model::leap::{CallTimes, StreamCounts};
use tidewater_model::{Edge, Time};
use tidewater_programs::ProgramSpec;

use super::compare::{SharedRows, compare_among};
use super::file::{CheckedFile, Rules};
use super::known::{KnownFiles, Target};
use super::search::Probes;
use super::session::EqualRows;
use super::stray_times::StrayRows;
use super::{check_without_strays, refusals};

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
    /// Take rows that are dated far ahead of the other calls, or of this machine's clock
    #[arg(long)]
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
        let guarded_window = window.filter(|_| !options.trust_times);
        let call_times = guarded_window.map(CallTimes::new);
        let rules = Rules {
            fields,
            time_max: None,
            call_times,
            strays: StrayRows::default(),
            repeats_rejections: false,
            is_finished: true,
            keeps_rejects,
        };
        let mut files = check_times(paths, rules, guarded_window)?;
        find_beginnings(&mut files)?;

        let none = KnownFiles::default();
        // Only its rows make a file without times a copy of another, so the user's word overrules that.
        let (apart, together): (Vec<_>, Vec<_>) =
            files.iter().cloned().partition(|file| options.anyway && !has_times(file));
        let groups = apart.chunks(1).chain([&together[..]]);
        let targets: Vec<_> = groups.map(|files| none.assign(files)).flatten_ok().try_collect()?;
        let equal_rows = EqualRows::of(options.same_calls, options.anyway);
        let comparison = compare_among(&targets, equal_rows == EqualRows::CountAgain)?;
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
                let counted = batch.iter().filter(|row| shared.omission(row.number).is_none());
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

/// Rows that are ahead of the clock are bad, as in a cluster, unless all are, as made-up calls may be.
fn check_times(paths: Vec<PathBuf>, rules: Rules, window: Option<Time>) -> Result<Vec<CheckedFile>> {
    let check = |time_max| {
        check_without_strays(
            paths.clone(),
            &Rules { time_max, ..rules.clone() },
            &KnownFiles::default(),
            &StreamCounts::default(),
        )
    };
    let files = check(None)?;
    let Some(window) = window else { return Ok(files) };
    let lead = ProgramSpec::clock_lead_max(std::iter::empty(), window);
    let time_max = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + u64::from(lead);
    let ends = files.iter().filter_map(|file| file.summary().times).flat_map(|(earliest, latest)| [earliest, latest]);
    if ends.map(|time| u64::from(time) > time_max).all_equal() { Ok(files) } else { check(Some(time_max)) }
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
