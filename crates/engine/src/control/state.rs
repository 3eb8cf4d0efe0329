//! The rules of the control log, as a pure fold.
//!
//! Anyone may append anything, however stale: a thawed node believes that it is current, and an append can arrive late
//! or twice. So a record counts only if these rules accept it where it lands, and nobody acts on their own record until
//! they have read it back. No rule depends on a clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::format::{Format, FormatError};
use tidewater_model::{Omission, Position};

use super::Numbering;
use crate::{Checkpoint, Declaration, Epoch, Halt, Member, REPLICAS_MAX, ReplicaState, Retention, Sickness};

const RECORD: Format = Format { name: "control record", tag: *b"TWct", version: 4 };

/// A record of the control log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ControlRecord {
    /// Starts the next epoch, and ends the last of the same replica. The first claim of a number wins.
    Claim(Arc<Epoch>),
    /// Fixes a superstep's cutoff. Nothing of that superstep may be shown until this has been accepted.
    Declare { epoch: u64, declaration: Declaration },
    /// Says that every part of a checkpoint is in the store.
    Checkpoint { epoch: u64, base: u64, head: u64, cutoff: Position },
    /// Stops a replica until an operator has restarted a worker, or skipped what could not be read.
    Halt { epoch: u64, halt: Halt },
    /// An operator's decision that this position of the update log counts as empty, for ever.
    Skip { position: Position, accepts_loss: bool },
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
    /// What the active coordinator knows of the workers. It is for operators: no decision rests on it.
    WorkerStatuses { term: u64, worker_statuses: WorkerStatuses },
}

/// Why a position may not be skipped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SkipError {
    #[error(
        "only a record on which the cluster has halted, in every replica, can be skipped, and position {0} is not one"
    )]
    NotHaltedOn(Position),
    #[error("a checkpoint holds position {0}, so a later recovery could bring it back; restore from a backup instead")]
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
    /// Those of them that were not at work when they were retired, and so do not make the cluster smaller.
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

/// By name, every worker that a coordinator knows, but for those that are well and at work.
pub type WorkerStatuses = BTreeMap<String, WorkerStatus>;

/// Why a worker is not at work, or what is wrong with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerStatus {
    /// An operator has taken it out.
    Retired,
    /// It is not being heard from.
    Silent,
    /// It is left out, unless the others could not do without it.
    Sick(Sickness),
    /// It ended several epochs, and is left out for a while.
    Quarantined,
    /// It is well, and waits until it is needed: a spare, or a worker whose place a spare has taken.
    Standby,
    /// It stays away, because its store is not the cluster's.
    ForeignStore,
}

impl WorkerStatus {
    /// Its name in the status and the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Retired => "retired",
            Self::Silent => "silent",
            Self::Sick(sickness) => sickness.name(),
            Self::Quarantined => "quarantined",
            Self::Standby => "standby",
            Self::ForeignStore => "foreign_store",
        }
    }
}

/// Everything that the control log says, up to a position.
///
/// ```
/// use tidewater_engine::{ControlRecord, ControlState};
///
/// // Two coordinators try to take over at once. Everyone who reads the log agrees that the first has won.
/// let mut state = ControlState::default();
/// state.apply(1, ControlRecord::TakeOver { term: 1, coordinator: "a:7400".into() });
/// state.apply(2, ControlRecord::TakeOver { term: 1, coordinator: "b:7400".into() });
/// assert_eq!((state.position, state.coordinator.as_deref()), (2, Some("a:7400")));
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlState {
    /// The last record that was taken into account.
    pub position: Position,
    /// The position of the newest snapshot's state.
    pub snapshot_position: Position,
    /// Each set of workers that runs supersteps, and how far it has come. Empty until the first claim.
    pub replicas: Vec<ReplicaState>,
    /// The highest superstep that any replica has ever declared. It may never complete.
    pub declared: Declaration,
    pub(crate) numbering: Numbering,
    /// The positions of the update log that operators have skipped.
    pub skipped: BTreeMap<Position, Omission>,
    /// Counts the changes of the active coordinator.
    pub term: u64,
    /// The active coordinator.
    pub coordinator: Option<Address>,
    /// The operators' orders.
    pub orders: Orders,
    /// How far the update log may be trimmed.
    pub retention: Retention,
    /// The workers that are not at work, or not well.
    pub worker_statuses: WorkerStatuses,
}

impl ControlRecord {
    /// The record as it is logged.
    pub fn encode(&self) -> Bytes {
        RECORD.encode(self)
    }

    /// Reads a logged record.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        RECORD.decode(bytes)
    }
}

