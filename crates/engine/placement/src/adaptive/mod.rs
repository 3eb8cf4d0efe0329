//! Tidewater's own policy: build a placement by moving *clusters* of vertices, and maintain it by moving single ones.
//!
//! A vertex alone gains nothing by leaving its household, even when the household as a whole is on the wrong worker. So
//! in a [`pass`] each worker coarsens its own partition, as a multilevel partitioner does, and offers the clusters of
//! any level that would lower the cut. Passes cost as much as the partition is large, so the [`controller`] runs them
//! only when the load reports call for it. The rest of the time, [`maintenance`] looks only at vertices whose edges
//! have changed.

mod coarse_graph;
mod coarsening;
mod controller;
mod cost_model;
mod effective_load;
mod executor;
mod hubs;
mod maintenance;
mod pass;
mod plan;
mod progress;
mod resumable;

use tidewater_host::Lanes;
use tidewater_model::Rank;

use self::controller::{Controller, Stage};
use self::cost_model::CostModel;
use self::maintenance::Maintenance;
use self::pass::Pass;
use self::progress::Progress;
use crate::rng::Rng;
use crate::{LoadReport, LocalGraph, MigrationStep, Offer, Policy, Request, Signal, Slot, quota};

/// The edges that a worker looks at in a step with an effort of 1: about a tenth of a second.
const STEP_WORK: u64 = 5_000_000;
/// The load that a worker sends in a step with an effort of 1, and the load that it takes in.
pub const STEP_LOAD: u64 = 128_000;
/// The most effort that a step may have while the placement is only looked after. Nothing is urgent then, so updates
/// should not wait for more than a few hundredths of a second.
const UPKEEP_EFFORT_MAX: f32 = 0.1;

/// Whether a placement is looked after once it has been built.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Mode {
    #[default]
    Maintain,
    Freeze,
}

/// One worker's part in the policy.
pub(crate) struct Adaptive {
    rank: Rank,
    rng: Rng,
    controller: Controller,
    pass: Pass,
    maintenance: Maintenance,
    lanes: Lanes,
    /// The costs by which maintenance judges the next superstep's changes; none while building, which looks at
    /// everything.
    maintenance_costs: Option<CostModel>,
}

impl Adaptive {
    pub(crate) fn new(rank: Rank, mode: Mode, rng: Rng) -> Self {
        Self {
            rank,
            rng,
            controller: Controller::new(mode),
            pass: Pass::default(),
            maintenance: Maintenance::default(),
            lanes: Lanes::in_turn(1),
            maintenance_costs: None,
        }
    }

    fn costs(&self, loads: &[LoadReport]) -> CostModel {
        CostModel::new(self.rank, loads, self.controller.parameters())
    }
}

fn scaled(work: u64, step: MigrationStep<'_>) -> u64 {
    (work as f32 * step.effort) as u64
}

impl<Graph: LocalGraph> Policy<Graph> for Adaptive {
    fn use_lanes(&mut self, lanes: &Lanes) {
        self.lanes = lanes.clone();
    }

    fn notice(&mut self, graph: &Graph, changed: &[Slot]) {
        if let Some(costs) = &self.maintenance_costs {
            self.maintenance.notice((graph, &self.lanes), costs, changed, &mut self.rng);
        }
    }

    fn is_noticing(&self) -> bool {
        self.maintenance_costs.is_some()
    }

    fn follow_resize(&mut self) {
        self.controller.skip_estimate();
    }

    fn forget_slots(&mut self) {
        self.pass.forget_slots();
        self.maintenance = Maintenance::default();
    }

    fn signal(&self) -> Signal {
        let progress = Progress {
            is_busy: self.pass.is_busy(),
            has_backlog: self.maintenance.has_backlog(),
            misplaced: self.maintenance.misplaced() as u32,
            expected_gain: self.pass.expected_gain(),
            hub_load: self.pass.hub_load(),
            passes: self.controller.passes(),
        };
        progress.into()
    }

    fn wants_step(&mut self, loads: &[LoadReport]) -> bool {
        let passes = self.controller.passes();
        let wants_step = self.controller.observe(loads);
        if self.controller.passes() > passes {
            let stage = self.controller.stage();
            let is_needed = stage != Stage::Rebalancing || self.costs(loads).excess() > 0;
            if is_needed && !self.pass.is_busy() {
                self.pass.begin(stage == Stage::Estimating, loads[self.rank].vertices);
            }
        }
        self.maintenance_costs =
            self.controller.maintenance_parameters().map(|parameters| CostModel::new(self.rank, loads, parameters));
        if self.maintenance_costs.is_none() {
            self.maintenance = Maintenance::default();
        }
        wants_step
    }

    fn offer(&mut self, graph: &Graph, step: MigrationStep<'_>) -> Vec<Offer> {
        let mut costs = self.costs(step.loads);
        let is_upkeep = self.controller.stage() == Stage::Maintaining || self.pass.is_sampling();
        let step =
            MigrationStep { effort: if is_upkeep { step.effort.min(UPKEEP_EFFORT_MAX) } else { step.effort }, ..step };
        let allowance = step.load_allowance.min(scaled(STEP_LOAD, step));
        if self.controller.stage() == Stage::Maintaining {
            return self.maintenance.offer(graph, &mut costs, allowance);
        }
        match hubs::evict(graph, &mut self.pass.take_hubs(), &costs, step) {
            Some(hub) => vec![hub],
            None => self.pass.resume(graph, &mut costs, scaled(STEP_WORK, step), allowance, &mut self.rng),
        }
    }

    fn grant(&mut self, requests: &[Request], step: MigrationStep<'_>) -> Vec<bool> {
        let room = self.costs(step.loads).room(self.rank).min(scaled(STEP_LOAD, step));
        hubs::grant(requests).unwrap_or_else(|| quota::grant_within(requests, room))
    }
}
