//! A log as a Kafka topic with one partition. A position is Kafka's offset plus 1.
//!
//! What is public here is what any other client of Kafka needs too, such as a feed.

mod controllers;
mod description;
mod durability;
mod failover;
mod leader_search;
mod markers;
mod openssl;
mod producer;
mod reader;
mod rights;
mod spec;
mod topics;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rdkafka::admin::{AdminClient, AdminOptions};
use rdkafka::consumer::ConsumerContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientContext, Offset, TopicPartitionList};
use tidewater_host::{Log, LogCopies, LogError, LogReader};
use tidewater_model::Position;
use tokio::runtime::Handle;

use crate::{OpenError, check_size, in_time, on_thread, tail, within};
use description::{Question, describe};
use durability::Durability;
use failover::SILENCE_LIMIT;
pub use failover::contact_all_brokers;
use leader_search::LeaderNews;
use producer::{Failure, Producer, UNANSWERED};
use reader::KafkaCursor;
use rights::{WriteRight, may_write};
pub use spec::{KafkaSpec, explain};

/// How long one question to a broker may take.
const QUESTION_LIMIT: Duration = Duration::from_secs(2);
/// How long an append shows that the log is in reach. A broker that enforces a quota mutes the producer's connection
/// after each append, and a question on that connection then times out.
const PROOF_OF_REACH: Duration = Duration::from_secs(5);
/// A trim connects anew and waits for every live replica, and no client waits for it.
const TRIM_LIMIT: Duration = Duration::from_secs(15);
/// For a client that asks who leads by itself.
const RARE_REFRESH: Duration = Duration::from_secs(10);

pub(crate) struct KafkaLog {
    spec: KafkaSpec,
    topic: String,
    runtime: Handle,
    /// Made on first use, and again after it has failed.
    producer: Mutex<Option<Arc<Producer>>>,
    durability: Arc<Durability>,
    leader_news: LeaderNews,
    /// A leader that has been deposed without knowing it reports an old end.
    end_seen: AtomicU64,
    /// When the last append ended, if it succeeded.
    appended_at: Mutex<Option<Instant>>,
    write_right: Arc<WriteRight>,
    /// For questions about the controllers, which can hold up a connection. It is made on first use.
    admin: Arc<OnceLock<Option<AdminClient<Context>>>>,
    controllers: Arc<controllers::Controllers>,
    gaps: reader::Gaps,
}

impl KafkaLog {
    pub fn open(spec: &KafkaSpec, name: &str, runtime: &Handle) -> Result<Self, OpenError> {
        spec.producer_config().create_native_config().map_err(|error| OpenError::new(spec, explain(error)))?;
        let (spec, topic, runtime) = (spec.clone(), spec.topic(name), runtime.clone());
        let leader_news = LeaderNews::default();
        Ok(Self {
            durability: Durability::new(&spec, &topic, &leader_news, &runtime),
            leader_news,
            spec,
            topic,
            runtime,
            producer: Mutex::new(None),
            end_seen: AtomicU64::new(0),
            appended_at: Mutex::new(None),
            write_right: Arc::default(),
            admin: Arc::default(),
            controllers: Arc::default(),
            gaps: reader::Gaps::default(),
        })
    }

    fn connect(&self) -> Result<Arc<Producer>, LogError> {
        let mut slot = self.producer.lock();
        if let Some(producer) = &*slot {
            return Ok(producer.clone());
        }
        let config = self.spec.with_refresh(self.spec.producer_config(), RARE_REFRESH);
        // Supersteps wait for control records, which come one or two at a time.
        let is_control = self.topic == self.spec.topic("control");
        let config = if is_control { self.spec.without_linger(config) } else { config };
        let producer = Producer::new(&config, &self.topic, self.durability.clone(), &self.leader_news, &self.runtime)
            .map_err(misconfigured)?;
        Ok(slot.insert(Arc::new(producer)).clone())
    }

    /// A producer that has lost its place in the sequence never finds it again, so any that fails is replaced.
    fn discard(&self, failed: &Arc<Producer>, error: KafkaError) -> LogError {
        self.producer.lock().take_if(|current| Arc::ptr_eq(current, failed));
        unavailable(error)
    }

