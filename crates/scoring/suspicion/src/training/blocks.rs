//! Dividing a network into blocks, so that whole groups can be held out of training.
//!
//! Members of a group look alike. A model that was told about some of them knows the rest by heart, and judging it on
//! those would show a skill that no new group will meet. That is as true of an honest office as of a ring.

use std::cmp::Reverse;

use rayon::prelude::*;
use tidewater_model::hash::mix;

use crate::Network;

/// Blocks stop growing at this share of the network, so that there are enough of them to draw from.
const BLOCKS_MIN: usize = 64;
const MEMBERS_MAX: usize = 2_048;
const MATES_MAX: usize = 8;

/// Disjoint sets of subscribers.
pub(super) struct Blocks {
    parents: Vec<u32>,
    sizes: Vec<u32>,
}

impl Blocks {
    /// Joins subscribers along their handsets and contacts, the closest first, until the blocks are full. Contacts who are both
    /// `is_fraud` are joined whatever the size, so no ring is divided.
    pub fn new(network: &Network, is_fraud: impl Fn(usize) -> bool + Sync) -> Self {
        let count = network.ids().len();
        let mut blocks = Self { parents: (0..count as u32).collect(), sizes: vec![1; count] };
        let of_subscriber = |own: usize| {
            let is_fraud = &is_fraud;
            let contacts = network.links(own).iter().map(|link| (link.other(), link.closeness()));
            // A crew's members need not call each other. A few of a handset's users are enough to chain them all.
            let mates = network.handset_mates(own).filter(move |&mate| own < mate).take(MATES_MAX);
            let ties =
                contacts.filter(move |&(other, _)| own < other).chain(mates.map(|mate| (mate, (u8::MAX, u8::MAX))));
            ties.map(move |(other, closeness)| {
                (Reverse((is_fraud(own) && is_fraud(other), closeness)), own as u32, other as u32)
            })
        };
        let mut contacts: Vec<_> = (0..count).into_par_iter().flat_map_iter(of_subscriber).collect();
        contacts.par_sort_unstable();
        let members_max = (count / BLOCKS_MIN).min(MEMBERS_MAX) as u32;
        for (Reverse((is_in_ring, _)), one, other) in contacts {
            let [one, other] = [one, other].map(|end| blocks.root(end as usize));
            let size = blocks.sizes[one] + blocks.sizes[other];
            if one != other && (is_in_ring || size <= members_max) {
                let (small, large) = if blocks.sizes[one] < blocks.sizes[other] { (one, other) } else { (other, one) };
                blocks.parents[small] = large as u32;
                blocks.sizes[large] = size;
            }
        }
        blocks
    }

    /// Which of so many folds each subscriber's block is in.
    pub fn folds(&self, count: u8) -> Vec<u8> {
        (0..self.parents.len()).map(|it| (mix(!(self.root(it) as u64)) % u64::from(count)) as u8).collect()
    }

    fn root(&self, mut subscriber: usize) -> usize {
        while self.parents[subscriber] as usize != subscriber {
            subscriber = self.parents[subscriber] as usize;
        }
        subscriber
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::Edge;

    use super::*;

    #[test]
    fn a_ring_is_held_out_whole() {
        // A path, on which every tenth subscriber is honest. Its rings are larger than a block may otherwise be.
        let edges = (0..400).map(|src| Edge { src, dst: src + 1, weight: 1, time: 0 }).collect();
        let folds = Blocks::new(&Network::new(edges, &[], &[]), |subscriber| subscriber % 10 != 0).folds(3);
        let rings = Vec::from_iter(folds[1..].chunks(10).map(|chunk| &chunk[..9]));
        assert!(rings.iter().all(|ring| ring.iter().all(|&fold| fold == ring[0])), "{rings:?}");
        assert!((0..3).all(|fold| (4..20).contains(&rings.iter().filter(|ring| ring[0] == fold).count())), "{rings:?}");
    }
}
