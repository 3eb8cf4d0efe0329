//! Sources: closing their gaps, borrowing ids, and who owns them.

use serde::{Deserialize, Serialize};
use tidewater_model::Source;
use utoipa::{IntoParams, ToSchema};

/// Says which ids a source will never send. It has either `below` or `runs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Closing {
    /// The source.
    #[schema(value_type = String)]
    pub source: Source,
    /// Every `seq` below this counts as seen from now on, so an update that comes with one is skipped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub below: Option<u64>,
    /// Likewise for these runs alone, each given as its first and last `seq`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub runs: Vec<[u64; 2]>,
}

/// Asks for ids that nothing else has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct IdsWanted {
    /// From 1 to 1,000,000. Any that are left unused stay a gap.
    pub count: u32,
}

/// Ids that nothing else has had, or will have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReservedIds {
    /// Their source. Its name changes with the epoch.
    #[schema(value_type = String)]
    pub source: Source,
    /// The first number. The others count up from it.
    pub first_seq: u64,
}

/// Gives a source to a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HandOver {
    /// The source, which need not have been written yet.
    #[schema(value_type = String)]
    pub source: Source,
    /// The token's name, and not the token itself.
    pub token: String,
    /// Answer 409 if the source has gone to another token after this position, as a request that was held up must.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<u64>,
}

/// Which sources to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SourceQuery {
    /// Only names that begin with this.
    #[param(value_type = Option<String>)]
    pub prefix: Option<Source>,
    /// Only names after this. Pass the `next` of the page before.
    #[param(value_type = Option<String>)]
    pub after: Option<Source>,
    /// The list reflects the log at least up to this position.
    #[serde(default)]
    pub min_cutoff: u64,
}

/// A page of sources, in the order of their names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceList {
    /// The last position of the log that it reflects. Scores may not include that yet.
    pub position: u64,
    /// Up to 1,000.
    pub sources: Vec<SourceStatus>,
    /// If there may be more, what to pass as `after`.
    #[schema(value_type = Option<String>)]
    pub next: Option<Source>,
}

/// One source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceStatus {
    /// Its name.
    #[schema(value_type = String)]
    pub source: Source,
    /// The name of the token that may write it, unless no token has.
    pub owner: Option<String>,
    /// The lowest `seq` that would be new.
    pub lowest_open: Option<u64>,
    /// The highest that is seen.
    pub highest: Option<u64>,
    /// The stretches of unseen numbers below the highest.
    pub gaps: u64,
    /// Its updates that were skipped as seen, retries included.
    pub repeats: u64,
    /// What `tidewater import` remembers of the file that it stands for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub file: Option<tidewater_model::KnownFile>,
    /// The first of that file's rows that a `skip` has lost under closed ids. Importing it again brings them back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub lost_rows: Option<std::ops::Range<u64>>,
    /// What the feed of this partition has yet to read again after a `skip`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub read_again: Option<tidewater_model::ReadAgain>,
}
