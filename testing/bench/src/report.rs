//! What a run found.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_client::{ReplicaStatus, Stamped, Status};

use crate::recorder::Recorder;
use crate::{Latency, Periods, Plan, Second, Statuses};

/// The figures of one run. Counts cover the run alone, and states are as of its end. It displays as a table.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub subscribers: u32,
    pub seed: u64,
    pub replicas: usize,
    /// In each replica.
    pub workers: usize,
    pub setup: Setup,
    /// Which of the senders this is, from 0. The counts of updates and reads are its own.
    pub sender: u32,
    /// The Unix time of second 0, by which the timeline is laid beside other machines' records.
    pub began_s: f64,
    pub duration_s: f64,
    /// Until reads showed the last update, which is what rates and CPU use are measured over.
    pub elapsed_s: f64,
    /// Acknowledged, not counting retries.
    pub updates: u64,
    pub updates_per_s: f64,
    pub reads_per_s: f64,
    /// From when an update was due until a read showed it.
    pub freshness: Latency,
    /// The second in which the update that took longest was due.
    pub worst_second: Option<i64>,
    /// From when an update was due until it was acknowledged.
    pub acknowledgement: Latency,
    /// From when a read was due until it was answered.
    pub read: Latency,
    /// Further screenings, each of which gave what its number's home gave for the same superstep.
    pub screenings_checked: u64,
    /// Attempts to write a batch that had to be repeated.
    pub refused_writes: u64,
    /// The longest that one substream was kept waiting by its generator, in all. Unless it is near 0, use more
    /// substreams.
    pub generator_late_s: f64,
    /// Those of the replica that made the most.
    pub supersteps: u64,
    pub vertices: u64,
    pub edges: u64,
    pub cut: f64,
    pub imbalance: f64,
    /// This and the next two are one replica's, and are absent if a recovery restarted the counters of each.
    pub moves: Option<u64>,
    pub bytes_by_kind: Option<BTreeMap<String, u64>>,
    /// Not counting waits for each other.
    pub worker_busy_s: Option<f64>,
    /// By role, for processes on this machine.
    pub processes: BTreeMap<String, Usage>,
    /// Resident memory, in all replicas: measured here if the workers are on this machine, and otherwise by their own account.
    pub worker_bytes_per_edge: f64,
    pub faults: Vec<Recovery>,
    pub out_of_step: Vec<OutOfStep>,
    pub export: Option<Exported>,
    /// How a greedy reader was answered, if there was one.
    pub greedy_reader: Statuses,
    pub timeline: Vec<Second>,
    pub periods: Periods,
}

/// The load that all the senders together were to send, and the cluster as it was at the start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Setup {
    pub senders: u32,
    pub writers: u32,
    /// This and the next are for a second.
    pub rate: f64,
    pub reads: f64,
    pub surge_factor: f64,
    pub surge_s: Range<f64>,
    pub overtime_from_s: Option<f64>,
    /// Whether the calls had fields.
    pub fields: bool,
    pub window_s: Option<u32>,
    pub zones: usize,
    pub gateways: usize,
}

impl Setup {
    pub(crate) fn new(plan: &Plan, status: &Status, gateways: usize) -> Self {
        let senders = plan.sender.share.count();
        let surge = plan.traffic.surge;
        Self {
            senders,
            writers: plan.writers,
            rate: plan.traffic.rate,
            reads: (plan.reads * f64::from(senders)).round(),
            surge_factor: surge.map_or(1.0, |it| it.size),
            surge_s: surge.map(|it| it.start_s..it.start_s + it.length_s).unwrap_or_default(),
            overtime_from_s: plan.sender.overtime_from.map(|from| from.as_secs_f64()),
            fields: plan.world.model().fields.is_some(),
            window_s: status.window_s,
            zones: status.zones.len(),
            gateways,
        }
    }
}

