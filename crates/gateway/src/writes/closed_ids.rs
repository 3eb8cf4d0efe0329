//! Telling a writer that its updates have no effect, because their ids are closed.
//!
//! Only the leader knows, and an ordinary write must not wait for it. So after each closing of unused ids, a gateway asks
//! once for each source how far it is closed, and from then on only about the writes that lie below that.
//! If the leader does not say, the write is refused, since a plain acknowledgement could be false.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_frontend::Reader;
use tidewater_model::{Position, Source};
use tidewater_protocol::sources::{Intent, Repeats};
use tokio::time::timeout;

use super::grants::{LEADER_LIMIT, charge_for_judging};
use crate::cluster::Cluster;
use crate::refusal::Refusal;
use crate::security::Caller;

/// How long a closing waits for the superstep that tells every gateway of it.
const CLOSING_WAIT: Duration = Duration::from_secs(1);

/// For each source, an id above which none was closed unused, and the position that this is as of.
#[derive(Default)]
pub struct ClosedIds(Mutex<HashMap<Source, (Option<u64>, Position)>>);

impl ClosedIds {
    /// How many of a write's ids are not new, if any of them may be closed. It must not be logged yet.
    pub async fn count_skipped(&self, cluster: &Cluster, caller: &Caller, intent: &Intent) -> Result<u64, Refusal> {
        let Some((reader, latest)) = cluster.connected().zip(cluster.latest()) else { return Ok(0) };
        let last_closing = latest.value.sources.last_closing;
        if last_closing == 0 || self.are_open(intent, last_closing) {
            return Ok(0);
        }
        let (as_of, repeats) = ask_leader(reader, caller, intent, last_closing).await?;
        let (mut known, mut may_be_closed) = (self.0.lock(), false);
        for ((source, lowest), through) in intent.lowest_ids().zip(repeats.closed_through) {
            may_be_closed |= lowest <= through;
            known.insert(source.clone(), (through, as_of));
        }
        Ok(if may_be_closed { repeats.count } else { 0 })
    }

    fn are_open(&self, intent: &Intent, last_closing: Position) -> bool {
        let known = self.0.lock();
        intent.lowest_ids().all(|(source, lowest)| {
            known.get(source).is_some_and(|&(through, as_of)| as_of >= last_closing && lowest > through)
        })
    }
}

async fn ask_leader(
    reader: &Reader,
    caller: &Caller,
    intent: &Intent,
    position: Position,
) -> Result<(Position, Repeats), Refusal> {
    charge_for_judging(caller, intent).await;
    let answer = timeout(LEADER_LIMIT, reader.repeats_in(intent.clone(), position, LEADER_LIMIT)).await;
    let silent = || Refusal::unavailable("the workers cannot say just now which ids are closed; try again");
    answer.ok().and_then(Result::ok).ok_or_else(silent)
}

/// Refuses a closing while the leader is silent, since no superstep would tell the gateways of it.
pub async fn ensure_closable(cluster: &Cluster, caller: &Caller, source: &Source) -> Result<(), Refusal> {
    let intent = Intent::without_ids(caller.name.as_deref(), [source.clone()]);
    ask_leader(cluster.reader(LEADER_LIMIT).await?, caller, &intent, 0).await.map(drop)
}

/// Waits a while for a superstep that has this closing, so that any gateway knows of it when its writer goes on.
pub async fn await_closing(cluster: &Cluster, position: Position) {
    let wanted = tidewater_frontend::Wanted { min_superstep: 0, min_cutoff: position, wait: CLOSING_WAIT };
    if let Some(reader) = cluster.connected() {
        drop(timeout(CLOSING_WAIT, reader.summary(wanted)).await);
    }
}
