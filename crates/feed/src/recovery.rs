//! Trying dead letters again. A letter is written under its record's own id, so it counts once however often it is
//! tried, with whatever mapping, and whether or not the record is read from its topic as well.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset, TopicPartitionList};
use tidewater_client::Client;
use tidewater_model::BATCH_UPDATES_MAX;

use crate::dead_letters::Origin;
use crate::inserts::{Insert, write};
use crate::kafka::{RETRY_PAUSE, Reports, next_arrivals, sift};
use crate::ledger::Ledger;
use crate::mapping::Call;
use crate::probe::{Found, Probe};
use crate::topic::{Topic, TopicId};
use crate::{Error, Kafka, Mapping};

/// What became of the letters that were tried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// These were calls. The cluster has each once, whether or not it had it before.
    pub calls: u64,
    /// These were calls too, but a feed has since given letters up. The cluster lacks any that it had not applied by then.
    pub doubtful: u64,
    /// These are no calls by this mapping either.
    pub unreadable: u64,
    /// These were not set aside by a feed, or are of another topic than the cluster knows by that name.
    pub foreign: u64,
}

impl Recovered {
    fn count_of(&mut self, is_doubtful: bool) -> &mut u64 {
        if is_doubtful { &mut self.doubtful } else { &mut self.calls }
    }
}

/// Tries every letter in a topic once, with a mapping that need not be their feed's.
pub async fn recover(kafka: &Kafka, topic: &str, mapping: &Mapping, client: &Client) -> Result<Recovered, Error> {
    tracing::info!("trying the letters in {topic}");
    Recovery::open(kafka, topic, mapping, &client.for_feed(), None)?.catch_up().await
}

enum Arrival {
    Letter(Option<Origin>, Box<OwnedMessage>),
    /// Of a partition.
    End(i32),
}

/// A reader of dead letters, from the oldest on.
pub(crate) struct Recovery<'a> {
    kafka: &'a Kafka,
    topic: &'a str,
    consumer: Arc<StreamConsumer<Reports>>,
    /// Where the next letter of each partition is.
    places: BTreeMap<i32, Offset>,
    mapping: &'a Mapping,
    client: &'a Client,
    /// If it is given, only the letters of the topic that the cluster knows by this name are tried.
    only: Option<&'a str>,
    /// The topic that the cluster knows by each name that has come up.
    topics: BTreeMap<String, Option<TopicId>>,
    /// By the topic's name and the partition, the offset below which letters may have been given up.
    lost_below: BTreeMap<(String, i32), u64>,
    /// The partitions whose end has not yet been reached.
    unfinished: BTreeSet<i32>,
    recovered: Recovered,
}

impl<'a> Recovery<'a> {
    pub fn open(
        kafka: &'a Kafka,
        topic: &'a str,
        mapping: &'a Mapping,
        client: &'a Client,
        only: Option<&'a str>,
    ) -> Result<Self, Error> {
        let unfinished = BTreeSet::from_iter((0..).take(kafka.existing_partitions(topic)?));
        let recovery = Self {
            kafka,
            topic,
            consumer: kafka.lone_consumer()?,
            places: unfinished.iter().map(|&partition| (partition, Offset::Beginning)).collect(),
            mapping,
            client,
            only,
            topics: BTreeMap::new(),
            lost_below: BTreeMap::new(),
            unfinished,
            recovered: Recovered::default(),
        };
        recovery.go_to_places()?;
        Ok(recovery)
    }

    fn go_to_places(&self) -> Result<(), KafkaError> {
        let mut places = TopicPartitionList::new();
        for (&partition, &offset) in &self.places {
            places.add_partition_offset(self.topic, partition, offset)?;
        }
        self.consumer.assign(&places)
    }

    /// Tries all the letters that there are.
    pub async fn catch_up(&mut self) -> Result<Recovered, Error> {
        while !self.unfinished.is_empty() {
            self.try_more().await?;
        }
        Ok(self.recovered)
    }

    /// Waits for some letters, or for a partition's end, and tries them.
    pub async fn try_more(&mut self) -> Result<(), Error> {
        let mut stream = self.consumer.stream();
        let arrivals = next_arrivals(&mut stream, |arrival| match arrival {
            Ok(letter) => Ok(Arrival::Letter(Origin::of(&letter), letter.detach().into())),
            Err(KafkaError::PartitionEOF(partition)) => Ok(Arrival::End(partition)),
            Err(error) => Err(error),
        });
        let (arrived, is_blocked) = sift(arrivals.await)?;
        drop(stream);
        let mut inserts = Vec::new();
        for arrival in arrived {
            match arrival {
                Arrival::End(partition) => _ = self.unfinished.remove(&partition),
                Arrival::Letter(origin, letter) => {
                    self.places.insert(letter.partition(), Offset::Offset(letter.offset() + 1));
                    inserts.extend(self.read(origin, &letter).await?);
                }
            }
        }
        for insert in &inserts {
            *self.recovered.count_of(insert.origin) += 1;
        }
        while !inserts.is_empty() {
            let batch = inserts.drain(..inserts.len().min(BATCH_UPDATES_MAX)).collect();
            for is_doubtful in write(self.client, batch).await? {
                *self.recovered.count_of(is_doubtful) -= 1;
                self.recovered.unreadable += 1;
            }
        }
        if is_blocked { self.pass_unreadable().await } else { Ok(()) }
    }

