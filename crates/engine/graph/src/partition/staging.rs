//! Adding an import's calls in the order of their vertices, and not in the order in which they come.
//!
//! One call at a time, each end costs a page of adjacency that is not in the cache, and shifting half of it. Put off and
//! sorted, the calls change each page dozens of times while it is there, and each edge once.

use tidewater_model::{Edge, Time};

use super::{Partition, VertexRef};
use crate::{EdgePair, PREFETCH_BATCH, Place, Slot};

/// The calls of so many slots are sorted together, within the processor's cache.
const BUCKET_SLOTS: usize = 2048;

/// Calls whose ends have slots, and that have yet to be added to their edges.
///
/// ```
/// # use tidewater_graph::{Graph, Partition, Place, StagedCalls};
/// # use tidewater_model::Edge;
/// let (mut partition, mut staged) = (Partition::new(Graph::new(0), None), StagedCalls::default());
/// let here = Place::new(0, false);
/// partition.stage_calls(&mut staged, Edge { src: 7, dst: 8, weight: 3, time: 0 }, here, here);
/// assert_eq!((staged.ends(), partition.counts().edges_out), (2, 0));
/// while partition.add_some_staged(&mut staged) {}
/// assert_eq!((staged.ends(), partition.counts().edges_out), (0, 1));
/// ```
#[derive(Debug, Default)]
pub struct StagedCalls {
    buckets: Vec<Vec<End>>,
    ends: usize,
}

/// Some calls, as one of their ends keeps them.
#[derive(Clone, Copy, Debug)]
struct End {
    /// From the top, the slot, the other end's, and a bit that is set at the caller.
    key: u64,
    weight: u32,
    time: Time,
}

impl End {
    fn slots(self) -> (Slot, Slot) {
        ((self.key >> u32::BITS) as Slot, self.key as Slot >> 1)
    }

    fn is_caller(self) -> bool {
        self.key & 1 == 1
    }
}

impl StagedCalls {
    /// How many there are, counting each at every end that is owned here. One takes 16 bytes.
    pub fn ends(&self) -> usize {
        self.ends
    }

    #[inline]
    fn push(&mut self, (slot, other): (Slot, Slot), is_caller: bool, Edge { weight, time, .. }: Edge) {
        let bucket = slot as usize / BUCKET_SLOTS;
        if bucket >= self.buckets.len() {
            self.buckets.resize_with(bucket + 1, Vec::new);
        }
        let key = u64::from(slot) << u32::BITS | u64::from(other) << 1 | u64::from(is_caller);
        self.buckets[bucket].push(End { key, weight, time });
        self.ends += 1;
    }
}

impl Partition {
    /// Prepares for staging the calls of a batch of vertices.
    pub fn prefetch_for_staging(&self, ids: impl Iterator<Item = u64> + Clone) {
        self.index().prefetch(ids, |slot| self.prefetch_place(slot));
    }

    /// The first half of [`Partition::add_calls`]. The second must come before the next commit or removal of an edge,
    /// and at the same stream time on the owners of both ends. Until then, expiry knows nothing of these calls.
    #[inline]
    pub fn stage_calls(&mut self, staged: &mut StagedCalls, calls: Edge, caller: Place, callee: Place) {
        let src = self.admit(VertexRef { id: calls.src, place: caller });
        let dst = self.admit(VertexRef { id: calls.dst, place: callee });
        if self.owns(src) {
            staged.push((src, dst), true, calls);
        }
        if self.owns(dst) {
            staged.push((dst, src), false, calls);
        }
    }

    /// Adds the staged calls of a few vertices, except those that have ended by now. Returns whether there were any.
    pub fn add_some_staged(&mut self, staged: &mut StagedCalls) -> bool {
        let Some(mut ends) = staged.buckets.pop() else { return false };
        staged.ends -= ends.len();
        ends.sort_unstable_by_key(|end| end.key);
        let pairs = Vec::from_iter(ends.chunk_by(|one, next| one.slots() == next.slots()));
        for batch in pairs.chunks(PREFETCH_BATCH) {
            self.prefetch_other_ends(batch.iter().map(|ends| ends[0].slots().1));
            batch.iter().for_each(|ends| self.add_to_pair(ends));
        }
        true
    }

