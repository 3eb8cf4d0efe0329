//! Records go to Kafka in batches: all that are waiting leave together, as soon as the last batch has been answered.
//!
//! A broker works on one request of a connection at a time. Left to itself, the library seals the next request while
//! the last is still out, so a record waits for both of those before its own. It also spins while five records are out.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rdkafka::client::Client;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{FutureProducer, FutureRecord, Producer as _};
use rdkafka::{ClientConfig, ClientContext};
use tidewater_model::Position;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinSet;

use super::failover::{SILENCE_LIMIT, Suspicion, contact_all_brokers};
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
    reply: oneshot::Sender<Result<Position, KafkaError>>,
    _room: OwnedSemaphorePermit,
}

impl Producer {
    pub fn new(config: &ClientConfig, topic: &str, runtime: &Handle) -> Result<Self, KafkaError> {
        let library = config.create_with_context(Context::default())?;
        let linger_ms = config.get("linger.ms").and_then(|text| text.parse().ok()).unwrap_or(0.0);
        let dispatcher = Arc::new(Dispatcher {
            library,
            topic: topic.into(),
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

    /// Notes that the leader was asked where the log ends, and whether that was further on than before.
    pub fn note_question(&self, has_grown: bool) {
        self.dispatcher.suspicion.lock().note_question(has_grown, Instant::now());
    }

    /// Queues a record, unless too much is waiting already. The answer may never come.
    pub fn send(&self, payload: Bytes) -> Option<impl Future<Output = Result<Position, KafkaError>> + use<>> {
        let (room, (reply, answer)) =
            (self.room.clone().try_acquire_many_owned(payload.len() as u32), oneshot::channel());
        self.waiting.send(QueuedRecord { payload, reply, _room: room.ok()? }).ok()?;
        Some(answer.map(|answer| answer.unwrap_or(Err(UNANSWERED))))
    }
}

struct Dispatcher {
    library: FutureProducer<Context>,
    topic: String,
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
            while !batch.is_empty() {
                tokio::select! {
                    _ = batch.next() => {}
                    Some(late) = arrivals.recv(), if next.is_none() => {
                        if Instant::now() < batch_closes { batch.push(self.submit(late)) } else { next = Some(late) }
                    }
                }
            }
            if next.is_none() {
                next = arrivals.recv().await;
            }
        }
    }

    /// Hands a record to the library at once, and tells its writer the outcome when there is one.
    fn submit(&self, queued: QueuedRecord) -> impl Future<Output = ()> {
        let record = FutureRecord::<(), [u8]>::to(&self.topic).partition(0).payload(&queued.payload);
        self.suspicion.lock().note_sent(Instant::now());
        let delivery = self.library.send_result(record).map_err(|(error, _)| error);
        async move {
            let outcome = async { delivery?.await.map_err(|_| UNANSWERED)?.map_err(|(error, _)| error) }.await;
            let offset = outcome.and_then(|delivered| u64::try_from(delivered.offset).map_err(|_| UNANSWERED));
            self.suspicion.lock().note_answered(offset.is_ok(), Instant::now());
            let QueuedRecord { reply, _room, .. } = queued;
            drop(reply.send(offset.map(|offset| offset + 1)));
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
