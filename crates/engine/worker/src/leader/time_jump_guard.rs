//! Replays what earlier releases logged. They acknowledged a call that was far ahead of stream time, and had it wait until
//! the [`Rule`] allowed stream time to go there. `journal/leaps.md` has their reasons.
//!
//! It is frozen, or their logs would replay to another graph. No write of today's has a [`Dating`], so none waits. A call
//! that is left waiting counts once stream time reaches it, or an operator moves the window's end past it.

mod arrivals;
#[cfg(test)]
mod patterns;
mod recent_calls;
mod released;
#[cfg(test)]
mod tests;
mod waiting_calls;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_graph::Checked;
use tidewater_model::time_jump::{
    Count, ENDED_CALLS_PER_CALL, Estimate, Rule, SLICES_PER_WINDOW, Support, TimeJumpState, WAITING_CALLS_MAX,
    released_lead_max, slice_length, stride,
};
use tidewater_model::{Change, Dating, Edge, Fields, Sender, Time, TimeBasis, VertexId};
use tidewater_protocol::results::Waiting;
use tidewater_protocol::sources::Sources;

use self::arrivals::Arrivals;
use self::recent_calls::{RING_SLICES, RecentCalls, shares};
use self::waiting_calls::WaitingCalls;

/// However short the window, a stream that is this many seconds behind is at the present.
const LIVE_LAG_MIN: Time = 60;

/// More calls than this could hold no jump back.
const UNDATED_CALLS_MAX: u64 = WAITING_CALLS_MAX * ENDED_CALLS_PER_CALL;

/// A census takes an edge for at most so many calls. A steady stream can pay for a hundred times its own.
const CALLS_PER_EDGE: u64 = 4;

/// A few edges may hold many calls, so a census leaves enough in each slice to hold a lone wrong date back.
const CENSUS_CALLS_MIN: u64 = 2 * SLICES_PER_WINDOW as u64;

/// What the rule remembers of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "TimeJumpState", into = "TimeJumpState")]
pub(super) struct TimeJumpGuard {
    /// 1 once stream time has been at the present. From then on, no jump is longer than the real time that has passed.
    is_live: Checked<u8>,
    recent: RecentCalls,
    waiting: WaitingCalls,
    /// `None` while the [`released`] rule holds.
    arrivals: Option<Arrivals>,
    estimate: Option<Estimate>,
}

/// The guard at work on one record.
pub(super) struct Judge<'a> {
    guard: &'a mut TimeJumpGuard,
    window: Time,
    dating: Option<Dating>,
    /// Whether this record's dates could harm the graph,
    may_jump: bool,
    /// and whether its inserts need evidence to move stream time.
    may_wait: bool,
    /// The length of the slices of time by which calls are counted.
    slice: Time,
    now: Time,
}

impl TimeJumpGuard {
    /// Begins at the log's first dated record. The released rule takes all earlier calls to have been made at stream time.
    pub(super) fn new(window: Time, stream_time: Time) -> Self {
        let mut guard = Self::default();
        if stream_time > 0 {
            guard.recent.add(stream_time / slice_length(window), UNDATED_CALLS_MAX);
        }
        guard
    }

    /// Leaves the released rule for good, and replaces its count of undated calls by an [`Estimate`]. The calls so far
    /// count as in order. A guard that `is_new` has counted no others.
    pub(super) fn leave_released_rule(&mut self, window: Time, now: Time, sources: &Sources, is_new: bool) {
        if !self.has_released_rule() {
            return;
        }
        if let Some(newest) = self.slice_of_undated_calls(window, now) {
            let ids =
                sources.seen().map(|(_, run)| (run.end() - run.start()).saturating_add(1)).fold(0, u64::saturating_add);
            // Each real call has an id. If there are ids enough, the slice may hold real ones, and keeps its count.
            if is_new || ids < self.recent.sum(oldest_slice(window, now)..) {
                self.recent.remove(newest, UNDATED_CALLS_MAX);
            }
            let calls = ids.min(UNDATED_CALLS_MAX);
            self.recent.spread(newest, calls);
            self.estimate = Some(Estimate { newest, calls });
        }
        let support = Support { in_order_by_slice: self.recent.iter().collect(), ..Support::default() };
        self.arrivals = Some(Arrivals::resume(&support));
    }