    /// Moves past the batches that come next among the letters themselves, and cannot be unpacked.
    async fn pass_unreadable(&mut self) -> Result<(), Error> {
        let (probe, topic) = (Probe::new(self.kafka, self.topic)?, Topic::new(self.kafka, self.topic)?);
        for (&partition, place) in &mut self.places {
            // The consumer goes on from the oldest letter if Kafka has deleted its place, and so must the probe.
            let kept = topic.offsets(partition).await?;
            if matches!(*place, Offset::Offset(offset) if !(kept.start..=kept.end).contains(&offset.cast_unsigned())) {
                *place = Offset::Beginning;
            }
            while let Some(batch) = probe.unreadable_batch(partition, *place).await? {
                tracing::warn!("offsets {batch:?} of partition {partition} of {} cannot be unpacked", self.topic);
                self.recovered.unreadable += batch.end() - batch.start() + 1;
                *place = Offset::Offset(batch.end().cast_signed() + 1);
            }
        }
        Ok(self.go_to_places()?)
    }

    /// The letter's calls, and for each whether its id may have been given up. Only a pointer can have several.
    async fn read(&mut self, origin: Option<Origin>, letter: &OwnedMessage) -> Result<Vec<Insert<bool>>, Error> {
        let Some((origin, ledger)) = self.known_origin(origin).await? else {
            self.recovered.foreign += 1;
            return Ok(Vec::new());
        };
        let calls = if let Some((topic, last)) = &origin.points_to {
            self.follow(&origin, topic, *last).await?
        } else {
            vec![(origin.offset, self.mapping.call(letter.payload().unwrap_or_default(), origin.timestamp_ms).ok())]
        };
        self.recovered.unreadable += calls.iter().filter(|(_, call)| call.is_none()).count() as u64;
        if calls.iter().all(|(_, call)| call.is_none()) {
            return Ok(Vec::new());
        }
        let Origin { name, partition, .. } = origin;
        let lost_below = match self.lost_below.entry((name, partition)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => {
                ledger.claim(&[partition]).await?;
                *unknown.insert(ledger.lost_below(partition).await?)
            }
        };
        let insert = |(offset, call): (u64, Option<Call>)| {
            let (call, fields) = call?;
            Some(Insert { source: ledger.calls(partition), offset, call, fields, origin: offset < lost_below })
        };
        Ok(calls.into_iter().filter_map(insert).collect())
    }

    /// The offsets and calls of the records that a pointer stands for. What cannot be had any more is one that is no call.
    async fn follow(&self, origin: &Origin, topic: &str, last: u64) -> Result<Vec<(u64, Option<Call>)>, Error> {
        let (nothing, home) = (vec![(origin.offset, None)], Topic::new(self.kafka, topic)?);
        loop {
            let partitions = self.kafka.partitions(topic)?.unwrap_or(0);
            let Some(first) = i64::try_from(origin.offset).ok().filter(|_| (origin.partition as usize) < partitions)
            else {
                return Ok(nothing);
            };
            let (probe, mut calls) = (Probe::new(self.kafka, topic)?, Vec::new());
            let mut found = probe.at(origin.partition, Offset::Offset(first)).await?;
            while let Found::Record(record) = &found
                && let offset = record.offset().cast_unsigned()
                && offset <= last
            {
                let call = self.mapping.call(record.payload().unwrap_or_default(), record.timestamp().to_millis());
                calls.push((offset, call.ok()));
                found = if offset < last { probe.next().await? } else { Found::Nothing };
            }
            if calls.is_empty() {
                return Ok(nothing);
            }
            match home.was_served_as(origin.topic_id, &probe.servers()) {
                Some(is_same) => return Ok(if is_same { calls } else { nothing }),
                None => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// The offset in a letter from another topic of the same name would use up the id of some other call.
    async fn known_origin(&mut self, origin: Option<Origin>) -> Result<Option<(Origin, Ledger<'a>)>, Error> {
        let Some(origin) = origin.filter(|origin| self.only.is_none_or(|name| name == origin.name)) else {
            return Ok(None);
        };
        let Ok(ledger) = Ledger::new(self.client, &origin.name) else { return Ok(None) };
        if !self.topics.contains_key(&origin.name) {
            self.topics.insert(origin.name.clone(), ledger.bind(origin.topic_id).await?);
        }
        Ok((self.topics[&origin.name] == Some(origin.topic_id)).then_some((origin, ledger)))
    }
}
