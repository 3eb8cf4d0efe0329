//! Which programs are served, and how others take their place without any reader seeing the two in turn.
//!
//! During a *trial*, one replica is a *shadow*: it follows the log like any other, but no reader is answered from it.
//! Promoting it fixes a *boundary*, the highest superstep declared so far. The shadow is shown only above the boundary,
//! and if its programs are new, every other epoch ends there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_model::Superstep;
use tidewater_programs::ProgramSpec;

use super::replica::Dismissal;
use super::state::ControlState;
use super::switches::SwitchOff;

/// An order that one replica is to be a shadow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    /// The replica.
    pub replica: usize,
    /// What it runs. To try a new release, these are the served programs.
    pub programs: Vec<ProgramSpec>,
    /// Set if the coordinators' settings asked for these programs. They are then served as soon as they can be.
    pub is_automatic: bool,
}

/// A shadow epoch has become a serving one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    /// The epoch.
    pub epoch: u64,
    /// Its supersteps up to this number stay hidden.
    pub boundary: Superstep,
}

/// The programs that readers are answered from, and any that are on trial.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    /// The programs of every serving epoch that is running.
    pub programs: Vec<ProgramSpec>,
    /// The highest declaration when they last changed. Every superstep above it that is shown has them, and none below.
    pub boundary: Superstep,
    /// The trial that is under way.
    pub trial: Option<Trial>,
    /// Counts the changes of `trial`, and the switches. The first order for a revision wins.
    pub revision: u64,
    /// The revision at which a program was last ordered on.
    pub switched_on_at: u64,
    /// By program, why it was last switched off. It may be on again.
    pub(super) switch_offs: BTreeMap<String, SwitchOff>,
}

/// Why a trial cannot begin, or its shadow cannot be promoted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TrialError {
    #[error("a shadow takes a whole replica, and this cluster has only one; start it with `--replicas 2` or more")]
    LoneReplica,
    #[error("this cluster has no replica {0}")]
    NoSuchReplica(usize),
    #[error("the results of replica {0} are disputed, and it must first agree with another")]
    Disputed(usize),
    #[error("no replica is a shadow; begin with `tidewater shadow start`")]
    NoTrial,
    #[error("replica {0} is not yet in step as a shadow; see `tidewater status`")]
    NotInStep(usize),
    #[error("the shadow runs the served programs, and has not yet been compared with a serving replica")]
    NotCompared,
    #[error("the shadow runs the served programs, but its results differ; see `tidewater shadow compare`")]
    Differs,
    #[error(
        "the shadow's results differ, and it would now be served; first restart its workers with the served release, \
         or switch them off"
    )]
    WouldServeDifference,
    #[error(
        "the shadow has failed with the served programs, and would now fail for every replica; first restart its \
         workers with the served release"
    )]
    WouldServeFailure,
}

impl ControlState {
    /// Whether this replica can become a shadow. It does so once it is not the last in step.
    pub fn may_try(&self, replica: usize) -> Result<(), TrialError> {
        match self.replicas.get(replica) {
            _ if self.replicas.len() < 2 => Err(TrialError::LoneReplica),
            None => Err(TrialError::NoSuchReplica(replica)),
            Some(state) if state.dispute.is_some() => Err(TrialError::Disputed(replica)),
            Some(_) => Ok(()),
        }
    }

    /// Whether this trial, or none, may take the place of the present one. A shadow that is known to compute the served
    /// programs wrongly must not go back to serving, since it would mislead readers and then halt the others. Nor must
    /// one in which they have failed, since its next failure would switch them off for all.
    pub fn may_order(&self, trial: Option<&Trial>) -> Result<(), TrialError> {
        let would_serve = trial.map(|it| it.replica) != self.served.trial.as_ref().map(|it| it.replica);
        if would_serve && self.may_promote() == Err(TrialError::Differs) {
            return Err(TrialError::WouldServeDifference);
        }
        if would_serve && self.has_shadows_release_failed() {
            return Err(TrialError::WouldServeFailure);
        }
        trial.map_or(Ok(()), |trial| self.may_try(trial.replica))
    }