    fn prefetch_other_ends(&self, slots: impl Iterator<Item = Slot> + Clone) {
        slots.clone().for_each(|slot| {
            self.index().prefetch_id(slot);
            self.prefetch_place(slot);
        });
        let mirrors = slots.filter(|&slot| !self.owns(slot));
        mirrors.clone().for_each(|mirror| self.mirrors.prefetch_page(mirror));
        mirrors.for_each(|mirror| self.mirrors.prefetch_for_change(mirror));
    }

    fn add_to_pair(&mut self, ends: &[End]) {
        let (slot, other) = ends[0].slots();
        let (clock, own_id, other_id) = (self.clock(), self.id(slot), self.id(other));
        let add = |edges: EdgePair, end: &End| {
            let (src, dst) = if end.is_caller() { (own_id, other_id) } else { (other_id, own_id) };
            let calls = Edge { src, dst, weight: end.weight, time: end.time };
            if !clock.counts(calls) {
                edges
            } else if end.is_caller() {
                EdgePair { made: clock.add(edges.made, calls), ..edges }
            } else {
                EdgePair { received: edges.received.saturating_add(calls.weight), ..edges }
            }
        };
        self.edit_edge_pair(slot, other, |edges| ends.iter().fold(edges, add));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use tidewater_model::Window;

    use super::*;
    use crate::Graph;

    /// Two workers' partitions, of which the second owns the odd ids.
    fn load(waves: &[(Vec<Edge>, bool)], is_staging: bool) -> impl PartialEq + std::fmt::Debug + use<> {
        let new = |rank| (Partition::new(Graph::new(rank), Some(Window::new(20))), StagedCalls::default());
        let (mut workers, place) = ([0, 1].map(new), |id: u64| Place::new(id as usize % 2, false));
        let mut now = 0;
        for (rows, should_add) in waves.iter().chain([&(Vec::new(), true)]) {
            let (then, mut expiries) = (now, Vec::new());
            now = rows.iter().map(|row| row.time).fold(now, Time::max);
            for (partition, _) in &mut workers {
                partition.advance(then..now, |owner, expiry| expiries.push((owner, expiry)));
            }
            assert!(expiries.into_iter().all(|(owner, expiry)| workers[owner].0.apply_expiry(expiry)));
            for (partition, staged) in &mut workers {
                while *should_add && partition.add_some_staged(staged) {}
                for &row in rows {
                    if is_staging {
                        partition.stage_calls(staged, row, place(row.src), place(row.dst));
                    } else {
                        partition.add_calls(row, place(row.src), place(row.dst));
                    }
                }
            }
        }
        workers.map(|(mut partition, _)| {
            partition.commit();
            let pairs = partition.owned().flat_map(|slot| partition.edge_pairs(slot).map(move |pair| (slot, pair)));
            let pairs = pairs.map(|(slot, pair)| ((partition.id(slot), partition.id(pair.other)), pair.edges));
            (BTreeMap::from_iter(pairs), partition.counts(), partition.index().used_count())
        })
    }

    proptest! {
        #[test]
        fn staged_calls_make_the_same_graph_however_the_window_moves_meanwhile(
            waves in prop::collection::vec((prop::collection::vec((0..8_u64, 1..8_u64, 1..40_u32, 0..30_u32), 0..30), any::<bool>()), 0..8),
        ) {
            let waves = Vec::from_iter(waves.into_iter().zip(0..).map(|((rows, should_add), wave)| {
                let row = |(src, step, weight, time): (u64, u64, u32, u32)| {
                    Edge { src, dst: (src + step) % 8, weight, time: time + 4 * wave }
                };
                (rows.into_iter().map(row).collect(), should_add)
            }));
            prop_assert_eq!(load(&waves, true), load(&waves, false));
        }
    }
}
