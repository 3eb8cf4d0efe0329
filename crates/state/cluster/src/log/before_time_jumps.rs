//! The store's copy of the records that lead up to a jump of stream time, or that follow a point from which imports can be
//! undone, and of the chunks that they name.
//!
//! A log can be trimmed only from its beginning. With this copy it need not be kept for as long as the way back is.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Entry, Host, LogError, LogReader, RETRY_PAUSE, Store, StoreError};
use tidewater_model::{ClusterId, Position};
use tidewater_protocol::control::ControlState;

use super::Segment;
use super::shelf::{self, bytes_in, positions_in};

const LOOK_PAUSE: Duration = Duration::from_secs(2);

/// That copy, of one cluster.
#[derive(Clone, Copy)]
pub struct BeforeTimeJumps(pub ClusterId);

impl BeforeTimeJumps {
    /// Returns once the store has these records. Their chunks must have been put first, and count among the `bytes`.
    pub async fn put(self, store: &dyn Store, segment: &Segment, bytes: usize) -> Result<(), StoreError> {
        shelf::put_segment(store, &self.records_folder(), segment, bytes).await
    }

    /// Returns once the store has this copy of the chunk that the record at `position` names.
    pub async fn put_chunk(self, store: &dyn Store, position: Position, object: Bytes) -> Result<(), StoreError> {
        shelf::put_checked(store, &self.chunk_key(position), object).await
    }

    /// Where that copy is.
    pub fn chunk_key(self, position: Position) -> String {
        format!("{}/chunks/{position}-{position}", self.folder())
    }

    /// The stretches that the store lists.
    pub async fn list(self, store: &dyn Store) -> Result<Vec<RangeInclusive<Position>>, StoreError> {
        Ok(store.list(&self.records_folder()).await?.iter().filter_map(|key| positions_in(key)).collect())
    }

    /// The key of every object that the store lists.
    pub async fn keys(self, store: &dyn Store) -> Result<Vec<String>, StoreError> {
        store.list(&self.folder()).await
    }

    /// How many bytes the objects with these keys take for the records after a position.
    pub fn bytes_after(keys: &[String], position: Position) -> u64 {
        keys.iter()
            .filter(|key| positions_in(key).is_some_and(|held| *held.end() > position))
            .map(|key| bytes_in(key))
            .sum()
    }

    /// Whether this is the key of a copy that no jump or undo needs any more. A backup that is under way may still read it.
    ///
    /// It must lie before what the caller has `trimmed`, since a stale `state` may not know of the time jump that it is for.
    pub fn is_garbage(self, key: &str, state: &ControlState, trimmed: Position) -> bool {
        let is_needed = |held: RangeInclusive<Position>| {
            let mut ways = state.ways_back().chain(state.way_back_to_undo_points(Position::MAX));
            *held.end() >= trimmed || ways.any(|way| way.records().start() <= held.end() && *held.start() <= way.last)
        };
        key.starts_with(&self.folder()) && state.holds().is_empty() && !positions_in(key).is_some_and(is_needed)
    }

    /// Reads the update log after a position, and this copy where the log has been trimmed.
    pub fn read_after(self, host: &Host, position: Position) -> Box<dyn LogReader> {
        Box::new(self.reader(host, position))
    }

    /// The same for a replay, which waits through an outage of the store as it does through one of the log.
    pub fn replay_after(self, host: &Host, position: Position) -> Box<dyn LogReader> {
        Box::new(PatientReader(self.reader(host, position)))
    }

    /// Waits until this copy has the record at a position.
    pub async fn await_record(self, host: &Host, position: Position) {
        while !self.get(&*host.store, position).await.is_ok_and(|records| !records.is_empty()) {
            host.runtime.sleep(LOOK_PAUSE).await;
        }
    }

    fn reader(self, host: &Host, position: Position) -> Reader {
        let log = host.updates.read_after(position);
        Reader { host: host.clone(), copy: self, log, position, unread: VecDeque::new() }
    }

    async fn get(self, store: &dyn Store, first: Position) -> Result<Vec<Entry>, StoreError> {
        shelf::get(store, &self.records_folder(), first).await
    }

    fn records_folder(self) -> String {
        format!("{}/records", self.folder())
    }

    fn folder(self) -> String {
        format!("log/{}/before-leaps", self.0)
    }
}

struct Reader {
    host: Host,
    copy: BeforeTimeJumps,
    /// It goes on after the unread records.
    log: Box<dyn LogReader>,
    /// The last record that was handed out.
    position: Position,
    unread: VecDeque<Entry>,
}

#[async_trait]
impl LogReader for Reader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        let entry = match self.unread.pop_front() {
            Some(entry) => entry,
            None => match self.log.next().await {
                Err(trimmed @ LogError::Trimmed(_)) => {
                    // This call may be dropped while it waits for the store.
                    self.log = self.host.updates.read_after(self.position);
                    let found = self.copy.get(&*self.host.store, self.position + 1).await;
                    self.unread = found.map_err(|error| LogError::Unavailable(error.to_string()))?.into();
                    self.log = self.host.updates.read_after(self.position + self.unread.len() as Position);
                    self.unread.pop_front().ok_or(trimmed)?
                }
                outcome => outcome?,
            },
        };
        self.position = entry.position;
        Ok(entry)
    }
}

struct PatientReader(Reader);

#[async_trait]
impl LogReader for PatientReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        loop {
            match self.0.next().await {
                Err(LogError::Unavailable(_)) => self.0.host.runtime.sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }
}
