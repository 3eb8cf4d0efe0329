//! Starts one [`Node`] of an Apache Kafka cluster, to try a feed on, or to convert the logs that an earlier release kept
//! there. It only launches: Kafka's own rules decide what becomes of a failed node or disk.

mod jars;
mod listeners;
mod node;

use std::io;
use std::path::Path;

pub use jars::Jars;
pub use node::{Node, Process, Role, Voter};

/// Why Kafka could not be run.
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
    /// A node's folder cannot be used.
    #[error("{0}")]
    Folder(String),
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
