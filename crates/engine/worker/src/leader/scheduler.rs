//! What each superstep does besides applying updates, and when one is needed without any. It does no I/O.

use std::sync::Arc;
use std::time::Duration;

use tidewater_model::Superstep;
use tidewater_protocol::control::{ControlState, Declaration, Numbering, Turns};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::results::{PinId, PinMoment, Stamp, Summary};
use tidewater_protocol::term::Amendment;

use super::applier::Applied;
use super::catch_up::CatchUp;
use super::pacing::{Pacing, Placing};
use super::plan::SuperstepPlan;
use super::replica_lag::ReplicaLag;
use super::requests::PinRequest;
use crate::checkpoint::{Commit, Planner, SaveProgress};

/// Numbers an epoch's supersteps, and gives each its pins, its checkpoint barrier and its allowance for migration.
pub(super) struct Scheduler {
    epoch: u64,
    term: u64,
    /// Whether an amendment has begun that term, and it has yet to declare a superstep.
    is_term_new: bool,
    replica: usize,
    /// Among several replicas, the numbers of the last declared cutoff, unless no superstep of this epoch can have it.
    turns: Option<Turns>,
    /// The number that a lone replica counts on from, if it is higher than the last.
    renumbering: Superstep,
    /// The last superstep that this epoch or an earlier one declared.
    declared: Declaration,
    /// The last superstep that this epoch completed.
    previous: Option<Arc<Summary>>,
    /// About how many edges the graph had when the epoch began.
    inherited_edges: u64,
    /// The requests that the present superstep will answer.
    pin_requests: Vec<PinRequest>,
    /// Those that wait for a consistency check.
    consistency_check_pin_requests: Vec<PinRequest>,
    pins_granted: u64,
    checkpoints: Planner,
    pacing: Pacing,
    replica_lag: ReplicaLag,
    catch_up: CatchUp,
}

impl Scheduler {
    pub(super) fn new(epoch: &Epoch, control: &ControlState, inherited_edges: u64, now: Duration) -> Self {
        Self {
            epoch: epoch.number,
            term: epoch.term.number,
            is_term_new: false,
            replica: epoch.replica,
            turns: control.turns_of(control.inherited_by(epoch).cutoff),
            renumbering: control
                .renumbering_of(epoch.number)
                .filter(|_| control.numbering() == Numbering::Counted)
                .unwrap_or(0),
            declared: control.inherited_by(epoch),
            previous: None,
            inherited_edges,
            pin_requests: Vec::new(),
            consistency_check_pin_requests: Vec::new(),
            pins_granted: epoch.term.first_serial(),
            checkpoints: Planner::new(epoch),
            pacing: Pacing::new(now),
            replica_lag: ReplicaLag::default(),
            catch_up: CatchUp::default(),
        }
    }

    /// Goes on after a repair, from a superstep of an earlier term that every survivor has staged.
    pub(super) fn resume(&mut self, summary: &Arc<Summary>, term: u64, control: &ControlState) {
        // Each term since may have used one number that the control log never accepted.
        self.renumbering = self.declared.superstep.max(summary.stamp.superstep) + (self.term - term);
        // Among replicas a number goes by its cutoff, so there is none to jump to.
        let Stamp { superstep, cutoff, .. } = summary.stamp;
        if control.numbering() != Numbering::Counted && superstep > self.declared.superstep {
            (self.declared, self.turns) =
                (Declaration { superstep, cutoff, ..self.declared }, control.turns_of(cutoff));
        }
        self.previous = Some(Arc::clone(summary));
        self.is_term_new = true;
        self.catch_up = CatchUp::BEGUN;
    }

    pub(super) fn declared(&self) -> Declaration {
        self.declared
    }

    /// Whether this epoch has yet to complete a superstep.
    pub(super) fn is_first(&self) -> bool {
        self.previous.is_none()
    }

    pub(super) fn edges(&self) -> u64 {
        self.previous.as_ref().map_or(self.inherited_edges, |previous| previous.edges())
    }

