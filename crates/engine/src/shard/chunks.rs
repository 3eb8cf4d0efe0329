//! Fetching the bulk chunks that a worker is to read.

use futures::channel::oneshot;
use tidewater_host::{Host, StoreError};
use tidewater_model::{BulkChunk, ClusterId, Edge, Omission, Position};

use crate::EpochError;
use crate::leader::Wave;
use crate::memory::CHUNK_ROW_BYTES;
use crate::peers::Peers;
use crate::tasks::{RETRY_PAUSE, Task};

/// Reads this worker's chunk of each wave. All workers wait for the slowest fetch, so the next is begun a wave early.
#[derive(Default)]
pub(crate) struct ChunkReader {
    ahead: Option<Fetch>,
}

/// An object on its way from the store.
struct Fetch {
    key: String,
    /// `None` if it is missing.
    object: oneshot::Receiver<Option<bytes::Bytes>>,
    _task: Task,
}

impl ChunkReader {
    /// The rows of this worker's chunk that are to be applied. `None` if no worker has a chunk in this wave.
    pub(crate) async fn read(&mut self, peers: &Peers, wave: &Wave) -> Result<Option<Vec<Edge>>, EpochError> {
        let key = |chunk: &BulkChunk| chunk.key(peers.epoch().cluster);
        let ahead = self.ahead.take();
        let rows = match wave.chunks.get(peers.rank()) {
            Some(admitted) => {
                peers.memory().ensure_room(admitted.chunk.rows * CHUNK_ROW_BYTES)?;
                let key = key(&admitted.chunk);
                let fetch = ahead.filter(|fetch| fetch.key == key).unwrap_or_else(|| Fetch::begin(peers.host(), key));
                admitted.sequence(fetch.finish(peers.epoch().cluster, admitted.position, &admitted.chunk).await?)
            }
            None => Vec::new(),
        };
        self.ahead = wave.next_chunks.get(peers.rank()).map(|chunk| Fetch::begin(peers.host(), key(chunk)));
        Ok((!wave.chunks.is_empty()).then_some(rows))
    }
}

/// All the rows of the chunk at `position`.
pub(crate) async fn read_chunk(
    host: &Host,
    cluster: ClusterId,
    position: Position,
    chunk: &BulkChunk,
) -> Result<Vec<Edge>, EpochError> {
    Fetch::begin(host, chunk.key(cluster)).finish(cluster, position, chunk).await
}

impl Fetch {
    /// Waits out an outage of the store, which a new epoch would only meet again.
    fn begin(host: &Host, key: String) -> Self {
        let (sender, object) = oneshot::channel();
        let (own_host, own_key) = (host.clone(), key.clone());
        let task = Task::spawn(&*host.runtime, async move {
            let found = loop {
                match own_host.store.get(&own_key).await {
                    Ok(object) => break Some(object),
                    Err(StoreError::Missing(_)) => break None,
                    Err(error) => tracing::warn!("could not read an import, and will try again: {error}"),
                }
                own_host.runtime.sleep(RETRY_PAUSE).await;
            };
            drop(sender.send(found));
        });
        Self { key, object, _task: task }
    }

    /// A chunk is part of the log, so one that is missing or damaged is as grave as a damaged record.
    async fn finish(self, cluster: ClusterId, position: Position, chunk: &BulkChunk) -> Result<Vec<Edge>, EpochError> {
        let lost = |reason| EpochError::Unreadable(position, Omission::of_chunk(chunk, cluster, reason));
        match self.object.await {
            Ok(Some(object)) => chunk.unpack(&object).map_err(|error| lost(error.to_string())),
            Ok(None) => Err(lost("that is missing".into())),
            // The task is dropped unfinished only when the node is shutting down.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }
}
