//! One worker's share of a superstep. Each part owns its state, and talks to other workers only through an
//! [exchange](tidewater_exchange).
//!
//! | Phase | Part |
//! |---|---|
//! | Apply updates | [`Shard`](tidewater_shard::Shard) |
//! | Compute | [`rounds::Programs`] |
//! | Publish | [`Publisher`](tidewater_publish::Publisher) |
//! | Migrate | [`Migrator`](tidewater_shard::migrate::Migrator) |
//!
//! This crate has the programs' [`rounds`], and the [`refill`] that makes good the loss of workers. Its [`Core`] puts them
//! together with the shard and the migrator.
//!
//! It knows neither the logs nor the store. The worker feeds it, and puts the phases in order.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod core;
mod limits;
pub mod refill;
pub mod rehearsal;
pub mod rounds;

pub use self::core::{Base, Core, CoreMaker, Encoded, Holding, PolicyMaker, Shape};
pub use self::rounds::Catalog;
