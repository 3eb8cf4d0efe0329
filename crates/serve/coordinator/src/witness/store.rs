//! Anchors in the store: a vote in a silent coordinator's place, and what is left when every coordinator's disk is lost.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_cluster::control::Control;
use tidewater_cluster::store::SharedStore;
use tidewater_host::{LogName, RETRY_PAUSE, StoreError};
use tidewater_protocol::anchor::Anchors;
use tidewater_protocol::error::ControlError;

use super::disk::ends;
use super::{Known, Witness};
use crate::limits::witness_store::{COMPARISON_LIMIT, INTERVAL};

/// Whether `newer` makes `older` needless, given that the logs contain both. Of two that reach as far, just one does.
fn supersedes(newer: &Anchors, older: &Anchors) -> bool {
    let order = |anchors: &Anchors| (anchors.losses_accepted, anchors.ranges.control, anchors.ranges.updates);
    let covers = LogName::BOTH.iter().all(|&log| ends(newer)[log] >= ends(older)[log]);
    order(newer) > order(older) && (covers || newer.losses_accepted > older.losses_accepted)
}

impl Witness {
    /// Returns once the logs are known to contain the store's anchors, and gives those.
    pub(crate) async fn compare_with_store(&self, control: &Control) -> Result<Vec<Anchors>, StoreError> {
        let stored = Anchors::list(&*control.host().store).await?;
        self.require_stored(control, &stored);
        let is_compared = |known: &Known| LogName::BOTH.iter().all(|&log| known.logs[log].required.is_empty());
        let comparing = self.known.until(|known| (known.is_sound() && is_compared(known)).then_some(()));
        match control.host().runtime.within(COMPARISON_LIMIT, comparing).await {
            Some(()) => Ok(stored),
            None => Err(StoreError::Unavailable("this coordinator has not read the logs as far as its anchors".into())),
        }
    }

    pub(super) fn require_stored(&self, control: &Control, stored: &[Anchors]) {
        for anchors in stored.iter().filter(|anchors| control.read(|state| anchors.binds(state))) {
            self.known.update(|known| known.require(anchors.ranges, "the store"));
        }
    }

    /// Stores its anchors at once if a vote waits for that, and otherwise now and then while it is the active coordinator.
    pub(super) async fn keep_storing(
        &self,
        control: &Control,
        store: &SharedStore,
    ) -> Result<Infallible, ControlError> {
        let runtime = &control.host().runtime;
        let mut compared_at = None;
        loop {
            let is_wanted = |known: &mut Known| {
                let synced = ends(&known.on_disk?);
                let is_due = |&log: &LogName| known.in_store[log] < known.wanted_in_store[log].min(synced[log]);
                (known.is_sound() && LogName::BOTH.iter().any(is_due)).then_some(())
            };
            let is_wanted = runtime.within(INTERVAL, self.known.until(is_wanted)).await.is_some();
            let is_active = control.read(|state| state.coordinator() == Some(&self.address));
            let news = self.known.with(|it| it.on_disk.filter(|own| it.is_sound() && ends(own) != it.in_store));
            let Some(anchors) = news.filter(|own| is_wanted || (is_active && own.is_significant())) else { continue };
            // Anchors of a log that the cluster has left would stop the cluster, so it looks before it puts any.
            let is_compared = compared_at.is_some_and(|then| runtime.now() < then + INTERVAL * 2);
            if !store.is_foreign()
                && (is_compared || self.compare_with_store(control).await.is_ok())
                && self.put(control, anchors).await.is_ok()
            {
                compared_at = Some(runtime.now());
            } else {
                runtime.sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// It looks after it has put, so that of two witnesses on different logs at least one sees the other's anchors.
    async fn put(&self, control: &Control, anchors: Anchors) -> Result<(), StoreError> {
        let host = control.host();
        host.store.put(&anchors.key(), Bytes::new()).await?;
        let mut stored = self.compare_with_store(control).await?;
        self.known.update(|known| known.in_store = ends(&anchors));
        control.read(|state| {
            stored.retain(|it| (it.is_of_cluster(state) || !it.is_significant()) && supersedes(&anchors, it));
        });
        let store = Arc::clone(&host.store);
        host.runtime.spawn(Box::pin(async move {
            for older in stored {
                // A failure is left to the next put.
                drop(store.delete(&older.key()).await);
            }
        }));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_host::PerLog;
    use tidewater_protocol::anchor::LogRange;
    use tidewater_protocol::record_id::RecordId;

    use super::*;

    fn anchors(losses_accepted: usize, updates: u64, control: u64) -> Anchors {
        let range = |position| LogRange::of(RecordId::new(position, b"record"));
        Anchors { cluster: None, losses_accepted, ranges: PerLog { updates: range(updates), control: range(control) } }
    }

    #[test]
    fn anchors_are_deleted_only_for_others_that_reach_as_far_in_both_logs_or_have_given_them_up() {
        let older = anchors(0, 5, 5);
        let newer = [anchors(0, 6, 5), anchors(0, 5, 6), anchors(1, 1, 1), older, anchors(0, 4, 9), anchors(0, 9, 4)];
        assert_eq!(newer.map(|newer| supersedes(&newer, &older)), [true, true, true, false, false, false]);
    }
}
