//! What one program can see of a superstep's updates.

use tidewater_graph::{Partition, Slot, WeightChange};
use tidewater_model::{Rank, Weights};
use tidewater_programs::Hubs;

use super::hubs::reads_neighbours;
use super::view::SlotView;

/// The changes to the graph that every round of a superstep has to account for.
#[derive(Default)]
pub(super) struct VisibleChanges {
    /// At the vertices that still exist, in the order of their slots. One edge pair's changes stay in their own order.
    pub weights: Vec<WeightChange>,
    /// Vertices that have ceased to exist, and still count in totals and groups.
    pub vanished: Vec<Slot>,
    /// Vertices whose counts of common neighbours have changed. They are known from round 1 on.
    pub recounted: Vec<Slot>,
    /// Vertices whose activities have changed in a part that the program reads.
    pub activities: Vec<Slot>,
}

impl VisibleChanges {
    /// Also returns the vertices that another worker has to start mirroring, each with that worker.
    #[inline]
    pub(super) fn of(
        partition: &Partition,
        hubs: Hubs,
        distinguishes: impl Fn(Weights, Weights) -> bool,
    ) -> (Self, Vec<(Slot, Rank)>) {
        let (changes, mut weights, mut new_mirrors) = (partition.changes(), Vec::new(), Vec::new());
        let mut vanished: Vec<Slot> =
            changes.reflagged.iter().copied().filter(|&slot| !partition.exists(slot)).collect();
        for change in &changes.weights {
            let (is_new, is_gone) = (change.before == Weights::default(), change.after == Weights::default());
            if partition.has_vanished(change.slot) {
                vanished.push(change.slot);
            } else if is_new || is_gone || distinguishes(change.before, change.after) {
                weights.push(*change);
            }
            if is_new && !partition.owns(change.other) {
                let place = partition.place(change.other);
                // All of a created vertex's values are about to be sent anyway.
                if reads_neighbours(hubs, place) && !changes.created.contains(change.slot) {
                    new_mirrors.push((change.slot, place.owner()));
                }
            }
        }
        (Self::ordered(weights, vanished, partition), new_mirrors)
    }

    /// The vertices whose weights have changed, some more than once.
    pub(super) fn slots(&self) -> impl Iterator<Item = Slot> {
        self.weights.iter().map(|change| change.slot)
    }

    fn ordered(mut weights: Vec<WeightChange>, mut vanished: Vec<Slot>, partition: &Partition) -> Self {
        weights.sort_by_key(|change| change.slot);
        vanished.retain(|&slot| !partition.changes().created.contains(slot));
        vanished.sort_unstable();
        vanished.dedup();
        Self { weights, vanished, ..Self::default() }
    }
}

/// What a whole superstep has done to each edge pair that came, went or changed in a way that `distinguishes` sees, in
/// the order of their slots.
pub(super) fn net_changes(
    partition: &impl SlotView,
    distinguishes: impl Fn(Weights, Weights) -> bool,
) -> Vec<WeightChange> {
    let is_visible = |&WeightChange { before, after, .. }: &WeightChange| match [before.edges(), after.edges()] {
        [0, 0] => false,
        [0, _] | [_, 0] => true,
        _ => distinguishes(before, after),
    };
    let mut changes = Vec::from_iter(partition.weight_changes().filter(is_visible));
    changes.sort_by_key(|change| u64::from(change.slot) << 32 | u64::from(change.other));
    changes.dedup_by(|later, kept| {
        let is_same_pair = (later.slot, later.other) == (kept.slot, kept.other);
        if is_same_pair {
            kept.after = later.after;
        }
        is_same_pair
    });
    changes.retain(is_visible);
    changes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rounds::fixture::Fixture;

    #[test]
    fn a_new_neighbour_is_always_visible_and_a_repeated_call_only_if_the_program_says_so() {
        let mut graph = Fixture::settled([(1, 100), (2, 100)]);
        graph.add(2, 101);
        graph.add(1, 100);
        let visible = |distinguishes| VisibleChanges::of(&graph, Hubs::Scanned, |_, _| distinguishes).0;
        assert_eq!(graph.ids(visible(false).slots()), [2]);
        assert_eq!(graph.ids(visible(true).slots()), [1, 2]);
    }

    #[test]
    fn a_vertex_vanishes_once_and_only_if_it_existed_before() {
        let mut graph = Fixture::settled([(1, 100), (1, 101)]);
        graph.add(2, 100);
        [(1, 100), (1, 101), (2, 100)].into_iter().for_each(|(src, dst)| graph.remove(src, dst));
        let (visible, _) = VisibleChanges::of(&graph, Hubs::Scanned, |_, _| true);
        assert!(visible.weights.is_empty());
        assert_eq!(graph.ids(visible.vanished), [1]);
    }

    #[test]
    fn an_old_vertex_gets_a_mirror_where_a_new_neighbour_will_read_it() {
        let mut graph = Fixture::settled([(1, 2)]);
        [(1, 100), (2, 200), (3, 100)].into_iter().for_each(|(src, dst)| graph.add(src, dst));
        graph.make_hub(200);
        let mirrors = |hubs| VisibleChanges::of(&graph, hubs, |_, _| true).1;
        assert_eq!(mirrors(Hubs::Tallied), [(graph.slot(1), 1)]);
        assert_eq!(mirrors(Hubs::Scanned), [(graph.slot(1), 1), (graph.slot(2), 2)]);
    }
}
