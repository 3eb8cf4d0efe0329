//! The user's Kafka, which need not be the one that holds the cluster's logs.

use std::ffi::CStr;
use std::ptr::{null, null_mut};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::{Client, DefaultClientContext};
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext, MessageStream, Rebalance, StreamConsumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::producer::{FutureProducer, Producer};
use rdkafka::{ClientConfig, ClientContext, Message};
use tidewater_model::BATCH_UPDATES_MAX;
use tidewater_storage::kafka::{KafkaSpec, contact_all_brokers};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::prefetch::{self, LargeFetches};
use crate::{Error, gzip};

/// How long a question to Kafka may take.
pub(crate) const QUESTION_LIMIT: Duration = Duration::from_secs(30);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_secs(1);
const ROAMING_PAUSE: Duration = Duration::from_secs(3);
/// Kafka's way of saying "as the brokers are set up".
const BROKERS_CHOICE: i32 = -1;
/// A record of a transaction that is aborted is no call. A consumer sends no records, and `message.max.bytes` only
/// keeps its fetches from being smaller.
const CONSUMER_FIXED: &[(&str, &str)] =
    &[("enable.auto.commit", "false"), ("isolation.level", "read_committed"), ("message.max.bytes", "1000")];
/// The library unpacks all that a fetch brings at once, and zstd can unpack to 32,768 times the size. A first batch comes
/// whole however large it is. Whenever a fetch fills its queue the library rests, by default for a whole second.
const CONSUMER_TUNED: &[(&str, &str)] =
    &[("check.crcs", "true"), ("fetch.max.bytes", "16384"), ("fetch.queue.backoff.ms", "5")];
/// Records are taken from a consumer until their keys, values and headers pass this.
const ARRIVAL_BYTES_MAX: usize = 32 << 20;
/// What the library takes for a header besides its name and value.
const HEADER_OVERHEAD_BYTES: usize = 64;
/// What the feed takes for the call in one line of a record.
const ROW_OVERHEAD_BYTES: usize = 150;
/// A feed gives its consumer all its partitions' places at once, which only these protocols allow. The library must
/// never choose a place by itself: it would pass over deleted records, and can do so even after it has been given one.
const GROUP_MEMBER_FIXED: &[(&str, &str)] =
    &[("group.protocol", "classic"), ("partition.assignment.strategy", "range"), ("auto.offset.reset", "error")];
/// Such a consumer goes from partition to partition while calls wait, so its fetches must not linger.
const STEPPING_FIXED: &[(&str, &str)] = &[
    ("consume.callback.max.messages", "1"),
    ("auto.offset.reset", "error"),
    ("enable.partition.eof", "true"),
    ("fetch.wait.max.ms", "5"),
    ("queued.min.messages", "1000"),
];

/// A Kafka cluster with a feed's topics. Using it needs tokio's multi-threaded runtime.
pub struct Kafka {
    /// Where it is, and how to log in.
    pub spec: KafkaSpec,
    /// The group that is named by consumers which never join one. Kafka must allow it all the same.
    pub nominal_group: String,
}

