//! Readers who read on a schedule whatever happens, and watchers who wait for each next superstep.

mod balancer;
mod connection;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::RwLock;
use serde::Deserialize;
use tidewater_client::{Client, Stamp, Wanted};
use tidewater_model::VertexId;
use tidewater_model::hash::{below, mix_all};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::{LocalSet, spawn_blocking};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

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
/// How often a thread looks for reads that are late, and records those that are finished.
const SWEEP_INTERVAL: Duration = Duration::from_millis(10);
const CHECK_PAUSE: Duration = Duration::from_millis(10);
const SCORED_MAX: usize = 1000;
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
    /// The share of reads that are screenings, which gateways answer from their own memory
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub screenings: f64,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("a share is from 0 to 1")
}

/// Any program's results.
#[derive(Deserialize)]
struct Anything {}

/// Any program's score, if it has one.
#[derive(Deserialize)]
struct Scored {
    score: Option<u64>,
}

#[derive(Clone, Copy)]
struct ScheduledRead {
    due: Duration,
    id: VertexId,
    has_floor: bool,
    is_screening: bool,
}

/// What the reading threads share.
struct Readers {
    state: Arc<SessionState>,
    /// The latest superstep that any read has been answered from. No read that is sent afterwards may get an older one.
    seen: RwLock<Stamp>,
    went_back: OnceLock<String>,
}

/// Makes all of a plan's reads, and waits for the last. It fails if any answer was older than an earlier one.
pub(crate) async fn read(state: Arc<SessionState>, plan: &Plan, start: Duration) -> Result<(), Error> {
    let client = state.client();
    let endpoints: Result<Vec<_>, _> = client.urls().map(|url| Endpoint::new(url, client.credentials())).collect();
    let endpoints = endpoints.map_err(Error::NoReaders)?;
    let readers = Readers::new(&state);
    let thread_count = THREADS_MAX.min((plan.reads / READS_PER_THREAD).ceil() as usize);
    let start_thread = |_| {
        let (sender, reads) = unbounded_channel();
        let readers = readers.clone();
        let endpoints = endpoints.clone();
        let run = move || readers.run_thread(endpoints, reads);
        (sender, joined(spawn_blocking(run)))
    };
    let (senders, threads): (Vec<_>, Vec<_>) = (0..thread_count).map(start_thread).unzip();
    let schedule = schedule(plan, start);
    let (_alive, abandoned) = mpsc::channel::<()>();

    // A thread of its own keeps time: the runtime's timers are a millisecond coarse, which would count as latency.
    let pacer = spawn_blocking(move || {
        let (mut schedule, mut senders) = (schedule.peekable(), senders.iter().cycle());
        while let Some(due) = schedule.peek().map(|read| read.due) {
            let reads = Vec::from_iter(std::iter::from_fn(|| schedule.next_if(|read| read.due == due)));
            if abandoned.recv_timeout(due.saturating_sub(state.now())) != Err(RecvTimeoutError::Timeout) {
                return;
            }
            for (reads, sender) in reads.chunks(reads.len().div_ceil(thread_count)).zip(&mut senders) {
                if sender.send(reads.to_vec()).is_err() {
                    return;
                }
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
            is_screening: is_among(2, read_mix.screenings),
        }
    })
}

impl Readers {
    fn new(state: &Arc<SessionState>) -> Arc<Self> {
        let seen = RwLock::new(Stamp { superstep: 0, cutoff: 0 });
        Arc::new(Self { state: state.clone(), seen, went_back: OnceLock::new() })
    }

    /// Makes the reads that come, on this thread alone, so that no read has to wake another thread.
    fn run_thread(
        self: Arc<Self>,
        endpoints: Vec<Endpoint>,
        mut reads: UnboundedReceiver<Vec<ScheduledRead>>,
    ) -> std::io::Result<()> {
        let balancer = Balancer::new(self, endpoints);
        let reading = async {
            let mut sweeps = interval(SWEEP_INTERVAL);
            sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                tokio::select! {
                    biased;
                    _ = sweeps.tick() => drop(balancer.sweep()),
                    due = reads.recv() => match due {
                        Some(due) => balancer.add(due),
                        None => break,
                    },
                }
            }
            while !balancer.sweep() {
                sweeps.tick().await;
            }
        };
        LocalSet::new().block_on(&tokio::runtime::Builder::new_current_thread().enable_all().build()?, reading);
        Ok(())
    }

    /// What a read that is sent now must be answered from at least, whether or not it says so.
    fn floor(&self) -> Stamp {
        *self.seen.read()
    }

    fn note_answer(&self, stamp: Stamp, floor: Stamp) {
        if stamp.superstep < floor.superstep || stamp.cutoff < floor.cutoff {
            self.went_back.get_or_init(|| format!("a read was answered from {stamp:?}, after one from {floor:?}"));
        } else if stamp != floor {
            let mut seen = self.seen.write();
            *seen = std::cmp::max_by_key(*seen, stamp, |stamp| stamp.superstep);
        }
    }
}

/// Holds a few screenings a second against their homes' results, until one differs. Half are of numbers that have had a score.
pub(crate) async fn check_screenings(state: &SessionState, plan: &Plan, checked: &AtomicU64) -> Error {
    let gateways = Vec::from_iter(state.client().with_patience(Duration::ZERO).for_each_gateway());
    let mut scored = Vec::new();
    for (turn, id) in plan.world.reads(u32::MAX - 1).enumerate() {
        sleep(CHECK_PAUSE).await;
        let id = scored.get(turn / 2 % scored.len().max(1)).filter(|_| turn % 2 == 0).copied().unwrap_or(id);
        let client = &gateways[below(mix_all([turn as u64]), gateways.len())];
        let asking =
            async { tokio::try_join!(client.screen(id, Wanted::LATEST), client.results(id, None, Wanted::LATEST)) };
        let Ok(Ok((screened, home))) = timeout(READ_LIMIT, asking).await else { continue };
        let score = match home.value {
            Some(Scored { score: None }) => continue,
            Some(Scored { score: Some(score) }) => score,
            None => 0,
        };
        if score > 0 && scored.len() < SCORED_MAX && !scored.contains(&id) {
            scored.push(id);
        }
        if screened.superstep == home.superstep {
            if screened.value.score != score {
                return Error::Wrong(format!("{screened:?} is not its home's score of {score}"));
            }
            checked.fetch_add(1, Ordering::Relaxed);
        }
    }
    unreachable!("the numbers never end")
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
