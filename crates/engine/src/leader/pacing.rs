//! How much time and bandwidth placement gets. The policy decides what moves; this decides only how fast.

use std::time::Duration;

use super::IDLE_TICK;

/// Roughly what a move sends for each unit of its load.
const MIGRATION_BYTES_PER_LOAD: f64 = 40.0;
/// An update waits for up to two supersteps. While they are shorter than this it can be fresh within a second, and a
/// larger migration step would only make the next superstep longer, and so the next step larger again.
const SHORT_SUPERSTEP: Duration = Duration::from_millis(500);
/// A superstep that is longer by this much earns an effort of 1: a migration step of a tenth to a third of a second.
const EFFORT_UNIT: Duration = Duration::from_secs(1);
/// Idle time earns effort this many times more slowly, since the update that ends it will wait for the whole step.
const IDLE_DISCOUNT: u32 = 4;
/// With less, a step would be all exchanges and no work.
const EFFORT_MIN: f32 = 0.1;
/// With more, steps would be no fewer, for want of room at the destinations.
const EFFORT_MAX: f32 = 8.0;
/// The first placement moves the whole graph several times over, and a checkpoint of that holds nothing that cannot be done again.
/// So moves alone call for one only when they stop, or have gone on for this long.
const UNSAVED_MOVES_MAX: Duration = Duration::from_secs(300);

/// What became of placement after a superstep.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Placing {
    /// The policy was asked, and there was a migration step if it wanted one.
    Asked { is_at_work: bool, has_moved: bool },
    /// It was not asked, for want of allowance.
    PutOff,
    /// It was not asked, because the workers are compacting their slots.
    Compaction,
}

#[derive(Debug)]
pub(super) struct Pacing {
    last: Placing,
    last_step_time: Duration,
    /// When the last superstep with updates ended, or if it has not, when it was declared.
    last_news_time: Duration,
    has_news: bool,
    first_unsaved_move_time: Option<Duration>,
}

impl Pacing {
    pub(super) fn new(now: Duration) -> Self {
        let last = Placing::Asked { is_at_work: false, has_moved: false };
        Self { last, last_step_time: now, last_news_time: now, has_news: false, first_unsaved_move_time: None }
    }

    pub(super) fn note_news(&mut self, now: Duration) {
        (self.last_news_time, self.has_news) = (now, true);
    }

    /// Returns whether there are moves that should now be checkpointed.
    pub(super) fn note(&mut self, placing: Placing, now: Duration) -> bool {
        self.last = placing;
        // A full run takes long, and is not idle time.
        if std::mem::take(&mut self.has_news) {
            self.last_news_time = now;
        }
        if let Placing::Asked { has_moved, .. } = placing {
            self.last_step_time = now;
            self.first_unsaved_move_time = self.first_unsaved_move_time.or(has_moved.then_some(now));
        }
        let has_stopped = matches!(placing, Placing::Asked { is_at_work: false, .. } | Placing::PutOff);
        self.first_unsaved_move_time.take_if(|time| has_stopped || now >= *time + UNSAVED_MOVES_MAX).is_some()
    }

    /// Whether a superstep is due at once, even with no updates.
    pub(super) fn wants_superstep(&self, cap: Option<u64>, now: Duration) -> bool {
        matches!(self.last, Placing::Asked { is_at_work: true, .. } | Placing::PutOff)
            && self.load_allowance(cap, now) > 0
    }

    /// Compaction ends only in a superstep, but one after another would leave it no time.
    pub(super) fn is_waiting(&self) -> bool {
        matches!(self.last, Placing::Compaction)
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

    /// Freshness pays for a migration step. So it is kept to a fraction of a superstep while updates come, and to a fraction of
    /// the idle time when they do not.
    pub(super) fn effort(&self, superstep: Duration, now: Duration) -> f32 {
        superstep
            .saturating_sub(SHORT_SUPERSTEP)
            .max((now - self.last_news_time) / IDLE_DISCOUNT)
            .div_duration_f32(EFFORT_UNIT)
            .clamp(EFFORT_MIN, EFFORT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_begins_when_a_long_superstep_ends() {
        let (mut pacing, ended) = (Pacing::new(Duration::ZERO), Duration::from_secs(60));
        pacing.note_news(Duration::ZERO);
        pacing.note(Placing::PutOff, ended);
        assert_eq!(pacing.effort(Duration::ZERO, ended), EFFORT_MIN);

        pacing.note(Placing::PutOff, 2 * ended);
        assert_eq!(pacing.effort(Duration::ZERO, 2 * ended), EFFORT_MAX);
    }
}
