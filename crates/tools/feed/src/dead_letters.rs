//! Where the records go that are not calls: unchanged, with headers that say where each came from and what is wrong.
//!
//! A record that cannot be unpacked, or that the topic of letters will not take, gets a *pointer*: a letter that has
//! only those headers. Whoever tries it again reads the record from its own topic.

use std::cell::Cell;
use std::ffi::CString;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::Arc;

use futures::future::join_all;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{BorrowedMessage, Header, OwnedHeaders, OwnedMessage};
use rdkafka::producer::FutureRecord;
use rdkafka::util::Timeout;
use rdkafka::{Message, bindings as native};
use tidewater_client::ClusterId;
use tidewater_model::Source;

use crate::kafka::TopicProducer;
use crate::ledger::PARTITION_MAX;
use crate::mapping::Flaw;
use crate::topic::TopicId;
use crate::{CallFeed, Error, Reminder};

const TOPIC_HEADER: &str = "tidewater-topic";
const SOURCE_HEADER: &str = "tidewater-source";
/// The source whose id the record has. It is another than the feed's own if that one had set the record aside before.
const ID_SOURCE_HEADER: &str = "tidewater-id-source";
const CLUSTER_HEADER: &str = "tidewater-cluster";
const TOPIC_ID_HEADER: &str = "tidewater-topic-id";
const PARTITION_HEADER: &str = "tidewater-partition";
const OFFSET_HEADER: &str = "tidewater-offset";
const TIMESTAMP_HEADER: &str = "tidewater-timestamp";
/// In a pointer, the last offset that it stands for. It is empty in a letter that holds its record.
const POINTS_TO_HEADER: &str = "tidewater-points-to";

/// What a letter says of its record. That is all that is needed to give the call the id and the time that it had.
pub(crate) struct Origin {
    /// What the cluster knows the topic by.
    pub name: String,
    /// That of the partition's calls, under this name.
    pub source: Source,
    /// The source whose id the record has. The letters of earlier releases do not say.
    pub id_source: Option<Source>,
    /// The cluster whose feed set it aside, if it says.
    pub cluster: Option<ClusterId>,
    pub topic: Option<String>,
    pub topic_id: TopicId,
    pub partition: i32,
    pub offset: u64,
    pub timestamp_ms: Option<i64>,
    /// For a pointer, the topic that has its records, and the last one's offset.
    pub points_to: Option<(String, u64)>,
}

impl Origin {
    /// `None` for anything that no feed set aside.
    pub fn of(letter: &BorrowedMessage) -> Option<Self> {
        let source: String = header(letter, SOURCE_HEADER)?;
        Some(Self {
            name: source.strip_prefix("kafka:")?.rsplit_once(':')?.0.into(),
            source: Source::new(source).ok()?,
            id_source: header::<String>(letter, ID_SOURCE_HEADER).and_then(|name| Source::new(name).ok()),
            cluster: header(letter, CLUSTER_HEADER),
            topic: header(letter, TOPIC_HEADER),
            topic_id: header(letter, TOPIC_ID_HEADER)?,
            partition: header(letter, PARTITION_HEADER).filter(|number| (0..=PARTITION_MAX).contains(number))?,
            offset: header(letter, OFFSET_HEADER)?,
            timestamp_ms: header(letter, TIMESTAMP_HEADER),
            points_to: header(letter, TOPIC_HEADER).zip(header(letter, POINTS_TO_HEADER)),
        })
    }

    /// Those of the records that the letter stands for.
    pub fn offsets(&self) -> RangeInclusive<u64> {
        self.offset..=self.points_to.as_ref().map_or(self.offset, |&(_, last)| last)
    }
}

/// A letter keeps its record's own headers and ours follow them, so the last of a name counts. The Rust binding panics
/// at a name that is not UTF-8, which any producer can send, so this asks the C library.
#[allow(unsafe_code)]
fn header<T: FromStr>(letter: &BorrowedMessage, key: &str) -> Option<T> {
    let key = CString::new(key).ok()?;
    let (mut headers, mut value, mut length) = (std::ptr::null_mut(), std::ptr::null(), 0);
    // SAFETY: the letter owns its headers and their values, and outlives this. No pointer is followed after an error.
    let value = unsafe {
        let is_found = |code| RDKafkaErrorCode::from(code) == RDKafkaErrorCode::NoError;
        if !is_found(native::rd_kafka_message_headers(letter.ptr(), &raw mut headers))
            || !is_found(native::rd_kafka_header_get_last(headers, key.as_ptr(), &raw mut value, &raw mut length))
            || value.is_null()
        {
            return None;
        }
        std::slice::from_raw_parts(value.cast::<u8>(), length)
    };
    str::from_utf8(value).ok()?.parse().ok()
}

/// What a feed has learnt of its source's letters, which decides whether they may be given up.
#[derive(Default)]
pub(crate) struct Findings {
    /// Whether its mapping has been tried on those that were there before it.
    pub are_tried: Cell<bool>,
    /// The advice for any that is a call and lacks only an option, and so is not the junk that `--give-up-after` is for.
    pub lacking_option: Cell<Option<&'static str>>,
}

impl Findings {
    pub fn note(&self, is_ambiguous: bool, has_unread_time: bool) {
        let ambiguity = is_ambiguous.then_some("--if-ambiguous, since some have numbers that fit two readings");
        let time = has_unread_time.then_some("--time or --kafka-time, since some seem to have a time that is not read");
        self.lacking_option.update(|known| known.or(ambiguity).or(time));
    }

