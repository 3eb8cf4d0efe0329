//! Which calls wait because they are far ahead of stream time, as `docs/api.md` defines it.

use std::collections::BTreeMap;

use tidewater_model::leap::LeapState;
use tidewater_model::{Dating, Edge, Fields, Sender, Time, TimeBasis, VertexId, clock_lead_max};

const WAITING_MAX: usize = 30_000;

/// The calls that wait, and what decides whether they must.
#[derive(Clone, Debug)]
pub(crate) struct Leaps {
    window: Time,
    is_live: bool,
    /// By seventieth of the window.
    applied: BTreeMap<Time, u64>,
    waiting: Vec<(Edge, Option<Fields>)>,
}

impl Leaps {
    /// Calls from before the first dated record count as many, made at stream time.
    pub(crate) fn new(window: Time, now: Time) -> Self {
        let mut leaps = Self::resume(window, LeapState::default());
        if now > 0 {
            leaps.count(now, 10 * WAITING_MAX as u64);
        }
        leaps
    }

    pub(crate) fn resume(window: Time, state: LeapState) -> Self {
        let applied = state.calls_by_slice.into_iter().collect();
        Self { window, is_live: state.is_live, applied, waiting: state.waiting }
    }

    pub(crate) fn waiting(&self) -> &[(Edge, Option<Fields>)] {
        &self.waiting
    }

    /// Whether a new call counts at once. Otherwise it is kept.
    pub(crate) fn admit(&mut self, call: Edge, fields: Option<Fields>, now: Time, dating: Dating) -> bool {
        let is_believed = dating.sender != Sender::Writer || (self.is_live && dating.basis != TimeBasis::Unproven);
        let must_wait = !is_believed && self.is_leap(now, call.time);
        if must_wait {
            self.waiting.push((call, fields))
        } else {
            self.count(call.time, 1)
        }
        !must_wait
    }

    pub(crate) fn expire(&mut self, src: VertexId, dst: VertexId) {
        self.waiting.retain(|(call, _)| (call.src, call.dst) != (src, dst));
    }

    /// A chunk's rows count as spread over the last seventy slices, with what is left over in the last.
    pub(crate) fn count_chunk(&mut self, now: Time, rows: u64) {
        let newest = now / self.slice();
        for slice in (0..70).filter_map(|age| newest.checked_sub(age)) {
            *self.applied.entry(slice).or_default() += rows / 70;
        }
        self.count(now, rows % 70);
    }

    /// The calls that stop waiting at the end of a record.
    pub(crate) fn release(&mut self, mut now: Time, dating: Option<Dating>) -> Vec<(Edge, Option<Fields>)> {
        let time_max = dating.map_or(now, |dating| dating.time_max);
        let is_confirmed = dating.is_some_and(|dating| dating.sender == Sender::Operator);
        self.waiting.sort_by_key(|(call, _)| call.time);
        let possible = self.waiting.partition_point(|(call, _)| call.time <= time_max);
        let mut released = 0;
        while released < possible {
            let time = self.waiting[released].0.time;
            let is_held = self.is_leap(now, time)
                && !is_confirmed
                && self.waiting.len() - released < WAITING_MAX
                && self.ended(now, time) > 10 * (possible - released) as u64;
            if is_held {
                break;
            }
            if dating.is_some() {
                self.count(time, 1);
            }
            now = now.max(time);
            released += 1;
        }
        let lag = time_max.saturating_sub(clock_lead_max(self.window)).saturating_sub(now);
        self.is_live |=
            dating.is_some_and(|it| it.basis == TimeBasis::Present) && lag <= self.window.div_ceil(10).max(60);
        self.waiting.drain(..released).collect()
    }

    fn is_leap(&self, now: Time, time: Time) -> bool {
        let tenth = self.window.div_ceil(10);
        let is_lone = || {
            let first = time.saturating_sub(2 * tenth) / self.slice();
            let before: u64 = self.applied.range(first..).map(|(_, calls)| calls).sum();
            before < WAITING_MAX as u64 && self.ended(time.saturating_sub(tenth), time) > 100 * (before + 1)
        };
        time > now && (time - now > tenth || (self.ended(now, time) > 0 && is_lone()))
    }

    fn ended(&self, now: Time, time: Time) -> u64 {
        let [first, end] = [now, time].map(|time| time.saturating_sub(self.window) / self.slice());
        self.applied.range(first..end).map(|(_, calls)| calls).sum()
    }

    fn count(&mut self, time: Time, calls: u64) {
        *self.applied.entry(time / self.slice()).or_default() += calls;
    }

    fn slice(&self) -> Time {
        self.window.div_ceil(70)
    }
}
