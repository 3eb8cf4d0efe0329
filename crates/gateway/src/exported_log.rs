//! The update log as it is exported: what the cluster applies at each position, or else why it cannot.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_engine::ControlState;
use tidewater_host::{Entry, Store, StoreError};
use tidewater_model::{Omission, Position, Record};

/// What the control log says of the update log.
pub struct ExportedLog {
    skipped: BTreeMap<Position, Omission>,
    declared: Position,
}

impl ExportedLog {
    pub fn new(control: &ControlState) -> Self {
        Self { skipped: control.skipped.clone(), declared: control.declared.cutoff }
    }

    /// The record to send for this entry, and the chunk to send after it. An outage is never taken for a loss.
    pub async fn frames(&self, entry: Entry, store: &dyn Store) -> Result<(Bytes, Option<Bytes>), StoreError> {
        let omission = match (self.skipped.get(&entry.position), Record::decode(&entry.payload)) {
            (Some(omission), _) => omission.clone(),
            // A superstep has read something else there, however foreign this looks.
            (None, Err(error)) if entry.position <= self.declared => {
                Omission { may_lose_updates: true, ..Omission::of_record(&error) }
            }
            (None, Err(error)) => Omission::of_record(&error),
            (None, Ok(Record::Bulk(chunk))) => match store.get(&chunk.key()).await {
                Ok(object) => match chunk.check(&object) {
                    Ok(()) => return Ok((entry.payload, Some(object))),
                    Err(error) => Omission::of_chunk(&chunk, error),
                },
                Err(StoreError::Missing(_)) => Omission::of_chunk(&chunk, "that is missing"),
                Err(outage) => return Err(outage),
            },
            (None, Ok(_)) => return Ok((entry.payload, None)),
        };
        Ok((Record::Omitted(omission).encode(), None))
    }
}
