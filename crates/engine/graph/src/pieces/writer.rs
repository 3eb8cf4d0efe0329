//! The owner's side: which piece each vertex is in, and what each piece has yet to be told.
//!
//! A vertex is *copied* into a piece whole, at the end of a superstep, and from then on its changes are recorded. So a
//! large partition is copied a little at a time, with no pinned view, and a new vertex takes the same way as an old one.

use tidewater_model::{Mark, VertexId};

use super::records::{Attribute, Ends, Rare, RecordWriter};
use super::{Chunk, ChunkHeader, PIECES_MAX};
use crate::activities::ActivityPatch;
use crate::counts::Sign;
use crate::{Counts, EdgePair, Graph, Renumbering, Slot, prefetch};

const NO_PIECE: u8 = u8::MAX;
/// A piece takes its vertices' new neighbours until its load is this far above the mean.
const SLACK_PERCENT: u64 = 20;
/// Copying a vertex costs far less than its arrival did, and until it is copied the partition is unprotected. So
/// newcomers may take this many times a superstep's budget.
const NEWCOMER_BUDGETS: u64 = 32;

#[derive(Debug, Default)]
struct OpenPiece {
    records: RecordWriter,
    /// Its share of [`Counts::sum`].
    seal: u32,
    /// Its vertices and their edge pairs.
    size: u64,
    /// Whether its holder has had a chunk of it.
    has_begun: bool,
    /// Its number, the count of pieces, and whether the copy was complete, as its holder last heard them.
    announced: Option<(u8, u8, bool)>,
}

/// Records a partition's changes by piece. The default has no pieces, and records nothing.
#[derive(Debug, Default)]
pub struct PieceWriter {
    pieces: Vec<OpenPiece>,
    /// It reaches only as far as the last slot that is in a piece.
    by_slot: Vec<u8>,
    copied_vertices: u64,
    /// The owned slots from here on have yet to be looked at,
    next_slot: Slot,
    /// and so have these, which came to be owned behind that one.
    newcomers: Vec<Slot>,
    /// The piece that takes vertices with no neighbour in any, until it is full.
    filling: usize,
    /// Where the search goes on for vertices to move into pieces that have been added, while there is one.
    evening_from: Option<Slot>,
    chunk_bytes_max: usize,
}

impl PieceWriter {
    /// Begins so many empty pieces. They begin anew by themselves if one superstep's changes to any of them pass
    /// `chunk_bytes_max`, as in an import.
    pub fn restart(&mut self, count: usize, chunk_bytes_max: usize) {
        assert!(count <= PIECES_MAX);
        let pieces = std::iter::repeat_with(OpenPiece::default).take(count).collect();
        *self = Self { pieces, chunk_bytes_max, ..Self::default() };
    }

    /// Drops a piece whose holder has gone, and gives its number to the last. Its vertices will be copied again.
    pub fn remove(&mut self, number: usize) {
        self.pieces.swap_remove(number);
        for piece in &mut self.by_slot {
            if usize::from(*piece) == number {
                *piece = NO_PIECE;
                self.copied_vertices -= 1;
            } else if usize::from(*piece) == self.pieces.len() {
                *piece = number as u8;
            }
        }
        self.filling = 0;
        self.look_at_all_slots();
    }

    /// Adds an empty piece for a new holder. The others will give it its share.
    pub fn add(&mut self) {
        assert!(self.pieces.len() < PIECES_MAX);
        self.pieces.push(OpenPiece::default());
        self.evening_from = Some(0);
    }

    /// Takes back the last chunks, which their holders will drop or never got. The next chunks begin with their records.
    /// Nothing may have been noted since they were taken.
    pub fn put_back(&mut self, chunks: Vec<Chunk>) {
        for Chunk { header, records } in chunks {
            let piece = &mut self.pieces[usize::from(header.number)];
            assert!(piece.records.bytes.is_empty(), "a partition does not change between its commit and its settling");
            piece.records.bytes = records;
            piece.has_begun = !header.is_first;
            piece.announced = None;
        }
    }

    /// How many owned slots are in a piece.
    pub fn copied_vertices(&self) -> u64 {
        self.copied_vertices
    }

    /// Prepares for a change to an owned slot.
    #[inline]
    pub(crate) fn prefetch(&self, slot: Slot) {
        self.by_slot.get(slot as usize).into_iter().for_each(prefetch);
    }

    /// In these, `seal_change` is what the change has added to [`Counts::sum`].
    #[inline(always)]
    pub(crate) fn note_edges(&mut self, slot: Slot, ends: Ends, was_empty: bool, edges: EdgePair, seal_change: u32) {
        self.note(
            slot,
            seal_change,
            #[inline(always)]
            |piece| {
                piece.size = piece.size + u64::from(was_empty) - u64::from(edges == EdgePair::default());
                piece.records.edges(ends, edges);
            },
        );
    }

