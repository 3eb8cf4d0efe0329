//! Handing a vertex over: its old owner lets go of it, and its new one takes it in.

use super::Partition;
use crate::counts::Sign;
use crate::journal::Entry;
use crate::{MigratedVertex, Neighbour, PREFETCH_BATCH, Slot};

impl Partition {
    /// Prepares for [`Graph::pack_vertex`](crate::Graph::pack_vertex) and [`Partition::depart`].
    pub fn prefetch_for_departure(&self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.adjacency.lists().prefetch_for_change(slot));
        let neighbours = || slots.iter().flat_map(|&slot| self.neighbours(slot)).map(|(other, _)| other);
        neighbours().for_each(|other| {
            self.prefetch_place(other);
            self.index.prefetch_id(other);
            self.mirrors.prefetch_page(other);
        });
        neighbours().for_each(|other| self.mirrors.prefetch_for_change(other));
    }

    /// Lets go of a vertex whose place is now elsewhere. It stays as a mirror for as long as it has neighbours here.
    pub fn depart(&mut self, slot: Slot) {
        assert!(self.owns(slot) && self.place(slot).owner() != self.rank, "a vertex departs once, when it is to move");
        let neighbours: Vec<Neighbour> = self.edge_pairs(slot).collect();
        self.count_moving_vertex(Sign::REMOVE, slot, &neighbours);
        let (local, remote): (Vec<Slot>, Vec<Slot>) =
            neighbours.iter().map(|neighbour| neighbour.other).partition(|&to| self.owns(to));
        self.mirrors.make_mirror(slot, &local);
        for mirror in remote {
            self.mirrors.remove_neighbour(mirror, slot);
        }
        self.graph.disown(slot);
    }

    /// Prepares for [`Partition::arrive`].
    pub fn prefetch_for_arrival(&self, vertices: &[MigratedVertex]) {
        let named = vertices
            .iter()
            .flat_map(|migrated| migrated.neighbours.iter().map(|(other, _)| other).chain([&migrated.vertex]));
        let mut slots = Vec::with_capacity(2 * PREFETCH_BATCH);
        self.index.prefetch(named.map(|vertex| vertex.id), |slot| {
            self.prefetch_place(slot);
            self.mirrors.prefetch_page(slot);
            slots.push(slot);
        });
        slots.into_iter().for_each(|slot| self.mirrors.prefetch_for_change(slot));
    }

    /// Takes in a vertex from another worker.
    /// Returns its slot, or `None` if it is here already or is not meant for here.
    pub fn arrive(&mut self, migrated: &MigratedVertex) -> Option<Slot> {
        let slot = self.admit_as_mirror(migrated.vertex);
        if self.owns(slot) || migrated.vertex.place.owner() != self.rank {
            return None;
        }
        let mut neighbours = Vec::with_capacity(migrated.neighbours.len());
        for &(neighbour, edges) in &migrated.neighbours {
            let other = self.admit_as_mirror(neighbour);
            if !self.owns(other) {
                self.mirrors.add_neighbour(other, slot);
            }
            self.journal.record(|| Entry::EdgePair(migrated.vertex, neighbour, edges));
            neighbours.push(Neighbour { other, edges });
        }
        if migrated.is_flagged {
            self.graph.flagged.insert(slot as usize);
            self.journal.record(|| Entry::Flag(migrated.vertex, true));
        }
        self.count_moving_vertex(Sign::ADD, slot, &neighbours);
        self.mirrors.make_owned(slot);
        self.graph.adjacency.replace(slot, &neighbours);
        self.graph.owned.insert(slot as usize);
        self.arrived_load += self.load(slot);
        Some(slot)
    }

    fn count_moving_vertex(&mut self, sign: Sign, slot: Slot, neighbours: &[Neighbour]) {
        let id = self.id(slot);
        self.count_vertex(sign, slot);
        for neighbour in neighbours {
            let (is_local, weights) = (self.owns(neighbour.other), neighbour.edges.weights());
            self.counts.count_weights(sign, id, self.graph.id(neighbour.other), weights, !is_local);
            // A local neighbour's edge to this vertex is cut exactly when this vertex is away.
            sign.apply(&mut self.counts.edges_cut, u64::from(is_local && weights.received > 0).wrapping_neg());
        }
    }
}
