//! Finding the triangles that a changed edge pair makes or breaks, from the neighbours of its two ends.

use tidewater_graph::{Partition, Slot};
use tidewater_programs::TriangleLimit;

use super::eligibility::Eligibility;
use super::presence::{ChangedPairs, Presence};

/// What to add to the count that the first vertex keeps for its edge pair with the second.
pub(super) type Difference = (Slot, Slot, i32);

/// Collects what some vertices' lists of neighbours do to the counts.
pub(super) struct Intersector<'a> {
    partition: &'a Partition,
    pairs: &'a ChangedPairs,
    eligibility: &'a Eligibility,
    /// The neighbours of the present sender, each present only while the sender is eligible.
    senders: NeighbourTable,
    differences: Vec<Difference>,
}

/// Of two ends that have both crossed the limit, or that both have not, whether the first one sends its list. Slots do
/// for two that are here, and save looking up their ids.
#[inline]
pub(super) fn precedes(one: Slot, other: Slot, partition: &Partition) -> bool {
    if partition.owns(one) && partition.owns(other) { one < other } else { partition.id(one) < partition.id(other) }
}

/// Whether the triangles of this vertex with an owned one are left to [`super::local`], and so to no list.
#[inline]
pub(super) fn is_counted_locally(slot: Slot, partition: &Partition) -> bool {
    partition.changes().is_everything() && partition.owns(slot)
}

impl<'a> Intersector<'a> {
    pub(super) fn new(partition: &'a Partition, pairs: &'a ChangedPairs, eligibility: &'a Eligibility) -> Self {
        Self { partition, pairs, eligibility, senders: NeighbourTable::new(), differences: Vec::new() }
    }

    /// Examines each changed edge pair between `sender` and a vertex here, unless that is its other end's task.
    /// `neighbours` are the sender's, as far as they are known here, each present only while the sender is eligible.
    pub(super) fn add_list(&mut self, sender: Slot, neighbours: &[(Slot, Presence)]) {
        self.senders.fill(neighbours.iter().copied());
        let has_crossed = self.eligibility.of(sender).has_changed();
        for &(receiver, pair) in neighbours {
            if (has_crossed || pair.has_changed()) && self.partition.owns(receiver) {
                let eligible = self.eligibility.of(receiver);
                let is_alike = has_crossed == eligible.has_changed();
                let is_senders_task = if is_alike { precedes(sender, receiver, self.partition) } else { has_crossed };
                if is_senders_task && (pair & eligible).has_changed() {
                    self.intersect(sender, receiver, pair & eligible);
                }
            }
        }
    }

    pub(super) fn finish(self) -> Vec<Difference> {
        self.differences
    }

    fn intersect(&mut self, sender: Slot, receiver: Slot, pair: Presence) {
        let (sign, mut triangles) = (if pair == Presence::New { 1 } else { -1 }, 0);
        let (vertex, eligible) = (self.pairs.at(receiver), self.eligibility.of(receiver));
        vertex.for_each_neighbour(self.partition, |third| {
            let at_sender = self.senders.get(third);
            if pair & at_sender == Presence::Never || is_counted_locally(third, self.partition) {
                return;
            }
            let third_eligible = self.eligibility.of(third);
            let at_sender = at_sender & third_eligible;
            let at_receiver = vertex.pair_with(third) & eligible & third_eligible;
            if pair & at_receiver == Presence::Never {
                return;
            }
            triangles += 1;
            // A side that has changed counts its own triangles. Each end of one that has not is told by the other side
            // at that end, or if that has not changed either, by the opposite one.
            for (end, side, opposite) in [(sender, at_sender, at_receiver), (receiver, at_receiver, at_sender)] {
                if side == Presence::Kept {
                    self.differences.push((end, third, sign));
                    if opposite == Presence::Kept {
                        self.differences.push((third, end, sign));
                    }
                }
            }
        });
        // An edge pair that has been removed took its count with it.
        if triangles > 0 && vertex.pair_with(sender) != Presence::Gone {
            self.differences.extend([(receiver, sender, sign * triangles), (sender, receiver, sign * triangles)]);
        }
    }
}

/// A list has up to twice the limit of old and new neighbours, and a table that is mostly empty answers in one probe.
const TABLE_ENTRIES: usize = (4 * TriangleLimit::DEGREE_MAX).next_power_of_two();

/// One vertex's neighbours, by open addressing. A vertex that crosses the limit in a clique is looked into thousands of
/// times, and a general hash map or a binary search would be most of that cost.
struct NeighbourTable {
    entries: Box<[(Slot, Presence); TABLE_ENTRIES]>,
    used: Vec<usize>,
}

impl NeighbourTable {
    fn new() -> Self {
        Self { entries: Box::new([(0, Presence::Never); TABLE_ENTRIES]), used: Vec::new() }
    }

    fn fill(&mut self, neighbours: impl Iterator<Item = (Slot, Presence)>) {
        self.used.drain(..).for_each(|position| self.entries[position].1 = Presence::Never);
        for (slot, presence) in neighbours.filter(|&(_, presence)| presence != Presence::Never) {
            assert!(self.used.len() < 2 * TriangleLimit::DEGREE_MAX, "a list is no longer than twice the limit");
            let position = self.position(slot);
            self.entries[position] = (slot, presence);
            self.used.push(position);
        }
    }

    #[inline]
    fn get(&self, slot: Slot) -> Presence {
        self.entries[self.position(slot)].1
    }

    /// Where a slot is, or would be.
    #[inline]
    fn position(&self, slot: Slot) -> usize {
        let mut position = (slot.wrapping_mul(0x9e37_79b9) >> (Slot::BITS - TABLE_ENTRIES.ilog2())) as usize;
        while (self.entries[position].1 != Presence::Never) & (self.entries[position].0 != slot) {
            position = (position + 1) % TABLE_ENTRIES;
        }
        position
    }
}
