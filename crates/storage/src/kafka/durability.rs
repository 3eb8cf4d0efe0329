//! Makes sure that an append has had its three copies, since whoever runs Kafka may change a topic at any time.
//!
//! Kafka's answer to an append does not say how many copies it made, and no look beforehand can vouch for it. So the
//! broker that answered is asked afterwards. It cannot have acted on a setting that it does not yet report.

use std::sync::{Arc, OnceLock};

use futures::executor::block_on;
use futures::future::join;
use parking_lot::Mutex;
use rdkafka::ClientConfig;
use rdkafka::admin::AdminClient;
use tidewater_host::LogError;
use tokio::runtime::Handle;

use super::description::{Description, Question, describe};
use super::topics::{IN_SYNC_MIN, ask_for_settings, check_settings};
use super::{Context, KafkaSpec, QUESTION_LIMIT, RARE_REFRESH, misconfigured};
use crate::on_thread;

pub(super) struct Durability {
    config: ClientConfig,
    /// Made by the first append. A broker takes one request of a connection at a time, so on the producer's connection a
    /// question would wait for the next batch.
    admin: OnceLock<Result<AdminClient<Context>, LogError>>,
    topic: String,
    runtime: Handle,
    /// Why the topic could lose records, as of the last look.
    weakness: Mutex<Option<String>>,
}

impl Durability {
    pub fn new(spec: &KafkaSpec, topic: &str, runtime: &Handle) -> Arc<Self> {
        Arc::new(Self {
            config: spec.with_refresh(spec.client_config(), RARE_REFRESH),
            admin: OnceLock::new(),
            topic: topic.into(),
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
        self.confirm(None).await
    }

    /// Fails unless the appends that this broker has just acknowledged are as safe as promised.
    pub async fn confirm(self: &Arc<Self>, broker: Option<i32>) -> Result<(), LogError> {
        let durability = Arc::clone(self);
        on_thread(&self.runtime, move || durability.look(broker)).await
    }

    fn admin(&self) -> Result<&AdminClient<Context>, LogError> {
        let connect = || self.config.create_with_context(Context::default()).map_err(misconfigured);
        self.admin.get_or_init(connect).as_ref().map_err(Clone::clone)
    }

    fn look(&self, broker: Option<i32>) -> Result<(), LogError> {
        let (admin, topic) = (self.admin()?, &self.topic);
        // Both questions are sent before either answer is waited for.
        let (settings, description) = block_on(join(ask_for_settings(admin, topic, broker), async {
            describe(admin.inner(), topic, Question { broker, with_rights: false })
        }));
        let Some(Description { replicas, in_sync, .. }) = description else {
            // The broker may be one that has joined since this client last asked who there is.
            drop(admin.inner().fetch_metadata(Some(topic), QUESTION_LIMIT));
            return Err(LogError::Unavailable(format!("Kafka has not said how many copies {topic} keeps")));
        };
        let weakness = match check_settings(topic, settings?.as_ref()) {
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
        weakness.or(shortage).map_or(Ok(()), |why| Err(LogError::Unavailable(why)))
    }
}
