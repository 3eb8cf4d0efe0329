//! What a gateway logs of the time with each write, and what it does about calls that are far ahead of stream time.

use std::time::Duration;

use axum::http::StatusCode;
use tidewater_frontend::Reader;
use tidewater_model::leap::{CallTimes, Strays, StreamCounts, WAITING_CALLS_MAX, late_calls_max, stride};
use tidewater_model::{Batch, BulkChunk, Change, Dating, Position, Sender, Time, TimeBasis};
use tidewater_protocol::results::StreamTime;
use tidewater_protocol::sources::Intent;
use tokio::time::timeout;

use super::LEADER_LIMIT;
use super::late_calls::{self, LateCalls};
use crate::cluster::Cluster;
use crate::http::offload;
use crate::parse::Clock;
use crate::refusal::Refusal;

/// How long an acknowledgement waits to hear which of its calls wait.
const VERDICT_WAIT: Duration = Duration::from_millis(250);
/// How long a large batch waits to hear of stream time, if no superstep has any.
const FIRST_VERDICT_WAIT: Duration = Duration::from_secs(2);

/// For a write whose times were held against `clock`. `None` without a window, where time ends no call.
pub fn dating(cluster: &Cluster, clock: Clock, is_checked: bool) -> Option<Dating> {
    let basis = match clock {
        Clock { time_max: Time::MAX, .. } => return None,
        _ if cluster.connected().is_none_or(|reader| reader.is_present_unproven()) => TimeBasis::Unproven,
        Clock { is_in_doubt: true, .. } => TimeBasis::SurelyReached,
        _ => TimeBasis::Present,
    };
    Some(Dating { time_max: clock.time_max, basis, sender: if is_checked { Sender::Importer } else { Sender::Writer } })
}

/// How a batch's dates lie to stream time, by the newest superstep that this gateway has heard of.
#[derive(Default)]
pub struct BatchDates {
    /// How many of its calls have left the window.
    pub late: u64,
    /// The times of those that may have to wait.
    early: Vec<Time>,
    /// Where the others take stream time. `None` if no call is known to have come before the batch.
    reached: Option<Time>,
    objection: Option<Refusal>,
}

impl BatchDates {
    pub(super) fn of(cluster: &Cluster, late_calls: &LateCalls, batch: &Batch, dating: Option<Dating>) -> Self {
        let Some(dating) = dating else { return Self::default() };
        let StreamTime { time, is_live, reach, waiting, .. } = stream_time(cluster);
        let (late, mut objection) = late_calls.judge(cluster, batch, dating.sender == Sender::Importer);
        if !dating.may_wait(is_live) {
            return Self { late, objection, ..Self::default() };
        }
        let rows = (1..).zip(&batch.updates).filter_map(|(row, update)| match update.change {
            Change::Insert(call) if call.src != call.dst => Some((row, call.time)),
            _ => None,
        });
        let times = rows.clone().map(|(_, time)| time);
        // The leader can keep only so many calls from counting.
        if let Some(waiting) = waiting.filter(|waiting| waiting.calls >= WAITING_CALLS_MAX / 2)
            && let Some(window) = cluster.window()
            && let Some(limit) = time_of_most(times.clone().collect()).map(|time| time.saturating_add(stride(window)))
            && let Some((row, _)) = rows.filter(|(_, time)| *time > limit.max(reach)).min_by_key(|(_, time)| *time)
        {
            let why = format!(
                "its time is far ahead of the other calls, and {} such calls wait already. Correct its date, or if they \
                 are right, run `tidewater confirm-time`",
                waiting.calls
            );
            objection.get_or_insert(Refusal::bad_row(row, why));
        }
        let is_unused = |reader: &Reader| reader.control().read(|state| state.declared().record_id.is_none());
        let is_first = time == 0 && (cluster.latest().is_some() || cluster.connected().is_some_and(is_unused));
        let reached = (!is_first).then(|| times.clone().filter(|&time| time <= reach).fold(time, Time::max));
        Self { late, early: times.filter(|&time| time > reach).collect(), reached, objection }
    }

