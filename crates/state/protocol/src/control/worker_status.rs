//! What the active coordinator says of the workers that are not at work, or not well.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::sickness::Sickness;

/// By name, every worker that a coordinator knows, but for those that are well and at work.
pub type WorkerStatuses = BTreeMap<String, WorkerStatus>;

/// Why a worker is not at work, or what is wrong with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerStatus {
    /// An operator has taken it out, and it may be switched off.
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
    /// Its binary is not that of the workers which it would join.
    OtherBuild,
    /// Only release 0.1.0 logged this, of a worker whose disk was from another history of the cluster.
    ForeignDisk,
    /// Another worker has its name, so it is listed by its address too.
    DuplicateName,
    /// An operator has taken it out, but it still holds a part of the graph, or of a pinned superstep.
    Retiring,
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
            Self::OtherBuild => "other_build",
            Self::ForeignDisk => "foreign_disk",
            Self::DuplicateName => "duplicate_name",
            Self::Retiring => "retiring",
        }
    }
}
