//! The update log of a cluster that was restored from a backup.
//!
//! Positions go on from the backup's, since clients hold them and reserved ids are made from them. Kafka cannot begin a
//! topic at a chosen offset, so the cluster's own log is shifted instead. The backup's records, from its checkpoint up to
//! its end, are *segments* in the store. A restore therefore appends no update to the log, and can be repeated.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidewater_host::{Entry, Host, Log, LogCopies, LogError, LogReader, LogVoter, Quota, RETRY_PAUSE, StoreError};
use tidewater_model::format::{Format, FormatError, take};
use tidewater_model::{ClusterId, Position};
use tidewater_protocol::control::ControlState;

use crate::store::{Loss, read_again};

const SEGMENT: Format = Format { name: "segment of a backup's log", tag: *b"TWsg", version: 1 };

/// Consecutive records of the update log, as a backup and a restored cluster's store hold them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    /// The position of the first.
    pub first: Position,
    /// Each as it was logged.
    pub records: Vec<Bytes>,
}

impl Segment {
    /// Where the segment that begins at `first` is in a cluster's store.
    pub fn key(cluster: ClusterId, first: Position) -> String {
        format!("log/{cluster}/restored/{first}")
    }

    /// As it is stored.
    pub fn encode(&self) -> Bytes {
        SEGMENT.encode(&(self.first, Vec::from_iter(self.records.iter().map(|record| &record[..]))))
    }

    /// Reads and checks the segment that should begin at `first`.
    pub fn decode(first: Position, object: &[u8]) -> Result<Self, FormatError> {
        let payload = SEGMENT.open(object)?;
        let (found, records): (Position, Vec<&[u8]>) = take(&mut &*payload)?;
        if found != first || records.is_empty() {
            return Err(FormatError::Malformed(SEGMENT.name));
        }
        Ok(Self { first, records: records.into_iter().map(Bytes::copy_from_slice).collect() })
    }
}

/// The part of the log that came from the backup: the positions after `saved`, up to `cutoff`. Most clusters have none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prefix {
    cluster: ClusterId,
    saved: Position,
    cutoff: Position,
    /// The records up to here count as trimmed, whatever the log still holds.
    gone: Position,
}

impl Prefix {
    /// The prefix as of this state of the control log.
    pub fn of(state: &ControlState) -> Self {
        let saved = state.restoration().map_or(0, |restoration| restoration.saved);
        let gone = saved.max(state.chunks().collected);
        Self { cluster: state.cluster().unwrap_or_default(), saved, cutoff: state.restored_cutoff(), gone }
    }
}

/// The same host, with an update log that has the cluster's positions. A node may have started before the restore did,
/// so `prefix` is asked each time.
pub fn with_whole_log(host: &Host, prefix: impl Fn() -> Prefix + Send + Sync + 'static) -> Host {
    Host { updates: Arc::new(WholeLog { host: host.clone(), prefix }), ..host.clone() }
}

struct WholeLog<P> {
    host: Host,
    prefix: P,
}

#[async_trait]
impl<P: Fn() -> Prefix + Send + Sync> Log for WholeLog<P> {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        Ok(self.host.updates.append(payload).await? + (self.prefix)().cutoff)
    }

    async fn append_within(&self, payload: Bytes, quota: Quota) -> Result<Option<Position>, LogError> {
        let shift = (self.prefix)().cutoff;
        let quota = Quota { counted: quota.counted.saturating_sub(shift), ..quota };
        Ok(self.host.updates.append_within(payload, quota).await?.map(|position| position + shift))
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        Ok(self.host.updates.end_hint().await? + (self.prefix)().cutoff)
    }

    async fn proven_end(&self, filler: Bytes) -> Result<Position, LogError> {
        Ok(self.host.updates.proven_end(filler).await? + (self.prefix)().cutoff)
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        self.host.updates.check_appends().await
    }

    async fn copies(&self) -> Option<LogCopies> {
        self.host.updates.copies().await
    }

    async fn is_filling(&self) -> bool {
        self.host.updates.is_filling().await
    }

    async fn voters(&self) -> Option<Vec<LogVoter>> {
        self.host.updates.voters().await
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        let prefix = (self.prefix)();
        let own = self.host.updates.read_after(position.saturating_sub(prefix.cutoff));
        if prefix.cutoff == 0 && position >= prefix.gone {
            return own;
        }
        let host = self.host.clone();
        Box::new(WholeLogReader { host, prefix, position, fetched: prefix.saved, unread: VecDeque::new(), own })
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        match position.saturating_sub((self.prefix)().cutoff) {
            0 => Ok(()),
            own => self.host.updates.trim_before(own).await,
        }
    }
}

