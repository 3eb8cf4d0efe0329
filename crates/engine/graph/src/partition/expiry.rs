//! Letting calls go as stream time passes. Only an edge's caller knows when they end, so its owner tells the callee's.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_model::{Rank, Time, VertexId};

use crate::clock::Clock;
use crate::{EdgePair, Graph, Neighbour, PREFETCH_BATCH, Partition, Slot};

/// What is left of an edge, some of whose calls have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct EdgeExpiry {
    pub src: VertexId,
    pub dst: VertexId,
    pub weight: u32,
}

/// The calls that have yet to be ended after a move of stream time.
#[derive(Debug)]
#[must_use]
pub struct PendingExpiry {
    times: Range<Time>,
    /// The callers whose ticks have come, and whose edges have not been read yet.
    callers: std::vec::IntoIter<Slot>,
    /// The edge pairs that have been read, as they will be.
    edges: std::vec::IntoIter<(Slot, Neighbour)>,
}

impl Partition {
    #[cfg(test)]
    pub(crate) fn advance(&mut self, times: Range<Time>, tell: impl FnMut(Rank, EdgeExpiry)) {
        let mut pending = self.begin_advance(times);
        self.continue_advance(&mut pending, usize::MAX, tell);
    }

    /// Stream time, as of the last move.
    pub fn stream_time(&self) -> Time {
        self.clock().now
    }

    /// Moves stream time from the start of `times` to its end. No update may be applied until
    /// [`Partition::continue_advance`] has ended the calls of the callers whose ticks come.
    pub fn begin_advance(&mut self, times: Range<Time>) -> PendingExpiry {
        self.graph.set_clock(Clock { now: times.end, ..self.clock() });
        let mut callers = Vec::from_iter(self.schedule.iter().flat_map(|schedule| schedule.ticking(times.clone())));
        callers.sort_unstable();
        self.advance_activities(&callers);
        PendingExpiry { times, callers: callers.into_iter(), edges: Default::default() }
    }

    /// Ends calls in at most so many edges. Returns whether that was all. What `tell` is given for another worker must
    /// reach its [`Partition::apply_expiry`] before any later update.
    pub fn continue_advance(
        &mut self,
        pending: &mut PendingExpiry,
        mut edges_max: usize,
        mut tell: impl FnMut(Rank, EdgeExpiry),
    ) -> bool {
        loop {
            while pending.edges.len() == 0 {
                let callers = Vec::from_iter(pending.callers.by_ref().take(8 * PREFETCH_BATCH));
                if callers.is_empty() {
                    return true;
                }
                pending.edges = expiring(&self.graph, &callers, pending.times.clone()).into_iter();
            }
            if edges_max == 0 {
                return false;
            }
            let count = pending.edges.len().min(PREFETCH_BATCH).min(edges_max);
            let batch = &pending.edges.as_slice()[..count];
            self.prefetch_slots_for_change(batch.iter().map(|&(caller, neighbour)| [caller, neighbour.other]));
            for (caller, neighbour) in pending.edges.by_ref().take(count) {
                self.end_calls(caller, neighbour, &mut tell);
            }
            edges_max -= count;
        }
    }
}

/// The edge pairs of these callers in which calls end, as they will be.
fn expiring(graph: &Graph, callers: &[Slot], times: Range<Time>) -> Vec<(Slot, Neighbour)> {
    let (mut changed, Some(window)) = (Vec::new(), graph.clock().window) else { return Vec::new() };
    callers.iter().for_each(|&caller| graph.index().prefetch_id(caller));
    for caller in graph.prefetching(callers, |_| {}) {
        let [first, next] = [times.start, times.end].map(|time| window.next_tick(graph.id(caller), time.into()));
        graph.for_each_ending(caller, first..next, |Neighbour { other, edges }| {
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
    use crate::{Place, VertexRef};

    fn vertex(id: VertexId) -> VertexRef {
        VertexRef { id, place: Place::new(usize::from(id.is_multiple_of(3)), false) }
    }

    fn advance(partitions: &mut [Partition; 2], times: Range<Time>) {
        let mut pending = partitions.each_mut().map(|partition| partition.begin_advance(times.clone()));
        let mut is_finished = false;
        while !is_finished {
            let mut told = Vec::new();
            is_finished = true;
            for (partition, pending) in partitions.iter_mut().zip(&mut pending) {
                is_finished &= partition.continue_advance(pending, 2, |rank, expiry| told.push((rank, expiry)));
            }
            told.into_iter().for_each(|(rank, expiry)| assert!(partitions[rank].apply_expiry(expiry)));
        }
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
