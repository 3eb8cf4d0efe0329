//! Control records as release 0.1.0 wrote them, and their conversion to today's.
//!
//! The layouts here never change. A nested type is shared with today's records until its own layout changes: its old
//! form is then copied here, with those of the types that contain it. The test of `samples/14.txt` fails otherwise.

mod epochs;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::Deserialize;
use tidewater_host::Address;
use tidewater_model::{ClusterId, Omission, Position, Superstep};

use self::epochs::{Completion, Epoch, Hold, ReplicaState, Restoration};
use super::backups::FinishedBackup;
use super::chunks::Chunks;
use super::claims::Configuration;
use super::consistency_checks::{Arrival, ConsistencyChecks};
use super::cutoffs::Cutoffs;
use super::lost_writes::LostWrites;
use super::numbering::Numbering;
use super::past_programs::PastPrograms;
use super::replica::{Declaration, Halt};
use super::retention::Retention;
use super::shadows::{Served, Trial};
use super::state::Orders;
use super::switches::SwitchOff;
use super::time_note::TimeNote;
use super::worker_status::WorkerStatuses;
use crate::record_id::RecordId;
use crate::site::Site;

pub(super) const VERSION: u8 = 14;

#[derive(Debug, Deserialize)]
pub(super) enum ControlRecord {
    Claim(Box<Epoch>),
    Declare { epoch: u64, declaration: Declaration },
    Checkpoint { epoch: u64, base: u64, head: u64, cutoff: Position },
    Halt { epoch: u64, halt: Halt },
    Skip { position: Position, accepts_loss: bool, log_end: Position },
    TakeOver { term: u64, coordinator: Address },
    Orders(Orders),
    Snapshot(Box<ControlState>),
    Marker,
    Retention(Retention),
    WorkerStatuses { term: u64, worker_statuses: WorkerStatuses },
    Time(TimeNote),
    Configure { term: u64, configuration: Box<Configuration> },
    Met { cutoff: Position, arrival: Arrival },
    Absent { epoch: u64, cutoff: Position },
    Chunks(Chunks),
    Hold(u64),
    EndHold { id: u64, backup: Option<FinishedBackup> },
    Name(String),
    Restore(Box<Restoration>),
    Release { epoch: u64 },
    Try { revision: u64, trial: Option<Trial> },
    Promote { epoch: u64 },
    Trust { epoch: u64 },
    Failed { epoch: u64, failure: SwitchOff },
    Switch { revision: u64, program: String, is_on: bool },
    Complete { epoch: u64, superstep: Superstep },
    Greeting(u64),
    Rename(String),
    Acknowledged(RecordId),
    Settle(Site),
    Move(Site),
    Lease(Position),
    Lost(RecordId),
    Found(RecordId),
}

#[derive(Debug, Deserialize)]
pub(super) struct ControlState {
    position: Position,
    cluster: Option<ClusterId>,
    name: Option<String>,
    site: Option<Site>,
    restoration: Option<Restoration>,
    holds: BTreeMap<u64, Hold>,
    chunks: Chunks,
    last_backup: Option<FinishedBackup>,
    snapshot_position: Position,
    replicas: Vec<ReplicaState>,
    declared: Declaration,
    completed: Option<Completion>,
    waiting_writes: WaitingWrites,
    lost_writes: LostWrites,
    numbering: Numbering,
    epochs_claimed: u64,
    claims: Vec<PastClaim>,
    revision: u64,
    configured: Option<Configuration>,
    served: Served,
    consistency_checks: ConsistencyChecks,
    refused_epochs: BTreeSet<u64>,
    refused_through: Superstep,
    skipped: BTreeMap<Position, Omission>,
    skipped_strays: Vec<RangeInclusive<Position>>,
    term: u64,
    coordinator: Option<Address>,
    orders: Orders,
    leased: Position,
    retention: Retention,
    time_note: Option<TimeNote>,
    worker_statuses: WorkerStatuses,
}

#[derive(Debug, Deserialize)]
struct WaitingWrites(BTreeSet<RecordId>);

#[derive(Debug, Deserialize)]
#[allow(dead_code, reason = "the conversion drops some fields")]
struct PastClaim {
    epoch: u64,
    nonce: u64,
    replica: usize,
    position: Position,
    superstep: Superstep,
    acknowledged: Position,
}

impl From<PastClaim> for super::lineage::PastClaim {
    fn from(old: PastClaim) -> Self {
        Self { epoch: old.epoch, position: old.position }
    }
}

