//! What a gateway's probes have found, and what follows from it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_model::Position;
use tidewater_protocol::epoch::Epoch;

use super::{Dependency, Health};
use crate::limits::health_probe_results::{LAG_MAX, UNSTABLE_SPAN};

/// So many epochs within this time are a loop. One lost worker costs two: one as it goes, and one as it comes back.
const UNSTABLE_EPOCHS: usize = 4;
/// At one a second, a lag is exact to ten minutes. Beyond that it may be overstated.
const ENDS_KEPT: usize = 600;

/// What a gateway knows without probing.
#[derive(Clone)]
pub(super) struct Known {
    /// The epoch and the cutoff of the newest superstep that it can answer from.
    pub completed_epoch: Option<u64>,
    pub cutoff: Position,
    /// From the control log, as far as it has been read.
    pub claimed: Option<Arc<Epoch>>,
    pub halted: Option<String>,
    pub is_disputed: bool,
    /// Until the coordinators have confirmed its logs, a gateway takes no write and answers no read without a floor.
    pub has_confirmed_logs: bool,
    pub control_position: Position,
}

/// What came of probing a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    EndsAt(Position),
    Down,
    /// It serves workers, but not this gateway.
    CutOff,
    /// It serves neither, and this gateway seems to be cut off together with the workers that it reaches.
    Isolated,
}

/// What came of asking every worker of an epoch whether it is at work.
pub(super) struct WorkerProbe {
    /// As of when they were asked. A later epoch's superstep is better evidence than this.
    completed_epoch: Option<u64>,
    did_any_answer: bool,
    /// The epoch and the term whose workers were asked. A repair begins another term, without those that were down.
    asked: (u64, u64),
    /// The first that is not at work, and why.
    first_down: Option<(String, String)>,
}

impl WorkerProbe {
    pub(super) fn new(epoch: &Epoch, completed_epoch: Option<u64>, answers: Vec<Option<Result<(), String>>>) -> Self {
        let did_any_answer = answers.iter().any(Option::is_some);
        // One that is silent is likely to be why the others gave up.
        let silent = answers.iter().position(Option::is_none).map(|rank| (rank, "does not answer".to_owned()));
        let idle = || answers.into_iter().enumerate().find_map(|(rank, answer)| Some((rank, answer?.err()?)));
        let first_down = silent.or_else(idle).map(|(rank, why)| (epoch.members[rank].name.clone(), why));
        Self { completed_epoch, did_any_answer, asked: (epoch.number, epoch.term.number), first_down }
    }
}

#[derive(Default)]
pub(super) struct ProbeResults {
    updates: LogProbes,
    control: LogProbes,
    worker_probe: Option<WorkerProbe>,
    /// When the latest epochs were claimed.
    epochs: VecDeque<Duration>,
}

impl ProbeResults {
    pub(super) fn note_log(&mut self, which: Dependency, reach: Reach, known: &Known, now: Duration) {
        match which {
            Dependency::ControlLog => self.control.note(reach, known.control_position, now),
            _ => self.updates.note(reach, known.cutoff, now),
        }
    }

    pub(super) fn note_worker_probe(&mut self, worker_probe: WorkerProbe) {
        self.worker_probe = Some(worker_probe);
    }

    pub(super) fn note_epoch(&mut self, now: Duration) {
        self.epochs.retain(|&claimed| now < claimed + UNSTABLE_SPAN);
        self.epochs.push_back(now);
    }

    pub(super) fn behind(&self, known: &Known, now: Duration) -> Duration {
        self.updates.lag(known.cutoff, now)
    }

