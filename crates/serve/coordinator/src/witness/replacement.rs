//! Syncing nothing of logs that a rebuild has replaced, so that they acknowledge nothing which the new ones lack.
//!
//! A rebuild seals the disks that it reads. Those may be copies, and a disk may be away or be emptied. So it leaves its word
//! in the store and in the old control log too, and either is enough. The old log may have been out of its reach, so a
//! witness that starts syncs nothing until it has looked into the cluster's own store.

use std::convert::Infallible;

use futures::FutureExt;
use futures::future::join;
use tidewater_cluster::control::Control;
use tidewater_cluster::site::is_store_in_use;
use tidewater_cluster::store::adoption_key;
use tidewater_host::race;
use tidewater_model::ClusterId;
use tidewater_protocol::anchor::{replacement_key, revival_key};
use tidewater_protocol::control::{ControlRecord, ControlState};
use tidewater_protocol::error::ControlError;

use super::Witness;
use super::catch_up::WARN_EVERY;
use crate::limits::witness_store::INTERVAL;

impl Witness {
    pub(super) async fn keep_looking_for_replacement(&self, control: &Control) -> Result<Infallible, ControlError> {
        let mut heeded = 0;
        loop {
            let logged = control.until(|state| state.cluster().zip(state.replaced_at().filter(|&at| at > heeded)));
            let looking = async { self.keep_looking_in_store(control).await.map(|never| match never {}) };
            let (cluster, position) = race(logged, looking).await?;
            heeded = position;
            self.note_replacement(cluster);
        }
    }

    /// Returns once no rebuild is known to have replaced these logs, which may be never.
    pub(super) async fn await_current_logs(&self, control: &Control) {
        let looking = async {
            // The coordinator ends on a failure of the control log.
            drop(join(self.keep_looking_for_replacement(control), self.look_for_replacement(control)).await);
            std::future::pending().await
        };
        race(looking.boxed(), self.known.until(|known| known.is_current().then_some(()))).await;
    }

    /// What the store says is logged, since the store may be away at the next start.
    async fn keep_looking_in_store(&self, control: &Control) -> Result<Infallible, ControlError> {
        let runtime = &control.host().runtime;
        let mut next_warning = runtime.now();
        loop {
            runtime.sleep(INTERVAL).await;
            self.look_for_replacement(control).await;
            let is_waiting = self.known.with(|known| !known.has_looked_for_replacement && !known.is_replaced);
            if let Some(cluster) =
                control.read(|it| it.cluster()).filter(|_| is_waiting && runtime.now() >= next_warning)
            {
                tracing::warn!(
                    "this coordinator votes only once it has seen the cluster's store, which alone may tell that these logs \
                     were rebuilt (is the share mounted, and the bucket right?). If the old store is gone for good, put an \
                     empty object named {} in the new one",
                    adoption_key(cluster)
                );
                next_warning = runtime.now() + WARN_EVERY;
            }
            let unlogged = control.read(|state| state.cluster().filter(|_| state.replaced_at().is_none()));
            if let Some(cluster) = unlogged.filter(|_| self.known.with(|known| known.is_replaced)) {
                control.propose(&ControlRecord::Replaced(cluster)).await?;
            }
        }
    }

    /// An unmounted share or an old copy lacks the rebuild's word too. So only an operator's own word undoes it.
    pub(super) async fn look_for_replacement(&self, control: &Control) {
        let note_look = || self.known.update(|known| known.has_looked_for_replacement = true);
        // A rebuild needs a witness's disk.
        if control.read(|state| state.cluster().is_none() || state.enrolled_witnesses().is_empty()) {
            note_look();
        }
        let Some(cluster) = control.read(|state| state.cluster()) else { return };
        let store = &control.host().store;
        let unchecked = self.known.with(|known| !known.has_looked_for_replacement);
        let state = unchecked.then(|| control.read(ControlState::clone));
        // A share can come or go between two looks, so it is identified both before and after.
        let is_own_store = async || match &state {
            Some(state) => is_store_in_use(&**store, state).await == Ok(true),
            None => false,
        };
        let was_own_store = is_own_store().await;
        let Ok(is_replaced) = store.contains(&replacement_key(cluster)).await else { return };
        if !is_replaced && was_own_store && is_own_store().await {
            note_look();
        }
        if is_replaced {
            self.note_replacement(cluster);
        } else if self.known.with(|known| known.is_replaced) && store.contains(&revival_key(cluster)).await == Ok(true)
        {
            tracing::warn!("going on with logs that a rebuild had replaced, as {} asks", revival_key(cluster));
            self.known.update(|known| known.is_replaced = false);
        }
    }

    fn note_replacement(&self, cluster: ClusterId) {
        if !self.known.with(|known| std::mem::replace(&mut known.is_replaced, true)) {
            tracing::error!(
                "`tidewater rebuild` has replaced these logs. Give every node the new `log`. Or, to go on with the old logs \
                 after all, delete {} in the store, and put an empty object named {} there",
                replacement_key(cluster),
                revival_key(cluster)
            );
        }
    }
}
