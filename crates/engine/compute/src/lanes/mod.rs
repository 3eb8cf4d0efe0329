//! The core in which a worker's vertices are split among lanes, which threads run side by side.
//!
//! [`LanesCore`] puts it together. [`apply`] changes the graph and knows no program, [`rounds`] brings the programs up to
//! date with those changes, [`moves`] takes vertices to other workers, [`saved`] holds the graph still for readers,
//! and [`refill`] makes good the loss of workers.

pub mod apply;
pub mod common;
pub mod moves;
pub mod refill;
pub mod rounds;
pub mod saved;

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use tidewater_lanes::{Bytes, Counts, Journal, Store};
use tidewater_model::{Inserts, Rank, Time};
use tidewater_placement::MigrationStep;
use tidewater_placement::partitioner::Hints;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{Digests, PinId, ProgramSet, Summary};

use self::apply::Shard;
use self::refill::{Loss, Refill};
use self::rounds::Programs;
use self::saved::Upkeep;
use crate::cores::{Base, Core, CoreMaker, Holding, RowSource, Saveable, import_by_turns};
use crate::exchange::{Channel, Inbox, Outbox, Peers};
use crate::migrate::{Migration, Migrator, Moves};
use crate::publish::{Pins, Published, Publisher};
use crate::rounds::Publication;

/// A [`Shard`] of lanes, its [`Programs`] and its [`Migrator`].
pub struct LanesCore {
    maker: CoreMaker,
    shard: Shard,
    programs: Programs,
    migrator: Migrator<Shard>,
    /// The migration step that ended the last superstep, which the next one publishes.
    migration: Migration,
    upkeep: Upkeep,
}

impl LanesCore {
    /// A core without results.
    pub fn new(maker: &CoreMaker, peers: &Peers, mut store: Store) -> Self {
        Self {
            upkeep: Upkeep::new(&peers.host().runtime, &mut store),
            maker: maker.clone(),
            shard: Shard::new(peers, store),
            programs: Programs::default(),
            migrator: Migrator::new(maker.policy_for::<Store>(peers, |policy| policy)).remembering(&maker.last_plan),
            migration: Migration::default(),
        }
    }

    /// Takes the graph out, for the next epoch.
    pub fn take_shard(&mut self, peers: &Peers) -> Shard {
        std::mem::replace(&mut self.shard, Shard::empty(peers))
    }

    /// Makes the present state the one to which [`LanesCore::undo`] goes back.
    pub fn settle(&mut self, peers: &Peers) {
        self.shard.settle();
        self.programs.settle(peers.memory());
        self.migrator.settle();
    }

    /// Takes the graph back to the state that was last settled, wherever the work since then was dropped. Programs that
    /// cannot go back are left for [`LanesCore::refill`] to start anew.
    pub fn undo(&mut self, peers: &Peers) -> Result<(), EpochError> {
        if !self.shard.undo()? || self.programs.undo().is_err() {
            self.programs = Programs::default();
        }
        self.migrator.undo(self.maker.policy_for::<Store>(peers, |policy| policy));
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
        migrator.begin_term(peers.epoch(), || maker.policy_for::<Store>(peers, |policy| policy));
        let start = |peers: &Peers| Ok(Programs::new(&maker.catalog, &peers.epoch().settings.programs, peers)?);
        let refill = refill::refill(peers, loss, (shard, programs), orphans, start, end_phase).await?;
        self.migration = Migration { arrived: refill.adopted.clone(), ..Migration::default() };
        Ok(refill)
    }
}

impl Saveable for Shard {
    fn rank(&self) -> Rank {
        self.store().rank()
    }

    fn counts(&self) -> Counts {
        Shard::counts(self)
    }

    fn journal(&mut self) -> &mut Journal {
        Shard::journal(self)
    }

    fn base(&mut self, part_bytes: usize) -> Base {
        Base::of_store(self.store_mut(), part_bytes)
    }

    fn absorb_moves(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.absorb_places(Channel::Moves, inbox).map(drop)
    }

    fn absorb_vertices(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.receive_vertices(inbox).map(drop)
    }
}

#[async_trait]
impl Core for LanesCore {
    fn graph(&mut self) -> &mut dyn Saveable {
        &mut self.shard
    }

    fn counts(&self) -> Counts {
        self.shard.counts()
    }

    async fn build_directory(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        self.shard.build_directory(peers).await
    }

    async fn idle(&mut self) -> Result<Infallible, EpochError> {
        self.upkeep.idle(self.shard.store_mut()).await
    }

    async fn serve_readers(&mut self) -> Infallible {
        self.shard.store().serve_shares().await
    }

