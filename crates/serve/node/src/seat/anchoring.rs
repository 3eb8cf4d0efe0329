//! Holding a voter's own files against the store's anchors, so that disks which have gone back elect nobody.
//!
//! The coordinators compare the running logs with the anchors too, but that takes a leader, and an election adds to a log.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_cluster::site::is_store_in_use;
use tidewater_cluster::store::adoption_key;
use tidewater_host::{Disk, LogName, Store};
use tidewater_protocol::anchor::Anchors;
use tidewater_protocol::control::ControlState;
use tidewater_quorum::rules::Point;
use tidewater_quorum::{Anchoring, Status, Voter};
use tokio::time::{Instant, sleep, timeout};

use super::POLL_INTERVAL;
use super::copy::{LogCopy, anchored};
use crate::REMINDER_INTERVAL;

/// The pause between two looks, which is that between two anchors.
const LOOK_PAUSE: Duration = Duration::from_secs(1);
/// After so long without the store's answer, a voter goes by its peers.
const STORE_PATIENCE: Duration = Duration::from_secs(2);

/// What to make of a store that has no trace of the cluster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BlankStore {
    /// It may be a share that is not mounted yet.
    Wait,
    /// Whoever hosts all the voters decides, once it can read the control log.
    PassOver,
}

/// One voter's look at the store.
pub(super) struct AnchorCheck {
    pub voter: Arc<Voter>,
    pub disk: Arc<dyn Disk>,
    pub store: Arc<dyn Store>,
    pub blank_store: BlankStore,
}

/// A control log's end, and its state there unless it cannot be read.
type Folded = (Point, Option<Box<ControlState>>);

impl AnchorCheck {
    /// It asks the store nothing while the voter has the anchor and a leader.
    pub async fn run(self) {
        let logs = || LogName::BOTH.map(|log| self.voter.status(log));
        let (mut folded, mut next_warning) = (None, Instant::now() + LOOK_PAUSE);
        while logs().iter().any(|it| it.peers.is_empty()) && Instant::now() < next_warning {
            sleep(POLL_INTERVAL / 4).await;
        }
        loop {
            let is_settled = |it: &Status| matches!(it.anchoring, Anchoring::Holds(_)) && it.leader.is_some();
            if logs().iter().all(is_settled) {
                folded = None;
            } else if let Err(error) = self.look(&mut folded).await {
                self.note_silence();
                let is_held_up = logs().iter().any(|it| it.anchoring == Anchoring::Unanswered && it.leader.is_none());
                let cluster = folded.as_ref().and_then(|(_, state)| state.as_ref()?.cluster());
                if let Some(cluster) = cluster.filter(|_| is_held_up && Instant::now() >= next_warning) {
                    tracing::warn!(
                        "this coordinator elects a leader only once it has seen the cluster's store, which alone may tell \
                         that the logs went back: {error} (is the share mounted, and the bucket right?). If the old store \
                         is gone for good, put an empty object named {} in the new one",
                        adoption_key(cluster)
                    );
                    next_warning = Instant::now() + REMINDER_INTERVAL;
                }
            }
            sleep(LOOK_PAUSE).await;
        }
    }

    fn note_silence(&self) {
        LogName::BOTH
            .into_iter()
            .for_each(|log| self.voter.note_anchoring(log, Point::default(), Anchoring::Unanswered));
    }

    async fn look(&self, folded: &mut Option<Folded>) -> Result<()> {
        let control = LogCopy::open(&self.disk, LogName::Control).await?;
        if folded.as_ref().is_none_or(|(end, _)| *end != control.seat.end()) {
            let records = control.filled_from([]);
            *folded = Some((control.seat.end(), records.fold().await.ok().map(Box::new)));
        }
        // Only the control log tells which anchors are this cluster's.
        let state = folded.as_ref().and_then(|(_, state)| state.as_deref()).filter(|it| it.cluster().is_some());
        let stored = match state {
            Some(state) => {
                let mut asking = pin!(self.anchors(state));
                match timeout(STORE_PATIENCE, &mut asking).await {
                    Ok(stored) => stored?,
                    Err(_) => {
                        self.note_silence();
                        asking.await?
                    }
                }
            }
            None => None,
        };
        let evidence = state.zip(stored.as_deref());
        self.judge(LogName::Control, control, evidence).await;
        let updates = LogCopy::open(&self.disk, LogName::Updates).await?;
        self.judge(LogName::Updates, updates, evidence).await;
        Ok(())
    }

    async fn judge(&self, log: LogName, copy: LogCopy, evidence: Option<(&ControlState, &[Anchors])>) {
        let end = copy.seat.end();
        let Some((state, stored)) = evidence else { return self.voter.note_anchoring(log, end, Anchoring::Unbound) };
        let (records, ranges) = (copy.filled_from([]), anchored(stored, state, log));
        let position = records.own_position(state, ranges.iter().map(|range| range.until).max().unwrap_or(0));
        let point = copy.seat.point_at(position);
        let anchoring = match point {
            Some(point) if !records.lacks(state, &ranges).await => Anchoring::Holds(point),
            _ => Anchoring::Lacks { position },
        };
        self.voter.note_anchoring(log, end, anchoring);
    }

    async fn anchors(&self, state: &ControlState) -> Result<Option<Vec<Anchors>>> {
        let stored = Anchors::list(&*self.store).await?;
        if stored.iter().any(|anchors| anchors.cluster == state.cluster()) {
            return Ok(Some(stored));
        }
        // A share can be mounted between two requests, so the anchors are listed again.
        if state.enrolled_coordinators().is_empty() || is_store_in_use(&*self.store, state).await? {
            return Ok(Some(Anchors::list(&*self.store).await?));
        }
        ensure!(self.blank_store == BlankStore::PassOver, "it has no trace of this cluster");
        Ok(None)
    }
}
