//! The state of a log that the coordinators replicate.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The copies of the log, as of a second ago.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogStatus {
    /// On how many disks a write is before it is acknowledged.
    pub copies: usize,
    /// How many voters take new records just now. Writes need as many as `copies`.
    pub voters_at_work: usize,
    /// What needs attention, if some do not.
    pub warning: Option<String>,
    /// One for each coordinator, in the order of the settings.
    pub voters: Vec<VoterStatus>,
}

/// One coordinator's copy of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VoterStatus {
    /// Where the other nodes reach it.
    pub address: String,
    /// Its zone, if it has one and answers.
    pub zone: Option<String>,
    /// The worse of its states in the two logs.
    pub state: VoterState,
    /// The logs that it leads: `updates`, `control`, both or neither.
    pub leads: Vec<String>,
    /// How many records it lacks, of both logs together.
    pub behind: u64,
    /// What is wrong with its disk.
    pub problem: Option<String>,
}

/// Whether a voter counts. A greater state is worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VoterState {
    /// It takes new records.
    AtWork,
    /// It has just started, has fallen behind, or is cut off from the leader.
    CatchingUp,
    /// Its disk is full, or fails.
    Failing,
    /// It does not answer this gateway.
    Silent,
}

impl VoterState {
    /// As people say it.
    pub fn words(self) -> &'static str {
        match self {
            Self::AtWork => "at work",
            Self::CatchingUp => "catching up",
            Self::Failing => "failing",
            Self::Silent => "silent",
        }
    }
}
