//! The update log as it is exported: what the cluster applies at each position, or else why it cannot.

use bytes::Bytes;
use tidewater_engine::{ControlState, Skips};
use tidewater_host::{Entry, Store, StoreError};
use tidewater_model::{ClusterId, Omission, Position, Record};

/// What the control log says of the update log.
pub struct ExportedLog {
    cluster: ClusterId,
    skips: Skips,
    declared: Position,
}

impl ExportedLog {
    pub fn new(cluster: ClusterId, control: &ControlState) -> Self {
        Self { cluster, skips: Skips::of(control), declared: control.declared.cutoff }
    }

    /// The record to send for this entry, and the chunk to send after it. An outage is never taken for a loss.
    pub async fn frames(&self, entry: Entry, store: &dyn Store) -> Result<(Bytes, Option<Bytes>), StoreError> {
        let omission = match self.skips.decode(&entry).map(|attributed| attributed.record) {
            Ok(Record::Omitted(omission)) => omission,
            // A superstep has read something else there, however foreign this looks.
            Err(error) if entry.position <= self.declared => {
                Omission { may_lose_updates: true, ..Omission::of_record(&error) }
            }
            Err(error) => Omission::of_record(&error),
            Ok(Record::Bulk(chunk)) => match store.get(&chunk.key(self.cluster)).await {
                Ok(object) => match chunk.check(&object) {
                    Ok(()) => return Ok((entry.payload, Some(object))),
                    Err(error) => Omission::of_chunk(&chunk, self.cluster, error),
                },
                Err(StoreError::Missing(_)) => Omission::of_chunk(&chunk, self.cluster, "that is missing"),
                Err(outage) => return Err(outage),
            },
            // An empty position would be a frame without a checksum.
            Ok(record) if entry.payload.is_empty() => return Ok((record.encode(), None)),
            Ok(_) => return Ok((entry.payload, None)),
        };
        Ok((Record::Omitted(omission).encode(), None))
    }
}
