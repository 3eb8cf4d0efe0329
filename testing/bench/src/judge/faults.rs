//! What each fault did to the clients, and how long the cluster went without redundancy after it.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Mismatch, Record};
use crate::Second;

/// A fault also holds up what was due just before it and still on its way.
const LOOK_BACK_S: f64 = 0.5;
/// Redundancy has returned once it has lasted this long. The status takes a few seconds to show a loss.
const STEADY_S: f64 = 10.0;

/// One line of the log of faults, which is CSV with these columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedFault {
    /// In Unix seconds.
    pub began_s: f64,
    /// When the machine or its replacement was back, if it ever was.
    pub ended_s: Option<f64>,
    /// How it was lost.
    pub loss: Loss,
    /// What the machine did, as in `store+filer`, or `zone` for all the machines of one.
    pub role: String,
    /// The name of the machine or zone.
    pub machine: String,
}

impl LoggedFault {
    pub(super) fn has_role(&self, role: &str) -> bool {
        self.role.split('+').any(|part| part == role)
    }
}

/// How a machine is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Loss {
    Destroyed,
    CutOff,
    Frozen,
    PoweredOff,
}

impl Loss {
    pub(super) const ALL: [Self; 4] = [Self::Destroyed, Self::CutOff, Self::Frozen, Self::PoweredOff];
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// When every replica was in step again, every gateway answered, and any zone could have been lost. Worse is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Redundancy {
    /// No loss of it was seen. The status knows nothing of the store's copies.
    NoLossSeen,
    /// So many seconds after the fault began.
    ReturnedAfter(u64),
    /// Not before the next fault, or the end of the run.
    NotReturned,
}

/// A fault, and what followed it until redundancy had returned or the next one began.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct FaultEffect {
    #[serde(flatten)]
    pub fault: LoggedFault,
    /// From the start of the run.
    pub at_s: f64,
    pub in_surge: bool,
    pub in_overtime: bool,
    /// Whether a replica was out of step just before it.
    pub while_healing: bool,
    /// The worst freshness. It is absent if reads never showed some second's updates.
    pub stall_ms: Option<f64>,
    pub read_max_ms: f64,
    pub unanswered_reads: u64,
    pub redundancy: Redundancy,
}

pub(super) fn effects(records: &[Record], mut faults: Vec<LoggedFault>) -> Result<Vec<FaultEffect>, Mismatch> {
    let run = records[0].began_s..records[0].began_s + records[0].duration_s;
    for fault in &faults {
        if !run.contains(&fault.began_s) {
            return Err(Mismatch::FaultOutsideRun(fault.machine.clone()));
        }
        if fault.ended_s.is_some_and(|ended_s| ended_s < fault.began_s) {
            return Err(Mismatch::FaultBackwards(fault.machine.clone()));
        }
    }
    faults.sort_by(|one, other| one.began_s.total_cmp(&other.began_s));
    let next_s = |fault: &LoggedFault| faults.iter().map(|it| it.began_s).find(|&at| at > fault.began_s);
    Ok(faults.iter().map(|fault| effect(records, fault, next_s(fault).unwrap_or(f64::INFINITY))).collect())
}

fn effect(records: &[Record], fault: &LoggedFault, next_s: f64) -> FaultEffect {
    let first = &records[0];
    let (redundancy, quiet_s) = redundancy(first, fault, next_s);
    // These are the starts of the seconds that it can have touched. Its own second counts even if the next fault's too.
    let first_touched = |began_s: f64| began_s - LOOK_BACK_S - 1.0;
    let span = first_touched(fault.began_s)..quiet_s.min(first_touched(next_s)).max(fault.began_s.next_up());
    let seconds = || records.iter().flat_map(|record| within(record, span.clone())).map(|(_, second)| second);
    let mut stalls = seconds().filter(|second| second.updates > 0).map(|second| second.freshness_max_ms).peekable();
    // A status that was asked for before the fault cannot show it yet.
    let before = within(first, first.began_s..fault.began_s).filter_map(|(_, it)| it.out_of_step.as_ref()).last();
    let at_s = fault.began_s - first.began_s;
    FaultEffect {
        fault: fault.clone(),
        at_s,
        in_surge: first.setup.surge_s.contains(&at_s),
        in_overtime: at_s >= first.judged_s(),
        while_healing: before.is_some_and(|replicas| !replicas.is_empty()),
        stall_ms: stalls.peek().is_some().then(|| stalls.try_fold(0.0, |worst, ms| Some(ms?.max(worst)))).flatten(),
        read_max_ms: seconds().filter_map(|second| second.read_max_ms).fold(0.0, f64::max),
        unanswered_reads: seconds().map(|second| second.refused_reads).sum(),
        redundancy,
    }
}

/// It also gives the time after which nothing is laid to the fault.
fn redundancy(record: &Record, fault: &LoggedFault, next_s: f64) -> (Redundancy, f64) {
    let mut redundancy = Redundancy::NoLossSeen;
    let mut quiet_s = fault.ended_s.unwrap_or(fault.began_s) + STEADY_S;
    for (at_s, second) in within(record, fault.began_s..next_s) {
        if at_s >= quiet_s {
            break;
        }
        let is_redundant = second.out_of_step.as_ref().is_some_and(Vec::is_empty)
            && second.dispensable_zones == Some(record.setup.zones)
            && second.gateways.len() == record.setup.gateways;
        if !is_redundant {
            redundancy = Redundancy::NotReturned;
            quiet_s = quiet_s.max(at_s + 1.0 + STEADY_S);
        } else if redundancy == Redundancy::NotReturned {
            redundancy = Redundancy::ReturnedAfter((at_s - fault.began_s).ceil() as u64);
        }
    }
    (redundancy, quiet_s)
}

fn within(record: &Record, starts: Range<f64>) -> impl Iterator<Item = (f64, &Second)> {
    record.seconds().filter(move |(at_s, _)| starts.contains(at_s))
}
