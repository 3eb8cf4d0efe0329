//! The rules of the control log, as a pure fold.
//!
//! Anyone may append anything, however stale: a thawed node believes that it is current, and an append can arrive late
//! or twice. So a record counts only if these rules accept it where it lands, and nobody acts on their own record until
//! they have read it back. No rule depends on a clock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_host::{Address, Entry};
use tidewater_model::format::{Format, FormatError};
use tidewater_model::{ClusterId, Omission, Position, Superstep};
use tidewater_programs::ProgramSpec;

use super::backups::{FinishedBackup, Hold, Restoration};
use super::chunks::Chunks;
use super::claims::Configuration;
use super::completions::Completion;
use super::consistency_checks::{Arrival, ConsistencyChecks};
use super::coordinators::ListChange;
use super::cutoffs::Cutoffs;
use super::history::{EpochEvent, PastAmendment, PastEpoch};
use super::kept::Kept;
use super::lineage::PastClaim;
use super::lost_writes::LostWrites;
use super::need::Need;
use super::numbering::{Numbering, Renumbering};
use super::past_programs::PastPrograms;
use super::repairs::Repairs;
use super::replica::{Checkpoint, Declaration, Halt, ReplicaState};
use super::retention::Retention;
use super::rules::{Rules, StoredRule};
use super::shadows::{Served, Trial};
use super::starts::{Start, Starts};
use super::switches::SwitchOff;
use super::time_jump_hold::TimeJumpHold;
use super::time_note::TimeNote;
use super::undos::{LoggedUndo, PointChange, Undos};
use super::window_end::{Dates, WindowEnd};
use super::worker_status::{WorkerStatus, WorkerStatuses};
use crate::control::{compression, version_14, version_15, version_16, version_17, version_18};
use crate::epoch::{Epoch, Member};
use crate::record_id::RecordId;
use crate::settings::ClusterSettings;
use crate::site::Site;
use crate::term::Amendment;

pub(super) const RECORD: Format = Format { name: "control record", tag: *b"TWct", version: 19 };

