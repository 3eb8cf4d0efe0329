//! Questions about one topic. They have a client of their own, since a consumer's wait behind its fetches.

use std::collections::BTreeSet;
use std::ffi::CString;
use std::num::NonZero;
use std::ops::Range;
use std::time::{Duration, Instant};

use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::bindings as native;
use rdkafka::client::DefaultClientContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::types::RDKafkaAdminOp;
use tidewater_model::hash::mix_all;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use crate::kafka::{RETRY_PAUSE, insist};
use crate::{Error, Kafka};

/// Calls wait for these questions, so one that a frozen broker has is soon put to another.
const QUESTION_LIMIT: Duration = Duration::from_secs(3);
/// For a question to every broker, most of which must first be connected to.
const CANVASS_LIMIT: Duration = Duration::from_secs(10);

/// A hash of the id that Kafka gives a topic when it is made. A topic that is made anew under an old name has another.
pub(crate) type TopicId = NonZero<u64>;

pub(crate) struct Topic {
    name: String,
    native_name: CString,
    admin: AdminClient<DefaultClientContext>,
}

impl Topic {
    pub fn new(kafka: &Kafka, name: &str) -> Result<Self, Error> {
        let native_name = CString::new(name).map_err(|_| Error::Setup("a topic cannot have that name".into()))?;
        // A partition then ends after the records of open transactions too, which are not lost.
        let admin = kafka.config(&[], &[("isolation.level", "read_uncommitted")]).create()?;
        Ok(Self { name: name.into(), native_name, admin })
    }

    /// Waits while there is no such topic. Any broker may answer.
    pub async fn id(&self) -> Result<TopicId, Error> {
        Ok(insist(|| self.ask_ids(&[None], QUESTION_LIMIT).remove(0)).await?)
    }

    /// Whether the records that these brokers have served are of the topic with this id, or `None` if one does not say.
    ///
    /// No other broker can tell, since it may not have heard that the topic was made anew.
    pub fn was_served_as(&self, id: TopicId, servers: &BTreeSet<i32>) -> Option<bool> {
        let servers = Vec::from_iter(servers.iter().copied().map(Some));
        let answers = block_in_place(|| self.ask_ids(&servers, QUESTION_LIMIT));
        let ids = Result::<Vec<_>, _>::from_iter(answers);
        let ids = ids.inspect_err(|error| tracing::warn!("records of {} must be fetched again: {error}", self.name));
        Some(ids.ok()?.iter().all(|&it| it == id))
    }

    /// The offsets that a partition still has. Waits through any outage.
    pub async fn offsets(&self, partition: i32) -> Result<Range<u64>, Error> {
        Ok(insist(|| self.ask_offsets(partition)).await?)
    }

