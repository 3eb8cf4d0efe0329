//! Readers who read on a schedule whatever happens, and watchers who wait for each next superstep.

mod balancer;
mod connection;
#[cfg(test)]
mod tests;

use std::rc::Rc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use tidewater_client::{Client, Stamp, Wanted};
use tidewater_model::VertexId;
use tidewater_model::hash::mix_all;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::{LocalSet, spawn_blocking, spawn_local};
use tokio::time::{sleep, timeout_at};

use self::balancer::Balancer;
use self::connection::Endpoint;
use crate::state::SessionState;
use crate::{Error, Plan, joined};

/// A read that has no answer this long after it was due is a miss.
const READ_LIMIT: Duration = Duration::from_secs(5);
/// The reads a second that one thread makes. A read takes it 30 µs or more, and a thread that is busy for most of its time
/// is slow to clear a backlog, which would count against the cluster.
const READS_PER_THREAD: f64 = 5_000.0;
/// More threads would take more turns on the processors than they save in waiting.
const THREADS_MAX: usize = 16;
/// Each read under way takes a connection. One thread has at most this many to each gateway, so that all threads
/// together keep within one token's budget.
const CONNECTIONS_PER_THREAD: usize = 96;
/// Reads fall due together at multiples of this.
const TICK_S: f64 = 0.0005;
/// Added to a subscriber's number, this gives one in another country, which the workload never uses.
const UNKNOWN_OFFSET: VertexId = 470_000_000_000;
const WATCH_WAIT_MS: u64 = 500;
const WATCH_PAUSE: Duration = Duration::from_millis(5);

/// Which kinds of single reads are made, as shares from 0 to 1 that are independent of each other.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct ReadMix {
    /// The share of reads that bring no min_superstep, as from switches that keep no state
    #[arg(long = "floorless-reads", value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub floorless: f64,
    /// The share of reads that ask about numbers which are not in the graph
    #[arg(long = "unknown-reads", value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub unknown: f64,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("a share is from 0 to 1")
}

/// Any program's results.
#[derive(Deserialize)]
struct Anything {}

struct ScheduledRead {
    due: Duration,
    id: VertexId,
    has_floor: bool,
}

/// What the reading threads share.
struct Readers {
    state: Arc<SessionState>,
    /// The latest superstep that any read has been answered from. No read that is sent afterwards may get an older one.
    seen: Mutex<Stamp>,
    went_back: OnceLock<String>,
}

/// Makes all of a plan's reads, and waits for the last. It fails if any answer was older than an earlier one.
pub(crate) async fn read(state: Arc<SessionState>, plan: &Plan, start: Duration) -> Result<(), Error> {
    let client = state.client();
    let endpoints: Result<Vec<_>, _> = client.urls().map(|url| Endpoint::new(url, client.credentials())).collect();
    let endpoints = endpoints.map_err(Error::NoReaders)?;
    let seen = Mutex::new(Stamp { superstep: 0, cutoff: 0 });
    let readers = Arc::new(Readers { state: state.clone(), seen, went_back: OnceLock::new() });
    let thread_count = THREADS_MAX.min((plan.reads / READS_PER_THREAD).ceil() as usize);
    let start_thread = |_| {
        let (sender, reads) = unbounded_channel();
        let readers = readers.clone();
        let endpoints = endpoints.clone();
        let run = move || readers.run_thread(Balancer::new(endpoints, CONNECTIONS_PER_THREAD), reads);
        (sender, joined(spawn_blocking(run)))
    };
    let (senders, threads): (Vec<_>, Vec<_>) = (0..thread_count).map(start_thread).unzip();
    let schedule = schedule(plan, start);
    let (_alive, abandoned) = mpsc::channel::<()>();

    // A thread of its own keeps time: the runtime's timers are a millisecond coarse, which would count as latency.
    let pacer = spawn_blocking(move || {
        let mut reached = Duration::ZERO;
        for (read, sender) in schedule.zip(senders.iter().cycle()) {
            let is_abandoned = std::mem::replace(&mut reached, read.due) < read.due
                && abandoned.recv_timeout(read.due.saturating_sub(state.now())) != Err(RecvTimeoutError::Timeout);
            if is_abandoned || sender.send(read).is_err() {
                return;
            }
        }
    });
    joined(pacer).await;
    join_all(threads).await.into_iter().collect::<Result<(), _>>().map_err(Error::NoReaders)?;
    readers.went_back.get().map_or(Ok(()), |how| Err(Error::Wrong(how.clone())))
}

fn schedule(plan: &Plan, start: Duration) -> impl Iterator<Item = ScheduledRead> + use<> {
    let Plan { reads: rate, read_mix, .. } = *plan;
    let count = (rate * plan.duration.as_secs_f64()) as u64;
    (0..count).zip(plan.world.reads(plan.sender.share.index())).map(move |(index, id)| {
        let is_among = |kind: u64, share: f64| ((mix_all([kind, index]) >> 32) as f64) < share * 2_f64.powi(32);
        ScheduledRead {
            due: start + Duration::from_secs_f64((index as f64 / rate / TICK_S).floor() * TICK_S),
            id: if is_among(0, read_mix.unknown) { id + UNKNOWN_OFFSET } else { id },
            has_floor: !is_among(1, read_mix.floorless),
        }
    })
}

impl Readers {
    /// Makes the reads that come, on this thread alone, so that no read has to wake another thread.
    fn run_thread(
        self: Arc<Self>,
        balancer: Balancer,
        mut reads: UnboundedReceiver<ScheduledRead>,
    ) -> std::io::Result<()> {
        let shared = Rc::new((self, balancer));
        let tasks = LocalSet::new();
        tasks.spawn_local(async move {
            while let Some(read) = reads.recv().await {
                let shared = shared.clone();
                spawn_local(async move { shared.0.make(read, &shared.1).await });
            }
        });
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(tasks);
        Ok(())
    }

    async fn make(&self, ScheduledRead { due, id, has_floor }: ScheduledRead, balancer: &Balancer) {
        let floor = *self.seen.lock();
        let reading = balancer.read(id, has_floor.then_some(floor));
        let answer = timeout_at(self.state.instant(due + READ_LIMIT), reading).await.ok().flatten();
        let answered = answer.map(|_| self.state.now());
        self.state.recorder().read(due, answered);
        let Some(stamp) = answer else { return };
        if stamp.superstep < floor.superstep || stamp.cutoff < floor.cutoff {
            self.went_back.get_or_init(|| format!("a read was answered from {stamp:?}, after one from {floor:?}"));
        } else if stamp != floor {
            let mut seen = self.seen.lock();
            *seen = std::cmp::max_by_key(*seen, stamp, |stamp| stamp.superstep);
        }
    }
}

/// Notes when a read of some subscriber first shows each cutoff. It never returns.
pub(crate) async fn watch(
    state: Arc<SessionState>,
    (gateway, client): (usize, Client),
    subscribers: impl Iterator<Item = u64>,
) {
    let (client, mut superstep) = (client.with_patience(Duration::ZERO), 0);
    for id in subscribers {
        match client.results::<Anything>(id, None, Wanted { wait_ms: WATCH_WAIT_MS, ..Wanted::after(superstep) }).await
        {
            Ok(answer) => {
                superstep = answer.superstep;
                let mut recorder = state.recorder();
                recorder.sighted(answer.cutoff, state.now());
                recorder.second(state.now()).gateways.insert(gateway);
            }
            Err(error) => {
                if !error.is_temporary() {
                    tracing::warn!("a read failed: {error}");
                }
                sleep(WATCH_PAUSE).await;
            }
        }
    }
}
