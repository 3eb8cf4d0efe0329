//! Which workers are sick: alive, but for some time much worse at one of their checks than most of their peers are.
//!
//! Each worker is judged by its own measurements alone, and only against the others'. So no one peer's word counts, and
//! neither does a slowness or an outage that most of them share.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::sickness::{CheckResults, FAILED, SLOW_CHECK, Sickness, THROUGH_PEER};

use crate::limits::diagnosis::{
    LAGGING_PATIENCE, LAGGING_PROBATION_MIN, PATIENCE, PROBATION_MAX, SUSPECT_STORE_PATIENCE,
};

/// A result is bad if it is more than this many times what most of the members have.
const TIMES_SLOWER: u32 = 4;
/// A worker *lags* if it waits this long for its processor, though for less than [`SLOW_CHECK`]. In a trial that is two
/// sevenths of a processor. A worker's own threads can keep a trial waiting for about half as long.
pub(crate) const LAGGING_WAIT: Duration = Duration::from_millis(50);
/// To be found sick a worker must be bad for over three parts in four of the time, and to get well, good for as much.
const CONTRARY_WEIGHT: u32 = 3;

/// What is known of one worker just now.
pub(crate) struct Report<'a> {
    pub name: &'a str,
    pub machine: &'a str,
    pub incarnation: u64,
    pub is_member: bool,
    pub checks: CheckResults,
}

/// What else could explain a bad result.
#[derive(Clone, Copy)]
pub(crate) struct Excuses {
    /// A recovery fills some workers' links and not others', and to end it would waste it. So slowness does not count
    /// against a member meanwhile.
    pub is_recovering: bool,
    pub is_store_suspect: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Diagnoses(BTreeMap<String, Diagnosis>);

#[derive(Debug, Default)]
struct Diagnosis {
    /// The run that was examined. A restart may have mended anything, so only `probation` outlasts one.
    incarnation: Option<u64>,
    sickness: Option<Sickness>,
    /// Whether its processor's lagging was all that its last bad result showed.
    is_only_lagging: bool,
    /// The last bad result, and when it was.
    last_symptom: Option<(Sickness, Duration)>,
    /// Rises towards [`PATIENCE`] while a well worker's results are bad, and falls to zero as a sick one's are good.
    evidence: Duration,
    /// What it was last given. Zero if it has never been found sick at work, or not for a long time.
    probation: Duration,
    sick_at: Duration,
    /// When it was last found sick.
    sick_since: Duration,
    /// A mean of its waits for the processor, over about [`PATIENCE`].
    usual_wait: Duration,
}

impl Diagnoses {
    /// Takes the reports of all responsive workers to have held for the time that has `elapsed`.
    pub(crate) fn examine(&mut self, reports: &[Report], excuses: Excuses, elapsed: Duration, now: Duration) {
        let (members, everyone) = (Results::of(reports.iter().filter(|it| it.is_member)), Results::of(reports.iter()));
        let is_lone = reports.iter().filter(|report| report.is_member).count() == 1;
        let mut proven = Vec::new();
        for report in reports.iter().filter(|report| report.checks.is_complete()) {
            let peers = if report.is_member && is_lone { &everyone } else { &members };
            // A lone member has no peer to time, so there is nothing to compare a link with unless it fails.
            let network = report.checks.network.filter(|&time| !is_lone || time == FAILED);
            // A member that saves its checkpoints through a peer has its store. To keep a newcomer out costs no reload.
            let is_store_excused =
                (report.is_member || excuses.is_store_suspect) && report.checks.store == Some(THROUGH_PEER);
            let store = report.checks.store.filter(|_| !is_store_excused);
            let checks = CheckResults { network, store, ..report.checks };
            let grave = peers.symptom(&checks, report.is_member, SLOW_CHECK);
            let processor = CheckResults { processor: checks.processor, ..CheckResults::default() };
            let symptom = grave.or_else(|| peers.symptom(&processor, report.is_member, LAGGING_WAIT));
            let diagnosis = self.0.entry(report.name.into()).or_default();
            if diagnosis.incarnation.replace(report.incarnation) != Some(report.incarnation) {
                // To keep a newcomer out costs nothing, so one bad result is enough.
                (diagnosis.sickness, diagnosis.evidence) = (grave.filter(|_| !report.is_member), Duration::ZERO);
            }
            let (wait, share) = (checks.processor.unwrap_or_default(), elapsed.div_duration_f64(PATIENCE).min(1.0));
            diagnosis.usual_wait = diagnosis.usual_wait.mul_f64(1.0 - share) + wait.min(PATIENCE).mul_f64(share);
            if !(report.is_member && excuses.is_recovering && symptom.is_some_and(Sickness::is_slowness)) {
                let is_doubtful = excuses.is_store_suspect && symptom == Some(Sickness::NoStore);
                let patience = match symptom {
                    _ if is_doubtful => SUSPECT_STORE_PATIENCE,
                    Some(_) if grave.is_none() && diagnosis.sickness.is_none() => LAGGING_PATIENCE,
                    _ => PATIENCE,
                };
                diagnosis.weigh(symptom, grave.is_some(), elapsed.mul_f64(PATIENCE.div_duration_f64(patience)), now);
                if diagnosis.sickness.is_none() && diagnosis.evidence >= PATIENCE {
                    proven.extend(symptom.map(|symptom| (symptom, report.machine)));
                }
            }
        }
        // A machine's workers fall sick a check or two apart, and should cost one epoch between them.
        for report in reports.iter().filter(|_| !proven.is_empty()) {
            if let Some(diagnosis) = self.0.get_mut(report.name)
                && let Some((symptom, shown_at)) = diagnosis.last_symptom
                && diagnosis.sickness.is_none()
            {
                let has_evidence = diagnosis.evidence >= PATIENCE / 4 && proven.iter().any(|(it, _)| *it == symptom);
                // A machine's workers share its link, so a few lucky checks do not clear one of them.
                let shares_link = symptom == Sickness::SlowNetwork
                    && now < shown_at + PATIENCE
                    && proven.contains(&(symptom, report.machine));
                if has_evidence || shares_link {
                    diagnosis.confirm(symptom, report.is_member, now);
                }
            }
        }
    }

