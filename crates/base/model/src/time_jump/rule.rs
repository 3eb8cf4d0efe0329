//! The rule by which earlier releases judged every move of stream time.

use super::{Count, ENDED_CALLS_PER_CALL, ENDED_CALLS_PER_CALL_IN_ORDER, slice_length, stride};
use crate::Time;

/// Weighs the calls that a move would end against the calls that speak for it.
///
/// The sums are taken from every recent starting point, and not only from stream time. So a call pays for its share of
/// ended calls once, and many small moves need the evidence of one long move.
pub struct Rule<F> {
    /// The window's length.
    pub window: Time,
    /// Stream time.
    pub now: Time,
    /// The calls of a slice, by its number. None is asked for that is over 127 slices old.
    pub count: F,
}

/// The time from some starting point to the end of a move.
#[derive(Clone, Copy, Default)]
struct Span {
    /// The calls that will have ended in it after the move.
    ended: u64,
    /// The calls that are dated in it, up to stream time.
    since: Count,
}

impl Span {
    fn is_paid_for(&self, credit: u64) -> bool {
        let bonus = ENDED_CALLS_PER_CALL_IN_ORDER - ENDED_CALLS_PER_CALL;
        self.ended <= ENDED_CALLS_PER_CALL * self.since.calls + bonus * self.since.in_order + credit
    }
}

impl<F: Fn(Time) -> Count> Rule<F> {
    /// Whether stream time may go to `time`, if the calls at or after it pay for so many that end.
    pub fn allows(&self, time: Time, evidence: u64) -> bool {
        self.unpaid(time, evidence).next().is_none()
    }

    /// About how many calls the move would end.
    fn ended_by(&self, time: Time) -> u64 {
        let (now, length) = (self.slice_of(self.now), self.slices_in(self.window));
        (now - length..(self.slice_of(time) - length).min(now + 1)).map(|slice| self.at(slice).calls).sum()
    }

    fn unpaid(&self, time: Time, evidence: u64) -> impl Iterator<Item = Span> {
        let own = if self.is_near(time) { ENDED_CALLS_PER_CALL_IN_ORDER } else { ENDED_CALLS_PER_CALL };
        let credit = own.max(evidence);
        self.spans(time).into_iter().filter(move |span| !span.is_paid_for(credit))
    }

    /// One from each slice of the last four fifths of the window. There are none if the move ends no call.
    fn spans(&self, time: Time) -> Vec<Span> {
        let (now, target, length) = (self.slice_of(self.now), self.slice_of(time), self.slices_in(self.window));
        let mut span = Span { ended: self.ended_by(time), ..Span::default() };
        if span.ended == 0 {
            return Vec::new();
        }
        // Any stream pauses, so a near move is not judged over less than two strides.
        let start_max = if self.is_near(time) { target - 2 * self.slices_in(stride(self.window)) - 1 } else { now };
        let mut spans = Vec::new();
        for start in (now - length * 4 / 5..=now).rev() {
            spans.extend((start <= start_max).then_some(span));
            let (newest, older) = (self.at(start), self.at(start - 1 - length).calls);
            span.since += newest;
            span.ended += older;
        }
        spans
    }

    fn is_near(&self, time: Time) -> bool {
        time.saturating_sub(self.now) <= stride(self.window)
    }

    fn at(&self, slice: i64) -> Count {
        Time::try_from(slice).map(&self.count).unwrap_or_default()
    }

    fn slice_of(&self, time: Time) -> i64 {
        (time / slice_length(self.window)).into()
    }

    fn slices_in(&self, seconds: Time) -> i64 {
        seconds.div_ceil(slice_length(self.window)).into()
    }
}
