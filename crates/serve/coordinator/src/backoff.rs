//! Spacing out epochs, and takeovers, that follow each other quickly.

use std::time::Duration;

use crate::limits::backoff::{PAUSE_MAX, PAUSE_MIN};

/// A pause that doubles while attempts come close together.
#[derive(Default)]
pub(crate) struct Backoff {
    last_attempt: Duration,
    pause: Duration,
}

impl Backoff {
    pub(crate) fn allows(&self, now: Duration) -> bool {
        now >= self.last_attempt + self.pause
    }

    pub(crate) fn note_attempt(&mut self, now: Duration) {
        let is_repeat = now < self.last_attempt + self.pause + PAUSE_MAX;
        self.pause = if is_repeat { (self.pause * 2).clamp(PAUSE_MIN, PAUSE_MAX) } else { Duration::ZERO };
        self.last_attempt = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pause_doubles_up_to_its_limit_and_ends_after_a_quiet_time() {
        let (mut backoff, mut now) = (Backoff::default(), Duration::from_secs(60));
        let pauses = [(); 8].map(|()| {
            backoff.note_attempt(now);
            let pause = (0..).find(|&pause| backoff.allows(now + Duration::from_millis(pause))).unwrap();
            now += Duration::from_millis(pause);
            pause
        });
        assert_eq!(pauses, [0, 200, 400, 800, 1600, 3200, 4000, 4000]);
        backoff.note_attempt(now + PAUSE_MAX);
        assert!(backoff.allows(now + PAUSE_MAX));
    }
}
