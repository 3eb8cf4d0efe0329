//! The rule for a log that only earlier builds have written to. It must stay as it is, or such a log would replay to
//! another graph.

use tidewater_model::Time;
use tidewater_model::time_jump::{WAITING_CALLS_MAX, stride};

use super::Judge;

impl Judge<'_> {
    /// Whether a call that is later than stream time needs no evidence.
    pub(super) fn was_near(&self, time: Time) -> bool {
        let (recent, stride) = (&self.guard.recent, stride(self.window));
        let is_led_up_to = || {
            let leading_up = recent.sum(time.saturating_sub(2 * stride) / self.slice..);
            leading_up >= WAITING_CALLS_MAX || self.ended(time.saturating_sub(stride), time) <= 100 * (leading_up + 1)
        };
        time - self.now <= stride && (self.ended(self.now, time) == 0 || is_led_up_to())
    }

    /// Whether the earliest waiting call may count.
    pub(super) fn was_released(&self, time: Time, time_max: Time) -> bool {
        let waiting = &self.guard.waiting;
        self.was_near(time)
            || waiting.len() >= WAITING_CALLS_MAX
            || self.ended(self.now, time) <= 10 * waiting.count_until(time_max)
    }

    fn ended(&self, from: Time, to: Time) -> u64 {
        let slices = self.oldest_slice(from)..self.oldest_slice(to);
        if slices.is_empty() { 0 } else { self.guard.recent.sum(slices) }
    }

    fn oldest_slice(&self, stream_time: Time) -> Time {
        stream_time.saturating_sub(self.window) / self.slice
    }
}
