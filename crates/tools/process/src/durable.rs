//! Writing the files that a cluster's next start needs.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};

/// Writes a file, or replaces it. After a power cut it is whole: the new one if this has returned, and otherwise either.
pub fn write(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let draft = path.with_added_extension("new");
    let write = || {
        fs::write(&draft, &content)?;
        File::open(&draft)?.sync_all()?;
        fs::rename(&draft, path)?;
        path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