/// A record of the control log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ControlRecord {
    /// Starts the next epoch, and ends the last of the same replica. The first claim of a number wins.
    Claim(Arc<Epoch>),
    /// Fixes a superstep's cutoff. Nothing of that superstep may be shown until this has been accepted.
    Declare { epoch: u64, term: u64, declaration: Declaration },
    /// Proposes the next cutoff for all replicas. The first proposal to follow a cutoff wins.
    Cutoff { epoch: u64, after: Position, cutoff: Position },
    /// Says that every part of a checkpoint is in the store.
    Checkpoint { epoch: u64, term: u64, base: u64, head: u64, cutoff: Position },
    /// Stops a replica until something has changed, or an operator has skipped what could not be read.
    Halt { epoch: u64, halt: Halt },
    /// An operator's decision that this position of the update log counts as empty, for ever. If it is a stray
    /// record, so does every other stray up to `log_end`, since strays seldom come alone.
    Skip { position: Position, accepts_loss: bool, log_end: Position },
    /// Makes a coordinator the active one. The first record of a term wins.
    TakeOver { term: u64, coordinator: Address },
    /// An operator's orders. The first record of a revision wins.
    Orders(Orders),
    /// The state as of some earlier position. That stays true whoever wrote it, so a new reader can start from it.
    Snapshot(Box<ControlState>),
    /// Nothing. Whoever has read up to their own marker has read everything that came before.
    Marker,
    /// How long the update log has waited to be trimmed. The first record of a revision wins.
    Retention(Retention),
    /// What the active coordinator knows of the workers. It is for operators: only waits rest on it, a skip's too.
    WorkerStatuses { term: u64, worker_statuses: WorkerStatuses },
    /// What a gateway knows of the time. The first record of a revision wins.
    Time(TimeNote),
    /// The active coordinator's configuration, as version 15 logged it at each takeover. It is only read.
    Configure { term: u64, configuration: Box<Configuration> },
    /// The same from release 0.1.0, whose settings asked for programs by another rule. It is only read.
    ReleasedConfigure { term: u64, configuration: Box<Configuration> },
    /// Gives new logs the old ones' last configuration and served programs, before any coordinator has run on them.
    Inherit { configuration: Box<Configuration>, served: Vec<ProgramSpec> },
    /// A leader has completed a superstep at the consistency check with this cutoff.
    Met { cutoff: Position, arrival: Arrival },
    /// The active coordinator has found this epoch late for that consistency check, or stopped since.
    Absent { epoch: u64, cutoff: Position },
    /// Raises the generation of chunks, or says how far they are about to be collected.
    Chunks(Chunks),
    /// Takes or renews the hold with this id.
    Hold(u64),
    /// Ends a hold, and says if a backup came of it.
    EndHold { id: u64, backup: Option<FinishedBackup> },
    /// As of a leader's cutoff, the graph from before the record at `time_jump` is to be kept, or none is. Only earlier releases
    /// asked for one.
    TimeJumpHold { cutoff: Position, time_jump: Option<Position> },
    /// The name by which the cluster's nodes know each other. The first wins.
    Name(String),
    /// Begins or completes a restore.
    Restore(Box<Restoration>),
    /// Stops keeping the log for this epoch's replica, which stays down.
    Release { epoch: u64 },
    /// An operator's order to begin a trial, or to end one. The first record of a revision wins.
    Try { revision: u64, trial: Option<Trial> },
    /// Makes this shadow epoch a serving one.
    Promote { epoch: u64 },
    /// An operator's decision that this epoch, whose replica is disputed, had the right results.
    Trust { epoch: u64 },
    /// A program has failed in this epoch.
    Failed { epoch: u64, failure: SwitchOff },
    /// An operator's order to switch a served program on or off. It shares the revisions of [`ControlRecord::Try`].
    Switch { revision: u64, program: String, is_on: bool },
    /// Every worker has staged this superstep. Nothing of it may be shown until this has been accepted too.
    Complete { epoch: u64, term: u64, superstep: Superstep },
    /// Nothing, but unlike any other record. A gateway asks other nodes whether their log has it.
    Greeting(u64),
    /// A new name, from whoever has the logs to itself.
    Rename(String),
    /// An earlier release has acknowledged this record of the update log, which hands a source over.
    Acknowledged(RecordId),
    /// Where the cluster's coordinators and store are. The first wins.
    Settle(Site),
    /// The same, from a node that has shown itself to be the cluster's.
    Move(Site),
    /// An earlier release's gateway counted on no later handover shutting anyone out up to this position.
    Lease(Position),
    /// The update log lacks this acknowledged write. No epoch runs until it is found, or a `Skip` accepts its loss.
    Lost(RecordId),
    /// It has that write again.
    Found(RecordId),
    /// When the active coordinator saw something happen to an epoch. It is for operators.
    Dated { term: u64, event: EpochEvent, unix_ms: u64 },
    /// The coordinator at this address has anchors on its disk.
    Enrol(Address),
    /// The coordinators that the workers list, from an active one whose own settings list none.
    ListedByWorkers { term: u64, coordinators: Vec<Address> },
    /// Has the next epoch, if it gets this number, number its supersteps from the present, by the rule of version 15. It is
    /// only read.
    ReleasedRenumber { epoch: u64, present: Superstep },
    /// Ended an earlier release's change of the coordinators at this position. It is only read.
    ListChanged(Position),
    /// Begins the next term of a running epoch. The first record of a term wins.
    Amend(Box<Amendment>),
    /// Has the next epoch, if it gets this number, number its supersteps anew: `above` that, and among replicas by the
    /// list of cutoffs.
    Renumber { epoch: u64, above: Option<Superstep> },
    /// A coordinator has started with other settings than at its last start. The first record of a revision wins.
    Start { revision: u64, start: Box<Start> },
    /// How many parts the bases of a logged checkpoint have between them.
    BaseParts { epoch: u64, base: u64, parts: u64 },
    /// How much memory the active coordinator has heard that the graph needs.
    Need { term: u64, need: Need },
    /// A change of the coordinators has been given up, so this start's list holds again, and none of its other settings.
    Relist { revision: u64, start: Box<Start> },
    /// The programs of the automatic trial of this revision are served at once, since no replica can be their shadow.
    ServeUntried { revision: u64 },
    /// The backup that is being restored as this cluster lacks the writes that were acknowledged at these positions.
    InheritLosses { cluster: ClusterId, positions: BTreeSet<Position> },
    /// Before a rebuild or an upgrade, the cluster did not go by these coordinators' settings. Void after any `Start`.
    StaleStarts(Vec<Address>),
    /// The same with the checksums of their last starts, so that settings which have been edited since do count.
    LastStarts(Vec<(Address, u64)>),
    /// A rebuild has replaced these logs, if they are this cluster's.
    Replaced(ClusterId),
    /// As [`ControlRecord::TimeJumpHold`], for a later time jump that operators are told of while the first is still held.
    LaterTimeJumpHold { cutoff: Position, time_jump: Option<Position> },
    /// Says where the window ends. The first record of a revision wins.
    WindowEnd { revision: u64, end: WindowEnd },
    /// A coordinator has started with another `take_old_calls` than at its last start. It shares those revisions.
    OldCalls { revision: u64, coordinator: Address, are_taken: bool },
    /// Stores a rule for alerts, or drops it. The first record of a revision wins.
    Rule { revision: u64, name: String, rule: Option<StoredRule> },
    /// The barrier before this base had this cutoff. While that base is the newest, one older checkpoint is enough, which
    /// ends at that barrier or earlier.
    Fallback { epoch: u64, base: u64, cutoff: Position },
    /// The update log has this undo, which no running epoch can carry out.
    Undo(LoggedUndo),
    /// Changes what is kept so that imports can be undone.
    UndoPoints(PointChange),
}

