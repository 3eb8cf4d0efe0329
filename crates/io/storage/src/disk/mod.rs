//! The files of one voter of the replicated log, in a folder.
//!
//! No file is kept open. A folder that is deleted under a running voter then fails its next write, where an open file
//! would go on taking records that nobody could read again.

mod notes;

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Disk, DiskError};
use tokio::runtime::Handle;

use self::notes::Notes;
use crate::OpenError;
use crate::reserve::size_and_free;

/// A voter's disk in a folder, which only one process can have open.
///
/// ```
/// use tidewater_host::Disk;
/// use tidewater_storage::FolderDisk;
///
/// # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// let (folder, runtime) = (tempfile::tempdir()?, tokio::runtime::Handle::current());
/// let disk = FolderDisk::open(folder.path(), &runtime)?.unwrap();
/// disk.write("file", 2, "synced".into()).await?;
/// assert_eq!(disk.read("file", 0, 100).await?, "\0\0synced");
/// assert!(FolderDisk::open(folder.path(), &runtime)?.is_none());
/// # Ok(()) }
/// ```
pub struct FolderDisk {
    /// Each call's thread shares it, so that nobody opens the folder while a write that was given up is still under way.
    folder: Arc<LockedFolder>,
    notes: Notes,
    runtime: Handle,
}

struct LockedFolder {
    path: PathBuf,
    lock: File,
}

impl Drop for LockedFolder {
    /// Closing the file would not do: a child that is being started shares the lock until it runs its program.
    fn drop(&mut self) {
        drop(self.lock.unlock());
    }
}

impl FolderDisk {
    /// Opens the disk in `folder`, which is made if need be. `None` while another process has it.
    pub fn open(folder: &Path, runtime: &Handle) -> Result<Option<Self>, OpenError> {
        let open = || {
            create_durably(&std::path::absolute(folder)?)?;
            let (path, lock) = (folder.canonicalize()?, File::open(folder)?);
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => return Ok(None),
                outcome => outcome?,
            }
            let (notes, folder) = (Notes::of(&path), Arc::new(LockedFolder { path, lock }));
            io::Result::Ok(Some(Self { folder, notes, runtime: runtime.clone() }))
        };
        open().map_err(|error| OpenError::new(format!("the folder {}", folder.display()), error))
    }

    /// The size of the file system, or `None` if it does not know.
    pub fn size_bytes(&self) -> Option<u64> {
        Some(size_and_free(&self.folder.path).0).filter(|&size| size > 0)
    }

    /// Does some work on the path of the file `name`.
    async fn on_thread<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, DiskError> {
        let (folder, path) = (Arc::clone(&self.folder), self.folder.path.join(name));
        let working = self.runtime.spawn_blocking(move || {
            let _locked = folder;
            work(&path).map_err(|error| DiskError(format!("{}: {error}", path.display())))
        });
        match working.await {
            // Work is cancelled only when the node is shutting down, which is no fault of the disk's.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            outcome => outcome.map_err(|error| DiskError(error.to_string()))?,
        }
    }
}

#[async_trait]
impl Disk for FolderDisk {
    /// A voter begins with this, also after an error. So it is here that a folder is made anew if it has gone, and that
    /// the names are synced of files whose maker was killed, or failed, before it could.
    async fn list(&self) -> Result<Vec<(String, u64)>, DiskError> {
        self.on_thread("", |folder| {
            create_durably(folder)?;
            File::open(folder)?.sync_all()?;
            let mut files = Vec::new();
            for entry in fs::read_dir(folder)? {
                let entry = entry?;
                // The other log may be removing its own.
                if let Some(file) = unless_missing(entry.metadata())?.filter(fs::Metadata::is_file) {
                    files.extend(entry.file_name().into_string().map(|name| (name, file.len())));
                }
            }
            Ok(files)
        })
        .await
    }

    async fn read(&self, name: &str, offset: u64, length: u64) -> Result<Bytes, DiskError> {
        self.on_thread(name, move |path| {
            let Some(file) = unless_missing(File::open(path))? else { return Ok(Bytes::new()) };
            let mut bytes = vec![0; length.min(file.metadata()?.len().saturating_sub(offset)) as usize];
            file.read_exact_at(&mut bytes, offset).map(|()| bytes.into())
        })
        .await
    }

