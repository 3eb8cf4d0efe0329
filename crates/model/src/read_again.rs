//! What the cluster asks of a feed after a position of the log was skipped.

use serde::{Deserialize, Serialize};

use crate::{Position, Source};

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
