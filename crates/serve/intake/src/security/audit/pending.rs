//! The marks whose outcome is not yet in the audit file, noted beside that file for a gateway that is killed.
//!
//! A note is synced before its marks' lines are written, and removed once their outcome is synced. So after any crash,
//! the notes say which outcomes may be owed, and the audit file says which of those are.
//!
//! A pipe cannot be read back, so there an outcome whose note is still present is written again.
//!
//! Gateways may share an audit file. So each locks a numbered folder of its own, and inherits whatever is in it.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::file::{SyncFile, sync_if_possible, sync_name};
use super::marks::PendingMarks;
use crate::limits::{AUDIT_NOTES_AT_ONCE, AUDIT_WRITE_LIMIT};
use crate::security::private_file::open_private;

/// The notes for a pipe that has no folder of its own, such as `/dev/stdout`, are named for this, in the working directory.
const NAMELESS_PIPE: &str = "tidewater-audit.pipe";

/// A folder with a file for each request.
pub(super) struct PendingNotes {
    audit_file: PathBuf,
    folder: PathBuf,
    sync: SyncFile,
    writers: Arc<Semaphore>,
    _lock: File,
}

#[derive(Serialize, Deserialize)]
struct FileEnd {
    inode: u64,
    length: u64,
}

/// A note whose marks have no lines yet. It is removed when this is dropped, unless it is kept.
pub(super) struct NewNote(Option<PathBuf>);

impl NewNote {
    pub fn keep(mut self) {
        self.0 = None;
    }
}

impl Drop for NewNote {
    fn drop(&mut self) {
        if let Some((path, runtime)) = self.0.take().zip(Handle::try_current().ok()) {
            runtime.spawn_blocking(|| fs::remove_file(path));
        }
    }
}

