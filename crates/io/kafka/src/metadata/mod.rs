//! What the controllers have decided, read from their log as a broker reads it.
//!
//! Controllers answer no questions about partitions, and after a full stop there is no broker to ask.

mod image;

use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use kafka_protocol::messages::{FetchRequest, FetchSnapshotRequest, TopicName, fetch_request, fetch_snapshot_request};
use kafka_protocol::records::RecordBatchDecoder;
use uuid::Uuid;

use crate::Error;
use crate::admin::{METADATA_TOPIC, ORDER_LIMIT, Quorum, accepted};
use crate::segments::BATCH_PREFIX_BYTES;
use crate::wire::Wire;
pub(crate) use image::{Endpoint, Image, PartitionState};

const METADATA_TOPIC_ID: Uuid = Uuid::from_u128(1);
const FETCH_VERSION: i16 = 13;
const FETCH_BYTES_MAX: i32 = 1 << 20;

/// Follows the controllers' log. It sees only what they have committed.
pub(crate) struct Follower {
    /// If it is given, the controllers of any other cluster refuse to be followed.
    pub cluster_id: Option<String>,
    pub image: Image,
    /// The last record's epoch, and the offset after it.
    pub reach: (i32, i64),
}

impl Follower {
    pub fn new(cluster_id: Option<String>) -> Self {
        Self { cluster_id, image: Image::default(), reach: (0, 0) }
    }

    /// Reads up to the end.
    pub fn catch_up(&mut self, quorum: &Quorum) -> Result<(), Error> {
        self.await_news(quorum, Duration::ZERO)
    }

    /// The same, but if it is at the end already, the leader holds its answer this long unless it has a new record sooner.
    pub fn await_news(&mut self, quorum: &Quorum, patience: Duration) -> Result<(), Error> {
        loop {
            let request = fetch(quorum.epoch, self.reach).with_cluster_id(self.cluster_id.clone().map(Into::into));
            let request = request.with_max_wait_ms(patience.as_millis() as i32);
            let answer = quorum.order(FETCH_VERSION, &request)?;
            accepted([answer.error_code])?;
            let log = answer.responses.into_iter().flat_map(|topic| topic.partitions).next().ok_or_else(garbled)?;
            accepted([log.error_code])?;
            let before = self.reach;
            if log.snapshot_id.end_offset >= 0 {
                self.load_snapshot(quorum, (log.snapshot_id.epoch, log.snapshot_id.end_offset))?;
            } else if log.diverging_epoch.end_offset >= 0 {
                (self.image, self.reach) = (Image::default(), (0, 0));
            } else if let Some(reach) = apply(&mut self.image, log.records.unwrap_or_default(), log.high_watermark)? {
                self.reach = reach;
            }
            if log.high_watermark > 0 && self.reach.1 >= log.high_watermark {
                return Ok(());
            } else if self.reach == before {
                return Err(Error::NotReady("the controllers have committed nothing under their new leader".into()));
            }
        }
    }

    fn load_snapshot(&mut self, quorum: &Quorum, (epoch, end): (i32, i64)) -> Result<(), Error> {
        let mut bytes = BytesMut::new();
        loop {
            let part = fetch_snapshot_request::PartitionSnapshot::default()
                .with_current_leader_epoch(quorum.epoch)
                .with_snapshot_id(fetch_snapshot_request::SnapshotId::default().with_epoch(epoch).with_end_offset(end))
                .with_position(bytes.len() as i64);
            let topic = fetch_snapshot_request::TopicSnapshot::default().with_name(TopicName(METADATA_TOPIC.into()));
            let request = FetchSnapshotRequest::default().with_max_bytes(FETCH_BYTES_MAX);
            let answer = quorum.order(0, &request.with_topics(vec![topic.with_partitions(vec![part])]))?;
            accepted([answer.error_code])?;
            let part = answer.topics.iter().flat_map(|topic| &topic.partitions).next().ok_or_else(garbled)?;
            accepted([part.error_code])?;
            bytes.extend_from_slice(&part.unaligned_records);
            if bytes.len() as i64 >= part.size {
                let mut image = Image::default();
                image.snapshot_end = end;
                apply(&mut image, bytes.freeze(), i64::MAX)?;
                (self.image, self.reach) = (image, (epoch, end));
                return Ok(());
            }
        }
    }
}

/// Whether a running controller has ever known of an election.
pub(crate) fn has_seen_an_election(wire: &Wire, controller: &str) -> Result<bool, Error> {
    known_leader(wire, controller).map(|(_, epoch)| epoch != 0)
}

/// The leader that a running controller knows of, which is negative if there is none, and the epoch.
pub(crate) fn known_leader(wire: &Wire, controller: &str) -> Result<(i32, i32), Error> {
    let answer = wire.call(controller, FETCH_VERSION, &fetch(0, (0, 0)), ORDER_LIMIT)?;
    let log = answer.responses.iter().flat_map(|topic| &topic.partitions).next().ok_or_else(garbled)?;
    Ok((*log.current_leader.leader_id, log.current_leader.leader_epoch))
}

fn fetch(leader_epoch: i32, (epoch, end): (i32, i64)) -> FetchRequest {
    let place = fetch_request::FetchPartition::default()
        .with_current_leader_epoch(leader_epoch)
        .with_last_fetched_epoch(epoch)
        .with_fetch_offset(end)
        .with_partition_max_bytes(FETCH_BYTES_MAX);
    let topic = fetch_request::FetchTopic::default().with_topic_id(METADATA_TOPIC_ID);
    FetchRequest::default().with_max_bytes(FETCH_BYTES_MAX).with_topics(vec![topic.with_partitions(vec![place])])
}

/// Applies the whole batches that lie before the offset `committed`, and says how far they reach. All or none are.
fn apply(image: &mut Image, mut batches: Bytes, committed: i64) -> Result<Option<(i32, i64)>, Error> {
    if batches.is_empty() {
        return Ok(None);
    }
    let (mut next, mut reach) = (image.clone(), None);
    while let Some(mut prefix) = batches.get(..BATCH_PREFIX_BYTES) {
        let (_first, length) = (prefix.get_i64(), BATCH_PREFIX_BYTES + prefix.get_u32() as usize);
        if length > batches.len() {
            break;
        }
        let records = RecordBatchDecoder::decode(&mut batches.split_to(length)).map_err(|_| garbled())?.records;
        let Some(last) = records.last().filter(|last| last.offset < committed) else { break };
        reach = Some((last.partition_leader_epoch, last.offset + 1));
        for value in records.iter().filter(|record| !record.control).filter_map(|record| record.value.as_ref()) {
            next.apply(value).ok_or_else(garbled)?;
        }
    }
    *image = next;
    Ok(reach)
}

fn garbled() -> Error {
    Error::NotReady("the controllers' log cannot be understood".into())
}
