//! Reading a partition at one offset, away from the stream of its records.
//!
//! Kafka takes a batch that the library then cannot unpack, because it is too large or is damaged. The library reports
//! that without naming the partition, and never says where the batch ends. A probe finds out both.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::message::OwnedMessage;
use rdkafka::{Offset, TopicPartitionList};
use tokio::task::block_in_place;

use crate::dead_letters::Origin;
use crate::kafka::{Reports, is_lost_place, is_unreadable_batch, leader_epoch_of, server_of, wait_out};
use crate::{Error, Kafka};

pub(crate) struct Probe {
    consumer: Arc<StreamConsumer<Reports>>,
    topic: String,
    servers: RefCell<BTreeSet<i32>>,
    leader_epoch: Cell<Option<u32>>,
    origin: Cell<Option<Origin>>,
}

/// What comes next in a partition.
pub(crate) enum Found {
    Record(OwnedMessage),
    /// A batch that cannot be unpacked, with the offset at which it begins.
    Unreadable(u64),
    /// The partition ends before here, or no longer has this offset.
    Nothing,
}

impl Probe {
    pub fn new(kafka: &Kafka, topic: &str) -> Result<Self, Error> {
        Ok(Self {
            consumer: kafka.probing_consumer()?,
            topic: topic.into(),
            servers: RefCell::default(),
            leader_epoch: Cell::default(),
            origin: Cell::default(),
        })
    }

    /// What is at this offset, or else the first thing after it.
    pub async fn at(&self, partition: i32, offset: Offset) -> Result<Found, Error> {
        let mut place = TopicPartitionList::new();
        place.add_partition_offset(&self.topic, partition, offset)?;
        block_in_place(|| self.consumer.assign(&place))?;
        self.next().await
    }

    /// What follows the record that was last found. It waits through any outage.
    pub async fn next(&self) -> Result<Found, Error> {
        loop {
            match self.consumer.recv().await {
                Ok(record) => {
                    self.servers.borrow_mut().insert(server_of(&record));
                    self.leader_epoch.set(leader_epoch_of(&record));
                    self.origin.set(Origin::of(&record));
                    return Ok(Found::Record(record.detach()));
                }
                Err(KafkaError::PartitionEOF(_)) => return Ok(Found::Nothing),
                Err(error) if is_lost_place(&error) => return Ok(Found::Nothing),
                Err(error) if is_unreadable_batch(&error) => {
                    let first = named_offset(&self.consumer.context().last_reason());
                    return Ok(Found::Unreadable(first.ok_or(error)?));
                }
                Err(error) => wait_out(error)?,
            }
        }
    }

    /// The record that was found, or else the first after the batches that cannot be unpacked.
    pub async fn readable(&self, partition: i32, mut found: Found) -> Result<Option<OwnedMessage>, Error> {
        loop {
            let first = match found {
                Found::Record(record) => return Ok(Some(record)),
                Found::Nothing => return Ok(None),
                Found::Unreadable(first) => first,
            };
            let batch = self.unreadable_batch(partition, Offset::Offset(first.cast_signed())).await?;
            let next = batch.map_or(first, |batch| batch.end() + 1);
            found = self.at(partition, Offset::Offset(next.cast_signed())).await?;
        }
    }

    /// Whether it has come upon a record or a marker at this offset or beyond, in the partition where it is.
    pub fn has_reached(&self, offset: u64) -> Result<bool, Error> {
        let is_past = |place| matches!(place, Offset::Offset(next) if next.cast_unsigned() > offset);
        Ok(self.consumer.position()?.elements().iter().any(|it| is_past(it.offset())))
    }

    /// The epoch of the leader that wrote the last record that it found.
    pub fn leader_epoch(&self) -> Option<u32> {
        self.leader_epoch.get()
    }

    /// Where the last record that it found comes from, if that is a dead letter.
    pub fn take_origin(&self) -> Option<Origin> {
        self.origin.take()
    }

    /// The brokers that have served the records that it found.
    pub fn servers(&self) -> BTreeSet<i32> {
        self.servers.borrow().clone()
    }

    /// All the offsets of the batch that comes first from `from` on, if it cannot be unpacked.
    pub async fn unreadable_batch(&self, partition: i32, from: Offset) -> Result<Option<RangeInclusive<u64>>, Error> {
        let Found::Unreadable(first) = self.at(partition, from).await? else { return Ok(None) };
        // Kafka answers with the whole batch whichever of its offsets is asked for, and a batch may have millions.
        let is_inside = async |offset: u64| {
            let found = self.at(partition, Offset::Offset(offset.cast_signed())).await?;
            Ok::<_, Error>(matches!(found, Found::Unreadable(begins) if begins == first))
        };
        let (mut last, mut step) = (first, 1);
        while is_inside(last + step).await? {
            (last, step) = (last + step, 2 * step);
        }
        while step > 1 {
            step /= 2;
            if is_inside(last + step).await? {
                last += step;
            }
        }
        Ok(Some(first..=last))
    }
}

/// Only the text of the library's report says where a batch begins.
fn named_offset(reason: &str) -> Option<u64> {
    let (_, rest) = reason.split_once("of message at ").or_else(|| reason.split_once("MessageSet at offset "))?;
    rest.split(' ').next()?.parse().ok()
}
