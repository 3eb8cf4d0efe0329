//! One superstep, from top to bottom. Every worker runs this same code, and they meet at each exchange.
//!
//! Only the driver sees all the parts. What one phase learns reaches the next as a value.

use std::convert::Infallible;
use std::sync::Arc;

use tidewater_graph::Slot;
use tidewater_placement::MigrationStep;

use super::WorkerState;
use super::recovery::{Recovered, recover};
use super::report::{Reporter, summarise};
use super::timing::{Pace, PhaseTimer};
use crate::checkpoint::{Checkpointer, Fallback};
use crate::compute::{Programs, Publication};
use crate::leader::{Leader, Placing, Purpose, SuperstepPlan, Wave};
use crate::migrate::{Migration, Migrator};
use crate::partitioner::Partitioner;
use crate::peers::{Channel, Inbox, Outbox, Peers};
use crate::publish::Publisher;
use crate::shard::{Checksums, Shard, read_chunk};
use crate::{ControlState, EpochError, Summary};

/// One worker's parts in one epoch. None of them survives a failure, and none needs to.
pub(super) struct Driver<'a> {
    worker: &'a WorkerState,
    peers: Peers,
    shard: Shard,
    programs: Programs,
    publisher: Publisher,
    migrator: Migrator,
    checkpointer: Checkpointer,
    reporter: Reporter,
    /// Only on worker 0.
    leader: Option<Leader>,
}

impl<'a> Driver<'a> {
    /// Recovers, and then runs supersteps until something goes wrong.
    pub(super) async fn run(
        worker: &'a WorkerState,
        mut peers: Peers,
        control: ControlState,
    ) -> Result<Infallible, EpochError> {
        worker.status.note_pace(Pace::begin);
        let schemas = worker.config.catalog.schemas(&peers.epoch().settings.programs)?;
        let reporter = Reporter::start(&peers, worker.config.memory_limit);
        let Recovered { shard, leader, mut fallback } = recover(&mut peers, control, &worker.leader_requests).await?;
        let mut driver = Self {
            programs: Programs::default(),
            publisher: Publisher::new(&peers, schemas, &worker.versions),
            migrator: Migrator::new(worker.config.make_policy(&peers)),
            checkpointer: Checkpointer::new(&peers),
            worker,
            peers,
            shard,
            reporter,
            leader,
        };
        let mut migration = Migration::default();
        loop {
            migration = driver.superstep(migration, fallback.take()).await?;
        }
    }

    /// A superstep publishes the `migration` that ended the one before, and returns its own.
    async fn superstep(
        &mut self,
        mut migration: Migration,
        fallback: Option<Fallback>,
    ) -> Result<Migration, EpochError> {
        // On an idle cluster, this is where everyone waits.
        let first_wave = self.next_wave(fallback.as_ref()).await?;
        let mut timer = PhaseTimer::start(&self.worker.host.runtime);
        self.worker.status.note_pace(Pace::begin);

        let plan = self.apply(first_wave, fallback).await?;
        if plan.has_import && self.shard.compact_before_full_run() {
            self.migrator.forget_slots();
            // These slots are stale, and a full run looks at every vertex anyway.
            (migration.arrived, migration.neighbours_of_moved) = Default::default();
        }
        timer.end("apply");

        let results =
            if plan.has_news { self.programs.run(&mut self.peers, &mut self.shard).await? } else { Vec::new() };
        timer.end("compute");

        let inbox = self.commit(&plan, results, migration).await?;
        inbox.sum::<Checksums>().verify()?;
        let summary = Arc::new(summarise(&self.peers, &plan, &inbox, self.migrator.is_settled(), timer.elapsed())?);
        self.shard.note_loads(&summary.workers);
        timer.end("commit");

        let old_slots = self.shard.compact(inbox.sum(), plan.has_import).await?;
        self.follow_compaction(old_slots);
        timer.end("compact");

        self.publish(&plan, &summary, inbox).await?;
        timer.end("publish");

        let migration = self.migrate(&plan, &summary).await?;
        timer.end("migrate");

        timer.log(&plan);
        self.worker.status.note_pace(Pace::end);
        Ok(migration)
    }

    /// What the leader sends next: a wave, and the updates in it whose callees have their home here.
    async fn next_wave(&mut self, fallback: Option<&Fallback>) -> Result<(Wave, Inbox), EpochError> {
        let reached = self.leader.as_ref().map(Leader::position);
        let outbox = match &mut self.leader {
            Some(leader) => leader.next_wave().await,
            None => Ok(Outbox::default()),
        };
        let inbox = match fallback {
            Some(fallback) => fallback.exchange(&mut self.peers, outbox, reached).await?,
            None => self.peers.exchange(outbox?).await?,
        };
        let wave = inbox.items(Channel::Plan).next().ok_or(EpochError::Inconsistent("the leader gave no plan"))??.1;
        Ok((wave, inbox))
    }