    /// The amendment that is to end the present term, if one has been logged.
    pub(super) fn amendment<'a>(&self, control: &'a ControlState) -> Option<&'a Amendment> {
        let amendment = &control.replica(self.replica).transition.as_ref()?.amendment;
        (amendment.epoch == self.epoch && amendment.term > self.term).then_some(amendment)
    }

    pub(super) fn begin_term(&mut self, epoch: &Epoch) {
        self.term = epoch.term.number;
        self.is_term_new = true;
        self.checkpoints.begin_term(epoch);
    }

    /// Whether a superstep is wanted at once, even with no updates: to end or begin a term, by migration, or to take a
    /// promoted shadow past its boundary, below which readers are not shown it.
    pub(super) fn is_due(&self, control: &ControlState, now: Duration) -> bool {
        let boundary = control.replica(self.replica).promotion.map(|promotion| promotion.boundary);
        let is_hidden = !self.replica_lag.is_alone(now) && !self.replica_lag.is_late(now);
        self.is_term_new
            || self.amendment(control).is_some()
            || boundary.is_some_and(|it| it == self.declared.superstep || self.is_due_to_pass(it, control))
            || (is_hidden && self.pacing.wants_superstep(control.orders().migration_bytes_per_s, now))
    }

    /// Whether something that only a superstep can begin, or find finished, calls for one after an idle pause.
    pub(super) fn is_due_when_idle(&self, now: Duration) -> bool {
        self.checkpoints.is_due(self.declared.cutoff, now)
            || self.checkpoints.is_waiting()
            || self.previous.as_ref().is_some_and(|previous| previous.is_memory_full)
    }

    /// Whether only a superstep without updates would take this replica past another's number. If that has a later
    /// cutoff, updates are on their way.
    pub(super) fn is_due_to_pass(&self, superstep: Superstep, control: &ControlState) -> bool {
        let is_at_cutoff = |replica| self.turns.is_some_and(|turns| turns.allows(superstep, replica));
        superstep > self.declared.superstep && control.replica_numbers().any(is_at_cutoff)
    }

    /// Whether this replica, or another, has used up the numbers of the last cutoff.
    pub(super) fn needs_new_cutoff(&self, control: &ControlState) -> bool {
        let is_used_up = |last: &Declaration| {
            last.cutoff == self.declared.cutoff
                && self.turns.is_some_and(|turns| turns.next(last.superstep, self.replica).is_none())
        };
        [self.declared, control.declared()].iter().any(is_used_up)
    }

    /// Begins a superstep that will grant these pins. Returns whether it must be a full run.
    pub(super) fn begin(&mut self, pin_requests: Vec<PinRequest>) -> bool {
        self.pin_requests = pin_requests;
        self.consistency_check_pin_requests.retain(|request| !request.reply.is_canceled());
        self.consistency_check_pin_requests
            .extend(self.pin_requests.extract_if(.., |it| it.moment == PinMoment::ConsistencyCheck));
        self.is_first() || self.pin_requests.iter().any(|request| request.moment == PinMoment::FullRun)
    }

    /// Fixes the superstep's number and cutoff, and everything that it is to do.
    pub(super) fn plan(&mut self, applied: Applied, control: &ControlState, now: Duration) -> SuperstepPlan {
        let Applied {
            turns,
            cutoff,
            updates,
            log_checksum,
            record_id,
            sources,
            stream_time,
            is_full_run,
            has_import,
            is_large,
            is_portion,
            is_behind: has_backlog,
            is_consistency_check,
            skips_cutoffs,
        } = applied;
        // After a repair, the workers may be behind the last declaration.
        let is_undone = self.previous.as_ref().is_some_and(|previous| previous.stamp.cutoff < self.declared.cutoff);
        let has_news = is_full_run || cutoff > self.declared.cutoff || (self.is_term_new && is_undone);
        // Above every replica's if the cutoff allows it, so that no reader finds the superstep below its floor.
        let above = |floor: Superstep| {
            let last = floor.max(self.declared.superstep);
            turns.map_or(Some(last + 1), |turns| turns.next(last, self.replica))
        };
        let floors = [self.renumbering.max(control.declared().superstep), control.declared().superstep, 0];
        let superstep = floors.into_iter().find_map(above).expect("a used-up cutoff is moved on");
        self.declared = Declaration { superstep, cutoff, log_checksum, record_id };
        self.turns = turns;
        self.is_term_new = false;
        if has_news {
            self.pacing.note_news(now);
        }
        self.replica_lag.note_standing(control.is_last_in_step(self.replica), now);
        let trails = cutoff < control.cutoffs().newest() && !control.is_in_step(self.replica);
        // More workers may be the remedy.
        let term = control.replica(self.replica).epoch.as_ref().map(|epoch| &epoch.term);
        let is_resizing = term.is_some_and(|term| term.resizing.is_some() && !term.is_repair());
        self.replica_lag.note_chase((has_backlog || trails) && !is_resizing, now);
        if let Some(others) = control.cutoff_of_others(self.replica) {
            self.replica_lag.note_cutoffs(cutoff, others, self.last_duration(), now);
        }
        if is_full_run {
            self.catch_up = CatchUp::BEGUN;
        }
        self.catch_up.begin_superstep(is_portion);
        if is_consistency_check {
            self.pin_requests.append(&mut self.consistency_check_pin_requests);
        }
        if is_large {
            self.checkpoints.note_import();
        }
        // Migration and checkpoints wait until the cluster has caught up. An import's checkpoint does not, and one full
        // run after another must not put a checkpoint off for ever.
        let is_behind = self.catch_up.is_under_way();
        let may_checkpoint = !is_behind || self.checkpoints.is_urgent() || (is_full_run && !self.is_first());
        let committed =
            control.replica(self.replica).checkpoints.first().filter(|newest| newest.epoch.number == self.epoch);
        SuperstepPlan {
            superstep: self.declared.superstep,
            cutoff,
            updates,
            log_checksum,
            sources,
            stream_time,
            has_news,
            has_import,
            is_consistency_check,
            skips_cutoffs,
            pins: self.next_pins().take(self.pin_requests.len()).collect(),
            barrier: if may_checkpoint { self.checkpoints.barrier(cutoff, now) } else { None },
            committed_base: committed.map_or(0, |newest| newest.base),
            load_allowance: if is_behind {
                0
            } else {
                self.pacing.load_allowance(control.orders().migration_bytes_per_s, now)
            },
            effort: self.pacing.effort(self.last_duration(), now),
            is_placement_paused: self.catch_up.is_placement_paused()
                || self.replica_lag.is_alone(now)
                || self.replica_lag.is_late(now)
                || self.replica_lag.is_chasing(now),
            overdue_after: self.pacing.overdue_after(),
            amendment: self.amendment(control).cloned(),
        }
    }

    /// Grants a completed superstep's pins. Returns the record that commits a checkpoint, if a new one is whole.
    pub(super) fn conclude(&mut self, summary: &Arc<Summary>, saved: SaveProgress) -> Option<Commit> {
        for (pin, request) in self.next_pins().zip(std::mem::take(&mut self.pin_requests)) {
            self.pins_granted = pin.number;
            // A gateway that has died or been cut off leaves its pin to lapse.
            drop(request.reply.send((pin, Arc::clone(summary))));
        }
        self.catch_up.note_superstep(summary.duration);
        self.previous = Some(Arc::clone(summary));
        self.checkpoints.observe(saved)
    }

    pub(super) fn note_placement(&mut self, placing: Placing, now: Duration) {
        if self.pacing.note(placing, self.last_duration(), now) {
            self.checkpoints.note_moves();
        }
    }

    pub(super) fn note_spent_base(&mut self, base: u64) {
        self.checkpoints.note_spent_base(base);
    }

    fn last_duration(&self) -> Duration {
        self.previous.as_ref().map_or(Duration::ZERO, |previous| previous.duration)
    }

    fn next_pins(&self) -> impl Iterator<Item = PinId> + use<> {
        let epoch = self.epoch;
        (self.pins_granted + 1..).map(move |number| PinId { epoch, number })
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;
    use tidewater_model::Position;
    use tidewater_protocol::control::{ControlRecord, ReplicaState};

    use super::*;

    /// An epoch whose predecessor declared superstep 7 at position 10.
    fn scheduler() -> Scheduler {
        let declared = Declaration { superstep: 7, cutoff: 10, ..Declaration::default() };
        Scheduler::new(
            &Epoch::on_machines(["m"]),
            &ControlState::default().assuming_declared(declared),
            0,
            Duration::ZERO,
        )
    }

    /// Plans and completes a superstep that takes so many milliseconds.
    fn superstep(scheduler: &mut Scheduler, cutoff: Position, pins: Vec<PinRequest>, took: u64) -> SuperstepPlan {
        let applied = Applied { cutoff, is_full_run: scheduler.begin(pins), ..Applied::default() };
        let plan = scheduler.plan(applied, &ControlState::default(), Duration::ZERO);
        scheduler.conclude(
            &Arc::new(Summary { duration: Duration::from_millis(took), ..Summary::default() }),
            SaveProgress::default(),
        );
        plan
    }

    #[test]
    fn numbers_go_on_from_the_last_epoch_and_only_a_full_run_or_a_later_cutoff_is_news() {
        let scheduler = &mut scheduler();
        let plans = [10, 10, 11].map(|cutoff| superstep(scheduler, cutoff, Vec::new(), 0));
        assert_eq!(plans.map(|plan| (plan.superstep, plan.has_news)), [(8, true), (9, false), (10, true)]);
    }

    #[test]
    fn checkpoints_and_migration_wait_until_a_recovery_has_caught_up() {
        let scheduler = &mut scheduler();
        let plans = [900, 300, 300, 300].map(|took| superstep(scheduler, 11, Vec::new(), took));
        assert_eq!(plans.each_ref().map(|plan| plan.barrier.is_some()), [false, false, false, true]);
        assert_eq!(plans.map(|plan| plan.load_allowance > 0), [false, false, false, true]);
    }

    #[test]
    fn the_last_replica_in_step_pauses_placement_and_does_not_make_it_drop_its_plan() {
        let scheduler = &mut scheduler();
        let in_step = ReplicaState { epoch: Some(Arc::new(Epoch::on_machines(["m"]))), met: 1, ..Default::default() };
        let control = ControlState::default().assuming_replicas(vec![in_step, ReplicaState::default()]);
        let plan = scheduler.plan(Applied::default(), &control, Duration::ZERO);
        assert!(plan.is_placement_paused && plan.load_allowance > 0);
    }

    #[test]
    fn a_replica_that_is_out_of_step_places_nothing_until_it_has_caught_up_or_has_tried_for_long() {
        let (scheduler, mut control) = (&mut scheduler(), ControlState::default());
        control.apply(1, ControlRecord::Claim(Arc::new(Epoch { replicas: 2, ..Epoch::on_machines(["m"]) })));
        control.apply(2, ControlRecord::Cutoff { epoch: 1, after: 0, cutoff: 50 });
        let is_paused = |(cutoff, seconds)| {
            let applied = Applied { cutoff, ..Applied::default() };
            scheduler.plan(applied, &control, Duration::from_secs(seconds)).is_placement_paused
        };
        assert_eq!([(20, 0), (30, 800), (40, 1000)].map(is_paused), [true, true, false]);
        assert!(
            !scheduler.plan(Applied { cutoff: 50, ..Applied::default() }, &control, Duration::ZERO).is_placement_paused
        );
    }

    #[test]
    fn nor_does_one_that_has_a_backlog_of_its_own() {
        let (scheduler, control) = (&mut scheduler(), ControlState::default());
        let plan = |is_behind| scheduler.plan(Applied { is_behind, ..Applied::default() }, &control, Duration::ZERO);
        assert_eq!([true, true, false].map(plan).map(|plan| plan.is_placement_paused), [true, true, false]);
    }

    #[test]
    fn each_request_is_granted_the_pin_that_the_workers_were_told_to_keep() {
        let scheduler = &mut scheduler();
        superstep(scheduler, 10, Vec::new(), 0);
        for (number, moment, is_full_run) in [(1, PinMoment::Next, false), (2, PinMoment::FullRun, true)] {
            let (reply, mut granted) = oneshot::channel();
            let plan = superstep(scheduler, 10, vec![PinRequest { moment, reply }], 0);
            assert_eq!((plan.pins, plan.has_news), (vec![PinId { epoch: 1, number }], is_full_run));
            assert_eq!(granted.try_recv().unwrap().unwrap().0, PinId { epoch: 1, number });
        }
    }
}
