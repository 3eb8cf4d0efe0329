//! A durable sequence of records, with many writers and readers.

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_model::Position;

use crate::{Address, Quota};

/// The largest record that a log takes.
pub const RECORD_BYTES_MAX: usize = 2 << 20;

/// A record and its place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Positions start at 1 and have no gaps.
    pub position: Position,
    /// What was appended. It is empty at a position that the log has used for itself.
    pub payload: Bytes,
}

/// Why a log did not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// Worth trying again. An append that fails this way may still reach the log, even later and even twice.
    #[error("the log is unavailable: {0}")]
    Unavailable(String),
    /// The record at this position has been trimmed away.
    #[error("the log no longer holds position {0}")]
    Trimmed(Position),
    /// The log is damaged, has lost records or cannot keep its promise. Trying again will not help.
    #[error("the log cannot be trusted: {0}")]
    Untrustworthy(String),
}

impl LogError {
    /// The words by which a reason shows that the log only seems too short, as it does to whoever reaches a deposed leader.
    pub const SHORTFALL: &str = "ends before position";
}

/// A durable sequence of records. Every call but [`LogReader::next`] returns within a few seconds.
#[async_trait]
pub trait Log: Send + Sync {
    /// Returns once the record is durable. A record appended after that gets a greater position.
    async fn append(&self, payload: Bytes) -> Result<Position, LogError>;

    /// The same, unless the records that its writer has not counted have taken more than `quota` allows, or may have.
    /// Then it is `None`, and the record will never be in the log. A log that has one writer need not look.
    async fn append_within(&self, payload: Bytes, _quota: Quota) -> Result<Option<Position>, LogError> {
        self.append(payload).await.map(Some)
    }

    /// The position of the last record, or 0, on one leader's word. A deposed leader answers too, so nothing final may
    /// rest on this: only an append, or [`Log::proven_end`], tells where the end is.
    async fn end_hint(&self) -> Result<Position, LogError>;

    /// A position that is at or after every record which was durable before this call.
    ///
    /// A leader that has been deposed does not know it, and only an append finds it out. So a log that has leaders
    /// appends `filler`.
    async fn proven_end(&self, filler: Bytes) -> Result<Position, LogError> {
        self.append(filler).await
    }

    /// Fails if there is a sign that appends are being refused. A log that answers [`Log::end_hint`] may well take none.
    async fn check_appends(&self) -> Result<(), LogError>;

    /// Reads the records after `position`, and goes on as more are appended.
    fn read_after(&self, position: Position) -> Box<dyn LogReader>;

    /// Allows the records before `position` to be deleted.
    async fn trim_before(&self, position: Position) -> Result<(), LogError>;

    /// Where its copies are just now, if it can tell.
    async fn copies(&self) -> Option<LogCopies> {
        None
    }

    /// Whether some disk that keeps it will soon be full, unless it is trimmed.
    async fn is_filling(&self) -> bool {
        false
    }

    /// What each of its voters says of itself, if the cluster replicates it.
    async fn voters(&self) -> Option<Vec<LogVoter>> {
        None
    }
}

/// One coordinator's copy of a replicated log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogVoter {
    /// Where the other nodes reach it.
    pub address: Address,
    /// If not, nothing else is known of it.
    pub answers: bool,
    /// The group of machines that may all be lost at once, if it has been given one.
    pub zone: Option<String>,
    /// Whether it is known to have forgotten nothing, and keeps up with the leader if there is one.
    pub is_confirmed: bool,
    /// Whether it orders the records.
    pub leads: bool,
    /// How many durable records it lacks.
    pub behind: u64,
    /// How much more its disk can take before it is short of room.
    pub spare_bytes: u64,
    /// Whether it lacks what the store knows the log to have had, and sees no voter that has it.
    pub awaits_newer_log: bool,
    /// Why its disk takes no records.
    pub problem: Option<String>,
}

/// The copies of a log that are in sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogCopies {
    /// The zone of each, if it has one.
    pub zones: Vec<Option<String>>,
    /// How many an append needs.
    pub required: usize,
}

/// A place in a log. It sees only durable records.
///
/// ```
/// # use bytes::Bytes;
/// # use futures::FutureExt;
/// # use tidewater_host::{Entry, LogError, LogReader};
/// /// Reads a log to which nothing more will be appended.
/// struct Replay(std::vec::IntoIter<Entry>);
///
/// #[async_trait::async_trait]
/// impl LogReader for Replay {
///     async fn next(&mut self) -> Result<Entry, LogError> {
///         let Some(entry) = self.0.next() else { return std::future::pending().await };
///         Ok(entry)
///     }
/// }
///
/// let entry = Entry { position: 1, payload: Bytes::from("first") };
/// let mut reader = Replay(vec![entry.clone()].into_iter());
/// assert_eq!(reader.next().now_or_never(), Some(Ok(entry)));
/// assert_eq!(reader.next().now_or_never(), None); // The end is no error: a reader waits there.
/// ```
#[async_trait]
pub trait LogReader: Send {
    /// Waits for the next record, through any outage. Dropping the future loses nothing.
    async fn next(&mut self) -> Result<Entry, LogError>;
}
