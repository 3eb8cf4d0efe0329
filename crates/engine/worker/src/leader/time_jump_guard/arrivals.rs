//! What the order in which calls arrive says about their dates.

use std::collections::BTreeMap;

use tidewater_graph::CrossChecked;
use tidewater_model::Time;
use tidewater_model::time_jump::{ENDED_CALLS_PER_CALL, Support, contradicts, is_in_order};

use super::recent_calls::RING_SLICES;

/// The [`Support`] that decides which calls count, guarded against faulty memory.
#[derive(Clone, Debug, Default)]
pub(super) struct Arrivals {
    previous: CrossChecked,
    evidence: CrossChecked,
    doubt: CrossChecked,
    in_order: BTreeMap<CrossChecked, CrossChecked>,
}

impl Arrivals {
    pub(super) fn resume(support: &Support) -> Self {
        let [previous, evidence, doubt] =
            [support.previous.into(), support.evidence, support.doubt].map(CrossChecked::new);
        let mut arrivals = Self { previous, evidence, doubt, in_order: BTreeMap::new() };
        support.in_order_by_slice.iter().for_each(|&(slice, calls)| arrivals.add_in_order(slice, calls));
        arrivals
    }

    pub(super) fn save(&self) -> Support {
        Support {
            previous: self.previous.get() as Time,
            evidence: self.evidence.get(),
            doubt: self.doubt.get(),
            in_order_by_slice: self.in_order.iter().map(|(slice, calls)| (slice.get() as Time, calls.get())).collect(),
            ..Support::default()
        }
    }

    /// Takes note of a new call at `time`, which is in this slice.
    #[inline]
    pub(super) fn note(&mut self, window: Time, time: Time, slice: Time, waits: bool) {
        let previous = std::mem::replace(&mut self.previous, CrossChecked::new(time.into())).get() as Time;
        if is_in_order(window, previous, time) {
            self.add_in_order(slice, 1);
        }
        let (evidence, doubt) = (self.evidence(), self.doubt.get());
        if waits {
            let is_against = contradicts(window, previous, time);
            self.set(evidence + ENDED_CALLS_PER_CALL, doubt + ENDED_CALLS_PER_CALL * u64::from(is_against));
        } else {
            self.set(evidence.saturating_sub(1), doubt);
        }
    }

    pub(super) fn evidence(&self) -> u64 {
        self.evidence.get()
    }

    /// Takes note that a waiting call now counts.
    pub(super) fn release(&mut self) {
        let doubt = self.doubt.get();
        self.set(self.evidence().saturating_sub(ENDED_CALLS_PER_CALL + doubt.min(1)), doubt.saturating_sub(1));
    }

    /// Takes note that only so many calls wait.
    pub(super) fn limit_evidence(&mut self, calls: u64) {
        let evidence = self.evidence().min(ENDED_CALLS_PER_CALL * calls);
        self.set(evidence, self.doubt.get().min(evidence));
    }

    #[inline]
    fn set(&mut self, evidence: u64, doubt: u64) {
        [self.evidence, self.doubt] = [evidence, doubt].map(CrossChecked::new);
    }

    pub(super) fn in_order(&self, slice: Time) -> u64 {
        self.in_order.get(&CrossChecked::new(slice.into())).map_or(0, |calls| calls.get())
    }

    #[inline]
    pub(super) fn add_in_order(&mut self, slice: Time, calls: u64) {
        let count = self.in_order.entry(CrossChecked::new(slice.into())).or_default();
        *count = CrossChecked::new(count.get() + calls);
    }

    pub(super) fn remove_in_order(&mut self, slice: Time, calls: u64) {
        let left = self.in_order(slice).saturating_sub(calls);
        self.in_order.insert(CrossChecked::new(slice.into()), CrossChecked::new(left));
    }

    /// Drops the slices that the rule no longer reads, now that stream time is in `newest`.
    pub(super) fn forget_old(&mut self, newest: Time) {
        while self
            .in_order
            .first_key_value()
            .is_some_and(|(slice, _)| slice.get() + (RING_SLICES as u64) < newest.into())
        {
            self.in_order.pop_first();
        }
    }
}
