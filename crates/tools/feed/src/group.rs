//! The consumer group in which a feed of calls gets its partitions.
//!
//! Kafka shares a topic among a group's members, so these must all feed one source of one cluster. A feed notes both
//! beside each offset that it commits. Kafka takes a commit from outside a group only while that has no members, so the
//! same notes let a feed take over a group that others have left, as after a restore or an upgrade. Until it can, the
//! feed stands *aside*, in a group that is named after its cluster and source.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rdkafka::client::DefaultClientContext;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{CommitMode, Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientContext, Offset, TopicPartitionList};
use serde::{Deserialize, Serialize};
use tidewater_client::ClusterId;
use tokio::task::block_in_place;

use crate::kafka::{QUESTION_LIMIT, RETRY_PAUSE, insist};
use crate::ledger::Standing;
use crate::topic::TopicId;
use crate::{CallFeed, Error};

/// Calls wait while a running feed looks at the notes.
const LOOK_LIMIT: Duration = Duration::from_secs(3);

/// What a feed commits for one partition.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub read_below: u64,
    /// The end of the last stretch of history that an operator has had it skip.
    pub skipped_below: u64,
}

impl From<Standing> for Place {
    fn from(standing: Standing) -> Self {
        Self { read_below: standing.read_below, skipped_below: standing.skipped_below.unwrap_or(0) }
    }
}

pub(crate) type Places = BTreeMap<i32, Place>;

/// What the members of a group must have in common.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Destination {
    cluster: ClusterId,
    source: String,
    topic_id: TopicId,
}

#[derive(Serialize, Deserialize)]
struct Note {
    destination: Destination,
    skipped_below: u64,
}

/// For each partition that has an offset, its note, unless something that leaves none has committed it.
type Notes = BTreeMap<i32, Option<Note>>;

/// The group that a feed was given.
pub(crate) struct Group<'a> {
    feed: &'a CallFeed,
    destination: Destination,
    partitions: i32,
    /// It never joins.
    outsider: Arc<StreamConsumer<Outsider>>,
}

impl<'a> Group<'a> {
    pub fn new(feed: &'a CallFeed, cluster: ClusterId, topic_id: TopicId, partitions: i32) -> Result<Self, Error> {
        let destination = Destination { cluster, source: feed.source.clone(), topic_id };
        Ok(Self { feed, destination, partitions, outsider: feed.kafka.consumer(&feed.group, Outsider)? })
    }

    /// Whether nothing has read the topic in this group.
    pub async fn is_new(&self) -> Result<bool, Error> {
        Ok(insist(|| self.notes(&self.outsider, QUESTION_LIMIT)).await?.is_empty())
    }

    /// By partition, the other cluster in which this source has skipped history, and the offset below which it has.
    pub async fn skips_of_others(&self) -> Result<BTreeMap<i32, (ClusterId, u64)>, Error> {
        let skip = |(partition, note): (i32, Option<Note>)| {
            let (Note { destination: Destination { cluster, source, topic_id }, skipped_below }, own) =
                (note?, &self.destination);
            (cluster != own.cluster && source == own.source && topic_id == own.topic_id)
                .then_some((partition, (cluster, skipped_below)))
        };
        Ok(insist(|| self.notes(&self.outsider, QUESTION_LIMIT)).await?.into_iter().filter_map(skip).collect())
    }

    /// The name of the group to join. The places are those of all partitions.
    pub async fn choose(&self, places: &Places) -> Result<String, Error> {
        let (given, Destination { cluster, source, .. }) = (&self.feed.group, &self.destination);
        let aside = format!("{given}-{cluster}-{source}");
        loop {
            let notes = insist(|| self.notes(&self.outsider, QUESTION_LIMIT)).await?;
            // Even its own notes are renewed if they can be, since they may lack a skip.
            if self.take_over(places) || self.is_own(&notes) {
                return Ok(given.clone());
            }
            let outsider = self.feed.kafka.consumer(&aside, Outsider)?;
            match insist(|| self.notes(&outsider, QUESTION_LIMIT)).await {
                Err(error) if error.rdkafka_error_code() == Some(RDKafkaErrorCode::GroupAuthorizationFailed) => {
                    tracing::warn!("waiting for others to leave the group {given}, since Kafka forbids {aside}");
                    tokio::time::sleep(5 * RETRY_PAUSE).await;
                }
                outcome => {
                    outcome?;
                    tracing::info!("the group {given} has members that may not feed this cluster");
                    return Ok(aside);
                }
            }
        }
    }

    /// Whether a feed that has `joined` some group must choose again. `None` if Kafka does not say.
    pub async fn must_leave(
        &self,
        joined: &str,
        places: impl Future<Output = Result<Places, Error>>,
    ) -> Result<Option<bool>, Error> {
        // The outsider reads no records, but its reports pile up unless they are taken.
        while self.outsider.recv().now_or_never().is_some() {}
        let notes = block_in_place(|| self.notes(&self.outsider, LOOK_LIMIT));
        let Ok(notes) = notes.inspect_err(|error| tracing::warn!("waiting for the group's broker: {error}")) else {
            return Ok(None);
        };
        let is_own = self.is_own(&notes);
        Ok(Some(if joined == self.feed.group { !is_own } else { is_own || self.take_over(&places.await?) }))
    }

    /// These places as offsets to commit, each with its note.
    pub fn offsets(&self, places: &Places) -> Result<TopicPartitionList, KafkaError> {
        let mut offsets = TopicPartitionList::new();
        for (&partition, &Place { read_below, skipped_below }) in places {
            let note = Note { destination: self.destination.clone(), skipped_below };
            let mut offset = offsets.add_partition(&self.feed.topic, partition);
            offset.set_offset(Offset::Offset(read_below.try_into().unwrap_or(i64::MAX)))?;
            offset.set_metadata(serde_json::to_string(&note).expect("plain data always serialises"));
        }
        Ok(offsets)
    }

    fn is_own(&self, notes: &Notes) -> bool {
        let is_own = |note: &Option<Note>| note.as_ref().is_some_and(|note| note.destination == self.destination);
        !notes.is_empty() && notes.values().all(is_own)
    }

    /// It succeeds only if the group has no members.
    fn take_over(&self, places: &Places) -> bool {
        let outcome = block_in_place(|| self.outsider.commit(&self.offsets(places)?, CommitMode::Sync));
        outcome.inspect_err(|error| tracing::debug!("the group {} is not free: {error}", self.feed.group)).is_ok()
    }

    fn notes(&self, outsider: &StreamConsumer<Outsider>, limit: Duration) -> Result<Notes, KafkaError> {
        let mut wanted = TopicPartitionList::new();
        wanted.add_partition_range(&self.feed.topic, 0, self.partitions - 1);
        let mut notes = Notes::new();
        for element in outsider.committed_offsets(wanted, limit)?.elements() {
            if element.offset() != Offset::Invalid {
                notes.insert(element.partition(), serde_json::from_str(element.metadata()).ok());
            }
        }
        Ok(notes)
    }
}

/// Logs as the library does, except that a refused commit is only an answer.
struct Outsider;

impl ClientContext for Outsider {
    fn log(&self, level: RDKafkaLogLevel, facility: &str, message: &str) {
        let level = if facility == "COMMITFAIL" { RDKafkaLogLevel::Debug } else { level };
        DefaultClientContext.log(level, facility, message);
    }
}

impl ConsumerContext for Outsider {}
