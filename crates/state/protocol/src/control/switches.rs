//! Switching a program off, because it has failed or an operator says so, and on again.
//!
//! A program that is off keeps its place in the list, marked [`is_off`](ProgramSpec::is_off). So a switch is a change
//! of programs like any other: it has a boundary, it ends the epochs that have the old list, and no digest from before
//! it is compared with one from after it.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidewater_programs::ProgramSpec;

use super::replica::{Dismissal, Halt};
use super::shadows::Trial;
use super::state::ControlState;

/// Which program is off, or must be, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SwitchOff {
    /// Its name.
    pub program: String,
    /// What kind of reason it is.
    pub cause: Cause,
    /// A panic's message and place, or the column that a value did not fit. A message may name a subscriber.
    pub detail: String,
}

/// Why a program is switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Its code panicked.
    Panic,
    /// It returned a value that is too large for its column, or more values than a worker can keep.
    Misfit,
    /// An operator said so.
    Order,
    /// It kept a worker from the other programs for too long.
    Stall,
}

impl Cause {
    /// Every cause.
    pub const ALL: [Self; 4] = [Self::Panic, Self::Misfit, Self::Order, Self::Stall];

    /// Its name in the status and the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Panic => "panic",
            Self::Misfit => "misfit",
            Self::Order => "order",
            Self::Stall => "stall",
        }
    }
}

impl SwitchOff {
    fn by_order(program: &str) -> Self {
        Self { program: program.into(), cause: Cause::Order, detail: String::new() }
    }

    /// Why, as a clause whose subject is the program.
    pub fn reason(&self) -> String {
        match self.cause {
            Cause::Panic => format!("panicked: {}", self.detail),
            Cause::Misfit => format!("returned what it may not: {}", self.detail),
            Cause::Order => "was stopped by an operator".into(),
            Cause::Stall => format!("held up all results: {}", self.detail),
        }
    }
}

impl fmt::Display for SwitchOff {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the program \"{}\" {}", self.program, self.reason())
    }
}

impl std::error::Error for SwitchOff {}

/// Why an operator's order to switch a program is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SwitchError {
    #[error("this cluster does not serve a program \"{name}\"; it has {served}")]
    NotServed { name: String, served: String },
    #[error("a program is switched on by way of a shadow, and another is on trial; promote or stop that first")]
    TrialUnderWay,
}

impl ControlState {
    /// The served programs that are off.
    pub fn switched_off(&self) -> impl Iterator<Item = SwitchOff> {
        self.served.programs.iter().filter_map(|spec| self.why_off(spec))
    }

    /// Why the results of this program of some epoch may not be shown, if they may not. It may have been off in that
    /// epoch, or have been switched off since: its last results would then look current for a whole recovery.
    pub fn why_off(&self, spec: &ProgramSpec) -> Option<SwitchOff> {
        let is_off = spec.is_off || self.served.programs.iter().any(|served| served.is_off && served.name == spec.name);
        let known = || self.served.switch_offs.get(&spec.name).cloned();
        is_off.then(|| known().unwrap_or_else(|| SwitchOff::by_order(&spec.name)))
    }

    /// Whether an order to switch this program would change anything, if it is allowed.
    pub fn would_switch(&self, name: &str, is_on: bool) -> Result<bool, SwitchError> {
        let find = |programs: &[ProgramSpec]| programs.iter().find(|spec| spec.name == name).map(|spec| spec.is_off);
        let Some(is_off) = find(&self.served.programs) else {
            let served = Vec::from_iter(self.served.programs.iter().map(|spec| spec.name.as_str())).join(", ");
            return Err(SwitchError::NotServed { name: name.into(), served });
        };
        let is_off_on_trial = self.served.trial.as_ref().and_then(|trial| find(&trial.programs));
        match &self.served.trial {
            _ if !is_on => Ok(!is_off || (self.has_automatic_trial() && is_off_on_trial == Some(false))),
            _ if !is_off => Ok(false),
            Some(trial) if !trial.is_automatic => Err(SwitchError::TrialUnderWay),
            Some(_) if self.replicas.len() > 1 => Ok(is_off_on_trial == Some(true)),
            _ => Ok(true),
        }
    }

    pub(super) fn order_switch(&mut self, revision: u64, name: &str, is_on: bool) {
        if revision != self.served.revision + 1 || self.would_switch(name, is_on) != Ok(true) {
            return;
        }
        if is_on {
            self.switch_on(name);
            self.served.switched_on_at = revision;
        } else {
            self.switch_off(SwitchOff::by_order(name));
        }
    }

