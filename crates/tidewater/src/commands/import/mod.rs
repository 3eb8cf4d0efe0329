//! `tidewater import`: files of calls into the graph, each row once.
//!
//! Every file is read twice. The first pass checks every row, so that a bad line stops the import before anything is
//! applied, and takes a fingerprint of the rows. The second sends them in order under ids made from that fingerprint,
//! so that importing the same rows again, from any file name or format, changes nothing, and a file that has
//! grown adds only its new rows.

mod csv;
mod file;
mod parquet;
#[cfg(test)]
mod tests;
mod versions;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use rayon::prelude::*;
use tidewater_client::{Client, Wanted};
use tidewater_model::clock_lead_max;
use tidewater_model::{Batch, BulkChunk, Change, Position};
use tokio::sync::mpsc;
use tokio::task::{block_in_place, spawn_blocking};

pub(crate) use self::file::read_calls;
use self::file::{Block, CheckedFile, Rules, family_of};
use self::versions::{Family, Version};
use crate::connection::Connection;

/// A cluster that is taking in a large graph refuses writes until its supersteps catch up.
const PATIENCE: Duration = Duration::from_secs(900);
const UPLOADS_AT_ONCE: usize = 6;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// CSV, gzipped CSV or Parquet with the columns src, dst, weight and time. Files are applied in the order given
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Count each row as one call, whatever its weight says
    #[arg(long)]
    ignore_weights: bool,
    /// Put the rows in the cluster's object store, and only their names in the log
    ///
    /// The store then holds the only copy of acknowledged data, so it must keep three synced copies of everything, and
    /// nothing under imports/ may be deleted. Rows have the same ids with and without this option.
    #[arg(long)]
    bulk: bool,
    /// Take a file that begins like one imported before and then differs. Rows that they share may count twice
    #[arg(long)]
    anyway: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Arguments { files, ignore_weights, bulk, anyway, connection }: Arguments) -> Result<()> {
    let began = Instant::now();
    let client = connection.client()?;
    let status = client.status(Wanted::LATEST).await?.value;
    let own_time = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let time_max =
        status.window_s.map(|window| status.present.map_or(own_time, u64::from) + u64::from(clock_lead_max(window)));
    let rules = Rules { ignore_weights, time_max, bulk, may_differ: anyway };
    let client = client.with_patience(PATIENCE);
    let files = check(&client, files, rules).await.context("nothing was imported")?;

    if bulk {
        eprintln!(
            "A bulk import is only as safe as the cluster's object store, which should keep three synced copies."
        );
    }
    let rows = files.iter().map(|file| file.rows).sum();
    let progress = progress_bar(rows, "Importing {wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
    let blocks = blocks(files);
    let sent = if bulk {
        send_chunks(&client, blocks, &progress).await
    } else {
        send_batches(&client, blocks, &progress).await
    };
    drop(progress);
    let position = sent.context("the import stopped part way; run it again, and each row will apply once")?;
    let seconds = began.elapsed().as_secs_f64();
    println!("Imported {} rows in {seconds:.1} s, durable up to position {position}.", HumanCount(rows));
    Ok(())
}

/// Files are checked side by side, but the versions of one file in turn, since each must know of those before.
async fn check(client: &Client, files: Vec<PathBuf>, rules: Rules) -> Result<Vec<CheckedFile>> {
    let bytes = files.iter().filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum();
    let mut families = BTreeMap::<Family, Vec<_>>::new();
    for (number, path) in files.into_iter().enumerate() {
        if let Some(family) = block_in_place(|| family_of(&path, rules))? {
            families.entry(family).or_default().push((number, path));
        }
    }
    let mut work = Vec::new();
    for (family, files) in families {
        let sources = client.sources(Some(family.prefix()?), 0).await?;
        work.push((family, files, Vec::from_iter(sources.iter().filter_map(|known| Version::of(&known.source)))));
    }
    let progress = &progress_bar(bytes, "Checking  {wide_bar} {bytes} of {total_bytes}, {eta} left")?;
    let checks = work.into_par_iter().flat_map_iter(|(family, files, mut imported)| {
        files
            .into_iter()
            .map(move |(number, path)| Ok((number, CheckedFile::check(path, rules, family, &mut imported, progress)?)))
    });
    Ok(block_in_place(|| checks.collect::<Result<BTreeMap<_, _>>>())?.into_values().collect())
}

pub(super) fn progress_bar(length: u64, template: &str) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template(template)?;
    Ok(ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear))
}

/// The files' rows in order, read a little ahead on another thread.
fn blocks(files: Vec<CheckedFile>) -> impl Stream<Item = Result<Block>> {
    let (sender, mut receiver) = mpsc::channel(2);
    spawn_blocking(move || {
        let deliver = |block| sender.blocking_send(Ok(block)).ok().context("the import has stopped");
        if let Err(error) = files.iter().try_for_each(|file| file.read_again(deliver)) {
            sender.blocking_send(Err(error)).ok();
        }
    });
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

/// One batch at a time, since only an acknowledgement orders one write before the next.
async fn send_batches(
    client: &Client,
    blocks: impl Stream<Item = Result<Block>>,
    progress: &ProgressBar,
) -> Result<Position> {
    let (mut blocks, mut position) = (pin!(blocks), 0);
    while let Some(Block { source, first_row, edges }) = blocks.try_next().await? {
        position = client.write(&Batch::numbered(source, first_row, edges.iter().copied().map(Change::Insert))).await?;
        progress.inc(edges.len() as u64);
    }
    Ok(position)
}

/// Chunks go to the store side by side, and into the log one at a time.
async fn send_chunks(
    client: &Client,
    blocks: impl Stream<Item = Result<Block>>,
    progress: &ProgressBar,
) -> Result<Position> {
    let uploads = blocks.map(|block| {
        let client = client.clone();
        tokio::spawn(async move {
            let Block { source, first_row, edges } = block?;
            let (chunk, object) = spawn_blocking(move || BulkChunk::pack(source, first_row, &edges)).await?;
            anyhow::Ok((client.store_chunk(&chunk, object).await?, chunk.rows))
        })
    });
    let (mut stored, mut position) = (pin!(uploads.buffered(UPLOADS_AT_ONCE)), 0);
    while let Some(upload) = stored.next().await {
        let (chunk, rows) = upload??;
        position = client.log_chunk(&chunk).await?;
        progress.inc(rows);
    }
    Ok(position)
}
