//! Published results, as workers send them to readers.

mod answer;
mod crossings;
mod digests;
mod pins;
mod scans;
mod scores;
mod summary;

pub use self::answer::{Layout, News, ProgramSet, Proof, Stamp, Stamped, VertexResult};
pub use self::crossings::{
    CROSSINGS_MAX, Crossing, CrossingSearch, Crossings, HISTORY_CONSISTENCY_CHECKS, Rule, RuleChange, Threshold,
    Trigger,
};
pub use self::digests::Digests;
pub use self::pins::{
    Contact, Contacts, Cursor, NotedMark, PIN_LEASE, Page, PinId, PinMoment, PinnedQuery, Selection, pinned_query,
};
pub use self::scans::{ResultColumn, Scan, ScanPage, ScannedTable, edge_columns};
pub use self::scores::{BucketScores, BucketSet, PackedScore, Score, ScoreChanges, ScoreColumn, Tally};
pub use self::summary::{StreamTime, Summary, Traffic, Waiting, WorkerReport};
