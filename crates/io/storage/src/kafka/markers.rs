//! Tells the offset of a transaction's marker from that of a lost record.
//!
//! Tidewater uses no transactions, but a stray producer may. The marker that ends one takes an offset which no consumer
//! is shown, so it looks exactly like a record that has been removed. The library does move a consumer's position past
//! a marker, though. So a consumer that fetches one batch at a time can be seen to stop just after it.

use std::time::{Duration, Instant};

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use tidewater_host::LogError;

use super::{Context, QUESTION_LIMIT, contact_all_brokers, misconfigured, unavailable};

/// A broker sends the first batch whatever its size, and the library fetches no more while that one is unread.
const ONE_BATCH: [(&str, &str); 3] =
    [("max.partition.fetch.bytes", "1"), ("queued.min.messages", "1"), ("fetch.queue.backoff.ms", "300000")];
/// A consumer can, rarely, get two batches within one poll, which hides a marker. It can never invent one.
const ATTEMPTS: usize = 5;
const POLL_PAUSE: Duration = Duration::from_millis(1);

/// Whether the topic has a transaction's marker at this offset. If not, it has something else there, or nothing.
pub(super) fn is_marker(config: &ClientConfig, topic: &str, offset: i64) -> Result<bool, LogError> {
    for _ in 0..ATTEMPTS {
        if stops_just_after(config, topic, offset)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The offset after the last record or marker that a consumer has passed.
pub(super) fn offset_reached(consumer: &BaseConsumer<Context>, topic: &str) -> Option<i64> {
    match consumer.position().ok()?.find_partition(topic, 0)?.offset() {
        Offset::Offset(offset) => Some(offset),
        _ => None,
    }
}

fn stops_just_after(config: &ClientConfig, topic: &str, offset: i64) -> Result<bool, LogError> {
    let mut config = config.clone();
    for (key, value) in ONE_BATCH {
        config.set(key, value);
    }
    let consumer: BaseConsumer<_> = config.create_with_context(Context::default()).map_err(misconfigured)?;
    let mut place = TopicPartitionList::new();
    place.add_partition_offset(topic, 0, Offset::Offset(offset)).map_err(misconfigured)?;
    consumer.assign(&place).map_err(unavailable)?;
    contact_all_brokers(consumer.client());

    let began = Instant::now();
    while began.elapsed() < 2 * QUESTION_LIMIT {
        // An error may be about another broker, which does not keep the leader from answering.
        if let Some(Ok(_)) = consumer.poll(Duration::ZERO) {
            return Ok(false);
        }
        if let Some(reached) = offset_reached(&consumer, topic) {
            return Ok(reached == offset + 1);
        }
        std::thread::sleep(POLL_PAUSE);
    }
    Err(LogError::Unavailable(format!("no broker has said what is at offset {offset} of {topic}")))
}
