//! What worker 0 does besides its share of the graph: it turns the update log into supersteps, and declares them.

mod desk;
mod flood;
mod intake;
mod order;
mod pacing;
mod seen;
mod sequencer;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidewater_host::Host;
use tidewater_model::{Change, Position, Record, Update};

pub(crate) use self::desk::Desk;
use self::desk::PinRequest;
use self::flood::{Flood, is_flood};
use self::intake::{Intake, Logged};
pub(crate) use self::order::{Order, Wave};
use self::pacing::Pacing;
pub(crate) use self::pacing::Placing;
pub(crate) use self::sequencer::{AdmittedChunk, Sequenced, Sequencer};
use crate::checkpoint::Planner;
use crate::epoch::home;
use crate::error::EpochError;
use crate::exchange::{Drafts, Inbox, Lane, Outbox};
use crate::results::PinId;
use crate::tasks::{Task, race};
use crate::{Control, ControlRecord, ControlState, Declaration, Epoch, Summary};

/// How often an idle lead looks for a reason to run a superstep that brings no updates.
const IDLE_TICK: Duration = Duration::from_millis(250);
/// A log's end may briefly seem to go back. One that stays short for this many checks, a second apart, has lost records.
const SHORT_LOG_CHECKS_MAX: usize = 30;

pub(crate) struct Lead {
    host: Host,
    epoch: Arc<Epoch>,
    control: Control,
    desk: Arc<Desk>,
    intake: Intake,
    /// Records that have been taken from the intake for the present superstep.
    backlog: VecDeque<Logged>,
    sequencer: Sequencer,
    planner: Planner,
    /// The last superstep that this epoch or an earlier one declared, and the task that is logging it.
    declared: Declaration,
    declaring: Option<Task>,
    committing: Option<Task>,
    /// The present superstep. It has a flood if it computes afresh.
    stage: Stage,
    flood: Option<Flood>,
    helping_updates: u64,
    pin_requests: Vec<PinRequest>,
    pins_granted: u64,
    /// The superstep before; `None` until this epoch has completed one.
    previous: Option<Arc<Summary>>,
    pacing: Pacing,
    waited: Duration,
}

/// Where a superstep's next wave is to come from.
enum Stage {
    /// It is the first, and waits for something to do.
    Idle,
    /// From the backlog.
    Applying,
    /// From whatever has been logged by this time.
    Gathering(Duration),
}

impl Lead {
    pub(crate) fn new(
        host: &Host,
        epoch: &Arc<Epoch>,
        state: ControlState,
        sequencer: Sequencer,
        desk: &Arc<Desk>,
    ) -> Self {
        desk.open_for(Some(epoch.number));
        Self {
            host: host.clone(),
            epoch: Arc::clone(epoch),
            declared: state.declared,
            control: Control::resume(host, state),
            desk: Arc::clone(desk),
            intake: Intake::start(host, &sequencer, epoch.settings.limits.wave_updates_max),
            backlog: VecDeque::new(),
            sequencer,
            planner: Planner::new(epoch),
            declaring: None,
            committing: None,
            stage: Stage::Idle,
            flood: None,
            helping_updates: 0,
            pin_requests: Vec::new(),
            pins_granted: 0,
            previous: None,
            pacing: Pacing::new(host.runtime.now()),
            waited: Duration::ZERO,
        }
    }

    /// The next wave, and its updates addressed to the homes of their callees. A superstep's first wave waits until
    /// there is something to do.
    pub(crate) async fn next_wave(&mut self) -> Result<Outbox, EpochError> {
        let outcome = self.make_wave().await;
        // A lead that was deposed long ago may find the log trimmed past it, which is no cause for alarm.
        if outcome.as_ref().is_err_and(EpochError::is_fatal) && self.control.has_epoch_after(self.epoch.number).await? {
            return Err(EpochError::Superseded);
        }
        outcome
    }

