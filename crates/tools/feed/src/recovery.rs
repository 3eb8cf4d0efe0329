//! Trying dead letters again. A letter is written under its record's own id, so it counts once however often it is
//! tried, with whatever mapping, and whether or not the record is read from its topic as well.
//!
//! Feeds of several clusters may share a topic of letters. A cluster needs only those of its own feeds, and of the feeds
//! of the clusters that it was restored from.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::sync::Arc;

use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset, TopicPartitionList};
use tidewater_client::{Client, ClusterId};
use tidewater_model::{Imported, Source};

use crate::dates::Dates;
use crate::dead_letters::Origin;
use crate::inserts::{CallWriter, Entry, Ids};
use crate::kafka::{RETRY_PAUSE, Reports, next_arrivals, sift};
use crate::ledger::{Ledger, Standing};
use crate::mapping::{Contents, Flaw, LEFT_OUT};
use crate::prefetch::within_memory;
use crate::probe::{Found, Probe};
use crate::scrutiny::Scrutiny;
use crate::stretches::look_of;
use crate::topic::{Topic, TopicId};
use crate::{CallFeed, Error, Kafka, Mapping};

/// What became of the letters that were tried.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// These were calls. The cluster has each once, whether or not it had it before.
    pub calls: u64,
    /// These were calls too, but a feed has since given letters up. The cluster lacks any that it had not applied by then.
    pub doubtful: u64,
    /// These are no calls by this mapping either.
    pub unreadable: u64,
    /// Of those, these have a number that fits two readings.
    pub ambiguous: u64,
    /// And these seem to have their time under another name.
    pub undated: u64,
    /// And these another of their fields.
    pub renamed: u64,
    /// The cluster gets the calls of these in another way, or was told to skip them.
    pub needless: u64,
    /// Of the calls, these were left out as older than the window.
    pub old: u64,
    /// Of the calls, these were left out since an imported file supplies their times.
    pub imported: u64,
    /// These were not set aside by a feed, or are of another topic than the cluster knows by that name.
    pub foreign: u64,
    /// How the window can be moved to calls among the `unreadable` ones, in words that follow "the latest is".
    pub advice: Option<String>,
}

impl Recovered {
    fn count_flaw(&mut self, flaw: &Flaw) {
        self.unreadable += 1;
        self.ambiguous += u64::from(flaw.is_ambiguous());
        self.undated += u64::from(flaw.is_unread_time());
        self.renamed += u64::from(flaw.is_moved_field());
    }
}

/// Tries every letter in a topic once, with a mapping that need not be their feed's.
pub async fn recover(
    kafka: &Kafka,
    topic: &str,
    mapping: &Mapping,
    client: &Client,
    imported: Imported,
) -> Result<Recovered, Error> {
    tracing::info!("trying the letters in {topic}");
    let client = client.for_feed();
    let (writer, scrutiny) = (CallWriter { client: &client, imported }, Scrutiny::new(kafka, topic, mapping, false));
    within_memory(async || Recovery::open(kafka, topic, mapping, writer, &scrutiny, None).await?.catch_up().await).await
}

enum Arrival {
    Letter(Option<Origin>, Box<OwnedMessage>),
    /// Of a partition.
    End(i32),
}

/// What a source's name is to the topic that a letter comes from.
#[derive(Clone, Copy)]
enum Binding {
    Bound,
    /// The cluster has the topic only under other names.
    Unused,
    /// The offset in the letter would use up the id of another topic's call.
    Foreign,
}

/// What the cluster had of a partition when its first letter came up.
struct Partition {
    standing: Standing,
    /// The offset below which letters may have been given up.
    lost_below: u64,
    /// The topic's other sources, and their standings.
    others: Vec<(Source, Standing)>,
    /// Whether the letters are those of the very feed that tries them, which has made sure that it begins where the
    /// other sources end.
    is_feeds_own: bool,
}

