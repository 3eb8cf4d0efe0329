//! Reading a topic's partitions into one cluster, from where that cluster says.
//!
//! Every few seconds the feed *settles*: it makes sure that the topic is the same, closes the ids
//! of offsets that have no record, and tells the cluster how far it has read. Wherever going on would drop a call, it
//! stops instead.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::consumer::{CommitMode, Consumer, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::message::{BorrowedMessage, OwnedMessage};
use rdkafka::{Message, Offset, TopicPartitionList};
use tidewater_client::Client;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};

use crate::dead_letters::DeadLetters;
use crate::figures::{PartitionFigures, unix_time};
use crate::fingerprint::{Change, Fingerprint, find_change};
use crate::holes::{Finding, Holes};
use crate::inserts::{Insert, write};
use crate::kafka::{QUESTION_LIMIT, Rebalances, insist, is_lost_place, next_arrivals, server_of, sift};
use crate::ledger::{CLOSINGS_AT_ONCE, Ledger, Standing};
use crate::mapping::Flaw;
use crate::probe::Probe;
use crate::progress::Progress;
use crate::topic::{Topic, TopicId};
use crate::{CallFeed, Error, Figures};

/// A successor reads again at most what came in this time.
const SETTLE_EVERY: Duration = Duration::from_secs(5);

/// The partitions that a feed has.
type Partitions = BTreeMap<i32, Progress>;

pub(crate) struct Follower<'a> {
    feed: &'a CallFeed,
    client: &'a Client,
    figures: &'a Figures,
    /// Whether this feed's mapping has been tried on the dead letters that were there before it.
    has_tried_letters: &'a Cell<bool>,
    ledger: Ledger<'a>,
    topic: Topic,
    topic_id: TopicId,
    holes: Holes<'a>,
    /// How many partitions the topic had when the feed started. More may be added.
    claimed: i32,
    consumer: Arc<StreamConsumer<Rebalances>>,
    rebalances: watch::Receiver<()>,
}

impl<'a> Follower<'a> {
    /// Claims the topic's sources, and makes sure that they are this very topic's.
    pub async fn start(
        feed: &'a CallFeed,
        client: &'a Client,
        figures: &'a Figures,
        has_tried_letters: &'a Cell<bool>,
    ) -> Result<Self, Error> {
        let ledger = Ledger::new(client, &feed.source)?;
        let topic = Topic::new(&feed.kafka, &feed.topic)?;
        let topic_id = topic.id().await?;
        let (notifier, rebalances) = watch::channel(());
        let consumer = feed.kafka.consumer(&feed.group, Rebalances(notifier))?;
        let partitions = Vec::from_iter((0..).take(feed.kafka.existing_partitions(&feed.topic)?));
        let (claimed, holes) = (partitions.len() as i32, Holes::new(feed));
        let follower = Self {
            feed,
            client,
            figures,
            has_tried_letters,
            ledger,
            topic,
            topic_id,
            holes,
            claimed,
            consumer,
            rebalances,
        };

        follower.ledger.claim(&partitions).await?;
        if follower.ledger.bound_topic().await?.is_none() {
            follower.begin_at_oldest(&partitions).await?;
        }
        if follower.ledger.bind(topic_id).await? != Some(topic_id) {
            return Err(follower.made_anew());
        }
        Ok(follower)
    }

