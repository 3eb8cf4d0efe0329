//! Calls that are older than the cluster's window. They would count for nothing, so a feed leaves them out, and says so.

use std::time::Duration;

use tidewater_client::Client;
use tidewater_model::{Bounds, Edge, OutOfBounds, Time};
use tidewater_records::PLAUSIBLE_TIME_MIN;
use tokio::time::{Instant, sleep, timeout};

use crate::inserts::Entry;
use crate::kafka::RETRY_PAUSE;
use crate::mapping::Flaw;
use crate::sample::{Sampled, Sampler};
use crate::{CallFeed, Error, Reminder, persist};

/// The cluster takes a call that has aged since it was judged, so stale bounds lose nothing, and calls hardly wait for new.
const RENEW_EVERY: Duration = Duration::from_secs(5);
const RENEWAL_LIMIT: Duration = Duration::from_millis(200);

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
            let old = Vec::from_iter(calls(entries).filter(|&it| is_old(bounds, it) && it.time >= PLAUSIBLE_TIME_MIN));
            let Some(mut latest) = old.iter().map(|call| call.time).max().filter(|_| !self.has_met_window) else {
                break;
            };
            let sampler = Sampler::new(&feed.kafka, &feed.topic, &feed.mapping).await?;
            for partition in sampler.partitions() {
                let note = |record: Sampled| {
                    for call in record.contents.calls {
                        self.has_met_window |= counts(call.edge);
                        latest = if is_old(bounds, call.edge) { latest.max(call.edge.time) } else { latest };
                    }
                };
                sampler.glance(partition, None, note).await?;
                if self.has_met_window {
                    return Ok(());
                }
            }
            if reminder.is_due() {
                let (topic, why) = (&feed.topic, bounds.explain(OutOfBounds::Old, latest));
                tracing::warn!("holding {} old calls, since even the latest in {topic} is {why}", old.len());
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

    /// What to say of a call that the cluster has refused for being dated so late, if an operator can let it in.
    pub fn advice(&self, time: Time) -> Option<String> {
        self.bounds.filter(|it| !it.is_now && time > it.time_max()).map(|it| it.explain(OutOfBounds::After, time))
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

/// A self-call, which has no effect but to use up its id.
pub(crate) fn without_effect(time: Time) -> Edge {
    Edge { src: 0, dst: 0, weight: 1, time }
}

fn is_old(bounds: Bounds, call: Edge) -> bool {
    bounds.judge(call) == Err(OutOfBounds::Old)
}

fn calls(entries: &[Entry]) -> impl Iterator<Item = Edge> {
    entries.iter().flat_map(|entry| &entry.contents.calls).map(|call| call.edge)
}