    pub(super) fn judge(&self, known: &Known, now: Duration) -> Health {
        if let Some(reason) = &known.halted {
            return Health::Halted(reason.clone());
        }
        let worker_probe = self.worker_probe.as_ref().filter(|probe| probe.completed_epoch == known.completed_epoch);
        if worker_probe.is_some_and(|probe| !probe.did_any_answer) {
            return Health::CutOff(Dependency::Workers);
        }
        let logs = [(Dependency::UpdateLog, self.updates.last), (Dependency::ControlLog, self.control.last)];
        let log_that_is = |reach| logs.iter().find(|(_, last)| *last == Some(reach)).map(|&(log, _)| log);
        if log_that_is(Reach::Isolated).is_some() {
            return Health::CutOff(Dependency::Coordinators);
        }
        // A log may answer questions, and yet not send its records.
        let is_control_log_unread =
            log_that_is(Reach::Down).is_none() && self.control.lag(known.control_position, now) > LAG_MAX;
        if let Some(log) = log_that_is(Reach::CutOff).or(is_control_log_unread.then_some(Dependency::ControlLog)) {
            return Health::CutOff(log);
        }
        if known.is_disputed {
            return Health::Disputed;
        }
        let (Some(completed_epoch), Some(claimed)) = (known.completed_epoch, &known.claimed) else {
            return Health::Starting;
        };
        let (behind, reason) = (self.behind(known, now), || claimed.reason.clone());
        let epochs = self.epochs.iter().filter(|&&claimed| now < claimed + UNSTABLE_SPAN).count();
        let worker_probe = worker_probe.filter(|probe| probe.asked == (claimed.number, claimed.term.number));
        if claimed.number > completed_epoch {
            Health::Recovering { epoch: claimed.number, reason: reason() }
        } else if let Some(log) = log_that_is(Reach::Down) {
            Health::LogDown(log)
        } else if let Some((name, why)) = worker_probe.and_then(|probe| probe.first_down.clone()) {
            Health::WorkerDown { name, why }
        } else if behind > LAG_MAX {
            Health::Stale(behind)
        } else if !known.has_confirmed_logs {
            Health::Starting
        } else if epochs >= UNSTABLE_EPOCHS {
            Health::Unstable { epochs, reason: reason() }
        } else {
            Health::Running
        }
    }
}

/// How far a log has been seen to reach, and since when.
#[derive(Default)]
struct LogProbes {
    last: Option<Reach>,
    /// The ends that have not been caught up with, and when each was first seen. Both rise.
    ends: VecDeque<(Position, Duration)>,
}

impl LogProbes {
    fn note(&mut self, reach: Reach, reached: Position, now: Duration) {
        self.last = Some(reach);
        self.ends.retain(|&(end, _)| end > reached);
        let (Reach::EndsAt(end), is_full) = (reach, self.ends.len() == ENDS_KEPT) else { return };
        match self.ends.back_mut() {
            Some((last, _)) if is_full || end <= *last => *last = end.max(*last),
            _ => self.ends.push_back((end, now)),
        }
    }