    pub(crate) fn note_mark(&mut self, slot: Slot, id: VertexId, mark: Option<Mark>, seal_change: u32) {
        self.note(slot, seal_change, |piece| piece.attribute(id, Attribute::Mark(mark)));
    }

    pub(crate) fn note_activity(&mut self, slot: Slot, id: VertexId, patch: &ActivityPatch, seal_change: u32) {
        self.note(slot, seal_change, |piece| piece.attribute(id, Attribute::Activity(patch.clone())));
    }

    pub(crate) fn note_place(&mut self, slot: Slot, graph: &Graph) {
        self.note(slot, 0, |piece| piece.attribute(graph.id(slot), Attribute::IsHub(graph.place(slot).is_hub())));
    }

    /// A slot has come to be owned.
    #[inline]
    pub(crate) fn note_newcomer(&mut self, slot: Slot) {
        if slot < self.next_slot {
            self.newcomers.push(slot);
        }
    }

    /// A slot that still has its edges is about to cease to be owned.
    pub(crate) fn note_leaver(&mut self, slot: Slot, graph: &Graph, seal_change: u32) {
        self.note(slot, seal_change, |piece| {
            piece.size -= 1 + graph.degree(slot) as u64;
            piece.records.vertex(graph.id(slot), &Rare::Gone);
        });
        if self.piece_of(slot).is_some() {
            self.by_slot[slot as usize] = NO_PIECE;
            self.copied_vertices -= 1;
        }
    }

    /// Follows a compaction, in which every vertex stays in its piece.
    pub(crate) fn renumber(&mut self, graph: &Graph, renumbering: &Renumbering) {
        let mut by_slot = Vec::new();
        if self.copied_vertices > 0 {
            for slot in graph.owned() {
                by_slot.resize(slot as usize, NO_PIECE);
                by_slot.push(self.piece_of(renumbering.old_slot(slot)).map_or(NO_PIECE, |number| number as u8));
            }
        }
        self.by_slot = by_slot;
        self.evening_from = self.evening_from.and(Some(0));
        self.look_at_all_slots();
    }

    /// See [`Partition::take_chunks`](crate::Partition::take_chunks).
    pub(crate) fn take_chunks(&mut self, graph: &Graph, counts: &Counts, budget: u64) -> Option<Vec<Chunk>> {
        if self.pieces.is_empty() {
            return Some(Vec::new());
        }
        if self.copied_vertices < counts.owned_slots {
            self.copy_some(graph, counts, budget);
        } else if let Some(first) = self.evening_from {
            self.evening_from = self.even_out(graph, first, budget);
        }
        let is_complete = self.copied_vertices == counts.owned_slots;
        if is_complete {
            self.newcomers.clear();
            self.next_slot = Slot::MAX;
            if self.pieces.iter().map(|piece| piece.seal).fold(0, u32::wrapping_add) != counts.sum() {
                return None;
            }
        }
        let count = self.pieces.len() as u8;
        let mut chunks = Vec::new();
        for (piece, number) in self.pieces.iter_mut().zip(0..) {
            let announced = piece.announced.replace((number, count, is_complete));
            let length = piece.records.bytes.len();
            if length > 0 || announced != piece.announced {
                let is_first = !std::mem::replace(&mut piece.has_begun, true);
                let header = ChunkHeader { number, count, is_first, is_complete, seal: piece.seal };
                let records = piece.records.bytes.drain(..).collect();
                piece.records.bytes.shrink_to(4 * length);
                chunks.push(Chunk { header, records });
            } else {
                piece.records.bytes.shrink_to(1024);
            }
        }
        Some(chunks)
    }

    #[inline(always)]
    fn note(&mut self, slot: Slot, seal_change: u32, write: impl FnOnce(&mut OpenPiece)) {
        let Some(number) = self.piece_of(slot) else { return };
        let piece = &mut self.pieces[number];
        piece.seal = piece.seal.wrapping_add(seal_change);
        write(piece);
        if piece.records.bytes.len() > self.chunk_bytes_max {
            self.restart(self.pieces.len(), self.chunk_bytes_max);
        }
    }

    #[inline(always)]
    fn piece_of(&self, slot: Slot) -> Option<usize> {
        self.by_slot.get(slot as usize).filter(|&&number| number != NO_PIECE).map(|&number| number.into())
    }

    fn look_at_all_slots(&mut self) {
        self.next_slot = 0;
        self.newcomers = Vec::new();
    }

