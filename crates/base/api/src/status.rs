//! The state of the cluster.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tidewater_model::{Bounds, ClusterId, Window};
use utoipa::ToSchema;

use crate::{Health, LastBackup, LogStatus, Orders, Skipped};

/// The state of the cluster at one superstep. Counters start again with each epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The cluster's identity. A cluster that is restored from a backup gets a new one.
    #[schema(value_type = String)]
    pub cluster: ClusterId,
    /// Whether that superstep is keeping up. Unlike the figures, this is as of now.
    pub health: Health,
    /// How long the oldest update that no superstep has is known to have waited, whichever gateway took it.
    pub behind_ms: u64,
    /// Whether the graph is empty only because the first updates, such as a first import, are still being loaded.
    #[serde(default)]
    pub loading: bool,
    /// The ends of edges, and flagged ids.
    pub vertices: u64,
    /// Directed edges.
    pub edges: u64,
    /// The share of edges whose ends are on different workers.
    pub cut: f64,
    /// The heaviest worker's load over the mean.
    pub imbalance: f64,
    /// Vertices moved.
    pub moves: u64,
    /// Everything that workers sent to workers.
    pub bytes_sent: u64,
    /// The same, by what it was for.
    pub bytes_by_kind: BTreeMap<String, u64>,
    /// A checksum of all edges and their weights, which does not depend on placement.
    pub checksum: u64,
    /// The updates that were skipped as seen, in the cluster's whole life.
    pub repeats: u64,
    /// How many sources there have been. `/v1/sources` lists them.
    pub sources: u64,
    /// The gaps in their ids.
    pub gaps: u64,
    /// How many of them have passed their budget of gaps.
    pub sources_over_budget: usize,
    /// The country in which this gateway reads national numbers, such as `GB`, or `none` if ids are no phone numbers.
    pub region: Option<String>,
    /// The replica that these figures are of.
    pub replica: usize,
    /// Every replica, as of now.
    pub replicas: Vec<ReplicaStatus>,
    /// What needs attention among several replicas: their results differ, or some are not in step.
    pub replicas_warning: Option<String>,
    /// Each zone that has a node at work, as of a few seconds ago. It is empty if no worker has a zone.
    #[serde(default)]
    pub zones: Vec<ZoneStatus>,
    /// The copies of the log, if the coordinators keep it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log: Option<LogStatus>,
    /// How many epochs have had results that differed from another replica's, in the cluster's whole life.
    pub differences: usize,
    /// Counts the recoveries, from 1.
    pub epoch: u64,
    /// Why that epoch began. If it was for a change of workers, this says why the last epoch could not be resized.
    #[serde(default)]
    pub epoch_reason: String,
    /// Counts the steps by which that epoch has been resized, from 0.
    #[serde(default)]
    pub term: u64,
    /// Why workers are joining or leaving just now, if they are.
    pub resizing: Option<String>,
    /// How many workers share the graph.
    pub worker_count: usize,
    /// The memory that they use.
    pub resident_bytes: u64,
    /// How long they have worked, all together, not counting waits for each other.
    pub busy_ms: u64,
    /// How long this superstep took.
    pub superstep_ms: f64,
    /// Whether placement is still moving vertices. It is not while migration is paused.
    pub placing: bool,
    /// How many times, since the workers last changed, it has given every vertex a chance to move.
    pub placement_passes: u64,
    /// Whether inserts are being refused for lack of memory.
    pub memory_full: bool,
    /// Whether the store is refusing checkpoints. Results stay fresh, but a recovery would take ever longer.
    pub checkpoints_failing: bool,
    /// Whether lost workers can be repaired in place, and how often they have been.
    #[serde(default)]
    pub repairs: Repairs,
    /// The furthest backup that has been made of this cluster, if any has.
    pub last_backup: Option<LastBackup>,
    /// The last position that came from a backup, if this cluster was restored from one.
    pub restored_cutoff: Option<u64>,
    /// Why the cluster has stopped for good, if it has.
    pub halted: Option<String>,
    /// The positions of the log that operators have skipped.
    pub skipped: Vec<Skipped>,
    /// By name, the workers that are not at work, and why: `standby`, `retiring`, `retired`, `silent`, `quarantined`,
    /// `foreign_store`, `other_build`, `duplicate_name`, or one of the sicknesses `slow_processor`, `slow_network`,
    /// `unreachable`, `no_store` and `no_logs`.
    pub left_out: BTreeMap<String, String>,
    /// By name, the workers that are sick but at work, because the others could not do without them.
    pub sick_at_work: BTreeMap<String, String>,
    /// What operators have asked for.
    pub orders: Orders,
    /// How many seconds of stream time a call counts for at least, if the cluster has a window.
    pub window_s: Option<u32>,
    /// Which dates that window takes, as of now. It is null without a window, for a moment after a start, and
    /// while a new cluster does not know the time.
    #[serde(default)]
    pub window_end: Option<WindowEnd>,
    /// The time from which the window is counted, in Unix seconds.
    pub stream_time: u32,
    /// Whether that is later than any insert's, because it was moved on while memory was full.
    pub stream_time_advanced: bool,
    /// The calls that an earlier release acknowledged, and that are not in the graph yet, since they are far ahead of it.
    pub waiting_calls: Option<WaitingCalls>,
    /// If it jumped under an earlier release and ended much of the graph, the position up to which a backup still has that.
    pub position_before_leap: Option<u64>,
    /// The time that the machines' clocks agree on, in Unix seconds. Without one, a cluster with a window may refuse inserts.
    pub present: Option<u32>,
    /// Which of the workers, the active coordinator and the answering gateway have a clock that differs from it.
    pub wrong_clocks: Vec<WrongClock>,
    /// What the cluster computes.
    pub programs: Vec<ProgramInfo>,
    /// The program whose `score` makes suspects, alerts and snapshots, if one does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub score_program: Option<String>,
    /// Each worker's figures, by its number, if `workers=true` was asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub workers: Vec<WorkerStatus>,
    /// Every worker as of now, at work or not, if `workers=true` was asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roster: Vec<RosterEntry>,
    /// If `rises=true` was asked for: by series, and then by threshold from 0, how often an unflagged number's score has
    /// risen to it. Each replica has a series, and begins another when its workers change or recover.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rises: BTreeMap<String, Vec<u64>>,
}

