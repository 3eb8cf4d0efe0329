//! Keeps a few calls with wrong dates from emptying a windowed graph. Stream time leaps only on evidence.
//!
//! An insert that is more than a [`stride`] ahead of stream time waits, until stream time nears it, or until so many
//! wait that the leap would end at most ten calls for each. So does a nearer one that would end many calls when
//! hardly any have led up to it. This is a function of the log alone, so replicas agree.
//! `journal/leaps.md` has the reasons.

use crate::limits::leader_leap_guard::KEPT_CALLS_MIN;
mod recent_calls;
#[cfg(test)]
mod tests;
mod waiting_calls;

use serde::{Deserialize, Serialize};
use tidewater_graph::Checked;
use tidewater_model::leap::{
    ENDED_CALLS_PER_EARLY_CALL, ENDED_CALLS_PER_NEAR_CALL, Leap, LeapState, WAITING_CALLS_MAX, slice_length, stride,
};
use tidewater_model::{Change, Dating, Edge, Fields, Position, Sender, Time, TimeBasis, VertexId, clock_lead_max};
use tidewater_protocol::results::{Reach, Waiting};

use self::recent_calls::RecentCalls;
use self::waiting_calls::WaitingCalls;

/// However short the window, a stream that is this many seconds behind is at the present.
const LIVE_LAG_MIN: Time = 60;

/// What the rule remembers of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "LeapState", into = "LeapState")]
pub(super) struct LeapGuard {
    /// 1 once stream time has been at the present. From then on, no leap is longer than the real time that has passed.
    is_live: Checked<u8>,
    recent: RecentCalls,
    waiting: WaitingCalls,
    kept_leap: Option<Leap>,
}

/// The guard at work on one record.
pub(super) struct Judge<'a> {
    guard: &'a mut LeapGuard,
    window: Time,
    dating: Option<Dating>,
    /// Whether this record's inserts need evidence to move stream time.
    may_wait: bool,
    /// The length of the slices of time by which calls are counted.
    slice: Time,
    now: Time,
}

impl LeapGuard {
    /// Begins at the log's first dated record. Earlier calls were not counted, so they are taken to be many.
    pub(super) fn new(window: Time, stream_time: Time) -> Self {
        let mut guard = Self::default();
        if stream_time > 0 {
            let slice = stream_time / slice_length(window);
            guard.recent.add(slice, WAITING_CALLS_MAX * ENDED_CALLS_PER_EARLY_CALL);
        }
        guard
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

    /// What a gateway needs to tell a writer which of its calls may wait.
    pub(super) fn reach(&self, window: Time, now: Time) -> Reach {
        let (slice, limit) = (slice_length(window), now.saturating_add(stride(window)));
        // A step's support changes only where one of its three bounds enters another slice.
        let bounds = [window, window.saturating_add(stride(window)), 2 * stride(window)].into_iter().flat_map(|lag| {
            let first = now.saturating_add(slice - now.saturating_sub(lag) % slice);
            (first..=limit).step_by(slice as usize)
        });
        let unsupported = bounds.filter(|&time| !self.supports_step(window, now, time)).min();
        let counting = || self.recent.iter().filter(|(number, _)| *number >= now.saturating_sub(window) / slice);
        let fullest = counting().map(|(_, calls)| calls).max().unwrap_or(0);
        let total = self.recent.sum(now.saturating_sub(window) / slice..);
        let ended_max = total.min(fullest.saturating_mul(u64::from(stride(window).div_ceil(slice))));
        Reach {
            time: unsupported.map_or(limit, |time| time - 1),
            calls_per_stride: (ended_max / ENDED_CALLS_PER_NEAR_CALL).min(WAITING_CALLS_MAX),
        }
    }

    /// Whether enough calls have led up to `time`, which is within a stride of `now`. A few wrong dates could
    /// otherwise climb through the window, each near the last.
    fn supports_step(&self, window: Time, now: Time, time: Time) -> bool {
        let slice_before = |time: Time, lag| time.saturating_sub(lag) / slice_length(window);
        let ended_since = |then| self.recent.sum(slice_before(then, window)..slice_before(time, window));
        if slice_before(now, window) >= slice_before(time, window) || ended_since(now) == 0 {
            return true;
        }
        let leading_up = self.recent.sum(slice_before(time, 2 * stride(window))..);
        leading_up >= WAITING_CALLS_MAX
            || ended_since(time.saturating_sub(stride(window))) <= ENDED_CALLS_PER_NEAR_CALL * (leading_up + 1)
    }

    pub(super) fn judge(&mut self, window: Time, stream_time: Time, dating: Option<Dating>) -> Judge<'_> {
        let may_wait = dating.is_some_and(|dating| dating.may_wait(self.is_live()));
        Judge { guard: self, window, dating, may_wait, slice: slice_length(window), now: stream_time }
    }
}

