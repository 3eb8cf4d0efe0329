//! Sending the rows that the cluster lacks, in order, as one declared import.

use std::pin::pin;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use itertools::Itertools;
use tidewater_client::{CHUNK_ROWS_MAX, Client, Error, Importer};
use tidewater_model::{BATCH_UPDATES_MAX, Batch, BulkChunk, Change, Edge, Import, Position, Source};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::file::CheckedFile;
use super::known::Part;
use super::progress_bar;

const UPLOADS_AT_ONCE: usize = 6;

/// Some consecutive rows of a file.
pub struct Block {
    pub source: Source,
    pub first_row: u64,
    pub calls: Vec<Edge>,
}

/// Returns the position by which all rows are durable, or 0 if there are none.
pub async fn send(client: &Client, files: &[CheckedFile], parts: &[Part], bulk: bool) -> Result<Position> {
    let rows = parts.iter().map(|part| part.rows.end - part.rows.start).sum();
    let sources = parts.iter().map(|part| part.source.clone()).unique().collect();
    let latest = parts.iter().filter_map(|part| files[part.file].summary().times).map(|(_, latest)| latest).max();
    let importer = Importer::new(client, Import { sources, rows, latest });
    let progress = progress_bar(rows, "Importing {wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
    let sent = if bulk {
        send_chunks(client, &importer, blocks(files, parts, CHUNK_ROWS_MAX), &progress).await
    } else {
        send_batches(&importer, blocks(files, parts, BATCH_UPDATES_MAX), &progress).await
    };
    // The rows are durable or not whatever becomes of this. Without it, the cluster waits for a timeout.
    if let Err(error) = importer.end().await {
        tracing::debug!("could not end the import: {error}");
    }
    sent
}

/// Delivers a part in blocks of up to `rows_max`, which is at least a batch.
pub fn read_part(
    file: &CheckedFile,
    part: &Part,
    rows_max: usize,
    mut deliver: impl FnMut(Block) -> Result<()>,
) -> Result<()> {
    let mut first_row = part.rows.start;
    let mut deliver = |calls: Vec<Edge>| {
        let block = Block { source: part.source.clone(), first_row, calls };
        first_row += block.calls.len() as u64;
        if block.calls.is_empty() { Ok(()) } else { deliver(block) }
    };
    let mut to_skip = part.rows.start;
    let mut block = Vec::new();
    file.read_batches(|batch| {
        let skipped = to_skip.min(batch.len() as u64);
        to_skip -= skipped;
        block.extend(&batch[skipped as usize..]);
        if block.len() + BATCH_UPDATES_MAX > rows_max { deliver(std::mem::take(&mut block)) } else { Ok(()) }
    })?;
    deliver(block)
}

/// The rows in order, read a little ahead on another thread.
fn blocks(files: &[CheckedFile], parts: &[Part], rows_max: usize) -> impl Stream<Item = Result<Block>> {
    let work = Vec::from_iter(parts.iter().map(|part| (files[part.file].clone(), part.clone())));
    let (sender, mut receiver) = mpsc::channel(2);
    spawn_blocking(move || {
        let deliver = |block| sender.blocking_send(Ok(block)).ok().context("the import has stopped");
        if let Err(error) = work.iter().try_for_each(|(file, part)| read_part(file, part, rows_max, deliver)) {
            sender.blocking_send(Err(error)).ok();
        }
    });
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

async fn send_batches(
    importer: &Importer,
    blocks: impl Stream<Item = Result<Block>>,
    progress: &ProgressBar,
) -> Result<Position> {
    let mut blocks = pin!(blocks);
    let mut position = 0;
    while let Some(block) = blocks.try_next().await? {
        position = send_as_batches(importer, &block).await?;
        progress.inc(block.calls.len() as u64);
    }
    Ok(position)
}

/// One batch at a time, since only an acknowledgement orders one write before the next.
async fn send_as_batches(importer: &Importer, block: &Block) -> Result<Position, Error> {
    let mut position = 0;
    for (calls, first_row) in block.calls.chunks(BATCH_UPDATES_MAX).zip((block.first_row..).step_by(BATCH_UPDATES_MAX))
    {
        let batch = Batch::numbered(block.source.clone(), first_row, calls.iter().copied().map(Change::Insert));
        position = importer.write(&batch).await?;
    }
    Ok(position)
}

/// Chunks go to the store side by side, and into the log one at a time.
async fn send_chunks(
    client: &Client,
    importer: &Importer,
    blocks: impl Stream<Item = Result<Block>>,
    progress: &ProgressBar,
) -> Result<Position> {
    let uploads = blocks.map(|block| {
        let client = client.clone();
        tokio::spawn(async move {
            let block = block?;
            let pack = move || (BulkChunk::pack(block.source.clone(), block.first_row, &block.calls), block);
            let ((chunk, object), block) = spawn_blocking(pack).await?;
            anyhow::Ok((client.store_chunk(&chunk, object).await, block))
        })
    });
    let mut uploads = pin!(uploads.buffered(UPLOADS_AT_ONCE));
    let mut position = 0;
    while let Some(upload) = uploads.next().await {
        let (stored, block) = upload??;
        let rows = block.calls.len() as u64;
        position = match async { importer.log_chunk(&stored?, rows).await }.await {
            // Small workers may never have room for a whole chunk at once, and one that waited long may be gone.
            Err(Error::Refused(problem)) if problem.status == 413 || problem.detail.contains("no such chunk") => {
                send_as_batches(importer, &block).await?
            }
            logged => logged?,
        };
        progress.inc(rows);
    }
    Ok(position)
}
