//! What becomes of rows that are dated outside the window.
//!
//! A file is known by its good rows, and must stay the same file as the window moves. So a row that is too old is a good
//! row, which is sent as no call. One that is dated after the window's end is a bad row, and stays one.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Context, Result, bail};
use indicatif::HumanCount;
use tidewater_model::{Bounds, CallTimes, OutOfBounds, TELLING_CALLS_MIN, Tail, Time, Window, date};
use tidewater_records::TimeFormat;

use super::file::{CheckedFile, EarlyRows};
use super::known::KnownFiles;
use super::search::{Findings, Probes};

/// Reads a time on the command line.
pub fn parse_time(text: &str) -> Result<Time, &'static str> {
    let expected = "give a time with its offset, such as 2026-03-01T00:00:00Z, or Unix seconds";
    TimeFormat::default().parse(text.as_bytes()).map_err(|_| expected)
}

/// The file without the rows that an earlier import of any file rejected for their dates. Those may have been corrected and
/// imported since, and would then count twice. No option takes them, since a job would give it unawares, but a file that has
/// nothing else does.
pub fn without_once_early(file: CheckedFile, probes: &Probes) -> Result<CheckedFile> {
    let Findings { versions, once_early, .. } = file.findings();
    let known_rows = versions.keys().next_back().map_or(0, |version| version.rows);
    let unknown = BTreeSet::from_iter(once_early.range(known_rows..).map(|(_, &call)| call));
    if unknown.is_empty() || once_early.len() as u64 == file.summary().rows {
        return Ok(file);
    }
    file.check_again(|rules| rules.once_early = unknown, probes)
}

/// What to say of all the rows that are dated after the window's end, if there are any. `explain` is given the latest of
/// their times, so that its advice suits them all.
pub fn describe_early(files: &[CheckedFile], explain: impl Fn(Time) -> String) -> Option<String> {
    let early = || files.iter().filter_map(|file| Some((file, file.summary().early?)));
    let rows = early().map(|(_, early)| early.rows).sum();
    let (file, EarlyRows { latest, place, .. }) = early().max_by_key(|(_, early)| early.latest)?;
    let others =
        if rows > 1 { format!(", the latest of {} that are too far ahead,", HumanCount(rows)) } else { "".into() };
    Some(format!("{}: {place}: this row{others} is {}", file.path().display(), explain(latest)))
}

/// Fails if the files have old rows that the cluster has not had, and no other calls, or only a few strays.
pub fn ensure_not_all_old(files: &[CheckedFile], known: &KnownFiles, bounds: Bounds) -> Result<()> {
    ensure_more_than_strays(files, bounds)?;
    let unsent = files.iter().filter(|file| !known.has_applied(file)).filter_map(|file| file.summary().old);
    if files.iter().all(|file| file.summary().counted_rows() == 0)
        && let Some((rows, latest)) = unsent.reduce(|one, other| (one.0 + other.0, one.1.max(other.1)))
    {
        let all_old = format!("all {} calls are older than the window", HumanCount(rows));
        // Whoever follows the advice cannot move the window back, so it must not rest on a few stray rows.
        match latest_row(files, bounds.window, latest)?.1 {
            None => bail!("{all_old}. The latest is {}", bounds.explain(OutOfBounds::Old, latest)),
            Some(doubt) => bail!(
                "{all_old}. If it were moved to them, {doubt}. The last row of that fuller window is {}",
                bounds.explain(OutOfBounds::Old, doubt.fullest.1)
            ),
        }
    }
    Ok(())
}

/// Strays that came alone would keep the window from going back to the others. A file that has grown is not doubted, since
/// its old rows came in their time.
fn ensure_more_than_strays(files: &[CheckedFile], bounds: Bounds) -> Result<()> {
    let sum = |count: fn(&CheckedFile) -> u64| files.iter().map(count).sum::<u64>();
    let (kept, old) = (sum(|file| file.summary().counted_rows()), sum(|file| file.summary().old_rows()));
    if kept == 0 || 10 * kept > old || files.iter().any(|file| !file.findings().versions.is_empty()) {
        return Ok(());
    }
    let times = call_times(files, bounds.window, bounds.time_max())?;
    let after_gap = |tail: &Tail| tail.follows_a_gap && tail.calls <= kept;
    let stray = times.tails(None, 0).filter(after_gap).last().or_else(|| times.thin_tail(None, 0));
    let is_left_out =
        |tail: &Tail| tail.calls >= kept && bounds.until.saturating_sub(tail.from) >= bounds.window.length();
    let Some(Tail { from, first, .. }) = stray.filter(is_left_out) else { return Ok(()) };
    bail!(
        "{} calls are older than the window, and only {} are not, whose dates may be wrong. If they are right, import those \
         as a file of their own. Otherwise leave them out with `--before {}`. The latest of the others is {}",
        HumanCount(old),
        HumanCount(kept),
        date(first),
        bounds.explain(OutOfBounds::Old, from)
    )
}

