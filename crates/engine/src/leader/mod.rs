//! What worker 0 does besides its share of the graph: it turns the update log into supersteps, and declares them.

mod catch_up;
mod full_run;
mod intake;
mod pacing;
mod plan;
mod requests;
mod sequencer;
mod waves;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_host::Host;
use tidewater_model::Position;

use self::catch_up::CatchUp;
use self::full_run::FullRun;
use self::intake::{Intake, Logged};
use self::pacing::Pacing;
pub(crate) use self::pacing::Placing;
pub(crate) use self::plan::{SuperstepPlan, Wave};
pub(crate) use self::requests::LeaderRequests;
use self::requests::PinRequest;
pub(crate) use self::sequencer::{AdmittedChunk, Sequencer};
use self::waves::NextWave;
pub(crate) use self::waves::address;
use crate::checkpoint::Planner;
use crate::error::EpochError;
use crate::peers::Inbox;
use crate::publish::PinId;
use crate::tasks::Task;
use crate::{Control, ControlRecord, ControlState, Declaration, Epoch, StreamTime, Summary};

/// How often an idle leader looks for a reason to run a superstep that brings no updates.
const IDLE_TICK: Duration = Duration::from_millis(250);

pub(crate) struct Leader {
    host: Host,
    epoch: Arc<Epoch>,
    control: Control,
    pin_queue: Arc<LeaderRequests>,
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
    next_wave: NextWave,
    full_run: Option<FullRun>,
    helping_updates: u64,
    pin_requests: Vec<PinRequest>,
    pins_granted: u64,
    /// The superstep before; `None` until this epoch has completed one.
    previous: Option<Arc<Summary>>,
    /// How many edges it had, or until then about how many the checkpoint had.
    edges: u64,
    pacing: Pacing,
    catch_up: CatchUp,
    waited: Duration,
}

impl Leader {
    pub(crate) fn new(
        host: &Host,
        epoch: &Arc<Epoch>,
        state: ControlState,
        sequencer: Sequencer,
        edges: u64,
        pin_queue: &Arc<LeaderRequests>,
    ) -> Self {
        pin_queue.open_for(Some(epoch.number));
        Self {
            host: host.clone(),
            epoch: Arc::clone(epoch),
            declared: state.replica.declared,
            intake: Intake::start(host, &sequencer, &state, epoch.settings.limits.wave_updates_max),
            control: Control::resume(host, state),
            pin_queue: Arc::clone(pin_queue),
            backlog: VecDeque::new(),
            sequencer,
            planner: Planner::new(epoch),
            declaring: None,
            committing: None,
            next_wave: NextWave::Idle,
            full_run: None,
            helping_updates: 0,
            pin_requests: Vec::new(),
            pins_granted: 0,
            previous: None,
            edges,
            pacing: Pacing::new(host.runtime.now()),
            catch_up: CatchUp::default(),
            waited: Duration::ZERO,
        }
    }

    /// How long the leader has waited for work and for the control log.
    pub(crate) fn waited(&self) -> Duration {
        self.waited
    }

    /// The last record that has been sent to the workers.
    pub(crate) fn position(&self) -> Position {
        self.sequencer.position
    }

    /// The sequencer's state as of the last cutoff.
    pub(crate) fn sequencer(&self) -> Sequencer {
        self.sequencer.clone()
    }

    /// Waits until the present superstep's declaration has been read back with no later claim before it.
    pub(crate) async fn confirm(&mut self) -> Result<(), EpochError> {
        let verdict = |state: &ControlState| match state.epoch_number() {
            number if number > self.epoch.number => Some(Err(EpochError::Superseded)),
            _ => (state.replica.declared == self.declared).then_some(Ok(())),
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
            // A gateway that has died or been cut off leaves its pin to lapse.
            drop(
                request
                    .reply
                    .send((PinId { epoch: self.epoch.number, number: self.pins_granted }, Arc::clone(summary))),
            );
        }
        if let Some(record) = self.planner.observe(reports.sum()) {
            self.committing = Some(self.propose_in_background(record));
        }
        self.catch_up.note_superstep(summary.duration);
        (self.previous, self.edges) = (Some(Arc::clone(summary)), summary.edges());
    }

    pub(crate) fn note_placement(&mut self, placing: Placing) {
        if self.pacing.note(placing, self.host.runtime.now()) {
            self.planner.note_moves();
        }
    }

    /// Fixes the cutoff. The declaration is logged while the workers compute.
    fn declare(&mut self) -> SuperstepPlan {
        let Sequencer { position: cutoff, log_checksum, .. } = self.sequencer;
        let (epoch, superstep) = (self.epoch.number, self.declared.superstep + 1);
        self.next_wave = NextWave::Idle;
        let now = self.host.runtime.now();
        let has_news = self.full_run.is_some() || cutoff > self.declared.cutoff;
        if has_news {
            self.pacing.note_news(now);
        }
        if self.full_run.is_some() {
            self.catch_up = CatchUp::BEGUN;
        }
        if self.full_run.as_ref().is_some_and(|full_run| full_run.is_large(&self.epoch)) {
            self.planner.note_import();
        }
        // Placement and checkpoints wait for the catching up. An import's does not,
        // and floods without end must not put one off for ever.
        let is_behind = self.catch_up.is_under_way();
        let may_cut = !is_behind || self.planner.is_urgent() || (self.full_run.is_some() && self.previous.is_some());
        self.declared = Declaration { superstep, cutoff, log_checksum };
        self.declaring = Some(self.propose_in_background(ControlRecord::Declare { epoch, declaration: self.declared }));
        let newest = self
            .control
            .read(|state| state.replica.checkpoints.first().map(|newest| (newest.epoch.number, newest.base)));
        SuperstepPlan {
            superstep,
            cutoff,
            sources: self.sequencer.sources.figures(self.epoch.settings.source_budgets),
            stream_time: StreamTime { time: self.sequencer.stream_time(), is_advanced: self.sequencer.is_advanced() },
            has_news,
            has_import: self.full_run.as_ref().is_some_and(FullRun::has_import),
            pins: (self.pins_granted + 1..)
                .take(self.pin_requests.len())
                .map(|number| PinId { epoch, number })
                .collect(),
            cut: if may_cut { self.planner.cut(cutoff, now) } else { None },
            committed_base: newest.filter(|&(number, _)| number == epoch).map_or(0, |(_, base)| base),
            load_allowance: if is_behind { 0 } else { self.pacing.load_allowance(self.migration_cap(), now) },
            effort: self
                .pacing
                .effort(self.previous.as_ref().map_or(Duration::ZERO, |previous| previous.duration), now),
        }
    }

    fn migration_cap(&self) -> Option<u64> {
        self.control.read(|state| state.orders.migration_bytes_per_s)
    }

    fn propose_in_background(&self, record: ControlRecord) -> Task {
        let control = self.control.clone();
        Task::spawn(&*self.host.runtime, async move {
            // The control log remembers a failure, and `confirm` reports it.
            drop(control.propose(&record).await);
        })
    }
}