impl From<ControlRecord> for super::state::ControlRecord {
    fn from(old: ControlRecord) -> Self {
        match old {
            ControlRecord::Claim(value) => Self::Claim((*value).into()),
            ControlRecord::Declare { epoch, declaration } => Self::Declare { epoch, term: 0, declaration },
            ControlRecord::Checkpoint { epoch, base, head, cutoff } => {
                Self::Checkpoint { epoch, term: 0, base, head, cutoff }
            }
            ControlRecord::Halt { epoch, halt } => Self::Halt { epoch, halt },
            ControlRecord::Skip { position, accepts_loss, log_end } => Self::Skip { position, accepts_loss, log_end },
            ControlRecord::TakeOver { term, coordinator } => Self::TakeOver { term, coordinator },
            ControlRecord::Orders(value) => Self::Orders(value),
            ControlRecord::Snapshot(value) => Self::Snapshot(Box::new((*value).into())),
            ControlRecord::Marker => Self::Marker,
            ControlRecord::Retention(value) => Self::Retention(value),
            ControlRecord::WorkerStatuses { term, worker_statuses } => Self::WorkerStatuses { term, worker_statuses },
            ControlRecord::Time(value) => Self::Time(value),
            ControlRecord::Configure { term, configuration } => Self::ReleasedConfigure { term, configuration },
            ControlRecord::Met { cutoff, arrival } => Self::Met { cutoff, arrival },
            ControlRecord::Absent { epoch, cutoff } => Self::Absent { epoch, cutoff },
            ControlRecord::Chunks(value) => Self::Chunks(value),
            ControlRecord::Hold(value) => Self::Hold(value),
            ControlRecord::EndHold { id, backup } => Self::EndHold { id, backup },
            ControlRecord::Name(value) => Self::Name(value),
            ControlRecord::Restore(value) => Self::Restore(Box::new((*value).into())),
            ControlRecord::Release { epoch } => Self::Release { epoch },
            ControlRecord::Try { revision, trial } => Self::Try { revision, trial },
            ControlRecord::Promote { epoch } => Self::Promote { epoch },
            ControlRecord::Trust { epoch } => Self::Trust { epoch },
            ControlRecord::Failed { epoch, failure } => Self::Failed { epoch, failure },
            ControlRecord::Switch { revision, program, is_on } => Self::Switch { revision, program, is_on },
            ControlRecord::Complete { epoch, superstep } => Self::Complete { epoch, term: 0, superstep },
            ControlRecord::Greeting(value) => Self::Greeting(value),
            ControlRecord::Rename(value) => Self::Rename(value),
            ControlRecord::Acknowledged(value) => Self::Acknowledged(value),
            ControlRecord::Settle(value) => Self::Settle(value),
            ControlRecord::Move(value) => Self::Move(value),
            ControlRecord::Lease(value) => Self::Lease(value),
            ControlRecord::Lost(value) => Self::Lost(value),
            ControlRecord::Found(value) => Self::Found(value),
        }
    }
}

impl From<ControlState> for super::state::ControlState {
    fn from(old: ControlState) -> Self {
        // That release noted only the last change of programs, and not its cutoff.
        let past_programs = match &old.restoration {
            _ if old.served.boundary > 0 => {
                PastPrograms::unknown_through(Declaration { superstep: old.served.boundary, ..old.declared })
            }
            Some(restoration) if restoration.is_complete => PastPrograms::unknown_through(restoration.declared),
            _ => PastPrograms::default(),
        };
        Self {
            position: old.position,
            cluster: old.cluster,
            name: old.name,
            site: old.site,
            restoration: old.restoration.map(Into::into),
            holds: old.holds.into_iter().map(|(id, hold)| (id, hold.into())).collect(),
            time_jump_hold: Default::default(),
            chunks: old.chunks,
            last_backup: old.last_backup,
            snapshot_position: old.snapshot_position,
            replicas: old.replicas.into_iter().map(Into::into).collect(),
            declared: old.declared,
            completed: old.completed.map(Into::into),
            acknowledged: old.waiting_writes.0.last().copied(),
            enrolled_coordinators: Vec::new(),
            listed_by_workers: Vec::new(),
            list_change: None,
            renumbering: None,
            lost_writes: old.lost_writes,
            numbering: old.numbering,
            cutoffs: Cutoffs::default(),
            epochs_claimed: old.epochs_claimed,
            claims: old.claims.into_iter().map(Into::into).collect(),
            revision: old.revision,
            configured: old.configured,
            repairs: Default::default(),
            served: old.served,
            past_programs,
            consistency_checks: old.consistency_checks,
            refused_epochs: old.refused_epochs,
            refused_through: old.refused_through,
            skipped: old.skipped,
            skipped_strays: old.skipped_strays,
            term: old.term,
            coordinator: old.coordinator,
            orders: old.orders,
            leased: old.leased,
            retention: old.retention,
            time_note: old.time_note,
            worker_statuses: old.worker_statuses,
            history: Vec::new(),
            ..Self::default()
        }
    }
}
