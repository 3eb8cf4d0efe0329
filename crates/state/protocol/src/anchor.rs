//! What nodes tell each other about the contents of the logs, so that a log which has lost records is found out.

use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidewater_host::{PerLog, Room, Store, StoreError};
use tidewater_model::format::Format;
use tidewater_model::hash::mix_all;
use tidewater_model::{ClusterId, Position};

use crate::control::ControlState;
use crate::record_id::RecordId;

const NOTE: Format = Format { name: "witness's anchors", tag: *b"TWan", version: 1 };
const FOLDER: &str = "anchors";
const NO_CLUSTER: &str = "new";

/// A witness's anchor covers at least this many records, since the last few may be ones that any log could have.
pub const ANCHORED_RECORDS_MIN: Position = 64;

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
}

/// The ends of both logs, as a witness has synced them.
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
    /// Reads the note on a witness's disk. An empty or damaged one has none.
    pub fn of_note(note: &[u8]) -> Option<Self> {
        NOTE.decode(note).ok()
    }

    /// The anchors as a witness keeps them on its disk.
    pub fn note(&self) -> Bytes {
        NOTE.encode(self)
    }

    /// All that a store holds, of any cluster.
    pub async fn list(store: &dyn Store) -> Result<Vec<Self>, StoreError> {
        Ok(store.list(FOLDER).await?.iter().filter_map(|key| Self::from_key(key)).collect())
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

/// How durably a witness must hold a range before it votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Depth {
    /// It has read the same records.
    Read,
    /// It has synced them on its disk.
    Disk,
    /// Its anchors are in the store too, which then counts as one more vote.
    Store,
}

/// What a witness is asked to vote on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Motion {
    pub ranges: PerLog<Option<LogRange>>,
    pub depth: Depth,
    /// Whether the updates may be from before all that the witness remembers, as a lagging replica's are. A record that
    /// has just been appended may not, nor may a control record: the asker's log has gone back, or is an old copy.
    pub may_be_old: bool,
    /// The last write that the asking gateway has acknowledged. An update log that lacks it halts the cluster.
    pub last_write: Option<Anchors>,
    pub proviso: Option<Proviso>,
}

/// What else a witness must do, or have, to vote for a motion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proviso {
    /// Its disk has room for new writes.
    HasRoom,
    /// It has compared the update log with its anchor once more, since to the asker that log seems to have lost its end.
    LooksAgain,
}

impl Motion {
    /// A motion on a range of the update log, which may be an old one.
    pub fn on_updates(range: LogRange, depth: Depth) -> Self {
        Self {
            ranges: PerLog { updates: Some(range), control: None },
            depth,
            may_be_old: true,
            last_write: None,
            proviso: None,
        }
    }

    /// A motion on one record of the control log, which may be an old one.
    pub fn on_control(record: RecordId, depth: Depth) -> Self {
        let ranges = PerLog { updates: None, control: Some(LogRange::of(record)) };
        Self { ranges, depth, may_be_old: false, last_write: None, proviso: None }
    }
}

/// A witness's vote for a motion.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Vote {
    /// Drawn for each run, so that a coordinator which is listed under two addresses counts once.
    pub witness: u64,
    /// How far it has read the control log.
    pub control_end: Position,
    /// The records of the update log that it has read since the last declaration.
    pub last_updates: LogRange,
    /// How many losses operators had accepted, by its anchors.
    pub losses_accepted: usize,
    pub room: Room,
}

/// Why a witness, or a majority of them, has not voted for a motion. A greater one tells more.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Objection {
    /// It did not answer, is catching up, or has not read that far.
    Silent,
    /// What is left of its disk is kept for supersteps.
    NoRoom,
    /// The range is from before all that it remembers.
    TooOld,
    /// It has read other records at those positions.
    Differs,
    /// It has found that a log lost what was anchored, and this is what it says of that.
    Halted(String),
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
            assert_eq!([Anchors::from_key(&anchors.key()), Anchors::of_note(&anchors.note())], [Some(anchors); 2]);
        }
    }
}