    async fn begin_full_run(&mut self) -> Result<(), EpochError> {
        self.shard.regard_all_as_created();
        Ok(())
    }

    fn forget_results(&mut self, peers: &Peers) -> Result<(), EpochError> {
        self.programs = Programs::new(&self.maker.catalog, &peers.epoch().settings.programs, peers)?;
        self.migrator.reconsider();
        Ok(())
    }

    fn begin_placed_import(&mut self, hints: Hints) {
        self.shard.begin_placed_import(hints);
    }

    async fn apply(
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

    async fn import(
        &mut self,
        peers: &mut Peers,
        inbox: Inbox,
        (rows, turns): (&mut dyn RowSource, usize),
        times: Range<Time>,
    ) -> Result<(), EpochError> {
        if !self.is_full_run() {
            return import_by_turns(self, peers, inbox, (rows, turns), times).await;
        }
        self.apply(peers, inbox, None, times).await?;
        self.shard.import(peers, rows, |store| self.upkeep.serve(store)).await
    }

    fn end_waves(&mut self) -> Result<(), EpochError> {
        self.shard.end_placed_import()
    }

    fn is_full_run(&self) -> bool {
        self.shard.is_everything()
    }

    fn created_count(&self) -> usize {
        self.shard.created_count()
    }

    async fn order_import(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        peers.lanes().each(self.shard.store_mut().lanes_mut(), |_, lane| lane.tidy_all());
        Ok(())
    }

    async fn compute(&mut self, peers: &mut Peers) -> Result<Vec<Publication>, EpochError> {
        let results = self.programs.run(peers, &mut self.shard).await?;
        self.upkeep.serve(self.shard.store_mut());
        Ok(results)
    }

    fn unconverged(&self) -> ProgramSet {
        self.programs.unconverged()
    }

    async fn commit(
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

    fn holding(&self) -> Holding {
        Holding {
            load: self.shard.load(self.migrator.signal()),
            marks: self.shard.marks(),
            marks_by_token: self.shard.marks_by_token(),
            program_slot_bytes: self.programs.slot_bytes(),
            piece_bytes: 0,
        }
    }

    fn memory(&self) -> Vec<(&'static str, usize)> {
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

    fn report(&mut self, peers: &Peers, outbox: &mut Outbox) -> Result<(), EpochError> {
        self.migrator.report(outbox);
        self.shard.report(outbox);
        self.shard.report_conditions(peers.epoch().leader(), outbox);
        Ok(())
    }

    fn absorb_reports(&mut self, _: &Peers, summary: &Summary, _: &Inbox) -> Result<(), EpochError> {
        self.shard.note_loads(&summary.workers);
        self.migrator.note_memory(summary);
        Ok(())
    }

    fn update_pins(&mut self, pins: &Pins, ids: &[PinId], staged: &Arc<Published>, replaced: Option<Digests>) {
        let rank = self.shard.store().rank();
        pins.update(
            ids,
            staged,
            rank,
            || (saved::hold(self.shard.store_mut()), self.programs.handset_users()),
            replaced,
        );
    }

    async fn tidy(&mut self) -> Result<(), EpochError> {
        self.upkeep.serve(self.shard.store_mut());
        Ok(())
    }

    fn is_compacting(&self) -> bool {
        false
    }

    fn prepare_migration(&mut self, peers: &Peers, step: MigrationStep<'_>) -> bool {
        self.migrator.prepare(peers, step)
    }

    async fn migrate(&mut self, peers: &mut Peers, step: MigrationStep<'_>) -> Result<&Migration, EpochError> {
        self.migration = self.migrator.step(peers, &mut self.shard, &mut self.programs, step).await?;
        self.upkeep.serve(self.shard.store_mut());
        Ok(&self.migration)
    }

    fn put_off_migration(&mut self) {
        self.migrator.put_off();
    }

    fn is_placement_settled(&self) -> bool {
        self.migrator.is_settled()
    }

    fn report_moves(&self, outbox: &mut Outbox) {
        self.migrator.report(outbox);
    }

    fn adopt_moves(&mut self, moves: Moves) {
        self.migrator.adopt(moves);
    }

    fn hand_over(&mut self, peers: &Peers, outbox: &mut Outbox) {
        self.migrator.begin_term(peers.epoch(), || self.maker.policy_for::<Store>(peers, |policy| policy));
        self.shard.hand_over(peers, outbox);
        self.programs.hand_over(peers, outbox);
    }

    fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.shard.take_over(inbox)?;
        self.programs.take_over(inbox)
    }

    fn as_lanes(&mut self) -> Option<&mut LanesCore> {
        Some(self)
    }
}