impl Partition {
    /// The earlier source whose id a letter's record has, if it is not that of the letter's own.
    ///
    /// The letters of earlier releases do not say. Theirs is one that may have applied a letter of the same offset
    /// [ahead](Standing::ahead_of) of its feed.
    fn forerunner(&self, origin: &Origin, offset: u64) -> Option<&Source> {
        let is_it = |(source, other): &&(Source, Standing)| match &origin.id_source {
            Some(named) => named == source,
            None => !self.is_feeds_own && other.ahead_of(&self.standing).contains(&offset),
        };
        self.others.iter().find(is_it).map(|(source, _)| source)
    }

    /// Whether the feed of another source, `heir`, may try this offset's letter. It may not if any source but the letter's
    /// own has read that record, or if it will itself: two feeds with different mappings set each other's calls aside.
    fn is_left_to(&self, heir: &Source, offset: u64) -> bool {
        let is_unread = |(source, other): &(Source, Standing)| {
            offset < other.beginning || (source != heir && offset >= other.applied_below())
        };
        self.others.iter().all(is_unread)
    }

    fn needs(&self, offset: u64, is_own: bool) -> bool {
        let has_read = |(_, other): &(Source, Standing)| {
            (other.skipped_below.unwrap_or(0)..other.applied_below()).contains(&offset)
        };
        if self.is_feeds_own {
            true
        } else if is_own {
            offset < self.standing.applied_below() || !self.others.iter().any(has_read)
        } else {
            offset >= self.standing.read_below && self.others.is_empty()
        }
    }
}

/// A record's offset, and what the mapping makes of it.
type Reading = (u64, Contents);

/// A record to write, and whether its id may have been given up.
type Tried = (Entry, bool);

/// A reader of dead letters, from the oldest on.
pub(crate) struct Recovery<'a> {
    kafka: &'a Kafka,
    topic: &'a str,
    consumer: Arc<StreamConsumer<Reports>>,
    /// Where the next letter of each partition is.
    places: BTreeMap<i32, Offset>,
    mapping: &'a Mapping,
    client: &'a Client,
    writer: CallWriter<'a>,
    scrutiny: &'a Scrutiny<'a>,
    dates: Dates<'a>,
    /// If it is given, only the letters of this feed's source are tried, and those of the sources that it succeeds.
    only: Option<&'a CallFeed>,
    /// What the cluster makes of each name and topic that have come up.
    bindings: BTreeMap<(String, TopicId), Binding>,
    /// Whether each cluster that a source's letters name is this one, or one that it was restored from.
    kin: BTreeMap<(String, ClusterId), bool>,
    /// By the source's name and the partition.
    partitions: BTreeMap<(String, i32), Partition>,
    /// The partitions whose end has not yet been reached.
    unfinished: BTreeSet<i32>,
    recovered: Recovered,
    /// It holds only for as long as no call has been applied.
    advice_on_old: Option<String>,
}

