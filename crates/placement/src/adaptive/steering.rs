//! Decides what the cluster is doing about placement. Every worker runs this on the same loads, so they all come to
//! the same conclusions without a message or a leader.
//!
//! ```text
//!                  the graph has shifted             there is much to gain
//!   ┌─▶ Watching ────────────────────────▶ Surveying ─────────────────────▶ Gathering ─▶ Refining ─▶ Squeezing
//!   │      │ a worker is overloaded            │ there is little                                         │
//!   │      ▼                                   │                                                         │
//!   │  Relieving                               │                                                         │
//!   └──────┴───────────────────────────────────┴─────────────────────────────────────────────────────────┘
//! ```
//!
//! Gathering, refining and squeezing make up *building*. Each goes on, pass after pass, until it stops helping.

use super::market::{Terms, VACANT_SHARE};
use super::report::Report;
use super::{Aftercare, burden};
use crate::LoadReport;

/// While building, workers may be this much fuller than the mean, so that large groups have somewhere to go.
const LOOSE_SLACK: f32 = 0.14;
/// Squeezing takes the slack back, this much in each pass.
const SQUEEZE_STEP: f32 = 0.025;
/// Building and relieving leave no worker further above the mean than this.
const TIGHT_SLACK: f32 = 0.04;
/// Upkeep may fill a worker a little more.
const UPKEEP_SLACK: f32 = 0.048;
/// A worker that gets fuller than this is relieved.
const OVERLOADED_SHARE: f32 = 1.055;
/// Mirrors come and go faster than load does, so they must add this much more before anything is done about them.
const MIRROR_LEEWAY: f32 = 0.04;

/// A survey is due when the cut has changed by this share of itself.
const DRIFT: f32 = 0.08;
/// Building is due when a survey finds that one pass might uncut this share of the cut.
const PROSPECT_WORTH_BUILDING: f32 = 0.1;
/// Gathering goes on while a pass lowers the cut by this share.
const BRISK_PROGRESS: f32 = 0.015;
/// The other stages go on while their last few passes lower it by this share.
const SLOW_PROGRESS: f32 = 0.007;
const PROGRESS_PASSES: usize = 3;
/// No stage has more passes than this, whatever the graph does meanwhile.
const STAGE_PASSES_MAX: usize = 80;

/// While building, one worker in this many may still be moving its largest groups when the next pass begins without it.
const STRAGGLER_RARITY: usize = 10;

/// Restless vertices wait for this many supersteps, unless they are many, since a round costs four exchanges.
const UPKEEP_PERIOD_SUPERSTEPS: u64 = 16;
/// They are many if over one vertex in this many is restless.
const RESTLESS_RARITY: u64 = 1_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Stage {
    /// No passes; only upkeep.
    #[default]
    Watching,
    /// One pass that moves nothing, to learn what building would gain.
    Surveying,
    /// Only clear gains. While everything is on the move, a narrow one is gone by the time that its vertices arrive.
    Gathering,
    /// Any gain that repays its bytes. A sparse graph has few gains of more than one edge.
    Refining,
    /// The same, with less slack in each pass.
    Squeezing,
    /// Passes by the overloaded workers alone, who give up what costs least to lose.
    Relieving,
}

impl Stage {
    fn is_building(self) -> bool {
        matches!(self, Self::Gathering | Self::Refining | Self::Squeezing)
    }
}

/// The whole cluster, at one moment.
#[derive(Clone, Debug, Default)]
struct Picture {
    load: u64,
    cut_edges: u64,
    cut: f32,
    /// Each worker's burden over the mean load.
    shares: Vec<f32>,
}

impl Picture {
    fn of(loads: &[LoadReport]) -> Self {
        let total = |figure| LoadReport::total(loads, figure);
        let (load, cut_edges) = (total(|standing| standing.load), total(|standing| standing.cut_edges));
        Self {
            load,
            cut_edges,
            cut: cut_edges as f32 / total(|standing| standing.edges).max(1) as f32,
            shares: burden::shares(loads, MIRROR_LEEWAY).1,
        }
    }

