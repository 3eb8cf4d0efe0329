//! The base graph, straight from the generator into the cluster. Loading a slice again changes nothing.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, try_join_all};
use tidewater_client::{CHUNK_ROWS_MAX, CHUNK_ROWS_WITH_FIELDS_MAX, Client, Importer};
use tidewater_model::{BATCH_UPDATES_MAX, Batch, BulkChunk, Change, Import, Inserts, Position, Source};
use tidewater_workload::{Share, World};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::{Error, joined};

/// A cluster that is taking in a large graph refuses writes until its supersteps catch up.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3_600);
/// The ids depend on it, so it does not depend on the machine.
const PARTS: u32 = 8;
/// All loaders together stay within a token's budget of unlogged chunks.
const CHUNKS_IN_FLIGHT: usize = 64;

/// What a generator hands to its sender, so that it can make the next while this one is on its way.
enum Block {
    Chunk((BulkChunk, Bytes)),
    Batch(Batch),
}

/// Returns the position by which all of the slice is durable.
pub(crate) async fn load(client: &Client, world: &World, slice: Share, bulk: bool) -> Result<Position, Error> {
    let client = client.with_patience(PATIENCE);
    let sources =
        slice.split(PARTS).flat_map(|part| ["edges", "flags"].map(|kind| source(world, part, kind))).collect();
    let rows = world.edges_estimate() / u64::from(slice.count());
    let importer = Importer::new(&client, Import { sources, rows, latest: None }).taking_old_calls().in_batches(!bulk);
    let chunk_turns = bulk.then(|| Semaphore::new((CHUNKS_IN_FLIGHT / slice.count() as usize).max(1)));
    let parts = slice.split(PARTS).map(|part| load_part(&client, &importer, world, part, chunk_turns.as_ref()));
    let loaded = try_join_all(parts).await?;
    importer.end().await?;
    Ok(loaded.into_iter().max().unwrap_or_default())
}

fn source(world: &World, part: Share, kind: &str) -> Source {
    let name = format!("import:bench-{}-{kind}-{}-of-{}", world.model().seed, part.index(), part.count());
    Source::new(name).expect("the name is short and plain")
}

/// Without `chunk_turns`, the rows go as batches.
async fn load_part(
    client: &Client,
    importer: &Importer,
    world: &World,
    part: Share,
    chunk_turns: Option<&Semaphore>,
) -> Result<Position, Error> {
    let source = |kind| source(world, part, kind);
    let (sender, mut blocks) = tokio::sync::mpsc::channel(1);
    let chunk_rows = if world.model().fields.is_some() { CHUNK_ROWS_WITH_FIELDS_MAX } else { CHUNK_ROWS_MAX };
    let (is_bulk, edges, own_world) = (chunk_turns.is_some(), source("edges"), world.clone());
    let rows = if is_bulk { chunk_rows } else { BATCH_UPDATES_MAX };
    let generator = spawn_blocking(move || {
        let mut inserts = own_world.base_inserts(part);
        for first_row in (0..).step_by(rows) {
            let calls: Inserts = inserts.by_ref().take(rows).collect();
            let block = match is_bulk {
                _ if calls.edges.is_empty() => break,
                true => {
                    Block::Chunk(BulkChunk::pack_with_fields(edges.clone(), first_row, &calls.edges, &calls.fields))
                }
                false => Block::Batch(Batch::of_calls(edges.clone(), first_row, calls.iter())),
            };
            if sender.blocking_send(block).is_err() {
                break;
            }
        }
        own_world.flags(part)
    });

    let mut position = 0;
    while let Some(block) = blocks.recv().await {
        position = match block {
            Block::Chunk((chunk, object)) => {
                let _turn = OptionFuture::from(chunk_turns.map(Semaphore::acquire)).await;
                client.store_chunk(&chunk, object.clone()).await?;
                importer.log_or_store_again(&chunk, object).await?
            }
            Block::Batch(batch) => importer.write(&batch).await?,
        };
    }
    for (flags, first) in joined(generator).await.chunks(BATCH_UPDATES_MAX).zip((0..).step_by(BATCH_UPDATES_MAX)) {
        position =
            importer.write(&Batch::numbered(source("flags"), first, flags.iter().copied().map(Change::Flag))).await?;
    }
    Ok(position)
}
