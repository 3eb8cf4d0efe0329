//! How much time and bandwidth placement gets. The policy decides what moves; this decides only how fast.

use std::time::Duration;

use super::IDLE_TICK;
use crate::limits::leader_pacing::{
    EFFORT_MAX, EFFORT_MIN, EFFORT_UNIT, OVERDUE_MIN, SHORT_SUPERSTEP, STEADY_EFFORT_MAX, STEP_TIME_MAX,
    UNSAVED_MOVES_MAX,
};

/// Roughly what a move sends for each unit of its load.
const MIGRATION_BYTES_PER_LOAD: f64 = 40.0;
/// No step follows a superstep that is this many times as long as usual. The updates that gathered meanwhile would wait
/// for that superstep, for the step, and for a next superstep that both have made longer.
const OVERDUE_FACTOR: f32 = 1.15;
/// What is usual is a mean over about this many supersteps.
const USUAL_SUPERSTEPS: u32 = 16;
/// Effort follows the time that steps take by at most these factors a step, since one step says little about the next.
const EFFORT_CHANGE: (f32, f32) = (0.8, 1.1);
/// Idle time earns effort this many times more slowly, since the update that ends it will wait for the whole step.
const IDLE_DISCOUNT: u32 = 4;

/// What became of placement after a superstep.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Placing {
    /// The policy was asked, and there was a migration step if it wanted one.
    Asked { is_at_work: bool, has_moved: bool, took: Duration },
    /// It was not asked, for want of allowance, or because readers would notice the step.
    PutOff,
}

#[derive(Debug)]
pub(super) struct Pacing {
    last: Placing,
    last_step_time: Duration,
    /// When the last superstep with updates ended, or if it has not, when it was declared.
    last_news_time: Duration,
    has_news: bool,
    first_unsaved_move_time: Option<Duration>,
    /// The effort at which steps have lately taken their share of the time.
    steady_effort: f32,
    /// How long supersteps with updates have lately taken.
    usual_superstep: Duration,
}

