//! One superstep, from top to bottom. Every worker runs this same code, and they meet at each exchange.
//!
//! Only the driver sees all the parts. What one phase learns reaches the next as a value.

mod refill;
mod repair;
mod terms;

use std::hash::Hash;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use futures::{FutureExt, TryFutureExt};
use tidewater_compute::Core;
use tidewater_exchange::{Aggregate, Inbox, Outbox, Peers};
use tidewater_graph::check::CrcHasher;
use tidewater_graph::ensure_parity;
use tidewater_host::race;
use tidewater_placement::{MigrationStep, STEP_LOAD};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::Summary;
use tidewater_protocol::term::Amendment;
use tidewater_publish::Publication;
use tidewater_publish::{Published, Publisher};
use tidewater_shard::directory::Checksums;
use tidewater_shard::migrate::Migration;

use self::repair::Staged;
use crate::WorkerState;
use crate::checkpoint::{Checkpointer, Tails};
use crate::kept_graph::KeptGraph;
use crate::leader::{Leader, Placing, Purpose, SavedSequencer, SuperstepPlan};
use crate::limits::leader_pacing::{EFFORT_MIN, MOVED_LOAD_BYTES};
use crate::recovery::{Recovered, recover};
use crate::report::{Reporter, loads_by_rank, summarise};
use crate::timing::{Pace, PhaseTimer, SuperstepTimer};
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
fn settings_crc(peers: &Peers, core: &mut Core) -> CrcHasher {
    let mut state = CrcHasher::default();
    let epoch = peers.epoch();
    (epoch.settings.window, &epoch.settings.programs, epoch.home_key, &epoch.term.buckets).hash(&mut state);
    (peers.rank(), core.graph().store().rank()).hash(&mut state);
    state
}

