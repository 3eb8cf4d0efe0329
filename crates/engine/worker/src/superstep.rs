//! One superstep, from top to bottom. Every worker runs this same code, and they meet at each exchange.
//!
//! Only the driver sees all the parts. What one phase learns reaches the next as a value.

mod repair;
mod terms;

use std::hash::Hash;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use futures::FutureExt;
use tidewater_compute::exchange::{Aggregate, Inbox, Outbox, Peers};
use tidewater_compute::migrate::{Migration, Migrator};
use tidewater_compute::protect::Protector;
use tidewater_compute::publish::{Published, Publisher};
use tidewater_compute::rounds::{Programs, Publication};
use tidewater_compute::shard::{Checksums, CompactionVotes, Shard};
use tidewater_graph::check::CrcHasher;
use tidewater_graph::{Renumbering, ensure_parity};
use tidewater_host::race;
use tidewater_placement::MigrationStep;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::Summary;
use tidewater_protocol::term::Amendment;

use self::repair::Staged;
use crate::WorkerState;
use crate::checkpoint::Checkpointer;
use crate::kept_graph::KeptGraph;
use crate::leader::{Leader, Placing, Purpose, SavedSequencer, SuperstepPlan};
use crate::recovery::{Recovered, recover};
use crate::report::{Reporter, loads_by_rank, summarise};
use crate::scrubber::Scrubber;
use crate::timing::{Pace, PhaseTimer};
use crate::waves::Waves;

/// How many workers have taken so long over a superstep that no migration step should follow it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Overdue(u64);

impl Aggregate for Overdue {
    const TAG: [u8; 4] = *b"ovrd";
}

/// Is 1 if the leader will begin the next superstep without waiting for this one's completion.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Overlap(u64);

impl Aggregate for Overlap {
    const TAG: [u8; 4] = *b"ovlp";
}

/// The CRC of the settings on which results depend, by which a change in their memory is noticed.
fn settings_crc(peers: &Peers, shard: &Shard) -> CrcHasher {
    let mut state = CrcHasher::default();
    let epoch = peers.epoch();
    (epoch.settings.window, &epoch.settings.programs, epoch.home_key, &epoch.term.buckets).hash(&mut state);
    (peers.rank(), shard.partition().rank()).hash(&mut state);
    state
}

/// One worker's parts in one epoch. They outlive the future of each term, which a repair drops wherever it waits.
pub(crate) struct Driver<'a> {
    worker: &'a WorkerState,
    peers: &'a mut Peers,
    waves: Waves,
    shard: Shard,
    programs: Programs,
    publisher: Publisher,
    /// The last superstep's results, while the leader is logging it as complete.
    completing: Option<Arc<Published>>,
    migrator: Migrator,
    /// The migration step that ended the last superstep, which the next one publishes.
    migration: Migration,
    checkpointer: Checkpointer,
    protector: Protector,
    /// The present superstep, from its staging here until every worker is known to have staged it.
    staged: Option<Staged>,
    /// The last that all have staged, if what has been done since can be undone.
    settled: Option<Staged>,
    settled_digest: Option<[u64; 3]>,
    saved_sequencer: SavedSequencer,
    scrubber: Scrubber,
    reporter: Reporter,
    settings_crc: CrcHasher,
    /// Only on the leader.
    leader: Option<Leader>,
}

