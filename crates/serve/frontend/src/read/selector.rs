//! Choosing a replica, and moving to another when it fails.
//!
//! A question goes to the replica that is ahead. If that is silent, it goes to any other as soon as that has passed the
//! floor. The selector knows nothing of what is asked, so reads, pins, feeds and inquiries all fail over in the same way.

pub(crate) use crate::limits::read_selector::LAG_MAX;
use crate::limits::read_selector::SWITCH_DELAY;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, pending, select_ok};
use tidewater_cluster::control::Control;
use tidewater_host::{Runtime, race};
use tidewater_model::Superstep;
use tidewater_protocol::control::{Declaration, REPLICAS_MAX};
use tidewater_protocol::results::{Stamp, Stamped, Summary};

use super::serving::Serving;
use super::view::{ReplicaView, View};
use super::{Answer, READ_LIMIT, READ_RETRY_PAUSE, ReadError, Wanted};

/// One gateway's choice among the replicas, and the floor that they all share.
pub(crate) struct ReplicaSelector {
    runtime: Arc<dyn Runtime>,
    control: Control,
    first_floor: Declaration,
    view: View,
}

impl ReplicaSelector {
    /// The floor starts at the highest superstep that any replica has ever declared, since an earlier run of this
    /// gateway may have shown it.
    pub(super) fn new(runtime: &Arc<dyn Runtime>, control: &Control) -> Self {
        let first_floor = control.read(|state| state.declared());
        let view = View::new(first_floor.superstep, control.read(Serving::of));
        Self { runtime: Arc::clone(runtime), control: control.clone(), first_floor, view }
    }

    /// What is known of the replicas. Whoever hears from a worker notes it there.
    pub(crate) fn view(&self) -> &View {
        &self.view
    }

    /// Keeps up with who may be shown and who lags. It never ends.
    pub(super) async fn keep_judging(&self) {
        join(self.follow_control(), join_all((0..REPLICAS_MAX).map(|replica| self.time_lag(replica)))).await;
    }

    /// One replica's newest summary, unless that is from before anything that may be answered from.
    pub(super) fn latest_of(&self, replica: usize) -> Option<Answer<Arc<Summary>>> {
        let latest = self.view.of(replica)?.into_summary();
        // One of several can be asked to pass a number whose cutoff it has.
        let can_pass = latest.layout.epoch.replicas > 1 && latest.stamp.cutoff >= self.first_floor.cutoff;
        (can_pass || latest.stamp.superstep >= self.first_floor.superstep).then_some(latest)
    }

    /// Waits for a recent enough summary, from any replica.
    pub(super) async fn summary(&self, wanted: Wanted) -> Result<Answer<Arc<Summary>>, ReadError> {
        let recent = race(self.view.recent_summary(wanted), self.rouse(wanted));
        self.runtime.within(wanted.wait, recent).await.ok_or(ReadError::NotYet)
    }

    /// Asks the replica that is ahead, and then the others too, until one answers from a recent enough superstep.
    ///
    /// `ask` fails at once if the question makes no sense for a replica's layout. Its future gives `None` for silence.
    pub(super) async fn read<T, Asking: Future<Output = Option<Stamped<T>>>>(
        &self,
        wanted: Wanted,
        ask: impl Fn(&ReplicaView) -> Result<Asking, ReadError>,
    ) -> Result<Answer<T>, ReadError> {
        let began = self.runtime.now();
        let least = self.view.with_floor(wanted);
        loop {
            let ahead = self.ahead(wanted, began).await?;
            drop(ask(&ahead)?);
            let overtaking = Wanted { min_superstep: least.min_superstep.max(ahead.stamp().superstep), ..least };
            let attempt = async |number| {
                let replica = if number == ahead.number() {
                    ahead.clone()
                } else if let Some(other) =
                    self.runtime.within(SWITCH_DELAY, self.view.reached(number, overtaking)).await
                {
                    other
                } else {
                    self.view.need(least.min_superstep.min(ahead.stamp().superstep));
                    self.runtime.within(READ_LIMIT, self.view.reached(number, least)).await?
                };
                let (stamp, value) = ask(&replica).ok()?.await?;
                self.view.note_answer(&replica.layout().epoch, stamp).then(|| replica.into_answer(stamp, value))
            };
            // A backup that has moved on to a later epoch refuses, and a home that is cut off would use up all the time.
            let moved_on = self.view.epoch_after(&ahead.layout().epoch).map(|()| None);
            if let Some(answer) = race(self.first_answer(ahead.number(), attempt), moved_on).await {
                return Ok(answer);
            }
            self.back_off(wanted, began, READ_RETRY_PAUSE).await?;
        }
    }

