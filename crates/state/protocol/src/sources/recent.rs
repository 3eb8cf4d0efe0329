//! When calls from no file were last logged, by the minute of their dates. A stream that goes on at other times than a
//! file's thus leaves standing what an importer has found out about its rows.

use std::collections::BTreeMap;

use tidewater_model::{Position, Time};

const MINUTE: Time = 60;
const MINUTES_MAX: usize = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct RecentTimes {
    /// Up to this position, calls of any time may have been logged.
    after: Position,
    /// The last later position that had a call of each minute.
    minutes: BTreeMap<Time, Position>,
    /// The last addition, which most calls of a batch repeat.
    last: (Position, Time, Time),
}

impl RecentTimes {
    pub(super) fn starting_after(position: Position) -> Self {
        Self { after: position, ..Self::default() }
    }

    #[inline]
    pub(super) fn add(&mut self, position: Position, first: Time, last: Time) {
        let addition = (position, first / MINUTE, last / MINUTE);
        if position > self.after && addition != self.last {
            self.last = addition;
            self.insert(addition);
        }
    }

    fn insert(&mut self, (position, first, last): (Position, Time, Time)) {
        if last.saturating_sub(first) as usize >= MINUTES_MAX {
            *self = Self::starting_after(position);
            return;
        }
        self.minutes.extend((first..=last).map(|minute| (minute, position)));
        if self.minutes.len() > MINUTES_MAX {
            let mut positions = Vec::from_iter(self.minutes.values().copied());
            self.after = *positions.select_nth_unstable(self.minutes.len() / 2).1;
            self.minutes.retain(|_, position| *position > self.after);
        }
    }

    pub(super) fn after(&self) -> Position {
        self.after
    }

    /// The first and last second of each minute, in order, with its position.
    pub(super) fn spans(&self) -> impl Iterator<Item = ([Time; 2], Position)> {
        let span = |minute: Time| [minute * MINUTE, (minute * MINUTE).saturating_add(MINUTE - 1)];
        self.minutes.iter().map(move |(&minute, &position)| (span(minute), position))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;

    #[test]
    fn no_call_passes_for_older_than_it_is() {
        let (mut recent, mut added) = (RecentTimes::default(), Vec::new());
        for number in 0..1_000 {
            let (position, first) = (1 + number / 3, Time::MAX - mix(number) as Time % 100_000);
            let last =
                first.saturating_add([0, 200, 20_000][usize::from(number % 7 == 0) + usize::from(number == 700)]);
            recent.add(position, first, last);
            added.extend([(position, first), (position, last)]);
            assert!(recent.spans().count() <= MINUTES_MAX);
            for &(position, time) in added.iter().filter(|(position, _)| *position > recent.after()) {
                assert!(recent.spans().any(|([first, last], at)| (first..=last).contains(&time) && at >= position));
            }
        }
        assert!(recent.spans().count() > 0);
    }
}
