//! Going over the graph again and again between supersteps, to find what has changed in memory.
//!
//! Programs check only the edges' parity, in which bits can cancel, and a quiet cluster may never save another base.
//! Without this, results that such an edge has made wrong would be served without end.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidewater_host::Runtime;
use tidewater_protocol::error::EpochError;

use crate::limits::scrubber::PAUSE;

pub(crate) struct Scrubber {
    runtime: Arc<dyn Runtime>,
    due: Duration,
}

impl Scrubber {
    /// So many slots and ends of edges are checked after each pause. A superstep may have to wait for that.
    pub(crate) const WORK: u64 = 50_000;

    pub(crate) fn new(runtime: &Arc<dyn Runtime>) -> Self {
        Self { runtime: Arc::clone(runtime), due: runtime.now() + PAUSE }
    }

    /// Goes on where it was last dropped, and ends only if the graph is corrupt. The next epoch loads a sound one.
    /// `is_sound` checks so much more of it.
    pub(crate) async fn run(&mut self, mut is_sound: impl FnMut(u64) -> bool) -> Result<Infallible, EpochError> {
        loop {
            self.turn().await;
            if !is_sound(Self::WORK) {
                return Err(EpochError::CorruptGraph);
            }
        }
    }

    /// Completes when more is to be checked.
    pub(crate) async fn turn(&mut self) {
        if let Some(rest) = self.due.checked_sub(self.runtime.now()).filter(|rest| !rest.is_zero()) {
            self.runtime.sleep(rest).await;
        }
        self.due = self.runtime.now() + PAUSE;
    }
}
