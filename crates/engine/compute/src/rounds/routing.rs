//! Who needs an owned vertex's values.
//!
//! Nobody keeps a list of who mirrors a vertex: that follows from its neighbours' places, and so cannot go stale when
//! they change.

use tidewater_graph::Slot;
use tidewater_model::{Rank, Weights};
use tidewater_programs::Hubs;

use super::hubs::reads_neighbours;
use super::view::SlotView;

/// Someone who is sent a vertex's values, and cannot simply read them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Recipient {
    /// Another worker, once, however many neighbours it has.
    Worker(u16),
    /// A tallied hub anywhere, with its weights to and from the vertex.
    Hub(Slot, Weights),
}

/// Finds vertices' recipients by looking at their neighbours. It can be asked once about each vertex.
pub(super) struct Router {
    /// For each worker, the last vertex of which it was a recipient.
    last_routed: Vec<Slot>,
}

impl Router {
    pub(super) fn new(workers: usize) -> Self {
        Self { last_routed: vec![Slot::MAX; workers] }
    }

    /// Calls `local` with each neighbour here that reads the vertex, and its weights, and `send` with each recipient.
    #[inline(always)]
    pub(super) fn route(
        &mut self,
        slot: Slot,
        hubs: Hubs,
        graph: &impl SlotView,
        mut local: impl FnMut(Slot, Weights),
        mut send: impl FnMut(Recipient),
    ) {
        let last_routed = self.last_routed.as_mut_slice();
        for (other, weights) in graph.neighbours(slot) {
            let place = graph.place(other);
            if !reads_neighbours(hubs, place) {
                if hubs == Hubs::Tallied {
                    send(Recipient::Hub(other, weights.reversed()));
                }
            } else if place.owner() == graph.rank() {
                local(other, weights.reversed());
            } else if std::mem::replace(&mut last_routed[place.owner()], slot) != slot {
                send(Recipient::Worker(place.owner() as u16));
            }
        }
    }
}

/// The vertices whose values some departing ones will read, themselves included, each with the worker that needs them.
pub(super) fn needed_after_moving(departing: &[Slot], hubs: Hubs, partition: &impl SlotView) -> Vec<(Slot, Rank)> {
    let mut needed = Vec::new();
    for slot in partition.prefetching(departing, |slot| partition.prefetch_place(slot)) {
        let place = partition.place(slot);
        needed.push((slot, place.owner()));
        if reads_neighbours(hubs, place) {
            // Neighbours that are there already, or on their way there, have their own values.
            let elsewhere =
                partition.neighbours(slot).filter(|&(other, _)| partition.place(other).owner() != place.owner());
            needed.extend(elsewhere.map(|(other, _)| (other, place.owner())));
        }
    }
    needed
}

/// A list for each slot, written in the order of the slots.
#[derive(Default)]
pub(crate) struct Lists<T> {
    starts: Vec<u32>,
    items: Vec<T>,
}

impl<T> Lists<T> {
    pub(crate) fn push(&mut self, slot: Slot, item: T) {
        self.starts.resize(slot as usize + 1, self.items.len() as u32);
        self.items.push(item);
    }

    #[inline]
    pub(crate) fn of(&self, slot: Slot) -> &[T] {
        let start = |slot: Slot| self.starts.get(slot as usize).map_or(self.items.len(), |&start| start as usize);
        &self.items[start(slot)..start(slot + 1)]
    }
}
