//! Taking the calls that an earlier condition left out, and that the feed's own selects.
//!
//! The records are read again from the topic, a batch at a time between the new ones. A row is taken if the condition of
//! its [stretch](crate::stretches) left it out, and none that has been tried on it since has selected it. A record that has
//! a dead letter is left to that, since it may not even have been readable then.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::ops::{Range, RangeInclusive};

use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset};
use tidewater_model::{BATCH_UPDATES_MAX, Source};
use tidewater_records::{Rows, Selector};

use crate::dead_letters::Origin;
use crate::inserts::{Entry, Ids};
use crate::ledger::{Ledger, row_ids};
use crate::probe::Probe;
use crate::record_ids::for_each_letter;
use crate::schemas::Schemas;
use crate::stretches::{Key, Register, Segment, ids_of, look_of};
use crate::topic::{Topic, TopicId};
use crate::{CallFeed, Error, Reminder};

/// Records may be large, and those with calls are held until they are written.
const BATCH_BYTES_MAX: usize = 16 << 20;

/// Finds those calls.
pub(crate) struct Retaker<'a> {
    feed: &'a CallFeed,
    pub probe: Probe,
    topic: TopicId,
    own: Sieve,
    earlier: BTreeMap<Key, Sieve>,
    /// The partition and offset of each record that has a letter, and the [look](look_of) that set it aside, if any did.
    letters: BTreeMap<(i32, u64), Option<usize>>,
    /// The topics in which those have been looked for.
    searched: BTreeSet<String>,
    reminder: Reminder,
}

/// A condition as it was tried.
struct Sieve {
    selector: Selector,
    has_registry: bool,
    dead_letters: String,
}

/// The next records of a segment.
pub(crate) struct Retaken {
    /// The source of their ids.
    pub source: Source,
    pub offsets: Range<u64>,
    /// Those that have calls to take, each with the rows that no condition has taken yet.
    pub records: Vec<(OwnedMessage, BTreeSet<u32>)>,
    pub entries: Vec<Entry>,
}

impl Sieve {
    fn parse(text: &str) -> Result<Self, String> {
        let (dead_letters, text) = text.split_once(' ').ok_or("it names no topic of letters")?;
        let (selector, has_registry) = text.strip_prefix('+').map_or((text, false), |rest| (rest, true));
        Ok(Self { selector: Selector::parse(selector)?, has_registry, dead_letters: dead_letters.into() })
    }

    /// `text` is the record as the schemas give it.
    fn rows(&self, record: &OwnedMessage, text: &[u8]) -> Rows {
        self.selector.rows(if self.has_registry { text } else { record.payload().unwrap_or_default() })
    }
}

/// All that decides which rows a feed leaves out, and where its letters are, if it has a condition.
pub(crate) fn condition_of(CallFeed { mapping, dead_letters, .. }: &CallFeed) -> Option<String> {
    Some(format!("{dead_letters} {}{}", if mapping.registry.is_some() { "+" } else { "" }, mapping.decoder.selector()?))
}

impl<'a> Retaker<'a> {
    /// It looks for letters only once, so it must be made after the feed has got its partitions.
    pub fn new(feed: &'a CallFeed, topic: TopicId) -> Result<Self, Error> {
        Ok(Self {
            feed,
            probe: Probe::new(&feed.kafka, &feed.topic)?,
            topic,
            own: Sieve::parse(&condition_of(feed).unwrap_or_default()).map_err(Error::Setup)?,
            earlier: BTreeMap::new(),
            letters: BTreeMap::new(),
            searched: BTreeSet::new(),
            reminder: Reminder::default(),
        })
    }

    async fn find_letters(&mut self, ledger: &Ledger<'_>, dead_letters: String) -> Result<(), Error> {
        let (feed, topic, letters) = (self.feed, self.topic, &mut self.letters);
        if !self.searched.insert(dead_letters.clone()) || feed.kafka.partitions(&dead_letters).await?.is_none() {
            return Ok(());
        }
        let (mut origins, mut kin) = (Vec::new(), BTreeMap::new());
        let note = |origin: Origin, _: &OwnedMessage| origins.extend(Some(origin).filter(|it| it.topic_id == topic));
        for_each_letter(&feed.kafka, &dead_letters, note).await?;
        for origin @ Origin { name, cluster, partition, id_source, .. } in &origins {
            let Some(cluster) = cluster.filter(|_| *name == feed.source) else { continue };
            if let btree_map::Entry::Vacant(place) = kin.entry(cluster) {
                place.insert(ledger.was_fed_as(cluster).await?);
            }
            let look = id_source.as_ref().and_then(look_of);
            for offset in origin.offsets().filter(|_| kin[&cluster]) {
                let first = letters.entry((*partition, offset)).or_insert(look);
                *first = look.min(*first);
            }
        }
        Ok(())
    }

