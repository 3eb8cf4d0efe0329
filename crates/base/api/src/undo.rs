//! Listing imported files, and undoing them.

use serde::{Deserialize, Serialize};
use tidewater_model::Source;
use utoipa::ToSchema;

/// Every file that has been imported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ImportList {
    /// The last position of the log that this reflects.
    pub position: u64,
    /// In the order of their imports.
    pub files: Vec<ListedImport>,
    /// No undo can take stream time back before this. So a call that has left the window by then never counts again.
    #[serde(default)]
    pub settled_time: u32,
}

/// An imported file. It has exactly one of `undoable_until`, `obstacle` and `undone_at`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedImport {
    /// What it was called when it was last imported.
    pub name: String,
    /// The source of its rows, which tells it from other files of that name.
    #[schema(value_type = String)]
    pub source: Source,
    /// How many rows it has, or 0 once it is undone.
    pub rows: u64,
    /// The times of its earliest and its latest row, in Unix seconds.
    pub times: Option<[u32; 2]>,
    /// The position at which its import began, unless an earlier release made that.
    pub imported_at: Option<u64>,
    /// It can be undone until this time, unless what is kept for that outgrows `undo_size` first.
    pub undoable_until: Option<u32>,
    /// Why it cannot be undone by itself.
    pub obstacle: Option<String>,
    /// The position from which results lack it.
    pub undone_at: Option<u64>,
}

/// What else an undo is to do. The whole body may be left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UndoOptions {
    /// The names, paths or sources of further files, which go in the same replay.
    pub with: Vec<String>,
    /// Names mean the files that had been imported by this position. With it, a retry never undoes a later file of the same name.
    pub as_of: Option<u64>,
    /// Undo them though another file or a stream has left calls out because these files had them.
    pub accept_loss: bool,
    /// Only refuse what an undo would refuse.
    pub dry_run: bool,
    /// For `tidewater import --replaces`: new files that take their place in the same step. All rows of each must have been
    /// written under `staged:` and its source, from the id 0 on. If any file has changed since `based_on`, the answer is 412.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaced_by: Option<crate::ImportedFiles>,
}

/// The files that are undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Undone {
    /// Results lack them from this cutoff on. After a dry run, it is the position to give as `as_of`.
    pub position: u64,
    /// Each as it was listed just before.
    pub files: Vec<ListedImport>,
}
