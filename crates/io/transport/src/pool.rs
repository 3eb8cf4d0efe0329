//! The threads that run a worker's lanes. `journal/lanes-threads.md` has the figures.
//!
//! A lane belongs to no thread. Whoever is awake claims the next one, and the caller claims too. So nobody ever waits for
//! a thread that is asleep or has lost its core, unless that is in the middle of a lane. Every wait spins for a few
//! microseconds at most and then sleeps, so threads that share a core cannot keep it from each other.
//!
//! # Safety
//!
//! Helpers call a job that lives on the caller's stack. They read the pointer to it only while they hold a lane, and
//! the caller does not return, or unwind, until every lane of its phase has been finished.

use std::any::Any;
use std::collections::BTreeMap;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicUsize};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tidewater_host::{LANES_MAX, LaneRunner, PhaseKind};

/// A thread is woken for each so much work. Waking it and putting it back to sleep cost about a tenth of that.
const WORK_PER_THREAD: Duration = Duration::from_micros(100);
/// A thread that has waited for so long goes to sleep.
const SPIN: Duration = Duration::from_micros(20);
/// A kind of phase may come again in each round of a superstep, with other work. After so many, the rest count as one.
const TURNS_MAX: usize = 16;

type Job<'a> = &'a (dyn Fn(usize) + Sync);

/// A [`LaneRunner`] on threads. A phase takes as many of them as its work is worth.
///
/// ```
/// use std::sync::Arc;
///
/// use tidewater_host::Lanes;
/// use tidewater_transport::Pool;
///
/// let lanes = Lanes::new(4, Arc::new(Pool::new(4, 1 << 20, || {})?));
/// assert_eq!(lanes.map(1..=4, |_, number| number * number), [1, 4, 9, 16]);
/// # Ok::<(), std::io::Error>(())
/// ```
pub struct Pool {
    shared: Arc<Shared>,
    helpers: Vec<JoinHandle<()>>,
    /// By kind of phase. Whoever holds this is the one caller.
    histories: Mutex<BTreeMap<u64, History>>,
}

/// What one kind of phase has lately taken.
#[derive(Default)]
struct History {
    /// About the work of all lanes together, the first time that it comes in a superstep, the second, and so on.
    /// `None` until it has come so often.
    work: [Option<Duration>; TURNS_MAX],
    turn: usize,
}

impl History {
    fn next(&mut self) -> &mut Option<Duration> {
        self.turn = TURNS_MAX.min(self.turn + 1);
        &mut self.work[self.turn - 1]
    }
}

#[derive(Default)]
struct Shared {
    /// A bit for each lane of the present phase that nobody has claimed.
    unclaimed: AtomicU32,
    unfinished: AtomicUsize,
    /// The threads below this number take part. The caller is thread 0.
    wanted_threads: AtomicUsize,
    /// Points to a [`Job`].
    job: AtomicPtr<()>,
    /// The first lane that has panicked in the present phase, and with what.
    panic: Mutex<Option<(usize, Box<dyn Any + Send>)>>,
    all_finished: Condvar,
    is_closed: AtomicBool,
}

impl Pool {
    /// So many threads, the caller's included. Each new one has a stack of this size, and first calls `start`.
    pub fn new(threads: usize, stack_bytes: usize, start: fn()) -> io::Result<Self> {
        let mut pool = Self { shared: Arc::default(), helpers: Vec::new(), histories: Mutex::default() };
        for number in 1..threads.min(LANES_MAX) {
            let shared = Arc::clone(&pool.shared);
            pool.helpers.push(thread::Builder::new().name("lane".into()).stack_size(stack_bytes).spawn(move || {
                start();
                shared.help(number);
            })?);
        }
        Ok(pool)
    }

    /// Has as many threads take part as `work` is worth, if that is more than the `threads` that do. Returns how many do.
    fn recruit(&self, threads: usize, work: Duration) -> usize {
        let worth = work.div_duration_f32(WORK_PER_THREAD) as usize;
        let wanted = worth.clamp(threads, self.helpers.len() + 1);
        self.shared.wanted_threads.store(wanted, Relaxed);
        self.helpers[threads - 1..wanted - 1].iter().for_each(|helper| helper.thread().unpark());
        wanted
    }
}

