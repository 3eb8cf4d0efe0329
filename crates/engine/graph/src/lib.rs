//! One worker's partition of the graph: the vertices that it owns, their edges, and mirrors of their remote neighbours.
//!
//! Owned vertices and mirrors share one space of dense *slots*, so a vertex that moves keeps its slot on the workers
//! that knew it, and no adjacency list is rewritten.
//!
//! - [`Graph`] is the data. It is copied on write, so a clone is a cheap pinned view.
//! - [`Partition`] changes a graph, and keeps what follows from it up to date: each mirror's owned neighbours, the
//!   counts and checksums, what changed in this superstep, and the journal for the next checkpoint.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod activities;
mod adjacency;
pub mod base;
mod bits;
pub mod check;
mod clock;
mod column;
mod counts;
mod graph;
mod index;
mod journal;
mod lists;
mod marks;
mod mirrors;
mod neighbour;
mod note_counts;
mod order;
mod pages;
mod parity;
mod partition;
mod parts;
pub mod pieces;
mod prefetch;
mod schedule;
mod seals;
mod slot_set;
mod undo;

pub use activities::{ActivityPatch, StoredActivity};
pub use adjacency::NeighbourSlice;
pub use base::Encoder;
pub use clock::{Clock, MINUTE, TimedWeight};
pub use counts::{Counts, Sign, activity_checksum, edge_checksum, owner_checksum};
pub use graph::{Graph, MigratedVertex};
pub use index::{CheckedIndex, IdIndex};
pub use journal::{Entry, EntryBuffer, Journal};
pub use neighbour::{EdgePair, Neighbour, Place};
pub use note_counts::NoteCounts;
pub use pages::Pages;
pub use parity::{CheckBits, Checked, CrossChecked, ensure_parity};
pub use partition::{
    Changes, Compacted, EdgeExpiry, Partition, PendingExpiry, Recount, Renumbering, StagedCalls, VertexRef,
    WeightChange,
};
pub use prefetch::{PREFETCH_BATCH, prefetch, prefetch_all};
pub use seals::SealedGraph;
pub use slot_set::SlotSet;
pub use undo::{CannotUndo, UndoLog, UndoStep};

/// A worker's own dense number for a vertex that it owns or mirrors. It is reused once that vertex has gone.
pub type Slot = u32;
