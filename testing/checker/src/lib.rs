//! Judges a cluster from outside, as its clients see it.
//!
//! A [`Recorder`] puts any running cluster under load over plain HTTP, and turns all that it sends and gets into a
//! history of [`Event`](history::Event)s. A [`Judge`] holds that history against each promise, with one small checker
//! each. It recomputes the graph and the scores from what the clients sent, and never from the cluster's own log.
//!
//! ```no_run
//! use tidewater_checker::{Plan, Recorder};
//!
//! let recorder = Recorder::start(Plan::new(["http://127.0.0.1:7400", "http://127.0.0.1:7401"]))?;
//! // Do the cluster some harm here.
//! let verdict = recorder.finish()?;
//! assert!(verdict.is_clean(), "{verdict}");
//! # Ok::<(), tidewater_checker::Error>(())
//! ```

pub mod history;
mod judge;
mod record;
mod scoring;
mod verdict;

pub use judge::Judge;
pub use record::{Plan, Progress, Recorder};
pub use scoring::Scoring;
pub use verdict::{Check, Service, Verdict};

/// Why there is no verdict.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster never told what it starts from.
    #[error("no gateway gave the graph to start from: {0}")]
    NoStart(String),
    /// The load needs a few seconds of window, to tell from the graph which batches were applied.
    #[error("a window of {0} s is too short to check; use 8 s or more")]
    ShortWindow(u32),
    /// An export tells when an edge's latest call will leave the window, but not when its others will.
    #[error(
        "this cluster has a window and already has edges of several calls, whose ends cannot be known; check a new cluster"
    )]
    Occupied,
    /// A file of history is unreadable or unwritable.
    #[error("cannot use the history: {0}")]
    History(#[from] std::io::Error),
}
