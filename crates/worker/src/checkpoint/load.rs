//! Reading a checkpoint back: from this worker's own disk if what is there checks out, and otherwise from the store.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_cluster::store::{Loss, read_again};
use tidewater_graph::Graph;
use tidewater_host::{Host, RETRY_PAUSE, StoreError};
use tidewater_model::Rank;
use tidewater_model::format::{FormatError, take};
use tidewater_protocol::control::Checkpoint;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{LOADED_BYTES_PER_STORED_BYTE, LOADED_SLOT_BYTES, MemoryGuard};
use tidewater_protocol::store::checkpoint_keys::{Kind, key};

use super::open;
use crate::leader::Sequencer;
use crate::limits::checkpoint_load::STORE_PATIENCE;

const FETCHES_AT_ONCE: usize = 32;

/// One worker's partition in a checkpoint, as it was stored.
pub(crate) struct Stored {
    pub(super) rank: Rank,
    pub(super) base: Vec<Vec<u8>>,
    pub(super) deltas: Vec<Vec<u8>>,
}

impl Stored {
    /// The graph that the worker held. `end_stage` is told as each stage ends.
    pub(crate) fn into_graph(
        self,
        ensure_room: impl Fn(u64) -> Result<(), EpochError>,
        mut end_stage: impl FnMut(&'static str),
    ) -> Result<Graph, EpochError> {
        let parts = self.base.iter().map(|part| Ok(split_part(part)?.1)).collect::<Result<Vec<_>, FormatError>>()?;
        let stored_bytes: usize = parts.iter().map(|part| part.len()).sum();
        let slot_bytes = u64::from(Graph::slot_count_in(&parts)?) * LOADED_SLOT_BYTES;
        ensure_room(stored_bytes as u64 * LOADED_BYTES_PER_STORED_BYTE + slot_bytes)?;
        let mut graph = Graph::from_parts(&parts)?;
        drop(self.base);
        end_stage("base");
        for delta in self.deltas {
            ensure_room(delta.len() as u64 * LOADED_BYTES_PER_STORED_BYTE)?;
            graph.replay(&delta)?;
        }
        // For indexing it.
        ensure_room(u64::from(graph.index().slot_count()) * LOADED_SLOT_BYTES)?;
        end_stage("deltas");
        Ok(graph.checked(self.rank)?)
    }
}

/// How many parts a base has, and this one's bytes.
pub(super) fn split_part(mut part: &[u8]) -> Result<(usize, &[u8]), FormatError> {
    take(&mut part)
}

pub(crate) struct Loader<'a> {
    host: &'a Host,
    memory: MemoryGuard,
    /// When the store began to fail, unless it has answered since. A long load must not count as a long outage.
    down_since: Mutex<Option<Duration>>,
    awaited: Mutex<Option<String>>,
    /// Retries take turns. A store that fails under many requests, but answers one, must not be given up for down: the
    /// replay's one probe would find it back, and every new epoch would fail in the same way.
    retry_turn: futures::lock::Mutex<()>,
}

impl<'a> Loader<'a> {
    pub(crate) fn new(host: &'a Host, memory: &MemoryGuard) -> Self {
        Self {
            host,
            memory: memory.clone(),
            down_since: Mutex::default(),
            awaited: Mutex::default(),
            retry_turn: Default::default(),
        }
    }

    pub(crate) async fn partition(&self, checkpoint: &Checkpoint, rank: Rank) -> Result<Stored, EpochError> {
        let (epoch, base) = (&checkpoint.epoch, checkpoint.base);
        let part = |number| key(epoch, base, Kind::Base(rank, number));
        let parts = async {
            let first = self.fetch(part(0)).await?;
            let others = self.fetch_all((1..split_part(&first)?.0).map(part)).await?;
            Ok([first].into_iter().chain(others).collect())
        };
        let deltas = (base..=checkpoint.head).skip(1).map(|barrier| key(epoch, barrier, Kind::Delta(rank)));
        let (base, deltas) = futures::try_join!(parts, self.fetch_all(deltas))?;
        Ok(Stored { rank, base, deltas })
    }

