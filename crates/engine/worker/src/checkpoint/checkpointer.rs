//! One worker's side of saving. The superstep pays for holding the graph still; the rest happens in the background.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use serde::Serialize;
use tidewater_cluster::store::mark_key;
use tidewater_compute::Base;
use tidewater_exchange::{Aggregate, Outbox, Peers};
use tidewater_graph::Journal;
use tidewater_host::{Host, Task};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;
use tidewater_protocol::store::checkpoint_keys::{FOLDER, Origin};
use tidewater_shard::Shard;

use super::plan::Barrier;
use super::tail::{Chain, Share};
use super::unpack::Compressed;
use super::upload::{Upload, Writer};

/// Roughly what a base takes for each vertex and each end of an edge. A journal that is larger gives way to a base.
const BYTES_PER_LOAD: usize = 2;

/// How far the workers are with their checkpoints. Each field but the last counts workers.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct SaveProgress {
    /// Those whose last delta is still on its way.
    pub unsaved_deltas: u64,
    /// Those whose last base is.
    pub unsaved_bases: u64,
    /// Those whose last attempt the store refused.
    pub failing: u64,
    /// Those that had no delta at the last barrier, because their journals had overflowed, or whose bases are lost.
    pub gaps: u64,
    /// Those whose deltas have grown larger than their bases.
    pub outgrown_bases: u64,
    /// The parts of their last bases, of those that are saved.
    pub base_parts: u64,
}

impl Aggregate for SaveProgress {
    const TAG: [u8; 4] = *b"save";
}

/// Saves a worker's shard at each barrier, and says how far that has come.
///
/// ```
/// use tidewater_worker::checkpoint::{Barrier, Checkpointer, SaveProgress, Urgency};
/// use tidewater_exchange::Outbox;
/// use tidewater_exchange as peers;
/// use tidewater_shard::Shard;
/// use tidewater_protocol::settings::Settings;
///
/// let objects = peers::in_memory(2, Settings::default(), async |mut peers| {
///     let (mut shard, mut checkpointer) = (Shard::empty(&peers), Checkpointer::new(&peers));
///     checkpointer.save(Barrier { number: 1, base: Some(Urgency::Urgent) }, &mut shard, None::<()>);
///     loop {
///         let mut outbox = Outbox::default();
///         checkpointer.report(&mut shard, &mut outbox);
///         shard.store().serve(usize::MAX);
///         if peers.exchange(outbox).await?.sum::<SaveProgress>().unsaved_bases == 0 {
///             return Ok(peers.host().store.list("checkpoints").await?);
///         }
///     }
/// })?;
/// assert!(objects[0].iter().any(|key| key.ends_with("/1.base-1")));
/// # Ok::<(), tidewater_protocol::error::EpochError>(())
/// ```
pub struct Checkpointer {
    host: Host,
    epoch: Arc<Epoch>,
    memory: MemoryGuard,
    delta: Option<Upload>,
    base: Option<Upload>,
    has_gap: bool,
    delta_bytes_since_base: usize,
    /// Barriers in a row, each with a saved delta that leads to it from the one before.
    saved: Vec<u64>,
    /// Whether the first of them has a saved base.
    is_saved_based: bool,
    /// The cache holds nothing that is older than this barrier.
    cache_cleared_before: u64,
    clearing: Option<Task>,
}

impl Checkpointer {
    /// Saves to the store and the cache of `peers`' host.
    pub fn new(peers: &Peers) -> Self {
        Self {
            host: peers.host().clone(),
            epoch: Arc::clone(peers.epoch()),
            memory: peers.memory().clone(),
            delta: None,
            base: None,
            has_gap: false,
            delta_bytes_since_base: 0,
            saved: Vec::new(),
            is_saved_based: false,
            cache_cleared_before: 0,
            clearing: None,
        }
    }

    /// Follows a change of term.
    pub fn begin_term(&mut self, epoch: &Arc<Epoch>) {
        self.epoch = Arc::clone(epoch);
    }

