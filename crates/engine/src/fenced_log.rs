//! An update log that takes nothing unless it still holds all that is known to have been in it.
//!
//! A log that has lost records would give their positions out again, and whatever it took would be lost when the right one
//! is put back. Even appends that are never acknowledged must stay out of it, or they would make it look whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_host::{Host, Log, LogError, LogReader};
use tidewater_model::Position;
use tidewater_model::hash::checksum;

use crate::{ControlState, Landmark};

const CHECK_LIMIT: Duration = Duration::from_secs(5);
/// A log's end may briefly seem to go back.
const END_CHECKS_MAX: usize = 40;
const END_CHECK_PAUSE: Duration = Duration::from_millis(25);
/// A deposed Kafka leader gives an old end for seconds, and a leader that distrusts its log halts the cluster. So this
/// many refusals in a row, each of which takes a second, only put an append off.
const DOUBTS_MAX: usize = 30;

/// What the control log says that the update log holds.
pub(crate) struct Fence {
    end: Position,
    served: Option<Landmark>,
    waiting: Option<Landmark>,
    /// Whatever an operator has skipped need not be what it was.
    last_skipped: Position,
}

impl Fence {
    pub(crate) fn of(state: &ControlState) -> Self {
        // A backup's records are in the store. They say nothing of the log, and writes must not wait for them.
        let served = state.declared.landmark.filter(|landmark| landmark.position > state.restored_cutoff());
        let waiting = state.waiting_writes.last().filter(|write| write.position > state.declared.cutoff);
        let last_skipped = state.skipped.last_key_value().map_or(0, |(position, _)| *position);
        let last_skipped = last_skipped.max(state.lost_writes.accepted().next_back().map_or(0, |lost| lost.position));
        Self { end: state.declared.cutoff.max(state.waiting_writes.end()), served, waiting, last_skipped }
    }
}

/// The same host, with an update log whose appends all land beyond the fence as it then is.
pub(crate) fn with_fenced_log(host: &Host, fence: impl Fn() -> Fence + Send + Sync + 'static) -> Host {
    let (appended, own, is_checked, doubts, turn) = Default::default();
    let updates = Arc::new(FencedLog { host: host.clone(), fence, appended, own, is_checked, doubts, turn });
    Host { updates, ..host.clone() }
}

struct FencedLog<F> {
    host: Host,
    fence: F,
    /// The highest position that an append has been given.
    appended: AtomicU64,
    /// The last record that this node appended before anything suspicious. An append that finds the log short has
    /// landed by then, so the log's length no longer tells.
    own: Mutex<Option<Landmark>>,
    /// Whether the log has been compared with the fence, and has done nothing suspicious since.
    is_checked: AtomicBool,
    /// How many checks in a row have found it short.
    doubts: AtomicUsize,
    /// Appends that come together share one check.
    turn: futures::lock::Mutex<()>,
}

impl<F: Fn() -> Fence> FencedLog<F> {
    /// The last position that the log is known to have had.
    fn floor(&self) -> Position {
        (self.fence)().end.max(self.appended.load(Ordering::Relaxed))
    }

    async fn check(&self) -> Result<(), LogError> {
        let _turn = self.turn.lock().await;
        if self.is_checked.load(Ordering::Relaxed) {
            return Ok(());
        }
        let (Fence { served, waiting, last_skipped, .. }, own) = ((self.fence)(), *self.own.lock());
        self.ensure_reaches(self.floor()).await?;
        let written = [waiting, own].into_iter().flatten().filter(|write| write.position > last_skipped);
        let landmarks = Vec::from_iter(served.into_iter().chain(written));
        let found = join_all(landmarks.iter().map(|landmark| landmark.is_in(&*self.host.updates))).await;
        // A record that is trimmed or damaged is no sign of another log.
        if let Some((landmark, _)) = landmarks.iter().zip(found).find(|(_, found)| *found == Ok(false)) {
            return Err(changed(&format!("position {} is not the record that was acknowledged", landmark.position)));
        }
        self.is_checked.store(true, Ordering::Relaxed);
        Ok(())
    }

    async fn ensure_reaches(&self, floor: Position) -> Result<(), LogError> {
        for _ in 0..END_CHECKS_MAX {
            if floor == 0 || self.host.updates.end().await? >= floor {
                self.doubts.store(0, Ordering::Relaxed);
                return Ok(());
            }
            self.host.runtime.sleep(END_CHECK_PAUSE).await;
        }
        match changed(&format!("it ends before position {floor}, which has been given out")) {
            LogError::Untrustworthy(why) if self.doubts.fetch_add(1, Ordering::Relaxed) < DOUBTS_MAX => {
                Err(LogError::Unavailable(format!("unless a broker's news is old, {why}")))
            }
            error => Err(error),
        }
    }
}