    /// Applies the log up to the next cutoff, a wave at a time. The last wave brings the plan.
    async fn apply(
        &mut self,
        (mut wave, mut inbox): (Wave, Inbox),
        fallback: Option<Fallback>,
    ) -> Result<SuperstepPlan, EpochError> {
        if wave.is_full_run {
            self.begin_full_run().await?;
        }
        if wave.purpose != Purpose::Apply {
            self.place_import((wave, inbox), fallback.as_ref()).await?;
            (wave, inbox) = self.next_wave(fallback.as_ref()).await?;
        }
        let plan = loop {
            if wave.plan.as_ref().is_none_or(|plan| plan.has_news) {
                self.shard.apply(&mut self.peers, inbox, &wave.chunks, wave.times).await?;
            }
            match wave.plan {
                Some(plan) => break plan,
                None => (wave, inbox) = self.next_wave(fallback.as_ref()).await?,
            }
        };
        self.shard.follow(None);
        if wave.is_full_run {
            Programs::promote_hubs(&mut self.peers, &mut self.shard).await?;
        }
        Ok(plan)
    }

    /// Takes in the preview of an import, and decides where its vertices are to go when they come again.
    async fn place_import(
        &mut self,
        (mut wave, mut inbox): (Wave, Inbox),
        fallback: Option<&Fallback>,
    ) -> Result<(), EpochError> {
        let mut partitioner = Partitioner::new(self.worker.config.memory_limit);
        while wave.purpose == Purpose::Preview {
            let chunk = read_chunk(&self.peers, &wave.chunks).await?;
            partitioner.add_inserts(&mut self.peers, inbox, chunk).await?;
            (wave, inbox) = self.next_wave(fallback).await?;
        }
        if wave.purpose == (Purpose::EndPreview { is_worth_placing: true }) {
            let began = self.worker.host.runtime.now();
            self.shard.follow(Some(partitioner.finish(&mut self.peers).await?));
            tracing::info!(name: "imports placed", took = ?self.worker.host.runtime.now() - began, "placed an import");
        }
        Ok(())
    }

    /// Forgets every result, so that this superstep computes all of them anew.
    async fn begin_full_run(&mut self) -> Result<(), EpochError> {
        // Or the compacted copy would have to be told of a whole import, change by change.
        let old_slots = self.shard.finish_compaction().await?;
        self.follow_compaction(old_slots);
        let names = &self.peers.epoch().settings.programs;
        self.programs = Programs::new(&self.worker.config.catalog, names, self.peers.homes())?;
        self.publisher.clear();
        self.shard.regard_all_as_created();
        self.migrator.reconsider();
        Ok(())
    }

    /// Closes the superstep's changes. One exchange takes the results to their homes, and every part's report to all.
    async fn commit(
        &mut self,
        plan: &SuperstepPlan,
        results: Vec<Publication>,
        migration: Migration,
    ) -> Result<Inbox, EpochError> {
        let Self { peers, shard, publisher, migrator, checkpointer, reporter, leader, .. } = self;
        let mut outbox = publisher.send(shard, &migration.arrived, results);
        let changed = shard.commit();
        migrator.notice(shard, changed, migration);
        if let Some(barrier) = plan.barrier {
            checkpointer.save(barrier, shard, leader.as_ref().map(Leader::sequencer));
        }
        checkpointer.clear_cache_before(plan.committed_base);

        let waited_as_leader = leader.as_ref().map(Leader::waited).unwrap_or_default();
        reporter.report(peers, shard.load(migrator.signal()), waited_as_leader, &mut outbox);
        checkpointer.report(shard, &mut outbox);
        migrator.report(&mut outbox);
        shard.report(migrator.is_migrating(), &mut outbox);
        peers.exchange(outbox).await
    }

    fn follow_compaction(&mut self, old_slots: Option<Vec<Slot>>) {
        if let Some(old_slots) = old_slots {
            self.programs.compact(&old_slots, self.shard.partition());
            self.migrator.forget_slots();
        }
    }

    /// Makes the results readable, once everyone has them and the control log has the superstep's declaration.
    async fn publish(&mut self, plan: &SuperstepPlan, summary: &Arc<Summary>, inbox: Inbox) -> Result<(), EpochError> {
        let staged = self.publisher.stage(summary, &inbox)?;
        self.worker.pins.update(&plan.pins, &staged, self.shard.partition());
        if let Some(leader) = &mut self.leader {
            leader.confirm().await?;
        }
        self.publisher.complete(&mut self.peers, staged).await?;
        if let Some(leader) = &mut self.leader {
            leader.conclude(summary, &inbox);
        }
        Ok(())
    }

    /// Runs a migration step, unless it must wait, and tells the leader which.
    async fn migrate(&mut self, plan: &SuperstepPlan, summary: &Summary) -> Result<Migration, EpochError> {
        let SuperstepPlan { load_allowance, effort, .. } = *plan;
        let (placing, migration) = if self.shard.is_compacting() {
            (Placing::Compaction, Migration::default())
        } else if load_allowance == 0 {
            (Placing::PutOff, Migration::default())
        } else {
            let loads: Vec<_> = summary.workers.iter().map(|worker| worker.share).collect();
            let step = MigrationStep { rank: self.peers.rank(), loads: &loads, load_allowance, effort };
            let timer = PhaseTimer::start(&self.worker.host.runtime);
            let migration = self.migrator.step(&mut self.peers, &mut self.shard, &mut self.programs, step).await?;
            let Migration { is_at_work, has_moved, .. } = migration;
            (Placing::Asked { is_at_work, has_moved, took: timer.elapsed() }, migration)
        };
        if let Some(leader) = &mut self.leader {
            leader.note_placement(placing);
        }
        Ok(migration)
    }
}
