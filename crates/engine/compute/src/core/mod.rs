//! What holds a worker's vertices and computes on them.

#[cfg(test)]
mod pin_tests;
mod saving;
mod scrubber;
mod upkeep;

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use tidewater_exchange::{Inbox, Outbox, Peers};
use tidewater_lanes::{Bytes, Counts, Needs, Store};
use tidewater_model::{Forget, Inserts, Rank, Time};
use tidewater_placement::partitioner::Hints;
use tidewater_placement::{LoadReport, MigrationStep, Policy};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{Digests, PinId, ProgramSet, Summary};
use tidewater_publish::Publication;
use tidewater_publish::{Pins, Published, Publisher};
use tidewater_shard::apply::{RowSource, Shard};
use tidewater_shard::migrate::{LastPlan, Migration, Migrator, Moves};
use tidewater_shard::orphans::Loss;

pub use self::saving::{Base, Encoded, Shape};
use self::upkeep::Upkeep;
use crate::Catalog;
use crate::refill::{self, Refill};
use crate::rounds::Programs;

/// Makes a worker's placement policy, given its rank and a seed.
pub type PolicyMaker = Arc<dyn Fn(Rank, u64) -> Box<dyn Policy<Store>> + Send + Sync>;

/// What a worker makes each epoch's core from.
#[derive(Clone, Default)]
#[allow(missing_docs)]
pub struct CoreMaker {
    pub catalog: Catalog,
    /// A policy to use instead of the one that the settings name.
    pub policy: Option<PolicyMaker>,
    pub last_plan: LastPlan,
}

impl CoreMaker {
    /// A core with a share of the empty graph.
    pub fn empty(&self, peers: &Peers) -> Core {
        self.open(peers, Shape::of(peers).empty(peers.rank()))
    }

    /// A core with a graph that has been loaded. It has no results, so its first superstep must be a full run.
    pub fn open(&self, peers: &Peers, mut store: Store) -> Core {
        Core {
            upkeep: Upkeep::new(&peers.host().runtime, &mut store),
            maker: self.clone(),
            shard: Shard::new(peers, store),
            programs: Programs::default(),
            migrator: Migrator::new(self.policy_for(peers)).remembering(&self.last_plan),
            migration: Migration::default(),
        }
    }

