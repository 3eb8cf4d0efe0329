//! Follows a topic, and notices if it is no longer the topic that it was.
//!
//! When a broker says that our place does not exist, the log may have been trimmed or cut short, or the broker may be a
//! deposed leader with old news.
//! So the reader hears other brokers, and rereads its last record to see that it is the same.
//!
//! An offset that stays without a record is a loss, unless a broker shows it to be a transaction's marker. A marker is
//! handed out as an empty record, so that positions have no gaps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use tidewater_host::{Entry, LogError};
use tidewater_model::Position;

use super::markers::{is_marker, offset_reached};
use super::{Context, QUESTION_LIMIT, contact_all_brokers, misconfigured, unavailable};
use crate::tail::Cursor;

/// How long a reader may get nothing from its leader before it turns to the others.
const SILENCE_LIMIT: Duration = Duration::from_secs(1);
const FETCH_BYTES_MAX: usize = 256 << 10;
/// How long leaders must go on denying a record before a reader gives up. A deposed one may deny it for longer.
const DENIAL_LIMIT: Duration = Duration::from_secs(10);
/// How often a reader that is denied asks who leads. The library picks a broker at random, which may be the deposed one.
const SECOND_OPINIONS: usize = 4;
const OPINION_PAUSE: Duration = Duration::from_millis(250);

/// A leader whose index is damaged passes over records that it has. Another may lead sooner than this.
const GAP_LIMIT: Duration = Duration::from_secs(60);

/// When a process's readers of one log first met each gap, by its last position. One reader may not last as long.
#[derive(Clone, Default)]
pub(super) struct Gaps(Arc<Mutex<BTreeMap<Position, Instant>>>);

impl Gaps {
    /// Whether this gap has lasted so long that it is a loss.
    fn has_lasted(&self, end: Position) -> bool {
        self.0.lock().entry(end).or_insert_with(Instant::now).elapsed() > GAP_LIMIT
    }
}

pub(super) struct KafkaCursor {
    config: ClientConfig,
    topic: String,
    gaps: Gaps,
    /// The last position that the reader has, or did not want.
    delivered: Position,
    /// The last record that a broker has sent. Only markers lie between it and `delivered`.
    last_record: Option<Entry>,
    consumer: Option<BaseConsumer<Context>>,
    /// When brokers began to say that the log ends before our place, and when one last did.
    denied: Option<(Instant, Instant)>,
    /// An error met while there were still records to hand out.
    deferred: Option<KafkaError>,
}

impl KafkaCursor {
    pub fn new(config: ClientConfig, topic: String, gaps: Gaps, delivered: Position) -> Self {
        Self { config, topic, gaps, delivered, last_record: None, consumer: None, denied: None, deferred: None }
    }

    fn connect(&self) -> Result<BaseConsumer<Context>, LogError> {
        let consumer: BaseConsumer<_> = self.config.create_with_context(Context::default()).map_err(misconfigured)?;
        self.seek(&consumer)?;
        Ok(consumer)
    }

    fn seek(&self, consumer: &BaseConsumer<Context>) -> Result<(), LogError> {
        let offset = self.last_record.as_ref().map_or(self.delivered, |record| record.position - 1);
        let mut place = TopicPartitionList::new();
        place.add_partition_offset(&self.topic, 0, Offset::Offset(offset as i64)).map_err(misconfigured)?;
        consumer.assign(&place).map_err(unavailable)
    }

    /// Adds a record to `entries`, after any markers before it, unless it is the one reread.
    fn accept(&mut self, record: Entry, entries: &mut Vec<Entry>) -> Result<(), LogError> {
        self.denied = None;
        if self.last_record.as_ref() == Some(&record) {
            return Ok(());
        }
        if record.position <= self.delivered {
            return Err(self.untrustworthy("has changed at"));
        }
        self.pass_markers(record.position - 1, entries)?;
        self.delivered = record.position;
        self.last_record = Some(record.clone());
        entries.push(record);
        Ok(())
    }

    /// Accounts for the positions up to this one, at which the consumer was shown no record.
    fn pass_markers(&mut self, last: Position, entries: &mut Vec<Entry>) -> Result<(), LogError> {
        while self.delivered < last {
            if !is_marker(&self.config, &self.topic, self.delivered as i64)? {
                return Err(match self.gaps.has_lasted(last) {
                    true => self.untrustworthy("has lost the record after"),
                    false => LogError::Unavailable(format!(
                        "a broker passes over position {} of {}",
                        self.delivered + 1,
                        self.topic
                    )),
                });
            }
            self.delivered += 1;
            entries.push(Entry { position: self.delivered, payload: Bytes::new() });
        }
        Ok(())
    }

