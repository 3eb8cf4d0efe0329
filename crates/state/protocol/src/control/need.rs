//! How much memory the graph needs, for coordinators that start while no worker has it loaded.

use serde::{Deserialize, Serialize};

use super::state::{ControlRecord, ControlState};
use crate::memory::EMPTY_BYTES_MAX;

/// A change of less than one part in this many is not logged.
const PRECISION: u64 = 16;

/// The room that a replica's workers need between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    /// In percent of one worker's,
    pub percent: u64,
    /// if each has this `memory_limit`.
    pub limit_bytes: u64,
}

impl Need {
    /// In percent of the room of a worker with another limit.
    pub fn percent_of(self, limit_bytes: u64) -> u64 {
        (self.percent.saturating_mul(self.limit_bytes)).checked_div(limit_bytes).unwrap_or(0)
    }

    /// The least that it may come to with so many workers fewer. It was measured as resident memory, which includes
    /// buffers that each worker has whatever its share, and that nobody takes over.
    pub fn without(self, workers: usize) -> Self {
        let buffers_percent = (workers as u64 * EMPTY_BYTES_MAX * 100).checked_div(self.limit_bytes).unwrap_or(0);
        Self { percent: self.percent.saturating_sub(buffers_percent), ..self }
    }
}

impl ControlState {
    /// What the graph needed when workers last had it.
    pub fn need(&self) -> Need {
        self.need
    }

    /// What the active coordinator must log, if the graph now needs this.
    pub fn due_need(&self, need: Need) -> Option<ControlRecord> {
        let change = self.need.percent_of(need.limit_bytes).abs_diff(need.percent);
        (change > need.percent.max(100) / PRECISION).then_some(ControlRecord::Need { term: self.term, need })
    }
}
