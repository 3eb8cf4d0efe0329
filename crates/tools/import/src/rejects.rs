//! The bad rows of an import's files.

use std::path::Path;

use anyhow::Result;
pub use tidewater_command::rejects::Rejects;

use super::file::CheckedFile;

pub fn ensure_writable(path: &Path, files: &[CheckedFile]) -> Result<()> {
    tidewater_command::rejects::ensure_writable(path, &Vec::from_iter(files.iter().map(CheckedFile::rejects)))
}

pub fn write(path: &Path, files: &[CheckedFile]) -> Result<()> {
    tidewater_command::rejects::write(path, &Vec::from_iter(files.iter().map(CheckedFile::rejects)))
}
