//! What holds a worker's vertices and computes on them. There are two kinds, which give the same results bit for bit.

mod paged;
mod saving;
pub(crate) mod scrubber;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use tidewater_graph::{Counts, Journal, Partition};
use tidewater_lanes::Store;
use tidewater_model::{Inserts, Rank, Time};
use tidewater_placement::partitioner::Hints;
use tidewater_placement::{LoadReport, LocalGraph, MigrationStep, Policy};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{Digests, PinId, ProgramSet, Summary};

pub use self::paged::PagedCore;
pub use self::saving::{Base, Encoded, Loaded, Replaying, Shape};
use crate::Catalog;
use crate::exchange::{Inbox, Outbox, Peers};
use crate::lanes::LanesCore;
use crate::migrate::{LastPlan, Migration, Moves};
use crate::publish::{Pins, Published, Publisher};
use crate::rounds::Publication;
use crate::shard::Shard;

/// The kinds of [`Core`]. All workers of an epoch must have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CoreKind {
    /// One thread, on pages that are copied on write, as in earlier releases. It takes more CPU and memory, and repairs only a
    /// lone replica. Choose it to rule out a fault of the other. `journal/lanes-threads.md` has the figures.
    Paged,
    /// Several threads, on [lanes](crate::lanes) that are edited in place.
    #[default]
    Lanes,
}

/// Makes a worker's placement policy, given its rank and a seed.
pub type PolicyMaker = Arc<dyn Fn(Rank, u64) -> Box<dyn AnyPolicy> + Send + Sync>;

/// A placement policy that suits either core.
pub trait AnyPolicy: Policy<Partition> + Policy<Store> {}

impl<P: Policy<Partition> + Policy<Store>> AnyPolicy for P {}

/// What a worker makes each epoch's core from.
#[derive(Clone, Default)]
#[allow(missing_docs)]
pub struct CoreMaker {
    pub kind: CoreKind,
    pub catalog: Catalog,
    /// A policy to use instead of the one that the settings name.
    pub policy: Option<PolicyMaker>,
    pub last_plan: LastPlan,
}

impl CoreMaker {
    /// A core with a share of the empty graph.
    pub fn empty(&self, peers: &Peers) -> Result<Box<dyn Core>, EpochError> {
        self.open(peers, Shape::of(self.kind, peers).empty(peers.rank()))
    }

    /// A core with a graph that has been loaded. It has no results, so its first superstep must be a full run.
    pub fn open(&self, peers: &Peers, graph: Loaded) -> Result<Box<dyn Core>, EpochError> {
        match graph {
            Loaded::Paged(graph) => Ok(Box::new(PagedCore::new(self, peers, Shard::new(peers, *graph)))),
            Loaded::Lanes(store) => Ok(Box::new(LanesCore::new(self, peers, store))),
        }
    }

    /// A new policy for this worker. `narrow` takes the one that was given as a policy for one kind of graph.
    pub(crate) fn policy_for<G: LocalGraph>(
        &self,
        peers: &Peers,
        narrow: fn(Box<dyn AnyPolicy>) -> Box<dyn Policy<G>>,
    ) -> Box<dyn Policy<G>> {
        let (rank, epoch) = (peers.rank(), peers.epoch());
        let mut policy = match &self.policy {
            Some(make) => narrow(make(rank, epoch.nonce)),
            None => epoch.settings.placement.policy(rank, epoch.nonce),
        };
        policy.use_lanes(peers.lanes());
        policy
    }
}

/// How much a core holds.
#[derive(Clone, Debug, Default)]
pub struct Holding {
    /// Its size and cut, with what the placement policy has to add.
    pub load: LoadReport,
    /// How many marks it has. One with a long note counts twice.
    pub marks: u64,
    /// The same for each token, by its hash.
    pub marks_by_token: Vec<(u64, u64)>,
    /// About what the programs keep for each slot.
    pub program_slot_bytes: u64,
    /// The size of the pieces that it holds of other workers' partitions.
    pub piece_bytes: u64,
}

