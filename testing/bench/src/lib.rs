//! Puts a cluster under open-loop load, and measures it from outside.
//!
//! Every update and every read has a time at which it is *due*, fixed before the run. Latencies count from then, so a
//! stall counts in full for everything that it held up. What never got an answer is a *miss*, and ranks above every
//! latency in a percentile.
//!
//! A [`Session`] watches a cluster second by second while it is loaded, left to settle, and then run to a [`Plan`].
//! Afterwards, [`Expected`] checks the cluster's graph and a sample of its answers against the generator.
//! A [`Verdict`] holds the reports of a run through faults against the targets of a drill.

mod agreement;
mod disturb;
mod expected;
mod fingerprint;
mod greed;
mod judge;
mod latency;
mod load;
mod periods;
mod plan;
mod processes;
mod readers;
mod recorder;
mod report;
mod sampled;
mod session;
mod state;
mod table;
mod windowed;
mod writers;

pub use agreement::check_agreement;
pub use expected::Expected;
pub use fingerprint::Fingerprint;
pub use greed::{Abuse, Greed, Statuses};
pub use judge::{Cost, FaultEffect, LoggedFault, Loss, Mismatch, Record, Redundancy, Row, UsageSample, Verdict};
pub use latency::Latency;
pub use periods::Periods;
pub use plan::{EarlierRun, Fault, Harm, Plan, Sender, Start};
pub use readers::ReadMix;
pub use recorder::{Progress, Second};
pub use report::{Check, Exported, OutOfStep, Recovery, Report, Setup, Usage};
pub use sampled::{Checked, can_sample};
pub use session::{Session, await_quiet};

/// Why a benchmark could not be carried out, or its answers were wrong.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] tidewater_client::Error),
    #[error(transparent)]
    Workload(#[from] tidewater_workload::InvalidWorkload),
    #[error("the cluster has no {0} to disturb")]
    NoSuchNode(String),
    #[error("cannot start the readers: {0}")]
    NoReaders(std::io::Error),
    #[error("cannot wipe {0}: {1}")]
    NotWiped(String, std::io::Error),
    #[error("replica {0} has not been compared with another since the stream ended, so it is not verified")]
    NotCompared(usize),
    #[error(
        "the stream changed nothing, so the cluster had seen it before; name the earlier runs, or use a new cluster"
    )]
    Replayed,
    #[error("the time to start had passed before the stream was ready; give a later one")]
    StartMissed,
    #[error("somebody wrote to the cluster while it was being checked")]
    Disturbed,
    #[error("the cluster is wrong: {0}")]
    Wrong(String),
}

/// Waits for a task. None is ever cancelled while it is waited for, so it can only have panicked.
async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
