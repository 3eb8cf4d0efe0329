//! Checkpoints: edges, flags, owners and the sequencer's state, and never a computed value.
//!
//! Every few seconds the leader calls for a *barrier*. Each worker then seals its journal as a *delta*, and now and
//! then copies its whole graph as a *base*. Both are saved in the background. A base and the deltas after it make a
//! checkpoint, which counts only once the control log says so. Deltas go on being added to the old base while a new one
//! is on its way.

mod checkpointer;
mod fallback;
mod inventory;
mod load;
mod plan;
pub mod portable;
mod redistribution;
mod restore;
mod tail;
mod tails;
pub mod unlogged;
mod unpack;
mod upload;

pub use self::checkpointer::{Checkpointer, SaveProgress};
pub(crate) use self::fallback::Fallback;
pub(crate) use self::inventory::Inventory;
pub(crate) use self::load::Loader;
pub use self::plan::{Barrier, Urgency};
pub(crate) use self::plan::{Commit, Planner};
pub(crate) use self::restore::Restored;
pub(crate) use self::tail::Share;
pub(crate) use self::tails::{Protected, Tails};
