//! What the leader does besides its share of the graph: it turns the update log into supersteps, and declares them.
//!
//! The `LogApplier` decides which records a superstep takes, and the `Scheduler` what else it does. The [`Leader`]
//! passes values between the two, and is alone in writing to the control log and in hearing from readers.

mod applier;
mod cadence;
mod catch_up;
mod conditions;
mod declaring;
mod full_run;
mod import_wait;
mod log_end;
mod pacing;
mod plan;
mod portion;
mod preview;
mod read_ahead;
mod replica_lag;
mod requests;
mod restart;
mod scheduler;
mod sequencer;
mod shared_cutoffs;
mod time_jump_guard;

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use tidewater_cluster::control::Control;
use tidewater_cluster::log::LogCheck;
use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_host::{Host, Task, race};
use tidewater_model::Position;
use tidewater_model::hash::mix_all;
use tidewater_protocol::control::{Arrival, ControlRecord, ControlState};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::{Stamp, Summary};

use self::applier::{Applied, LogApplier};
use self::cadence::Cadence;
use self::declaring::{PendingRecord, Rendezvous};
use self::log_end::LogEnd;
pub use self::pacing::Placing;
pub(crate) use self::plan::{Purpose, SuperstepPlan, Wave};
use self::preview::Preview;
pub use self::requests::LeaderRequests;
pub(crate) use self::restart::SavedSequencer;
use self::scheduler::Scheduler;
pub(crate) use self::sequencer::AdmittedChunk;
pub use self::sequencer::Sequencer;
use self::shared_cutoffs::SharedCutoffs;
use crate::checkpoint::Inventory;
use crate::limits::leader::IDLE_TICK;

const DECLARED: &str = "a superstep's last wave declares it";

/// The leader of one epoch.
///
/// In each superstep its worker calls [`next_wave`](Self::next_wave) until a wave brings the plan, and then
/// [`confirm`](Self::confirm), [`begin_completion`](Self::begin_completion), [`conclude`](Self::conclude) and
/// [`note_placement`](Self::note_placement). It calls [`await_completion`](Self::await_completion) before the superstep
/// is shown, and at the latest before the next one commits.
///
/// ```
/// use std::sync::Arc;
/// use tidewater_worker::{Leader, Sequencer};
/// use tidewater_cluster::control::Control;
/// use tidewater_exchange as peers;
/// use tidewater_protocol::control::{ControlRecord, ControlState};
/// use tidewater_protocol::settings::Settings;
/// use tidewater_model::Record;
///
/// peers::in_memory(1, Settings::default(), async |peers| {
///     let (host, epoch) = (peers.host(), peers.epoch());
///     host.updates.append(Record::Advance(60).encode()).await?;
///     host.control.append(ControlRecord::Claim(Arc::clone(epoch)).encode()).await?;
///     let state = Control::connect(host).await?.read(ControlState::clone);
///
///     // So little fits in one wave, which therefore fixes the first superstep's cutoff.
///     let mut leader = Leader::new(&peers, state, Sequencer::default(), 0, &Arc::default());
///     leader.next_wave().await?;
///     leader.confirm().await?;
///     let declared = Control::connect(host).await?.read(|state| state.declared());
///     assert_eq!((declared.superstep, declared.cutoff), (1, 1));
///     Ok(())
/// })?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Leader {
    host: Host,
    epoch: Arc<Epoch>,
    control: Control,
    check: Arc<LogCheck>,
    requests: Arc<LeaderRequests>,
    applier: LogApplier,
    /// Set while an import is being read for the first time.
    preview: Option<Preview>,
    scheduler: Scheduler,
    cadence: Cadence,
    inventory: Inventory,
    /// Set if there are other replicas.
    cutoffs: Option<SharedCutoffs>,
    declaring: Option<PendingRecord>,
    completing: Option<PendingRecord>,
    /// Set while that completion expects the next declaration.
    pairing: Option<Rendezvous>,
    /// The tasks that are logging the last checkpoint and consistency check.
    committing: Option<Task>,
    consistency_check: Option<Task>,
    waited: Duration,
}

