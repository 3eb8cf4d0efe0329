//! Counting, in a full run, the triangles of which at least two corners are on this worker.
//!
//! Those are nearly all of them, and they need no list from another worker. Each edge pair is directed from its lower slot
//! to its higher one, or to its mirror, so that a triangle is found once, from lists half as long as the graph's.

use tidewater_graph::{Partition, Slot, prefetch};
use tidewater_programs::TriangleLimit;

use super::eligibility::Eligibility;
use super::intersect::Difference;
use super::presence::Presence;

/// How many edge pairs ahead of the counting their ends' lists are fetched.
const PREFETCH_PAIRS: usize = 16;

/// The directed edge pairs between eligible vertices, each with the number of such triangles that it is in.
#[derive(Default)]
pub(super) struct LocalTriangles {
    kinds: Vec<Kind>,
    /// For each slot and one more, where its pairs begin.
    starts: Vec<usize>,
    targets: Vec<Slot>,
    counts: Vec<u8>,
    /// The first slot whose cut pairs [`LocalTriangles::take_cut`] has not given.
    next_cut: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Ineligible,
    Owned,
    Mirror,
}

impl LocalTriangles {
    /// About how much [`LocalTriangles::count`] allocates, at most.
    pub(super) fn bytes(partition: &Partition) -> u64 {
        let eligible =
            partition.owned().map(|slot| partition.degree(slot)).filter(|&it| it <= TriangleLimit::DEGREE_MAX);
        let counts = partition.counts();
        // A pair of owned vertices is listed once. It has an edge that starts here, and that is not cut.
        let pairs = (eligible.sum::<usize>() as u64).min(counts.edges_in + counts.edges_cut);
        pairs * (size_of::<Slot>() as u64 + 1)
            + u64::from(partition.index().slot_count()) * (size_of::<usize>() as u64 + 2)
    }

    pub(super) fn count(partition: &Partition, eligibility: &Eligibility) -> Self {
        let kind = |slot| match eligibility.of(slot) & Presence::New {
            Presence::Never => Kind::Ineligible,
            _ if partition.owns(slot) => Kind::Owned,
            _ => Kind::Mirror,
        };
        let kinds = Vec::from_iter((0..partition.index().slot_count()).map(kind));
        let mut starts = Vec::with_capacity(kinds.len() + 1);
        let mut targets = Vec::new();
        for (slot, &kind) in (0..).zip(&kinds) {
            starts.push(targets.len());
            if kind == Kind::Owned {
                let neighbours = partition.neighbour_slice(slot);
                let mut end = targets.len();
                targets.resize(end + neighbours.slots().len(), 0);
                // Half are kept, in no pattern that a processor would predict, so this does not branch.
                for other in neighbours.slots() {
                    targets[end] = other;
                    end += usize::from(is_directed(slot, other, kinds[other as usize]));
                }
                targets.truncate(end);
            }
        }
        starts.push(targets.len());
        let mut triangles = Self { kinds, starts, counts: vec![0; targets.len()], targets, next_cut: 0 };
        triangles.find_all();
        triangles
    }

    /// Fills `counts` with an owned vertex's, in the order of its neighbours. It stays empty if that is not eligible.
    pub(super) fn counts_of(&self, slot: Slot, partition: &Partition, counts: &mut Vec<u8>) {
        counts.clear();
        if self.kinds[slot as usize] != Kind::Owned {
            return;
        }
        let mut own = self.counts[self.starts[slot as usize]..].iter();
        counts.extend(partition.neighbour_slice(slot).slots().map(|other| {
            if is_directed(slot, other, self.kinds[other as usize]) {
                return own.next().copied().unwrap_or(0);
            }
            self.pairs(other as usize).find(|&(target, _)| target == slot).map_or(0, |(_, count)| count)
        }));
    }

    /// Appends about so many of the counts that mirrors' owners have to add. Returns whether any may be left.
    pub(super) fn take_cut(&mut self, count: usize, differences: &mut Vec<Difference>) -> bool {
        let enough = differences.len() + count;
        while self.next_cut < self.kinds.len() {
            if differences.len() >= enough {
                return true;
            }
            let cut =
                self.pairs(self.next_cut).filter(|&(to, count)| self.kinds[to as usize] == Kind::Mirror && count > 0);
            differences.extend(cut.map(|(mirror, count)| (mirror, self.next_cut as Slot, count.into())));
            self.next_cut += 1;
        }
        *self = Self::default();
        false
    }

    fn find_all(&mut self) {
        let Self { kinds, starts, targets, counts, .. } = self;
        // For each target of the first corner, its position among them, from 1 on.
        let mut positions = vec![0_u8; kinds.len()];
        for own in starts.windows(2).map(|bounds| bounds[0]..bounds[1]).filter(|own| own.len() > 1) {
            let mut found = [0_u8; 1 << u8::BITS];
            targets[own.clone()]
                .iter()
                .zip(1_usize..)
                .for_each(|(&target, nth)| positions[target as usize] = nth as u8);
            for pair in own.clone() {
                if let Some(&[near, .., far]) = targets.get(pair + PREFETCH_PAIRS..=pair + 2 * PREFETCH_PAIRS) {
                    prefetch(&starts[far as usize]);
                    targets.get(starts[near as usize]).into_iter().for_each(prefetch);
                    counts.get(starts[near as usize]).into_iter().for_each(prefetch);
                }
                let second = targets[pair] as usize;
                let onward = starts[second]..starts[second + 1];
                let mut triangles = 0;
                for (&third, count) in targets[onward.clone()].iter().zip(&mut counts[onward]) {
                    let position = usize::from(positions[third as usize]);
                    let is_closed = u8::from(position > 0);
                    found[position] += is_closed;
                    *count += is_closed;
                    triangles += is_closed;
                }
                counts[pair] += triangles;
            }
            counts[own.clone()].iter_mut().zip(&found[1..]).for_each(|(count, found)| *count += found);
            targets[own].iter().for_each(|&target| positions[target as usize] = 0);
        }
    }

    #[inline]
    fn pairs(&self, slot: usize) -> impl Iterator<Item = (Slot, u8)> {
        let own = self.starts[slot]..self.starts[slot + 1];
        self.targets[own.clone()].iter().copied().zip(self.counts[own].iter().copied())
    }
}

/// Whether an eligible owned vertex lists its pair with a neighbour of this kind.
#[inline]
fn is_directed(slot: Slot, other: Slot, kind: Kind) -> bool {
    (kind == Kind::Mirror) | (kind == Kind::Owned) & (other > slot)
}