    /// Refuses too long a run of late calls, and stray dates that would add to many waiting calls. A batch whose ids have
    /// all been seen is never refused, since it may be a retry.
    pub async fn admit(&mut self, cluster: &Cluster, intent: &Intent) -> Result<(), Refusal> {
        // A trial call may have come so lately that no superstep has told of it.
        if self.reached.is_none()
            && self.early.len() as u64 > late_calls_max(0)
            && let Some(mut times) = cluster.window().map(CallTimes::new)
            && let Ok(Ok(counts)) = timeout(FIRST_VERDICT_WAIT, stream_counts(cluster)).await
        {
            self.early.iter().for_each(|&time| times.add(time));
            self.objection =
                times.voided_by(&counts).map(|late| late_calls::refusal(late, counts.time, counts.counted));
        }
        let Some(refusal) = self.objection.take() else { return Ok(()) };
        let end = cluster.update_log().await?.end_hint().await?;
        let (_, repeats) = cluster.reader(LEADER_LIMIT).await?.repeats_in(intent.clone(), end, LEADER_LIMIT).await?;
        if repeats.count == intent.id_count() { Ok(()) } else { Err(refusal) }
    }

    /// How many calls wait, now that they are logged at `position`. Only the leader knows. Without its answer, it is
    /// those beyond the first gap of a stride.
    pub async fn count_early(self, cluster: &Cluster, position: Position) -> u64 {
        let Self { mut early, reached, .. } = self;
        early.sort_unstable();
        let Some(&earliest) = early.first() else { return 0 };
        let Some((reader, window)) = cluster.connected().zip(cluster.window()) else { return 0 };
        let step = |now: Time, &time: &Time| if time.saturating_sub(now) <= stride(window) { time } else { now };
        let reached = match timeout(VERDICT_WAIT, reader.stream_counts(position, LEADER_LIMIT)).await {
            Ok(Ok(counts)) => counts.time,
            _ => early.iter().fold(reached.unwrap_or(earliest), step),
        };
        early.iter().filter(|&&time| time > reached).count() as u64
    }
}

/// Refuses a chunk that `tidewater import` would refuse for its dates. Workers read its rows without the leader, so they
/// cannot wait.
pub async fn ensure_timely(
    cluster: &Cluster,
    chunk: &BulkChunk,
    times: CallTimes,
    dating: Dating,
) -> Result<(), Refusal> {
    let StreamTime { is_live, reach, counted, .. } = stream_time(cluster);
    let may_leap = dating.may_leap(is_live) && chunk.latest > Some(reach);
    if !may_leap && chunk.rows <= late_calls_max(counted) {
        return Ok(());
    }
    let counts = stream_counts(cluster).await?;
    let judge = move || {
        if let Some(rows) = times.voided_by(&counts) {
            return Err(late_calls::refusal(rows, counts.time, counts.counted));
        }
        let Some(Strays { after, rows, ended_calls }) = times.strays(&counts).filter(|_| may_leap) else {
            return Ok(());
        };
        let detail = format!(
            "the rows with a time after {after} ({rows} in all) are far ahead of the other calls, and would take about \
             {ended_calls} of those out of the window. If their dates are right, pass trust_times=true"
        );
        Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
    };
    offload(judge).await?
}

/// The leader's counts, once it has read all that is logged.
pub async fn stream_counts(cluster: &Cluster) -> Result<StreamCounts, Refusal> {
    let end = cluster.update_log().await?.end_hint().await?;
    Ok(cluster.reader(LEADER_LIMIT).await?.stream_counts(end, LEADER_LIMIT).await?)
}

pub(super) fn stream_time(cluster: &Cluster) -> StreamTime {
    cluster.latest().map(|latest| latest.value.stream_time).unwrap_or_default()
}

/// The time that nine in ten of these do not pass.
fn time_of_most(mut times: Vec<Time>) -> Option<Time> {
    let rank = (times.len() - times.len() / 10).checked_sub(1)?;
    Some(*times.select_nth_unstable(rank).1)
}