impl Leader {
    /// Goes on from a checkpoint that had this sequencer, and about so many edges.
    pub fn new(
        peers: &Peers,
        state: ControlState,
        sequencer: Sequencer,
        edges: u64,
        requests: &Arc<LeaderRequests>,
    ) -> Self {
        let (host, epoch) = (peers.host(), peers.epoch());
        requests.open_for(Some(epoch.number));
        let mut applier = LogApplier::start(host, epoch, &state, sequencer, peers.memory().buffer_bytes_max());
        let scheduler = Scheduler::new(epoch, &state, edges, host.runtime.now());
        let follows_renumbering = state.follows_renumbering(epoch.number) && !epoch.term.is_repair();
        let control = Control::resume(host, state);
        if follows_renumbering {
            applier.take_whole_log(LogEnd::new(&control));
        }
        Self {
            host: host.clone(),
            epoch: Arc::clone(epoch),
            requests: Arc::clone(requests),
            applier,
            preview: None,
            scheduler,
            cadence: Cadence::new(peers.size()),
            inventory: Inventory::start(&control, epoch),
            cutoffs: SharedCutoffs::new(epoch, &control),
            check: Arc::new(LogCheck::trusting(&control)),
            control,
            declaring: None,
            completing: None,
            pairing: None,
            committing: None,
            consistency_check: None,
            waited: Duration::ZERO,
        }
    }

    /// Goes on in the epoch's next term. The last superstep must be complete.
    pub fn begin_term(&mut self, epoch: &Arc<Epoch>) {
        self.epoch = Arc::clone(epoch);
        self.applier.begin_term(epoch);
        self.scheduler.begin_term(epoch);
        self.cadence = Cadence::new(epoch.members.len());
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
        if let Some(undo) = self.applier.take_unforeseen_undo() {
            self.control.propose(&ControlRecord::Undo(undo)).await?;
        }
        // A leader that was deposed long ago may find the log trimmed past it, which is no cause for alarm.
        if outcome.as_ref().is_err_and(EpochError::is_fatal) && self.control.has_superseded(&self.epoch).await? {
            return Err(EpochError::Superseded);
        }
        outcome
    }

    /// Waits until the present superstep's declaration has been read back with no later claim before it.
    pub async fn confirm(&mut self) -> Result<(), EpochError> {
        let declared = self.scheduler.declared();
        let reading =
            self.control.until(|state| (state.replica(self.epoch.replica).declared == declared).then_some(()));
        let failing = self.declaring.as_ref().expect(DECLARED).failure().map(Err);
        self.waited += self.unless_superseded(race(reading.err_into(), failing)).await?;
        Ok(())
    }

    /// Whether the next superstep is certain to begin, and may do so while this one is being logged as complete.
    ///
    /// A pin, a new term and the report of a consistency check need a complete superstep.
    pub(crate) fn may_overlap(&self, plan: &SuperstepPlan) -> bool {
        let is_reported = plan.is_consistency_check && self.epoch.replicas > 1;
        let is_ordinary = plan.pins.is_empty() && plan.amendment.is_none() && !is_reported;
        is_ordinary && matches!(self.applier.await_record().now_or_never(), Some(Ok(())))
    }

    /// Starts to log that every worker has staged the confirmed superstep.
    ///
    /// Another thread calls `announce` as soon as that has been read back with no later claim or repair. Among replicas,
    /// the control log tells gateways only of the one that is ahead, so they would otherwise hear late of the others.
    pub fn begin_completion(&mut self, announce: impl FnOnce() + Send + 'static) {
        assert!(self.completing.is_none(), "only one superstep is staged at a time");
        let record = ControlRecord::Complete {
            epoch: self.epoch.number,
            term: self.epoch.term.number,
            superstep: self.scheduler.declared().superstep,
        };
        let declaration = self.declaring.take().expect(DECLARED);
        let pairing;
        (pairing, self.pairing) = self.has_batch().then(Rendezvous::pair).unzip();
        let (control, epoch) = (self.control.clone(), Arc::clone(&self.epoch));
        let logged = move || {
            if !control.read(|state| state.has_superseded(&epoch) || state.has_repaired(&epoch)) {
                announce();
            }
        };
        self.completing = Some(PendingRecord::completion(&self.control, record, declaration, pairing, logged));
    }

