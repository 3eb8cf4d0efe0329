//! The user's Kafka, which need not be the one that holds the cluster's logs.

use std::sync::Arc;
use std::time::Duration;

use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::{Client, DefaultClientContext};
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext, Rebalance, StreamConsumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{FutureProducer, Producer};
use rdkafka::{ClientConfig, ClientContext};
use tidewater_storage::kafka::{KafkaSpec, contact_all_brokers};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::Error;

/// How long a question to Kafka may take.
pub(crate) const QUESTION_LIMIT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const ROAMING_PAUSE: Duration = Duration::from_secs(3);
/// Kafka's way of saying "as the brokers are set up".
const BROKERS_CHOICE: i32 = -1;

/// A Kafka cluster with a feed's topics. Using it needs tokio's multi-threaded runtime.
pub struct Kafka(pub KafkaSpec);

impl Kafka {
    pub(crate) fn consumer<C: ConsumerContext + 'static>(
        &self,
        group: &str,
        context: C,
    ) -> Result<Arc<StreamConsumer<C>>, Error> {
        // A feed that was killed keeps its partitions from its successor for as long as its session lasts.
        let tuned = [("session.timeout.ms", "10000"), ("check.crcs", "true")];
        let fixed = [("group.id", group), ("enable.auto.commit", "false"), ("auto.offset.reset", "earliest")];
        Ok(with_failover(self.config(&tuned, &fixed).create_with_context(context)?, StreamConsumer::client))
    }

    /// It waits out any outage, and keeps each partition in order.
    pub(crate) fn producer(&self) -> Result<Arc<FutureProducer>, Error> {
        let config = self.config(&[], &[("enable.idempotence", "true"), ("message.timeout.ms", "0")]);
        Ok(with_failover(config.create()?, FutureProducer::client))
    }

    /// How many partitions a topic has, if it exists.
    pub(crate) fn partitions(&self, topic: &str) -> Result<Option<usize>, Error> {
        let admin = self.admin()?;
        let metadata = block_in_place(|| admin.inner().fetch_metadata(Some(topic), QUESTION_LIMIT));
        let metadata = metadata.map_err(|error| Error::Kafka(format!("no answer from {}: {error}", self.0.brokers)))?;
        let Some(found) = metadata.topics().first() else { return Ok(None) };
        match found.error().map(RDKafkaErrorCode::from) {
            None => Ok(Some(found.partitions().len())),
            Some(RDKafkaErrorCode::UnknownTopicOrPartition) => Ok(None),
            Some(code) => Err(Error::Kafka(format!("cannot use the topic {topic}: {code}"))),
        }
    }

    /// Makes a topic, unless it exists.
    pub(crate) async fn provide(&self, topic: &str) -> Result<(), Error> {
        if self.partitions(topic)?.is_some() {
            return Ok(());
        }
        let (admin, new) = (self.admin()?, NewTopic::new(topic, 1, TopicReplication::Fixed(BROKERS_CHOICE)));
        match admin.create_topics([&new], &AdminOptions::new()).await?.pop() {
            Some(Err((_, code))) if code != RDKafkaErrorCode::TopicAlreadyExists => {
                Err(Error::Kafka(format!("cannot create the topic {topic}: {code}")))
            }
            _ => Ok(()),
        }
    }

    fn admin(&self) -> Result<AdminClient<DefaultClientContext>, Error> {
        Ok(self.config(&[], &[]).create()?)
    }

    fn config(&self, tuned: &[(&str, &str)], fixed: &[(&str, &str)]) -> ClientConfig {
        let common = [
            ("client.id", "tidewater-feed"),
            ("allow.auto.create.topics", "false"),
            ("topic.metadata.refresh.interval.ms", "1000"),
            // Left alone, this would be three of those intervals.
            ("metadata.max.age.ms", "60000"),
        ];
        self.0.layered_config(&[&common, tuned].concat(), fixed)
    }
}

/// Tells of each change in the partitions that a consumer has. That happens only while its stream is being polled.
pub(crate) struct Rebalances(pub(crate) watch::Sender<()>);

impl ClientContext for Rebalances {}

impl ConsumerContext for Rebalances {
    fn post_rebalance(&self, _: &BaseConsumer<Self>, _: &Rebalance<'_>) {
        self.0.send_replace(());
    }
}

/// Calls [`contact_all_brokers`] now and then while a client is in use, so that it never trusts one broker for ever.
fn with_failover<T: Send + Sync + 'static, C: ClientContext + 'static>(
    owner: T,
    client: fn(&T) -> &Client<C>,
) -> Arc<T> {
    let owner = Arc::new(owner);
    let watched = Arc::downgrade(&owner);
    std::thread::spawn(move || {
        while watched.upgrade().map(|owner| contact_all_brokers(client(&owner))).is_some() {
            std::thread::sleep(ROAMING_PAUSE);
        }
    });
    owner
}

/// Repeats a call that blocks, for as long as waiting can mend what is wrong.
pub(crate) async fn insist<T>(call: impl Fn() -> Result<T, KafkaError>) -> Result<T, KafkaError> {
    loop {
        match block_in_place(&call) {
            Err(error) if !is_lasting(&error) => tracing::warn!("waiting for Kafka: {error}"),
            outcome => return outcome,
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

/// Whether an error needs a person. Left to itself, the library would skip the records that it cannot unpack.
pub(crate) fn is_lasting(error: &KafkaError) -> bool {
    use RDKafkaErrorCode as Code;
    let code = error.rdkafka_error_code();
    matches!(code, Some(Code::BadCompression | Code::BadMessage | Code::NotImplemented))
        || matches!(code, Some(Code::GroupAuthorizationFailed | Code::TopicAuthorizationFailed))
        || matches!(error, KafkaError::MessageConsumptionFatal(_))
}
