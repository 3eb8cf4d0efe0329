//! The cluster that a seed calls for.

use std::time::Duration;

use fastrand::Rng;
use tidewater_placement::Strategy;
use tidewater_programs::ProgramSpec;
use tidewater_protocol::route::Route;
use tidewater_protocol::settings::{Limits, Settings};
use tidewater_protocol::sources::SourceBudgets;

use crate::echo::Echo;
use crate::stream::Shape;

/// A cluster's size and settings, and the stream that it gets.
#[derive(Clone, Debug)]
pub(crate) struct Setup {
    pub replicas: usize,
    /// In each replica.
    pub workers: usize,
    /// Whether the number of replicas may change, and an operator tries shadows.
    pub is_replicated: bool,
    pub spares: usize,
    /// Two or more.
    pub coordinators: usize,
    /// Whether the coordinators' own settings list them, and not only the workers'.
    pub are_coordinators_told: bool,
    /// Nodes are dealt out among them in turn.
    pub machines: usize,
    pub settings: Settings,
    /// Whether vertices are moved at random, and not by the settings' strategy.
    pub is_shuffled: bool,
    pub shape: Shape,
    /// Whether calls have fields.
    pub has_fields: bool,
    /// Whether files take spans, and gateways say what has become of each write.
    pub has_spans: bool,
    /// Whether numbers are forgotten.
    pub has_forgets: bool,
    /// The memory in which gateways keep the scores, if they do.
    pub screening_bytes: Option<u64>,
    /// Whether lost workers are repaired in place. Without it, every loss tests a whole recovery.
    pub repairs: bool,
}

impl Setup {
    pub(crate) fn draw(rng: &mut Rng, workers: usize, shape: Shape) -> Self {
        let programs = programs(rng);
        let is_shuffled = rng.u8(..5) > 0;
        let settings = Settings {
            window: pick(rng, [None, None, Some(1), Some(30), Some(200)]),
            programs,
            placement: if is_shuffled { Strategy::default() } else { pick(rng, Strategy::ALL) },
            route: pick(rng, [Route::Auto, Route::Direct, Route::Grid, Route::Relays]),
            checkpoint_interval: Duration::from_millis(pick(rng, [10, 300, 3000])),
            trim_after: pick(rng, [None, None, Some(Duration::ZERO), Some(Duration::from_secs(4))]),
            source_budgets: SourceBudgets::default(),
            limits: limits(rng, shape),
        };
        let spares = pick(rng, [0, 0, 1, 2]);
        Self {
            replicas: 1,
            is_replicated: false,
            workers,
            spares,
            coordinators: 2,
            are_coordinators_told: true,
            machines: rng.usize(2..=workers + 2),
            settings,
            is_shuffled,
            shape,
            has_fields: false,
            has_spans: false,
            has_forgets: false,
            screening_bytes: None,
            repairs: false,
        }
    }

    /// Turns repairs on, as users have them, in three seeds of four. A scenario that is about repairs has them in all.
    pub(crate) fn with_repairs_drawn(self, rng: &mut Rng) -> Self {
        Self { repairs: self.repairs || rng.u8(..4) > 0, ..self }
    }
}

fn programs(rng: &mut Rng) -> Vec<ProgramSpec> {
    let mut programs = vec![
        "fraud".into(),
        format!("cdlp:{}", rng.usize(1..=4)),
        format!("pagerank:{}", rng.usize(1..=4)),
        Echo::NAME.into(),
    ];
    rng.shuffle(&mut programs);
    programs.truncate(pick(rng, [1, 2, 4, 4]));
    programs.iter().map(|program| program.as_str().into()).collect()
}

/// Puts `suspicion` in the place of the first of these.
pub(crate) fn add_suspicion(programs: &mut [ProgramSpec]) {
    programs[0] = "suspicion".into();
    programs.iter_mut().filter(|it| it.name == Echo::NAME).for_each(|it| *it = Echo::BY_CALLERS.into());
}

/// Puts the programs that converge or count triangles in the place of all but one of these. A search often has a limit
/// that it reaches.
pub(crate) fn add_converging(rng: &mut Rng, programs: &mut Vec<ProgramSpec>) {
    let mut search = |name| format!("{name}:source={}:limit={}", rng.u64(..3), pick(rng, [1, 2, 4, 1_000, 1_000]));
    let added = [search("bfs"), search("sssp"), "wcc".into(), "kcore".into(), "lcc".into()];
    programs.truncate(rng.usize(..=1));
    programs.extend(added.iter().map(|program| program.as_str().into()));
    rng.shuffle(programs);
}

/// Any programs but these.
pub(crate) fn other_programs(rng: &mut Rng, present: &[ProgramSpec]) -> Vec<ProgramSpec> {
    std::iter::repeat_with(|| programs(rng)).find(|drawn| drawn != present).expect("the draws never end")
}

/// Each limit is sometimes as it ships, and sometimes small enough for a small graph to reach.
fn limits(rng: &mut Rng, shape: Shape) -> Limits {
    let mut limits = Limits::default();
    limits.wave_updates_max = pick(rng, [1, 50, limits.wave_updates_max]);
    limits.full_run_reads_max = pick(rng, [1, 3, limits.full_run_reads_max]);
    limits.full_run_updates_min = pick(rng, [10, limits.full_run_updates_min, limits.full_run_updates_min]);
    limits.journal_bytes_min = pick(rng, [0, 1000, limits.journal_bytes_min]);
    limits.deltas_max = pick(rng, [1, 4, limits.deltas_max]);
    limits.snapshot_records = pick(rng, [5, limits.snapshot_records]);
    limits.page_items_max = pick(rng, [if shape == Shape::Hubs { 500 } else { 40 }, limits.page_items_max]);
    limits.instalment_bytes_max = pick(rng, [500, limits.instalment_bytes_max, limits.instalment_bytes_max]);
    limits.base_part_bytes = pick(rng, [if shape == Shape::Hubs { 20_000 } else { 500 }, limits.base_part_bytes]);
    limits
}

pub(crate) fn pick<T: Copy, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}
