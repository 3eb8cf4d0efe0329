//! Letting calls go as stream time passes. Only an edge's caller knows when they end, so its owner tells the callee's.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_model::{Time, VertexId};

use crate::{EdgePair, Graph, Neighbour, Slot};

/// What is left of an edge, some of whose calls have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct EdgeExpiry {
    pub src: VertexId,
    pub dst: VertexId,
    pub weight: u32,
}

/// The edge pairs of these callers in which calls end, as they will be.
pub(super) fn expiring(graph: &Graph, callers: &[Slot], times: Range<Time>) -> Vec<(Slot, Neighbour)> {
    let (mut changed, Some(window)) = (Vec::new(), graph.clock().window) else { return Vec::new() };
    callers.iter().for_each(|&caller| graph.index().prefetch_id(caller));
    // A hub that only receives calls is not scanned.
    for caller in graph.prefetching(callers, |_| {}).filter(|&caller| graph.out_degree(caller) > 0) {
        let [first, next] = [times.start, times.end].map(|time| window.next_tick(graph.id(caller), time.into()));
        graph.edge_pairs(caller).for_each(|Neighbour { other, edges }| {
            let made = edges.made.after_ticks(first..next);
            if made != edges.made {
                changed.push((caller, Neighbour { other, edges: EdgePair { made, ..edges } }));
            }
        });
    }
    changed
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use tidewater_model::{Edge, Window};

    use super::*;
    use crate::{Partition, Place, VertexRef};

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
                prop_assert!(partitions.iter().all(|it| it.scrub(0, u64::MAX) == Some(0)));
                let [first, second] = partitions.each_ref().map(Partition::counts);
                prop_assert_eq!(
                    first.checksum_out.wrapping_add(second.checksum_out),
                    first.checksum_in.wrapping_add(second.checksum_in)
                );
            }
        }
    }
}
