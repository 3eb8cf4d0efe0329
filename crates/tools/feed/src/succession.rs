//! Going on with a topic under a new source.
//!
//! A new source gives every record a new id, so in each partition it must begin at the first record that no other source
//! of the topic has applied. The remedy that a feed prints and the check that its successor makes both come from here.

use std::collections::BTreeMap;

use rdkafka::Offset;

use crate::fingerprint::{Change, find_change};
use crate::holes::Holes;
use crate::ledger::{Ledger, NAME_LENGTH_MAX, Standing, Standings};
use crate::probe::{Found, Probe};
use crate::topic::{Topic, TopicId};
use crate::{CallFeed, Error};

/// By partition, the offset at which a source should begin. `None` if only an operator can tell.
pub(crate) type Beginnings = BTreeMap<i32, Option<u64>>;

pub(crate) struct Succession<'a> {
    pub feed: &'a CallFeed,
    pub ledger: &'a Ledger<'a>,
    pub topic: &'a Topic,
    pub topic_id: TopicId,
    pub holes: &'a Holes<'a>,
}

impl Succession<'_> {
    /// How to go on from this feed's source under a new one.
    pub async fn remedy(&self) -> Result<String, Error> {
        let partitions = (0..).take(self.feed.kafka.existing_partitions(&self.feed.topic).await?);
        let mut beginnings = Beginnings::new();
        for (partition, standing) in self.ledger.standings(partitions).await? {
            beginnings.insert(partition, self.first_unapplied(partition, standing).await?);
        }
        beginnings.retain(|_, offset| *offset != Some(0));
        let mut name = next_name(&self.feed.source);
        while self.ledger.of_source(&name)?.exists().await? {
            name = next_name(&name);
        }
        Ok(format!(
            "Stop all feeds of this source. Then have a new one begin each partition where the old one ends, with the \
             feed's token:{}\nand start the feeds with:\n  --source {name}",
            closings(&self.ledger.of_source(&name)?, &beginnings)
        ))
    }

    /// Fails if this source would begin any of these partitions below where another source of the topic ends.
    pub async fn ensure_none_repeated(&self, standings: &Standings) -> Result<(), Error> {
        let unread = standings.iter().filter(|(_, it)| it.last_record.is_none()).map(|(&partition, _)| partition);
        if self.feed.count_again || unread.clone().next().is_none() {
            return Ok(());
        }
        let (others, mut beginnings) = (self.ledger.other_sources(self.topic_id).await?, Beginnings::new());
        for name in &others {
            for (partition, theirs) in self.ledger.of_source(name)?.standings(unread.clone()).await? {
                let (own, first) = (standings[&partition], self.first_unapplied(partition, theirs).await?);
                if first.map_or(own.marked_below == 0, |first| own.read_below < first) {
                    beginnings.entry(partition).and_modify(|it| *it = first.max(*it)).or_insert(first);
                }
            }
        }
        if beginnings.is_empty() {
            return Ok(());
        }
        Err(Error::Stuck(format!(
            "the cluster has records of {} from the source {}, and their calls would count twice. Give --count-again \
             if that is meant. Otherwise stop that source's feeds, and run this with the feed's token:{}",
            self.feed.topic,
            others.join(" and "),
            closings(self.ledger, &beginnings)
        )))
    }

    /// The offset of the first record, of those that a partition has now, which came after all that a source has read.
    async fn first_unapplied(&self, partition: i32, standing: Standing) -> Result<Option<u64>, Error> {
        let end = self.topic.offsets_reaching(partition, standing.read_below).await?.end;
        let Some(last) = standing.last_record else { return Ok(Some(standing.marked_below).filter(|&it| it <= end)) };
        let probe = Probe::new(&self.feed.kafka, &self.feed.topic)?;
        let first_unread =
            match find_change(&probe, self.topic, self.holes, partition, last, standing.void_below).await? {
                Some(Change::Replaced(offset)) if offset == last.offset() => match standing.leader_epoch {
                    // A Kafka that was put back from a copy may use an epoch again.
                    Some(epoch) => self.first_after_epoch(&probe, partition, epoch).await?.filter(|&it| it <= offset),
                    None => None,
                },
                Some(Change::Replaced(_)) => Some(last.offset() + 1),
                _ if standing.read_below <= end => Some(standing.applied_below()),
                _ => (standing.read_below <= standing.void_below).then_some(last.offset() + 1),
            };
        // A feed notes a batch's last record first, and may have ended before it wrote the batch.
        Ok(first_unread.map(|offset| offset.min(standing.applied_below())))
    }

    /// The offset that follows the last record which was written in this leader's epoch or an earlier one. A partition
    /// loses its end only with a change of leader, and a broker that restarts leads in a new epoch too.
    async fn first_after_epoch(&self, probe: &Probe, partition: i32, epoch: u32) -> Result<Option<u64>, Error> {
        let mut offsets = self.topic.offsets(partition).await?;
        while !offsets.is_empty() {
            let middle = offsets.start.midpoint(offsets.end);
            match probe.at(partition, Offset::Offset(middle.cast_signed())).await? {
                Found::Record(_) => match probe.leader_epoch() {
                    Some(found) if found <= epoch => offsets.start = middle + 1,
                    Some(_) => offsets.end = middle,
                    None => return Ok(None),
                },
                Found::Nothing => offsets.end = middle,
                Found::Unreadable(_) => return Ok(None),
            }
        }
        Ok(Some(offsets.start))
    }
}

/// The commands that make a source begin there, each on a line of its own.
pub(crate) fn closings(ledger: &Ledger, beginnings: &Beginnings) -> String {
    let closing = |(&partition, offset): (&i32, &Option<u64>)| {
        let unknown = "OFFSET    # that of the first record whose call the cluster lacks, which Kafka cannot tell";
        let offset = offset.map_or(unknown.into(), |offset| offset.to_string());
        format!("\n  tidewater sources close {} --below {offset}", ledger.read_mark(partition))
    };
    beginnings.iter().map(closing).collect()
}

/// `calls-2` for `calls`, and `calls-3` for that.
fn next_name(name: &str) -> String {
    let numbered = name.rsplit_once('-').and_then(|(stem, number)| Some((stem, number.parse::<u16>().ok()?)));
    let (stem, number) = numbered.unwrap_or((name, 1));
    let suffix = format!("-{}", u32::from(number) + 1);
    stem.chars().take(NAME_LENGTH_MAX - suffix.len()).chain(suffix.chars()).collect()
}
