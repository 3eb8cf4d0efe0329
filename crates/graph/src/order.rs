//! An order of the owned vertices in which neighbours lie close together.
//!
//! A change spreads through a circle of friends, and so reads and writes that circle's ties and values. If they share
//! pages and cache lines, most of a superstep's misses go away.

use crate::lists::Item;
use crate::{Graph, Slot};

/// More ties than this to the vertices already taken make no difference.
const PULL_MAX: u8 = 15;
const TAKEN: u8 = u8::MAX;

impl Graph {
    /// Always takes next the vertex with most ties to those already taken, and the latest to get there on a draw. That
    /// finishes a circle before it leaves it, and a town likewise.
    pub(crate) fn owned_by_closeness(&self) -> Vec<Slot> {
        let mut pulls = vec![TAKEN; self.places.len()];
        self.owned().for_each(|slot| pulls[slot as usize] = 0);
        // For each pull, the vertices that have had it. Those that have since gone higher are skipped.
        let mut waiting = vec![Vec::new(); usize::from(PULL_MAX) + 1];
        waiting[0] = self.owned().collect();
        let mut order = Vec::with_capacity(waiting[0].len());
        while let Some(slot) = waiting.iter_mut().rev().find_map(Vec::pop) {
            if std::mem::replace(&mut pulls[slot as usize], TAKEN) == TAKEN {
                continue;
            }
            order.push(slot);
            // A long list is a hub's or a busy subscriber's, whose neighbours have nothing to do with each other.
            for other in self.ties.lists().short(slot).iter().map(Item::key) {
                let pull = &mut pulls[other as usize];
                if *pull < PULL_MAX {
                    *pull += 1;
                    waiting[usize::from(*pull)].push(other);
                    self.ties.lists().prefetch_page(other);
                }
            }
        }
        order
    }
}