impl Kafka {
    pub(crate) fn consumer<C: ConsumerContext + 'static>(
        &self,
        group: &str,
        context: C,
    ) -> Result<Arc<StreamConsumer<C>>, Error> {
        self.group_member(group, &[], context)
    }

    /// The one that reads the calls, and tells of each change in its partitions. See [`LargeFetches`] for where it may be used.
    pub(crate) fn call_consumer(
        &self,
        group: &str,
        changes: watch::Sender<()>,
    ) -> Result<Arc<StreamConsumer<Rebalances>>, Error> {
        let large_fetches = LargeFetches::allow();
        let fetches = if large_fetches.is_some() { LargeFetches::SETTINGS } else { &[] };
        self.group_member(group, fetches, Rebalances { changes, _large_fetches: large_fetches })
    }

    fn group_member<C: ConsumerContext + 'static>(
        &self,
        group: &str,
        tuned: &[(&str, &str)],
        context: C,
    ) -> Result<Arc<StreamConsumer<C>>, Error> {
        // A feed that was killed keeps its partitions from its successor for as long as its session lasts.
        let tuned = [CONSUMER_TUNED, tuned, &[("session.timeout.ms", "10000")]].concat();
        let fixed = [CONSUMER_FIXED, GROUP_MEMBER_FIXED, &[("group.id", group)]].concat();
        Ok(with_failover(self.consumer_config(&tuned, &fixed).create_with_context(context)?, StreamConsumer::client))
    }

    /// A consumer that is assigned its partitions, and tells when it reaches the end of one. It never joins its group.
    pub(crate) fn lone_consumer(&self) -> Result<Arc<StreamConsumer<Reports>>, Error> {
        self.assigned_consumer(&[], "earliest")
    }

    /// The same, for one that is moved often, and never by the library.
    pub(crate) fn probing_consumer(&self) -> Result<Arc<StreamConsumer<Reports>>, Error> {
        self.assigned_consumer(&[("fetch.wait.max.ms", "20"), ("queued.min.messages", "1000")], "error")
    }

    fn assigned_consumer(&self, tuned: &[(&str, &str)], reset: &str) -> Result<Arc<StreamConsumer<Reports>>, Error> {
        let tuned = [CONSUMER_TUNED, &[("group.id", &*self.nominal_group)], tuned].concat();
        let fixed = [CONSUMER_FIXED, &[("enable.partition.eof", "true"), ("auto.offset.reset", reset)]].concat();
        Ok(with_failover(
            self.consumer_config(&tuned, &fixed).create_with_context(Reports::default())?,
            StreamConsumer::client,
        ))
    }

    /// A consumer that hands over one record or marker at a time, and shows aborted records too. It has no group.
    pub(crate) fn stepping_consumer(&self) -> Result<Arc<BaseConsumer>, Error> {
        let mut config = self.consumer_config(CONSUMER_TUNED, &[CONSUMER_FIXED, STEPPING_FIXED].concat());
        config.set("isolation.level", "read_uncommitted").remove("group.id");
        Ok(with_failover(config.create()?, BaseConsumer::client))
    }

    /// It waits out any outage, and keeps each partition in order.
    pub(crate) fn producer(&self) -> Result<Arc<TopicProducer>, Error> {
        // A dead letter is as large as its record was, so only the topic may limit it.
        let config = self.config(
            &[("message.max.bytes", "1000000000")],
            &[("enable.idempotence", "true"), ("message.timeout.ms", "0")],
        );
        Ok(with_failover(config.create_with_context(ProducerLog)?, FutureProducer::client))
    }

    /// How many partitions a topic has, if it exists. Waits through any outage.
    pub(crate) async fn partitions(&self, topic: &str) -> Result<Option<usize>, Error> {
        let admin = self.admin()?;
        loop {
            let metadata = insist(|| admin.inner().fetch_metadata(Some(topic), QUESTION_LIMIT)).await?;
            let Some(found) = metadata.topics().first() else { return Ok(None) };
            match found.error().map(RDKafkaErrorCode::from) {
                None => return Ok(Some(found.partitions().len())),
                Some(RDKafkaErrorCode::UnknownTopicOrPartition) => return Ok(None),
                Some(code) if is_passing(code) => tracing::warn!("waiting for the topic {topic}: {code}"),
                Some(code) => return Err(Error::Kafka(format!("cannot use the topic {topic}: {code}"))),
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// How many partitions a topic has, which must exist.
    pub(crate) async fn existing_partitions(&self, topic: &str) -> Result<usize, Error> {
        self.partitions(topic).await?.ok_or_else(|| Error::Setup(format!("{} has no topic {topic}", self.spec.brokers)))
    }

    /// Makes a topic, unless it exists. Returns whether it did not.
    pub(crate) async fn provide(&self, topic: &str) -> Result<bool, Error> {
        self.provide_with(topic, &[]).await
    }

    /// The same, with settings of its own.
    pub(crate) async fn provide_with(&self, topic: &str, settings: &[(&str, &str)]) -> Result<bool, Error> {
        if self.partitions(topic).await?.is_some() {
            return Ok(false);
        }
        let admin = self.admin()?;
        let create = async |new: NewTopic<'_>| {
            let new = NewTopic { config: [&new.config[..], settings].concat(), ..new };
            loop {
                let refusal = match admin.create_topics([&new], &AdminOptions::new()).await {
                    Ok(mut outcomes) => outcomes.pop().and_then(Result::err).map(|(_, code)| code),
                    Err(KafkaError::AdminOp(code)) => Some(code),
                    Err(error) => return Err(error),
                };
                match refusal {
                    Some(code) if is_passing(code) => tracing::warn!("waiting for Kafka to make {topic}: {code}"),
                    refusal => return Ok(refusal.filter(|&code| code != RDKafkaErrorCode::TopicAlreadyExists)),
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        };
        let mut refusal = create(NewTopic::new(topic, 1, TopicReplication::Fixed(BROKERS_CHOICE))).await?;
        // The brokers' default asks for more replicas than there are brokers, so each broker gets one.
        if refusal == Some(RDKafkaErrorCode::InvalidReplicationFactor) {
            let brokers = insist(|| admin.inner().fetch_metadata(Some(topic), QUESTION_LIMIT)).await?.brokers().len();
            tracing::info!("making {topic} with {brokers} replicas, since Kafka has too few brokers for its default");
            let majority = (brokers / 2 + 1).to_string();
            let new = NewTopic::new(topic, 1, TopicReplication::Fixed(brokers as i32));
            refusal = create(new.set("min.insync.replicas", &majority)).await?;
        }
        if let Some(code) = refusal {
            return Err(Error::Kafka(format!("cannot create the topic {topic}: {code}")));
        }
        // Brokers hear of a new topic a moment after it is made.
        while self.partitions(topic).await?.is_none() {
            tokio::time::sleep(RETRY_PAUSE / 10).await;
        }
        Ok(true)
    }

    pub(crate) fn admin(&self) -> Result<AdminClient<DefaultClientContext>, Error> {
        Ok(self.config(&[], &[]).create()?)
    }

    fn consumer_config(&self, tuned: &[(&str, &str)], fixed: &[(&str, &str)]) -> ClientConfig {
        let config = self.config(tuned, &[fixed, prefetch::fixed_settings()].concat());
        gzip::limit_as(&config);
        config
    }

    pub(crate) fn config(&self, tuned: &[(&str, &str)], fixed: &[(&str, &str)]) -> ClientConfig {
        let common = [
            ("client.id", "tidewater-feed"),
            ("allow.auto.create.topics", "false"),
            ("topic.metadata.refresh.interval.ms", "1000"),
            // Left alone, this would be three of those intervals.
            ("metadata.max.age.ms", "60000"),
        ];
        self.spec.layered_config(&[&common, tuned].concat(), fixed)
    }
}

pub(crate) type TopicProducer = FutureProducer<ProducerLog>;

/// Logs as the library does, except for the one retry that a new Kafka asks of its first producer.
pub(crate) struct ProducerLog;

impl ClientContext for ProducerLog {
    fn log(&self, level: RDKafkaLogLevel, facility: &str, message: &str) {
        let is_first_start = facility == "GETPID" && message.contains("load in progress");
        DefaultClientContext.log(if is_first_start { RDKafkaLogLevel::Debug } else { level }, facility, message);
    }
}

/// Tells of each change in the partitions that a consumer has. That happens only while its stream is being polled.
pub(crate) struct Rebalances {
    changes: watch::Sender<()>,
    /// A context outlives its client's threads.
    _large_fetches: Option<LargeFetches>,
}

impl ClientContext for Rebalances {
    /// A new group has no place, which the library reports as an error. The feed then gives it one.
    fn error(&self, error: KafkaError, reason: &str) {
        if !is_lost_place(&error) {
            DefaultClientContext.error(error, reason);
        }
    }
}

impl ConsumerContext for Rebalances {
    fn post_rebalance(&self, _: &BaseConsumer<Self>, _: &Rebalance<'_>) {
        self.changes.send_replace(());
    }
}

/// Keeps the text of the last error that a consumer's stream has given. The library reports the end of a partition as
/// one too, which must not be logged.
#[derive(Default)]
pub(crate) struct Reports(Mutex<String>);

impl Reports {
    pub(crate) fn last_reason(&self) -> String {
        self.0.lock().clone()
    }
}

impl ClientContext for Reports {
    fn error(&self, error: KafkaError, reason: &str) {
        if error.rdkafka_error_code() != Some(RDKafkaErrorCode::PartitionEOF) && !is_unreadable_batch(&error) {
            tracing::warn!("{error}: {reason}");
        }
        *self.0.lock() = reason.into();
    }
}

impl ConsumerContext for Reports {}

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

/// Waits for one arrival, and takes with it as many as are ready and make a batch. Nothing is lost if it is cancelled.
pub(crate) async fn next_arrivals<C: ConsumerContext, T>(
    stream: &mut MessageStream<'_, C>,
    keep: impl Fn(Result<BorrowedMessage<'_>, KafkaError>) -> T,
) -> Vec<T> {
    let (mut arrived, mut bytes, mut next) = (Vec::new(), 0, stream.next().await);
    while let Some(arrival) = next.take() {
        bytes += arrival.as_ref().map_or(0, |record| {
            let lines = record.payload().unwrap_or_default().iter().filter(|&&byte| byte == b'\n').count();
            record.key_len() + record.payload_len() + header_bytes(record) + lines * ROW_OVERHEAD_BYTES
        });
        arrived.push(keep(arrival));
        if arrived.len() < BATCH_UPDATES_MAX && bytes < ARRIVAL_BYTES_MAX {
            next = stream.next().now_or_never().flatten();
        }
    }
    arrived
}

/// The Rust binding panics at a header's name that is not UTF-8, so this asks the C library.
#[allow(unsafe_code)]
fn header_bytes(record: &BorrowedMessage<'_>) -> usize {
    use rdkafka::bindings::{rd_kafka_header_get_all, rd_kafka_message_headers};
    let is_found = |code| RDKafkaErrorCode::from(code) == RDKafkaErrorCode::NoError;
    let (mut headers, mut name, mut value, mut length) = (null_mut(), null(), null(), 0);
    let (mut count, mut bytes) = (0, 0);
    // SAFETY: the record owns its headers, whose names end in a zero. No pointer is followed after an error.
    unsafe {
        if is_found(rd_kafka_message_headers(record.ptr(), &raw mut headers)) {
            while is_found(rd_kafka_header_get_all(headers, count, &raw mut name, &raw mut value, &raw mut length)) {
                (count, bytes) = (count + 1, bytes + CStr::from_ptr(name).count_bytes() + length);
            }
        }
    }
    bytes + count * HEADER_OVERHEAD_BYTES
}

/// The id of the broker from which a record was fetched.
#[allow(unsafe_code)]
pub(crate) fn server_of(record: &BorrowedMessage<'_>) -> i32 {
    // SAFETY: the record is alive.
    unsafe { rdkafka::bindings::rd_kafka_message_broker_id(record.ptr()) }
}

/// The epoch of the leader that wrote a record, unless its format has none.
#[allow(unsafe_code)]
pub(crate) fn leader_epoch_of(record: &BorrowedMessage<'_>) -> Option<u32> {
    // SAFETY: the record is alive.
    unsafe { rdkafka::bindings::rd_kafka_message_leader_epoch(record.ptr()) }.try_into().ok()
}

/// The records that have arrived, and whether they end at a batch that cannot be unpacked. The library may have passed
/// over that one, so whatever came after it is left out, and the consumer must be given its places anew.
pub(crate) fn sift<T>(arrived: Vec<Result<T, KafkaError>>) -> Result<(Vec<T>, bool), KafkaError> {
    let mut records = Vec::new();
    for arrival in arrived {
        match arrival {
            Ok(record) => records.push(record),
            Err(error) if is_unreadable_batch(&error) => return Ok((records, true)),
            Err(error) => wait_out(error)?,
        }
    }
    Ok((records, false))
}

/// The library gets over passing errors by itself.
pub(crate) fn wait_out(error: KafkaError) -> Result<(), KafkaError> {
    if is_lasting(&error) {
        return Err(error);
    }
    tracing::warn!("waiting for Kafka: {error}");
    Ok(())
}

/// It is too large once unpacked, or is damaged.
pub(crate) fn is_unreadable_batch(error: &KafkaError) -> bool {
    matches!(error.rdkafka_error_code(), Some(RDKafkaErrorCode::BadCompression | RDKafkaErrorCode::BadMessage))
}

/// The group has no offset for a partition, or the partition has no longer the one that was asked for.
pub(crate) fn is_lost_place(error: &KafkaError) -> bool {
    error.rdkafka_error_code() == Some(RDKafkaErrorCode::AutoOffsetReset)
}

/// Whether Kafka could not deal with a topic only because it is slow, out of reach or electing.
fn is_passing(code: RDKafkaErrorCode) -> bool {
    use RDKafkaErrorCode as Code;
    matches!(code, Code::OperationTimedOut | Code::TimedOutQueue | Code::RequestTimedOut)
        || matches!(code, Code::BrokerTransportFailure | Code::AllBrokersDown | Code::NetworkException)
        || matches!(code, Code::LeaderNotAvailable | Code::NotController | Code::ThrottlingQuotaExceeded)
}

/// Whether an error needs a person.
fn is_lasting(error: &KafkaError) -> bool {
    use RDKafkaErrorCode as Code;
    let code = error.rdkafka_error_code();
    is_unreadable_batch(error)
        || matches!(code, Some(Code::NotImplemented | Code::LogTruncation | Code::CriticalSystemResource))
        || matches!(code, Some(Code::GroupAuthorizationFailed | Code::TopicAuthorizationFailed))
        || matches!(error, KafkaError::MessageConsumptionFatal(_))
}
