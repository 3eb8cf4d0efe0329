//! Keeps a few calls with wrong dates from emptying a windowed graph. Stream time leaps only on evidence.
//!
//! An insert waits while the [`Rule`] does not allow stream time to go there, and the graph from before a leap is kept.
//! This is a function of the log alone, so replicas agree. `journal/leaps.md` has the reasons.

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
use tidewater_model::leap::{
    Count, ENDED_CALLS_PER_CALL, Estimate, Leap, LeapState, Rule, SLICES_PER_WINDOW, Support, WAITING_CALLS_MAX,
    slice_length, stride,
};
use tidewater_model::{Change, Dating, Edge, Fields, Position, Sender, Time, TimeBasis, VertexId, clock_lead_max};
use tidewater_protocol::results::Waiting;
use tidewater_protocol::sources::Sources;

use self::arrivals::Arrivals;
use self::recent_calls::{RING_SLICES, RecentCalls, shares};
use self::waiting_calls::WaitingCalls;

/// However short the window, the graph from before a leap is kept for so many seconds of real time.
const KEPT_SECONDS_MIN: Time = 3600;

/// Stream time is believed if so many slices of the window have calls, as those of a thin stream do and a trial's do not.
const BELIEVED_SLICES_MIN: usize = 20;

/// However short the window, a stream that is this many seconds behind is at the present.
const LIVE_LAG_MIN: Time = 60;

/// More calls than this could hold no leap back.
const UNDATED_CALLS_MAX: u64 = WAITING_CALLS_MAX * ENDED_CALLS_PER_CALL;

/// A census takes an edge for at most so many calls. A steady stream can pay for a hundred times its own.
const CALLS_PER_EDGE: u64 = 4;

/// A few edges may hold many calls, so a census leaves enough in each slice to hold a lone wrong date back.
const CENSUS_CALLS_MIN: u64 = 2 * SLICES_PER_WINDOW as u64;

/// What the rule remembers of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "LeapState", into = "LeapState")]
pub(super) struct LeapGuard {
    /// 1 once stream time has been at the present. From then on, no leap is longer than the real time that has passed.
    is_live: Checked<u8>,
    recent: RecentCalls,
    waiting: WaitingCalls,
    kept_leap: Option<Leap>,
    /// `None` while the [`released`] rule holds.
    arrivals: Option<Arrivals>,
    /// See [`Support`] for these four.
    estimate: Option<Estimate>,
    counted: u64,
    kept_since: Option<Time>,
    named_leap: Option<(Position, u64)>,
}

/// The guard at work on one record.
pub(super) struct Judge<'a> {
    guard: &'a mut LeapGuard,
    window: Time,
    position: Position,
    dating: Option<Dating>,
    /// Whether this record's dates could harm the graph,
    may_leap: bool,
    /// and whether its inserts need evidence to move stream time.
    may_wait: bool,
    /// The length of the slices of time by which calls are counted.
    slice: Time,
    now: Time,
}

