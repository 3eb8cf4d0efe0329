//! What every worker of an epoch must agree on. It travels in the epoch's claim, so workers need no copy of their own.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_model::{BATCH_UPDATES_MAX, Time};
use tidewater_placement::Strategy;
use tidewater_programs::ProgramSpec;

use crate::route::Route;
use crate::sources::SourceBudgets;

/// An epoch's settings. All but the window may change from one epoch to the next, and so differ between replicas.
/// Whatever concerns the whole cluster is to be read from its [`ClusterSettings`] instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The sliding window, in seconds. It is part of what the log means, so it is fixed for the cluster's life.
    pub window: Option<Time>,
    /// The programs to run, as a `Catalog` resolves them. The first answers the reads that name none.
    pub programs: Vec<ProgramSpec>,
    /// How vertices are placed.
    pub placement: Strategy,
    /// How workers reach each other.
    pub route: Route,
    /// How often a changing graph is checkpointed. A recovery replays about this much of the log.
    pub checkpoint_interval: Duration,
    /// If set, an update leaves the log this long after a checkpoint has come to hold it, once every kept one does. They
    /// then hold the only copy of acknowledged updates, so they are read back as they are written.
    pub trim_after: Option<Duration>,
    /// What writers may make the leader remember.
    pub source_budgets: SourceBudgets,
    /// Bounds that only tests have a reason to change.
    pub limits: Limits,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            window: None,
            programs: Vec::new(),
            placement: Strategy::default(),
            route: Route::default(),
            checkpoint_interval: Duration::from_secs(3),
            trim_after: None,
            source_budgets: SourceBudgets::default(),
            limits: Limits::default(),
        }
    }
}

/// The settings that hold for all replicas alike, as they were last logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is described in `Settings` or `Limits`")]
pub struct ClusterSettings {
    pub window: Option<Time>,
    /// How far ahead of the present an insert's time may be, if there is a window.
    pub clock_lead_max: Option<Time>,
    pub trim_after: Option<Duration>,
    pub source_budgets: SourceBudgets,
    pub snapshot_records: u64,
    pub control_records_kept: u64,
}

impl Settings {
    /// The `running` programs need not be those that the settings name.
    pub(crate) fn of_cluster<'a>(&self, running: impl Iterator<Item = &'a ProgramSpec>) -> ClusterSettings {
        let Self { window, trim_after, source_budgets, limits, .. } = *self;
        let Limits { snapshot_records, control_records_kept, .. } = limits;
        let parameters = running.flat_map(|program| &program.parameters).map(|(name, value)| (name, value));
        let clock_lead_max = window.map(|window| ProgramSpec::clock_lead_max(parameters, window));
        ClusterSettings { window, clock_lead_max, trim_after, source_budgets, snapshot_records, control_records_kept }
    }
}

/// Bounds on queues and on the work of one step. Tests shrink them, to reach with small graphs what large ones reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// The most updates that the leader reads ahead, and so about the most that one wave routes.
    pub wave_updates_max: u64,
    /// A full run goes back to the log for more at most this often, imports aside.
    pub full_run_reads_max: usize,
    /// A backlog below this is always applied incrementally.
    pub full_run_updates_min: u64,
    /// An import is read twice only if it declares this many rows,
    pub previewed_rows_min: u64,
    /// and placed before it is loaded only if it has this many in all. Migration places a smaller one in seconds.
    pub placed_rows_min: u64,
    /// About the most that a worker puts into an exchange at once.
    pub instalment_bytes_max: usize,
    /// A journal may always grow to this size.
    pub journal_bytes_min: usize,
    /// A base is stored in parts of this size.
    pub base_part_bytes: usize,
    /// The most deltas that follow a small base. A large one may have up to six times as many.
    pub deltas_max: u64,
    /// The control log gets a snapshot after this many records.
    pub snapshot_records: u64,
    /// How much of the control log is kept behind its newest snapshot, for readers that lag.
    pub control_records_kept: u64,
    /// The most items in one page of an export.
    pub page_items_max: usize,
    /// What each home keeps of recent changes to its results, and so how far behind a feed of alerts may fall.
    pub history_bytes_max: usize,
    /// How many skipped marks the leader remembers, at 16 bytes each. A gateway asks about them within moments.
    pub skipped_marks_max: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            wave_updates_max: 2_000_000,
            full_run_reads_max: 64,
            full_run_updates_min: 50_000,
            previewed_rows_min: BATCH_UPDATES_MAX as u64,
            placed_rows_min: 2_000_000,
            instalment_bytes_max: 8 << 20,
            journal_bytes_min: 32 << 20,
            base_part_bytes: 2 << 20,
            deltas_max: 200,
            snapshot_records: 2_000,
            control_records_kept: 1_000_000,
            page_items_max: 32_768,
            history_bytes_max: 4 << 20,
            skipped_marks_max: 1 << 18,
        }
    }
}
