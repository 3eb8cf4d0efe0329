//! All that a log writes in one turn of its disk.

use bytes::Bytes;
use tidewater_host::{Disk, DiskError, LogName};

use super::summary::{NOTE, log_name};
use crate::rules::Note;

pub enum Change {
    Write { name: String, offset: u64, bytes: Bytes },
    Truncate { name: String, length: u64 },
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
                Change::Write { name, offset, bytes } => disk.write(&name, offset, bytes).await?,
                Change::Truncate { name, length } => disk.truncate(&name, length).await?,
                Change::Remove(name) => disk.remove(&name).await?,
                Change::Note(note) => disk.set_note(log_name(self.log), &NOTE.encode(&note)),
            }
        }
        Ok(())
    }
}