impl<'a> Driver<'a> {
    /// Recovers, or joins an epoch that is running. Then runs its terms, until something goes wrong or it has left.
    pub(crate) async fn run(
        worker: &'a WorkerState,
        peers: &'a mut Peers,
        control: ControlState,
        kept: Option<Box<KeptGraph>>,
    ) -> Result<(), EpochError> {
        worker.status.note_pace(Pace::begin);
        let schemas = worker.config.catalog.schemas(&peers.epoch().settings.programs)?;
        let reporter = Reporter::start(peers);
        let is_joining = peers.epoch().term.number > 0;
        let Recovered { shard, leader, fallback } = match is_joining {
            true => Recovered { shard: Shard::empty(peers), leader: None, fallback: None },
            false => Box::pin(recover(peers, control, kept, &worker.leader_requests)).await?,
        };
        let mut driver = Self {
            waves: Waves::new(fallback),
            programs: Programs::default(),
            publisher: Publisher::new(peers, schemas, &worker.versions),
            migrator: Migrator::new(worker.config.make_policy(peers)).remembering(&worker.last_plan),
            migration: Migration::default(),
            completing: None,
            checkpointer: Checkpointer::new(peers),
            protector: Protector::default(),
            staged: None,
            settled: None,
            settled_digest: None,
            saved_sequencer: SavedSequencer::default(),
            scrubber: Scrubber::new(&*worker.host.runtime),
            settings_crc: settings_crc(peers, &shard),
            worker,
            peers,
            shard,
            reporter,
            leader,
        };
        if is_joining {
            driver.forget_results()?;
            driver.begin_term().await?;
        }
        let mut repair = None;
        loop {
            let news = worker.status.next_repair().map(ControlFlow::Continue);
            match race(news, driver.run_terms(repair).map(ControlFlow::Break)).await {
                ControlFlow::Continue(next) => repair = Some(next),
                ControlFlow::Break(outcome) => return outcome,
            }
        }
    }

    /// Carries out a repair, if one is given, and runs terms from there until this worker has left.
    async fn run_terms(&mut self, repair: Option<(Arc<Epoch>, ControlState)>) -> Result<(), EpochError> {
        if let Some((epoch, control)) = repair {
            Box::pin(self.repair(&epoch, control)).await?;
        }
        loop {
            let amendment = self.run_term().await?;
            if self.change_term(&amendment).await?.is_break() {
                return Ok(());
            }
        }
    }

    /// Runs the supersteps of one term, and returns the amendment that ends it.
    async fn run_term(&mut self) -> Result<Amendment, EpochError> {
        loop {
            if let Some(amendment) = self.superstep().await? {
                return Ok(amendment);
            }
        }
    }

