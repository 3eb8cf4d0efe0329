//! Fetching the bulk chunks that a worker is to read.

use bytes::Bytes;
use futures::channel::oneshot;
use tidewater_cluster::chunk_copy;
use tidewater_cluster::store::{Loss, read_again};
use tidewater_compute::exchange::Peers;
use tidewater_host::{Host, RETRY_PAUSE, StoreError, Task};
use tidewater_model::{BulkChunk, ClusterId, Inserts, Omission, Position};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::CHUNK_ROW_BYTES;

use crate::leader::Wave;
use crate::limits::chunks::{ROOM_PER_BYTE_AHEAD, WAVES_AHEAD};

/// Reads this worker's chunk of each wave. All workers wait for the slowest, so the next is fetched a wave early.
///
/// A worker with several lanes applies a chunk sooner than one thread can fetch and unpack it. So it does both for a few
/// waves ahead, in the background, if it has memory to spare.
#[derive(Default)]
pub(crate) struct ChunkReader {
    ahead: Vec<Fetch>,
}

/// An object on its way from the store.
struct Fetch {
    key: String,
    rows: u64,
    outcome: oneshot::Receiver<Fetched>,
    _task: Task,
}

enum Fetched {
    Object(Result<Bytes, StoreError>),
    Rows(Inserts),
}

impl ChunkReader {
    /// The rows of this worker's chunk that are to be applied. `None` if no worker has a chunk in this wave.
    pub(crate) async fn read(&mut self, peers: &Peers, wave: &Wave) -> Result<Option<Inserts>, EpochError> {
        let (host, cluster, mut earlier) = (peers.host(), peers.epoch().cluster, std::mem::take(&mut self.ahead));
        let mut fetch = |chunk: &BulkChunk, should_unpack| {
            let key = chunk.key(cluster);
            let begun = earlier
                .iter()
                .position(|fetch| fetch.rows == chunk.rows && fetch.key == key)
                .map(|at| earlier.swap_remove(at));
            begun.unwrap_or_else(|| Fetch::begin(host, cluster, chunk, should_unpack))
        };
        let rows = match wave.chunks.get(peers.position()) {
            Some(admitted) => {
                peers.memory().ensure_room(admitted.chunk.rows * CHUNK_ROW_BYTES)?;
                admitted.sequence(
                    fetch(&admitted.chunk, false).finish(host, cluster, admitted.position, &admitted.chunk).await?,
                )
            }
            None => Inserts::default(),
        };
        let next = Vec::from_iter(wave.next_chunks.iter().skip(peers.position()).step_by(peers.worker_count()));
        let bytes =
            next.iter().fold(0_u64, |sum, chunk| sum.saturating_add(chunk.rows.saturating_mul(CHUNK_ROW_BYTES)));
        let has_room = || peers.memory().room_bytes().is_none_or(|room| bytes <= room / ROOM_PER_BYTE_AHEAD);
        let should_unpack = !next.is_empty() && peers.lanes().count() > 1 && has_room();
        let waves = if should_unpack { WAVES_AHEAD } else { 1 };
        self.ahead = next.into_iter().take(waves).map(|chunk| fetch(chunk, should_unpack)).collect();
        Ok((!wave.chunks.is_empty()).then_some(rows))
    }
}

/// All the rows of the chunk at `position`.
pub(crate) async fn read_chunk(
    host: &Host,
    cluster: ClusterId,
    position: Position,
    chunk: &BulkChunk,
) -> Result<Inserts, EpochError> {
    Fetch::begin(host, cluster, chunk, false).finish(host, cluster, position, chunk).await
}

impl Fetch {
    fn begin(host: &Host, cluster: ClusterId, chunk: &BulkChunk, should_unpack: bool) -> Self {
        let (sender, outcome) = oneshot::channel();
        let (own_host, own_chunk) = (host.clone(), chunk.clone());
        let task = Task::spawn(&*host.runtime, async move {
            let fetched = match own_host.store.get(&own_chunk.key(cluster)).await {
                Ok(object) if should_unpack => {
                    let unpack = move || own_chunk.unpack(&object).map_or(Fetched::Object(Ok(object)), Fetched::Rows);
                    own_host.runtime.offload(unpack).await
                }
                answer => Fetched::Object(answer),
            };
            drop(sender.send(fetched));
        });
        Self { key: chunk.key(cluster), rows: chunk.rows, outcome, _task: task }
    }

    /// A chunk is part of the log, so one that is missing or damaged, and has no copy there, is as grave as a damaged
    /// record. The copy also stands in during an outage. Without one that is waited out, since a new epoch would only
    /// meet it again. A lost chunk is not waited for, since this worker may be the only one that cannot read the log.
    async fn finish(
        self,
        host: &Host,
        cluster: ClusterId,
        position: Position,
        chunk: &BulkChunk,
    ) -> Result<Inserts, EpochError> {
        let lost = |reason| EpochError::Unreadable(position, Omission::of_chunk(chunk, cluster, reason));
        let mut answer = match self.outcome.await {
            Ok(Fetched::Rows(rows)) => return Ok(rows),
            Ok(Fetched::Object(answer)) => answer,
            // The task is dropped unfinished only when the node is shutting down.
            Err(oneshot::Canceled) => return std::future::pending().await,
        };
        let mut may_have_copy = true;
        loop {
            let loss = match read_again(host, &self.key, answer, |object| chunk.unpack(object)).await {
                Ok(rows) => return Ok(rows),
                Err(Loss::Damaged(error)) => Some(error.to_string()),
                Err(Loss::Store(StoreError::Missing(_))) => Some("that is missing".into()),
                Err(Loss::Store(error)) => {
                    tracing::warn!("could not read an import, and will try again: {error}");
                    None
                }
            };
            if loss.is_some() || may_have_copy {
                match (chunk_copy::read(host, position, chunk).await, loss) {
                    (Ok(Some(object)), loss) => {
                        let reason = loss.as_deref().unwrap_or("the store cannot give it");
                        tracing::warn!("the log's copy stands in for the import {}, since {reason}", self.key);
                        return chunk.unpack(&object).map_err(|error| lost(error.to_string()));
                    }
                    (Ok(None), Some(reason)) => return Err(lost(reason)),
                    (Ok(None), None) => may_have_copy = false,
                    (Err(error), Some(_)) => return Err(EpochError::CopyOutOfReach(position, error)),
                    (Err(error), None) => {
                        tracing::warn!("could not read an import's copy, and will try again: {error}")
                    }
                }
            }
            host.runtime.sleep(RETRY_PAUSE).await;
            answer = host.store.get(&self.key).await;
        }
    }
}