    /// The same, for a partition that should reach `end`.
    ///
    /// A leader that is cut off never hears that it has been replaced, and ends too soon. The library believes the
    /// newest word on who leads, so before that is taken for a loss, every broker must answer. Any number may be cut
    /// off together, and only a Kafka that still works drops the others from its list.
    pub async fn offsets_reaching(&self, partition: i32, end: u64) -> Result<Range<u64>, Error> {
        let mut is_confirmed = false;
        loop {
            let offsets = self.offsets(partition).await?;
            if offsets.end >= end || is_confirmed {
                return Ok(offsets);
            }
            let metadata = insist(|| self.admin.inner().fetch_metadata(Some(&self.name), QUESTION_LIMIT)).await?;
            let brokers = Vec::from_iter(metadata.brokers().iter().map(|broker| Some(broker.id())));
            let answers = block_in_place(|| self.ask_ids(&brokers, CANVASS_LIMIT));
            is_confirmed = answers.iter().all(Result::is_ok);
            if !is_confirmed {
                tracing::warn!("waiting for every broker to say who leads partition {partition} of {}", self.name);
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// A partition's offsets, in one attempt that blocks.
    pub fn ask_offsets(&self, partition: i32) -> Result<Range<u64>, KafkaError> {
        let (first, end) = self.admin.inner().fetch_watermarks(&self.name, partition, QUESTION_LIMIT)?;
        Ok(first.max(0).cast_unsigned()..end.max(0).cast_unsigned())
    }

    /// Whether Kafka may remove records from the midst of others. Waits until Kafka says, or `ensure_same` fails.
    pub async fn is_compacted(&self, ensure_same: impl AsyncFn() -> Result<(), Error>) -> Result<bool, Error> {
        await_compaction_policy(&self.name, async || self.cleanup_policy().await, ensure_same).await
    }

    /// The Rust binding shows a refusal, for any reason, as a topic without settings.
    async fn cleanup_policy(&self) -> Result<Option<String>, KafkaError> {
        let (topic, options) =
            (ResourceSpecifier::Topic(&self.name), AdminOptions::new().request_timeout(Some(QUESTION_LIMIT)));
        let described = insist(|| Handle::current().block_on(self.admin.describe_configs([&topic], &options))).await?;
        Ok(described.iter().flatten().find_map(|topic| topic.get("cleanup.policy")?.value.clone()))
    }

    /// Asks these brokers all at once, where `None` is any. It blocks, and gives as many answers, in no order.
    ///
    /// The Rust binding does not show a topic's id, so this asks the C library. Kafka before 2.8 answers with zeros.
    #[allow(unsafe_code)]
    fn ask_ids(&self, brokers: &[Option<i32>], limit: Duration) -> Vec<Result<TopicId, KafkaError>> {
        let deadline = Instant::now() + limit;
        let hash = |halves: [i64; 2]| TopicId::MIN.saturating_add(mix_all(halves.map(i64::cast_unsigned)) >> 1);
        // SAFETY: the client outlives the call, and the library copies the name, the collection and the options. Each
        // object is destroyed once, and an event only after what it owns has been read. The library lets a queue be
        // destroyed while a request that would answer to it is still out.
        unsafe {
            let client = self.admin.inner().native_ptr();
            let queue = native::rd_kafka_queue_new(client);
            let topics = native::rd_kafka_TopicCollection_of_topic_names(&mut self.native_name.as_ptr(), 1);
            for &broker in brokers {
                let options =
                    native::rd_kafka_AdminOptions_new(client, RDKafkaAdminOp::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS);
                if let Some(id) = broker {
                    let code = native::rd_kafka_AdminOptions_set_broker(options, id, std::ptr::null_mut(), 0);
                    assert_eq!(RDKafkaErrorCode::from(code), RDKafkaErrorCode::NoError, "no broker's id is negative");
                }
                native::rd_kafka_DescribeTopics(client, topics, options, queue);
                native::rd_kafka_AdminOptions_destroy(options);
            }
            native::rd_kafka_TopicCollection_destroy(topics);
            let answers = Vec::from_iter(brokers.iter().map(|_| {
                let left = deadline.saturating_duration_since(Instant::now());
                let event = native::rd_kafka_queue_poll(queue, left.as_millis() as i32);
                if event.is_null() {
                    return Err(KafkaError::MetadataFetch(RDKafkaErrorCode::OperationTimedOut));
                }
                let uuid = described_uuid(event);
                native::rd_kafka_event_destroy(event);
                uuid.map(hash).map_err(KafkaError::MetadataFetch)
            }));
            native::rd_kafka_queue_destroy(queue);
            answers
        }
    }
}

/// # Safety
///
/// `event` must be the live answer to a request to describe topics.
#[allow(unsafe_code)]
unsafe fn described_uuid(event: *mut native::rd_kafka_event_t) -> Result<[i64; 2], RDKafkaErrorCode> {
    // SAFETY: every pointer is owned by the event, and each is checked before it is followed.
    unsafe {
        let result = native::rd_kafka_event_DescribeTopics_result(event);
        let code = RDKafkaErrorCode::from(native::rd_kafka_event_error(event));
        if code != RDKafkaErrorCode::NoError || result.is_null() {
            return Err(code);
        }
        let mut count = 0;
        let descriptions = native::rd_kafka_DescribeTopics_result_topics(result, &raw mut count);
        if count == 0 {
            return Err(RDKafkaErrorCode::UnknownTopicOrPartition);
        }
        let error = native::rd_kafka_TopicDescription_error(*descriptions);
        if !error.is_null() {
            return Err(native::rd_kafka_error_code(error).into());
        }
        let uuid = native::rd_kafka_TopicDescription_topic_id(*descriptions);
        Ok([native::rd_kafka_Uuid_most_significant_bits(uuid), native::rd_kafka_Uuid_least_significant_bits(uuid)])
    }
}

/// Whether a topic's policy is to compact it. A guess could lose calls, and a refusal may pass, so this waits for one.
async fn await_compaction_policy(
    name: &str,
    mut ask: impl AsyncFnMut() -> Result<Option<String>, KafkaError>,
    ensure_same: impl AsyncFn() -> Result<(), Error>,
) -> Result<bool, Error> {
    loop {
        if let Some(policy) = ask().await? {
            return Ok(policy.contains("compact"));
        }
        // A topic that has been deleted has no policy either.
        ensure_same().await?;
        tracing::warn!("waiting for Kafka to say whether {name} is compacted; allow this feed DescribeConfigs on it");
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_policy_that_kafka_withholds_is_waited_for_and_never_guessed() {
        for (policy, is_compacted) in [("compact,delete", true), ("delete", false)] {
            let mut answers = [None, Some(policy.to_owned())].into_iter();
            let outcome = await_compaction_policy("calls", async || Ok(answers.next().unwrap()), async || Ok(())).await;
            assert_eq!((outcome.unwrap(), answers.len()), (is_compacted, 0));
        }
    }

    #[tokio::test]
    async fn no_right_is_blamed_for_the_policy_of_a_topic_that_is_gone() {
        let mut answers = [None].into_iter();
        let ask = async || Ok(answers.next().expect("it must not wait for the policy of a topic that is gone"));
        let outcome = await_compaction_policy("calls", ask, async || Err(Error::Stuck("made anew".into()))).await;
        assert_eq!(outcome.unwrap_err().to_string(), "made anew");
    }
}
