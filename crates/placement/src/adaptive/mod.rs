//! Tidewater's own policy: build a placement by moving *groups*, keep it by moving single vertices.
//!
//! A vertex alone gains nothing by leaving its household, even when the household as a whole is on the wrong worker.
//! So in a [`pass`] each worker clusters its own vertices, at every scale up to half of itself, and offers the
//! clusters that would lower the cut. Passes cost as much as the partition is large, so [`steering`] runs them only
//! when the loads call for it. The rest of the time, [`upkeep`] looks only at vertices whose ties have changed.

mod burden;
mod grouping;
mod hubs;
mod market;
mod offering;
mod pass;
mod plan;
mod report;
mod resumable;
mod sketch;
mod steering;
mod upkeep;

use tidewater_model::Rank;

use self::market::Market;
use self::pass::Pass;
use self::report::Report;
use self::steering::{Stage, Steering};
use self::upkeep::Upkeep;
use crate::dice::Dice;
use crate::{LoadReport, LocalGraph, MigrationStep, Offer, Policy, Request, Signal, Slot, quota};

/// The ties that a worker looks at in a round with an effort of 1: about a tenth of a second.
const ROUND_TIES: u64 = 5_000_000;
/// The load that a worker sends in such a round, and the load that it takes in. That takes about as long.
const ROUND_LOAD: u64 = 128_000;

/// Whether a placement is looked after once it has been built.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Aftercare {
    #[default]
    Maintain,
    Freeze,
}

/// One worker's part in the policy.
pub(crate) struct Adaptive {
    rank: Rank,
    dice: Dice,
    steering: Steering,
    pass: Pass,
    upkeep: Upkeep,
    /// The market by which upkeep judges the next superstep's changes; none while building, which looks at everything.
    upkeep_market: Option<Market>,
}

impl Adaptive {
    pub(crate) fn new(rank: Rank, aftercare: Aftercare, dice: Dice) -> Self {
        Self {
            rank,
            dice,
            steering: Steering::new(aftercare),
            pass: Pass::default(),
            upkeep: Upkeep::default(),
            upkeep_market: None,
        }
    }

    fn market(&self, loads: &[LoadReport]) -> Market {
        Market::new(self.rank, loads, self.steering.terms())
    }
}

fn scaled(work: u64, round: MigrationStep<'_>) -> u64 {
    (work as f32 * round.effort) as u64
}

impl<Graph: LocalGraph> Policy<Graph> for Adaptive {
    fn notice(&mut self, graph: &Graph, changed: &[Slot]) {
        if let Some(market) = &self.upkeep_market {
            self.upkeep.notice(graph, market, changed, &mut self.dice);
        }
    }

    fn is_noticing(&self) -> bool {
        self.upkeep_market.is_some()
    }

    fn forget_slots(&mut self) {
        self.pass.forget_slots();
        self.upkeep = Upkeep::default();
    }

    fn signal(&self) -> Signal {
        let report = Report {
            is_busy: self.pass.is_busy(),
            has_backlog: self.upkeep.has_backlog(),
            restless: self.upkeep.restless() as u32,
            prospect: self.pass.prospect(),
            hub_load: self.pass.hub_load(),
            passes: self.steering.passes(),
        };
        report.into()
    }

    fn wants_step(&mut self, loads: &[LoadReport]) -> bool {
        let passes = self.steering.passes();
        let wants_step = self.steering.observe(loads);
        if self.steering.passes() > passes {
            let stage = self.steering.stage();
            let is_needed = stage != Stage::Relieving || self.market(loads).excess() > 0;
            if is_needed && !self.pass.is_busy() {
                self.pass.begin(stage == Stage::Surveying);
            }
        }
        self.upkeep_market = self.steering.upkeep_terms().map(|terms| Market::new(self.rank, loads, terms));
        if self.upkeep_market.is_none() {
            self.upkeep = Upkeep::default();
        }
        wants_step
    }

    fn offer(&mut self, graph: &Graph, round: MigrationStep<'_>) -> Vec<Offer> {
        let mut market = self.market(round.loads);
        let allowance = round.load_allowance.min(scaled(ROUND_LOAD, round));
        if self.steering.stage() == Stage::Watching {
            return self.upkeep.offer(graph, &mut market, allowance);
        }
        match hubs::evict(graph, &mut self.pass.take_hubs(), &market, round) {
            Some(hub) => vec![hub],
            None => self.pass.resume(graph, &mut market, scaled(ROUND_TIES, round), allowance, &mut self.dice),
        }
    }

    fn grant(&mut self, requests: &[Request], round: MigrationStep<'_>) -> Vec<bool> {
        let room = self.market(round.loads).room(self.rank).min(scaled(ROUND_LOAD, round));
        hubs::admit(requests).unwrap_or_else(|| quota::grant_within(requests, room))
    }
}
