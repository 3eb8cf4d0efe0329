//! Deleting the milestones and receipts that their writers have left behind.
//!
//! A node that may put objects but not delete them leaves one for every write or superstep. So they are deleted many at
//! a time, and in the background, where they hold up no trimming. A receipt may be all that is left of a write, so the
//! latest are compared with the update log first.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_host::{Store, StoreError};

use super::lost_writes::check_passed_receipts;
use crate::receipt::Receipt;
use crate::tasks::Task;
use crate::{Control, ControlState, Milestone};

/// Each node puts one at a time, so this keeps up with about as many nodes.
const DELETES_AT_ONCE: usize = 64;

#[derive(Default)]
pub(super) struct Sweeper {
    /// The last sweep, and whether it has ended.
    sweep: Option<(Task, Arc<AtomicBool>)>,
}

impl Sweeper {
    /// Begins a sweep, unless one is under way. The store's `milestones` must just have been compared with the control log.
    pub(super) fn begin(&mut self, control: &Control, state: &ControlState, mut milestones: Vec<Milestone>) {
        if self.sweep.as_ref().is_some_and(|(_, has_ended)| !has_ended.load(Ordering::Relaxed)) {
            return;
        }
        let (cluster, saved) = (state.cluster, state.checkpoints().map(|kept| kept.cutoff).max().unwrap_or(0));
        milestones.retain(|milestone| cluster == Some(milestone.cluster));
        milestones.sort_by_key(|milestone| (milestone.superstep, milestone.acknowledged));
        milestones.pop();
        let (host, has_ended) = (control.host(), Arc::new(AtomicBool::new(false)));
        let (control, store, ending) = (control.clone(), Arc::clone(&host.store), Arc::clone(&has_ended));
        let sweeping = async move {
            // A receipt is needless once a checkpoint has its write.
            let mut receipts = Receipt::list(&*store).await.unwrap_or_default();
            receipts.retain(|receipt| cluster == Some(receipt.cluster) && receipt.write.position <= saved);
            // A failure is left to the next sweep.
            drop(delete(&*store, milestones.iter().map(Milestone::key).collect()).await);
            if matches!(check_passed_receipts(&control, &receipts).await, Ok(true)) {
                drop(delete(&*store, receipts.iter().map(Receipt::key).collect()).await);
            }
            ending.store(true, Ordering::Relaxed);
        };
        self.sweep = Some((Task::spawn(&*host.runtime, sweeping), has_ended));
    }
}

/// Stops at the first failure, since a store that refuses one is likely to refuse all.
async fn delete(store: &dyn Store, keys: Vec<String>) -> Result<(), StoreError> {
    stream::iter(keys).map(|key| async move { store.delete(&key).await }).buffered(DELETES_AT_ONCE).try_collect().await
}
