//! Call records from a topic, each applied exactly once.
//!
//! A record's id is its partition and offset, so whoever reads it again, after a crash or a rebalance, sends an update
//! that the cluster has seen. The group's offsets only save work.

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::StreamExt;
use futures::future::try_join_all;
use rdkafka::consumer::{CommitMode, Consumer, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset, TopicPartitionList};
use tidewater_client::Client;
use tidewater_model::{BATCH_UPDATES_MAX, Batch, Change, Edge, Source, Update};

use crate::dead_letters::DeadLetters;
use crate::gaps::Gaps;
use crate::kafka::is_lasting;
use crate::mapping::Flaw;
use crate::{Error, Kafka, Mapping, persist};

/// A feed of one topic. Several with the same group share its partitions.
pub struct CallFeed {
    /// Where the topic is.
    pub kafka: Kafka,
    /// The call records.
    pub topic: String,
    /// What the cluster knows the topic by. Two topics must never share one, even if one replaces the other.
    pub source: String,
    /// The consumer group.
    pub group: String,
    /// The topic for bad records. It is made if need be.
    pub dead_letters: String,
    /// How to read a record.
    pub mapping: Mapping,
}

impl CallFeed {
    /// Goes on through any outage of either side.
    pub async fn run(&self, client: &Client) -> Result<Infallible, Error> {
        self.check()?;
        let mut dead_letters = DeadLetters::open(&self.kafka, &self.dead_letters).await?;
        let consumer = self.kafka.consumer(&self.group)?;
        consumer.subscribe(&[&self.topic])?;
        tracing::info!("following {} in the group {}", self.topic, self.group);

        let arrivals = consumer.stream().map(|arrival| arrival.map(|record| record.detach()));
        let mut arrivals = arrivals.ready_chunks(BATCH_UPDATES_MAX);
        let mut gaps = Gaps::default();
        while let Some(arrived) = arrivals.next().await {
            let records = sift(arrived)?;
            let (mut calls, mut flawed) = (Vec::new(), Vec::new());
            for record in &records {
                match self.mapping.call(record.payload().unwrap_or_default(), record.timestamp().to_millis()) {
                    Ok(call) => calls.push((record, call)),
                    Err(flaw) => flawed.push((record, flaw)),
                }
            }
            flawed.extend(self.write(client, calls, &mut gaps).await?.into_iter().map(|record| (record, Flaw::Early)));
            dead_letters.send(&flawed).await;
            if let Err(error) = self.commit(&consumer, &records) {
                tracing::debug!("could not commit, so some records may be sent again: {error}");
            }
        }
        Err(Error::Kafka("the consumer has closed".into()))
    }

    fn check(&self) -> Result<(), Error> {
        self.source_of(i32::MAX)?;
        if let Some(field) = self.mapping.unknown_field() {
            return Err(Error::Setup(format!("`{field}` is not one of the columns")));
        }
        if self.dead_letters == self.topic {
            return Err(Error::Setup("dead letters need a topic of their own".into()));
        }
        let missing = || Error::Setup(format!("{} has no topic {}", self.kafka.0.brokers, self.topic));
        self.kafka.partitions(&self.topic)?.map(drop).ok_or_else(missing)
    }

    fn source_of(&self, partition: i32) -> Result<Source, Error> {
        let unfit =
            |_| Error::Setup("give the topic a source name of at most 47 letters, digits, dots or dashes".into());
        Source::new(format!("kafka:{}:{partition}", self.source)).map_err(unfit)
    }

    async fn close(&self, client: &Client, partition: i32, below: i64) -> Result<(), Error> {
        let source = self.source_of(partition)?;
        persist(|| client.close(source.clone(), below.cast_unsigned())).await?;
        Ok(())
    }

    /// Returns the records that the cluster will not take. All that it can object to in one call is a time too far
    /// ahead, and then it would object to every later time too.
    async fn write<'a>(
        &self,
        client: &Client,
        mut calls: Vec<(&'a OwnedMessage, Edge)>,
        gaps: &mut Gaps,
    ) -> Result<Vec<&'a OwnedMessage>, Error> {
        let due = gaps.due(calls.iter().map(|(record, _)| (record.partition(), record.offset())));
        try_join_all(due.into_iter().map(|(partition, offset)| self.close(client, partition, offset))).await?;
        let mut refused = Vec::new();
        while !calls.is_empty() {
            let batch = self.batch(&calls)?;
            let Err(error) = persist(|| client.write(&batch)).await else { break };
            let row = if let tidewater_client::Error::Refused(problem) = &error { problem.row } else { None };
            let &(_, early) = row.and_then(|row| calls.get(row.checked_sub(1)?)).ok_or(error)?;
            refused.extend(calls.extract_if(.., |(_, call)| call.time >= early.time).map(|(record, _)| record));
        }
        calls.iter().for_each(|(record, _)| gaps.note_written(record.partition(), record.offset()));
        Ok(refused)
    }

    fn batch(&self, calls: &[(&OwnedMessage, Edge)]) -> Result<Batch, Error> {
        let (mut batch, mut numbers) = (Batch::default(), BTreeMap::new());
        for &(record, call) in calls {
            let next = batch.sources.len() as u16;
            let source = *numbers.entry(record.partition()).or_insert(next);
            if source == next {
                batch.sources.push(self.source_of(record.partition())?);
            }
            batch.updates.push(Update { source, seq: record.offset().cast_unsigned(), change: Change::Insert(call) });
        }
        Ok(batch)
    }

    fn commit(&self, consumer: &StreamConsumer, records: &[OwnedMessage]) -> Result<(), KafkaError> {
        let last_offsets: BTreeMap<_, _> = records.iter().map(|record| (record.partition(), record.offset())).collect();
        let mut next_offsets = TopicPartitionList::new();
        for (partition, last) in last_offsets {
            next_offsets.add_partition_offset(&self.topic, partition, Offset::Offset(last + 1))?;
        }
        consumer.commit(&next_offsets, CommitMode::Async)
    }
}

/// The library gets over passing errors by itself.
fn sift(arrived: Vec<Result<OwnedMessage, KafkaError>>) -> Result<Vec<OwnedMessage>, KafkaError> {
    let mut records = Vec::new();
    for arrival in arrived {
        match arrival {
            Ok(record) => records.push(record),
            Err(error) if is_lasting(&error) => return Err(error),
            Err(error) => tracing::warn!("waiting for Kafka: {error}"),
        }
    }
    Ok(records)
}
