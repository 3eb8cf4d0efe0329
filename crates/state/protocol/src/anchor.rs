//! What the store is told of the logs' contents, so that logs which have gone back on most voters at once are found out.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidewater_host::{Log, LogError, PerLog, Store, StoreError};
use tidewater_model::format::Format;
use tidewater_model::hash::mix_all;
use tidewater_model::{ClusterId, Position};

use crate::control::ControlState;
use crate::record_id::RecordId;

const NOTE: Format = Format { name: "witness's anchors", tag: *b"TWan", version: 1 };
/// Where the store has the anchors, and the word of a rebuild.
pub const FOLDER: &str = "anchors";
const NO_CLUSTER: &str = "new";

/// Consecutive records of a log, known by their checksums.
///
/// The running checksum is a sum, so two nodes can compare a range wherever each of them began to read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogRange {
    /// The last position of the range.
    pub until: Position,
    /// The position before its first.
    pub after: Position,
    /// The running checksum of its records.
    pub sum: u64,
    /// The checksum of the last record alone, for a node that no longer knows the first.
    pub last: u64,
}

impl LogRange {
    /// A range that says only that the log reaches `position`.
    pub fn empty(position: Position) -> Self {
        Self { until: position, after: position, sum: 0, last: 0 }
    }

    /// The range that holds only this record.
    pub fn of(record: RecordId) -> Self {
        Self::empty(record.position.saturating_sub(1)).and(record)
    }

    /// This range, with the record that follows it.
    pub fn and(self, record: RecordId) -> Self {
        let sum = self.sum.wrapping_add(mix_all([record.position, record.checksum]));
        Self { until: record.position, after: self.after, sum, last: record.checksum }
    }

    /// Whether the range holds no record.
    pub fn is_empty(self) -> bool {
        self.after == self.until
    }

    /// The range's last record.
    pub fn last_record(self) -> RecordId {
        RecordId { position: self.until, checksum: self.last }
    }

    /// Whether a log that has reached their end has these very records. If some cannot be read, it goes by the last.
    pub async fn is_in(self, log: &dyn Log) -> Result<bool, LogError> {
        let (mut reader, mut read) = (log.read_after(self.after), Self::empty(self.after));
        while read.until < self.until {
            match reader.next().await {
                Err(LogError::Trimmed(_) | LogError::Untrustworthy(_)) => return self.last_record().is_in(log).await,
                outcome => read = outcome.map(|entry| read.and(RecordId::new(entry.position, &entry.payload)))?,
            }
        }
        Ok(read.sum == self.sum)
    }
}

/// The last records of both logs at some moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchors {
    /// `None` before the cluster's first epoch.
    pub cluster: Option<ClusterId>,
    /// How many losses operators had accepted. Accepting one gives up every earlier anchor.
    pub losses_accepted: usize,
    /// The last records of each log.
    pub ranges: PerLog<LogRange>,
}

impl Anchors {
    /// Reads the note on the disk of an earlier release's witness. An empty or damaged one has none.
    pub fn of_note(note: &[u8]) -> Option<Self> {
        NOTE.decode(note).ok()
    }

    /// All that a store holds, of any cluster.
    pub async fn list(store: &dyn Store) -> Result<Vec<Self>, StoreError> {
        Ok(Self::among(&store.list(FOLDER).await?))
    }

    /// Those in a listing of [`FOLDER`].
    pub fn among(keys: &[String]) -> Vec<Self> {
        keys.iter().filter_map(|key| Self::from_key(key)).collect()
    }

    /// Those that name only this write.
    pub fn of_write(cluster: Option<ClusterId>, losses_accepted: usize, write: RecordId) -> Self {
        Self { cluster, losses_accepted, ranges: PerLog { updates: LogRange::of(write), ..PerLog::default() } }
    }

    /// In the store they are an empty object whose name says everything, so one that is written late replaces nothing.
    pub fn key(&self) -> String {
        let cluster = self.cluster.map_or(NO_CLUSTER.into(), |cluster| cluster.to_string());
        let ranges = [self.ranges.updates, self.ranges.control];
        let numbers = ranges.iter().flat_map(|range| [range.after, range.until, range.sum, range.last]);
        format!("{FOLDER}/{cluster}-{}-{}", self.losses_accepted, numbers.format("-"))
    }

    fn from_key(key: &str) -> Option<Self> {
        let mut parts = key.strip_prefix(FOLDER)?.strip_prefix('/')?.split('-');
        let cluster = match parts.next()? {
            NO_CLUSTER => None,
            name => Some(name.parse().ok()?),
        };
        let losses_accepted = parts.next()?.parse().ok()?;
        let mut number = || parts.next()?.parse().ok();
        let mut range = || Some(LogRange { after: number()?, until: number()?, sum: number()?, last: number()? });
        Some(Self { cluster, losses_accepted, ranges: PerLog { updates: range()?, control: range()? } })
    }
}

/// The key of the empty object which says that a rebuild has replaced this cluster's logs.
pub fn replacement_key(cluster: ClusterId) -> String {
    format!("{FOLDER}/{cluster}.replaced")
}

/// The key of the empty object by which an operator, having deleted that one, says that the old logs are to go on.
pub fn revival_key(cluster: ClusterId) -> String {
    format!("{FOLDER}/{cluster}.revived")
}

/// Why the logs are not to be relied on. A greater one tells more.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Doubt {
    /// No coordinator that has compared them with the store answers.
    #[error(
        "no coordinator has confirmed that the logs are whole: they are down, or have started and wait for the store"
    )]
    Unconfirmed,
    /// The control log no longer has the record that the asker has read.
    #[error("this node is too far behind the control log")]
    TooOld,
    /// The control log is sound, but a write would take a lost one's place, or be missing from a rebuild.
    #[error("{0}")]
    Closed(String),
    /// The asker has read other control records than the coordinator has.
    #[error(
        "this node's logs are not the cluster's: they are an old copy, or have gone back. Restart it, or correct its `log`"
    )]
    Foreign,
    /// The control log lacks what was anchored.
    #[error("{0}")]
    WentBack(String),
}

impl Anchors {
    /// Whether anything can have been acknowledged or shown by the time of these anchors.
    pub fn is_significant(&self) -> bool {
        self.cluster.is_some() || self.ranges.updates.until > 0
    }

    /// Whether these anchors were made on the logs of the cluster that has this state.
    pub fn is_of_cluster(&self, state: &ControlState) -> bool {
        self.is_significant() && self.cluster.map_or(state.restoration().is_none(), |own| state.cluster() == Some(own))
    }

    /// Whether the logs with this state must contain these anchors.
    pub fn binds(&self, state: &ControlState) -> bool {
        self.is_of_cluster(state) && self.losses_accepted >= state.lost_writes().accepted_count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_objects_name_and_a_disks_note_give_the_anchors_back() {
        let [updates, control] = [30, 40].map(|position| LogRange::of(RecordId::new(position, b"record")));
        for cluster in [None, Some(ClusterId::from_seed(1))] {
            let anchors = Anchors { cluster, losses_accepted: 2, ranges: PerLog { updates, control } };
            assert_eq!(
                [Anchors::from_key(&anchors.key()), Anchors::of_note(&NOTE.encode(&anchors))],
                [Some(anchors); 2]
            );
        }
    }
}