impl Judge<'_> {
    /// Whether a new call counts at once. If not, it waits.
    #[inline]
    pub(super) fn admit(&mut self, call: Edge, fields: Option<Fields>) -> bool {
        let is_near = !self.may_wait || self.is_near(call.time);
        if is_near {
            self.count(call.time)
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

    /// Counts the rows of a chunk that has taken stream time to where it is. Their times are not known here.
    pub(super) fn count_chunk(&mut self, rows: u64) {
        if self.dating.is_some() {
            self.guard.recent.spread(self.now / self.slice, rows);
        }
    }

    /// Applies the waiting calls that may now count, and returns the stream time after the record at `position`.
    pub(super) fn finish(mut self, position: Position, mut apply: impl FnMut(Change, Option<Fields>)) -> Time {
        let time_max = self.dating.map_or(self.now, |dating| dating.time_max);
        let is_confirmed = self.dating.is_some_and(|dating| dating.sender == Sender::Operator);
        // A call beyond `time_max` was dated by clocks that have since been set back, and is evidence of nothing.
        while let Some(time) = self.guard.waiting.earliest().filter(|&time| time <= time_max) {
            if !self.is_near(time) && !is_confirmed {
                if !self.has_evidence(time, time_max) {
                    break;
                }
                self.note_leap(Leap { position, time });
            }
            let (call, fields) = self.guard.waiting.pop_earliest().expect("it has an earliest time");
            self.count(time);
            apply(Change::Insert(call), fields);
        }

        let is_settled = |leap: &mut Leap| {
            (is_confirmed && leap.time <= time_max) || self.now.saturating_sub(leap.time) >= self.window
        };
        // The rest of a record that leaps may span any time, and is no sign that the leap was right.
        self.guard.kept_leap.take_if(|leap| leap.position < position && is_settled(leap));
        let lag_max = stride(self.window).max(LIVE_LAG_MIN) + clock_lead_max(self.window);
        if self
            .dating
            .is_some_and(|it| it.basis == TimeBasis::Present && it.time_max <= self.now.saturating_add(lag_max))
        {
            self.guard.is_live = Checked::new(1);
        }
        self.now
    }

    #[inline]
    fn count(&mut self, time: Time) {
        self.now = self.now.max(time);
        if self.dating.is_some() {
            self.guard.recent.add(time / self.slice, 1);
        }
    }

    #[inline]
    fn is_near(&self, time: Time) -> bool {
        time <= self.now
            || (time - self.now <= stride(self.window) && self.guard.supports_step(self.window, self.now, time))
    }

    fn has_evidence(&self, time: Time, time_max: Time) -> bool {
        let waiting = &self.guard.waiting;
        waiting.len() >= WAITING_CALLS_MAX
            || self.ended_by(time) <= ENDED_CALLS_PER_EARLY_CALL * waiting.count_until(time_max)
    }

    /// Keeps the graph from before a leap that ends most of it. A second mistake must not cost the graph before the first.
    fn note_leap(&mut self, leap: Leap) {
        let ended = self.ended_by(leap.time);
        let counting = self.guard.recent.sum(self.oldest_slice(self.now)..);
        if let Some(kept) = &mut self.guard.kept_leap {
            kept.time = leap.time;
        } else if ended > KEPT_CALLS_MIN.max(counting / 2) {
            self.guard.kept_leap = Some(leap);
        }
    }

    /// About how many calls would end if stream time went to `time`.
    fn ended_by(&self, time: Time) -> u64 {
        self.guard.recent.sum(self.oldest_slice(self.now)..self.oldest_slice(time))
    }

    fn oldest_slice(&self, stream_time: Time) -> Time {
        stream_time.saturating_sub(self.window) / self.slice
    }
}

impl From<LeapState> for LeapGuard {
    fn from(state: LeapState) -> Self {
        let mut guard =
            Self { is_live: Checked::new(state.is_live.into()), kept_leap: state.kept_leap, ..Self::default() };
        state.calls_by_slice.into_iter().for_each(|(slice, calls)| guard.recent.add(slice, calls));
        state.waiting.into_iter().for_each(|(call, fields)| guard.waiting.push(call, fields));
        guard
    }
}

impl From<LeapGuard> for LeapState {
    fn from(guard: LeapGuard) -> Self {
        Self {
            is_live: guard.is_live(),
            calls_by_slice: guard.recent.iter().collect(),
            waiting: guard.waiting.iter().collect(),
            kept_leap: guard.kept_leap,
        }
    }
}
