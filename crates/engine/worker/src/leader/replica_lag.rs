//! Whether another replica hides the time that this one spends on placement. It does no I/O.
//!
//! Migration steps more than double the time until an update shows, which readers do not notice while another replica
//! answers sooner. The coordinator takes seconds to find that replica absent, but its declarations stop at once, and
//! every leader reads them. See `journal/hiding-placement.md`.

use std::ops::Range;
use std::time::Duration;

use tidewater_model::Position;

use crate::limits::leader_replica_lag::{CHASE_MAX, LATENESS_MIN, PUNCTUALITY, WAIT_MAX};

/// What one leader has seen of the other replicas that serve readers.
#[derive(Debug, Default)]
pub(super) struct ReplicaLag {
    /// Since when this has been the last of several replicas that is in step.
    alone_since: Option<Duration>,
    /// A cutoff that no other replica had when this one declared it, and when that was.
    lead: Option<(Position, Duration)>,
    /// From when the others began to be late, until they will have been punctual for long enough.
    late_spell: Range<Duration>,
    /// Since when this replica has had a long backlog, or has been out of step and short of the newest listed cutoff.
    chasing_since: Option<Duration>,
}

impl ReplicaLag {
    pub(super) fn note_standing(&mut self, is_last_in_step: bool, now: Duration) {
        self.alone_since = is_last_in_step.then(|| self.alone_since.unwrap_or(now));
    }

    pub(super) fn note_chase(&mut self, is_chasing: bool, now: Duration) {
        self.chasing_since = is_chasing.then(|| self.chasing_since.unwrap_or(now));
    }

    /// Whether placement should wait for this replica to catch up.
    pub(super) fn is_chasing(&self, now: Duration) -> bool {
        self.chasing_since.is_some_and(|since| now < since + CHASE_MAX)
    }

    /// Takes in the cutoff that this replica is declaring, and the latest of the others'.
    pub(super) fn note_cutoffs(&mut self, own: Position, others: Position, superstep: Duration, now: Duration) {
        self.lead.take_if(|(cutoff, _)| *cutoff <= others);
        match self.lead {
            Some((_, since)) if now > since + LATENESS_MIN.max(superstep * 3 / 2) => {
                let start = if now < self.late_spell.end + PUNCTUALITY { self.late_spell.start } else { now };
                self.late_spell = start..now + PUNCTUALITY;
            }
            None if own > others => self.lead = Some((own, now)),
            _ => {}
        }
    }

    /// Whether placement should wait for another replica to recover, which takes long.
    pub(super) fn is_alone(&self, now: Duration) -> bool {
        self.alone_since.is_some_and(|since| now < since + WAIT_MAX)
    }

    /// Whether placement should wait for the others to catch up, which may take only a moment.
    pub(super) fn is_late(&self, now: Duration) -> bool {
        self.late_spell.contains(&now) && now < self.late_spell.start + WAIT_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Declares a cutoff every `own` milliseconds of a span, while another replica declares one every `other`. A cutoff
    /// is the time of its declaration. Returns the times at which placement was to wait.
    fn waits(replica_lag: &mut ReplicaLag, span: Range<u64>, own: u64, other: u64) -> Vec<u64> {
        let has_to_wait = |&at: &u64| {
            let now = Duration::from_millis(at);
            replica_lag.note_cutoffs(at, (at - 1) / other * other, Duration::from_millis(own / 2), now);
            replica_lag.is_late(now)
        };
        span.step_by(own as usize).filter(has_to_wait).collect()
    }

    #[test]
    fn placement_waits_from_the_second_superstep_that_another_replica_misses_until_that_is_punctual_again() {
        let replica_lag = &mut ReplicaLag::default();
        assert_eq!(waits(replica_lag, 400..12_000, 400, 80), [0; 0]);
        assert_eq!(waits(replica_lag, 12_400..24_000, 400, 1200), Vec::from_iter((12_800..24_000).step_by(400)));
        assert_eq!(waits(replica_lag, 24_000..36_000, 400, 80).last(), Some(&26_400));
    }

    #[test]
    fn replicas_that_are_equally_slow_do_not_wait_for_each_other() {
        assert_eq!(waits(&mut ReplicaLag::default(), 300..60_000, 1000, 1000), [0; 0]);
    }

    #[test]
    fn placement_goes_on_beside_a_replica_that_stays_slow() {
        assert_eq!(waits(&mut ReplicaLag::default(), 12_400..300_000, 400, 1200).last(), Some(&132_400));
    }

    #[test]
    fn the_last_replica_in_step_moves_nothing_until_it_has_a_peer_or_has_waited_long() {
        let mut replica_lag = ReplicaLag::default();
        let mut may_move = |is_last_in_step, seconds| {
            replica_lag.note_standing(is_last_in_step, Duration::from_secs(seconds));
            !replica_lag.is_alone(Duration::from_secs(seconds))
        };
        assert!(!may_move(true, 10) && may_move(false, 40));
        assert!(!may_move(true, 50) && !may_move(true, 169) && may_move(true, 170));
    }
}