impl<'a> Recovery<'a> {
    pub async fn open(
        kafka: &'a Kafka,
        topic: &'a str,
        mapping: &'a Mapping,
        writer: CallWriter<'a>,
        scrutiny: &'a Scrutiny<'a>,
        only: Option<&'a CallFeed>,
    ) -> Result<Self, Error> {
        let unfinished = BTreeSet::from_iter((0..).take(kafka.existing_partitions(topic).await?));
        let recovery = Self {
            kafka,
            topic,
            consumer: kafka.lone_consumer()?,
            places: unfinished.iter().map(|&partition| (partition, Offset::Beginning)).collect(),
            mapping,
            client: writer.client,
            writer,
            scrutiny,
            dates: Dates::new(writer.client),
            only,
            bindings: BTreeMap::new(),
            kin: BTreeMap::new(),
            partitions: BTreeMap::new(),
            unfinished,
            recovered: Recovered::default(),
            advice_on_old: None,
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
        let Recovered { calls, doubtful, ref advice, .. } = self.recovered;
        let advice = self.advice_on_old.take().filter(|_| calls + doubtful == 0).or(advice.clone());
        Ok(Recovered { advice, ..self.recovered })
    }

    /// Waits for some letters, or for a partition's end, and tries them. Returns the counts so far.
    pub async fn try_more(&mut self) -> Result<Recovered, Error> {
        let mut stream = self.consumer.stream();
        let arrivals = next_arrivals(&mut stream, |arrival| match arrival {
            Ok(letter) => Ok(Arrival::Letter(Origin::of(&letter), letter.detach().into())),
            Err(KafkaError::PartitionEOF(partition)) => Ok(Arrival::End(partition)),
            Err(error) => Err(error),
        });
        let (arrived, is_blocked) = sift(arrivals.await)?;
        drop(stream);
        let mut tried = Vec::new();
        for arrival in arrived {
            match arrival {
                Arrival::End(partition) => _ = self.unfinished.remove(&partition),
                Arrival::Letter(origin, letter) => {
                    self.places.insert(letter.partition(), Offset::Offset(letter.offset() + 1));
                    tried.extend(self.read(origin, &letter).await?);
                }
            }
        }
        let (mut entries, doubts): (Vec<_>, Vec<_>) = tried.into_iter().unzip();
        if !entries.is_empty() {
            self.scrutiny.admit(&mut entries, &BTreeMap::new()).await?;
        }
        match self.only {
            Some(feed) => self.dates.await_window(feed, &entries).await?,
            None => self.advice_on_old = self.dates.keep_old(&mut entries).await?.or(self.advice_on_old.take()),
        }
        self.recovered.old += self.dates.leave_out_old(&mut entries).await?;
        self.recovered.advice = self.dates.advice_on_late(&entries).or(self.recovered.advice.take());
        self.recovered.imported += self.writer.write(&mut entries).await?;
        for (Entry { contents, .. }, is_doubtful) in entries.iter().zip(doubts) {
            let count = if is_doubtful { &mut self.recovered.doubtful } else { &mut self.recovered.calls };
            *count += contents.calls.len() as u64;
            contents.flaw.iter().for_each(|flaw| self.recovered.count_flaw(flaw));
        }
        if is_blocked {
            self.pass_unreadable().await?;
        }
        Ok(self.recovered.clone())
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

    /// The letter's records that have calls. Only a pointer can have several.
    async fn read(&mut self, origin: Option<Origin>, letter: &OwnedMessage) -> Result<Vec<Tried>, Error> {
        let origin =
            origin.filter(|origin| self.only.is_none_or(|feed| feed.source == origin.name || !feed.count_again));
        let Some((ledger, origin)) = origin.and_then(|it| Some((Ledger::new(self.client, &it.name).ok()?, it))) else {
            self.recovered.foreign += 1;
            return Ok(Vec::new());
        };
        let is_own = self.is_own(&origin, &ledger).await?;
        match self.binding(&origin, &ledger).await? {
            Binding::Foreign => self.recovered.foreign += 1,
            // Only an operator can ask for another cluster's letters.
            Binding::Bound if is_own || self.only.is_none() => {
                return self.calls(&origin, &ledger, letter, is_own).await;
            }
            Binding::Bound | Binding::Unused => self.recovered.needless += 1,
        }
        Ok(Vec::new())
    }

    async fn calls(
        &mut self,
        origin: &Origin,
        ledger: &Ledger<'_>,
        letter: &OwnedMessage,
        is_own: bool,
    ) -> Result<Vec<Tried>, Error> {
        let readings = if let Some((topic, last)) = &origin.points_to {
            self.follow(origin, topic, *last).await?
        } else {
            let topic = origin.topic.as_ref().unwrap_or(&origin.name);
            vec![(origin.offset, self.mapping.read_letter(topic, letter, origin.timestamp_ms).await?)]
        };
        let heir = self.only.filter(|feed| feed.source != origin.name).map(|feed| ledger.of_source(&feed.source));
        let heir = heir.transpose()?.map(|ledger| ledger.calls(origin.partition));
        let mut tried = Vec::new();
        for (offset, mut contents) in readings {
            // A feed uses up the id of a letter that it leaves out and that names nobody. Another --recover may be for that.
            if self.only.is_none() && contents.left_out > 0 {
                contents.flaw.get_or_insert(LEFT_OUT);
            }
            if contents.calls.is_empty() && contents.flaw.is_some() {
                contents.flaw.iter().for_each(|flaw| self.recovered.count_flaw(flaw));
                continue;
            }
            if let Some(source) = origin.id_source.clone().filter(|source| look_of(source).is_some()) {
                // After a restore the record is yet to be taken, and perhaps under its own id.
                if is_own && ledger.has_passed_rows(&source, offset).await? {
                    tried.push((Entry { source, offset, contents, ids: Ids::Retaken }, false));
                } else {
                    self.recovered.needless += 1;
                }
                continue;
            }
            let partition = self.partition(origin, ledger).await?;
            if partition.needs(offset, is_own) && heir.iter().all(|it| partition.is_left_to(it, offset)) {
                let forerunner = partition.forerunner(origin, offset);
                let ids = Ids::of_source(forerunner.is_none() && partition.standing.has_rows);
                let source = forerunner.cloned().unwrap_or_else(|| ledger.calls(origin.partition));
                tried.push((Entry { source, offset, contents, ids }, offset < partition.lost_below));
            } else {
                self.recovered.needless += 1;
            }
        }
        Ok(tried)
    }

    /// The offsets and calls of the records that a pointer stands for. What cannot be had any more is one that is no call.
    async fn follow(&self, origin: &Origin, topic: &str, last: u64) -> Result<Vec<Reading>, Error> {
        let (nothing, home) = (
            vec![(origin.offset, Flaw::Unreadable("to be had from its topic").into())],
            Topic::new(self.kafka, topic)?,
        );
        loop {
            let partitions = self.kafka.partitions(topic).await?.unwrap_or(0);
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
                calls.push((offset, self.mapping.read_letter(topic, record, record.timestamp().to_millis()).await?));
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

    async fn is_own(&mut self, origin: &Origin, ledger: &Ledger<'_>) -> Result<bool, Error> {
        let Some(cluster) = origin.cluster else { return Ok(true) };
        remembered(&mut self.kin, (origin.name.clone(), cluster), ledger.was_fed_as(cluster)).await.copied()
    }

    async fn binding(
        &mut self,
        &Origin { ref name, topic_id, .. }: &Origin,
        ledger: &Ledger<'_>,
    ) -> Result<Binding, Error> {
        let successor = self.only.map(|feed| &feed.source).filter(|&source| source != name);
        let finding = async {
            if let Some(successor) = successor {
                if ledger.bound_topic().await? != Some(topic_id)
                    || !ledger.other_sources(topic_id).await?.contains(successor)
                {
                    return Ok(Binding::Foreign);
                }
                return match ledger.close_below(ledger.calls(0), 0).await {
                    Err(error) if error.is_foreign() => {
                        tracing::warn!("the letters of the source {name} need --recover with its own token");
                        Ok(Binding::Foreign)
                    }
                    outcome => outcome.map(|()| Binding::Bound),
                };
            }
            if ledger.bound_topic().await?.is_none() && !ledger.other_sources(topic_id).await?.is_empty() {
                return Ok(Binding::Unused);
            }
            Ok(if ledger.bind(topic_id).await? == Some(topic_id) { Binding::Bound } else { Binding::Foreign })
        };
        remembered(&mut self.bindings, (name.clone(), topic_id), finding).await.copied()
    }

    async fn partition(&mut self, origin: &Origin, ledger: &Ledger<'_>) -> Result<&Partition, Error> {
        let (number, is_feeds_own) = (origin.partition, self.only.is_some_and(|feed| feed.source == origin.name));
        let finding = async move {
            ledger.claim(&[number]).await?;
            let standing = ledger.close_skipped(number..=number, None).await?[&number];
            let mut others = Vec::new();
            for name in ledger.other_sources(origin.topic_id).await? {
                let other = ledger.of_source(&name)?;
                others.push((other.calls(number), other.standings(number..=number).await?[&number]));
            }
            Ok(Partition { standing, lost_below: ledger.lost_below(number).await?, others, is_feeds_own })
        };
        remembered(&mut self.partitions, (origin.name.clone(), number), finding).await
    }
}

/// The value of a key, which is found only the first time.
async fn remembered<K: Ord, V>(
    known: &mut BTreeMap<K, V>,
    key: K,
    finding: impl Future<Output = Result<V, Error>>,
) -> Result<&V, Error> {
    Ok(match known.entry(key) {
        btree_map::Entry::Occupied(entry) => entry.into_mut(),
        btree_map::Entry::Vacant(entry) => entry.insert(Box::pin(finding).await?),
    })
}
