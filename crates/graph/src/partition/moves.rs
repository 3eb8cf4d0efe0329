//! Handing a vertex over: its old owner lets go of it, and its new one takes it in.

use super::Partition;
use crate::counts::Sign;
use crate::journal::Entry;
use crate::{MigratedVertex, Neighbour, PREFETCH_BATCH, Slot};

impl Partition {
    /// Prepares for [`Graph::pack_vertex`](crate::Graph::pack_vertex) and [`Partition::depart`].
    pub fn prefetch_for_departure(&self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.ties.lists().prefetch_for_change(slot));
        let neighbours = || slots.iter().flat_map(|&slot| self.neighbours(slot)).map(|(other, _)| other);
        neighbours().for_each(|other| {
            self.prefetch_place(other);
            self.index.prefetch_id(other);
            self.watchers.prefetch_page(other);
        });
        neighbours().for_each(|other| self.watchers.prefetch_for_change(other));
    }

    /// Lets go of a vertex whose place is now elsewhere. It stays as a mirror for as long as it has neighbours here.
    pub fn depart(&mut self, slot: Slot) {
        assert!(self.owns(slot) && self.place(slot).owner() != self.rank, "a vertex departs once, when it is to move");
        let ties: Vec<Neighbour> = self.edge_pairs(slot).collect();
        self.count_moving_vertex(Sign::REMOVE, slot, &ties);
        let (local, remote): (Vec<Slot>, Vec<Slot>) = ties.iter().map(|tie| tie.other).partition(|&to| self.owns(to));
        self.watchers.replace(slot, &local);
        for mirror in remote {
            self.watchers.set(mirror, slot, None);
            self.neglected.insert(mirror);
        }
        self.neglected.insert(slot);
        self.graph.disown(slot);
    }

    /// Prepares for [`Partition::arrive`].
    pub fn prefetch_for_arrival(&self, parcels: &[MigratedVertex]) {
        let ends =
            parcels.iter().flat_map(|parcel| parcel.neighbours.iter().map(|(end, _)| end).chain([&parcel.vertex]));
        let mut slots = Vec::with_capacity(2 * PREFETCH_BATCH);
        self.index.prefetch(ends.map(|end| end.id), |slot| {
            self.prefetch_place(slot);
            self.watchers.prefetch_page(slot);
            slots.push(slot);
        });
        slots.into_iter().for_each(|slot| self.watchers.prefetch_for_change(slot));
    }

    /// Takes in a vertex from another worker.
    /// Returns its slot, or `None` if it is here already or is not meant for here.
    pub fn arrive(&mut self, parcel: &MigratedVertex) -> Option<Slot> {
        let slot = self.admit_as_mirror(parcel.vertex);
        if self.owns(slot) || parcel.vertex.place.owner() != self.rank {
            return None;
        }
        let mut ties = Vec::with_capacity(parcel.neighbours.len());
        for &(neighbour, edges) in &parcel.neighbours {
            let other = self.admit_as_mirror(neighbour);
            if !self.owns(other) {
                self.watchers.set(other, slot, Some(slot));
            }
            self.journal.record(|| Entry::EdgePair(parcel.vertex, neighbour, edges));
            ties.push(Neighbour { other, edges });
        }
        if parcel.is_flagged {
            self.graph.flagged.insert(slot as usize);
            self.journal.record(|| Entry::Flag(parcel.vertex, true));
        }
        self.count_moving_vertex(Sign::ADD, slot, &ties);
        self.watchers.replace(slot, &[]);
        self.graph.ties.replace(slot, &ties);
        self.graph.owned.insert(slot as usize);
        self.arrived_load += self.load(slot);
        Some(slot)
    }

    fn count_moving_vertex(&mut self, sign: Sign, slot: Slot, ties: &[Neighbour]) {
        let id = self.id(slot);
        self.count_vertex(sign, slot);
        for tie in ties {
            let (is_local, calls) = (self.owns(tie.other), tie.edges.weights());
            self.counts.count_calls(sign, id, self.graph.id(tie.other), calls, !is_local);
            // A local neighbour's edge to this vertex is cut exactly when this vertex is away.
            sign.apply(&mut self.counts.edges_cut, u64::from(is_local && calls.received > 0).wrapping_neg());
        }
    }
}
