//! Generations of imports' chunks, by which they are collected without racing the gateways that log them.
//!
//! A chunk is stored under the present generation, and is acknowledged only if that is still open after the chunk has
//! been logged. So once a generation is closed, all of its acknowledged chunks lie before the end of the update log, and
//! none of its keys will ever be needed anew.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

/// How far the collection of chunks has come. Both numbers only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunks {
    /// The generation under which chunks are stored now.
    pub generation: u64,
    /// The records up to here may name chunks that have been collected, so they count as trimmed.
    pub collected: Position,
}

impl Chunks {
    /// The generations whose chunks may be logged. There are two, so that every chunk has the time of a whole one.
    pub fn open(self) -> RangeInclusive<u64> {
        self.generation.saturating_sub(1)..=self.generation
    }

    pub(super) fn raise(&mut self, to: Self) {
        self.generation = self.generation.max(to.generation);
        self.collected = self.collected.max(to.collected);
    }
}