    /// How far the workers are, in all, from being neither overfull nor vacant. Churn keeps some worker a hair beyond
    /// any limit, and that is not worth another pass.
    fn misfit(&self, slack: f32) -> f32 {
        let fitting = |share: f32| share.clamp(VACANT_SHARE - 0.05, 1.0 + slack + 0.005);
        self.shares.iter().map(|&share| (share - fitting(share)).abs()).sum()
    }

    /// Whether the graph is so much larger or smaller than it was that it counts as another graph.
    fn is_resized_since(&self, earlier: &Self) -> bool {
        self.load.abs_diff(earlier.load) > earlier.load / 4
    }

    fn has_drifted_since(&self, earlier: &Self) -> bool {
        // Any change is a large share of a cut of nearly nothing.
        (self.cut - earlier.cut).abs() > DRIFT * earlier.cut + 0.001
    }

    /// Whether there is no need for a survey: the placement is hardly better than hashing, or far out of balance.
    fn is_plainly_unbuilt(&self) -> bool {
        let hashed_cut = 1.0 - 1.0 / self.shares.len() as f32;
        self.cut > 0.9 * hashed_cut || self.shares.iter().any(|share| !(0.5..1.08).contains(share))
    }
}

#[derive(Debug, Default)]
pub(super) struct Steering {
    aftercare: Aftercare,
    stage: Stage,
    /// The cluster when it was last surveyed, or building last began or ended.
    known: Picture,
    /// The cluster before each pass of this stage.
    history: Vec<Picture>,
    /// For each worker, the share at which it is relieved. It is higher for one that could not be relieved last time.
    limits: Vec<f32>,
    passes: u64,
    rounds: u64,
    supersteps_since_round: u64,
}

impl Steering {
    pub(super) fn new(aftercare: Aftercare) -> Self {
        Self { aftercare, ..Self::default() }
    }

    pub(super) fn stage(&self) -> Stage {
        self.stage
    }

    /// The passes that have been begun.
    pub(super) fn passes(&self) -> u64 {
        self.passes
    }

    pub(super) fn terms(&self) -> Terms {
        self.terms_of(self.stage)
    }

    /// The terms of upkeep, unless there is none at present.
    pub(super) fn upkeep_terms(&self) -> Option<Terms> {
        (self.aftercare == Aftercare::Maintain && !self.stage.is_building()).then(|| self.terms_of(Stage::Watching))
    }

    /// Fares follow from how long a gain can be expected to last. A town that has come together stays so for as long as
    /// the cluster runs, but one vertex's lead of an edge or two is gone with its next few calls.
    fn terms_of(&self, stage: Stage) -> Terms {
        let squeezed_slack = (LOOSE_SLACK - SQUEEZE_STEP * self.history.len() as f32).max(TIGHT_SLACK);
        let (slack, fare, margin) = match stage {
            Stage::Watching => (UPKEEP_SLACK, 0.1, 3.0),
            Stage::Surveying => (TIGHT_SLACK, 0.005, 0.0),
            Stage::Gathering => (LOOSE_SLACK, 0.02, 1.0),
            Stage::Refining => (LOOSE_SLACK, 0.005, 0.0),
            Stage::Squeezing => (squeezed_slack, 0.005, 0.0),
            Stage::Relieving => (TIGHT_SLACK, 0.5, 0.0),
        };
        Terms { slack, fare, margin, round: self.rounds, pass: self.passes }
    }

    /// Takes in one superstep's loads, and returns whether a round follows.
    pub(super) fn observe(&mut self, loads: &[LoadReport]) -> bool {
        let reports = || loads.iter().map(|standing| Report::from(standing.signal));
        let stragglers_max = if self.is_another_pass_certain() { loads.len() / STRAGGLER_RARITY } else { 0 };
        if loads.len() > 1 && reports().filter(|report| report.is_busy).count() <= stragglers_max {
            let now = Picture::of(loads);
            self.enter(self.next_stage(&now, reports().map(|report| report.prospect).sum()), now);
        }

        let restless: u64 = reports().map(|report| u64::from(report.restless)).sum();
        let vertices = LoadReport::total(loads, |standing| standing.vertices);
        let patience =
            if self.supersteps_since_round < UPKEEP_PERIOD_SUPERSTEPS { vertices / RESTLESS_RARITY } else { 0 };
        let wants_step =
            self.stage != Stage::Watching || restless > patience || reports().any(|report| report.has_backlog);
        self.rounds += u64::from(wants_step);
        self.supersteps_since_round = if wants_step { 0 } else { self.supersteps_since_round + 1 };
        wants_step
    }

