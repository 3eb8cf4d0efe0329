//! A local cluster's folder.
//!
//! | | |
//! |---|---|
//! | `data/` | What cannot be replaced: the local log, the store, the gateways' audit logs, a backup's settings, and how the cluster is secured |
//! | `kafka/` | With `--log kafka`, each controller's and broker's disk, and the record of who they are |
//! | `nodes/NAME/` | One node's own disk |
//! | `logs/NAME.log` | What that node printed lately. What came before is in `NAME.log.1` |
//! | `tidewater.toml` | The settings that the nodes run with, rewritten at each start |
//! | `cluster.json` | The gateways and the processes: only a report |

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::time::{Instant, sleep};

use super::POLL_INTERVAL;

/// The processes of a cluster that was killed a moment ago may need this long to go.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);

pub struct Folder(PathBuf);

impl Folder {
    /// Creates the folder if need be, and locks it for as long as the returned file, or any copy of it, is open.
    pub async fn claim(path: &Path) -> Result<(Self, File)> {
        let cannot = || format!("cannot use the folder {}", path.display());
        fs::create_dir_all(path.join("data")).with_context(cannot)?;
        let folder = Self(path.canonicalize().with_context(cannot)?);
        let lock =
            File::options().read(true).append(true).create(true).open(folder.join("lock")).with_context(cannot)?;
        let deadline = Instant::now() + LOCK_PATIENCE;
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok((folder, lock)),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                Err(TryLockError::WouldBlock) => {
                    bail!("another cluster is running in {}; stop it, or choose another --dir", path.display())
                }
                Err(TryLockError::Error(error)) => return Err(error).with_context(cannot),
            }
        }
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.join(name)
    }

    /// Replaces a file, so that a reader sees all of the old one or all of the new.
    pub fn replace(&self, name: &str, content: &str) -> Result<()> {
        let (path, draft) = (self.join(name), self.join(format!("{name}.new")));
        let written = fs::write(&draft, content).and_then(|()| fs::rename(&draft, &path));
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// The same, and a power cut afterwards does not undo it.
    pub fn replace_durably(&self, name: &str, content: &str) -> Result<()> {
        let (path, draft) = (self.join(name), self.join(format!("{name}.new")));
        let write = || {
            fs::write(&draft, content)?;
            File::open(&draft)?.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(path.parent().unwrap_or(&self.0))?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        match fs::remove_file(self.join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error).context(format!("cannot remove {name}")),
            _ => Ok(()),
        }
    }

    /// Binds the folder to one kind of log. On another, the cluster would start empty as if nothing were wrong.
    pub fn insist_on_log(&self, kind: &str) -> Result<()> {
        const NOTE: &str = "data/log-kind";
        let known = fs::read_to_string(self.join(NOTE)).unwrap_or_default();
        let (known, path) = (known.trim(), self.0.display());
        ensure!(
            known.is_empty() || known == kind,
            "the cluster in {path} keeps its updates with --log {known}; give that again, or choose another --dir"
        );
        self.replace(NOTE, kind)
    }
}
