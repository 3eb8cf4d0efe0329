//! Trying dead letters again. A letter is written under its record's own id, so it counts once however often it is
//! tried, with whatever mapping, and whether or not the record is read from its topic as well.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset, TopicPartitionList};
use tidewater_client::Client;
use tidewater_model::BATCH_UPDATES_MAX;

use crate::dead_letters::Origin;
use crate::inserts::{Insert, write};
use crate::kafka::{EndsExpected, sift};
use crate::ledger::Ledger;
use crate::topic::TopicId;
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
    Recovery::open(kafka, topic, mapping, client, None)?.catch_up().await
}

/// A reader of dead letters, from the oldest on.
pub(crate) struct Recovery<'a> {
    consumer: Arc<StreamConsumer<EndsExpected>>,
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
        kafka: &Kafka,
        topic: &str,
        mapping: &'a Mapping,
        client: &'a Client,
        only: Option<&'a str>,
    ) -> Result<Self, Error> {
        let unfinished = BTreeSet::from_iter((0..).take(kafka.existing_partitions(topic)?));
        let mut start = TopicPartitionList::new();
        for &partition in &unfinished {
            start.add_partition_offset(topic, partition, Offset::Beginning)?;
        }
        let consumer = kafka.lone_consumer()?;
        consumer.assign(&start)?;
        let recovered = Recovered::default();
        Ok(Self {
            consumer,
            mapping,
            client,
            only,
            topics: BTreeMap::new(),
            lost_below: BTreeMap::new(),
            unfinished,
            recovered,
        })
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
        let arrivals = self.consumer.stream().map(|arrival| arrival.map(|letter| letter.detach()));
        let mut arrived = arrivals.ready_chunks(BATCH_UPDATES_MAX).next().await.unwrap_or_default();
        arrived.retain(|arrival| {
            let Err(KafkaError::PartitionEOF(partition)) = arrival else { return true };
            self.unfinished.remove(partition);
            false
        });
        let mut inserts = Vec::new();
        for letter in sift(arrived)? {
            inserts.extend(self.read(&letter).await?);
        }
        for insert in &inserts {
            *self.recovered.count_of(insert.origin) += 1;
        }
        for is_doubtful in write(self.client, inserts).await? {
            *self.recovered.count_of(is_doubtful) -= 1;
            self.recovered.unreadable += 1;
        }
        Ok(())
    }

    /// The letter's call, and whether its id may have been given up.
    async fn read(&mut self, letter: &OwnedMessage) -> Result<Option<Insert<bool>>, Error> {
        let Some((origin, ledger)) = self.known_origin(letter).await? else {
            self.recovered.foreign += 1;
            return Ok(None);
        };
        let Ok(call) = self.mapping.call(letter.payload().unwrap_or_default(), origin.timestamp_ms) else {
            self.recovered.unreadable += 1;
            return Ok(None);
        };
        let Origin { name, partition, offset, .. } = origin;
        let lost_below = match self.lost_below.entry((name, partition)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => *unknown.insert(ledger.lost_below(partition).await?),
        };
        Ok(Some(Insert { source: ledger.calls(partition), offset, call, origin: offset < lost_below }))
    }

    /// The offset in a letter from another topic of the same name would use up the id of some other call.
    async fn known_origin(&mut self, letter: &OwnedMessage) -> Result<Option<(Origin, Ledger<'a>)>, Error> {
        let Some(origin) = Origin::of(letter).filter(|origin| self.only.is_none_or(|name| name == origin.name)) else {
            return Ok(None);
        };
        let Ok(ledger) = Ledger::new(self.client, &origin.name) else { return Ok(None) };
        if !self.topics.contains_key(&origin.name) {
            self.topics.insert(origin.name.clone(), ledger.bind(origin.topic_id).await?);
        }
        Ok((self.topics[&origin.name] == Some(origin.topic_id)).then_some((origin, ledger)))
    }
}
