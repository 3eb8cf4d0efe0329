//! Giving up the records on a witness's disk that a rebuild of the logs no longer needs.
//!
//! Making room must not need room. So nothing here depends on a sync or a vote: this disk and the store are enough.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_cluster::quorum::put_to_vote;
use tidewater_cluster::store::SharedStore;
use tidewater_host::{Entry, Host, KeptRecords, LogName, PerLog, Room, WitnessedRecord};
use tidewater_model::Position;
use tidewater_protocol::anchor::{Anchors, Depth, Motion};
use tidewater_protocol::control::{Checkpoint, ControlState, CopiedLog};
use tidewater_protocol::error::ControlError;
use tidewater_protocol::store::checkpoint_keys::{Kind, Origin, key};
use tidewater_protocol::store::checkpoint_objects::{open, split_part};

use super::{Witness, anchored_after};
use crate::garbage_collector::list_checkpoints;
use crate::limits::witness::VOTE_LIMIT;
use crate::limits::witness_disk::{ROOM_INTERVAL, TRIM_INTERVAL};

impl Witness {
    /// Keeps what would rebuild the logs: the updates that checkpoints cannot stand in for, and the control log's last
    /// snapshot.
    pub(super) async fn keep_trimming(
        &self,
        control: &Control,
        store: &SharedStore,
    ) -> Result<Infallible, ControlError> {
        let host = control.host();
        let (mut anchored, mut counts, mut may_have_set_aside) = (None, PartCounts::default(), true);
        let mut spilled = 0;
        loop {
            let room = await_turn(control).await;
            if room > Room::Ample
                && may_have_set_aside
                && self.known.with(|known| known.is_sound() && !known.is_replaced)
            {
                may_have_set_aside = !delete_set_aside(control).await;
            }
            anchored = self.anchored_state(control, anchored).await;
            let Some(state) = &anchored else { continue };
            // The store's word on older checkpoints does not outlast them, if they are given up.
            let saved_max = state.witnessed_after(room, |_| true);
            let mut saved = saved_max.min(self.known.with(|known| known.saved));
            if saved < saved_max && !store.is_foreign() {
                saved = saved_in_store(control, state, room, &mut counts).await.max(saved);
            }
            self.known.with(|known| known.saved = saved);
            let Some(anchors) = self.known.with(|known| known.on_disk.filter(|_| known.is_sound())) else { continue };
            if room == Room::Margin && self.known.with(|known| known.is_stuck) && !store.is_foreign() {
                spilled = self.spill(control, anchors, saved.max(spilled)).await;
            } else if room < Room::Margin {
                spilled = 0;
            }
            // A failure is left to the next time.
            drop(host.witness.keep_only(kept_records(state, saved.max(spilled), &anchors)).await);
        }
    }

    /// The latest state that a rebuild which reads this disk is sure to come to, given the `last` such. With an earlier one
    /// it would start from an earlier checkpoint.
    async fn anchored_state(&self, control: &Control, last: Option<Box<ControlState>>) -> Option<Box<ControlState>> {
        let (host, state) = (control.host(), Box::new(control.read(ControlState::clone)));
        let on_disk = async || host.witness.summary().await.map_or(0, |summary| summary.anchors.control.position);
        let position = state.position();
        let syncing = self.known.until(|known| known.has_synced_control(position).then_some(()));
        if (self.is_sound() && on_disk().await >= position)
            || host.runtime.within(VOTE_LIMIT, syncing).await.is_some()
            || put_to_vote(control, Motion::on_control(control.last_record(), Depth::Disk)).await.is_ok()
        {
            return Some(state);
        }
        let has_news = self.is_sound() && on_disk().await > last.as_ref().map_or(0, |last| last.position());
        if has_news { fold_own_copy(host).await.or(last) } else { last }
    }
}

async fn fold_own_copy(host: &Host) -> Option<Box<ControlState>> {
    let (mut copy, mut position) = (CopiedLog::default(), 0);
    loop {
        let records = host.witness.read_after(LogName::Control, position).await.ok()?;
        let Some(last) = records.last() else { return copy.fold().ok().map(Box::new) };
        position = last.anchor.position;
        for WitnessedRecord { anchor, payload } in records {
            copy.push(&Entry { position: anchor.position, payload }).ok()?;
        }
    }
}

