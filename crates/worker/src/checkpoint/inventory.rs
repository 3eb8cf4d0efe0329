//! Finding out that the store has lost an object of the newest checkpoint.
//!
//! Nothing is trimmed behind such a checkpoint, so writes may stop for want of room. No further delta would then call for
//! the base that replaces it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_cluster::control::Control;
use tidewater_host::{Task, Watched};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::store::checkpoint_keys::folder;

use crate::limits::checkpoint_inventory::{LISTING_DELAY, PAUSE};

/// A leader's look at the store, now and then.
pub(crate) struct Inventory {
    broken_base: Arc<Watched<Option<u64>>>,
    _task: Task,
}

impl Inventory {
    pub(crate) fn start(control: &Control, epoch: &Epoch) -> Self {
        let (broken_base, runtime) = (Arc::new(Watched::default()), &control.host().runtime);
        let (control, finding, number) = (control.clone(), Arc::clone(&broken_base), epoch.number);
        let _task = Task::spawn(&**runtime, async move {
            loop {
                control.host().runtime.sleep(PAUSE).await;
                let base = find_broken_base(&control, number).await;
                finding.update(|finding| *finding = base);
            }
        });
        Self { broken_base, _task }
    }

    /// The base of a checkpoint that has been found to lack an object since the last call.
    pub(crate) fn take_broken_base(&self) -> Option<u64> {
        self.broken_base.with(Option::take)
    }
}

async fn find_broken_base(control: &Control, epoch: u64) -> Option<u64> {
    let newest = |state: &ControlState| {
        let newest = state.checkpoints().filter(|it| it.epoch.number == epoch).max_by_key(|it| it.base)?;
        Some((newest.clone(), state.base_parts(newest)?))
    };
    let (host, (checkpoint, parts)) = (control.host(), control.read(newest)?);
    host.runtime.sleep(LISTING_DELAY).await;
    let listed = BTreeSet::from_iter(host.store.list(&folder(&checkpoint.epoch)).await.ok()?);
    (!checkpoint.is_whole_in(&listed, parts)).then_some(checkpoint.base)
}
