//! Reading a checkpoint back: from this worker's own disk if what is there checks out, and otherwise from the store.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_cluster::store::{Loss, read_again};
use tidewater_compute::Shape;
use tidewater_host::{Address, Host, RETRY_PAUSE, StoreError};
use tidewater_model::Rank;
use tidewater_protocol::control::Checkpoint;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;
use tidewater_protocol::messages::to_worker;
use tidewater_protocol::rpc::ask;
use tidewater_protocol::store::checkpoint_keys::{Kind, key};

use super::tail::{Chain, Share};
use super::unpack::{Compressed, Unpacking};
use crate::leader::Sequencer;
use crate::limits::checkpoint_load::{PEER_LIMIT, STORE_PATIENCE};

const FETCHES_AT_ONCE: usize = 32;

pub(crate) struct Loader<'a> {
    host: &'a Host,
    memory: MemoryGuard,
    /// A worker whose cache is asked before the store.
    peer: Option<Address>,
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
            peer: None,
            down_since: Mutex::default(),
            awaited: Mutex::default(),
            retry_turn: Default::default(),
        }
    }

    /// The same, with the help of a worker that may have cached the objects.
    pub(crate) fn asking(self, peer: Option<Address>) -> Self {
        Self { peer, ..self }
    }

    /// The graph that one worker held. `end_stage` is told as each stage ends.
    pub(crate) async fn graph(
        &self,
        checkpoint: &Checkpoint,
        rank: Rank,
        shape: &Shape,
        end_stage: impl FnMut(&'static str),
    ) -> Result<tidewater_lanes::Store, EpochError> {
        let chain = Chain { base: checkpoint.base, deltas: Vec::from_iter(checkpoint.base + 1..=checkpoint.head) };
        self.share(&checkpoint.epoch, rank, &Share { chain, entries: Vec::new() }, shape, end_stage).await
    }

    /// The same for any chain of an epoch's objects, and a tail after it.
    pub(crate) async fn share(
        &self,
        epoch: &Epoch,
        rank: Rank,
        Share { chain, entries }: &Share,
        shape: &Shape,
        mut end_stage: impl FnMut(&'static str),
    ) -> Result<tidewater_lanes::Store, EpochError> {
        let part = |number| key(epoch, chain.base, Kind::Base(rank, number));
        let parts = async {
            let first = self.fetch(part(0)).await?;
            let keys = Vec::from_iter((1..first.part_count()?).map(part));
            let others = self.fetch_first_of(&keys, FETCHES_AT_ONCE, u64::MAX).await?;
            Ok([first].into_iter().chain(others).collect())
        };
        // A base is smaller than its graph, but deltas have no such bound. So under a limit only a few wait at a time.
        let keys = Vec::from_iter(chain.deltas.iter().map(|&barrier| key(epoch, barrier, Kind::Delta(rank))));
        let fitting =
            self.memory.limit_bytes().and_then(|it| it.checked_div(epoch.settings.limits.journal_bytes_min as u64));
        let at_once = fitting.map_or(FETCHES_AT_ONCE, |count| count.clamp(1, FETCHES_AT_ONCE as u64) as usize);
        let deltas_from = |first: usize| self.fetch_first_of(&keys[first..], at_once, self.memory.buffer_bytes_max());
        let (parts, mut deltas) = futures::try_join!(parts, deltas_from(0))?;
        end_stage("fetch");
        let mut unpacking = Unpacking::of_base(parts, shape, |bytes| self.memory.ensure_room(bytes))?;
        end_stage("base");
        let mut replayed = 0;
        while !deltas.is_empty() {
            replayed += deltas.len();
            deltas.into_iter().try_for_each(|delta| unpacking.replay(delta))?;
            deltas = deltas_from(replayed).await?;
        }
        Compressed::of_tail(entries).into_iter().try_for_each(|tail| unpacking.replay(tail))?;
        end_stage("deltas");
        unpacking.finish(rank)
    }

    /// Copies another worker's objects to this one's cache, one at a time, but for those that are `cached` already.
    pub(super) async fn cache(
        &self,
        epoch: &Epoch,
        rank: Rank,
        chain: &Chain,
        cached: Option<&Chain>,
    ) -> Result<(), EpochError> {
        let copy = async |barrier, kind| {
            let key = key(epoch, barrier, kind);
            if let Some(contents) = self.cached(&key).await {
                return Ok::<_, EpochError>(contents);
            }
            let object = self.host.store.get(&key).await?;
            let contents = Compressed::of(&key, &object)?;
            self.host.cache.put(&key, object).await?;
            Ok(contents)
        };
        let cached = cached.filter(|cached| cached.base == chain.base);
        if cached.is_none() {
            for number in 1..copy(chain.base, Kind::Base(rank, 0)).await?.part_count()? {
                copy(chain.base, Kind::Base(rank, number)).await?;
            }
        }
        let head = cached.map_or(0, Chain::head);
        for &barrier in &chain.deltas[chain.deltas.partition_point(|&barrier| barrier <= head)..] {
            copy(barrier, Kind::Delta(rank)).await?;
        }
        Ok(())
    }

    /// An object from this worker's cache, or else from the peer's. Such a one is then cached here too.
    async fn cached(&self, key: &str) -> Option<Compressed> {
        if let Some(contents) = self.host.cache.get(key).await.ok().and_then(|it| Compressed::of(key, &it).ok()) {
            return Some(contents);
        }
        let object = ask(self.host, self.peer.as_ref()?, &to_worker::Cached { key: key.into() }, PEER_LIMIT).await??;
        let contents = Compressed::of(key, &object).ok()?;
        drop(self.host.cache.put(key, object).await);
        Some(contents)
    }

    /// What the leader saved of its own.
    pub(crate) async fn sequencer(&self, checkpoint: &Checkpoint) -> Result<Sequencer, EpochError> {
        Ok(Sequencer::decode(self.fetch(key(&checkpoint.epoch, checkpoint.head, Kind::Sequencer)).await?.open()?)?)
    }

    /// The first objects of a list. It asks for no further one once `bytes_max` have come. They are fetched in any order, so
    /// that one which is slow to come holds up no other.
    async fn fetch_first_of(
        &self,
        keys: &[String],
        at_once: usize,
        bytes_max: u64,
    ) -> Result<Vec<Compressed>, EpochError> {
        let bytes = AtomicU64::new(0);
        let numbers =
            (0..keys.len()).map_while(|number| (bytes.load(Ordering::Relaxed) <= bytes_max).then_some(number));
        let mut fetches = stream::iter(numbers)
            .map(|number| self.fetch(keys[number].clone()).map_ok(move |object| (number, object)))
            .buffer_unordered(at_once);
        let mut objects = BTreeMap::new();
        while let Some((number, object)) = fetches.try_next().await? {
            bytes.fetch_add(object.bytes(), Ordering::Relaxed);
            objects.insert(number, object);
        }
        Ok(objects.into_values().collect())
    }

    async fn fetch(&self, key: String) -> Result<Compressed, EpochError> {
        self.memory.check()?;
        if let Some(contents) = self.cached(&key).await {
            return Ok(contents);
        }
        let mut turn = None;
        loop {
            let answer = self.host.store.get(&key).await;
            drop(turn);
            match read_again(self.host, &key, answer, |object| Compressed::of(&key, object)).await {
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
    use std::sync::atomic::AtomicUsize;

    use bytes::Bytes;
    use tidewater_host::{MemoryCluster, Store};
    use tidewater_protocol::store::checkpoint_objects::seal;

    use super::*;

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
        let loader = Loader::new(&host, &MemoryGuard::new(&host.runtime, None));
        let objects =
            cluster.block_on(loader.fetch_first_of(&Vec::from_iter(keys), FETCHES_AT_ONCE, u64::MAX)).unwrap();
        assert_eq!(Vec::from_iter(objects.iter().map(|object| object.open().unwrap())), [[7]; 40]);
    }
}