    fn note_append(&self, position: Position) {
        self.note_end(position);
        *self.appended_at.lock() = Some(Instant::now());
    }

    /// Puts a question that blocks. If it gets no answer, a recent append vouches for the `assumed` one.
    async fn ask<T: Send + 'static>(
        &self,
        assumed: T,
        question: impl FnOnce() -> Result<T, LogError> + Send + 'static,
    ) -> Result<T, LogError> {
        let asked_at = Instant::now();
        let answer = on_thread(&self.runtime, question).await;
        let is_in_reach = self.appended_at.lock().is_some_and(|then| asked_at < then + PROOF_OF_REACH);
        if is_in_reach { answer.or(Ok(assumed)) } else { answer }
    }

    fn note_end(&self, end: Position) -> Position {
        self.end_seen.fetch_max(end, Ordering::Relaxed).max(end)
    }
}

#[async_trait]
impl Log for KafkaLog {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        check_size(&payload)?;
        self.durability.ensure_sound().await?;
        let producer = self.connect()?;
        let delivery =
            producer.send(payload).ok_or_else(|| LogError::Unavailable("too much is waiting to be appended".into()))?;
        let outcome = in_time(&self.runtime, delivery.map(Ok)).await.unwrap_or(Err(UNANSWERED.into()));
        match outcome.inspect_err(|_| *self.appended_at.lock() = None) {
            Ok(position) => {
                self.note_append(position);
                Ok(position)
            }
            Err(Failure::Producer(error)) => Err(self.discard(&producer, error)),
            Err(Failure::Unconfirmed(error)) => Err(error),
        }
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        let (producer, topic) = (self.connect()?, self.topic.clone());
        let seen = self.end_seen.load(Ordering::Relaxed);
        let ask = move || {
            let _wait = producer.begin_wait();
            let end = producer.client().fetch_watermarks(&topic, 0, QUESTION_LIMIT).map(|it| it.1.max(0) as Position);
            // The first answer may be stale however far on it is.
            producer.note_question(seen > 0 && end.as_ref().is_ok_and(|&end| end > seen));
            end.map_err(unavailable)
        };
        Ok(self.note_end(self.ask(seen, ask).await?))
    }

    /// A leader with too few replicas in sync still answers every question, as any does to a login that may only read.
    async fn check_appends(&self) -> Result<(), LogError> {
        let (producer, topic) = (self.connect()?, self.topic.clone());
        if self.spec.has_login() && self.write_right.is_denied(move || may_write(producer.client(), &topic)) {
            return Err(LogError::Unavailable(format!("this login may not write to {}", self.topic)));
        }
        let (producer, topic) = (self.connect()?, self.topic.clone());
        let count_in_sync = move || {
            let metadata = producer.client().fetch_metadata(Some(&topic), QUESTION_LIMIT).map_err(unavailable)?;
            let partition = metadata.topics().first().and_then(|topic| topic.partitions().first());
            Ok(partition.map_or(0, |partition| partition.isr().len()))
        };
        match self.ask(topics::IN_SYNC_MIN, count_in_sync).await? {
            topics::IN_SYNC_MIN.. => Ok(()),
            count => Err(LogError::Unavailable(format!("only {count} replicas of {} are in sync", self.topic))),
        }
    }

    async fn copies(&self) -> Option<LogCopies> {
        let (producer, topic) = (self.connect().ok()?, self.topic.clone());
        let (admin, config) = (self.admin.clone(), self.spec.with_refresh(self.spec.client_config(), RARE_REFRESH));
        let controllers = Arc::clone(&self.controllers);
        let ask = move || {
            let description = describe(producer.client(), &topic, Question::to(None))?;
            let admin = admin.get_or_init(|| config.create_with_context(Context::default()).ok()).as_ref();
            let controllers =
                admin.zip(description.leader).and_then(|(admin, leader)| controllers.at_work(admin, leader, &topic));
            Some(LogCopies { zones: description.zones, required: topics::IN_SYNC_MIN, controllers })
        };
        on_thread(&self.runtime, move || Ok(ask())).await.ok()?
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        let config = self.spec.with_refresh(self.spec.consumer_config(), SILENCE_LIMIT);
        tail::follow(KafkaCursor::new(
            config,
            self.topic.clone(),
            self.leader_news.clone(),
            self.gaps.clone(),
            position,
        ))
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        // The last record stays, since it is what tells replicas that have diverged apart.
        let first_kept = Offset::Offset(position.min(self.end_hint().await?).saturating_sub(1) as i64);
        let (mut config, topic) = (self.spec.client_config(), self.topic.clone());
        config.set("socket.timeout.ms", TRIM_LIMIT.as_millis().to_string());
        let trim = move || {
            let admin: AdminClient<_> = config.create_with_context(Context::default())?;
            let mut offsets = TopicPartitionList::new();
            offsets.add_partition_offset(&topic, 0, first_kept)?;
            let options = AdminOptions::new().request_timeout(Some(TRIM_LIMIT)).operation_timeout(Some(TRIM_LIMIT));
            let outcome = futures::executor::block_on(admin.delete_records(&offsets, &options))?;
            outcome.elements().iter().try_for_each(|partition| partition.error())
        };
        let task = self.runtime.spawn_blocking(move || trim().map_err(unavailable));
        within(&self.runtime, TRIM_LIMIT, async {
            task.await.map_err(|error| LogError::Unavailable(error.to_string()))?
        })
        .await
    }
}

