//! Refusing a write that has a call outside the window's [bounds](tidewater_model::Bounds).

use std::time::Duration;

use axum::http::StatusCode;
use tidewater_frontend::{Dates, Wanted};
use tidewater_model::{Batch, Bounds, CallTimes, Change, Edge, OutOfBounds, TELLING_CALLS_MIN, Tail, Time, date};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::sources::{Intent, Sources};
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
    /// Whether any counts at the window's end.
    has_current: bool,
    /// Those that are within bounds, in what may be a replay that was given no end.
    replayed: Option<CallTimes>,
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
    pub async fn now(cluster: &Cluster, take_old_calls: bool) -> Result<Self, Refusal> {
        let outcomes = cluster.outcomes().await?;
        let mut dates = cluster.connected().and_then(|reader| reader.dates());
        // The last superstep may lack an import, or have one that has been undone.
        if let Some(Dates { bounds, .. }) = &mut dates
            && cluster.latest().is_none_or(|latest| latest.stamp.cutoff <= outcomes.position())
        {
            bounds.stream_time = outcomes.stream_time().min(bounds.stream_time.max(bounds.time_max()));
        }
        Ok(Self { has_window: cluster.window().is_some(), dates, take_old_calls })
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
        let mut has_current = false;
        let mut replayed = self.dates.filter(|it| it.may_be_replaying()).map(|it| CallTimes::new(it.bounds.window));
        if let Some(Dates { mut bounds, .. }) = self.dates {
            bounds.take_old_calls |= self.take_old_calls;
            for (row, call @ Edge { src, time, .. }) in calls {
                let verdict = bounds.judge(call);
                has_newer |= verdict != Err(OutOfBounds::Old);
                let Err(why) = verdict else {
                    late += u64::from(!bounds.window.counts(src, time, bounds.stream_time));
                    has_current |= bounds.window.counts(src, time, bounds.until);
                    replayed.iter_mut().for_each(|times| times.add(time));
                    continue;
                };
                let so_far =
                    refused.get_or_insert(Refused { why, first_row: row, first_time: time, calls: 0, latest: 0 });
                if so_far.why == why {
                    (so_far.calls, so_far.latest) = (so_far.calls + 1, so_far.latest.max(time));
                }
            }
        }
        CallDates { dating: self, has_calls, has_newer, late, refused, has_current, replayed }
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

    /// Refuses a stream's calls that would end every call of a replay, by taking it on by over a window.
    pub async fn ensure_no_replay_ends(&self, cluster: &Cluster, intent: &Intent) -> Result<(), Refusal> {
        let (Some(Dates { bounds, .. }), Some(times)) = (self.dating.dates, &self.replayed) else { return Ok(()) };
        let find_stray = |stream_time, edges| {
            let is_stray = |&Tail { first, follows_a_gap, calls, counting, .. }: &Tail| {
                let is_live = bounds.until.saturating_sub(first) < bounds.window.length() + bounds.window.step();
                follows_a_gap && ((is_live && self.has_current) || (counting >= TELLING_CALLS_MIN && calls < counting))
            };
            let thin =
                times.thin_tail(stream_time, edges).filter(|tail| tail.last - tail.from > bounds.window.length());
            times.tails(stream_time, edges).find(is_stray).or(thin)
        };
        let (outcomes, latest) = (cluster.outcomes().await?, |sources: &Sources| sources.timeline().latest());
        outcomes.await_current().await?;
        let (_, stream_time) = outcomes.look(0, latest).await?;
        let may_leap = |tail: Tail| tail.last - tail.from > bounds.window.length();
        if !times.tails(stream_time, 0).any(may_leap) || find_stray(stream_time, u32::MAX.into()).is_none() {
            return Ok(());
        }
        // Another gateway may just have taken the replay further, or an operator may have ended it.
        let look = |sources: &Sources| (latest(sources), sources.repeats_in(intent) == intent.id_count());
        let (min_cutoff, (stream_time, is_retry)) = outcomes.look(cluster.confirmed_end().await?, look).await?;
        let reader = cluster.reader(START_WAIT).await?;
        let wanted = reader.with_common_floor(Wanted { min_superstep: 0, min_cutoff, wait: START_WAIT }).await?;
        if is_retry || reader.dates().is_some_and(|it| it.bounds.has_calls && !it.may_be_replaying()) {
            return Ok(());
        }
        let edges = reader.summary(wanted).await?.value.edges();
        let Some(Tail { from, last, .. }) = find_stray(stream_time, edges) else { return Ok(()) };
        // It names no row, or a feed would give the call up.
        let detail = format!(
            "a call dated {} would end every call of the replay that has reached {}, and all that is still to come of it \
             would count for nothing. If the date is right, send the earlier calls first. Then import the next ones as a \
             file, or end this check with `tidewater advance now`. Nothing of this batch was applied",
            date(last),
            date(from)
        );
        Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
    }

    /// To be called last before the write is logged, since a cluster's first calls keep its window from going back.
    pub async fn commit(&self, cluster: &Cluster) -> Result<(), Refusal> {
        let Some(dates) = self.dating.dates.filter(|_| self.has_calls) else { return Ok(()) };
        let committing = cluster.reader(START_WAIT).await?.commit_to(dates, !self.has_current);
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
