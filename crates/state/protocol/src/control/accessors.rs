//! Read access to the control state. Its fields are private, so that only a logged record can change them.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_host::Address;
use tidewater_model::{ClusterId, Omission, Position, Superstep};

use super::backups::{FinishedBackup, Hold, Restoration};
use super::chunks::Chunks;
use super::claims::Configuration;
use super::completions::Completion;
use super::consistency_checks::ConsistencyChecks;
use super::cutoffs::Cutoffs;
use super::history::PastEpoch;
use super::lost_writes::LostWrites;
use super::numbering::Numbering;
use super::replica::{Declaration, ReplicaState};
use super::retention::Retention;
use super::shadows::Served;
use super::state::{ControlState, Orders};
use super::time_note::TimeNote;
use super::worker_status::WorkerStatuses;
use crate::record_id::RecordId;
use crate::site::Site;

impl ControlState {
    /// A number that rises with every change of the orders, or of the programs that are served or on trial.
    pub fn orders_revision(&self) -> u64 {
        self.orders().revision + self.served().revision
    }

    /// The last record of the update log that a gateway has noted as acknowledged.
    pub fn acknowledged_record(&self) -> Option<RecordId> {
        self.acknowledged
    }

    /// The last record that was taken into account.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The cluster's identity, which never changes once the first claim or a restore has given it one.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    /// The name that its first node had, where logs can be shared by mistake.
    pub fn name(&self) -> Option<&str> {
        self.name.as_deref()
    }

    /// What tells its nodes from those of another cluster with that name.
    pub fn site(&self) -> Option<&Site> {
        self.site.as_ref()
    }

    /// The backup that it was started from, if any.
    pub fn restoration(&self) -> Option<&Restoration> {
        self.restoration.as_ref()
    }

    /// What is being kept for backups and verifications, by their ids.
    pub fn holds(&self) -> &BTreeMap<u64, Hold> {
        &self.holds
    }

    /// How far the collection of imports' chunks has come.
    pub fn chunks(&self) -> Chunks {
        self.chunks
    }

    /// The backup that goes furthest.
    pub fn last_backup(&self) -> Option<FinishedBackup> {
        self.last_backup
    }

    /// The position of the newest snapshot's state.
    pub fn snapshot_position(&self) -> Position {
        self.snapshot_position
    }

    /// Each set of workers that runs supersteps, and how far it has come. Empty until the first claim.
    pub fn replicas(&self) -> &[ReplicaState] {
        &self.replicas
    }

    /// The highest superstep that any replica has ever declared. It may never complete.
    pub fn declared(&self) -> Declaration {
        self.declared
    }

    /// The highest superstep that any serving replica has completed.
    pub fn completed(&self) -> Option<&Completion> {
        self.completed.as_ref()
    }

    /// The coordinators that have ever watched the anchors, latest last.
    pub fn enrolled_coordinators(&self) -> &[Address] {
        &self.enrolled_coordinators
    }

    /// The acknowledged writes that the update log has been found to lack.
    pub fn lost_writes(&self) -> &LostWrites {
        &self.lost_writes
    }

    /// Where the log last says that a rebuild has replaced it. Only the store can say that an operator has undone that.
    pub fn replaced_at(&self) -> Option<Position> {
        self.replaced_at
    }

    /// How supersteps get their numbers.
    pub fn numbering(&self) -> Numbering {
        self.numbering
    }

    /// Where several replicas may end their supersteps.
    pub fn cutoffs(&self) -> &Cutoffs {
        &self.cutoffs
    }

    /// Rises with each claim, and each other change in which replicas there are and which of them may be read.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The configuration that an operator last asked for.
    pub fn configured(&self) -> Option<&Configuration> {
        self.configured.as_ref()
    }

    /// The programs that readers are answered from, and any that are on trial.
    pub fn served(&self) -> &Served {
        &self.served
    }

    /// The last few cutoffs at which the replicas were compared.
    pub fn consistency_checks(&self) -> &ConsistencyChecks {
        &self.consistency_checks
    }

    /// Every epoch whose results have differed from another replica's. No reader is answered from these.
    pub fn refused_epochs(&self) -> &BTreeSet<u64> {
        &self.refused_epochs
    }

    /// No superstep of those epochs is above this one. A client that was shown one may have been told what is not so.
    pub fn refused_through(&self) -> Superstep {
        self.refused_through
    }

    /// The positions of the update log that operators have skipped.
    pub fn skipped(&self) -> &BTreeMap<Position, Omission> {
        &self.skipped
    }

    /// Counts the changes of the active coordinator.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// The active coordinator.
    pub fn coordinator(&self) -> Option<&Address> {
        self.coordinator.as_ref()
    }

    /// The operators' orders.
    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    /// How far the update log may be trimmed.
    pub fn retention(&self) -> &Retention {
        &self.retention
    }

    /// The newest note of the time that a gateway has logged.
    pub fn time_note(&self) -> Option<&TimeNote> {
        self.time_note.as_ref()
    }

    /// The workers that are not at work, or not well.
    pub fn worker_statuses(&self) -> &WorkerStatuses {
        &self.worker_statuses
    }

    /// The latest epochs, oldest first.
    pub fn history(&self) -> &[PastEpoch] {
        &self.history
    }
}
