//! Writing, for a gateway: records to the update log, and imports' chunks to the store.
//!
//! An append passes through these wrappers, outermost first. Other roles use the last two as well, which come with the
//! [`Control`].
//!
//! 1. `WitnessedLog` holds the acknowledgement back until a majority of the witnesses has anchored the record.
//! 2. [`with_whole_log`](tidewater_cluster::log::with_whole_log) shifts the positions of a restored cluster.
//! 3. [`Appends`](tidewater_cluster::log::Appends) notes whether the append failed, for the gateway's health.

mod backlog;
mod last_write;
mod outcomes;
mod witnessed_log;

use std::sync::Arc;

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_cluster::log::WitnessedEnds;
use tidewater_cluster::quorum::await_majority;
use tidewater_cluster::store::SharedStore;
use tidewater_host::{Log, LogError, Store, StoreError, Task};
use tidewater_model::{BulkChunk, Position, Record, Time};
use tidewater_protocol::anchor::{Depth, Motion};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::record_id::RecordId;

pub use self::backlog::Drain;
pub use self::outcomes::{OutcomeUnknown, Outcomes, ReadSources};
pub use self::witnessed_log::UnverifiedLogs;
use self::witnessed_log::WitnessedLog;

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
    updates: LogHandle,
}

/// The witnessed log, with the task that runs it for as long as a reader or writer holds it.
#[derive(Clone)]
pub(crate) struct LogHandle {
    pub(crate) log: Arc<WitnessedLog>,
    _task: Arc<Task>,
}

impl Writer {
    pub(crate) fn start(control: &Control) -> Self {
        let host = control.host();
        let store = SharedStore::following(host, control);
        let (log, queue) = WitnessedLog::new(control);
        let log = Arc::new(log);
        let running = Arc::clone(&log);
        // The control log remembers a failure, and the gateway ends on it.
        let _task = Arc::new(Task::spawn(&*host.runtime, async move { drop(running.run(queue).await) }));
        Self(Arc::new(WriterState { control: control.clone(), store, updates: LogHandle { log, _task } }))
    }

    pub(crate) fn log_handle(&self) -> LogHandle {
        self.0.updates.clone()
    }

    /// Logs an encoded record, and returns its position once a majority of the witnesses has anchored it.
    pub async fn append(&self, record: Bytes) -> Result<Position, LogError> {
        self.0.updates.log.append(record).await
    }

    /// The update log, for code that takes any log. Its appends are those of [`Writer::append`].
    pub fn log(&self) -> &dyn Log {
        &*self.0.updates.log
    }

    /// How far the logs go, by the word of most witnesses. It fails within seconds if they do not give it.
    pub async fn witnessed_ends(&self) -> Result<WitnessedEnds, LogError> {
        self.0.updates.log.witnessed_ends().await
    }

    /// How many losses of the update log had been accepted by the time of the last acknowledged append, or later.
    pub fn losses_accepted(&self) -> usize {
        let witnessed = self.0.updates.log.last_write().map_or(0, |anchors| anchors.losses_accepted);
        witnessed.max(self.0.control.read(|state| state.lost_writes().accepted_count()))
    }

    /// Fails if the witnesses have said that this gateway's logs are not the cluster's.
    pub fn ensure_not_foreign(&self) -> Result<(), UnverifiedLogs> {
        if self.0.updates.log.is_foreign() { Err(UnverifiedLogs::Foreign) } else { Ok(()) }
    }

    /// The control log, which takes operators' orders, and says which chunks are kept.
    pub fn control(&self) -> &Control {
        &self.0.control
    }

    /// Logs a move of stream time. No client is told of it, so it does not wait for the witnesses.
    pub(crate) async fn advance_stream_time(&self, time: Time) -> Result<(), LogError> {
        self.0.control.host().updates.append(Record::Advance(time).encode()).await.map(drop)
    }

    /// Whether the update log has this very record, at a position that some superstep has reached.
    pub async fn has_record(&self, record: RecordId) -> Result<bool, LogError> {
        self.0.updates.log.contains(record).await
    }

    /// Waits until a majority of the witnesses has anchored all that this gateway has read of the control log, as it has
    /// any order that was given through it. Returns false if they have another log.
    pub async fn await_anchored_orders(&self) -> bool {
        await_majority(&self.0.control, Motion::on_control(self.0.control.last_record(), Depth::Disk)).await.is_ok()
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
