//! What the control log must hold to among replicas. These follow the log with the engine's own fold, to learn which
//! records counted, and then judge those by rules of their own.

use std::collections::BTreeMap;

use tidewater_model::Superstep;
use tidewater_programs::ProgramSpec;
use tidewater_protocol::control::{ControlRecord, ControlState, ReplicaState};

use super::{Verdict, require};
use crate::history::Read;
use crate::world::Logged;

fn decode(logged: &Logged) -> ControlRecord {
    ControlRecord::decode(&logged.payload).unwrap_or(ControlRecord::Marker)
}

/// The log without the claims and amendments that were refused, and without the declarations of epochs that had been ended by
/// something other than a claim. Nor has it the supersteps of terms that a repair had ended.
pub(super) fn without_void_records(control_log: Vec<Logged>) -> Vec<Logged> {
    let mut state = ControlState::default();
    let mut replica_of = BTreeMap::new();
    let mut last_repairs = BTreeMap::new();
    let counts = |(logged, position): &(Logged, u64)| {
        let (record, claimed_before) = (decode(logged), state.epoch_number());
        let revision_before = state.revision();
        state.apply(*position, record.clone());
        match record {
            ControlRecord::Claim(epoch) if state.epoch_number() > claimed_before => {
                replica_of.insert(epoch.number, epoch.replica);
                true
            }
            ControlRecord::Claim(_) => false,
            ControlRecord::Amend(amendment) if state.revision() > revision_before => {
                last_repairs.extend(amendment.is_repair.then_some((amendment.epoch, amendment.term)));
                true
            }
            ControlRecord::Amend(_) => false,
            ControlRecord::Declare { epoch, term, .. } | ControlRecord::Complete { epoch, term, .. }
                if Some(&term) < last_repairs.get(&epoch) =>
            {
                false
            }
            ControlRecord::Declare { epoch, .. } => replica_of.get(&epoch).is_none_or(|&replica| {
                let ReplicaState { epoch, halted, dismissal, .. } = state.replica(replica);
                epoch.is_some() && halted.is_none() && dismissal.is_none()
            }),
            _ => true,
        }
    };
    control_log.into_iter().zip(1..).filter(counts).map(|(logged, _)| logged).collect()
}

/// The programs change only when an operator has asked for it or one has failed, and at one superstep number: every answer above it has
/// the new ones, and none below. A shadow is shown only above the number at which it was promoted.
pub(super) fn one_definition(reads: &[Read], control_log: &[Logged]) -> Verdict {
    let mut state = ControlState::default();
    let mut definitions: Vec<(Superstep, Vec<ProgramSpec>)> = Vec::new();
    let mut promotions = BTreeMap::new();
    for (logged, position) in control_log.iter().zip(1..) {
        let (record, trial) = (decode(logged), state.served().trial.clone());
        let switched = switched_by(&record, &state);
        state.apply(position, record.clone());
        if let ControlRecord::Promote { epoch } = record
            && trial.is_some()
            && state.served().trial.is_none()
        {
            promotions.insert(epoch, state.declared().superstep);
        }
        let programs = &state.served().programs;
        if state.epoch_number() > 0 && definitions.last().is_none_or(|(_, last)| last != programs) {
            let is_promotion = matches!(record, ControlRecord::Promote { .. });
            let was_asked_for = trial.is_some_and(|it| it.programs == *programs && (is_promotion || it.is_automatic));
            let was_asked_for = was_asked_for || switched.as_ref() == Some(programs);
            require!("one definition", was_asked_for || definitions.is_empty(), "nobody asked for {programs:?}");
            definitions.push((state.declared().superstep, programs.clone()));
        }
    }
    for Read { answer, .. } in reads {
        let (superstep, epoch) = (answer.stamp.superstep, &answer.layout.epoch);
        let due = definitions.iter().rfind(|(boundary, _)| *boundary < superstep).map(|(_, programs)| programs);
        let shown = &epoch.settings.programs;
        require!("one definition", due == Some(shown), "superstep {superstep} was shown with {shown:?}, not {due:?}");
        let is_promoted = promotions.get(&epoch.number).is_some_and(|boundary| *boundary < superstep);
        require!("one definition", !epoch.is_shadow || is_promoted, "superstep {superstep} of a shadow was shown");
    }
    Ok(())
}

/// The programs that this record may lead to, if it is an operator's switch or a serving epoch's failure.
fn switched_by(record: &ControlRecord, state: &ControlState) -> Option<Vec<ProgramSpec>> {
    let serves = |epoch| state.replicas().iter().any(|replica| replica.epoch_number() == epoch && !replica.is_shadow());
    let (name, is_off) = match record {
        ControlRecord::Switch { program, is_on, .. } => (program, !is_on),
        ControlRecord::Failed { epoch, failure } if serves(*epoch) => (&failure.program, true),
        _ => return None,
    };
    let mut programs = state.served().programs.clone();
    programs.iter_mut().find(|program| program.name == *name)?.is_off = is_off;
    Some(programs)
}

/// No claim that could have waited has ended the only serving replica in step.
pub(super) fn gated(control_log: &[Logged]) -> Verdict {
    let mut state = ControlState::default();
    for (logged, position) in control_log.iter().zip(1..) {
        let (record, claimed_before) = (decode(logged), state.epoch_number());
        let serves = |&replica: &usize| state.is_in_step(replica) && !state.replica(replica).is_shadow();
        let in_step = Vec::from_iter(state.replica_numbers().filter(serves));
        let was_lone = state.replicas().len() < 2;
        state.apply(position, record.clone());
        if let ControlRecord::Claim(epoch) = record
            && state.epoch_number() > claimed_before
        {
            let is_allowed = was_lone || !epoch.is_voluntary || in_step != [epoch.replica];
            require!("gated", is_allowed, "epoch {} ended the last replica in step: {}", epoch.number, epoch.reason);
        }
    }
    Ok(())
}
