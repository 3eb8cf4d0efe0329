//! What a run found.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tidewater_client::{Stamped, Status};

use crate::recorder::Recorder;
use crate::{Latency, Plan, Second, Statuses};

/// The figures of one run. Counts cover the run alone, and states are as of its end. It displays as a table.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub subscribers: u32,
    pub seed: u64,
    pub workers: usize,
    pub duration_s: f64,
    /// Until reads showed the last update, which is what rates and CPU use are measured over.
    pub elapsed_s: f64,
    /// Acknowledged, not counting retries.
    pub updates: u64,
    pub updates_per_s: f64,
    pub reads_per_s: f64,
    /// From when an update was due until a read showed it.
    pub freshness: Latency,
    /// From when an update was due until it was acknowledged.
    pub acknowledgement: Latency,
    /// From when a read was due until it was answered.
    pub read: Latency,
    /// Attempts to write a batch that had to be repeated.
    pub refused_writes: u64,
    /// The longest that one substream was kept waiting by its generator, in all. Unless it is near 0, use more
    /// substreams.
    pub generator_late_s: f64,
    pub supersteps: u64,
    pub vertices: u64,
    pub edges: u64,
    pub cut: f64,
    pub imbalance: f64,
    /// This and the next two are absent if a recovery restarted the cluster's counters.
    pub moves: Option<u64>,
    pub bytes_by_kind: Option<BTreeMap<String, u64>>,
    /// Not counting waits for each other.
    pub worker_busy_s: Option<f64>,
    /// By role, for processes on this machine.
    pub processes: BTreeMap<String, Usage>,
    /// Resident memory: measured here if the workers are on this machine, and otherwise by their own account.
    pub worker_bytes_per_edge: f64,
    pub faults: Vec<Recovery>,
    pub export: Option<Exported>,
    /// How a greedy reader was answered, if there was one.
    pub greedy_reader: Statuses,
    pub timeline: Vec<Second>,
}

/// What some processes used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Usage {
    /// User and system time.
    pub cpu_s: f64,
    /// Resident.
    pub memory_bytes: u64,
}

/// How the cluster took a fault.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Recovery {
    /// What was done.
    pub what: String,
    /// When, from the start of the run.
    pub at_s: f64,
    /// From then until the last update that took over a second was seen: 0 if none did, and absent if it never was.
    pub fresh_again_s: Option<f64>,
}

/// How an export of every edge went.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Exported {
    pub bytes: u64,
    pub seconds: f64,
    pub error: Option<String>,
}

/// The cluster's counters at one moment.
pub(crate) struct Reading {
    pub status: Stamped<Status>,
    pub usage: BTreeMap<String, Usage>,
}

impl Report {
    pub(crate) fn new(
        plan: &Plan,
        recorder: &Recorder,
        start: Duration,
        elapsed: Duration,
        before: &Reading,
        after: &Reading,
    ) -> Self {
        let (first, last) = (&before.status.value, &after.status.value);
        let (acknowledgement, read) = (recorder.acknowledgement.summary(), recorder.reads.summary());
        let updates = acknowledgement.count - acknowledgement.misses;
        let is_one_epoch = first.epoch == last.epoch;
        let bytes = last
            .bytes_by_kind
            .iter()
            .map(|(kind, bytes)| (kind.clone(), bytes - first.bytes_by_kind.get(kind).unwrap_or(&0)));
        let processes = after.usage.iter().map(|(role, &usage)| {
            let cpu_before_s = before.usage.get(role).map_or(0.0, |usage| usage.cpu_s);
            (role.clone(), Usage { cpu_s: usage.cpu_s - cpu_before_s, ..usage })
        });
        let worker_bytes = after.usage.get("worker").map_or(last.resident_bytes, |workers| workers.memory_bytes);
        let from_start = |second: &Second| Second { second: second.second - start.as_secs() as i64, ..second.clone() };
        Self {
            subscribers: plan.world.model().subscribers,
            seed: plan.world.model().seed,
            duration_s: plan.duration.as_secs_f64(),
            elapsed_s: elapsed.as_secs_f64(),
            updates,
            updates_per_s: updates as f64 / elapsed.as_secs_f64(),
            reads_per_s: (read.count - read.misses) as f64 / elapsed.as_secs_f64(),
            freshness: recorder.freshness.summary(),
            acknowledgement,
            read,
            refused_writes: recorder.timeline.iter().map(|second| second.refused_writes).sum(),
            generator_late_s: 0.0,
            supersteps: after.status.superstep - before.status.superstep,
            vertices: last.vertices,
            edges: last.edges,
            cut: last.cut,
            imbalance: last.imbalance,
            moves: is_one_epoch.then(|| last.moves - first.moves),
            bytes_by_kind: is_one_epoch.then(|| bytes.collect()),
            processes: processes.collect(),
            worker_bytes_per_edge: worker_bytes as f64 / last.edges.max(1) as f64,
            worker_busy_s: is_one_epoch.then(|| (last.busy_ms - first.busy_ms) as f64 / 1e3),
            workers: last.worker_count,
            faults: Vec::new(),
            export: None,
            greedy_reader: Statuses::new(),
            timeline: recorder.timeline.iter().map(from_start).collect(),
        }
    }

    /// Whether reads came to show every update.
    pub fn is_complete(&self) -> bool {
        self.freshness.misses == 0
    }
}
