//! One chance for every vertex of a worker to move: build a coarse graph, make a plan from it, and offer the plan's
//! clusters. Each phase stops when the step's share of work is done, and goes on in the next step.

use super::coarse_graph::{CoarseGraphBuilder, FinestLevel};
use super::cost_model::CostModel;
use super::executor::Executor;
use super::plan::{Plan, plan};
use super::resumable::{Budget, Resumable};
use crate::rng::Rng;
use crate::{LocalGraph, Offer, Slot};

/// A dry run looks at no more than about this many vertices, since a copy of all would take a third more memory.
const DRY_RUN_VERTICES_MAX: u64 = 65_536;

#[derive(Default)]
enum Phase {
    #[default]
    Done,
    /// About to start, or to start again.
    Ready,
    Copying(CoarseGraphBuilder),
    Planning(Resumable<Plan>, Vec<Slot>),
    Executing(Executor),
}

/// A worker's current pass, and what its last one found.
#[derive(Default)]
pub(super) struct Pass {
    phase: Phase,
    budget: Budget,
    /// A dry run finds its expected gain, and offers nothing.
    is_dry_run: bool,
    /// It looks at one vertex in this many.
    sample_rarity: u64,
    expected_gain: u64,
    hubs: Vec<Slot>,
    hub_load: u64,
}

impl Pass {
    /// Begins a pass over so many vertices.
    pub(super) fn begin(&mut self, is_dry_run: bool, vertices: u64) {
        (self.phase, self.is_dry_run) = (Phase::Ready, is_dry_run);
        self.sample_rarity = if is_dry_run { vertices.div_ceil(DRY_RUN_VERTICES_MAX).max(1) } else { 1 };
    }

    pub(super) fn forget_slots(&mut self) {
        self.hubs.clear();
        if self.is_busy() {
            self.phase = Phase::Ready;
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        !matches!(self.phase, Phase::Done)
    }

    /// Whether it is a dry run over only a part of a large partition.
    pub(super) fn is_sampling(&self) -> bool {
        self.is_busy() && self.sample_rarity > 1
    }

    /// The edges that the last plan might uncut.
    pub(super) fn expected_gain(&self) -> u64 {
        self.expected_gain
    }

    /// The load of the hubs that the last coarse graph came across.
    pub(super) fn hub_load(&self) -> u64 {
        self.hub_load
    }

    /// Those hubs, once for each pass.
    pub(super) fn take_hubs(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.hubs)
    }

    /// Does one step's work.
    pub(super) fn resume(
        &mut self,
        graph: &impl LocalGraph,
        costs: &mut CostModel,
        work: u64,
        allowance: u64,
        rng: &mut Rng,
    ) -> Vec<Offer> {
        self.budget.refill(work);
        let mut offers = Vec::new();
        let mut is_step_over = false;
        while !is_step_over {
            (self.phase, is_step_over) = match std::mem::take(&mut self.phase) {
                Phase::Done => (Phase::Done, true),
                Phase::Ready => {
                    (Phase::Copying(CoarseGraphBuilder::new(costs.rank(), costs.workers(), self.sample_rarity)), false)
                }
                Phase::Copying(mut builder) => match builder.resume(graph, &self.budget) {
                    false => (Phase::Copying(builder), true),
                    true => (self.start_planning(builder.finish(), costs, rng), false),
                },
                Phase::Planning(mut planning, vertices) => match planning.resume() {
                    None => (Phase::Planning(planning, vertices), true),
                    Some(plan) => (self.start_executing(plan, &vertices), false),
                },
                Phase::Executing(mut executor) => {
                    offers = executor.offer(graph, costs, allowance, &self.budget, rng);
                    (if executor.is_finished() { Phase::Done } else { Phase::Executing(executor) }, true)
                }
            };
        }
        offers
    }

    fn start_planning(&mut self, level: FinestLevel, costs: &CostModel, rng: &mut Rng) -> Phase {
        self.hub_load = level.hub_load;
        if !self.is_dry_run {
            self.hubs = level.hubs;
        }
        let planning = plan(level.coarse, costs.clone(), Rng::new(rng.next_u64()), self.budget.clone());
        Phase::Planning(Resumable::new(planning), level.vertices)
    }

    fn start_executing(&mut self, plan: Plan, vertices: &[Slot]) -> Phase {
        self.expected_gain = plan.expected_gain * self.sample_rarity;
        if self.is_dry_run { Phase::Done } else { Phase::Executing(Executor::new(plan, vertices)) }
    }
}
