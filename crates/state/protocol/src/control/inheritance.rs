//! What rebuilt logs take over from the old control log, beyond what any backup holds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_model::format::{Format, FormatError};
use tidewater_programs::ProgramSpec;

use super::backups::Held;
use super::claims::Configuration;
use super::state::{ControlRecord, ControlState, Orders};
use crate::settings::Settings;

const INHERITANCE: Format = Format { name: "inheritance of rebuilt logs", tag: *b"TWih", version: 1 };

/// The records with which the new control log begins. They are kept as they are logged, so later releases read them too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inheritance(Vec<Vec<u8>>);

impl Inheritance {
    /// `None` until the cluster has been configured.
    ///
    /// Every field of the state is named, so that a new one does not compile until its fate has been decided.
    pub fn of(state: &ControlState) -> Option<Self> {
        let ControlState {
            configured,
            orders,
            // A rebuild is a reload, so it takes up the programs that wait for one.
            served: _,
            // Only whose are out of date is passed on.
            starts: _,
            // Every backup has these.
            declared: _,
            skipped: _,
            time_note: _,
            dates: _,
            rules: _,
            lost_writes: _,
            // These follow from the backup's records.
            chunks: _,
            skipped_strays: _,
            undos: _,
            // What this keeps becomes a backup of its own.
            time_jump_hold: _,
            later_time_jump_hold: _,
            // The nodes say these again.
            name: _,
            site: _,
            enrolled_coordinators: _,
            listed_by_workers: _,
            worker_statuses: _,
            need: _,
            // These belong to the old identity, and end with its logs and epochs.
            position: _,
            cluster: _,
            restoration: _,
            holds: _,
            last_backup: _,
            snapshot_position: _,
            replicas: _,
            completed: _,
            acknowledged: _,
            list_change: _,
            numbering: _,
            cutoffs: _,
            renumbering: _,
            epochs_claimed: _,
            claims: _,
            revision: _,
            past_programs: _,
            consistency_checks: _,
            refused_epochs: _,
            refused_through: _,
            term: _,
            coordinator: _,
            leased: _,
            retention: _,
            history: _,
            past_amendments: _,
            repairs: _,
            renumbered_epoch: _,
            kept: _,
            agreed: _,
            replaced_at: _,
        } = state;
        Some(Self::new(configured.clone()?, state.settled_programs().clone(), orders.clone(), state.stale_starts()))
    }

    /// As much as an earlier release kept of a cluster whose rebuild it had prepared.
    pub fn of_held(held: Held) -> Self {
        Self::new(held.configuration, held.settings.programs, Orders::default(), ControlRecord::LastStarts(Vec::new()))
    }

    /// What a backup says was served. It is as if no coordinator had named programs or a model, so any that one does count.
    pub fn of_served(settings: Settings) -> Self {
        let served = settings.programs.clone();
        let configuration = Box::new(Configuration { settings, replicas: 1, programs_as_written: String::new() });
        Self(vec![ControlRecord::Inherit { configuration, served }.encode().into()])
    }

    fn new(configuration: Configuration, served: Vec<ProgramSpec>, orders: Orders, starts: ControlRecord) -> Self {
        let records = [
            ControlRecord::Inherit { configuration: Box::new(configuration), served },
            ControlRecord::Orders(Orders { revision: 1, ..orders }),
            starts,
        ];
        Self(records.iter().map(|record| record.encode().into()).collect())
    }

    /// Logging them again, or after a coordinator has run, changes nothing.
    pub fn records(&self) -> Result<Vec<ControlRecord>, FormatError> {
        self.0.iter().map(|record| ControlRecord::decode(record)).collect()
    }

    /// As a rebuild's backup holds it.
    pub fn encode(&self) -> Bytes {
        INHERITANCE.encode(self)
    }

    /// The inverse of [`Inheritance::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        INHERITANCE.decode(bytes)
    }
}