    /// A new policy for this worker.
    fn policy_for(&self, peers: &Peers) -> Box<dyn Policy<Store>> {
        let (rank, epoch) = (peers.rank(), peers.epoch());
        let mut policy = match &self.policy {
            Some(make) => make(rank, epoch.nonce),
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
}

/// One worker's share of the graph, with its programs' values and its placement.
///
/// The methods are in the order of a superstep. Every worker must call those that take [`Peers`] mutably alike, since
/// they make exchanges. [`rehearse`](crate::rehearsal::rehearse) is the shortest use of them.
pub struct Core {
    maker: CoreMaker,
    shard: Shard,
    programs: Programs,
    migrator: Migrator,
    /// The migration step that ended the last superstep, which the next one publishes.
    migration: Migration,
    upkeep: Upkeep,
}

impl Core {
    /// The graph, for checkpoints.
    pub fn graph(&mut self) -> &mut Shard {
        &mut self.shard
    }

    /// Its size and checksums.
    pub fn counts(&self) -> Counts {
        self.shard.counts()
    }

    /// Tells every vertex's home where it is, once the graph has been loaded.
    pub async fn build_directory(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        self.shard.build_directory(peers).await
    }

    /// Does what is left for the time between supersteps, and is dropped when the next begins. It ends only if the
    /// graph has changed in memory.
    pub async fn idle(&mut self) -> Result<Infallible, EpochError> {
        self.upkeep.idle(self.shard.store_mut()).await
    }

    /// Gives the readers of pins and bases their share of this thread's time, if they need any, until it is dropped.
    pub async fn serve_readers(&mut self) -> Infallible {
        self.shard.store().serve_shares().await
    }

    /// Has every vertex count as new in this superstep. The results must then be [forgotten](Core::forget_results).
    pub fn begin_full_run(&mut self) {
        self.shard.regard_all_as_created();
    }

    /// Starts the epoch's programs with no values.
    pub fn forget_results(&mut self, peers: &Peers) -> Result<(), EpochError> {
        self.programs = Programs::new(&self.maker.catalog, &peers.epoch().settings.programs, peers)?;
        self.migrator.reconsider();
        Ok(())
    }

    /// Has new vertices go where these hints say, and their calls be added in bulk.
    pub fn begin_placed_import(&mut self, hints: Hints) {
        self.shard.begin_placed_import(hints);
    }

    /// Applies one wave, as [`Shard::apply`] does.
    pub async fn apply(
        &mut self,
        peers: &mut Peers,
        inbox: Inbox,
        rows: Option<Inserts>,
        times: Range<Time>,
    ) -> Result<(), EpochError> {
        peers.lanes().begin_superstep();
        self.shard.apply(peers, inbox, rows, times).await?;
        self.upkeep.serve(self.shard.store_mut());
        Ok(())
    }

    /// Follows the wave whose last record has these forgets, as [`Shard::forget`] does.
    pub async fn forget(
        &mut self,
        peers: &mut Peers,
        forgets: &[Forget],
        keeps_callers: bool,
    ) -> Result<(), EpochError> {
        self.shard.forget(peers, forgets, keeps_callers).await?;
        self.upkeep.serve(self.shard.store_mut());
        Ok(())
    }

    /// Applies a wave that has chunks, of which no worker has more than `turns`.
    pub async fn import(
        &mut self,
        peers: &mut Peers,
        mut inbox: Inbox,
        (rows, turns): (&mut dyn RowSource, usize),
        mut times: Range<Time>,
    ) -> Result<(), EpochError> {
        if self.is_full_run() {
            self.apply(peers, inbox, None, times).await?;
            return self.shard.import(peers, rows, |store| self.upkeep.serve(store)).await;
        }
        // Otherwise it is that many waves, with one chunk for each worker.
        for _ in 0..turns {
            let chunk = self.serving(rows.take(0)).await?.pop();
            self.apply(peers, std::mem::take(&mut inbox), Some(chunk.unwrap_or_default()), times.clone()).await?;
            times.start = times.end;
        }
        Ok(())
    }

    /// Follows a superstep's last wave, and ends a placed import if one was begun.
    pub fn end_waves(&mut self) -> Result<(), EpochError> {
        self.shard.end_placed_import()
    }

    /// Whether every vertex counts as new. Applying makes it so if very many calls leave the window.
    pub fn is_full_run(&self) -> bool {
        self.shard.is_everything()
    }

    /// How many vertices count as new.
    pub fn created_count(&self) -> usize {
        self.shard.created_count()
    }

    /// Puts a freshly loaded import in order, before its full run is computed.
    pub fn order_import(&mut self, peers: &Peers) {
        peers.lanes().each(self.shard.store_mut().lanes_mut(), |_, lane| lane.tidy_all());
    }

    /// Brings every program up to date with the graph. Returns the results that changed, by program.
    pub async fn compute(&mut self, peers: &mut Peers) -> Result<Vec<Publication>, EpochError> {
        let results = self.programs.run(peers, &mut self.shard).await?;
        self.upkeep.serve(self.shard.store_mut());
        Ok(results)
    }

    /// The programs that reached their limits on rounds in the last run, while values were still changing.
    pub fn unconverged(&self) -> ProgramSet {
        self.programs.unconverged()
    }

    /// Hands the results to the publisher, and closes the superstep's changes. Returns what is still to be sent.
    pub async fn commit(
        &mut self,
        peers: &mut Peers,
        publisher: &mut Publisher,
        results: Vec<Publication>,
    ) -> Result<Outbox, EpochError> {
        let migration = std::mem::take(&mut self.migration);
        let outbox = if self.is_full_run() {
            let owners = self.shard.ownership_changes(&[]);
            let delivery = publisher.deliver(peers, owners, self.counts().vertices, results);
            self.shard.store().serving(delivery).await?;
            Outbox::default()
        } else {
            publisher.address(self.shard.ownership_changes(&migration.arrived), results)
        };
        let changed = self.shard.commit();
        self.migrator.notice(&self.shard, changed, migration);
        Ok(outbox)
    }

    /// How much it holds.
    pub fn holding(&self) -> Holding {
        Holding {
            load: self.shard.load(self.migrator.signal()),
            marks: self.shard.marks(),
            marks_by_token: self.shard.marks_by_token(),
            program_slot_bytes: self.programs.slot_bytes(),
        }
    }

    /// The bytes of those of its parts that keep a count, by name.
    pub fn memory(&self) -> Vec<(&'static str, usize)> {
        let Bytes { heads, index, lists, activities, spare, copies } = self.shard.store().bytes();
        vec![
            ("heads", heads),
            ("index", index),
            ("lists", lists),
            ("activities", activities),
            ("spare", spare),
            ("copies", copies),
        ]
    }

    /// Adds its checksums, its moves and its met conditions to the exchange that follows a commit.
    pub fn report(&mut self, peers: &Peers, outbox: &mut Outbox) {
        self.migrator.report(outbox);
        self.shard.report(outbox);
        self.shard.report_conditions(peers.epoch().leader(), outbox);
    }

    /// Takes in what that exchange brought.
    pub fn absorb_reports(&mut self, summary: &Summary) {
        self.shard.note_loads(&summary.workers);
        self.migrator.note_memory(summary);
    }

    /// Calls [`Pins::update`] with the graph of the superstep that has just been staged.
    pub fn update_pins(&mut self, pins: &Pins, ids: &[PinId], staged: &Arc<Published>, replaced: Option<Digests>) {
        let rank = self.shard.store().rank();
        let hold = || {
            let users = self.programs.handset_users().map(|users| Box::new(move |handset| users.ids(handset)) as _);
            (self.shard.store_mut().snapshot(Needs::ALL), users)
        };
        pins.update(ids, staged, rank, hold, replaced);
    }

    /// Serves readers, and frees what they are done with, once the superstep has been published.
    pub fn tidy(&mut self) {
        self.upkeep.serve(self.shard.store_mut());
    }

    /// Comes just before [`Core::migrate`]. Returns false if that will leave the graph alone, and make no exchange.
    pub fn prepare_migration(&mut self, peers: &Peers, step: MigrationStep<'_>) -> bool {
        self.migrator.prepare(peers, step)
    }

    /// Runs a migration step, which the next superstep publishes.
    pub async fn migrate(&mut self, peers: &mut Peers, step: MigrationStep<'_>) -> Result<&Migration, EpochError> {
        self.migration = self.migrator.step(peers, &mut self.shard, &mut self.programs, step).await?;
        self.upkeep.serve(self.shard.store_mut());
        Ok(&self.migration)
    }

    /// Notes that there is no migration step for now.
    pub fn put_off_migration(&mut self) {
        self.migrator.put_off();
    }

    /// Whether the policy has seen the graph, and wants no step.
    pub fn is_placement_settled(&self) -> bool {
        self.migrator.is_settled()
    }

    /// Adds the moves of a worker that leaves its epoch.
    pub fn report_moves(&self, outbox: &mut Outbox) {
        self.migrator.report(outbox);
    }

    /// Counts such moves as this worker's, so that the total does not fall.
    pub fn adopt_moves(&mut self, moves: Moves) {
        self.migrator.adopt(moves);
    }

    /// Goes by the term that `peers` have just begun, and sends what has another home in it.
    pub fn send_buckets(&mut self, peers: &Peers, outbox: &mut Outbox) {
        self.migrator.begin_term(peers.epoch(), || self.maker.policy_for(peers));
        self.shard.send_buckets(peers, outbox);
        self.programs.send_buckets(peers, outbox);
    }

    /// Takes in what [`Core::send_buckets`] sent.
    pub fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.shard.take_over(inbox)?;
        self.programs.take_over(inbox)
    }

    /// [Serves readers](Core::serve_readers) until a future completes. Any wait that may be long goes through this.
    pub async fn serving<T>(&mut self, future: impl Future<Output = T>) -> T {
        tidewater_host::race(async { match self.serve_readers().await {} }, future).await
    }

    /// Takes the graph out, for the next epoch.
    pub fn take_shard(&mut self, peers: &Peers) -> Shard {
        std::mem::replace(&mut self.shard, Shard::empty(peers))
    }

    /// Makes the present state the one to which [`Core::undo`] goes back.
    pub fn settle(&mut self, peers: &Peers) {
        self.shard.settle();
        self.programs.settle(peers.memory());
        self.migrator.settle();
    }

    /// Takes the graph back to the state that was last settled, wherever the work since then was dropped. Programs that
    /// cannot go back are left for [`Core::refill`] to start anew.
    pub fn undo(&mut self, peers: &Peers) -> Result<(), EpochError> {
        if !self.shard.undo()? || self.programs.undo().is_err() {
            self.programs = Programs::default();
        }
        self.migrator.undo(self.maker.policy_for(peers));
        self.migration = Migration::default();
        Ok(())
    }

    /// Does this worker's part of a [refill](refill::refill). It has just been undone, or made of a lost share.
    pub async fn refill(
        &mut self,
        peers: &mut Peers,
        loss: &Loss,
        orphans: Vec<Store>,
        end_phase: impl FnMut(&'static str),
    ) -> Result<Refill, EpochError> {
        let Self { maker, shard, programs, migrator, .. } = self;
        migrator.begin_term(peers.epoch(), || maker.policy_for(peers));
        let start = |peers: &Peers| Ok(Programs::new(&maker.catalog, &peers.epoch().settings.programs, peers)?);
        let refill = refill::refill(peers, loss, (shard, programs), orphans, start, end_phase).await?;
        self.migration = Migration { arrived: refill.adopted.clone(), ..Migration::default() };
        Ok(refill)
    }
}
