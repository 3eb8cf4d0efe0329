//! Judges a drill: the reports of the machines that sent its load, beside a log of the faults that it suffered.
//!
//! The judge talks to no cluster, so it does not matter who caused the faults or how.

mod conditions;
mod cost;
mod faults;
mod table;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::cost::{Cost, UsageSample};
pub use self::faults::{FaultEffect, LoggedFault, Loss, Redundancy};
use crate::latency::Latencies;
use crate::periods::Periods;
use crate::{Check, Latency, Second, Setup};

const STEADY_P99_MS: f64 = 250.0;
const WHOLE_P999_MS: f64 = 1_000.0;
const LATEST_MS: f64 = 2_000.0;
const READ_P99_MS: f64 = 10.0;
/// One read in so many may go unanswered.
const READS_PER_MISS: u64 = 10_000;
/// Senders that began further apart than this did not surge together.
const START_SKEW_MAX_S: f64 = 1.0;

/// What the judge reads of the file that `tidewater bench --out` writes.
#[derive(Clone, Debug, Deserialize)]
pub struct Record {
    subscribers: u32,
    seed: u64,
    replicas: usize,
    began_s: f64,
    duration_s: f64,
    sender: u32,
    setup: Setup,
    shipped_score: bool,
    notes: Vec<String>,
    acknowledgement: Latency,
    refused_writes: u64,
    periods: Periods,
    timeline: Vec<Second>,
    passed: Vec<Check>,
    failure: Option<String>,
    unverified: Vec<String>,
}

impl Record {
    /// How long the run lasted before its overtime.
    fn judged_s(&self) -> f64 {
        self.setup.overtime_from_s.unwrap_or(self.duration_s)
    }

    /// The seconds of the stream, each with the Unix time at which it began.
    fn seconds(&self) -> impl Iterator<Item = (f64, &Second)> {
        let streaming = self.timeline.iter().filter(|it| (0.0..self.duration_s).contains(&(it.second as f64)));
        streaming.map(|it| (self.began_s + it.second as f64, it))
    }
}

/// Why some files cannot be judged as one drill.
#[derive(Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Mismatch {
    #[error("give the report of each of the run's senders, once")]
    Senders,
    #[error("the reports are of different runs: their options differ, or they did not start together")]
    Runs,
    #[error("the fault on {0} did not begin during the run; give its time in Unix seconds")]
    FaultOutsideRun(String),
    #[error("the fault on {0} ends before it begins")]
    FaultBackwards(String),
}

/// One target, and how the run did.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Row {
    pub name: &'static str,
    pub target: String,
    pub found: String,
    pub met: bool,
}

/// All that is reported of a drill. It displays as tables.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// Latencies leave out the overtime. Writes and answers include it.
    pub rows: Vec<Row>,
    /// The ways in which the run was smaller than the full drill.
    pub smaller: Vec<String>,
    /// What the run's verification left out.
    pub unverified: Vec<String>,
    /// Remarks on how the cluster was set up.
    pub notes: Vec<String>,
    /// In order of time.
    pub faults: Vec<FaultEffect>,
    /// By role. It is empty if no usage was given.
    pub cost: Vec<Cost>,
}

impl Verdict {
    /// Judges the reports of all of a run's senders.
    pub fn of(mut records: Vec<Record>, faults: Vec<LoggedFault>, usage: &[UsageSample]) -> Result<Self, Mismatch> {
        records.sort_by_key(|record| record.sender);
        let first = records.first().ok_or(Mismatch::Senders)?;
        let options = |it: &Record| (it.subscribers, it.seed, it.duration_s, it.setup.clone());
        if records
            .iter()
            .any(|it| options(it) != options(first) || (it.began_s - first.began_s).abs() > START_SKEW_MAX_S)
        {
            return Err(Mismatch::Runs);
        }
        if !records.iter().map(|record| record.sender).eq(0..first.setup.senders) {
            return Err(Mismatch::Senders);
        }
        let faults = faults::effects(&records, faults)?;
        let mut rows = vec![conditions::row(first, &faults)];
        rows.extend(freshness(&records));
        rows.extend(reads(&records));
        rows.extend([writes(&records), answers(&records)]);
        Ok(Self {
            rows,
            smaller: conditions::smaller(first, &faults),
            unverified: first.unverified.clone(),
            notes: first.notes.clone(),
            faults,
            cost: cost::by_role(usage, first.began_s..first.began_s + first.judged_s()),
        })
    }

