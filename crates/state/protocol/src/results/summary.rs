//! A completed superstep, in figures.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_model::Time;
use tidewater_placement::LoadReport;

use super::answer::Stamp;
use crate::memory::committed_bytes;
use crate::sources::SourceFigures;

/// What one worker says about itself after a superstep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerReport {
    /// Its share of the graph.
    pub share: LoadReport,
    /// The memory that it uses, in MiB.
    pub resident_mebibytes: u64,
    /// Its limit, if it has one.
    pub limit_mebibytes: Option<u64>,
    /// How many of its numbers are flagged or cleared. One with a long note counts twice.
    pub marks: u64,
    /// How long it has worked in this epoch, not counting waits for others, in milliseconds.
    pub busy_milliseconds: u64,
    /// How long others have waited in this epoch because it came last to an exchange, counted from when half had come.
    pub late_milliseconds: u64,
    /// The tokens that have set most of its marks: [the hash](tidewater_model::MarkNote::token_hash) of each, and its count.
    pub most_marks: [(u64, u64); 4],
    /// What its programs keep for each vertex or mirror.
    pub program_slot_bytes: u64,
}

impl WorkerReport {
    /// The memory that it uses.
    pub fn resident_bytes(&self) -> u64 {
        self.resident_mebibytes << 20
    }
}

/// The time from which the window is counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamTime {
    /// In Unix seconds.
    pub time: Time,
    /// Whether it was last moved by a [`Record::Advance`](tidewater_model::Record::Advance), and not by an insert.
    pub is_advanced: bool,
    /// Whether an earlier release has seen it at the present.
    pub is_live: bool,
    /// The calls that an earlier release has left waiting, since they are far ahead of it.
    pub waiting: Option<Waiting>,
}

/// Calls that are acknowledged, and wait for stream time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Waiting {
    pub calls: u64,
    pub earliest: Time,
    pub latest: Time,
}

/// A completed superstep, in figures. Counters start again with each epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The superstep.
    pub stamp: Stamp,
    /// Whether it ends at a consistency check, as a superstep of every replica in step does.
    pub is_consistency_check: bool,
    /// Whether it passes over a cutoff that another replica may show, as a replica does that has fallen behind.
    pub skips_cutoffs: bool,
    /// The sources of its updates.
    pub sources: SourceFigures,
    /// As of its cutoff.
    pub stream_time: StreamTime,
    /// The wrapping sum of [`edge_checksum`](tidewater_graph::edge_checksum) over the graph.
    pub edge_checksum: u64,
    /// The same of [`activity_checksum`](tidewater_graph::activity_checksum).
    pub activity_checksum: u64,
    /// How many vertices have moved.
    pub moves: u64,
    /// The bytes that workers have sent to workers, in the order of [`Traffic::ALL`].
    pub bytes_sent: [u64; Traffic::ALL.len()],
    /// Whether some worker is near its memory limit, so that inserts must be refused.
    pub is_memory_full: bool,
    /// Whether the store refused some worker's last attempt to save a checkpoint.
    pub are_checkpoints_failing: bool,
    /// Whether placement was still at work after the superstep before, or had yet to look at an import or a recovery.
    pub is_placing: bool,
    /// How many workers' partitions could be rebuilt, from their tails.
    pub protected_workers: u64,
    /// How long it took, on the worker that made this summary.
    pub duration: Duration,
    /// By rank.
    pub workers: Vec<WorkerReport>,
}

impl Summary {
    /// The number of directed edges.
    pub fn edges(&self) -> u64 {
        self.total(|share| share.edges)
    }

    /// The share of edges whose ends are on different workers.
    pub fn cut(&self) -> f64 {
        self.total(|share| share.cut_edges) as f64 / self.edges().max(1) as f64
    }

    /// The heaviest worker's load over the mean.
    pub fn imbalance(&self) -> f64 {
        match self.workers.iter().map(|worker| worker.share.load).max() {
            None | Some(0) => 1.0,
            Some(heaviest) => heaviest as f64 * self.workers.len() as f64 / self.total(|share| share.load) as f64,
        }
    }

    /// How many numbers are flagged or cleared.
    pub fn marks(&self) -> u64 {
        self.workers.iter().map(|worker| worker.marks).sum()
    }

    /// How many of those the token with this hash has set, as far as it is among those that have set most.
    pub fn marks_of(&self, token: u64) -> u64 {
        let counts = self.workers.iter().flat_map(|worker| worker.most_marks);
        counts.filter(|(hash, _)| *hash == token).map(|(_, count)| count).sum()
    }

    /// What the programs keep for each vertex or mirror.
    pub fn program_slot_bytes(&self) -> u64 {
        self.workers.first().map_or(0, |worker| worker.program_slot_bytes)
    }

    /// The lowest memory limit, if any worker has one.
    pub fn limit_bytes(&self) -> Option<u64> {
        Some(self.workers.iter().filter_map(|worker| worker.limit_mebibytes).min()? << 20)
    }

    /// How much more each worker may take before one is at this share of its limit, if any has one.
    pub fn room_bytes(&self, percent: u64) -> Option<u64> {
        let room = |worker: &WorkerReport| {
            let limit = worker.limit_mebibytes? << 20;
            let committed = committed_bytes(worker.resident_bytes(), &worker.share, limit);
            Some((limit / 100 * percent).saturating_sub(committed))
        };
        self.workers.iter().filter_map(room).min()
    }

    fn total(&self, figure: impl Fn(&LoadReport) -> u64) -> u64 {
        self.workers.iter().map(|worker| figure(&worker.share)).sum()
    }
}

/// What bytes between workers were spent on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Traffic {
    /// Routing updates to their owners.
    Updates,
    /// The rounds of the programs, and counting common neighbours for them.
    Values,
    /// Gathering groups, and publishing.
    Results,
    /// Deciding on moves, and making them.
    Migration,
    /// Plans, reports, and the frames around everything.
    Control,
    /// Keeping each worker's tail on another worker.
    Tails,
}

impl Traffic {
    /// Every kind, in the order of their numbers.
    pub const ALL: [Self; 6] =
        [Self::Updates, Self::Values, Self::Results, Self::Migration, Self::Control, Self::Tails];

    /// The kind as a word. Monitors know that of tails from the days when it was for pieces of partitions.
    pub fn name(self) -> &'static str {
        ["updates", "values", "results", "migration", "control", "pieces"][self as usize]
    }
}