    /// Starts to save a shard that has been committed, and on the leader the sequencer's state.
    pub fn save(&mut self, barrier: Barrier, shard: &mut Shard, sequencer: Option<impl Serialize + Send + 'static>) {
        self.note_saved();
        if self.delta.as_ref().is_some_and(|delta| self.saved.last() != Some(&delta.barrier())) {
            (self.saved, self.is_saved_based) = Default::default();
        }
        let counts = shard.counts();
        let mut journal = self.restart_journal(shard);
        self.has_gap = journal.is_none();
        self.delta_bytes_since_base += journal.iter().flatten().map(Vec::len).sum::<usize>();
        journal.iter_mut().for_each(|parts| parts.push(Journal::closing_part(&counts)));
        let writer = || Writer::new(&self.host, &self.epoch, barrier);
        let base = self.base.as_ref().filter(|_| barrier.base.is_none());
        self.delta = Some(Upload::of_delta(writer(), shard.store().rank(), journal, sequencer, base));
        if barrier.base.is_some() {
            let base = Base::of(shard.store_mut(), self.epoch.settings.limits.base_part_bytes);
            self.base = Some(Upload::of_base(writer(), base, counts.seal()));
            self.delta_bytes_since_base = 0;
        }
    }

    fn restart_journal(&self, shard: &mut Shard) -> Option<Vec<Vec<u8>>> {
        // From the graph, since the last base may be from before an import, or not yet encoded.
        let counts = shard.counts();
        let graph_bytes = counts.load() as usize * BYTES_PER_LOAD + counts.activity_bytes as usize;
        let worthwhile_bytes = self.epoch.settings.limits.journal_bytes_min.max(graph_bytes);
        shard.journal().restart(worthwhile_bytes.min(self.memory.journal_bytes_max()))
    }

    /// Goes on after a refill, with a graph that is this `share`. Its next delta has all since the last that was saved,
    /// so the worker can be refilled again before it has a new base.
    pub(crate) fn resume(&mut self, share: Option<Share>, shard: &mut Shard) -> Result<(), EpochError> {
        let Some(Share { chain, entries }) = share else { return Ok(()) };
        (self.saved, self.is_saved_based) = ([vec![chain.base], chain.deltas].concat(), true);
        self.restart_journal(shard);
        if let Some(tail) = Compressed::of_tail(&entries) {
            shard.journal().extend(&tail.open()?);
        }
        Ok(())
    }

    /// What this worker has in the store, if that is a whole graph.
    pub(crate) fn chain(&mut self) -> Option<Chain> {
        self.note_saved();
        let (&base, deltas) = self.saved.split_first().filter(|_| self.is_saved_based)?;
        Some(Chain { base, deltas: deltas.to_vec() })
    }

    fn note_saved(&mut self) {
        let [delta, base] =
            [&self.delta, &self.base].map(|it| it.as_ref().filter(|it| !it.is_pending()).map(Upload::barrier));
        if let Some(barrier) = delta.filter(|barrier| self.saved.last() != Some(barrier)) {
            if self.has_gap {
                (self.saved, self.is_saved_based) = Default::default();
            }
            self.saved.push(barrier);
        }
        if let Some(position) = base.and_then(|base| self.saved.binary_search(&base).ok()) {
            self.saved.drain(..position);
            self.is_saved_based = true;
        }
    }

    /// Fails if saving a base has shown that the graph is not what was written to it. The next epoch loads a sound one.
    pub fn check(&self) -> Result<(), EpochError> {
        if self.base.as_ref().is_some_and(Upload::is_corrupt) { Err(EpochError::CorruptGraph) } else { Ok(()) }
    }

