//! The update log as it is exported: what the cluster applies at each position, or else why it cannot.

use bytes::Bytes;
use tidewater_cluster::chunk_copy;
use tidewater_host::{Entry, Host, Store, StoreError};
use tidewater_model::{ClusterId, Omission, Position, Record};
use tidewater_protocol::control::{ControlState, Skips};

use crate::refusal::Refusal;

/// What the control log says of the update log.
pub struct ExportedLog {
    host: Host,
    cluster: ClusterId,
    skips: Skips,
    declared: Position,
}

impl ExportedLog {
    /// The host's update log is read for chunks that the store has lost.
    pub fn new(host: &Host, cluster: ClusterId, control: &ControlState) -> Self {
        Self { host: host.clone(), cluster, skips: Skips::of(control), declared: control.declared().cutoff }
    }

    /// The record to send for this entry, and the chunk to send after it. An outage is never taken for a loss.
    pub async fn frames(&self, entry: Entry, store: &dyn Store) -> Result<(Bytes, Option<Bytes>), Refusal> {
        let omission = match self.skips.decode(&entry).map(|attributed| attributed.record) {
            Ok(Record::Omitted(omission)) => omission,
            // A superstep has read something else there, however foreign this looks.
            Err(error) if entry.position <= self.declared => {
                Omission { may_lose_updates: true, ..Omission::of_record(&error) }
            }
            Err(error) => Omission::of_record(&error),
            Ok(Record::Bulk(chunk)) => {
                let loss = match store.get(&chunk.key(self.cluster)).await {
                    Ok(object) => match chunk.check(&object) {
                        Ok(()) => return Ok((entry.payload, Some(object))),
                        Err(error) => error.to_string(),
                    },
                    Err(StoreError::Missing(_)) => "that is missing".into(),
                    Err(outage) => return Err(outage.into()),
                };
                match chunk_copy::read(&self.host, entry.position, &chunk).await? {
                    Some(object) => return Ok((entry.payload, Some(object))),
                    None => Omission::of_chunk(&chunk, self.cluster, loss),
                }
            }
            // An empty position would be a frame without a checksum.
            Ok(record) if entry.payload.is_empty() => return Ok((record.encode(), None)),
            Ok(_) => return Ok((entry.payload, None)),
        };
        Ok((Record::Omitted(omission).encode(), None))
    }
}
