//! Finding the seconds whose calls a file has, so that no stream's are kept out or left out beyond them.

use tidewater_model::{Time, Window};

/// A window has fewer steps than this, with those that it begins and ends in.
const STEPS: usize = 16;

/// Watches the times of a file's rows that count.
pub struct SpanFinder {
    window: Option<Window>,
    /// The earliest time in each of the latest steps of the window. Without one, all times are in one step.
    earliest: [Option<Time>; STEPS],
    first: Option<Time>,
    /// An hour, a minute or a second: the longest of which all times are whole multiples apart.
    apart: Time,
}

impl SpanFinder {
    pub fn new(window: Option<Window>) -> Self {
        Self { window, earliest: [None; STEPS], first: None, apart: 3_600 }
    }

    #[inline]
    pub fn add(&mut self, time: Time) {
        let distance = self.first.get_or_insert(time).abs_diff(time);
        while self.apart > 1 && !distance.is_multiple_of(self.apart) {
            self.apart /= 60;
        }
        let step = self.step_of(time);
        let known = self.earliest[step as usize % STEPS];
        if known.is_none_or(|known| if time < known { self.step_of(known) == step } else { self.step_of(known) < step })
        {
            self.earliest[step as usize % STEPS] = Some(time);
        }
    }

    pub fn apart(&self) -> Time {
        self.apart
    }

    /// Where the span begins. A row that the `latest` takes out of the window may have a stray date, and holds no second.
    pub fn start(&self, latest: Time) -> Time {
        let first_step = self.window.and_then(|it| it.latest_expired(latest)).map_or(0, |time| self.step_of(time));
        self.earliest.iter().flatten().copied().filter(|&time| self.step_of(time) >= first_step).min().unwrap_or(latest)
    }

    #[inline]
    fn step_of(&self, time: Time) -> Time {
        self.window.map_or(0, |window| time / window.step())
    }
}
