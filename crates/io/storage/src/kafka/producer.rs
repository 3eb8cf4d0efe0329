//! Records go to Kafka in batches: all that are waiting leave together, as soon as the last batch has been answered.
//!
//! A broker works on one request of a connection at a time. Left to itself, the library seals the next request while
//! the last is still out, so a record waits for both of those before its own. It also spins while five records are out.
//!
//! A batch's writers hear of it once its [copies are confirmed](super::durability). The next batch does not wait for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rdkafka::client::Client;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer as _, ProducerContext, ThreadedProducer};
use rdkafka::{ClientConfig, ClientContext, Message};
use tidewater_host::LogError;
use tidewater_model::Position;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinSet;

use super::durability::{Appended, Durability};
use super::failover::{SILENCE_LIMIT, Suspicion, contact_all_brokers};
use super::leader_search::{LeaderNews, LeaderSearch, Wait};
use super::{Context, QUESTION_LIMIT};
use crate::QUEUED_BYTES_MAX;

/// No answer, or one that does not say where the record is.
pub(super) const UNANSWERED: KafkaError = KafkaError::MessageProduction(RDKafkaErrorCode::MessageTimedOut);

const SUSPICION_TICK: Duration = Duration::from_millis(400);
/// Time for the library to have spoken to the other brokers, so that it may choose one of them.
const CONTACT_TIME: Duration = Duration::from_millis(100);

/// The library's producer, a task that sends batches, and a thread for the calls that block.
pub(super) struct Producer {
    dispatcher: Arc<Dispatcher>,
    waiting: UnboundedSender<QueuedRecord>,
    /// In bytes.
    room: Arc<Semaphore>,
    _task: JoinSet<()>,
}

struct QueuedRecord {
    payload: Bytes,
    reply: Reply,
    _room: OwnedSemaphorePermit,
}

type Reply = oneshot::Sender<Result<Position, Failure>>;

/// Why a record was not acknowledged. It may be in the log all the same.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Producer(#[from] KafkaError),
    #[error(transparent)]
    Unconfirmed(LogError),
}

/// Where a record is, and which broker has said so.
pub(super) struct Delivery {
    position: Position,
    broker: i32,
}

impl ProducerContext for Context {
    type DeliveryOpaque = Box<oneshot::Sender<Result<Delivery, KafkaError>>>;

    #[allow(unsafe_code)]
    fn delivery(&self, outcome: &DeliveryResult<'_>, reply: Self::DeliveryOpaque) {
        drop(reply.send(outcome.as_ref().map_err(|(error, _)| error.clone()).and_then(|message| {
            // SAFETY: the message is borrowed for the length of the call. The Rust binding does not give its broker.
            let broker = unsafe { rdkafka::bindings::rd_kafka_message_broker_id(message.ptr()) };
            let offset = u64::try_from(message.offset()).ok().filter(|_| broker >= 0).ok_or(UNANSWERED)?;
            Ok(Delivery { position: offset + 1, broker })
        })));
    }
}

impl Producer {
    pub fn new(
        config: &ClientConfig,
        topic: &str,
        durability: Arc<Durability>,
        leader_news: &LeaderNews,
        runtime: &Handle,
    ) -> Result<Self, KafkaError> {
        let library: Arc<ThreadedProducer<Context>> = Arc::new(config.create_with_context(Context::default())?);
        let linger_ms = config.get("linger.ms").and_then(|text| text.parse().ok()).unwrap_or(0.0);
        let dispatcher = Arc::new(Dispatcher {
            search: LeaderSearch::start(&library, |library| library.client(), topic, leader_news),
            library,
            topic: topic.into(),
            durability,
            linger: Duration::from_secs_f64(linger_ms / 1e3),
            suspicion: Mutex::new(Suspicion::new(Instant::now())),
        });
        let ((waiting, arrivals), (in_use, released)) = (unbounded_channel(), mpsc::channel());
        let mut task = JoinSet::new();
        task.spawn_on(dispatcher.clone().dispatch(arrivals).map(|()| drop(in_use)), runtime);
        let last_handle = dispatcher.clone();
        std::thread::spawn(move || last_handle.maintain(&released));
        let room = Arc::new(Semaphore::new(QUEUED_BYTES_MAX));
        Ok(Self { dispatcher, waiting, room, _task: task })
    }

    pub fn client(&self) -> &Client<impl ClientContext + use<>> {
        self.dispatcher.library.client()
    }

    /// Marks a question to the leader as being out, until the result is dropped.
    pub fn begin_wait(&self) -> Wait {
        self.dispatcher.search.begin_wait()
    }

