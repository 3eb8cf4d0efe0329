//! The program `fraud`: communities, and scores that spread from flagged subscribers. `docs/scoring.md` defines it.
//!
//! Neither the engine nor the gateway knows it. The binary registers it, as it would a user's program.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod program;
pub mod scoring;

pub use program::Fraud;
