//! What the nodes of a cluster agree on: the types that cross the network or are logged, and the rules that every node
//! applies to them.
//!
//! Start with [`messages`], which lists what nodes can ask of each other, and [`control::ControlState`], the pure fold of
//! the control log. No module here belongs to one role.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod anchor;
pub mod containment;
pub mod control;
pub mod epoch;
pub mod error;
pub mod graph_sketch;
pub mod homes;
mod limits;
pub mod log_fault;
pub mod log_mismatch;
pub mod memory;
pub mod messages;
pub mod record_id;
pub mod results;
pub mod route;
pub mod rpc;
pub mod settings;
pub mod sickness;
pub mod site;
pub mod store;
pub mod term;

pub use tidewater_sources as sources;
