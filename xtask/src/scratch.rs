//! A folder for the clusters of tests that run side by side.
//!
//! Those are hundreds of nodes, each of which expects a disk of its own. On one disk their syncs queue up, until each
//! takes seconds and no cluster starts. The tests kill processes and not the machine, so memory keeps all that a disk would.

use std::io;

use anyhow::Result;
use tempfile::TempDir;
use xshell::{Shell, cmd};

const KEPT: &str = "target/failed-tests";
const MEMORY_FOLDER: &str = "/dev/shm";
const BYTES_NEEDED: u64 = 16 << 30;

/// A new folder, in memory if that has room. A machine with less also has fewer cores, and so runs fewer tests at once.
pub fn folder() -> io::Result<TempDir> {
    let has_room = rustix::fs::statvfs(MEMORY_FOLDER).is_ok_and(|it| it.f_bavail * it.f_frsize >= BYTES_NEEDED);
    if has_room { TempDir::new_in(MEMORY_FOLDER) } else { TempDir::new() }
}

/// Moves what failing tests have left in the folder to where it takes no memory, in the place of the last failure's.
pub fn keep(shell: &Shell, folder: TempDir) -> Result<()> {
    let folder = folder.keep();
    shell.remove_path(KEPT)?;
    cmd!(shell, "mv {folder} {KEPT}").run()?;
    Ok(())
}
