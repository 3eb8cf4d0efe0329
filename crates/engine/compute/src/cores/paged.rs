//! The core that runs on one thread, on pages that are copied on write.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use tidewater_graph::{Counts, Graph, Journal, Partition, Renumbering, Slot};
use tidewater_model::{Inserts, Rank, Superstep, Time};
use tidewater_placement::partitioner::Hints;
use tidewater_placement::{MigrationStep, Policy};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{Digests, PinId, ProgramSet, Summary};

use super::scrubber::Scrubber;
use super::{Base, Core, CoreMaker, Holding, Saveable};
use crate::exchange::{Channel, Inbox, Outbox, Peers};
use crate::migrate::{Migration, Migrator, Moves};
use crate::protect::Protector;
use crate::publish::{HeldGraph, Pins, Published, Publisher};
use crate::repair::adopt;
use crate::rounds::{Programs, Publication};
use crate::shard::{Checksums, CompactionVotes, Shard};

/// A [`Shard`], its [`Programs`] and its [`Migrator`], with the pieces and undo records that a repair takes.
pub struct PagedCore {
    maker: CoreMaker,
    shard: Shard,
    programs: Programs,
    migrator: Migrator,
    /// The migration step that ended the last superstep, which the next one publishes.
    migration: Migration,
    protector: Protector,
    scrubber: Scrubber,
    /// Where the scrubber goes on.
    unscrubbed: Slot,
    compaction_votes: Option<CompactionVotes>,
    /// Whether each undo is checked against a digest. That reads everything, so only a simulated worker does it.
    is_inspected: bool,
    is_settled: bool,
    settled_digest: Option<[u64; 3]>,
}

impl PagedCore {
    /// A core without results.
    pub fn new(maker: &CoreMaker, peers: &Peers, shard: Shard) -> Self {
        Self {
            maker: maker.clone(),
            shard,
            programs: Programs::default(),
            migrator: Migrator::new(policy(maker, peers)).remembering(&maker.last_plan),
            migration: Migration::default(),
            protector: Protector::default(),
            scrubber: Scrubber::new(&peers.host().runtime),
            unscrubbed: 0,
            compaction_votes: None,
            is_inspected: false,
            is_settled: false,
            settled_digest: None,
        }
    }

    /// The vertices and their mirrors.
    pub fn partition(&self) -> &Partition {
        self.shard.partition()
    }

    /// The pieces that it holds of other workers' partitions.
    pub fn protector(&self) -> &Protector {
        &self.protector
    }

    /// Takes the graph out, for the next epoch.
    pub fn take_shard(&mut self, peers: &Peers) -> Shard {
        std::mem::replace(&mut self.shard, Shard::empty(peers))
    }

    /// Notes that every worker has staged this superstep, so that no earlier one will be asked for.
    pub fn complete(&mut self, peers: &Peers, superstep: Superstep) -> Result<(), EpochError> {
        self.protector.complete(peers, superstep)
    }

    /// Makes the present state the one to which [`PagedCore::undo`] goes back.
    pub fn settle(&mut self, peers: &Peers, is_inspected: bool) {
        self.shard.settle();
        self.programs.settle(peers.memory());
        self.migrator.settle();
        (self.is_settled, self.is_inspected) = (true, is_inspected);
        self.settled_digest = self.digest();
    }

    /// Frees the undo records, and makes none until the next [`PagedCore::settle`].
    pub fn stop_recording(&mut self) {
        self.shard.stop_recording();
        self.programs.stop_recording();
        self.is_settled = false;
    }

    /// Goes back to the state that was last settled, wherever the work since then was dropped.
    pub fn undo(&mut self, peers: &Peers) -> Result<(), EpochError> {
        self.protector.undo(&mut self.shard)?;
        self.shard.undo()?;
        self.programs.undo()?;
        self.migrator.undo(policy(&self.maker, peers));
        if self.digest() != self.settled_digest {
            return Err(EpochError::Inconsistent("undoing has not brought back the settled state"));
        }
        Ok(())
    }

    /// Adopts the vertices of the workers of `before` that have been lost, as they were at the `stable` superstep. Returns
    /// the whole graph's checksums, and how many came here. The next superstep tells the homes of their new owners.
    pub async fn adopt(
        &mut self,
        peers: &mut Peers,
        before: &Epoch,
        stable: Superstep,
    ) -> Result<(Checksums, usize), EpochError> {
        self.migrator.begin_term(peers.epoch(), || policy(&self.maker, peers));
        let pieces = self.protector.pieces_at(stable).into_iter().flatten();
        let adoption = adopt(peers, before, pieces, &mut self.shard, &mut self.programs).await?;
        self.migration = Migration { arrived: adoption.adopted, ..Migration::default() };
        Ok((adoption.checksums, self.migration.arrived.len()))
    }

    /// Hashes of all that undoing must bring back.
    fn digest(&self) -> Option<[u64; 3]> {
        (self.is_inspected && self.is_settled).then(|| {
            let programs = self.programs.digest(self.shard.partition());
            [self.shard.undo_digest(), programs.results, programs.local]
        })
    }

    /// Tells every part that keeps slots that they have been numbered anew, if they have.
    fn follow_compaction(&mut self, compacted: Option<Renumbering>) {
        if let Some(renumbering) = compacted {
            self.programs.compact(renumbering, self.shard.partition());
            self.migrator.forget_slots();
            self.migration.forget_slots();
            self.settled_digest = self.digest();
        }
    }
}

fn policy(maker: &CoreMaker, peers: &Peers) -> Box<dyn Policy<Partition>> {
    maker.policy_for(peers, |policy| policy)
}

