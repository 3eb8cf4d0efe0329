//! Where the records go that are not calls: unchanged, with headers that say where each came from and what is wrong.

use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rdkafka::Message;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, Headers, OwnedHeaders, OwnedMessage};
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::util::Timeout;

use crate::ledger::PARTITION_MAX;
use crate::mapping::Flaw;
use crate::topic::TopicId;
use crate::{Error, Kafka};

const WARN_EVERY: Duration = Duration::from_secs(10);
const SOURCE_HEADER: &str = "tidewater-source";
const TOPIC_ID_HEADER: &str = "tidewater-topic-id";
const PARTITION_HEADER: &str = "tidewater-partition";
const OFFSET_HEADER: &str = "tidewater-offset";
const TIMESTAMP_HEADER: &str = "tidewater-timestamp";

/// What a letter says of its record. That is all that is needed to give the call the id and the time that it had.
pub(crate) struct Origin {
    /// What the cluster knows the topic by.
    pub name: String,
    pub topic_id: TopicId,
    pub partition: i32,
    pub offset: u64,
    pub timestamp_ms: Option<i64>,
}

impl Origin {
    /// `None` for anything that no feed set aside.
    pub fn of(letter: &OwnedMessage) -> Option<Self> {
        let source: String = header(letter, SOURCE_HEADER)?;
        Some(Self {
            name: source.strip_prefix("kafka:")?.rsplit_once(':')?.0.into(),
            topic_id: header(letter, TOPIC_ID_HEADER)?,
            partition: header(letter, PARTITION_HEADER).filter(|number| (0..=PARTITION_MAX).contains(number))?,
            offset: header(letter, OFFSET_HEADER)?,
            timestamp_ms: header(letter, TIMESTAMP_HEADER),
        })
    }
}

/// A letter keeps its record's own headers and ours follow them, so the last of a name counts.
fn header<T: FromStr>(letter: &OwnedMessage, key: &str) -> Option<T> {
    let value = letter.headers()?.iter().filter(|header| header.key == key).last()?.value?;
    str::from_utf8(value).ok()?.parse().ok()
}

/// Sets aside the records of one topic.
pub(crate) struct DeadLetters {
    producer: Arc<FutureProducer>,
    topic: String,
    origin: (String, TopicId),
    count: usize,
    warned_at: Option<Instant>,
}

impl DeadLetters {
    /// For records of the topic that the cluster knows by `name`.
    pub fn new(kafka: &Kafka, topic: &str, name: &str, topic_id: TopicId) -> Result<Self, Error> {
        let origin = (name.into(), topic_id);
        Ok(Self { producer: kafka.producer()?, topic: topic.into(), origin, count: 0, warned_at: None })
    }

    /// Returns once Kafka has them all.
    pub async fn send(&mut self, letters: &[(&OwnedMessage, Flaw)]) -> Result<(), Error> {
        try_join_all(letters.iter().map(|(record, flaw)| self.send_one(record, flaw))).await?;
        self.count += letters.len();
        if let Some((_, flaw)) = letters.last()
            && self.warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY)
        {
            tracing::warn!("{} records have gone to {}, the last because {flaw}", self.count, self.topic);
            self.warned_at = Some(Instant::now());
        }
        Ok(())
    }

    async fn send_one(&self, record: &OwnedMessage, flaw: &Flaw) -> Result<(), Error> {
        let (partition, offset) = (record.partition(), record.offset());
        let (name, topic_id) = &self.origin;
        let timestamp = record.timestamp().to_millis().map(|milliseconds| milliseconds.to_string());
        let mut headers = record.headers().cloned().unwrap_or_else(OwnedHeaders::new);
        for (key, value) in [
            ("tidewater-topic", record.topic()),
            (PARTITION_HEADER, &partition.to_string()),
            (OFFSET_HEADER, &offset.to_string()),
            (SOURCE_HEADER, &format!("kafka:{name}:{partition}")),
            ("tidewater-error", &flaw.to_string()),
            (TOPIC_ID_HEADER, &topic_id.to_string()),
            (TIMESTAMP_HEADER, &timestamp.unwrap_or_default()),
        ] {
            headers = headers.insert(Header { key, value: Some(value) });
        }
        let letter = FutureRecord { key: record.key(), payload: record.payload(), ..FutureRecord::to(&self.topic) };
        let Err((error, _)) = self.producer.send(letter.headers(headers), Timeout::Never).await else { return Ok(()) };
        let advice = match error {
            KafkaError::MessageProduction(RDKafkaErrorCode::MessageSizeTooLarge) => ". Raise its max.message.bytes",
            _ => "",
        };
        Err(Error::Stuck(format!(
            "offset {offset} of partition {partition} is not a call, as {flaw}, and {} will not take it: {error}{advice}",
            self.topic
        )))
    }
}
