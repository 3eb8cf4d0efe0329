//! An epoch as release 0.1.0 logged it, without terms, and the types that contain one or name its supersteps.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;
use tidewater_host::Address;
use tidewater_model::hash::Digest;
use tidewater_model::{ClusterId, Omission, Position, Superstep, Time};

use crate::control::{self, Declaration, Dismissal, Dispute, Halt, Promotion, SwitchOff};
use crate::epoch;
use crate::settings::Settings;
use crate::term::Term;

#[derive(Debug, Deserialize)]
struct Member {
    name: String,
    machine: String,
    address: Address,
    incarnation: u64,
}

impl From<Member> for epoch::Member {
    fn from(Member { name, machine, address, incarnation }: Member) -> Self {
        Self { name, machine, address, incarnation, zone: None }
    }
}

#[derive(Debug, Deserialize)]
pub(in crate::control) struct Epoch {
    cluster: ClusterId,
    number: u64,
    replica: usize,
    replicas: usize,
    is_shadow: bool,
    is_voluntary: bool,
    nonce: u64,
    home_key: u64,
    members: Vec<Member>,
    settings: Settings,
    reason: String,
}

impl From<Epoch> for Arc<epoch::Epoch> {
    fn from(old: Epoch) -> Self {
        Self::new(epoch::Epoch {
            cluster: old.cluster,
            number: old.number,
            replica: old.replica,
            replicas: old.replicas,
            is_shadow: old.is_shadow,
            is_voluntary: old.is_voluntary,
            is_repairable: false,
            nonce: old.nonce,
            home_key: old.home_key,
            members: old.members.into_iter().map(Into::into).collect(),
            settings: old.settings,
            reason: old.reason,
            term: Term::default(),
        })
    }
}

#[derive(Debug, Deserialize)]
struct Checkpoint {
    epoch: Epoch,
    base: u64,
    head: u64,
    cutoff: Position,
}

impl From<Checkpoint> for control::Checkpoint {
    fn from(old: Checkpoint) -> Self {
        Self { epoch: old.epoch.into(), base: old.base, head: old.head, cutoff: old.cutoff }
    }
}

#[derive(Debug, Deserialize)]
pub(super) struct ReplicaState {
    epoch: Option<Epoch>,
    declared: Declaration,
    declarations: u64,
    earlier_declarations: u64,
    checkpoints: Vec<Checkpoint>,
    halted: Option<Halt>,
    dismissal: Option<Dismissal>,
    met: Position,
    missed: Position,
    dispute: Option<Dispute>,
    promotion: Option<Promotion>,
}

impl From<ReplicaState> for control::ReplicaState {
    fn from(old: ReplicaState) -> Self {
        Self {
            epoch: old.epoch.map(Into::into),
            declared: old.declared,
            declarations: old.declarations,
            earlier_declarations: old.earlier_declarations,
            checkpoints: old.checkpoints.into_iter().map(Into::into).collect(),
            halted: old.halted,
            dismissal: old.dismissal,
            met: old.met,
            missed: old.missed,
            dispute: old.dispute,
            promotion: old.promotion,
            transition: None,
        }
    }
}

#[derive(Debug, Deserialize)]
pub(super) struct Hold {
    checkpoints: Vec<Checkpoint>,
    renewed: Position,
}

impl From<Hold> for control::Hold {
    fn from(old: Hold) -> Self {
        Self { checkpoints: old.checkpoints.into_iter().map(Into::into).collect(), renewed: old.renewed }
    }
}

#[derive(Debug, Deserialize)]
pub(in crate::control) struct Restoration {
    cluster: ClusterId,
    backup: Digest,
    window: Option<Time>,
    checkpoint: Option<Checkpoint>,
    saved: Position,
    pub(super) declared: Declaration,
    skipped: BTreeMap<Position, Omission>,
    switched_off: Vec<SwitchOff>,
    generation: u64,
    pub(super) is_complete: bool,
}

impl From<Restoration> for control::Restoration {
    fn from(old: Restoration) -> Self {
        Self {
            cluster: old.cluster,
            backup: old.backup,
            window: old.window,
            checkpoint: old.checkpoint.map(Into::into),
            saved: old.saved,
            declared: old.declared,
            skipped: old.skipped,
            switched_off: old.switched_off,
            generation: old.generation,
            is_complete: old.is_complete,
        }
    }
}

#[derive(Debug, Deserialize)]
pub(super) struct Completion {
    replica: usize,
    epoch: u64,
    superstep: Superstep,
    witnesses: Vec<Address>,
}

impl From<Completion> for control::Completion {
    fn from(old: Completion) -> Self {
        Self { replica: old.replica, epoch: old.epoch, term: 0, superstep: old.superstep, witnesses: old.witnesses }
    }
}