    pub async fn run(mut self) -> Result<Infallible, Error> {
        let CallFeed { topic, group, .. } = self.feed;
        let mut dead_letters = DeadLetters::new(self.feed, self.topic_id)?;
        self.figures.partitions.lock().clear();
        self.consumer.subscribe(&[topic])?;
        tracing::info!("following {topic} in the group {group}");

        let consumer = Arc::clone(&self.consumer);
        let mut arrivals = consumer.stream();
        let mut resumed = Some(Partitions::new());
        let mut deadline = Instant::now();
        let keep = |record: BorrowedMessage<'_>| (record.detach(), server_of(&record));
        loop {
            let (mut served, mut is_blocked) = (Vec::new(), false);
            tokio::select! {
                mut arrived = next_arrivals(&mut arrivals, |arrival| arrival.map(keep)) => {
                    let lost = arrived.extract_if(.., |arrival| arrival.as_ref().is_err_and(is_lost_place)).count();
                    (served, is_blocked) = sift(arrived)?;
                    // The library may lose its place at a damaged batch, which must be set aside before the feed resumes.
                    if lost > 0 && !is_blocked {
                        resumed = None;
                    }
                }
                _ = self.rebalances.changed() => resumed = None,
                () = sleep_until(deadline) => {}
            }
            if self.rebalances.borrow_and_update().has_changed() {
                resumed = None;
            }
            // This comes before the records, since after a long wait they may be another topic's.
            if let Some(partitions) = &mut resumed
                && (Instant::now() >= deadline || partitions.values().any(Progress::has_many_gaps))
            {
                resumed = self.settle(std::mem::take(partitions)).await?;
                deadline = Instant::now() + SETTLE_EVERY;
            }
            if let Some(partitions) = &mut resumed {
                let (records, servers): (Vec<_>, BTreeSet<_>) = served.into_iter().unzip();
                if !self.apply(&records, &servers, &mut dead_letters, partitions).await? {
                    resumed = None;
                } else if is_blocked {
                    self.set_unreadable_aside(&mut dead_letters, std::mem::take(partitions)).await?;
                    resumed = None;
                } else {
                    self.note_progress(&records, partitions)?;
                }
            }
            if resumed.is_none() {
                // Whatever has arrived came from the group's offsets, and will come again if it is needed.
                resumed = Some(self.resume().await?);
                deadline = Instant::now();
            }
        }
    }

    /// A topic that neither the cluster nor the group has read is taken from its oldest record, whatever came before.
    async fn begin_at_oldest(&self, partitions: &[i32]) -> Result<(), Error> {
        let mut wanted = TopicPartitionList::new();
        partitions.iter().for_each(|&partition| _ = wanted.add_partition(&self.feed.topic, partition));
        let committed = insist(|| self.consumer.committed_offsets(wanted.clone(), QUESTION_LIMIT)).await?;
        if committed.elements().iter().all(|element| element.offset() == Offset::Invalid) {
            for &partition in partitions {
                let oldest = self.topic.offsets(partition).await?.start;
                self.ledger.close_below(self.ledger.calls(partition), oldest).await?;
            }
        }
        Ok(())
    }

    /// Moves to where the cluster stands in each partition that the consumer has.
    async fn resume(&self) -> Result<Partitions, Error> {
        let topic = &self.feed.topic;
        let assigned = Vec::from_iter(self.consumer.assignment()?.elements().iter().map(|it| it.partition()));
        self.ledger.claim(&Vec::from_iter(assigned.iter().copied().filter(|&it| it >= self.claimed))).await?;
        let standings = self.ledger.standings(assigned.into_iter()).await?;
        self.ensure_same_topic().await?;
        let mut kept = Vec::new();
        for (&partition, standing) in &standings {
            kept.push(self.topic.offsets_reaching(partition, standing.read_below).await?);
        }
        // The topic may have been made anew while those were asked for.
        self.ensure_same_topic().await?;
        let mut losses = Vec::new();
        for ((&partition, &Standing { read_below, .. }), offsets) in standings.iter().zip(kept) {
            if read_below > offsets.end {
                return Err(self.cut_short(partition, offsets.end, read_below));
            }
            if read_below < offsets.start {
                losses.push((partition, read_below, offsets.start));
            }
        }
        self.ensure_none_deleted(&losses)?;
        self.ensure_none_replaced(&standings).await?;
        let mut places = TopicPartitionList::new();
        for (&partition, standing) in &standings {
            places.add_partition_offset(topic, partition, Offset::Offset(standing.read_below.cast_signed()))?;
        }
        // Without partitions it may be waiting for some, and the library would take this for the answer.
        if !standings.is_empty() {
            block_in_place(|| self.consumer.assign(&places))?;
        }
        let mut figures = self.figures.partitions.lock();
        figures.retain(|partition, _| standings.contains_key(partition));
        for (&partition, &Standing { read_below, .. }) in &standings {
            let new = PartitionFigures { newest_call: unix_time(), ..PartitionFigures::default() };
            figures.entry(partition).or_insert(new).read_below = read_below;
        }
        let start = |(partition, standing): (i32, Standing)| (partition, Progress::starting_at(standing.read_below));
        Ok(standings.into_iter().map(start).collect())
    }