impl Saveable for Shard {
    fn rank(&self) -> Rank {
        self.partition().rank()
    }

    fn counts(&self) -> Counts {
        self.partition().counts()
    }

    fn journal(&mut self) -> &mut Journal {
        Shard::journal(self)
    }

    fn base(&mut self, part_bytes: usize) -> Base {
        Base::of_graph(Graph::clone(self.partition()), part_bytes)
    }

    fn absorb_moves(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.absorb_places(Channel::Moves, inbox).map(drop)
    }

    fn absorb_vertices(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.receive_vertices(inbox).map(drop)
    }
}

#[async_trait]
impl Core for PagedCore {
    fn graph(&mut self) -> &mut dyn Saveable {
        &mut self.shard
    }

    fn counts(&self) -> Counts {
        self.partition().counts()
    }

    async fn build_directory(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        self.shard.build_directory(peers).await
    }

    async fn idle(&mut self) -> Result<Infallible, EpochError> {
        let (partition, unscrubbed) = (self.shard.partition(), &mut self.unscrubbed);
        self.scrubber.run(|work| partition.scrub(*unscrubbed, work).map(|next| *unscrubbed = next).is_some()).await
    }

    async fn begin_full_run(&mut self) -> Result<(), EpochError> {
        // Finish compacting first, so that an import need not be replayed into the copy.
        let compacted = self.shard.finish_compaction().await?;
        self.follow_compaction(compacted);
        self.shard.regard_all_as_created();
        Ok(())
    }

    fn forget_results(&mut self, peers: &Peers) -> Result<(), EpochError> {
        self.protector.make_way_for_full_run(peers, &mut self.shard);
        self.programs = Programs::new(&self.maker.catalog, &peers.epoch().settings.programs, peers.homes())?;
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
        self.shard.apply(peers, inbox, rows, times).await
    }

    fn end_waves(&mut self) -> Result<(), EpochError> {
        self.shard.end_placed_import()
    }

    fn is_full_run(&self) -> bool {
        self.partition().changes().is_everything()
    }

    fn created_count(&self) -> usize {
        self.partition().changes().created.as_slice().len()
    }

    async fn order_import(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        let compacted = self.shard.compact_before_full_run(peers).await?;
        self.follow_compaction(compacted);
        Ok(())
    }

    async fn compute(&mut self, peers: &mut Peers) -> Result<Vec<Publication>, EpochError> {
        self.programs.run(peers, &mut self.shard).await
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
            publisher.deliver_all(peers, self.shard.partition(), results).await?;
            Outbox::default()
        } else {
            publisher.send(self.shard.partition(), &migration.arrived, results)
        };
        let changed = self.shard.commit();
        self.migrator.notice(&self.shard, changed, migration);
        Ok(outbox)
    }

    fn holding(&self) -> Holding {
        let partition = self.partition();
        Holding {
            load: self.shard.load(self.migrator.signal()),
            marks: partition.mark_count() + partition.long_notes(),
            marks_by_token: partition.marks_by_token().collect(),
            program_slot_bytes: self.programs.slot_bytes(),
            piece_bytes: self.protector.held_bytes(),
        }
    }

    fn report(&mut self, peers: &Peers, outbox: &mut Outbox) -> Result<(), EpochError> {
        let Self { shard, programs, migrator, protector, .. } = self;
        migrator.report(outbox);
        match peers.epoch().keeps_pieces() && programs.can_repair() {
            true => protector.send(peers, shard, outbox)?,
            false => protector.stop(shard),
        }
        shard.report(migrator.is_migrating(), outbox);
        shard.report_conditions(peers.epoch().leader(), outbox);
        if !programs.continue_compaction(shard.partition(), &peers.epoch().settings.limits) {
            outbox.add(CompactionVotes::FOLLOWING);
        }
        Ok(())
    }

    fn absorb_reports(&mut self, peers: &Peers, summary: &Summary, inbox: &Inbox) -> Result<(), EpochError> {
        self.protector.receive(peers, &mut self.shard, summary.stamp.superstep, inbox)?;
        self.shard.note_loads(&summary.workers);
        self.migrator.note_memory(summary);
        self.compaction_votes = Some(inbox.sum());
        Ok(())
    }

    fn update_pins(&mut self, pins: &Pins, ids: &[PinId], staged: &Arc<Published>, replaced: Option<Digests>) {
        let hold = || (HeldGraph::Paged(Box::new(self.partition().sealed_view())), self.programs.handset_users());
        pins.update(ids, staged, self.partition().rank(), hold, replaced);
    }

    async fn tidy(&mut self) -> Result<(), EpochError> {
        if let Some(votes) = self.compaction_votes.take().filter(|_| !self.migrator.is_rebuilding()) {
            let compacted = self.shard.compact(votes).await?;
            self.follow_compaction(compacted);
        }
        Ok(())
    }

    fn is_compacting(&self) -> bool {
        self.shard.is_compacting()
    }

    async fn migrate(&mut self, peers: &mut Peers, step: MigrationStep<'_>) -> Result<&Migration, EpochError> {
        self.migration = self.migrator.step(peers, &mut self.shard, &mut self.programs, step).await?;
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
        self.migrator.begin_term(peers.epoch(), || policy(&self.maker, peers));
        self.shard.hand_over(peers, outbox);
        self.programs.hand_over(peers, outbox);
    }

    fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.shard.take_over(inbox)?;
        self.programs.take_over(inbox)
    }

    fn as_paged(&mut self) -> Option<&mut PagedCore> {
        Some(self)
    }
}
