//! Carries out a plan, best cluster first, over as many steps as that takes.
//!
//! The plan is only advice. The graph has changed since it was copied, and the other workers have been moving their
//! vertices too, so each cluster is evaluated again, on the real graph, in the step in which it is offered.

use tidewater_model::VertexId;

use super::STEP_LOAD;
use super::cost_model::{CostModel, Move, REBALANCING_BONUS};
use super::plan::{Candidate, Plan};
use super::resumable::Budget;
use crate::rating_map::RatingMap;
use crate::rng::Rng;
use crate::{LocalGraph, Offer, Request, Slot};

/// The position of a slot that is in no cluster, or has been offered.
const NOWHERE: u32 = u32::MAX;
/// The priority of a cluster that has partly moved.
const UNDER_WAY: i32 = i32::MAX;
/// What such a cluster adds to the priority that its destination is told. It outranks any gain, and rebalancing too.
const UNDER_WAY_BONUS: f32 = 2.0 * REBALANCING_BONUS;
/// A cluster gets one step for each direction of travel. After that it waits for the next pass.
const TRIES_MAX: u8 = 2;
/// One that has partly moved waits longer for its destination, which may be busy with another.
const UNDER_WAY_TRIES_MAX: u8 = 8;

#[derive(Debug)]
pub(super) struct Executor {
    plan: Plan,
    /// By position.
    slots: Vec<Slot>,
    /// By slot.
    positions: Vec<u32>,
    pending: Vec<PendingOffer>,
    edges_to: RatingMap,
}

/// A cluster, or the first part of one, that was offered in the last step.
#[derive(Debug)]
struct PendingOffer {
    candidate: Candidate,
    /// The positions that were offered.
    positions: Vec<u32>,
    /// What did not fit in the step.
    rest: Option<Candidate>,
    /// The first of those vertices. If it is still here, they were refused.
    first_id: VertexId,
}

impl Executor {
    /// `vertices` are the slots of the coarse graph's nodes.
    pub(super) fn new(mut plan: Plan, vertices: &[Slot]) -> Self {
        let mut slots = vec![0; vertices.len()];
        let mut positions = vec![NOWHERE; vertices.last().map_or(0, |&last| last as usize + 1)];
        for (&slot, &position) in vertices.iter().zip(&std::mem::take(&mut plan.positions)) {
            (slots[position as usize], positions[slot as usize]) = (slot, position);
        }
        Self { plan, slots, positions, pending: Vec::new(), edges_to: RatingMap::default() }
    }

    /// Whether nothing is left to offer, whatever becomes of the last offers.
    pub(super) fn is_finished(&self) -> bool {
        let is_last_try = |pending: &PendingOffer| pending.rest.is_none() && !has_tries_left(pending.candidate);
        self.plan.candidates.is_empty() && self.pending.iter().all(is_last_try)
    }

    /// One step's offers, of at most `allowance` in all.
    pub(super) fn offer(
        &mut self,
        graph: &impl LocalGraph,
        costs: &mut CostModel,
        allowance: u64,
        budget: &Budget,
        rng: &mut Rng,
    ) -> Vec<Offer> {
        self.check_pending(graph, costs);
        let (mut offers, mut deferred, mut left) = (Vec::new(), Vec::new(), allowance);
        while !budget.is_spent()
            && left > 0
            && let Some(&candidate) = self.plan.candidates.peek()
        {
            if u64::from(candidate.load) > left && !offers.is_empty() {
                break;
            }
            self.plan.candidates.pop();
            budget.charge(16);
            let is_wanted = candidate.priority > 0 || costs.excess() > 0;
            let proposal = if is_wanted { self.evaluate(graph, candidate, costs, budget, rng) } else { None };
            let Some(proposal) = proposal.filter(|&proposal| costs.accepts(proposal)) else {
                deferred.push(candidate);
                continue;
            };
            let is_open = candidate.priority == UNDER_WAY
                || if proposal.load > allowance {
                    costs.is_open_this_pass(proposal.to)
                } else {
                    costs.is_open_this_step(proposal.to)
                };
            if is_open && let Some(offer) = self.make_offer(graph, candidate, costs, proposal, left) {
                left -= offer.request.load;
                offers.push(offer);
            } else {
                deferred.push(candidate);
            }
            // Even a move that must wait for its direction to open is counted, so that no worse one is made instead.
            costs.count_move(proposal);
        }
        deferred.into_iter().for_each(|candidate| self.retry(candidate));
        offers
    }

