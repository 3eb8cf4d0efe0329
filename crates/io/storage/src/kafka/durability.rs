//! Makes sure that an append has had its three copies, since whoever runs Kafka may change a topic at any time.
//!
//! Kafka's answer to an append does not say how many copies it made, and no look beforehand can vouch for it. So the
//! broker that answered is asked afterwards. It cannot have acted on a setting that it does not yet report.
//! If that broker fails just then, its successor is asked, which has heard of every setting from before its election.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::executor::block_on;
use futures::future::{Either, join, select};
use parking_lot::Mutex;
use rdkafka::ClientConfig;
use rdkafka::admin::AdminClient;
use tidewater_host::LogError;
use tidewater_model::Position;
use tokio::runtime::Handle;

use super::description::{Question, describe};
use super::leader_search::{LeaderNews, LeaderSearch};
use super::topics::{IN_SYNC_MIN, ask_for_settings, check_settings};
use super::{Context, KafkaSpec, QUESTION_LIMIT, RARE_REFRESH, misconfigured};
use crate::on_thread;

/// How long a broker has to confirm its appends before a successor is looked for, and the pause between such looks.
const SUCCESSOR_PAUSE: Duration = Duration::from_millis(20);

/// An error if the topic is unsafe, and `None` if Kafka has not said.
type Verdict = Result<Option<()>, LogError>;

/// A batch that Kafka has acknowledged.
#[derive(Clone, Copy)]
pub(super) struct Appended {
    /// The broker that said so.
    pub broker: i32,
    pub last: Position,
}

struct Admin {
    client: Arc<AdminClient<Context>>,
    search: LeaderSearch,
}

pub(super) struct Durability {
    config: ClientConfig,
    /// Made by the first append. A broker takes one request of a connection at a time, so on the producer's connection a
    /// question would wait for the next batch.
    admin: OnceLock<Result<Admin, LogError>>,
    topic: String,
    leader_news: LeaderNews,
    runtime: Handle,
    /// Why the topic could lose records, as of the last look.
    weakness: Mutex<Option<String>>,
}

impl Durability {
    pub fn new(spec: &KafkaSpec, topic: &str, leader_news: &LeaderNews, runtime: &Handle) -> Arc<Self> {
        Arc::new(Self {
            config: spec.with_refresh(spec.client_config(), RARE_REFRESH),
            admin: OnceLock::new(),
            topic: topic.into(),
            leader_news: leader_news.clone(),
            runtime: runtime.clone(),
            weakness: Mutex::default(),
        })
    }

    /// Keeps records out of a topic that has been found weak, until it has been set right.
    pub async fn ensure_sound(self: &Arc<Self>) -> Result<(), LogError> {
        self.admin()?;
        if self.weakness.lock().is_none() {
            return Ok(());
        }
        self.on_thread(|durability| durability.look(None)).await?.ok_or_else(|| self.unanswered())
    }

    /// Fails unless a batch that has just been acknowledged is as safe as promised.
    pub async fn confirm(self: &Arc<Self>, batch: Appended) -> Result<(), LogError> {
        let _wait = self.admin()?.search.begin_wait();
        let by_broker = pin!(self.on_thread(move |durability| durability.look(Some(batch.broker))));
        match select(by_broker, pin!(self.confirm_by_successor(batch))).await {
            Either::Left((Ok(None), by_successor)) => by_successor.await,
            Either::Right((Ok(None), by_broker)) => by_broker.await,
            Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
        }?
        .ok_or_else(|| self.unanswered())
    }

    /// Waits for the batch's broker to lose its place, and for the next leader to have committed the batch too.
    async fn confirm_by_successor(self: &Arc<Self>, batch: Appended) -> Verdict {
        let began = Instant::now();
        while began.elapsed() < QUESTION_LIMIT {
            tokio::time::sleep(SUCCESSOR_PAUSE).await;
            let Some(successor) = self.admin()?.search.successor_of(batch.broker, began) else { continue };
            let look = move |durability: &Self| {
                let bounds = durability.admin()?.client.inner().fetch_watermarks(&durability.topic, 0, QUESTION_LIMIT);
                let is_committed = bounds.is_ok_and(|(_, end)| end >= batch.last as i64);
                if is_committed { durability.look(Some(successor)) } else { Ok(None) }
            };
            if self.on_thread(look).await?.is_some() {
                return Ok(Some(()));
            }
        }
        Ok(None)
    }

    async fn on_thread(self: &Arc<Self>, look: impl FnOnce(&Self) -> Verdict + Send + 'static) -> Verdict {
        let durability = Arc::clone(self);
        on_thread(&self.runtime, move || look(&durability)).await
    }

    fn unanswered(&self) -> LogError {
        LogError::Unavailable(format!("Kafka has not said how many copies {} keeps", self.topic))
    }

    fn admin(&self) -> Result<&Admin, LogError> {
        let connect = || {
            let client = Arc::new(self.config.create_with_context(Context::default()).map_err(misconfigured)?);
            Ok(Admin {
                search: LeaderSearch::start(&client, AdminClient::inner, &self.topic, &self.leader_news),
                client,
            })
        };
        self.admin.get_or_init(connect).as_ref().map_err(Clone::clone)
    }

    fn look(&self, broker: Option<i32>) -> Verdict {
        let (admin, topic) = (&self.admin()?.client, &self.topic);
        // Both questions are sent before either answer is waited for.
        let (settings, description) = block_on(join(ask_for_settings(admin, topic, broker), async {
            describe(admin.inner(), topic, Question::to(broker))
        }));
        let (Ok(settings), Some(description)) = (settings, description) else {
            // The broker may be one that has joined since this client last asked who there is.
            drop(admin.inner().fetch_metadata(Some(topic), QUESTION_LIMIT));
            return Ok(None);
        };
        let replicas = description.replicas.len();
        let in_sync = description.in_sync.len();
        let weakness = match check_settings(topic, settings.as_ref()) {
            // Kafka never waits for more replicas than a topic has.
            _ if replicas < IN_SYNC_MIN => Some(format!("the topic {topic} has only {replicas} replicas")),
            Err(LogError::Untrustworthy(why)) => Some(why),
            // A worker need not be allowed to read the settings, and then goes by the replicas alone.
            _ => None,
        };
        let known = std::mem::replace(&mut *self.weakness.lock(), weakness.clone());
        if let Some(why) = weakness.as_ref().filter(|_| known != weakness) {
            tracing::error!("nothing is acknowledged while {why}");
        }
        let shortage = (in_sync < IN_SYNC_MIN).then(|| format!("only {in_sync} replicas of {topic} are in sync"));
        weakness.or(shortage).map_or(Ok(Some(())), |why| Err(LogError::Unavailable(why)))
    }
}
