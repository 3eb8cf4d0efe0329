//! The reverse of the cut edges: for each mirror, its owned neighbours.
//!
//! A mirror has no adjacency list, so this is how a change to its value finds the vertices that read it. It is also the
//! mirror's count of references: one with no owned neighbour is freed.

use crate::lists::Lists;
use crate::{Graph, PREFETCH_BATCH, Slot, SlotSet};

#[derive(Debug, Default)]
pub(crate) struct MirrorIndex {
    /// Empty for an owned vertex.
    neighbours: Lists<Slot>,
    /// The slots that may have no owned neighbour left. Programs still read them until the superstep is committed.
    maybe_unused: SlotSet,
}

impl MirrorIndex {
    pub(crate) fn new(graph: &Graph) -> Self {
        let (neighbours, mut maybe_unused) = (reverse_cut_edges(graph), SlotSet::default());
        maybe_unused
            .extend(graph.index().slots_from(0).filter(|&slot| !graph.owns(slot) && neighbours.length(slot) == 0));
        Self { neighbours, maybe_unused }
    }

    #[inline]
    pub(crate) fn neighbours(&self, mirror: Slot) -> impl Iterator<Item = Slot> {
        self.neighbours.iter(mirror).copied()
    }

    /// Calls `visit` with the position of each of some mirrors, and each of its owned neighbours.
    #[inline]
    pub(crate) fn for_each_neighbour(&self, mirrors: &[Slot], mut visit: impl FnMut(usize, Slot)) {
        for (batch, first) in mirrors.chunks(PREFETCH_BATCH).zip((0..).step_by(PREFETCH_BATCH)) {
            batch.iter().for_each(|&mirror| self.neighbours.prefetch_page(mirror));
            batch.iter().for_each(|&mirror| self.neighbours.prefetch_items(mirror));
            for (&mirror, position) in batch.iter().zip(first..) {
                self.neighbours(mirror).for_each(|owned| visit(position, owned));
            }
        }
    }

    /// Prepares for [`MirrorIndex::prefetch_page`].
    #[inline]
    pub(crate) fn prefetch_pointer(&self, mirror: Slot) {
        self.neighbours.prefetch_pointer(mirror);
    }

    /// The first step of preparing for a change to a mirror's neighbours.
    #[inline]
    pub(crate) fn prefetch_page(&self, mirror: Slot) {
        self.neighbours.prefetch_page(mirror);
    }

    /// The second step.
    #[inline]
    pub(crate) fn prefetch_for_change(&self, mirror: Slot) {
        self.neighbours.prefetch_for_change(mirror);
    }

    /// The third, if it has many and this one is to come or go.
    #[inline]
    pub(crate) fn prefetch_bucket(&self, mirror: Slot, owned: Slot) {
        self.neighbours.prefetch_bucket(mirror, owned);
    }

    /// Notes a slot that has just come into use, and so has no neighbours yet.
    #[inline]
    pub(crate) fn add_slot(&mut self, slot: Slot) {
        self.neighbours.grow(slot + 1);
        self.maybe_unused.insert(slot);
    }

    #[inline]
    pub(crate) fn add_neighbour(&mut self, mirror: Slot, owned: Slot) {
        self.neighbours.set(mirror, owned, Some(owned));
    }

    #[inline]
    pub(crate) fn remove_neighbour(&mut self, mirror: Slot, owned: Slot) {
        self.neighbours.set(mirror, owned, None);
        self.maybe_unused.insert(mirror);
    }

    /// Notes that a vertex is no longer owned, and which of its neighbours are.
    pub(crate) fn make_mirror(&mut self, slot: Slot, owned_neighbours: &[Slot]) {
        self.neighbours.replace(slot, owned_neighbours);
        self.maybe_unused.insert(slot);
    }

    /// Notes that a mirror's vertex is now owned.
    pub(crate) fn make_owned(&mut self, slot: Slot) {
        self.neighbours.replace(slot, &[]);
    }

    /// Notes that no slot has fallen out of use after all.
    pub(crate) fn forget_unused(&mut self) {
        self.maybe_unused.clear();
    }

    /// The slots that have fallen out of use since the last call, in order.
    pub(crate) fn take_unused(&mut self, is_owned: impl Fn(Slot) -> bool) -> Vec<Slot> {
        let mut unused = self.maybe_unused.take_sorted();
        unused.retain(|&slot| !is_owned(slot) && self.neighbours.length(slot) == 0);
        unused
    }
}

/// Reverses the cut edges, by a counting sort.
fn reverse_cut_edges(graph: &Graph) -> Lists<Slot> {
    let slot_count = graph.index().slot_count();
    let mut bounds = vec![0_u32; slot_count as usize + 1];
    for_each_cut_pair(graph, |_, mirror| bounds[mirror] += 1);
    let mut total = 0;
    for bound in &mut bounds {
        total += *bound;
        *bound = total;
    }
    let mut owned = vec![0; total as usize];
    for_each_cut_pair(graph, |slot, mirror| {
        bounds[mirror] -= 1;
        owned[bounds[mirror] as usize] = slot;
    });
    Lists::build(slot_count, |mirror, list| {
        list.extend_from_slice(&owned[bounds[mirror as usize] as usize..bounds[mirror as usize + 1] as usize]);
    })
}

fn for_each_cut_pair(graph: &Graph, mut visit: impl FnMut(Slot, usize)) {
    for slot in graph.owned() {
        let neighbours = graph.neighbour_slice(slot);
        neighbours.iter().filter(|&(other, _)| !graph.owns(other)).for_each(|(mirror, _)| visit(slot, mirror as usize));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::Edge;

    use super::*;
    use crate::{Partition, Place};

    #[test]
    fn a_mirror_is_unused_once_its_last_neighbour_has_gone() {
        let (mut mirrors, is_owned) = (MirrorIndex::default(), |slot| slot < 2);
        (0..4).for_each(|slot| mirrors.add_slot(slot));
        (0..2).for_each(|owned| mirrors.add_neighbour(2, owned));
        assert_eq!(mirrors.take_unused(is_owned), [3]);
        mirrors.remove_neighbour(2, 0);
        assert!(mirrors.take_unused(is_owned).is_empty());
        mirrors.remove_neighbour(2, 1);
        assert_eq!(mirrors.take_unused(is_owned), [2]);
        assert!(mirrors.take_unused(is_owned).is_empty(), "a slot is freed only once");
    }

    #[test]
    fn it_is_built_from_the_cut_edges_of_either_direction() {
        // Ids from 10 up are mirrors.
        let (mut partition, place) =
            (Partition::new(Graph::new(0), None), |id| Place::new(usize::from(id >= 10), false));
        for (src, dst) in [(1, 10), (10, 2), (10, 1), (1, 2), (2, 11), (10, 12)] {
            partition.add_calls(Edge { src, dst, weight: 1, time: 0 }, place(src), place(dst));
        }
        let (mut mirrors, slot) = (MirrorIndex::new(&partition), |id| partition.index().slot(id).unwrap());
        let mut found = Vec::new();
        mirrors.for_each_neighbour(&[10, 11, 12, 1].map(slot), |position, owned| {
            found.push((position, partition.id(owned)))
        });
        found.sort_unstable();
        assert_eq!(found, [(0, 1), (0, 2), (1, 2)]);
        assert_eq!(mirrors.take_unused(|slot| partition.owns(slot)), [slot(12)]);
    }
}
