//! Call records from a topic, each applied exactly once.
//!
//! A record's id is its partition and offset, so whoever reads it again, after a crash or a rebalance, sends an update
//! that the cluster has seen. The cluster also says where to resume, since after a restore the group is ahead of it.
//! The group only shares out the partitions, and shows how far behind the feed is.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::consumer::{CommitMode, Consumer, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset, TopicPartitionList};
use tidewater_client::Client;
use tidewater_model::{BATCH_UPDATES_MAX, Batch, Change, Edge, Source, Update};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};

use crate::dead_letters::{DeadLetters, Originals};
use crate::kafka::{QUESTION_LIMIT, Rebalances, insist, is_lasting};
use crate::mapping::Flaw;
use crate::progress::Progress;
use crate::{Error, Kafka, Mapping, persist};

/// A successor reads again from the first gap, so even a single one must not stay open for long.
const CLOSE_EVERY: Duration = Duration::from_secs(10);
const SEEK_PAUSE: Duration = Duration::from_millis(100);
const CLOSINGS_AT_ONCE: usize = 16;

/// The partitions that a feed has.
type Partitions = BTreeMap<i32, Progress>;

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
    /// Whether `topic` holds another feed's dead letters, of which each is to count once.
    pub is_recovery: bool,
    /// How to read a record.
    pub mapping: Mapping,
}

impl CallFeed {
    /// Goes on through any outage of either side.
    pub async fn run(&self, client: &Client) -> Result<Infallible, Error> {
        let count = self.check()?;
        // This closes nothing, but claims the sources, so that no other token can use up a quiet partition's ids.
        let claim = |source: Source| async move { Ok(persist(|| client.close(source.clone(), 0)).await.map(drop)?) };
        let sources = stream::iter(0..count).map(|partition| self.source_of(partition));
        sources.try_for_each_concurrent(CLOSINGS_AT_ONCE, claim).await?;
        let mut dead_letters = DeadLetters::open(&self.kafka, &self.dead_letters).await?;
        let (notifier, mut rebalances) = watch::channel(());
        let consumer = self.kafka.consumer(&self.group, Rebalances(notifier))?;
        consumer.subscribe(&[&self.topic])?;
        tracing::info!("following {} in the group {}", self.topic, self.group);

        let arrivals = consumer.stream().map(|arrival| arrival.map(|record| record.detach()));
        let mut arrivals = arrivals.ready_chunks(BATCH_UPDATES_MAX);
        let (mut resumed, mut deadline) = (Some(Partitions::new()), Instant::now() + CLOSE_EVERY);
        let mut originals = Originals::default();
        loop {
            let (mut records, mut is_rebalanced) = (Vec::new(), false);
            tokio::select! {
                arrived = arrivals.next() => {
                    records = sift(arrived.ok_or_else(|| Error::Kafka("the consumer has closed".into()))?)?;
                }
                _ = rebalances.changed() => is_rebalanced = true,
                () = sleep_until(deadline) => {}
            }
            is_rebalanced |= rebalances.borrow_and_update().has_changed();
            let Some(partitions) = resumed.as_mut().filter(|_| !is_rebalanced) else {
                // Whatever has arrived came from the group's offsets, and will come again if it is needed.
                (resumed, originals) = (self.resume(client, &consumer).await?, Originals::default());
                deadline = Instant::now() + SEEK_PAUSE;
                continue;
            };
            self.apply(client, &records, &mut dead_letters, &mut originals, partitions).await?;
            if let Err(error) = self.commit(&consumer, &records) {
                tracing::debug!("could not commit, so the group may seem further behind than it is: {error}");
            }
            if Instant::now() >= deadline || partitions.values().any(Progress::has_many_gaps) {
                resumed = self.close_gaps(client, std::mem::take(partitions)).await?;
                deadline = Instant::now() + if resumed.is_some() { CLOSE_EVERY } else { SEEK_PAUSE };
            }
        }
    }

    /// Moves to the lowest open id of each partition that the consumer has, unless it is not ready to be moved.
    async fn resume(
        &self,
        client: &Client,
        consumer: &StreamConsumer<Rebalances>,
    ) -> Result<Option<Partitions>, Error> {
        let assigned = Vec::from_iter(consumer.assignment()?.elements().iter().map(|element| element.partition()));
        let (topic, mut partitions) = (&self.topic, Partitions::new());
        for (partition, lowest_open) in self.lowest_open(client, assigned).await? {
            let (first, end) = insist(|| consumer.fetch_watermarks(topic, partition, QUESTION_LIMIT)).await?;
            let wanted = i64::try_from(lowest_open).unwrap_or(i64::MAX);
            // Only the letters before it show whether one is a repeat.
            let start = Offset::Offset(if self.is_recovery { first } else { wanted.min(end).max(first) });
            if let Err(error) = block_in_place(|| consumer.seek(topic, partition, start, QUESTION_LIMIT)) {
                tracing::debug!("cannot yet move in partition {partition}: {error}");
                return Ok(None);
            }
            if wanted < first {
                tracing::error!(
                    "the cluster needs partition {partition} of {topic} from offset {wanted}, but Kafka has deleted \
                     all below {first}. Any calls in between that the cluster lacks are lost"
                );
            } else if wanted > end {
                tracing::error!(
                    "partition {partition} of {topic} ends at offset {end}, but all ids below {wanted} are used, so \
                     records will be skipped. If the topic was made anew, give it a new --source"
                );
            }
            partitions.insert(partition, Progress::starting_at(lowest_open));
        }
        Ok(Some(partitions))
    }

