//! A report as people read it.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;

use crate::{Exported, Latency, OutOfStep, Recovery, Report, Usage};

/// Beyond this, the generator's own delays show in the percentiles.
const GENERATOR_LATE_LIMIT_S: f64 = 0.05;

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { subscribers, seed, duration_s, elapsed_s, vertices, edges, supersteps, .. } = self;
        writeln!(
            out,
            "{subscribers} subscribers, seed {seed}, for {duration_s} s: {vertices} vertices and {edges} edges\n"
        )?;
        writeln!(out, "{:<18}{:>10}{:>10}{:>10}{:>12}{:>10}", "ms", "p50", "p99", "max", "count", "missed")?;
        latency(out, "freshness", &self.freshness)?;
        latency(out, "acknowledgement", &self.acknowledgement)?;
        latency(out, "read", &self.read)?;

        writeln!(out)?;
        row(out, "updates", format!("{:.0} a second, {} batches refused", self.updates_per_s, self.refused_writes))?;
        row(out, "reads", format!("{:.0} a second, {} refused", self.reads_per_s, self.read.misses))?;
        if self.screenings_checked > 0 {
            row(out, "screenings", format!("{} held against their homes, and equal", self.screenings_checked))?;
        }
        if let Some(second) = self.worst_second {
            row(out, "slowest update", format!("was due in second {second}"))?;
        }
        row(out, "supersteps", format!("{supersteps}, {:.1} a second", *supersteps as f64 / elapsed_s))?;
        row(out, "placement", format!("cut {:.1}%, imbalance {:.3}", 100.0 * self.cut, self.imbalance))?;
        if let Some(moves) = self.moves {
            row(out, "moves", format!("{moves}, {:.4} an update", moves as f64 / self.updates.max(1) as f64))?;
        }
        if let Some(kinds) = &self.bytes_by_kind {
            let parts: Vec<_> = kinds.iter().map(|(kind, &bytes)| format!("{kind} {}", ByteSize(bytes))).collect();
            row(out, "sent", format!("{}: {}", ByteSize(kinds.values().sum()), parts.join(", ")))?;
        }
        let busy =
            self.worker_busy_s.map(|busy_s| format!(", {:.0}% busy", 100.0 * busy_s / elapsed_s / self.workers as f64));
        let replicas =
            if self.replicas > 1 { format!(" in each of {} replicas", self.replicas) } else { String::new() };
        row(
            out,
            "workers",
            format!(
                "{}{replicas}, {:.0} bytes an edge{}",
                self.workers,
                self.worker_bytes_per_edge,
                busy.unwrap_or_default()
            ),
        )?;
        for Recovery { what, at_s, fresh_again_s } in &self.faults {
            let outcome = match fresh_again_s {
                Some(0.0) => "never stale".into(),
                Some(seconds) => format!("fresh again after {seconds:.1} s"),
                None => "never fresh again".into(),
            };
            row(out, "fault", format!("{what} at {at_s:.0} s: {outcome}"))?;
        }
        for OutOfStep { replica, from_s, until_s } in &self.out_of_step {
            let until = until_s.map_or("the end".into(), |until_s| format!("{until_s} s"));
            row(out, "out of step", format!("replica {replica}, from {from_s} s until {until}"))?;
        }
        if let Some(Exported { bytes, seconds, error }) = &self.export {
            let failure = error.as_ref().map(|error| format!(", then failed: {error}")).unwrap_or_default();
            row(out, "export", format!("{} in {seconds:.1} s{failure}", ByteSize(*bytes)))?;
        }
        if !self.greedy_reader.is_empty() {
            let counts = self.greedy_reader.iter().map(|(status, count)| match status {
                0 => format!("{count} unanswered"),
                _ => format!("{count} times {status}"),
            });
            row(out, "greedy reader", Vec::from_iter(counts).join(", "))?;
        }
        if self.generator_late_s > GENERATOR_LATE_LIMIT_S {
            row(
                out,
                "warning",
                format!("the generator ran {:.2} s late; give it more writers", self.generator_late_s),
            )?;
        }

        writeln!(out, "\n{:<18}{:>10}{:>10}{:>12}", "processes", "CPU s", "cores", "memory")?;
        for (role, &Usage { cpu_s, memory_bytes }) in &self.processes {
            writeln!(
                out,
                "{role:<18}{cpu_s:>10.1}{:>10.2}{:>12}",
                cpu_s / elapsed_s,
                ByteSize(memory_bytes).to_string()
            )?;
        }
        Ok(())
    }
}

fn latency(out: &mut Formatter<'_>, name: &str, latency: &Latency) -> fmt::Result {
    let absent = if latency.count == 0 { "-" } else { "missed" };
    let [p50, p99, max] =
        [latency.p50_ms, latency.p99_ms, latency.max_ms].map(|ms| ms.map_or(absent.into(), |ms| format!("{ms:.1}")));
    writeln!(out, "{name:<18}{p50:>10}{p99:>10}{max:>10}{:>12}{:>10}", latency.count, latency.misses)
}

fn row(out: &mut Formatter<'_>, name: &str, value: String) -> fmt::Result {
    writeln!(out, "{name:<18}{value}")
}
