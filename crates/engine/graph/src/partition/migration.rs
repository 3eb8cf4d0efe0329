//! Vertices that leave for other workers, and that arrive from them or are adopted from their pieces.

use tidewater_model::Rank;

use super::undo::UndoRecord;
use super::{Partition, VertexRef};
use crate::counts::Sign;
use crate::journal::Entry;
use crate::pieces::PieceVertex;
use crate::{EdgePair, Journal, MigratedVertex, Neighbour, PREFETCH_BATCH, Place, Slot, SlotSet};

impl Partition {
    /// Prepares for [`Graph::pack_vertex`](crate::Graph::pack_vertex) and [`Partition::depart`].
    pub fn prefetch_for_departure(&self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.lists().prefetch_for_change(slot));
        let neighbours = || slots.iter().flat_map(|&slot| self.neighbours(slot)).map(|(other, _)| other);
        neighbours().for_each(|other| {
            self.prefetch_place(other);
            self.index().prefetch_id(other);
            self.mirrors.prefetch_page(other);
        });
        neighbours().for_each(|other| self.mirrors.prefetch_for_change(other));
    }

    /// Lets go of a vertex whose place is now elsewhere. It stays as a mirror for as long as it has neighbours here.
    pub fn depart(&mut self, slot: Slot) {
        assert!(
            self.owns(slot) && self.place(slot).owner() != self.rank(),
            "a vertex departs once, when it is to move"
        );
        let heap_bytes = self.degree(slot) * size_of::<(VertexRef, EdgePair)>() + self.activity_bytes(slot).len();
        self.undo.log.record_with_heap(heap_bytes, || UndoRecord::Departed(slot, self.graph.pack_vertex(slot).into()));
        self.undo.note_disowned(slot);
        self.remove_vertex(slot);
    }

    pub(super) fn remove_vertex(&mut self, slot: Slot) {
        let neighbours: Vec<Neighbour> = self.edge_pairs(slot).collect();
        let sum = self.counts.sum();
        self.count_moving_vertex(Sign::REMOVE, slot, &neighbours);
        self.pieces.note_leaver(slot, &self.graph, self.counts.sum().wrapping_sub(sum));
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
        self.index().prefetch(named.map(|vertex| vertex.id), |slot| {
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
        if self.owns(slot) || migrated.vertex.place.owner() != self.rank() {
            return None;
        }
        self.insert_vertex(slot, migrated);
        self.undo.log.record(|| UndoRecord::Arrived(slot));
        self.arrived_load += self.load(slot);
        Some(slot)
    }

    pub(super) fn insert_vertex(&mut self, slot: Slot, migrated: &MigratedVertex) {
        let mut neighbours = Vec::with_capacity(migrated.neighbours.len());
        for &(neighbour, edges) in &migrated.neighbours {
            let other = self.admit_as_mirror(neighbour);
            if !self.owns(other) {
                self.mirrors.add_neighbour(other, slot);
            }
            self.journal.record(|| Entry::EdgePair(migrated.vertex, neighbour, edges));
            neighbours.push(Neighbour { other, edges });
        }
        if migrated.mark.is_some() {
            self.graph.set_mark(slot, migrated.mark);
            self.journal.record(|| Entry::Mark(migrated.vertex, migrated.mark));
        }
        self.receive_activity(slot, &migrated.activity);
        self.count_moving_vertex(Sign::ADD, slot, &neighbours);
        self.mirrors.make_owned(slot);
        self.graph.set_neighbours(slot, &neighbours);
        for (neighbour, &count) in neighbours.iter().zip(&migrated.common) {
            self.graph.set_common(slot, neighbour.other, count);
        }
        self.graph.set_owned(slot, true);
    }

    /// Takes in a piece of the partition of the worker `lost`. Returns the vertices' slots, or `None` if one is here already.
    ///
    /// A piece has no places, so each new mirror is put on `lost` until [`Partition::set_place`] corrects that. A compaction
    /// and the journal are abandoned.
    pub fn adopt_piece(&mut self, lost: Rank, vertices: Vec<PieceVertex>) -> Option<Vec<Slot>> {
        self.abandon_compaction();
        self.journal = Journal::default();
        // All are owned before any has edges, so that those among them never pass through the mirrors' lists.
        let mut slots = SlotSet::default();
        for batch in vertices.chunks(PREFETCH_BATCH) {
            self.index().prefetch(batch.iter().map(|vertex| vertex.id), |slot| self.prefetch_place(slot));
            for &PieceVertex { id, is_hub, .. } in batch {
                let slot = self.admit_as_mirror(VertexRef { id, place: Place::new(self.rank(), is_hub) });
                if self.owns(slot) {
                    return None;
                }
                self.graph.set_owned(slot, true);
                self.mirrors.make_owned(slot);
                slots.insert(slot);
            }
        }
        let mut neighbours = Vec::new();
        for (vertex, &slot) in vertices.into_iter().zip(slots.as_slice()) {
            self.index()
                .prefetch(vertex.neighbours.iter().map(|&(id, _)| id), |other| self.mirrors.prefetch_page(other));
            neighbours.clear();
            for (id, edges) in vertex.neighbours {
                let unknown = VertexRef { id, place: Place::new(lost, false) };
                let other = self.index().slot(id).unwrap_or_else(|| self.admit_as_mirror(unknown));
                if !self.owns(other) {
                    self.mirrors.add_neighbour(other, slot);
                } else if slots.contains(other) && edges.received > 0 {
                    // The count below takes every owned neighbour's edge to have been cut until now.
                    self.counts.edges_cut += 1;
                }
                neighbours.push(Neighbour { other, edges });
            }
            self.graph.set_mark(slot, vertex.mark);
            self.receive_activity(slot, &vertex.activity);
            self.count_moving_vertex(Sign::ADD, slot, &neighbours);
            self.graph.set_neighbours(slot, &neighbours);
            self.arrived_load += self.load(slot);
        }
        slots.as_slice().iter().for_each(|&adopted| self.undo.log.record(|| UndoRecord::Arrived(adopted)));
        Some(slots.take_sorted())
    }

    fn count_moving_vertex(&mut self, sign: Sign, slot: Slot, neighbours: &[Neighbour]) {
        let (id, sum) = (self.id(slot), self.counts.sum());
        self.count_owned(sign, slot);
        self.counts.count_mark(sign, id, self.graph.mark(slot));
        self.counts.count_activity(sign, id, self.graph.activities().get(slot));
        let exists = !neighbours.is_empty() || self.is_flagged(slot);
        self.counts.count_vertices(sign, exists.into());
        for neighbour in neighbours {
            let (is_local, weights) = (self.owns(neighbour.other), neighbour.edges.weights());
            self.counts.count_edges(sign, id, self.graph.id(neighbour.other), neighbour.edges, !is_local);
            // A local neighbour's edge to this vertex is cut exactly when this vertex is away.
            sign.apply(&mut self.counts.edges_cut, u64::from(is_local && weights.received > 0).wrapping_neg());
        }
        self.seals.note(slot, sum, self.counts.sum());
    }
}
