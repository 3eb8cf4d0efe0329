//! The past, as files: snapshots of what was served, and cases. Commands and gateways bring the bytes from wherever those
//! are kept.

pub mod case;
pub mod snapshot;

use bytes::Bytes;

/// Whether nothing is lost if `file` takes the place of an `other` one with the same key. The files have no checksums, so
/// damage shows only in that one cannot be read, or lacks what the other has.
pub fn supersedes(key: &str, file: Bytes, other: Bytes) -> bool {
    if key.starts_with(case::FOLDER) { case::supersedes(&file, &other) } else { snapshot::supersedes(file, other) }
}