    /// Newcomers join a neighbour's piece. The others go in runs of slots, which a compaction has made neighbours.
    fn copy_some(&mut self, graph: &Graph, counts: &Counts, mut budget: u64) {
        let size_of = |slot: Slot| 1 + graph.degree(slot) as u64;
        let mut newcomer_budget = budget.saturating_mul(NEWCOMER_BUDGETS);
        while newcomer_budget > 0
            && let Some(slot) = self.newcomers.pop()
        {
            if graph.owns(slot) && self.piece_of(slot).is_none() {
                let mean = self.mean_size(counts);
                let has_room = |&number: &usize| self.pieces[number].size <= mean + mean * SLACK_PERCENT / 100;
                let nearby = graph.neighbours(slot).filter_map(|(other, _)| self.piece_of(other)).find(has_room);
                let number = nearby.unwrap_or_else(|| self.filling(mean));
                self.copy(graph, slot, number);
                newcomer_budget = newcomer_budget.saturating_sub(size_of(slot));
            }
        }
        if !self.newcomers.is_empty() {
            // So many come only in bulk, and then their order is a better guide than their few copied neighbours.
            self.look_at_all_slots();
        }
        let mut slots = Vec::new();
        while budget > 0 && self.next_slot < graph.index().slot_count() {
            if graph.owns(self.next_slot) && self.piece_of(self.next_slot).is_none() {
                slots.push(self.next_slot);
                budget = budget.saturating_sub(size_of(self.next_slot));
            }
            self.next_slot += 1;
        }
        for slot in graph.prefetching(&slots, |slot| graph.index().prefetch_id(slot)) {
            let number = self.filling(self.mean_size(counts));
            self.copy(graph, slot, number);
        }
    }

    /// Moves runs of vertices from the pieces that are above the mean to those below. A vertex leaves one piece and
    /// enters another in the same superstep, so the copy stays complete. Returns where to go on.
    fn even_out(&mut self, graph: &Graph, first: Slot, mut budget: u64) -> Option<Slot> {
        let mean = self.pieces.iter().map(|piece| piece.size).sum::<u64>().div_ceil(self.pieces.len() as u64);
        for slot in first..self.by_slot.len() as Slot {
            if budget == 0 {
                return Some(slot);
            }
            let Some(from) = self.piece_of(slot).filter(|&from| self.pieces[from].size > mean) else { continue };
            let size = 1 + graph.degree(slot) as u64;
            let to = self.filling(mean);
            let seal = self.copy(graph, slot, to);
            self.copied_vertices -= 1;
            let piece = &mut self.pieces[from];
            piece.records.vertex(graph.id(slot), &Rare::Gone);
            piece.size -= size;
            piece.seal = piece.seal.wrapping_sub(seal);
            budget = budget.saturating_sub(size);
        }
        None
    }

    /// About the size that each piece would have if all were copied. The counts have edges and not pairs, so the
    /// vertices that have been copied stand for the rest, within the bounds that the edges set.
    fn mean_size(&self, counts: &Counts) -> u64 {
        let copied: u64 = self.pieces.iter().map(|piece| piece.size).sum();
        let estimate = copied * counts.owned_slots / self.copied_vertices.max(1);
        let ends = counts.edges_out + counts.edges_in;
        estimate.clamp(counts.owned_slots + ends / 2, counts.owned_slots + ends) / self.pieces.len() as u64
    }

    fn filling(&mut self, mean_size: u64) -> usize {
        if self.pieces[self.filling].size >= mean_size {
            self.filling = (0..self.pieces.len()).min_by_key(|&number| self.pieces[number].size).unwrap_or(0);
        }
        self.filling
    }

    /// Returns the vertex's share of the seal.
    fn copy(&mut self, graph: &Graph, slot: Slot, number: usize) -> u32 {
        self.by_slot.resize(self.by_slot.len().max(slot as usize + 1), NO_PIECE);
        self.by_slot[slot as usize] = number as u8;
        self.copied_vertices += 1;
        let piece = &mut self.pieces[number];
        let id = graph.id(slot);
        let mut counts = Counts::default();
        if graph.place(slot).is_hub() {
            piece.attribute(id, Attribute::IsHub(true));
        }
        if let mark @ Some(_) = graph.mark(slot) {
            counts.count_mark(Sign::ADD, id, mark);
            piece.attribute(id, Attribute::Mark(mark));
        }
        let activity = graph.activities().get(slot);
        if !activity.bytes.is_empty() {
            counts.count_activity(Sign::ADD, id, activity);
            piece.attribute(id, Attribute::Activity(ActivityPatch::whole(activity.bytes)));
        }
        graph.edge_pairs(slot).for_each(|neighbour| {
            let other = graph.id(neighbour.other);
            counts.count_edges(Sign::ADD, id, other, neighbour.edges, false);
            piece.records.edges([id, other], neighbour.edges);
        });
        piece.size += 1 + graph.degree(slot) as u64;
        piece.seal = piece.seal.wrapping_add(counts.sum());
        counts.sum()
    }
}

impl OpenPiece {
    fn attribute(&mut self, id: VertexId, attribute: Attribute) {
        self.records.vertex(id, &Rare::Attribute(attribute));
    }
}