    /// Notes that the leader was asked where the log ends, and whether that was further on than before.
    pub fn note_question(&self, has_grown: bool) {
        self.dispatcher.suspicion.lock().note_question(has_grown, Instant::now());
    }

    /// Queues a record, unless too much is waiting already. The answer may never come.
    pub fn send(&self, payload: Bytes) -> Option<impl Future<Output = Result<Position, Failure>> + use<>> {
        let (room, (reply, answer)) =
            (self.room.clone().try_acquire_many_owned(payload.len() as u32), oneshot::channel());
        self.waiting.send(QueuedRecord { payload, reply, _room: room.ok()? }).ok()?;
        Some(answer.map(|answer| answer.unwrap_or(Err(UNANSWERED.into()))))
    }
}

struct Dispatcher {
    library: Arc<ThreadedProducer<Context>>,
    search: LeaderSearch,
    topic: String,
    durability: Arc<Durability>,
    /// How long the library holds a batch's first record, which is what keeps the others in the same request.
    linger: Duration,
    suspicion: Mutex<Suspicion>,
}

impl Dispatcher {
    async fn dispatch(self: Arc<Self>, mut arrivals: UnboundedReceiver<QueuedRecord>) {
        let mut next = arrivals.recv().await;
        while let Some(first) = next.take() {
            let batch_closes = Instant::now() + self.linger;
            let waiting = std::iter::from_fn(|| arrivals.try_recv().ok());
            let mut batch: FuturesUnordered<_> = [first].into_iter().chain(waiting).map(|it| self.submit(it)).collect();
            let mut by_broker: BTreeMap<i32, Vec<(Position, Reply)>> = BTreeMap::new();
            let wait = self.search.begin_wait();
            while !batch.is_empty() {
                tokio::select! {
                    Some((outcome, reply)) = batch.next() => match outcome {
                        Ok(Delivery { position, broker }) => by_broker.entry(broker).or_default().push((position, reply)),
                        Err(error) => drop(reply.send(Err(error.into()))),
                    },
                    Some(late) = arrivals.recv(), if next.is_none() => {
                        if Instant::now() < batch_closes { batch.push(self.submit(late)) } else { next = Some(late) }
                    }
                }
            }
            drop(wait);
            for (broker, delivered) in by_broker {
                tokio::spawn(acknowledge(self.durability.clone(), broker, delivered));
            }
            if next.is_none() {
                next = arrivals.recv().await;
            }
        }
    }

    /// Hands a record to the library at once, and waits for Kafka's answer.
    fn submit(&self, queued: QueuedRecord) -> impl Future<Output = (Result<Delivery, KafkaError>, Reply)> {
        let (report, delivery) = oneshot::channel();
        let record = BaseRecord::<(), [u8], _>::with_opaque_to(&self.topic, Box::new(report));
        self.suspicion.lock().note_sent(Instant::now());
        let sent = self.library.send(record.partition(0).payload(&queued.payload)).map_err(|(error, _)| error);
        async move {
            let outcome = async {
                sent?;
                delivery.await.map_err(|_| UNANSWERED)?
            }
            .await;
            self.suspicion.lock().note_answered(outcome.is_ok(), Instant::now());
            let QueuedRecord { reply, _room, .. } = queued;
            (outcome, reply)
        }
    }

    /// Asks around who leads whenever that is in doubt. It outlasts the task, since closing the library's producer blocks.
    fn maintain(self: Arc<Self>, released: &mpsc::Receiver<()>) {
        // A producer cannot send until it has an id, which it asks for when metadata comes from a broker that it
        // knows. The first answer only introduces the brokers, and left alone it would ask again in half a second.
        for _ in 0..2 {
            drop(self.library.client().fetch_metadata(Some(&self.topic), QUESTION_LIMIT));
        }
        while released.recv_timeout(SUSPICION_TICK) == Err(RecvTimeoutError::Timeout) {
            if self.suspicion.lock().is_due(Instant::now()) {
                contact_all_brokers(self.library.client());
                std::thread::sleep(CONTACT_TIME);
                drop(self.library.client().fetch_metadata(Some(&self.topic), SILENCE_LIMIT));
            }
        }
    }
}

async fn acknowledge(durability: Arc<Durability>, broker: i32, delivered: Vec<(Position, Reply)>) {
    let last = delivered.iter().map(|&(position, _)| position).max().unwrap_or_default();
    let confirmed = durability.confirm(Appended { broker, last }).await;
    for (position, reply) in delivered {
        drop(reply.send(confirmed.clone().map(|()| position).map_err(Failure::Unconfirmed)));
    }
}