/// Why a position may not be skipped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SkipError {
    #[error(
        "only a record on which the cluster has halted, in every replica that is not down, can be skipped, and position {0} is not one"
    )]
    NotHaltedOn(Position),
    #[error(
        "replica {1} is down, and may have read position {0} and have the only copy of it. Start its workers, or give it \
         new ones"
    )]
    MayHaveBeenRead(Position, usize),
    #[error(
        "replica {0} has found that the update log is not what it was. Put the log back, and restart a worker of another \
         replica"
    )]
    LogChanged(usize),
    #[error(
        "a checkpoint holds position {0}. If another replica has saved it, restart a worker of the one that halted on it; \
         otherwise that checkpoint cannot be read, and is given up if you accept the loss explicitly"
    )]
    Checkpointed(Position),
    #[error("position {0} may hold acknowledged updates: {1}. Put it back, or accept their loss explicitly")]
    WouldLose(Position, String),
}

/// What operators have asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// Counts the changes.
    pub revision: u64,
    /// The names of workers that are to be left out.
    pub retired: BTreeSet<String>,
    /// Those of them that were not at work, or had been replaced, when they were retired, and so do not make the cluster smaller.
    pub retired_idle: BTreeSet<String>,
    /// About how many bytes a second each worker may spend on migration. 0 pauses it.
    pub migration_bytes_per_s: Option<u64>,
}

impl Orders {
    /// Leaves a worker out. To say so again changes nothing.
    pub fn retire(&mut self, name: &str, is_at_work: bool) {
        if self.retired.insert(name.into()) && !is_at_work {
            self.retired_idle.insert(name.into());
        }
    }

    /// Lets a retired worker back in.
    pub fn reinstate(&mut self, name: &str) {
        self.retired.remove(name);
        self.retired_idle.remove(name);
    }
}

/// Everything that the control log says, up to a position.
///
/// ```
/// use tidewater_protocol::control::{ControlRecord, ControlState};
///
/// // Two coordinators try to take over at once. Everyone who reads the log agrees that the first has won.
/// let mut state = ControlState::default();
/// state.apply(1, ControlRecord::TakeOver { term: 1, coordinator: "a:7400".into() });
/// state.apply(2, ControlRecord::TakeOver { term: 1, coordinator: "b:7400".into() });
/// assert_eq!((state.position(), state.coordinator()), (2, Some(&"a:7400".into())));
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlState {
    /// The last record that was taken into account.
    pub(super) position: Position,
    /// The cluster's identity, which never changes once the first claim or a restore has given it one.
    pub(super) cluster: Option<ClusterId>,
    /// The name that its first node had, where logs can be shared by mistake.
    pub(super) name: Option<String>,
    /// What tells its nodes from those of another cluster with that name.
    pub(super) site: Option<Site>,
    /// The backup that it was started from, if any.
    pub(super) restoration: Option<Restoration>,
    /// What is being kept for backups and verifications, by their ids.
    pub(super) holds: BTreeMap<u64, Hold>,
    /// The checkpoints that are kept from before a jump of stream time.
    pub(super) time_jump_hold: TimeJumpHold,
    /// How far the collection of imports' chunks has come.
    pub(super) chunks: Chunks,
    /// The backup that goes furthest.
    pub(super) last_backup: Option<FinishedBackup>,
    /// The position of the newest snapshot's state.
    pub(super) snapshot_position: Position,
    /// Each set of workers that runs supersteps, and how far it has come. Empty until the first claim.
    pub(super) replicas: Vec<ReplicaState>,
    /// The highest superstep that any replica has ever declared. It may never complete.
    pub(super) declared: Declaration,
    /// The highest superstep that any serving replica has completed.
    pub(super) completed: Option<Completion>,
    /// The last record that a gateway has noted as acknowledged.
    pub(super) acknowledged: Option<RecordId>,
    /// The coordinators that have ever watched the anchors, latest last.
    pub(super) enrolled_coordinators: Vec<Address>,
    /// The coordinators that the workers list, where their own settings list none.
    pub(super) listed_by_workers: Vec<Address>,
    pub(super) list_change: Option<ListChange>,
    /// The acknowledged writes that the update log has been found to lack.
    pub(super) lost_writes: LostWrites,
    /// How supersteps get their numbers.
    pub(super) numbering: Numbering,
    /// Where several replicas may end their supersteps.
    pub(super) cutoffs: Cutoffs,
    /// The last jump of the supersteps' numbers to the present.
    pub(super) renumbering: Option<Renumbering>,
    /// The number of the last epoch that was claimed. Its replica may since have been dropped.
    pub(super) epochs_claimed: u64,
    /// The latest claims, oldest first.
    pub(super) claims: Vec<PastClaim>,
    /// Rises with each claim, and each other change in which replicas there are and which of them may be read.
    pub(super) revision: u64,
    /// The configuration that an operator last asked for.
    pub(super) configured: Option<Configuration>,
    /// The programs that readers are answered from, and any that are on trial.
    pub(super) served: Served,
    /// Those that were served before.
    pub(super) past_programs: PastPrograms,
    /// The last few cutoffs at which the replicas were compared.
    pub(super) consistency_checks: ConsistencyChecks,
    /// Every epoch whose results have differed from another replica's. No reader is answered from these.
    pub(super) refused_epochs: BTreeSet<u64>,
    /// No superstep of those epochs is above this one. A client that was shown one may have been told what is not so.
    pub(super) refused_through: Superstep,
    /// The positions of the update log that operators have skipped.
    pub(super) skipped: BTreeMap<Position, Omission>,
    /// The stretches of the update log in which every record that Tidewater never wrote is skipped as well.
    pub(super) skipped_strays: Vec<RangeInclusive<Position>>,
    /// Counts the changes of the active coordinator.
    pub(super) term: u64,
    /// The active coordinator.
    pub(super) coordinator: Option<Address>,
    /// The operators' orders.
    pub(super) orders: Orders,
    /// The furthest that any [lease](ControlRecord::Lease) reaches.
    pub(super) leased: Position,
    /// How far the update log may be trimmed.
    pub(super) retention: Retention,
    /// The newest note of the time that a gateway has logged.
    pub(super) time_note: Option<TimeNote>,
    /// The workers that are not at work, or not well.
    pub(super) worker_statuses: WorkerStatuses,
    /// The latest epochs, oldest first.
    pub(super) history: Vec<PastEpoch>,
    /// What has become of the losses of workers.
    pub(super) repairs: Repairs,
    /// The last epoch whose claim followed a [`ControlRecord::Renumber`]. Version 15 lacks the fields from here on.
    pub(super) renumbered_epoch: u64,
    /// What the coordinators were last started with.
    pub(super) starts: Starts,
    /// What else is known of checkpoints.
    pub(super) kept: Kept,
    /// What the graph needed when workers last had it.
    pub(super) need: Need,
    /// The latest repairs and resizes, oldest first.
    pub(super) past_amendments: Vec<PastAmendment>,
    /// The position of the last [`ControlRecord::Replaced`].
    pub(super) replaced_at: Option<Position>,
    /// The checkpoints that are kept from before a later time jump than that of `time_jump_hold`.
    pub(super) later_time_jump_hold: TimeJumpHold,
    /// Which dates calls may have. Version 16 lacks the fields from here on.
    pub(super) dates: Dates,
    /// The newest checkpoint from before the replicas last agreed, kept in case they differ at their next consistency check.
    pub(super) agreed: Option<Checkpoint>,
    /// The rules for alerts. Version 17 lacks the fields from here on.
    pub(super) rules: Rules,
    /// The undos of imports, and what is kept for them. Version 18 lacks the fields from here on.
    pub(super) undos: Undos,
}

