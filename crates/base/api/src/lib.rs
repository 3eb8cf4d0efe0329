//! The shapes of the HTTP API, shared by the gateway and its clients. The OpenAPI document is generated from them.

mod admin;
mod alerts;
mod distinct;
mod evidence;
mod health;
mod inquiries;
mod log;
mod marks;
mod problem;
mod query;
mod reads;
mod review;
mod rules;
mod shadows;
mod sources;
mod status;
mod timeline;
mod undo;
mod writes;

pub use admin::{
    Advance, Advanced, Hold, HoldEnd, LastBackup, LogEnd, MigrationCap, Now, Orders, ProgramSwitch, Recomputation,
    Retirement, Skip, Skipped, UntilJson,
};
pub use alerts::{Alert, AlertEvent, AlertPlace, Interest, InvalidAlertPlace, Subscription};
pub use evidence::{Evidence, Member};
pub use health::{Health, State};
pub use inquiries::{
    ACTIVITY_IDS_MAX, Activities, Community, Contact, Contacts, Contributor, Edge, Explanation, Found, LOOKUP_IDS_MAX,
    Lookup, NEIGHBOURS_MAX, Neighbourhood, Neighbourhoods, Number, Profile, Reason, Reasons, Region, RingParts,
    SubscriberActivity, Suspects,
};
pub use log::{LogStatus, VoterState, VoterStatus};
pub use marks::{MarkDetails, Marked};
pub use problem::{Conflict, Problem};
pub use query::{Cell, QueryFormat, QueryOptions, Rows, Statement};
pub use reads::{
    Export, ExportFormat, ExportOptions, PACKED_ACTIVITY_COLUMN, Pinned, Ring, Rings, Screening, Stamp, Stamped,
    Subscriber, Wanted,
};
pub use review::{REVIEW_ITEMS_USUAL, Review, ReviewItem, ReviewPart};
pub use rules::{
    CHECKED_IDS_MAX, CallsMade, Conditions, LoggedMark, MATCHES_MAX, Matches, MatchesWanted, Rule, RuleCheck,
    RuleCreation, RuleName, Rules, Standing, Standings,
};
pub use shadows::{
    BUILT_IN_MODEL, ColumnDifference, Comparison, ComparisonWanted, Detection, OUTCOMES_MAX, Serving, Shadow,
    ShadowOrder, Shift, Side, Trust, ValueChange, Verdict,
};
pub use sources::{Closing, HandOver, IdsWanted, ReservedIds, SourceList, SourceQuery, SourceStatus};
pub use status::{
    ProgramInfo, Repairs, ReplicaStatus, RosterEntry, Status, SwitchedOff, WaitingCalls, WindowEnd, WorkerStatus,
    WrongClock, ZoneStatus,
};
pub use timeline::{EpochInfo, Freshness, Outage, Sample, Timeline};
pub use undo::{ImportList, ListedImport, UndoOptions, Undone};
pub use writes::{
    Acknowledgement, BatchAcknowledgement, FileSpan, ImportBeginning, ImportEnd, ImportSpans, ImportedFiles,
    ImportedRule, ImportsSaved, InvalidReason, MarkReason, PartOfImport, REASON_BYTES_MAX, StoredChunk,
    disturbs_a_line,
};

/// The header that names the superstep of an answer.
pub const SUPERSTEP_HEADER: &str = "tidewater-superstep";

/// The header that names the cutoff of an answer.
pub const CUTOFF_HEADER: &str = "tidewater-cutoff";

/// The header of an export of edges, or of a query that shows their times, that says how exact its times are: each is less than so many seconds early.
pub const TIME_RESOLUTION_HEADER: &str = "tidewater-time-resolution";

/// The header, with the value `false`, of a table or a query's answer that a cap may have cut short.
pub const COMPLETE_HEADER: &str = "tidewater-complete";

/// The column that such a table has.
pub const COMPLETE_COLUMN: &str = "complete";

/// The header in which a query's CSV or Parquet names the stream time of its superstep.
pub const STREAM_TIME_HEADER: &str = "tidewater-stream-time";

/// The header in which a feed of alerts names the program that it watches.
pub const PROGRAM_HEADER: &str = "tidewater-program";

/// The header in which the feed of a threshold names its column.
pub const COLUMN_HEADER: &str = "tidewater-column";

/// The header of an export of scores whose model gives every hub 0 without scoring it.
pub const UNSCORED_HEADER: &str = "tidewater-unscored";

/// The header in which every answer names its cluster. A request that names another in it is refused with 409.
pub const CLUSTER_HEADER: &str = "tidewater-cluster";

/// The header in which a batch's acknowledgement names its record. A read that sends it back waits for that position,
/// and is refused with 409 if the log has another record there.
pub const WRITE_HEADER: &str = "tidewater-write";

/// By which a request says that it comes from a feed of calls. No other may use the sources that a feed has claimed.
pub const FEED_HEADER: &str = "tidewater-feed";
/// By which an operator's order says that it is to be refused, with 412, unless this is still the
/// [revision](Serving::orders_revision).
pub const ORDERS_REVISION_HEADER: &str = "tidewater-orders-revision";

/// The media type of Tidewater's own encodings: a batch of updates, a chunk of a bulk import, or the log.
pub const BINARY: &str = "application/vnd.tidewater";

/// The most inserts that one chunk of a bulk import may hold.
pub const CHUNK_ROWS_MAX: usize = 1 << 20;
/// The same if any of them has fields.
pub const CHUNK_ROWS_WITH_FIELDS_MAX: usize = 500_000;
/// An import that declares so many rows is held against the disks' room, and a trimmed log keeps no copy of its chunks.
pub const LARGE_IMPORT_ROWS: u64 = 1_000_000;
/// Why a chunk cannot be logged, if it is to be stored again.
pub const NO_SUCH_CHUNK: &str = "there is no such chunk, or not any more; store it first";

/// The default of a field that is left out unless it is false.
fn yes() -> bool {
    true
}
