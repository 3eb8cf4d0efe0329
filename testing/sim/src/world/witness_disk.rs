//! A coordinator's disk, whose syncs take time, and which may fill, and come back old, empty or damaged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tidewater_host::{
    KeptRecords, LogError, LogName, MemoryWitnessDisk, PerLog, Room, WitnessDisk, WitnessSummary, WitnessedRecord,
};
use tidewater_model::Position;
use tidewater_protocol::anchor::Anchors;

use super::World;
use super::observer::{attributing_to, copy_for_record};

const SYNC_TIMES: (Duration, Duration) = (Duration::from_micros(50), Duration::from_millis(10));

/// The disk itself. Faults and scenarios change it behind its coordinator's back.
#[derive(Default)]
pub(crate) struct SimDisk {
    pub contents: MemoryWitnessDisk,
    /// What it held when its coordinator last started.
    pub at_last_start: MemoryWitnessDisk,
    pub is_damaged: AtomicBool,
    /// How many bytes of records it has room for. `None` is without end.
    pub size: Mutex<Option<u64>>,
}

impl SimDisk {
    pub(crate) fn has_anchors(&self) -> bool {
        let summary = self.contents.summary().now_or_never().and_then(Result::ok);
        let anchors = summary.and_then(|summary| Anchors::of_note(&summary.note));
        !self.is_damaged.load(Ordering::Relaxed) && anchors.is_some_and(|anchors| anchors.is_significant())
    }

    pub(crate) fn empty(&self) {
        self.contents.replace_with(MemoryWitnessDisk::default());
    }
}

/// One run's way to its disk.
pub(super) struct DiskClient {
    pub world: Arc<World>,
    pub disk: Arc<SimDisk>,
}

#[async_trait]
impl WitnessDisk for DiskClient {
    async fn summary(&self) -> Result<WitnessSummary, LogError> {
        if self.disk.is_damaged.load(Ordering::Relaxed) {
            return Err(LogError::Untrustworthy("a bad sector".into()));
        }
        self.disk.contents.summary().await
    }

    async fn append(&self, mut records: PerLog<Vec<WitnessedRecord>>, note: Bytes) -> Result<(), LogError> {
        self.world.sleep_between(SYNC_TIMES.0, SYNC_TIMES.1).await;
        self.summary().await?;
        let bytes: usize = records.updates.iter().chain(&records.control).map(|record| record.payload.len()).sum();
        if self.disk.size.lock().is_some_and(|size| self.disk.contents.bytes() + bytes as u64 > size) {
            return Err(LogError::Unavailable("no space is left".into()));
        }
        for record in records.updates.iter_mut().chain(&mut records.control) {
            record.payload = copy_for_record(&record.payload);
        }
        let appending = || self.disk.contents.append(records.clone(), copy_for_record(&note)).now_or_never();
        attributing_to(None, appending).expect("a disk in memory never waits")
    }

    async fn read_after(&self, log: LogName, position: Position) -> Result<Vec<WitnessedRecord>, LogError> {
        self.disk.contents.read_after(log, position).await
    }

    async fn fill_gap(&self, log: LogName, mut records: Vec<WitnessedRecord>) -> Result<(), LogError> {
        records.iter_mut().for_each(|record| record.payload = copy_for_record(&record.payload));
        let filling = || self.disk.contents.fill_gap(log, records.clone()).now_or_never();
        attributing_to(None, filling).expect("a disk in memory never waits")
    }

    async fn keep_only(&self, kept: KeptRecords) -> Result<(), LogError> {
        self.disk.contents.keep_only(kept).await
    }

    fn room(&self) -> Room {
        let of_size = |size: u64| Room::of_disk(size, size.saturating_sub(self.disk.contents.bytes()));
        self.disk.size.lock().map_or(Room::Ample, of_size)
    }

    async fn reset(&self) -> Result<(), LogError> {
        self.disk.is_damaged.store(false, Ordering::Relaxed);
        self.disk.contents.reset().await
    }
}