impl Status {
    /// The dates that the cluster takes. `None` where [`window_end`](Self::window_end) is.
    pub fn bounds(&self) -> Option<Bounds> {
        let WindowEnd { until, is_now, lead_s: lead, has_calls, take_old_calls } = self.window_end?;
        let (window, stream_time) = (Window::new(self.window_s?), self.stream_time);
        Some(Bounds { window, until, is_now, lead, stream_time, has_calls, take_old_calls })
    }
}

/// Where the window ends. A call is refused if it is dated after that, or would have left the window by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WindowEnd {
    /// In Unix seconds. While the clocks are in doubt, it is a time that has surely come.
    pub until: u32,
    /// Whether that is the present, and moves on with it. Otherwise only `tidewater advance` moves it.
    pub is_now: bool,
    /// A call that is dated over so many seconds later is refused for good. It is 0 for a fixed date.
    pub lead_s: u32,
    /// Whether the cluster has been sent a call. From then on, `until` can only be raised.
    pub has_calls: bool,
    /// Whether calls are taken that will have left the window by `until`, as in a replay.
    pub take_old_calls: bool,
}

impl From<Bounds> for WindowEnd {
    fn from(Bounds { until, is_now, lead, has_calls, take_old_calls, .. }: Bounds) -> Self {
        Self { until, is_now, lead_s: lead, has_calls, take_old_calls }
    }
}

/// What has become of the losses of workers, over the cluster's whole life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Repairs {
    /// How many workers could be lost now without a new epoch.
    pub protected_workers: u64,
    /// How many losses were repaired in place.
    pub completed: u64,
    /// How many took a new epoch instead.
    pub fallbacks: u64,
    /// Why the last of those did.
    pub last_fallback: Option<String>,
}

/// A zone, and what the cluster would not survive of its loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ZoneStatus {
    /// Its name, or null for the nodes and the logs' copies that have no zone.
    pub zone: Option<String>,
    /// What its loss would cost, worst first. It is empty if nothing that can be judged would stop writes or results.
    pub harms: Vec<String>,
    /// What the cluster needs too, and may lose with this zone for all that it can tell.
    #[serde(default)]
    pub unjudged: Vec<String>,
}

/// Where a worker stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RosterEntry {
    /// Its name.
    pub name: String,
    /// The replica whose newest epoch has it, if any.
    pub replica: Option<usize>,
    /// `at_work`, or one of the states that `left_out` lists.
    pub state: String,
}

/// Calls that count once stream time reaches them, or `tidewater advance` moves the window's end past them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WaitingCalls {
    /// How many.
    pub count: u64,
    /// The time of the earliest, in Unix seconds.
    pub earliest: u32,
    /// The time of the latest.
    pub latest: u32,
}

