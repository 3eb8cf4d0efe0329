//! One worker's partition of the graph, split among *lanes* that threads edit in place and at the same time.
//!
//! A hash of its id gives each vertex a [`Lane`], whether the worker owns it or only mirrors it. It has up to three
//! blocks there, each with a CRC: a [`Head`], its [`Ties`] and its activity. A mirror has only a head, and a list of the
//! owned vertices that are tied to it. A [`Slot`] names a vertex for as long as it is there, and is then used again.
//!
//! The [`Store`] knows nothing of what belongs together. Whoever writes one end of an edge writes the other too.
//!
//! ```
//! use tidewater_lanes::{Edit, Place, Store};
//!
//! let (mut store, here) = (Store::new(0, 4, None), Place::new(0, false));
//! let [caller, callee] = [7, 8].map(|id| store.lane_of_id_mut(id).find_or_insert(id, here).0);
//! for (slot, other, edit) in [(caller, callee, Edit::MadeAt { minute: 5, calls: 3 }), (callee, caller, Edit::Received(3))] {
//!     let lane = store.lane_mut(slot);
//!     lane.make_owned(slot);
//!     let at = lane.push_tie(slot, other, 0);
//!     assert_eq!(lane.edit_calls(slot, at, edit).after.total(), 3);
//! }
//! assert_eq!(store.lane(callee).degrees(callee).incoming, 1);
//! ```

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod arena;
mod checkpoint;
mod eight;
mod head;
mod heavy;
mod index;
mod lane;
mod layout;
mod long;
mod patch;
mod region;
mod snapshot;
mod store;
mod table;
mod tie;

pub use checkpoint::{BaseEncoder, Loading};
pub use eight::Eight;
pub use head::{Head, flag};
pub use lane::{Bytes, Edit, Edited, Lane};
pub use layout::Layout;
pub use region::{fetch, fetch_bytes};
pub use snapshot::{Answer, Excerpt, ExcerptVertex, FrozenTies, Needs, Request, Snapshot, Vertices, Wanted};
pub use store::Store;
pub use table::Table;
pub use tidewater_graph::check::{self, crc};
pub use tidewater_graph::{
    ActivityPatch, CannotUndo, Checked, Clock, Counts, EdgePair, Entry, EntryBuffer, Journal, MINUTE, MigratedVertex,
    NoteCounts, Place, Sign, Slot, StoredActivity, TimedWeight, UndoLog, UndoStep, VertexRef, activity_checksum,
    edge_checksum, ensure_parity, owner_checksum, prefetch, prefetch_all,
};
pub use tie::{Degrees, Tie, Ties};
