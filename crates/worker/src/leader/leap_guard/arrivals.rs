//! What the order in which calls arrive says about their dates.

use std::collections::BTreeMap;

use tidewater_graph::CrossChecked;
use tidewater_model::Time;
use tidewater_model::leap::{Support, contradicts, is_in_order};

use super::recent_calls::RING_SLICES;

/// The [`Support`] that decides which calls count, guarded against faulty memory.
#[derive(Clone, Debug, Default)]
pub(super) struct Arrivals {
    previous: CrossChecked,
    evidence: CrossChecked,
    in_order: BTreeMap<CrossChecked, CrossChecked>,
}

impl Arrivals {
    pub(super) fn resume(support: &Support) -> Self {
        let [previous, evidence] = [support.previous.into(), support.evidence].map(CrossChecked::new);
        let mut arrivals = Self { previous, evidence, in_order: BTreeMap::new() };
        support.in_order_by_slice.iter().for_each(|&(slice, calls)| arrivals.add_in_order(slice, calls));
        arrivals
    }

    pub(super) fn save(&self) -> Support {
        Support {
            previous: self.previous.get() as Time,
            evidence: self.evidence.get(),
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
        if !waits || contradicts(window, previous, time) {
            self.spend_evidence();
        }
        self.evidence = CrossChecked::new(self.evidence() + u64::from(waits));
    }

    pub(super) fn evidence(&self) -> u64 {
        self.evidence.get()
    }

    #[inline]
    pub(super) fn spend_evidence(&mut self) {
        self.evidence = CrossChecked::new(self.evidence().saturating_sub(1));
    }

    pub(super) fn limit_evidence(&mut self, calls: u64) {
        self.evidence = CrossChecked::new(self.evidence().min(calls));
    }

    pub(super) fn in_order(&self, slice: Time) -> u64 {
        self.in_order.get(&CrossChecked::new(slice.into())).map_or(0, |calls| calls.get())
    }

    #[inline]
    pub(super) fn add_in_order(&mut self, slice: Time, calls: u64) {
        let count = self.in_order.entry(CrossChecked::new(slice.into())).or_default();
        *count = CrossChecked::new(count.get() + calls);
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
