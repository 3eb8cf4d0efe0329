//! A witness's own disk: a copy of the records that it has read from both logs.

use std::ops::{Index, IndexMut, RangeInclusive};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_model::Position;

use crate::memory::lock;
use crate::{Host, Log, LogError};

/// One of a cluster's two logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum LogName {
    /// The log of updates.
    Updates,
    /// The log of epochs, supersteps and checkpoints.
    Control,
}

impl LogName {
    /// Both logs.
    pub const BOTH: [Self; 2] = [Self::Updates, Self::Control];

    /// This log, as the host reaches it.
    pub fn of(self, host: &Host) -> &Arc<dyn Log> {
        match self {
            Self::Updates => &host.updates,
            Self::Control => &host.control,
        }
    }
}

/// A value for each log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerLog<T> {
    /// For the log of updates.
    pub updates: T,
    /// For the control log.
    pub control: T,
}

impl<T> PerLog<T> {
    /// The value that a function gives for each log.
    pub fn from_fn(value: impl Fn(LogName) -> T) -> Self {
        Self { updates: value(LogName::Updates), control: value(LogName::Control) }
    }
}

impl<T> Index<LogName> for PerLog<T> {
    type Output = T;

    fn index(&self, log: LogName) -> &T {
        match log {
            LogName::Updates => &self.updates,
            LogName::Control => &self.control,
        }
    }
}

impl<T> IndexMut<LogName> for PerLog<T> {
    fn index_mut(&mut self, log: LogName) -> &mut T {
        match log {
            LogName::Updates => &mut self.updates,
            LogName::Control => &mut self.control,
        }
    }
}

/// A position in a log, with the running checksum up to there. The default lies before every record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Anchor {
    /// The last record that it covers.
    pub position: Position,
    /// The witness computes this, and the disk only keeps it.
    pub checksum: u64,
}

/// A record as a witness keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessedRecord {
    /// The record's own position, and the running checksum that includes it.
    pub anchor: Anchor,
    /// What was appended to the log.
    pub payload: Bytes,
}

/// How far a witness's disk has come. An empty disk has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessSummary {
    /// Those of the last record of each log.
    pub anchors: PerLog<Anchor>,
    /// Whatever else the witness must remember, as it was given with the last batch.
    pub note: Bytes,
}

/// The records of both logs that a witness's disk must keep.
pub type KeptRecords = PerLog<Vec<RangeInclusive<Position>>>;

/// How full a witness's disk is. A greater one is fuller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    /// The witness keeps all that any checkpoint could need.
    #[default]
    Ample,
    /// Under twice the margin is free. The witness keeps only what the two newest independent checkpoints need.
    Low,
    /// Under the margin is free. That is left to supersteps, since only they lead to a checkpoint, and so to more room.
    Margin,
}

impl Room {
    const MARGIN_BYTES_MAX: u64 = 512 << 20;

    /// The room on a disk of this size. Some file systems do not know their size, and give 0.
    pub fn of_disk(size_bytes: u64, free_bytes: u64) -> Self {
        match free_bytes.checked_div(Self::MARGIN_BYTES_MAX.min(size_bytes / 5)) {
            Some(0) => Self::Margin,
            Some(1) => Self::Low,
            _ => Self::Ample,
        }
    }
}

/// An append-only copy of both logs, with one writer. It may come back old, empty or damaged.
///
/// Each log's positions may start anywhere and have gaps. Damage to the last batch is [`LogError::Untrustworthy`], and
/// damage to any other leaves a gap.
#[async_trait]
pub trait WitnessDisk: Send + Sync {
    /// What is durable. It waits for an append that is under way, even one whose future was dropped.
    async fn summary(&self) -> Result<WitnessSummary, LogError>;

    /// Makes the records and the note durable in one sync. After a crash or a failure the disk has all or none of them.
    ///
    /// Positions rise within a batch. If a log's first is not beyond its anchor, that log's copy begins anew there.
    async fn append(&self, records: PerLog<Vec<WitnessedRecord>>, note: Bytes) -> Result<(), LogError>;

    /// Some of the first records that the disk has after `position`, in order, or none if it has none.
    async fn read_after(&self, log: LogName, position: Position) -> Result<Vec<WitnessedRecord>, LogError>;

