//! One run of one node: a [`Host`], and the means to freeze and kill what runs on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_host::{Address, Host, Lanes, Log, Runtime, Service};

use super::log::LogClient;
use super::network::SimNetwork;
use super::observer::attributed;
use super::replicated::RecordedClient;
use super::scheduler::Thread;
use super::store::StoreClient;
use super::{Bucket, Parties, SimLog, World};

pub(crate) const BACKGROUND_JOBS: &str = "background jobs";
const BLOCKING_TIMES: (Duration, Duration) = (Duration::from_micros(10), Duration::from_millis(2));

pub(crate) struct Process {
    world: Arc<World>,
    node: usize,
    /// As in a real worker, computing and networking go on independently.
    computing: Thread,
    networking: Thread,
    /// No two processes' clocks agree.
    clock_offset: Duration,
    /// How long its machine has slept, which its steady clock and its timers do not count.
    slept: Arc<Mutex<Duration>>,
    resident_bytes: AtomicU64,
    /// How many other programs share its processor.
    rivals: AtomicU32,
    lanes: Lanes,
}

impl Process {
    pub(crate) fn new(world: &Arc<World>, node: usize) -> Arc<Self> {
        Arc::new(Self {
            world: Arc::clone(world),
            node,
            computing: world.scheduler.new_thread(),
            networking: world.scheduler.new_thread(),
            clock_offset: Duration::from_millis(world.rng().u64(..10_000_000) * u64::from(world.rng().bool())),
            slept: Arc::default(),
            resident_bytes: AtomicU64::new(0),
            rivals: AtomicU32::new(0),
            lanes: {
                let (drawn, is_kept) = (world.rng().usize(1..=5), world.keeps_lanes.load(Ordering::Relaxed));
                Lanes::shuffled(if is_kept { 1 + node % 5 } else { drawn }, world.rng().u64(..))
            },
        })
    }

    pub(crate) fn host(self: &Arc<Self>, disk: &Arc<Bucket>) -> Host {
        let (world, party) = (&self.world, Parties::node(self.node));
        let log = |log: &Arc<SimLog>| -> Arc<dyn Log> {
            let model = LogClient { world: world.clone(), party, log: log.clone() };
            if world.seats.are_in_use() { Arc::new(RecordedClient::new(model, self.clone())) } else { Arc::new(model) }
        };
        let store = |remote_for, bucket| Arc::new(StoreClient { world: world.clone(), remote_for, bucket });
        let private = world.private_logs.lock().get(&self.node).cloned();
        let [updates, control] = private.unwrap_or_else(|| [&world.updates, &world.control].map(Arc::clone));
        Host {
            runtime: Arc::clone(self) as Arc<dyn Runtime>,
            network: Arc::new(SimNetwork::new(world, party)),
            updates: log(&updates),
            control: log(&control),
            store: store(Some(party), Arc::clone(&world.store)),
            cache: store(None, Arc::clone(disk)),
        }
    }

    pub(crate) fn listen(&self, address: &Address, service: Arc<dyn Service>) {
        self.world.sockets.listen(&self.world, address, (self.node, self.networking), service);
    }

    pub(crate) fn compute(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.run_on(self.computing, work.boxed());
    }

    pub(crate) fn set_resident_bytes(&self, bytes: u64) {
        self.resident_bytes.store(bytes, Ordering::Relaxed);
    }

    pub(crate) fn add_rivals(&self, count: u32) {
        self.rivals.fetch_add(count, Ordering::Relaxed);
    }

    pub(crate) fn remove_rivals(&self, count: u32) {
        self.rivals.fetch_sub(count, Ordering::Relaxed);
    }

    /// Stops the computing thread, and the network's too if `is_total`, until the guard is dropped.
    pub(crate) fn freeze(&self, is_total: bool) -> FreezeGuard {
        let threads: Vec<Thread> = [self.computing].into_iter().chain(is_total.then_some(self.networking)).collect();
        threads.iter().for_each(|&thread| self.world.scheduler.pause(thread));
        FreezeGuard { world: Arc::clone(&self.world), threads }
    }

    /// Has its machine sleep for so long.
    pub(crate) async fn suspend(&self, duration: Duration) {
        let _frozen = self.freeze(true);
        self.world.sleep(duration).await;
        *self.slept.lock() += duration;
    }

    pub(crate) fn kill(&self) {
        self.world.sockets.hang_up(Parties::node(self.node));
        self.world.scheduler.kill(&[self.computing, self.networking]);
    }

    fn run_on(&self, thread: Thread, task: BoxFuture<'static, ()>) {
        self.world.scheduler.spawn(thread, attributed(self.node, task));
    }
}

impl Runtime for Process {
    fn now(&self) -> Duration {
        self.world.now() + self.clock_offset - *self.slept.lock()
    }

    fn unix_time(&self) -> Duration {
        self.world.unix_time_at(self.node)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (world, slept) = (Arc::clone(&self.world), Arc::clone(&self.slept));
        let (sleeping, due) = (world.sleep(duration), (world.now() - *slept.lock()).saturating_add(duration));
        Box::pin(async move {
            sleeping.await;
            let left = || due.saturating_sub(world.now() - *slept.lock());
            while !left().is_zero() {
                world.sleep(left()).await;
            }
        })
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.run_on(self.networking, task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.world.observer.count(BACKGROUND_JOBS, 1_u64);
        self.spawn(self.world.sleep_between(BLOCKING_TIMES.0, BLOCKING_TIMES.1).map(|()| work()).boxed());
    }

    fn wait_while_computing(&self, work: Duration) -> BoxFuture<'static, Duration> {
        let (world, began) = (Arc::clone(&self.world), self.world.now());
        let computing = world.sleep(work * (1 + self.rivals.load(Ordering::Relaxed)));
        computing.map(move |()| world.now() - began - work).boxed()
    }

    fn resident_bytes(&self) -> u64 {
        self.resident_bytes.load(Ordering::Relaxed)
    }

    fn lanes(&self) -> Lanes {
        self.lanes.clone()
    }
}

/// Keeps some threads from running.
pub(crate) struct FreezeGuard {
    world: Arc<World>,
    threads: Vec<Thread>,
}

impl Drop for FreezeGuard {
    fn drop(&mut self) {
        self.threads.iter().for_each(|&thread| self.world.scheduler.resume(thread));
    }
}
