//! Telling a writer that its updates have no effect, because their ids are closed.
//!
//! Only the leader knows, and an ordinary write must not wait for it. So after each closing of unused ids, a gateway lists
//! how far each source is closed, and from then on asks only about the writes that lie below that. While the leader is
//! silent, the list answers in its place.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_frontend::{ReadError, Reader};
use tidewater_model::{Position, Source};
use tidewater_protocol::sources::{Intent, SourcePage};
use tokio::time::{sleep, timeout};

use super::grants::{LEADER_LIMIT, charge_for_judging};
use crate::cluster::Cluster;
use crate::refusal::Refusal;
use crate::security::Caller;

/// How long a write waits for the leader's answer.
const ANSWER_WAIT: Duration = Duration::from_millis(500);
/// For how long a leader that gave none is not asked.
const SILENCE_PAUSE: Duration = Duration::from_secs(5);
/// How long a closing waits for the superstep that tells every gateway of it.
const CLOSING_WAIT: Duration = Duration::from_secs(1);
/// How often a gateway looks whether its list is out of date.
const LIST_POLL: Duration = Duration::from_millis(100);
/// After making a list, it rests for so many times as long, since a leader may have very many sources.
const RESTS_PER_LIST: u32 = 4;
const PAGE_SOURCES: usize = 1_000;

#[derive(Default)]
pub struct ClosedIds(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// The sources in which ids were closed unused,
    by_source: HashMap<Source, Closed>,
    /// up to the closing at this position at least.
    as_of: Position,
    /// When the leader last failed to answer, and the cutoff at the time.
    silence: Option<(Instant, Position)>,
}

#[derive(Clone, Copy)]
struct Closed {
    /// No id above this was closed unused.
    through: u64,
    /// No id below this is new, nor any at all if there is none.
    lowest_open: Option<u64>,
}

impl ClosedIds {
    /// How many of a write's ids are known not to be new, if any of them may be closed. It must not be logged yet.
    pub async fn count_skipped(&self, cluster: &Cluster, caller: &Caller, intent: &Intent) -> Result<u64, Refusal> {
        let Some((reader, latest)) = cluster.connected().zip(cluster.latest()) else { return Ok(0) };
        let (last_closing, cutoff) = (latest.value.sources.last_closing, latest.stamp.cutoff);
        if last_closing == 0 || self.0.lock().are_open(intent, last_closing) {
            return Ok(0);
        }
        if !self.0.lock().is_leader_silent(cutoff) {
            charge_for_judging(caller, intent).await;
            let answer = timeout(ANSWER_WAIT, reader.repeats_in(intent.clone(), last_closing, ANSWER_WAIT)).await;
            if let Ok(Ok((_, repeats))) = answer {
                let mut sources = intent.lowest_ids().zip(repeats.closed_through);
                return Ok(if sources.any(|((_, lowest), through)| lowest <= through) { repeats.count } else { 0 });
            }
            self.0.lock().silence = Some((Instant::now(), cutoff));
        }
        self.0.lock().count_skipped(intent).ok_or_else(unanswered)
    }

    /// Makes the list anew after each closing that a superstep tells of.
    pub async fn keep_listing(&self, reader: &Reader) -> Infallible {
        loop {
            sleep(LIST_POLL).await;
            let last_closing = reader.latest().map_or(0, |latest| latest.value.sources.last_closing);
            let began = Instant::now();
            if last_closing > self.0.lock().as_of
                && let Ok(by_source) = list(reader, last_closing).await
            {
                *self.0.lock() = Known { by_source, as_of: last_closing, silence: None };
                sleep(RESTS_PER_LIST * began.elapsed().min(LEADER_LIMIT)).await;
            }
        }
    }
}

impl Known {
    fn are_open(&self, intent: &Intent, last_closing: Position) -> bool {
        self.as_of >= last_closing && self.reached_by(intent).next().is_none()
    }

    fn is_leader_silent(&self, cutoff: Position) -> bool {
        self.silence.is_some_and(|(since, then)| then == cutoff && since.elapsed() < SILENCE_PAUSE)
    }

    /// The sources in which a write may have a closed id.
    fn reached_by<'a>(&self, intent: &'a Intent) -> impl Iterator<Item = (&'a Source, Closed)> {
        intent.lowest_ids().filter_map(|(source, lowest)| {
            let closed = *self.by_source.get(source)?;
            (lowest? <= closed.through).then_some((source, closed))
        })
    }

    /// `None` if the write has an id among runs that were closed singly, which only the leader can tell apart.
    fn count_skipped(&self, intent: &Intent) -> Option<u64> {
        self.reached_by(intent).try_fold(0, |count, (source, Closed { through, lowest_open })| {
            let last_seen = lowest_open.map_or(Some(u64::MAX), |open| open.checked_sub(1));
            let skipped = last_seen.map_or(0, |last| intent.count_through(source, last));
            (skipped >= intent.count_through(source, through)).then_some(count + skipped)
        })
    }
}

async fn list(reader: &Reader, position: Position) -> Result<HashMap<Source, Closed>, ReadError> {
    let (mut listed, mut after) = (HashMap::new(), None);
    loop {
        let page = SourcePage { prefix: None, after, owner: None, limit: PAGE_SOURCES };
        let (_, reports) = reader.sources(page, position, LEADER_LIMIT).await?;
        after = reports.get(PAGE_SOURCES - 1).map(|last| last.source.clone());
        let open: HashMap<_, _> = reports.into_iter().map(|report| (report.source, report.lowest_open)).collect();
        let intent = Intent::without_ids(None, open.keys().cloned());
        let (_, repeats) = reader.repeats_in(intent.clone(), position, LEADER_LIMIT).await?;
        for ((source, _), through) in intent.sources().zip(repeats.closed_through) {
            listed.extend(through.map(|through| (source.clone(), Closed { through, lowest_open: open[source] })));
        }
        if after.is_none() {
            return Ok(listed);
        }
    }
}

fn unanswered() -> Refusal {
    Refusal::unavailable("the workers cannot say just now which ids are closed; try again")
}

/// Refuses a closing while the leader is silent, since no superstep would tell the gateways of it.
pub async fn ensure_closable(cluster: &Cluster) -> Result<(), Refusal> {
    let asking = cluster.reader(LEADER_LIMIT).await?.repeats_in(Intent::without_ids(None, []), 0, LEADER_LIMIT);
    timeout(LEADER_LIMIT, asking).await.ok().and_then(Result::ok).map(drop).ok_or_else(unanswered)
}

/// Waits a while for a superstep that has this closing, so that any gateway knows of it when its writer goes on.
pub async fn await_closing(cluster: &Cluster, position: Position) {
    let wanted = tidewater_frontend::Wanted { min_superstep: 0, min_cutoff: position, wait: CLOSING_WAIT };
    if let Some(reader) = cluster.connected() {
        drop(timeout(CLOSING_WAIT, reader.summary(wanted)).await);
    }
}