/// How far the store is seen to stand in for the update log, for a rebuild that comes to the `anchored` state.
async fn saved_in_store(control: &Control, anchored: &ControlState, room: Room, counts: &mut PartCounts) -> Position {
    let present = Box::new(control.read(ControlState::clone));
    let Ok(listed) = list_checkpoints(control.host()).await else { return 0 };
    counts.learn(control.host(), [anchored, &present], &listed, room).await;
    let is_whole = |kept: &Checkpoint| counts.of(kept).is_some_and(|parts| kept.is_whole_in(&listed, parts));
    // Only a majority's word has a checkpoint collected, so every rebuild then knows of its successors.
    let is_collected = |kept: &Checkpoint| {
        let key = kept.key_of(&kept.sequencer_name());
        !listed.contains(&key) && Origin::of(&key).is_some_and(|origin| origin.is_garbage(&present))
    };
    let superseded = anchored.witnessed_after(room, |kept| is_collected(kept) || is_whole(kept));
    anchored.witnessed_after(room, is_whole).max(superseded.min(present.witnessed_after(room, is_whole)))
}

/// By epoch and barrier, how many parts the bases of a checkpoint have between them.
#[derive(Default)]
struct PartCounts(BTreeMap<(u64, u64), u64>);

impl PartCounts {
    fn of(&self, checkpoint: &Checkpoint) -> Option<u64> {
        self.0.get(&(checkpoint.epoch.number, checkpoint.base)).copied()
    }

    /// Earlier releases logged no counts. A witness that cannot wait for new checkpoints reads them from the bases.
    async fn learn(&mut self, host: &Host, states: [&ControlState; 2], listed: &BTreeSet<String>, room: Room) {
        let before = std::mem::take(self);
        for state in states {
            for kept in Vec::from_iter(state.checkpoints()) {
                let mut parts = state.base_parts(kept).or(before.of(kept)).or(self.of(kept));
                if parts.is_none() && room > Room::Ample && state.may_be_whole_in(kept, listed) {
                    parts = count_parts(host, kept).await;
                }
                self.0.extend(parts.map(|parts| ((kept.epoch.number, kept.base), parts)));
            }
        }
    }
}

async fn count_parts(host: &Host, Checkpoint { epoch, base, .. }: &Checkpoint) -> Option<u64> {
    let mut parts = 0;
    for key in Vec::from_iter(epoch.ranks().map(|rank| key(epoch, *base, Kind::Base(rank, 0)))) {
        let first_part = open(&key, &host.store.get(&key).await.ok()?).ok()?;
        parts += split_part(&first_part).ok()?.0 as u64;
    }
    Some(parts)
}

/// Deletes the copies that sound logs have taken the place of: this cluster's own, and those from before a restore or a
/// rebuild. A new cluster may have begun by mistake, and so leaves another's. Returns whether that has been done.
async fn delete_set_aside(control: &Control) -> bool {
    let is_superseded = |note: Bytes| {
        let is_own = |state: &ControlState| Anchors::of_note(&note).is_none_or(|anchors| anchors.is_of_cluster(state));
        control.read(|state| state.restoration().is_some() || is_own(state))
    };
    control.read(|state| state.cluster().is_some())
        && control.host().witness.delete_set_aside(&is_superseded).await.is_ok()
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
    // Anchors from an outage of the workers reach far back, and newer ones may need the room. So of their updates it keeps
    // those that an anchor at the same place would cover now. The declaration answers for the rest.
    let PerLog { updates, control } = anchors.ranges;
    let after = updates.after.max(anchored_after(state, LogName::Updates, updates.until));
    let anchored = PerLog { updates: after..=updates.until, control: control.after..=control.until };
    let mut kept = PerLog::from_fn(|log| vec![anchored[log].clone(), firsts[log]..=Position::MAX]);
    kept.updates.extend(state.records_before_leap());
    kept
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::anchor::LogRange;
    use tidewater_protocol::control::{ControlRecord, Declaration};
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::record_id::RecordId;

    use super::*;

    #[test]
    fn old_anchors_keep_their_last_records_and_all_that_no_superstep_has_declared() {
        let mut anchors = Anchors::default();
        anchors.ranges.updates = LogRange { after: 100, until: 500, sum: 0, last: 0 };
        for (cutoff, first_kept) in [(50, 100), (300, 299), (900, 436)] {
            let record_id = Some(RecordId::new(cutoff, b"call"));
            let declaration = Declaration { superstep: 1, cutoff, log_checksum: 0, record_id };
            let mut state = ControlState::default();
            state.apply(1, ControlRecord::Claim(Epoch::on_machines(["m"]).into()));
            state.apply(2, ControlRecord::Declare { epoch: 1, term: 0, declaration });
            assert_eq!(kept_records(&state, 800, &anchors).updates, [first_kept..=500, 800..=Position::MAX]);
        }
    }
}
