//! The types that every other crate shares: ids, updates, the records of the log, and how they become bytes.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod activity;
mod bounds;
mod chunk_copy;
mod cluster_id;
pub mod export;
mod fields;
mod file_index;
mod forget;
pub mod format;
mod handset;
pub mod hash;
mod import;
mod inserts;
mod mark_note;
mod omission;
mod read_again;
mod record;
mod row_index;
mod source_change;
mod strays;
pub mod time_jump;
mod undo;
mod update;
mod window;

pub use activity::{
    Activity, ActivityContents, ActivityEditor, ActivityTotals, Bucket, Edited, LastingActivity, Link, RecentCall,
};
pub use bounds::{Bounds, OutOfBounds, Until, date};
pub use chunk_copy::ChunkPiece;
pub use cluster_id::{ClusterId, InvalidClusterId};
pub use fields::{CallKind, CallRecord, Fields, GivenFields};
pub use file_index::{FileIndex, IndexSegment};
pub use forget::{Forget, Forgetting, Forgotten};
pub use import::{FileSamples, FileVersion, Import, KnownFile, Provenance, RowClaim, RowSample, SampledLine};
pub use inserts::{FieldColumn, Inserts};
pub use mark_note::MarkNote;
pub use omission::Omission;
pub use read_again::{FINGERPRINT_HASH_BITS, ReadAgain};
pub use record::{Attributed, BulkChunk, Record};
pub use row_index::{Contents, IndexEntry, IndexNode, IndexRun, NodeRef};
pub use source_change::{RESERVED_IDS_MAX, RESERVED_PREFIX, SourceChange, reserved_ids};
pub use strays::{CallTimes, TELLING_CALLS_MIN, Tail};
pub use time_jump::{Dating, Sender, TimeBasis};
pub use undo::{Undo, UndoneFile};
pub use update::{
    BATCH_UPDATES_MAX, Batch, Change, Edge, Imported, InvalidSource, Mark, Screening, Source, Update, Weights,
};
pub use window::Window;

/// A subscriber's number. Every value is allowed.
pub type VertexId = u64;

/// Unix seconds.
pub type Time = u32;

/// How far ahead of the present an insert's time may be, and so the most that a wrong date can take off a window:
/// a hundredth of it, up to five minutes, and never all of it.
pub fn clock_lead_max(window: Time) -> Time {
    window.div_ceil(100).min(window.saturating_sub(1)).min(300)
}

/// A record's place in a log, counted from 1. As a cutoff, 0 means "before the first record".
pub type Position = u64;

/// A superstep's number. It always means the same cutoff.
pub type Superstep = u64;

/// A worker's number within one epoch, counted from 0.
pub type Rank = usize;
