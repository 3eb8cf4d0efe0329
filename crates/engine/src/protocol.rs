//! What nodes can ask of each other. Every type here is part of the formats in `calls.rs`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::{Position, Superstep, VertexId};

use crate::control::EpochAssignment;
use crate::publish::{PinId, PinnedQuery, Proof, Threshold};
use crate::shared_store::Search;
use crate::sickness::CheckResults;
use crate::{Halt, Intent, Member, SourceBudgets, SourcePage};

/// A step of an epoch's exchanges. Every worker takes the same steps, so this one number says which superstep and which
/// round a frame belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Hop {
    pub epoch: u64,
    pub number: u64,
}

/// What can be asked of a coordinator. Each variant names its response.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToCoordinator {
    /// A `HeartbeatReply`, as soon as there is a newer epoch than the worker knows, or else after a short wait.
    Heartbeat(Heartbeat),
    /// How many workers it hears from, as a `usize`.
    WorkersHeard,
    /// What its clock says, as a `Duration` since 1970.
    UnixTime,
    /// The `Voters` as of its view of the control log, or `None` if it has none yet.
    Voters,
    /// The `Finding` in its store, or `None`.
    Search(Search),
    /// `()`. The worker of this name sends no heartbeats, because its store is not the cluster's.
    ForeignStore(String),
}

/// A worker's word that it is alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub member: Member,
    pub is_spare: bool,
    /// The replica that it works for, or that it last worked for if it is a spare.
    pub replica: usize,
    /// The newest epoch that it knows.
    pub epoch: u64,
    /// Why it has given up that epoch, if it has.
    pub trouble: Option<Trouble>,
    /// How long its supersteps are taking just now.
    pub pace: Duration,
    pub checks: CheckResults,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HeartbeatReply {
    /// A replica, and a state in which that has a newer epoch than the worker knows.
    pub assignment: Option<(usize, EpochAssignment)>,
    /// Whether members should try their processors. All do or none, or their results could not be compared.
    pub is_trial_wanted: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Trouble {
    pub reason: String,
    /// The name of a worker that it could not reach, or its own if it could reach none.
    pub suspect: Option<String>,
    /// Set if another epoch would only meet the same.
    pub halt: Option<Box<Halt>>,
}

/// What can be asked of a worker. Each variant names its response.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToWorker {
    /// The last `Hop` that it has sent. It also repeats that to `asker`, behind any frames still on their way there.
    Progress { asker: Address, rank: usize },
    /// `()`, once it has sent `asker` that frame again.
    Resend { asker: Address, asker_rank: usize, hop: Hop },
    /// `News` of a superstep after this one, or `None` after a while.
    Watch { after: Superstep, proof: Option<Proof> },
    /// A `Stamped<Option<VertexResult>>`, or `None` if it has nothing from that epoch which is recent enough.
    Vertex { proof: Proof, id: VertexId },
    /// Likewise a `Stamped<Vec<Row>>`.
    Ranking { proof: Proof, program: usize, limit: usize },
    /// The `Crossings` up to the proof's superstep, or likewise `None`.
    Crossings { proof: Proof, threshold: Threshold, after: Superstep },
    /// For the leader: run a superstep that every worker pins. Its `PinId` and `Summary`, or `None`.
    Pin { epoch: u64, is_full_run: bool },
    /// What the query says, or `None` if the pin is gone.
    Pinned { pin: PinId, query: PinnedQuery },
    /// Whether both logs answer it just now, as a `bool`.
    ReachesLogs,
    /// For the leader: a position that is at least this one, and the `Verdict` as of it; or `None` after a while.
    Judge { position: Position, intent: Intent, budgets: SourceBudgets },
    /// Likewise a `Vec<SourceReport>`.
    Sources { position: Position, page: SourcePage },
    /// Whether it takes part in the newest epoch that it knows, or else why not, as a `Result<(), String>`.
    IsAtWork,
    /// What its clock says, as a `Duration` since 1970.
    UnixTime,
    /// The `Finding` in its store, or `None`.
    Search(Search),
    /// Whether that run of a worker answers it at that address, as a `bool`.
    CallBack { asker: Address, incarnation: u64 },
    /// Its own incarnation, as a `u64`.
    Incarnation,
    /// For the leader: `()`. It is to pass this number of another replica's, even if no update comes.
    Pass { superstep: Superstep },
}
