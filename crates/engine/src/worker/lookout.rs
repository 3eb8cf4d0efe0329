//! A lead that cannot reach the logs makes way for one that can.
//!
//! It answers its peers and the coordinators as usual, so nobody else could tell it from an idle one. It makes way by
//! falling silent until it reaches the logs again, and only if a peer does reach them: while they are down for
//! everyone, another epoch would just add a recovery to the outage.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};

use super::{Shared, Status};
use crate::Epoch;
use crate::calls::ask;
use crate::protocol::ToWorker;

const PAUSE: Duration = Duration::from_secs(2);
const LOG_LIMIT: Duration = Duration::from_secs(3);
/// Longer than the logs' clients take to get over the loss of a server.
const PATIENCE: Duration = Duration::from_secs(10);

impl Shared {
    pub(super) async fn keep_lookout(self: Arc<Self>) {
        loop {
            self.until_stranded().await;
            tracing::warn!("this lead cannot reach the logs, though its peers can, and stays away until it does");
            self.status.update(|status| status.is_away = true);
            while !self.reaches_logs().await {
                self.host.runtime.sleep(PAUSE).await;
            }
            self.status.update(|status| status.is_away = false);
        }
    }

    pub(super) async fn reaches_logs(&self) -> bool {
        let ends = join(self.host.updates.end(), self.host.control.end());
        matches!(self.host.runtime.within(LOG_LIMIT, ends).await, Some((Ok(_), Ok(_))))
    }

    async fn until_stranded(&self) {
        let (runtime, mut since) = (&self.host.runtime, None);
        let led = |status: &mut Status| {
            status.control.epoch.clone().filter(|epoch| epoch.members.get(Epoch::LEAD) == Some(&self.config.member))
        };
        while since.is_none_or(|since| runtime.now() < since + PATIENCE) {
            let cutoff = self.shelf.cutoff();
            runtime.sleep(PAUSE).await;
            // A cutoff that moves shows that both logs work, so a busy lead asks nothing.
            let is_stranded = match self.status.with(led).filter(|_| self.shelf.cutoff() == cutoff) {
                Some(epoch) => !self.reaches_logs().await && self.has_peer_with_logs(&epoch).await,
                None => false,
            };
            since = is_stranded.then(|| since.unwrap_or(runtime.now()));
        }
    }

    async fn has_peer_with_logs(&self, epoch: &Epoch) -> bool {
        let question = |peer: usize| ask(&self.host, &epoch.members[peer].address, &ToWorker::ReachesLogs, LOG_LIMIT);
        join_all(epoch.witnesses(&[Epoch::LEAD]).map(question)).await.contains(&Some(true))
    }
}
