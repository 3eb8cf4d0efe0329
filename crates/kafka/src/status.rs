//! All that passes between a local cluster's supervisor and its owner.

use std::path::PathBuf;

use crate::{Error, Role};

/// A running process of a local cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Such as `broker-2`. A replacement takes over the name, the port and the disk.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// Kafka's id for it.
    pub id: i32,
    /// Its process.
    pub pid: u32,
    /// Its own disk.
    pub dir: PathBuf,
}

/// What the supervisor and its owner tell each other.
#[derive(Default)]
pub(crate) struct Status {
    pub members: Vec<Member>,
    pub health: Health,
    pub failure: Option<Error>,
    pub stopping: bool,
}

/// See [`crate::LocalKafka::is_writable`] and [`crate::LocalKafka::is_whole`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Health {
    pub is_writable: bool,
    pub is_whole: bool,
}
