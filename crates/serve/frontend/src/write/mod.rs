//! Writing, for a gateway: records to the update log, and imports' chunks to the store.
//!
//! An append is durable once the log has answered it. On its way, [`with_whole_log`](tidewater_cluster::log::with_whole_log)
//! shifts the positions of a restored cluster, and [`Appends`](tidewater_cluster::log::Appends) notes whether it failed.

mod backlog;
mod outcomes;
mod recent_marks;
mod undo;

use std::sync::Arc;

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::LogCheck;
use tidewater_cluster::store::SharedStore;
use tidewater_host::{Log, LogError, LogName, Quota, Semaphore, Store, StoreError};
use tidewater_model::{BulkChunk, Position, Record, Time};
use tidewater_protocol::anchor::Doubt;
use tidewater_protocol::error::ControlError;
use tidewater_protocol::log_fault::trial;
use tidewater_protocol::record_id::RecordId;

pub use self::backlog::Drain;
pub use self::outcomes::{OutcomeUnknown, Outcomes, ReadSources};
pub use self::undo::{ImportedFiles, Obstacle, PlannedUndo, UndoError};
use crate::limits::write::{CHECK_LIMIT, LOOK_UP_LIMIT, LOOK_UPS_MAX};

/// One gateway's way of writing. What it acknowledges outlasts the loss of any one machine.
///
/// ```
/// use tidewater_frontend::Frontend;
/// use tidewater_model::{Batch, Change, Edge, Record, Source};
/// use tidewater_protocol::record_id::RecordId;
/// use tidewater_testkit::example_cluster;
///
/// let cluster = example_cluster(3);
/// let writer = cluster.block_on(Frontend::connect(cluster.host()))?.writer;
/// let insert = Change::Insert(Edge { src: 1, dst: 2, weight: 1, time: 0 });
/// let record = Record::Batch(Batch::numbered(Source::new("example")?, 0, [insert])).encode();
/// let position = cluster.block_on(writer.append(record.clone()))?;
/// assert!(cluster.block_on(writer.has_record(RecordId::new(position, &record)))?);
/// assert!(!cluster.block_on(writer.has_record(RecordId::new(position, b"another record")))?);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Writer(Arc<WriterState>);

struct WriterState {
    control: Control,
    store: SharedStore,
    check: Arc<LogCheck>,
    look_ups: Semaphore,
}

impl Writer {
    pub(crate) fn new(control: &Control, check: Arc<LogCheck>) -> Self {
        let (store, look_ups) = (SharedStore::following(control.host(), control), Semaphore::new(LOOK_UPS_MAX));
        Self(Arc::new(WriterState { control: control.clone(), store, check, look_ups }))
    }

    /// Logs an encoded record, and returns its position once it is durable.
    pub async fn append(&self, record: Bytes) -> Result<Position, LogError> {
        let pass = self.0.check.await_sound(CHECK_LIMIT).await?;
        let position = self.log().append(record.clone()).await?;
        self.0.check.note_write(pass, RecordId::new(position, &record)).map(|()| position)
    }

    /// The same, unless the log's leader finds that the record is [over its quota](Log::append_within).
    pub async fn append_within(&self, record: Bytes, quota: Quota) -> Result<Option<Position>, LogError> {
        let pass = self.0.check.await_sound(CHECK_LIMIT).await?;
        let Some(position) = self.log().append_within(record.clone(), quota).await? else { return Ok(None) };
        self.0.check.note_write(pass, RecordId::new(position, &record)).map(|()| Some(position))
    }

    /// The update log, for code that takes any log.
    pub fn log(&self) -> &dyn Log {
        &*self.0.control.host().updates
    }

    /// A position at or after every write that any gateway has acknowledged.
    pub async fn confirmed_end(&self) -> Result<Position, LogError> {
        self.0.check.await_sound(CHECK_LIMIT).await?;
        self.log().proven_end(trial(LogName::Updates)).await
    }

    /// Whether the coordinators have said that this gateway's logs are not the cluster's.
    pub fn has_foreign_logs(&self) -> bool {
        self.0.check.doubt() == Some(Doubt::Foreign)
    }

    /// See [`LogCheck::explain`].
    pub fn explain(&self, failure: ControlError) -> ControlError {
        self.0.check.explain(failure)
    }

    /// Fails unless the control log is known to be the cluster's. An order in any other would be lost.
    pub async fn ensure_own_control_log(&self) -> Result<(), LogError> {
        self.0.check.await_own(CHECK_LIMIT).await
    }

    /// The control log, which takes operators' orders, and says which chunks are kept.
    pub fn control(&self) -> &Control {
        &self.0.control
    }

    /// Logs a move of stream time.
    pub(crate) async fn advance_stream_time(&self, time: Time) -> Result<(), LogError> {
        self.append(Record::Advance(time).encode()).await.map(drop)
    }

    /// Whether the update log has this very record, at a position that some superstep has reached.
    pub async fn has_record(&self, record: RecordId) -> Result<bool, LogError> {
        let reading = async {
            let _permit = self.0.look_ups.acquire().await;
            record.is_in(self.log()).await
        };
        let outcome = self.0.control.host().runtime.within(LOOK_UP_LIMIT, reading).await;
        outcome.unwrap_or_else(|| Err(LogError::Unavailable(format!("it does not give position {}", record.position))))
    }

    /// The store, for imports. What is put there is in the store that the workers read.
    pub fn store(&self) -> &SharedStore {
        &self.0.store
    }

    /// The generation under which a chunk is to be stored now.
    pub fn chunk_generation(&self) -> u64 {
        self.0.control.read(|state| state.chunks().generation)
    }

    /// Keeps a stored chunk from being collected as never logged. This must succeed before the chunk is logged.
    pub async fn keep_chunk(&self, chunk: &BulkChunk) -> Result<(), StoreError> {
        let (cluster, chunks) = self.0.control.read(|state| (state.cluster(), state.chunks()));
        match cluster {
            Some(cluster) if chunks.open().contains(&chunk.generation) => {
                self.0.store.put(&chunk.marker_key(cluster), Bytes::new()).await
            }
            _ => Err(StoreError::Unavailable("the chunk was stored too long ago".into())),
        }
    }

    /// Whether a chunk that has just been logged may be acknowledged. If not, it may be collected before it is applied.
    pub async fn is_chunk_kept(&self, chunk: &BulkChunk) -> Result<bool, ControlError> {
        self.0.control.catch_up().await?;
        Ok(self.0.control.read(|state| state.chunks().open().contains(&chunk.generation)))
    }
}