impl LaneRunner for Pool {
    fn each_lane(&self, count: usize, PhaseKind(kind): PhaseKind, job: Job<'_>) {
        assert!((1..=LANES_MAX).contains(&count));
        // A phase within a phase, or beside one, has no threads to share.
        let Some(mut histories) = self.histories.try_lock() else { return (0..count).for_each(job) };
        let recent_work = histories.entry(kind).or_default().next();
        let shared = &*self.shared;
        shared.job.store((&raw const job).cast_mut().cast(), Relaxed);
        shared.unfinished.store(count, Relaxed);
        shared.unclaimed.store(u32::MAX >> (u32::BITS as usize - count), Release);

        // A load or a full run is all phases that are new and long. Begun alone, each would take twice as long.
        let most_work = 2 * WORK_PER_THREAD * (self.helpers.len() as u32 + 1);
        let mut threads = self.recruit(1, recent_work.unwrap_or(most_work));
        let (began, mut own_lanes, mut lane_work) = (Instant::now(), 0, Duration::ZERO);
        while shared.run_a_lane(0) {
            own_lanes += 1;
            lane_work = began.elapsed() / own_lanes;
            threads = self.recruit(threads, lane_work * shared.unclaimed.load(Relaxed).count_ones());
        }
        let is_finished = || shared.unfinished.load(Acquire) == 0;
        spin_until(is_finished);
        let mut panic = shared.panic.lock();
        shared.all_finished.wait_while(&mut panic, |_| !is_finished());

        // A caller that lost its core, and ran no lane, has learned nothing. A long phase says that the next is worth every
        // thread, and no more than that.
        if own_lanes > 0 {
            let work = (lane_work * count as u32).min(most_work);
            *recent_work = Some(recent_work.map_or(work, |recent| (recent + work) / 2));
        }
        if let Some((_, payload)) = panic.take() {
            resume_unwind(payload);
        }
    }

    fn begin_superstep(&self) {
        self.histories.lock().values_mut().for_each(|history| history.turn = 0);
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.is_closed.store(true, Relaxed);
        self.helpers.iter().for_each(|helper| helper.thread().unpark());
    }
}

impl Shared {
    fn help(&self, number: usize) {
        let is_wanted = || number < self.wanted_threads.load(Relaxed);
        while !self.is_closed.load(Relaxed) {
            if is_wanted() && spin_until(|| self.unclaimed.load(Relaxed) != 0) {
                while is_wanted() && self.run_a_lane(number) {}
            } else {
                thread::park();
            }
        }
    }

