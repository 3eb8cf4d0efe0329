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

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_cluster::control::Control;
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
pub struct Handovers {
    lease: Mutex<Lease>,
    /// The last position of this gateway's writes. Those that wait for the lease count too, so one renewal serves them all.
    tip: AtomicU64,
}

#[derive(Default)]
struct Lease {
    /// An uptime, since a lease must run out while its machine sleeps too.
    ends: Option<Duration>,
    revision: u64,
    /// Where the update log ended when that revision of the orders had been read.
    horizon: Position,
    /// The highest position of the update log that this gateway knew of at the renewal.
    tip: Position,
}

impl Handovers {
    /// A position that every handover has reached which was acknowledged before this call, unless the machine's clocks
    /// have stood still.
    pub async fn horizon(&self, control: &Control, log: &dyn Log) -> Result<Position, Refusal> {
        let asked = control.host().runtime.uptime();
        in_time(async {
            let mut lease = self.lease.lock().await;
            if lease.ends.is_none_or(|ends| ends <= asked) {
                lease.renew(self.tip.load(Ordering::Relaxed), control, log).await?;
            }
            Ok(lease.horizon)
        })
        .await
    }

    /// A position that every handover has reached which shut anyone out before the record at `logged`.
    pub async fn horizon_at(&self, logged: Position, control: &Control, log: &dyn Log) -> Result<Position, Refusal> {
        self.tip.fetch_max(logged, Ordering::Relaxed);
        in_time(async {
            let mut lease = self.lease.lock().await;
            // However old this view is, a handover that it does not show will heed every lease that it does, as far as
            // a sound one can reach.
            let (revision, leased) = control.read(|state| (state.orders().revision, state.leased()));
            if revision != lease.revision || logged > leased.min(lease.tip + SPAN_MAX) {
                lease.renew(self.tip.load(Ordering::Relaxed), control, log).await?;
            }
            Ok(lease.horizon)
        })
        .await
    }
}

impl Lease {
    async fn renew(&mut self, written: Position, control: &Control, log: &dyn Log) -> Result<(), Refusal> {
        let (now, tip) = (control.host().runtime.uptime(), control.read(|state| state.declared().cutoff).max(written));
        control.lease(tip + self.span(now, tip)).await.map_err(Refusal::unavailable)?;
        // A log's end may be out of date, but a handover's position is noted before the orders change.
        let (revision, noted) = control.read(|state| (state.orders().revision, state.acknowledged()));
        let horizon = if revision == self.revision { self.horizon } else { log.end_hint().await?.max(noted) };
        *self = Self { ends: Some(now + LEASE), revision, horizon, tip };
        Ok(())
    }

    /// How many records the next lease is to allow for. That is at most twice what has come since the last.
    fn span(&self, now: Duration, tip: Position) -> u64 {
        let Some(ends) = self.ends else { return SPAN_MIN };
        let leases = (now + LEASE).saturating_sub(ends).max(LEASE / 2).div_duration_f64(LEASE);
        ((tip.saturating_sub(self.tip) as f64 / leases) as u64).clamp(SPAN_MIN, SPAN_MAX)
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
    let leased = control.read(|state| state.leased());
    control.host().runtime.sleep(LEASE_OUTLASTED).await;
    // Other writes have filled what they could meanwhile. An end that is out of date only adds records.
    let end = log.end_hint().await?.max(position);
    // No lease reaches further beyond the log's true end, unless it was taken on a log that this one has replaced.
    let missing = leased.saturating_sub(end).min(SPAN_MAX);
    try_join_all((0..missing).map(|_| log.append(Record::Advance(0).encode()))).await?;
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
    use futures::future::{BoxFuture, join_all, select};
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
        runtime: Arc<dyn Runtime>,
        append_time: Duration,
    }

    fn lagging(host: &Host, append_time: Duration) -> Arc<Lagging> {
        let (log, runtime) = (Arc::clone(&host.control), Arc::clone(&host.runtime));
        Arc::new(Lagging { log, appended: watch::Sender::new(0), runtime, append_time })
    }

    struct LaggingReader(Box<dyn LogReader>, watch::Receiver<Position>, Position);

    #[async_trait]
    impl Log for Lagging {
        async fn append(&self, payload: Bytes) -> Result<Position, LogError> {
            self.runtime.sleep(self.append_time).await;
            self.log.append(payload).await.inspect(|&position| _ = self.appended.send_replace(position))
        }

        async fn end_hint(&self) -> Result<Position, LogError> {
            self.log.end_hint().await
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
        let control = lagging(&host, Duration::ZERO);
        let runtime = Arc::new(Asleep { runtime: cluster.host().runtime, is_told: false });
        cluster.block_on(async {
            let paused = Control::connect(&Host { runtime, control, ..host.clone() }).await.unwrap();
            assert_eq!(handovers.horizon(&paused, log).await.ok(), Some(0));
            let write =
                async || handovers.horizon_at(log.append("write".into()).await.unwrap(), &paused, log).await.ok();
            let before = host.control.end_hint().await.unwrap();
            for _ in 0..1_000 {
                assert_eq!(write().await, Some(0));
            }
            let renewals = host.control.end_hint().await.unwrap() - before;
            assert!(renewals <= 5, "{renewals} writes have waited for the control log");

            let handed_over = log.append("handover".into()).await.unwrap();
            assert!(announce(&Control::connect(&host).await.unwrap(), log, handed_over).await.is_ok());
            log.append("shut out".into()).await.unwrap();
            assert_eq!(handovers.horizon(&paused, log).await.ok(), Some(0), "its lease seems to last");
            assert!(write().await >= Some(handed_over));
        });
    }

    #[test]
    fn a_burst_of_writes_shares_its_renewals_however_slow_the_control_log_is() {
        let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (cluster, handovers, _context) = (MemoryCluster::default(), Handovers::default(), timers.enter());
        let (host, log) = (cluster.host(), &*cluster.host().updates);
        cluster.block_on(async {
            let control = Control::connect(&Host { control: lagging(&host, LEASE), ..host.clone() }).await.unwrap();
            assert_eq!(handovers.horizon(&control, log).await.ok(), Some(0));
            let began = host.runtime.now();
            let write =
                async |_| handovers.horizon_at(log.append("write".into()).await.unwrap(), &control, log).await.ok();
            assert_eq!(join_all((0..500).map(write)).await, [Some(0); 500]);
            let waited = host.runtime.now() - began;
            assert!(waited < 3 * LEASE, "{waited:?}");
        });
    }

    /// A gateway that was left running while the logs were made anew can log one.
    #[test]
    fn a_lease_on_another_update_log_neither_floods_this_one_nor_lets_a_late_write_through() {
        let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (cluster, handovers, _context) = (MemoryCluster::default(), Handovers::default(), timers.enter());
        let (host, log) = (cluster.host(), &*cluster.host().updates);
        cluster.block_on(async {
            let control = Control::connect(&host).await.unwrap();
            control.lease(100_000).await.unwrap();
            let paused = Host { control: lagging(&host, Duration::ZERO), ..host.clone() };
            let paused = Control::connect(&paused).await.unwrap();
            assert_eq!(handovers.horizon(&paused, log).await.ok(), Some(0));

            let handed_over = log.append("handover".into()).await.unwrap();
            assert!(announce(&control, log, handed_over).await.is_ok());
            let shut_out = log.append("shut out".into()).await.unwrap();
            assert_eq!(shut_out, handed_over + SPAN_MAX + 1);
            let late = log.append("write".into()).await.unwrap();
            assert!(handovers.horizon_at(late, &paused, log).await.ok() >= Some(handed_over));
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