    /// The trial that is under way, if it is to switch a program on.
    pub fn trial_of_switch(&self) -> Option<&Trial> {
        let is_off = |name: &str| self.served.programs.iter().any(|served| served.is_off && served.name == name);
        let switches_on = |trial: &Trial| trial.programs.iter().any(|spec| !spec.is_off && is_off(&spec.name));
        self.served.trial.as_ref().filter(|trial| trial.is_automatic && switches_on(trial))
    }

    pub(super) fn serve_untried(&mut self, revision: u64) {
        if let Some(trial) = self.trial_of_switch().filter(|_| revision == self.served.revision) {
            self.serve(trial.programs.clone());
        }
    }

    /// A program has failed in this epoch, which therefore ends in any case.
    pub(super) fn note_failure(&mut self, epoch: u64, failure: SwitchOff) {
        let Some(number) = self.replicas.iter().position(|replica| replica.is_running(epoch)) else { return };
        let is_served = self.served.programs.iter().any(|spec| spec.name == failure.program && !spec.is_off);
        if self.replicas[number].is_shadow() && (is_served || !self.has_automatic_trial()) {
            // The trial has failed, and the served programs have not. It waits for an operator, however it began.
            let reason = format!("{failure}. Start the shadow again once that is mended, or stop it");
            self.replicas[number].halt(epoch, Halt { reason, unreadable: None, is_shared: false });
            self.served.trial.iter_mut().for_each(|trial| trial.is_automatic = false);
        } else {
            self.replicas[number].dismiss(Dismissal::SwitchedOff);
            self.switch_off(failure);
        }
    }

    /// These programs, with those off that are off now. One with other parameters or another model gets a new chance.
    pub fn with_switches_kept(&self, mut programs: Vec<ProgramSpec>) -> Vec<ProgramSpec> {
        let on_trial = self.served.trial.iter().flat_map(|trial| &trial.programs);
        let off = Vec::from_iter(self.served.programs.iter().chain(on_trial).filter(|spec| spec.is_off));
        for spec in &mut programs {
            // Before the first epoch, only a restore can have switched anything off.
            let was_restored_off = self.replicas.is_empty() && self.served.switch_offs.contains_key(&spec.name);
            spec.is_off = was_restored_off || off.iter().any(|other| other.is_same_but_for_switch(spec));
        }
        programs
    }

    /// A coordinator may have logged its programs while the restore was under way.
    pub(super) fn restore_switches(&mut self, switched_off: &[SwitchOff]) {
        self.served.switch_offs = switched_off.iter().map(|off| (off.program.clone(), off.clone())).collect();
        self.served.programs = self.with_switches_kept(self.served.programs.clone());
    }

    fn has_automatic_trial(&self) -> bool {
        self.served.trial.as_ref().is_some_and(|trial| trial.is_automatic)
    }

    /// A trial goes on, since its shadow must not be served unasked. If it has another version of the program, that
    /// may be the mended one, and stays on.
    fn switch_off(&mut self, why: SwitchOff) {
        let served = self.served.programs.iter().find(|spec| spec.name == why.program).cloned();
        let is_trial_at_fault = served.as_ref().is_none_or(|served| served.is_off);
        let mut trial = self.served.trial.clone();
        for spec in trial.iter_mut().flat_map(|trial| &mut trial.programs).filter(|spec| spec.name == why.program) {
            spec.is_off |= is_trial_at_fault || served.as_ref() == Some(spec);
        }
        self.change_served(switched(&self.served.programs, &why.program, false), Dismissal::SwitchedOff);
        trial.take_if(|trial| trial.is_automatic && trial.programs == self.served.programs);
        if trial == self.served.trial {
            self.served.revision += 1;
            self.revision += 1;
        } else {
            self.replace_trial(trial);
        }
        self.served.switch_offs.insert(why.program.clone(), why);
    }

    /// Among several replicas a shadow tries the program first, so nobody waits, even if it fails again.
    fn switch_on(&mut self, name: &str) {
        let next = self.served.trial.as_ref().map_or(&self.served.programs, |trial| &trial.programs);
        let programs = switched(next, name, true);
        match self.replicas.len() {
            0 | 1 => self.serve(programs),
            count => self.replace_trial(Some(Trial { replica: count - 1, programs, is_automatic: true })),
        }
    }
}

fn switched(programs: &[ProgramSpec], name: &str, is_on: bool) -> Vec<ProgramSpec> {
    let mut programs = programs.to_vec();
    programs.iter_mut().filter(|spec| spec.name == name).for_each(|spec| spec.is_off = !is_on);
    programs
}
