//! Every task of every node, on one thread and a virtual clock.
//!
//! Of the tasks that are ready, a seeded draw picks the next. Time passes only when none is, and then it jumps straight
//! to the next timer. Tasks belong to *threads*, which can be paused and killed as a real process's can.

use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use fastrand::Rng;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_model::hash::{Map, mix};

/// No run comes near this unless something spins.
const POLLS_MAX: u64 = 100_000_000;
const MAIN_TASK: u64 = 0;

/// Tasks that stop and go together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Thread(usize);

#[derive(Clone, Default)]
pub(crate) struct Scheduler {
    state: Arc<Mutex<State>>,
    ready: ReadyList,
}

type ReadyList = Arc<Mutex<Vec<u64>>>;

#[derive(Default)]
struct State {
    now: Duration,
    deadline: Option<Duration>,
    /// The last number that was given to a task or a timer.
    serial: u64,
    timers: BTreeMap<(Duration, u64), Waker>,
    tasks: Map<u64, Task>,
    threads: Vec<ThreadState>,
    /// A hash of which task ran when.
    digest: u64,
}

#[derive(Default)]
struct ThreadState {
    is_dead: bool,
    pauses: usize,
    /// The tasks that became ready during a pause.
    held: Vec<u64>,
}

struct Task {
    thread: Thread,
    future: BoxFuture<'static, ()>,
    alarm: Arc<Alarm>,
}

struct Alarm {
    task: u64,
    has_rung: AtomicBool,
    ready: ReadyList,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        if !self.has_rung.swap(true, Ordering::Relaxed) {
            self.ready.lock().push(self.task);
        }
    }
}

impl Alarm {
    fn poll<F: Future + ?Sized>(self: &Arc<Self>, future: Pin<&mut F>) -> Poll<F::Output> {
        self.has_rung.store(false, Ordering::Relaxed);
        future.poll(&mut Context::from_waker(&Waker::from(Arc::clone(self))))
    }
}

impl Scheduler {
    pub(crate) fn now(&self) -> Duration {
        self.state.lock().now
    }

    pub(crate) fn set_deadline(&self, deadline: Duration) {
        self.state.lock().deadline = Some(deadline);
    }

    pub(crate) fn digest(&self) -> u64 {
        self.state.lock().digest
    }

    pub(crate) fn sleep(&self, duration: Duration) -> Sleep {
        let mut state = self.state.lock();
        state.serial += 1;
        Sleep { state: Arc::clone(&self.state), key: (state.now.saturating_add(duration), state.serial) }
    }

    pub(crate) fn new_thread(&self) -> Thread {
        let threads = &mut self.state.lock().threads;
        threads.push(ThreadState::default());
        Thread(threads.len() - 1)
    }

    pub(crate) fn spawn(&self, thread: Thread, future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        if !state.threads[thread.0].is_dead {
            state.serial += 1;
            let alarm = self.ringing_alarm(state.serial);
            state.tasks.insert(alarm.task, Task { thread, future, alarm });
        }
    }

    /// Pauses nest: the thread goes on once each has been matched by a [`Scheduler::resume`].
    pub(crate) fn pause(&self, thread: Thread) {
        self.state.lock().threads[thread.0].pauses += 1;
    }

    pub(crate) fn resume(&self, thread: Thread) {
        let thread = &mut self.state.lock().threads[thread.0];
        thread.pauses -= 1;
        self.ready.lock().append(&mut thread.held);
    }

    pub(crate) fn kill(&self, threads: &[Thread]) {
        let mut state = self.state.lock();
        threads.iter().for_each(|thread| state.threads[thread.0].is_dead = true);
        let doomed: Vec<_> = state.tasks.extract_if(|_, task| threads.contains(&task.thread)).collect();
        // Their destructors use the scheduler.
        drop(state);
        drop(doomed);
    }

    pub(crate) fn kill_all(&self) {
        let count = self.state.lock().threads.len();
        self.kill(&(0..count).map(Thread).collect::<Vec<_>>());
    }

    /// Runs everything until `main` completes.
    pub(crate) fn run<T>(&self, mut rng: Rng, main: impl Future<Output = T>) -> T {
        let (mut main, alarm) = (pin!(main), self.ringing_alarm(MAIN_TASK));
        for _ in 0..POLLS_MAX {
            match self.next_ready(&mut rng) {
                MAIN_TASK => match alarm.poll(main.as_mut()) {
                    Poll::Ready(output) => return output,
                    Poll::Pending => {}
                },
                task => self.poll(task),
            }
        }
        panic!("some task spins");
    }

    fn ringing_alarm(&self, task: u64) -> Arc<Alarm> {
        self.ready.lock().push(task);
        Arc::new(Alarm { task, has_rung: true.into(), ready: Arc::clone(&self.ready) })
    }

    fn next_ready(&self, rng: &mut Rng) -> u64 {
        let mut state = self.state.lock();
        while self.ready.lock().is_empty() {
            let ((time, _), waker) = state.timers.pop_first().expect("every task waits for another");
            assert!(state.deadline.is_none_or(|deadline| time < deadline), "the script waits for ever");
            state.now = time;
            waker.wake();
        }
        let mut ready = self.ready.lock();
        let drawn = rng.usize(..ready.len());
        let task = ready.swap_remove(drawn);
        state.digest = mix(state.digest ^ task) ^ state.now.as_nanos() as u64;
        task
    }

    fn poll(&self, number: u64) {
        let mut state = self.state.lock();
        let Some(Thread(thread)) = state.tasks.get(&number).map(|task| task.thread) else { return };
        if state.threads[thread].pauses > 0 {
            return state.threads[thread].held.push(number);
        }
        let mut task = state.tasks.remove(&number).expect("it was just seen");
        drop(state);
        if task.alarm.poll(task.future.as_mut()).is_pending() {
            let mut state = self.state.lock();
            if !state.threads[thread].is_dead {
                state.tasks.insert(number, task);
            }
        }
    }
}

/// Completes at a virtual time.
pub(crate) struct Sleep {
    state: Arc<Mutex<State>>,
    key: (Duration, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        if state.now >= self.key.0 {
            return Poll::Ready(());
        }
        state.timers.insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.state.lock().timers.remove(&self.key);
    }
}
