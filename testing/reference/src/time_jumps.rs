//! Which calls wait, among those that earlier releases logged, because they are far ahead of stream time. It is frozen.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_model::time_jump::{Count, Estimate, TimeJumpState, released_lead_max};
use tidewater_model::{Dating, Edge, Fields, Sender, Time, TimeBasis, VertexId};

const WAITING_MAX: usize = 30_000;
const UNDATED_MAX: u64 = 300_000;

/// The calls that wait, and what decides whether they must.
#[derive(Clone, Debug)]
pub(crate) struct TimeJumps {
    window: Time,
    is_live: bool,
    /// By seventieth of the window.
    applied: BTreeMap<Time, u64>,
    waiting: Vec<(Edge, Option<Fields>)>,
    /// `None` while only earlier builds have written to the log, whose rule then holds.
    order: Option<Order>,
}

/// What is known of the order in which calls came.
#[derive(Clone, Debug, Default)]
struct Order {
    previous: Time,
    evidence: u64,
    doubt: u64,
    /// By seventieth of the window.
    in_order: BTreeMap<Time, u64>,
    estimate: Option<Estimate>,
}

impl TimeJumps {
    /// Earlier builds took the calls from before the first dated record for the greatest number, all made at stream time.
    pub(crate) fn new(window: Time, now: Time) -> Self {
        let mut time_jumps = Self::resume(window, TimeJumpState::default());
        if now > 0 {
            time_jumps.count(now, UNDATED_MAX);
        }
        time_jumps
    }

    pub(crate) fn resume(window: Time, state: TimeJumpState) -> Self {
        let applied = state.calls_by_slice.into_iter().collect();
        let order = state.support.map(|it| Order {
            previous: it.previous,
            evidence: it.evidence,
            doubt: it.doubt,
            estimate: it.estimate,
            in_order: it.in_order_by_slice.into_iter().collect(),
        });
        Self { window, is_live: state.is_live, applied, waiting: state.waiting, order }
    }

    /// To be called before each dated record. From this build's first on, the undated calls count as one for each of
    /// the `ids`, spread over a window, and after a census as at most four for each edge, or 140. The earlier count
    /// stays beside that if it could be of real calls.
    pub(crate) fn begin(&mut self, sender: Sender, now: Time, is_new: bool, ids: impl Fn() -> u64) {
        if self.order.is_none() && !sender.is_released() {
            let oldest = (now / self.slice()).saturating_sub(127);
            let mut recent = self.applied.range(oldest..);
            let newest = recent.find(|(_, calls)| **calls >= UNDATED_MAX).map(|(slice, _)| *slice);
            let estimate = newest.map(|newest| Estimate { newest, calls: ids().min(UNDATED_MAX) });
            if let Some(Estimate { newest, calls }) = estimate {
                if is_new || ids() < sum(&self.applied, oldest..Time::MAX) {
                    *self.applied.entry(newest).or_default() -= UNDATED_MAX;
                }
                respread(&mut self.applied, newest, 0, calls);
            }
            self.order = Some(Order { in_order: self.applied.clone(), estimate, ..Order::default() });
        }
        if let (Sender::Census { edges }, Some(order)) = (sender, &mut self.order)
            && let Some(Estimate { newest, calls }) = order.estimate.take()
        {
            for counts in [&mut self.applied, &mut order.in_order] {
                respread(counts, newest, calls, calls.min((4 * u64::from(edges)).max(140)));
            }
        }
    }

    pub(crate) fn waiting(&self) -> &[(Edge, Option<Fields>)] {
        &self.waiting
    }