    pub(crate) fn forget_all_but(&mut self, is_known: impl Fn(&str) -> bool) {
        self.0.retain(|name, _| is_known(name));
    }

    pub(crate) fn is_examined(&self, name: &str, incarnation: u64) -> bool {
        self.0.get(name).is_some_and(|diagnosis| diagnosis.incarnation == Some(incarnation))
    }

    pub(crate) fn sick_for(&self, name: &str, now: Duration) -> Duration {
        self.0.get(name).map_or(Duration::ZERO, |diagnosis| now - diagnosis.sick_since)
    }

    /// Whether a worker usually waits for its processor much longer than each of the `others`. Every exchange waits for the
    /// slowest, so to leave out one of many such gains nothing.
    pub(crate) fn waits_longer_than<'a>(&self, name: &str, mut others: impl Iterator<Item = &'a str>) -> bool {
        let wait = |name: &str| self.0.get(name).map_or(Duration::ZERO, |diagnosis| diagnosis.usual_wait);
        others.all(|other| wait(other) * TIMES_SLOWER < wait(name))
    }

    pub(crate) fn is_only_lagging(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(|diagnosis| diagnosis.is_only_lagging)
    }

    pub(crate) fn sickness(&self, name: &str, incarnation: u64) -> Option<Sickness> {
        self.0.get(name).filter(|diagnosis| diagnosis.incarnation == Some(incarnation))?.sickness
    }
}

impl Diagnosis {
    fn weigh(&mut self, symptom: Option<Sickness>, is_grave: bool, elapsed: Duration, now: Duration) {
        // What it was found sick of stands, or one result near the limit would change who is to be at work.
        if symptom.is_some() && (self.sickness.is_none() || (is_grave && symptom != self.sickness)) {
            self.is_only_lagging = !is_grave;
        }
        self.last_symptom = symptom.map(|symptom| (symptom, now)).or(self.last_symptom);
        let contrary = elapsed * CONTRARY_WEIGHT;
        self.evidence = match (self.sickness, symptom) {
            (None, Some(_)) => self.evidence + elapsed,
            (None, None) => self.evidence.saturating_sub(contrary),
            (Some(_), Some(_)) => (self.evidence + contrary).min(self.probation.max(PATIENCE)),
            (Some(_), None) => self.evidence.saturating_sub(elapsed),
        };
        if self.sickness.is_some() {
            self.sickness = symptom.or(self.sickness.filter(|_| !self.evidence.is_zero()));
            self.sick_at = now;
        } else if now - self.sick_at >= PROBATION_MAX {
            self.probation = Duration::ZERO;
        }
    }

    fn confirm(&mut self, sickness: Sickness, is_member: bool, now: Duration) {
        if is_member {
            let least = if self.is_only_lagging { LAGGING_PROBATION_MIN } else { PATIENCE };
            self.probation = (self.probation * 2).clamp(least, PROBATION_MAX);
        }
        (self.sickness, self.evidence, self.sick_at) = (Some(sickness), self.probation.max(PATIENCE), now);
        self.sick_since = now;
    }
}

/// Some workers' results for each check, from best to worst.
struct Results([Vec<Duration>; 4]);

impl Results {
    fn of<'a>(reports: impl Iterator<Item = &'a Report<'a>>) -> Self {
        let mut checks: [Vec<Duration>; 4] = Default::default();
        for report in reports {
            checks.iter_mut().zip(report.checks.results()).for_each(|(check, result)| check.extend(result));
        }
        checks.iter_mut().for_each(|check| check.sort_unstable());
        Self(checks)
    }

    /// The first check that took at least so `long`, and at which more than half of the others do much better.
    fn symptom(&self, checks: &CheckResults, is_among_them: bool, long: Duration) -> Option<Sickness> {
        let is_bad = |(results, own): (&Vec<Duration>, Option<Duration>)| {
            let Some(own) = own.filter(|&own| own >= long) else { return false };
            let better = results.partition_point(|result| result.saturating_mul(TIMES_SLOWER) < own);
            better * 2 > results.len() - usize::from(is_among_them)
        };
        self.0.iter().zip(checks.results()).position(is_bad).map(|check| checks.meanings()[check])
    }
}