/// A window that ended at the latest row would have under half of the calls that it has at its fullest.
pub struct DoubtfulEnd {
    /// How many calls it would have, and where it would end.
    latest: (u64, Time),
    fullest: (u64, Time),
}

impl fmt::Display for DoubtfulEnd {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [(rows, end), (most, fullest)] =
            [self.latest, self.fullest].map(|(rows, end)| (HumanCount(rows), date(end)));
        write!(
            formatter,
            "the window would end at the latest row, {end}, and have only about {rows} calls, where the one that ends at \
             {fullest} has {most}. Some dates may be wrong"
        )
    }
}

/// The times of the rows up to `time_max`.
fn call_times(files: &[CheckedFile], window: Window, time_max: Time) -> Result<CallTimes> {
    let mut times = CallTimes::new(window);
    for file in files {
        file.read_batches(|batch| {
            batch.iter().map(|row| row.call.time).filter(|&time| time <= time_max).for_each(|time| times.add(time));
            Ok(())
        })?;
    }
    Ok(times)
}

/// Where a replay that was given no end must stop, if a few of these rows are dated long after all the others and the
/// cluster's `edges`. They would end all of its calls, or most.
pub fn end_before_strays(files: &[CheckedFile], bounds: Bounds, edges: u64) -> Result<Option<Time>> {
    let (window, spans) = (bounds.window.length(), || files.iter().filter_map(|file| file.summary().times));
    let reached = spans().map(|(earliest, _)| earliest).min().unwrap_or(0).max(bounds.stream_time);
    let harmless = if edges >= TELLING_CALLS_MIN { window / 2 } else { window };
    if !(bounds.take_old_calls && bounds.is_now && spans().any(|(_, latest)| latest.saturating_sub(reached) > harmless))
    {
        return Ok(None);
    }
    let (times, stream_time) = (call_times(files, bounds.window, Time::MAX)?, Some(reached));
    let is_stray = |&Tail { first, follows_a_gap, calls, others, .. }: &Tail| {
        // A history may have gaps, so only one that leads to the present is doubted without many calls against it.
        let is_live = bounds.until.saturating_sub(first) < window;
        follows_a_gap && calls < others && (is_live || others + edges >= TELLING_CALLS_MIN.max(10 * calls))
    };
    let thin = times.thin_tail(Some(bounds.stream_time), edges);
    Ok(times.tails(stream_time, edges).find(is_stray).into_iter().chain(thin).map(|tail| tail.from).min())
}

/// What to say of a row at this time, which is after that `end` of a replay.
pub fn explain_stray(time: Time, end: Time) -> String {
    format!(
        "dated {}, and would end every call of the replay that reaches {}, or most. If that date is right, import the other rows \
         first, and then such rows as a file of their own",
        date(time),
        date(end)
    )
}

/// The latest time up to `time_max` that a row has, and whether a few wrong dates may be what has taken it there.
pub fn latest_row(files: &[CheckedFile], window: Window, time_max: Time) -> Result<(Time, Option<DoubtfulEnd>)> {
    let windows = call_times(files, window, time_max)?.windows();
    let (&latest, &fullest) = windows.last().zip(windows.iter().max()).context("no row has a time")?;
    let is_doubtful = fullest.0 >= TELLING_CALLS_MIN && 2 * latest.0 < fullest.0;
    Ok((latest.1, is_doubtful.then_some(DoubtfulEnd { latest, fullest })))
}

/// Whether the file has only old calls, and the cluster has had no part of it. It is then not to become known, or a second
/// import of it would pass for a repeat.
pub fn brings_only_old_calls(file: &CheckedFile) -> bool {
    let summary = file.summary();
    summary.old.is_some() && summary.counted_rows() == 0 && file.findings().versions.is_empty()
}