    /// Adds this worker's share of the [`SaveProgress`].
    pub fn report(&self, shard: &mut Shard, outbox: &mut Outbox) {
        // By then the deltas take about as long to replay as the base does to read. The next one counts too, so that
        // the first barrier after placement has been built has a base.
        let base_bytes = self.base.as_ref().map_or(0, Upload::encoded_bytes);
        let is_outgrown = shard.journal().length().is_none_or(|bytes| self.delta_bytes_since_base + bytes > base_bytes);
        outbox.add(SaveProgress {
            unsaved_deltas: self.delta.as_ref().is_some_and(Upload::is_pending).into(),
            unsaved_bases: self.base.as_ref().is_some_and(Upload::is_pending).into(),
            failing: self.delta.iter().chain(&self.base).any(Upload::is_failing).into(),
            gaps: (self.has_gap || self.delta.as_ref().is_some_and(Upload::lacks_base)).into(),
            outgrown_bases: is_outgrown.into(),
            base_parts: self.base.as_ref().map_or(0, Upload::saved_parts),
        });
    }

    /// Clears the cache of all that this cluster put there before the newest committed base.
    pub fn clear_cache_before(&mut self, base: u64) {
        if base <= self.cache_cleared_before {
            return;
        }
        self.cache_cleared_before = base;
        let cache = Arc::clone(&self.host.cache);
        let Epoch { cluster, nonce, .. } = *self.epoch;
        self.clearing = Some(Task::spawn(&*self.host.runtime, async move {
            // A worker's folder may be the store's, by mistake. What is stale in a cache is still needed there.
            if cache.contains(&mark_key(cluster)).await != Ok(false) {
                return;
            }
            let is_stale = |key: &String| {
                Origin::of(key).is_some_and(|it| it.cluster == cluster && (it.nonce != nonce || it.barrier < base))
            };
            for key in cache.list(FOLDER).await.unwrap_or_default().into_iter().filter(is_stale) {
                if let Err(error) = cache.delete(&key).await {
                    tracing::debug!("could not clear the cache: {error}");
                }
            }
        }));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_compute::Shape;
    use tidewater_exchange::in_memory;
    use tidewater_protocol::control::Checkpoint;
    use tidewater_protocol::settings::Settings;
    use tidewater_shard::apply::fixtures::{cycle, insert};

    use super::*;
    use crate::checkpoint::load::Loader;
    use crate::checkpoint::plan::Urgency;
    use crate::checkpoint::restore::Restored;
    use crate::leader::Sequencer;

    #[test]
    fn a_cache_that_is_the_clusters_store_is_not_cleared() {
        for is_the_store in [false, true] {
            let outcome = in_memory(1, Settings::default(), async move |peers| {
                let (host, old) = (
                    peers.host(),
                    tidewater_protocol::store::checkpoint_keys::key(
                        peers.epoch(),
                        1,
                        tidewater_protocol::store::checkpoint_keys::Kind::Sequencer,
                    ),
                );
                host.cache.put(&old, "".into()).await?;
                if is_the_store {
                    host.cache.put(&mark_key(peers.epoch().cluster), "".into()).await?;
                }
                let mut checkpointer = Checkpointer::new(&peers);
                checkpointer.clear_cache_before(2);
                host.runtime.sleep(Duration::from_secs(1)).await;
                Ok(host.cache.contains(&old).await?)
            });
            assert_eq!(outcome.unwrap(), [is_the_store]);
        }
    }

    #[test]
    fn a_base_that_lacks_its_seal_is_never_finished_and_ends_the_epoch() {
        for is_corrupt in [false, true] {
            let outcome = in_memory(1, Settings::default(), async move |mut peers| {
                let (mut shard, mut checkpointer) = (cycle(&mut peers, 20).await?, Checkpointer::new(&peers));
                shard.commit();
                let barrier = Barrier { number: 1, base: Some(Urgency::Urgent) };
                let (host, seal) = (peers.host(), shard.counts().seal() ^ u64::from(is_corrupt));
                let writer = Writer::new(host, peers.epoch(), barrier);
                checkpointer.base = Some(Upload::of_base(writer, Base::of(shard.store_mut(), 1 << 20), seal));
                shard.store().serving(peers.host().runtime.sleep(Duration::from_secs(60))).await;
                let first_part = tidewater_protocol::store::checkpoint_keys::key(
                    peers.epoch(),
                    1,
                    tidewater_protocol::store::checkpoint_keys::Kind::Base(0, 0),
                );
                Ok((checkpointer.check().is_ok(), host.store.contains(&first_part).await?))
            });
            assert_eq!(outcome.unwrap(), [(!is_corrupt, !is_corrupt)]);
        }
    }

    #[test]
    fn changes_that_would_take_much_of_the_memory_limit_give_way_to_a_base() {
        for (limit_bytes, gaps) in [(None, 0), (Some(4 << 20), 1)] {
            let outcome = in_memory(1, Settings::default(), async move |peers| {
                let mut peers = peers.with_memory_limit(limit_bytes);
                let (mut shard, mut checkpointer) = (cycle(&mut peers, 20).await?, Checkpointer::new(&peers));
                shard.commit();
                checkpointer.save(Barrier { number: 1, base: Some(Urgency::Urgent) }, &mut shard, None::<()>);
                // These take about a mebibyte in the journal.
                shard.apply_changes(&mut peers, (0..40_000).map(|id| insert(id, id + 2))).await?;
                shard.commit();
                checkpointer.save(Barrier { number: 2, base: None }, &mut shard, None::<()>);
                let mut outbox = Outbox::default();
                checkpointer.report(&mut shard, &mut outbox);
                Ok(peers.exchange(outbox).await?.sum::<SaveProgress>().gaps)
            });
            assert_eq!(outcome.unwrap(), [gaps]);
        }
    }

    #[test]
    fn a_chain_has_what_has_been_saved_since_a_base_and_ends_at_a_gap() {
        let outcome = in_memory(1, Settings::default(), async |mut peers| {
            let (mut shard, mut checkpointer) = (cycle(&mut peers, 20).await?, Checkpointer::new(&peers));
            shard.commit();
            let mut chains = Vec::new();
            for (number, has_base, has_gap) in [(1, true, true), (2, false, false), (3, false, true), (4, true, false)]
            {
                has_gap.then(|| *shard.journal() = Journal::default());
                checkpointer.save(
                    Barrier { number, base: has_base.then_some(Urgency::Urgent) },
                    &mut shard,
                    None::<()>,
                );
                shard.store().serving(peers.host().runtime.sleep(Duration::from_secs(1))).await;
                chains.push(checkpointer.chain().map(|chain| (chain.base, chain.deltas)));
            }
            Ok(chains)
        });
        assert_eq!(outcome.unwrap(), [[Some((1, vec![])), Some((1, vec![2])), None, Some((4, vec![]))]]);
    }

    #[test]
    fn a_base_and_the_delta_after_it_read_back_as_the_graph() {
        let outcome = in_memory(3, Settings::default(), async |mut peers| {
            let (mut shard, mut checkpointer) = (cycle(&mut peers, 20).await?, Checkpointer::new(&peers));
            for (number, base) in [(1, Some(Urgency::Paced)), (2, None)] {
                shard.apply_changes(&mut peers, [insert(number, 100)]).await?;
                shard.commit();
                checkpointer.save(Barrier { number, base }, &mut shard, peers.is_leader().then(Sequencer::default));
                shard.store().serving(peers.host().runtime.sleep(Duration::from_secs(1))).await;
            }
            let mut outbox = Outbox::default();
            checkpointer.report(&mut shard, &mut outbox);
            let progress: SaveProgress = peers.exchange(outbox).await?.sum();
            assert_eq!([progress.unsaved_deltas, progress.unsaved_bases, progress.gaps], [0; 3]);

            let checkpoint = Checkpoint { epoch: Arc::clone(peers.epoch()), base: 1, head: 2, cutoff: 0 };
            let Restored { graph, .. } = Restored::read(
                &Loader::new(peers.host(), peers.memory()),
                &checkpoint,
                &peers,
                &Shape::of(&peers),
                drop,
            )
            .await?;
            assert_eq!(Shard::new(&peers, graph).counts(), shard.counts());
            Ok(())
        });
        outcome.unwrap();
    }
}