struct WholeLogReader {
    host: Host,
    prefix: Prefix,
    /// The last record of the prefix that was handed out, and the last that was fetched.
    position: Position,
    fetched: Position,
    unread: VecDeque<Bytes>,
    own: Box<dyn LogReader>,
}

impl WholeLogReader {
    async fn fetch_segment(&mut self) -> Result<(), LogError> {
        let first = self.fetched + 1;
        let key = Segment::key(self.prefix.cluster, first);
        let answer = self.host.store.get(&key).await;
        let records = match read_again(&self.host, &key, answer, |object| Segment::decode(first, object)).await {
            Ok(segment) => segment.records,
            Err(Loss::Damaged(error)) => return Err(LogError::Untrustworthy(format!("{key}: {error}"))),
            Err(Loss::Store(StoreError::Missing(_))) => return Err(LogError::Trimmed(self.position + 1)),
            Err(Loss::Store(StoreError::Unavailable(_))) => {
                self.host.runtime.sleep(RETRY_PAUSE).await;
                return Ok(());
            }
        };
        let passed = (self.position - self.fetched) as usize;
        self.fetched += records.len() as Position;
        self.unread.extend(records.into_iter().skip(passed));
        Ok(())
    }
}

#[async_trait]
impl LogReader for WholeLogReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        let Prefix { gone, cutoff, .. } = self.prefix;
        if self.position < gone {
            return Err(LogError::Trimmed(self.position + 1));
        }
        while self.position < cutoff {
            match self.unread.pop_front() {
                Some(payload) => {
                    self.position += 1;
                    return Ok(Entry { position: self.position, payload });
                }
                None => self.fetch_segment().await?,
            }
        }
        match self.own.next().await {
            Ok(Entry { position, payload }) => Ok(Entry { position: position + cutoff, payload }),
            Err(LogError::Trimmed(position)) => Err(LogError::Trimmed(position + cutoff)),
            Err(error) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::MemoryCluster;

    use super::*;

    #[test]
    fn the_backups_records_and_the_clusters_own_read_as_one_log_from_anywhere() {
        let cluster = MemoryCluster::default();
        let prefix = Prefix { cluster: ClusterId::default(), saved: 10, cutoff: 15, gone: 10 };
        let host = with_whole_log(&cluster.host(), move || prefix);
        let record = |position: Position| Bytes::from(position.to_string());
        cluster.block_on(async {
            for positions in [11..=12, 13..=15] {
                let segment = Segment { first: *positions.start(), records: positions.map(record).collect() };
                host.store.put(&Segment::key(prefix.cluster, segment.first), segment.encode()).await.unwrap();
            }
            assert_eq!(host.updates.end_hint().await, Ok(15));
            assert_eq!(host.updates.append(record(16)).await, Ok(16));
            assert_eq!(host.updates.read_after(9).next().await, Err(LogError::Trimmed(10)));
            for after in 10..16 {
                let mut reader = host.updates.read_after(after);
                for position in after + 1..=16 {
                    assert_eq!(reader.next().await, Ok(Entry { position, payload: record(position) }));
                }
            }
        });
    }
}
