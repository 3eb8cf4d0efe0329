//! Which claims count, what each replica's next epoch is to be, and how replicas take turns.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;
use tidewater_programs::ProgramSpec;

use super::numbering::REPLICAS_MAX;
use super::replica::{Checkpoint, Dismissal, ReplicaState};
use super::shadows::Trial;
use super::state::ControlState;
use super::worker_status::WorkerStatus;
use crate::epoch::{Epoch, Member};
use crate::settings::Settings;
use crate::term::Term;

/// A replica borrows checkpoints that are this many consistency checks newer than its own, since that saves replaying the log.
const BORROWING_CONSISTENCY_CHECKS: usize = 6;

/// What a coordinator has been told that the cluster should be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// For every new epoch, though the served programs may be others.
    pub settings: Settings,
    /// How many replicas there should be.
    pub replicas: usize,
    /// The programs and the model as the operator wrote them, without the defaults that a release fills in: the
    /// programs and then the model's digest, with commas between.
    pub programs_as_written: String,
}

/// What a replica's next epoch is to be, apart from its workers.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Role {
    pub settings: Settings,
    pub replicas: usize,
    pub is_shadow: bool,
}

impl ControlState {
    /// Whether a replica keeps up with the log, so that it could carry the cluster alone.
    ///
    /// One of several must have reached a consistency check since it began or was repaired, and since the coordinator last found
    /// it late or stopped. A lone replica has no consistency checks, and need only have recovered.
    pub fn is_in_step(&self, replica: usize) -> bool {
        let state = self.replica(replica);
        let has_met = state.met > state.missed && !state.is_repairing();
        let keeps_up = if self.replicas.len() > 1 { has_met } else { state.has_recovered() };
        keeps_up && state.is_running(state.epoch_number()) && state.dispute.is_none()
    }

    /// Whether this is the only one of several replicas that is in step and serves readers.
    pub fn is_last_in_step(&self, replica: usize) -> bool {
        let in_step = self.serving().map(|(number, _)| number).filter(|&number| self.is_in_step(number));
        self.replicas.len() > 1 && in_step.eq([replica])
    }

    /// The latest cutoff that any other replica has declared, of those that are in step and serve readers.
    pub fn cutoff_of_others(&self, replica: usize) -> Option<Position> {
        let others = self.serving().filter(|&(number, _)| number != replica && self.is_in_step(number));
        others.map(|(_, other)| other.declared.cutoff).max()
    }

    /// The replicas that are not shadows, with their numbers.
    pub(super) fn serving(&self) -> impl Iterator<Item = (usize, &ReplicaState)> {
        self.replicas.iter().enumerate().filter(|(_, replica)| !replica.is_shadow())
    }

    /// What a claim for this replica must say. `None` until a coordinator has logged its settings.
    ///
    /// If it `is_alone`, with no other replica at work, a shadow would save no pause. So programs that the coordinators'
    /// settings ask for are then served at once.
    pub fn next_role(&self, replica: usize, is_alone: bool) -> Option<Role> {
        let Configuration { settings: configured, replicas: wanted, .. } = self.configured.as_ref()?;
        // Only replica 0 can go on alone.
        let replicas =
            if self.replicas.len() > 1 && (*wanted > 1 || replica > 0) { self.replicas.len() } else { *wanted };
        let (programs, is_shadow) = match &self.served.trial {
            Some(trial) if trial.is_automatic && (is_alone || replicas == 1) => (&trial.programs, false),
            Some(trial) if trial.replica == replica && replicas > 1 && self.can_spare(trial) => (&trial.programs, true),
            _ => (&self.served.programs, false),
        };
        Some(Role { settings: Settings { programs: programs.clone(), ..configured.clone() }, replicas, is_shadow })
    }

    /// Whether a trial's replica is to be a shadow from its next epoch, even if a fault begins that. One that is disputed
    /// must first agree with another, which a shadow cannot, and an operator's trial never leaves nobody to serve.
    fn can_spare(&self, trial: &Trial) -> bool {
        let state = self.replica(trial.replica);
        let is_covered = self.serving().any(|(other, _)| other != trial.replica && self.is_in_step(other));
        state.dispute.is_none() && (trial.is_automatic || state.is_shadow() || is_covered)
    }

    /// Why this replica's epoch must end now, though its workers may be well.
    pub fn required_change(&self, replica: usize) -> Option<String> {
        let state = self.replica(replica);
        let wanted = self.configured.as_ref().map_or(self.replicas.len(), |configured| configured.replicas);
        match state.dismissal {
            Some(dismissal) => Some(dismissal.to_string()),
            None if replica == 0 && state.epoch.is_some() && (wanted == 1) != (self.replicas.len() == 1) => {
                Some(format!("the cluster is to have {wanted} replicas"))
            }
            None if self.replicas.len() == 1 && self.must_begin_reading_back(state) => {
                Some("the log is to be trimmed from now on".into())
            }
            None => None,
        }
    }

