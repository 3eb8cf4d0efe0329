//! The source under which each record's call is written.
//!
//! That is the feed's own, unless a source that it succeeds may have applied the record's letter
//! [ahead](crate::ledger::Standing::ahead_of) of its feed. Kafka may have given that offset out again since, so the record
//! is held against the letter.

use std::collections::BTreeMap;

use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset};
use tidewater_model::Source;
use tidewater_model::hash::checksum;

use crate::dead_letters::Origin;
use crate::inserts::Insert;
use crate::ledger::Ledger;
use crate::mapping::Flaw;
use crate::probe::Probe;
use crate::topic::TopicId;
use crate::{CallFeed, Error};

/// A record's partition, offset and timestamp, and the checksum of its payload if its letter has that.
type Likeness = (i32, u64, Option<i64>, Option<u64>);

pub(crate) struct RecordIds<'a> {
    feed: &'a CallFeed,
    forerunners: BTreeMap<Likeness, Source>,
}

impl<'a> RecordIds<'a> {
    pub async fn find(feed: &'a CallFeed, ledger: &Ledger<'_>, topic: TopicId, partitions: i32) -> Result<Self, Error> {
        let (mut ahead, mut forerunners) = (BTreeMap::new(), BTreeMap::new());
        for name in ledger.other_sources(topic).await?.into_iter().filter(|_| !feed.count_again) {
            let (other, own) = (ledger.of_source(&name)?, ledger.standings(0..partitions).await?);
            for (partition, standing) in other.standings(0..partitions).await? {
                ahead.insert((name.clone(), partition), (standing.ahead_of(&own[&partition]), other.calls(partition)));
            }
        }
        if ahead.values().any(|(offsets, _)| !offsets.is_empty()) {
            let note = |origin: Origin, letter: &OwnedMessage| {
                let Origin { name, topic_id, partition, offset, timestamp_ms, points_to, .. } = origin;
                if let Some((offsets, source)) = ahead.get(&(name, partition))
                    && topic_id == topic
                    && offsets.contains(&offset)
                {
                    let payload = points_to.is_none().then(|| checksum_of(letter));
                    forerunners.insert((partition, offset, timestamp_ms, payload), source.clone());
                }
            };
            for_each_letter(feed, note).await?;
        }
        Ok(Self { feed, forerunners })
    }

    /// A record's call with its id. The feed's `own` source is that of the record's partition.
    pub fn insert<T>(&self, record: &OwnedMessage, own: &Source, origin: T) -> Result<Insert<T>, Flaw> {
        let (offset, timestamp) = (record.offset().cast_unsigned(), record.timestamp().to_millis());
        let (call, fields) = self.feed.mapping.call(record.payload().unwrap_or_default(), timestamp)?;
        let find = |payload| self.forerunners.get(&(record.partition(), offset, timestamp, payload));
        let forerunner =
            if self.forerunners.is_empty() { None } else { find(Some(checksum_of(record))).or(find(None)) };
        Ok(Insert { source: forerunner.unwrap_or(own).clone(), offset, call, fields, origin })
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
        let last = origin.points_to.map_or(origin.offset, |(_, last)| last);
        has_letter |= origin.partition == partition && last >= below - 1;
    };
    for_each_letter(feed, note).await?;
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

async fn for_each_letter(feed: &CallFeed, mut visit: impl FnMut(Origin, &OwnedMessage)) -> Result<(), Error> {
    let probe = Probe::new(&feed.kafka, &feed.dead_letters)?;
    for partition in (0..).take(feed.kafka.existing_partitions(&feed.dead_letters).await?) {
        let mut found = probe.at(partition, Offset::Beginning).await?;
        while let Some(letter) = probe.readable(partition, found).await? {
            probe.take_origin().into_iter().for_each(|origin| visit(origin, &letter));
            found = probe.next().await?;
        }
    }
    Ok(())
}
