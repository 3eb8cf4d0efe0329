//! How much of the computing thread's time readers get: a tenth at most while it has other work, however many they are.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidewater_host::{Runtime, race};

use crate::Store;

/// One serving takes a few tenths of a millisecond.
const SERVING_WORK: usize = 1 << 15;
const TIME_PER_SERVING: u32 = 10;
/// What readers have not used is kept for them, up to this much. They get it while a superstep waits for others.
const ALLOWANCE_MAX: Duration = Duration::from_millis(8);
/// If it never does, they delay it for a few servings at a time.
const SERVINGS_MAX: usize = 3;

pub(super) struct Pace {
    runtime: Arc<dyn Runtime>,
    /// Readers have had their share of the time until then.
    served_until: Mutex<Duration>,
}

impl Store {
    /// Gives it the clock by which readers' share is measured. Without one, [`Store::serve_share`] serves nobody.
    pub fn pace_readers(&mut self, runtime: &Arc<dyn Runtime>) {
        self.snapshots.pace = Some(Pace { runtime: Arc::clone(runtime), served_until: Mutex::new(runtime.now()) });
    }

    /// Gives readers a millisecond or so, unless they have had their share of the time.
    pub fn serve_share(&self) {
        self.serve_if_due(SERVINGS_MAX);
    }

    /// Returns how long it is until they are due again.
    fn serve_if_due(&self, servings_max: usize) -> Duration {
        let Some(Pace { runtime, served_until }) = &self.snapshots.pace else { return Duration::ZERO };
        let (mut served_until, mut now) = (served_until.lock(), runtime.now());
        *served_until = now.saturating_sub(ALLOWANCE_MAX * TIME_PER_SERVING).max(*served_until);
        for _ in 0..servings_max {
            if *served_until > now {
                break;
            }
            let (began, is_more_wanted) = (now, self.serve(SERVING_WORK));
            now = runtime.now();
            *served_until += (now - began) * TIME_PER_SERVING;
            if !is_more_wanted {
                break;
            }
        }
        served_until.saturating_sub(now)
    }

    /// Gives readers their share for as long as it is polled. So they go on while a superstep is long, or is held up.
    pub async fn serve_shares(&self) -> Infallible {
        let Some(Pace { runtime, .. }) = &self.snapshots.pace else { return std::future::pending().await };
        loop {
            self.snapshots.wait_until(|queue| !queue.jobs.is_empty()).await;
            match self.serve_if_due(1) {
                Duration::ZERO => give_way().await,
                rest => runtime.sleep(rest).await,
            }
        }
    }

    /// Does that while a future waits, so that they hold up neither its frames nor what follows it. If they have long had
    /// nothing they get one serving first, so that a worker which never waits serves too.
    pub async fn serving<T>(&self, future: impl Future<Output = T>) -> T {
        let is_starved =
            |pace: &Pace| *pace.served_until.lock() + ALLOWANCE_MAX * TIME_PER_SERVING < pace.runtime.now();
        if self.snapshots.pace.as_ref().is_some_and(is_starved) {
            self.serve_if_due(1);
        }
        race(future, self.serve_shares().map(|never| match never {})).await
    }

    /// Waits for readers, and serves them once, for a thread that has nothing else to do. Whatever this is raced with is
    /// polled first, so readers get nothing from it while the next superstep is waiting. It uses up what has been kept
    /// for them, or each worker would hold up that superstep by its whole allowance, one after another.
    pub async fn serve_while_idle(&mut self) {
        give_way().await;
        self.wait_for_readers().await;
        self.release_copies();
        let began = self.snapshots.pace.as_ref().map(|pace| (pace, pace.runtime.now()));
        self.serve(SERVING_WORK);
        if let Some((Pace { runtime, served_until }, began)) = began {
            let mut served_until = served_until.lock();
            *served_until = (began + (runtime.now() - began) * TIME_PER_SERVING).max(*served_until);
        }
    }
}

async fn give_way() {
    let mut has_waited = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
