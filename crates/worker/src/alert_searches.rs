//! How the searches for alerts share one thread.
//!
//! They take turns, so that a long one holds up no short one. But long ones run one after another, since side by side
//! they would all run out of time together.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidewater_host::{Runtime, Semaphore};

use crate::limits::alert_searches::{SEARCH_LIMIT, SHORT_TURNS_MAX};

pub(crate) struct AlertSearches {
    turn: Semaphore,
    long_search: Semaphore,
}

impl AlertSearches {
    pub(crate) fn new() -> Self {
        Self { turn: Semaphore::new(1), long_search: Semaphore::new(1) }
    }

    /// Polls a search in the background, once in each turn. `None` if it ran out of time.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        runtime: &Arc<dyn Runtime>,
        mut search: BoxFuture<'static, T>,
    ) -> Option<T> {
        let taking_turns = async {
            let (mut turns, mut _long_search) = (0, None);
            loop {
                let permit = self.turn.acquire().await;
                let turn = move || {
                    let _permit = permit;
                    search.as_mut().now_or_never().ok_or(search)
                };
                match runtime.offload(turn).await {
                    Ok(found) => return found,
                    Err(rest) => (search, turns) = (rest, turns + 1),
                }
                if turns == SHORT_TURNS_MAX {
                    _long_search = Some(self.long_search.acquire().await);
                }
            }
        };
        runtime.within(SEARCH_LIMIT, taking_turns).await
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tidewater_host::MemoryCluster;

    use super::*;

    #[test]
    fn a_short_search_overtakes_long_ones_of_which_the_first_does_not_wait_for_the_rest() {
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
            searches.run(&runtime, work.boxed()).map(Option::unwrap)
        };
        let ends = cluster.block_on(futures::future::join_all([100, 100, 100, 2].map(search)));
        assert!(ends[3] < 20 && ends[0] < 130 && ends[1] < 230, "{ends:?}");
    }
}
