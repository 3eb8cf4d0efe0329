//! What the cluster knows of a feed's marks, and asks of it after a position of the log was skipped.

use serde::{Deserialize, Serialize};

use crate::{Position, Source};

/// A feed's `:last` mark is a record's offset, above so many bits of its hash. That leaves room for 2^44 offsets.
pub const FINGERPRINT_HASH_BITS: u32 = 20;

/// A skipped position may have held calls of a partition, so its feed is to send those again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadAgain {
    /// The position.
    pub skipped: Position,
    /// The offset below which the partition had been read by then.
    pub from: u64,
}

impl ReadAgain {
    /// The source in which a partition's feed closes the id `skipped`, once it has.
    pub fn mark_of(partition: &Source) -> Option<Source> {
        Source::new(format!("{partition}:redo")).ok()
    }
}
