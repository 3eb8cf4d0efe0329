//! Where readers ask the lead for a pinned superstep.

use std::sync::Arc;

use futures::channel::oneshot;

use crate::Summary;
use crate::results::{PINS_MAX, PinId};
use crate::watched::Watched;

pub(super) struct PinRequest {
    pub is_afresh: bool,
    pub reply: oneshot::Sender<(PinId, Arc<Summary>)>,
}

/// It outlives epochs, but takes requests only for the one that this worker leads.
#[derive(Default)]
pub(crate) struct Desk(Watched<(Option<u64>, Vec<PinRequest>)>);

impl Desk {
    /// Refuses whatever is waiting, and from now on takes requests for `epoch`.
    pub(crate) fn open_for(&self, epoch: Option<u64>) {
        self.0.with(|desk| *desk = (epoch, Vec::new()));
    }

    /// Waits for the next superstep to complete with a pin. `pins_held` counts against the limit.
    pub(crate) async fn pin(&self, epoch: u64, is_afresh: bool, pins_held: usize) -> Option<(PinId, Arc<Summary>)> {
        let (reply, outcome) = oneshot::channel();
        self.0.update(|(open_for, requests)| {
            if *open_for == Some(epoch) && pins_held + requests.len() < PINS_MAX {
                requests.push(PinRequest { is_afresh, reply });
            }
        });
        outcome.await.ok()
    }

    pub(super) async fn wait(&self) {
        self.0.until(|(_, requests)| (!requests.is_empty()).then_some(())).await;
    }

    pub(super) fn take(&self) -> Vec<PinRequest> {
        self.0.with(|(_, requests)| requests.drain(..).filter(|request| !request.reply.is_canceled()).collect())
    }
}
