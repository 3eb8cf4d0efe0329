//! The sliding window: when each call stops counting.

use crate::hash::mix;
use crate::{Time, VertexId};

/// A call counts for at least the window's length, and then until its caller's next *tick*. A caller has one tick in
/// each *step*, a seventh of the window, at a second that its number decides. So the calls of one edge end at no more
/// than eight different times, and no moment ends a seventh of all calls.
///
/// ```
/// use tidewater_model::Window;
///
/// let week = Window::new(7 * 86_400);
/// let lasts = week.end(447_700_900_123, 1_700_000_000) - 1_700_000_000;
/// assert!((7 * 86_400..8 * 86_400).contains(&lasts));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    length: Time,
    step: Time,
}

impl Window {
    /// The most ticks at which the calls of one edge can be waiting to end.
    pub const TICKS: usize = 8;

    /// A window of so many seconds.
    pub fn new(length: Time) -> Self {
        assert!(length > 0, "a window lasts at least a second");
        Self { length, step: length.div_ceil(Self::TICKS as Time - 1) }
    }

    /// The seconds for which every call counts.
    #[inline]
    pub fn length(self) -> Time {
        self.length
    }

    /// The seconds from one of a caller's ticks to its next.
    pub fn step(self) -> Time {
        self.step
    }

    /// The latest time whose calls have all ended by this stream time, whoever made them.
    pub fn latest_expired(self, stream_time: Time) -> Option<Time> {
        stream_time.checked_sub(self.length)?.checked_sub(self.step)
    }

    /// The second of each step at which a caller has its tick.
    #[inline]
    pub fn phase(self, caller: VertexId) -> Time {
        (mix(caller) % u64::from(self.step)) as Time
    }

    /// The number of a caller's first tick after `time`. Its ticks are numbered from the beginning of time.
    #[inline]
    pub fn next_tick(self, caller: VertexId, time: u64) -> u64 {
        (time + u64::from(self.step - self.phase(caller))) / u64::from(self.step)
    }

    /// The number of the tick at which a call ends.
    #[inline]
    pub fn last_tick(self, caller: VertexId, time: Time) -> u64 {
        self.next_tick(caller, u64::from(time) + u64::from(self.length) - 1)
    }

    /// The stream time at which a call stops counting. It may lie beyond the last [`Time`].
    pub fn end(self, caller: VertexId, time: Time) -> u64 {
        self.time_of(caller, self.last_tick(caller, time))
    }

    /// Whether a call still counts at stream time `now`. Only for the oldest does it take the caller's tick to tell.
    #[inline]
    pub fn counts(self, caller: VertexId, time: Time, now: Time) -> bool {
        time.saturating_add(self.length) > now || self.end(caller, time) > now.into()
    }

    /// The earliest time of a call that ends at this tick.
    pub fn earliest_call(self, caller: VertexId, tick: u64) -> Time {
        (self.time_of(caller, tick) + 1).saturating_sub(u64::from(self.length) + u64::from(self.step)) as Time
    }

    fn time_of(self, caller: VertexId, tick: u64) -> u64 {
        tick * u64::from(self.step) + u64::from(self.phase(caller))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_ends_at_its_callers_first_tick_that_is_a_window_later() {
        for (length, caller) in (1..40).flat_map(|length| (0..20).map(move |caller| (length, caller))) {
            let (window, step) = (Window::new(length), u64::from(length).div_ceil(7));
            for time in (0..50).chain(Time::MAX - 50..=Time::MAX) {
                let end = (u64::from(time) + u64::from(length)..).find(|end| end % step == mix(caller) % step);
                assert_eq!(Some(window.end(caller, time)), end);

                let tick = window.last_tick(caller, time);
                assert!(tick - window.next_tick(caller, time.into()) < Window::TICKS as u64);
                let earliest = window.earliest_call(caller, tick);
                assert!(u64::from(time - earliest) < step && window.last_tick(caller, earliest) == tick);
            }
        }
    }
}
