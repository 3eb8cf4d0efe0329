//! Looking at some of a topic's records, away from the stream of them. It joins no group, and changes nothing.

use std::ops::Range;

use rdkafka::{Message, Offset};
use tokio::task::block_in_place;

use crate::mapping::Contents;
use crate::probe::Probe;
use crate::topic::Topic;
use crate::{Error, Kafka, Mapping};

/// About so many records are read, from all partitions together.
const RECORDS: u64 = 10_000;
const RECORDS_OF_A_PARTITION_MIN: u64 = 10;

/// A record of a topic, and what a mapping makes of it.
#[allow(missing_docs)]
pub struct Sampled {
    pub partition: i32,
    pub offset: u64,
    pub contents: Contents,
}

/// Reads the oldest and the latest records of each partition, as a feed would.
pub async fn sample(
    kafka: &Kafka,
    topic: &str,
    mapping: &Mapping,
    mut visit: impl FnMut(Sampled),
) -> Result<(), Error> {
    let sampler = Sampler::new(kafka, topic, mapping).await?;
    for partition in sampler.partitions() {
        let Range { start, end } = sampler.topic.offsets(partition).await?;
        let after_oldest = end.min(start + sampler.length);
        for offsets in [start..after_oldest, after_oldest.max(end.saturating_sub(sampler.length))..end] {
            sampler.read(partition, offsets, &mut visit).await?;
        }
    }
    Ok(())
}

pub(crate) struct Sampler<'a> {
    topic: Topic,
    probe: Probe,
    mapping: &'a Mapping,
    partitions: i32,
    /// How many offsets of a partition are read.
    length: u64,
}

impl<'a> Sampler<'a> {
    pub async fn new(kafka: &Kafka, topic: &str, mapping: &'a Mapping) -> Result<Self, Error> {
        let partitions = kafka.existing_partitions(topic).await?;
        let length = (RECORDS / partitions.max(1) as u64).max(RECORDS_OF_A_PARTITION_MIN);
        let (topic, probe) = (Topic::new(kafka, topic)?, Probe::new(kafka, topic)?);
        Ok(Self { topic, probe, mapping, partitions: partitions as i32, length })
    }

    pub fn partitions(&self) -> Range<i32> {
        0..self.partitions
    }

    /// The records from this offset on, or else the latest. A partition whose leader does not answer has none.
    pub async fn glance(&self, partition: i32, from: Option<u64>, visit: impl FnMut(Sampled)) -> Result<(), Error> {
        let Ok(kept) = block_in_place(|| self.topic.ask_offsets(partition)) else { return Ok(()) };
        let first = from.unwrap_or(kept.end.saturating_sub(self.length)).max(kept.start);
        self.read(partition, first..kept.end.min(first + self.length), visit).await
    }

    /// As many records before this offset as from it on.
    pub async fn glance_around(&self, partition: i32, offset: u64, visit: impl FnMut(Sampled)) -> Result<(), Error> {
        self.glance(partition, Some(offset.saturating_sub(self.length / 2)), visit).await
    }

    async fn read(&self, partition: i32, offsets: Range<u64>, mut visit: impl FnMut(Sampled)) -> Result<(), Error> {
        if offsets.is_empty() {
            return Ok(());
        }
        let mut found = self.probe.at(partition, Offset::Offset(offsets.start.cast_signed())).await?;
        while let Some(record) = self.probe.readable(partition, found).await?
            && let offset = record.offset().cast_unsigned()
            && offset < offsets.end
        {
            let home = self.probe.take_origin().and_then(|letter| letter.topic);
            let contents = self.mapping.read(home.as_deref().unwrap_or(record.topic()), &record).await?;
            visit(Sampled { partition, offset, contents });
            found = self.probe.next().await?;
        }
        Ok(())
    }
}