    /// Reads a batch from a segment's start. Its offsets are empty if they cannot be read yet.
    pub async fn read(
        &mut self,
        ledger: &Ledger<'_>,
        topic: &Topic,
        partition: i32,
        segment: &Segment,
    ) -> Result<Retaken, Error> {
        for &key in segment.later.iter().chain([&segment.first]) {
            if let btree_map::Entry::Vacant(place) = self.earlier.entry(key) {
                let text = Register::read(ledger).await?.text(key).ok_or_else(|| "the cluster lacks it".to_owned());
                let unread = |why| Error::Stuck(format!("an earlier --where of this source cannot be read: {why}"));
                place.insert(text.and_then(|text| Sieve::parse(&text)).map_err(unread)?);
            }
            self.find_letters(ledger, self.earlier[&key].dead_letters.clone()).await?;
        }
        let (Range { start, end }, source) = (segment.offsets.clone(), ids_of(ledger, partition, segment)?);
        let mut batch = Retaken { source, offsets: start..start, records: Vec::new(), entries: Vec::new() };
        let (mut found, mut updates, mut bytes) =
            (self.probe.at(partition, Offset::Offset(start.cast_signed())).await?, 0, 0);
        for _ in 0..BATCH_UPDATES_MAX {
            let Some(record) = self.probe.readable(partition, found).await? else {
                let kept = topic.offsets(partition).await?;
                if kept.start > batch.offsets.end {
                    batch.offsets.end = kept.start.min(end);
                } else if kept.end >= end {
                    batch.offsets.end = end;
                }
                break;
            };
            let offset = record.offset().cast_unsigned();
            if offset >= end {
                batch.offsets.end = end;
                break;
            }
            let schemas = self.feed.mapping.schemas_of(&self.feed.topic, [&record].into_iter()).await?;
            // It has no letter, so its schema was there when it was first read.
            if schemas.lack_that_of(record.payload().unwrap_or_default())
                && !self.letters.contains_key(&(partition, offset))
            {
                if self.reminder.is_due() {
                    tracing::warn!(
                        "what was left out from offset {offset} of partition {partition} on waits for the registry to have its schema"
                    );
                }
                break;
            }
            if let Some((open, wanted)) = self.rows_of(&record, &schemas, segment) {
                if updates > 0 && (updates + wanted.len() > BATCH_UPDATES_MAX || bytes > BATCH_BYTES_MAX) {
                    break;
                }
                (updates, bytes) = (updates + wanted.len(), bytes + record.payload().map_or(0, <[u8]>::len));
                let milliseconds = record.timestamp().to_millis();
                let contents =
                    self.feed.mapping.read_among(&schemas, &record, milliseconds, |row| wanted.contains(&row));
                batch.entries.push(Entry { source: batch.source.clone(), offset, contents, ids: Ids::Retaken });
                batch.records.push((record, open));
            }
            batch.offsets.end = offset + 1;
            if batch.offsets.end == end {
                break;
            }
            found = self.probe.next().await?;
        }
        Ok(batch)
    }

    /// The rows that no condition has taken, and those of them that the feed's selects, if there are any.
    fn rows_of(
        &self,
        record: &OwnedMessage,
        schemas: &Schemas,
        segment: &Segment,
    ) -> Option<(BTreeSet<u32>, BTreeSet<u32>)> {
        // A letter of this very look is of a batch that was never logged, or that a restore has taken back.
        let letter = self.letters.get(&(record.partition(), record.offset().cast_unsigned()));
        if letter.is_some_and(|&look| look < Some(segment.later.len())) {
            return None;
        }
        let text = schemas.text(record.payload()?).ok()?;
        let first = &self.earlier[&segment.first];
        let Rows { selected, left_out } = first.rows(record, &text);
        let mut open = Some(left_out).filter(|it| !it.is_empty())?;
        // Each array numbers the rows in its own way, so the first condition to take any decides what the rows are.
        let mut first_taker = (!selected.is_empty()).then_some(&first.selector);
        let mut wanted = BTreeSet::new();
        for sieve @ Sieve { selector, .. } in segment.later.iter().map(|key| &self.earlier[key]).chain([&self.own]) {
            open = &open - &std::mem::take(&mut wanted);
            // A feed with other columns is for a producer that has changed, and would misread the earlier records.
            if !selector.has_columns_of(&first.selector) || first_taker.is_some_and(|it| !it.has_array_of(selector)) {
                continue;
            }
            let Rows { selected, left_out } = sieve.rows(record, &text);
            if first_taker.is_none() && !selected.is_empty() {
                (first_taker, open) = (Some(selector), &selected | &left_out);
            }
            wanted = &open & &selected;
        }
        (!wanted.is_empty()).then_some((open, wanted))
    }
}

impl Retaken {
    /// The ids that are used with the calls: all but those of the records that are set aside.
    pub fn finished(&self) -> Vec<RangeInclusive<u64>> {
        let flawed = self.entries.iter().filter(|it| it.contents.flaw.is_some()).map(|it| it.offset);
        runs_without(self.offsets.start..=self.offsets.end - 1, flawed).into_iter().map(row_ids).collect()
    }
}

/// The ids of a record's rows, other than these. They are closed before its letter is sent, which stands for all its rows.
pub(crate) fn other_rows(offset: u64, open: &BTreeSet<u32>) -> Vec<RangeInclusive<u64>> {
    let ids = row_ids(offset..=offset);
    runs_without(ids.clone(), open.iter().map(|&row| ids.start() + u64::from(row)))
}

/// The `holes` must be within the run, and in order.
fn runs_without(run: RangeInclusive<u64>, holes: impl Iterator<Item = u64>) -> Vec<RangeInclusive<u64>> {
    let (mut runs, mut next) = (Vec::new(), *run.start());
    for hole in holes.chain([run.end() + 1]) {
        runs.extend((next < hole).then(|| next..=hole - 1));
        next = hole + 1;
    }
    runs
}
