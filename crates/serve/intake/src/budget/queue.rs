//! Shedding reads, instead of letting them queue.
//!
//! A gateway's queue is its runtime's: the connections that have been woken, and not yet polled. It is long if it would
//! take over 5 ms to work off. No request's own wait would tell that, since the runtime serves most soon and a few very
//! late, and since a process that was paused is late with little to do. A burst is worked off too. Only while most
//! requests have met a long queue for a while is the gateway *overloaded*, and refuses the reads that meet one.
//!
//! A refusal costs nearly as much as an answer, so a client that asks again at once could still keep a gateway from
//! answering anybody. Hence one connection is refused only so often, and in between its reads wait off the queue.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::task::{Context, Wake, Waker};
use std::time::Instant;

use futures::task::AtomicWaker;
use parking_lot::Mutex;

use crate::limits::{LONG_QUEUE_MIN, OVERLOAD_WINDOW, QUEUE_LIMIT, REFUSAL_PAUSE};
use crate::refusal::Refusal;

/// What all of a gateway's connections share.
#[derive(Default)]
pub struct Queue {
    /// For a moment it may be below 0.
    length: AtomicI64,
    /// How many requests have begun.
    begun: AtomicU64,
    /// Only requests that meet a queue touch it.
    load: Mutex<Load>,
}

#[derive(Default)]
struct Load {
    /// When the present window opened, and how many requests had begun by then.
    window: Option<(Instant, u64)>,
    /// The queue that could be worked off in time, at the pace of the last window.
    length_max: i64,
    /// The requests that have met a longer one.
    queued: u64,
    /// In how many windows in a row most did. Once they are two, a few keep it so.
    busy_windows: u32,
}

/// One connection's place in the queue.
pub struct Place {
    queue: Arc<Queue>,
    task: AtomicWaker,
    is_taken: AtomicBool,
    refused_at: Mutex<Option<Instant>>,
}

impl Queue {
    fn is_too_long(&self) -> bool {
        let length = self.length.load(Relaxed);
        length >= LONG_QUEUE_MIN && self.load.lock().is_too_long(length, Instant::now(), self.begun.load(Relaxed))
    }
}

impl Load {
    /// Counts a request that has met this queue, and returns whether it should be shed.
    fn is_too_long(&mut self, length: i64, now: Instant, begun: u64) -> bool {
        let (opened_at, begun_before) = *self.window.get_or_insert((now, begun));
        let (age, requests) = (now.saturating_duration_since(opened_at), begun.saturating_sub(begun_before));
        if age >= OVERLOAD_WINDOW {
            let one_in = if self.is_overloaded() { 100 } else { 2 };
            let is_busy = age < 3 * OVERLOAD_WINDOW && self.queued * one_in > requests;
            *self = Self {
                window: Some((now, begun)),
                length_max: (requests as f64 * QUEUE_LIMIT.div_duration_f64(age)) as i64,
                queued: 0,
                busy_windows: if is_busy { self.busy_windows.saturating_add(1) } else { 0 },
            };
        }
        self.queued += u64::from(length > self.length_max);
        length > self.length_max && self.is_overloaded()
    }

    fn is_overloaded(&self) -> bool {
        self.busy_windows >= 2
    }
}

impl Place {
    /// That of a new connection.
    pub fn new(queue: &Arc<Queue>) -> Arc<Self> {
        let (task, is_taken, refused_at) = Default::default();
        Arc::new(Self { queue: Arc::clone(queue), task, is_taken, refused_at })
    }

    /// Runs the connection's work, which counts in the queue whenever it waits for a thread.
    pub async fn counting<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> T {
        let (mut work, waker) = (pin!(work), Waker::from(Arc::clone(self)));
        let polling = poll_fn(|context| {
            self.task.register(context.waker());
            self.leave();
            work.as_mut().poll(&mut Context::from_waker(&waker))
        });
        polling.await
    }

    /// Counts a request as it begins, and refuses it if it may be shed and should be.
    pub async fn admit(&self, may_shed: bool) -> Result<(), Refusal> {
        self.queue.begun.fetch_add(1, Relaxed);
        if self.queue.is_too_long() && may_shed {
            Box::pin(self.shed_if_overloaded()).await?;
        }
        Ok(())
    }

    /// Refuses a request that has been counted, if it should be shed.
    pub async fn shed_if_overloaded(&self) -> Result<(), Refusal> {
        while self.queue.is_too_long() {
            let now = Instant::now();
            let paused_until = self.refused_at.lock().map(|at| at + REFUSAL_PAUSE).filter(|&until| until > now);
            let Some(until) = paused_until else {
                *self.refused_at.lock() = Some(now);
                return Err(Refusal::busy("this gateway has more reads than it can answer in time"));
            };
            tokio::time::sleep_until(until.into()).await;
        }
        Ok(())
    }

    fn leave(&self) {
        if self.is_taken.swap(false, Relaxed) {
            self.queue.length.fetch_sub(1, Relaxed);
        }
    }
}

impl Wake for Place {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_taken.swap(true, Relaxed) {
            self.queue.length.fetch_add(1, Relaxed);
        }
        self.task.wake();
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    /// In each millisecond 100 requests begin, of which so many meet a queue of this length. Returns how many are refused.
    fn refused(length: i64, spells: &[(u64, u64)]) -> Vec<usize> {
        let (mut load, mut now, mut begun) = (Load::default(), Instant::now(), 0);
        let run = |&(milliseconds, queued): &(u64, u64)| {
            let mut refused = 0;
            for _ in 0..milliseconds {
                (now, begun) = (now + Duration::from_millis(1), begun + 100);
                refused += (0..queued).filter(|_| load.is_too_long(length, now, begun)).count();
            }
            refused
        };
        spells.iter().map(run).collect()
    }

    #[test]
    fn bursts_are_worked_off_and_a_standing_queue_is_shed_until_it_is_gone() {
        assert_eq!(refused(450, &[(5000, 100)]), [0]);
        assert_eq!(refused(550, &[(150, 100), (500, 0), (150, 100), (500, 0), (5000, 30)]), [0; 5]);
        assert_eq!(refused(550, &[(300, 100), (1000, 5), (400, 0), (150, 100)]), [10_000, 5000, 0, 0]);
    }

    #[tokio::test]
    async fn only_a_read_behind_many_is_refused_and_the_next_on_its_connection_waits() {
        let queue = Arc::<Queue>::default();
        let place = Place::new(&queue);
        let is_admitted = |may_shed| {
            *queue.load.lock() = Load { busy_windows: 2, ..Load::default() };
            place.wake_by_ref();
            place.counting(place.admit(may_shed)).now_or_never().map(|outcome| outcome.is_ok())
        };
        let mut others = Vec::from_iter((0..LONG_QUEUE_MIN).map(|_| Place::new(&queue)));
        others.iter().chain(&others).for_each(Wake::wake_by_ref);
        assert_eq!([is_admitted(false), is_admitted(true)], [Some(true), Some(false)]);
        *place.refused_at.lock() = Some(Instant::now() + Duration::from_secs(3600));
        assert_eq!(is_admitted(true), None);
        others.pop();
        assert_eq!(is_admitted(true), Some(true));
    }
}
