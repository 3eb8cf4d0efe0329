//! Who should move where. Every worker runs its own [`Policy`], which sees that worker's partition and a few numbers
//! about the others, and never a socket or a clock.
//!
//! A *migration step* happens between two supersteps: workers offer clusters of their vertices, each destination
//! grants what it has room for, and the engine moves what was granted. No decision here can change a result.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod adaptive;
mod classic;
mod partition;
pub mod partitioner;
mod policy;
mod quota;
mod rating_map;
mod rng;
mod strategy;
mod worklist;

pub use adaptive::STEP_LOAD;
pub use policy::{LoadReport, LocalGraph, MigrationStep, Offer, Policy, Request, Signal, Slot, Stationary};
pub use strategy::{Strategy, UnknownStrategy};
