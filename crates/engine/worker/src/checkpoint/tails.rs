//! Keeping each worker's [`Tail`] on another machine, so that its share can be loaded as of the last staged superstep.
//!
//! A superstep's step rides its commit exchange, and counts once that superstep is settled. The holder of a lone replica
//! also copies the saved objects to its own disk, so that a loss can be made good while the store is out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use tidewater_exchange::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_graph::Journal;
use tidewater_host::Task;
use tidewater_model::Rank;
use tidewater_protocol::epoch::{Epoch, Member};
use tidewater_protocol::error::EpochError;
use tidewater_shard::Shard;
use zstd::bulk::Compressor;

use super::load::Loader;
use super::plan::Barrier;
use super::tail::{Chain, Share, Step, Tail};
use crate::limits::checkpoint_upload::RETRY_PAUSE_MAX;

/// How many workers could be refilled.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Protected(pub u64);

impl Aggregate for Protected {
    const TAG: [u8; 4] = *b"tail";
}

/// One worker's own tail, and those that it holds of others, as of the last settled superstep.
#[derive(Default)]
pub(crate) struct Tails {
    own: Tail,
    /// Who has a copy of that.
    holder: Option<Member>,
    /// How much of the journal has been cut into steps.
    cut_bytes: usize,
    compressor: Option<Compressor<'static>>,
    held: BTreeMap<Rank, Held>,
    /// What has been sent, and to whom, in a superstep that may yet be undone.
    sent: Option<(Step, Member)>,
    received: Vec<(Rank, Message)>,
}

/// The whole tail for a holder that lacks it, and the step after that.
type Message = (Option<Tail>, Step);

/// What a superstep has added to the journal.
pub(crate) struct Cut {
    entries: Option<Bytes>,
    barrier: Option<u64>,
}

#[derive(Default)]
struct Held {
    tail: Tail,
    /// The last chain whose objects have all been copied to this worker's cache.
    cached: Option<Chain>,
    caching: Option<(Chain, Arc<AtomicBool>, Task)>,
}

impl Tails {
    /// Whether holders copy the saved objects too. Where another replica serves meanwhile, that would not pay.
    pub(crate) fn are_cached(epoch: &Epoch) -> bool {
        epoch.replicas == 1
    }

    /// Comes between the graph's commit and its barrier, at which the journal starts again.
    pub(crate) fn cut(&mut self, peers: &Peers, graph: &mut Shard, barrier: Option<Barrier>) -> Cut {
        let (closing, journal) = (Journal::closing_part(&graph.counts()), graph.journal());
        let fits = journal.length().is_some_and(|length| length - self.cut_bytes <= peers.memory().tail_bytes_max());
        let entries = fits.then(|| journal.since(self.cut_bytes)).flatten().and_then(|mut entries| {
            if !entries.is_empty() {
                entries.extend(closing);
                entries = self.compressor.get_or_insert_with(compressor).compress(&entries).ok()?;
            }
            Some(entries)
        });
        self.cut_bytes = journal.length().filter(|_| barrier.is_none()).unwrap_or(0);
        Cut { entries: entries.map(|it| it.into_boxed_slice().into()), barrier: barrier.map(|barrier| barrier.number) }
    }

    /// Sends the holder a superstep's entries, with the `chain` that this worker has saved by now.
    pub(crate) fn send(&mut self, peers: &Peers, cut: Cut, chain: Option<Chain>, outbox: &mut Outbox) {
        let epoch = peers.epoch();
        let Some(rank) = epoch.tail_holder(peers.rank()).filter(|_| epoch.can_refill()) else { return };
        let (Cut { entries, barrier }, holder) = (cut, epoch.member(rank));
        if let Some(barrier) = barrier {
            let held_bytes: usize = self.held.values().map(|held| held.tail.bytes()).sum();
            tracing::debug!(barrier, own_bytes = self.own.bytes(), held_bytes, "the tails are about at their longest");
        }
        let newest = chain.as_ref().or(self.own.chain());
        outbox.add(Protected((entries.is_some() && newest.is_some_and(|chain| self.own.follows(chain))).into()));

        let step = Step { entries, barrier, chain: chain.filter(|chain| Some(chain) != self.own.chain()) };
        let mut buffers = SendBuffers::default();
        buffers.write(rank, &((self.holder.as_ref() != Some(holder)).then_some(&self.own), &step));
        outbox.post(Channel::Tails, buffers);
        self.sent = Some((step, holder.clone()));
    }