    /// Sees what became of the last step's offers.
    fn check_pending(&mut self, graph: &impl LocalGraph, costs: &CostModel) {
        for PendingOffer { candidate, positions, rest, first_id } in std::mem::take(&mut self.pending) {
            let first = self.slots[positions[0] as usize];
            if graph.owner(first) == Some(costs.rank()) && graph.id(first) == first_id {
                positions
                    .iter()
                    .for_each(|&position| self.positions[self.slots[position as usize] as usize] = position);
                self.retry(candidate);
            } else {
                self.plan.candidates.extend(rest);
            }
        }
    }

    fn retry(&mut self, candidate: Candidate) {
        if has_tries_left(candidate) {
            self.plan.candidates.push(Candidate { failures: candidate.failures + 1, ..candidate });
        }
    }

    /// The vertex at a position, if it is still here to be offered.
    fn member(&self, graph: &impl LocalGraph, position: u32, costs: &CostModel) -> Option<Slot> {
        let slot = self.slots[position as usize];
        (self.positions[slot as usize] == position && graph.is_movable(slot, costs.rank())).then_some(slot)
    }

    /// A cluster too large for one step is judged by a sample of its vertices.
    fn evaluate(
        &mut self,
        graph: &impl LocalGraph,
        candidate: Candidate,
        costs: &CostModel,
        budget: &Budget,
        rng: &mut Rng,
    ) -> Option<Move> {
        let cluster = candidate.start..candidate.end;
        let stride = u64::from(candidate.load).div_ceil(STEP_LOAD).max(1) as u32;
        let mut load = 0;
        self.edges_to.reset(costs.workers());
        for position in cluster.clone().step_by(stride as usize) {
            let Some(slot) = self.member(graph, position, costs) else { continue };
            load += graph.load(slot);
            graph.for_each_neighbour(slot, |neighbour, edges| {
                let is_inside =
                    self.positions.get(neighbour as usize).is_some_and(|position| cluster.contains(position));
                if !is_inside && let Some(owner) = graph.owner_of_neighbour(neighbour) {
                    self.edges_to.add(owner, edges * stride);
                }
            });
        }
        budget.charge(2 * load as usize + cluster.len() / stride as usize);
        costs.best_move(load * u64::from(stride), &self.edges_to, rng.next_u64()).filter(|_| load > 0)
    }

    /// Offers as much of the cluster as `allowance` lets through.
    fn make_offer(
        &mut self,
        graph: &impl LocalGraph,
        candidate: Candidate,
        costs: &CostModel,
        proposal: Move,
        allowance: u64,
    ) -> Option<Offer> {
        let (mut vertices, mut positions, mut load, mut rest) = (Vec::new(), Vec::new(), 0, None);
        for position in candidate.start..candidate.end {
            let Some(slot) = self.member(graph, position, costs) else { continue };
            if load + graph.load(slot) > allowance {
                // A cluster that has been split is worse off than if it had stayed, so the rest of it goes first.
                let load = candidate.load.saturating_sub(load as u32);
                rest = Some(Candidate { priority: UNDER_WAY, start: position, load, failures: 0, ..candidate });
                break;
            }
            load += graph.load(slot);
            vertices.push(slot);
            positions.push(position);
            self.positions[slot as usize] = NOWHERE;
        }
        let first_id = graph.id(*vertices.first()?);
        self.pending.push(PendingOffer { candidate, positions, rest, first_id });
        // Destinations, too, finish what they have begun.
        let priority = costs.priority(proposal) + if candidate.priority == UNDER_WAY { UNDER_WAY_BONUS } else { 0.0 };
        Some(Offer { to: proposal.to, vertices, request: Request { load, score: priority * load as f32 } })
    }
}

fn has_tries_left(candidate: Candidate) -> bool {
    let tries = if candidate.priority == UNDER_WAY { UNDER_WAY_TRIES_MAX } else { TRIES_MAX };
    candidate.failures + 1 < tries
}
