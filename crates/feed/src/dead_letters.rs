//! Where the records go that are not calls: unchanged, with headers that say where each came from and what is wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rdkafka::Message;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, Headers, OwnedHeaders, OwnedMessage};
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::util::Timeout;
use tidewater_model::Source;

use crate::mapping::Flaw;
use crate::{Error, Kafka};

const WARN_EVERY: Duration = Duration::from_secs(10);
const SOURCE_HEADER: &str = "tidewater-source";
const OFFSET_HEADER: &str = "tidewater-offset";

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
    pub async fn send(&mut self, letters: &[(&OwnedMessage, Source, Flaw)]) {
        join_all(letters.iter().map(|(record, source, flaw)| self.send_one(record, source, flaw))).await;
        self.count += letters.len();
        if let Some((.., flaw)) = letters.last()
            && self.warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY)
        {
            tracing::warn!("{} records have gone to {}, the last because {flaw}", self.count, self.topic);
            self.warned_at = Some(Instant::now());
        }
    }

    /// Not even a refusal stops the feed: the record is still in its own topic, and the log says where.
    async fn send_one(&self, record: &OwnedMessage, source: &Source, flaw: &Flaw) {
        let (partition, offset) = (record.partition().to_string(), record.offset().to_string());
        let mut headers = record.headers().cloned().unwrap_or_else(OwnedHeaders::new);
        for (key, value) in [
            ("tidewater-topic", record.topic()),
            ("tidewater-partition", &partition),
            (OFFSET_HEADER, &offset),
            (SOURCE_HEADER, source.as_str()),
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

/// The ids that the letters of a topic had at first, as far as it has been read from its start.
#[derive(Default)]
pub(crate) struct Originals {
    all: BTreeMap<Source, BTreeSet<u64>>,
    unclosed: BTreeMap<Source, Vec<RangeInclusive<u64>>>,
}

impl Originals {
    /// Takes note of a letter, and says whether an earlier one was of the same record.
    pub fn is_repeat(&mut self, letter: &OwnedMessage) -> bool {
        let Some((source, offset)) = original_id(letter) else { return false };
        self.unclosed.entry(source.clone()).or_default().push(offset..=offset);
        !self.all.entry(source).or_default().insert(offset)
    }

    /// The ids to close, so that no feed applies those records from their own topic as well.
    pub fn take_unclosed(&mut self) -> Vec<(Source, Vec<RangeInclusive<u64>>)> {
        std::mem::take(&mut self.unclosed).into_iter().collect()
    }
}

/// A letter that is set aside in its turn gains more headers, so the last ones count.
fn original_id(letter: &OwnedMessage) -> Option<(Source, u64)> {
    let header = |key| str::from_utf8(letter.headers()?.iter().filter(|it| it.key == key).last()?.value?).ok();
    Some((Source::new(header(SOURCE_HEADER)?).ok()?, header(OFFSET_HEADER)?.parse().ok()?))
}
