//! An order of the owned vertices in which neighbours lie close together.
//!
//! A change spreads through a community, and so reads and writes that community's edges and values. If they share
//! pages and cache lines, most of a superstep's misses go away.

use crate::lists::Item;
use crate::{Graph, Slot};

/// More neighbours than this among the vertices already taken make no difference.
const SCORE_MAX: u8 = 15;
const TAKEN: u8 = u8::MAX;

/// Always takes next the vertex with most neighbours among those already taken, and the latest to get there among
/// equals (a maximum cardinality search). That finishes a community before it leaves it, at every scale.
pub(crate) fn owned_by_closeness(graph: &Graph) -> Vec<Slot> {
    let mut scores = vec![TAKEN; graph.index().slot_count() as usize];
    graph.owned().for_each(|slot| scores[slot as usize] = 0);
    // For each score, the vertices that have had it. Those that have since gone higher are skipped.
    let mut waiting = vec![Vec::new(); usize::from(SCORE_MAX) + 1];
    waiting[0] = graph.owned().collect();
    let mut order = Vec::with_capacity(waiting[0].len());
    while let Some(slot) = waiting.iter_mut().rev().find_map(Vec::pop) {
        if std::mem::replace(&mut scores[slot as usize], TAKEN) == TAKEN {
            continue;
        }
        order.push(slot);
        // A long list is a hub's or a busy subscriber's, whose neighbours have nothing to do with each other.
        for other in graph.lists().short(slot).iter().map(Item::key) {
            let score = &mut scores[other as usize];
            if *score < SCORE_MAX {
                *score += 1;
                waiting[usize::from(*score)].push(other);
                graph.lists().prefetch_page(other);
            }
        }
    }
    order
}
