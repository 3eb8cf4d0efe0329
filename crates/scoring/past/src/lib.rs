//! The past, as files: snapshots of what was served, and cases. Commands and gateways bring the bytes from wherever those
//! are kept.

pub mod case;
mod saved_file;
pub mod snapshot;

pub use self::saved_file::{SavedFile, better_copy};
