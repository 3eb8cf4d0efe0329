//! A local cluster's folder.
//!
//! | | |
//! |---|---|
//! | `data/` | What cannot be replaced: the coordinators' copies of the log, the store, the gateways' audit logs, a backup's settings, and how the cluster is secured |
//! | `past/` | The console's cases, and the snapshots that it reads |
//! | `data/log/`, `kafka/` | The logs of an earlier release, which are not needed once they have been converted |
//! | `nodes/NAME/` | One worker's or gateway's own disk |
//! | `logs/NAME.log` | What that node printed lately. What came before is in `NAME.log.1` |
//! | `tidewater.toml` | The settings that the nodes run with, rewritten at each start |
//! | `cluster.json` | The gateways and the processes: only a report |

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::{Instant, sleep};

use super::POLL_INTERVAL;

const LOG_KIND_FILE: &str = "data/log-kind";
/// A supervisor that was killed a moment ago may need this long to go.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);

pub struct Folder {
    path: PathBuf,
    /// Only this process has it, so it tells a cluster that runs from the nodes of one that was killed.
    _own_lock: File,
}

impl Folder {
    /// Creates the folder if need be, and locks it for as long as the returned file, or any copy of it, is open.
    pub async fn claim(path: &Path) -> Result<(Self, File)> {
        let cannot = || format!("cannot use the folder {}", path.display());
        fs::create_dir_all(path.join("data")).with_context(cannot)?;
        let open = |name| File::options().append(true).create(true).read(true).open(path.join(name));
        let (own_lock, lock) = (open("up.lock").with_context(cannot)?, open("lock").with_context(cannot)?);
        if !lock_soon(&own_lock).await.with_context(cannot)? {
            bail!("another cluster is running in {}; stop it, or choose another --dir", path.display());
        }
        // They end with their supervisor, but one that is busy with the disk may take any time over it.
        while !lock_soon(&lock).await.with_context(cannot)? {
            tracing::warn!("waiting for the nodes that last ran in {} to end", path.display());
        }
        Ok((Self { path: path.canonicalize().with_context(cannot)?, _own_lock: own_lock }, lock))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.path.join(name)
    }

    /// Where cases and snapshots are, unless the settings name another place.
    pub fn past(&self) -> PathBuf {
        self.join("past")
    }

    /// Replaces a file that no later start reads, so that a reader sees all of the old one or all of the new.
    pub fn replace_report(&self, name: &str, content: &str) -> Result<()> {
        let (path, draft) = (self.join(name), self.join(format!("{name}.new")));
        let written = fs::write(&draft, content).and_then(|()| fs::rename(&draft, &path));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Replaces any other file. A power cut afterwards does not undo it.
    pub fn replace_durably(&self, name: &str, content: impl AsRef<[u8]>) -> Result<()> {
        tidewater_process::durable::write(&self.join(name), content)
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        match fs::remove_file(self.join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error).context(format!("cannot remove {name}")),
            _ => Ok(()),
        }
    }

    /// The kind of log that the folder is bound to. It is empty until there is one.
    pub fn log_kind(&self) -> String {
        match fs::read_to_string(self.join(LOG_KIND_FILE)) {
            // Earlier releases did not sync the note, so a power cut may have emptied it.
            Ok(noted) if noted.is_empty() && self.join("kafka").is_dir() => "kafka".into(),
            noted => noted.unwrap_or_default().trim().into(),
        }
    }

    /// Binds it to its voters, whatever it had. An earlier release then refuses it.
    pub fn note_replicated_log(&self) -> Result<()> {
        self.replace_durably(LOG_KIND_FILE, "replicated")
    }
}

/// Returns false if somebody else keeps the lock.
async fn lock_soon(file: &File) -> io::Result<bool> {
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(true),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            Err(TryLockError::WouldBlock) => return Ok(false),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
}
