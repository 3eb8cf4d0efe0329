//! Replaying the log in place of a checkpoint that the store would not give, and knowing when to stop.
//!
//! Nobody can say how long an outage will last, so the workers replay while they wait. If the store is gone for good,
//! the replay ends the recovery. If it comes back, and much of the replay is left, they start again from the
//! checkpoint.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::{Aggregate, Inbox, Outbox, Peers};
use tidewater_host::{Host, Task};
use tidewater_model::Position;
use tidewater_protocol::error::EpochError;

use crate::limits::checkpoint_fallback::{EPOCH_TIME, PROBE_PAUSE};

/// Applying updates takes at least about this many times as long as loading the graph that they make.
const REPLAY_PER_LOAD: u32 = 4;

/// How many workers the store still fails.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct AwaitingStore(u64);

impl Aggregate for AwaitingStore {
    const TAG: [u8; 4] = *b"wait";
}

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

    /// Exchanges the leader's next `wave`, unless it is time to end the epoch and load the checkpoint after all.
    /// `reached` is how far the replay has come, which only the leader knows.
    pub(crate) async fn exchange(
        &self,
        peers: &mut Peers,
        wave: Result<Outbox, EpochError>,
        reached: Option<Position>,
    ) -> Result<Inbox, EpochError> {
        let mut outbox = wave.map_err(|error| match error {
            EpochError::Trimmed(_) => EpochError::FallbackEnded("the log has been trimmed"),
            error => error,
        })?;
        outbox.add(AwaitingStore(self.is_waiting.load(Ordering::Relaxed).into()));
        let inbox = peers.exchange_by_leader(outbox).await?;
        let spent = peers.host().runtime.now() - self.began;
        let is_slower = |reached| is_slower_than_loading(reached - self.from, self.to.saturating_sub(reached), spent);
        if inbox.sum::<AwaitingStore>().0 == 0 && reached.is_some_and(is_slower) {
            return Err(EpochError::FallbackEnded("the store is back"));
        }
        Ok(inbox)
    }
}

/// Whether loading the checkpoint would be quicker than replaying the rest of it, at the pace so far.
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