    /// The log is trimmed only behind checkpoints that were read back, and an epoch without a `trim_after` reads none.
    fn must_begin_reading_back(&self, replica: &ReplicaState) -> bool {
        let is_trimming_wanted = self.configured.as_ref().is_some_and(|it| it.settings.trim_after.is_some());
        let running = replica.epoch.as_ref().filter(|epoch| replica.is_running(epoch.number));
        is_trimming_wanted && running.is_some_and(|epoch| epoch.settings.trim_after.is_none())
    }

    /// Why this replica's epoch should end when it has its turn. A lone replica keeps its settings until its next
    /// epoch, so that the operator can choose the moment of the pause.
    pub fn wanted_change(&self, replica: usize) -> Option<String> {
        let state = self.replica(replica);
        let role = self.next_role(replica, false)?;
        // With three replicas the control log would let two make way at once, and leave nothing to mask a fault.
        let has_turn = |other: &ReplicaState| {
            let is_silent = |member: &Member| self.worker_statuses.get(&member.name) == Some(&WorkerStatus::Silent);
            other.epoch.as_ref().is_some_and(|epoch| epoch.is_voluntary && epoch.replica != replica)
                && other.met == 0
                && other.is_running(other.epoch_number())
                && !other.members().iter().any(is_silent)
        };
        if self.replicas.len() == 1 || self.replicas.iter().any(has_turn) {
            None
        } else if role.is_shadow && !state.is_shadow() {
            Some("it is to be a shadow".into())
        } else {
            (state.epoch.as_ref()?.settings != role.settings).then(|| "the settings have changed".into())
        }
    }

    pub(super) fn may_configure(&self, new: &Configuration) -> bool {
        let is_window_kept = self.cluster_settings().is_none_or(|cluster| cluster.window == new.settings.window);
        is_window_kept && (1..=REPLICAS_MAX).contains(&new.replicas)
    }

    /// Takes in a coordinator's configuration, and the programs that it asks for, if any.
    pub(super) fn configure(&mut self, asked: Option<Vec<ProgramSpec>>, new: Configuration) {
        if !self.may_configure(&new) {
            return;
        }
        let asked = asked.map(|programs| self.with_switches_kept(programs));
        let replica = self.replicas.len().min(new.replicas).saturating_sub(1);
        self.configured = Some(new);
        self.resize_if_safe();
        let Some(programs) = asked else { return };
        if self.replicas.is_empty() {
            self.served.programs = programs;
        } else {
            let is_new = programs != self.served.programs;
            self.replace_trial(is_new.then_some(Trial { replica, programs, is_automatic: true }));
        }
    }

    /// Goes from several replicas to several more or fewer, which ends no other epoch. Replicas are dropped only once
    /// one that stays is in step and has saved a checkpoint of its own.
    pub(super) fn resize_if_safe(&mut self) {
        let Some(Configuration { replicas: wanted, .. }) = self.configured else { return };
        if wanted == self.replicas.len() || wanted < 2 || self.replicas.len() < 2 {
            return;
        }
        let can_carry = |(number, replica): (usize, &ReplicaState)| {
            number < wanted
                && self.is_in_step(number)
                && replica.checkpoints.first().is_some_and(|newest| newest.epoch.number == replica.epoch_number())
        };
        if wanted > self.replicas.len() || self.serving().any(can_carry) {
            self.resize(wanted);
        }
    }

    fn resize(&mut self, count: usize) {
        self.replicas.resize_with(count, ReplicaState::default);
        self.numbering = self.numbering.for_replicas(count, self.declared.superstep);
        self.revision += 1;
        if let Some(trial) = self.served.trial.clone().filter(|trial| count == 1 || trial.replica >= count) {
            self.replace_trial(trial.is_automatic.then_some(Trial { replica: count - 1, ..trial }));
        }
    }

    /// Whether the cluster may go down to one replica. Nothing is left to check that one against, so during a dispute
    /// it needs a graph to start from that no disputed replica has written.
    pub fn may_go_alone(&self) -> bool {
        let is_undisputed = |replica: &ReplicaState| replica.dispute.is_none();
        let can_lend = |(_, replica): (usize, &ReplicaState)| {
            let writer = replica.checkpoints.first().map(|newest| self.replica(newest.epoch.replica));
            is_undisputed(replica) && writer.is_some_and(is_undisputed)
        };
        self.replicas.iter().all(is_undisputed) || self.serving().any(can_lend)
    }

    pub(super) fn may_claim(&self, epoch: &Epoch) -> bool {
        // A lone replica numbers its supersteps in its own way, so its epoch must end as it gains or loses company.
        let is_count_right = match self.replicas.len() {
            0 => true,
            count if count == 1 || epoch.replicas == 1 => epoch.replica == 0 && self.may_go_alone(),
            count => epoch.replicas == count,
        };
        let is_role_right = |is_alone| {
            self.next_role(epoch.replica, is_alone).is_none_or(|role| {
                (role.is_shadow, &role.settings.programs, role.settings.window)
                    == (epoch.is_shadow, &epoch.settings.programs, epoch.settings.window)
            })
        };
        epoch.number == self.epoch_number() + 1
            && self.cluster.is_none_or(|cluster| cluster == epoch.cluster)
            && !self.is_being_restored()
            && self.lost_writes.halt().is_none()
            && !epoch.members.is_empty()
            && epoch.term == Term::default()
            && epoch.replica < epoch.replicas
            && epoch.replicas <= REPLICAS_MAX
            && is_count_right
            && (is_role_right(false) || is_role_right(true))
            && !(epoch.is_voluntary && self.is_last_in_step(epoch.replica))
    }

