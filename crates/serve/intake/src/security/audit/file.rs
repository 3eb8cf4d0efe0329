//! The audit log's file. One thread writes it, so a file that stalls holds up that thread and no other.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::limits::AUDIT_WRITE_LIMIT;
use crate::security::private_file::open_private;

/// How far lines must have got before their sender is told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    Written,
    /// They outlast a power cut, as the action that waits for them may.
    Synced,
}

struct Job {
    lines: Vec<u8>,
    durability: Durability,
    done: Box<dyn FnOnce(io::Result<()>) + Send>,
}

/// The file has the lines, but a power cut may yet take them.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unsynced(String);

fn is_unsynced(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Unsynced>())
}

/// Lines that are written when this is dropped. It goes to a sender, which may stop waiting at any moment until it has it.
struct Withdrawal {
    lines: Vec<u8>,
    jobs: mpsc::Sender<Job>,
}

impl Drop for Withdrawal {
    fn drop(&mut self) {
        let lines = std::mem::take(&mut self.lines);
        if !lines.is_empty() {
            drop(self.jobs.send(Job { lines, durability: Durability::Written, done: Box::new(drop) }));
        }
    }
}

pub(super) type SyncFile = fn(&File) -> io::Result<()>;

/// Lines that are handed over are written in order, even if their sender has stopped waiting.
pub struct AuditFile {
    jobs: mpsc::Sender<Job>,
    condition: Arc<Mutex<Condition>>,
}

#[derive(Default)]
struct Condition {
    writing_since: Option<Instant>,
    has_failed: bool,
}

impl Condition {
    fn is_stalled(&self) -> bool {
        self.writing_since.is_some_and(|since| since.elapsed() >= AUDIT_WRITE_LIMIT)
    }
}

impl AuditFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_with(path, File::sync_data)
    }

    pub(super) fn open_with(path: &Path, sync: SyncFile) -> io::Result<Self> {
        open_private(path)?;
        let ((jobs, queue), condition) = (mpsc::channel(), Arc::default());
        let (path, shared) = (path.into(), Arc::clone(&condition));
        std::thread::Builder::new().name("audit".into()).spawn(move || keep_writing(path, queue, &shared, sync))?;
        Ok(Self { jobs, condition })
    }

    /// Whether the last attempt to write failed, or is overdue.
    pub fn is_failing(&self) -> bool {
        let condition = self.condition.lock();
        condition.has_failed || condition.is_stalled()
    }

    /// Waits for as long as it takes, so after an error the lines are not in the file.
    pub async fn append(&self, lines: Vec<u8>) -> io::Result<()> {
        self.append_as(lines, Vec::new(), Durability::Written).await
    }

    /// The same with a sync. Returns how far the lines have got, since to append them again would repeat them.
    pub async fn append_and_sync(&self, lines: Vec<u8>) -> io::Result<Durability> {
        match self.append_as(lines, Vec::new(), Durability::Synced).await {
            Err(error) if is_unsynced(&error) => Ok(Durability::Written),
            outcome => outcome.map(|()| Durability::Synced),
        }
    }

    async fn append_as(&self, lines: Vec<u8>, withdrawal: Vec<u8>, durability: Durability) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        let jobs = self.jobs.clone();
        self.submit(lines, durability, move |written| {
            let is_in_file = written.as_ref().err().is_none_or(is_unsynced);
            drop(done.send((written, Withdrawal { lines: if is_in_file { withdrawal } else { Vec::new() }, jobs })));
        });
        let (written, mut withdrawal) = outcome.await.map_err(io::Error::other)?;
        written.map(|()| withdrawal.lines.clear())
    }

    /// Gives up on a file that stalls, which may take the lines later all the same. The `withdrawal` then follows them.
    /// Nothing more queues behind them.
    pub async fn append_in_time(&self, lines: Vec<u8>, withdrawal: Vec<u8>, durability: Durability) -> io::Result<()> {
        if self.condition.lock().is_stalled() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        tokio::time::timeout(AUDIT_WRITE_LIMIT, self.append_as(lines, withdrawal, durability))
            .await
            .map_err(|_| io::ErrorKind::TimedOut)?
    }

    /// The same without a sync, blocking this thread.
    pub fn append_blocking(&self, lines: Vec<u8>) -> io::Result<()> {
        if self.condition.lock().is_stalled() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let (done, outcome) = mpsc::channel();
        self.submit(lines, Durability::Written, move |written| drop(done.send(written)));
        outcome.recv_timeout(AUDIT_WRITE_LIMIT).map_err(|_| io::ErrorKind::TimedOut)?
    }

    fn submit(&self, lines: Vec<u8>, durability: Durability, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        self.jobs.send(Job { lines, durability, done: Box::new(done) }).expect("the thread lasts as long as the file");
    }
}

/// All the jobs that are waiting share one write and one sync.
fn keep_writing(path: PathBuf, queue: mpsc::Receiver<Job>, condition: &Mutex<Condition>, sync: SyncFile) {
    while let Ok(first) = queue.recv() {
        let jobs = Vec::from_iter(std::iter::once(first).chain(queue.try_iter()));
        condition.lock().writing_since = Some(Instant::now());
        // Opened again each time, so that the file can be rotated by renaming it.
        let written = append_whole(&path, &jobs);
        let synced = match &written {
            Ok(file) if jobs.iter().any(|job| job.durability == Durability::Synced) => sync_if_possible(file, sync),
            _ => Ok(()),
        };
        *condition.lock() = Condition { writing_since: None, has_failed: written.is_err() || synced.is_err() };
        for Job { durability, done, .. } in jobs {
            done(match (&written, &synced, durability) {
                (Err(error), ..) => Err(io::Error::new(error.kind(), error.to_string())),
                (_, Err(error), Durability::Synced) => Err(io::Error::new(error.kind(), Unsynced(error.to_string()))),
                _ => Ok(()),
            });
        }
    }
}

/// A full disk may take half a line, which would spoil the next one too, so that is taken back.
fn append_whole(path: &Path, jobs: &[Job]) -> io::Result<File> {
    let mut file = open_private(path)?;
    file.lock()?;
    let about = file.metadata()?;
    if about.is_file() && about.len() == 0 {
        sync_name(path);
    }
    if about.is_file() && ends_within_a_line(path, about.len()) {
        file.write_all(b"\n")?;
    }
    jobs.iter().try_for_each(|job| file.write_all(&job.lines)).inspect_err(|_| drop(file.set_len(about.len())))?;
    // Another gateway may share the file, and need not wait for this one's sync.
    drop(file.unlock());
    Ok(file)
}

/// A new file lasts only if its name does. Not every folder can be opened, or synced.
pub(super) fn sync_name(path: &Path) {
    drop(File::open(path.with_file_name(".")).and_then(|folder| folder.sync_all()));
}

/// A gateway that is killed while it writes leaves half a line. Nothing is known of a file that may only be written.
fn ends_within_a_line(path: &Path, length: u64) -> bool {
    let mut last = [0];
    length > 0 && File::open(path).and_then(|file| file.read_exact_at(&mut last, length - 1)).is_ok() && last != *b"\n"
}

/// A pipe or a terminal has nothing to sync, and says so.
pub(super) fn sync_if_possible(file: &File, sync: SyncFile) -> io::Result<()> {
    sync(file).or_else(|error| if error.kind() == io::ErrorKind::InvalidInput { Ok(()) } else { Err(error) })
}