    /// Returns false if none is left. A thread looks for the lane of its own number first, which its cache may still have.
    #[allow(unsafe_code)]
    fn run_a_lane(&self, thread: usize) -> bool {
        let mut unclaimed = self.unclaimed.load(Relaxed);
        let lane = loop {
            if unclaimed == 0 {
                return false;
            }
            // After that it takes the last, which is the least likely to have a thread of its own.
            let lane = if unclaimed & 1 << thread != 0 { thread } else { unclaimed.ilog2() as usize };
            unclaimed = self.unclaimed.fetch_and(!(1 << lane), Acquire);
            if unclaimed & 1 << lane != 0 {
                break lane;
            }
        };
        // SAFETY: this thread has claimed a lane of the present phase, which stored the pointer before it released its
        // lanes, and which does not end before the count below has fallen.
        let job = unsafe { *self.job.load(Relaxed).cast::<Job<'_>>() };
        if let Err(payload) = catch_unwind(AssertUnwindSafe(|| job(lane))) {
            let mut panic = self.panic.lock();
            if panic.as_ref().is_none_or(|&(first, _)| lane < first) {
                *panic = Some((lane, payload));
            }
        }
        if self.unfinished.fetch_sub(1, AcqRel) == 1 && thread != 0 {
            // The caller is now either asleep or yet to look.
            drop(self.panic.lock());
            self.all_finished.notify_one();
        }
        true
    }
}

/// Returns false if it gave up.
fn spin_until(is_over: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !is_over() {
        if began.elapsed() > SPIN {
            return false;
        }
        std::hint::spin_loop();
    }
    true
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;

    use tidewater_host::{Lanes, Post};
    use tidewater_model::hash::mix;

    use super::*;

    fn on_threads(count: usize, threads: usize) -> Lanes {
        Lanes::new(count, Arc::new(Pool::new(threads, 1 << 20, || {}).unwrap()))
    }

    fn work_for(time: Duration) {
        let began = Instant::now();
        while began.elapsed() < time {}
    }

    /// Passes hashes from lane to lane, in phases of all lengths, so that threads are caught asleep, spinning and waking.
    fn churn(lanes: &Lanes, phases: u64, is_paced: bool) -> Vec<u64> {
        let (mut states, mut post) = (Vec::from_iter(0..lanes.count() as u64), Post::new(lanes));
        for phase in 0..phases {
            let pause = |seed: u64| {
                let micros = [0, 0, 0, 1, 15, 25, 150][(mix(seed) % if phase % 200 < 100 { 7 } else { 4 }) as usize];
                work_for(Duration::from_micros(if is_paced { micros } else { 0 }));
            };
            lanes.each(post.senders(), |lane, mail| {
                pause(states[lane]);
                mail.send(states[lane] as usize % lanes.count(), states[lane]);
            });
            pause(phase);
            if phase % 5 == 0 {
                lanes.begin_superstep();
            }
            lanes.each(&mut states, |lane, state| *state = post.to(lane).fold(mix(*state), |sum, it| mix(sum ^ it)));
        }
        states
    }

    #[test]
    fn a_phase_that_has_never_come_before_has_every_thread_from_its_start() {
        let (lanes, begun) = (on_threads(4, 4), AtomicUsize::new(0));
        let have_met = lanes.map(0..4, |_, _| {
            let began = Instant::now();
            begun.fetch_add(1, Relaxed);
            while begun.load(Relaxed) < 4 && began.elapsed() < Duration::from_secs(20) {
                thread::yield_now();
            }
            begun.load(Relaxed) == 4
        });
        assert_eq!(have_met, [true; 4]);
    }

    /// `POOL_PHASES` makes it longer.
    #[test]
    fn many_pools_on_few_cores_run_every_lane_once_and_see_each_others_writes() {
        let phases = std::env::var("POOL_PHASES").map_or(2_000, |text| text.parse().unwrap());
        thread::scope(|scope| {
            for (count, threads) in [(2, 2), (3, 8), (5, 2), (8, 8), (32, 32), (32, 1)] {
                let expected = move || churn(&Lanes::in_turn(count), phases, false);
                scope.spawn(move || assert_eq!(churn(&on_threads(count, threads), phases, true), expected()));
            }
        });
    }

    #[test]
    fn a_long_phase_gets_every_thread() {
        let (lanes, others) = (on_threads(5, 4), Barrier::new(4));
        // The first lane shows how long they are. None of the others can end until all of them have begun.
        lanes.run(&|lane| if lane == 0 { work_for(4 * WORK_PER_THREAD) } else { _ = others.wait() });
    }

    #[test]
    fn a_phase_that_was_long_in_the_last_supersteps_gets_every_thread_at_once() {
        let (lanes, all) = (on_threads(3, 3), Barrier::new(3));
        for superstep in 0..5 {
            lanes.begin_superstep();
            for round in 0..10 {
                lanes.run(&|_| match (round, superstep) {
                    (2, ..4) => work_for(4 * WORK_PER_THREAD),
                    (2, _) => _ = all.wait(),
                    _ => {}
                });
            }
        }
    }

    #[test]
    fn short_phases_stay_on_the_callers_thread() {
        let lanes = on_threads(4, 4);
        let threads_of_phase = |_| HashSet::<_>::from_iter(lanes.map(0..4, |_, _| thread::current().id()));
        let alone = (0..10_000).map(threads_of_phase).filter(|it| *it == HashSet::from([thread::current().id()]));
        // A phase in which the caller loses its core looks long.
        assert!(alone.count() > 9_000);
    }

    #[test]
    fn a_panic_on_another_thread_reaches_the_caller_once_all_lanes_have_ended_and_the_pool_goes_on() {
        let (lanes, others, ended) = (on_threads(4, 3), Barrier::new(3), AtomicUsize::new(0));
        let job = |lane: usize| {
            match lane {
                0 => work_for(4 * WORK_PER_THREAD),
                _ => _ = others.wait(),
            }
            ended.fetch_add(1, Relaxed);
            if lane >= 2 {
                resume_unwind(Box::new(lane));
            }
        };
        let payload = catch_unwind(AssertUnwindSafe(|| lanes.run(&job))).unwrap_err();
        assert_eq!((payload.downcast_ref(), ended.into_inner()), (Some(&2_usize), 4));
        assert_eq!(lanes.map(0..4, |lane, _| lane), [0, 1, 2, 3]);
    }

    #[test]
    fn a_phase_within_a_phase_runs_in_turn() {
        let lanes = on_threads(3, 3);
        assert_eq!(lanes.map(0..3, |outer, _| lanes.map(0..3, |inner, _| outer * inner)[2]), [0, 2, 4]);
    }
}