/// Keeps the library's running commentary out of the log, but remembers what an operator would need to hear.
#[derive(Default)]
struct Context {
    refusal: Mutex<Option<String>>,
}

impl ClientContext for Context {
    fn log(&self, _: rdkafka::config::RDKafkaLogLevel, facility: &str, message: &str) {
        tracing::debug!("{facility}: {message}");
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if matches!(error.rdkafka_error_code(), Some(RDKafkaErrorCode::Authentication | RDKafkaErrorCode::SSL)) {
            tracing::warn!("{reason}");
            *self.refusal.lock() = Some(reason.into());
        }
    }
}

impl ConsumerContext for Context {}

fn admin_options() -> AdminOptions {
    AdminOptions::new().request_timeout(Some(QUESTION_LIMIT)).operation_timeout(Some(QUESTION_LIMIT))
}

fn unavailable(error: KafkaError) -> LogError {
    LogError::Unavailable(error.to_string())
}

fn misconfigured(error: KafkaError) -> LogError {
    LogError::Untrustworthy(explain(error))
}

#[cfg(test)]
mod tests {
    use rdkafka::mocking::MockCluster;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_topic_that_is_short_of_replicas_shows_before_any_append_fails() {
        let kafka = MockCluster::new(3).unwrap();
        let spec: KafkaSpec = format!("kafka://{}", kafka.bootstrap_servers()).parse().unwrap();
        let short = Err(LogError::Unavailable("only 2 replicas of tidewater-short are in sync".into()));
        for (name, replicas, due) in [("whole", 3, Ok(())), ("short", 2, short)] {
            kafka.create_topic(&spec.topic(name), 1, replicas).unwrap();
            let log = KafkaLog::open(&spec, name, &Handle::current()).unwrap();
            // On a busy machine a question may time out.
            let answering = async { while log.check_appends().await != due {} };
            tokio::time::timeout(Duration::from_secs(300), answering).await.expect(name);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_log_that_has_just_taken_an_append_is_in_reach_though_questions_go_unanswered() {
        let kafka = MockCluster::new(3).unwrap();
        let spec: KafkaSpec = format!("kafka://{}", kafka.bootstrap_servers()).parse().unwrap();
        kafka.create_topic(&spec.topic("muted"), 1, 3).unwrap();
        (1..=3).for_each(|broker| kafka.broker_round_trip_time(broker, QUESTION_LIMIT * 2).unwrap());
        let log = KafkaLog::open(&spec, "muted", &Handle::current()).unwrap();
        assert!(matches!(tokio::join!(log.end_hint(), log.check_appends()), (Err(_), Err(_))));
        log.note_append(7);
        assert_eq!(tokio::join!(log.end_hint(), log.check_appends()), (Ok(7), Ok(())));
    }
}
