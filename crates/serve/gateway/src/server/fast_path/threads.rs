//! The fast path's threads. Each has a runtime and a queue of its own, so they take no work from each other.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::budget::queue::Queue;

/// A screening that has waited for its floor is woken from another thread. Such tasks get every other turn, or on a busy
/// thread they would wait for thirty others each.
const REMOTE_TURN_INTERVAL: u32 = 2;

/// As many as the gateway's own runtime has. Each is started when it is first needed, and ends when this is dropped.
pub struct Threads {
    threads: Vec<OnceLock<Thread>>,
    turns: AtomicUsize,
}

pub struct Thread {
    pub runtime: Handle,
    pub queue: Arc<Queue>,
    _running: oneshot::Sender<()>,
}

impl Threads {
    pub fn new() -> Self {
        let count = Handle::current().metrics().num_workers();
        Self { threads: (0..count).map(|_| OnceLock::new()).collect(), turns: AtomicUsize::new(0) }
    }

    /// Each in turn.
    pub fn next(&self) -> io::Result<&Thread> {
        let slot = &self.threads[self.turns.fetch_add(1, Relaxed) % self.threads.len()];
        match slot.get() {
            Some(thread) => Ok(thread),
            None => Thread::start().map(|thread| slot.get_or_init(|| thread)),
        }
    }
}

impl Thread {
    /// A runtime may not be dropped within another, so this one is made and dropped on its own thread.
    fn start() -> io::Result<Self> {
        let ((_running, stopped), (sender, started)) = (oneshot::channel::<()>(), std::sync::mpsc::channel());
        std::thread::Builder::new().name("screening".into()).spawn(move || {
            match Builder::new_current_thread().global_queue_interval(REMOTE_TURN_INTERVAL).enable_all().build() {
                Ok(runtime) => drop((sender.send(Ok(runtime.handle().clone())), runtime.block_on(stopped))),
                Err(error) => drop(sender.send(Err(error))),
            }
        })?;
        Ok(Self { runtime: started.recv().map_err(io::Error::other)??, queue: Arc::default(), _running })
    }
}
