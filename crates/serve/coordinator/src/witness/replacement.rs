//! Syncing nothing of logs that a rebuild has replaced, so that they acknowledge nothing which the new ones lack.
//!
//! A rebuild seals the disks that it reads. Those may be copies, and a disk may be away or be emptied. So it leaves its word
//! in the store and in the old control log too, and either is enough.

use std::convert::Infallible;

use tidewater_cluster::control::Control;
use tidewater_host::race;
use tidewater_model::ClusterId;
use tidewater_protocol::anchor::{replacement_key, revival_key};
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::error::ControlError;

use super::Witness;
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

    /// What the store says is logged, since the store may be away at the next start.
    async fn keep_looking_in_store(&self, control: &Control) -> Result<Infallible, ControlError> {
        loop {
            control.host().runtime.sleep(INTERVAL).await;
            self.look_for_replacement(control).await;
            let unlogged = control.read(|state| state.cluster().filter(|_| state.replaced_at().is_none()));
            if let Some(cluster) = unlogged.filter(|_| self.known.with(|known| known.is_replaced)) {
                control.propose(&ControlRecord::Replaced(cluster)).await?;
            }
        }
    }

    /// An unmounted share or an old copy lacks the rebuild's word too. So only an operator's own word undoes it.
    pub(super) async fn look_for_replacement(&self, control: &Control) {
        let Some(cluster) = control.read(|state| state.cluster()) else { return };
        let store = &control.host().store;
        let Ok(is_replaced) = store.contains(&replacement_key(cluster)).await else { return };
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
