//! A coordinator's folder, and what the witness of an earlier release has left in it.
//!
//! That kept a folder log of its own, in which each record began with a *note* of how far the cluster's logs had come.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewater_host::{LogError, PerLog};

use super::segment::{Segment, numbers};
use crate::OpenError;
use crate::reserve::size_and_free;

const LOCK_FILE: &str = "lock";
const RECORDS_FOLDER: &str = "records";
const BATCH_VERSION: u8 = 1;

/// A coordinator's `dir`, which only one process can have open, of whichever release.
pub struct CoordinatorFolder {
    dir: PathBuf,
    lock: File,
}

impl Drop for CoordinatorFolder {
    /// Closing the file would not do: a child that is being started shares the lock until it runs its program.
    fn drop(&mut self) {
        drop(self.lock.unlock());
    }
}

impl CoordinatorFolder {
    /// Opens `dir`, which is made if need be. `None` while another process has it.
    pub fn open(dir: &Path) -> Result<Option<Self>, OpenError> {
        let open = || -> io::Result<_> {
            fs::create_dir_all(dir)?;
            let lock = File::options().append(true).create(true).open(dir.join(LOCK_FILE))?;
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => Ok(None),
                outcome => Ok(outcome.map(|()| Some(Self { dir: dir.into(), lock }))?),
            }
        };
        open().map_err(|error| OpenError::new(format!("the folder {}", dir.display()), error))
    }

    /// The size of its disk, and how much of that is free.
    pub fn size_and_free(&self) -> (u64, u64) {
        size_and_free(&self.dir)
    }

    /// The last note of the witness that had this folder. It is empty if there was none, and fails if that is damaged.
    pub fn witness_note(&self) -> Result<Bytes, LogError> {
        let folder = self.dir.join(RECORDS_FOLDER);
        for number in numbers(&folder)?.into_iter().rev() {
            if let Some(last) = Segment::open(&folder, number)?.newest_records()?.pop() {
                return note_of(&last.payload);
            }
        }
        Ok(Bytes::new())
    }
}

fn note_of(batch: &[u8]) -> Result<Bytes, LogError> {
    // Before the note are each log's last position and running checksum.
    match postcard::take_from_bytes::<(u8, PerLog<(u64, u64)>, Bytes)>(batch) {
        Ok(((BATCH_VERSION, _, note), _)) => Ok(note),
        _ => Err(LogError::Untrustworthy("the last batch of an earlier release's witness cannot be read".into())),
    }
}
