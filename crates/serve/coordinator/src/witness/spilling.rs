//! The last way to make room: moving records that a rebuild still needs to the store.
//!
//! The margin keeps a witness from filling its own disk. An earlier release had none, other files know nothing of it,
//! and a backlog may be larger than the disk.

use tidewater_cluster::control::Control;
use tidewater_cluster::log::{Segment, Spilled};
use tidewater_host::{LogName, WitnessedRecord};
use tidewater_model::Position;
use tidewater_protocol::anchor::Anchors;

use super::{Witness, anchored_after};
use crate::garbage_collector::list_checkpoints;
use crate::limits::witness_disk::SPILL_BYTES;

impl Witness {
    /// Copies some of the disk's updates after `position` to the store, and returns how far it has come.
    pub(super) async fn spill(&self, control: &Control, anchors: Anchors, mut position: Position) -> Position {
        let (host, mut bytes) = (control.host(), 0);
        let listed = list_checkpoints(host).await.unwrap_or_default();
        let is_own_store = control.read(|state| state.checkpoints().any(|kept| state.may_be_whole_in(kept, &listed)));
        // A backlog lies beyond the disk's anchors. Of that, only what has been written since the start and declared is certain.
        let (unwritten, end) =
            self.known.with(|known| (known.logs.updates.first_unwritten(), known.logs.updates.chain.end()));
        let certain_before = control.read(|state| anchored_after(state, LogName::Updates, end)).min(unwritten);
        let certain_before = certain_before.max(anchors.ranges.updates.after);
        // A new disk has no anchors yet.
        let history = control.read(|state| Anchors {
            cluster: state.cluster(),
            losses_accepted: state.lost_writes().accepted_count(),
            ..anchors
        });
        let Some(spilled) = Spilled::of(&history).filter(|_| is_own_store) else { return position };
        while bytes < SPILL_BYTES {
            let mut records = host.witness.read_after(LogName::Updates, position).await.unwrap_or_default();
            records.retain(|record| record.anchor.position < certain_before);
            let are_consecutive =
                |one: &WitnessedRecord, next: &WitnessedRecord| one.anchor.position + 1 == next.anchor.position;
            let Some(run @ [first, ..]) = records.chunk_by(are_consecutive).next() else { break };
            let segment =
                Segment { first: first.anchor.position, records: run.iter().map(|it| it.payload.clone()).collect() };
            if spilled.put(&*host.store, &segment).await.is_err() {
                break;
            }
            bytes += segment.records.iter().map(|record| record.len()).sum::<usize>();
            position = segment.first + segment.records.len() as Position - 1;
        }
        position
    }
}