/// One worker's parts in one epoch. They outlive the future of each term, which a repair drops wherever it waits.
pub(crate) struct Driver<'a> {
    worker: &'a WorkerState,
    peers: &'a mut Peers,
    waves: Waves,
    core: Core,
    publisher: Publisher,
    /// The last superstep's results, while the leader is logging it as complete.
    completing: Option<Arc<Published>>,
    checkpointer: Checkpointer,
    tails: Tails,
    /// The present superstep, from its staging here until every worker is known to have staged it.
    staged: Option<Staged>,
    /// The last that all have staged, if what has been done since can be undone.
    settled: Option<Staged>,
    saved_sequencer: SavedSequencer,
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
        peers.note_recovering(!is_joining);
        let mut repair = peers.epoch().term.is_repair().then(|| (Arc::clone(peers.epoch()), control.clone()));
        let Recovered { mut core, leader, fallback } = match is_joining {
            true => Recovered { core: worker.cores.empty(peers), leader: None, fallback: None },
            false => Box::pin(recover(peers, &worker.cores, control, kept, &worker.leader_requests)).await?,
        };
        let mut driver = Self {
            waves: Waves::new(fallback),
            publisher: Publisher::new(peers, schemas, &worker.versions),
            completing: None,
            checkpointer: Checkpointer::new(peers),
            tails: Tails::default(),
            staged: None,
            settled: None,
            saved_sequencer: SavedSequencer::default(),
            settings_crc: settings_crc(peers, &mut core),
            worker,
            peers,
            core,
            reporter,
            leader,
        };
        worker.status.note_can_refill(driver.peers.epoch());
        if is_joining && repair.is_none() {
            driver.forget_results()?;
            driver.begin_term().await?;
        }
        loop {
            let news = race(worker.status.next_repair().map(Some), worker.status.await_setting_aside().map(|()| None));
            match race(news.map(ControlFlow::Continue), driver.run_terms(repair).map(ControlFlow::Break)).await {
                ControlFlow::Continue(Some(next)) => repair = Some(next),
                ControlFlow::Continue(None) => repair = Some(driver.await_repair().await),
                ControlFlow::Break(Err(error @ (EpochError::Silent(_) | EpochError::CutOff)))
                    if driver.can_be_refilled() =>
                {
                    tracing::info!(name: "repairs awaited", "waiting for a repair: {error}");
                    worker.status.ask_for_repair(driver.peers.epoch(), &error);
                    repair = Some(driver.await_repair().await);
                }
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
        let idling = self.core.idle().map_ok(|never| match never {});
        let first = race(idling, self.waves.next(self.peers, &mut self.leader)).await?;
        self.settle();
        let mut timer = SuperstepTimer::start(self.peers);
        self.worker.status.note_pace(Pace::begin);
        self.worker.status.note_importing(first.wave.purpose != Purpose::Apply);

        let mut is_full_run = first.wave.is_full_run;
        if is_full_run {
            self.core.begin_full_run();
            self.forget_results()?;
        }
        let mut plan = self.waves.apply(first, self.peers, &mut self.leader, &mut self.core).await?;
        if !is_full_run && self.core.is_full_run() {
            // Too many calls have left the window to follow them one by one.
            is_full_run = true;
            self.forget_results()?;
        }
        timer.end("apply", self.peers);
        if plan.has_import {
            self.core.order_import(self.peers);
            timer.end("order", self.peers);
        }

        let results = if plan.has_news { self.core.compute(self.peers).await? } else { Vec::new() };
        timer.end("compute", self.peers);

        let created = self.core.created_count();
        self.peers.memory().ensure_room_for_step(created)?;
        let overdue = Overdue(plan.overdue_after.is_some_and(|limit| timer.elapsed() > limit).into());
        if let Some(leader) = &mut self.leader {
            self.core.serving(leader.await_completion()).await?;
            self.completing.iter().for_each(|previous| self.publisher.announce(previous));
            timer.end("await previous", self.peers);
        }
        let inbox = self.commit(&plan, results, overdue).await?;
        // The leader has joined that exchange, so the last superstep is complete.
        if let Some(previous) = self.completing.take() {
            self.publisher.show(previous);
        }
        plan.is_placement_paused |= inbox.sum::<Overdue>().0 > 0;
        inbox.sum::<Checksums>().verify()?;
        let (unconverged, is_settled) = (self.core.unconverged(), self.core.is_placement_settled());
        let reports = (&inbox, self.reporter.receive(self.peers, &inbox)?);
        let summary = Arc::new(summarise(self.peers, &plan, reports, unconverged, is_settled, timer.elapsed()));
        self.core.absorb_reports(&summary);
        timer.end("commit", self.peers);

        // A full run's rows are in the table already.
        self.peers.memory().ensure_room_for_step(if is_full_run { 0 } else { created })?;
        self.publish(&plan, &summary, inbox, is_full_run).await?;
        timer.end("publish", self.peers);

        self.core.tidy();
        timer.end("tidy", self.peers);

        self.migrate(&plan, &summary).await?;
        timer.end("migrate", self.peers);

        timer.log(&plan, self.peers.rank());
        self.worker.status.note_pace(Pace::end);
        self.worker.status.note_importing(false);
        let late_milliseconds = self.peers.lateness().own_milliseconds();
        self.worker.status.note_superstep(&summary, self.core.counts().owned_slots, late_milliseconds);
        Ok(plan.amendment)
    }

    /// Forgets every result, so that this superstep computes all of them anew.
    fn forget_results(&mut self) -> Result<(), EpochError> {
        self.core.forget_results(self.peers)?;
        self.publisher.clear();
        Ok(())
    }

    /// Closes the superstep's changes. One exchange takes the results to their homes, and every part's report to all.
    async fn commit(
        &mut self,
        plan: &SuperstepPlan,
        results: Vec<Publication>,
        overdue: Overdue,
    ) -> Result<Inbox, EpochError> {
        ensure_parity(settings_crc(self.peers, &mut self.core) == self.settings_crc);
        let Self { peers, core, publisher, checkpointer, tails, reporter, leader, .. } = self;
        let mut outbox = core.commit(peers, publisher, results).await?;
        checkpointer.check()?;
        let cut = tails.cut(peers, core.graph(), plan.barrier);
        if let Some(barrier) = plan.barrier {
            checkpointer.save(barrier, core.graph(), leader.as_ref().map(Leader::sequencer));
        }
        checkpointer.clear_cache_before(plan.committed_base.min(tails.oldest_cached_base().unwrap_or(u64::MAX)));

        let waited_as_leader = leader.as_ref().map(Leader::waited).unwrap_or_default();
        reporter.report(peers, core.holding(), waited_as_leader, &mut outbox);
        checkpointer.report(core.graph(), &mut outbox);
        // After that report, so that the leader never stops waiting for an upload of which a holder has yet to hear.
        tails.send(peers, cut, checkpointer.chain(), &mut outbox);
        core.report(peers, &mut outbox);
        outbox.add(overdue);
        if leader.as_ref().is_some_and(|leader| leader.may_overlap(plan)) {
            outbox.add(Overlap(1));
        }
        let inbox = core.serving(peers.exchange(outbox)).await?;
        tails.receive(&inbox)?;
        Ok(inbox)
    }

    /// Makes the results readable, once everyone has them and the control log says so. If more updates are waiting,
    /// the workers go on meanwhile, and gateways bring them the proof. They then learn only from the next wave that all
    /// have staged this superstep. See `journal/superstep-chain.md`.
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
        self.core.update_pins(&self.worker.pins, &plan.pins, &staged, replaced);
        if let Some(leader) = &mut self.leader {
            self.core.serving(leader.confirm()).await?;
        }
        let digest = self.core.serving(self.publisher.report_staged(self.peers, &staged)).await?;
        if let Some(leader) = &mut self.leader {
            self.saved_sequencer.refresh(leader);
            // Once it is logged as complete, any gateway may show it.
            let (versions, proof) = (Arc::clone(&self.worker.versions), staged.proof());
            leader.begin_completion(move || drop(versions.complete(proof)));
            self.settle();
        }
        // A full run's table shares no pages with the one before it, which should be freed at once.
        if inbox.sum::<Overlap>().0 > 0 && !is_full_run {
            tracing::debug!(name: "overlapped supersteps", superstep = plan.superstep, "the next one begins at once");
            self.completing = Some(staged);
        } else {
            if let Some(leader) = &mut self.leader {
                self.core.serving(leader.await_completion()).await?;
            }
            self.core.serving(self.publisher.complete(self.peers, staged)).await?;
            self.settle();
        }
        if let Some(leader) = &mut self.leader {
            leader.conclude(summary, &inbox, digest);
            leader.note_conditions(&inbox)?;
        }
        Ok(())
    }

    /// Hears from the leader that all have staged the superstep, for work that cannot wait for the next wave to say so.
    async fn await_all_staged(&mut self) -> Result<(), EpochError> {
        if self.peers.has_told_leader() {
            self.core.serving(self.peers.exchange_by_leader(Outbox::default())).await?;
        }
        self.settle();
        Ok(())
    }

    /// Runs a migration step, unless it must wait, and tells the leader which.
    async fn migrate(&mut self, plan: &SuperstepPlan, summary: &Summary) -> Result<(), EpochError> {
        let SuperstepPlan { load_allowance, effort, .. } = *plan;
        let fitting =
            summary.room_bytes(100).map_or(f32::MAX, |room| (room / MOVED_LOAD_BYTES) as f32 / STEP_LOAD as f32);
        // A resize goes on however short memory is, since it may be the remedy.
        let is_short = fitting < EFFORT_MIN && self.peers.epoch().term.resizing.is_none();
        let effort = effort.min(fitting.max(EFFORT_MIN));
        let placing = if load_allowance == 0 {
            self.core.put_off_migration();
            Placing::PutOff
        } else if is_short {
            // Unlike a step that is put off, this wants no superstep for its own sake.
            self.core.put_off_migration();
            Placing::Asked { is_at_work: false, has_moved: false, took: std::time::Duration::ZERO }
        } else if plan.is_placement_paused {
            Placing::PutOff
        } else {
            let loads = loads_by_rank(self.peers.epoch(), summary);
            let step = MigrationStep { rank: self.peers.rank(), loads: &loads, load_allowance, effort };
            let timer = PhaseTimer::start(&self.worker.host.runtime);
            if self.core.prepare_migration(self.peers, step) {
                self.await_all_staged().await?;
            }
            let &Migration { is_at_work, has_moved, .. } = self.core.migrate(self.peers, step).await?;
            Placing::Asked { is_at_work, has_moved, took: timer.elapsed() }
        };
        if let Some(leader) = &mut self.leader {
            leader.note_placement(placing);
        }
        Ok(())
    }
}
