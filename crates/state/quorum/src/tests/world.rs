//! Time, tasks and a network, for processes that can be paused and killed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fastrand::Rng;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;
use tidewater_host::{Address, Network, Runtime, Service, Unreachable};

use crate::wire::{ENVELOPE, Envelope};

/// Says whether a message between voters arrives.
pub type Filter = Box<dyn Fn(&Envelope) -> bool + Send>;

/// What happens in a process once it is not paused.
type Arrive = Box<dyn FnOnce(&Arc<Process>) + Send>;

enum Event {
    Wake(Waker),
    Arrival(Arc<Process>, Arrive),
}

#[derive(Default)]
pub struct Links {
    /// The process at each address.
    pub routes: BTreeMap<Address, Arc<Process>>,
    /// Pairs of machines, of which the first cannot reach the second.
    pub cuts: BTreeSet<(usize, usize)>,
    pub loss_percent: u64,
    /// Of messages that take up to a second, and so arrive out of order.
    pub straggle_percent: u64,
    pub filter: Option<Filter>,
    /// All that each machine has been sent.
    pub bytes_to: BTreeMap<usize, u64>,
}

pub struct World {
    micros: AtomicU64,
    random: Mutex<Rng>,
    serial: AtomicU64,
    events: Mutex<BTreeMap<(u64, u64), Event>>,
    runnable: Mutex<VecDeque<Arc<Task>>>,
    processes: Mutex<Vec<Arc<Process>>>,
    pub links: Mutex<Links>,
}

struct Task {
    process: Arc<Process>,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    is_queued: AtomicBool,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::Relaxed)
            && let Some(world) = self.process.world.upgrade()
        {
            world.runnable.lock().push_back(self);
        }
    }
}

impl World {
    pub fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self {
            micros: AtomicU64::new(0),
            random: Mutex::new(Rng::with_seed(seed)),
            serial: AtomicU64::new(0),
            events: Mutex::default(),
            runnable: Mutex::default(),
            processes: Mutex::default(),
            links: Mutex::default(),
        })
    }

    pub fn now(&self) -> Duration {
        Duration::from_micros(self.micros())
    }

    fn micros(&self) -> u64 {
        self.micros.load(Ordering::Relaxed)
    }

    pub fn below(&self, limit: u64) -> u64 {
        self.random.lock().u64(..limit)
    }

    pub fn process(self: &Arc<Self>, machine: usize) -> Arc<Process> {
        let process = Arc::new_cyclic(|own| Process {
            own: own.clone(),
            world: Arc::downgrade(self),
            machine,
            paused_until: AtomicU64::new(0),
            tasks: Mutex::new(Some(Vec::new())),
            service: Mutex::default(),
        });
        self.processes.lock().push(process.clone());
        process
    }

    fn schedule(&self, micros: u64, event: Event) {
        self.events.lock().insert((micros, self.serial.fetch_add(1, Ordering::Relaxed)), event);
    }

    pub fn sleep(self: &Arc<Self>, duration: Duration) -> BoxFuture<'static, ()> {
        let (world, due, mut waker) = (self.clone(), self.micros() + duration.as_micros() as u64, None::<Waker>);
        let poll = move |context: &mut Context<'_>| {
            if world.micros() >= due {
                return Poll::Ready(());
            }
            if !waker.as_ref().is_some_and(|known| known.will_wake(context.waker())) {
                world.schedule(due, Event::Wake(waker.insert(context.waker().clone()).clone()));
            }
            Poll::Pending
        };
        poll_fn(poll).boxed()
    }

    pub fn run(&self, duration: Duration) {
        let end = self.micros() + duration.as_micros() as u64;
        loop {
            std::iter::from_fn(|| self.runnable.lock().pop_front()).for_each(|task| self.poll(task));
            let due = self.events.lock().first_entry().filter(|it| it.key().0 <= end).map(|it| it.remove_entry());
            let Some(((micros, _), event)) = due else { break };
            self.micros.store(micros, Ordering::Relaxed);
            match event {
                Event::Wake(waker) => waker.wake(),
                Event::Arrival(to, arrive) if to.wakes_at() > micros => {
                    self.schedule(to.wakes_at(), Event::Arrival(to, arrive))
                }
                Event::Arrival(to, arrive) => arrive(&to),
            }
        }
        self.micros.store(end, Ordering::Relaxed);
    }

    fn poll(&self, task: Arc<Task>) {
        if task.process.wakes_at() > self.micros() {
            let process = task.process.clone();
            let resume = move |_: &Arc<Process>| {
                task.is_queued.store(false, Ordering::Relaxed);
                task.wake();
            };
            return self.schedule(process.wakes_at(), Event::Arrival(process, Box::new(resume)));
        }
        task.is_queued.store(false, Ordering::Relaxed);
        let waker = Waker::from(task.clone());
        task.future.lock().take_if(|future| future.poll_unpin(&mut Context::from_waker(&waker)).is_ready());
    }

    fn carry(&self, from: usize, to: Arc<Process>, bytes: usize, arrive: impl FnOnce(&Arc<Process>) + Send + 'static) {
        let mut links = self.links.lock();
        if !links.cuts.contains(&(from, to.machine)) && self.below(100) >= links.loss_percent {
            *links.bytes_to.entry(to.machine).or_default() += bytes as u64;
            let delay = if self.below(100) < links.straggle_percent { self.below(1_000_000) } else { 0 };
            // Messages between two machines otherwise keep their order.
            let distance = 200 + 130 * ((from + 3 * to.machine) % 7) as u64;
            self.schedule(self.micros() + distance + delay, Event::Arrival(to, Box::new(arrive)));
        } else {
            drop(arrive);
        }
    }

    /// Breaks the cycles between the world and its tasks.
    pub fn end(&self) {
        std::mem::take(&mut *self.processes.lock()).iter().for_each(|process| process.kill());
        // So that no reply is sent from here on.
        let _links = self.links.lock();
        drop(std::mem::take(&mut *self.events.lock()));
        drop(std::mem::take(&mut *self.runnable.lock()));
    }
}

