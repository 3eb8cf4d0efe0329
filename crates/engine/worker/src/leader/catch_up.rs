//! Working off the updates that piled up during a full run.
//!
//! Each superstep takes in what arrived during the one before, so they dwindle by the share of its time that the
//! cluster needs to keep up. Any other work raises that share,
//! and near the limit a little of it makes catching up far longer.

use std::time::Duration;

use crate::limits::leader_catch_up::DWINDLING_MIN;

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    /// How long the last superstep took, while they are dwindling.
    last: Option<Duration>,
}

impl CatchUp {
    /// As of the start of a full run.
    pub(super) const BEGUN: Self = Self { last: Some(Duration::MAX) };

    pub(super) fn note_superstep(&mut self, took: Duration) {
        self.last = self.last.filter(|&last| took < last - last / DWINDLING_MIN).and(Some(took));
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.last.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn supersteps_of_catching_up(milliseconds: &[u64]) -> usize {
        let mut catch_up = CatchUp::BEGUN;
        let mut is_under_way_after = |&took: &u64| {
            catch_up.note_superstep(Duration::from_millis(took));
            catch_up.is_under_way()
        };
        milliseconds.iter().filter(|took| is_under_way_after(took)).count()
    }

    #[test]
    fn it_ends_for_good_when_supersteps_stop_getting_shorter() {
        assert_eq!(supersteps_of_catching_up(&[9_000, 5_000, 2_000, 900, 300, 290, 100]), 5);
        assert_eq!(supersteps_of_catching_up(&[9_000, 12_000, 5_000]), 1);
        assert_eq!(supersteps_of_catching_up(&[0, 0, 0]), 1);
    }
}
