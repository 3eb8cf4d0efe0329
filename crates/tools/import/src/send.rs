//! Sending rows that have been claimed, in order, as one declared import.

use std::pin::pin;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, stream};
use tidewater_client::{CHUNK_ROWS_MAX, CHUNK_ROWS_WITH_FIELDS_MAX, Client, Error, Importer, LARGE_IMPORT_ROWS};
use tidewater_model::{
    BATCH_UPDATES_MAX, Batch, BulkChunk, Edge, Fields, Import, IndexRun, Inserts, Position, Source, Time,
};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;

use super::claims::Counts;
use super::index::SentRows;
use super::known::Target;
use super::progress_bar;

const UPLOADS_AT_ONCE: usize = 6;
const STOPPED: &str = "the import has stopped";

/// Some consecutive rows of a file.
pub struct Block {
    pub source: Source,
    pub first_seq: u64,
    pub calls: Inserts,
}

impl Block {
    fn split(self, rows_max: usize) -> impl Iterator<Item = Self> {
        (0..self.calls.edges.len()).step_by(rows_max).map(move |start| Self {
            source: self.source.clone(),
            first_seq: self.first_seq + start as u64,
            calls: self.rows_from(start).take(rows_max).collect(),
        })
    }

    fn into_chunks(self) -> impl Iterator<Item = Self> {
        let rows_max = if self.calls.fields.is_empty() { CHUNK_ROWS_MAX } else { CHUNK_ROWS_WITH_FIELDS_MAX };
        // Workers read a wave's chunks side by side, so the chunks of a block are of one size.
        let rows = self.calls.edges.len().max(1);
        self.split(rows.div_ceil(rows.div_ceil(rows_max)))
    }

    fn rows_from(&self, start: usize) -> impl Iterator<Item = (Edge, Option<Fields>)> {
        (start..self.calls.edges.len()).map(|row| (self.calls.edges[row], self.calls.fields.get(row)))
    }
}

/// Takes the rows that are to be sent.
pub struct Outbox {
    blocks: mpsc::Sender<Vec<Block>>,
    rows_given: u64,
    rows_durable: watch::Receiver<u64>,
}

impl Outbox {
    /// The rows must have been claimed.
    pub async fn send(&mut self, blocks: Vec<Block>) -> Result<()> {
        self.rows_given += blocks.iter().map(|block| block.calls.edges.len() as u64).sum::<u64>();
        self.blocks.send(blocks).await.ok().context(STOPPED)
    }

    /// Waits until all that it was given is durable.
    pub async fn drain(&mut self) -> Result<()> {
        self.rows_durable.wait_for(|&rows| rows == self.rows_given).await.map(drop).context(STOPPED)
    }
}

