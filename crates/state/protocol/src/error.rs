//! Why a worker gives up an epoch.

use tidewater_graph::CannotUndo;
use tidewater_host::{LogError, StoreError};
use tidewater_model::format::FormatError;
use tidewater_model::{Omission, Position, Rank};
use tidewater_programs::{ParameterError, plain};

use crate::control::{Halt, SwitchOff};
use crate::epoch::Epoch;
use crate::log_mismatch::LogMismatch;
use crate::results::ProgramSet;

/// How the reason for an epoch shows that the one before it ran out of memory.
pub const OUT_OF_MEMORY: &str = "it is out of memory";

/// How the reason for an epoch shows that it takes the place of a repair.
pub const CANNOT_REPAIR: &str = "the epoch cannot be repaired";

/// Whatever goes wrong, the worker stops and reports it, and the coordinator starts a new epoch.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum EpochError {
    #[error("a message from the worker of rank {0} was lost")]
    Lost(Rank),
    #[error("the worker of rank {0} does not answer")]
    Silent(Rank),
    #[error("this worker cannot reach its peers")]
    CutOff,
    #[error("the control log has ended this epoch")]
    Superseded,
    #[error("this worker's logs are not the cluster's, since they lack this epoch's claim; correct its `log`")]
    ForeignLogs,
    #[error("the store has lost the import at position {0}, and this worker cannot read its copy: {1}")]
    CopyOutOfReach(Position, LogError),
    #[error("the workers disagree: {0}")]
    Inconsistent(&'static str),
    #[error("{CANNOT_REPAIR}: {0}")]
    CannotRepair(&'static str),
    #[error("its graph has changed in memory; this machine may be faulty")]
    CorruptGraph,
    #[error(
        "no checkpoint can be read, and the log no longer holds position {0}. The store has lost objects, or has gone \
         back to an older copy: put the newest one back and restart a worker, or restore a backup"
    )]
    Trimmed(Position),
    #[error("loading the newest checkpoint is now the better way to recover, since {0}")]
    FallbackEnded(&'static str),
    #[error(
        "{OUT_OF_MEMORY}: it needs {needed_mebibytes} MiB, and its memory_limit is {limit_mebibytes} MiB. \
         Add workers to its replica, or raise the limit"
    )]
    OutOfMemory { needed_mebibytes: u64, limit_mebibytes: u64 },
    #[error("{CANNOT_REPAIR}: {0}")]
    CannotUndo(#[from] CannotUndo),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error(transparent)]
    Program(#[from] CatalogError),
    #[error("the update log is not what it was: {0}")]
    LogChanged(String, LogMismatch),
    #[error("position {0} of the update log cannot be read: {reason}; see `tidewater skip --help`", reason = .1.reason)]
    Unreadable(Position, Omission),
    #[error(transparent)]
    Failed(#[from] SwitchOff),
}

impl EpochError {
    /// The message for operators, who know the workers of an epoch by name. A rank differs from one epoch to the next.
    pub fn describe(&self, epoch: &Epoch) -> String {
        match *self {
            Self::Lost(peer) => format!("a message from {} was lost", epoch.member(peer).name),
            Self::Silent(peer) => format!("{} does not answer", epoch.member(peer).name),
            _ => self.to_string(),
        }
    }

    /// Whether another epoch would only meet the same trouble, or worse, carry on past it.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::LogChanged(..) | Self::Unreadable(..) | Self::Trimmed(_) | Self::Program(_))
    }

    /// Whether the update log ends before what has been served.
    pub fn is_shortfall(&self) -> bool {
        matches!(self, Self::LogChanged(how, _) if how.contains(LogError::SHORTFALL))
    }

    /// The program to switch off, if one is at fault.
    pub fn failure(&self) -> Option<SwitchOff> {
        match self {
            Self::Failed(failure) | Self::Program(CatalogError::Failed(failure)) => Some(failure.clone()),
            _ => None,
        }
    }

    /// What to halt the cluster with, if this is fatal.
    pub fn halt(&self) -> Option<Halt> {
        let unreadable = match self {
            Self::Unreadable(position, omission) => Some((*position, omission.clone())),
            _ => None,
        };
        self.is_fatal().then(|| Halt {
            reason: self.to_string(),
            unreadable,
            is_shared: matches!(self, Self::LogChanged(..)),
        })
    }
}

impl From<LogError> for EpochError {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Trimmed(position) => Self::Trimmed(position),
            LogError::Untrustworthy(reason) => Self::LogChanged(reason, LogMismatch::Refuses),
            LogError::Unavailable(_) => Self::Control(error.into()),
        }
    }
}

/// Why the control log cannot be followed.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ControlError {
    #[error("control log: {0}")]
    Log(#[from] LogError),
    #[error("control log: {0}")]
    Format(#[from] FormatError),
    #[error("another order has come in between, so this one was not carried out")]
    Overtaken,
    #[error("the logs that this node was started on have been exchanged for others, and it has not relied on them")]
    Exchanged,
}

/// Why a list of programs cannot be run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CatalogError {
    #[error("there is no program \"{name}\"; this binary has {known}")]
    Unknown { name: String, known: String },
    #[error("cannot run \"{program}\": {reason}")]
    Parameters { program: String, reason: ParameterError },
    #[error("cannot run \"{program}\": it may have from 1 to {rounds_max} rounds")]
    Rounds { program: String, rounds_max: usize },
    #[error("name at most {} programs", ProgramSet::CAPACITY)]
    TooMany,
    #[error("the program \"{0}\" is named twice")]
    Repeated(String),
    #[error("\"{0}\" and \"{1}\" count common neighbours differently; give them the same `Program::triangle_limit`")]
    TriangleLimits(String, String),
    #[error("name at least one program")]
    Empty,
    #[error("a model is given, and {0} of the programs take one; exactly one must")]
    ModelTakers(usize),
    #[error("cannot run \"{program}\": {rule}")]
    Schema { program: String, rule: String },
    #[error(transparent)]
    Failed(#[from] SwitchOff),
    #[error("the program \"{program}\" has no results: {reason}")]
    NoResults { program: String, reason: plain::RunError },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operators_are_told_a_peers_name_and_not_its_rank() {
        let mut epoch = Epoch::on_machines(["a", "b"]);
        epoch.members[1].name = "worker-3".into();
        assert_eq!(EpochError::Silent(1).describe(&epoch), "worker-3 does not answer");
        assert_eq!(EpochError::Lost(1).describe(&epoch), "a message from worker-3 was lost");
    }
}
