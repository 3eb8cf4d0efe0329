//! Knowing the last record that was read from a partition, so that one which has lost its end cannot hide that by
//! growing again.

use rdkafka::Message;
use rdkafka::message::OwnedMessage;
use tidewater_model::hash::checksum;

/// That leaves room for 2^44 offsets.
const HASH_BITS: u32 = 20;

/// A record's offset, above a few bits of its hash. So a later record has a greater one, and a closing can keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Fingerprint(pub u64);

impl Fingerprint {
    pub fn of(record: &OwnedMessage) -> Option<Self> {
        let time = record.timestamp().to_millis().unwrap_or(0).cast_unsigned();
        let hash = checksum(time, record.payload().unwrap_or_default()) >> (u64::BITS - HASH_BITS);
        Some(Self(record.offset().cast_unsigned().checked_mul(1 << HASH_BITS)? | hash))
    }

    pub fn offset(self) -> u64 {
        self.0 >> HASH_BITS
    }
}