    pub fn note_moved_field(&self, has_moved: bool) {
        let names = has_moved.then_some("both names of a field, as in secs,length, since some seem to have another");
        self.lacking_option.update(|known| known.or(names));
    }

    pub fn note_flaw(&self, flaw: &Flaw) {
        self.note(flaw.is_ambiguous(), flaw.is_unread_time());
        self.note_moved_field(flaw.is_moved_field());
    }

    pub fn may_give_up(&self) -> bool {
        self.lacking_option.get().is_none()
    }
}

/// Sets aside the records of one topic.
pub(crate) struct DeadLetters<'a> {
    producer: Arc<TopicProducer>,
    feed: &'a CallFeed,
    cluster: ClusterId,
    topic_id: TopicId,
    count: usize,
    reminder: Reminder,
}

/// What a letter stands for.
struct Subject<'a> {
    partition: i32,
    offsets: RangeInclusive<u64>,
    id_source: &'a Source,
    flaw: &'a Flaw,
}

/// A record with a bad row, and the source whose id it has.
pub(crate) type Flawed<'a> = (&'a OwnedMessage, &'a Source, &'a Flaw);

impl<'a> Subject<'a> {
    fn of(&(record, id_source, flaw): &Flawed<'a>) -> Self {
        let offset = record.offset().cast_unsigned();
        Self { partition: record.partition(), offsets: offset..=offset, id_source, flaw }
    }
}

impl<'a> DeadLetters<'a> {
    pub fn new(feed: &'a CallFeed, cluster: ClusterId, topic_id: TopicId) -> Result<Self, Error> {
        Ok(Self { producer: feed.kafka.producer()?, feed, cluster, topic_id, count: 0, reminder: Reminder::default() })
    }

    /// Returns once Kafka has a letter for each.
    pub async fn send(&mut self, letters: &[Flawed<'_>]) -> Result<(), Error> {
        let whole = async |letter: &Flawed<'_>| self.post(&Subject::of(letter), Some(letter.0)).await;
        for (outcome, letter) in join_all(letters.iter().map(whole)).await.into_iter().zip(letters) {
            // Kafka refuses a batch as a whole, so a letter may have been refused for another's sake.
            if outcome.is_err() && whole(letter).await.is_err() {
                self.point_to(&Subject::of(letter)).await?;
            }
        }
        if let Some((.., flaw)) = letters.last() {
            self.count(letters.len(), flaw);
        }
        Ok(())
    }

    /// Returns once Kafka has a pointer to a batch that cannot be unpacked.
    pub async fn send_unreadable(
        &mut self,
        partition: i32,
        offsets: RangeInclusive<u64>,
        id_source: &Source,
    ) -> Result<(), Error> {
        let flaw =
            &Flaw::Unreadable("in a batch that can be unpacked: it is damaged, or passes receive.message.max.bytes");
        self.point_to(&Subject { partition, offsets, id_source, flaw }).await?;
        self.count(1, flaw);
        Ok(())
    }

    fn count(&mut self, letters: usize, flaw: &Flaw) {
        self.count += letters;
        if self.reminder.is_due() {
            tracing::warn!("{} records have gone to {}, the last because {flaw}", self.count, self.feed.dead_letters);
        }
    }

    /// Nothing that a producer chose is in a pointer, so a refusal is the fault of the topic of letters.
    async fn point_to(&self, subject: &Subject<'_>) -> Result<(), Error> {
        let Err(error) = self.post(subject, None).await else { return Ok(()) };
        let advice = match error {
            KafkaError::MessageProduction(RDKafkaErrorCode::MessageSizeTooLarge) => ". Raise its max.message.bytes",
            _ => "",
        };
        let (Subject { partition, offsets, flaw, .. }, topic) = (subject, &self.feed.dead_letters);
        Err(Error::Stuck(format!(
            "offset {} of partition {partition} is not a call, as {flaw}, and {topic} will not take it: {error}{advice}",
            offsets.start()
        )))
    }

    /// Without the record, the letter is a pointer.
    async fn post(&self, subject: &Subject<'_>, record: Option<&OwnedMessage>) -> Result<(), KafkaError> {
        let (Subject { partition, offsets, id_source, flaw }, CallFeed { topic, source, dead_letters, .. }) =
            (subject, self.feed);
        let timestamp = record.and_then(|record| record.timestamp().to_millis()).map(|time| time.to_string());
        let mut headers = record.and_then(Message::headers).cloned().unwrap_or_else(OwnedHeaders::new);
        for (key, value) in [
            (TOPIC_HEADER, topic),
            (PARTITION_HEADER, &partition.to_string()),
            (OFFSET_HEADER, &offsets.start().to_string()),
            (SOURCE_HEADER, &format!("kafka:{source}:{partition}")),
            ("tidewater-error", &flaw.to_string()),
            (TOPIC_ID_HEADER, &self.topic_id.to_string()),
            (TIMESTAMP_HEADER, &timestamp.unwrap_or_default()),
            (POINTS_TO_HEADER, &record.map_or_else(|| offsets.end().to_string(), |_| String::new())),
            (CLUSTER_HEADER, &self.cluster.to_string()),
            (ID_SOURCE_HEADER, &id_source.to_string()),
        ] {
            headers = headers.insert(Header { key, value: Some(value) });
        }
        let (key, payload) = (record.and_then(Message::key), record.and_then(Message::payload));
        let letter = FutureRecord { key, payload, ..FutureRecord::to(dead_letters) };
        self.producer.send(letter.headers(headers), Timeout::Never).await.map(drop).map_err(|(error, _)| error)
    }
}
