//! The bad rows of an import's files.

use std::path::Path;

use anyhow::Result;

use super::file::CheckedFile;
pub use crate::rejects::Rejects;

pub fn ensure_writable(path: &Path, files: &[CheckedFile]) -> Result<()> {
    crate::rejects::ensure_writable(path, &Vec::from_iter(files.iter().map(CheckedFile::rejects)))
}

pub fn write(path: &Path, files: &[CheckedFile]) -> Result<()> {
    crate::rejects::write(path, &Vec::from_iter(files.iter().map(CheckedFile::rejects)))
}
