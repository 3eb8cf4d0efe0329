//! Finding out that a new base is needed though no delta calls for one.
//!
//! Nothing is trimmed behind a checkpoint that lacks an object, and nothing that the oldest of the kept ones does not
//! hold. So writes may stop for want of room, and then no further base would come by itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join;
use tidewater_cluster::control::Control;
use tidewater_host::{Task, Watched};
use tidewater_protocol::control::{Checkpoint, ControlState, ReplicaState};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::store::checkpoint_keys::folder;

use crate::limits::checkpoint_inventory::{LISTING_DELAY, PAUSE, ROOM_PAUSE};

/// A leader's look at the store and the log's disks, now and then.
pub(crate) struct Inventory {
    spent_base: Arc<Watched<Option<u64>>>,
    _task: Task,
}

impl Inventory {
    pub(crate) fn start(control: &Control, epoch: &Epoch) -> Self {
        let (spent_base, runtime) = (Arc::new(Watched::default()), &control.host().runtime);
        let (control, finding, replica, epoch) =
            (control.clone(), Arc::clone(&spent_base), epoch.replica, epoch.number);
        let _task = Task::spawn(&**runtime, async move {
            let note = |base: Option<u64>| finding.update(|finding: &mut Option<u64>| *finding = base.max(*finding));
            let listing = async {
                loop {
                    control.host().runtime.sleep(PAUSE).await;
                    note(find_broken_base(&control, replica, epoch).await);
                }
            };
            let asking = async {
                loop {
                    control.host().runtime.sleep(ROOM_PAUSE).await;
                    note(control.read(|state| lone_base_after_undo(state, replica, epoch)));
                    let base = control.read(|state| base_that_holds_log(state, replica, epoch));
                    if base.is_some() && control.host().updates.is_filling().await {
                        note(base);
                    }
                }
            };
            join(listing, asking).map(|((), ())| ()).await;
        });
        Self { spent_base, _task }
    }

    /// A base that has been found since the last call to need a successor.
    pub(crate) fn take_spent_base(&self) -> Option<u64> {
        self.spent_base.with(Option::take)
    }
}

fn newest_of(replica: &ReplicaState, epoch: u64) -> Option<&Checkpoint> {
    replica.checkpoints.first().filter(|newest| newest.epoch.number == epoch)
}

/// The newest base, if an undo has outdated the checkpoint that should stand in for it.
fn lone_base_after_undo(state: &ControlState, replica: usize, epoch: u64) -> Option<u64> {
    let own = state.replica(replica);
    let newest = newest_of(own, epoch)?;
    own.checkpoints.iter().any(|kept| state.has_undone_rows(kept.cutoff)).then_some(newest.base)
}

/// The newest base, if only another would let more of the log be trimmed.
fn base_that_holds_log(state: &ControlState, replica: usize, epoch: u64) -> Option<u64> {
    let own = state.replica(replica);
    let newest = newest_of(own, epoch).filter(|newest| newest.epoch.settings.trim_after.is_some())?;
    let (point, last_updates) = (own.trim_point().unwrap_or(0), state.declared().record_id?.position);
    (last_updates > point && state.retention().due() >= point).then_some(newest.base)
}

/// The newest base, if the store lacks an object of its checkpoint.
async fn find_broken_base(control: &Control, replica: usize, epoch: u64) -> Option<u64> {
    let (host, state) = (control.host(), Box::new(control.read(ControlState::clone)));
    let newest = newest_of(state.replica(replica), epoch).filter(|newest| state.base_parts(newest).is_some())?;
    host.runtime.sleep(LISTING_DELAY).await;
    let listed = BTreeSet::from_iter(host.store.list(&folder(&newest.epoch)).await.ok()?);
    (!state.is_whole_in(newest, &listed)).then_some(newest.base)
}
