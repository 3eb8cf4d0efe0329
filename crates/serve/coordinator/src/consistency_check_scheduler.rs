//! When to call the replicas to a consistency check, and which of them to find absent. It does no I/O.

use std::time::Duration;

use tidewater_model::Position;
use tidewater_protocol::control::{ControlRecord, ControlState, ReplicaState};

use crate::limits::consistency_check_scheduler::{CONSISTENCY_CHECK_INTERVAL, HURRIED_INTERVAL, LATENESS_MAX};

/// The clocks of consistency checks. The control log's rules have none, so this turns time into records.
#[derive(Debug, Default)]
pub(crate) struct ConsistencyCheckScheduler {
    /// Where and when this coordinator last called a consistency check.
    called: Option<(Position, Duration)>,
    /// The consistency check whose latecomers are awaited, and when the first arrival was seen.
    open: Option<(Position, Duration)>,
    /// The last consistency check whose time is up.
    closed: Position,
}

impl ConsistencyCheckScheduler {
    /// Whether to call a consistency check now. An idle cluster whose replicas are in step, or down, has none, so its log stays as
    /// it is.
    pub(crate) fn is_consistency_check_due(&self, state: &ControlState, has_stopped: &[bool], now: Duration) -> bool {
        let called = self.called.map_or(0, |(position, _)| position);
        if state.replicas().len() < 2 || state.declared().cutoff < called {
            return false;
        }
        let is_waiting = |(number, replica): (usize, &ReplicaState)| {
            let is_at_work = has_stopped.get(number) == Some(&false) && replica.is_running(replica.epoch_number());
            is_at_work && replica.has_recovered() && !replica.is_repairing() && replica.met <= replica.missed
        };
        let has_waited = |interval| self.called.is_none_or(|(_, time)| now >= time + interval);
        let has_news = state.declared().cutoff > state.consistency_checks().newest_cutoff();
        (has_news && has_waited(CONSISTENCY_CHECK_INTERVAL))
            || (has_waited(HURRIED_INTERVAL) && state.replicas().iter().enumerate().any(is_waiting))
    }

    pub(crate) fn note_call(&mut self, position: Position, now: Duration) {
        self.called = Some((position, now));
    }

    /// The records for the replicas that have been late for a consistency check, or are known to have stopped.
    pub(crate) fn absences(&mut self, state: &ControlState, has_stopped: &[bool], now: Duration) -> Vec<ControlRecord> {
        if let Some((cutoff, _)) = self.open.take_if(|(_, since)| now >= *since + LATENESS_MAX) {
            self.closed = cutoff;
        }
        // A shadow with cheaper programs may always be first, and must not make the serving replicas late.
        let newest = state.consistency_checks().newest_served_cutoff();
        if self.open.is_none() && newest > self.closed {
            self.open = Some((newest, now));
        }
        let absence = |(number, replica): (usize, &ReplicaState)| {
            let cutoff = match has_stopped.get(number) {
                Some(true) if replica.met > replica.missed => replica.met,
                _ if replica.may_reach(self.closed) => self.closed,
                _ => return None,
            };
            Some(ControlRecord::Absent { epoch: replica.epoch.as_ref()?.number, cutoff })
        };
        if state.replicas().len() > 1 {
            state.replicas().iter().enumerate().filter_map(absence).collect()
        } else {
            vec![]
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_protocol::control::{Arrival, Declaration, ReplicaState};
    use tidewater_protocol::epoch::Epoch;

    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// Two replicas. Each reaches a consistency check as soon as it is called, unless it is late.
    #[derive(Default)]
    struct Scene {
        consistency_checks: ConsistencyCheckScheduler,
        state: ControlState,
        now: Duration,
        log_end: Position,
        is_late: [bool; 2],
        has_stopped: [bool; 2],
    }

    impl Scene {
        fn new() -> Self {
            let mut scene = Self::default();
            for replica in 0..2 {
                let epoch = Epoch { number: replica as u64 + 1, replica, replicas: 2, ..Epoch::on_machines(["m"]) };
                scene.state.apply(0, ControlRecord::Claim(Arc::new(epoch)));
            }
            let declaring = |replica: &ReplicaState| {
                let mut replica = replica.clone();
                replica.declarations = 2;
                replica
            };
            scene.state = scene.state.clone().assuming_replicas(scene.state.replicas().iter().map(declaring).collect());
            scene
        }

        /// Returns how many consistency checks were called.
        fn run(&mut self, seconds: u32, has_writes: bool) -> usize {
            (0..seconds * 10).filter(|_| self.tick(has_writes)).count()
        }

        fn tick(&mut self, has_writes: bool) -> bool {
            self.now += TICK;
            self.log_end += u64::from(has_writes);
            let is_due = self.consistency_checks.is_consistency_check_due(&self.state, &self.has_stopped, self.now);
            if is_due {
                self.log_end += 1;
                self.consistency_checks.note_call(self.log_end, self.now);
                for replica in (0..2).filter(|&replica| !self.is_late[replica] && !self.has_stopped[replica]) {
                    let arrival = Arrival { replica, epoch: replica as u64 + 1, superstep: 0, digest: 0 };
                    self.state.apply(0, ControlRecord::Met { cutoff: self.log_end, arrival });
                }
            }
            let declared = Declaration { cutoff: self.log_end, ..Declaration::default() };
            self.state = std::mem::take(&mut self.state).assuming_declared(declared);
            for record in self.consistency_checks.absences(&self.state, &self.has_stopped, self.now) {
                self.state.apply(0, record);
            }
            is_due
        }

        fn in_step(&self) -> [bool; 2] {
            [0, 1].map(|replica| self.state.is_in_step(replica))
        }
    }

    #[test]
    fn consistency_checks_follow_the_stream_and_stop_with_it_even_if_a_replica_is_down() {
        let mut scene = Scene::new();
        assert_eq!((scene.run(60, false), scene.in_step()), (1, [true, true]));
        assert_eq!(scene.run(60, true), 12);
        assert_eq!(scene.run(60, false), 1, "the last writes are compared too");
        scene.has_stopped[1] = true;
        assert_eq!((scene.run(60, false), scene.in_step()), (0, [true, false]));
    }

    #[test]
    fn a_late_replica_is_out_of_step_until_it_is_punctual_again() {
        let mut scene = Scene::new();
        scene.run(10, true);
        scene.is_late[0] = true;
        scene.run(7, true);
        assert_eq!(scene.in_step(), [false, true]);
        scene.is_late[0] = false;
        scene.run(2, false);
        assert_eq!(scene.in_step(), [true, true]);
    }
}