    async fn make_wave(&mut self) -> Result<Outbox, EpochError> {
        let began = self.host.runtime.now();
        match std::mem::replace(&mut self.stage, Stage::Applying) {
            Stage::Idle => {
                self.await_work().await?;
                self.take_helping();
                self.pin_requests = self.desk.take();
                self.flood = self.should_start_afresh().then(|| Flood::new(self.edges(), self.host.runtime.now()));
            }
            Stage::Gathering(until) => {
                let more = self.host.runtime.within(until.saturating_sub(began), self.intake.wait(Position::MAX));
                more.await.transpose()?;
                self.take_helping();
            }
            Stage::Applying => {}
        }
        self.waited += self.host.runtime.now() - began;

        let mut updates = Drafts::default();
        let mut wave = self.sequence(&mut updates)?;
        if self.backlog.is_empty() && self.sequencer.position < self.declared.cutoff {
            self.await_declared_records().await?;
        } else if self.backlog.is_empty() {
            let now = self.host.runtime.now();
            match self.flood.as_mut().and_then(|flood| flood.ask_for_more(self.helping_updates, &self.epoch, now)) {
                Some(until) => self.stage = Stage::Gathering(until),
                None => wave.order = Some(self.declare()),
            }
        }
        let mut outbox = Outbox::of(Lane::Updates, updates);
        outbox.broadcast(Lane::Order, &wave);
        Ok(outbox)
    }

    /// Adds all that has been read of the log to the backlog.
    fn take_helping(&mut self) {
        self.intake.take(&mut self.backlog);
        self.helping_updates = self.backlog.iter().map(Logged::updates).sum();
    }

    /// How long the lead has waited for work and for the control log.
    pub(crate) fn waited(&self) -> Duration {
        self.waited
    }

    /// The sequencer's state as of the last cutoff.
    pub(crate) fn save_sequencer(&mut self) -> Vec<u8> {
        self.sequencer.save()
    }

    /// Waits until the present superstep's declaration has been read back with no later claim before it.
    pub(crate) async fn confirm(&mut self) -> Result<(), EpochError> {
        let verdict = |state: &ControlState| match state.epoch_number() {
            number if number > self.epoch.number => Some(Err(EpochError::Superseded)),
            _ => (state.declared == self.declared).then_some(Ok(())),
        };
        let began = self.host.runtime.now();
        let outcome = self.control.until(verdict).await?;
        self.waited += self.host.runtime.now() - began;
        outcome
    }

    /// Follows up a completed superstep, given the inbox with the workers' reports.
    pub(crate) fn conclude(&mut self, summary: &Arc<Summary>, reports: &Inbox) {
        for request in self.pin_requests.drain(..) {
            self.pins_granted += 1;
            // A reader that has given up leaves its pin to lapse.
            drop(
                request
                    .reply
                    .send((PinId { epoch: self.epoch.number, number: self.pins_granted }, Arc::clone(summary))),
            );
        }
        if let Some(record) = self.planner.observe(reports) {
            self.committing = Some(self.propose_in_background(record));
        }
        self.previous = Some(Arc::clone(summary));
    }

    pub(crate) fn note_placement(&mut self, placing: Placing) {
        if self.pacing.note(placing, self.host.runtime.now()) {
            self.planner.note_moves();
        }
    }

    async fn await_work(&mut self) -> Result<(), EpochError> {
        let Some(is_memory_full) = self.previous.as_ref().map(|summary| summary.is_memory_full) else {
            return self.await_declared_records().await;
        };
        while !self.pacing.wants_superstep(self.migration_cap(), self.host.runtime.now()) {
            let news = race(self.intake.wait(Position::MAX), self.desk.wait().map(Ok));
            if let Some(outcome) = self.host.runtime.within(IDLE_TICK, news).await {
                return outcome;
            }
            let is_cut_due = self.planner.is_due(self.sequencer.position, self.host.runtime.now());
            if is_cut_due || self.planner.is_waiting() || self.pacing.is_waiting() || is_memory_full {
                break;
            }
        }
        Ok(())
    }

    /// Waits for more of the records that an earlier epoch declared, and tells a slow log from one that has lost them.
    async fn await_declared_records(&mut self) -> Result<(), EpochError> {
        let (cutoff, mut short_checks) = (self.declared.cutoff, 0);
        loop {
            if let Some(outcome) = self.host.runtime.within(Duration::from_secs(1), self.intake.wait(cutoff)).await {
                self.take_helping();
                return outcome;
            }
            short_checks =
                if self.host.updates.end().await.is_ok_and(|end| end < cutoff) { short_checks + 1 } else { 0 };
            if short_checks > SHORT_LOG_CHECKS_MAX {
                return Err(EpochError::LogChanged(format!("it ends before position {cutoff}, which has been served")));
            }
        }
    }

    fn should_start_afresh(&self) -> bool {
        let is_asked_for = self.pin_requests.iter().any(|request| request.is_afresh);
        self.previous.is_none() || is_asked_for || is_flood(self.helping_updates, self.edges(), &self.epoch)
    }

