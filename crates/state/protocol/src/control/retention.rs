//! How long each point of the update log has waited to be trimmed.
//!
//! The waits are in the control log, so that they outlive a coordinator. They are sums of short stretches of monotonic
//! time and not dates, so no clock that is set or wrong can shorten them. Time without a coordinator does not count.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_model::Position;

/// About how many points wait at once, and so the log is kept for up to this fraction longer than was asked.
const POINTS: u32 = 16;

/// How far the update log may be trimmed, now and later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    revision: u64,
    due: Position,
    /// Each with how long it has waited, oldest first.
    waiting: Vec<(Position, Duration)>,
}

impl Retention {
    /// Counts the changes. The first record of a revision wins, so no time is counted twice.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The records before this have waited long enough.
    pub fn due(&self) -> Position {
        self.due
    }

    /// The next revision, once time has `passed` and checkpoints hold all before `point`. `None` if nothing waits.
    pub fn after(&self, passed: Duration, point: Position, margin: Duration) -> Option<Self> {
        let mut waiting = Vec::from_iter(self.waiting.iter().map(|&(point, age)| (point, age.saturating_add(passed))));
        if point > self.due && waiting.last().is_none_or(|&(last, age)| last < point && age >= margin / POINTS) {
            waiting.push((point, Duration::ZERO));
        }
        if waiting.is_empty() {
            return None;
        }
        let due = waiting.extract_if(.., |(_, age)| *age >= margin).fold(self.due, |due, (point, _)| due.max(point));
        Some(Self { revision: self.revision + 1, due, waiting })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn every_point_waits_its_margin_and_little_more_in_bounded_space() {
        let mut retention = Retention::default();
        for second in 1..5000 {
            retention = retention.after(SECOND, second, 1600 * SECOND).unwrap();
            assert!((second.saturating_sub(1700)..=second.saturating_sub(1600)).contains(&retention.due()));
            assert!(retention.waiting.len() <= POINTS as usize);
        }
    }

    #[test]
    fn an_idle_cluster_stops_writing_revisions() {
        let next = |retention: &Retention| retention.after(SECOND, 7, 3 * SECOND);
        let last = std::iter::successors(Some(Retention::default()), next).take(100).last().unwrap();
        assert_eq!((last.revision(), last.due()), (4, 7));
    }
}