    async fn write(&self, name: &str, offset: u64, bytes: Bytes) -> Result<(), DiskError> {
        let write = move |file: &File| file.write_all_at(&bytes, offset).and_then(|()| file.sync_data());
        self.on_thread(name, |path| change(path, write)).await
    }

    async fn truncate(&self, name: &str, length: u64) -> Result<(), DiskError> {
        self.on_thread(name, move |path| change(path, |file| file.set_len(length).and_then(|()| file.sync_all()))).await
    }

    async fn remove(&self, name: &str) -> Result<(), DiskError> {
        self.on_thread(name, |path| unless_missing(fs::remove_file(path)).and_then(|_| sync_name(path))).await
    }

    async fn free_bytes(&self) -> Result<u64, DiskError> {
        // If the disk cannot be asked, the write itself will tell.
        self.on_thread("", |folder| match size_and_free(folder) {
            (0, _) => Ok(u64::MAX),
            (_, free) => Ok(free),
        })
        .await
    }

    fn note(&self, name: &str) -> Option<Bytes> {
        self.notes.get(name)
    }

    fn set_note(&self, name: &str, note: &[u8]) {
        self.notes.set(name, note);
    }
}

/// Changes a file, which is made if it is missing.
fn change(path: &Path, change: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    match unless_missing(File::options().write(true).open(path))? {
        Some(file) => change(&file),
        None => {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            sync_name(path)?;
            change(&file)
        }
    }
}

/// Makes a folder and those above it, such that a power cut leaves them all.
fn create_durably(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    // Whoever made the folders above it may not have synced their names. One that cannot be synced is none of ours.
    let is_not_ours = |error: &io::Error| {
        matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem)
    };
    folder.ancestors().map(sync_name).filter(|outcome| !outcome.as_ref().is_err_and(is_not_ours)).collect()
}

fn sync_name(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(folder: &Path) -> FolderDisk {
        FolderDisk::open(folder, &Handle::current()).unwrap().unwrap()
    }

    #[tokio::test]
    async fn files_are_written_cut_listed_and_removed() {
        let folder = tempfile::tempdir().unwrap();
        let disk = open(&folder.path().join("not/yet/there"));
        assert_eq!(disk.read("a", 0, 9).await.unwrap(), "");
        disk.write("a", 0, "abcdef".into()).await.unwrap();
        disk.write("a", 2, "X".into()).await.unwrap();
        disk.truncate("a", 5).await.unwrap();
        disk.truncate("b", 3).await.unwrap();
        assert_eq!(disk.read("a", 1, u64::MAX).await.unwrap(), "bXde");
        assert_eq!(disk.read("a", 9, 1).await.unwrap(), "");
        for _ in 0..2 {
            disk.remove("a").await.unwrap();
        }
        assert_eq!(disk.list().await.unwrap(), [("b".into(), 3)]);
    }

    #[tokio::test]
    async fn a_folder_that_is_deleted_takes_no_write_until_it_has_been_found_empty() {
        let folder = tempfile::tempdir().unwrap();
        let disk = open(&folder.path().join("log"));
        disk.write("a", 0, "first".into()).await.unwrap();
        fs::remove_dir_all(folder.path().join("log")).unwrap();
        disk.write("a", 5, "second".into()).await.unwrap_err();
        assert_eq!(disk.list().await.unwrap(), []);
        disk.write("a", 0, "anew".into()).await.unwrap();
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn the_last_note_outlives_its_writer_and_stays_behind_when_the_folder_moves() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "second"].map(|name| folder.path().join(name));
        let disk = open(&first);
        assert_eq!(disk.note("updates"), None);
        disk.set_note("updates", b"a long one");
        disk.set_note("updates", b"short");
        disk.set_note("control", b"other");
        drop(disk);
        assert_eq!(open(&first).note("updates").unwrap(), "short");
        fs::rename(&first, &second).unwrap();
        assert_eq!(open(&second).note("updates"), None);
        // That has also cleared away the notes of the folder that is no more.
        assert_eq!(open(&first).note("updates"), None);
    }
}