impl ControlRecord {
    /// The record as it is logged.
    pub fn encode(&self) -> Bytes {
        let record = RECORD.encode(self);
        if matches!(self, Self::Snapshot(_)) { compression::compress_if_large(record) } else { record }
    }

    /// Reads a logged record. An empty one is the log's own, and changes nothing.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        if bytes.is_empty() {
            return Ok(Self::Marker);
        }
        let record = compression::decompress(bytes)?;
        if RECORD.at_version(version_15::VERSION).labels(&record) {
            return version_15::decode(&record);
        }
        if RECORD.at_version(version_16::VERSION).labels(&record) {
            return version_16::decode(&record);
        }
        if RECORD.at_version(version_17::VERSION).labels(&record) {
            return version_17::decode(&record);
        }
        if RECORD.at_version(version_18::VERSION).labels(&record) {
            return version_18::decode(&record);
        }
        RECORD.decode_or_convert::<version_14::ControlRecord, _>(version_14::VERSION, &record)
    }
}

impl ControlState {
    /// One replica, which need not have had an epoch.
    pub fn replica(&self, number: usize) -> &ReplicaState {
        self.replicas.get(number).unwrap_or(ReplicaState::UNSTARTED)
    }

    /// A record from which a new reader can start with this state.
    pub fn to_snapshot(&self) -> ControlRecord {
        ControlRecord::Snapshot(Box::new(Self { snapshot_position: self.position, ..self.clone() }))
    }

    /// The numbers of the replicas. Before the first claim, the cluster is taken to have one.
    pub fn replica_numbers(&self) -> std::ops::Range<usize> {
        0..self.replicas.len().max(1)
    }

    /// Each replica's newest epoch.
    pub fn epochs(&self) -> impl Iterator<Item = &Arc<Epoch>> {
        self.replicas.iter().filter_map(|replica| replica.epoch.as_ref())
    }

    /// The epoch that was claimed last, by any replica.
    pub fn newest_epoch(&self) -> Option<&Arc<Epoch>> {
        self.epochs().max_by_key(|epoch| epoch.number)
    }

    /// The number of the last claim, or 0.
    pub fn epoch_number(&self) -> u64 {
        self.epochs_claimed
    }

    /// The last position of the update log that a gateway has noted as acknowledged, or 0.
    pub fn acknowledged(&self) -> Position {
        self.acknowledged.map_or(0, |write| write.position)
    }

    /// What holds for all replicas alike. `None` until the cluster has started.
    pub fn cluster_settings(&self) -> Option<ClusterSettings> {
        let newest = &self.newest_epoch()?.settings;
        let running = self.epochs().flat_map(|epoch| &epoch.settings.programs).chain(&self.served.programs);
        Some(self.configured.as_ref().map_or(newest, |configured| &configured.settings).of_cluster(running))
    }