    /// Whether the shadow has halted with the served programs, and not because of what is in the log.
    fn has_shadows_release_failed(&self) -> bool {
        let Some(trial) = &self.served.trial else { return false };
        let shadow = self.replica(trial.replica);
        let is_own_fault = shadow.halted.as_ref().is_some_and(|halt| halt.unreadable.is_none() && !halt.is_shared);
        shadow.is_shadow() && is_own_fault && trial.programs == self.served.programs
    }

    /// The replica that is on trial, once it has become a shadow and caught up.
    pub fn shadow_in_step(&self) -> Result<usize, TrialError> {
        let replica = self.served.trial.as_ref().ok_or(TrialError::NoTrial)?.replica;
        match self.replica(replica).is_shadow() && self.is_in_step(replica) {
            true => Ok(replica),
            false => Err(TrialError::NotInStep(replica)),
        }
    }

    /// The number of the shadow's epoch, if that can be promoted now.
    pub fn may_promote(&self) -> Result<u64, TrialError> {
        let shadow = self.replica(self.shadow_in_step()?);
        let has_new_programs = self.served.trial.as_ref().is_some_and(|trial| trial.programs != self.served.programs);
        match self.does_shadow_agree() {
            _ if has_new_programs => Ok(shadow.epoch_number()),
            Some(true) => Ok(shadow.epoch_number()),
            Some(false) => Err(TrialError::Differs),
            None => Err(TrialError::NotCompared),
        }
    }

    /// The same for an operator. A lone replica can be no shadow, so the programs that the settings ask for wait until an
    /// operator chooses the moment of the pause, or until its next epoch.
    pub fn may_order_promotion(&self) -> Result<u64, TrialError> {
        match (&self.replicas[..], &self.served.trial) {
            ([lone], Some(_)) => Ok(lone.epoch_number()),
            _ => self.may_promote(),
        }
    }

    /// Whether the shadow had the serving replicas' digest, at the newest consistency check that both reached.
    pub fn does_shadow_agree(&self) -> Option<bool> {
        self.consistency_checks.does_shadow_agree(self.replica(self.served.trial.as_ref()?.replica).epoch_number())
    }

    pub(super) fn order_trial(&mut self, revision: u64, trial: Option<Trial>) {
        if revision == self.served.revision + 1 && trial.as_ref().is_none_or(|it| self.may_try(it.replica).is_ok()) {
            self.replace_trial(trial);
        }
    }

    /// The shadow of the old trial ends, so a running shadow always belongs to the present one.
    pub(super) fn replace_trial(&mut self, trial: Option<Trial>) {
        for shadow in self.replicas.iter_mut().filter(|replica| replica.is_shadow()) {
            shadow.dismiss(Dismissal::TrialEnded);
        }
        self.served.trial = trial;
        self.served.revision += 1;
        self.revision += 1;
    }

    pub(super) fn promote(&mut self, epoch: u64) {
        let Some(trial) = self.served.trial.clone() else { return };
        if self.may_order_promotion() == Ok(epoch) {
            let replica = &mut self.replicas[trial.replica];
            let boundary = if replica.is_shadow() { self.declared.superstep } else { 0 };
            replica.promotion = Some(Promotion { epoch, boundary });
            self.serve(trial.programs);
        }
    }

    /// Ends the trial, and makes these programs the served ones.
    pub(super) fn serve(&mut self, programs: Vec<ProgramSpec>) {
        self.replace_trial(None);
        self.change_served(programs, Dismissal::ProgramsChanged);
    }

    /// Ends every serving epoch that has other programs than these, and fixes the boundary.
    pub(super) fn change_served(&mut self, programs: Vec<ProgramSpec>, dismissal: Dismissal) {
        if programs == self.served.programs {
            return;
        }
        for replica in self.replicas.iter_mut().filter(|replica| !replica.is_shadow()) {
            if replica.epoch.as_ref().is_some_and(|epoch| epoch.settings.programs != programs) {
                replica.dismiss(dismissal);
            }
        }
        self.past_programs.close(&self.served.programs, self.declared);
        self.served.programs = programs;
        self.served.boundary = self.declared.superstep;
        self.consistency_checks.forget_arrivals();
    }
}
