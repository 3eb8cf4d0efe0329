//! What the engine needs from the world around it: logs, a store, a network and a clock.
//!
//! The engine is written against these interfaces alone. A real node supplies the voters, S3, TCP and tokio; the simulator
//! supplies versions that live in memory and fail on a seeded schedule.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod disk;
mod lanes;
mod log;
mod log_name;
mod memory;
mod network;
mod quota;
mod runtime;
mod semaphore;
mod store;
mod tasks;
mod watched;

use std::sync::Arc;

pub use disk::{Disk, DiskError};
pub use lanes::{LANES_MAX, LaneRunner, Lanes, Mail, PhaseKind, Post};
pub use log::{Entry, Log, LogCopies, LogError, LogReader, LogVoter, RECORD_BYTES_MAX};
pub use log_name::{LogName, PerLog};
pub use memory::MemoryCluster;
pub use network::{Address, Network, Service, Unreachable};
pub use quota::{Amounts, Quota, Spending};
pub use runtime::Runtime;
pub use store::{Store, StoreError};

pub use semaphore::{Semaphore, SemaphorePermit};
pub use tasks::{RETRY_PAUSE, Task, race};
pub use watched::Watched;

/// One node's whole world.
#[derive(Clone)]
pub struct Host {
    /// Time and tasks.
    pub runtime: Arc<dyn Runtime>,
    /// The other nodes.
    pub network: Arc<dyn Network>,
    /// The log of updates. Most workers never touch it, so it should connect on first use.
    pub updates: Arc<dyn Log>,
    /// The log of epochs, supersteps and checkpoints. The same goes for it.
    pub control: Arc<dyn Log>,
    /// Checkpoints and bulk imports, shared by the cluster.
    pub store: Arc<dyn Store>,
    /// This node's own disk. It may come back old, empty or damaged.
    pub cache: Arc<dyn Store>,
}