/// A committed graph, as checkpoints need it.
pub trait Saveable: Send {
    /// Whose graph it is.
    fn rank(&self) -> Rank;

    /// Its size and checksums.
    fn counts(&self) -> Counts;

    /// What has changed since the last checkpoint barrier.
    fn journal(&mut self) -> &mut Journal;

    /// The graph as it is now, for a base that is saved in the background.
    fn base(&mut self, part_bytes: usize) -> Base;

    /// Notes the new places of vertices that a recovery shares out.
    fn absorb_moves(&mut self, inbox: &Inbox) -> Result<(), EpochError>;

    /// Takes in those that come here.
    fn absorb_vertices(&mut self, inbox: &Inbox) -> Result<(), EpochError>;
}

/// The chunks of an import that one worker is to read.
#[async_trait]
pub trait RowSource: Send {
    /// About how many rows the next has, if any is left.
    fn next_rows(&self) -> Option<u64>;

    /// The rows of the next, and of as many more as stay within `rows_max`.
    async fn take(&mut self, rows_max: u64) -> Result<Vec<Inserts>, EpochError>;

    /// Whether all have been taken.
    fn is_empty(&self) -> bool {
        self.next_rows().is_none()
    }
}

#[async_trait]
impl RowSource for VecDeque<Inserts> {
    fn next_rows(&self) -> Option<u64> {
        self.front().map(|rows| rows.edges.len() as u64)
    }

    async fn take(&mut self, _: u64) -> Result<Vec<Inserts>, EpochError> {
        Ok(Vec::from_iter(self.pop_front()))
    }
}

/// One worker's share of the graph, with its programs' values and its placement.
///
/// The methods are in the order of a superstep. Every worker must call those that take [`Peers`] mutably alike, since
/// they make exchanges. [`rehearse`](crate::rehearsal::rehearse) is the shortest use of them.
#[async_trait]
pub trait Core: Send {
    /// The graph, for checkpoints.
    fn graph(&mut self) -> &mut dyn Saveable;

    /// Its size and checksums.
    fn counts(&self) -> Counts;

    /// Tells every vertex's home where it is, once the graph has been loaded.
    async fn build_directory(&mut self, peers: &mut Peers) -> Result<(), EpochError>;

    /// Does what is left for the time between supersteps, and is dropped when the next begins. It ends only if the
    /// graph has changed in memory.
    async fn idle(&mut self) -> Result<Infallible, EpochError>;

    /// Gives the readers of pins and bases their share of this thread's time, if they need any, until it is dropped.
    async fn serve_readers(&mut self) -> Infallible {
        std::future::pending().await
    }

    /// Has every vertex count as new in this superstep. The results must then be [forgotten](Core::forget_results).
    async fn begin_full_run(&mut self) -> Result<(), EpochError>;

    /// Starts the epoch's programs with no values.
    fn forget_results(&mut self, peers: &Peers) -> Result<(), EpochError>;

    /// Has new vertices go where these hints say, and their calls be added in bulk.
    fn begin_placed_import(&mut self, hints: Hints);

    /// Applies one wave, as [`Shard::apply`] does.
    async fn apply(
        &mut self,
        peers: &mut Peers,
        inbox: Inbox,
        rows: Option<Inserts>,
        times: Range<Time>,
    ) -> Result<(), EpochError>;

    /// Applies a wave that has chunks, of which no worker has more than `turns`.
    async fn import(
        &mut self,
        peers: &mut Peers,
        inbox: Inbox,
        (rows, turns): (&mut dyn RowSource, usize),
        times: Range<Time>,
    ) -> Result<(), EpochError> {
        import_by_turns(self, peers, inbox, (rows, turns), times).await
    }

    /// Follows a superstep's last wave, and ends a placed import if one was begun.
    fn end_waves(&mut self) -> Result<(), EpochError>;

    /// Whether every vertex counts as new. Applying makes it so if very many calls leave the window.
    fn is_full_run(&self) -> bool;

    /// How many vertices count as new.
    fn created_count(&self) -> usize;

    /// Puts a freshly loaded import in order, before its full run is computed.
    async fn order_import(&mut self, peers: &mut Peers) -> Result<(), EpochError>;

