//! Where the records go that are not calls: unchanged, with headers that say where each came from and what is wrong.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rdkafka::Message;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders, OwnedMessage};
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::util::Timeout;

use crate::mapping::Flaw;
use crate::{Error, Kafka};

const WARN_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct DeadLetters {
    producer: Arc<FutureProducer>,
    topic: String,
    count: usize,
    warned_at: Option<Instant>,
}

impl DeadLetters {
    pub async fn open(kafka: &Kafka, topic: &str) -> Result<Self, Error> {
        kafka.provide(topic).await?;
        Ok(Self { producer: kafka.producer()?, topic: topic.into(), count: 0, warned_at: None })
    }

    /// Returns once Kafka has them all.
    pub async fn send(&mut self, letters: &[(&OwnedMessage, Flaw)]) {
        join_all(letters.iter().map(|(record, flaw)| self.send_one(record, flaw))).await;
        self.count += letters.len();
        if let Some((_, flaw)) = letters.last()
            && self.warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY)
        {
            tracing::warn!("{} records have gone to {}, the last because {flaw}", self.count, self.topic);
            self.warned_at = Some(Instant::now());
        }
    }

    /// Not even a refusal stops the feed: the record is still in its own topic, and the log says where.
    async fn send_one(&self, record: &OwnedMessage, flaw: &Flaw) {
        let (partition, offset) = (record.partition().to_string(), record.offset().to_string());
        let mut headers = record.headers().cloned().unwrap_or_else(OwnedHeaders::new);
        for (key, value) in [
            ("tidewater-topic", record.topic()),
            ("tidewater-partition", &partition),
            ("tidewater-offset", &offset),
            ("tidewater-error", &flaw.to_string()),
        ] {
            headers = headers.insert(Header { key, value: Some(value) });
        }
        let letter = |payload| FutureRecord { key: record.key(), payload, ..FutureRecord::to(&self.topic) };
        let send = |payload| self.producer.send(letter(payload).headers(headers.clone()), Timeout::Never);
        let outcome = match send(record.payload()).await {
            Err((KafkaError::MessageProduction(RDKafkaErrorCode::MessageSizeTooLarge), _)) => send(None).await,
            outcome => outcome,
        };
        if let Err((error, _)) = outcome {
            tracing::error!("skipped offset {offset} of partition {partition}, as {flaw}; {}: {error}", self.topic);
        }
    }
}
