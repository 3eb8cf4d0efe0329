//! Everything outside the engine: time, wires, logs and disks, each as unkind as its interface allows.

mod link_faults;
mod log;
mod mutator;
mod network;
mod observer;
mod process;
mod replicated;
mod scheduler;
mod store;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use event_listener::Event;
use fastrand::Rng;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, select};
use parking_lot::Mutex;

use self::link_faults::LinkFaults;
pub(crate) use self::link_faults::{Condition, Effect, Parties};
pub(crate) use self::log::{Logged, RECORDS_READ, REFUSED_APPENDS, SimLog};
use self::mutator::Mutator;
pub use self::mutator::{Channel, Fuzz, Mutation};
use self::network::Sockets;
pub(crate) use self::observer::Observer;
pub use self::observer::{Coverage, is_in_node};
pub(crate) use self::process::{BACKGROUND_JOBS, Process};
pub(crate) use self::replicated::{Files, SEATS, Seats};
use self::scheduler::{Scheduler, Thread};
pub(crate) use self::store::{ANCHORS, Bucket, CHECKPOINTS, FAILED_STORE_REQUESTS, REFUSED_PUTS};

/// How long a log or a store tries before it reports that it is unavailable.
const REQUEST_LIMIT: Duration = Duration::from_secs(3);

pub(crate) const NO_SPACE: &str = "no space is left";

/// The Unix time at which every run begins.
const BEGINNING: Duration = Duration::from_secs(1_800_000_000);

/// One simulated universe.
pub(crate) struct World {
    /// The seed as its campaign counts it, before it is mixed with the scenario.
    pub run_number: AtomicU64,
    /// Whether a node has as many lanes each time that it starts.
    pub keeps_lanes: AtomicBool,
    scheduler: Scheduler,
    /// For what no fault can stop: things on the wire, and the services.
    thread: Thread,
    rng: Mutex<Rng>,
    pub link_faults: LinkFaults,
    pub mutator: Mutator,
    /// By node, how many seconds its clock is ahead.
    clock_errors: Mutex<BTreeMap<usize, i64>>,
    sockets: Sockets,
    pub updates: Arc<SimLog>,
    pub control: Arc<SimLog>,
    pub seats: Seats,
    pub store: Arc<Bucket>,
    /// What some nodes have instead of the store, without knowing it.
    private_store: Mutex<Option<(Parties, Arc<Bucket>)>>,
    /// By node, the update log and the control log that it has in place of the cluster's, from its next start.
    pub private_logs: Mutex<BTreeMap<usize, [Arc<SimLog>; 2]>>,
    /// The nodes whose writes the store refuses.
    pub read_only: Mutex<Option<Parties>>,
    /// The nodes whose appends are refused, and the logs that refuse them.
    pub mute: Mutex<Option<(Parties, Parties)>>,
    pub observer: Arc<Observer>,
    /// Notified by every frame, append and put, so that a fault can be aimed between any two of them.
    activity: Event,
}

impl World {
    pub(crate) fn new(seed: u64, is_traced: bool) -> Arc<Self> {
        let (scheduler, seats) = (Scheduler::default(), Seats::default());
        Arc::new(Self {
            run_number: AtomicU64::new(seed),
            keeps_lanes: AtomicBool::new(false),
            thread: scheduler.new_thread(),
            rng: Mutex::new(Rng::with_seed(seed)),
            link_faults: LinkFaults::default(),
            mutator: Mutator::default(),
            clock_errors: Mutex::default(),
            sockets: Sockets::default(),
            updates: Arc::new(SimLog::new(Parties::UPDATES, &seats.are_in_use)),
            control: Arc::new(SimLog::new(Parties::CONTROL, &seats.are_in_use)),
            seats,
            store: Arc::default(),
            private_store: Mutex::default(),
            private_logs: Mutex::default(),
            read_only: Mutex::default(),
            mute: Mutex::default(),
            observer: Arc::new(Observer::new(scheduler.clone(), is_traced)),
            activity: Event::new(),
            scheduler,
        })
    }

    /// Runs the world until `main` completes.
    pub(crate) fn run<T>(&self, main: impl Future<Output = T>) -> T {
        tracing::subscriber::with_default(Arc::clone(&self.observer), || self.scheduler.run(self.rng(), main))
    }

    /// Fails the run if it is still going at this virtual time.
    pub(crate) fn set_deadline(&self, deadline: Duration) {
        self.scheduler.set_deadline(deadline);
    }

    /// Stops everything, which frees it. Returns a hash of all that happened.
    pub(crate) fn end(&self) -> u64 {
        self.scheduler.kill_all();
        self.sockets.clear();
        self.seats.clear();
        self.scheduler.digest()
    }

    /// A fresh stream of draws.
    pub(crate) fn rng(&self) -> Rng {
        self.rng.lock().fork()
    }

    pub(crate) fn now(&self) -> Duration {
        self.scheduler.now()
    }

    /// What a right clock says.
    pub(crate) fn unix_time(&self) -> Duration {
        BEGINNING + self.now()
    }

    pub(crate) fn set_clock_error(&self, node: usize, seconds: i64) {
        self.clock_errors.lock().insert(node, seconds);
    }

    pub(crate) fn has_private_store(&self) -> bool {
        self.private_store.lock().is_some()
    }

    pub(crate) fn set_private_store(&self, store: Option<(Parties, Arc<Bucket>)>) {
        *self.private_store.lock() = store;
    }

    fn unix_time_at(&self, node: usize) -> Duration {
        let error = self.clock_errors.lock().get(&node).copied().unwrap_or(0);
        let time = self.unix_time();
        Duration::new(time.as_secs().saturating_add_signed(error), time.subsec_nanos())
    }

    pub(crate) fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        self.scheduler.sleep(duration)
    }

    /// Sleeps for a time between two bounds, with every order of magnitude about as likely as the next.
    pub(crate) fn sleep_between(&self, least: Duration, most: Duration) -> impl Future<Output = ()> + use<> {
        let mut rng = self.rng();
        let scale = (least * (1 << rng.u32(..=(most.as_micros() / least.as_micros()).ilog2()))).min(most / 2);
        self.sleep(least.max(scale + scale.mul_f64(rng.f64())))
    }

    pub(crate) async fn within<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        match select(pin!(future), pin!(self.sleep(limit))).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.scheduler.spawn(self.thread, task.boxed());
    }

    /// Waits for so many moments at which a frame is sent, a record appended or an object stored.
    pub(crate) async fn activity(&self, moments: usize) {
        for _ in 0..moments {
            self.activity.listen().await;
        }
    }

    /// One crossing of the network. Returns whether it arrived.
    async fn travel(&self, from: Parties, to: Parties) -> bool {
        let latency = self.link_faults.latency(from, to, &mut self.rng());
        self.sleep(latency).await;
        self.link_faults.passage(from, to, self.rng()).await
    }

    /// Has a log or the store do something. Whether or not the caller hears back, it may be done, however late.
    async fn request<T: Send + 'static>(
        self: &Arc<Self>,
        (caller, service): (Parties, Parties),
        act: impl FnOnce(&World) -> T + Send + 'static,
    ) -> Option<T> {
        let (world, (reply, outcome)) = (Arc::clone(self), oneshot::channel());
        self.spawn(async move {
            if world.travel(caller, service).await {
                let output = act(&world);
                if world.travel(service, caller).await {
                    drop(reply.send(output));
                }
            }
        });
        self.within(REQUEST_LIMIT, outcome).await?.ok()
    }
}
