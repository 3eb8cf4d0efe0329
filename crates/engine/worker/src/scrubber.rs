//! Going over the graph again and again between supersteps, to find what has changed in memory.
//!
//! Programs check only the edges' parity, in which bits can cancel, and a quiet cluster may never save another base.
//! Without this, results that such an edge has made wrong would be served without end.

use std::time::Duration;

use tidewater_graph::{Partition, Slot};
use tidewater_host::Runtime;
use tidewater_protocol::error::EpochError;

use crate::limits::scrubber::PAUSE;

/// So many slots and ends of edges are checked after each pause. A superstep may have to wait for that.
const WORK: u64 = 50_000;

pub(crate) struct Scrubber {
    next: Slot,
    due: Duration,
}

impl Scrubber {
    pub(crate) fn new(runtime: &dyn Runtime) -> Self {
        Self { next: 0, due: runtime.now() + PAUSE }
    }

    /// Goes on where it was last dropped, and ends only if the graph is corrupt. The next epoch loads a sound one.
    pub(crate) async fn run<T>(&mut self, runtime: &dyn Runtime, partition: &Partition) -> Result<T, EpochError> {
        loop {
            if let Some(rest) = self.due.checked_sub(runtime.now()).filter(|rest| !rest.is_zero()) {
                runtime.sleep(rest).await;
            }
            self.next = partition.scrub(self.next, WORK).ok_or(EpochError::CorruptGraph)?;
            self.due = runtime.now() + PAUSE;
        }
    }
}