    /// Adds consecutive records that belong in a gap of a log's copy.
    async fn fill_gap(&self, log: LogName, records: Vec<WitnessedRecord>) -> Result<(), LogError>;

    /// Allows all other records to be deleted. The summary stays.
    async fn keep_only(&self, kept: KeptRecords) -> Result<(), LogError>;

    /// How full the disk was at the end of the last append or summary.
    fn room(&self) -> Room;

    /// In what steps the disk frees room. A larger batch is kept or freed as a whole, however little of it is needed.
    fn step_bytes(&self) -> usize {
        usize::MAX
    }

    /// Begins again as an empty disk, even if it was damaged. A real disk sets what it had aside, and deletes nothing.
    async fn reset(&self) -> Result<(), LogError>;

    /// Deletes each copy that a reset has set aside, if its last note shows that it `is_superseded`.
    async fn delete_set_aside(&self, _is_superseded: &(dyn Fn(Bytes) -> bool + Sync)) -> Result<(), LogError> {
        Ok(())
    }
}

/// A witness's disk in memory. A clone is a separate copy, with which a test can take the disk back in time.
#[derive(Debug, Default)]
pub struct MemoryWitnessDisk(Mutex<Contents>);

#[derive(Clone, Debug, Default)]
struct Contents {
    summary: WitnessSummary,
    records: PerLog<Vec<WitnessedRecord>>,
}

impl MemoryWitnessDisk {
    /// The most records that one read returns, so that callers meet the end of a read.
    const READ_RECORDS_MAX: usize = 64;

    /// The size of its records.
    pub fn bytes(&self) -> u64 {
        let PerLog { updates, control } = &lock(&self.0).records;
        updates.iter().chain(control).map(|record| record.payload.len() as u64).sum()
    }

    /// Takes on the contents of another disk, such as an earlier clone or an empty one.
    pub fn replace_with(&self, other: Self) {
        *lock(&self.0) = std::mem::take(&mut lock(&other.0));
    }
}

impl Clone for MemoryWitnessDisk {
    fn clone(&self) -> Self {
        Self(Mutex::new(lock(&self.0).clone()))
    }
}

#[async_trait]
impl WitnessDisk for MemoryWitnessDisk {
    async fn summary(&self) -> Result<WitnessSummary, LogError> {
        Ok(lock(&self.0).summary.clone())
    }

    async fn append(&self, mut records: PerLog<Vec<WitnessedRecord>>, note: Bytes) -> Result<(), LogError> {
        let mut contents = lock(&self.0);
        for log in LogName::BOTH {
            let (Some(first), Some(last)) = (records[log].first(), records[log].last()) else { continue };
            if first.anchor.position <= contents.summary.anchors[log].position {
                contents.records[log].clear();
            }
            contents.summary.anchors[log] = last.anchor;
            contents.records[log].append(&mut records[log]);
        }
        contents.summary.note = note;
        Ok(())
    }

    async fn read_after(&self, log: LogName, position: Position) -> Result<Vec<WitnessedRecord>, LogError> {
        let records = &lock(&self.0).records[log];
        let first = records.partition_point(|record| record.anchor.position <= position);
        Ok(records[first..].iter().take(Self::READ_RECORDS_MAX).cloned().collect())
    }

    async fn fill_gap(&self, log: LogName, records: Vec<WitnessedRecord>) -> Result<(), LogError> {
        let copy = &mut lock(&self.0).records[log];
        copy.extend(records);
        copy.sort_by_key(|record| record.anchor.position);
        copy.dedup_by_key(|record| record.anchor.position);
        Ok(())
    }

    async fn keep_only(&self, kept: KeptRecords) -> Result<(), LogError> {
        let mut contents = lock(&self.0);
        for log in LogName::BOTH {
            contents.records[log].retain(|record| kept[log].iter().any(|it| it.contains(&record.anchor.position)));
        }
        Ok(())
    }

    fn room(&self) -> Room {
        Room::Ample
    }

    async fn reset(&self) -> Result<(), LogError> {
        self.replace_with(Self::default());
        Ok(())
    }
}
