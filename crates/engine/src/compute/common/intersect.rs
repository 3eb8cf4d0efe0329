//! Finding the triangles that a changed edge pair makes or breaks, from the neighbours of its two ends.

use tidewater_graph::{Partition, Slot};
use tidewater_model::hash::Map;
use tidewater_model::{VertexId, Weights};

use super::eligibility::Eligibility;
use super::presence::{ChangedPairs, Presence};

/// Adds up what some vertices' lists of neighbours do to the counts.
pub(super) struct Intersector<'a> {
    partition: &'a Partition,
    pairs: &'a ChangedPairs,
    eligibility: &'a Eligibility,
    /// By edge pair, the lower slot first. Adding them up here bounds their number by the edge pairs, not the triangles.
    differences: Map<(Slot, Slot), i32>,
}

/// A vertex, and when it may be in triangles.
#[derive(Clone, Copy)]
struct Corner {
    slot: Slot,
    id: VertexId,
    eligible: Presence,
}

impl<'a> Intersector<'a> {
    pub(super) fn new(partition: &'a Partition, pairs: &'a ChangedPairs, eligibility: &'a Eligibility) -> Self {
        Self { partition, pairs, eligibility, differences: Map::default() }
    }

    /// Examines each changed edge pair between `sender` and a vertex here, unless that is its other end's task.
    /// `neighbours` are the sender's, as far as they are known here, each present only while the sender is eligible.
    pub(super) fn add_list(&mut self, sender: Slot, neighbours: &mut [(Slot, Presence)]) {
        neighbours.sort_unstable_by_key(|&(slot, _)| slot);
        let sender = self.corner(sender);
        let has_crossed = sender.eligible.has_changed();
        for &(other, pair) in &*neighbours {
            if (has_crossed || pair.has_changed()) && self.partition.owns(other) {
                let receiver = self.corner(other);
                let is_senders_task = (has_crossed, receiver.id) > (receiver.eligible.has_changed(), sender.id);
                if is_senders_task && (pair & receiver.eligible).has_changed() {
                    self.intersect(sender, receiver, pair & receiver.eligible, neighbours);
                }
            }
        }
    }

    /// What to add to each edge pair's count, once for each of its ends, in order.
    pub(super) fn finish(self) -> Vec<(Slot, Slot, i32)> {
        let changed = self.differences.into_iter().filter(|&(_, difference)| difference != 0);
        let mut by_end =
            Vec::from_iter(changed.flat_map(|((a, b), difference)| [(a, b, difference), (b, a, difference)]));
        by_end.sort_unstable();
        by_end
    }

    fn intersect(&mut self, sender: Corner, receiver: Corner, pair: Presence, senders: &[(Slot, Presence)]) {
        let (sign, mut triangles) = (if pair == Presence::New { 1 } else { -1 }, 0);
        self.pairs.for_each_neighbour(receiver.slot, self.partition, |third, at_receiver| {
            let Ok(found) = senders.binary_search_by_key(&third, |&(slot, _)| slot) else { return };
            let third = self.corner(third);
            let at_sender = senders[found].1 & third.eligible;
            let at_receiver = at_receiver & receiver.eligible & third.eligible;
            if pair & at_sender & at_receiver == Presence::Never {
                return;
            }
            triangles += 1;
            // A side that has changed counts its own triangles. One that has not is told by the other two, and if both
            // of those have changed, by the one at its end with the smaller id.
            for (end, side, opposite) in [(sender, at_sender, at_receiver), (receiver, at_receiver, at_sender)] {
                if side == Presence::Kept && (opposite == Presence::Kept || end.id < third.id) {
                    self.add(end.slot, third.slot, sign);
                }
            }
        });
        // An edge pair that has been removed took its count with it.
        if triangles > 0 && self.partition.weights(receiver.slot, sender.slot) != Weights::default() {
            self.add(sender.slot, receiver.slot, sign * triangles);
        }
    }

    #[inline]
    fn corner(&self, slot: Slot) -> Corner {
        let id = self.partition.id(slot);
        Corner { slot, id, eligible: self.eligibility.of(id) }
    }

    #[inline]
    fn add(&mut self, a: Slot, b: Slot, difference: i32) {
        *self.differences.entry((a.min(b), a.max(b))).or_default() += difference;
    }
}
