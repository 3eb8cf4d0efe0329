//! What every role uses to reach the cluster's shared state: a live view of the [control log](control::Control), the
//! update [`log`], and the [`store`].
//!
//! This crate knows nothing of partitions or results.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod chunk_copy;
pub mod control;
mod limits;
pub mod log;
pub mod site;
pub mod store;