    /// How many edges the last superstep had.
    fn edges(&self) -> u64 {
        self.previous.as_ref().map_or(0, |summary| summary.edges())
    }

    /// Takes one wave from the backlog: a run of batches, and then up to one bulk chunk for each worker. Batches are
    /// applied before chunks, so only one that touches no edge may follow a chunk.
    fn sequence(&mut self, updates: &mut Drafts) -> Result<Wave, EpochError> {
        let worker_count = self.epoch.members.len();
        let mut chunks = Vec::new();
        let is_flag = |update: &Update| matches!(update.change, Change::Flag(_) | Change::Unflag(_));
        let fits = |logged: &Logged, chunks: usize| match &logged.record {
            Record::Bulk(_) => chunks < worker_count,
            Record::Batch(batch) => chunks == 0 || batch.updates.iter().all(is_flag),
            Record::Advance(_) => true,
        };
        while let Some(logged) = self.backlog.pop_front_if(|logged| fits(logged, chunks.len())) {
            self.sequencer.reach(logged.position, logged.checksum);
            if logged.position == self.declared.cutoff && self.sequencer.log_checksum != self.declared.log_checksum {
                return Err(EpochError::LogChanged(format!("the records up to position {} differ", logged.position)));
            }
            match logged.record {
                Record::Batch(batch) => {
                    self.sequencer.admit_batch(&batch, |update| address(update, updates, worker_count));
                }
                Record::Bulk(chunk) => {
                    self.flood.iter_mut().for_each(|flood| flood.note_import(chunk.rows, self.host.runtime.now()));
                    chunks.extend(self.sequencer.admit_chunk(chunk));
                }
                Record::Advance(time) => self.sequencer.clock.advance(time),
            }
        }
        Ok(Wave { is_afresh: self.flood.is_some(), chunks, horizon: self.sequencer.clock.horizon(), order: None })
    }

    /// Fixes the cutoff. The declaration is logged while the workers compute.
    fn declare(&mut self) -> Order {
        let Sequencer { position: cutoff, log_checksum, .. } = self.sequencer;
        let (epoch, superstep) = (self.epoch.number, self.declared.superstep + 1);
        self.stage = Stage::Idle;
        let now = self.host.runtime.now();
        let has_news = self.flood.is_some() || cutoff > self.declared.cutoff;
        if has_news {
            self.pacing.note_news(now);
        }
        self.pacing.note_superstep(self.flood.is_some());
        self.declared = Declaration { superstep, cutoff, log_checksum };
        self.declaring = Some(self.propose_in_background(ControlRecord::Declare { epoch, declaration: self.declared }));
        let newest =
            self.control.read(|state| state.checkpoints.first().map(|newest| (newest.epoch.number, newest.base)));
        Order {
            superstep,
            cutoff,
            has_news,
            is_unhurried: self.flood.as_ref().is_some_and(Flood::has_import) || self.pacing.is_lull(now),
            pins: (self.pins_granted + 1..)
                .take(self.pin_requests.len())
                .map(|number| PinId { epoch, number })
                .collect(),
            cut: self.planner.cut(cutoff, now),
            committed_base: newest.filter(|&(number, _)| number == epoch).map_or(0, |(_, base)| base),
            load_allowance: self.pacing.load_allowance(self.migration_cap(), now),
            effort: self
                .pacing
                .effort(self.previous.as_ref().map_or(Duration::ZERO, |previous| previous.duration), now),
        }
    }

    fn migration_cap(&self) -> Option<u64> {
        self.control.read(|state| state.steering.migration_bytes_per_second)
    }

    fn propose_in_background(&self, record: ControlRecord) -> Task {
        let control = self.control.clone();
        Task::spawn(&*self.host.runtime, async move {
            // The control log remembers a failure, and `confirm` reports it.
            drop(control.propose(&record).await);
        })
    }
}

/// Starts an update on its way to its owners, by way of the home of its callee.
pub(crate) fn address(update: Sequenced, updates: &mut Drafts, worker_count: usize) {
    updates.write(home(ends(update.change).1, worker_count), &update);
}

/// The caller and the callee. A flag has one vertex for both.
pub(crate) fn ends(change: Change) -> (u64, u64) {
    match change {
        Change::Insert(edge) => (edge.src, edge.dst),
        Change::Expire { src, dst } => (src, dst),
        Change::Flag(id) | Change::Unflag(id) => (id, id),
    }
}