    /// Waits until any completion that was begun has been read back with no later claim before it.
    pub async fn await_completion(&mut self) -> Result<(), EpochError> {
        self.pairing = None;
        if let Some(completing) = self.completing.take() {
            self.waited += self.unless_superseded(completing.outcome()).await?;
        }
        Ok(())
    }

    /// Follows up a staged superstep, given the inbox with the workers' reports, and the digest of its results.
    pub fn conclude(&mut self, summary: &Arc<Summary>, reports: &Inbox, results_digest: u64) {
        if summary.is_consistency_check && self.epoch.replicas > 1 {
            let Stamp { superstep, cutoff, vertices, .. } = summary.stamp;
            let graph_checksum = summary.edge_checksum.wrapping_add(summary.activity_checksum);
            let digest = mix_all([results_digest, graph_checksum, vertices]);
            let arrival = Arrival { replica: self.epoch.replica, epoch: self.epoch.number, superstep, digest };
            self.consistency_check = Some(self.propose_in_background(ControlRecord::Met { cutoff, arrival }));
        }
        if let Some(commit) = self.scheduler.conclude(summary, reports.sum()) {
            self.committing = Some(Task::spawn(&*self.host.runtime, commit.log(self.control.clone()).map(drop)));
        }
    }

    /// Takes note of what became of the superstep's conditional marks, given the same inbox.
    pub fn note_conditions(&mut self, reports: &Inbox) -> Result<(), EpochError> {
        let met = reports.items(Channel::MetConditions).map(|item| item.map(|(_, number)| number));
        let (met, sent) = (met.collect::<Result<_, _>>()?, self.applier.take_conditions());
        let kept_max = self.epoch.settings.limits.skipped_marks_max;
        self.requests.update_unmet(|unmet| unmet.note(sent, met, self.position(), kept_max));
        Ok(())
    }

    /// Takes note of what became of migration after the superstep.
    pub fn note_placement(&mut self, placing: Placing) {
        self.scheduler.note_placement(placing, self.now());
    }

