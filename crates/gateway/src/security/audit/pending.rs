//! The marks whose outcome is not yet in the audit file, noted beside that file for a gateway that is killed.
//!
//! Gateways may share an audit file. So each locks a numbered folder of its own, and inherits whatever is in it.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::marks::PendingMarks;
use crate::limits::AUDIT_WRITE_LIMIT;
use crate::security::private_file::open_private;

/// A folder with a file for each request.
pub(super) struct PendingNotes {
    folder: PathBuf,
    _lock: File,
}

impl PendingNotes {
    /// `None` if the audit log is no file, but a pipe or a terminal.
    pub fn open(audit_file: &Path) -> io::Result<Option<Self>> {
        if !audit_file.is_file() {
            return Ok(None);
        }
        let (mut root, mut number) = (audit_file.canonicalize()?.into_os_string(), 0);
        root.push(".pending");
        loop {
            let folder = Path::new(&root).join(number.to_string());
            DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
            let lock = open_private(&folder.with_extension("lock"))?;
            match lock.try_lock() {
                Ok(()) => return Ok(Some(Self { folder, _lock: lock })),
                Err(TryLockError::WouldBlock) => number += 1,
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
    }

    /// What an earlier gateway has left. Half a note is of marks that were never logged.
    pub fn inherit(&self) -> io::Result<Vec<PendingMarks>> {
        let mut inherited = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let path = entry?.path();
            match serde_json::from_slice(&fs::read(&path)?) {
                Ok(marks) => inherited.push(marks),
                Err(_) => fs::remove_file(path)?,
            }
        }
        Ok(inherited)
    }

    pub async fn add(&self, marks: &PendingMarks) -> io::Result<()> {
        let (path, note) = (self.folder.join(marks.sent.request()), serde_json::to_vec(marks)?);
        timeout(AUDIT_WRITE_LIMIT, spawn_blocking(move || open_private(&path)?.write_all(&note))).await??
    }

    pub async fn remove(&self, settled: &[PendingMarks]) {
        let paths = Vec::from_iter(settled.iter().map(|marks| self.folder.join(marks.sent.request())));
        // A note that stays only has a successor write the same outcome again.
        drop(spawn_blocking(move || paths.iter().for_each(|path| drop(fs::remove_file(path)))).await);
    }
}
