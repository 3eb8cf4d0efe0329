//! Fetching the bulk chunks that a worker is to read.

use std::collections::{BTreeMap, VecDeque};

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::oneshot;
use tidewater_cluster::chunk_copy;
use tidewater_cluster::log::BeforeTimeJumps;
use tidewater_cluster::store::{Loss, read_again};
use tidewater_exchange::Peers;
use tidewater_host::{Host, RETRY_PAUSE, StoreError, Task};
use tidewater_model::{BulkChunk, ClusterId, Inserts, Omission, Position};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{CHUNK_ROW_BYTES, MemoryGuard};
use tidewater_shard::apply::RowSource;

use crate::leader::AdmittedChunk;
use crate::limits::chunks::{
    CHUNKS_AHEAD_MAX, CHUNKS_AHEAD_MIN, LIMIT_PER_SPARE_BYTE, REUSING_LIMIT_BYTES_MIN, ROOM_PER_BYTE_AHEAD,
    ROWS_AHEAD_PER_LANE,
};

/// This worker's share of one superstep's chunks. The next few are fetched and unpacked in the background, on as many threads.
///
/// Both readings of an import deal its chunks out alike, so what a preview has fetched need not be fetched again.
pub(crate) struct ChunkReader {
    host: Host,
    cluster: ClusterId,
    memory: MemoryGuard,
    rows_ahead_max: u64,
    /// How many chunks all workers have been dealt in this reading.
    dealt: usize,
    is_preview: bool,
    fetching: VecDeque<(AdmittedChunk, Fetch)>,
    waiting: VecDeque<AdmittedChunk>,
    /// Objects that a preview has read, as far as there is room.
    kept: BTreeMap<Position, Bytes>,
    kept_bytes: u64,
    expects_reuse: bool,
}

impl Drop for ChunkReader {
    fn drop(&mut self) {
        if self.expects_reuse {
            self.host.runtime.expect_reuse(false);
        }
    }
}

/// An object on its way from the store.
struct Fetch {
    outcome: oneshot::Receiver<Fetched>,
    _task: Task,
}

enum Fetched {
    Object(Result<Bytes, StoreError>),
    Rows(Unpacked),
}

struct Unpacked {
    rows: Inserts,
    object: Bytes,
}

/// How far a chunk is unpacked in the background.
#[derive(Clone, Copy, PartialEq)]
enum Unpacking {
    Nothing,
    Edges,
    All,
}

impl ChunkReader {
    pub(crate) fn new(peers: &Peers, is_preview: bool) -> Self {
        Self {
            host: peers.host().clone(),
            cluster: peers.epoch().cluster,
            memory: peers.memory().clone(),
            rows_ahead_max: ROWS_AHEAD_PER_LANE * peers.lanes().count() as u64,
            dealt: 0,
            is_preview,
            fetching: VecDeque::new(),
            waiting: VecDeque::new(),
            kept: BTreeMap::new(),
            kept_bytes: 0,
            expects_reuse: false,
        }
    }

    /// Takes this worker's share of a wave's chunks, and begins to fetch them.
    pub(crate) fn deal(&mut self, peers: &Peers, chunks: Vec<AdmittedChunk>) {
        let (first, workers) = (self.dealt, peers.worker_count());
        self.dealt += chunks.len();
        let has_room = || self.memory.limit_bytes().is_none_or(|limit| limit >= REUSING_LIMIT_BYTES_MIN);
        if self.dealt > workers && !self.expects_reuse && has_room() {
            self.expects_reuse = true;
            self.host.runtime.expect_reuse(true);
        }
        let own = (first..).zip(chunks).filter(|(number, _)| number % workers == peers.position());
        self.waiting.extend(own.map(|(_, chunk)| chunk));
        self.fetch_ahead();
    }

    /// How many rows it has left, about.
    pub(crate) fn rows(&self) -> u64 {
        let chunks = self.fetching.iter().map(|it| &it.0).chain(&self.waiting);
        chunks.fold(0, |sum, admitted| admitted.chunk.rows.saturating_add(sum))
    }

    /// Goes on to the second reading. It drops what the first has left unread.
    pub(crate) fn end_preview(&mut self) {
        (self.dealt, self.is_preview) = (0, false);
        self.fetching.clear();
        self.waiting.clear();
    }

    /// Lets go of the objects that will be needed last, until the rest take no more than this.
    pub(crate) fn keep_at_most(&mut self, bytes: u64) {
        while self.kept_bytes > bytes
            && let Some((_, object)) = self.kept.pop_last()
        {
            self.kept_bytes -= object.len() as u64;
        }
    }

    fn fetch_ahead(&mut self) {
        if self.waiting.is_empty() {
            return;
        }
        let room = self.memory.room_bytes();
        if let Some((room, limit)) = room.zip(self.memory.limit_bytes()) {
            self.keep_at_most(self.kept_bytes.saturating_sub((limit / LIMIT_PER_SPARE_BYTE).saturating_sub(room)));
        }
        let mut rows = self.fetching.iter().fold(0, |sum, it| it.0.chunk.rows.saturating_add(sum));
        while let Some(next) = self.waiting.front() {
            rows = rows.saturating_add(next.chunk.rows);
            let has_room = room.is_none_or(|room| rows <= room / ROOM_PER_BYTE_AHEAD / CHUNK_ROW_BYTES);
            let is_wanted = match self.fetching.len() {
                0 => true,
                count if count < CHUNKS_AHEAD_MIN => has_room,
                count => count < CHUNKS_AHEAD_MAX && has_room && rows <= self.rows_ahead_max,
            };
            let Some(next) = self.waiting.pop_front_if(|_| is_wanted) else { break };
            let unpacking = match (has_room, self.is_preview) {
                (false, _) => Unpacking::Nothing,
                (true, true) => Unpacking::Edges,
                (true, false) => Unpacking::All,
            };
            let kept = self.kept.remove(&next.position).inspect(|object| self.kept_bytes -= object.len() as u64);
            let sequenced = next.clone();
            let fetch = Fetch::begin(&self.host, self.cluster, &next.chunk, kept, unpacking, move |rows| {
                sequenced.sequence(rows)
            });
            self.fetching.push_back((next, fetch));
        }
    }
}

