//! Telling a writer that its updates have no effect, because their ids are closed.
//!
//! Only the leader knows, and an ordinary write must not wait for it. So after each closing of unused ids, a gateway asks
//! once for each source how far it is closed, and from then on only about the writes that lie below that.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_model::{Position, Source};
use tidewater_protocol::sources::Intent;
use tokio::time::timeout;

use super::grants::charge_for_judging;
use crate::cluster::Cluster;
use crate::security::Caller;

/// How long a write waits for the leader's answer.
const ANSWER_WAIT: Duration = Duration::from_millis(500);
/// For how long a leader that gave none is not asked.
const SILENCE_PAUSE: Duration = Duration::from_secs(5);
/// How long a closing waits for the superstep that tells every gateway of it.
const CLOSING_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ClosedIds(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// An id above which none was closed unused, and the position that this is as of.
    by_source: HashMap<Source, (Option<u64>, Position)>,
    /// When the leader last failed to answer, and the cutoff at the time.
    silence: Option<(Instant, Position)>,
}

impl ClosedIds {
    /// How many of a write's ids are known not to be new, if any of them may be closed. It must not be logged yet.
    pub async fn count_skipped(&self, cluster: &Cluster, caller: &Caller, intent: &Intent) -> u64 {
        let Some((reader, latest)) = cluster.connected().zip(cluster.latest()) else { return 0 };
        let (last_closing, cutoff) = (latest.value.sources.last_closing, latest.stamp.cutoff);
        if last_closing == 0 || !self.0.lock().must_ask(intent, last_closing, cutoff) {
            return 0;
        }
        charge_for_judging(caller, intent).await;
        let answer = timeout(ANSWER_WAIT, reader.repeats_in(intent.clone(), last_closing, ANSWER_WAIT)).await;
        let mut known = self.0.lock();
        let Ok(Ok((as_of, repeats))) = answer else {
            known.silence = Some((Instant::now(), cutoff));
            return 0;
        };
        let mut may_be_closed = false;
        for ((source, lowest), through) in intent.lowest_ids().zip(repeats.closed_through) {
            may_be_closed |= lowest <= through;
            known.by_source.insert(source.clone(), (through, as_of));
        }
        if may_be_closed { repeats.count } else { 0 }
    }
}

impl Known {
    fn must_ask(&self, intent: &Intent, last_closing: Position, cutoff: Position) -> bool {
        let is_open = |(source, lowest)| {
            self.by_source.get(source).is_some_and(|&(through, as_of)| as_of >= last_closing && lowest > through)
        };
        let is_silent = self.silence.is_some_and(|(since, then)| then == cutoff && since.elapsed() < SILENCE_PAUSE);
        !is_silent && !intent.lowest_ids().all(is_open)
    }
}

/// Waits a while for a superstep that has this closing, so that any gateway knows of it when its writer goes on.
pub async fn await_closing(cluster: &Cluster, position: Position) {
    let wanted = tidewater_frontend::Wanted { min_superstep: 0, min_cutoff: position, wait: CLOSING_WAIT };
    if let Some(reader) = cluster.connected() {
        drop(timeout(CLOSING_WAIT, reader.summary(wanted)).await);
    }
}
