//! All that a log writes in one turn of its disk.

use bytes::Bytes;
use tidewater_host::{Disk, DiskError, LogName};

use super::summary::{NOTE, log_name};
use crate::rules::Note;

pub enum Change {
    /// Fails unless the file still begins with these bytes, as it will not if the folder has been emptied or replaced.
    Expect {
        name: String,
        bytes: Bytes,
    },
    Write {
        name: String,
        offset: u64,
        bytes: Bytes,
    },
    Truncate {
        name: String,
        length: u64,
    },
    /// Lengthens a file with zeros, if there is room.
    Reserve {
        name: String,
        offset: u64,
        length: usize,
    },
    Remove(String),
    Note(Option<Note>),
}

/// Its changes are made in order, so a power cut leaves some first part of them.
pub struct Batch {
    pub log: LogName,
    pub changes: Vec<Change>,
}

impl Batch {
    pub async fn write(self, disk: &dyn Disk) -> Result<(), DiskError> {
        for change in self.changes {
            match change {
                Change::Expect { name, bytes } => {
                    if disk.read(&name, 0, bytes.len() as u64).await? != bytes {
                        return Err(DiskError(format!("{name} is no longer what was written")));
                    }
                }
                Change::Write { name, offset, bytes } => disk.write(&name, offset, bytes).await?,
                Change::Truncate { name, length } => disk.truncate(&name, length).await?,
                Change::Reserve { name, offset, length } => {
                    drop(disk.write(&name, offset, vec![0; length].into()).await)
                }
                Change::Remove(name) => disk.remove(&name).await?,
                Change::Note(note) => disk.set_note(log_name(self.log), &NOTE.encode(&note)),
            }
        }
        Ok(())
    }
}
