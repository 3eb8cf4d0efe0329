//! Decides what the workers are doing about placement. Every worker runs this on the same load reports, so they all
//! come to the same conclusions without a message or a leader.
//!
//! ```text
//!                     the graph is resized           there is much to gain
//!   ┌─▶ Maintaining ───────────────────▶ Estimating ────────────────▶ Partitioning ─▶ Refining ─▶ Tightening
//!   │      │ a worker is overloaded          │ there is little                                        │
//!   │      ▼                                 │                                                        │
//!   │  Rebalancing                           │                                                        │
//!   └──────┴─────────────────────────────────┴────────────────────────────────────────────────────────┘
//! ```
//!
//! Partitioning, refining and tightening make up *building*. Each goes on, pass after pass, until it stops helping.
//! When the cut has drifted, or workers have been drained, maintaining leads straight to refining.

use super::cost_model::{Parameters, UNDERLOADED_SHARE};
use super::progress::Progress;
use super::{Mode, effective_load};
use crate::LoadReport;

/// While building, workers may be this much fuller than the mean, so that large clusters have somewhere to go.
const LOOSE_SLACK: f32 = 0.14;
/// Tightening takes the slack back, this much in each pass.
const TIGHTENING_PER_PASS: f32 = 0.025;
/// Building and rebalancing leave no worker further above the mean than this.
const TIGHT_SLACK: f32 = 0.04;
/// Maintenance may fill a worker a little more.
const MAINTENANCE_SLACK: f32 = 0.048;
/// A worker that gets fuller than this is rebalanced.
const OVERLOADED_SHARE: f32 = 1.055;
/// Mirrors come and go faster than load does, so they must add this much more before anything is done about them.
const MIRROR_TOLERANCE: f32 = 0.04;

/// Refining is due when the cut has changed, either way, by this share of what was last known. An estimate cannot see
/// what drift has cost: that is won back only over several passes, as one move makes room or a reason for the next.
const DRIFT: f32 = 0.1;
/// Building is due when an estimate finds that one pass might uncut this share of the cut.
const GAIN_WORTH_BUILDING: f32 = 0.1;
/// Partitioning goes on while a pass lowers the cut by this share.
const FAST_PROGRESS: f32 = 0.015;
/// The other stages go on while their last few passes lower it by this share.
const SLOW_PROGRESS: f32 = 0.007;
const PROGRESS_PASSES: usize = 3;
/// No stage has more passes than this, whatever the graph does meanwhile.
const STAGE_PASSES_MAX: usize = 80;

/// While building, one worker in this many may still be moving its largest clusters when the next pass begins.
const STRAGGLER_RARITY: usize = 10;

/// Misplaced vertices wait for this many supersteps, unless they are many, since a step costs four exchanges.
const MAINTENANCE_PERIOD_SUPERSTEPS: u64 = 16;
/// They are many if over one vertex in this many is misplaced.
const MISPLACED_RARITY: u64 = 1_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Stage {
    /// No passes; only maintenance.
    #[default]
    Maintaining,
    /// One pass that moves nothing, to learn what building would gain.
    Estimating,
    /// Only clear gains. While everything is on the move, a narrow one is gone by the time that its vertices arrive.
    Partitioning,
    /// Any gain that repays its bytes. A sparse graph has few gains of more than one edge.
    Refining,
    /// The same, with less slack in each pass.
    Tightening,
    /// Passes by the overloaded workers alone, who give up what costs least to lose.
    Rebalancing,
}

impl Stage {
    fn is_building(self) -> bool {
        matches!(self, Self::Partitioning | Self::Refining | Self::Tightening)
    }
}

/// How good the whole placement is, at one moment.
#[derive(Clone, Debug, Default)]
struct Quality {
    load: u64,
    cut_edges: u64,
    cut: f32,
    /// Each worker's effective load over the mean load.
    shares: Vec<f32>,
    /// The fullest worker's own load over the mean, whatever its mirrors add.
    fullest_share: f32,
}

impl Quality {
    fn of(loads: &[LoadReport]) -> Self {
        let total = |figure| LoadReport::total(loads, figure);
        let (load, cut_edges) = (total(|report| report.load), total(|report| report.cut_edges));
        let fullest = loads.iter().map(|report| report.load).max().unwrap_or(0);
        Self {
            load,
            cut_edges,
            cut: cut_edges as f32 / total(|report| report.edges).max(1) as f32,
            shares: effective_load::shares(loads, MIRROR_TOLERANCE).1,
            fullest_share: (fullest * loads.len() as u64) as f32 / load.max(1) as f32,
        }
    }

