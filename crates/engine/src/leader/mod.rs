//! What worker 0 does besides its share of the graph: it turns the update log into supersteps, and declares them.
//!
//! The `LogApplier` decides which records a superstep takes, and the `Scheduler` what else it does. The [`Leader`]
//! passes values between the two, and is alone in writing to the control log and in hearing from readers.

mod applier;
mod catch_up;
mod full_run;
mod pacing;
mod plan;
mod preview;
mod read_ahead;
mod requests;
mod scheduler;
mod sequencer;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidewater_host::Host;
use tidewater_model::Position;

pub(crate) use self::applier::address;
use self::applier::{Applied, LogApplier};
pub use self::pacing::Placing;
pub(crate) use self::plan::{Purpose, SuperstepPlan, Wave};
use self::preview::Preview;
pub use self::requests::LeaderRequests;
use self::scheduler::Scheduler;
pub(crate) use self::sequencer::AdmittedChunk;
pub use self::sequencer::Sequencer;
use crate::error::EpochError;
use crate::peers::{Channel, Inbox, Outbox, SendBuffers};
use crate::tasks::{Task, race};
use crate::{Control, ControlRecord, ControlState, Epoch, Summary};

/// How often an idle leader looks for a reason to run a superstep that brings no updates.
const IDLE_TICK: Duration = Duration::from_millis(250);

/// The leader of one epoch.
///
/// In each superstep its worker calls [`next_wave`](Self::next_wave) until a wave brings the plan, and then
/// [`confirm`](Self::confirm), [`conclude`](Self::conclude) and [`note_placement`](Self::note_placement).
///
/// ```
/// use std::sync::Arc;
/// use tidewater_engine::leader::{Leader, Sequencer};
/// use tidewater_engine::{Control, ControlRecord, ControlState, Settings, peers};
/// use tidewater_model::Record;
///
/// peers::in_memory(1, Settings::default(), async |peers| {
///     let (host, epoch) = (peers.host(), peers.epoch());
///     host.updates.append(Record::Advance(60).encode()).await?;
///     host.control.append(ControlRecord::Claim(Arc::clone(epoch)).encode()).await?;
///     let state = Control::connect(host).await?.read(ControlState::clone);
///
///     // So little fits in one wave, which therefore fixes the first superstep's cutoff.
///     let mut leader = Leader::new(host, epoch, state, Sequencer::default(), 0, &Arc::default());
///     leader.next_wave().await?;
///     leader.confirm().await?;
///     let declared = Control::connect(host).await?.read(|state| state.declared);
///     assert_eq!((declared.superstep, declared.cutoff), (1, 1));
///     Ok(())
/// })?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Leader {
    host: Host,
    epoch: Arc<Epoch>,
    control: Control,
    requests: Arc<LeaderRequests>,
    applier: LogApplier,
    /// Set while an import is being read for the first time.
    preview: Option<Preview>,
    scheduler: Scheduler,
    /// The tasks that are logging the last declaration and the last checkpoint.
    declaring: Option<Task>,
    committing: Option<Task>,
    waited: Duration,
}

impl Leader {
    /// Goes on from a checkpoint that had this sequencer, and about so many edges.
    pub fn new(
        host: &Host,
        epoch: &Arc<Epoch>,
        state: ControlState,
        sequencer: Sequencer,
        edges: u64,
        requests: &Arc<LeaderRequests>,
    ) -> Self {
        requests.open_for(Some(epoch.number));
        Self {
            host: host.clone(),
            epoch: Arc::clone(epoch),
            requests: Arc::clone(requests),
            applier: LogApplier::start(host, epoch, &state, sequencer),
            preview: None,
            scheduler: Scheduler::new(epoch, &state, edges, host.runtime.now()),
            control: Control::resume(host, state),
            declaring: None,
            committing: None,
            waited: Duration::ZERO,
        }
    }

    /// How long the leader has waited for work and for the control log.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// The last record that has been sent to the workers.
    pub fn position(&self) -> Position {
        self.applier.sequencer().position()
    }

    /// The sequencer's state as of the last cutoff.
    pub fn sequencer(&self) -> Sequencer {
        self.applier.sequencer().clone()
    }

    /// The next wave, and its updates addressed to the homes of their callees. A superstep's first wave waits until
    /// there is something to do.
    pub async fn next_wave(&mut self) -> Result<Outbox, EpochError> {
        let outcome = self.make_wave().await;
        // A leader that was deposed long ago may find the log trimmed past it, which is no cause for alarm.
        if outcome.as_ref().is_err_and(EpochError::is_fatal) && self.control.has_superseded(&self.epoch).await? {
            return Err(EpochError::Superseded);
        }
        outcome
    }

