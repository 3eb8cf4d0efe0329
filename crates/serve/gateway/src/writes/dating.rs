//! Refusing a write that has a call outside the window's [bounds](tidewater_model::Bounds).

use std::time::Duration;

use axum::http::StatusCode;
use tidewater_frontend::{Dates, Wanted};
use tidewater_model::{Batch, Bounds, Change, Edge, OutOfBounds, Time, date};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::sources::Intent;
use tokio::time::timeout;

use crate::cluster::orders::in_time;
use crate::cluster::{Cluster, START_WAIT};
use crate::refusal::Refusal;

/// What a write's calls are held against. It is taken before they are read.
#[derive(Clone, Copy)]
pub struct Dating {
    has_window: bool,
    /// With a window, `None` only until the first superstep after an upgrade or a restore has shown where that ends.
    dates: Option<Dates>,
    take_old_calls: bool,
}

/// How the calls of one write lie to the window.
pub struct CallDates {
    dating: Dating,
    has_calls: bool,
    /// Whether some are not too old. No end of the window may then suit them all.
    has_newer: bool,
    /// How many have left the window already, and are taken all the same.
    pub late: u64,
    /// Those that are out of bounds in the same way as the first that is.
    refused: Option<Refused>,
    /// The latest time of those that have left the window by its end, and the earliest of the others.
    latest_history: Option<Time>,
    earliest_current: Option<Time>,
}

#[derive(Clone, Copy)]
struct Refused {
    why: OutOfBounds,
    first_row: usize,
    first_time: Time,
    calls: u64,
    latest: Time,
}

impl Dating {
    /// The cluster must have started. With `take_old_calls`, no call is refused for being old.
    pub fn now(cluster: &Cluster, take_old_calls: bool) -> Self {
        let dates = cluster.connected().and_then(|reader| reader.dates());
        Self { has_window: cluster.window().is_some(), dates, take_old_calls }
    }

    pub fn judge_batch(self, batch: &Batch) -> CallDates {
        self.judge((1..).zip(&batch.updates).filter_map(|(row, update)| match update.change {
            Change::Insert(call) => Some((row, call)),
            _ => None,
        }))
    }

    /// Each call comes with its row.
    pub fn judge(self, calls: impl Iterator<Item = (usize, Edge)>) -> CallDates {
        let mut calls = calls.filter(|(_, call)| call.src != call.dst).peekable();
        let has_calls = self.has_window && calls.peek().is_some();
        let (mut late, mut has_newer, mut refused) = (0, false, None);
        let (mut latest_history, mut earliest_current) = (None, None);
        if let Some(Dates { mut bounds, .. }) = self.dates {
            bounds.take_old_calls |= self.take_old_calls;
            for (row, call @ Edge { src, time, .. }) in calls {
                let verdict = bounds.judge(call);
                has_newer |= verdict != Err(OutOfBounds::Old);
                let Err(why) = verdict else {
                    late += u64::from(!bounds.window.counts(src, time, bounds.stream_time));
                    if bounds.window.counts(src, time, bounds.until) {
                        earliest_current = Some(earliest_current.map_or(time, |earliest| time.min(earliest)));
                    } else {
                        latest_history = latest_history.max(Some(time));
                    }
                    continue;
                };
                let so_far =
                    refused.get_or_insert(Refused { why, first_row: row, first_time: time, calls: 0, latest: 0 });
                if so_far.why == why {
                    (so_far.calls, so_far.latest) = (so_far.calls + 1, so_far.latest.max(time));
                }
            }
        }
        CallDates { dating: self, has_calls, has_newer, late, refused, latest_history, earliest_current }
    }
}

impl CallDates {
    /// Whether it was judged by the same end of the window as `dating` would, but for the passing of time.
    pub fn has_end_of(&self, dating: Dating) -> bool {
        let [then, now] = [self.dating, dating].map(|it| it.dates.map(|dates| dates.until));
        then == now
    }

