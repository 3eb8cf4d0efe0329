//! `tidewater import`: files of calls into the graph, each row once.
//!
//! Nothing is sent until every file has been read to its end (`file`) and its new rows have been compared with those
//! that the cluster has had (`compare`). A file is known by its calls, whatever its name or format (`known`). Its
//! rows are the ids of one source, so a file that has grown adds only its new rows, and an import that was interrupted
//! goes on where it stopped. `step` has the order of the steps, and `session` takes them.
//!
//! Whatever could drop or double a call is refused first: equal rows and ids (`refusals`), corrected files (`edits`), and
//! rows that another file has under other options (`misread`). A whole file can be taken out (`undo`) or replaced (`replace`).

// Its `println` and `eprintln` take the place of the standard ones.
#[macro_use]
extern crate tidewater_command;

mod claims;
mod compare;
mod contested;
mod dates;
mod dry_run;
mod earlier;
mod edits;
mod file;
mod index;
mod known;
mod local;
mod lost_contents;
mod misread;
mod reading;
mod refusals;
mod rejects;
mod released;
mod replace;
mod rolling;
mod row;
mod search;
mod send;
mod session;
mod shifted;
mod sorter;
mod step;
#[cfg(test)]
mod tests;
mod turns;
pub mod undo;
mod unseen;

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use tidewater_client::{Client, Status, Wanted};
use tidewater_command::connection::Connection;
use tidewater_command::inputs::{files_in, skipped_lines_note, time_warning};
use tidewater_model::{Bounds, Import, OutOfBounds, Position, Superstep, Time, date};
use tokio::task::block_in_place;

use self::claims::Counts;
use self::file::{CheckedFile, Rules, for_each};
use self::known::KnownFiles;
pub use self::local::{LocalImport, LocalOptions};
use self::reading::GivenReading;
use self::replace::{Attempt, Replacement};
use self::search::Probes;
use self::session::{EqualRows, Options, Report, Session};

/// A cluster that is taking in a large graph refuses writes until its supersteps catch up.
const PATIENCE: Duration = Duration::from_secs(900);
/// The full run of the largest import takes far less.
const RESULTS_PATIENCE: Duration = Duration::from_secs(6 * 3600);
/// A first import of this many rows goes in bulk. Batches go one at a time, since only an acknowledgement orders them.
const BULK_ROWS_MIN: u64 = 250_000;

/// What `tidewater import` is given.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// CSV, JSON lines, compressed or not, Parquet, or folders of them. Files are applied in the order given
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Show how the first rows would be read, check the rest, and send nothing. It needs no cluster
    #[arg(long)]
    dry_run: bool,
    /// Set bad rows aside in this new file, and import the others. The exit code is then 3 if there were any
    #[arg(long, value_name = "FILE")]
    rejects: Option<PathBuf>,
    /// The files are not being written, so take a last line even if it has no line end
    #[arg(long)]
    finished: bool,
    /// Put the rows in the cluster's object store, from which the workers read them side by side
    ///
    /// A large first import does so anyway. Rows have the same ids with and without this option.
    #[arg(long)]
    bulk: bool,
    /// End only once results show every row, and not as soon as the rows are durable
    #[arg(long)]
    wait: bool,
    /// Rows that another file has too are the same calls. Leave them out, and import the rest
    #[arg(long, conflicts_with = "anyway")]
    same_calls: bool,
    /// Rows that another file has too are different calls. Count them again
    ///
    /// The options of other files are then not compared either. An edited file is refused all the same.
    #[arg(long)]
    anyway: bool,
    /// No feed or other writer sends these calls, though it may send others of the same times
    ///
    /// Otherwise each file holds the span from its first call to its last. It is refused if a stream has had a call in
    /// that span, and later writes into it must say whether they are to count.
    #[arg(long)]
    not_streamed: bool,
    /// Take only the rows that are dated before this time, such as 2026-03-01T00:00:00Z, from which on a feed sends the calls
    #[arg(long, value_name = "TIME", value_parser = dates::parse_time)]
    before: Option<Time>,
    /// Put the files in place of the imported one of this name, path or source, in one step. It needs an admin's token
    #[arg(long, value_name = "NAME", conflicts_with = "reindex")]
    replaces: Vec<PathBuf>,
    /// Replace it though another file or a stream has left calls out because it had them
    #[arg(long, requires = "replaces")]
    accept_loss: bool,
    /// Make the index of these files again, if they were imported before and the store has lost or damaged it
    #[arg(long)]
    reindex: bool,
    #[arg(long, hide = true)]
    corrected_numbers: bool,
    #[arg(long, hide = true)]
    trust_times: bool,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    given: GivenReading,
}

