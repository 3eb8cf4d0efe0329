//! `tidewater import`: files of calls into the graph, each row once.
//!
//! Nothing is sent until every file has been read to its end ([`file`]) and compared with the files that the cluster
//! has had ([`known`]). A file is known by its calls, whatever its name or format. Its rows are the ids of one source,
//! so a file that has grown adds only its new rows, and an import that was interrupted goes on where it stopped.
//! What is known of a file is partly in the leader's memory, and partly in the store ([`index`]).

mod dry_run;
mod extremes;
mod file;
mod index;
mod known;
mod rejects;
mod runs;
mod sample;
mod send;
mod stretches;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use rayon::prelude::*;
use tidewater_client::{Client, ImportedFiles, Status, Wanted};
use tidewater_model::{Import, KnownFile, Position, Source, Time, Window, clock_lead_max};
use tokio::task::block_in_place;

use self::file::{CheckedFile, Rules};
use self::index::{Indexer, Unusable};
use self::known::{Change, KnownFiles, Part, SOURCE_PREFIX};
use self::sample::Probes;
use crate::connection::Connection;
use crate::fields::Fields;

/// A cluster that is taking in a large graph refuses writes until its supersteps catch up.
const PATIENCE: Duration = Duration::from_secs(900);
/// How long rows are held back for a store that does not take their file's index.
const INDEX_PATIENCE: Duration = Duration::from_secs(3);
/// How long to wait for an index that another importer may be storing.
const RIVAL_PATIENCE: Duration = Duration::from_secs(60);
const RIVAL_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// CSV, JSON lines, either of them gzipped, or Parquet. Files are applied in the order given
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
    /// The log keeps a compressed copy. Rows have the same ids with and without this option.
    #[arg(long)]
    bulk: bool,
    /// Take a file that shares many rows with one imported before. Those rows then count a second time
    ///
    /// Nor does the import then wait for the object store, to read the indexes of other files or to keep its own.
    #[arg(long)]
    anyway: bool,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    fields: Fields,
}

/// Every row has been imported, but for those that this names.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct RowsLeftOut(String);

impl RowsLeftOut {
    /// It differs from that of a failure, after which the command is to be run again.
    pub const EXIT_CODE: u8 = 3;
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { files, dry_run, rejects, finished, bulk, anyway, connection, fields } = arguments;
    ensure!(files.len() <= Import::SOURCES_MAX, "give at most {} files at a time", Import::SOURCES_MAX);
    let mut rules = Rules { fields, time_max: None, is_finished: finished, keeps_rejects: rejects.is_some() };
    if dry_run {
        return block_in_place(|| dry_run::run(&files, rules));
    }
    let began = Instant::now();
    let client = connection.client()?;
    let status = client.status(Wanted::LATEST).await?.value;
    let present = status.present.map_or(SystemTime::UNIX_EPOCH.elapsed()?.as_secs(), u64::from);
    rules.time_max = status.window_s.map(|window| present + u64::from(clock_lead_max(window)));
    let client = client.with_patience(PATIENCE);

    let (mut indexer, expired) = (Indexer::default(), latest_expired(&status));
    let prepare = async {
        let (position, known) = known_files(&client, 0, expired).await?;
        let mut files = block_in_place(|| check(files, &rules, &known))?;
        rejects.iter().try_for_each(|path| rejects::ensure_writable(path, &files))?;
        let (position, parts, known) =
            register(&client, &mut indexer, &mut files, position, known, expired, anyway).await?;
        anyhow::Ok((files, position, parts, known))
    };
    let (files, position, parts, known) = prepare.await.context("nothing was imported")?;
    // Before the rows if it can be, so that another importer knows that an index which is missing may yet come.
    let hasty = client.with_patience(INDEX_PATIENCE);
    let indexed = indexer.store(&hasty, &files, &known).await;
    let sent = send::send(&client, &files, &parts, bulk).await;
    let position =
        sent.context("the import stopped part way; run it again, and each row will apply once")?.max(position);
    if let Err(error) = indexed {
        if !anyway {
            eprintln!("The rows are durable. Waiting for the store to take their index: {error:#}");
            let unfinished = "the rows are durable, but their index is not; run it again, and each row will apply once";
            indexer.store(&client, &files, &known).await.context(unfinished)?;
        } else if let Err(error) = indexer.store(&hasty, &files, &known).await {
            eprintln!(
                "Not every file's index could be stored: {error:#}. Until these files are imported again, one whose \
                 times meet theirs needs --anyway."
            );
        }
    }

    let rows: u64 = parts.iter().map(|part| part.rows.end - part.rows.start).sum();
    let seconds = began.elapsed().as_secs_f64();
    println!("Imported {} rows in {seconds:.1} s, durable up to position {position}.", HumanCount(rows));
    explain_rows_without_effect(&files, rows, &status);
    rejects.iter().try_for_each(|path| rejects::write(path, &files))?;
    let left_out = Vec::from_iter(files.iter().flat_map(|file| file.left_out(rejects.as_deref())));
    if left_out.is_empty() { Ok(()) } else { bail!(RowsLeftOut(left_out.join("\n"))) }
}

/// The latest time whose calls have all left the window, for good.
fn latest_expired(status: &Status) -> Option<Time> {
    let length = status.window_s?;
    status.stream_time.checked_sub(length)?.checked_sub(Window::new(length).step())
}

