//! Taking imported files out again.
//!
//! From the record of an undo on, the graph is what the log would give if those files' inserts were not in it. Every other
//! record keeps the outcome that its writer was told, and earlier cutoffs keep their results.

use serde::{Deserialize, Serialize};

use crate::{KnownFile, Position, RowClaim, Source};

/// The record that undoes some files. It has no effect at all if any file has changed after `based_on`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undo {
    /// The position as of which its gateway found that nothing stands in the way.
    pub based_on: Position,
    /// At most [`KnownFile::PER_RECORD_MAX`].
    pub files: Vec<UndoneFile>,
    /// Without this, it has no effect either if a stream has skipped a call within the span of one of the files.
    pub accepts_loss: bool,
}

/// One file of an [`Undo`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoneFile {
    /// The source of its rows.
    pub source: Source,
    /// The record that made it known. The source's inserts from there to the undo count for nothing.
    pub began: Position,
    /// The ids below this are closed, so no row that is still on its way counts. A new import has the ids from here on.
    pub closed_below: u64,
}

impl KnownFile {
    /// What stays known of a file that has been undone.
    pub fn undone(name: String, closed_below: u64) -> Self {
        Self { name, claim: Some(RowClaim { seq_offset: closed_below, ..RowClaim::default() }), ..Self::default() }
    }

    /// Whether this is all that stays known. Any other file has a version.
    pub fn is_undone(&self) -> bool {
        self.versions.is_empty()
    }
}
