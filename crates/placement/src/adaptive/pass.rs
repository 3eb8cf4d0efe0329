//! One chance for every vertex of a worker to move: draw a sketch, make a plan from it, and offer the plan's groups.
//! Each step stops when the round's share of work is done, and goes on in the next round.

use super::market::Market;
use super::offering::Offering;
use super::plan::{Plan, plan};
use super::resumable::{Meter, Resumable};
use super::sketch::Drawing;
use crate::dice::Dice;
use crate::{LocalGraph, Offer, Slot};

#[derive(Default)]
enum Step {
    #[default]
    Done,
    /// About to start, or to start again.
    Ready,
    Drawing(Drawing),
    Planning(Resumable<Plan>, Vec<Slot>),
    Offering(Offering),
}

/// A worker's current pass, and what its last one found.
#[derive(Default)]
pub(super) struct Pass {
    step: Step,
    meter: Meter,
    /// A dry run finds its prospect, and offers nothing.
    is_dry_run: bool,
    prospect: u64,
    hubs: Vec<Slot>,
    hub_load: u64,
}

impl Pass {
    pub(super) fn begin(&mut self, is_dry_run: bool) {
        (self.step, self.is_dry_run) = (Step::Ready, is_dry_run);
    }

    pub(super) fn forget_slots(&mut self) {
        self.hubs.clear();
        if self.is_busy() {
            self.step = Step::Ready;
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        !matches!(self.step, Step::Done)
    }

    /// The edges that the last plan might uncut.
    pub(super) fn prospect(&self) -> u64 {
        self.prospect
    }

    /// The load of the hubs that the last sketch came across.
    pub(super) fn hub_load(&self) -> u64 {
        self.hub_load
    }

    /// Those hubs, once for each sketch.
    pub(super) fn take_hubs(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.hubs)
    }

    /// Does one round's work.
    pub(super) fn resume(
        &mut self,
        graph: &impl LocalGraph,
        market: &mut Market,
        ties: u64,
        allowance: u64,
        dice: &mut Dice,
    ) -> Vec<Offer> {
        self.meter.refill(ties);
        let mut offers = Vec::new();
        let mut is_round_over = false;
        while !is_round_over {
            (self.step, is_round_over) = match std::mem::take(&mut self.step) {
                Step::Done => (Step::Done, true),
                Step::Ready => (Step::Drawing(Drawing::new(market.rank, market.workers())), false),
                Step::Drawing(mut drawing) => match drawing.resume(graph, &self.meter) {
                    false => (Step::Drawing(drawing), true),
                    true => (self.start_planning(drawing, market, dice), false),
                },
                Step::Planning(mut planning, vertices) => match planning.resume() {
                    None => (Step::Planning(planning, vertices), true),
                    Some(plan) => (self.start_offering(plan, &vertices), false),
                },
                Step::Offering(mut offering) => {
                    offers = offering.offer(graph, market, allowance, &self.meter, dice);
                    (if offering.is_finished() { Step::Done } else { Step::Offering(offering) }, true)
                }
            };
        }
        offers
    }

    fn start_planning(&mut self, drawing: Drawing, market: &Market, dice: &mut Dice) -> Step {
        self.hub_load = drawing.hub_load;
        if !self.is_dry_run {
            self.hubs = drawing.hubs;
        }
        let planning = plan(drawing.sketch, market.clone(), Dice::new(dice.roll()), self.meter.clone());
        Step::Planning(Resumable::new(planning), drawing.vertices)
    }

    fn start_offering(&mut self, plan: Plan, vertices: &[Slot]) -> Step {
        self.prospect = plan.prospect;
        if self.is_dry_run { Step::Done } else { Step::Offering(Offering::new(plan, vertices)) }
    }
}