impl Pacing {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            last: Placing::Asked { is_at_work: false, has_moved: false, took: Duration::ZERO },
            last_step_time: now,
            last_news_time: now,
            has_news: false,
            first_unsaved_move_time: None,
            steady_effort: EFFORT_MIN,
            usual_superstep: Duration::ZERO,
        }
    }

    pub(super) fn note_news(&mut self, now: Duration) {
        (self.last_news_time, self.has_news) = (now, true);
    }

    /// Takes in what followed a superstep of some length. Returns whether there are moves that should now be
    /// checkpointed.
    pub(super) fn note(&mut self, placing: Placing, superstep: Duration, now: Duration) -> bool {
        self.last = placing;
        match placing {
            Placing::Asked { is_at_work: false, .. } => self.steady_effort = EFFORT_MIN,
            Placing::Asked { took, .. } if self.has_news => self.steer(took, superstep.min(STEP_TIME_MAX)),
            _ => {}
        }
        // A full run takes long, and is not idle time.
        if std::mem::take(&mut self.has_news) {
            self.last_news_time = now;
            self.usual_superstep = (self.usual_superstep * (USUAL_SUPERSTEPS - 1) + superstep) / USUAL_SUPERSTEPS;
        }
        if let Placing::Asked { has_moved, .. } = placing {
            self.last_step_time = now;
            self.first_unsaved_move_time = self.first_unsaved_move_time.or(has_moved.then_some(now));
        }
        let has_stopped = matches!(placing, Placing::Asked { is_at_work: false, .. } | Placing::PutOff);
        self.first_unsaved_move_time.take_if(|time| has_stopped || now >= *time + UNSAVED_MOVES_MAX).is_some()
    }

    /// What a unit of effort costs depends on the machines, the programs and the stage of a pass, so it is measured.
    fn steer(&mut self, took: Duration, wanted: Duration) {
        let factor = if took.is_zero() { 1.0 } else { wanted.div_duration_f32(took) };
        let effort = self.steady_effort * factor.clamp(EFFORT_CHANGE.0, EFFORT_CHANGE.1);
        self.steady_effort = effort.clamp(EFFORT_MIN, STEADY_EFFORT_MAX);
    }

    /// How long a superstep may take and still be followed by a migration step, if there is a limit.
    pub(super) fn overdue_after(&self) -> Option<Duration> {
        let limit = self.usual_superstep.mul_f32(OVERDUE_FACTOR).max(OVERDUE_MIN);
        (self.usual_superstep <= SHORT_SUPERSTEP).then_some(limit)
    }

    /// Whether a superstep is due at once, even with no updates.
    pub(super) fn wants_superstep(&self, cap: Option<u64>, now: Duration) -> bool {
        matches!(self.last, Placing::Asked { is_at_work: true, .. } | Placing::PutOff)
            && self.load_allowance(cap, now) > 0
    }

    /// Under an operator's cap, in bytes a second, allowance builds up between steps, for at most a second.
    pub(super) fn load_allowance(&self, cap: Option<u64>, now: Duration) -> u64 {
        let elapsed = now - self.last_step_time;
        match cap {
            None => u64::MAX,
            Some(_) if elapsed < IDLE_TICK => 0,
            Some(rate) => (rate as f64 * elapsed.as_secs_f64().min(1.0) / MIGRATION_BYTES_PER_LOAD).ceil() as u64,
        }
    }

    /// Freshness pays for a migration step. So it is kept to a steady share of the time while updates come, and to a
    /// fraction of the idle time when they do not.
    pub(super) fn effort(&self, superstep: Duration, now: Duration) -> f32 {
        superstep
            .saturating_sub(SHORT_SUPERSTEP)
            .max((now - self.last_news_time) / IDLE_DISCOUNT)
            .div_duration_f32(EFFORT_UNIT)
            .clamp(self.steady_effort, EFFORT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Runs supersteps of one length under a stream, each followed by a step that takes `cost` for an effort of 1.
    /// Returns the milliseconds that the last step took.
    fn stream(pacing: &mut Pacing, superstep: Duration, cost: Duration) -> u128 {
        let mut took = Duration::ZERO;
        for _ in 0..50 {
            pacing.note_news(Duration::ZERO);
            took = cost.mul_f32(pacing.effort(superstep, Duration::ZERO));
            pacing.note(Placing::Asked { is_at_work: true, has_moved: true, took }, superstep, Duration::ZERO);
        }
        (took + MILLISECOND / 2).as_millis()
    }

    #[test]
    fn under_a_stream_a_step_takes_as_long_as_a_superstep_up_to_a_limit_whatever_effort_costs() {
        let pacing = &mut Pacing::new(Duration::ZERO);
        for (superstep, cost, step) in [(80, 250, 80), (80, 600, 80), (400, 600, 170), (400, 900, 170), (5, 200, 20)] {
            assert_eq!(stream(pacing, superstep * MILLISECOND, cost * MILLISECOND), step, "{superstep}, {cost}");
        }
    }

    #[test]
    fn only_an_unusually_long_superstep_is_overdue_so_steps_go_on_however_slow_the_cluster_is() {
        let pacing = &mut Pacing::new(Duration::ZERO);
        let mut limit = |superstep| {
            stream(pacing, superstep * MILLISECOND, MILLISECOND);
            pacing.overdue_after().map(|limit| limit.as_millis())
        };
        assert_eq!(limit(20), Some(250));
        assert!(limit(400).is_some_and(|limit| (420..460).contains(&limit)));
        assert_eq!(limit(900), None);
    }

    #[test]
    fn quick_steps_earn_only_so_much_effort_and_it_ends_with_the_work() {
        let (pacing, superstep) = (&mut Pacing::new(Duration::ZERO), 100 * MILLISECOND);
        stream(pacing, superstep, MILLISECOND);
        assert_eq!(pacing.effort(superstep, Duration::ZERO), STEADY_EFFORT_MAX);

        let settled = Placing::Asked { is_at_work: false, has_moved: false, took: Duration::ZERO };
        pacing.note(settled, superstep, Duration::ZERO);
        assert_eq!(pacing.effort(superstep, Duration::ZERO), EFFORT_MIN);
    }

    #[test]
    fn idle_time_begins_when_a_long_superstep_ends() {
        let (mut pacing, ended) = (Pacing::new(Duration::ZERO), Duration::from_secs(60));
        pacing.note_news(Duration::ZERO);
        pacing.note(Placing::PutOff, ended, ended);
        assert_eq!(pacing.effort(Duration::ZERO, ended), EFFORT_MIN);

        pacing.note(Placing::PutOff, Duration::ZERO, 2 * ended);
        assert_eq!(pacing.effort(Duration::ZERO, 2 * ended), EFFORT_MAX);
    }
}
