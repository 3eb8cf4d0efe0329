//! Runs Apache Kafka: a whole cluster on one machine ([`LocalKafka`]), or one [`Node`] of a cluster on many.
//!
//! Kafka trusts a node to have what it had. A broker that returns with an old, empty or damaged disk can be elected,
//! and then the others erase their logs to match. So every node is run by a [`Keeper`], which lets it neither lead nor
//! vote until it has caught up or has been compared with the others.
//!
//! This crate knows nothing of what is in the topics. Reading and writing them is `tidewater-storage`'s job.

mod admin;
mod bootstrap_proxy;
mod connections;
mod disk;
mod election;
mod ending;
mod fencing;
mod gate;
mod handover;
mod history;
mod inventory;
mod jars;
mod keeper;
mod keys;
mod listeners;
mod local;
mod membership;
mod metadata;
mod node;
mod relay;
mod repair;
mod roll_call;
mod segments;
mod status;
mod supervisor;
mod wire;
mod zones;

use std::io;
use std::path::Path;

pub use admin::describe_topics;
pub use fencing::Watcher;
pub use jars::{Jars, cache_folder};
pub use keeper::{Keeper, Mandate};
pub use keys::Keys;
pub use local::{LocalKafka, LocalOptions};
pub use node::{Node, Process, Role, Voter};
pub use status::Member;
pub use zones::{ZONES, local_zone, zone_setting};

/// How many brokers hold each partition, unless they are in [zones].
const REPLICAS: usize = 4;
/// How many of them have synced a record before anyone is told of it.
const REPLICAS_SYNCED_MIN: usize = 3;

/// Why Kafka could not be run or mended.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Java is missing or too old.
    #[error("Kafka needs Java 17 or later, and {0}; on Debian: apt-get install default-jre-headless")]
    Java(String),
    /// The jars are not in the cache, and there is nothing to fetch them with.
    #[error("fetching Kafka needs Maven, and mvn cannot be run ({0}); on Debian: apt-get install maven")]
    Maven(io::Error),
    /// Maven or one of Kafka's tools ran and failed.
    #[error("{action} failed: {output}")]
    #[allow(missing_docs)]
    Tool { action: &'static str, output: String },
    /// A file, a port or a process.
    #[error("{what}: {cause}")]
    #[allow(missing_docs)]
    Io { what: String, cause: io::Error },
    /// Kafka did not do what it was asked. It may next time.
    #[error("Kafka is not ready: {0}")]
    NotReady(String),
    /// Every start would end as this one did, until a person mends something.
    #[error("{0}")]
    Hopeless(String),
    /// Going on could lose acknowledged records.
    #[error("{0}; see docs/kafka.md")]
    Unsafe(String),
}

impl Error {
    fn is_for_lack_of_room(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if disk::is_for_lack_of_room(cause))
    }
}

/// Names the file that an I/O error is about.
fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| Error::Io { what: path.display().to_string(), cause }
}

/// Runs a tool to its end, and makes one line of its complaint.
fn run(action: &'static str, command: &mut std::process::Command) -> Result<(), Error> {
    let output = command.output().map_err(at(command.get_program().as_ref()))?;
    if output.status.success() {
        return Ok(());
    }
    let text = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    let line = text.lines().find(|line| line.contains("ERROR") || line.contains("Exception")).or(text.lines().next());
    Err(Error::Tool { action, output: line.map_or_else(|| output.status.to_string(), String::from) })
}

/// Makes a folder and all that is in it durable.
fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        std::fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    std::fs::File::open(path)?.sync_all()
}
