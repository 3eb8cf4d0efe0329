//! Finding out that a new base is needed though no delta calls for one.
//!
//! Nothing is trimmed behind a checkpoint that lacks an object, and witnesses make room only behind the second of two
//! independent ones. So writes may stop for want of room, and then no further base would come by itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join;
use tidewater_cluster::control::Control;
use tidewater_cluster::quorum::is_any_witness_filling;
use tidewater_host::{Task, Watched};
use tidewater_protocol::anchor::ANCHORED_RECORDS_MIN;
use tidewater_protocol::control::{Checkpoint, ControlState, ReplicaState};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::store::checkpoint_keys::{FOLDER, folder};

use crate::limits::checkpoint_inventory::{LISTING_DELAY, PAUSE, ROOM_PAUSE};

/// A leader's look at the store and the witnesses, now and then.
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
                let mut spent = None;
                loop {
                    // One whole checkpoint is not enough for the witnesses, and writes may be waiting for the second.
                    let following_up = async {
                        await_successor(&control, replica, epoch, spent?).await?;
                        find_spent_base(&control, replica, epoch).await.filter(|it| it.is_whole).map(|it| it.base)
                    };
                    join(control.host().runtime.sleep(PAUSE), following_up.map(note)).await;
                    spent = find_spent_base(&control, replica, epoch).await.map(|it| it.base);
                    note(spent);
                }
            };
            let asking = async {
                loop {
                    control.host().runtime.sleep(ROOM_PAUSE).await;
                    let base = control.read(|state| base_without_fallback(state.replica(replica), epoch, |_| true));
                    if base.is_some() && is_any_witness_filling(&control).await {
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

/// The newest base, if another would let the witnesses delete records.
fn base_without_fallback(replica: &ReplicaState, epoch: u64, is_whole: impl Fn(&Checkpoint) -> bool) -> Option<u64> {
    let fallback = replica.fallback_cutoff(is_whole).unwrap_or(0);
    newest_of(replica, epoch).filter(|newest| newest.cutoff > fallback + ANCHORED_RECORDS_MIN).map(|newest| newest.base)
}

async fn await_successor(control: &Control, replica: usize, epoch: u64, base: u64) -> Option<u64> {
    let parts =
        |state: &ControlState| state.base_parts(newest_of(state.replica(replica), epoch).filter(|it| it.base > base)?);
    control.host().runtime.within(PAUSE, control.until(parts)).await?.ok()
}

/// The newest base, which needs a successor.
struct SpentBase {
    base: u64,
    /// Whether its checkpoint is whole, and lacks only a fallback.
    is_whole: bool,
}

async fn find_spent_base(control: &Control, replica: usize, epoch: u64) -> Option<SpentBase> {
    let (host, state) = (control.host(), Box::new(control.read(ControlState::clone)));
    let newest = newest_of(state.replica(replica), epoch).filter(|newest| state.base_parts(newest).is_some())?;
    host.runtime.sleep(LISTING_DELAY).await;
    let is_filling = is_any_witness_filling(control).await;
    let folder = if is_filling { FOLDER.into() } else { folder(&newest.epoch) };
    let listed = BTreeSet::from_iter(host.store.list(&folder).await.ok()?);
    let is_whole = |kept: &Checkpoint| state.is_whole_in(kept, &listed);
    let keeps_records = is_filling && base_without_fallback(state.replica(replica), epoch, is_whole).is_some();
    (keeps_records || !is_whole(newest)).then(|| SpentBase { base: newest.base, is_whole: is_whole(newest) })
}
