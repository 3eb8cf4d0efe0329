//! Watches that a topic can still keep what it acknowledges, since whoever runs Kafka may change it at any time.
//!
//! Kafka's answer to an append does not say how many copies it made. So the topic is looked at every second. A setting is
//! most likely to be lowered during an outage, and the appends that were waiting then succeed at once. So while too few
//! replicas were last seen in sync, each append is acknowledged only after a look of its own.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rdkafka::admin::AdminClient;
use tidewater_host::LogError;
use tokio::runtime::Handle;

use super::topics::{IN_SYNC_MIN, check_settings};
use super::{Context, KafkaSpec, QUESTION_LIMIT, RARE_REFRESH, misconfigured, unavailable};
use crate::on_thread;

const LOOK_PAUSE: Duration = Duration::from_secs(1);

/// What the brokers last said of a topic. Their silence changes nothing, so one that is frozen stops no writes.
#[derive(Default)]
struct Findings {
    /// Why the topic could lose records.
    weakness: Option<String>,
    /// Whether fewer replicas were in sync than an acknowledgement needs.
    is_short: bool,
}

pub(super) struct DurabilityWatch {
    admin: AdminClient<Context>,
    topic: String,
    findings: Mutex<Findings>,
}

impl DurabilityWatch {
    /// Goes on looking until it is dropped.
    pub fn start(spec: &KafkaSpec, topic: &str) -> Result<Arc<Self>, LogError> {
        let config = spec.with_refresh(spec.client_config(), RARE_REFRESH);
        let admin = config.create_with_context(Context::default()).map_err(misconfigured)?;
        let watch = Arc::new(Self { admin, topic: topic.into(), findings: Mutex::default() });
        let watched: Weak<Self> = Arc::downgrade(&watch);
        std::thread::spawn(move || {
            while watched.upgrade().map(|watch| watch.look()).is_some() {
                std::thread::sleep(LOOK_PAUSE);
            }
        });
        Ok(watch)
    }

    /// Fails while the topic is known to be weak. That passes once it has been set right.
    pub fn ensure_sound(&self) -> Result<(), LogError> {
        self.findings.lock().weakness.clone().map_or(Ok(()), |why| Err(LogError::Unavailable(why)))
    }

    /// Whether an append that Kafka has just acknowledged may be.
    pub async fn confirm(self: Arc<Self>, runtime: &Handle) -> Result<(), LogError> {
        if self.findings.lock().is_short {
            let watch = Arc::clone(&self);
            on_thread(runtime, move || watch.look()).await?;
        }
        self.ensure_sound()
    }

    fn look(&self) -> Result<(), LogError> {
        let metadata = self.admin.inner().fetch_metadata(Some(&self.topic), QUESTION_LIMIT).map_err(unavailable)?;
        let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
        let partition = partitions.find(|partition| partition.id() == 0);
        let partition = partition.ok_or_else(|| LogError::Unavailable(format!("no word of {}", self.topic)))?;
        let (replicas, is_short) = (partition.replicas().len(), partition.isr().len() < IN_SYNC_MIN);
        self.findings.lock().is_short |= is_short;
        let weakness = match check_settings(&self.admin, &self.topic) {
            // Kafka never waits for more replicas than a topic has.
            _ if replicas < IN_SYNC_MIN => Some(format!("the topic {} has only {replicas} replicas", self.topic)),
            Ok(()) => None,
            Err(LogError::Untrustworthy(why)) => Some(why),
            // A worker need not be allowed to read the settings, and must go on without once the replicas are back.
            Err(_) if !is_short => self.findings.lock().weakness.clone(),
            Err(error) => return Err(error),
        };
        let mut findings = self.findings.lock();
        if let Some(why) = weakness.as_ref().filter(|_| findings.weakness != weakness) {
            tracing::error!("nothing is appended while {why}");
        }
        *findings = Findings { weakness, is_short };
        Ok(())
    }
}