/// The files that the cluster has had, and the position that the list is as of. Calls that have `expired` cannot count
/// twice, so a file that has no others needs no index.
async fn known_files(client: &Client, min_cutoff: Position, expired: Option<Time>) -> Result<(Position, KnownFiles)> {
    let (position, sources) = client.sources_as_of(Some(Source::new(SOURCE_PREFIX)?), min_cutoff).await?;
    let mut known = KnownFiles::of(sources);
    expired.into_iter().for_each(|time| known.forget_indexes_until(time));
    Ok((position, known))
}

/// Reads the files side by side. If several are new, each is read once more, to look for the rows of the others.
fn check(paths: Vec<PathBuf>, rules: &Rules, known: &KnownFiles) -> Result<Vec<CheckedFile>> {
    let bytes = paths.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum();
    let progress = progress_bar(bytes, "Checking  {wide_bar} {bytes} of {total_bytes}, {eta} left")?;
    let probes = Probes::of(known.files());
    let checks: Vec<_> =
        paths.into_par_iter().map(|path| CheckedFile::check(path, rules, &probes, &progress)).collect();
    // Collected in two steps, so that the error is that of the first bad file and not of the quickest.
    let mut files = checks.into_iter().collect::<Result<Vec<_>>>()?;
    if files.iter().filter(|file| known.lacks(file)).count() > 1 {
        progress.reset();
        search_again(&mut files, known, &progress)?;
    }
    Ok(files)
}

fn search_again(files: &mut [CheckedFile], known: &KnownFiles, progress: &ProgressBar) -> Result<()> {
    let own = Vec::from_iter(files.iter().map(CheckedFile::describe));
    let probes = Probes::of(known.files().chain(&own));
    files.par_iter_mut().filter(|file| known.lacks(file)).try_for_each(|file| file.search(&probes, progress))
}

/// Has the cluster remember the files, and returns the rows of each that it lacks, and all that it then knows.
/// If another importer gets in between, its files are compared with these too.
async fn register(
    client: &Client,
    indexer: &mut Indexer,
    files: &mut [CheckedFile],
    mut position: Position,
    mut known: KnownFiles,
    expired: Option<Time>,
    may_overlap: bool,
) -> Result<(Position, Vec<Part>, KnownFiles)> {
    let mut waiting_since = None;
    let begin_wait = || {
        eprintln!("Waiting for another import, which has not finished, to store its file's index.");
        Instant::now()
    };
    'planning: loop {
        let (parts, changes) = known.plan(files, may_overlap)?;
        if !may_overlap && let Err(error) = compare_with_indexes(client, files, &known, &changes).await {
            let Some(&Unusable { is_due, .. }) = error.downcast_ref() else { return Err(error) };
            // A known file that is given again may be the very one whose index is wanted.
            if indexer.store(client, files, &known).await? {
                continue;
            }
            let earlier = known;
            (position, known) = known_files(client, position, expired).await?;
            if !known.has_same_versions(&earlier) {
                block_in_place(|| search_again(files, &known, &ProgressBar::hidden()))?;
            } else if is_due && waiting_since.get_or_insert_with(begin_wait).elapsed() < RIVAL_PATIENCE {
                tokio::time::sleep(RIVAL_PAUSE).await;
            } else {
                return Err(error);
            }
            continue;
        }
        for changes in changes.chunks(KnownFile::PER_RECORD_MAX) {
            let record = ImportedFiles { based_on: position, files: changes.iter().cloned().collect() };
            known.update(changes);
            let expected = known;
            (position, known) = known_files(client, client.note_files(&record).await?, expired).await?;
            if !known.has_same_versions(&expected) {
                // Comparing samples would be quicker, but those of a large file and a small one seldom meet.
                if known.changed_since(&expected).next().is_some() {
                    block_in_place(|| search_again(files, &known, &ProgressBar::hidden()))?;
                }
                continue 'planning;
            }
        }
        return Ok((position, parts, known));
    }
}

/// Refuses what the leader's memory alone would have let in.
async fn compare_with_indexes(
    client: &Client,
    files: &mut [CheckedFile],
    known: &KnownFiles,
    changes: &[Change],
) -> Result<()> {
    let samples = index::recall_samples(client, files, known).await?;
    if !samples.is_empty() {
        let mut known = known.clone();
        known.recall(samples);
        block_in_place(|| search_again(files, &known, &ProgressBar::hidden()))?;
        known.plan(files, false)?;
    }
    index::ensure_none_shared(client, files, known, changes).await
}

fn explain_rows_without_effect(files: &[CheckedFile], rows_sent: u64, status: &Status) {
    let summaries = || files.iter().map(CheckedFile::summary);
    let known = summaries().map(|summary| summary.rows).sum::<u64>() - rows_sent;
    if known > 0 {
        println!("{} rows had been imported before.", HumanCount(known));
    }
    let self_calls: u64 = summaries().map(|summary| summary.self_calls).sum();
    if self_calls > 0 {
        println!("{} rows are calls from a number to itself, which have no effect.", HumanCount(self_calls));
    }
    let times = || summaries().filter_map(|summary| summary.times);
    let latest = times().map(|(_, latest)| latest).fold(status.stream_time, u32::max);
    if let Some(window) = status.window_s
        && times().any(|(earliest, _)| latest - earliest >= window)
    {
        let window = humantime::format_duration(Duration::from_secs(window.into()));
        println!("Some calls are older than the cluster's window of {window}, and are not in the graph.");
    }
}

pub(super) fn progress_bar(length: u64, template: &str) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template(template)?;
    Ok(ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear))
}