/// One of the checks that follow a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// The graph's checksum is the generator's.
    Checksum,
    /// All results, or a sample of them, are the reference's.
    Results,
    /// The replicas have the same digest.
    Digests,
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

/// A spell in which a replica was not in step, in seconds from the start of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs)]
pub struct OutOfStep {
    pub replica: usize,
    /// It shows a second or two after its cause.
    pub from_s: u64,
    /// Absent if it lasted to the end.
    pub until_s: Option<u64>,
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
        setup: Setup,
        recorder: &Recorder,
        start: Duration,
        elapsed: Duration,
        before: &Reading,
        after: &Reading,
    ) -> Self {
        let (first, last) = (&before.status.value, &after.status.value);
        let (acknowledgement, read) = (recorder.acknowledgement.summary(), recorder.periods.reads().summary());
        let updates = acknowledgement.count - acknowledgement.misses;
        let pairs = || first.replicas.iter().zip(&last.replicas);
        let steady = pairs().find(|(was, now)| was.epoch == now.epoch && was.health.state.is_up_to_date());
        let bytes = |(was, now): (&ReplicaStatus, &ReplicaStatus)| {
            let earlier = |kind| was.bytes_by_kind.get(kind).copied().unwrap_or(0);
            now.bytes_by_kind.iter().map(|(kind, bytes)| (kind.clone(), bytes - earlier(kind))).collect()
        };
        let processes = after.usage.iter().map(|(role, &usage)| {
            let cpu_before_s = before.usage.get(role).map_or(0.0, |usage| usage.cpu_s);
            (role.clone(), Usage { cpu_s: usage.cpu_s - cpu_before_s, ..usage })
        });
        let resident_bytes = last.replicas.iter().map(|replica| replica.resident_bytes).sum();
        let worker_bytes = after.usage.get("worker").map_or(resident_bytes, |workers| workers.memory_bytes);
        let from_start = |second: &Second| Second { second: second.second - start.as_secs() as i64, ..second.clone() };
        let timeline = Vec::from_iter(recorder.timeline.iter().map(from_start));
        let measured = timeline.iter().filter_map(|second| Some((second.freshness_max_ms?, second.second)));
        Self {
            subscribers: plan.world.model().subscribers,
            seed: plan.world.model().seed,
            setup,
            sender: plan.sender.share.index(),
            began_s: 0.0,
            duration_s: plan.duration.as_secs_f64(),
            elapsed_s: elapsed.as_secs_f64(),
            updates,
            updates_per_s: updates as f64 / elapsed.as_secs_f64(),
            reads_per_s: (read.count - read.misses) as f64 / elapsed.as_secs_f64(),
            freshness: recorder.periods.freshness().summary(),
            worst_second: measured.max_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, second)| second),
            acknowledgement,
            read,
            refused_writes: recorder.timeline.iter().map(|second| second.refused_writes).sum(),
            generator_late_s: 0.0,
            supersteps: pairs().map(|(was, now)| now.supersteps.saturating_sub(was.supersteps)).max().unwrap_or(0),
            vertices: last.vertices,
            edges: last.edges,
            cut: last.cut,
            imbalance: last.imbalance,
            moves: steady.map(|(was, now)| now.moves - was.moves),
            bytes_by_kind: steady.map(bytes),
            processes: processes.collect(),
            worker_bytes_per_edge: worker_bytes as f64 / last.edges.max(1) as f64,
            worker_busy_s: steady.map(|(was, now)| now.busy_ms.saturating_sub(was.busy_ms) as f64 / 1e3),
            replicas: last.replicas.len(),
            workers: last.worker_count,
            screenings_checked: 0,
            faults: Vec::new(),
            out_of_step: recorder.out_of_step(start),
            export: None,
            greedy_reader: Statuses::new(),
            timeline,
            periods: recorder.periods.clone(),
        }
    }

    /// Whether reads came to show every update.
    pub fn is_complete(&self) -> bool {
        self.freshness.misses == 0
    }
}