    /// Gives the partitions back, unless they must be read again: the cluster has lost calls, or a gap is in doubt.
    async fn settle(&self, mut partitions: Partitions) -> Result<Option<Partitions>, Error> {
        self.ensure_same_topic().await?;
        let standings = self.ledger.standings(partitions.keys().copied()).await?;
        for (&partition, progress) in &partitions {
            // Only a cluster whose folder was put back from a copy does this and keeps its identity.
            if standings[&partition].read_below < progress.settled_below() {
                tracing::warn!("the cluster has gone back in partition {partition}");
                return Ok(None);
            }
        }
        self.ensure_none_compacted(&partitions).await?;
        if !self.are_gaps_harmless(&partitions).await? {
            return Ok(None);
        }
        let closings = stream::iter(&mut partitions).map(Ok);
        let closed = closings.try_for_each_concurrent(CLOSINGS_AT_ONCE, |(&partition, progress)| {
            self.close(partition, progress, standings[&partition])
        });
        closed.await?;
        self.figures.note_round();
        Ok(Some(partitions))
    }

    async fn close(&self, partition: i32, progress: &mut Progress, standing: Standing) -> Result<(), Error> {
        let read_below = progress.read_below();
        if progress.ends_with_gap() {
            self.ledger.note_void(partition, read_below).await?;
        }
        let mut open_letters = standing.gaps.saturating_sub(progress.gaps().len() as u64);
        // Older letters may be calls by this mapping, so they are kept until it has been tried on them.
        let first = if self.has_tried_letters.get() { 0 } else { progress.first() };
        if self.feed.give_up_after.is_some_and(|limit| open_letters > limit) && first < read_below {
            tracing::warn!("giving up the dead letters from offset {first} to {read_below} of partition {partition}");
            self.ledger.give_up(partition, first..read_below).await?;
            if first == 0 {
                open_letters = 0;
            }
        } else {
            self.ledger.close_gaps(partition, progress.gaps()).await?;
        }
        // With no gap and no letter, the calls' own ids say how far the partition has been read.
        if standing.read_below < read_below {
            self.ledger.close_below(self.ledger.read_mark(partition), read_below).await?;
        }
        progress.settle();
        self.figures.partitions.lock().entry(partition).and_modify(|figures| figures.open_letters = open_letters);
        Ok(())
    }

    /// Writes each record, or sets it aside. Returns false, having done neither, if they must be fetched again.
    async fn apply(
        &self,
        records: &[OwnedMessage],
        servers: &BTreeSet<i32>,
        dead_letters: &mut DeadLetters<'_>,
        partitions: &mut Partitions,
    ) -> Result<bool, Error> {
        let sources =
            BTreeMap::from_iter(partitions.keys().map(|&partition| (partition, self.ledger.calls(partition))));
        let mut inserts = Vec::new();
        let mut flawed = Vec::new();
        for record in records {
            let (partition, offset) = (record.partition(), record.offset().cast_unsigned());
            let progress = progress_of(partitions, partition);
            if offset < progress.read_below() {
                self.ensure_same_topic().await?;
                return Err(self.cut_short(partition, offset, progress.read_below()));
            }
            progress.note_record(offset);
            match self.feed.mapping.call(record.payload().unwrap_or_default(), record.timestamp().to_millis()) {
                Ok((call, fields)) => {
                    inserts.push(Insert { source: sources[&partition].clone(), offset, call, fields, origin: record })
                }
                Err(flaw) => flawed.push((record, flaw)),
            }
        }
        let last_records = BTreeMap::from_iter(records.iter().map(|record| (record.partition(), record)));
        let marks = last_records.into_iter().filter_map(|(partition, it)| Some((partition, Fingerprint::of(it)?)));
        let noted = self.ledger.note_last_records(marks.collect());
        // The library goes on in a topic that was made anew, whose calls would be applied again under its new source.
        let checked = async { Ok(self.topic.was_served_as(self.topic_id, servers)) };
        match try_join(noted, checked).await?.1 {
            Some(true) => {}
            Some(false) => return Err(self.made_anew()),
            None => return Ok(false),
        }
        let newest_calls = BTreeMap::from_iter(inserts.iter().map(|it| (it.origin.partition(), it.call.time)));
        flawed.extend(write(self.client, inserts).await?.into_iter().map(|record| (record, Flaw::Early)));
        dead_letters.send(&flawed).await?;
        flawed.iter().for_each(|(record, _)| progress_of(partitions, record.partition()).note_letter());
        self.figures.records.inc_by(records.len() as u64);
        self.figures.dead_letters.inc_by(flawed.len() as u64);
        for (partition, time) in newest_calls {
            let newest_call = u64::from(time).min(unix_time());
            self.figures.partitions.lock().entry(partition).and_modify(|figures| figures.newest_call = newest_call);
        }
        Ok(true)
    }

