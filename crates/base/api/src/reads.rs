//! What reads ask for, and what they are answered with.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The last column of `export activity` in Parquet. It has each whole activity, in a form that only Tidewater reads.
pub const PACKED_ACTIVITY_COLUMN: &str = "packed";

/// Which supersteps may answer a read.
///
/// ```
/// use tidewater_api::Wanted;
///
/// let after_my_write = Wanted { wait_ms: 500, ..Wanted::including(42) };
/// assert_eq!((after_my_write.min_cutoff, after_my_write.wait().as_millis()), (42, 500));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// Only this superstep or a later one. A read without it is no older than any gateway's earlier answers.
    #[serde(skip_serializing_if = "is_no_floor")]
    pub min_superstep: u64,
    /// Only a superstep that includes this position of the log.
    pub min_cutoff: u64,
    /// How long to wait for such a superstep before answering 503.
    #[param(default = 5000)]
    pub wait_ms: u64,
}

/// A gateway takes `min_superstep=0` as leave to answer from any superstep, however old, so 0 is never sent.
fn is_no_floor(min_superstep: &u64) -> bool {
    *min_superstep == 0
}

impl Wanted {
    /// Whichever superstep is the latest.
    pub const LATEST: Self = Self { min_superstep: 0, min_cutoff: 0, wait_ms: 5000 };

    /// A superstep that includes the write at `position`.
    pub fn including(position: u64) -> Self {
        Self { min_cutoff: position, ..Self::LATEST }
    }

    /// A superstep later than this one.
    pub fn after(superstep: u64) -> Self {
        Self { min_superstep: superstep + 1, ..Self::LATEST }
    }

    /// [`Wanted::wait_ms`] as a duration.
    pub fn wait(&self) -> Duration {
        Duration::from_millis(self.wait_ms)
    }
}

impl Default for Wanted {
    fn default() -> Self {
        Self::LATEST
    }
}

/// The completed superstep that an answer comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stamp {
    /// Its number.
    pub superstep: u64,
    /// The last position of the log that it includes.
    pub cutoff: u64,
}

/// An answer, with the superstep that it comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[allow(missing_docs)]
pub struct Stamped<T> {
    /// The superstep's number.
    pub superstep: u64,
    /// The last position of the log that it includes.
    pub cutoff: u64,
    #[serde(flatten)]
    pub value: T,
}

impl<T> Stamped<T> {
    /// Another form of the answer, from the same superstep.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Stamped<U> {
        Stamped { superstep: self.superstep, cutoff: self.cutoff, value: convert(self.value) }
    }
}

/// What a program that gives scores says of one subscriber. Any other has its own columns after `id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Subscriber {
    /// The subscriber's number.
    pub id: u64,
    /// The label of its community.
    #[schema(required = false)]
    pub community: u64,
    /// How close it is to known fraud, from 0 to 1000. Only `fraud` gives it.
    #[serde(default)]
    pub risk: u64,
    /// Its risk plus its share of its ring's score, from 0 to 1000.
    #[schema(required = false)]
    pub score: u64,
    /// False for a hub under a model that does not score hubs. Its `score` is then 0, and says nothing.
    #[serde(default = "crate::yes", skip_serializing_if = "Clone::clone")]
    pub scored: bool,
}

/// What a switch is told of a number as a call is set up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Screening {
    /// The id that the number was taken for.
    pub id: u64,
    /// From 0 to 1000 under the programs that ship, and 0 for a number that is not in the graph.
    pub score: u64,
    /// False for a hub under a model that does not score hubs. Its `score` is then 0, and says nothing.
    #[serde(default = "crate::yes", skip_serializing_if = "Clone::clone")]
    pub scored: bool,
}

/// The head of the ring list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rings {
    /// Best first, and then by label.
    pub rings: Vec<Ring>,
}

/// A community with known fraud in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ring {
    /// The community's label.
    pub label: u64,
    /// From 1 to 999.
    pub score: u64,
    /// How many members it has.
    pub size: u64,
    /// How many of them are flagged.
    pub flagged: u64,
}

/// A superstep that one gateway holds still, so that several exports agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pinned {
    /// Pass this as `pin` to an export on the same gateway.
    pub pin: String,
    /// With `check_replica`: whether the second copies of the results, which no export reads, are the same as the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies_agree: Option<bool>,
}

/// A table of one superstep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Export {
    /// `id`, a program's results, and the `worker` that holds the vertex.
    Subscribers,
    /// `src,dst,weight,time`. The header `Tidewater-Time-Resolution` says by how many seconds a time may be early.
    Edges,
    /// `id,worker`, straight from each worker's partition.
    Owners,
    /// The whole ring list.
    Rings,
    /// The `subscriber` of each flag, as `train` takes them.
    Flags,
    /// The same for cleared numbers that have calls.
    Cleared,
    /// `id,voice_calls,unanswered,seconds,texts,handsets,cells,days,busiest_day`, for those that made calls with fields.
    Activity,
}

impl Export {
    /// Every table.
    pub const ALL: [Self; 7] =
        [Self::Subscribers, Self::Edges, Self::Rings, Self::Owners, Self::Flags, Self::Cleared, Self::Activity];

    /// The inverse of [`Export::name`].
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|table| table.name() == name)
    }

    /// Its name in a path.
    pub fn name(self) -> &'static str {
        match self {
            Self::Subscribers => "subscribers",
            Self::Edges => "edges",
            Self::Owners => "owners",
            Self::Rings => "rings",
            Self::Flags => "flags",
            Self::Cleared => "cleared",
            Self::Activity => "activity",
        }
    }
}

/// How a table is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum ExportFormat {
    #[default]
    Csv,
    Parquet,
}

/// The details of an export.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ExportOptions {
    /// Whose results to export. By default those of the cluster's first program, or its first that finds rings.
    pub program: Option<String>,
    /// CSV or Parquet.
    #[param(inline)]
    pub format: ExportFormat,
    /// Give every column that the program publishes, as the integer that it computed.
    pub raw: bool,
    /// Give each flag or clearance a checksum of who set it, when and why, which `tidewater verify` compares.
    pub notes: bool,
    /// Give the CSV of `activity` the column `complete` if any row has reached a cap, as every other table has it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub caps: bool,
    /// Export the superstep that this pin holds.
    pub pin: Option<String>,
}
