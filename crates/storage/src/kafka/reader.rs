//! Follows a topic, and notices if it is no longer the topic that it was.
//!
//! When a broker says that our place does not exist, the log may have been trimmed or cut short, or the broker may be a
//! deposed leader with old news.
//! So the reader hears other brokers, and rereads its last record to see that it is the same.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use tidewater_host::{Entry, LogError};
use tidewater_model::Position;

use super::failover::{SILENCE_LIMIT, contact_all_brokers};
use super::{Context, QUESTION_LIMIT, misconfigured, unavailable};
use crate::tail::Cursor;

const FETCH_BYTES_MAX: usize = 256 << 10;
/// How long leaders must go on denying a record before it counts as lost. A deposed one is found out sooner.
const DENIAL_LIMIT: Duration = Duration::from_secs(10);

pub(super) struct KafkaCursor {
    config: ClientConfig,
    topic: String,
    /// The last position that the reader has, or did not want.
    delivered: Position,
    last_payload: Option<Bytes>,
    consumer: Option<BaseConsumer<Context>>,
    /// When brokers began to say that the log ends before our place, and when one last did.
    denied: Option<(Instant, Instant)>,
    /// An error met while there were still records to hand out.
    deferred: Option<KafkaError>,
}

impl KafkaCursor {
    pub fn new(config: ClientConfig, topic: String, delivered: Position) -> Self {
        Self { config, topic, delivered, last_payload: None, consumer: None, denied: None, deferred: None }
    }

    fn connect(&self) -> Result<BaseConsumer<Context>, LogError> {
        let consumer: BaseConsumer<_> = self.config.create_with_context(Context::default()).map_err(misconfigured)?;
        self.seek(&consumer)?;
        Ok(consumer)
    }

    fn seek(&self, consumer: &BaseConsumer<Context>) -> Result<(), LogError> {
        let offset = self.delivered - u64::from(self.last_payload.is_some());
        let mut place = TopicPartitionList::new();
        place.add_partition_offset(&self.topic, 0, Offset::Offset(offset as i64)).map_err(misconfigured)?;
        consumer.assign(&place).map_err(unavailable)
    }

    /// The entry, unless it is the one reread.
    fn accept(&mut self, entry: Entry) -> Result<Option<Entry>, LogError> {
        self.denied = None;
        if entry.position == self.delivered && self.last_payload.as_ref() == Some(&entry.payload) {
            return Ok(None);
        }
        if entry.position != self.delivered + 1 {
            return Err(self.untrustworthy("has changed at"));
        }
        (self.delivered, self.last_payload) = (entry.position, Some(entry.payload.clone()));
        Ok(Some(entry))
    }

    /// Works out what it means that our place is not in the log.
    fn diagnose(&mut self, consumer: &BaseConsumer<Context>) -> Result<(), LogError> {
        let bounds = || consumer.fetch_watermarks(&self.topic, 0, QUESTION_LIMIT).map_err(unavailable);
        let ((mut start, mut end), place) = (bounds()?, self.delivered as i64);
        if end < place {
            contact_all_brokers(consumer.client());
            std::thread::sleep(SILENCE_LIMIT);
            (start, end) = bounds()?;
        }
        if start > place {
            return Err(LogError::Trimmed(self.delivered + 1));
        }
        if start == place {
            self.last_payload = None;
        }
        if end < place {
            let now = Instant::now();
            let since = self.denied.filter(|(_, last)| now - *last < DENIAL_LIMIT).map_or(now, |(since, _)| since);
            if now - since > DENIAL_LIMIT {
                return Err(self.untrustworthy(&format!("ends at position {end}, short of")));
            }
            self.denied = Some((since, now));
            return Err(LogError::Unavailable(format!("a broker says that {} ends at {end}", self.topic)));
        }
        Ok(())
    }

    fn untrustworthy(&self, what: &str) -> LogError {
        LogError::Untrustworthy(format!("the topic {} {what} position {}", self.topic, self.delivered))
    }

    /// Takes what has arrived, waiting only for the first record.
    fn drain(&mut self, consumer: &BaseConsumer<Context>) -> Result<Vec<Entry>, LogError> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while bytes < FETCH_BYTES_MAX && self.deferred.is_none() {
            match consumer.poll(if entries.is_empty() { SILENCE_LIMIT } else { Duration::ZERO }) {
                None => break,
                Some(Err(error)) => self.deferred = Some(error),
                Some(Ok(message)) => {
                    let payload = Bytes::copy_from_slice(message.payload().unwrap_or_default());
                    bytes += payload.len() + size_of::<Entry>();
                    entries.extend(self.accept(Entry { position: message.offset() as Position + 1, payload })?);
                }
            }
        }
        Ok(entries)
    }
}

impl Cursor for KafkaCursor {
    fn fetch(&mut self) -> Result<Vec<Entry>, LogError> {
        use RDKafkaErrorCode::{AllBrokersDown, AutoOffsetReset, BrokerTransportFailure, OperationTimedOut, Resolve};

        // Every way out of here but the last drops the consumer, so that the next call makes a new one.
        let consumer = self.consumer.take().map_or_else(|| self.connect(), Ok)?;
        if let Some(error) = self.deferred.take() {
            match error.rdkafka_error_code() {
                // The library finds another broker by itself.
                Some(AllBrokersDown | BrokerTransportFailure | OperationTimedOut | Resolve) => {}
                // This consumer has found the true leader, and a new one might not.
                Some(AutoOffsetReset) => self.diagnose(&consumer).and_then(|()| self.seek(&consumer))?,
                _ => return Err(unavailable(error)),
            }
        }
        let entries = self.drain(&consumer)?;
        if entries.is_empty() {
            contact_all_brokers(consumer.client());
        }
        self.consumer = Some(consumer);
        Ok(entries)
    }
}
