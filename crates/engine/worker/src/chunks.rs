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

/// Reads this worker's chunk of each wave. All workers wait for the slowest fetch, so the next is begun a wave early.
#[derive(Default)]
pub(crate) struct ChunkReader {
    ahead: Option<Fetch>,
}

/// An object on its way from the store.
struct Fetch {
    key: String,
    object: oneshot::Receiver<Result<Bytes, StoreError>>,
    _task: Task,
}

impl ChunkReader {
    /// The rows of this worker's chunk that are to be applied. `None` if no worker has a chunk in this wave.
    pub(crate) async fn read(&mut self, peers: &Peers, wave: &Wave) -> Result<Option<Inserts>, EpochError> {
        let key = |chunk: &BulkChunk| chunk.key(peers.epoch().cluster);
        let ahead = self.ahead.take();
        let rows = match wave.chunks.get(peers.position()) {
            Some(admitted) => {
                peers.memory().ensure_room(admitted.chunk.rows * CHUNK_ROW_BYTES)?;
                let key = key(&admitted.chunk);
                let fetch = ahead.filter(|fetch| fetch.key == key).unwrap_or_else(|| Fetch::begin(peers.host(), key));
                admitted.sequence(
                    fetch.finish(peers.host(), peers.epoch().cluster, admitted.position, &admitted.chunk).await?,
                )
            }
            None => Inserts::default(),
        };
        self.ahead = wave.next_chunks.get(peers.position()).map(|chunk| Fetch::begin(peers.host(), key(chunk)));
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
    Fetch::begin(host, chunk.key(cluster)).finish(host, cluster, position, chunk).await
}

impl Fetch {
    fn begin(host: &Host, key: String) -> Self {
        let (sender, object) = oneshot::channel();
        let (own_host, own_key) = (host.clone(), key.clone());
        let task = Task::spawn(&*host.runtime, async move { drop(sender.send(own_host.store.get(&own_key).await)) });
        Self { key, object, _task: task }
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
        // The task is dropped unfinished only when the node is shutting down.
        let Ok(mut answer) = self.object.await else { return std::future::pending().await };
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
