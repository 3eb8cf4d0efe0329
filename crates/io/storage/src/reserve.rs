//! A folder's disk is seldom its own. Checkpoints can wait or be done without, so they leave the last of it to those
//! who cannot: logs, brokers, audit logs.

use std::path::{Path, PathBuf};

use tokio::task::spawn_blocking;

/// How much of a disk is to stay free: a share of it, but no more than so many bytes.
#[derive(Clone, Copy)]
pub(crate) struct Margin {
    percent: u64,
    bytes_max: u64,
}

/// A cache is only a convenience, so it gives way first.
pub(crate) const CACHE_MARGIN: Margin = Margin { percent: 10, bytes_max: 2 << 30 };
pub(crate) const STORE_MARGIN: Margin = Margin { percent: 5, bytes_max: 256 << 20 };

/// The bytes of a folder's disk, and how many of them are free. Both are 0 if the disk cannot be asked.
pub(crate) fn size_and_free(folder: &Path) -> (u64, u64) {
    rustix::fs::statvfs(folder).map_or((0, 0), |disk| (disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize))
}

#[derive(Clone)]
pub(crate) struct Reserve {
    folder: PathBuf,
    margin: Margin,
}

impl Reserve {
    pub fn new(folder: &Path, margin: Margin) -> Self {
        Self { folder: folder.into(), margin }
    }

    /// What is free beyond the margin, if the disk can tell.
    pub async fn spare_bytes(&self) -> Option<u64> {
        self.free_and_margin().await.map(|(free, margin)| free.saturating_sub(margin))
    }

    async fn free_and_margin(&self) -> Option<(u64, u64)> {
        let folder = self.folder.clone();
        let (size, free) = spawn_blocking(move || size_and_free(&folder)).await.ok()?;
        // Some file systems do not know their size, and give none.
        (size > 0).then_some((free, self.margin.bytes_max.min(size / 100 * self.margin.percent)))
    }

    /// Refuses an object that would eat into the margin.
    pub async fn ensure_room(&self, object_bytes: u64) -> object_store::Result<()> {
        // If the disk cannot be asked, the write itself will tell.
        let Some((free, margin)) = self.free_and_margin().await else { return Ok(()) };
        if free >= margin + object_bytes {
            return Ok(());
        }
        let (folder, mebibytes) = (self.folder.display(), margin >> 20);
        let why = format!("the disk of {folder} is full, or all but: its last {mebibytes} MiB are left to others");
        Err(object_store::Error::Generic { store: "folder", source: why.into() })
    }
}
