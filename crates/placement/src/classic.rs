//! The published single-vertex rules, kept as yardsticks: each vertex moves, alone, toward most of its neighbours.
//!
//! Both get the same hard quota as our own policy, so that the comparison is of the rules alone.

use tidewater_model::Rank;

use crate::dice::Dice;
use crate::quota::grant_within;
use crate::tally::Tally;
use crate::worklist::Worklist;
use crate::{LoadReport, LocalGraph, MigrationStep, Offer, Policy, Request, Signal, Slot};

/// A worker's capacity, over the mean load.
const CAPACITY: f64 = 1.05;
/// The ties that one round looks at.
const ROUND_TIES: u64 = 2_000_000;
/// The rounds in a row that may fail to lower the cut before the placement counts as settled.
const PATIENCE_ROUNDS: u32 = 16;

/// Where a vertex wants to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    /// With the plurality of its neighbours, staying on a draw; it asks in half the rounds (Vaquero et al., 2013).
    Xdgp,
    /// Where its share of neighbours, less that worker's share of capacity, is greatest (Martella et al., 2014).
    Spinner,
}

/// One of the rules, applied to the vertices whose surroundings changed.
#[derive(Debug)]
pub(crate) struct Classic {
    rule: Rule,
    dice: Dice,
    pending: Worklist,
    has_listed_all: bool,
    passes: u64,
    /// The pending vertices that this pass has yet to look at.
    pass_left: usize,
    edges_to: Tally,
    last_load: u64,
    lowest_cut: f64,
    rounds_without_gain: u32,
}

impl Classic {
    pub(crate) fn new(rule: Rule, dice: Dice) -> Self {
        Self {
            rule,
            dice,
            pending: Worklist::default(),
            has_listed_all: false,
            passes: 0,
            pass_left: 0,
            edges_to: Tally::default(),
            last_load: 0,
            lowest_cut: f64::INFINITY,
            rounds_without_gain: 0,
        }
    }

    fn destination(
        &mut self,
        graph: &impl LocalGraph,
        slot: Slot,
        round: MigrationStep<'_>,
        capacity: f64,
    ) -> Option<Rank> {
        self.edges_to.count_edges(graph, slot, round.loads.len());
        let degree = graph.load(slot).saturating_sub(1).max(1) as f64;
        let appeal = |rank: Rank| match self.rule {
            Rule::Xdgp => f64::from(self.edges_to.get(rank)),
            Rule::Spinner => f64::from(self.edges_to.get(rank)) / degree - round.loads[rank].load as f64 / capacity,
        };
        let candidates = self.edges_to.iter().map(|(rank, _)| rank);
        let best = candidates.max_by(|&left, &right| appeal(left).total_cmp(&appeal(right)))?;
        (appeal(best) > appeal(round.rank)).then_some(best)
    }
}

fn capacity(loads: &[LoadReport]) -> f64 {
    CAPACITY * LoadReport::total(loads, |standing| standing.load) as f64 / loads.len() as f64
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
        let (load, edges) = (total(|standing| standing.load), total(|standing| standing.edges));
        if loads.len() < 2 || edges == 0 {
            return false;
        }
        let cut = total(|standing| standing.cut_edges) as f64 / edges as f64;
        let graph_changed = std::mem::replace(&mut self.last_load, load) != load;
        if cut < self.lowest_cut || graph_changed {
            (self.lowest_cut, self.rounds_without_gain) = (cut, 0);
        } else {
            self.rounds_without_gain = self.rounds_without_gain.saturating_add(1);
        }
        self.rounds_without_gain < PATIENCE_ROUNDS && total(|standing| standing.signal.figures[0]) > 0
    }

    fn offer(&mut self, graph: &Graph, round: MigrationStep<'_>) -> Vec<Offer> {
        let capacity = capacity(round.loads);
        let (mut ties, mut allowance) = (0, round.load_allowance);
        let mut offers = Vec::new();
        if self.pass_left == 0 {
            (self.passes, self.pass_left) = (self.passes + 1, self.pending.len());
        }
        while self.pass_left > 0 {
            self.pass_left -= 1;
            let Some(slot) = self.pending.pop() else { break };
            if slot >= graph.slot_count() || !graph.is_movable(slot, round.rank) {
                continue;
            }
            let load = graph.load(slot);
            if let Some(to) = self.destination(graph, slot, round, capacity) {
                // It stays listed until it has gone, since it may lose the toss or be refused.
                self.pending.push(slot);
                if load <= allowance && (self.rule == Rule::Spinner || self.dice.coin()) {
                    allowance -= load;
                    // Neither paper ranks its candidates, so the room goes to a random few.
                    let score = (self.dice.below(1 << 16) as u64 * load) as f32;
                    offers.push(Offer { to, vertices: vec![slot], request: Request { load, score } });
                }
            }
            ties += load;
            if ties >= ROUND_TIES {
                break;
            }
        }
        offers
    }

    fn grant(&mut self, requests: &[Request], round: MigrationStep<'_>) -> Vec<bool> {
        grant_within(requests, (capacity(round.loads) as u64).saturating_sub(round.loads[round.rank].load))
    }
}
