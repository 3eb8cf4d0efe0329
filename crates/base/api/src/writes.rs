//! What writes are answered with, and the requests of an import.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_model::{Imported, KnownFile, Source};
use utoipa::{IntoParams, ToSchema};

/// Says that a write is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Acknowledgement {
    /// Its place in the log. Pass it as `min_cutoff` to read results that include it.
    pub position: u64,
}

/// Says that a batch of updates is durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchAcknowledgement {
    /// Its place in the log. Pass it as `min_cutoff` to read results that include it.
    pub position: u64,
    /// How many of its inserts are known to have left the window already, and so have no effect. Only
    /// `take_old_calls`, the cluster's or the request's, lets such calls in. Left out if none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub late: u64,
    /// In a cluster that runs `recent`, how many of its calls with fields are known to have ended over an hour before
    /// stream time. They count in the window, but no rule on that program will see them. Left out if none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub too_late_for_rules: u64,
    /// How many of its updates have no effect, because their ids were used or closed before. That is as it should be for a
    /// retry. For a batch that is sent for the first time, it means that its writer has used those ids for other updates,
    /// and must send these under new ones. Left out if none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub repeats: u64,
    /// The same as `repeats`, but only if some of those ids may have been closed before any update had used them.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub skipped: u64,
    /// How many of its new calls are dated within the span of an imported file. `imported=skip` has left them out, and
    /// with `imported=count` they count. Left out if none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub imported: u64,
    /// How many of its `repeats` are calls within such a span. For a retry, its first try has counted those as `imported`.
    /// Left out if none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub imported_repeats: u64,
    /// How many of its calls have no effect, because one of their numbers has been forgotten and they are dated before
    /// that. Repeats are included, so a retry is told the same. Left out if none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub forgotten: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// A chunk of a bulk import that is in the store. It has no effect until it is logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StoredChunk {
    /// The source of every row.
    #[schema(value_type = String)]
    pub source: Source,
    /// The number of the first row. The others count up from it.
    pub seq: u64,
    /// The SHA-256 of the stored object, in hexadecimal.
    #[schema(value_type = String)]
    pub digest: tidewater_model::hash::Digest,
}

/// Declares an import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportBeginning {
    /// The sources of its rows, up to 10,000.
    #[schema(value_type = Vec<String>)]
    pub sources: Vec<Source>,
    /// About how many rows are to come.
    pub rows: u64,
    /// The time of its latest call, if that is known.
    #[serde(default)]
    pub latest: Option<u32>,
    /// Its rows come in batches, and not in chunks, so the log must have room for all of them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub in_batches: bool,
}

/// Ends an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportEnd {
    /// The position that its beginning was given.
    pub import: u64,
}

/// Says that a write is part of a declared import.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PartOfImport {
    /// The position that `/v1/imports/begin` answered with.
    pub import: Option<u64>,
    /// Takes calls that are older than the window, like the setting of this name. It is for a sender that has left those
    /// out, so that none is refused for having aged since.
    #[serde(default)]
    pub take_old_calls: bool,
}

/// Says what is to become of a write's calls that an imported file may have brought too.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ImportedRule {
    /// For the new calls that are dated within the span of an imported file. By default the write gets 409, and has no
    /// effect. `skip` leaves them out, and `count` counts them as other calls than the file's.
    #[serde(default)]
    #[param(value_type = Option<String>, pattern = "^(refuse|skip|count)$")]
    pub imported: Imported,
}

/// Which seconds of call time have been supplied by files, and which by streams.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ImportSpans {
    /// The last position of the log that this reflects.
    pub position: u64,
    /// The files that hold a span, in the order of their sources.
    pub files: Vec<FileSpan>,
    /// Every call that came from no file is dated within one of these spans, or of the next. Each has its first and last
    /// second, in order.
    pub streamed: Vec<[u32; 2]>,
    /// The spans that files hold, and in which an earlier release may have had other calls too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub contested: Vec<[u32; 2]>,
}

/// The seconds that an imported file has supplied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileSpan {
    /// The source of its rows.
    #[schema(value_type = String)]
    pub source: Source,
    /// What it was called when it was last imported.
    pub name: String,
    /// The first second.
    pub first: u32,
    /// The last second.
    pub last: u32,
    /// While its import has rows left to send, the id below which all its rows are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unfinished_below: Option<u64>,
}

/// How far the rows of imports are safe from a fault of the store. Both numbers are 0 if the log has a copy of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ImportsSaved {
    /// The log's last position.
    pub logged: u64,
    /// The last position that checkpoints hold.
    pub saved: u64,
}

/// The longest [`MarkReason`].
pub const REASON_BYTES_MAX: usize = 500;

/// Why the subscribers of a batch are flagged, cleared or unflagged.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct MarkReason {
    /// Why its flags, clears and unflags are made: one line of up to 500 bytes, which each mark and the audit log keep.
    pub reason: Option<String>,
}

/// Why a text cannot be a [`MarkReason`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum InvalidReason {
    #[error("a reason has at most {REASON_BYTES_MAX} bytes; shorten it")]
    TooLong,
    #[error("a reason is one line of text, without control characters")]
    NotOneLine,
}

impl MarkReason {
    /// The text as it is kept. It is short, and shows as one line in whatever reads the audit log.
    pub fn checked(text: &str) -> Result<String, InvalidReason> {
        let text = text.trim();
        if text.len() > REASON_BYTES_MAX {
            return Err(InvalidReason::TooLong);
        }
        if text.contains(disturbs_a_line) { Err(InvalidReason::NotOneLine) } else { Ok(text.into()) }
    }
}

/// Whether a character controls a terminal, ends a line in some viewers, or makes it read backwards. JSON escapes only
/// some of these.
pub fn disturbs_a_line(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Says which files some sources stand for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportedFiles {
    /// The `position` of the list of sources that these files were compared with.
    pub based_on: u64,
    /// Up to 400, by their sources.
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "crate::distinct::keys")]
    pub files: BTreeMap<Source, KnownFile>,
    /// Their calls are other calls than any stream's, so they take no span.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub not_streamed: bool,
    /// Where the spans of some of them begin, if their earliest rows do not count.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = Object)]
    pub span_starts: BTreeMap<Source, u32>,
    /// Where they end, if their later rows have wrong dates, or their times stand for whole minutes, hours or days.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = Object)]
    pub span_ends: BTreeMap<Source, u32>,
}
