//! Knowing a log by one of its records.

use serde::{Deserialize, Serialize};
use tidewater_host::{Log, LogError};
use tidewater_model::Position;
use tidewater_model::hash::checksum;

/// A record that no other log is likely to have in the same place. A consistency check would not do, since all are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RecordId {
    /// Where the record is.
    pub position: Position,
    /// The checksum of its bytes.
    pub checksum: u64,
}

impl RecordId {
    /// The record that an append of `payload` has put at `position`.
    pub fn new(position: Position, payload: &[u8]) -> Self {
        Self { position, checksum: checksum(0, payload) }
    }

    /// Whether a log has this very record. It may wait for ever on one that has none at that position.
    pub async fn is_in(self, log: &dyn Log) -> Result<bool, LogError> {
        let entry = log.read_after(self.position.saturating_sub(1)).next().await?;
        Ok(Self::new(entry.position, &entry.payload) == self)
    }
}
