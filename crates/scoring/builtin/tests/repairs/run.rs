//! A run of supersteps in which workers die, are repaired, and come back empty.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_exchange::{Peers, in_memory};
use tidewater_host::{Host, Lanes, MemoryCluster};
use tidewater_lanes::Slot;
use tidewater_model::{Rank, Superstep};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::settings::Settings;
use tidewater_shard::orphans::Loss;

use crate::calls::HUB;
use crate::network::{Death, Link};
use crate::worker::{Base, Worker, term_without};

/// Shorter than the pause before a probe. Time passes only once every worker is waiting.
const STALL: Duration = Duration::from_millis(100);

struct Node {
    link: Arc<Link>,
    peers: Peers,
    worker: Worker,
    /// The graph as it was last settled, which is what its base and its tail have. One that has just joined has none.
    settled: Option<Base>,
}

/// What a run has been through, so that a test can tell that its scene was set.
#[derive(Debug, Default)]
pub struct Coverage {
    /// Work that was stopped with the survivors at different hops.
    pub uneven_stops: usize,
    pub adopted_hubs: usize,
    pub adopted_by_empty_workers: usize,
}

pub struct Run {
    cluster: MemoryCluster,
    seed: u64,
    first: Arc<Epoch>,
    /// The term of the settled superstep.
    settled_term: Arc<Epoch>,
    term: Arc<Epoch>,
    superstep: Superstep,
    nodes: BTreeMap<Rank, Node>,
    /// The settled graphs of the workers that have been lost since.
    lost: BTreeMap<Rank, Base>,
    /// Whether a planned term has yet to make its first exchange.
    is_handing_over: bool,
    pub coverage: RefCell<Coverage>,
}

impl Run {
    pub fn new(workers: usize, settings: Settings, seed: u64) -> Self {
        let first = in_memory(workers, settings, async |peers| Ok(Arc::clone(peers.epoch()))).unwrap().remove(0);
        let term = term_without(&first, 0, &[]);
        let mut run = Self {
            cluster: MemoryCluster::default(),
            seed,
            first,
            settled_term: Arc::clone(&term),
            term,
            superstep: 0,
            nodes: BTreeMap::new(),
            lost: BTreeMap::new(),
            is_handing_over: false,
            coverage: RefCell::default(),
        };
        (0..workers).for_each(|rank| run.start(rank));
        run
    }

    /// Runs the next superstep and settles it. Returns sums that do not depend on placement.
    pub fn complete(&mut self) -> [u64; 5] {
        let work = self.next_work();
        let shares = self.cluster.block_on(try_join_all(self.nodes.values_mut().map(async |node| {
            work(node).await?;
            node.worker.settle(&node.peers);
            node.settled = Some(node.worker.save());
            Ok::<_, EpochError>(node.worker.shares())
        })));
        self.superstep += 1;
        self.settled_term = Arc::clone(&self.term);
        self.lost.clear();
        let shares = shares.unwrap();
        std::array::from_fn(|index| shares.iter().map(|share| share[index]).fold(0, u64::wrapping_add))
    }

    /// Runs the next superstep until these deaths stall it. A repair must follow. Returns whether all had finished.
    pub fn interrupt(&mut self, deaths: &[(Rank, Death)]) -> bool {
        let work = self.next_work();
        self.stall(deaths, work)
    }

    /// Begins a term without some workers, and repairs their loss.
    pub fn repair(&mut self, lost: &[Rank]) {
        let adopt = self.next_repair(lost);
        let coverage = &self.coverage;
        let repairs = self.nodes.values_mut().map(async |node| {
            let was_empty = node.settled.is_none();
            let adopted = adopt(node).await?;
            let store = node.worker.shard.store();
            let hub = store.find(HUB).filter(|&slot| store.head(slot).place().is_hub());
            let mut coverage = coverage.borrow_mut();
            coverage.adopted_hubs += usize::from(hub.is_some_and(|hub| adopted.contains(&hub)));
            coverage.adopted_by_empty_workers += usize::from(was_empty && !adopted.is_empty());
            Ok::<(), EpochError>(())
        });
        self.cluster.block_on(try_join_all(repairs)).unwrap();
    }

