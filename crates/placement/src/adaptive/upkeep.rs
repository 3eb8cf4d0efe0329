//! Keeps a good placement good, at a cost that follows the changes and not the size of the partition.
//!
//! A vertex whose ties have changed is looked at in the same superstep. If it has come to belong clearly
//! elsewhere it is *restless*, and is offered in the next round.

use tidewater_model::Rank;

use super::market::Market;
use crate::dice::Dice;
use crate::tally::Tally;
use crate::worklist::Worklist;
use crate::{LocalGraph, Offer, Request, Slot};

/// One change hardly shifts a vertex of more load than this, so it is looked at only after some changes, at random.
const ATTENTIVE_LOAD: u64 = 32;
/// The most ties that upkeep looks at in one superstep, and again in one round.
const TIES_MAX: u64 = 500_000;
/// Enough vertices for prefetching to get ahead.
const NOTICED_AT_ONCE: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Upkeep {
    changed: Worklist,
    restless: Worklist,
    edges_to: Tally,
}

impl Upkeep {
    pub(super) fn has_backlog(&self) -> bool {
        self.changed.len() > 0
    }

    pub(super) fn restless(&self) -> usize {
        self.restless.len()
    }

    pub(super) fn notice(&mut self, graph: &impl LocalGraph, market: &Market, changed: &[Slot], dice: &mut Dice) {
        changed.iter().for_each(|&slot| self.changed.push(slot));
        let mut ties = 0;
        while ties < TIES_MAX && self.has_backlog() {
            let batch = Vec::from_iter(std::iter::from_fn(|| self.changed.pop()).take(NOTICED_AT_ONCE));
            for slot in graph.prefetching(&batch) {
                ties += 1;
                let Some(load) = movable_load(graph, market.rank, slot) else { continue };
                if load > ATTENTIVE_LOAD && dice.below(load as usize) as u64 >= ATTENTIVE_LOAD {
                    continue;
                }
                ties += load;
                self.edges_to.count_edges(graph, slot, market.workers());
                if market.bid(load, &self.edges_to, 0).is_some_and(|bid| market.pays(bid)) {
                    self.restless.push(slot);
                }
            }
        }
    }

    /// A vertex that finds no room is forgotten, until its ties change again.
    pub(super) fn offer(&mut self, graph: &impl LocalGraph, market: &mut Market, allowance: u64) -> Vec<Offer> {
        let (mut offers, mut ties, mut left) = (Vec::new(), 0, allowance);
        for _ in 0..self.restless.len() {
            if ties >= TIES_MAX {
                break;
            }
            let Some(slot) = self.restless.pop() else { break };
            let Some(load) = movable_load(graph, market.rank, slot) else { continue };
            ties += load;
            self.edges_to.count_edges(graph, slot, market.workers());
            let Some(bid) = market.bid(load, &self.edges_to, 0).filter(|&bid| market.pays(bid)) else { continue };
            if load <= left && market.is_open_this_round(bid.to) {
                left -= load;
                market.book(bid);
                offers.push(Offer { to: bid.to, vertices: vec![slot], request: Request { load, score: bid.profit } });
            } else if load <= allowance {
                self.restless.push(slot);
            }
        }
        offers
    }
}

fn movable_load(graph: &impl LocalGraph, rank: Rank, slot: Slot) -> Option<u64> {
    graph.is_movable(slot, rank).then(|| graph.load(slot))
}