    /// Takes in what the others have sent in this superstep.
    pub(crate) fn receive(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.received = inbox.items(Channel::Tails).collect::<Result<_, _>>()?;
        let is_known = |(owner, (whole, _)): &(Rank, Message)| whole.is_some() || self.held.contains_key(owner);
        self.received.iter().all(is_known).then_some(()).ok_or(EpochError::Inconsistent("a step came without its tail"))
    }

    /// Notes that every worker has staged the superstep whose steps were last sent and received.
    pub(crate) fn settle(&mut self, peers: &Peers) {
        let bytes_max = peers.memory().tail_bytes_max();
        (self.own, self.holder) = self.sent.take().map_or_else(Default::default, |(step, holder)| {
            let mut own = std::mem::take(&mut self.own);
            own.push(step, bytes_max);
            own.chain().map(Chain::head).into_iter().for_each(|head| own.forget_before(head));
            (own, Some(holder))
        });
        let mut before = std::mem::take(&mut self.held);
        for (owner, (whole, step)) in self.received.drain(..) {
            let held = self.held.entry(owner).or_insert(before.remove(&owner).unwrap_or_default());
            whole.into_iter().for_each(|whole| held.tail = whole);
            held.tail.push(step, bytes_max);
            if Self::are_cached(peers.epoch()) {
                held.keep_caching(peers, owner);
            }
            held.best_chain().map(Chain::head).into_iter().for_each(|head| held.tail.forget_before(head));
        }
    }

    /// The oldest base that it relies on the cache for.
    pub(crate) fn oldest_cached_base(&self) -> Option<u64> {
        self.held.values().filter_map(|held| Some(held.best_chain()?.base)).min()
    }

    /// Another worker's graph, if it holds that tail and that has no gap.
    pub(crate) fn held_share(&self, owner: Rank) -> Option<Share> {
        self.held.get(&owner).and_then(|held| held.tail.share(held.best_chain()?))
    }

    /// This worker's own.
    pub(crate) fn own_share(&self) -> Option<Share> {
        self.own.share(self.own.chain()?)
    }

    /// Those of a replacement that has loaded this share.
    pub(crate) fn inheriting(share: Share) -> Self {
        Self { own: Tail::of(share), ..Self::default() }
    }

    /// Goes on after a repair, with a graph that is as the last settled superstep left it, and the journal that it has now.
    pub(crate) fn resume(&mut self, graph: &mut Shard) {
        (self.holder, self.sent, self.received) = Default::default();
        self.cut_bytes = graph.journal().length().unwrap_or(0);
    }
}

/// It works on the superstep's own thread, so it is the quickest that codes the literals, which are mostly ids.
fn compressor() -> Compressor<'static> {
    Compressor::new(1).expect("that level exists")
}

impl Held {
    /// One that needs no store, if the tail still follows that.
    fn best_chain(&self) -> Option<&Chain> {
        let copied = self.caching.iter().filter(|(_, is_done, _)| is_done.load(Ordering::Acquire)).map(|it| &it.0);
        copied.chain(&self.cached).find(|chain| self.tail.follows(chain)).or(self.tail.chain())
    }

    fn keep_caching(&mut self, peers: &Peers, owner: Rank) {
        let newest = self.tail.chain();
        // A base that has been overtaken may be collected before it has been copied.
        let is_over = |(chain, is_done, _): &mut (Chain, Arc<AtomicBool>, Task)| {
            is_done.load(Ordering::Acquire) || newest.is_none_or(|newest| newest.base != chain.base)
        };
        if let Some((chain, ..)) = self.caching.take_if(is_over).filter(|it| it.1.load(Ordering::Acquire)) {
            self.cached = Some(chain);
        }
        let Some(chain) = newest.filter(|&chain| self.caching.is_none() && Some(chain) != self.cached.as_ref()) else {
            return;
        };
        let (host, epoch, memory) = (peers.host().clone(), Arc::clone(peers.epoch()), peers.memory().clone());
        let (wanted, cached, is_done) = (chain.clone(), self.cached.clone(), Arc::new(AtomicBool::new(false)));
        let finished = Arc::clone(&is_done);
        let task = Task::spawn(&*peers.host().runtime, async move {
            let loader =
                Loader::new(&host, &memory).asking(epoch.has_rank(owner).then(|| epoch.member(owner).address.clone()));
            while let Err(error) = loader.cache(&epoch, owner, &wanted, cached.as_ref()).await {
                tracing::debug!(owner, "could not copy another worker's checkpoint, and will try again: {error}");
                host.runtime.sleep(RETRY_PAUSE_MAX).await;
            }
            finished.store(true, Ordering::Release);
        });
        self.caching = Some((chain.clone(), is_done, task));
    }
}
