//! Remembering the last superstep that this worker completed, and keeping that on its disk and, as leader, in the store.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join3;
use tidewater_host::{Host, Store};

use crate::entrusted::{Entrusted, entrust};
use crate::shared_store::sample;
use crate::tasks::race;
use crate::watched::Watched;
use crate::{Epoch, Milestone, milestone};

/// Between two milestones on the disk of a worker that does not lead, or after one that the store has failed to take.
const PAUSE: Duration = Duration::from_secs(1);
/// The longest that a superstep waits for the leader's disk, and that a starting worker waits for its own.
const SAVE_LIMIT: Duration = Duration::from_millis(100);
const RECALL_LIMIT: Duration = Duration::from_secs(5);
/// A superstep waits for no put that has taken longer than this.
const PUT_LIMIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Milestones {
    known: Watched<Known>,
    entrusted: Entrusted,
}

#[derive(Default)]
struct Known {
    /// What the disk had when this worker started.
    recalled: Vec<Milestone>,
    /// The last since then, and whether this worker led it.
    reached: Option<Milestone>,
    is_leader: bool,
    /// The last that the disk has taken or refused.
    saved: Option<Milestone>,
    /// The same for the store, and whether its last put has failed or is overdue.
    stored: Option<Milestone>,
    is_store_out: bool,
}

impl Milestones {
    pub(super) async fn recall(&self, host: &Host) {
        let keys = host.runtime.within(RECALL_LIMIT, host.cache.list(milestone::FOLDER)).await;
        let keys = keys.and_then(Result::ok).unwrap_or_default();
        self.known.with(|known| known.recalled = keys.iter().filter_map(|key| Milestone::from_key(key)).collect());
        self.entrusted.recall(&keys);
    }

    /// What to tell the coordinators.
    pub(super) fn remembered(&self) -> Vec<Milestone> {
        let own =
            self.known.with(|known| known.reached.map_or_else(|| known.recalled.clone(), |reached| vec![reached]));
        own.into_iter().chain(self.entrusted.remembered()).collect()
    }

    /// Keeps a milestone for another node. Returns whether the disk has it.
    pub(super) async fn keep(&self, host: &Host, milestone: Milestone) -> bool {
        self.entrusted.keep(host, milestone).await
    }

    /// The last milestone, if this worker led it.
    pub(super) fn led(&self) -> Option<Milestone> {
        self.known.with(|known| known.reached.filter(|_| known.is_leader))
    }

    /// Notes a superstep that has been declared, and is about to be shown. It waits for the disk, unless that is stuck.
    pub(super) async fn lead(&self, host: &Host, milestone: Milestone) {
        let is_disk_idle = self.known.update(|known| {
            known.is_leader = true;
            known.reached.replace(milestone) == known.saved
        });
        if is_disk_idle {
            let saving = self.known.until(|known| (known.saved == Some(milestone)).then_some(()));
            host.runtime.within(SAVE_LIMIT, saving).await;
        }
    }

    /// Returns once the store has the milestone that this worker has just led, or is out and workers have it.
    pub(super) async fn await_witnessed(&self, host: &Host, epoch: &Epoch, milestone: Milestone) {
        let is_stored = |known: &mut Known| match known.is_store_out {
            true => Some(false),
            false => (known.stored == Some(milestone)).then_some(true),
        };
        if !self.known.until(is_stored).await {
            entrust(host, &sample(&epoch.members), milestone).await;
        }
    }

    /// Notes a superstep that another worker has led.
    pub(super) fn follow(&self, milestone: Milestone) {
        self.known.update(|known| (known.reached, known.is_leader) = (Some(milestone), false));
    }

    /// `store` is the host's own, since nothing depends on other nodes finding a milestone there.
    pub(super) async fn keep_saving(&self, host: &Host, store: &Arc<dyn Store>) -> Infallible {
        join3(self.keep_on_disk(host), self.keep_in_store(host, store), self.entrusted.keep_saving(host)).await.0
    }

    async fn keep_on_disk(&self, host: &Host) -> Infallible {
        let mut on_disk = self.known.with(|known| known.recalled.clone());
        loop {
            let newest = self.known.until(|known| known.reached.filter(|_| known.reached != known.saved)).await;
            let is_saved = host.cache.put(&newest.key(), Bytes::new()).await.is_ok();
            self.known.update(|known| known.saved = Some(newest));
            if is_saved {
                for older in std::mem::replace(&mut on_disk, vec![newest]).into_iter().filter(|it| *it != newest) {
                    drop(host.cache.delete(&older.key()).await);
                }
            }
            race(self.known.until(|known| known.is_leader.then_some(())), host.runtime.sleep(PAUSE)).await;
        }
    }

    /// Whatever this leaves behind, the coordinator collects.
    async fn keep_in_store(&self, host: &Host, store: &Arc<dyn Store>) -> Infallible {
        let mut in_store: Option<Milestone> = None;
        loop {
            let newest =
                self.known.until(|known| known.reached.filter(|_| known.is_leader && known.reached != in_store)).await;
            let key = newest.key();
            let mut putting = store.put(&key, Bytes::new());
            let timely = host.runtime.within(PUT_LIMIT, &mut putting).await;
            let is_store_out = timely != Some(Ok(()));
            self.known.update(|known| (known.stored, known.is_store_out) = (Some(newest), is_store_out));
            let outcome = if let Some(outcome) = timely { outcome } else { putting.await };
            if outcome.is_err() {
                host.runtime.sleep(PAUSE).await;
            } else if let Some(older) = in_store.replace(newest) {
                let store = Arc::clone(store);
                host.runtime.spawn(Box::pin(async move { drop(store.delete(&older.key()).await) }));
            }
        }
    }
}
