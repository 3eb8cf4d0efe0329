//! Shedding reads, instead of letting them queue.
//!
//! A gateway's queue is its runtime's: the connections that have been woken, and not yet polled. Each request learns how
//! long it was there, and behind how many others. Both count, since a process that was paused is late with little to do.
//! A burst is worked off too. Only while most requests have been queueing for a while is the gateway *overloaded*, and
//! refuses the reads that did.
//!
//! A refusal costs nearly as much as an answer, so a client that asks again at once could still keep a gateway from
//! answering anybody. Hence one connection is refused only so often, and in between its reads wait off the queue.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Wake, Waker};
use std::time::Instant;

use futures::task::AtomicWaker;
use parking_lot::Mutex;

use crate::limits::{OVERLOAD_WINDOW, QUEUE_LIMIT, QUEUED_REQUESTS_MIN, REFUSAL_PAUSE};
use crate::refusal::Refusal;

/// What all of a gateway's connections share.
#[derive(Default)]
pub struct Queue {
    /// How many requests have begun.
    begun: AtomicU64,
    /// Only requests that have queued touch it.
    load: Mutex<Load>,
}

#[derive(Default)]
struct Load {
    /// When the present window opened, and how many requests had begun by then.
    window: Option<(Instant, u64)>,
    queued: u64,
    /// In how many windows in a row most requests have queued. Once they are two, a few keep it so.
    busy_windows: u32,
}

/// One connection's place in the queue.
pub struct Place {
    queue: Arc<Queue>,
    task: AtomicWaker,
    state: Mutex<PlaceState>,
}

#[derive(Default)]
struct PlaceState {
    /// When it was woken, if it has not been polled since, and how many requests had begun by then.
    woken: Option<(Instant, u64)>,
    /// Whether it had to queue for its latest turn.
    has_queued: bool,
    refused_at: Option<Instant>,
}

impl Load {
    /// Counts a request that has queued, and returns whether the gateway is overloaded.
    fn note_queued(&mut self, now: Instant, begun: u64) -> bool {
        let (opened_at, begun_before) = *self.window.get_or_insert((now, begun));
        let length = now.saturating_duration_since(opened_at);
        if length >= OVERLOAD_WINDOW {
            let one_in = if self.is_overloaded() { 100 } else { 2 };
            let is_busy = length < 3 * OVERLOAD_WINDOW && self.queued * one_in > begun.saturating_sub(begun_before);
            let busy_windows = if is_busy { self.busy_windows.saturating_add(1) } else { 0 };
            *self = Self { window: Some((now, begun)), queued: 0, busy_windows };
        }
        self.queued += 1;
        self.is_overloaded()
    }

    fn is_overloaded(&self) -> bool {
        self.busy_windows >= 2
    }
}

impl Place {
    pub fn new(queue: &Arc<Queue>) -> Arc<Self> {
        Arc::new(Self { queue: Arc::clone(queue), task: AtomicWaker::new(), state: Mutex::default() })
    }

    /// Runs the connection's work, and times each of its turns in the queue.
    pub async fn timed<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> T {
        let (mut work, waker) = (pin!(work), Waker::from(Arc::clone(self)));
        let polling = poll_fn(|context| {
            self.task.register(context.waker());
            let mut state = self.state.lock();
            state.has_queued = state.woken.take().is_some_and(|(woken_at, begun)| {
                self.begun() >= begun + QUEUED_REQUESTS_MIN && woken_at.elapsed() > QUEUE_LIMIT
            });
            drop(state);
            work.as_mut().poll(&mut Context::from_waker(&waker))
        });
        polling.await
    }

    /// Counts a request as it begins, and refuses it if it may be shed and should be.
    pub async fn admit(&self, may_shed: bool) -> Result<(), Refusal> {
        self.queue.begun.fetch_add(1, Ordering::Relaxed);
        while self.is_in_overload() && may_shed {
            let now = Instant::now();
            let paused_until = self.state.lock().refused_at.map(|at| at + REFUSAL_PAUSE).filter(|&until| until > now);
            let Some(until) = paused_until else {
                self.state.lock().refused_at = Some(now);
                return Err(Refusal::busy("this gateway has more reads than it can answer in time"));
            };
            Box::pin(tokio::time::sleep_until(until.into())).await;
        }
        Ok(())
    }

    fn is_in_overload(&self) -> bool {
        let has_queued = self.state.lock().has_queued;
        has_queued && self.queue.load.lock().note_queued(Instant::now(), self.begun())
    }

    fn begun(&self) -> u64 {
        self.queue.begun.load(Ordering::Relaxed)
    }
}

impl Wake for Place {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.state.lock().woken.get_or_insert_with(|| (Instant::now(), self.begun()));
        self.task.wake();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    /// In each millisecond 100 requests begin, of which so many have queued. Returns how many of those are refused.
    fn refused(spells: &[(u64, u64)]) -> Vec<usize> {
        let (mut load, mut now, mut begun) = (Load::default(), Instant::now(), 0);
        let mut run = |&(milliseconds, queued): &(u64, u64)| {
            let mut refused = 0;
            for _ in 0..milliseconds {
                (now, begun) = (now + Duration::from_millis(1), begun + 100);
                refused += (0..queued).filter(|_| load.note_queued(now, begun)).count();
            }
            refused
        };
        spells.iter().map(&mut run).collect()
    }

    #[test]
    fn bursts_are_worked_off_and_a_standing_queue_is_shed_until_it_is_gone() {
        assert_eq!(refused(&[(150, 100), (500, 0), (150, 100), (500, 0), (5000, 30)]), [0; 5]);
        assert_eq!(refused(&[(300, 100), (1000, 5), (400, 0), (150, 100)]), [10_000, 5000, 0, 0]);
    }

    /// Takes a turn after so long, and behind so many requests, in a gateway that is overloaded.
    fn turn(place: &Arc<Place>, waited: Duration, ahead: u64, may_shed: bool) -> Option<bool> {
        *place.queue.load.lock() = Load { busy_windows: 2, ..Load::default() };
        place.state.lock().woken = Some((Instant::now() - waited, place.begun()));
        place.queue.begun.fetch_add(ahead, Ordering::Relaxed);
        place.timed(place.admit(may_shed)).now_or_never().map(|outcome| outcome.is_ok())
    }

    #[tokio::test]
    async fn only_a_read_that_was_long_behind_many_is_refused_and_the_next_on_its_connection_waits() {
        let (place, long) = (Place::new(&Arc::default()), 100 * QUEUE_LIMIT);
        assert_eq!(turn(&place, long, QUEUED_REQUESTS_MIN - 1, true), Some(true), "the process was paused");
        assert_eq!(turn(&place, long, 10_000, false), Some(true), "it is a write");
        assert_eq!(turn(&place, long, 10_000, true), Some(false));
        place.state.lock().refused_at = Some(Instant::now() + Duration::from_secs(3600));
        assert_eq!(turn(&place, long, 10_000, true), None);
        assert_eq!(turn(&place, long, 0, true), Some(true));
    }
}
