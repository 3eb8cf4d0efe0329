//! Making sure that no gateway takes a write from a source's old owner once a handover has been acknowledged.
//!
//! Supersteps report handovers, but they may stand still, or not reach a gateway. So a handover also counts as a change
//! of the operators' orders, in the control log. A gateway relies on its grants only for a short *lease* after it has
//! read that log to its true end, and a handover is acknowledged only when every earlier lease has run out.
//!
//! A write may still be on its way then, and a machine that was paused may not know that its lease has run out. So a
//! handover ends with a record that shuts the old owner out, after which its writes have no effect. No clock decides
//! whether a write came before that. Each lease is logged with a position of the update log, its *reach*, and a handover
//! fills that log up to the reach of every earlier lease before it shuts anyone out.

use std::time::Duration;

use futures::future::try_join_all;
use tidewater_engine::Control;
use tidewater_host::Log;
use tidewater_model::{Position, Record};
use tokio::sync::Mutex;

use super::LEADER_LIMIT;
use crate::refusal::Refusal;

const LEASE: Duration = Duration::from_secs(1);
/// The machines' clocks need not agree, nor run at quite the same rate.
const LEASE_OUTLASTED: Duration = Duration::from_millis(1_100);
/// A lease reaches as far as the update log is likely to grow while it lasts, but within these numbers of records.
/// One that is too short costs a write a round trip, and one that is too long costs a handover empty records.
const SPAN_MIN: u64 = 32;
const SPAN_MAX: u64 = 4_096;

#[derive(Default)]
pub struct Handovers(Mutex<Lease>);

#[derive(Default)]
struct Lease {
    /// An uptime, since a lease must run out while its machine sleeps too.
    ends: Option<Duration>,
    revision: u64,
    /// Where the update log ended when that revision of the orders had been read.
    horizon: Position,
    /// The highest position of the update log that this gateway knows of, and what that was at the last renewal.
    tip: Position,
    tip_at_renewal: Position,
}

impl Handovers {
    /// A position that every handover has reached which was acknowledged before this call, unless the machine's clocks
    /// have stood still.
    pub async fn horizon(&self, control: &Control, log: &dyn Log) -> Result<Position, Refusal> {
        let asked = control.host().runtime.uptime();
        in_time(async {
            let mut lease = self.0.lock().await;
            if lease.ends.is_none_or(|ends| ends <= asked) {
                lease.renew(control, log).await?;
            }
            Ok(lease.horizon)
        })
        .await
    }

    /// A position that every handover has reached which shut anyone out before the record at `logged`.
    pub async fn horizon_at(&self, logged: Position, control: &Control, log: &dyn Log) -> Result<Position, Refusal> {
        in_time(async {
            let mut lease = self.0.lock().await;
            lease.tip = lease.tip.max(logged);
            // However old this view is, a handover that it does not show will heed every lease that it does.
            if control.read(|state| state.orders.revision != lease.revision || state.leased < logged) {
                lease.renew(control, log).await?;
            }
            Ok(lease.horizon)
        })
        .await
    }
}

impl Lease {
    async fn renew(&mut self, control: &Control, log: &dyn Log) -> Result<(), Refusal> {
        let (now, tip) = (control.host().runtime.uptime(), control.read(|state| state.declared.cutoff).max(self.tip));
        control.lease(tip + self.span(now, tip)).await.map_err(Refusal::unavailable)?;
        // A log's end may be out of date, but a handover's position is noted before the orders change.
        let (revision, noted) = control.read(|state| (state.orders.revision, state.acknowledged()));
        let horizon = if revision == self.revision { self.horizon } else { log.end().await?.max(noted) };
        *self = Self { ends: Some(now + LEASE), revision, horizon, tip, tip_at_renewal: tip };
        Ok(())
    }

    /// How many records the next lease is to allow for. It at most doubles those of the last.
    fn span(&self, now: Duration, tip: Position) -> u64 {
        let Some(ends) = self.ends else { return SPAN_MIN };
        let leases = (now + LEASE).saturating_sub(ends).max(LEASE / 2).div_duration_f64(LEASE);
        (((tip - self.tip_at_renewal) as f64 / leases) as u64).clamp(SPAN_MIN, SPAN_MAX)
    }
}

