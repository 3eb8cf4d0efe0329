//! What a leader found wrong with the update log, in a form that can be looked for again.

use tidewater_model::Position;
use tidewater_model::hash::mix_all;

use crate::record_id::RecordId;

/// The very test that the log failed. A log that passes it has therefore changed since, however soon that was.
#[derive(Clone, Copy, Debug)]
pub enum LogMismatch {
    /// It did not give these records.
    Lacks(Stretch),
    /// It gave this record, which will not do.
    Has {
        /// The position of the record before.
        after: Position,
        /// What came next.
        record: RecordId,
    },
    /// It refused an append.
    Refuses,
}

/// Some records in a row, known by the running checksum before and after them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Stretch {
    pub after: Position,
    pub checksum_before: u64,
    pub until: Position,
    pub checksum: u64,
}

impl Stretch {
    /// One with no records yet.
    pub fn empty(after: Position, checksum: u64) -> Self {
        Self { after, checksum_before: checksum, until: after, checksum }
    }

    /// The stretch that holds only this record.
    pub fn of(record: RecordId) -> Self {
        Self::empty(record.position.saturating_sub(1), 0).and(record)
    }

    /// The same with the next record.
    pub fn and(self, RecordId { position, checksum }: RecordId) -> Self {
        Self { until: position, checksum: running_checksum(self.checksum, position, checksum), ..self }
    }
}

/// That of a log's records, given that of those before this one.
pub fn running_checksum(before: u64, position: Position, checksum: u64) -> u64 {
    mix_all([before, position, checksum])
}
