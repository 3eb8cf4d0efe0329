//! Going through every offset of a partition that has anything at all: a record, even an aborted one, or a marker.
//!
//! The library shows no consumer a transaction's marker, but does move its position past one. A poll passes any number
//! of them at once. Only the C library's callback interface can be made to take one thing at a time, so this uses that.

use std::ffi::{CString, c_void};
use std::ptr::NonNull;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{Offset, TopicPartitionList, bindings as native};
use tokio::task::block_in_place;

use crate::kafka::is_unreadable_batch;
use crate::{Error, Kafka};

const WAIT_MS: i32 = 100;
/// Longer than the library lets a fetch take, so that a slow one is not thrown away.
const SILENCE_LIMIT: Duration = Duration::from_secs(90);

/// What comes next in a partition.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    /// There is a record or a marker at this offset.
    Taken(u64),
    /// The partition ends at this offset, or a batch that cannot be unpacked begins there.
    Blocked(u64),
    /// Kafka no longer has the offset, or did not answer.
    Failed,
}

pub(crate) struct Walker {
    consumer: Arc<BaseConsumer>,
    name: String,
    topic: NonNull<native::rd_kafka_topic_t>,
}

/// A partition that is being fetched.
pub(crate) struct Walk<'a> {
    walker: &'a Walker,
    partition: i32,
}

#[allow(unsafe_code)]
impl Walker {
    pub fn new(kafka: &Kafka, name: &str) -> Result<Self, Error> {
        let consumer = kafka.stepping_consumer()?;
        // SAFETY: the client is alive, and the library copies the name.
        let open = |name: CString| unsafe {
            NonNull::new(native::rd_kafka_topic_new(
                consumer.client().native_ptr(),
                name.as_ptr(),
                std::ptr::null_mut(),
            ))
        };
        let topic = CString::new(name).ok().and_then(open);
        let topic = topic.ok_or_else(|| Error::Setup("a topic cannot have that name".into()))?;
        Ok(Self { consumer, name: name.into(), topic })
    }

    pub fn walk(&mut self, partition: i32, from: u64) -> Walk<'_> {
        // SAFETY: the topic is alive. No other walk has the partition, since each borrows the walker.
        let outcome = unsafe { native::rd_kafka_consume_start(self.topic.as_ptr(), partition, from.cast_signed()) };
        assert_eq!(outcome, 0, "the library refuses only a negative place, or a consumer that has a group");
        Walk { walker: self, partition }
    }

    /// Logs what the library has to say of its brokers, which would otherwise pile up.
    pub fn serve_reports(&self) {
        while self.consumer.poll(Duration::ZERO).is_some() {}
    }
}

#[allow(unsafe_code)]
impl Drop for Walker {
    fn drop(&mut self) {
        // SAFETY: no walk is left, and the client is dropped only after this.
        unsafe { native::rd_kafka_topic_destroy(self.topic.as_ptr()) }
    }
}

#[allow(unsafe_code)]
impl Walk<'_> {
    /// It may repeat a step, and may begin with markers that an earlier walk had fetched.
    pub async fn next(&self) -> Step {
        let began = Instant::now();
        while began.elapsed() < SILENCE_LIMIT {
            if let Some(step) = self.take(0).or_else(|| block_in_place(|| self.take(WAIT_MS))) {
                return step;
            }
            self.walker.serve_reports();
            tokio::task::yield_now().await;
        }
        Step::Failed
    }

    fn take(&self, wait_ms: i32) -> Option<Step> {
        let (topic, mut step) = (self.walker.topic.as_ptr(), None::<Step>);
        // SAFETY: the topic is alive, and the library uses the last pointer only for calls of `note` within this one.
        let taken = unsafe {
            native::rd_kafka_consume_callback(topic, self.partition, wait_ms, Some(note), (&raw mut step).cast())
        };
        match taken {
            ..0 => Some(Step::Failed),
            0 => None,
            1.. => step.or_else(|| self.last_passed().map(Step::Taken)),
        }
    }

    /// The offset of the last record or marker that was taken.
    fn last_passed(&self) -> Option<u64> {
        let mut places = TopicPartitionList::new();
        places.add_partition(&self.walker.name, self.partition);
        // SAFETY: the client and the list are both alive.
        unsafe { native::rd_kafka_position(self.walker.consumer.client().native_ptr(), places.ptr()) };
        let Offset::Offset(next) = places.elements().first()?.offset() else { return None };
        next.cast_unsigned().checked_sub(1)
    }
}

#[allow(unsafe_code)]
impl Drop for Walk<'_> {
    fn drop(&mut self) {
        let topic = self.walker.topic.as_ptr();
        // SAFETY: the topic is alive, and each message is destroyed once.
        unsafe {
            native::rd_kafka_consume_stop(topic, self.partition);
            // This frees what was fetched and not taken.
            while let Some(message) = NonNull::new(native::rd_kafka_consume(topic, self.partition, 0)) {
                native::rd_kafka_message_destroy(message.as_ptr());
            }
        }
    }
}

/// # Safety
///
/// `message` must be alive, and `step` must point to an `Option<Step>` that nothing else is using.
#[allow(unsafe_code)]
unsafe extern "C" fn note(message: *mut native::rd_kafka_message_t, step: *mut c_void) {
    // SAFETY: the caller promises both.
    let (message, step) = unsafe { (&*message, &mut *step.cast::<Option<Step>>()) };
    *step = Some(match (RDKafkaErrorCode::from(message.err), u64::try_from(message.offset)) {
        (RDKafkaErrorCode::NoError, Ok(offset)) => Step::Taken(offset),
        (RDKafkaErrorCode::PartitionEOF, Ok(offset)) => Step::Blocked(offset),
        (code, Ok(offset)) if is_unreadable_batch(&KafkaError::MessageConsumption(code)) => Step::Blocked(offset),
        _ => Step::Failed,
    });
}
