//! A log as a Kafka topic with one partition. A position is Kafka's offset plus 1.

mod reader;
mod roam;
mod spec;
mod topics;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rdkafka::admin::{AdminClient, AdminOptions};
use rdkafka::consumer::ConsumerContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use rdkafka::{ClientContext, Offset, TopicPartitionList};
use tidewater_host::{Log, LogError, LogReader};
use tidewater_model::Position;
use tokio::runtime::Handle;

use crate::{OpenError, check_size, in_time, on_thread, tail};
use reader::KafkaCursor;
use roam::{SILENCE_LIMIT, roam};
pub use spec::KafkaSpec;

/// How long one question to a broker may take.
const QUESTION_LIMIT: Duration = Duration::from_secs(2);

pub(crate) struct KafkaLog {
    spec: KafkaSpec,
    topic: String,
    runtime: Handle,
    /// Made on first use, and again after it has failed.
    connection: Mutex<Option<Arc<Connection>>>,
    /// A leader that has been deposed without knowing it reports an old end.
    end_seen: AtomicU64,
}

impl KafkaLog {
    pub fn open(spec: &KafkaSpec, name: &str, runtime: &Handle) -> Result<Self, OpenError> {
        spec.producer_config().create_native_config().map_err(|error| OpenError::new(spec, spec::explain(error)))?;
        let (spec, topic, runtime) = (spec.clone(), spec.topic(name), runtime.clone());
        Ok(Self { spec, topic, runtime, connection: Mutex::new(None), end_seen: AtomicU64::new(0) })
    }

    fn connect(&self) -> Result<Arc<Connection>, LogError> {
        let mut slot = self.connection.lock();
        if let Some(connection) = &*slot {
            return Ok(connection.clone());
        }
        let producer = self.spec.producer_config().create_with_context(Context::default()).map_err(misconfigured)?;
        Ok(slot.insert(Arc::new(Connection::new(producer, self.topic.clone()))).clone())
    }

    /// A producer that has lost its place in the sequence never finds it again, so any that fails is replaced.
    fn discard(&self, failed: &Arc<Connection>, error: KafkaError) -> LogError {
        self.connection.lock().take_if(|current| Arc::ptr_eq(current, failed));
        unavailable(error)
    }

    fn note_end(&self, end: Position) -> Position {
        self.end_seen.fetch_max(end, Ordering::Relaxed).max(end)
    }
}

#[async_trait]
impl Log for KafkaLog {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        check_size(&payload)?;
        let connection = self.connect()?;
        let record = FutureRecord::<(), [u8]>::to(&self.topic).partition(0).payload(&payload);
        let delivery =
            connection.producer.send_result(record).map_err(|(error, _)| match error.rdkafka_error_code() {
                Some(RDKafkaErrorCode::QueueFull) => unavailable(error),
                _ => self.discard(&connection, error),
            })?;
        let outcome = in_time(&self.runtime, async { Ok(delivery.await) }).await;
        let error = match outcome {
            Ok(Ok(Ok(delivered))) if delivered.offset >= 0 => {
                let position = delivered.offset as Position + 1;
                self.note_end(position);
                connection.has_delivered.store(true, Ordering::Relaxed);
                return Ok(position);
            }
            Ok(Ok(Err((error, _)))) => error,
            // No answer, or one that does not say where the record is.
            _ => KafkaError::MessageProduction(RDKafkaErrorCode::MessageTimedOut),
        };
        Err(self.discard(&connection, error))
    }

    async fn end(&self) -> Result<Position, LogError> {
        let (connection, topic) = (self.connect()?, self.topic.clone());
        let ask = move || connection.producer.client().fetch_watermarks(&topic, 0, QUESTION_LIMIT).map_err(unavailable);
        let (_, high) = on_thread(&self.runtime, ask).await?;
        Ok(self.note_end(high.max(0) as Position))
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        tail::follow(KafkaCursor::new(self.spec.consumer_config(), self.topic.clone(), position))
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        // The last record stays, since it is what tells replicas that have diverged apart.
        let first_kept = Offset::Offset(position.min(self.end().await?).saturating_sub(1) as i64);
        let (config, topic) = (self.spec.client_config(), self.topic.clone());
        let trim = move || {
            let admin: AdminClient<_> = config.create_with_context(Context::default())?;
            let mut offsets = TopicPartitionList::new();
            offsets.add_partition_offset(&topic, 0, first_kept)?;
            let outcome = futures::executor::block_on(admin.delete_records(&offsets, &admin_options()))?;
            outcome.elements().iter().try_for_each(|partition| partition.error())
        };
        on_thread(&self.runtime, move || trim().map_err(unavailable)).await
    }
}

/// A producer, and a thread for the chores: roaming while nothing is delivered, and closing, which blocks.
struct Connection {
    producer: FutureProducer<Context>,
    /// Since the thread last looked.
    has_delivered: Arc<AtomicBool>,
    _in_use: mpsc::Sender<()>,
}

impl Connection {
    fn new(producer: FutureProducer<Context>, topic: String) -> Self {
        let (in_use, released) = mpsc::channel();
        let has_delivered = Arc::new(AtomicBool::new(false));
        let (last_handle, is_busy) = (producer.clone(), has_delivered.clone());
        std::thread::spawn(move || {
            // A producer cannot send until it has an id, which it asks for when metadata comes from a broker that it
            // knows. The first answer only introduces the brokers, and left alone it would ask again in half a second.
            for _ in 0..2 {
                drop(last_handle.client().fetch_metadata(Some(&topic), QUESTION_LIMIT));
            }
            while released.recv_timeout(SILENCE_LIMIT) == Err(RecvTimeoutError::Timeout) {
                if !is_busy.swap(false, Ordering::Relaxed) {
                    roam(last_handle.client());
                }
            }
            drop(last_handle);
        });
        Self { producer, has_delivered, _in_use: in_use }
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
    LogError::Untrustworthy(spec::explain(error))
}