impl ControlState {
    /// One replica, which need not have had an epoch.
    pub fn replica(&self, number: usize) -> &ReplicaState {
        self.replicas.get(number).unwrap_or(ReplicaState::UNSTARTED)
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

    /// Its number, or 0.
    pub fn epoch_number(&self) -> u64 {
        self.newest_epoch().map_or(0, |epoch| epoch.number)
    }

    /// Whether a later claim has ended this epoch: one for the same replica, or one that dropped its replica.
    pub(crate) fn has_superseded(&self, epoch: &Epoch) -> bool {
        self.epoch_number() > epoch.number && self.replica(epoch.replica).epoch_number() != epoch.number
    }

    /// The workers of every replica's newest epoch.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.replicas.iter().flat_map(ReplicaState::members)
    }

    /// Every checkpoint that some replica keeps.
    pub fn checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.replicas.iter().flat_map(|replica| &replica.checkpoints)
    }

    /// What would be left out by skipping this position, if that is allowed.
    ///
    /// Every replica must have halted on it. Those epochs apply nothing more, and every later one starts from a state
    /// that has the decision and a checkpoint from before the position. So no two recoveries can differ over it.
    pub fn may_skip(&self, position: Position, accepts_loss: bool) -> Result<&Omission, SkipError> {
        let started = self.replicas.iter().filter(|replica| replica.epoch.is_some());
        let halts: Option<Vec<_>> = started
            .map(|replica| replica.halted.as_ref()?.unreadable.as_ref().filter(|(at, _)| *at == position))
            .collect();
        let worst = halts.into_iter().flatten().max_by_key(|(_, omission)| omission.may_lose_updates);
        let (_, omission) = worst.ok_or(SkipError::NotHaltedOn(position))?;
        if self.checkpoints().any(|checkpoint| checkpoint.cutoff >= position) {
            Err(SkipError::Checkpointed(position))
        } else if omission.may_lose_updates && !accepts_loss {
            Err(SkipError::WouldLose(position, omission.reason.clone()))
        } else {
            Ok(omission)
        }
    }

    /// Why a replica has halted, unless what it halted on has since been skipped.
    pub fn halt_of(&self, replica: usize) -> Option<&Halt> {
        let is_skipped = |(position, _): &(Position, Omission)| self.skipped.contains_key(position);
        let own =
            self.replica(replica).halted.as_ref().filter(|halt| !halt.unreadable.as_ref().is_some_and(is_skipped));
        own.or_else(|| self.replicas.iter().filter_map(|other| other.halted.as_ref()).find(|halt| halt.is_shared))
    }

    /// Why the cluster has halted, if every replica has.
    pub fn halt_in_force(&self) -> Option<&Halt> {
        self.halt_of(0).filter(|_| self.replica_numbers().all(|replica| self.halt_of(replica).is_some()))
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
        match record {
            ControlRecord::Claim(epoch) if self.may_claim(&epoch) => self.begin(epoch),
            ControlRecord::Declare { epoch, declaration } => self.declare(epoch, declaration),
            ControlRecord::Checkpoint { epoch, base, head, cutoff } => {
                self.replicas.iter_mut().for_each(|replica| replica.commit(epoch, base, head, cutoff));
            }
            ControlRecord::Halt { epoch, halt } => {
                self.replicas.iter_mut().for_each(|replica| replica.halt(epoch, halt.clone()));
            }
            ControlRecord::Skip { position, accepts_loss } => {
                if let Ok(omission) = self.may_skip(position, accepts_loss) {
                    self.skipped.insert(position, Omission { is_accepted: true, ..omission.clone() });
                }
            }
            ControlRecord::TakeOver { term, coordinator } if term == self.term + 1 => {
                self.term = term;
                self.coordinator = Some(coordinator);
            }
            ControlRecord::Orders(orders) if orders.revision == self.orders.revision + 1 => {
                self.orders = orders;
            }
            ControlRecord::Retention(retention) if retention.revision() == self.retention.revision() + 1 => {
                self.retention = retention;
            }
            ControlRecord::WorkerStatuses { term, worker_statuses } if term == self.term => {
                self.worker_statuses = worker_statuses
            }
            ControlRecord::Snapshot(state) => self.snapshot_position = self.snapshot_position.max(state.position),
            _ => {}
        }
    }

    pub(crate) fn has_member(&self, name: &str) -> bool {
        self.replicas.iter().any(|replica| replica.has_member(name))
    }

    /// A lone replica numbers its supersteps in its own way, so its epoch must end as the number of replicas changes.
    fn may_claim(&self, epoch: &Epoch) -> bool {
        epoch.number == self.epoch_number() + 1
            && !epoch.members.is_empty()
            && epoch.replica < epoch.replicas
            && epoch.replicas <= REPLICAS_MAX
            && (epoch.replica == 0 || self.replicas.is_empty() || epoch.replicas == self.replicas.len())
    }

    fn begin(&mut self, epoch: Arc<Epoch>) {
        // What was said of a worker before it was taken in no longer holds.
        self.worker_statuses.retain(|name, _| epoch.members.iter().all(|member| member.name != *name));
        // A replica that has no checkpoint, or has halted on what another got past, borrows the newest that there are.
        let (own, lender) = (self.replica(epoch.replica), self.replicas.iter().max_by_key(|it| it.saved_cutoff()));
        let may_borrow = own.checkpoints.is_empty() || own.halted.is_some();
        let lender = lender.filter(|lender| may_borrow && lender.saved_cutoff() > own.saved_cutoff());
        let borrowed = lender.map(|lender| lender.checkpoints.clone());

        let dropped = self.replicas.split_off(epoch.replicas.min(self.replicas.len()));
        self.replicas.resize_with(epoch.replicas, ReplicaState::default);
        self.numbering = self.numbering.for_replicas(epoch.replicas, self.declared.superstep);
        let replica = &mut self.replicas[epoch.replica];
        if let Some(borrowed) = borrowed {
            replica.checkpoints = borrowed;
        }
        dropped.into_iter().for_each(|other| replica.take_checkpoints_of(other));
        replica.begin(epoch, self.declared);
    }

    fn declare(&mut self, epoch: u64, declaration: Declaration) {
        for (number, replica) in self.replicas.iter_mut().enumerate() {
            if self.numbering.allows(declaration.superstep, declaration.cutoff, number) {
                replica.declare(epoch, declaration);
            }
            if replica.declared.superstep > self.declared.superstep {
                self.declared = replica.declared;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::Superstep;

    use super::*;

    fn claim(number: u64, nonce: u64) -> ControlRecord {
        ControlRecord::Claim(Arc::new(Epoch { number, nonce, ..Epoch::on_machines(["m"]) }))
    }

    fn declare(epoch: u64, superstep: Superstep, cutoff: Position) -> ControlRecord {
        ControlRecord::Declare { epoch, declaration: Declaration { superstep, cutoff, log_checksum: 0 } }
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
    fn a_deposed_leader_declares_nothing_and_a_late_duplicate_undoes_nothing() {
        let state =
            fold([claim(1, 0), declare(1, 1, 5), declare(1, 2, 6), declare(1, 1, 5), claim(2, 0), declare(1, 3, 9)]);
        assert_eq!((state.declared.superstep, state.declared.cutoff), (2, 6));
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
        let checkpoint = |base| ControlRecord::Checkpoint { epoch: 1, base, head: base, cutoff: base };
        let state =
            fold([claim_for(0, 2, 1), checkpoint(1), claim_for(1, 2, 2)].into_iter().chain((2..6).map(checkpoint)));
        assert_eq!(Vec::from_iter(state.checkpoints().map(|kept| kept.base)), [5, 4, 3, 1]);
    }

    #[test]
    fn a_dropped_replicas_checkpoints_are_kept_until_the_survivor_has_new_ones() {
        let saved = |epoch, base| ControlRecord::Checkpoint { epoch, base, head: base, cutoff: 5 };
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

    #[test]
    fn only_the_position_that_halted_the_cluster_is_skipped_and_no_update_is_lost_unasked() {
        let halt = |may_lose_updates| {
            let omission = Omission { reason: String::new(), may_lose_updates, is_accepted: false };
            ControlRecord::Halt {
                epoch: 1,
                halt: Halt { reason: String::new(), unreadable: Some((7, omission)), is_shared: false },
            }
        };
        let skip = |position, accepts_loss| ControlRecord::Skip { position, accepts_loss };
        let checkpoint = |cutoff| ControlRecord::Checkpoint { epoch: 1, base: 1, head: 1, cutoff };
        for (records, is_skipped) in [
            (vec![halt(false), skip(7, false)], true),
            (vec![checkpoint(6), halt(true), skip(7, true), claim(2, 0)], true),
            (vec![halt(true), skip(7, false)], false),
            (vec![halt(false), skip(8, true)], false),
            (vec![skip(7, true), halt(false)], false),
            (vec![halt(true), claim(2, 0), skip(7, true)], false),
            (vec![checkpoint(7), halt(true), skip(7, true)], false),
        ] {
            let state = fold([claim(1, 0)].into_iter().chain(records.clone()));
            assert_eq!(state.skipped.len(), usize::from(is_skipped), "{records:?}");
        }
    }
}