/// Every row has been taken, but for those that this names.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct RowsLeftOut(pub String);

impl RowsLeftOut {
    /// It differs from that of a failure, after which the command is to be run again.
    pub const EXIT_CODE: u8 = 3;
}

/// Imports the files, and reports what became of their rows.
pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { files, rejects, same_calls, anyway, not_streamed, reindex, before, .. } = arguments;
    ensure!(
        !arguments.corrected_numbers,
        "--corrected-numbers is gone, since it left out calls whose ids had been counted anew. Give --same-calls for \
         records that come again unchanged, and --rejects FILE to set aside those that come with other numbers or times"
    );
    ensure!(
        !arguments.trust_times,
        "--trust-times is gone, since no row can move the window any more. An admin says where that ends, with \
         `tidewater advance DATE`"
    );
    let GivenReading { fields, reading } = arguments.given;
    let reads_fields = !fields.of_call.is_empty();
    let files = files_in(&files)?;
    ensure!(files.len() <= Import::SOURCES_MAX, "give at most {} files at a time", Import::SOURCES_MAX);
    let keeps_rejects = rejects.is_some();
    let mut rules = Rules { reading, before, is_finished: arguments.finished, keeps_rejects, ..Rules::new(fields) };
    if arguments.dry_run {
        return block_in_place(|| dry_run::run(&files, rules));
    }
    let began = Instant::now();
    let client = arguments.connection.client()?;
    if !rules.fields.region.is_given()
        && let Some(region) = client.region().await?
    {
        rules.fields.region = rules.fields.region.or(Some(region.parse()?));
        rules.reading.default_region(region);
    }
    let status = client.status(Wanted::LATEST).await?.value;
    ensure!(
        !reads_fields || status.window_s.is_some(),
        "this cluster has no --window, so it cannot keep the fields of calls. Nothing was imported"
    );
    rules.bounds = client.bounds().await?;
    if status.window_s.is_none() {
        let now = Time::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_secs())?;
        rules.plausible_until = now.saturating_add(known::ZONES_APART_MAX);
    }
    let client = client.with_patience(PATIENCE);

    let equal_rows = EqualRows::of(same_calls, anyway);
    let prepare = async {
        let mut known = KnownFiles::read(&client, 0).await?;
        let mut files = block_in_place(|| check(files, &rules, &known))?;
        let (attempt, accepts_loss) = (Attempt::new(equal_rows, not_streamed), arguments.accept_loss);
        let replaced = Replacement::plan(&client, &arguments.replaces, accepts_loss, attempt, &files, &known).await?;
        if let Some(replaced) = &replaced {
            known = replaced.leave_out_of(known);
            let probes = Probes::of(known.files());
            files = block_in_place(|| for_each(files, |file| file.check_again(|_| (), &probes)))?;
        }
        let probes = Probes::of(known.files());
        let mut early = describe_early(&files, rules.bounds);
        let remaining = match rules.bounds {
            Some(bounds) if replaced.is_some() => {
                Some(Replacement::time_without(&client, &known, bounds, status.edges).await?)
            }
            bounds => bounds.zip(Some(status.edges)),
        };
        if let Some((bounds, edges)) = remaining
            && let Some(end) = block_in_place(|| dates::end_before_strays(&files, bounds, edges))?
        {
            let end_replay = |rules: &mut Rules| rules.bounds = Some(Bounds { until: end, lead: 0, ..bounds });
            files = block_in_place(|| for_each(files, |file| file.check_again(end_replay, &probes)))?;
            early = dates::describe_early(&files, |latest| dates::explain_stray(latest, end));
        }
        if let Some(early) = &early {
            ensure!(keeps_rejects, "{early}\nOtherwise mend the dates, or set bad rows aside with --rejects FILE");
        }
        files = block_in_place(|| for_each(files, |file| dates::without_once_early(file, &probes)))?;
        block_in_place(|| earlier::recognise(&client, &mut files, &known, equal_rows, reindex))?;
        rules.bounds.iter().try_for_each(|&bounds| dates::ensure_not_all_old(&files, &known, bounds))?;
        let is_all_cut_off = files.iter().all(|file| file.summary().rows == 0)
            && files.iter().any(|file| file.summary().rows_cut_off > 0);
        ensure!(!is_all_cut_off, "no row is dated before the time of --before");
        replaced.iter().try_for_each(|_| Replacement::ensure_calls_in(&files))?;
        rejects.iter().try_for_each(|path| rejects::ensure_writable(path, &files))?;
        let mut lost = lost_contents::find_in_released(&client, &known, &files).await?;
        if replaced.is_none() {
            lost.extend(lost_contents::find_undone(&client, &known, &files).await?);
        }
        anyhow::Ok((known, files, replaced, early, lost))
    };
    let (known, mut files, replaced, early, lost) = prepare.await.context(session::NOTHING_IMPORTED)?;
    for file in &files {
        let convention = file.summary().convention.map(|convention| convention.describe().into());
        for note in skipped_lines_note(file.summary().lines_skipped).into_iter().chain(convention) {
            println!("{}: {note}", file.path().display());
        }
    }
    let rows: u64 = files.iter().map(|file| file.summary().rows).sum();
    let bulk = arguments.bulk || (status.edges == 0 && rows >= BULK_ROWS_MIN);
    let too_old = rules.bounds.filter(|it| !it.take_old_calls).and_then(|it| it.window.latest_expired(it.until));
    let options = Options { equal_rows, rejects: rejects.clone(), too_old, not_streamed, bulk, reindex };
    // The old files may be what had moved it.
    let status = Status { stream_time: if replaced.is_some() { 0 } else { status.stream_time }, ..status };
    let wanted = files.iter().filter(|file| !dates::brings_only_old_calls(file)).cloned().collect();
    let unseen = unseen::warning(&client, &status, &files).await.context(session::NOTHING_IMPORTED)?;
    let Report { counts, position, rechecked, contents_left_out } =
        Session::new(client.clone(), options, known, wanted).replacing(replaced).run().await?;
    client.await_saved_import_of(rows).await.context("no checkpoint holds the rows yet; run this again")?;
    for file in &mut files {
        rechecked.get(file.path()).into_iter().for_each(|again| file.clone_from(again));
    }

    let seconds = began.elapsed().as_secs_f64();
    let (forgotten, why) = (client.forgotten_calls(), "they are dated before one of their numbers was forgotten");
    let imported = HumanCount(counts.sent.saturating_sub(forgotten));
    println!("Imported {imported} rows in {seconds:.1} s, durable up to position {position}.");
    if forgotten > 0 {
        println!("{} rows were left out, because {why}.", HumanCount(forgotten));
    }
    explain_rows_without_effect(&files, counts, &status, &rules);
    unseen.iter().filter(|_| counts.sent > 0).for_each(|warning| eprintln!("{warning}"));
    rejects.iter().try_for_each(|path| rejects::write(path, &files))?;
    if arguments.wait {
        let superstep =
            await_results(&client, position).await.context("the rows are durable, and no result shows them yet")?;
        println!("Results show them from superstep {superstep} on, after {:.1} s.", began.elapsed().as_secs_f64());
    }
    let left_out = files.iter().flat_map(|file| file.left_out(rejects.as_deref()));
    let left_out = Vec::from_iter(left_out.chain(early).chain(lost).chain(contents_left_out));
    if left_out.is_empty() { Ok(()) } else { bail!(RowsLeftOut(left_out.join("\n"))) }
}