    pub(super) fn begin(&mut self, epoch: Arc<Epoch>) {
        // What was said of a worker before it was taken in no longer holds.
        self.worker_statuses.retain(|name, _| epoch.members.iter().all(|member| member.name != *name));
        self.cluster = Some(epoch.cluster);
        self.epochs_claimed = epoch.number;
        self.note_claim(&epoch);
        self.add_to_history(&epoch);
        self.count_fallback(&epoch);
        if epoch.replicas == 1
            && let Some(replica) = self.replicas.first_mut()
            && replica.dispute.take().is_some()
        {
            // It borrows another's instead, which `may_go_alone` has made sure of.
            replica.checkpoints.clear();
        }
        let borrowed = self.checkpoints_to_borrow(epoch.replica).map(<[Checkpoint]>::to_vec);
        borrowed.iter().for_each(|borrowed| self.reserve_checkpoints(epoch.replica, borrowed));
        let restored = self.restoration.as_mut().and_then(|restoration| restoration.checkpoint.take());
        let dropped = self.replicas.split_off(epoch.replicas.min(self.replicas.len()));
        self.resize(epoch.replicas);
        self.renumber_with(&epoch);
        if !epoch.is_shadow && epoch.settings.programs != self.served.programs {
            self.serve(epoch.settings.programs.clone());
        }

        // This epoch looks at the update log for itself, and halts them all again if that is still not what it was.
        if !epoch.is_shadow {
            self.replicas.iter_mut().flat_map(|other| &mut other.halted).for_each(|halt| halt.is_shared = false);
        }

        let replica = &mut self.replicas[epoch.replica];
        if let Some(borrowed) = borrowed {
            replica.checkpoints = borrowed;
        }
        replica.checkpoints.extend(restored);
        dropped.into_iter().for_each(|other| replica.take_checkpoints_of(other));
        replica.begin(epoch, self.declared, self.consistency_checks.newest_cutoff());
        self.stop_disputed_epochs();
    }

    /// Another replica's checkpoints, if this one has none, is far behind, or has halted on what the other got past.
    ///
    /// A disputed graph is never lent, and its replica recomputes from its own, or two could agree on the wrong one. A
    /// shadow's is used only as a last resort, even by its own replica, since its release is on trial.
    fn checkpoints_to_borrow(&self, replica: usize) -> Option<&[Checkpoint]> {
        let own = self.replica(replica);
        let lenders = self.replicas.iter().filter(|it| it.dispute.is_none() && !it.checkpoints.is_empty());
        let lender = lenders.max_by_key(|it| (!it.is_shadow(), it.saved_cutoff()))?;
        let missed = |cutoff| own.saved_cutoff() < Some(cutoff) && Some(cutoff) <= lender.saved_cutoff();
        let is_far_behind =
            self.consistency_checks.iter().filter(|consistency_check| missed(consistency_check.cutoff)).count()
                >= BORROWING_CONSISTENCY_CHECKS;
        let may_borrow = match own.checkpoints.is_empty() {
            true => own.dispute.is_none() || own.halted.is_some() || !own.holds_log(),
            false if lender.is_shadow() => false,
            false if own.is_shadow() || own.is_halted_by_dispute() => true,
            false if own.halted.is_some() => lender.saved_cutoff() > own.saved_cutoff(),
            false => own.dispute.is_none() && is_far_behind,
        };
        may_borrow.then_some(&lender.checkpoints)
    }

    /// Gives up the epoch and the checkpoints of a replica that stays down, so that the log can be trimmed past them.
    pub(super) fn release(&mut self, epoch: u64) {
        let Some(number) = self.replicas.iter().position(|replica| replica.epoch_number() == epoch) else { return };
        if self.may_release(number) {
            self.replicas[number].checkpoints.clear();
            self.replicas[number].dismissal = Some(Dismissal::StayedDown);
            self.revision += 1;
        }
    }

    /// Whether this replica holds the log back, and another is in step with checkpoints that it could borrow.
    /// A disputed replica's may be the only right ones, unless a majority says otherwise.
    pub fn may_release(&self, replica: usize) -> bool {
        let can_lend =
            |(number, other): (usize, &ReplicaState)| self.is_in_step(number) && other.trim_point().is_some();
        let state = self.replica(replica);
        let is_dispensable = state.dispute.is_none() || self.has_majority();
        state.holds_log() && is_dispensable && !self.is_in_step(replica) && self.serving().any(can_lend)
    }
}