    /// Asks all of these replicas at once, for something that waits for a superstep of its own, and takes the first
    /// that is recent enough. The others are dropped.
    pub(super) async fn race_among<T, Asking: Future<Output = Option<(Stamp, T)>>>(
        &self,
        replicas: Range<usize>,
        wanted: Wanted,
        ask: impl Fn(&ReplicaView) -> Asking,
    ) -> Result<T, ReadError> {
        let began = self.runtime.now();
        let least = self.view.with_floor(wanted);
        self.ahead(wanted, began).await?;
        let ask = &ask;
        let attempts = replicas.map(|number| {
            Box::pin(async move {
                loop {
                    if let Some(replica) = self.view.shown(number)
                        && let Some((stamp, value)) = ask(&replica).await
                        && self.view.note_answer(&replica.layout().epoch, stamp)
                        && least.is_met_by(stamp)
                    {
                        return Ok(value);
                    }
                    self.back_off(wanted, began, READ_RETRY_PAUSE * 5).await?;
                }
            })
        });
        select_ok(attempts).await.map(|(value, _)| value)
    }

    /// Asks for something that follows from the log alone, so that any replica's answer will do, whatever the floor.
    pub(super) async fn ask_any<T, Asking: Future<Output = Option<T>>>(
        &self,
        ask: impl Fn(usize) -> Asking,
    ) -> Result<T, ReadError> {
        let ahead = self.view.latest().map_or(0, |latest| latest.number());
        let attempt = async |replica| {
            if replica != ahead {
                self.runtime.sleep(SWITCH_DELAY).await;
            }
            ask(replica).await
        };
        self.first_answer(ahead, attempt).await.ok_or(ReadError::Unavailable)
    }

    /// Waits for a recent enough superstep, for what is left of the wait of a request that `began` then.
    pub(crate) async fn ahead(&self, wanted: Wanted, began: Duration) -> Result<ReplicaView, ReadError> {
        let limit = (began + wanted.wait).saturating_sub(self.runtime.now());
        self.runtime.within(limit, race(self.view.recent(wanted), self.rouse(wanted))).await.ok_or(ReadError::NotYet)
    }

    /// Runs beside a wait for a superstep, and never ends. The replica that declared it may never complete it, so after
    /// a while the others are asked to pass it. An undeclared one is left alone, or long polls would drive supersteps.
    async fn rouse<T>(&self, wanted: Wanted) -> T {
        if self.view.replicas().len() > 1 {
            let superstep = self.view.with_floor(wanted).min_superstep;
            self.rouse_above(superstep).await;
        }
        pending().await
    }

    async fn rouse_above(&self, superstep: Superstep) {
        if self.control.until(|state| (state.declared().superstep >= superstep).then_some(())).await.is_ok() {
            self.runtime.sleep(SWITCH_DELAY).await;
            self.view.need(superstep);
        }
    }

    /// The first answer from any replica. Of two that come together, that of `first` is taken.
    async fn first_answer<T, Asking: Future<Output = Option<T>>>(
        &self,
        first: usize,
        ask: impl Fn(usize) -> Asking,
    ) -> Option<T> {
        let others = self.view.replicas().filter(|&replica| replica != first);
        let attempts = [first].into_iter().chain(others).map(|replica| {
            let asking = ask(replica);
            Box::pin(async move { asking.await.ok_or(()) })
        });
        select_ok(attempts).await.ok().map(|(answer, _)| answer)
    }

    /// Pauses before another attempt, unless a request that `began` then has had its time.
    async fn back_off(&self, wanted: Wanted, began: Duration, pause: Duration) -> Result<(), ReadError> {
        if self.runtime.now() >= began + wanted.wait.max(READ_LIMIT) {
            return Err(ReadError::Unavailable);
        }
        self.runtime.sleep(pause).await;
        Ok(())
    }

    async fn follow_control(&self) {
        let mut serving = self.view.serving();
        while let Ok(changed) = self.control.until(|state| Some(Serving::of(state)).filter(|it| *it != serving)).await {
            self.view.set_serving(changed.clone());
            serving = changed;
        }
    }

    /// A replica lags from when it takes too long to reach another's cutoff, until it has reached one in time.
    async fn time_lag(&self, replica: usize) {
        loop {
            let cutoff = self.view.outpaced(replica).await;
            let level = || self.view.has_cutoff(replica, cutoff);
            let is_late = self.runtime.within(LAG_MAX, level()).await.is_none();
            self.view.set_lagging(replica, is_late);
            level().await;
        }
    }
}
