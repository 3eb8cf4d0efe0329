//! An earlier release's log, in a Kafka that runs.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use tidewater_host::{Log, LogError, LogReader};
use tidewater_model::Position;
use tokio::runtime::Handle;

use super::reader::{Gaps, KafkaCursor};
use super::{Context, KafkaSpec, QUESTION_LIMIT, contact_all_brokers, explain};
use crate::{OpenError, read_only, tail};

/// Long enough for Kafka to choose a new leader.
const DELIVERY_LIMIT: Duration = Duration::from_secs(20);

pub(crate) struct KafkaLog {
    spec: KafkaSpec,
    topic: String,
    producer: FutureProducer<Context>,
    context: Context,
    runtime: Handle,
    gaps: Gaps,
}

impl KafkaLog {
    pub fn open(spec: &KafkaSpec, name: &str, runtime: &Handle) -> Result<Self, OpenError> {
        let (mut config, context) = (spec.producer_config(), Context::default());
        let producer = config
            .set("message.timeout.ms", DELIVERY_LIMIT.as_millis().to_string())
            .create_with_context(context.clone())
            .map_err(|error| OpenError::new(spec, explain(error)))?;
        Ok(Self {
            spec: spec.clone(),
            topic: spec.topic(name),
            producer,
            context,
            runtime: runtime.clone(),
            gaps: Gaps::default(),
        })
    }

    /// Calls just time out if the brokers turn a login away, so that is the reason to give.
    fn unavailable(&self, error: impl ToString) -> LogError {
        let refusal = self.context.refusal.lock().clone();
        LogError::Unavailable(format!(
            "{}, {}: {}",
            self.spec,
            self.topic,
            refusal.unwrap_or_else(|| error.to_string())
        ))
    }
}

#[async_trait]
impl Log for KafkaLog {
    async fn append(&self, _: Bytes) -> Result<Position, LogError> {
        read_only()
    }

    async fn end_hint(&self) -> Result<Position, LogError> {
        let (producer, topic) = (self.producer.clone(), self.topic.clone());
        let asking = self.runtime.spawn_blocking(move || producer.client().fetch_watermarks(&topic, 0, QUESTION_LIMIT));
        let (_, end) =
            asking.await.map_err(|error| self.unavailable(error))?.map_err(|error| self.unavailable(error))?;
        Ok(end.max(0) as Position)
    }

    /// Only an append finds out a leader that has been deposed. An empty record means nothing to any release.
    async fn proven_end(&self, _: Bytes) -> Result<Position, LogError> {
        contact_all_brokers(self.producer.client());
        let record = FutureRecord::<(), [u8]>::to(&self.topic).partition(0).payload(&[]);
        let delivery =
            self.producer.send(record, Duration::ZERO).await.map_err(|(error, _)| self.unavailable(error))?;
        Position::try_from(delivery.offset).map(|offset| offset + 1).map_err(|_| self.unavailable("it names no offset"))
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        read_only()
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        tail::follow(KafkaCursor::new(self.spec.consumer_config(), self.topic.clone(), self.gaps.clone(), position))
    }

    async fn trim_before(&self, _: Position) -> Result<(), LogError> {
        read_only()
    }
}