    /// Waits until the present superstep's declaration has been read back with no later claim before it.
    pub async fn confirm(&mut self) -> Result<(), EpochError> {
        let verdict = |state: &ControlState| match state.has_superseded(&self.epoch) {
            true => Some(Err(EpochError::Superseded)),
            false => (state.replica(self.epoch.replica).declared == self.scheduler.declared()).then_some(Ok(())),
        };
        let began = self.now();
        let outcome = self.control.until(verdict).await?;
        self.waited += self.now() - began;
        outcome
    }

    /// Follows up a completed superstep, given the inbox with the workers' reports.
    pub fn conclude(&mut self, summary: &Arc<Summary>, reports: &Inbox) {
        if let Some(record) = self.scheduler.conclude(summary, reports.sum()) {
            self.committing = Some(self.propose_in_background(record));
        }
    }

    /// Takes note of what became of migration after the superstep.
    pub fn note_placement(&mut self, placing: Placing) {
        self.scheduler.note_placement(placing, self.now());
    }

    async fn make_wave(&mut self) -> Result<Outbox, EpochError> {
        let began = self.now();
        if self.applier.is_idle() {
            self.await_work().await?;
            if self.control.read(|state| self.scheduler.needs_new_cutoff(state)) {
                self.applier.move_cutoff().await?;
            }
            let needs_full_run = self.scheduler.begin(self.requests.take());
            self.applier.begin(needs_full_run, self.scheduler.edges());
            self.preview = self.control.read(|state| self.applier.preview(state, self.scheduler.edges()));
        } else {
            self.applier.gather().await;
        }

        let mut updates = SendBuffers::default();
        let previewed = self.preview_wave(&mut updates).await;
        self.waited += self.now() - began;
        let wave = match previewed {
            Some(wave) => wave,
            None => self.applied_wave(&mut updates).await?,
        };
        let mut outbox = Outbox::of(Channel::Updates, updates);
        outbox.broadcast(Channel::Plan, &wave);
        Ok(outbox)
    }

    async fn preview_wave(&mut self, updates: &mut SendBuffers) -> Option<Wave> {
        let preview = self.preview.as_mut()?;
        let wave = preview.wave(updates).await;
        if wave.purpose != Purpose::Preview {
            self.applier.take_import(preview.position(), self.scheduler.edges());
            self.preview = None;
        }
        Some(wave)
    }

    async fn applied_wave(&mut self, updates: &mut SendBuffers) -> Result<Wave, EpochError> {
        self.requests.withdraw_sources();
        let mut wave = self.applier.wave(updates)?;
        self.requests.show_sources(self.position(), self.applier.sequencer().sources());
        wave.plan = self.applier.finish().await?.map(|applied| self.declare(applied));
        Ok(wave)
    }

    /// Waits for a reason to run a superstep: a record, a reader's request, or something that the scheduler has due.
    async fn await_work(&self) -> Result<(), EpochError> {
        if self.scheduler.is_first() {
            return self.applier.await_declared_records().await;
        }
        self.applier.check()?;
        while !self.control.read(|state| self.scheduler.is_due(state, self.now())) {
            let is_due = |superstep| self.control.read(|state| self.scheduler.is_due_to_pass(superstep, state));
            let request = race(self.requests.wait(), self.requests.await_passing(is_due));
            let news = race(self.applier.await_record(), request.map(Ok));
            if let Some(outcome) = self.host.runtime.within(IDLE_TICK, news).await {
                return outcome;
            }
            if self.scheduler.is_due_when_idle(self.now()) {
                break;
            }
        }
        Ok(())
    }

    /// Fixes the cutoff. The declaration is logged while the workers compute.
    fn declare(&mut self, applied: Applied) -> SuperstepPlan {
        let now = self.now();
        let plan = self.control.read(|state| self.scheduler.plan(applied, state, now));
        let record = ControlRecord::Declare { epoch: self.epoch.number, declaration: self.scheduler.declared() };
        self.declaring = Some(self.propose_in_background(record));
        plan
    }

    fn propose_in_background(&self, record: ControlRecord) -> Task {
        let control = self.control.clone();
        Task::spawn(&*self.host.runtime, async move {
            // The control log remembers a failure, and `confirm` reports it.
            drop(control.propose(&record).await);
        })
    }

    fn now(&self) -> Duration {
        self.host.runtime.now()
    }
}