    /// Whether this epoch has ended: it has been succeeded, dismissed or halted, or its replica has been dropped.
    pub fn has_superseded(&self, epoch: &Epoch) -> bool {
        self.epoch_number() >= epoch.number && !self.replica(epoch.replica).is_running(epoch.number)
    }

    /// The workers of every replica's newest epoch.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.replicas.iter().flat_map(ReplicaState::members)
    }

    /// Every checkpoint that some replica keeps.
    pub fn checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.replicas.iter().flat_map(|replica| &replica.checkpoints)
    }

    /// Why a replica has halted, unless what it halted on has since been skipped.
    pub fn halt_of(&self, replica: usize) -> Option<&Halt> {
        let is_skipped = |(position, _): &(Position, Omission)| self.skipped.contains_key(position);
        let own =
            self.replica(replica).halted.as_ref().filter(|halt| !halt.unreadable.as_ref().is_some_and(is_skipped));
        // A shadow's release is on trial, so its word that the log has changed stops nobody else.
        let shared = || self.serving().filter_map(|(_, other)| other.halted.as_ref()).find(|halt| halt.is_shared);
        self.lost_writes.halt().or(own).or_else(shared)
    }

    /// Why the cluster has halted, if every serving replica has.
    pub fn halt_in_force(&self) -> Option<&Halt> {
        let halts: Option<Vec<_>> = self.serving().map(|(replica, _)| self.halt_of(replica)).collect();
        halts?.first().copied()
    }

    /// The workers with a status that are in no replica's newest epoch.
    pub fn left_out(&self) -> impl Iterator<Item = (&String, WorkerStatus)> {
        self.worker_statuses.iter().filter(|(name, _)| !self.has_member(name)).map(|(name, state)| (name, *state))
    }

    /// The members of the newest epoch that are sick.
    pub fn sick_at_work(&self) -> impl Iterator<Item = (&String, WorkerStatus)> {
        let sick = self.worker_statuses.iter().filter(|(_, state)| matches!(state, WorkerStatus::Sick(_)));
        sick.filter(|(name, _)| self.has_member(name)).map(|(name, state)| (name, *state))
    }

    /// Takes the next record into account.
    pub fn apply(&mut self, position: Position, record: ControlRecord) {
        self.position = position;
        if !self.admit_by_term(&record) {
            return;
        }
        match record {
            ControlRecord::Amend(amendment) => self.amend(*amendment),
            ControlRecord::Claim(epoch) if self.may_claim(&epoch) => self.begin(epoch),
            ControlRecord::Declare { epoch, declaration, .. } => self.declare(epoch, declaration),
            ControlRecord::Cutoff { epoch, after, cutoff } => self.propose_cutoff(epoch, after, cutoff),
            ControlRecord::Complete { epoch, term, superstep } => self.complete(epoch, term, superstep),
            ControlRecord::Dated { term, event, unix_ms } => self.date(term, event, unix_ms),
            ControlRecord::Checkpoint { epoch, base, head, cutoff, .. } => {
                // A late record of an epoch that has ended could bring back what has been skipped since.
                let may_commit = |replica: &&mut ReplicaState| replica.is_running(epoch) || self.skipped.is_empty();
                self.replicas
                    .iter_mut()
                    .filter(may_commit)
                    .for_each(|replica| replica.commit(epoch, base, head, cutoff));
                self.resize_if_safe();
            }
            ControlRecord::Halt { epoch, halt } => {
                let halt = self.blamed_on_undo(halt);
                self.replicas.iter_mut().for_each(|replica| replica.halt(epoch, halt.clone()));
            }
            ControlRecord::Lost(write) => self.note_lost(write),
            ControlRecord::InheritLosses { cluster, positions } if self.is_restoring(cluster) => {
                self.inherit_losses(positions)
            }
            ControlRecord::Found(write) => self.note_found(write),
            ControlRecord::Skip { position, accepts_loss: true, .. } if self.lost_writes.is_open_at(position) => {
                self.accept_losses()
            }
            ControlRecord::Skip { position, accepts_loss, log_end } => self.skip(position, accepts_loss, log_end),
            ControlRecord::TakeOver { term, coordinator } if term == self.term + 1 => {
                self.term = term;
                self.change_coordinators(|state| state.coordinator = Some(coordinator));
            }
            ControlRecord::Orders(orders) if orders.revision == self.orders.revision + 1 => {
                self.orders = orders;
            }
            ControlRecord::Retention(retention) if retention.revision() == self.retention.revision() + 1 => {
                self.retention = retention;
            }
            ControlRecord::Time(note) if note.revision == TimeNote::revision_after(self.time_note.as_ref()) => {
                self.time_note = Some(note);
            }
            ControlRecord::WorkerStatuses { term, worker_statuses } if term == self.term => {
                self.worker_statuses = worker_statuses
            }
            ControlRecord::Snapshot(state) => self.snapshot_position = self.snapshot_position.max(state.position),
            ControlRecord::Configure { term, configuration } if term == self.term => {
                self.configure(self.programs_asked_by(&configuration), *configuration);
            }
            ControlRecord::Inherit { configuration, served } if self.term == 0 => {
                (self.configured, self.served.programs) = (Some(*configuration), served);
                self.starts.forget(|_| true);
            }
            ControlRecord::ReleasedConfigure { term, configuration } if term == self.term => {
                self.configure(self.programs_asked_by_released_rule(&configuration), *configuration);
            }
            ControlRecord::Met { cutoff, arrival } => {
                self.note_arrival(cutoff, arrival);
                self.resize_if_safe();
            }
            ControlRecord::Absent { epoch, cutoff } => {
                self.replicas.iter_mut().for_each(|replica| replica.note_absence(epoch, cutoff));
                self.stop_disputed_epochs();
            }
            ControlRecord::Chunks(chunks) => self.chunks.raise(chunks),
            ControlRecord::Name(name) => _ = self.name.get_or_insert(name),
            ControlRecord::Acknowledged(write) => self.acknowledged = self.acknowledged.max(Some(write)),
            ControlRecord::Enrol(coordinator) => self.enrol(coordinator),
            ControlRecord::ListedByWorkers { term, coordinators } if term == self.term => {
                self.change_coordinators(|state| state.listed_by_workers = coordinators);
            }
            ControlRecord::ReleasedRenumber { epoch, present } if epoch == self.epoch_number() + 1 => {
                self.renumbering = Some(Renumbering { epoch, present });
            }
            ControlRecord::Rename(name) => self.name = Some(name),
            ControlRecord::Settle(site) => _ = self.site.get_or_insert(site),
            ControlRecord::Move(site) => self.change_coordinators(|state| state.site = Some(site)),
            ControlRecord::ListChanged(position) => _ = self.list_change.take_if(|it| it.position == position),
            ControlRecord::Lease(reach) => self.leased = self.leased.max(reach),
            ControlRecord::TimeJumpHold { cutoff, time_jump } => {
                self.time_jump_hold = self.changed_hold(&self.time_jump_hold, cutoff, time_jump)
            }
            ControlRecord::LaterTimeJumpHold { cutoff, time_jump } => {
                self.later_time_jump_hold = self.changed_hold(&self.later_time_jump_hold, cutoff, time_jump)
            }
            ControlRecord::WindowEnd { revision, end } => self.dates.set_end(revision, end),
            ControlRecord::OldCalls { revision, coordinator, are_taken } => {
                self.dates.note_start(revision, coordinator, are_taken)
            }
            ControlRecord::Rule { revision, name, rule } => self.rules.set(revision, name, rule),
            ControlRecord::Hold(id) => self.hold(id),
            ControlRecord::EndHold { id, backup } => self.end_hold(id, backup),
            ControlRecord::Restore(restoration) => self.restore(*restoration),
            ControlRecord::Release { epoch } => self.release(epoch),
            ControlRecord::Try { revision, trial } => self.order_trial(revision, trial),
            ControlRecord::Promote { epoch } => self.promote(epoch),
            ControlRecord::Trust { epoch } => self.trust(epoch),
            ControlRecord::Failed { epoch, failure } => self.note_failure(epoch, failure),
            ControlRecord::Switch { revision, program, is_on } => self.order_switch(revision, &program, is_on),
            ControlRecord::Renumber { epoch, above } if epoch == self.epoch_number() + 1 => {
                self.note_renumbering(epoch, above);
            }
            ControlRecord::Need { term, need } if term == self.term => self.need = need,
            ControlRecord::Start { revision, start } => self.note_start(revision, *start),
            ControlRecord::Replaced(cluster) if self.cluster == Some(cluster) => self.replaced_at = Some(position),
            ControlRecord::LastStarts(checksums) => self.note_last_starts(checksums),
            ControlRecord::StaleStarts(coordinators) => self.note_stale_starts(coordinators),
            ControlRecord::Relist { revision, start } => self.relist(revision, &start),
            ControlRecord::ServeUntried { revision } => self.serve_untried(revision),
            ControlRecord::Fallback { epoch, base, cutoff } => {
                self.replicas.iter_mut().for_each(|replica| replica.keep_one_fallback(epoch, base, cutoff));
            }
            ControlRecord::BaseParts { epoch, base, parts } => self.note_base_parts(epoch, base, parts),
            ControlRecord::Undo(undo) => self.note_undo(undo),
            ControlRecord::UndoPoints(change) => self.change_points(change),
            _ => {}
        }
        self.end_reserves();
    }

    pub(crate) fn has_member(&self, name: &str) -> bool {
        self.replicas.iter().any(|replica| replica.has_member(name))
    }

    fn declare(&mut self, epoch: u64, declaration: Declaration) {
        for number in 0..self.replicas.len() {
            let is_numbered_rightly = self.is_numbered_rightly(declaration, number);
            let replica = &mut self.replicas[number];
            if is_numbered_rightly {
                replica.declare(epoch, declaration);
            }
            if replica.declared.superstep > self.declared.superstep {
                self.declared = replica.declared;
            }
        }
        if self.refused_epochs.contains(&epoch) {
            self.refused_through = self.declared.superstep;
        }
    }
}