/// One whole set of workers, as the answering gateway sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    /// Its number, from 0.
    pub replica: usize,
    /// Whether all its workers are at work and its supersteps are keeping up, so that it could carry the cluster alone.
    pub in_step: bool,
    /// For people: why it is not in step, if it is not.
    pub out_of_step: Option<String>,
    /// Whether it is on trial, so that nobody is answered from it.
    pub shadow: bool,
    /// Whether its results have differed from another replica's, and have not agreed with any since.
    pub disputed: bool,
    /// The last cutoff at which its graph and all its results were found equal to another replica's, in this epoch.
    pub agreed_cutoff: Option<u64>,
    /// What the cluster's health would be if it were the only one.
    pub health: Health,
    /// Its newest epoch, or 0.
    pub epoch: u64,
    /// How many workers that has.
    pub worker_count: usize,
    /// How many of them could be lost now without a new epoch.
    #[serde(default)]
    pub protected_workers: u64,
    /// How many supersteps it has begun, in all its epochs. Their numbers do not say, since those jump.
    pub supersteps: u64,
    /// Its newest completed superstep, or 0 if this gateway has none to answer from.
    pub superstep: u64,
    /// That superstep's cutoff. The remaining figures are also that superstep's, and mean what the status's own do.
    pub cutoff: u64,
    /// The ends of edges, and flagged ids.
    #[serde(default)]
    pub vertices: u64,
    /// Directed edges.
    #[serde(default)]
    pub edges: u64,
    /// The heaviest worker's load over the mean.
    #[serde(default)]
    pub imbalance: f64,
    /// The share of edges whose ends are on different workers.
    pub cut: f64,
    /// Vertices moved.
    pub moves: u64,
    /// Whether placement is still moving vertices.
    pub placing: bool,
    /// What its workers have sent to each other.
    pub bytes_by_kind: BTreeMap<String, u64>,
    /// The memory that they use.
    pub resident_bytes: u64,
    /// How long they have worked.
    pub busy_ms: u64,
    /// Each one's figures, if `workers=true` was asked for and there are several replicas.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub workers: Vec<WorkerStatus>,
}

/// A node whose clock is some seconds off, or more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WrongClock {
    /// A worker's name, `coordinator` and an address, or `this gateway`.
    pub node: String,
    /// By how many seconds it is ahead; negative if it is behind.
    pub ahead_s: i64,
}

/// One of the programs that a cluster runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProgramInfo {
    /// Pass this as `program` to read its results.
    pub name: String,
    /// The values of its parameters, the defaults included.
    pub parameters: BTreeMap<String, String>,
    /// The SHA-256 of its model, if it has one. `/v1/models/{digest}` serves the file.
    pub model: Option<String>,
    /// How many times vertices look at their neighbours in one superstep. For a program that converges it is the limit.
    pub rounds: usize,
    /// False if it reached that limit in this superstep while values were still changing.
    pub converged: bool,
    /// What it publishes for each vertex.
    pub columns: Vec<String>,
    /// Why it is switched off, if it is. Reads of it are then refused with 409. This is as of now.
    pub switched_off: Option<SwitchedOff>,
}

/// Why a program is switched off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SwitchedOff {
    /// `panic`, `misfit` (a value too large for its column), `stall` (it did not return), or `order` (an operator's).
    pub cause: String,
    /// For people: what the program did, with a panic's message and place.
    pub reason: String,
}

/// As the settings would name it, with the start of its model's digest.
impl fmt::Display for ProgramInfo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)?;
        self.parameters.iter().try_for_each(|(key, value)| write!(formatter, ":{key}={value}"))?;
        self.model.iter().try_for_each(|digest| write!(formatter, " (model {digest:.12})"))
    }
}

/// One worker's figures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WorkerStatus {
    /// Its number in the `owner` column of exports. Numbers are skipped where workers have left the epoch.
    #[serde(default)]
    pub rank: usize,
    /// Whether it is giving up its vertices, in order to leave.
    #[serde(default)]
    pub draining: bool,
    /// Its name, which it keeps over restarts.
    pub name: String,
    /// Workers that may fail together have the same machine.
    pub machine: String,
    /// Its zone, if it has been given one.
    pub zone: Option<String>,
    /// The vertices that it owns.
    pub vertices: u64,
    /// The edges that start at them.
    pub edges: u64,
    /// Those of them that end on another worker.
    pub cut_edges: u64,
    /// Its vertices, plus the edges at them, in and out.
    pub load: u64,
    /// The other workers' vertices that it mirrors.
    pub mirrors: u64,
    /// The memory that it uses.
    pub resident_bytes: u64,
    /// How long it has worked, not counting waits for others.
    pub busy_ms: u64,
    /// How long others have waited for it. At each exchange, the last to come is charged the time since half had come.
    #[serde(default)]
    pub late_ms: u64,
}
