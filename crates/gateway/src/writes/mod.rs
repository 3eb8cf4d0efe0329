//! Whether a write may be logged, and logging it.

mod admission;
mod grants;
mod imports;

use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewater_engine::Intent;
use tidewater_model::{Batch, Position};
use tokio::sync::{Semaphore, SemaphorePermit};

pub use self::admission::Kind;
use self::admission::{Admission, Denial};
use self::grants::SourceGrants;
pub use self::grants::{LEADER_LIMIT, reserved_source};
use self::imports::Unapplied;
use crate::cluster::{Cluster, START_WAIT};
use crate::http::offload;
use crate::limits::CHUNK_CHECKS_MAX;
use crate::metrics::Metrics;
use crate::refusal::Refusal;
use crate::timeline::Timeline;

/// The way into the update log. A write is [admitted](Self::admit), then [appended](Self::append).
pub struct Writes {
    cluster: Arc<Cluster>,
    timeline: Arc<Timeline>,
    metrics: Arc<Metrics>,
    /// Half the cores, so that parsing leaves room for reads.
    parsers: Semaphore,
    chunk_checks: Semaphore,
    admission: Mutex<Admission>,
    grants: SourceGrants,
    /// Held until a chunk is in the log, where the next will find it.
    unapplied: tokio::sync::Mutex<Unapplied>,
}

impl Writes {
    pub fn new(cluster: Arc<Cluster>, timeline: Arc<Timeline>, metrics: Arc<Metrics>) -> Self {
        Self {
            cluster,
            timeline,
            metrics,
            parsers: Semaphore::new(std::thread::available_parallelism().map_or(1, NonZero::get).div_ceil(2)),
            chunk_checks: Semaphore::new(CHUNK_CHECKS_MAX),
            admission: Mutex::default(),
            grants: SourceGrants::default(),
            unapplied: tokio::sync::Mutex::default(),
        }
    }

    /// Parses a large batch where it cannot hold up reads.
    pub async fn parse<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Result<T, Refusal> {
        let _permit = self.parsers.acquire().await;
        offload(work).await
    }

    /// Waits until few enough chunks are being unpacked.
    pub async fn begin_chunk_check(&self) -> SemaphorePermit<'_> {
        self.chunk_checks.acquire().await.expect("it is never closed")
    }

    /// Refuses a write that the cluster cannot take now, or whose ids are not its sender's to use.
    pub async fn admit(&self, kind: Kind, has_inserts: bool, intent: Intent) -> Result<(), Refusal> {
        self.cluster.ensure_running()?;
        let verdict = self.admission().admit(kind, has_inserts, Instant::now());
        if verdict == Err(Denial::MemoryFull) {
            self.cluster.reader(Duration::ZERO).await?.advance_window().await?;
        }
        verdict?;
        self.grants.ensure(intent, self.cluster.reader(START_WAIT).await?, self.cluster.update_log()).await
    }

    /// What a batch counts as just now.
    pub fn kind_of(&self, batch: &Batch) -> Kind {
        if batch.is_import() && self.admission().would_place_import() { Kind::Import } else { Kind::Batch }
    }

    /// Logs a record with so many updates, and an import's only if the workers have the memory for it. It is durable
    /// when this returns.
    pub async fn append(&self, kind: Kind, record: Bytes, updates: u64) -> Result<Position, Refusal> {
        let Kind::Import = kind else { return self.log(kind, record, updates).await };
        let mut unapplied = self.unapplied.lock().await;
        unapplied.ensure_room(updates, self.cluster.update_log(), &*self.cluster.figures().await?).await?;
        self.log(kind, record, updates).await
    }

    /// How long the oldest acknowledged update has waited for a superstep, and how many are waiting.
    pub fn lag(&self) -> (Duration, u64) {
        self.admission().lag(Instant::now())
    }

    /// Drops what is known of records that a superstep now includes.
    pub fn forget_applied(&self) {
        if let (Ok(mut unapplied), Some(latest)) = (self.unapplied.try_lock(), self.cluster.latest()) {
            unapplied.forget_until(latest.stamp.cutoff);
        }
    }

    async fn log(&self, kind: Kind, record: Bytes, updates: u64) -> Result<Position, Refusal> {
        let began = Instant::now();
        let position = self.cluster.update_log().append(record).await?;
        self.timeline.acknowledged(position, updates, began);
        self.admission().acknowledged(kind, position, updates, Instant::now());
        self.metrics.note_updates(updates);
        Ok(position)
    }

    /// The admission of writes, brought up to date.
    fn admission(&self) -> MutexGuard<'_, Admission> {
        let latest = self.cluster.latest();
        let mut admission = self.admission.lock();
        if let Some(latest) = latest {
            let summary = &latest.value;
            admission.completed(latest.stamp.cutoff, summary.workers.len(), summary.edges(), summary.is_memory_full);
        }
        admission
    }
}
