//! The audit log's file. One thread writes it, so a file that stalls holds up that thread and no other.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::limits::AUDIT_WRITE_LIMIT;

/// Lines, and whom to tell how their writing went.
type Job = (Vec<u8>, Box<dyn FnOnce(io::Result<()>) + Send>);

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
        open_private(path)?;
        let ((jobs, queue), condition) = (mpsc::channel(), Arc::default());
        let (path, shared) = (path.into(), Arc::clone(&condition));
        std::thread::Builder::new().name("audit".into()).spawn(move || keep_writing(path, queue, &shared))?;
        Ok(Self { jobs, condition })
    }

    /// Whether the last attempt to write failed, or is overdue.
    pub fn is_failing(&self) -> bool {
        let condition = self.condition.lock();
        condition.has_failed || condition.is_stalled()
    }

    /// Waits for as long as it takes, so after an error the lines are not in the file.
    pub async fn append(&self, lines: Vec<u8>) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        self.hand_over(lines, |written| drop(done.send(written)));
        outcome.await.map_err(io::Error::other)?
    }

    /// Gives up on a file that stalls, which may take the lines later all the same. Nothing more queues behind them.
    pub async fn append_in_time(&self, lines: Vec<u8>) -> io::Result<()> {
        if self.condition.lock().is_stalled() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        tokio::time::timeout(AUDIT_WRITE_LIMIT, self.append(lines)).await.map_err(|_| io::ErrorKind::TimedOut)?
    }

    /// The same, blocking this thread.
    pub fn append_blocking(&self, lines: Vec<u8>) -> io::Result<()> {
        if self.condition.lock().is_stalled() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let (done, outcome) = mpsc::channel();
        self.hand_over(lines, move |written| drop(done.send(written)));
        outcome.recv_timeout(AUDIT_WRITE_LIMIT).map_err(|_| io::ErrorKind::TimedOut)?
    }

    fn hand_over(&self, lines: Vec<u8>, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        self.jobs.send((lines, Box::new(done))).expect("the thread lasts as long as the file");
    }
}

fn keep_writing(path: PathBuf, queue: mpsc::Receiver<Job>, condition: &Mutex<Condition>) {
    for (lines, done) in queue {
        condition.lock().writing_since = Some(Instant::now());
        // Opened again each time, so that the file can be rotated by renaming it.
        let written = append_whole(&path, &lines);
        *condition.lock() = Condition { writing_since: None, has_failed: written.is_err() };
        done(written);
    }
}

/// A full disk may take half a line, which would spoil the next one too, so that is taken back.
fn append_whole(path: &Path, lines: &[u8]) -> io::Result<()> {
    let mut file = open_private(path)?;
    file.lock()?;
    let length = file.metadata()?.len();
    file.write_all(lines).inspect_err(|_| drop(file.set_len(length)))
}

/// Opens a file for appending, creating it for its owner's eyes only.
pub fn open_private(path: &Path) -> io::Result<File> {
    if let Some(folder) = path.parent() {
        std::fs::create_dir_all(folder)?;
    }
    OpenOptions::new().append(true).create(true).mode(0o600).open(path)
}
