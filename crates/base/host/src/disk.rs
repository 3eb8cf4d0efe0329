//! The files of one voter of the replicated log.

use async_trait::async_trait;
use bytes::Bytes;

/// Why a disk did not do what it was asked. Any part of a change that fails may have been made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DiskError(pub String);

/// One flat folder, which no other process uses meanwhile. It may come back old, empty or damaged.
///
/// A change is durable when its call returns, and so is the name of a file that it has made. A power cut during the call
/// may leave any part of it. No call blocks its thread. Calls for different files do not wait for each other.
#[async_trait]
pub trait Disk: Send + Sync {
    /// The name and length of every file, in any order.
    async fn list(&self) -> Result<Vec<(String, u64)>, DiskError>;

    /// `length` bytes from `offset`, or fewer if the file ends first. A file that is missing has none.
    async fn read(&self, name: &str, offset: u64, length: u64) -> Result<Bytes, DiskError>;

    /// Writes at `offset` and syncs. The file is made if it is missing, and any gap before `offset` reads as zeros.
    async fn write(&self, name: &str, offset: u64, bytes: Bytes) -> Result<(), DiskError>;

    /// Sets a file's length and syncs all of it. The file is made if it is missing.
    async fn truncate(&self, name: &str, length: u64) -> Result<(), DiskError>;

    /// Removes a file, if it is there.
    async fn remove(&self, name: &str) -> Result<(), DiskError>;

    /// How many more bytes the disk would take. It is asked ten times a second.
    async fn free_bytes(&self) -> Result<u64, DiskError>;

    /// What [`Disk::set_note`] was last given under this name, unless the machine has restarted since.
    fn note(&self, name: &str) -> Option<Bytes>;

    /// Keeps a few bytes in the machine's memory, where they outlive this process. They must not be in the folder, or a
    /// copy of it would have them too. It is called after every sync, and never waits for a disk.
    ///
    /// A disk may keep no notes at all. But once this returns, [`Disk::note`] must never give an earlier one.
    fn set_note(&self, name: &str, note: &[u8]);
}