#[async_trait]
impl RowSource for ChunkReader {
    fn next_rows(&self) -> Option<u64> {
        self.fetching.front().map(|(admitted, _)| admitted.chunk.rows)
    }

    async fn take(&mut self, rows_max: u64) -> Result<Vec<Inserts>, EpochError> {
        let (mut taken, mut rows) = (Vec::new(), 0_u64);
        while let Some((admitted, fetch)) =
            self.fetching.pop_front_if(|(next, _)| taken.is_empty() || rows.saturating_add(next.chunk.rows) <= rows_max)
        {
            let AdmittedChunk { chunk, position, is_before_undo, .. } = &admitted;
            rows = rows.saturating_add(chunk.rows);
            self.memory.ensure_room(chunk.rows.saturating_mul(CHUNK_ROW_BYTES))?;
            let sequence = |rows| admitted.sequence(rows);
            let Unpacked { rows, object } =
                fetch.finish(&self.host, self.cluster, *position, *is_before_undo, chunk, sequence).await?;
            if self.is_preview {
                self.kept_bytes += object.len() as u64;
                self.kept.insert(*position, object);
            }
            taken.push(rows);
            self.fetch_ahead();
        }
        Ok(taken)
    }
}

/// All the rows of the chunk at `position`.
pub(crate) async fn read_chunk(
    host: &Host,
    cluster: ClusterId,
    position: Position,
    is_before_undo: bool,
    chunk: &BulkChunk,
) -> Result<Inserts, EpochError> {
    let fetch = Fetch::begin(host, cluster, chunk, None, Unpacking::Nothing, |rows| rows);
    Ok(fetch.finish(host, cluster, position, is_before_undo, chunk, |rows| rows).await?.rows)
}

impl Fetch {
    /// `sequence` leaves the rows that are wanted.
    fn begin(
        host: &Host,
        cluster: ClusterId,
        chunk: &BulkChunk,
        kept: Option<Bytes>,
        unpacking: Unpacking,
        sequence: impl FnOnce(Inserts) -> Inserts + Send + 'static,
    ) -> Self {
        let (sender, outcome) = oneshot::channel();
        let (own_host, chunk) = (host.clone(), chunk.clone());
        let task = Task::spawn(&*host.runtime, async move {
            let answer = match kept {
                Some(object) => Ok(object),
                None => own_host.store.get(&chunk.key(cluster)).await,
            };
            let fetched = match answer {
                Ok(object) if unpacking != Unpacking::Nothing => {
                    let unpack = move || {
                        let rows = match unpacking {
                            Unpacking::Edges => chunk.unpack_edges(&object).map(Inserts::from),
                            _ => chunk.unpack(&object),
                        };
                        match rows {
                            Ok(rows) => Fetched::Rows(Unpacked { rows: sequence(rows), object }),
                            Err(_) => Fetched::Object(Ok(object)),
                        }
                    };
                    own_host.runtime.offload(unpack).await
                }
                answer => Fetched::Object(answer),
            };
            drop(sender.send(fetched));
        });
        Self { outcome, _task: task }
    }

    /// A chunk is part of the log, so one that is missing or damaged, and has no copy there, is as grave as a damaged
    /// record. The copy also stands in during an outage. Without one that is waited out, since a new epoch would only
    /// meet it again. A lost chunk is not waited for, since this worker may be the only one that cannot read the log.
    async fn finish(
        self,
        host: &Host,
        cluster: ClusterId,
        position: Position,
        mut is_before_undo: bool,
        chunk: &BulkChunk,
        sequence: impl Fn(Inserts) -> Inserts,
    ) -> Result<Unpacked, EpochError> {
        let mut key = chunk.key(cluster);
        let unpack =
            |object: &Bytes| chunk.unpack(object).map(|rows| Unpacked { rows: sequence(rows), object: object.clone() });
        let lost = |reason| EpochError::Unreadable(position, Omission::of_chunk(chunk, cluster, reason));
        let mut answer = match self.outcome.await {
            Ok(Fetched::Rows(unpacked)) => return Ok(unpacked),
            Ok(Fetched::Object(answer)) => answer,
            // The task is dropped unfinished only when the node is shutting down.
            Err(oneshot::Canceled) => return std::future::pending().await,
        };
        let mut may_have_copy = true;
        loop {
            if matches!(answer, Err(StoreError::Missing(_))) && std::mem::take(&mut is_before_undo) {
                let kept = BeforeTimeJumps(cluster).chunk_key(position);
                if let found @ (Ok(_) | Err(StoreError::Unavailable(_))) = host.store.get(&kept).await {
                    (key, answer) = (kept, found);
                }
            }
            let loss = match read_again(host, &key, answer, unpack).await {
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
                        tracing::warn!("the log's copy stands in for the import {key}, since {reason}");
                        return unpack(&object).map_err(|error| lost(error.to_string()));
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
            answer = host.store.get(&key).await;
        }
    }
}
