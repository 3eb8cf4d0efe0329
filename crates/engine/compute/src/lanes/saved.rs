//! Holding a store still for pins and bases, and sharing the computing thread between their readers and supersteps.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use tidewater_host::{Runtime, race};
use tidewater_lanes::{Needs, SERVE_WORK, Store};
use tidewater_protocol::error::EpochError;

use crate::cores::scrubber::Scrubber;
use crate::limits::lanes_saved::{ALLOWANCE_MAX, SERVINGS_MAX, TIME_PER_SERVING};
use crate::publish::HeldGraph;

/// A committed store as it is now, for a pin.
pub fn hold(store: &mut Store) -> HeldGraph {
    HeldGraph::Lanes(store.snapshot(Needs::ALL))
}

/// What the computing thread does for a store besides supersteps: it copies excerpts for readers, and it scrubs.
///
/// While it has nothing else to do, readers get all its time. Otherwise they get a tenth of it,
/// however many they are, and whatever they ask.
pub struct Upkeep {
    runtime: Arc<dyn Runtime>,
    scrubber: Scrubber,
    /// The lane that is being scrubbed.
    scrubbed: usize,
    /// Readers have had their share of the time until then.
    served_until: Duration,
}

impl Upkeep {
    /// It goes by this clock.
    pub fn new(runtime: &Arc<dyn Runtime>) -> Self {
        let scrubber = Scrubber::new(runtime);
        Self { runtime: Arc::clone(runtime), scrubber, scrubbed: 0, served_until: runtime.now() }
    }

    /// Gives readers their share of the time since they last had it. It is to be called a few times in each superstep.
    pub fn serve(&mut self, store: &mut Store) {
        store.release_copies();
        let mut now = self.runtime.now();
        self.served_until = self.served_until.max(now.saturating_sub(ALLOWANCE_MAX * TIME_PER_SERVING));
        // A simulated clock stands still meanwhile, so the servings are counted too.
        for _ in 0..SERVINGS_MAX {
            if self.served_until > now {
                return;
            }
            let (began, is_more_wanted) = (now, store.serve(SERVE_WORK / 4));
            now = self.runtime.now();
            self.served_until += (now - began) * TIME_PER_SERVING;
            if !is_more_wanted {
                return;
            }
        }
    }

    /// Serves and scrubs until it is dropped, which it lets happen every half millisecond. What has changed in memory
    /// causes a panic.
    pub async fn idle(&mut self, store: &mut Store) -> Result<Infallible, EpochError> {
        loop {
            // Under a backlog the next superstep is there already, and readers must not get more for being asked first.
            let readers = give_way().then(|()| store.wait_for_readers()).map(|()| false);
            if race(self.scrubber.turn().map(|()| true), readers).await {
                self.scrub(store);
            } else {
                store.release_copies();
                store.serve(SERVE_WORK / 4);
            }
        }
    }

    fn scrub(&mut self, store: &mut Store) {
        if store.lanes_mut()[self.scrubbed].scrub(Scrubber::WORK) {
            self.scrubbed = (self.scrubbed + 1) % store.lanes().len();
        }
    }
}

/// Lets whatever this is raced with be polled.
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