    /// What the leader saved of its own.
    pub(crate) async fn sequencer(&self, checkpoint: &Checkpoint) -> Result<Sequencer, EpochError> {
        Ok(Sequencer::decode(self.fetch(key(&checkpoint.epoch, checkpoint.head, Kind::Sequencer)).await?)?)
    }

    /// They are fetched in any order, so that one which is slow to come holds up no other.
    async fn fetch_all(&self, keys: impl Iterator<Item = String>) -> Result<Vec<Vec<u8>>, EpochError> {
        let fetches =
            stream::iter(keys.enumerate()).map(|(number, key)| self.fetch(key).map_ok(move |got| (number, got)));
        let objects: BTreeMap<usize, Vec<u8>> = fetches.buffer_unordered(FETCHES_AT_ONCE).try_collect().await?;
        Ok(objects.into_values().collect())
    }

    async fn fetch(&self, key: String) -> Result<Vec<u8>, EpochError> {
        self.memory.check()?;
        if let Some(contents) = self.host.cache.get(&key).await.ok().and_then(|object| open(&key, &object).ok()) {
            return Ok(contents);
        }
        let mut turn = None;
        loop {
            let answer = self.host.store.get(&key).await;
            drop(turn);
            match read_again(self.host, &key, answer, |object| open(&key, object)).await {
                Err(Loss::Store(error @ StoreError::Unavailable(_))) => {
                    let now = self.host.runtime.now();
                    if now >= *self.down_since.lock().get_or_insert(now) + STORE_PATIENCE {
                        *self.awaited.lock() = Some(key);
                        return Err(error.into());
                    }
                }
                outcome => {
                    *self.down_since.lock() = None;
                    return outcome.map_err(|loss| match loss {
                        Loss::Store(error) => error.into(),
                        Loss::Damaged(error) => error.into(),
                    });
                }
            }
            self.host.runtime.sleep(RETRY_PAUSE).await;
            turn = Some(self.retry_turn.lock().await);
        }
    }

    /// From now on it waits for the store as if that had never failed.
    pub(crate) fn renew_patience(&self) {
        *self.down_since.lock() = None;
    }

    /// The object for which it last gave up waiting, if it has since this was last called.
    pub(crate) fn take_awaited(&self) -> Option<String> {
        self.awaited.lock().take()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use bytes::Bytes;
    use tidewater_host::{MemoryCluster, Store};

    use super::*;
    use crate::checkpoint::seal;

    /// It fails every read that overlaps another.
    struct Overloaded {
        host: Host,
        begun: AtomicUsize,
        ended: AtomicUsize,
    }

    #[async_trait::async_trait]
    impl Store for Overloaded {
        async fn get(&self, key: &str) -> Result<Bytes, StoreError> {
            let ended = self.ended.load(Ordering::Relaxed);
            self.begun.fetch_add(1, Ordering::Relaxed);
            self.host.runtime.sleep(Duration::from_millis(5)).await;
            self.ended.fetch_add(1, Ordering::Relaxed);
            if self.begun.load(Ordering::Relaxed) > ended + 1 {
                return Err(StoreError::Unavailable("overloaded".into()));
            }
            self.host.store.get(key).await
        }

        async fn put(&self, key: &str, object: Bytes) -> Result<(), StoreError> {
            self.host.store.put(key, object).await
        }

        async fn contains(&self, key: &str) -> Result<bool, StoreError> {
            self.host.store.contains(key).await
        }

        async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
            self.host.store.list(folder).await
        }

        async fn delete(&self, key: &str) -> Result<(), StoreError> {
            self.host.store.delete(key).await
        }
    }

    #[test]
    fn a_store_that_answers_only_one_read_at_a_time_is_not_given_up() {
        let cluster = MemoryCluster::default();
        let store = Overloaded { host: cluster.host(), begun: 0.into(), ended: 0.into() };
        let (host, keys) = (Host { store: Arc::new(store), ..cluster.host() }, (0..40).map(|it| format!("part/{it}")));
        for key in keys.clone() {
            cluster.block_on(host.store.put(&key, seal(&key, vec![vec![7]]))).unwrap();
        }
        assert_eq!(
            cluster.block_on(Loader::new(&host, &MemoryGuard::new(&host.runtime, None)).fetch_all(keys)).unwrap(),
            [[7]; 40]
        );
    }
}