    /// Refuses the write if any call is out of bounds, unless all its ids have been seen: a retry is always safe.
    pub async fn admit(&self, cluster: &Cluster, intent: &Intent) -> Result<(), Refusal> {
        if !self.has_calls {
            return Ok(());
        }
        let reader = cluster.reader(START_WAIT).await?;
        let Some(dates @ Dates { bounds, .. }) = self.dating.dates else {
            let known = timeout(START_WAIT, reader.control().until(ControlState::window_end)).await.is_ok();
            let why = "until the first superstep since its upgrade or restore, this cluster cannot tell where its window ends";
            return Err(if known { moved() } else { Refusal::unavailable(why) });
        };
        let Some(refused) = self.refused else { return Ok(()) };
        let refusal = || refused.refusal(bounds, self.has_newer);
        if refused.why == OutOfBounds::After && bounds.is_now {
            // The sender may be right, and must then try again and not give the call up.
            if refused.first_time <= dates.disputed_max {
                return Err(clocks_in_doubt(bounds.time_max()));
            }
            // Otherwise it may be the retry of calls that an earlier release, or clocks that were ahead, have let in.
            if refused.latest > bounds.stream_time {
                return Err(refusal());
            }
        }
        // An operator may just have moved the window's end through another gateway.
        reader.with_common_floor(Wanted { wait: Duration::ZERO, ..Wanted::default() }).await?;
        let settings = |dates: Dates| (dates.until, dates.bounds.take_old_calls);
        if reader.dates().map(settings) != Some(settings(dates)) {
            return Err(moved());
        }
        let end = cluster.update_log().await?.end_hint().await?;
        let (_, repeats) = cluster.outcomes().await?.look(end, |sources| sources.repeats_in(intent)).await?;
        if repeats == intent.id_count() { Ok(()) } else { Err(refusal()) }
    }

    /// Refuses a stream's calls that would end a replay: they count at the present, and it is over a window behind them.
    pub async fn ensure_no_replay_ends(&self, cluster: &Cluster) -> Result<(), Refusal> {
        let (Some(dates), Some(current)) = (self.dating.dates, self.earliest_current) else { return Ok(()) };
        let reached = |stream_time| self.latest_history.max(dates.bounds.has_calls.then_some(stream_time));
        let left_behind =
            |stream_time| reached(stream_time).filter(|it| current.saturating_sub(*it) > dates.bounds.window.length());
        if !dates.may_be_replaying() || left_behind(dates.bounds.stream_time).is_none() {
            return Ok(());
        }
        // The replay may have come further than the last superstep, or an operator may just have ended it.
        let (reader, min_cutoff) = (cluster.reader(START_WAIT).await?, cluster.confirmed_end().await?);
        let wanted = reader.with_common_floor(Wanted { min_superstep: 0, min_cutoff, wait: START_WAIT }).await?;
        let stream_time = reader.summary(wanted).await?.value.stream_time.time;
        let is_ended = reader.dates().is_some_and(|it| it.bounds.has_calls && !it.may_be_replaying());
        let Some(reached) = left_behind(stream_time).filter(|_| !is_ended) else { return Ok(()) };
        // It names no row, or a feed would give the call up.
        let detail = format!(
            "a call dated {} would end every call of the replay that has reached {}, and all that is still to come of it \
             would count for nothing. If the replay is over, run `tidewater advance now`. Nothing of this batch was applied",
            date(current),
            date(reached)
        );
        Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
    }

    /// To be called last before the write is logged, since a cluster's first calls keep its window from going back.
    pub async fn commit(&self, cluster: &Cluster) -> Result<(), Refusal> {
        let Some(dates) = self.dating.dates.filter(|_| self.has_calls) else { return Ok(()) };
        let committing = cluster.reader(START_WAIT).await?.commit_to(dates, self.earliest_current.is_none());
        if in_time(committing).await? { Ok(()) } else { Err(moved()) }
    }
}

impl Refused {
    fn refusal(self, bounds: Bounds, has_newer: bool) -> Refusal {
        let subject = match self.calls - 1 {
            0 => "this call is".into(),
            others => format!("this call and {others} more are refused, of which the latest is"),
        };
        let why = match self.why {
            OutOfBounds::Old if has_newer => bounds.explain_old_among_newer(self.latest),
            why => bounds.explain(why, self.latest),
        };
        Refusal::bad_row(self.first_row, format!("{subject} {why}"))
    }
}

fn moved() -> Refusal {
    Refusal::unavailable(
        "the end of the window has just been set, and nothing of this write was applied; send it again",
    )
}

fn clocks_in_doubt(time_max: Time) -> Refusal {
    Refusal::unavailable(format!(
        "{}, so an insert needs a `time` of at most {time_max} ({}); {}",
        crate::parse::CLOCKS_IN_DOUBT,
        date(time_max),
        crate::parse::CLOCKS_ADVICE
    ))
}