    /// Works out what it means that our place is not in the log.
    fn diagnose(&mut self, consumer: &BaseConsumer<Context>) -> Result<(), LogError> {
        let bounds = || consumer.fetch_watermarks(&self.topic, 0, QUESTION_LIMIT).map_err(unavailable);
        let ((mut start, mut end), place) = (bounds()?, self.delivered as i64);
        if end < place {
            for _ in 0..SECOND_OPINIONS {
                contact_all_brokers(consumer.client());
                std::thread::sleep(OPINION_PAUSE);
                drop(consumer.fetch_metadata(Some(&self.topic), OPINION_PAUSE));
            }
            (start, end) = bounds()?;
        }
        if start > place {
            return Err(LogError::Trimmed(self.delivered + 1));
        }
        self.last_record.take_if(|record| start >= record.position as i64);
        if end < place {
            let now = Instant::now();
            let since = self.denied.filter(|(_, last)| now - *last < DENIAL_LIMIT).map_or(now, |(since, _)| since);
            if now - since > DENIAL_LIMIT {
                let reason = format!("the topic {} {} {place}, at {end}", self.topic, LogError::SHORTFALL);
                return Err(LogError::Untrustworthy(reason));
            }
            self.denied = Some((since, now));
            return Err(LogError::Unavailable(format!("a broker says that {} ends at {end}", self.topic)));
        }
        Ok(())
    }

    fn untrustworthy(&self, what: &str) -> LogError {
        LogError::Untrustworthy(format!("the topic {} {what} position {}", self.topic, self.delivered))
    }

    /// Adds what has arrived to `entries`, waiting only for the first record.
    fn drain(&mut self, consumer: &BaseConsumer<Context>, entries: &mut Vec<Entry>) -> Result<(), LogError> {
        let mut bytes = 0;
        while bytes < FETCH_BYTES_MAX && self.deferred.is_none() {
            match consumer.poll(if entries.is_empty() { SILENCE_LIMIT } else { Duration::ZERO }) {
                // The question below goes through the library's main thread, and records must not wait for that.
                None if !entries.is_empty() => break,
                None => {
                    // A marker at the end of the log is a position too, and someone may be waiting for it.
                    let reached = offset_reached(consumer, &self.topic).unwrap_or(0);
                    return self.pass_markers(reached as Position, entries);
                }
                Some(Err(error)) => self.deferred = Some(error),
                Some(Ok(message)) => {
                    let payload = Bytes::copy_from_slice(message.payload().unwrap_or_default());
                    bytes += payload.len() + size_of::<Entry>();
                    self.accept(Entry { position: message.offset() as Position + 1, payload }, entries)?;
                }
            }
        }
        Ok(())
    }
}

impl Cursor for KafkaCursor {
    fn fetch(&mut self) -> Result<Vec<Entry>, LogError> {
        use RDKafkaErrorCode::{
            AllBrokersDown, AutoOffsetReset, BrokerTransportFailure, GroupAuthorizationFailed, OperationTimedOut,
            Resolve,
        };

        // Every way out of here but the last drops the consumer, so that the next call makes a new one.
        let consumer = self.consumer.take().map_or_else(|| self.connect(), Ok)?;
        if let Some(error) = self.deferred.take() {
            match error.rdkafka_error_code() {
                // The library finds another broker by itself.
                Some(AllBrokersDown | BrokerTransportFailure | OperationTimedOut | Resolve) => {}
                // It also looks for the coordinator of a group, which this reader neither joins nor needs.
                Some(GroupAuthorizationFailed) => {}
                // This consumer has found the true leader, and a new one might not.
                Some(AutoOffsetReset) => self.diagnose(&consumer).and_then(|()| self.seek(&consumer))?,
                _ => return Err(unavailable(error)),
            }
        }
        let mut entries = Vec::new();
        if let Err(error) = self.drain(&consumer, &mut entries) {
            // What came before the trouble is sound. The next consumer meets the trouble again, if it lasts.
            return if entries.is_empty() { Err(error) } else { Ok(entries) };
        }
        if entries.is_empty() {
            contact_all_brokers(consumer.client());
        }
        self.consumer = Some(consumer);
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use rdkafka::mocking::MockCluster;
    use rdkafka::types::{RDKafkaApiKey, RDKafkaRespErr};

    use super::*;
    use crate::KafkaSpec;

    #[test]
    fn a_login_with_no_permission_on_any_group_keeps_its_consumer() {
        let kafka = MockCluster::new(1).unwrap();
        kafka.create_topic("log", 1, 1).unwrap();
        let refusals = vec![RDKafkaRespErr::RD_KAFKA_RESP_ERR_GROUP_AUTHORIZATION_FAILED; 10_000];
        kafka.request_errors(RDKafkaApiKey::FindCoordinator, &refusals);
        let spec: KafkaSpec = format!("kafka://{}", kafka.bootstrap_servers()).parse().unwrap();
        let mut cursor = KafkaCursor::new(spec.consumer_config(), "log".into(), Gaps::default(), 0);
        let is_refusal = |it: &KafkaError| it.rdkafka_error_code() == Some(RDKafkaErrorCode::GroupAuthorizationFailed);
        let began = Instant::now();
        while !cursor.deferred.as_ref().is_some_and(is_refusal) {
            assert!(began.elapsed() < Duration::from_secs(300), "the library never asked about its group");
            drop(cursor.fetch());
        }
        assert_eq!(cursor.fetch(), Ok(Vec::new()));
    }
}
