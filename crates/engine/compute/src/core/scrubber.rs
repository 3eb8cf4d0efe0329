//! Going over the graph again and again between supersteps, to find what has changed in memory.
//!
//! A block is checked only when it is used, and a quiet cluster may never save another base.
//! Without this, a block that has changed could lie unnoticed without end.

use std::sync::Arc;
use std::time::Duration;

use tidewater_host::Runtime;

use crate::limits::scrubber::PAUSE;

pub(super) struct Scrubber {
    runtime: Arc<dyn Runtime>,
    due: Duration,
}

impl Scrubber {
    /// So many slots and ends of edges are checked after each pause. A superstep may have to wait for that.
    pub(super) const WORK: u64 = 50_000;

    pub(super) fn new(runtime: &Arc<dyn Runtime>) -> Self {
        Self { runtime: Arc::clone(runtime), due: runtime.now() + PAUSE }
    }

    /// Completes when more is to be checked.
    pub(super) async fn turn(&mut self) {
        if let Some(rest) = self.due.checked_sub(self.runtime.now()).filter(|rest| !rest.is_zero()) {
            self.runtime.sleep(rest).await;
        }
        self.due = self.runtime.now() + PAUSE;
    }
}
