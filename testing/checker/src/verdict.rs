//! What the judge found.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// How many violations of one check are spelled out. One fault in a graph tends to show in every later export.
const EXAMPLES_MAX: usize = 5;

/// One promise, or one part of a promise, and the checker that holds the history against it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// A batch sent after another was acknowledged gets a greater position, and no two share one.
    Order,
    /// An acknowledged batch shows at every cutoff from its position on, and at none before it was sent.
    Durability,
    /// The edges are those that were sent: none lost, none applied twice, each batch whole.
    Graph,
    /// Every score, ring and count is what one machine computes from the graph at the cutoff.
    Results,
    /// Every vertex has exactly one owner.
    Owners,
    /// A superstep always means the same cutoff, and a later one never a lower one.
    Tags,
    /// A gateway never goes back, nor does a read with no floor across gateways. Each honours `min_superstep` and `min_cutoff`.
    Monotonic,
    /// Each crossing of a threshold is told exactly once, in order, or covered by a gap.
    Alerts,
    /// A request gets its answer or a documented refusal, and a bad batch is always refused.
    Refusals,
    /// In the end every batch is acknowledged, exported, and visible on every gateway.
    Progress,
}

impl Check {
    /// Every check.
    pub const ALL: [Self; 10] = {
        use Check::*;
        [Order, Durability, Graph, Results, Owners, Tags, Monotonic, Alerts, Refusals, Progress]
    };
}

impl fmt::Display for Check {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

/// How well the cluster served. These are figures, and no limit on them is part of the verdict.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs)]
pub struct Service {
    pub elapsed: Duration,
    pub updates: usize,
    pub batches: usize,
    /// Writes that got no answer, or one that means "maybe".
    pub failed_writes: usize,
    /// Writes that got 429.
    pub throttled_writes: usize,
    pub longest_write: Duration,
    /// For each gateway, the reads that asked for no particular superstep, and how many of them were answered.
    pub plain_reads: Vec<(usize, usize)>,
    /// The longest time in which no gateway answered any read of a score or of the rings.
    pub longest_silence: Duration,
    /// The longest time from first sending a batch until a read showed its position.
    pub longest_stall: Duration,
    /// Exports asked for, and how many of them came whole.
    pub exports: (usize, usize),
    /// The most moves that a status counted.
    pub moves: u64,
    /// The feed's events with alerts, and how many of them were recomputed at their own cutoffs.
    pub alert_events: usize,
    pub alerts_recomputed: usize,
    /// The feed's gaps, and how often it changed replica without one.
    pub feed_gaps: usize,
    pub feed_switches: usize,
}

/// The outcome of judging a history.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// The first few violations of each check, in the order found.
    pub violations: Vec<(Check, String)>,
    /// For each check, how many things it judged, and how many of them were wrong.
    pub counts: BTreeMap<Check, (usize, usize)>,
    /// How well the cluster served.
    pub service: Service,
}

impl Verdict {
    /// Whether every promise held.
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }

    /// The checks that failed.
    pub fn broken(&self) -> Vec<Check> {
        self.counts.iter().filter(|(_, (_, wrong))| *wrong > 0).map(|(check, _)| *check).collect()
    }

    /// Counts one judgement.
    pub(crate) fn note(&mut self, check: Check, judgement: Result<(), String>) {
        let (judged, wrong) = self.counts.entry(check).or_default();
        *judged += 1;
        if let Err(violation) = judgement {
            *wrong += 1;
            if *wrong <= EXAMPLES_MAX {
                self.violations.push((check, violation));
            }
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (check, violation) in &self.violations {
            writeln!(out, "VIOLATION of {check}: {violation}")?;
        }
        for check in Check::ALL {
            let (judged, wrong) = self.counts.get(&check).copied().unwrap_or_default();
            writeln!(out, "{check:<11}{judged:>9} judged {wrong:>6} wrong")?;
        }
        let Service { elapsed, updates, batches, failed_writes, throttled_writes, moves, .. } = &self.service;
        writeln!(out, "{updates} updates in {batches} batches over {elapsed:.0?}; at least {moves} vertices moved")?;
        writeln!(out, "{failed_writes} writes failed, {throttled_writes} of them with 429")?;
        for (gateway, (asked, answered)) in self.service.plain_reads.iter().enumerate() {
            writeln!(out, "gateway {gateway} answered {answered} of {asked} plain reads")?;
        }
        let Service { exports: (asked, whole), longest_write, longest_silence, longest_stall, .. } = &self.service;
        writeln!(out, "{whole} of {asked} exports came whole")?;
        let Service { alert_events, alerts_recomputed, feed_gaps, feed_switches, .. } = &self.service;
        write!(out, "{alert_events} events had alerts, and {alerts_recomputed} of them were recomputed; ")?;
        writeln!(out, "the feed had {feed_gaps} gaps, and changed replica {feed_switches} times without one")?;
        writeln!(out, "longest write {longest_write:.2?}, silence {longest_silence:.2?}, stall {longest_stall:.2?}")?;
        write!(out, "{}", if self.is_clean() { "EVERY PROMISE HELD" } else { "BROKEN" })
    }
}
