//! Finds the few rows whose dates are so far ahead of the others that they would end much of a windowed graph.
//!
//! An import's rows move stream time at once. But its files are read whole first, so it can refuse such rows, which is
//! plainer than having them wait.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use indicatif::HumanCount;
use rayon::prelude::*;
use tidewater_model::Time;
use tidewater_model::leap::{CallTimes, Strays, StreamCounts};

use super::check;
use super::file::{CheckedFile, Rules};
use super::known::KnownFiles;
use super::search::Probes;

/// Which rows of a file are stray.
#[derive(Clone, Copy, Debug, Default)]
pub struct StrayRows {
    /// Those that are dated after this.
    after: Option<Time>,
    /// How many good rows an earlier import found, and the latest of their times. It rejected any later one among them.
    imported: Option<(u64, Time)>,
}

impl StrayRows {
    /// Whether a row is, if so many good ones come before it.
    #[inline]
    pub fn has(self, good_rows: u64, time: Time) -> bool {
        match self.imported {
            Some((rows, latest)) if good_rows < rows => time > latest,
            _ => self.after.is_some_and(|after| time > after),
        }
    }
}

/// Reads the files, and reads those that have stray times again with these rows as bad ones.
pub fn check_without_strays(
    paths: Vec<PathBuf>,
    rules: &Rules,
    known: &KnownFiles,
    cluster: &StreamCounts,
) -> Result<Vec<CheckedFile>> {
    let probes = Probes::of(known.files());
    let mut files = check(paths, rules, known)?;
    if rules.repeats_rejections {
        files = for_each(files, |file| as_imported_before(file, known, &probes))?;
    }
    if let Some(Strays { after, rows, ended_calls }) =
        times_of(files.iter()).filter(|_| !cluster.is_live).and_then(|times| times.strays(cluster))
    {
        eprintln!(
            "The rows that are dated after {} ({} in all) are far ahead of the other calls, and would take about {} of \
             those out of the window. If their dates are right, give --trust-times.",
            date(after),
            HumanCount(rows),
            HumanCount(ended_calls)
        );
        files = for_each(files, |file| match file.summary().times {
            Some((_, latest)) if latest > after => {
                file.without(StrayRows { after: Some(after), ..file.strays() }, &probes)
            }
            _ => Ok(file),
        })?;
    }
    if let Some(rows) = times_of(files.iter().filter(|file| known.lacks(file))).and_then(|it| it.voided_by(cluster)) {
        bail!(
            "{} rows have already left the window, and would count for nothing: stream time is {}, on the word of only {} \
             calls. If a trial call or a wrong date took it there, start a new cluster. If it is right, give --trust-times",
            HumanCount(rows),
            date(cluster.time),
            HumanCount(cluster.counted)
        );
    }
    Ok(files)
}

/// The file without the rows that an earlier import of it rejected for their dates. A file is known by its good rows, so
/// it would otherwise become another one as time goes on.
fn as_imported_before(file: CheckedFile, known: &KnownFiles, probes: &Probes) -> Result<CheckedFile> {
    for (index, version) in known.files().filter_map(|other| other.index.zip(other.versions.last())) {
        let begins_with_it = |file: &CheckedFile| file.findings().versions.contains(version);
        let has_later_rows = file.index().is_some_and(|own| own.latest > index.latest);
        if has_later_rows && file.findings().rows.contains_key(&index.line) && !begins_with_it(&file) {
            let narrower =
                file.without(StrayRows { after: None, imported: Some((version.rows, index.latest)) }, probes)?;
            if begins_with_it(&narrower) {
                eprintln!(
                    "{}: the rows that its earlier import rejected for their dates are rejected again. If those are right, \
                     give --trust-times --same-calls.",
                    file.path().display()
                );
                return Ok(narrower);
            }
        }
    }
    Ok(file)
}

/// Works side by side. The error is that of the first bad file, and not of the quickest.
pub(super) fn for_each<T: Send>(
    files: Vec<T>,
    read: impl Fn(T) -> Result<CheckedFile> + Sync + Send,
) -> Result<Vec<CheckedFile>> {
    Vec::from_par_iter(files.into_par_iter().map(read)).into_iter().collect()
}

fn times_of<'a>(files: impl Iterator<Item = &'a CheckedFile>) -> Option<CallTimes> {
    files.filter_map(CheckedFile::call_times).cloned().reduce(CallTimes::merge)
}

pub(super) fn date(time: Time) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339(SystemTime::UNIX_EPOCH + Duration::from_secs(time.into()))
}
