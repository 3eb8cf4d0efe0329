//! Calls that are older than the cluster's window. They would count for nothing, so a feed leaves them out, and says so.

use std::time::Duration;

use tidewater_client::Client;
use tidewater_model::{Bounds, Edge, OutOfBounds, Time};
use tidewater_records::PLAUSIBLE_TIME_MIN;
use tokio::time::{Instant, sleep, timeout};

use crate::figures::unix_time;
use crate::inserts::Entry;
use crate::kafka::RETRY_PAUSE;
use crate::mapping::Flaw;
use crate::sample::{Sampled, Sampler};
use crate::{CallFeed, Error, Reminder, persist};

/// The cluster takes a call that has aged since it was judged, so stale bounds lose nothing, and calls hardly wait for new.
const RENEW_EVERY: Duration = Duration::from_secs(5);
const RENEWAL_LIMIT: Duration = Duration::from_millis(200);
/// A window with fewer calls than this shows nothing about where the last one should end.
const TELLING_CALLS_MIN: usize = 100;

pub(crate) struct Dates<'a> {
    client: &'a Client,
    /// `None` if the cluster has no window.
    bounds: Option<Bounds>,
    /// `None` until the cluster has told them.
    asked_at: Option<Instant>,
    /// Whether the topic is known to have a call that counts.
    has_met_window: bool,
}