    /// The names of the rows whose targets were missed.
    pub fn missed(&self) -> Vec<&'static str> {
        self.rows.iter().filter(|row| !row.met).map(|row| row.name).collect()
    }
}

fn latency_row(name: &'static str, found_ms: Option<f64>, limit_ms: f64) -> Row {
    Row {
        name,
        target: format!("{limit_ms} ms"),
        found: found_ms.map_or("no answer".into(), |ms| format!("{ms:.1} ms")),
        met: found_ms.is_some_and(|ms| ms <= limit_ms),
    }
}

fn freshness(records: &[Record]) -> [Row; 3] {
    let steady: Latencies = records.iter().map(|record| &record.periods.steady.freshness).sum();
    let whole: Latencies = records.iter().map(|record| &record.periods.surge.freshness).chain([&steady]).sum();
    [
        latency_row("freshness p99, steady", steady.quantile_ms(0.99), STEADY_P99_MS),
        latency_row("freshness p99.9", whole.quantile_ms(0.999), WHOLE_P999_MS),
        latency_row("latest update", whole.quantile_ms(1.0), LATEST_MS),
    ]
}

fn reads(records: &[Record]) -> [Row; 2] {
    let mut reads: Latencies = records.iter().flat_map(|it| [&it.periods.steady.reads, &it.periods.surge.reads]).sum();
    // A read that a sender never got round to is unanswered too. Rounding may cost each sender one.
    let planned = (records[0].setup.reads * records[0].judged_s()) as u64;
    reads.miss(planned.saturating_sub(reads.count() + records.len() as u64));
    let Latency { count, misses, .. } = reads.summary();
    let answered = Row {
        name: "reads answered",
        target: format!("{}%", 100.0 - 100.0 / READS_PER_MISS as f64),
        found: format!("{:.4}%: all but {misses} of {count}", 100.0 * (count - misses) as f64 / count.max(1) as f64),
        met: count > 0 && misses <= count / READS_PER_MISS,
    };
    [latency_row("read p99", reads.quantile_ms(0.99), READ_P99_MS), answered]
}

/// The graph's checksum covers every edge's weight, so it shows a call that was lost or that counted twice.
fn writes(records: &[Record]) -> Row {
    let total = |figure: fn(&Record) -> u64| records.iter().map(figure).sum::<u64>();
    let planned = total(|record| record.acknowledgement.count);
    let untaken = total(|record| record.acknowledgement.misses);
    let unseen = planned.abs_diff(total(|record| record.periods.freshness().answered()));
    let refused = total(|record| record.refused_writes);
    let is_exact = records[0].passed.contains(&Check::Checksum);
    let checksum = if is_exact { "right" } else { "not confirmed" };
    Row {
        name: "writes",
        target: "none lost or doubled".into(),
        found: format!(
            "of {planned}, {untaken} never taken and {unseen} never shown; checksum {checksum}; {refused} batches sent again"
        ),
        met: planned > 0 && untaken == 0 && unseen == 0 && is_exact,
    }
}

fn answers(records: &[Record]) -> Row {
    let checks = [(Check::Checksum, "checksum"), (Check::Results, "results"), (Check::Digests, "replicas' digests")];
    let lacking = Vec::from_iter(checks.iter().filter(|it| !records[0].passed.contains(&it.0)).map(|it| it.1));
    let failure = records.iter().find_map(|record| record.failure.clone());
    let problem = failure.or_else(|| (!lacking.is_empty()).then(|| format!("not checked: {}", lacking.join(", "))));
    Row {
        name: "answers",
        target: "exact".into(),
        met: problem.is_none(),
        found: problem.unwrap_or("exact by checksum, results and the replicas' digests".into()),
    }
}
