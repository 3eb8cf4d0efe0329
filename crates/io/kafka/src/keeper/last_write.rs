//! A leader that is left with too few followers posts how far its acknowledged records go.
//!
//! When five brokers are stopped one at a time, only the last three have everything. If two of those then stay away with
//! their zone, this note is all by which the third can show that its disk is not old.

use std::path::Path;
use std::time::Duration;

use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{ListOffsetsRequest, TopicName};
use serde::{Deserialize, Serialize};

use super::Post;
use crate::admin::Quorum;
use crate::metadata::{Image, PartitionState};
use crate::{Error, listeners, segments};

/// The first version in which a new leader says that its high watermark may still be too low.
const LIST_OFFSETS_VERSION: i16 = 5;
const LATEST: i64 = -1;
/// A consumer is told of the high watermark, and a debugger of the log's end.
const ASKERS: [i32; 2] = [-1, -2];
const QUESTION_LIMIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Note {
    /// The partition's version when it was made.
    version: i32,
    reach: (i32, i64),
}

/// The epoch and the end of the last record that can have been acknowledged, if a leader has said so since.
pub(super) fn reach(image: &Image, partition: &PartitionState) -> Option<(i32, i64)> {
    let note = |&id: &i32| serde_json::from_str::<Note>(image.note(id, &key(partition))?).ok();
    let notes = partition.replicas.iter().filter_map(note).filter(|note| note.version >= partition.unwritable_since);
    notes.map(|note| note.reach).max()
}

/// Posts any note that is due from this broker.
pub(super) fn note(post: &Post, quorum: &Quorum, image: &Image) -> Result<(), Error> {
    for partition in image.partitions().filter(|it| it.leader == post.node.id) {
        let copies = image.copies(partition);
        if partition.replicas.len() <= copies + 1 || partition.in_sync.len() >= copies {
            continue;
        }
        // The leader may have heard of its followers' loss later than this keeper did, so a note is raised if need be.
        let posted = reach(image, partition).map(|(_, end)| end);
        let mut askers = ASKERS.into_iter().take(if posted.is_some() { 1 } else { 2 });
        let end = askers.find_map(|asker| ask_for_end(post, image, partition, asker)).filter(|&end| Some(end) > posted);
        let folder = post.node.data().join(partition.name());
        if let Some(reach) = end.and_then(|end| batch_reaching(&folder, image.is_dense(partition), end)) {
            let note =
                serde_json::to_string(&Note { version: partition.version, reach }).expect("a note is plain data");
            quorum.post(post.node.id, &key(partition), &note)?;
        }
    }
    Ok(())
}

fn ask_for_end(post: &Post, image: &Image, partition: &PartitionState, asker: i32) -> Option<i64> {
    let endpoint = image.endpoint(post.node.id, &listeners::between_brokers(&post.node.properties()))?;
    let wanted = ListOffsetsPartition::default().with_partition_index(partition.index).with_timestamp(LATEST);
    let topic = ListOffsetsTopic::default().with_name(TopicName(partition.topic.clone().into()));
    let topic = topic.with_partitions(vec![wanted.with_current_leader_epoch(partition.epoch)]);
    let question = ListOffsetsRequest::default().with_replica_id(asker.into()).with_topics(vec![topic]);
    let wire = post.controllers.wire.to_broker(endpoint);
    let answer = wire.call(&endpoint.address, LIST_OFFSETS_VERSION, &question, QUESTION_LIMIT).ok()?;
    answer.topics.first()?.partitions.first().filter(|it| it.error_code == 0).map(|it| it.offset)
}

/// The epoch and the end of the batch that has the last record before `end`. An empty log has no epoch.
fn batch_reaching(folder: &Path, is_dense: bool, end: i64) -> Option<(i32, i64)> {
    let mut found = (end == 0).then_some((-1, 0));
    if let Some(segment) = segments::list(folder).ok()?.into_iter().rfind(|segment| segment.start < end) {
        segment.scan(is_dense, |batch| {
            found = (batch.end >= end).then_some((batch.epoch, batch.end));
            found.is_none()
        });
    }
    found
}

fn key(partition: &PartitionState) -> String {
    format!("acknowledged1.{}.{}", partition.topic_id.simple(), partition.index)
}