fn unchecked() -> LogError {
    LogError::Unavailable("it has yet to show that it holds what has been served".into())
}

fn changed(how: &str) -> LogError {
    LogError::Untrustworthy(format!("the update log is not what it was: {how}. Put it back, or restore a backup"))
}

#[async_trait]
impl<F: Fn() -> Fence + Send + Sync> Log for FencedLog<F> {
    async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
        if !self.is_checked.load(Ordering::Relaxed) {
            self.host.runtime.within(CHECK_LIMIT, self.check()).await.ok_or_else(unchecked)??;
        }
        let (own, floor, checksum) = (*self.own.lock(), self.floor(), checksum(0, &payload));
        let outcome = match self.host.updates.append(payload).await {
            Ok(position) if position <= floor => Err(changed(&format!("it has given out position {position} again"))),
            outcome => outcome,
        };
        let mut last = self.own.lock();
        match outcome {
            // It came in behind an append that has found the log short.
            Ok(_) if !self.is_checked.load(Ordering::Relaxed) => return Err(unchecked()),
            Ok(position) => {
                self.appended.fetch_max(position, Ordering::Relaxed);
                *last = last.max(Some(Landmark { position, checksum }));
            }
            Err(LogError::Untrustworthy(_)) if self.is_checked.swap(false, Ordering::Relaxed) => *last = own,
            Err(_) => {}
        }
        outcome
    }

    async fn end(&self) -> Result<Position, LogError> {
        self.host.updates.end().await
    }

    async fn proven_end(&self, filler: Bytes) -> Result<Position, LogError> {
        self.host.runtime.within(CHECK_LIMIT, self.check()).await.ok_or_else(unchecked)??;
        self.host.updates.proven_end(filler).await
    }

    async fn check_appends(&self) -> Result<(), LogError> {
        self.host.updates.check_appends().await
    }

    fn read_after(&self, position: Position) -> Box<dyn LogReader> {
        self.host.updates.read_after(position)
    }

    async fn trim_before(&self, position: Position) -> Result<(), LogError> {
        self.host.updates.trim_before(position).await
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewater_host::MemoryCluster;
    use tidewater_model::ClusterId;
    use tidewater_model::hash::Digest;

    use super::*;
    use crate::{Control, Declaration, Restoration, Segment};

    #[test]
    fn a_log_that_seems_short_is_distrusted_only_after_half_a_minute() {
        let cluster = MemoryCluster::default();
        let host = cluster.host();
        let fenced = with_fenced_log(&host, || Fence { end: 1, served: None, waiting: None, last_skipped: 0 }).updates;
        cluster.block_on(async {
            while host.runtime.now() < Duration::from_secs(30) {
                let outcome = fenced.append("early".into()).await;
                assert!(matches!(outcome, Err(LogError::Unavailable(_))), "{outcome:?}");
            }
            assert!(matches!(fenced.append("late".into()).await, Err(LogError::Untrustworthy(_))));
            assert_eq!(host.updates.append("found".into()).await, Ok(1));
            assert_eq!(fenced.append("next".into()).await, Ok(2));
        });
    }

    /// A store that takes for ever to give out the backup's records would stop every write.
    #[test]
    fn a_restored_cluster_appends_without_reading_the_backups_records() {
        let cluster = MemoryCluster::default();
        let landmark = Some(Landmark::new(1, b"served"));
        let restoration = Restoration {
            cluster: ClusterId::from_seed(1),
            backup: Digest::of(b""),
            window: None,
            checkpoint: None,
            saved: 0,
            declared: Declaration { superstep: 1, cutoff: 1, log_checksum: 0, landmark },
            skipped: BTreeMap::new(),
            switched_off: Vec::new(),
            generation: 0,
            is_complete: false,
        };
        cluster.block_on(async {
            let control = Control::connect(&cluster.host()).await.unwrap();
            assert!(control.restore(&restoration).await.unwrap());
            assert!(control.restore(&Restoration { is_complete: true, ..restoration.clone() }).await.unwrap());
            assert_eq!(control.read(|state| state.declared.landmark), landmark);
            // Reading this would refuse the append.
            let segment = Segment { first: 1, records: vec!["not to be read".into()] };
            control.host().store.put(&Segment::key(restoration.cluster, 1), segment.encode()).await.unwrap();
            assert_eq!(control.host().updates.append("next".into()).await, Ok(2));
        });
    }
}
