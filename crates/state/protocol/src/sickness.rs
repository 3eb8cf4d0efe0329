//! What every worker measures of itself, and what a coordinator may conclude from it.
//!
//! Every worker makes the same small checks, whether it is at work, a spare, or left out. None of them grows with its
//! share of the graph, so a worker that is merely busy passes them. `worker/checks.rs` makes the measurements, and
//! `coordinator/diagnosis.rs` compares them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A check that takes less than this is passed, however much quicker other workers are.
pub const SLOW_CHECK: Duration = Duration::from_millis(80);
/// What a check counts as having taken if it failed outright.
pub const FAILED: Duration = Duration::MAX;
/// Likewise if the store answered, but refused a write. It compares as a failure, but a checkpoint can still be loaded.
pub const WRITE_REFUSED: Duration = Duration::from_secs(u64::MAX / 2);
/// Likewise if the store answers only through a peer, and checkpoints are being saved that way.
pub const THROUGH_PEER: Duration = Duration::from_secs(u64::MAX / 2 + 1);

/// The newest result of each check, as the time that it took. `None` until the check has first been made.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CheckResults {
    /// How long the worker was ready to run and was not let.
    pub processor: Option<Duration>,
    /// How long it took to call a peer and be called back, for the quickest of several peers. The end of a slow link
    /// that is to give way reports that link instead.
    pub network: Option<Duration>,
    /// Zero, [`WRITE_REFUSED`], [`THROUGH_PEER`] or [`FAILED`], since supersteps do not wait for a slow store.
    pub store: Option<Duration>,
    /// Zero or [`FAILED`]. Only a leader needs the logs, so other workers pass without asking them.
    pub logs: Option<Duration>,
    /// The memory or the slots that all the workers of its last completed superstep used, in percent of what one worker
    /// has. It outlasts the epoch, so that any survivor can say how many workers the graph needs.
    pub graph_percent: u64,
}

/// What is wrong with a worker that is alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sickness {
    /// It is starved of processor time, or stopped for much of the time.
    SlowProcessor,
    /// The network between it and its peers is slow.
    SlowNetwork,
    /// It cannot call its peers, or they cannot call it at the address that it advertises.
    Unreachable,
    /// It cannot reach the store, or cannot write to it.
    NoStore,
    /// It could not reach the logs, or append to them, when it was the leader, and still cannot.
    NoLogs,
}

impl CheckResults {
    /// Whether every check has a result.
    pub fn is_complete(&self) -> bool {
        self.results().all(|result| result.is_some())
    }

    /// The same as if whatever succeeded had taken no time.
    pub fn without_slowness(self) -> Self {
        let outcome = |time| if time == FAILED { FAILED } else { Duration::ZERO };
        Self { processor: self.processor.map(outcome), network: self.network.map(outcome), ..self }
    }

    /// Whether the store failed its check, or refused a write.
    pub fn has_store_failed(&self) -> bool {
        self.store.is_some_and(|result| result >= WRITE_REFUSED)
    }

    /// The result of each check. The processor comes first, since a worker that is not let run fails the others too.
    pub fn results(&self) -> impl Iterator<Item = Option<Duration>> + use<> {
        [self.processor, self.network, self.store, self.logs].into_iter()
    }

    /// What each of the [results](Self::results) would mean, if it were much worse than other workers'.
    pub fn meanings(&self) -> [Sickness; 4] {
        let network = if self.network == Some(FAILED) { Sickness::Unreachable } else { Sickness::SlowNetwork };
        [Sickness::SlowProcessor, network, Sickness::NoStore, Sickness::NoLogs]
    }
}

impl Sickness {
    /// Whether an epoch with such a worker is of no use, even once it has loaded the graph.
    pub fn stops_supersteps(self) -> bool {
        matches!(self, Self::Unreachable | Self::NoLogs)
    }

    /// Whether such a worker can still do everything, given time.
    pub fn is_slowness(self) -> bool {
        matches!(self, Self::SlowProcessor | Self::SlowNetwork)
    }

    /// Its name in the status and the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::SlowProcessor => "slow_processor",
            Self::SlowNetwork => "slow_network",
            Self::Unreachable => "unreachable",
            Self::NoStore => "no_store",
            Self::NoLogs => "no_logs",
        }
    }
}