    /// Gives the partitions back, unless the cluster has lost some of their calls, which must then be read again.
    async fn close_gaps(&self, client: &Client, mut partitions: Partitions) -> Result<Option<Partitions>, Error> {
        let mut closings = Vec::new();
        let open = self.lowest_open(client, partitions.keys().copied().collect()).await?;
        for (progress, (partition, lowest_open)) in partitions.values_mut().zip(open) {
            if progress.is_undone(lowest_open) {
                tracing::warn!("the cluster has gone back to offset {lowest_open} of partition {partition}");
                return Ok(None);
            }
            closings.push((self.source_of(partition)?, progress.take_gaps()));
        }
        close(client, closings).await?;
        Ok(Some(partitions))
    }

    /// Each of these partitions, with the lowest of its ids that would be new.
    async fn lowest_open(&self, client: &Client, partitions: Vec<i32>) -> Result<Vec<(i32, u64)>, Error> {
        let prefix = self.source_of("")?;
        let listed = persist(|| client.sources(Some(prefix.clone()), 0)).await?;
        let open = BTreeMap::from_iter(listed.into_iter().map(|it| (it.source, it.lowest_open.unwrap_or(u64::MAX))));
        let of = |partition| Ok((partition, open.get(&self.source_of(partition)?).copied().unwrap_or(0)));
        partitions.into_iter().map(of).collect()
    }

    /// Writes each record, or sets it aside.
    async fn apply(
        &self,
        client: &Client,
        records: &[OwnedMessage],
        dead_letters: &mut DeadLetters,
        originals: &mut Originals,
        partitions: &mut Partitions,
    ) -> Result<(), Error> {
        let id = |record: &OwnedMessage| (record.partition(), record.offset().cast_unsigned());
        let (mut calls, mut flawed, mut unwritten) = (Vec::new(), Vec::new(), BTreeSet::new());
        for record in records {
            let (partition, offset) = id(record);
            if self.is_recovery && (originals.is_repeat(record) || partitions[&partition].has_read(offset)) {
                unwritten.insert((partition, offset));
                continue;
            }
            match self.mapping.call(record.payload().unwrap_or_default(), record.timestamp().to_millis()) {
                Ok(call) => calls.push((record, call)),
                Err(flaw) => flawed.push((record, flaw)),
            }
        }
        close(client, originals.take_unclosed()).await?;
        flawed.extend(self.write(client, calls).await?.into_iter().map(|record| (record, Flaw::Early)));
        unwritten.extend(flawed.iter().map(|(record, _)| id(record)));
        let letters = flawed.into_iter().map(|(record, flaw)| Ok((record, self.source_of(id(record).0)?, flaw)));
        dead_letters.send(&letters.collect::<Result<Vec<_>, Error>>()?).await;
        for (partition, offset) in records.iter().map(id) {
            let progress = partitions.get_mut(&partition).expect("records come only from assigned partitions");
            progress.note(offset, !unwritten.contains(&(partition, offset)));
        }
        Ok(())
    }

    /// Returns how many partitions the topic has.
    fn check(&self) -> Result<usize, Error> {
        self.source_of(i32::MAX)?;
        if let Some(field) = self.mapping.unknown_field() {
            return Err(Error::Setup(format!("`{field}` is not one of the columns")));
        }
        if self.dead_letters == self.topic {
            return Err(Error::Setup("dead letters need a topic of their own".into()));
        }
        let missing = || Error::Setup(format!("{} has no topic {}", self.kafka.0.brokers, self.topic));
        match self.kafka.partitions(&self.topic)?.ok_or_else(missing)? {
            2.. if self.is_recovery => {
                Err(Error::Setup("dead letters can be recovered only from one partition".into()))
            }
            count => Ok(count),
        }
    }

    fn source_of(&self, partition: impl Display) -> Result<Source, Error> {
        let unfit =
            |_| Error::Setup("give the topic a source name of at most 47 letters, digits, dots or dashes".into());
        Source::new(format!("kafka:{}:{partition}", self.source)).map_err(unfit)
    }

    /// Returns the records that the cluster will not take. All that it can object to in one call is a time too far
    /// ahead, and then it would object to every later time too.
    async fn write<'a>(
        &self,
        client: &Client,
        mut calls: Vec<(&'a OwnedMessage, Edge)>,
    ) -> Result<Vec<&'a OwnedMessage>, Error> {
        let mut refused = Vec::new();
        while !calls.is_empty() {
            let batch = self.batch(&calls)?;
            let Err(error) = persist(|| client.write(&batch)).await else { break };
            let row = if let tidewater_client::Error::Refused(problem) = &error { problem.row } else { None };
            let &(_, early) = row.and_then(|row| calls.get(row.checked_sub(1)?)).ok_or(error)?;
            refused.extend(calls.extract_if(.., |(_, call)| call.time >= early.time).map(|(record, _)| record));
        }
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

    fn commit(&self, consumer: &StreamConsumer<Rebalances>, records: &[OwnedMessage]) -> Result<(), KafkaError> {
        if records.is_empty() {
            return Ok(());
        }
        let last_offsets: BTreeMap<_, _> = records.iter().map(|record| (record.partition(), record.offset())).collect();
        let mut next_offsets = TopicPartitionList::new();
        for (partition, last) in last_offsets {
            next_offsets.add_partition_offset(&self.topic, partition, Offset::Offset(last + 1))?;
        }
        consumer.commit(&next_offsets, CommitMode::Async)
    }
}

/// Closes these runs of each source's ids.
async fn close(client: &Client, closings: Vec<(Source, Vec<RangeInclusive<u64>>)>) -> Result<(), Error> {
    let close = |(source, runs): (Source, Vec<_>)| async move {
        for runs in runs.chunks(BATCH_UPDATES_MAX) {
            persist(|| client.close_runs(source.clone(), runs)).await?;
        }
        Ok(())
    };
    stream::iter(closings).map(Ok).try_for_each_concurrent(CLOSINGS_AT_ONCE, close).await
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
