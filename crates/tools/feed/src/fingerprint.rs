//! Knowing the last record that was read from a partition, so that one which has lost its end cannot hide that by
//! growing again.

use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset};
use tidewater_model::FINGERPRINT_HASH_BITS as HASH_BITS;
use tidewater_model::hash::checksum;

use crate::Error;
use crate::holes::{Finding, Holes};
use crate::kafka::RETRY_PAUSE;
use crate::probe::{Found, Probe};
use crate::topic::Topic;

/// Not 0, since at offset 0 that would be no fingerprint at all.
const UNKNOWN_HASH: u64 = 1;

/// A record's offset, above a few bits of its hash. So a later record has a greater one, and a closing can keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Fingerprint(pub u64);

impl Fingerprint {
    pub fn of(record: &OwnedMessage) -> Option<Self> {
        let time = record.timestamp().to_millis().unwrap_or(0).cast_unsigned();
        let hash = checksum(time, record.payload().unwrap_or_default()) >> (u64::BITS - HASH_BITS);
        Some(Self(record.offset().cast_unsigned().checked_mul(1 << HASH_BITS)? | hash))
    }

    /// Stands for whichever record is at this offset, in a batch that could not be unpacked.
    pub fn of_unreadable(offset: u64) -> Option<Self> {
        offset.checked_mul(1 << HASH_BITS).map(|it| Self(it | UNKNOWN_HASH))
    }

    fn fits(self, record: &OwnedMessage) -> bool {
        [Self::of(record), Self::of_unreadable(record.offset().cast_unsigned())].contains(&Some(self))
    }

    pub fn offset(self) -> u64 {
        self.0 >> HASH_BITS
    }
}

/// An offset at which a partition is not as it was read.
pub(crate) enum Change {
    /// It has something else there, or ends before it.
    Replaced(u64),
    /// The last record that was read has been removed, so nothing shows that the partition is still the same.
    Removed(u64),
}

/// How a partition has changed since it ended with `last` and no other record below `void_below`.
pub(crate) async fn find_change(
    probe: &Probe,
    topic: &Topic,
    holes: &Holes<'_>,
    partition: i32,
    last: Fingerprint,
    void_below: u64,
) -> Result<Option<Change>, Error> {
    let (offset, mut is_doubted) = (last.offset(), false);
    loop {
        match probe.at(partition, Offset::Offset(offset.cast_signed())).await? {
            Found::Record(record) if last.fits(&record) => break,
            Found::Record(record) if record.offset().cast_unsigned() == offset => {
                return Ok(Some(Change::Replaced(offset)));
            }
            Found::Unreadable(first) if first <= offset => return Ok(None),
            // A transaction's marker or an aborted record has its place, or the partition ends before it.
            _ if topic.offsets(partition).await?.start > offset => break,
            // A new leader may briefly end too soon, but not once it has answered for its offsets.
            _ if !is_doubted => is_doubted = true,
            _ => match holes.search(partition, offset..=offset).await? {
                Finding::Hole(_) if holes.is_accepted(partition, offset) => break,
                Finding::Hole(_) => return Ok(Some(Change::Removed(offset))),
                Finding::Whole if probe.has_reached(offset)? => return Ok(Some(Change::Replaced(offset))),
                _ if topic.offsets_reaching(partition, offset + 1).await?.end <= offset => {
                    return Ok(Some(Change::Replaced(offset)));
                }
                // The partition has the offset, so a consumer has met an outage, or a leader that has been replaced.
                _ => {
                    tracing::warn!("waiting for a broker that has offset {offset} of partition {partition}");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            },
        }
    }
    if void_below <= offset + 1 {
        return Ok(None);
    }
    let Found::Record(next) = probe.at(partition, Offset::Offset(offset.cast_signed() + 1)).await? else {
        return Ok(None);
    };
    Ok(Some(next.offset().cast_unsigned()).filter(|&it| it < void_below).map(Change::Replaced))
}
