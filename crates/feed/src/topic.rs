//! Questions about one topic. They have a client of their own, since a consumer's wait behind its fetches.

use std::ffi::CString;
use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;

use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::bindings as native;
use rdkafka::client::DefaultClientContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use tidewater_model::hash::mix_all;
use tokio::runtime::Handle;

use crate::kafka::{RETRY_PAUSE, insist};
use crate::{Error, Kafka};

/// Calls wait for these questions, so one that a frozen broker has is soon put to another.
const QUESTION_LIMIT: Duration = Duration::from_secs(3);

/// A hash of the id that Kafka gives a topic when it is made. A topic that is made anew under an old name has another.
pub(crate) type TopicId = NonZero<u64>;

pub(crate) struct Topic {
    name: String,
    admin: AdminClient<DefaultClientContext>,
}

impl Topic {
    pub fn new(kafka: &Kafka, name: &str) -> Result<Self, Error> {
        Ok(Self { name: name.into(), admin: kafka.admin()? })
    }

    /// Waits while there is no such topic.
    pub async fn id(&self) -> Result<TopicId, Error> {
        let name = CString::new(&*self.name).map_err(|_| Error::Setup("a topic cannot have that name".into()))?;
        let halves = insist(|| self.uuid(&name).map_err(KafkaError::MetadataFetch)).await?;
        Ok(TopicId::MIN.saturating_add(mix_all(halves.map(i64::cast_unsigned)) >> 1))
    }

    /// The offsets that a partition still has. Waits through any outage.
    pub async fn offsets(&self, partition: i32) -> Result<Range<u64>, Error> {
        Ok(insist(|| self.ask_offsets(partition)).await?)
    }

    /// The same, in one attempt that blocks.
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

    /// The Rust binding does not show a topic's id, so this asks the C library. Kafka before 2.8 answers with zeros.
    #[allow(unsafe_code)]
    fn uuid(&self, name: &CString) -> Result<[i64; 2], RDKafkaErrorCode> {
        // SAFETY: the client outlives the call, and the library copies the name and the collection. Each object is
        // destroyed once, and the event only after what it owns has been read. The library lets a queue be destroyed
        // while a request that would answer to it is still out.
        unsafe {
            let client = self.admin.inner().native_ptr();
            let queue = native::rd_kafka_queue_new(client);
            let topics = native::rd_kafka_TopicCollection_of_topic_names(&mut name.as_ptr(), 1);
            native::rd_kafka_DescribeTopics(client, topics, std::ptr::null(), queue);
            native::rd_kafka_TopicCollection_destroy(topics);
            let event = native::rd_kafka_queue_poll(queue, QUESTION_LIMIT.as_millis() as i32);
            native::rd_kafka_queue_destroy(queue);
            if event.is_null() {
                return Err(RDKafkaErrorCode::OperationTimedOut);
            }
            let uuid = described_uuid(event);
            native::rd_kafka_event_destroy(event);
            uuid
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