/// A superstep that shows the log up to `position`, and any rows of these files that an earlier run has sent.
async fn await_results(client: &Client, position: Position) -> Result<Superstep> {
    let position = position.max(KnownFiles::read(client, position).await?.position);
    Ok(client.with_patience(RESULTS_PATIENCE).status(Wanted::including(position)).await?.superstep)
}

fn describe_early(files: &[CheckedFile], bounds: Option<Bounds>) -> Option<String> {
    bounds.and_then(|bounds| dates::describe_early(files, |latest| bounds.explain(OutOfBounds::After, latest)))
}

/// Reads the files side by side.
fn check(paths: Vec<PathBuf>, rules: &Rules, known: &KnownFiles) -> Result<Vec<CheckedFile>> {
    let bytes = paths.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum();
    let progress = progress_bar(bytes, "Checking  {wide_bar} {bytes} of {total_bytes}, {eta} left")?;
    let probes = Probes::of(known.files());
    for_each(paths, |path| CheckedFile::check(path, rules, &probes, &progress))
}

fn explain_rows_without_effect(files: &[CheckedFile], counts: Counts, status: &Status, rules: &Rules) {
    let reads_fields = !rules.fields.of_call.is_empty();
    let summaries = || files.iter().map(CheckedFile::summary);
    let old: u64 = summaries().map(|summary| summary.old_rows()).sum();
    let rows = summaries().map(|summary| summary.rows).sum::<u64>() - old;
    let cut_off = summaries().map(|summary| summary.rows_cut_off).sum();
    let [end, before] = [rules.bounds.map(|bounds| bounds.until), rules.before].map(|it| date(it.unwrap_or(0)));
    for (count, why) in [
        (rows.saturating_sub(counts.sent + counts.same_ids + counts.same_calls), "had been imported before"),
        (counts.same_ids, "were left out, because a record with the same id had been imported"),
        (counts.same_calls, "were left out, because another file has the same calls"),
        (old, &format!("were left out, because they are older than the window, which ends at {end}")),
        (cut_off, &format!("were left out, because they are not dated before {before}")),
    ] {
        if count > 0 {
            println!("{} rows {why}.", HumanCount(count));
        }
    }
    if reads_fields && counts.sent < rows {
        println!("A call keeps the fields that it was first imported with, so none were added for those rows.");
    }
    if reads_fields && counts.sent > 0 && summaries().all(|summary| summary.rows_with_fields == 0) {
        eprintln!("Warning: no row has any of the fields that were named. Check their names with --dry-run.");
    }
    let self_calls: u64 = summaries().map(|summary| summary.self_calls).sum();
    if self_calls > 0 {
        println!("{} rows are calls from a number to itself, which have no effect.", HumanCount(self_calls));
    }
    let times = || summaries().filter_map(|summary| summary.times);
    if let Some(warning) = times().find_map(|(earliest, _)| time_warning(earliest)) {
        eprintln!("{warning}");
    }
    for file in files.iter().filter(|file| file.span_end().is_some()) {
        let (rows, latest) = (HumanCount(file.summary().future_rows), date(file.summary().times.unwrap_or_default().1));
        let path = file.path().display();
        eprintln!(
            "Warning: {rows} rows of {path} are dated in the future, up to {latest}. They count, but its span ends before them."
        );
    }
    let latest = times().map(|(_, latest)| latest).fold(status.stream_time, u32::max);
    if let Some(window) = status.window_s.filter(|_| old == 0)
        && times().any(|(earliest, _)| latest - earliest >= window)
    {
        let window = humantime::format_duration(Duration::from_secs(window.into()));
        println!("Some calls are older than the cluster's window of {window}, and are not in the graph.");
    }
}

/// A bar on the terminal, which is cleared when it ends.
pub fn progress_bar(length: u64, template: &str) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template(template)?;
    Ok(ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear))
}
