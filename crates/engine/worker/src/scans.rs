//! How a worker shares its time and memory between queries and supersteps.
//!
//! Queries take turns of a few milliseconds, and each turn is followed by a rest as long. So however many there are,
//! together they use at most half a processor, and readers' other questions wait for one turn at most.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidewater_host::{Runtime, Semaphore, SemaphorePermit};
use tidewater_protocol::memory::{ASSUMED_LIMIT_BYTES, QUERIES_PERCENT};
use tidewater_protocol::results::PinId;
use tidewater_publish::{Pinned, Pins, Scanner};

use crate::limits::scans::{OPEN_PAGES_MAX, PAGE_TIME, TURN, TURN_STEPS_MAX};

/// Gives the scans of queries their turns.
pub(crate) struct ScanScheduler {
    runtime: Arc<dyn Runtime>,
    /// Held for a turn, and for the rest after it.
    turns: Semaphore,
    /// Held by the scans that may keep their pages from one turn to the next.
    open_pages: Semaphore,
    budget: Arc<Mutex<Budget>>,
    /// Held by the one page that may be as large as the budget, whatever the others hold.
    large_page: Semaphore,
}

/// The memory of all scans' pages.
struct Budget {
    bytes_max: usize,
    bytes: usize,
    pages: usize,
}

/// One page's part of the budget, until it is dropped.
struct Charge {
    budget: Arc<Mutex<Budget>>,
    bytes: usize,
    large_page: Option<SemaphorePermit>,
}

impl Charge {
    fn new(budget: &Arc<Mutex<Budget>>) -> Self {
        budget.lock().pages += 1;
        Self { budget: Arc::clone(budget), bytes: 0, large_page: None }
    }

    /// Whether the page may go on at this size. When the budget is spent, only those with over an even share must end.
    fn grow_to(&mut self, bytes: usize) -> bool {
        let mut budget = self.budget.lock();
        budget.bytes = budget.bytes - std::mem::replace(&mut self.bytes, bytes) + bytes;
        let shares = if self.large_page.is_some() { 1 } else { budget.pages };
        budget.bytes <= budget.bytes_max || bytes * shares <= budget.bytes_max
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut budget = self.budget.lock();
        budget.bytes -= self.bytes;
        budget.pages -= 1;
    }
}

/// Reads one batch, and returns whether the page goes on. One that is too large ends early, or gives up if it cannot.
fn step(scanner: &mut Scanner, pinned: &Pinned, charge: &mut Charge) -> bool {
    let has_more = scanner.step(pinned);
    let has_room = charge.grow_to(scanner.heap_bytes());
    if scanner.is_closing() {
        return true;
    }
    if !has_room && !scanner.can_end_page() {
        scanner.give_up();
    }
    has_more && has_room
}

impl ScanScheduler {
    pub(crate) fn new(runtime: &Arc<dyn Runtime>, memory_limit: Option<u64>) -> Self {
        let bytes_max = (memory_limit.unwrap_or(ASSUMED_LIMIT_BYTES) / 100 * QUERIES_PERCENT) as usize;
        let budget = Arc::new(Mutex::new(Budget { bytes_max, bytes: 0, pages: 0 }));
        Self {
            runtime: Arc::clone(runtime),
            turns: Semaphore::new(1),
            open_pages: Semaphore::new(OPEN_PAGES_MAX),
            budget,
            large_page: Semaphore::new(1),
        }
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
        let mut charge = Charge::new(&self.budget);
        loop {
            let fetching = scanner.fetch(&*pins.renew(pin)?);
            let fetched = fetching.await;
            let turn = self.turns.acquire().await;
            let permit = thread.acquire().await;
            // The pin is looked up for each turn, so that a long scan does not keep it from being evicted.
            let pinned = pins.renew(pin)?;
            let runtime = Arc::clone(&self.runtime);
            let work = move || {
                let began = runtime.now();
                scanner.supply(&pinned, fetched);
                let mut has_more = true;
                for _ in (0..TURN_STEPS_MAX).take_while(|&taken| taken == 0 || runtime.now() < began + TURN) {
                    has_more = step(&mut scanner, &pinned, &mut charge);
                    if !has_more || scanner.is_waiting() {
                        break;
                    }
                }
                drop(permit);
                // A turn that overran was mostly kept waiting by supersteps, which is rest enough.
                let rest = runtime.sleep((runtime.now() - began).min(2 * TURN));
                runtime.spawn(Box::pin(async move {
                    rest.await;
                    drop(turn);
                }));
                (scanner, charge, has_more)
            };
            let has_more;
            (scanner, charge, has_more) = self.runtime.offload(work).await;
            if scanner.lacks_memory() && charge.large_page.is_none() {
                // It may have lacked only what the others hold.
                scanner = scanner.restart();
                charge.grow_to(0);
                charge.large_page = Some(self.large_page.acquire().await);
            } else if !has_more || (self.runtime.now() >= deadline && scanner.can_end_page()) {
                return Some(scanner);
            }
        }
    }
}
