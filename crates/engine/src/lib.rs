//! The graph engine: three roles, written against the [host's interfaces](tidewater_host) alone.
//!
//! - A [`Worker`] owns one partition and computes. Start reading at `worker/superstep.rs`, then `worker/recovery.rs`.
//!   Worker 0 is also the *leader*: it reads the update log, and declares each superstep.
//! - A [`Coordinator`] decides which workers make up the cluster. Whenever anything goes wrong it ends the *epoch* and
//!   claims a new one, which starts from a checkpoint and the log. It is also a *witness* of both logs:
//!   nothing is acknowledged or shown until most witnesses have synced it (`quorum.rs`).
//! - A [`Reader`] answers questions from completed supersteps, and never goes back. A [`Monitor`] beside it says
//!   whether those are keeping up.
//!
//! A cluster may have several *replicas*: whole sets of workers that follow the one update log, each with its own
//! epochs and checkpoints. None waits for another, and a reader answers from whichever is ahead.
//!
//! All three roles agree through the *control log*, whose rules are in `control/state.rs`.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod anchor;
mod appends;
mod calls;
pub mod checkpoint;
pub mod chunk_copy;
pub mod compute;
pub mod containment;
mod control;
mod coordinator;
mod epoch;
mod error;
mod flaw;
mod graph_sketch;
mod health;
mod in_memory;
mod landmark;
pub mod leader;
pub mod memory;
pub mod migrate;
pub mod peers;
pub mod planning;
mod protocol;
pub mod publish;
mod quorum;
mod reader;
pub mod rehearsal;
mod restored_log;
mod semaphore;
mod settings;
pub mod shard;
mod shared_store;
mod sickness;
mod site;
mod sources;
mod tasks;
mod watched;
mod worker;

pub use anchor::{Anchors, LogRange};
pub use compute::{Catalog, CatalogError};
pub use control::{
    Arrival, Cause, Checkpoint, Chunks, Configuration, Control, ControlError, ControlRecord, ControlState, Declaration,
    Dismissal, Dispute, EpochEvent, FinishedBackup, Halt, Held, Hold, Meeting, Meetings, Orders, PastEpoch, PastError,
    PastPrograms, Promotion, REPLICAS_MAX, ReplicaState, Restoration, Retention, Served, SkipError, Skips, SwitchError,
    SwitchOff, TimeNote, Trial, TrialError, TrustError, WorkerStatus, WorkerStatuses,
};
pub use coordinator::{Coordinator, CoordinatorConfig, CoordinatorError, CoordinatorVitals, FAILURE_TIMEOUT_MIN};
pub use epoch::{Epoch, Homes, Member};
pub use error::EpochError;
pub use flaw::{Flaw, Stretch};
pub use graph_sketch::GraphSketch;
pub use health::{Dependency, Health, Monitor};
pub use in_memory::example_cluster;
pub use landmark::Landmark;
pub use peers::{Route, Traffic};
pub use publish::{
    Contact, Contacts, Crossing, Crossings, Digests, Layout, ProgramSet, Selection, Stamp, StreamTime, Summary,
    Threshold, VertexResult, Waiting, WorkerReport,
};
pub use reader::{Answer, Feed, Pages, Pin, Present, ReadError, Reader, Unvouched, Wanted, WrongClock};
pub use restored_log::Segment;
pub use settings::{ClusterSettings, Limits, Settings};
pub use shared_store::{EVERY_MACHINE, SharedStore};
pub use sickness::Sickness;
pub use site::{Site, SiteError};
pub use sources::{Intent, SkippedMarks, SourceBudgets, SourceFigures, SourcePage, SourceReport, Verdict};
pub use worker::{PolicyMaker, Worker, WorkerConfig, WorkerVitals};