impl<'a> Dates<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, bounds: None, asked_at: None, has_met_window: false }
    }

    /// Waits while the topic has only old calls. Those are history, for which the window ends at the wrong date, and no
    /// backlog. An import of them would fail.
    pub async fn await_window(&mut self, feed: &CallFeed, entries: &[Entry]) -> Result<(), Error> {
        let mut reminder = Reminder::default();
        while !self.has_met_window
            && let Some(bounds) = self.bounds_for(entries).await?
        {
            let counts = |call: Edge| call.src != call.dst && bounds.judge(call).is_ok();
            self.has_met_window = calls(entries).any(counts);
            let mut old = Vec::from_iter(history(bounds, calls(entries)));
            let held = old.len();
            if self.has_met_window || held == 0 {
                break;
            }
            let sampler = Sampler::new(&feed.kafka, &feed.topic, &feed.mapping).await?;
            for partition in sampler.partitions() {
                let mut latest = Vec::new();
                let note = |record: Sampled| latest.extend(record.contents.calls.iter().map(|call| call.edge));
                sampler.glance(partition, None, note).await?;
                // A topic may run on past a window that ends at a date. A few such calls may only be misdated.
                let beyond = latest.iter().filter(|&&call| is_after(bounds, call)).count();
                if latest.iter().copied().any(counts) || beyond > latest.len() / 2 {
                    self.has_met_window = true;
                    return Ok(());
                }
                old.extend(history(bounds, latest.into_iter()));
            }
            if reminder.is_due()
                && let Some(why) = advice(bounds, OutOfBounds::Old, old)
            {
                tracing::warn!("holding {held} old calls, since even the latest in {} is {why}", feed.topic);
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Makes each old call one that only uses up its id, and returns how many there were. But a date before 1980 among
    /// later ones is a mistake, even in a replay. Another mapping may mend that, so it is a flaw.
    pub async fn leave_out_old(&mut self, entries: &mut [Entry]) -> Result<u64, Error> {
        let Some(bounds) = self.bounds_for(entries).await? else { return Ok(0) };
        let times = calls(entries).filter(|&call| bounds.judge(call).is_ok()).map(|call| call.time);
        let (mut count, reached) = (0, times.fold(bounds.stream_time, Time::max));
        let has_ended =
            |call: Edge| reached >= PLAUSIBLE_TIME_MIN && !bounds.window.counts(call.src, call.time, reached);
        let is_misdated = |call: Edge| {
            call.time < PLAUSIBLE_TIME_MIN && call.src != call.dst && (is_old(bounds, call) || has_ended(call))
        };
        for entry in entries {
            entry.refuse(Flaw::Unreadable("dated 1980 or later, so its time was misread or never set"), is_misdated);
            for call in entry.contents.calls.iter_mut().filter(|call| is_old(bounds, call.edge)) {
                (call.edge, call.fields) = (without_effect(call.edge.time), None);
                count += 1;
            }
        }
        Ok(count)
    }

    /// Makes flaws of the old calls if the window can still be moved to them, so that their ids stay open. Returns what
    /// to say of them.
    pub async fn keep_old(&mut self, entries: &mut [Entry]) -> Result<Option<String>, Error> {
        let Some(bounds) = self.bounds_for(entries).await?.filter(|it| !it.has_calls) else { return Ok(None) };
        if calls(entries).any(|call| call.src != call.dst && bounds.judge(call).is_ok()) {
            return Ok(None);
        }
        let why = advice(bounds, OutOfBounds::Old, history(bounds, calls(entries)).collect());
        entries.iter_mut().for_each(|it| it.refuse(Flaw::Unreadable("within the window"), |call| is_old(bounds, call)));
        Ok(why)
    }

    /// What to say of those of these calls that are dated after the window's end, if an operator can let them in.
    pub fn advice_on_late(&self, entries: &[Entry]) -> Option<String> {
        let bounds = self.bounds?;
        let times = calls(entries).filter(|&call| is_after(bounds, call)).map(|call| call.time);
        advice(bounds, OutOfBounds::After, times.filter(|&time| u64::from(time) <= unix_time()).collect())
    }

    /// Tells the calls that become dead letters for their dates, by the bounds that it last heard.
    pub fn refusals(&self) -> impl Fn(Edge) -> bool + use<> {
        let bounds = self.bounds;
        move |call| {
            bounds.is_some_and(|it| {
                it.judge(call) == Err(OutOfBounds::After) || (call.time < PLAUSIBLE_TIME_MIN && is_old(it, call))
            })
        }
    }

    /// They are fresh if any of these calls is old by them.
    async fn bounds_for(&mut self, entries: &[Entry]) -> Result<Option<Bounds>, Error> {
        let finds_old = |bounds| calls(entries).any(|call| is_old(bounds, call));
        if calls(entries).next().is_none() {
            return Ok(None);
        }
        if self.bounds.is_some_and(|it| !finds_old(it)) && self.asked_at.is_some_and(|at| at.elapsed() >= RENEW_EVERY) {
            self.asked_at = Some(Instant::now());
            if let Ok(Ok(bounds)) = timeout(RENEWAL_LIMIT, self.client.bounds()).await {
                self.bounds = bounds;
            }
        } else if self.asked_at.is_none() || self.bounds.is_some_and(finds_old) {
            self.bounds = persist(|| self.client.bounds()).await?;
            self.asked_at = Some(Instant::now());
        }
        Ok(self.bounds)
    }
}

/// How to let in the calls at these times, in words that follow "the latest is". A window cannot move back, so the date
/// that is advised does not rest on a few strays: its window has at least half as many of the calls as any other.
pub fn advice(bounds: Bounds, why: OutOfBounds, mut times: Vec<Time>) -> Option<String> {
    times.sort_unstable();
    let calls_up_to = |end: Time| {
        let start = end.saturating_sub(bounds.window.length());
        times.partition_point(|&time| time <= end) - times.partition_point(|&time| time < start)
    };
    let most = times.iter().map(|&end| calls_up_to(end)).max()?;
    let end = times.iter().rposition(|&end| most < TELLING_CALLS_MIN || 2 * calls_up_to(end) >= most)?;
    let strays = times.len() - 1 - end;
    let exception = if strays > 0 { format!("(but for {strays} whose dates may be wrong) ") } else { String::new() };
    Some(exception + &bounds.explain(why, times[end]))
}

pub(crate) fn warn_of_late_letters(advice: &str) {
    tracing::warn!(
        "of the calls that are set aside, the latest is {advice}. Restart the feed after that, to try them again"
    );
}

/// A self-call, which has no effect but to use up its id.
pub(crate) fn without_effect(time: Time) -> Edge {
    Edge { src: 0, dst: 0, weight: 1, time }
}

fn is_old(bounds: Bounds, call: Edge) -> bool {
    bounds.judge(call) == Err(OutOfBounds::Old)
}

/// Only a window that ends at a date can be moved on to a call.
fn is_after(bounds: Bounds, call: Edge) -> bool {
    !bounds.is_now && bounds.judge(call) == Err(OutOfBounds::After)
}

/// The times of the old calls that a window could be moved to.
fn history(bounds: Bounds, calls: impl Iterator<Item = Edge>) -> impl Iterator<Item = Time> {
    calls.filter(move |&call| is_old(bounds, call) && call.time >= PLAUSIBLE_TIME_MIN).map(|call| call.time)
}

fn calls(entries: &[Entry]) -> impl Iterator<Item = Edge> {
    entries.iter().flat_map(|entry| &entry.contents.calls).map(|call| call.edge)
}