    /// The same until another death stalls the repair. Returns whether all had finished.
    pub fn interrupt_repair(&mut self, lost: &[Rank], death: (Rank, Death)) -> bool {
        let adopt = self.next_repair(lost);
        self.stall(&[death], async |node| adopt(node).await.map(drop))
    }

    /// Begins a planned term in which the vacant ranks have empty workers.
    pub fn refill(&mut self) {
        self.begin_term(&[]);
        let vacant = Vec::from_iter(self.first.ranks().filter(|rank| !self.nodes.contains_key(rank)));
        vacant.into_iter().for_each(|rank| self.start(rank));
        self.is_handing_over = true;
    }

    fn start(&mut self, rank: Rank) {
        let host = self.cluster.host();
        let link = Arc::new(Link::new(Arc::clone(&host.network)));
        self.cluster.serve(self.first.member(rank).address.clone(), link.clone());
        let peers = Peers::new(&Host { network: link.clone(), ..host }, &self.term, rank, &link.mailbox);
        let peers = peers.with_lanes(Lanes::shuffled(1 + (self.seed as usize + rank) % 3, self.seed));
        let worker = Worker::empty(&peers).unwrap();
        self.nodes.insert(rank, Node { link, peers, worker, settled: None });
    }

    fn begin_term(&mut self, vacant: &[Rank]) {
        self.term = term_without(&self.first, self.term.term.number + 1, vacant);
        self.nodes.values_mut().for_each(|node| node.peers.begin_term(&self.term));
    }

    /// All that a worker does between two settlings.
    fn next_work(&mut self) -> impl AsyncFn(&mut Node) -> Result<(), EpochError> + use<> {
        let is_handing_over = std::mem::take(&mut self.is_handing_over);
        let Self { seed, superstep, .. } = *self;
        async move |Node { peers, worker, .. }| {
            if is_handing_over {
                worker.send_buckets(peers).await?;
            }
            worker.migrate(peers).await?;
            worker.superstep(peers, seed, superstep).await
        }
    }

    fn next_repair(&mut self, lost: &[Rank]) -> impl AsyncFn(&mut Node) -> Result<Vec<Slot>, EpochError> + use<> {
        self.lost.extend(lost.iter().filter_map(|rank| Some((*rank, self.nodes.remove(rank)?.settled?))));
        self.begin_term(&Vec::from_iter(self.first.ranks().filter(|rank| !self.nodes.contains_key(rank))));
        let survivors = Vec::from_iter(self.nodes.iter().filter(|it| it.1.settled.is_some()).map(|it| *it.0));
        let orphans = self.lost.keys().map(|&rank| (rank, survivors[rank % survivors.len()])).collect();
        let loss = Loss { before: Arc::clone(&self.settled_term), survivors, orphans };
        let bases = Vec::from_iter(self.lost.values().cloned());
        async move |Node { peers, worker, .. }| worker.repair(peers, &loss, &bases).await
    }

    fn stall(&mut self, deaths: &[(Rank, Death)], work: impl AsyncFn(&mut Node) -> Result<(), EpochError>) -> bool {
        deaths.iter().for_each(|&(rank, death)| self.nodes[&rank].link.fail_at(Some(death)));
        let runtime = self.cluster.host().runtime;
        let attempts = self.nodes.values_mut().map(async |node| runtime.within(STALL, work(node)).await.transpose());
        let finished = self.cluster.block_on(try_join_all(attempts)).unwrap();

        let survivors = self.nodes.iter().filter(|(rank, _)| deaths.iter().all(|death| death.0 != **rank));
        let hops = BTreeSet::from_iter(survivors.map(|(_, node)| node.link.last_hop()));
        self.coverage.get_mut().uneven_stops += usize::from(hops.len() > 1);
        self.nodes.values().for_each(|node| node.link.fail_at(None));
        finished.iter().all(Option::is_some)
    }
}