    /// Returns an amendment if it was the last of its term.
    async fn superstep(&mut self) -> Result<Option<Amendment>, EpochError> {
        // On an idle cluster, this is where everyone waits.
        let scrubbing = self.scrubber.run(&*self.worker.host.runtime, self.shard.partition());
        let first = race(scrubbing, self.waves.next(self.peers, &mut self.leader)).await?;
        let mut timer = PhaseTimer::start(&self.worker.host.runtime);
        self.worker.status.note_pace(Pace::begin);
        self.worker.status.note_importing(first.wave.purpose != Purpose::Apply);

        let mut is_full_run = first.wave.is_full_run;
        if is_full_run {
            self.begin_full_run().await?;
        }
        let mut plan = self.waves.apply(first, self.peers, &mut self.leader, &mut self.shard).await?;
        if !is_full_run && self.shard.partition().changes().is_everything() {
            // Too many calls have left the window to follow them one by one.
            is_full_run = true;
            self.stop_recording();
            self.forget_results()?;
        }
        timer.end("apply");
        if plan.has_import {
            let compacted = self.shard.compact_before_full_run(self.peers).await?;
            self.follow_compaction(compacted);
            timer.end("order");
        }

        let results = if plan.has_news { self.programs.run(self.peers, &mut self.shard).await? } else { Vec::new() };
        timer.end("compute");

        let created = self.shard.partition().changes().created.as_slice().len();
        self.peers.memory().ensure_room_for_step(created, 0)?;
        let overdue = Overdue(plan.overdue_after.is_some_and(|limit| timer.elapsed() > limit).into());
        if let Some(leader) = &mut self.leader {
            leader.await_completion().await?;
            self.completing.iter().for_each(|previous| self.publisher.announce(previous));
            timer.end("await previous");
        }
        let inbox = self.commit(&plan, results, overdue).await?;
        // The leader has joined that exchange, so the last superstep is complete.
        if let Some(previous) = self.completing.take() {
            self.publisher.show(previous);
        }
        plan.is_placement_paused |= inbox.sum::<Overdue>().0 > 0;
        inbox.sum::<Checksums>().verify()?;
        self.protector.receive(self.peers, &mut self.shard, plan.superstep, &inbox)?;
        let unconverged = self.programs.unconverged();
        let summary =
            Arc::new(summarise(self.peers, &plan, &inbox, unconverged, self.migrator.is_settled(), timer.elapsed())?);
        self.shard.note_loads(&summary.workers);
        self.migrator.note_memory(&summary);
        timer.end("commit");

        // A full run's rows are in the table already.
        self.peers.memory().ensure_room_for_step(if is_full_run { 0 } else { created }, 0)?;
        let compaction_votes = inbox.sum();
        self.publish(&plan, &summary, inbox, is_full_run).await?;
        if let Some(inspect) = &self.worker.config.piece_inspector {
            inspect(self.peers, plan.superstep, self.shard.partition(), &self.protector);
        }
        timer.end("publish");

        // Adopting a compacted copy cannot be undone, so it comes straight after the superstep has been settled.
        if !self.migrator.is_rebuilding() {
            let compacted = self.shard.compact(compaction_votes).await?;
            self.follow_compaction(compacted);
        }
        timer.end("compact");

        self.migration = self.migrate(&plan, &summary).await?;
        timer.end("migrate");

        timer.log(&plan);
        self.worker.status.note_pace(Pace::end);
        self.worker.status.note_importing(false);
        self.worker.status.note_superstep(&summary, self.shard.partition().counts().owned_slots);
        Ok(plan.amendment)
    }

    /// Forgets every result, so that this superstep computes all of them anew.
    async fn begin_full_run(&mut self) -> Result<(), EpochError> {
        self.stop_recording();
        // Finish compacting first, so that an import need not be replayed into the copy.
        let compacted = self.shard.finish_compaction().await?;
        self.follow_compaction(compacted);
        self.shard.regard_all_as_created();
        self.forget_results()
    }

    fn forget_results(&mut self) -> Result<(), EpochError> {
        self.protector.make_way_for_full_run(self.peers, &mut self.shard);
        let names = &self.peers.epoch().settings.programs;
        self.programs = Programs::new(&self.worker.config.catalog, names, self.peers.homes())?;
        self.publisher.clear();
        self.migrator.reconsider();
        Ok(())
    }

