//! One worker's share of a superstep. Each part owns its state, and talks to other workers only through an [`exchange`].
//!
//! | Phase | Part |
//! |---|---|
//! | Apply updates | [`lanes::apply::Shard`] |
//! | Compute | [`lanes::rounds::Programs`] |
//! | Publish | [`publish::Publisher`] |
//! | Migrate | [`migrate::Migrator`] |
//!
//! A [`cores::Core`] puts the shard, the programs and the migrator together.
//!
//! This crate knows neither the logs nor the store. The worker feeds it, and puts the phases in order.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod cores;
pub mod directory;
pub mod exchange;
pub mod lanes;
mod limits;
pub mod migrate;
pub mod planning;
pub mod publish;
pub mod rehearsal;
pub mod rounds;
mod sorting;

pub use self::rounds::Catalog;