/// Returns once every gateway heeds the handover at this position, so that the old owner may be shut out.
pub async fn announce(control: &Control, log: &dyn Log, position: Position) -> Result<(), Refusal> {
    in_time(async {
        // This also catches up, or an earlier change of the orders could be taken for this one.
        control.note_acknowledged(position).await.map_err(Refusal::unavailable)?;
        control.change_orders(|_| ()).await.map_err(Refusal::unavailable)
    })
    .await?;
    let leased = control.read(|state| state.leased);
    control.host().runtime.sleep(LEASE_OUTLASTED).await;
    // Other writes have filled what they could meanwhile. An end that is out of date only adds records.
    let end = log.end().await?.max(position);
    try_join_all((end..leased).map(|_| log.append(Record::Advance(0).encode()))).await?;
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

    use async_trait::async_trait;
    use bytes::Bytes;
    use futures::future::{BoxFuture, select};
    use tidewater_host::{Entry, Host, LogError, LogReader, MemoryCluster, Runtime};
    use tokio::sync::watch;

    use super::*;

    /// A machine that is asleep whenever time passes, so that at most its uptime shows it.
    struct Asleep {
        runtime: Arc<dyn Runtime>,
        /// Whether its kernel is told.
        is_told: bool,
    }

    impl Runtime for Asleep {
        fn now(&self) -> Duration {
            Duration::ZERO
        }

        fn uptime(&self) -> Duration {
            if self.is_told { self.runtime.now() } else { Duration::ZERO }
        }

        fn unix_time(&self) -> Duration {
            Duration::ZERO
        }

        fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
            self.runtime.sleep(duration)
        }

        fn spawn(&self, task: BoxFuture<'static, ()>) {
            self.runtime.spawn(task);
        }

        fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
            self.runtime.spawn_blocking(work);
        }

        fn wait_while_computing(&self, work: Duration) -> BoxFuture<'static, Duration> {
            self.runtime.wait_while_computing(work)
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
        let host =
            Host { runtime: Arc::new(Asleep { runtime: cluster.host().runtime, is_told: true }), ..cluster.host() };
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

    /// A control log that shows its readers nothing until they have appended, as if their machine had been paused.
    struct Lagging {
        log: Arc<dyn Log>,
        appended: watch::Sender<Position>,
    }

    struct LaggingReader(Box<dyn LogReader>, watch::Receiver<Position>, Position);

    #[async_trait]
    impl Log for Lagging {
        async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
            self.log.append(payload).await.inspect(|&position| _ = self.appended.send_replace(position))
        }

        async fn end(&self) -> Result<Position, LogError> {
            self.log.end().await
        }

        async fn check_appends(&self) -> Result<(), LogError> {
            self.log.check_appends().await
        }

        fn read_after(&self, position: Position) -> Box<dyn LogReader> {
            Box::new(LaggingReader(self.log.read_after(position), self.appended.subscribe(), position))
        }

        async fn trim_before(&self, position: Position) -> Result<(), LogError> {
            self.log.trim_before(position).await
        }
    }

    #[async_trait]
    impl LogReader for LaggingReader {
        async fn next(&mut self) -> Result<Entry, LogError> {
            let Self(reader, appended, read) = self;
            drop(appended.wait_for(|appended| appended > read).await);
            reader.next().await.inspect(|entry| *read = entry.position)
        }
    }

    #[test]
    fn a_write_after_a_handover_is_found_out_though_its_machines_clocks_have_stood_still() {
        let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (cluster, handovers, _context) = (MemoryCluster::default(), Handovers::default(), timers.enter());
        let (host, log) = (cluster.host(), &*cluster.host().updates);
        let lagging = Lagging { log: Arc::clone(&host.control), appended: watch::Sender::new(0) };
        let runtime = Arc::new(Asleep { runtime: cluster.host().runtime, is_told: false });
        cluster.block_on(async {
            let paused = Control::connect(&Host { runtime, control: Arc::new(lagging), ..host.clone() }).await.unwrap();
            assert_eq!(handovers.horizon(&paused, log).await.ok(), Some(0));
            let write =
                async || handovers.horizon_at(log.append("write".into()).await.unwrap(), &paused, log).await.ok();
            let before = host.control.end().await.unwrap();
            for _ in 0..1_000 {
                assert_eq!(write().await, Some(0));
            }
            let renewals = host.control.end().await.unwrap() - before;
            assert!(renewals <= 5, "{renewals} writes have waited for the control log");

            let handed_over = log.append("handover".into()).await.unwrap();
            assert!(announce(&Control::connect(&host).await.unwrap(), log, handed_over).await.is_ok());
            log.append("shut out".into()).await.unwrap();
            assert_eq!(handovers.horizon(&paused, log).await.ok(), Some(0), "its lease seems to last");
            assert!(write().await >= Some(handed_over));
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
            select(pin!(announce(&control, &*host.updates, position)), host.runtime.sleep(LEASE_OUTLASTED)).await;
            assert_eq!(Handovers::default().horizon(&control, &*stale).await.ok(), Some(position));
        });
    }
}