    /// How far the workers are, in all, from being neither overfull nor underloaded. Churn keeps some worker a hair
    /// beyond any limit, and that is not worth another pass.
    fn imbalance(&self, slack: f32) -> f32 {
        let within_limits = |share: f32| share.clamp(UNDERLOADED_SHARE - 0.05, 1.0 + slack + 0.005);
        self.shares.iter().map(|&share| (share - within_limits(share)).abs()).sum()
    }

    /// Whether the graph is so much larger or smaller than it was that it counts as another graph.
    fn is_resized_since(&self, earlier: &Self) -> bool {
        self.load.abs_diff(earlier.load) > earlier.load / 4
    }

    fn has_drifted_since(&self, earlier: &Self) -> bool {
        // Any change is a large share of a cut of nearly nothing.
        (self.cut - earlier.cut).abs() > DRIFT * earlier.cut + 0.001
    }

    /// Whether there is no need for an estimate: the placement is hardly better than hashing, or far out of balance.
    /// A plan knows nothing of mirrors, and a worker that it leaves with too many needs only to be rebalanced.
    fn is_plainly_unbuilt(&self) -> bool {
        let hashed_cut = 1.0 - 1.0 / self.shares.len() as f32;
        self.cut > 0.9 * hashed_cut || self.fullest_share >= 1.08 || self.shares.iter().any(|&share| share < 0.5)
    }
}

#[derive(Debug, Default)]
pub(super) struct Controller {
    mode: Mode,
    stage: Stage,
    /// Whether to refine at once, where the first pass would be an estimate.
    skips_estimate: bool,
    /// The quality at the last estimate, or when building last began or ended.
    known: Quality,
    /// The quality before each pass of this stage.
    history: Vec<Quality>,
    /// For each worker, the share at which it is rebalanced. It is higher for one where that failed last time.
    limits: Vec<f32>,
    passes: u64,
    steps: u64,
    supersteps_since_step: u64,
}

impl Controller {
    pub(super) fn new(mode: Mode) -> Self {
        Self { mode, ..Self::default() }
    }

    /// A drained worker's vertices were shared out with no regard for the cut. As with drift, an estimate sees little of that.
    pub(super) fn skip_estimate(&mut self) {
        self.skips_estimate = true;
    }

    pub(super) fn stage(&self) -> Stage {
        self.stage
    }

    /// The passes that have been begun.
    pub(super) fn passes(&self) -> u64 {
        self.passes
    }

    pub(super) fn parameters(&self) -> Parameters {
        self.parameters_of(self.stage)
    }

    /// The parameters of maintenance, unless there is none at present.
    pub(super) fn maintenance_parameters(&self) -> Option<Parameters> {
        (self.mode == Mode::Maintain && !self.stage.is_building()).then(|| self.parameters_of(Stage::Maintaining))
    }

    /// Migration costs follow from how long a gain can be expected to last. A town that has come together stays so for
    /// as long as Tidewater runs, but one vertex's lead of an edge or two is gone with its next few calls.
    fn parameters_of(&self, stage: Stage) -> Parameters {
        let tightened_slack = (LOOSE_SLACK - TIGHTENING_PER_PASS * self.history.len() as f32).max(TIGHT_SLACK);
        let (slack, cost_per_load, gain_min) = match stage {
            Stage::Maintaining => (MAINTENANCE_SLACK, 0.1, 3.0),
            Stage::Estimating => (TIGHT_SLACK, 0.005, 0.0),
            Stage::Partitioning => (LOOSE_SLACK, 0.02, 1.0),
            Stage::Refining => (LOOSE_SLACK, 0.005, 0.0),
            Stage::Tightening => (tightened_slack, 0.005, 0.0),
            Stage::Rebalancing => (TIGHT_SLACK, 0.5, 0.0),
        };
        Parameters { slack, cost_per_load, gain_min, step: self.steps, pass: self.passes }
    }

