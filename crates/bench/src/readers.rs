//! Analysts who read on a schedule whatever happens, and watchers who wait for each next superstep.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use serde::Deserialize;
use tidewater_client::{Client, Wanted};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::state::SessionState;
use crate::{Plan, joined};

/// A read that has no answer this long after it was due is a miss.
const READ_LIMIT: Duration = Duration::from_secs(5);
/// Each takes a connection. Further reads queue, and their wait counts.
const READS_AT_ONCE: usize = 256;
/// Reads fall due together at multiples of this.
const TICK_S: f64 = 0.0005;
const WATCH_WAIT_MS: u64 = 500;
const WATCH_PAUSE: Duration = Duration::from_millis(5);

/// Any program's results.
#[derive(Deserialize)]
struct Anything {}

/// Makes all of a plan's reads, and waits for the last.
pub(crate) async fn read(state: Arc<SessionState>, plan: &Plan, start: Duration) {
    let (rate, count) = (plan.reads, (plan.reads * plan.duration.as_secs_f64()) as u64);
    let (subscribers, runtime) = (plan.world.reads(0), Handle::current());
    let client = state.client().with_patience(Duration::ZERO);
    let turns = Arc::new(Semaphore::new(READS_AT_ONCE));
    let (unfinished, mut all_finished) = tokio::sync::mpsc::channel::<()>(1);
    let (_alive, abandoned) = mpsc::channel::<()>();

    // A thread of its own keeps time: the runtime's timers are a millisecond coarse, which would count as latency.
    let pacer = spawn_blocking(move || {
        for (index, id) in (0..count).zip(subscribers) {
            let due = start + Duration::from_secs_f64((index as f64 / rate / TICK_S).floor() * TICK_S);
            if abandoned.recv_timeout(due.saturating_sub(state.now())) != Err(RecvTimeoutError::Timeout) {
                return;
            }
            let (state, client, turns, unfinished) = (state.clone(), client.clone(), turns.clone(), unfinished.clone());
            runtime.spawn(async move {
                let answer = timeout(READ_LIMIT, async {
                    let _turn = turns.acquire().await;
                    client.results::<Anything>(id, None, Wanted::LATEST).await
                });
                let answered = answer.await.is_ok_and(|answer| answer.is_ok()).then(|| state.now());
                state.recorder().read(due, answered);
                drop(unfinished);
            });
        }
    });
    joined(pacer).await;
    all_finished.recv().await;
}

/// Notes when a read of some subscriber first shows each cutoff. It never returns.
pub(crate) async fn watch(state: Arc<SessionState>, client: Client, subscribers: impl Iterator<Item = u64>) {
    let (client, mut superstep) = (client.with_patience(Duration::ZERO), 0);
    for id in subscribers {
        match client.results::<Anything>(id, None, Wanted { wait_ms: WATCH_WAIT_MS, ..Wanted::after(superstep) }).await
        {
            Ok(answer) => {
                superstep = answer.superstep;
                state.recorder().sighted(answer.cutoff, state.now());
            }
            Err(error) => {
                if !error.is_temporary() {
                    tracing::warn!("a read failed: {error}");
                }
                sleep(WATCH_PAUSE).await;
            }
        }
    }
}
