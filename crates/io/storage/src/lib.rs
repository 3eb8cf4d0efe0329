//! Where Tidewater keeps what it must not lose: a seat's disk, and objects, in a folder or on S3. The logs that earlier
//! releases kept in a folder or on Kafka are opened here too, to be converted.
//!
//! Everything here takes a tokio [`Handle`] and does its waiting there or on threads of its own, so the futures may be
//! polled from any thread. Opening is cheap and touches no network: a log connects on first use.

mod compressed;
mod disk;
mod folder;
pub mod kafka;
mod reserve;
mod store;
mod tail;

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use tidewater_host::{Log, LogError};
use tokio::runtime::Handle;

pub use compressed::CompressedLog;
pub use disk::FolderDisk;
pub use folder::CoordinatorFolder;
pub use kafka::KafkaSpec;
pub use store::{StoreSpec, open_cache, open_store};
pub use tidewater_host::RECORD_BYTES_MAX;

/// A log or store that was named wrongly or cannot be set up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot use {what}: {why}")]
pub struct OpenError {
    what: String,
    why: String,
}

impl OpenError {
    fn new(what: impl ToString, why: impl ToString) -> Self {
        Self { what: what.to_string(), why: why.to_string() }
    }
}

/// Where a cluster's logs are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogSpec {
    /// In a folder that the coordinators of one machine share.
    Folder(PathBuf),
    /// In Kafka's topics. They can only be converted.
    Kafka(KafkaSpec),
    /// On the coordinators' disks, a copy on each.
    Replicated(LogLabel),
}

/// Tells a cluster's replicated logs from those that they have replaced. Its first ones have an empty label.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogLabel(String);

impl LogLabel {
    /// Where a coordinator with this `dir` keeps its copy.
    pub fn folder_in(&self, dir: &Path) -> PathBuf {
        dir.join(if self.0.is_empty() { "log".into() } else { format!("log-{}", self.0) })
    }

    /// The label as it was written.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for LogSpec {
    type Err = OpenError;

    fn from_str(text: &str) -> Result<Self, OpenError> {
        let is_plain = |label: &str| {
            (1..=64).contains(&label.len()) && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        };
        match text.split_once("://") {
            None if text == "replicated" => Ok(Self::Replicated(LogLabel::default())),
            Some(("replicated", label)) if is_plain(label) => Ok(Self::Replicated(LogLabel(label.into()))),
            Some(("replicated", _)) => {
                Err(OpenError::new(format!("the log {text:?}"), "its label must be 1 to 64 of A-Za-z0-9-"))
            }
            None if !text.is_empty() => Ok(Self::Folder(text.into())),
            Some(("kafka", _)) => text.parse().map(Self::Kafka),
            _ => Err(OpenError::new(format!("the log {text:?}"), "give replicated, a folder or kafka://HOST:PORT")),
        }
    }
}

/// Opens an earlier release's log called `name`, which is `updates` or `control`.
pub fn open_log(spec: &LogSpec, name: &str, runtime: &Handle) -> Result<Arc<dyn Log>, OpenError> {
    match spec {
        LogSpec::Folder(folder) => Ok(Arc::new(folder::FolderLog(folder.join(name)))),
        LogSpec::Kafka(kafka) => Ok(Arc::new(kafka::KafkaLog::open(kafka, name, runtime)?)),
        LogSpec::Replicated(_) => Err(OpenError::new("the replicated log", "only the coordinators can open it")),
    }
}

fn read_only<T>() -> Result<T, LogError> {
    Err(LogError::Untrustworthy("an earlier release's log can only be converted".into()))
}