    /// Only for when every record that the consumer has delivered has been applied, the last of which are these.
    fn note_progress(&self, records: &[OwnedMessage], partitions: &mut Partitions) -> Result<(), Error> {
        for element in self.consumer.position()?.elements() {
            if let (Offset::Offset(offset), Some(progress)) =
                (element.offset(), partitions.get_mut(&element.partition()))
            {
                progress.note_position(offset.cast_unsigned());
            }
        }
        for (partition, figures) in &mut *self.figures.partitions.lock() {
            figures.read_below = progress_of(partitions, *partition).read_below();
        }
        if let Err(error) = self.commit(records) {
            tracing::debug!("could not commit, so the group may seem further behind than it is: {error}");
        }
        Ok(())
    }

    /// Gets each partition past the batches that come next in it and cannot be unpacked, and tells the cluster.
    async fn set_unreadable_aside(
        &self,
        dead_letters: &mut DeadLetters<'_>,
        mut partitions: Partitions,
    ) -> Result<(), Error> {
        let probe = Probe::new(&self.feed.kafka, &self.feed.topic)?;
        for (&partition, progress) in &mut partitions {
            while !progress.has_many_gaps()
                && let next = progress.read_below()
                && let Some(batch) = probe.unreadable_batch(partition, Offset::Offset(next.cast_signed())).await?
            {
                let offsets = next.max(*batch.start())..=next.max(*batch.end());
                dead_letters.send_unreadable(partition, offsets.clone()).await?;
                progress.note_unreadable(offsets);
                self.figures.dead_letters.inc();
            }
        }
        self.settle(partitions).await.map(drop)
    }

    fn commit(&self, records: &[OwnedMessage]) -> Result<(), KafkaError> {
        if records.is_empty() {
            return Ok(());
        }
        let last_offsets: BTreeMap<_, _> = records.iter().map(|record| (record.partition(), record.offset())).collect();
        let mut next_offsets = TopicPartitionList::new();
        for (partition, last) in last_offsets {
            next_offsets.add_partition_offset(&self.feed.topic, partition, Offset::Offset(last + 1))?;
        }
        self.consumer.commit(&next_offsets, CommitMode::Async)
    }

    async fn ensure_same_topic(&self) -> Result<(), Error> {
        if self.topic.id().await? == self.topic_id { Ok(()) } else { Err(self.made_anew()) }
    }

    async fn ensure_none_replaced(&self, standings: &BTreeMap<i32, Standing>) -> Result<(), Error> {
        if standings.values().all(|standing| standing.last_record.is_none()) {
            return Ok(());
        }
        let probe = Probe::new(&self.feed.kafka, &self.feed.topic)?;
        for (&partition, &Standing { read_below, last_record, void_below, .. }) in standings {
            if let Some(known) = last_record
                && let Some(change) =
                    find_change(&probe, &self.topic, &self.holes, partition, known, void_below).await?
            {
                self.ensure_same_topic().await?;
                return Err(match change {
                    Change::Replaced(offset) => self.cut_short(partition, offset, read_below),
                    Change::Removed(offset) => self.removed(partition, offset).await?,
                });
            }
        }
        Ok(())
    }

