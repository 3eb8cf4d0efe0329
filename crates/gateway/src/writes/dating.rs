//! What a gateway logs of the time with each write, and what it does about calls that are far ahead of stream time.

use std::time::Duration;

use axum::http::StatusCode;
use tidewater_frontend::Reader;
use tidewater_model::leap::{CallTimes, Strays, StreamCounts, WAITING_CALLS_MAX, late_calls_max, stride};
use tidewater_model::{Batch, BulkChunk, Change, Dating, Position, Sender, Time, TimeBasis};
use tidewater_protocol::results::StreamTime;
use tokio::time::timeout;

use super::{LEADER_LIMIT, late_calls};
use crate::cluster::Cluster;
use crate::http::offload;
use crate::parse::Clock;
use crate::refusal::Refusal;

/// How long an acknowledgement waits to hear which of its calls wait.
const VERDICT_WAIT: Duration = Duration::from_millis(250);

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

/// The times of those of a batch's calls that may have to wait, by the newest superstep that this gateway has heard of.
#[derive(Default)]
pub struct EarlyCalls {
    times: Vec<Time>,
    /// Whether no call is known to have come before them.
    are_first: bool,
}

impl EarlyCalls {
    /// Refuses stray dates that would add to many waiting calls, since the leader can keep only so many from counting.
    pub fn of(cluster: &Cluster, batch: &Batch, dating: Option<Dating>) -> Result<Self, Refusal> {
        let StreamTime { is_live, reach, waiting, .. } = stream_time(cluster);
        if !dating.is_some_and(|dating| dating.may_wait(is_live)) {
            return Ok(Self::default());
        }
        let rows = (1..).zip(&batch.updates).filter_map(|(row, update)| match update.change {
            Change::Insert(call) if call.src != call.dst => Some((row, call.time)),
            _ => None,
        });
        let times = rows.clone().map(|(_, time)| time);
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
            return Err(Refusal::bad_row(row, why));
        }
        let is_unused = |reader: &Reader| reader.control().read(|state| state.declared().record_id.is_none());
        let are_first = cluster
            .latest()
            .map_or_else(|| cluster.connected().is_some_and(is_unused), |it| it.value.stream_time.time == 0);
        Ok(Self { times: times.filter(|&time| time > reach).collect(), are_first })
    }

    /// How many wait, now that they are logged at `position`. Only the leader knows, so without its answer all may, but
    /// for those with which a stream begins.
    pub async fn count(self, cluster: &Cluster, position: Position) -> u64 {
        let Self { mut times, are_first } = self;
        let Some((reader, window)) = cluster.connected().zip(times.first().and_then(|_| cluster.window())) else {
            return 0;
        };
        let answer = timeout(VERDICT_WAIT, reader.stream_counts(position, LEADER_LIMIT)).await;
        times.sort_unstable();
        let counted = match answer {
            Ok(Ok(counts)) => times.partition_point(|&time| time <= counts.time),
            _ if are_first => {
                1 + times.array_windows().take_while(|[time, next]| next - time <= stride(window)).count()
            }
            _ => 0,
        };
        (times.len() - counted) as u64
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

fn stream_time(cluster: &Cluster) -> StreamTime {
    cluster.latest().map(|latest| latest.value.stream_time).unwrap_or_default()
}

/// The time that nine in ten of these do not pass.
fn time_of_most(mut times: Vec<Time>) -> Option<Time> {
    let rank = (times.len() - times.len() / 10).checked_sub(1)?;
    Some(*times.select_nth_unstable(rank).1)
}
