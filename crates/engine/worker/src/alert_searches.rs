//! How the searches for alerts share one thread: they take turns, so that a long one holds up no short one.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidewater_host::{Runtime, Semaphore};

pub(crate) struct AlertSearches {
    turn: Semaphore,
}

impl AlertSearches {
    pub(crate) fn new() -> Self {
        Self { turn: Semaphore::new(1) }
    }

    /// Polls a search in the background, once in each turn. Also returns how many turns it had, and their time.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        runtime: &Arc<dyn Runtime>,
        mut search: BoxFuture<'static, T>,
    ) -> (T, usize, Duration) {
        let (mut turns, mut spent) = (0, Duration::ZERO);
        loop {
            let (permit, clock) = (self.turn.acquire().await, Arc::clone(runtime));
            let turn = move || {
                let (_permit, began) = (permit, clock.now());
                (search.as_mut().now_or_never().ok_or(search), clock.now() - began)
            };
            let (outcome, time) = runtime.offload(turn).await;
            (turns, spent) = (turns + 1, spent + time);
            match outcome {
                Ok(found) => return (found, turns, spent),
                Err(rest) => search = rest,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tidewater_host::MemoryCluster;

    use super::*;

    #[test]
    fn a_short_search_overtakes_long_ones_which_share_the_rest_evenly() {
        let cluster = MemoryCluster::default();
        let (runtime, searches, all_turns) = (cluster.host().runtime, AlertSearches::new(), Arc::new(Mutex::new(0)));
        // Each finds how many turns all have had by its end.
        let search = |turns| {
            let all_turns = Arc::clone(&all_turns);
            let work = async move {
                for _ in 0..turns {
                    *all_turns.lock() += 1;
                    futures::pending!();
                }
                *all_turns.lock()
            };
            searches.run(&runtime, work.boxed()).map(|(found, ..)| found)
        };
        let ends = cluster.block_on(futures::future::join_all([100, 100, 100, 2].map(search)));
        assert!(ends[3] < 20 && ends[..3].iter().all(|&end| end > 290), "{ends:?}");
    }
}
