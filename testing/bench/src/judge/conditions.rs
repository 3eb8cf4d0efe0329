//! Whether a run was a drill at all, and whether it had the full size. Good figures from an easier run prove nothing.

use super::{FaultEffect, Loss, Record, Row};

/// What must be lost at least once before the overtime.
const ROLES: [&str; 5] = ["coordinator", "gateway", "store", "worker", "zone"];
const SURGE_FACTOR: f64 = 5.0;

pub(super) fn row(record: &Record, faults: &[FaultEffect]) -> Row {
    let setup = &record.setup;
    let judged = || faults.iter().filter(|it| !it.in_overtime).map(|it| &it.fault);
    let is_second_strike = |it: &FaultEffect| it.in_overtime && it.while_healing && it.fault.has_role("worker");
    let features = [
        (setup.zones >= 3, "three zones"),
        (record.replicas == 2, "two replicas"),
        (setup.window_s.is_some(), "a window"),
        (setup.fields, "call fields"),
        (record.shipped_score, "the shipped score"),
        (setup.surge_factor >= SURGE_FACTOR && surge_s(record) > 0.0, "a surge of five times"),
        (faults.iter().any(is_second_strike), "a worker lost in overtime while a replica heals"),
    ];
    let mut lacking = Vec::from_iter(features.iter().filter(|it| !it.0).map(|it| it.1.to_string()));
    let spared = ROLES.iter().filter(|role| !judged().any(|fault| fault.has_role(role)));
    lacking.extend(spared.map(|role| format!("a lost {role}")));
    let untried = Loss::ALL.iter().filter(|&&loss| !judged().any(|fault| fault.loss == loss));
    lacking.extend(untried.map(|loss| format!("a machine {loss}")));
    Row {
        name: "conditions",
        target: "those of a drill".into(),
        found: if lacking.is_empty() { "all there".into() } else { format!("lacks {}", lacking.join(", ")) },
        met: lacking.is_empty(),
    }
}

pub(super) fn smaller(record: &Record, faults: &[FaultEffect]) -> Vec<String> {
    let machines_lost = faults.iter().filter(|it| !it.in_overtime && !it.fault.has_role("zone")).count();
    let sizes = [
        (f64::from(record.subscribers), 400e6, "subscribers"),
        (record.setup.rate, 200e3, "updates a second"),
        (record.setup.reads, 200e3, "reads a second"),
        (record.judged_s(), 3_600.0, "seconds"),
        (surge_s(record), 600.0, "seconds of surge"),
        (machines_lost as f64, 12.0, "machines lost"),
    ];
    let short = sizes.into_iter().filter(|(found, full, _)| found < full);
    short.map(|(found, full, what)| format!("{found} of {full} {what}")).collect()
}

/// How much of the surge came before the overtime.
fn surge_s(record: &Record) -> f64 {
    (record.setup.surge_s.end.min(record.judged_s()) - record.setup.surge_s.start).max(0.0)
}
