//! Keeps a good placement good, at a cost that follows the changes and not the size of the partition.
//!
//! A vertex whose edges have changed is looked at in the same superstep. If it has come to belong clearly
//! elsewhere it is *misplaced*, and is offered in the next step.

use tidewater_host::Lanes;
use tidewater_model::Rank;

use super::cost_model::CostModel;
use crate::rating_map::RatingMap;
use crate::rng::Rng;
use crate::worklist::Worklist;
use crate::{LocalGraph, Offer, Request, Slot};

/// One change hardly shifts a vertex of more load than this, so it is looked at only after some changes, at random.
const ALWAYS_CHECKED_LOAD_MAX: u64 = 32;
/// The most edges that maintenance looks at in one superstep on each lane,
const WORK_MAX: u64 = 500_000;
/// and in one step, where nothing is prefetched.
const STEP_WORK_MAX: u64 = 50_000;
/// Enough vertices for prefetching to get ahead.
const BATCH_VERTICES: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Maintenance {
    changed: Worklist,
    misplaced: Worklist,
    edges_to: RatingMap,
}

impl Maintenance {
    pub(super) fn has_backlog(&self) -> bool {
        self.changed.len() > 0
    }

    pub(super) fn misplaced(&self) -> usize {
        self.misplaced.len()
    }

    pub(super) fn notice(
        &mut self,
        (graph, lanes): (&impl LocalGraph, &Lanes),
        costs: &CostModel,
        changed: &[Slot],
        rng: &mut Rng,
    ) {
        changed.iter().for_each(|&slot| self.changed.push(slot));
        let mut forks = Vec::from_iter((1..lanes.count()).map(|_| Rng::new(rng.next_u64())));
        let mut work = 0;
        while work < WORK_MAX * lanes.count() as u64 && self.has_backlog() {
            let batch = Vec::from_iter(std::iter::from_fn(|| self.changed.pop()).take(BATCH_VERTICES * lanes.count()));
            let found = lanes.map(std::iter::once(&mut *rng).chain(&mut forks), |lane, rng| {
                // The lanes' generators lie side by side, and so share lines of the cache.
                let mut own = rng.clone();
                let found = find_misplaced(graph, costs, &batch[lanes.share(lane, batch.len())], &mut own);
                *rng = own;
                found
            });
            for (misplaced, its_work) in found {
                misplaced.into_iter().for_each(|slot| self.misplaced.push(slot));
                work += its_work;
            }
        }
    }

    /// A vertex that finds no room is forgotten, until its edges change again.
    pub(super) fn offer(&mut self, graph: &impl LocalGraph, costs: &mut CostModel, allowance: u64) -> Vec<Offer> {
        let (mut offers, mut work, mut left) = (Vec::new(), 0, allowance);
        for _ in 0..self.misplaced.len() {
            if work >= STEP_WORK_MAX {
                break;
            }
            let Some(slot) = self.misplaced.pop() else { break };
            let Some(load) = movable_load(graph, costs.rank(), slot) else { continue };
            work += load;
            self.edges_to.count_edges(graph, slot, costs.workers());
            let Some(proposal) =
                costs.best_move(load, &self.edges_to, 0).filter(|&proposal| costs.is_worthwhile(proposal))
            else {
                continue;
            };
            if load <= left && costs.is_open_this_step(proposal.to) {
                left -= load;
                costs.count_move(proposal);
                offers.push(Offer {
                    to: proposal.to,
                    vertices: vec![slot],
                    request: Request { load, score: proposal.net_gain },
                });
            } else if load <= allowance {
                self.misplaced.push(slot);
            }
        }
        offers
    }
}

/// Also returns how many vertices and edges it has looked at.
fn find_misplaced(graph: &impl LocalGraph, costs: &CostModel, slots: &[Slot], rng: &mut Rng) -> (Vec<Slot>, u64) {
    let (mut misplaced, mut work, mut edges_to) = (Vec::new(), 0, RatingMap::default());
    for slot in graph.prefetching(slots) {
        work += 1;
        let Some(load) = movable_load(graph, costs.rank(), slot) else { continue };
        if load > ALWAYS_CHECKED_LOAD_MAX && rng.below(load as usize) as u64 >= ALWAYS_CHECKED_LOAD_MAX {
            continue;
        }
        work += load;
        edges_to.count_edges(graph, slot, costs.workers());
        if costs.best_move(load, &edges_to, 0).is_some_and(|proposal| costs.is_worthwhile(proposal)) {
            misplaced.push(slot);
        }
    }
    (misplaced, work)
}

fn movable_load(graph: &impl LocalGraph, rank: Rank, slot: Slot) -> Option<u64> {
    graph.is_movable(slot, rank).then(|| graph.load(slot))
}