    async fn make_wave(&mut self) -> Result<Outbox, EpochError> {
        let began = self.now();
        if self.applier.is_idle() {
            self.cutoffs.iter_mut().for_each(|cutoffs| cutoffs.note_idle(began));
            self.applier.note_idle();
            self.await_work().await?;
            let needs_new_cutoff = self.control.read(|state| self.scheduler.needs_new_cutoff(state));
            if needs_new_cutoff {
                self.applier.move_cutoff().await?;
                self.applier.await_declared_records().await?;
            }
            let needs_full_run = self.scheduler.begin(self.requests.take(needs_new_cutoff));
            if needs_full_run && !self.scheduler.is_first() {
                self.applier.begin_in_place(self.scheduler.edges());
            } else {
                self.applier.begin(needs_full_run, self.scheduler.edges());
            }
            self.preview = self.control.read(|state| self.applier.preview(state, self.scheduler.edges()));
            if let (Some(cutoffs), None) = (&mut self.cutoffs, &self.preview) {
                self.applier.share_cutoff(cutoffs).await?;
            }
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
        let mut outbox = Outbox::default();
        outbox.post_in_parts(Channel::Updates, updates);
        self.applier.send_details(&mut outbox);
        outbox.broadcast(Channel::Plan, &wave);
        Ok(outbox)
    }

    async fn preview_wave(&mut self, updates: &mut SendBuffers) -> Option<Wave> {
        let preview = self.preview.as_mut()?;
        preview.gather().await;
        // The preview is ahead of the applier, and writers whose claims it has read must not wait for its end.
        self.requests.withdraw_sources();
        let wave = preview.wave(updates);
        self.requests.show(preview.sequencer());
        if wave.purpose != Purpose::Preview {
            self.applier.take_import(preview.position(), self.scheduler.edges());
            self.preview = None;
        }
        Some(wave)
    }

    async fn applied_wave(&mut self, updates: &mut SendBuffers) -> Result<Wave, EpochError> {
        self.requests.withdraw_sources();
        let mut wave = self.applier.wave(updates)?;
        self.requests.show(self.applier.sequencer());
        wave.plan = self.applier.finish(self.cutoffs.as_mut()).await?.map(|applied| self.declare(applied));
        Ok(wave)
    }

    /// Waits for a reason to run a superstep: a record, a reader's request, or something that the scheduler has due.
    async fn await_work(&mut self) -> Result<(), EpochError> {
        if self.scheduler.is_first() {
            return self.applier.await_first_calls().await;
        }
        self.applier.check()?;
        loop {
            if let Some(base) = self.inventory.take_spent_base() {
                self.scheduler.note_spent_base(base);
            }
            if self.control.read(|state| self.scheduler.is_due(state, self.now())) {
                break;
            }
            let is_due = |superstep| self.control.read(|state| self.scheduler.is_due_to_pass(superstep, state));
            let amendment = self.control.until_claimed(|state| self.scheduler.amendment(state).map(drop));
            let request = race(race(self.requests.wait(), self.requests.await_passing(is_due)), amendment);
            let news = race(self.applier.await_record().map_ok(|()| true), request.map(|()| Ok(false)));
            if let Some(has_record) = self.host.runtime.within(IDLE_TICK, news).await {
                if has_record? {
                    self.await_batch().await;
                }
                break;
            }
            if self.scheduler.is_due_when_idle(self.now()) {
                break;
            }
        }
        Ok(())
    }

    /// Whether enough updates are waiting for a superstep to begin at once.
    fn has_batch(&self) -> bool {
        let count = match [self.cadence.least_delay(self.now()), self.cadence.delay(self.now())].map(|it| it.is_zero())
        {
            [true, true] => 1,
            [true, false] => self.cadence.full_batch(),
            [false, _] => u64::MAX,
        };
        self.applier.await_updates(count).now_or_never().is_some()
    }

    /// Under a stream, lets more updates gather. A pin does not wait for that, nor does a listed cutoff or a whole wave.
    async fn await_batch(&mut self) {
        let delay = self.cadence.delay(self.now());
        if !delay.is_zero() {
            let batch = async {
                let least_delay = self.cadence.least_delay(self.now());
                if !least_delay.is_zero() {
                    self.host.runtime.within(least_delay, self.applier.await_updates(u64::MAX)).await;
                }
                self.applier.await_updates(self.cadence.full_batch()).await;
            };
            let reason = race(batch, self.requests.wait());
            match &self.cutoffs {
                Some(cutoffs) => self.host.runtime.within(delay, race(reason, cutoffs.await_listed())).await,
                None => self.host.runtime.within(delay, reason).await,
            };
        }
        self.cadence.note_superstep(self.now());
    }

    /// Fixes the cutoff. The declaration is logged while the workers compute.
    fn declare(&mut self, applied: Applied) -> SuperstepPlan {
        let now = self.now();
        let plan = self.control.read(|state| self.scheduler.plan(applied, state, now));
        let record = ControlRecord::Declare {
            epoch: self.epoch.number,
            term: self.epoch.term.number,
            declaration: self.scheduler.declared(),
        };
        self.declaring = Some(PendingRecord::declaration(&self.control, &self.check, record, self.pairing.take()));
        plan
    }

    /// Waits for the control log, and returns how long that took. It fails if the epoch has ended by then.
    async fn unless_superseded(
        &self,
        wait: impl Future<Output = Result<(), EpochError>>,
    ) -> Result<Duration, EpochError> {
        let began = self.now();
        let superseded = self.control.until(|state| state.has_superseded(&self.epoch).then_some(()));
        race(superseded.err_into(), wait).await?;
        if self.control.read(|state| state.has_repaired(&self.epoch)) {
            // The record may have been refused. A coordinator is about to tell this worker whether it has survived.
            return std::future::pending().await;
        }
        match self.control.read(|state| state.has_superseded(&self.epoch)) {
            true => Err(EpochError::Superseded),
            false => Ok(self.now() - began),
        }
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