/// Sends what `fill` gives its outbox, which is about so many `rows` of the targets, under these `sources`. Returns the
/// position by which they are durable, or 0 if there are none.
pub async fn send(
    client: &Client,
    targets: &[Target],
    sources: Vec<Source>,
    rows: u64,
    bulk: bool,
    fill: impl AsyncFnOnce(Outbox) -> Result<()>,
) -> Result<Position> {
    let latest = targets.iter().filter_map(|target| target.file.summary().times).map(|(_, latest)| latest).max();
    let importer = Importer::new(client, Import { sources, rows, latest }).taking_old_calls().in_batches(!bulk);
    if rows >= LARGE_IMPORT_ROWS {
        // One that cannot fit is refused before any of its rows is claimed.
        importer.declare().await?;
    }
    let progress = progress_bar(rows, "Importing {wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
    let (sender, mut receiver) = mpsc::channel(1);
    let (durable, rows_durable) = watch::channel(0);
    let blocks = stream::poll_fn(move |context| receiver.poll_recv(context)).flat_map(stream::iter);
    let note_durable = move |rows: u64| {
        progress.inc(rows);
        durable.send_modify(|total| *total += rows);
    };
    let sending = async {
        if bulk {
            send_chunks(client, &importer, blocks, note_durable).await
        } else {
            send_batches(&importer, blocks, note_durable).await
        }
    };
    let outbox = Outbox { blocks: sender, rows_given: 0, rows_durable };
    // Rows that are claimed are sent even if the rest cannot be, so that no other importer has to wait for them.
    let (sent, filled) = tokio::join!(sending, fill(outbox));
    // The rows are durable or not whatever becomes of this. Without it, the cluster waits for a timeout.
    if let Err(error) = importer.end().await {
        tracing::debug!("could not end the import: {error}");
    }
    sent.and_then(|position| filled.map(|()| position))
}

/// Gives the outbox those rows of a target that are claimed and not applied, leaving out the ones that its index does.
pub async fn resend(
    client: &Client,
    target: &Target,
    expired: Option<Time>,
    counts: &mut Counts,
    outbox: &mut Outbox,
) -> Result<()> {
    let (client, Target { file, source, entry, .. }) = (client.clone(), target.clone());
    let (unsent, (sent_as, first_seq)) = (target.unsent_rows(), target.first_unsent_id());
    let (sender, mut blocks) = mpsc::channel(1);
    let reading = spawn_blocking(move || {
        let block_from = |first_seq| Block { source: sent_as.clone(), first_seq, calls: Inserts::default() };
        let (mut block, mut sent) = (block_from(first_seq), 0);
        let deliver = |block: &mut Block, sent: &mut u64| {
            let next = block_from(block.first_seq + block.calls.edges.len() as u64);
            sender.blocking_send((std::mem::replace(block, next), std::mem::take(sent))).ok().context(STOPPED)
        };
        let mut sent_rows = SentRows::default();
        file.read_batches(|batch| {
            for row in batch.iter().filter(|row| unsent.contains(&row.number)) {
                if (row.number == entry.applied || row.number.is_multiple_of(IndexRun::ROWS))
                    && let Some(&run) = entry.file.runs().get((row.number / IndexRun::ROWS) as usize)
                {
                    sent_rows = Handle::current().block_on(SentRows::read(&client, &source, run, expired))?;
                }
                sent += u64::from(sent_rows.has(row) && !row.is_old);
                row.add_to(&mut block.calls, sent_rows.has(row));
            }
            let is_full = block.calls.edges.len() + BATCH_UPDATES_MAX > CHUNK_ROWS_MAX;
            if is_full { deliver(&mut block, &mut sent) } else { Ok(()) }
        })?;
        deliver(&mut block, &mut sent)
    });
    while let Some((block, sent)) = blocks.recv().await {
        outbox.send(vec![block]).await?;
        counts.sent += sent;
    }
    reading.await?
}

async fn send_batches(
    importer: &Importer,
    blocks: impl Stream<Item = Block>,
    note_durable: impl Fn(u64),
) -> Result<Position> {
    let mut blocks = pin!(blocks.flat_map(|block| stream::iter(block.split(BATCH_UPDATES_MAX))));
    let mut position = 0;
    while let Some(block) = blocks.next().await {
        position = send_as_batches(importer, &block).await?;
        note_durable(block.calls.edges.len() as u64);
    }
    Ok(position)
}

/// One batch at a time, since only an acknowledgement orders one write before the next.
async fn send_as_batches(importer: &Importer, block: &Block) -> Result<Position, Error> {
    let mut position = 0;
    for start in (0..block.calls.edges.len()).step_by(BATCH_UPDATES_MAX) {
        let calls = block.rows_from(start).take(BATCH_UPDATES_MAX);
        let batch = Batch::of_calls(block.source.clone(), block.first_seq + start as u64, calls);
        position = importer.write(&batch).await?;
    }
    Ok(position)
}

/// Chunks go to the store side by side, and into the log one at a time.
async fn send_chunks(
    client: &Client,
    importer: &Importer,
    blocks: impl Stream<Item = Block>,
    note_durable: impl Fn(u64),
) -> Result<Position> {
    let uploads = blocks.flat_map(|block| stream::iter(block.into_chunks())).map(|block| {
        let client = client.clone();
        tokio::spawn(async move {
            let pack = move || {
                let Inserts { edges, fields } = &block.calls;
                (BulkChunk::pack_with_fields(block.source.clone(), block.first_seq, edges, fields), block)
            };
            let ((chunk, object), block) = spawn_blocking(pack).await?;
            anyhow::Ok((client.store_chunk(&chunk, object.clone()).await.map(|_| (chunk, object)), block))
        })
    });
    let mut uploads = pin!(uploads.buffered(UPLOADS_AT_ONCE));
    let mut position = 0;
    while let Some(upload) = uploads.next().await {
        let (stored, block) = upload??;
        let rows = block.calls.edges.len() as u64;
        let logging = async {
            let (chunk, object) = stored?;
            importer.log_or_store_again(&chunk, object).await
        };
        position = match logging.await {
            // Small workers may never have room for a whole chunk at once.
            Err(Error::Refused(problem)) if problem.status == 413 => send_as_batches(importer, &block).await?,
            logged => logged?,
        };
        note_durable(rows);
    }
    Ok(position)
}