    /// A released checkpoint does not say where they were counted, so it is the oldest slice that has so many.
    fn slice_of_undated_calls(&self, window: Time, now: Time) -> Option<Time> {
        let oldest = oldest_slice(window, now);
        let full = self.recent.iter().filter(|&(slice, calls)| slice >= oldest && calls >= UNDATED_CALLS_MAX);
        full.map(|(slice, _)| slice).min()
    }

    /// Lowers the estimate to what a graph of so many edges is likely to hold.
    pub(super) fn take_census(&mut self, edges: u32) {
        let Some((Estimate { newest, calls }, arrivals)) = self.estimate.take().zip(self.arrivals.as_mut()) else {
            return;
        };
        let bounded = calls.min((CALLS_PER_EDGE * u64::from(edges)).max(CENSUS_CALLS_MIN));
        for ((slice, old), (_, new)) in shares(newest, calls).zip(shares(newest, bounded)) {
            self.recent.remove(slice, old);
            self.recent.add(slice, new);
            arrivals.remove_in_order(slice, old);
            arrivals.add_in_order(slice, new);
        }
    }

    fn has_released_rule(&self) -> bool {
        self.arrivals.is_none()
    }

    pub(super) fn is_live(&self) -> bool {
        self.is_live.get() == 1
    }

    pub(super) fn waiting(&self) -> Option<Waiting> {
        self.waiting.summary()
    }

    fn rule(&self, window: Time, now: Time) -> Rule<impl Fn(Time) -> Count> {
        Rule { window, now, count: |slice| self.count(slice) }
    }

    fn count(&self, slice: Time) -> Count {
        let calls = self.recent.get(slice);
        Count { calls, in_order: self.arrivals.as_ref().map_or(calls, |arrivals| arrivals.in_order(slice)) }
    }

    pub(super) fn judge(&mut self, window: Time, now: Time, dating: Option<Dating>) -> Judge<'_> {
        let may_jump = dating.is_some_and(|dating| dating.may_jump(self.is_live()));
        let may_wait = dating.is_some_and(|dating| dating.may_wait(self.is_live()));
        Judge { guard: self, window, dating, may_jump, may_wait, slice: slice_length(window), now }
    }
}

/// The oldest slice whose count is sure to be kept.
fn oldest_slice(window: Time, now: Time) -> Time {
    (now / slice_length(window)).saturating_sub(RING_SLICES as Time - 1)
}

