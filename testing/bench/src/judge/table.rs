//! A verdict as people read it.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;
use comfy_table::{Table, presets};

use super::{Cost, FaultEffect, Redundancy, Row, Verdict};

const FAULT_HEADINGS: [&str; 7] = ["second", "fault", "down", "stall", "slowest read", "unanswered", "redundancy"];
const COST_HEADINGS: [&str; 8] = ["role", "machines", "cores", "busy", "at peak", "memory", "disk", "sent a second"];

impl Display for Verdict {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        table(out, ["", "", "target", "found"], self.rows.iter().map(target_cells))?;
        if !self.smaller.is_empty() {
            writeln!(out, "SMALLER than the full drill: {}.", self.smaller.join(", "))?;
        }
        for what in &self.unverified {
            writeln!(out, "NOT VERIFIED: {what}")?;
        }
        for note in &self.notes {
            writeln!(out, "NOTE: {note}")?;
        }
        let (overtime, judged): (Vec<_>, Vec<_>) = self.faults.iter().partition(|effect| effect.in_overtime);
        writeln!(out, "\nFaults")?;
        table(out, FAULT_HEADINGS, judged.iter().copied().map(fault_cells))?;
        writeln!(out, "\nThe worst for each role")?;
        let roles = BTreeSet::from_iter(judged.iter().map(|effect| &effect.fault.role));
        table(out, ["role", "faults", "stall", "redundancy"], roles.into_iter().map(|it| role_cells(it, &judged)))?;
        writeln!(out, "\nIn overtime, which the latencies above leave out")?;
        table(out, FAULT_HEADINGS, overtime.into_iter().map(fault_cells))?;
        if self.cost.is_empty() {
            return write!(out, "\nNOT MEASURED: the cost, since no machine's usage during the run was given.");
        }
        writeln!(out, "\nCost")?;
        table(out, COST_HEADINGS, self.cost.iter().map(cost_cells))
    }
}

impl Display for Redundancy {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoLossSeen => out.write_str("no loss seen"),
            Self::ReturnedAfter(seconds) => write!(out, "after {seconds} s"),
            Self::NotReturned => out.write_str("not back"),
        }
    }
}

fn table<const N: usize>(
    out: &mut Formatter<'_>,
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    writeln!(out, "{}", Table::new().load_style(presets::NOTHING).set_header(headings).add_rows(rows).trim_fmt())
}

fn target_cells(row: &Row) -> [String; 4] {
    [if row.met { "met" } else { "MISSED" }, row.name, &row.target, &row.found].map(String::from)
}

fn fault_cells(effect: &FaultEffect) -> [String; 7] {
    let fault = &effect.fault;
    let surge = if effect.in_surge { ", in the surge" } else { "" };
    let healing = if effect.while_healing { ", while a replica heals" } else { "" };
    [
        format!("{:.0}", effect.at_s),
        format!("{} {} {}{surge}{healing}", fault.role, fault.machine, fault.loss),
        fault.ended_s.map_or("for good".into(), |ended_s| format!("{:.0} s", ended_s - fault.began_s)),
        stall(effect.stall_ms),
        format!("{:.0} ms", effect.read_max_ms),
        effect.unanswered_reads.to_string(),
        effect.redundancy.to_string(),
    ]
}

fn role_cells(role: &str, effects: &[&FaultEffect]) -> [String; 4] {
    let own = || effects.iter().filter(|effect| effect.fault.role == role);
    [
        role.into(),
        own().count().to_string(),
        stall(own().try_fold(0.0, |worst, effect| Some(effect.stall_ms?.max(worst)))),
        own().map(|effect| effect.redundancy).fold(Redundancy::NoLossSeen, Ord::max).to_string(),
    ]
}

fn stall(ms: Option<f64>) -> String {
    ms.map_or("endless".into(), |ms| format!("{ms:.0} ms"))
}

fn cost_cells(cost: &Cost) -> [String; 8] {
    [
        cost.role.clone(),
        cost.machines.to_string(),
        format!("{:.0}", cost.cores),
        format!("{:.1}", cost.busy_cores_mean),
        format!("{:.1}", cost.busy_cores_peak),
        ByteSize(cost.resident_bytes_peak).to_string(),
        ByteSize(cost.stored_bytes_peak).to_string(),
        ByteSize(cost.sent_bytes_per_s).to_string(),
    ]
}