    /// Brings every program up to date with the graph. Returns the results that changed, by program.
    async fn compute(&mut self, peers: &mut Peers) -> Result<Vec<Publication>, EpochError>;

    /// The programs that reached their limits on rounds in the last run, while values were still changing.
    fn unconverged(&self) -> ProgramSet;

    /// Hands the results to the publisher, and closes the superstep's changes. Returns what is still to be sent.
    async fn commit(
        &mut self,
        peers: &mut Peers,
        publisher: &mut Publisher,
        results: Vec<Publication>,
    ) -> Result<Outbox, EpochError>;

    /// How much it holds.
    fn holding(&self) -> Holding;

    /// The bytes of those of its parts that keep a count, by name.
    fn memory(&self) -> Vec<(&'static str, usize)> {
        Vec::new()
    }

    /// Adds its checksums, its moves and its met conditions to the exchange that follows a commit.
    fn report(&mut self, peers: &Peers, outbox: &mut Outbox) -> Result<(), EpochError>;

    /// Takes in what that exchange brought.
    fn absorb_reports(&mut self, peers: &Peers, summary: &Summary, inbox: &Inbox) -> Result<(), EpochError>;

    /// Calls [`Pins::update`] with the graph of the superstep that has just been staged.
    fn update_pins(&mut self, pins: &Pins, ids: &[PinId], staged: &Arc<Published>, replaced: Option<Digests>);

    /// Gives memory back, or puts it in order, once the superstep has been published.
    async fn tidy(&mut self) -> Result<(), EpochError>;

    /// Whether that is under way on any worker in such a way that no vertex may migrate.
    fn is_compacting(&self) -> bool;

    /// Comes just before [`Core::migrate`]. Returns false if that will leave the graph alone, and make no exchange.
    fn prepare_migration(&mut self, _: &Peers, _: MigrationStep<'_>) -> bool {
        true
    }

    /// Runs a migration step, which the next superstep publishes.
    async fn migrate(&mut self, peers: &mut Peers, step: MigrationStep<'_>) -> Result<&Migration, EpochError>;

    /// Notes that there is no migration step for now.
    fn put_off_migration(&mut self);

    /// Whether the policy has seen the graph, and wants no step.
    fn is_placement_settled(&self) -> bool;

    /// Adds the moves of a worker that leaves its epoch.
    fn report_moves(&self, outbox: &mut Outbox);

    /// Counts such moves as this worker's, so that the total does not fall.
    fn adopt_moves(&mut self, moves: Moves);

    /// Goes by the term that `peers` have just begun, and sends what has another home in it.
    fn hand_over(&mut self, peers: &Peers, outbox: &mut Outbox);

    /// Takes in what [`Core::hand_over`] sent.
    fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError>;

    /// The kind whose lost shares are refilled from the store.
    fn as_lanes(&mut self) -> Option<&mut LanesCore> {
        None
    }

    /// The kind whose lost shares are adopted from pieces.
    fn as_paged(&mut self) -> Option<&mut PagedCore> {
        None
    }
}

/// [`Core::import`] as that many waves, with one chunk for each worker.
pub(crate) async fn import_by_turns(
    core: &mut (impl Core + ?Sized),
    peers: &mut Peers,
    mut inbox: Inbox,
    (rows, turns): (&mut dyn RowSource, usize),
    mut times: Range<Time>,
) -> Result<(), EpochError> {
    for _ in 0..turns {
        let chunk = tidewater_host::race(async { match core.serve_readers().await {} }, rows.take(0)).await?.pop();
        core.apply(peers, std::mem::take(&mut inbox), Some(chunk.unwrap_or_default()), times.clone()).await?;
        times.start = times.end;
    }
    Ok(())
}

impl dyn Core + '_ {
    /// [Serves readers](Core::serve_readers) until a future completes. Any wait that may be long goes through this.
    pub async fn serving<T>(&mut self, future: impl Future<Output = T>) -> T {
        tidewater_host::race(async { match self.serve_readers().await {} }, future).await
    }
}
