//! The rating map of label propagation: sums by small dense key, cleared in time proportional to what was added.

use crate::{LocalGraph, Slot};

/// How many edges lead to each worker, or to each cluster.
#[derive(Debug, Default)]
pub(crate) struct RatingMap {
    sums: Vec<u32>,
    /// The first `count` are the keys that have a sum. There is always room for one more.
    keys: Vec<u32>,
    count: usize,
}

impl RatingMap {
    /// Empties the map, and makes room for keys below `keys`.
    #[inline]
    pub(crate) fn reset(&mut self, keys: usize) {
        for &key in &self.keys[..std::mem::take(&mut self.count)] {
            self.sums[key as usize] = 0;
        }
        if self.sums.len() < keys {
            (self.sums, self.keys) = (vec![0; keys], vec![0; keys + 1]);
        }
    }

    /// Adds an amount above zero. Whether the key is new cannot be predicted, so there is no branch on it.
    #[inline]
    pub(crate) fn add(&mut self, key: usize, amount: u32) {
        self.keys[self.count] = key as u32;
        self.count += usize::from(self.sums[key] == 0);
        self.sums[key] += amount;
    }

    /// Empties the map, and counts the edges from one vertex to each of so many workers.
    pub(crate) fn count_edges(&mut self, graph: &impl LocalGraph, slot: Slot, workers: usize) {
        self.reset(workers);
        graph.for_each_neighbour(slot, |neighbour, edges| {
            if let Some(owner) = graph.owner_of_neighbour(neighbour) {
                self.add(owner, edges);
            }
        });
    }

    #[inline]
    pub(crate) fn get(&self, key: usize) -> u32 {
        self.sums[key]
    }

    /// The keys with their sums, in the order first seen.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (usize, u32)> + '_ {
        self.keys[..self.count].iter().map(|&key| (key as usize, self.sums[key as usize]))
    }
}
