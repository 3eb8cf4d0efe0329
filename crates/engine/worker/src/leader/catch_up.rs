//! Working off the updates that piled up during a full run.
//!
//! Each superstep takes in what arrived during the one before, so they dwindle by the share of its time that the
//! cluster needs to keep up. Any other work raises that share,
//! and near the limit a little of it makes catching up far longer. A superstep that takes only a portion is as long as the
//! last, and says nothing of that.

use std::time::Duration;

use crate::limits::leader_catch_up::{DWINDLING_MIN, PORTIONS_MAX, PORTIONS_PER_STEP};

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    /// How long the last superstep took, while they are dwindling.
    last: Option<Duration>,
    /// How many supersteps in a row, up to the present one, have left some of a backlog.
    portions: u32,
}

impl CatchUp {
    /// As of the start of a full run.
    pub(super) const BEGUN: Self = Self { last: Some(Duration::MAX), portions: 0 };

    pub(super) fn begin_superstep(&mut self, is_portion: bool) {
        self.portions = if is_portion { self.portions.wrapping_add(1) } else { 0 };
    }

    /// Whether no migration step is to follow the present superstep. Some do, since placement may be why it is behind.
    pub(super) fn is_placement_paused(&self) -> bool {
        !self.portions.is_multiple_of(PORTIONS_PER_STEP)
    }

    pub(super) fn note_superstep(&mut self, took: Duration) {
        if !(1..=PORTIONS_MAX).contains(&self.portions) {
            self.last = self.last.filter(|&last| took < last - last / DWINDLING_MIN).and(Some(took));
        }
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
    fn it_lasts_through_the_portions_of_a_backlog_but_not_for_ever() {
        let (mut catch_up, mut steps) = (CatchUp::BEGUN, 0);
        let is_under_way_after_a_portion = |_: &u32| {
            catch_up.begin_superstep(true);
            steps += u32::from(!catch_up.is_placement_paused());
            catch_up.note_superstep(Duration::from_millis(250));
            catch_up.is_under_way()
        };
        assert_eq!((0..800).filter(is_under_way_after_a_portion).count() as u32, PORTIONS_MAX + 1);
        assert_eq!(steps, 100);
    }

    #[test]
    fn it_ends_for_good_when_supersteps_stop_getting_shorter() {
        assert_eq!(supersteps_of_catching_up(&[9_000, 5_000, 2_000, 900, 300, 290, 100]), 5);
        assert_eq!(supersteps_of_catching_up(&[9_000, 12_000, 5_000]), 1);
        assert_eq!(supersteps_of_catching_up(&[0, 0, 0]), 1);
    }
}