    /// Each loss is a partition, the offset that is needed, and the oldest that Kafka has.
    fn ensure_none_deleted(&self, losses: &[(i32, u64, u64)]) -> Result<(), Error> {
        if losses.is_empty() {
            return Ok(());
        }
        let remedies = losses.iter().map(|&(partition, needed, oldest)| {
            let mark = self.ledger.read_mark(partition);
            format!("\n  tidewater sources close {mark} --below {oldest}    # offsets {needed} to {}", oldest - 1)
        });
        Err(Error::Stuck(format!(
            "Kafka has deleted records of {} that the cluster lacks. To go on without their calls, run:{}",
            self.feed.topic,
            String::from_iter(remedies)
        )))
    }

    /// An offset without a record is harmless if a transaction left it. In a compacted topic it may have had a call.
    async fn ensure_none_compacted(&self, partitions: &Partitions) -> Result<(), Error> {
        let first_gap = partitions.iter().find_map(|(partition, progress)| Some((partition, progress.gaps().first()?)));
        let ensure_same = async || self.ensure_same_topic().await;
        match first_gap {
            Some((partition, gap)) if self.topic.is_compacted(ensure_same).await? => Err(Error::Stuck(format!(
                "{} is compacted, and has no record at offset {} of partition {partition}, so Kafka may have removed calls \
                 that the cluster lacks. Set the topic's cleanup.policy to delete, and the feed will tell whether it has",
                self.feed.topic,
                gap.start()
            ))),
            _ => Ok(()),
        }
    }

    /// Whether transactions are known to have left every gap. A topic's policy may have been another a moment ago.
    async fn are_gaps_harmless(&self, partitions: &Partitions) -> Result<bool, Error> {
        for (&partition, progress) in partitions {
            let offsets = progress.gaps().iter().cloned().flatten();
            match self.holes.search(partition, offsets.filter(|&it| !self.holes.is_accepted(partition, it))).await? {
                Finding::Whole => {}
                Finding::Hole(offset) => {
                    self.ensure_same_topic().await?;
                    return Err(self.removed(partition, offset).await?);
                }
                Finding::Unknown(offset) => {
                    tracing::warn!("cannot tell why offset {offset} of partition {partition} has no record");
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// One hole seldom comes alone, so the remedy covers all that the topic has now, and nothing that comes later.
    async fn removed(&self, partition: i32, offset: u64) -> Result<Error, Error> {
        let (topic, mut ends) = (&self.feed.topic, Vec::new());
        for partition in (0..).take(self.feed.kafka.existing_partitions(topic)?) {
            ends.push(format!("{partition}:{}", self.topic.offsets(partition).await?.end));
        }
        Ok(Error::Stuck(format!(
            "Kafka has removed what was at offset {offset} of partition {partition} of {topic}, as compaction does, so the \
             cluster may lack calls. Make sure that the topic's cleanup.policy is delete. To go on without those calls, \
             start the feed with:\n  --accept-holes-below {}",
            ends.join(",")
        )))
    }

    fn made_anew(&self) -> Error {
        let CallFeed { topic, source, .. } = self.feed;
        Error::Stuck(format!(
            "the cluster knows another topic as {source}: {topic} was made anew, or is in another Kafka. Its records \
             would be taken for repeats, so give it a new --source"
        ))
    }

    fn cut_short(&self, partition: i32, offset: u64, read_below: u64) -> Error {
        Error::Stuck(format!(
            "partition {partition} of {} has gone back to offset {offset} or below, but all ids below {read_below} are used, so \
             new records would be taken for repeats. Give it a new --source, and close that source's \
             `:{partition}:read` below the first record that is new",
            self.feed.topic
        ))
    }
}

fn progress_of(partitions: &mut Partitions, partition: i32) -> &mut Progress {
    partitions.get_mut(&partition).expect("records come only from assigned partitions")
}
