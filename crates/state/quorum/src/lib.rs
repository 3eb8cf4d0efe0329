//! The replicated log. Three or five [`Voter`]s keep a cluster's two logs, and a [`Client`] appends to one and reads it.
//!
//! Each voter holds a *seat*, and runs one Raft group for each log. A position is a Raft index. The seats are fixed, so
//! a new machine just takes one, with an empty disk. Raft trusts its disks and this log does not: [`rules`] has all that
//! is added to it, and is the place to start reading.
//!
//! | Module | Its job |
//! |---|---|
//! | `rules` | Whose word counts, and what a quorum is. |
//! | `store` | One log's files: what they hold, what is to be written next, and what a start makes of them. |
//! | `node` | One voter of one log, as a state machine without I/O. |
//! | `group`, `mending` | The tasks that give a node its time, its disk and its network. |
//! | `client` | Finding the leader, sending again, and reading from whichever voter answers first. |
//! | `offline` | Writing and reading the folder of a seat that is not running. |

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod client;
mod config;
mod frame;
mod group;
mod mending;
mod node;
mod offline;
pub mod rules;
mod status;
mod store;
#[cfg(test)]
mod tests;
mod voter;
mod wire;

pub use client::Client;
pub use config::{Admit, Config, Proposal, admit_while_there_is_room};
pub use offline::{SeatReader, SeatWriter, Seating};
pub use rules::{Anchoring, Standing};
pub use status::{Room, Status, VoterStatus};
pub use voter::Voter;
pub use wire::is_for_voter;