pub struct Process {
    own: Weak<Process>,
    world: Weak<World>,
    machine: usize,
    paused_until: AtomicU64,
    /// `None` once it has been killed.
    tasks: Mutex<Option<Vec<Arc<Task>>>>,
    pub service: Mutex<Option<Arc<dyn Service>>>,
}

impl Process {
    fn world(&self) -> Arc<World> {
        self.world.upgrade().expect("the world outlives its processes' work")
    }

    fn wakes_at(&self) -> u64 {
        self.paused_until.load(Ordering::Relaxed)
    }

    pub fn pause(&self, duration: Duration) {
        self.paused_until.fetch_max((self.world().now() + duration).as_micros() as u64, Ordering::Relaxed);
    }

    pub fn kill(&self) {
        self.paused_until.store(0, Ordering::Relaxed);
        let tasks = self.tasks.lock().take().unwrap_or_default();
        tasks.iter().for_each(|task| drop(task.future.lock().take()));
        drop(self.service.lock().take());
    }

    fn route(&self, to: &Address) -> Option<Arc<Self>> {
        self.world().links.lock().routes.get(to).cloned()
    }
}

impl Runtime for Process {
    fn now(&self) -> Duration {
        self.world().now()
    }

    fn unix_time(&self) -> Duration {
        unreachable!("no promise rests on a wall clock")
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.world().sleep(duration)
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        if let Some(tasks) = &mut *self.tasks.lock() {
            if tasks.len() == tasks.capacity() {
                tasks.retain(|task| task.future.try_lock().is_none_or(|future| future.is_some()));
            }
            let process = self.own.upgrade().expect("it is in use");
            tasks.push(Arc::new(Task { process, future: Mutex::new(Some(future)), is_queued: AtomicBool::new(false) }));
            tasks[tasks.len() - 1].wake_by_ref();
        }
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(async move { work() }.boxed());
    }

    fn wait_while_computing(&self, _: Duration) -> BoxFuture<'static, Duration> {
        unreachable!("voters compute nothing")
    }

    fn resident_bytes(&self) -> u64 {
        0
    }
}

#[async_trait]
impl Network for Process {
    fn send(&self, to: &Address, message: Bytes) {
        let world = self.world();
        let passes =
            world.links.lock().filter.as_ref().is_none_or(|filter| filter(&ENVELOPE.decode(&message).unwrap()));
        if let Some(to) = self.route(to).filter(|_| passes) {
            world.carry(self.machine, to, message.len(), |to| {
                let service = to.service.lock().clone();
                service.inspect(|service| service.receive(message));
            });
        }
    }

    async fn call(&self, address: &Address, request: Bytes) -> Result<Bytes, Unreachable> {
        let refused = || Unreachable { address: address.clone(), reason: "nothing listens there".into() };
        let (to, caller) = (self.route(address).ok_or_else(refused)?, self.own.upgrade().expect("it is in use"));
        let (sender, answer) = oneshot::channel();
        let mut reply = Reply { from: to.clone(), to: caller, sender: Some(sender), answer: None };
        self.world().carry(self.machine, to, request.len(), |to| {
            if let Some(service) = to.service.lock().clone() {
                to.spawn(async move { reply.set(service.answer(request).await) }.boxed());
            }
        });
        match answer.await {
            Ok(answer) => answer.ok_or_else(refused),
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }
}

/// It is sent when it is dropped, so the caller of a process that ends hears of that.
struct Reply {
    from: Arc<Process>,
    to: Arc<Process>,
    sender: Option<oneshot::Sender<Option<Bytes>>>,
    answer: Option<Bytes>,
}

impl Reply {
    fn set(&mut self, answer: Bytes) {
        self.answer = Some(answer);
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        // With the links locked, the request itself is being lost.
        let Some(world) = self.from.world.upgrade().filter(|world| !world.links.is_locked()) else { return };
        let (sender, answer) = (self.sender.take().expect("it is dropped once"), self.answer.take());
        let bytes = answer.as_ref().map_or(0, Bytes::len);
        world.carry(self.from.machine, self.to.clone(), bytes, |_| drop(sender.send(answer)));
    }
}