    /// Closes the superstep's changes. One exchange takes the results to their homes, and every part's report to all.
    async fn commit(
        &mut self,
        plan: &SuperstepPlan,
        results: Vec<Publication>,
        overdue: Overdue,
    ) -> Result<Inbox, EpochError> {
        ensure_parity(settings_crc(self.peers, &self.shard) == self.settings_crc);
        let migration = std::mem::take(&mut self.migration);
        let is_repairable = self.is_repairable();
        let Self { peers, shard, programs, publisher, migrator, checkpointer, reporter, leader, .. } = self;
        let mut outbox = if shard.partition().changes().is_everything() {
            publisher.deliver_all(peers, shard.partition(), results).await?;
            Outbox::default()
        } else {
            publisher.send(shard.partition(), &migration.arrived, results)
        };
        let changed = shard.commit();
        migrator.notice(shard, changed, migration);
        checkpointer.check()?;
        if let Some(barrier) = plan.barrier {
            checkpointer.save(barrier, shard, leader.as_ref().map(Leader::sequencer));
        }
        checkpointer.clear_cache_before(plan.committed_base);

        let waited_as_leader = leader.as_ref().map(Leader::waited).unwrap_or_default();
        reporter.report(
            peers,
            shard.load(migrator.signal()),
            shard.partition(),
            (programs.slot_bytes(), self.protector.held_bytes()),
            waited_as_leader,
            &mut outbox,
        );
        checkpointer.report(shard, &mut outbox);
        migrator.report(&mut outbox);
        match is_repairable {
            true => self.protector.send(peers, shard, &mut outbox)?,
            false => self.protector.stop(shard),
        }
        outbox.add(overdue);
        if leader.as_ref().is_some_and(|leader| leader.may_overlap(plan)) {
            outbox.add(Overlap(1));
        }
        shard.report(migrator.is_migrating(), &mut outbox);
        shard.report_conditions(peers.epoch().leader(), &mut outbox);
        if !programs.continue_compaction(shard.partition(), &peers.epoch().settings.limits) {
            outbox.add(CompactionVotes::FOLLOWING);
        }
        peers.exchange(outbox).await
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

    /// Makes the results readable, once everyone has them and the control log says so. If more updates are waiting,
    /// the workers go on meanwhile, and gateways bring them the proof. See `journal/superstep-chain.md`.
    async fn publish(
        &mut self,
        plan: &SuperstepPlan,
        summary: &Arc<Summary>,
        inbox: Inbox,
        is_full_run: bool,
    ) -> Result<(), EpochError> {
        let staged = self.publisher.stage(summary, &inbox)?;
        self.staged = Some(Staged { results: Arc::clone(&staged), log_checksum: plan.log_checksum });
        let replaced = if is_full_run && !plan.pins.is_empty() { self.publisher.check_replaced(&staged) } else { None };
        self.worker.pins.update(&plan.pins, &staged, self.shard.partition(), self.programs.handset_users(), replaced);
        if let Some(leader) = &mut self.leader {
            leader.confirm().await?;
        }
        let digest = self.publisher.await_staged(self.peers, &staged).await?;
        if let Some(leader) = &mut self.leader {
            self.saved_sequencer.refresh(leader);
            // Once it is logged as complete, any gateway may show it.
            leader.begin_completion();
        }
        self.settle()?;
        // A full run's table shares no pages with the one before it, which should be freed at once.
        if inbox.sum::<Overlap>().0 > 0 && !is_full_run {
            tracing::debug!(name: "overlapped supersteps", superstep = plan.superstep, "the next one begins at once");
            self.completing = Some(staged);
        } else {
            if let Some(leader) = &mut self.leader {
                leader.await_completion().await?;
            }
            self.publisher.complete(self.peers, staged).await?;
        }
        if let Some(leader) = &mut self.leader {
            leader.conclude(summary, &inbox, digest);
            leader.note_conditions(&inbox)?;
        }
        Ok(())
    }

    /// Runs a migration step, unless it must wait, and tells the leader which.
    async fn migrate(&mut self, plan: &SuperstepPlan, summary: &Summary) -> Result<Migration, EpochError> {
        let SuperstepPlan { load_allowance, effort, .. } = *plan;
        let (placing, migration) = if self.shard.is_compacting() {
            (Placing::Compaction, Migration::default())
        } else if load_allowance == 0 {
            self.migrator.put_off();
            (Placing::PutOff, Migration::default())
        } else if plan.is_placement_paused {
            (Placing::PutOff, Migration::default())
        } else {
            let loads = loads_by_rank(self.peers.epoch(), summary);
            let step = MigrationStep { rank: self.peers.rank(), loads: &loads, load_allowance, effort };
            let timer = PhaseTimer::start(&self.worker.host.runtime);
            let migration = self.migrator.step(self.peers, &mut self.shard, &mut self.programs, step).await?;
            let Migration { is_at_work, has_moved, .. } = migration;
            (Placing::Asked { is_at_work, has_moved, took: timer.elapsed() }, migration)
        };
        if let Some(leader) = &mut self.leader {
            leader.note_placement(placing);
        }
        Ok(migration)
    }
}