impl PendingNotes {
    /// `None` if the audit log is a device, such as a terminal, which keeps nothing.
    pub fn open(audit_file: &Path, sync: SyncFile) -> io::Result<Option<Self>> {
        let kind = audit_file.metadata()?.file_type();
        let audit_file = match audit_file.canonicalize() {
            _ if !kind.is_file() && !kind.is_fifo() => return Ok(None),
            Err(_) if kind.is_fifo() => std::path::absolute(NAMELESS_PIPE)?,
            path => path?,
        };
        let (mut root, mut number) = (audit_file.clone().into_os_string(), 0);
        root.push(".pending");
        loop {
            let folder = Path::new(&root).join(number.to_string());
            DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
            let lock = open_private(&folder.with_extension("lock"))?;
            match lock.try_lock() {
                Ok(()) => {
                    folder.ancestors().take(2).for_each(sync_name);
                    let writers = Arc::new(Semaphore::new(AUDIT_NOTES_AT_ONCE));
                    return Ok(Some(Self { audit_file, folder, sync, writers, _lock: lock }));
                }
                Err(TryLockError::WouldBlock) => number += 1,
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
    }

    /// The outcomes that an earlier gateway has left unwritten. Half a note is of marks that were never logged.
    pub fn inherit(&self) -> io::Result<Vec<PendingMarks>> {
        let (mut owed, mut ends, mut oldest) = (BTreeMap::new(), Vec::new(), SystemTime::now());
        for entry in fs::read_dir(&self.folder)? {
            let path = entry?.path();
            let note = fs::read(&path)?;
            let mut lines = note.split(|&byte| byte == b'\n');
            if let Some(Ok(marks)) = lines.next().map(serde_json::from_slice::<PendingMarks>) {
                owed.insert(marks.sent.request().to_owned(), marks);
                ends.extend(lines.next().and_then(|line| serde_json::from_slice::<FileEnd>(line).ok()));
                oldest = oldest.min(path.metadata()?.modified()?);
            }
        }
        for path in self.audit_files_since(oldest) {
            if let Err(error) = settle(&path, &ends, &mut owed) {
                tracing::warn!(%error, "cannot read the audit file, so a mark's outcome may be written twice");
            }
        }
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if !owed.contains_key(&*entry.file_name().to_string_lossy()) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(owed.into_values().collect())
    }

    /// The audit file, and those that were rotated after this time. To read a pipe would take lines from its reader.
    fn audit_files_since(&self, time: SystemTime) -> impl Iterator<Item = PathBuf> {
        let is_rotated = move |path: &PathBuf| {
            *path != self.audit_file
                && path.as_os_str().as_bytes().starts_with(self.audit_file.as_os_str().as_bytes())
                && path.metadata().is_ok_and(|it| it.is_file() && it.modified().is_ok_and(|modified| modified >= time))
        };
        let neighbours = fs::read_dir(self.audit_file.with_file_name("")).into_iter().flatten().flatten();
        neighbours
            .map(|entry| entry.path())
            .filter(is_rotated)
            .chain(Some(self.audit_file.clone()).filter(|path| path.is_file()))
    }

    /// A note's second line says where the audit file ended, so that a successor need not read all of it.
    pub async fn add(&self, marks: &PendingMarks) -> io::Result<NewNote> {
        let (path, mut text) = (self.folder.join(marks.sent.request()), serde_json::to_vec(marks)?);
        let (audit_file, sync) = (self.audit_file.clone(), self.sync);
        let mut write = move || {
            if let Ok(about) = audit_file.metadata() {
                text.push(b'\n');
                serde_json::to_writer(&mut text, &FileEnd { inode: about.ino(), length: about.len() })?;
            }
            let note = NewNote(Some(path.clone()));
            let mut file = open_private(&path)?;
            file.write_all(&text)?;
            sync_if_possible(&file, sync)?;
            sync_name(&path);
            Ok(note)
        };
        let writing = async {
            let turn = Arc::clone(&self.writers).acquire_owned().await.expect("it is never closed");
            spawn_blocking(move || (write(), turn).0).await
        };
        timeout(AUDIT_WRITE_LIMIT, writing).await??
    }

    pub async fn remove(&self, settled: &[PendingMarks]) {
        let paths = Vec::from_iter(settled.iter().map(|marks| self.folder.join(marks.sent.request())));
        // If a note stays, a successor finds its outcome in the audit file.
        drop(spawn_blocking(move || paths.iter().for_each(|path| drop(fs::remove_file(path)))).await);
    }
}

/// Takes from what is owed the lines that an audit file has, and syncs those.
fn settle(path: &Path, ends: &[FileEnd], owed: &mut BTreeMap<String, PendingMarks>) -> io::Result<()> {
    #[derive(Deserialize)]
    struct Line<'a> {
        action: &'a str,
        request: &'a str,
    }

    if owed.is_empty() {
        return Ok(());
    }
    let mut file = File::open(path)?;
    let about = file.metadata()?;
    let start = ends.iter().filter(|end| end.inode == about.ino()).map(|end| end.length).min();
    file.seek(SeekFrom::Start(start.filter(|&start| start <= about.len()).unwrap_or(0)))?;
    for text in BufReader::new(&file).split(b'\n') {
        match serde_json::from_slice(&text?) {
            Ok(Line { action: "applied" | "unknown" | "withdrawn", request }) => drop(owed.remove(request)),
            Ok(Line { action: "skipped", request }) if let Some(marks) = owed.get_mut(request) => {
                marks.skips_written += 1;
            }
            _ => {}
        }
    }
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use futures::FutureExt;
    use tidewater_model::{Batch, Change, Source};

    use super::*;
    use crate::security::audit::SentMarks;

    static DISK: RwLock<()> = RwLock::new(());

    #[test]
    fn notes_that_were_given_up_on_a_disk_that_hangs_leave_threads_for_other_work() {
        let (folder, mut builder) = (tempfile::tempdir().unwrap(), tokio::runtime::Builder::new_current_thread());
        let runtime = builder.enable_all().max_blocking_threads(AUDIT_NOTES_AT_ONCE + 1).build().unwrap();
        let audit_file = folder.path().join("audit");
        fs::write(&audit_file, "").unwrap();
        let notes = PendingNotes::open(&audit_file, |_| DISK.read().map(drop).or(Ok(()))).unwrap().unwrap();
        let flag = Batch::numbered(Source::new("desk").unwrap(), 0, [Change::Flag(1)]);
        let _hung = DISK.write().unwrap();
        let other_work = runtime.block_on(async {
            for _ in 0..2 * AUDIT_NOTES_AT_ONCE {
                let sent = SentMarks::of(&flag, None).unwrap().unwrap();
                assert!(notes.add(&PendingMarks::new(None, [0; 4].into(), sent, b"", 0)).now_or_never().is_none());
                tokio::task::yield_now().await;
            }
            timeout(6 * AUDIT_WRITE_LIMIT, spawn_blocking(|| ())).await
        });
        other_work.unwrap().unwrap();
    }
}
