//! One worker's share of the graph, and all that changes it. It knows no program.
//!
//! | Module | Job |
//! |---|---|
//! | [`directory`] | Who owns the vertices whose home this worker is, and the way of updates through the homes |
//! | [`apply`] | The [`Shard`], and how updates, imports and the passing of time change it |
//! | [`migrate`], [`planning`] | Deciding with the other workers which vertices move |
//! | [`moves`] | Sending and receiving them |
//! | [`orphans`] | Sharing out a lost worker's vertices |

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod apply;
pub mod directory;
mod limits;
pub mod migrate;
pub mod moves;
pub mod orphans;
pub mod planning;

pub use self::apply::Shard;