    /// Takes in one superstep's load reports, and returns whether a step follows.
    pub(super) fn observe(&mut self, loads: &[LoadReport]) -> bool {
        let progress = || loads.iter().map(|report| Progress::from(report.signal));
        let stragglers_max = if self.is_another_pass_certain() { loads.len() / STRAGGLER_RARITY } else { 0 };
        if loads.len() > 1 && progress().filter(|worker| worker.is_busy).count() <= stragglers_max {
            let now = Quality::of(loads);
            self.enter(self.next_stage(&now, progress().map(|worker| worker.expected_gain).sum()), now);
        }

        let misplaced: u64 = progress().map(|worker| u64::from(worker.misplaced)).sum();
        let vertices = LoadReport::total(loads, |report| report.vertices);
        let misplaced_max =
            if self.supersteps_since_step < MAINTENANCE_PERIOD_SUPERSTEPS { vertices / MISPLACED_RARITY } else { 0 };
        let wants_step = self.stage != Stage::Maintaining
            || misplaced > misplaced_max
            || progress().any(|worker| worker.has_backlog);
        self.steps += u64::from(wants_step);
        self.supersteps_since_step = if wants_step { 0 } else { self.supersteps_since_step + 1 };
        wants_step
    }

    fn is_another_pass_certain(&self) -> bool {
        self.stage.is_building() && self.parameters().slack > TIGHT_SLACK
    }

    fn next_stage(&self, now: &Quality, expected_gain: u64) -> Stage {
        let maintains = self.mode == Mode::Maintain;
        let is_resized = now.is_resized_since(&self.known);
        let is_overloaded = now.shares.iter().zip(&self.limits).any(|(share, limit)| share > limit);
        let is_helping = self.is_cut_falling(now, PROGRESS_PASSES, SLOW_PROGRESS) || self.is_balance_improving(now);
        match self.stage {
            Stage::Maintaining if is_resized && now.is_plainly_unbuilt() => Stage::Partitioning,
            Stage::Maintaining if is_resized && self.skips_estimate && self.passes == 0 => Stage::Refining,
            Stage::Maintaining if is_resized => Stage::Estimating,
            Stage::Maintaining if maintains && now.has_drifted_since(&self.known) => Stage::Refining,
            Stage::Maintaining if maintains && is_overloaded => Stage::Rebalancing,
            Stage::Estimating if expected_gain as f32 > GAIN_WORTH_BUILDING * now.cut_edges as f32 => {
                Stage::Partitioning
            }
            stage if stage.is_building() && is_resized => Stage::Partitioning,
            Stage::Partitioning if self.is_cut_falling(now, 1, FAST_PROGRESS) => Stage::Partitioning,
            Stage::Partitioning => Stage::Refining,
            Stage::Refining if is_helping => Stage::Refining,
            Stage::Refining => Stage::Tightening,
            Stage::Tightening if is_helping || self.parameters().slack > TIGHT_SLACK => Stage::Tightening,
            Stage::Rebalancing if self.is_balance_improving(now) => Stage::Rebalancing,
            Stage::Maintaining | Stage::Estimating | Stage::Tightening | Stage::Rebalancing => Stage::Maintaining,
        }
    }

    fn enter(&mut self, stage: Stage, now: Quality) {
        let last = std::mem::replace(&mut self.stage, stage);
        if stage != last {
            self.history.clear();
        }
        if last == Stage::Estimating || last.is_building() != stage.is_building() || now.is_resized_since(&self.known) {
            self.known = now.clone();
        }
        if stage == Stage::Maintaining {
            self.set_limits(&now, matches!(last, Stage::Tightening | Stage::Rebalancing));
        } else {
            self.passes += 1;
            self.history.push(now);
        }
    }

    /// A worker that is still overloaded when all has been tried, by one huge hub say, is left in peace until it gets
    /// worse. Its limit follows it down again.
    fn set_limits(&mut self, now: &Quality, has_tried: bool) {
        self.limits.resize(now.shares.len(), OVERLOADED_SHARE);
        for (limit, share) in self.limits.iter_mut().zip(&now.shares) {
            let tolerable = OVERLOADED_SHARE.max(share + 0.01);
            *limit = if has_tried { tolerable } else { limit.min(tolerable) };
        }
    }

    /// Whether `is_better` holds of the quality as it was some passes ago. A young stage has the benefit of the doubt.
    fn has_progressed(&self, passes: usize, is_better: impl Fn(&Quality) -> bool) -> bool {
        self.history.len() < STAGE_PASSES_MAX && self.history.iter().nth_back(passes - 1).is_none_or(is_better)
    }

    fn is_cut_falling(&self, now: &Quality, passes: usize, share: f32) -> bool {
        self.has_progressed(passes, |earlier| now.cut < (1.0 - share) * earlier.cut)
    }

    fn is_balance_improving(&self, now: &Quality) -> bool {
        let slack = self.parameters().slack;
        let imbalance = now.imbalance(slack);
        imbalance > 0.0 && self.has_progressed(PROGRESS_PASSES, |earlier| imbalance < earlier.imbalance(slack) - 0.005)
    }
}
