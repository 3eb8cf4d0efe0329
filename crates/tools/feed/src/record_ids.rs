//! The source under which each record's call is written.
//!
//! That is the feed's own, unless a source that it succeeds has a letter of the record, as after a restore. The letter may
//! be recovered at any time, so the record has only that letter's id. Kafka may have given the offset out again since, so
//! the record is held against the letter.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset};
use tidewater_model::Source;
use tidewater_model::hash::checksum;

use crate::dead_letters::Origin;
use crate::inserts::{Entry, Ids};
use crate::ledger::Ledger;
use crate::probe::Probe;
use crate::schemas::Schemas;
use crate::topic::TopicId;
use crate::{CallFeed, Error, Kafka};

/// A record's partition, offset and timestamp, and the checksum of its payload.
type Likeness = (i32, u64, Option<i64>, u64);

pub(crate) struct RecordIds<'a> {
    feed: &'a CallFeed,
    letters: BTreeMap<Likeness, Source>,
    /// By partition and last offset. A pointer stands for whatever its offsets hold when it is tried.
    pointers: BTreeMap<(i32, u64), (RangeInclusive<u64>, Source)>,
}

impl<'a> RecordIds<'a> {
    pub async fn find(feed: &'a CallFeed, ledger: &Ledger<'_>, topic: TopicId, partitions: i32) -> Result<Self, Error> {
        // For each source of calls, the offset from which its letters are of records that its own feed has not read.
        let mut unread_from = BTreeMap::new();
        for name in ledger.other_sources(topic).await?.into_iter().filter(|_| !feed.count_again) {
            let (other, own) = (ledger.of_source(&name)?, ledger.standings(0..partitions).await?);
            for (partition, standing) in other.standings(0..partitions).await? {
                unread_from.insert(other.calls(partition), standing.marked_below.max(own[&partition].beginning));
            }
        }
        let mut ids = Self { feed, letters: BTreeMap::new(), pointers: BTreeMap::new() };
        if !unread_from.is_empty() {
            let note = |origin: Origin, letter: &OwnedMessage| {
                let (Origin { partition, offset, timestamp_ms, .. }, offsets) = (&origin, origin.offsets());
                let source = origin.id_source.as_ref().unwrap_or(&origin.source);
                if origin.topic_id != topic || unread_from.get(source).is_none_or(|first| offsets.end() < first) {
                    return;
                }
                if origin.points_to.is_some() {
                    ids.pointers.insert((*partition, *offsets.end()), (offsets, source.clone()));
                } else {
                    ids.letters.insert((*partition, *offset, *timestamp_ms, checksum_of(letter)), source.clone());
                }
            };
            for_each_letter(&feed.kafka, &feed.dead_letters, note).await?;
        }
        Ok(ids)
    }

    /// A record's calls with its id. The feed's `own` source is that of the record's partition.
    pub fn entry(&self, record: &OwnedMessage, own: &Source, schemas: &Schemas) -> Entry {
        let (partition, offset) = (record.partition(), record.offset().cast_unsigned());
        let likeness = || (partition, offset, record.timestamp().to_millis(), checksum_of(record));
        let of_letter = if self.letters.is_empty() { None } else { self.letters.get(&likeness()) };
        let source = of_letter.or_else(|| self.of_pointer(partition, offset)).unwrap_or(own).clone();
        let contents = self.feed.mapping.read_by(schemas, record, record.timestamp().to_millis());
        Entry { source, offset, contents, ids: Ids::Plain }
    }

    /// The earlier source that has a pointer to this offset, if any has.
    pub fn of_pointer(&self, partition: i32, offset: u64) -> Option<&Source> {
        let (_, (offsets, source)) = self.pointers.range((partition, offset)..=(partition, u64::MAX)).next()?;
        offsets.contains(&offset).then_some(source)
    }
}

/// Stops the feed at ids that are used beyond its marks, unless a dead letter can have been applied there.
pub(crate) async fn ensure_used_by_letters(
    feed: &CallFeed,
    ledger: &Ledger<'_>,
    partition: i32,
    below: u64,
) -> Result<(), Error> {
    let mut has_letter = false;
    let note = |origin: Origin, _: &OwnedMessage| {
        has_letter |= origin.partition == partition && *origin.offsets().end() >= below - 1;
    };
    for_each_letter(&feed.kafka, &feed.dead_letters, note).await?;
    if has_letter {
        return Ok(());
    }
    let (calls, mark) = (ledger.calls(partition), ledger.used_mark(partition));
    Err(Error::Stuck(format!(
        "something other than this feed has used ids of {calls}, up to {}, so records would be taken for repeats. Give \
         the feed a new --source, and have that skip what this one has read. Or to go on without the records that have \
         those ids, run:\n  tidewater sources close {mark} --below {below}",
        below - 1
    )))
}

fn checksum_of(record: &OwnedMessage) -> u64 {
    checksum(0, record.payload().unwrap_or_default())
}

pub(crate) async fn for_each_letter(
    kafka: &Kafka,
    topic: &str,
    mut visit: impl FnMut(Origin, &OwnedMessage),
) -> Result<(), Error> {
    let probe = Probe::new(kafka, topic)?;
    for partition in (0..).take(kafka.existing_partitions(topic).await?) {
        let mut found = probe.at(partition, Offset::Beginning).await?;
        while let Some(letter) = probe.readable(partition, found).await? {
            probe.take_origin().into_iter().for_each(|origin| visit(origin, &letter));
            found = probe.next().await?;
        }
    }
    Ok(())
}
