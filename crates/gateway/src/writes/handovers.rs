//! Making sure that no gateway takes a write from a source's old owner once a handover has been acknowledged.
//!
//! Supersteps report handovers, but they may stand still, or not reach a gateway. So a handover also counts as a change
//! of the operators' orders, in the control log. A gateway relies on its grants only for a short *lease* after it has
//! read that log to its true end, and a handover is acknowledged only when every earlier lease has run out.
//!
//! A write may still be on its way then. So a handover ends with a record that shuts the old owner out, after which its
//! writes have no effect. That comes too late for any write whose append returns within a lease on the same orders, and
//! no other is acknowledged.

use std::time::Duration;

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
    /// An uptime, since a lease must run out while its machine sleeps too.
    ends: Option<Duration>,
    revision: u64,
    /// Where the update log ended when that revision of the orders had been read.
    horizon: Position,
}

impl Handovers {
    /// A position that every handover has reached which was acknowledged before this call.
    pub async fn horizon(&self, control: &Control, log: &dyn Log) -> Result<Position, Refusal> {
        let runtime = &control.host().runtime;
        let asked = runtime.uptime();
        in_time(async {
            let mut lease = self.0.lock().await;
            if lease.ends.is_none_or(|ends| ends <= asked) {
                let ends = Some(runtime.uptime() + LEASE);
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
    use std::sync::Arc;

    use futures::future::{BoxFuture, select};
    use tidewater_host::{Host, MemoryCluster, Runtime};

    use super::*;

    /// A machine that is asleep whenever time passes, so that only its uptime shows it.
    struct Suspended(Arc<dyn Runtime>);

    impl Runtime for Suspended {
        fn now(&self) -> Duration {
            Duration::ZERO
        }

        fn uptime(&self) -> Duration {
            self.0.now()
        }

        fn unix_time(&self) -> Duration {
            Duration::ZERO
        }

        fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
            self.0.sleep(duration)
        }

        fn spawn(&self, task: BoxFuture<'static, ()>) {
            self.0.spawn(task);
        }

        fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
            self.0.spawn_blocking(work);
        }

        fn wait_while_computing(&self, work: Duration) -> BoxFuture<'static, Duration> {
            self.0.wait_while_computing(work)
        }

        fn resident_bytes(&self) -> u64 {
            0
        }
    }

    #[test]
    fn a_lease_runs_out_while_its_machine_is_suspended() {
        // Nothing drives its timers, so no limit in real time can pass.
        let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (cluster, handovers, _context) = (MemoryCluster::default(), Handovers::default(), timers.enter());
        let host = Host { runtime: Arc::new(Suspended(cluster.host().runtime)), ..cluster.host() };
        cluster.block_on(async {
            let control = Control::connect(&host).await.unwrap();
            let horizon = async || handovers.horizon(&control, &*host.updates).await.ok();
            assert_eq!(horizon().await, Some(0));
            let handed_over = host.updates.append("handover".into()).await.unwrap();
            control.change_orders(|_| ()).await.unwrap();
            host.runtime.sleep(LEASE_OUTLASTED).await;
            assert_eq!(horizon().await, Some(handed_over));
        });
    }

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
