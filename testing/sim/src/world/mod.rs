//! Everything outside the engine: time, wires, logs and disks, each as unkind as its interface allows.

mod garbler;
mod log;
mod network;
mod process;
mod scheduler;
mod store;
mod weather;
mod witness;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use fastrand::Rng;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, select};
use parking_lot::Mutex;

use self::garbler::Garbler;
pub use self::garbler::{Channel, Fuzz, Garble};
pub(crate) use self::log::{Ledger, Logged, RECORDS_READ};
use self::network::Switchboard;
pub(crate) use self::process::{BACKGROUND_JOBS, Process};
use self::scheduler::{Scheduler, Thread};
pub(crate) use self::store::{CHECKPOINTS, Shelves};
use self::weather::Weather;
pub(crate) use self::weather::{Condition, Effect, Parties};
pub(crate) use self::witness::Witness;
pub use self::witness::{Coverage, is_in_node};

/// How long a log or a store tries before it reports that it is unavailable.
const REQUEST_LIMIT: Duration = Duration::from_secs(3);

/// The Unix time at which every run begins.
const BEGINNING: Duration = Duration::from_secs(1_800_000_000);

/// One simulated universe.
pub(crate) struct World {
    scheduler: Scheduler,
    /// For what no fault can stop: things on the wire, and the services.
    thread: Thread,
    dice: Mutex<Rng>,
    pub weather: Weather,
    pub garbler: Garbler,
    /// By node, how many seconds its clock is ahead.
    pub clock_errors: Mutex<BTreeMap<usize, i64>>,
    switchboard: Switchboard,
    pub updates: Arc<Ledger>,
    pub control: Arc<Ledger>,
    pub store: Arc<Shelves>,
    /// What some nodes have instead of the store, without knowing it.
    pub private_store: Mutex<Option<(Parties, Arc<Shelves>)>>,
    pub witness: Arc<Witness>,
    /// Rung by every frame, append and put, so that a fault can be aimed between any two of them.
    activity: Event,
}

impl World {
    pub(crate) fn new(seed: u64, is_traced: bool) -> Arc<Self> {
        let scheduler = Scheduler::default();
        Arc::new(Self {
            thread: scheduler.new_thread(),
            dice: Mutex::new(Rng::with_seed(seed)),
            weather: Weather::default(),
            garbler: Garbler::default(),
            clock_errors: Mutex::default(),
            switchboard: Switchboard::default(),
            updates: Arc::new(Ledger::new(Parties::UPDATES)),
            control: Arc::new(Ledger::new(Parties::CONTROL)),
            store: Arc::default(),
            private_store: Mutex::default(),
            witness: Arc::new(Witness::new(scheduler.clone(), is_traced)),
            activity: Event::new(),
            scheduler,
        })
    }

    /// Runs the world until `main` completes.
    pub(crate) fn run<T>(&self, main: impl Future<Output = T>) -> T {
        tracing::subscriber::with_default(Arc::clone(&self.witness), || self.scheduler.run(self.dice(), main))
    }

    /// Stops everything, which frees it. Returns a hash of all that happened.
    pub(crate) fn end(&self) -> u64 {
        self.scheduler.kill_all();
        self.switchboard.clear();
        self.scheduler.digest()
    }

    /// A fresh stream of draws.
    pub(crate) fn dice(&self) -> Rng {
        self.dice.lock().fork()
    }

    pub(crate) fn now(&self) -> Duration {
        self.scheduler.now()
    }

    /// What a right clock says.
    pub(crate) fn unix_time(&self) -> Duration {
        BEGINNING + self.now()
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
        let mut dice = self.dice();
        let scale = (least * (1 << dice.u32(..=(most.as_micros() / least.as_micros()).ilog2()))).min(most / 2);
        self.sleep(least.max(scale + scale.mul_f64(dice.f64())))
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
        let latency = self.weather.latency(from, to, &mut self.dice());
        self.sleep(latency).await;
        self.weather.passage(from, to, self.dice()).await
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
