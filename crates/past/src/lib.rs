//! The past, as files: snapshots of what was served, and cases. Commands and gateways bring the bytes from wherever those
//! are kept.

pub mod case;
pub mod snapshot;
