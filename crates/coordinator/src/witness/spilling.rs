//! The last way to make room: moving records that a rebuild still needs to the store.
//!
//! The margin keeps a witness from filling its own disk. An earlier release had none, and other files know nothing of it.

use tidewater_cluster::control::Control;
use tidewater_cluster::log::{Segment, Spilled};
use tidewater_host::{LogName, WitnessedRecord};
use tidewater_model::Position;
use tidewater_protocol::anchor::Anchors;

use crate::garbage_collector::list_checkpoints;
use crate::limits::witness_disk::SPILL_BYTES;

/// Copies some of the disk's updates after `position` to the store, and returns how far it has come.
pub(super) async fn spill(control: &Control, anchors: &Anchors, mut position: Position) -> Position {
    let (host, mut bytes) = (control.host(), 0);
    let listed = list_checkpoints(host).await.unwrap_or_default();
    let is_own_store = control.read(|state| state.checkpoints().any(|kept| state.may_be_whole_in(kept, &listed)));
    let Some(spilled) = Spilled::of(anchors).filter(|_| is_own_store) else { return position };
    while bytes < SPILL_BYTES {
        let mut records = host.witness.read_after(LogName::Updates, position).await.unwrap_or_default();
        records.retain(|record| record.anchor.position < anchors.ranges.updates.after);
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