    fn is_another_pass_certain(&self) -> bool {
        self.stage.is_building() && self.terms().slack > TIGHT_SLACK
    }

    fn next_stage(&self, now: &Picture, prospect: u64) -> Stage {
        let maintains = self.aftercare == Aftercare::Maintain;
        let is_resized = now.is_resized_since(&self.known);
        let is_overloaded = now.shares.iter().zip(&self.limits).any(|(share, limit)| share > limit);
        let is_helping = self.is_cut_falling(now, PROGRESS_PASSES, SLOW_PROGRESS) || self.is_balance_improving(now);
        match self.stage {
            Stage::Watching if is_resized && now.is_plainly_unbuilt() => Stage::Gathering,
            Stage::Watching if is_resized => Stage::Surveying,
            Stage::Watching if maintains && is_overloaded => Stage::Relieving,
            Stage::Watching if maintains && now.has_drifted_since(&self.known) => Stage::Surveying,
            Stage::Surveying if prospect as f32 > PROSPECT_WORTH_BUILDING * now.cut_edges as f32 => Stage::Gathering,
            stage if stage.is_building() && is_resized => Stage::Gathering,
            Stage::Gathering if self.is_cut_falling(now, 1, BRISK_PROGRESS) => Stage::Gathering,
            Stage::Gathering => Stage::Refining,
            Stage::Refining if is_helping => Stage::Refining,
            Stage::Refining => Stage::Squeezing,
            Stage::Squeezing if is_helping || self.terms().slack > TIGHT_SLACK => Stage::Squeezing,
            Stage::Relieving if self.is_balance_improving(now) => Stage::Relieving,
            Stage::Watching | Stage::Surveying | Stage::Squeezing | Stage::Relieving => Stage::Watching,
        }
    }

    fn enter(&mut self, stage: Stage, now: Picture) {
        let last = std::mem::replace(&mut self.stage, stage);
        if stage != last {
            self.history.clear();
        }
        if last == Stage::Surveying || last.is_building() != stage.is_building() || now.is_resized_since(&self.known) {
            self.known = now.clone();
        }
        if stage == Stage::Watching {
            self.set_limits(&now, matches!(last, Stage::Squeezing | Stage::Relieving));
        } else {
            self.passes += 1;
            self.history.push(now);
        }
    }

    /// A worker that is still overloaded when all has been tried, by one huge hub say, is left in peace until it gets
    /// worse. Its limit follows it down again.
    fn set_limits(&mut self, now: &Picture, has_tried: bool) {
        self.limits.resize(now.shares.len(), OVERLOADED_SHARE);
        for (limit, share) in self.limits.iter_mut().zip(&now.shares) {
            let tolerable = OVERLOADED_SHARE.max(share + 0.01);
            *limit = if has_tried { tolerable } else { limit.min(tolerable) };
        }
    }

    /// Whether `is_better` holds of the cluster as it was some passes ago. A young stage has the benefit of the doubt.
    fn has_progressed(&self, passes: usize, is_better: impl Fn(&Picture) -> bool) -> bool {
        self.history.len() < STAGE_PASSES_MAX && self.history.iter().nth_back(passes - 1).is_none_or(is_better)
    }

    fn is_cut_falling(&self, now: &Picture, passes: usize, share: f32) -> bool {
        self.has_progressed(passes, |earlier| now.cut < (1.0 - share) * earlier.cut)
    }

    fn is_balance_improving(&self, now: &Picture) -> bool {
        let slack = self.terms().slack;
        let misfit = now.misfit(slack);
        misfit > 0.0 && self.has_progressed(PROGRESS_PASSES, |earlier| misfit < earlier.misfit(slack) - 0.005)
    }
}
