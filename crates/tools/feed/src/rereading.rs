//! Reading calls again that the cluster may have lost with a skipped position. Those that it has are repeats.

use std::ops::Range;

use rdkafka::{Message, Offset};
use tidewater_model::{BATCH_UPDATES_MAX, Source};

use crate::inserts::Entry;
use crate::probe::Probe;
use crate::record_ids::RecordIds;
use crate::topic::Topic;
use crate::{Error, Mapping};

/// A batch of the first calls at these offsets, and the offset after them. A record that has only bad rows is a dead letter
/// already.
pub(crate) async fn first_calls(
    probe: &Probe,
    topic: &Topic,
    (ids, mapping): (&RecordIds<'_>, &Mapping),
    (partition, source): (i32, &Source),
    offsets: Range<u64>,
) -> Result<(Vec<Entry>, u64), Error> {
    let (mut entries, mut calls, mut next) = (Vec::new(), 0, offsets.start);
    let mut found = probe.at(partition, Offset::Offset(next.cast_signed())).await?;
    while let Some(record) = probe.readable(partition, found).await? {
        next = record.offset().cast_unsigned() + 1;
        let entry = ids.entry(&record, source, &mapping.schemas_of(record.topic(), [&record].into_iter()).await?);
        if offsets.contains(&entry.offset) && (!entry.contents.calls.is_empty() || entry.contents.flaw.is_none()) {
            calls += entry.contents.calls.len().max(1);
            entries.push(entry);
        }
        if next >= offsets.end || calls >= BATCH_UPDATES_MAX {
            return Ok((entries, next));
        }
        found = probe.next().await?;
    }
    // Kafka may have deleted the records that came next, and still have later ones.
    let oldest = topic.offsets(partition).await?.start;
    Ok((entries, if oldest > next { oldest } else { offsets.end }))
}
