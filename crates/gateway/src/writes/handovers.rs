//! Making sure that no gateway takes a write from a source's old owner once a handover has been acknowledged.
//!
//! Supersteps report handovers, but they may stand still, or not reach a gateway. So a handover also counts as a change
//! of the operators' orders, in the control log. A gateway relies on its grants only for a short *lease* after it has
//! read that log to its true end, and a handover is acknowledged only when every earlier lease has run out.
//!
//! A write may still be on its way then. So a handover ends with a record that shuts the old owner out, after which its
//! writes have no effect. That comes too late for any write whose append returns within a lease on the same orders, and
//! no other is acknowledged.

use std::time::{Duration, Instant};

use tidewater_engine::Control;
use tidewater_host::Log;
use tidewater_model::Position;
use tokio::sync::Mutex;

use super::LEADER_LIMIT;
use crate::refusal::Refusal;

const LEASE: Duration = Duration::from_secs(1);
/// The machines' clocks need not agree, nor run at quite the same rate.
const LEASE_OUTLASTED: Duration = Duration::from_millis(1_100);

#[derive(Default)]
pub struct Handovers(Mutex<Lease>);

#[derive(Default)]
struct Lease {
    ends: Option<Instant>,
    revision: u64,
    /// Where the update log ended when that revision of the orders had been read.
    horizon: Position,
}

impl Handovers {
    /// A position that every handover has reached which was acknowledged before this call.
    pub async fn horizon(&self, control: &Control, log: &dyn Log) -> Result<Position, Refusal> {
        let asked = Instant::now();
        in_time(async {
            let mut lease = self.0.lock().await;
            if lease.ends.is_none_or(|ends| ends <= asked) {
                let ends = Some(Instant::now() + LEASE);
                control.catch_up().await.map_err(Refusal::unavailable)?;
                // A log's end may be out of date, but a handover's position is noted before the orders change.
                let (revision, noted) = control.read(|state| (state.orders.revision, state.acknowledged()));
                let horizon = if revision == lease.revision { lease.horizon } else { log.end().await?.max(noted) };
                *lease = Lease { ends, revision, horizon };
            }
            Ok(lease.horizon)
        })
        .await
    }
}

/// Returns once every gateway heeds the handover at this position.
pub async fn announce(control: &Control, position: Position) -> Result<(), Refusal> {
    in_time(async {
        // This also catches up, or an earlier change of the orders could be taken for this one.
        control.note_acknowledged(position).await.map_err(Refusal::unavailable)?;
        control.change_orders(|_| ()).await.map_err(Refusal::unavailable)
    })
    .await?;
    tokio::time::sleep(LEASE_OUTLASTED).await;
    Ok(())
}

async fn in_time<T>(work: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    let outcome = tokio::time::timeout(LEADER_LIMIT, work).await;
    outcome.map_err(|_| Refusal::unavailable("the logs cannot say who owns this source just now; try again"))?
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::future::select;
    use tidewater_host::MemoryCluster;

    use super::*;

    #[test]
    fn the_horizon_passes_a_handover_that_a_stale_end_does_not_show() {
        // Nothing drives its clock, so no limit runs out.
        let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let _entered = timers.enter();
        let (cluster, stale) = (MemoryCluster::default(), MemoryCluster::default().host().updates);
        let host = cluster.host();
        cluster.block_on(async {
            let control = Control::connect(&host).await.unwrap();
            let position = host.updates.append("handover".into()).await.unwrap();
            select(pin!(announce(&control, position)), host.runtime.sleep(LEASE_OUTLASTED)).await;
            assert_eq!(Handovers::default().horizon(&control, &*stale).await.ok(), Some(position));
        });
    }
}
