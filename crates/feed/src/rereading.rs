//! Sending calls again that the cluster may have lost with a skipped position. Those that it has are repeats.

use std::ops::Range;

use rdkafka::{Message, Offset};
use tidewater_model::{BATCH_UPDATES_MAX, Source};

use crate::inserts::Insert;
use crate::probe::{Found, Probe};
use crate::topic::Topic;
use crate::{Error, Mapping};

/// A batch of the first calls at these offsets, and the offset after them. Any other record is a dead letter already.
pub(crate) async fn first_calls(
    probe: &Probe,
    topic: &Topic,
    mapping: &Mapping,
    (partition, source): (i32, &Source),
    offsets: Range<u64>,
) -> Result<(Vec<Insert<()>>, u64), Error> {
    let (mut inserts, mut next) = (Vec::new(), offsets.start);
    let mut found = probe.at(partition, Offset::Offset(next.cast_signed())).await?;
    while let Found::Record(record) = &found
        && let offset = record.offset().cast_unsigned()
        && offset < offsets.end
    {
        if let Ok((call, fields)) = mapping.call(record.payload().unwrap_or_default(), record.timestamp().to_millis()) {
            inserts.push(Insert { source: source.clone(), offset, call, fields, origin: () });
        }
        next = offset + 1;
        if next == offsets.end || inserts.len() == BATCH_UPDATES_MAX {
            return Ok((inserts, next));
        }
        found = probe.next().await?;
    }
    let next = match found {
        Found::Record(_) => offsets.end,
        // Kafka may have deleted the records that came next.
        Found::Nothing => Some(topic.offsets(partition).await?.start).filter(|&it| it > next).unwrap_or(offsets.end),
        Found::Unreadable(_) => {
            let batch = probe.unreadable_batch(partition, Offset::Offset(next.cast_signed())).await?;
            batch.map_or(next, |batch| batch.end() + 1)
        }
    };
    Ok((inserts, next))
}
