//! The published single-vertex rules, kept as baselines: each vertex moves, alone, toward most of its neighbours.
//!
//! Both get the same hard quota as our own policy, so that the comparison is of the rules alone.

use tidewater_model::Rank;

use crate::quota::grant_within;
use crate::rating_map::RatingMap;
use crate::rng::Rng;
use crate::worklist::Worklist;
use crate::{LoadReport, LocalGraph, MigrationStep, Offer, Policy, Request, Signal, Slot};

/// A worker's capacity, over the mean load.
const CAPACITY: f64 = 1.05;
/// The edges that one step looks at.
const STEP_WORK: u64 = 2_000_000;
/// The steps in a row that may fail to lower the cut before the placement counts as settled.
const STEPS_WITHOUT_GAIN_MAX: u32 = 16;

/// Where a vertex wants to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    /// With the plurality of its neighbours, staying if that is level; it asks in half the steps (Vaquero et al.,
    /// 2013).
    Xdgp,
    /// Where its share of neighbours, less that worker's share of capacity, is greatest (Martella et al., 2014).
    Spinner,
}

/// One of the rules, applied to the vertices whose neighbourhood changed.
#[derive(Debug)]
pub(crate) struct Classic {
    rule: Rule,
    rng: Rng,
    pending: Worklist,
    has_listed_all: bool,
    passes: u64,
    /// The pending vertices that this pass has yet to look at.
    pass_left: usize,
    edges_to: RatingMap,
    last_load: u64,
    lowest_cut: f64,
    steps_without_gain: u32,
}

impl Classic {
    pub(crate) fn new(rule: Rule, rng: Rng) -> Self {
        Self {
            rule,
            rng,
            pending: Worklist::default(),
            has_listed_all: false,
            passes: 0,
            pass_left: 0,
            edges_to: RatingMap::default(),
            last_load: 0,
            lowest_cut: f64::INFINITY,
            steps_without_gain: 0,
        }
    }

    fn destination(
        &mut self,
        graph: &impl LocalGraph,
        slot: Slot,
        step: MigrationStep<'_>,
        capacity: f64,
    ) -> Option<Rank> {
        self.edges_to.count_edges(graph, slot, step.loads.len());
        let degree = graph.load(slot).saturating_sub(1).max(1) as f64;
        let rating = |rank: Rank| match self.rule {
            Rule::Xdgp => f64::from(self.edges_to.get(rank)),
            Rule::Spinner => f64::from(self.edges_to.get(rank)) / degree - step.loads[rank].load as f64 / capacity,
        };
        let candidates = self.edges_to.iter().map(|(rank, _)| rank);
        let best = candidates.max_by(|&left, &right| rating(left).total_cmp(&rating(right)))?;
        (rating(best) > rating(step.rank)).then_some(best)
    }
}

fn capacity(loads: &[LoadReport]) -> f64 {
    CAPACITY * LoadReport::total(loads, |report| report.load) as f64 / loads.len() as f64
}

impl<Graph: LocalGraph> Policy<Graph> for Classic {
    fn notice(&mut self, graph: &Graph, changed: &[Slot]) {
        if !std::mem::replace(&mut self.has_listed_all, true) {
            (0..graph.slot_count()).for_each(|slot| self.pending.push(slot));
        }
        changed.iter().for_each(|&slot| self.pending.push(slot));
    }

    fn forget_slots(&mut self) {
        self.pending = Worklist::default();
        self.has_listed_all = false;
    }

    fn signal(&self) -> Signal {
        Signal { figures: [self.pending.len() as u64, 0, 0], passes: self.passes }
    }

    fn wants_step(&mut self, loads: &[LoadReport]) -> bool {
        let total = |figure| LoadReport::total(loads, figure);
        let (load, edges) = (total(|report| report.load), total(|report| report.edges));
        if loads.len() < 2 || edges == 0 {
            return false;
        }
        let cut = total(|report| report.cut_edges) as f64 / edges as f64;
        let graph_changed = std::mem::replace(&mut self.last_load, load) != load;
        if cut < self.lowest_cut || graph_changed {
            (self.lowest_cut, self.steps_without_gain) = (cut, 0);
        } else {
            self.steps_without_gain = self.steps_without_gain.saturating_add(1);
        }
        self.steps_without_gain < STEPS_WITHOUT_GAIN_MAX && total(|report| report.signal.figures[0]) > 0
    }

    fn offer(&mut self, graph: &Graph, step: MigrationStep<'_>) -> Vec<Offer> {
        let capacity = capacity(step.loads);
        let (mut work, mut allowance) = (0, step.load_allowance);
        let mut offers = Vec::new();
        if self.pass_left == 0 {
            (self.passes, self.pass_left) = (self.passes + 1, self.pending.len());
        }
        while self.pass_left > 0 {
            self.pass_left -= 1;
            let Some(slot) = self.pending.pop() else { break };
            if slot >= graph.slot_count() || !graph.is_movable(slot, step.rank) {
                continue;
            }
            let load = graph.load(slot);
            if let Some(to) = self.destination(graph, slot, step, capacity) {
                // It stays listed until it has gone, since it may lose the toss or be refused.
                self.pending.push(slot);
                if load <= allowance && (self.rule == Rule::Spinner || self.rng.coin_toss()) {
                    allowance -= load;
                    // Neither paper ranks its candidates, so the room goes to a random few.
                    let score = (self.rng.below(1 << 16) as u64 * load) as f32;
                    offers.push(Offer { to, vertices: vec![slot], request: Request { load, score } });
                }
            }
            work += load;
            if work >= STEP_WORK {
                break;
            }
        }
        offers
    }

    fn grant(&mut self, requests: &[Request], step: MigrationStep<'_>) -> Vec<bool> {
        grant_within(requests, (capacity(step.loads) as u64).saturating_sub(step.loads[step.rank].load))
    }
}
