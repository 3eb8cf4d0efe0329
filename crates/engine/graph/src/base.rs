//! A whole graph as bytes: the base of a checkpoint.
//!
//! Edges refer to slots, so reading one back hashes each id only once. An edge pair between two owned vertices is
//! written only at the earlier of them, which after placement spares about two entries in five. When calls were made is
//! written at their caller, after its neighbours.

mod columns;
mod decoder;
mod lists;
mod writer;

use tidewater_model::Mark;
use tidewater_model::format::FormatError;

pub use self::columns::next_group;
pub use self::decoder::{BaseReader, slot_count};
pub use self::lists::Lists;
pub use self::writer::BaseWriter;
pub use crate::activities::parts::{append_activity, take_activity};

/// What is wrong with bytes that are no graph.
pub const MALFORMED: FormatError = FormatError::Malformed("graph");

/// The order in which a base lists them.
const MARKS: [Mark; 2] = [Mark::Flagged, Mark::Cleared];