    /// Whether a new call counts at once. Otherwise it is kept.
    pub(crate) fn admit(&mut self, call: Edge, fields: Option<Fields>, now: Time, dating: Dating) -> bool {
        let is_guarded = !self.is_live || dating.basis == TimeBasis::Unproven;
        let tenth = self.window.div_ceil(10);
        let is_early = || match &self.order {
            Some(order) => call.time > now.saturating_add(tenth) || !self.is_allowed(order, now, call.time, 0),
            None => self.is_time_jump(now, call.time),
        };
        let must_wait = is_guarded && matches!(dating.sender, Sender::Writer | Sender::ReleasedWriter) && is_early();
        let slice = call.time / self.slice();
        if let Some(order) = self.order.as_mut().filter(|_| is_guarded) {
            order.evidence = if must_wait { order.evidence + 10 } else { order.evidence.saturating_sub(1) };
            order.doubt += 10 * u64::from(must_wait && call.time.saturating_add(tenth) < order.previous);
            *order.in_order.entry(slice).or_default() += u64::from(call.time.abs_diff(order.previous) <= tenth);
            order.previous = call.time;
        }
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

    /// Counts a chunk's rows as its record dates them, if it does and any of them are new.
    pub(crate) fn count_chunk(&mut self, now: Time, new_rows: u64, slices: &BTreeMap<Time, Count>) {
        if slices.is_empty() || new_rows == 0 {
            let newest = now / self.slice();
            return respread(&mut self.applied, newest, 0, new_rows);
        }
        for (&slice, count) in slices.range(..=now / self.slice()) {
            *self.applied.entry(slice).or_default() += count.calls;
            if let Some(order) = &mut self.order {
                *order.in_order.entry(slice).or_default() += count.in_order;
            }
        }
    }

    /// The calls that stop waiting at the end of a record.
    pub(crate) fn release(&mut self, mut now: Time, dating: Option<Dating>) -> Vec<(Edge, Option<Fields>)> {
        let time_max = dating.map_or(now, |dating| dating.time_max);
        let is_confirmed =
            dating.is_some_and(|dating| matches!(dating.sender, Sender::Operator | Sender::ReleasedOperator));
        self.waiting.sort_by_key(|(call, _)| call.time);
        let possible = self.waiting.partition_point(|(call, _)| call.time <= time_max);
        let mut released = 0;
        while released < possible {
            let time = self.waiting[released].0.time;
            let others = (possible - released) as u64;
            let is_held = match &self.order {
                Some(order) => !self.is_allowed(order, now, time, order.evidence.min(10 * others)),
                None => self.is_time_jump(now, time) && self.ended(now, time) > 10 * others,
            };
            if is_held && !is_confirmed && self.waiting.len() - released < WAITING_MAX {
                break;
            }
            if dating.is_some() {
                self.count(time, 1);
            }
            now = now.max(time);
            released += 1;
            if let Some(order) = &mut self.order {
                order.evidence = order.evidence.saturating_sub(if order.doubt > 0 { 11 } else { 10 });
                order.doubt = order.doubt.saturating_sub(1);
            }
        }
        let left = (self.waiting.len() - released) as u64;
        if let Some(order) = &mut self.order {
            order.evidence = order.evidence.min(10 * left);
            order.doubt = order.doubt.min(order.evidence);
        }
        let lag = time_max.saturating_sub(released_lead_max(self.window)).saturating_sub(now);
        self.is_live |=
            dating.is_some_and(|it| it.basis == TimeBasis::Present) && lag <= self.window.div_ceil(10).max(60);
        self.waiting.drain(..released).collect()
    }

    /// Whether enough calls speak for a move, counted from each slice of the last four fifths of the window.
    fn is_allowed(&self, order: &Order, now: Time, time: Time, evidence: u64) -> bool {
        let tenth = self.window.div_ceil(10);
        let is_near = time <= now.saturating_add(tenth);
        let [from, to] = [now, time].map(|time| time / self.slice());
        let [window, tenth] = [self.window, tenth].map(|seconds| seconds.div_ceil(self.slice()));
        let ended = |start: Time| sum(&self.applied, start.saturating_sub(window)..to.saturating_sub(window));
        let credit = evidence.max(if is_near { 100 } else { 10 });
        let is_paid = |start: Time| {
            let since = start + 1..from + 1;
            (is_near && to - start <= 2 * tenth)
                || ended(start) <= 10 * sum(&self.applied, since.clone()) + 90 * sum(&order.in_order, since) + credit
        };
        to <= from || ended(from) == 0 || (from.saturating_sub(window * 4 / 5)..=from).all(is_paid)
    }

    /// Whether earlier builds had a call wait.
    fn is_time_jump(&self, now: Time, time: Time) -> bool {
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
        sum(&self.applied, first..end)
    }

    fn count(&mut self, time: Time, calls: u64) {
        *self.applied.entry(time / self.slice()).or_default() += calls;
    }

    fn slice(&self) -> Time {
        self.window.div_ceil(70)
    }
}

/// Spreads `new` calls in place of `old` ones over seventy slices, with what is left over in the newest.
fn respread(counts: &mut BTreeMap<Time, u64>, newest: Time, old: u64, new: u64) {
    for slice in (0..70).filter_map(|age| newest.checked_sub(age)) {
        let share = |calls: u64| calls / 70 + if slice == newest { calls % 70 } else { 0 };
        let count = counts.entry(slice).or_default();
        *count = count.saturating_sub(share(old)) + share(new);
    }
}

fn sum(counts: &BTreeMap<Time, u64>, slices: Range<Time>) -> u64 {
    counts.range(slices).map(|(_, calls)| calls).sum()
}
