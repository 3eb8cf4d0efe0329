//! The error for a certificate, a file of tokens or an audit log that cannot be used.

use std::path::{Path, PathBuf};

/// A file that the configuration names, and that cannot be used.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot use {}: {why}", path.display())]
pub struct FileError {
    path: PathBuf,
    why: String,
}

impl FileError {
    pub(crate) fn new(path: &Path, why: impl ToString) -> Self {
        Self { path: path.into(), why: why.to_string() }
    }
}