impl Judge<'_> {
    /// Whether a new call counts at once. If not, it waits.
    #[inline]
    pub(super) fn admit(&mut self, call: Edge, fields: Option<Fields>) -> bool {
        let is_near = !self.may_wait || call.time <= self.now || self.is_near(call.time);
        if let Some(arrivals) = self.guard.arrivals.as_mut().filter(|_| self.may_jump) {
            arrivals.note(self.window, call.time, call.time / self.slice, !is_near);
        }
        if is_near {
            self.count(call.time, 1)
        } else {
            self.guard.waiting.push(call, fields)
        }
        is_near
    }

    /// An expiry removes its edge whole, so it takes the calls that wait too.
    #[inline]
    pub(super) fn expire(&mut self, src: VertexId, dst: VertexId) {
        self.guard.waiting.remove_edge(src, dst);
    }

    /// Counts a chunk of so many new rows, which takes stream time to `time`. Without `slices` their dates are not known.
    pub(super) fn count_chunk(&mut self, slices: &BTreeMap<Time, Count>, rows: u64, time: Time) {
        for (&slice, count) in slices.range(..=time / self.slice) {
            self.count(slice * self.slice, count.calls);
            self.guard.arrivals.iter_mut().for_each(|arrivals| arrivals.add_in_order(slice, count.in_order));
        }
        self.now = self.now.max(time);
        if slices.is_empty() && self.dating.is_some() {
            self.guard.recent.spread(time / self.slice, rows);
        }
    }

    /// Applies the waiting calls that may now count, and returns the stream time after the record.
    pub(super) fn finish(mut self, mut apply: impl FnMut(Change, Option<Fields>)) -> Time {
        let time_max = self.dating.map_or(self.now, |dating| dating.time_max);
        let is_confirmed =
            self.dating.is_some_and(|it| matches!(it.sender, Sender::Operator | Sender::ReleasedOperator));
        // A call beyond `time_max` was dated by clocks that have since been set back, and is evidence of nothing.
        while let Some(time) = self.guard.waiting.earliest().filter(|&time| time <= time_max)
            && (time <= self.now || is_confirmed || self.has_evidence(time, time_max))
        {
            let (call, fields) = self.guard.waiting.pop_earliest().expect("it has an earliest time");
            self.guard.arrivals.iter_mut().for_each(Arrivals::release);
            self.count(time, 1);
            apply(Change::Insert(call), fields);
        }
        if let Some(arrivals) = &mut self.guard.arrivals {
            arrivals.limit_evidence(self.guard.waiting.len());
            arrivals.forget_old(self.now / self.slice);
        }

        let present = self.dating.filter(|dating| dating.basis == TimeBasis::Present).map(|dating| dating.time_max);
        let lag_max = stride(self.window).max(LIVE_LAG_MIN) + released_lead_max(self.window);
        if present.is_some_and(|present| present <= self.now.saturating_add(lag_max)) {
            self.guard.is_live = Checked::new(1);
        }
        self.now
    }

    #[inline]
    fn count(&mut self, time: Time, calls: u64) {
        self.now = self.now.max(time);
        if self.dating.is_some() {
            self.guard.recent.add(time / self.slice, calls);
        }
    }

    /// Whether a new call that is later than stream time needs no evidence.
    fn is_near(&self, time: Time) -> bool {
        if self.guard.arrivals.is_none() {
            return self.was_near(time);
        }
        time - self.now <= stride(self.window) && self.guard.rule(self.window, self.now).allows(time, 0)
    }

    fn has_evidence(&self, time: Time, time_max: Time) -> bool {
        let (Some(arrivals), waiting) = (&self.guard.arrivals, &self.guard.waiting) else {
            return self.was_released(time, time_max);
        };
        let evidence = arrivals.evidence().min(ENDED_CALLS_PER_CALL * waiting.count_until(time_max));
        waiting.len() >= WAITING_CALLS_MAX || self.guard.rule(self.window, self.now).allows(time, evidence)
    }
}

impl From<TimeJumpState> for TimeJumpGuard {
    fn from(state: TimeJumpState) -> Self {
        let arrivals = state.support.as_ref().map(Arrivals::resume);
        let estimate = state.support.and_then(|support| support.estimate);
        let mut guard = Self { is_live: Checked::new(state.is_live.into()), arrivals, estimate, ..Self::default() };
        state.calls_by_slice.into_iter().for_each(|(slice, calls)| guard.recent.add(slice, calls));
        state.waiting.into_iter().for_each(|(call, fields)| guard.waiting.push(call, fields));
        guard
    }
}

impl From<TimeJumpGuard> for TimeJumpState {
    fn from(guard: TimeJumpGuard) -> Self {
        Self {
            is_live: guard.is_live(),
            calls_by_slice: guard.recent.iter().collect(),
            waiting: guard.waiting.iter().collect(),
            kept_time_jump: None,
            support: guard.arrivals.map(|arrivals| Support { estimate: guard.estimate, ..arrivals.save() }),
        }
    }
}