impl LeapGuard {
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
        (self.arrivals, self.counted) = (Some(Arrivals::resume(&support)), self.recent.sum(..));
    }

    /// A released checkpoint does not say where they were counted, so it is the oldest slice that has so many.
    fn slice_of_undated_calls(&self, window: Time, now: Time) -> Option<Time> {
        let oldest = oldest_slice(window, now);
        let full = self.recent.iter().filter(|&(slice, calls)| slice >= oldest && calls >= UNDATED_CALLS_MAX);
        full.map(|(slice, _)| slice).min()
    }

    /// Whether calls may wait on account of an estimate that the graph's size has yet to bound.
    pub(super) fn needs_census(&self, window: Time, now: Time) -> bool {
        let will_estimate = || self.has_released_rule() && self.slice_of_undated_calls(window, now).is_some();
        !self.is_live() && (self.estimate.is_some() || will_estimate())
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
        self.counted = self.counted.saturating_sub(calls - bounded);
    }

    pub(super) fn has_released_rule(&self) -> bool {
        self.arrivals.is_none()
    }

    pub(super) fn is_live(&self) -> bool {
        self.is_live.get() == 1
    }

    pub(super) fn waiting(&self) -> Option<Waiting> {
        self.waiting.summary()
    }

    pub(super) fn kept_leap(&self) -> Option<Leap> {
        self.kept_leap
    }

    pub(super) fn named_leap(&self) -> Option<Position> {
        self.kept_leap.and(self.named_leap).map(|(position, _)| position)
    }

    /// On how many calls stream time rests.
    pub(super) fn counted(&self, window: Time, now: Time) -> u64 {
        let oldest = now.saturating_sub(window) / slice_length(window);
        if self.recent.iter().filter(|(slice, _)| *slice >= oldest).count() >= BELIEVED_SLICES_MIN {
            return u64::MAX;
        }
        if self.arrivals.is_some() { self.counted } else { self.recent.sum(..) }
    }

    pub(super) fn slices(&self) -> BTreeMap<Time, Count> {
        self.recent.iter().map(|(slice, _)| (slice, self.count(slice))).collect()
    }

    /// The latest time at which a writer's lone call would count at once.
    pub(super) fn reach(&self, window: Time, now: Time) -> Time {
        let (slice, limit, rule) = (slice_length(window), now.saturating_add(stride(window)), self.rule(window, now));
        let mut starts = (now / slice..limit / slice).map(|number| (number + 1) * slice);
        starts.find(|&time| !rule.allows(time, 0)).map_or(limit, |time| time - 1)
    }

    fn rule(&self, window: Time, now: Time) -> Rule<impl Fn(Time) -> Count> {
        Rule { window, now, count: |slice| self.count(slice) }
    }

    fn count(&self, slice: Time) -> Count {
        let calls = self.recent.get(slice);
        Count { calls, in_order: self.arrivals.as_ref().map_or(calls, |arrivals| arrivals.in_order(slice)) }
    }

    pub(super) fn judge(&mut self, window: Time, now: Time, position: Position, dating: Option<Dating>) -> Judge<'_> {
        let may_leap = dating.is_some_and(|dating| dating.may_leap(self.is_live()));
        let may_wait = dating.is_some_and(|dating| dating.may_wait(self.is_live()));
        Judge { guard: self, window, position, dating, may_leap, may_wait, slice: slice_length(window), now }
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
        if let Some(arrivals) = self.guard.arrivals.as_mut().filter(|_| self.may_leap) {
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
        self.move_to(time);
        if slices.is_empty() && self.dating.is_some() {
            self.guard.recent.spread(time / self.slice, rows);
            self.guard.counted = self.guard.counted.saturating_add(rows);
        }
    }

    /// Applies the waiting calls that may now count, and returns the stream time after the record.
    pub(super) fn finish(mut self, mut apply: impl FnMut(Change, Option<Fields>)) -> Time {
        let time_max = self.dating.map_or(self.now, |dating| dating.time_max);
        let is_confirmed =
            self.dating.is_some_and(|it| matches!(it.sender, Sender::Operator | Sender::ReleasedOperator));
        if is_confirmed {
            // This comes first, since the operator has not seen what the calls that wait will do.
            self.guard.kept_leap.take_if(|leap| leap.position < self.position && leap.time <= time_max);
            self.guard.counted = if self.now > 0 { u64::MAX } else { 0 };
        }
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
        self.age_hold(present);
        let lag_max = stride(self.window).max(LIVE_LAG_MIN) + clock_lead_max(self.window);
        if present.is_some_and(|present| present <= self.now.saturating_add(lag_max)) {
            self.guard.is_live = Checked::new(1);
        }
        self.now
    }

    /// Gives up the graph from before a leap once both stream time and real time have gone on for a window. Wrong dates
    /// move the first, and only the second gives anyone time to go back.
    fn age_hold(&mut self, present: Option<Time>) {
        let Some(leap) = self.guard.kept_leap else { return };
        let is_old = |present: Time| {
            present.saturating_sub(*self.guard.kept_since.get_or_insert(present)) >= self.window.max(KEPT_SECONDS_MIN)
        };
        let has_aged = self.guard.arrivals.is_none() || present.is_some_and(is_old);
        if has_aged && leap.position < self.position && self.now.saturating_sub(leap.time) >= self.window {
            self.guard.kept_leap = None;
        }
    }

    #[inline]
    fn count(&mut self, time: Time, calls: u64) {
        self.move_to(time);
        if self.dating.is_some() {
            self.guard.recent.add(time / self.slice, calls);
        }
        if self.now - time < self.window {
            self.guard.counted = self.guard.counted.saturating_add(calls);
        }
    }

    /// Every call that moves stream time does so here, so no leap goes unnoted, whoever brings it about.
    #[inline]
    fn move_to(&mut self, time: Time) {
        if time <= self.now {
            return;
        }
        if self.may_leap && self.guard.arrivals.is_some() && self.guard.rule(self.window, self.now).is_leap(time) {
            self.note_leap(time);
        }
        self.now = time;
    }

    /// A second mistake must not cost the graph before the first. But it is the second that an operator is told of, if the
    /// stream in between has lasted a window, and has had more calls than that graph.
    fn note_leap(&mut self, time: Time) {
        let guard = &mut *self.guard;
        let is_outweighed = guard.named_leap.is_none_or(|(_, calls)| guard.counted > calls);
        if guard.kept_leap.is_none_or(|kept| is_outweighed && self.now.saturating_sub(kept.time) >= self.window) {
            guard.named_leap =
                Some((self.position, guard.recent.sum(self.now.saturating_sub(self.window) / self.slice..)));
        }
        let position = guard.kept_leap.map_or(self.position, |kept| kept.position);
        (guard.kept_leap, guard.kept_since, guard.counted) = (Some(Leap { position, time }), None, 0);
    }

    /// Whether a new call that is later than stream time needs no evidence.
    fn is_near(&self, time: Time) -> bool {
        if self.guard.arrivals.is_none() {
            return self.was_near(time);
        }
        time - self.now <= stride(self.window) && self.guard.rule(self.window, self.now).allows(time, 0)
    }

    fn has_evidence(&mut self, time: Time, time_max: Time) -> bool {
        let (Some(arrivals), waiting) = (&self.guard.arrivals, &self.guard.waiting) else {
            return self.was_released(time, time_max);
        };
        let evidence = arrivals.evidence().min(ENDED_CALLS_PER_CALL * waiting.count_until(time_max));
        waiting.len() >= WAITING_CALLS_MAX || self.guard.rule(self.window, self.now).allows(time, evidence)
    }
}

impl From<LeapState> for LeapGuard {
    fn from(state: LeapState) -> Self {
        let arrivals = state.support.as_ref().map(Arrivals::resume);
        let Support { estimate, counted, kept_since, named_leap, .. } = state.support.unwrap_or_default();
        let (is_live, kept_leap) = (Checked::new(state.is_live.into()), state.kept_leap);
        let mut guard =
            Self { is_live, kept_leap, arrivals, estimate, counted, kept_since, named_leap, ..Self::default() };
        state.calls_by_slice.into_iter().for_each(|(slice, calls)| guard.recent.add(slice, calls));
        state.waiting.into_iter().for_each(|(call, fields)| guard.waiting.push(call, fields));
        guard
    }
}

impl From<LeapGuard> for LeapState {
    fn from(guard: LeapGuard) -> Self {
        let LeapGuard { estimate, counted, kept_since, named_leap, .. } = guard;
        Self {
            is_live: guard.is_live(),
            calls_by_slice: guard.recent.iter().collect(),
            waiting: guard.waiting.iter().collect(),
            kept_leap: guard.kept_leap,
            support: guard.arrivals.map(|arrivals| Support {
                estimate,
                counted,
                kept_since,
                named_leap,
                ..arrivals.save()
            }),
        }
    }
}