impl ControlRecord {
    /// A log checks that it gives back what it was given. So bytes that are not ours, or fail our checksum, were logged
    /// like that: no reader ever accepted them, and all can pass over them alike. A sound record that this build cannot
    /// read is another matter, since another build may have acted on it.
    pub fn of_entry(entry: &Entry) -> Result<Self, FormatError> {
        match Self::decode(&entry.payload) {
            Err(error @ (FormatError::Foreign(_) | FormatError::Checksum(_))) => {
                tracing::warn!(entry.position, "passing over a stray record in the control log: {error}");
                Ok(Self::Marker)
            }
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::Settings;

    fn claim(number: u64, nonce: u64) -> ControlRecord {
        ControlRecord::Claim(Arc::new(Epoch { number, nonce, ..Epoch::on_machines(["m"]) }))
    }

    fn declare(epoch: u64, superstep: Superstep, cutoff: Position) -> ControlRecord {
        ControlRecord::Declare {
            epoch,
            term: 0,
            declaration: Declaration { superstep, cutoff, ..Declaration::default() },
        }
    }

    fn fold(records: impl IntoIterator<Item = ControlRecord>) -> ControlState {
        let mut state = ControlState::default();
        records.into_iter().zip(1..).for_each(|(record, position)| state.apply(position, record));
        state
    }

    #[test]
    fn the_first_claim_of_an_epoch_wins() {
        assert_eq!(fold([claim(1, 7), claim(1, 8), claim(3, 9)]).newest_epoch().unwrap().nonce, 7);
    }

    #[test]
    fn the_first_claim_gives_the_cluster_its_identity_for_good() {
        let [first, other] = [1, 2].map(ClusterId::from_seed);
        let claim =
            |number, cluster| ControlRecord::Claim(Arc::new(Epoch { number, cluster, ..Epoch::on_machines(["m"]) }));
        let state = fold([claim(1, first), claim(1, other), claim(2, other)]);
        assert_eq!((state.cluster, state.epoch_number()), (Some(first), 1));
    }

    #[test]
    fn a_deposed_leader_declares_nothing_and_a_late_duplicate_undoes_nothing() {
        let state =
            fold([claim(1, 0), declare(1, 1, 5), declare(1, 2, 6), declare(1, 1, 5), claim(2, 0), declare(1, 3, 9)]);
        assert_eq!((state.declared.superstep, state.declared.cutoff), (2, 6));
    }

    #[test]
    fn the_programs_that_run_bound_a_calls_time_whatever_the_settings_name() {
        let settings =
            |program: &str| Settings { window: Some(604_800), programs: vec![program.into()], ..Settings::default() };
        let strict = format!("recent:{}=30", ProgramSpec::CLOCK_LEAD);
        for (running, named, lead) in
            [(&*strict, "fraud", 30), ("fraud", &strict, tidewater_model::clock_lead_max(604_800))]
        {
            let mut state = fold([ControlRecord::Claim(Arc::new(Epoch {
                settings: settings(running),
                ..Epoch::on_machines(["m"])
            }))]);
            state.configured =
                Some(Configuration { settings: settings(named), replicas: 1, programs_as_written: String::new() });
            assert_eq!(state.cluster_settings().unwrap().clock_lead_max, Some(lead));
        }
    }

    fn claim_for(replica: usize, replicas: usize, number: u64) -> ControlRecord {
        ControlRecord::Claim(Arc::new(Epoch { number, replica, replicas, ..Epoch::on_machines(["m"]) }))
    }

    #[test]
    fn replicas_declare_apart_under_their_own_numbers_and_a_claim_goes_on_from_the_highest() {
        let declared = |state: &ControlState| Vec::from_iter(state.replicas.iter().map(|it| it.declared.superstep));
        let records = [claim_for(0, 2, 1), claim_for(1, 2, 2), declare(1, 9000, 9), declare(2, 5001, 5)];
        let mut state = fold(records.into_iter().chain([declare(2, 6000, 6), declare(2, 7001, 6)]));
        assert_eq!(declared(&state), [9000, 5001]);
        state.apply(7, claim_for(1, 2, 3));
        state.apply(8, declare(3, 9001, 9));
        state.apply(9, claim_for(0, 1, 4));
        assert_eq!(declared(&state), [9001], "a dropped replica's numbers are not used again");
        state.apply(10, claim_for(1, 2, 5));
        assert_eq!(state.epoch_number(), 4, "replica 0 would go on counting");
    }

    #[test]
    fn a_new_replica_borrows_checkpoints_and_keeps_them_when_the_lender_has_moved_on() {
        let checkpoint = |base| ControlRecord::Checkpoint { epoch: 1, term: 0, base, head: base, cutoff: base };
        let state =
            fold([claim_for(0, 2, 1), checkpoint(1), claim_for(1, 2, 2)].into_iter().chain((2..6).map(checkpoint)));
        assert_eq!(Vec::from_iter(state.checkpoints().map(|kept| kept.base)), [5, 4, 3, 1]);
    }

    #[test]
    fn a_dropped_replicas_checkpoints_are_kept_until_the_survivor_has_new_ones() {
        let saved = |epoch, base| ControlRecord::Checkpoint { epoch, term: 0, base, head: base, cutoff: 5 };
        let writers = |state: &ControlState| Vec::from_iter(state.checkpoints().map(|kept| kept.epoch.number));
        let mut state = fold([claim_for(0, 2, 1), claim_for(1, 2, 2), saved(1, 1), saved(2, 1), claim_for(0, 1, 3)]);
        assert_eq!(writers(&state), [1, 2]);
        (1..=3).for_each(|base| state.apply(5 + base, saved(3, base)));
        assert_eq!(writers(&state), [3, 3, 3]);
    }

    #[test]
    fn nothing_is_skipped_that_another_replica_may_have_applied() {
        let omission = Omission { reason: String::new(), may_lose_updates: false, is_accepted: false };
        let halt = Halt { reason: String::new(), unreadable: Some((7, omission)), is_shared: false };
        let mut state = fold([claim_for(0, 2, 1), claim_for(1, 2, 2)]);
        for (epoch, has_halted) in [(1, false), (2, true)] {
            state.apply(2 + epoch, ControlRecord::Halt { epoch, halt: halt.clone() });
            assert_eq!((state.halt_in_force().is_some(), state.may_skip(7, true).is_ok()), (has_halted, has_halted));
        }
    }

    fn lost_import(epoch: u64, position: Position) -> ControlRecord {
        let omission = Omission { reason: String::new(), may_lose_updates: true, is_accepted: false };
        let halt = Halt { reason: String::new(), unreadable: Some((position, omission)), is_shared: false };
        ControlRecord::Halt { epoch, halt }
    }

    fn accept_loss(position: Position) -> ControlRecord {
        ControlRecord::Skip { position, accepts_loss: true, log_end: 9 }
    }

    fn saved(epoch: u64, cutoff: Position) -> ControlRecord {
        ControlRecord::Checkpoint { epoch, term: 0, base: cutoff, head: cutoff, cutoff }
    }

    #[test]
    fn a_skip_gives_up_the_unreadable_checkpoints_that_would_bring_its_position_back() {
        let before = [claim(1, 0), saved(1, 6), saved(1, 7), saved(1, 8), claim(2, 0), lost_import(2, 7)];
        let state = fold(before.into_iter().chain([accept_loss(7), saved(2, 9)]));
        assert!(state.skipped.contains_key(&7));
        assert_eq!(Vec::from_iter(state.checkpoints().map(|kept| kept.cutoff)), [6]);
    }

    #[test]
    fn a_halt_for_all_does_not_hold_a_replica_that_has_looked_at_the_log_since() {
        let halt = Halt { reason: String::new(), unreadable: None, is_shared: true };
        let halts = [1, 2].map(|epoch| ControlRecord::Halt { epoch, halt: halt.clone() });
        let mut state = fold([claim_for(0, 2, 1), claim_for(1, 2, 2)].into_iter().chain(halts));
        assert!(state.halt_in_force().is_some());
        state.apply(5, claim_for(0, 2, 3));
        assert_eq!((state.halt_in_force(), state.halt_of(1).is_some()), (None, true));
    }

    #[test]
    fn replicas_that_halted_on_different_positions_can_skip_both() {
        let halted = [claim_for(0, 2, 1), claim_for(1, 2, 2), lost_import(1, 7), lost_import(2, 8)];
        let state = fold(halted.clone().into_iter().chain([accept_loss(7), accept_loss(8)]));
        assert_eq!((state.skipped.len(), state.halt_of(0), state.halt_of(1)), (2, None, None));

        // One of them has read the first position, and saved it, so that is not lost.
        let state = fold(halted.into_iter().chain([saved(2, 7), accept_loss(7)]));
        assert!(state.skipped.is_empty());
    }

    #[test]
    fn only_the_position_that_halted_the_cluster_is_skipped_and_no_update_is_lost_unasked() {
        let halt = |may_lose_updates| {
            let omission = Omission { reason: String::new(), may_lose_updates, is_accepted: false };
            ControlRecord::Halt {
                epoch: 1,
                halt: Halt { reason: String::new(), unreadable: Some((7, omission)), is_shared: false },
            }
        };
        let skip = |position, accepts_loss| ControlRecord::Skip { position, accepts_loss, log_end: 9 };
        let checkpoint = |cutoff| ControlRecord::Checkpoint { epoch: 1, term: 0, base: 1, head: 1, cutoff };
        for (records, is_skipped) in [
            (vec![halt(false), skip(7, false)], true),
            (vec![checkpoint(6), halt(true), skip(7, true), claim(2, 0)], true),
            (vec![halt(true), skip(7, false)], false),
            (vec![halt(false), skip(8, true)], false),
            (vec![skip(7, true), halt(false)], false),
            (vec![halt(true), claim(2, 0), skip(7, true)], false),
            (vec![checkpoint(7), halt(true), skip(7, false)], false),
            (vec![checkpoint(7), halt(false), skip(7, false)], false),
        ] {
            let state = fold([claim(1, 0)].into_iter().chain(records.clone()));
            assert_eq!(state.skipped.len(), usize::from(is_skipped), "{records:?}");
        }
    }
}
