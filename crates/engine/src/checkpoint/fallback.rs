//! Replaying the log in place of a checkpoint that the store would not give, and knowing when to stop.
//!
//! Nobody can say how long an outage will last, so the workers replay while they wait. If the store is gone for good,
//! the replay ends the recovery. If it comes back, and much of the replay is left, they start again from the checkpoint.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidewater_host::Host;
use tidewater_model::Position;

use crate::tasks::Task;

const PROBE_PAUSE: Duration = Duration::from_millis(250);
/// About what a new epoch takes, besides loading.
const EPOCH_TIME: Duration = Duration::from_secs(1);
/// Applying updates takes at least about this many times as long as loading the graph that they make.
const REPLAY_PER_LOAD: u32 = 4;

/// A replay of records that an unreadable checkpoint holds.
pub(crate) struct Fallback {
    /// The cutoffs of what was loaded instead, and of that checkpoint.
    from: Position,
    to: Position,
    began: Duration,
    is_waiting: Arc<AtomicBool>,
    _probe: Task,
}

impl Fallback {
    /// `awaited` is the object that this worker could not get, if it was one of those that failed. Only that very
    /// object will do as a sign: a store may answer for some and not for others.
    pub(crate) fn begin(host: &Host, from: Position, to: Position, awaited: Option<String>) -> Self {
        let is_waiting = Arc::new(AtomicBool::new(awaited.is_some()));
        let (prober, shared) = (host.clone(), Arc::clone(&is_waiting));
        let probe = Task::spawn(&*host.runtime, async move {
            let Some(key) = awaited else { return };
            while prober.store.get(&key).await.is_err() {
                prober.runtime.sleep(PROBE_PAUSE).await;
            }
            shared.store(false, Ordering::Relaxed);
        });
        Self { from, to, began: host.runtime.now(), is_waiting, _probe: probe }
    }

    /// Whether the store still fails this worker.
    pub(crate) fn is_waiting(&self) -> bool {
        self.is_waiting.load(Ordering::Relaxed)
    }

    /// Whether loading the checkpoint would be quicker than replaying the rest of it, at the pace so far.
    pub(crate) fn is_slower_than_loading(&self, reached: Position, now: Duration) -> bool {
        is_slower_than_loading(reached - self.from, self.to.saturating_sub(reached), now - self.began)
    }
}

fn is_slower_than_loading(records_done: u64, records_left: u64, spent: Duration) -> bool {
    let left = spent.mul_f64(records_left as f64 / records_done.max(1) as f64);
    left > EPOCH_TIME + (spent + left) / REPLAY_PER_LOAD
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replay_is_given_up_unless_it_is_short_or_nearly_over() {
        let second = Duration::from_secs(1);
        assert!(is_slower_than_loading(100, 900, 2 * second));
        assert!(!is_slower_than_loading(100, 900, second / 20));
        assert!(!is_slower_than_loading(900, 100, 600 * second));
    }
}
