//! Syncing nothing of logs that a rebuild has replaced, so that they acknowledge nothing which the new ones lack.
//!
//! A rebuild seals the disks that it reads. Those may be copies, and a disk may be away or be emptied. So it leaves its word
//! in the store too.

use std::convert::Infallible;

use tidewater_cluster::control::Control;
use tidewater_protocol::anchor::replacement_key;

use super::Witness;
use crate::limits::witness_store::INTERVAL;

impl Witness {
    pub(super) async fn keep_looking_for_replacement(&self, control: &Control) -> Infallible {
        loop {
            control.host().runtime.sleep(INTERVAL).await;
            self.look_for_replacement(control).await;
        }
    }

    /// While the store is silent, its last answer holds.
    pub(super) async fn look_for_replacement(&self, control: &Control) {
        let Some(key) = control.read(|state| state.cluster()).map(replacement_key) else { return };
        let Ok(is_replaced) = control.host().store.contains(&key).await else { return };
        if is_replaced == self.known.with(|known| known.is_replaced) {
            return;
        }
        self.known.update(|known| known.is_replaced = is_replaced);
        if is_replaced {
            tracing::error!(
                "`tidewater rebuild` has replaced these logs. Give every node the new `log`, or to go on with the old logs \
                 after all, delete {key} in the store"
            );
        }
    }
}
