//! The past, as files: snapshots of what was served, and cases. Commands and gateways bring the bytes from wherever those
//! are kept.

pub mod case;
pub mod snapshot;

use bytes::Bytes;
use tidewater_model::hash::Digest;

/// Where in a place those copies go that differ from the file with their key, if nothing tells which is sound.
pub const RIVALS: &str = "rivals";

/// Whether nothing is lost if `file` takes the place of an `other` one with the same key. If that holds in neither
/// direction, one of them must be kept as a rival.
pub fn supersedes(key: &str, file: Bytes, other: Bytes) -> bool {
    if key.starts_with(case::FOLDER) { case::supersedes(key, &file, &other) } else { snapshot::supersedes(file, other) }
}

/// What the keys of all rivals of a file begin with.
pub fn rivals_of(key: &str) -> String {
    format!("{RIVALS}/{key}.")
}

/// Where this copy goes as a rival of the file with `key`.
pub fn rival_key(key: &str, copy: &[u8]) -> String {
    format!("{}{:.16}", rivals_of(key), Digest::of(copy))
}
