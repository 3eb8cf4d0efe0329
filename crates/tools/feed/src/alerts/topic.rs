//! Alerts to a topic.
//!
//! The place up to which Kafka has them all is noted beside a committed offset, where Kafka lets any text be kept.
//! Kafka forgets that in time, so a feed without a place tells a gap, unless it is the first that its topic has had.
//! The open alerts are in a compacted topic, which it never forgets.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::consumer::{CommitMode, Consumer, DefaultConsumerContext, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::producer::{FutureRecord, Producer};
use rdkafka::util::Timeout;
use rdkafka::{Message, Offset, TopicPartitionList};
use tidewater_client::AlertPlace;
use tidewater_model::VertexId;

use super::open::Entry;
use super::{Kept, Outlet, Record, json};
use crate::kafka::{QUESTION_LIMIT, TopicProducer, insist};
use crate::probe::Probe;
use crate::topic::Topic;
use crate::{Error, Kafka};

const SENDS_AT_ONCE: usize = 10_000;

/// A record's partition, key and value.
type Sendable = (Option<i32>, String, Option<String>);

pub(super) struct TopicOutlet<'a> {
    kafka: &'a Kafka,
    topic: &'a str,
    group: &'a str,
    /// The topic of open alerts, for a feed that has any. Each key is a group and a number.
    open_topic: Option<String>,
    producer: Arc<TopicProducer>,
    consumer: Arc<StreamConsumer>,
}

impl<'a> TopicOutlet<'a> {
    pub async fn open(kafka: &'a Kafka, topic: &'a str, group: &'a str, has_open_alerts: bool) -> Result<Self, Error> {
        kafka.provide(topic).await?;
        let open_topic = has_open_alerts.then(|| format!("{topic}-open"));
        if let Some(open_topic) = &open_topic {
            kafka.provide_with(open_topic, &[("cleanup.policy", "compact")]).await?;
        }
        let (producer, consumer) = (kafka.producer()?, kafka.consumer(group, DefaultConsumerContext)?);
        Ok(Self { kafka, topic, group, open_topic, producer, consumer })
    }

    /// The consumer reads no records, but its reports pile up unless they are taken.
    pub async fn drain_reports(&self) -> Error {
        self.consumer.stream().for_each(async |_| ()).await;
        Error::Kafka("the consumer has closed".into())
    }

    /// Whether no feed has ever sent to the topic. That it is empty proves nothing, as there may have been nothing to
    /// tell. So the first feed makes another topic, which stays empty and which Kafka never forgets.
    async fn is_first(&self) -> bool {
        let made = self.kafka.provide(&format!("{}-started", self.topic)).await;
        let is_empty = async {
            let topic = Topic::new(self.kafka, self.topic)?;
            for partition in (0..).take(self.kafka.existing_partitions(self.topic).await?) {
                if topic.offsets(partition).await?.end > 0 {
                    return Ok(false);
                }
            }
            Ok::<_, Error>(true)
        };
        made.unwrap_or(false) && is_empty.await.unwrap_or(false)
    }

    fn place(&self) -> Result<Option<(AlertPlace, Option<String>)>, KafkaError> {
        let mut wanted = TopicPartitionList::new();
        wanted.add_partition(self.topic, 0);
        let committed = self.consumer.committed_offsets(wanted, QUESTION_LIMIT)?;
        let Some(note) = committed.find_partition(self.topic, 0) else { return Ok(None) };
        note.error()?;
        let mut words = note.metadata().split(' ');
        Ok(words.next().and_then(|place| place.parse().ok()).map(|place| (place, words.next().map(String::from))))
    }

    async fn entries(&self) -> Result<BTreeMap<VertexId, Entry>, Error> {
        let mut entries = BTreeMap::new();
        let Some(topic) = &self.open_topic else { return Ok(entries) };
        let probe = Probe::new(self.kafka, topic)?;
        let mut found = probe.at(0, Offset::Beginning).await?;
        while let Some(record) = probe.readable(0, found).await? {
            let key = record.key_view::<str>().and_then(Result::ok).and_then(|key| key.rsplit_once(' '));
            if let Some(id) = key.filter(|&(group, _)| group == self.group).and_then(|(_, id)| id.parse().ok()) {
                let foreign = |_| Error::Stuck(format!("offset {} of {topic} is no open alert", record.offset()));
                match record.payload() {
                    Some(entry) => entries.insert(id, serde_json::from_slice(entry).map_err(foreign)?),
                    None => entries.remove(&id),
                };
            }
            found = probe.next().await?;
        }
        Ok(entries)
    }

    async fn produce(&self, topic: &str, records: &[Sendable]) -> Result<(), Error> {
        let sends = stream::iter(records).map(|(partition, key, payload)| {
            let record = FutureRecord { partition: *partition, payload: payload.as_ref(), ..FutureRecord::to(topic) };
            self.producer.send(record.key(key), Timeout::Never)
        });
        sends.buffered(SENDS_AT_ONCE).map_ok(drop).map_err(|(error, _)| error.into()).try_collect().await
    }
}

impl Outlet for TopicOutlet<'_> {
    async fn kept(&self) -> Result<Kept, Error> {
        Ok(Kept {
            is_first: self.is_first().await,
            place: insist(|| self.place()).await?,
            entries: self.entries().await?,
        })
    }

    /// A subscriber's alerts share a partition, and so stay in order. A gap concerns the readers of every partition.
    async fn send(&self, records: &[Record]) -> Result<(), Error> {
        let mut sendable = Vec::new();
        for Record { number, text } in records {
            if let Some(number) = number {
                sendable.push((None, number.to_string(), Some(text.clone())));
            } else {
                let metadata =
                    insist(|| self.producer.client().fetch_metadata(Some(self.topic), QUESTION_LIMIT)).await?;
                let partitions = metadata.topics().first().map_or(0, |topic| topic.partitions().len()).max(1);
                sendable.extend((0..).take(partitions).map(|it| (Some(it), "gap".into(), Some(text.clone()))));
            }
        }
        self.produce(self.topic, &sendable).await
    }

    async fn keep_entries(&self, entries: &[(VertexId, Option<&Entry>)]) -> Result<(), Error> {
        let Some(topic) = &self.open_topic else { return Ok(()) };
        let records = entries.iter().map(|(id, entry)| (Some(0), format!("{} {id}", self.group), entry.map(json)));
        self.produce(topic, &Vec::from_iter(records)).await
    }

    async fn keep_place(&self, place: Option<(AlertPlace, &str)>) -> Result<(), Error> {
        let mut offsets = TopicPartitionList::new();
        let mut note = offsets.add_partition(self.topic, 0);
        note.set_offset(Offset::Offset(0))?;
        note.set_metadata(place.map_or("none".into(), |(place, digest)| format!("{place} {digest}")));
        Ok(insist(|| self.consumer.commit(&offsets, CommitMode::Sync)).await?)
    }
}
