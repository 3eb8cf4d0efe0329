//! Letting calls go as stream time passes. Only an edge's caller knows when they end, so its owner tells the callee's.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_model::{Rank, Time, VertexId};

use super::Partition;
use crate::{EdgePair, Neighbour, PREFETCH_BATCH, Slot};

/// What is left of an edge, some of whose calls have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct EdgeExpiry {
    pub src: VertexId,
    pub dst: VertexId,
    pub weight: u32,
}

impl Partition {
    /// Moves stream time from the start of `times` to its end, and ends the calls of the callers whose ticks come.
    /// What `tell` is given for another worker must reach its [`Partition::apply_expiry`] before any later update.
    pub fn advance(&mut self, times: Range<Time>, mut tell: impl FnMut(Rank, EdgeExpiry)) {
        self.graph.clock.now = times.end;
        let mut callers = Vec::from_iter(self.schedule.iter().flat_map(|schedule| schedule.ticking(times.clone())));
        callers.sort_unstable();
        for callers in callers.chunks(8 * PREFETCH_BATCH) {
            for batch in self.after_ticks(callers, times.clone()).chunks(PREFETCH_BATCH) {
                self.prefetch_slots_for_change(batch.iter().flat_map(|&(caller, neighbour)| [caller, neighbour.other]));
                batch.iter().for_each(|&(caller, neighbour)| self.end_calls(caller, neighbour, &mut tell));
            }
        }
    }

    /// Applies another worker's expiry of an edge to a vertex here. Returns whether there is such an edge.
    #[must_use]
    pub fn apply_expiry(&mut self, EdgeExpiry { src, dst, weight }: EdgeExpiry) -> bool {
        let Some((caller, callee)) = self.index.slot(src).zip(self.index.slot(dst)) else { return false };
        let is_known = self.edge_pair(callee, caller).received > weight;
        if is_known {
            self.edit_edge_pair(callee, caller, |edges| EdgePair { received: weight, ..edges });
        }
        is_known
    }

    /// The edge pairs of these callers in which calls end, as they will be.
    fn after_ticks(&self, callers: &[Slot], times: Range<Time>) -> Vec<(Slot, Neighbour)> {
        let (mut changed, Some(window)) = (Vec::new(), self.clock.window) else { return Vec::new() };
        callers.iter().for_each(|&caller| self.index.prefetch_id(caller));
        // A hub that only receives calls is not scanned.
        for caller in self.prefetching(callers, |_| {}).filter(|&caller| self.out_degree(caller) > 0) {
            let [first, next] = [times.start, times.end].map(|time| window.next_tick(self.id(caller), time.into()));
            self.edge_pairs(caller).for_each(|Neighbour { other, edges }| {
                let made = edges.made.after_ticks(first..next);
                if made != edges.made {
                    changed.push((caller, Neighbour { other, edges: EdgePair { made, ..edges } }));
                }
            });
        }
        changed
    }

    fn end_calls(
        &mut self,
        caller: Slot,
        Neighbour { other: callee, edges }: Neighbour,
        tell: &mut impl FnMut(Rank, EdgeExpiry),
    ) {
        let (made, weight) = (edges.made, edges.made.weight());
        // The pair's other edge may have changed since it was read.
        let before = self.edit_edge_pair(caller, callee, |edges| EdgePair { made, ..edges });
        if self.owns(callee) {
            self.edit_edge_pair(callee, caller, |edges| EdgePair { received: weight, ..edges });
        } else if weight < before.made.weight() {
            tell(self.place(callee).owner(), EdgeExpiry { src: self.id(caller), dst: self.id(callee), weight });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use tidewater_model::{Edge, Window};

    use super::*;
    use crate::{Graph, Place, VertexRef};

    fn vertex(id: VertexId) -> VertexRef {
        VertexRef { id, place: Place::new(usize::from(id.is_multiple_of(3)), false) }
    }

    fn advance(partitions: &mut [Partition; 2], times: Range<Time>) {
        let mut told = Vec::new();
        partitions.iter_mut().for_each(|it| it.advance(times.clone(), |rank, expiry| told.push((rank, expiry))));
        told.into_iter().for_each(|(rank, expiry)| assert!(partitions[rank].apply_expiry(expiry)));
    }

    /// The graph of the calls that count, each with the earliest time that has the same end.
    fn expected(calls: &[Edge], window: Window, now: Time) -> Vec<Edge> {
        let mut edges = BTreeMap::new();
        for &call in calls.iter().filter(|call| window.end(call.src, call.time) > now.into()) {
            let edge = edges.entry((call.src, call.dst)).or_insert(Edge { weight: 0, time: 0, ..call });
            edge.weight = edge.weight.saturating_add(call.weight);
            edge.time = edge.time.max(window.earliest_call(call.src, window.last_tick(call.src, call.time)));
        }
        edges.into_values().collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100))]
        #[test]
        fn each_call_leaves_both_ends_of_its_edge_by_itself(
            length in prop_oneof![1..60_u32, Just(Time::MAX)],
            start in prop_oneof![Just(0), Just(Time::MAX - 150)],
            updates in prop::collection::vec(
                (
                    (0..5_u64, 1..5_u64),
                    prop_oneof![1 => Just(0), 20 => 1..9_u32, 1 => Just(u32::MAX - 3)],
                    prop_oneof![20 => 0..2_u32, 1 => 0..80_u32],
                    prop_oneof![3 => Just(0), 1 => 0..70_u32],
                ),
                0..300,
            ),
        ) {
            let (window, mut now, mut calls) = (Window::new(length), start, Vec::<Edge>::new());
            let mut partitions = [0, 1].map(|rank| Partition::new(Graph::new(rank), Some(window)));
            for ((src, offset), weight, pause, lateness) in updates {
                let (dst, before) = ((src + offset) % 5, now);
                now = now.saturating_add(pause);
                advance(&mut partitions, before..now);
                let call = Edge { src, dst, weight, time: now.saturating_sub(lateness) };
                for partition in &mut partitions {
                    match weight {
                        0 => partition.remove_edge(vertex(src), vertex(dst)),
                        _ => partition.add_calls(call, vertex(src).place, vertex(dst).place),
                    }
                    partition.commit();
                }
                calls.push(call);
                calls.retain(|call| weight > 0 || (call.src, call.dst) != (src, dst));

                let edges_of = |it: &Partition| -> Vec<Edge> {
                    it.owned().flat_map(|slot| it.edge_pairs(slot).filter_map(move |neighbour| it.edge(slot, neighbour))).collect()
                };
                let mut edges = Vec::from_iter(partitions.iter().flat_map(edges_of));
                edges.sort_unstable();
                prop_assert_eq!(edges, expected(&calls, window, now));
                let [first, second] = partitions.each_ref().map(Partition::counts);
                prop_assert_eq!(
                    first.checksum_out.wrapping_add(second.checksum_out),
                    first.checksum_in.wrapping_add(second.checksum_in)
                );
            }
        }
    }
}