    /// How long the first record after `reached` is known to have been there.
    fn lag(&self, reached: Position, now: Duration) -> Duration {
        self.ends.iter().find(|&&(end, _)| end > reached).map_or(Duration::ZERO, |&(_, seen)| now.saturating_sub(seen))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::Dependency::{ControlLog, UpdateLog, Workers};

    const SECOND: Duration = Duration::from_secs(1);

    fn epoch(number: u64) -> Arc<Epoch> {
        Arc::new(Epoch { number, ..Epoch::on_machines(["a", "b"]) })
    }

    fn running() -> Known {
        Known {
            completed_epoch: Some(1),
            cutoff: 10,
            claimed: Some(epoch(1)),
            halted: None,
            is_disputed: false,
            has_confirmed_logs: true,
            control_position: 20,
        }
    }

    fn after_worker_probe(answers: [Option<Result<(), String>>; 2], known: &Known) -> Health {
        let mut results = ProbeResults::default();
        results.note_worker_probe(WorkerProbe::new(&epoch(1), Some(1), answers.into()));
        results.judge(known, SECOND)
    }

    #[test]
    fn an_update_is_overdue_by_its_own_age_and_an_idle_cluster_never_is() {
        let (mut results, mut known) = (ProbeResults::default(), running());
        for (second, end) in [(0, 10), (100, 11), (101, 4), (104, 12)] {
            assert_eq!(results.judge(&known, second * SECOND), Health::Running);
            results.note_log(UpdateLog, Reach::EndsAt(end), &known, second * SECOND);
        }
        assert_eq!(results.judge(&known, 106 * SECOND), Health::Stale(6 * SECOND));
        known.cutoff = 11;
        assert_eq!(results.behind(&known, 106 * SECOND), 2 * SECOND);
        assert_eq!(results.judge(&known, 106 * SECOND), Health::Running);
    }

    #[test]
    fn a_gateway_is_not_running_until_the_coordinators_have_confirmed_its_logs() {
        let (results, unconfirmed) = (ProbeResults::default(), Known { has_confirmed_logs: false, ..running() });
        assert_eq!(results.judge(&unconfirmed, SECOND), Health::Starting);
    }

    #[test]
    fn a_long_stall_takes_bounded_memory_and_is_never_understated() {
        let mut probes = LogProbes::default();
        (1..=5_000).for_each(|second| probes.note(Reach::EndsAt(second.into()), 0, second * SECOND));
        assert_eq!(probes.ends.len(), ENDS_KEPT);
        assert!(probes.lag(3_999, 5_000 * SECOND) >= 1_000 * SECOND);
        assert_eq!(probes.lag(5_000, 5_000 * SECOND), Duration::ZERO);
    }

    #[test]
    fn a_worker_that_is_not_at_work_shows_until_a_later_epoch_has_results() {
        let down = |why: &str| Health::WorkerDown { name: String::new(), why: why.into() };
        let gave_up = || Some(Err("has given up".to_owned()));
        assert_eq!(after_worker_probe([Some(Ok(())), Some(Ok(()))], &running()), Health::Running);
        assert_eq!(after_worker_probe([Some(Ok(())), gave_up()], &running()), down("has given up"));
        assert_eq!(after_worker_probe([gave_up(), None], &running()), down("does not answer"));
        assert_eq!(after_worker_probe([None, None], &running()), Health::CutOff(Workers));

        assert_eq!(
            after_worker_probe([Some(Ok(())), Some(Ok(()))], &Known { is_disputed: true, ..running() }),
            Health::Disputed
        );
        let recovering = Known { claimed: Some(epoch(2)), ..running() };
        assert!(matches!(after_worker_probe([gave_up(), None], &recovering), Health::Recovering { epoch: 2, .. }));
        assert_eq!(after_worker_probe([None, None], &recovering), Health::CutOff(Workers));
        assert_eq!(
            after_worker_probe([None, None], &Known { completed_epoch: Some(2), ..recovering }),
            Health::Running
        );
    }

    #[test]
    fn a_worker_that_a_repair_has_replaced_is_not_missed() {
        let mut repaired = Epoch::clone(&epoch(1));
        repaired.term.number += 1;
        let known = Known { claimed: Some(repaired.into()), ..running() };
        assert_eq!(after_worker_probe([Some(Ok(())), None], &known), Health::Running);
    }

    #[test]
    fn only_a_gateway_that_is_alone_in_losing_a_log_turns_clients_away() {
        for log in [UpdateLog, ControlLog] {
            for (reach, health) in [(Reach::Down, Health::LogDown(log)), (Reach::CutOff, Health::CutOff(log))] {
                let mut results = ProbeResults::default();
                results.note_log(log, reach, &running(), SECOND);
                assert_eq!(results.judge(&running(), SECOND), health);
                assert_eq!(health.is_ready(), reach == Reach::Down);
            }
        }
        let mut results = ProbeResults::default();
        results.note_log(ControlLog, Reach::EndsAt(21), &running(), SECOND);
        assert_eq!(results.judge(&running(), 2 * SECOND + LAG_MAX), Health::CutOff(ControlLog));
    }

    #[test]
    fn a_crash_loop_shows_between_its_recoveries_too() {
        let mut results = ProbeResults::default();
        for crash in 0..UNSTABLE_EPOCHS as u32 {
            assert_eq!(results.judge(&running(), crash * 30 * SECOND), Health::Running);
            results.note_epoch(crash * 30 * SECOND);
        }
        assert!(matches!(results.judge(&running(), 100 * SECOND), Health::Unstable { epochs: 4, .. }));
        assert_eq!(results.judge(&running(), UNSTABLE_SPAN), Health::Running);
    }
}
