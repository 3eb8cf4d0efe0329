//! How long the supersteps will take over the updates that all gateways have logged.
//!
//! Supersteps that keep up go as fast as updates come, which says nothing of what they could do. So their pace counts only
//! while they are behind. Nor does a stall say anything of that, so what comes during one is counted apart.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_model::Position;

use crate::limits::write_backlog::{BEHIND, CATCHING_UP_PARTS, GRAIN, PACE_SPAN, STALL, STALL_SUPERSTEPS};

/// When the updates that are waiting will all have been applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Drain {
    /// After so long, at the pace that the supersteps have kept while they were behind.
    In(Duration),
    /// The same after a stall, and how much of that is for updates which no stall accounts for.
    #[allow(missing_docs)]
    AfterStall { all: Duration, unexcused: Duration },
    /// They keep up, stand still, or have only just begun. The oldest update has waited so long.
    Unmeasured(Duration),
}

#[derive(Default)]
pub(super) struct Backlog {
    waiting: VecDeque<Waiting>,
    /// Running totals of updates.
    logged: u64,
    applied: u64,
    /// What had been applied after each superstep, since they fell behind.
    progress: VecDeque<(Duration, u64)>,
    /// When a superstep last applied any update, and how long the last few such were waited for.
    applied_at: Duration,
    gaps: [Duration; 3],
    /// How many of the waiting updates a stall accounts for.
    excused: u64,
}

/// Records that came at about the same time.
struct Waiting {
    since: Duration,
    last: Position,
    /// The running total up to there.
    logged: u64,
}

impl Backlog {
    pub(super) fn note_logged(&mut self, position: Position, updates: u64, now: Duration) {
        self.logged += updates;
        let since = self.waiting.pop_back_if(|last| now < last.since + GRAIN).map_or(now, |last| last.since);
        self.waiting.push_back(Waiting { since, last: position, logged: self.logged });
    }

    pub(super) fn note_cutoff(&mut self, cutoff: Position, now: Duration) {
        let (before, gap) = (self.applied, self.age(now).min(now.saturating_sub(self.applied_at)));
        let quickest = self.gaps.into_iter().min().unwrap_or_default();
        let is_stalled = gap > STALL.max(STALL_SUPERSTEPS * quickest);
        while let Some(done) = self.waiting.pop_front_if(|waiting| waiting.last <= cutoff) {
            self.applied = done.logged;
        }
        let (waiting, worked_off) = (self.logged - self.applied, (self.applied - before).div_ceil(CATCHING_UP_PARTS));
        self.excused = if is_stalled { waiting } else { waiting.min(self.excused.saturating_sub(worked_off)) };
        if self.age(now) < BEHIND || is_stalled {
            self.progress.clear();
        }
        if self.applied > before {
            (self.applied_at, self.gaps) = (now, [self.gaps[1], self.gaps[2], gap]);
            self.progress.push_back((now, self.applied));
            while self.progress.len() > 2 && self.progress.pop_front_if(|(at, _)| *at + PACE_SPAN.end < now).is_some() {
            }
        }
    }

    pub(super) fn drain(&self, now: Duration) -> Drain {
        match (self.progress.front(), self.progress.back()) {
            (Some(&(began, first)), Some(&(ended, last))) if ended - began >= PACE_SPAN.start => {
                let time_for = |updates: u64| (ended - began).mul_f64(updates as f64 / (last - first) as f64);
                let waiting = self.logged - self.applied;
                match self.excused {
                    0 => Drain::In(time_for(waiting)),
                    excused => Drain::AfterStall { all: time_for(waiting), unexcused: time_for(waiting - excused) },
                }
            }
            _ => Drain::Unmeasured(self.age(now)),
        }
    }

    fn age(&self, now: Duration) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |oldest| now.saturating_sub(oldest.since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(50);

    /// Plays some seconds, each with the updates that come and those that supersteps can apply, a second.
    fn drain_after(periods: &[(u32, u64, u64)]) -> Drain {
        let (mut backlog, mut now, mut totals, mut applied) = (Backlog::default(), Duration::ZERO, vec![0], 0);
        for &(seconds, rate, pace) in periods {
            for _ in 0..20 * seconds {
                now += STEP;
                applied = totals[totals.len() - 1].min(applied + pace / 20);
                backlog.note_cutoff(totals.partition_point(|total| *total <= applied) as Position - 1, now);
                backlog.note_logged(totals.len() as Position, rate / 20, now);
                totals.push(totals[totals.len() - 1] + rate / 20);
            }
        }
        backlog.drain(now)
    }

    fn seconds(drain: Drain) -> u64 {
        let (Drain::In(time) | Drain::AfterStall { all: time, .. }) = drain else { panic!("{drain:?}") };
        time.as_secs_f64().round() as u64
    }

    #[test]
    fn a_surge_that_the_supersteps_carry_leaves_nothing_to_drain_however_quiet_it_was_before() {
        assert_eq!(drain_after(&[(60, 20, 1_100_000), (120, 1_000_000, 1_100_000)]), Drain::Unmeasured(Duration::ZERO));
    }

    #[test]
    fn one_that_they_do_not_is_judged_by_their_pace_long_before_an_update_has_waited_as_long() {
        assert_eq!(seconds(drain_after(&[(60, 20, 200_000), (10, 1_000_000, 200_000)])), 40);
    }

    #[test]
    fn a_stall_counts_by_its_length_and_the_catching_up_by_its_pace() {
        let stall = [(10, 1_000_000, 800_000), (40, 200_000, 0)];
        assert!(matches!(drain_after(&stall), Drain::Unmeasured(age) if age.as_secs() == 42));
        assert_eq!(seconds(drain_after(&[stall[0], stall[1], (3, 200_000, 1_200_000)])), 6);
    }

    #[test]
    fn what_came_in_a_stall_is_not_held_against_a_stream_that_the_supersteps_gain_on() {
        let after_stall = |pace| match drain_after(&[(150, 200_000, 0), (100, 200_000, pace)]) {
            Drain::AfterStall { all, unexcused } => [all, unexcused].map(|time| seconds(Drain::In(time))),
            other => panic!("{other:?}"),
        };
        assert_eq!(after_stall(250_000), [100, 0]);
        assert_eq!(after_stall(100_000), [400, 110], "they have lost 100 s, and owe a tenth of their pace");
    }

    #[test]
    fn supersteps_that_are_all_slow_are_no_stall() {
        let mut backlog = Backlog::default();
        for second in 1..=1200 {
            backlog.note_logged(second, 1000, Duration::from_secs(second));
            // Each takes 20 s over 10 s of the stream.
            backlog.note_cutoff(second / 20 * 10, Duration::from_secs(second));
        }
        assert_eq!(backlog.drain(Duration::from_secs(1200)), Drain::In(Duration::from_secs(1200)));
    }
}
