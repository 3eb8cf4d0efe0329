//! The update log as it is exported: what the cluster applies at each position, or else why it cannot.

use bytes::Bytes;
use tidewater_cluster::chunk_copy;
use tidewater_cluster::log::BeforeTimeJumps;
use tidewater_host::{Entry, Host, Store, StoreError};
use tidewater_model::export::EMPTY_POSITION;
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
    /// The host's update log is read for chunks that the store cannot give.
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
                let stored = match store.get(&chunk.key(self.cluster)).await {
                    Err(StoreError::Missing(_)) => {
                        store.get(&BeforeTimeJumps(self.cluster).chunk_key(entry.position)).await
                    }
                    // Without workers, a chunk that has been collected looks like an outage.
                    Err(outage) => {
                        store.get(&BeforeTimeJumps(self.cluster).chunk_key(entry.position)).await.or(Err(outage))
                    }
                    outcome => outcome,
                };
                let loss = match stored {
                    Ok(object) => match chunk.check(&object) {
                        Ok(()) => return Ok((entry.payload, Some(object))),
                        Err(error) => Ok(error.to_string()),
                    },
                    Err(StoreError::Missing(_)) => Ok("that is missing".into()),
                    Err(outage) => Err(outage),
                };
                // The copy stands in during an outage too, since a loss looks like one until workers have confirmed it.
                match chunk_copy::read(&self.host, entry.position, &chunk).await? {
                    Some(object) => return Ok((entry.payload, Some(object))),
                    None => Omission::of_chunk(&chunk, self.cluster, loss?),
                }
            }
            Ok(_) if entry.payload.is_empty() => return Ok((EMPTY_POSITION.clone(), None)),
            Ok(_) => return Ok((entry.payload, None)),
        };
        Ok((Record::Omitted(omission).encode(), None))
    }
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use tidewater_host::MemoryCluster;
    use tidewater_model::{BulkChunk, Edge, Source};

    use super::*;

    /// A store that fails every call with this error.
    struct FailingStore(StoreError);

    #[async_trait]
    impl Store for FailingStore {
        async fn put(&self, _key: &str, _object: Bytes) -> Result<(), StoreError> {
            Err(self.0.clone())
        }

        async fn get(&self, _key: &str) -> Result<Bytes, StoreError> {
            Err(self.0.clone())
        }

        async fn contains(&self, _key: &str) -> Result<bool, StoreError> {
            Err(self.0.clone())
        }

        async fn list(&self, _folder: &str) -> Result<Vec<String>, StoreError> {
            Err(self.0.clone())
        }

        async fn delete(&self, _key: &str) -> Result<(), StoreError> {
            Err(self.0.clone())
        }
    }

    #[test]
    fn a_chunk_is_omitted_only_if_it_has_no_copy_and_the_store_has_surely_lost_it() {
        let cluster = MemoryCluster::default();
        let host = cluster.host();
        let exported = ExportedLog::new(&host, ClusterId::default(), &ControlState::default());
        let calls = [Edge { src: 1, dst: 2, weight: 1, time: 50 }];
        let (chunk, object) = BulkChunk::pack(Source::new("import").unwrap(), 0, &calls);
        let record = Record::Bulk(chunk);
        let outage = FailingStore(StoreError::Unavailable("down".into()));
        let loss = FailingStore(StoreError::Missing("chunk".into()));
        cluster.block_on(async {
            let copy = chunk_copy::log_first_pieces(&*host.updates, &object).await.unwrap();
            let with_copy = host.updates.append(copy.encode_after(record.clone())).await.unwrap();
            let bare = host.updates.append(record.encode()).await.unwrap();
            let export = async |position: Position, store: &FailingStore| {
                exported.frames(host.updates.read_after(position - 1).next().await.unwrap(), store).await.ok()
            };
            for store in [&outage, &loss] {
                assert_eq!(export(with_copy, store).await.unwrap().1.as_ref(), Some(&object));
            }
            assert_eq!(export(bare, &outage).await, None);
            assert!(matches!(Record::decode(&export(bare, &loss).await.unwrap().0), Ok(Record::Omitted(_))));
        });
    }
}
