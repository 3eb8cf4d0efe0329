//! What a worker's partition of the graph is made of, however it is laid out in memory.
//!
//! - The values: a vertex's [`Place`], an [`EdgePair`] with its times, and the [`Counts`] that must balance.
//! - Their bytes in a checkpoint: a [`base`], and the [`Journal`] that makes a delta.
//! - Containers that notice a changed bit ([`Checked`], [`IdIndex`], [`SlotSet`]), and the [`UndoLog`].

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod activities;
pub mod base;
mod bits;
pub mod check;
mod clock;
mod column;
mod counts;
mod index;
mod journal;
mod neighbour;
mod note_counts;
mod pages;
mod parity;
mod parts;
mod prefetch;
mod slot_set;
mod undo;

pub use activities::{ActivityPatch, StoredActivity};
pub use clock::{Clock, MINUTE, TimedWeight};
pub use counts::{Counts, Sign, activity_checksum, edge_checksum, owner_checksum};
pub use index::{CheckedIndex, IdIndex};
pub use journal::{Entry, EntryBuffer, Journal};
pub use neighbour::{EdgePair, MigratedVertex, Neighbour, Place, VertexRef};
pub use note_counts::NoteCounts;
pub use pages::Pages;
pub use parity::{CheckBits, Checked, CrossChecked, ensure_parity};
pub use prefetch::{PREFETCH_BATCH, prefetch, prefetch_all};
pub use slot_set::SlotSet;
pub use undo::{CannotUndo, UndoLog, UndoStep};

/// A worker's own dense number for a vertex that it owns or mirrors. It is reused once that vertex has gone.
pub type Slot = u32;
