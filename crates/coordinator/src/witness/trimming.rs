//! Giving up the records on a witness's disk that a rebuild of the logs no longer needs.

use std::convert::Infallible;

use tidewater_cluster::control::Control;
use tidewater_cluster::quorum::put_to_vote;
use tidewater_cluster::store::SharedStore;
use tidewater_host::{KeptRecords, PerLog, Room};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Anchors, Depth, Motion};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::error::ControlError;

use super::Witness;
use crate::garbage_collector::list_checkpoints;
use crate::limits::witness::VOTE_LIMIT;
use crate::limits::witness_disk::{ROOM_INTERVAL, TRIM_INTERVAL};

impl Witness {
    /// Keeps what would rebuild the logs: the updates that no whole checkpoint holds, and the control log's last snapshot.
    pub(super) async fn keep_trimming(
        &self,
        control: &Control,
        store: &SharedStore,
    ) -> Result<Infallible, ControlError> {
        let host = control.host();
        let (mut anchored, mut saved) = (None, 0);
        loop {
            let room = await_turn(control).await;
            anchored = self.anchored_state(control).await.or(anchored);
            let Some(state) = &anchored else { continue };
            // The store's word on older checkpoints does not outlast them, if they are given up.
            let saved_max = state.witnessed_after_max(room);
            saved = saved_max.min(saved);
            if saved < saved_max
                && !store.is_foreign()
                && let Ok(listed) = list_checkpoints(host).await
            {
                saved = state.witnessed_after(room, &listed).unwrap_or(0).max(saved);
            }
            let Some(anchors) = self.known.with(|known| known.on_disk.filter(|_| known.is_sound())) else { continue };
            // A failure is left to the next time.
            drop(host.witness.keep_only(kept_records(state, saved, &anchors)).await);
        }
    }

    /// The present state, if a rebuild that reads this disk is sure to come as far. With an earlier one it would start
    /// from an earlier checkpoint.
    async fn anchored_state(&self, control: &Control) -> Option<Box<ControlState>> {
        let state = Box::new(control.read(ControlState::clone));
        let syncing = self.known.until(|known| known.has_synced_control(state.position()).then_some(()));
        let is_anchored = control.host().runtime.within(VOTE_LIMIT, syncing).await.is_some()
            || put_to_vote(control, Motion::on_control(control.last_record(), Depth::Disk)).await.is_ok();
        is_anchored.then_some(state)
    }
}

/// Waits until a trim is due, which is sooner on a disk that is filling.
async fn await_turn(control: &Control) -> Room {
    let host = control.host();
    let due = host.runtime.now() + TRIM_INTERVAL;
    loop {
        host.runtime.sleep(ROOM_INTERVAL).await;
        // Others may have filled or freed the disk since the last append.
        drop(host.witness.summary().await);
        let room = host.witness.room();
        if room > Room::Ample || host.runtime.now() >= due {
            return room;
        }
    }
}

/// What a rebuild needs, if checkpoints hold the updates up to `saved`, and what a restart compares the logs with.
fn kept_records(state: &ControlState, saved: Position, anchors: &Anchors) -> KeptRecords {
    let firsts = PerLog { updates: saved, control: state.snapshot_position() };
    let anchored = |log| anchors.ranges[log].after..=anchors.ranges[log].until;
    let mut kept = PerLog::from_fn(|log| vec![anchored(log), firsts[log]..=Position::MAX]);
    kept.updates.extend(state.records_before_leap());
    kept
}
