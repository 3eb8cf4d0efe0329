//! How a worker shares its time between queries and supersteps.
//!
//! Queries take turns of a few milliseconds, and each turn is followed by a rest as long. So however many there are,
//! together they use at most half a processor, and readers' other questions wait for one turn at most.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidewater_compute::publish::{Pins, Scanner};
use tidewater_host::{Runtime, Semaphore};
use tidewater_protocol::results::PinId;

use crate::limits::scans::{OPEN_PAGES_MAX, PAGE_TIME, TURN, TURN_STEPS_MAX};

/// Gives the scans of queries their turns.
pub(crate) struct ScanScheduler {
    runtime: Arc<dyn Runtime>,
    /// Held for a turn, and for the rest after it.
    turns: Semaphore,
    /// Held by the scans that may keep their pages from one turn to the next.
    open_pages: Semaphore,
}

impl ScanScheduler {
    pub(crate) fn new(runtime: &Arc<dyn Runtime>) -> Self {
        Self { runtime: Arc::clone(runtime), turns: Semaphore::new(1), open_pages: Semaphore::new(OPEN_PAGES_MAX) }
    }

    /// Runs a scan to the end of a page, on the background thread that `thread` guards. `None` if the pin is gone.
    pub(crate) async fn run(
        &self,
        mut scanner: Scanner,
        pins: &Pins,
        pin: PinId,
        thread: &Semaphore,
    ) -> Option<Scanner> {
        let open_page = self.open_pages.acquire().now_or_never();
        let deadline = self.runtime.now() + if open_page.is_some() { PAGE_TIME } else { Duration::ZERO };
        loop {
            let turn = self.turns.acquire().await;
            let permit = thread.acquire().await;
            // The pin is looked up for each turn, so that a long scan does not keep it from being evicted.
            let pinned = pins.renew(pin)?;
            let runtime = Arc::clone(&self.runtime);
            let work = move || {
                let began = runtime.now();
                let mut steps = (0..TURN_STEPS_MAX).take_while(|&step| step == 0 || runtime.now() < began + TURN);
                let has_more = steps.all(|_| scanner.step(&pinned));
                drop(permit);
                // A turn that overran was mostly kept waiting by supersteps, which is rest enough.
                let rest = runtime.sleep((runtime.now() - began).min(2 * TURN));
                runtime.spawn(Box::pin(async move {
                    rest.await;
                    drop(turn);
                }));
                (scanner, has_more)
            };
            let has_more;
            (scanner, has_more) = self.runtime.offload(work).await;
            if !has_more || (self.runtime.now() >= deadline && scanner.can_end_page()) {
                return Some(scanner);
            }
        }
    }
}
