//! The data of one partition, and nothing that can be worked out from it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_model::format::FormatError;
use tidewater_model::{Activity, Edge, Mark, MarkNote, Rank, Time, VertexId, Weights, Window};

use crate::activities::{Activities, ActivityEncoder, StoredActivity};
use crate::adjacency::Adjacency;
use crate::base::{self, Encoder, MALFORMED};
use crate::bits::Bits;
use crate::clock::Clock;
use crate::column::Column;
use crate::lists::{Item, Lists};
use crate::marks::Marks;
use crate::order::owned_by_closeness;
use crate::{Checked, Counts, EdgePair, IdIndex, Neighbour, NeighbourSlice, Place, Slot, VertexRef, journal, prefetch};

/// One worker's vertices, edges and mirrors. A clone is a pinned view: it shares whatever has not changed since.
///
/// ```
/// # use tidewater_graph::{Graph, Partition, Place};
/// # use tidewater_model::{Edge, Weights};
/// let (mut partition, here) = (Partition::new(Graph::new(0), None), Place::new(0, false));
/// partition.add_calls(Edge { src: 7, dst: 8, weight: 3, time: 0 }, here, here);
/// let view = Graph::clone(&partition);
/// partition.add_calls(Edge { src: 8, dst: 7, weight: 1, time: 0 }, here, here);
///
/// // The view is not affected, and can be saved as the base of a checkpoint.
/// let parts: Vec<Vec<u8>> = view.into_parts(1 << 20).collect();
/// let graph = Graph::from_parts(parts)?.checked(0)?;
/// let [caller, callee] = [7, 8].map(|id| graph.index().slot(id).unwrap());
/// assert_eq!(graph.weights(caller, callee), Weights { made: 3, received: 0 });
/// # Ok::<(), tidewater_model::format::FormatError>(())
/// ```
#[derive(Clone, Debug, Default)]
pub struct Graph {
    rank: Rank,
    index: IdIndex,
    places: Column<Checked<Place>>,
    /// The vertices whose edges are here. It agrees with `places` except while vertices are being handed over.
    owned: Bits,
    marks: Marks,
    adjacency: Adjacency,
    activities: Activities,
    /// These are not saved: the settings have the window, and the sequencer has stream time.
    /// Without a window, its length is zero.
    window_length: Checked<Time>,
    now: Checked<Time>,
    /// What the last delta that was replayed says that its [seal](Counts::seal) is, until that has been checked.
    expected_seal: Option<u64>,
}

/// A vertex on its way to another worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigratedVertex {
    /// The vertex, and its new place.
    pub vertex: VertexRef,
    /// Whether it is flagged or cleared.
    pub mark: Option<Mark>,
    /// Its neighbours, where they will be once everything has moved.
    pub neighbours: Vec<(VertexRef, EdgePair)>,
    /// Its counts of common neighbours, in the same order. Zeros at the end are left out.
    pub common: Vec<u8>,
    /// The bytes of its [`Activity`].
    pub activity: Vec<u8>,
}

impl Graph {
    /// An empty graph for the worker `rank`.
    pub fn new(rank: Rank) -> Self {
        Self { rank, ..Self::default() }
    }

    /// The worker that this belongs to.
    #[inline]
    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// The ids of owned and mirrored vertices.
    #[inline]
    pub fn index(&self) -> &IdIndex {
        &self.index
    }

    /// The vertex in a slot.
    #[inline]
    pub fn id(&self, slot: Slot) -> VertexId {
        self.index.id(slot)
    }

    /// Who owns the vertex in a slot.
    #[inline]
    pub fn place(&self, slot: Slot) -> Place {
        self.places[slot as usize].get()
    }

    /// Prepares for [`Graph::place`].
    #[inline]
    pub fn prefetch_place(&self, slot: Slot) {
        prefetch(&self.places[slot as usize]);
    }

    /// Prepares for [`Graph::id`] and [`Graph::degree`].
    #[inline]
    pub fn prefetch_vertex(&self, slot: Slot) {
        self.index.prefetch_id(slot);
        self.lists().prefetch_page(slot);
    }

    /// Prepares for [`Graph::degree`].
    #[inline]
    pub fn prefetch_degree(&self, slot: Slot) {
        self.lists().prefetch_page(slot);
    }

    #[inline]
    pub(crate) fn prefetch_owned(&self, slot: Slot) {
        self.owned.prefetch(slot);
    }

    /// The vertex in a slot, as other workers know it.
    pub fn vertex_ref(&self, slot: Slot) -> VertexRef {
        VertexRef { id: self.id(slot), place: self.place(slot) }
    }

    /// Whether the vertex in a slot is owned here.
    #[inline]
    pub fn owns(&self, slot: Slot) -> bool {
        self.owned.contains(slot)
    }

    /// The owned slots, in order. A few may be only [remembered](Graph::is_remembered).
    pub fn owned(&self) -> impl Iterator<Item = Slot> {
        self.owned.ones()
    }

    /// The same in an order in which neighbours lie close together.
    pub fn owned_by_closeness(&self) -> Vec<Slot> {
        owned_by_closeness(self)
    }

    /// Whether an owned vertex is known fraud.
    #[inline]
    pub fn is_flagged(&self, slot: Slot) -> bool {
        self.marks.has(slot, Mark::Flagged)
    }

    /// Whether an owned vertex is known to be honest.
    #[inline]
    pub fn is_cleared(&self, slot: Slot) -> bool {
        self.marks.has(slot, Mark::Cleared)
    }

    /// How many owned slots are flagged or cleared.
    pub fn mark_count(&self) -> u64 {
        self.marks.count()
    }

    /// Whether an owned slot has what makes a vertex: an edge or a flag.
    #[inline]
    pub fn exists(&self, slot: Slot) -> bool {
        self.degree(slot) > 0 || self.is_flagged(slot)
    }

    /// Whether an owned slot has anything to remember. One that only is cleared or has an activity is no vertex, but it
    /// keeps its owner and its entry in the directory, and is saved and moved like one.
    #[inline]
    pub fn is_remembered(&self, slot: Slot) -> bool {
        self.exists(slot) || self.outlasts_edges(slot)
    }

    /// Whether an owned slot has something that is remembered without making a vertex.
    #[inline]
    pub(crate) fn outlasts_edges(&self, slot: Slot) -> bool {
        self.is_cleared(slot) || self.activities.has(slot)
    }

    /// What is kept of the fields of the calls that an owned slot has made. It is empty for any other slot.
    #[inline]
    pub fn activity(&self, slot: Slot) -> Activity<'_> {
        match (self.activity_bytes(slot), self.clock().window) {
            (bytes @ [_, ..], Some(window)) => Activity::new(self.id(slot), window, bytes),
            _ => Activity::default(),
        }
    }

    /// The same as bytes, which is all that a graph has that was only read from a checkpoint.
    #[inline]
    pub fn activity_bytes(&self, slot: Slot) -> &[u8] {
        MarkNote::split(self.activities.get(slot).bytes).1
    }

    #[inline]
    pub(crate) fn activities(&self) -> &Activities {
        &self.activities
    }

    pub(crate) fn activities_mut(&mut self) -> &mut Activities {
        &mut self.activities
    }

    /// An owned vertex's neighbours, each with its edge pair, in no particular order.
    #[inline]
    pub fn edge_pairs(&self, slot: Slot) -> impl Iterator<Item = Neighbour> {
        self.adjacency.iter(slot)
    }

    /// The same with the weights alone, in the same order, which is less work.
    #[inline]
    pub fn neighbours(&self, slot: Slot) -> impl Iterator<Item = (Slot, Weights)> {
        self.adjacency.weights(slot)
    }

    /// The same as one slice, for the loops that matter most. It is a copy if there are over a hundred or so.
    #[inline]
    pub fn neighbour_slice(&self, slot: Slot) -> NeighbourSlice<'_> {
        self.adjacency.slice(slot)
    }

    /// Goes through owned vertices, having fetched the adjacency list of each some way ahead. `also` is called with
    /// each vertex and each of its neighbours a little before they are reached, to fetch whatever else will be needed
    /// of them.
    #[inline]
    pub fn prefetching(&self, slots: &[Slot], also: impl Fn(Slot)) -> impl Iterator<Item = Slot> {
        const STRIDE: usize = 6;
        // The last step asks for a line for each neighbour, so it needs less of a start.
        const LEAD: usize = 3 * STRIDE + 3;
        let fetch = move |front: usize| {
            let behind = |strides: usize| slots.get(front.wrapping_sub(strides * STRIDE)).into_iter().copied();
            behind(0).for_each(|slot| self.lists().prefetch_pointer(slot));
            behind(1).for_each(|slot| self.lists().prefetch_page(slot));
            behind(2).for_each(|slot| self.lists().prefetch_items(slot));
            behind(3).for_each(|slot| {
                also(slot);
                self.lists().peek(slot).iter().for_each(|neighbour| also(neighbour.key()));
            });
        };
        (0..LEAD).for_each(&fetch);
        slots.iter().zip(LEAD..).map(move |(&slot, front)| {
            fetch(front);
            slot
        })
    }

    /// Fetches the adjacency lists of a few owned vertices.
    #[inline]
    pub fn prefetch_lists(&self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.lists().prefetch_page(slot));
        slots.iter().for_each(|&slot| self.lists().prefetch_items(slot));
    }

    /// The edges between an owned vertex and any other.
    pub fn edge_pair(&self, slot: Slot, other: Slot) -> EdgePair {
        self.adjacency.get(slot, other).map(|neighbour| neighbour.edges).unwrap_or_default()
    }

    /// Their weights alone.
    #[inline]
    pub fn weights(&self, slot: Slot, other: Slot) -> Weights {
        self.adjacency.weights_with(slot, other).unwrap_or_default()
    }

    /// How many neighbours an owned vertex has in common with one of its own, if anyone
    /// [counts them](crate::Partition::add_common). The counts are not saved.
    #[inline]
    pub fn common(&self, slot: Slot, other: Slot) -> u8 {
        self.adjacency.common(slot, other)
    }

    /// The number of an owned vertex's neighbours.
    #[inline]
    pub fn degree(&self, slot: Slot) -> usize {
        self.lists().length(slot)
    }

    /// The number of edges that start at an owned vertex.
    #[inline]
    pub fn out_degree(&self, slot: Slot) -> u32 {
        self.lists().counts(slot)[0]
    }

    /// The number of edges that end at an owned vertex.
    #[inline]
    pub fn in_degree(&self, slot: Slot) -> u32 {
        self.lists().counts(slot)[1]
    }

    /// 1 plus the edges at an owned vertex, in and out.
    pub fn load(&self, slot: Slot) -> u64 {
        let [made, received] = self.lists().counts(slot);
        1 + u64::from(made) + u64::from(received)
    }

    /// The edge from an owned vertex to one of its neighbours, if there is one in that direction. Its time is rounded
    /// down: to the minute, or with a window to the earliest time at which the latest call would have had the same end.
    pub fn edge(&self, slot: Slot, neighbour: Neighbour) -> Option<Edge> {
        let (src, made) = (self.id(slot), neighbour.edges.made);
        self.clock().latest(src, made).map(|time| Edge {
            src,
            dst: self.id(neighbour.other),
            weight: made.weight(),
            time,
        })
    }

    /// The time of the earliest call that the same edge still counts, rounded down likewise. It is known only with a
    /// window.
    pub fn first_call(&self, slot: Slot, neighbour: Neighbour) -> Option<Time> {
        self.calls(slot, neighbour, Some(self.clock().window?), self.clock().now).next().map(|calls| calls.time)
    }

    /// Inserts that would make the same edge, with each part of its weight ending when it does here. A graph
    /// that has only been read from a checkpoint knows neither its window nor stream time, so they are given.
    pub fn calls(
        &self,
        slot: Slot,
        neighbour: Neighbour,
        window: Option<Window>,
        now: Time,
    ) -> impl Iterator<Item = Edge> {
        let (src, dst) = (self.id(slot), self.id(neighbour.other));
        let calls = Clock { window, now }.calls(src, neighbour.edges.made);
        calls.into_iter().map(move |(weight, time)| Edge { src, dst, weight, time })
    }

    /// An owned vertex, packed for another worker.
    pub fn pack_vertex(&self, slot: Slot) -> MigratedVertex {
        let neighbours =
            self.edge_pairs(slot).map(|neighbour| (self.vertex_ref(neighbour.other), neighbour.edges)).collect();
        let mut common = Vec::from_iter(self.neighbour_slice(slot).with_common().map(|(.., count)| count));
        common.truncate(common.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1));
        let activity = self.activities.get(slot).bytes.to_vec();
        MigratedVertex { vertex: self.vertex_ref(slot), mark: self.mark(slot), neighbours, common, activity }
    }

    /// Fits a graph from an earlier epoch to the worker `rank`, given each mirror's new owner. Nothing is a hub
    /// afterwards.
    pub fn reassign(&mut self, rank: Rank, new_owner: impl Fn(VertexRef) -> Rank) {
        self.rank = rank;
        let owner = |slot| if self.owns(slot) { rank } else { new_owner(self.vertex_ref(slot)) };
        self.places = Column::of((0..self.index.slot_count()).map(|slot| Checked::new(Place::new(owner(slot), false))));
    }

    /// The graph without its free slots, as bytes in parts of about `part_bytes`: the base of a checkpoint. Most of the
    /// work is done as they are asked for.
    ///
    /// While a pinned view is held, each page that the partition changes exists twice.
    /// So this lets go of each page once it is written.
    pub fn into_parts(self, part_bytes: usize) -> Encoder {
        Encoder::new(self.rank, &self.index, &self.places, &self.marks, self.owned, self.adjacency, part_bytes)
            .with_activities(ActivityEncoder::new(self.activities, part_bytes))
    }

    /// The inverse of [`Graph::into_parts`], but for the order of each vertex's neighbours. It asks for each part only
    /// once it has dropped the one before.
    pub fn from_parts(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Self, FormatError> {
        base::decode(Box::new(parts.into_iter().map(|part| Box::new(part) as _)))
    }

    /// How many slots [`Graph::from_parts`] would make, without making them.
    pub fn slot_count_in(first_part: &[u8]) -> Result<Slot, FormatError> {
        base::slot_count(first_part)
    }

    /// Does again what a [`Journal`](crate::Journal) recorded: one part of a checkpoint's delta.
    pub fn replay(&mut self, part: &[u8]) -> Result<(), FormatError> {
        if self.replay_start_of(part) == part.len() { Ok(()) } else { Err(MALFORMED) }
    }

    /// The same for bytes that may end within an entry. Returns how many of them the whole entries took.
    pub fn replay_start_of(&mut self, bytes: &[u8]) -> usize {
        journal::replay(self, bytes)
    }

    /// Frees a vertex's activity and note, once they have been packed for another worker.
    pub fn discard_activity(&mut self, slot: Slot) {
        self.activities.set(slot, Default::default());
    }

    /// Checks that a graph which was read and replayed is one that the worker `rank` could have held.
    pub fn checked(mut self, rank: Rank) -> Result<Self, FormatError> {
        let expected_seal = self.expected_seal.take();
        let mut last_seen_by = vec![Slot::MAX; self.index.slot_count() as usize];
        let is_sound = |slot: Slot| {
            let is_misplaced = self.owns(slot) && self.place(slot).owner() != rank;
            last_seen_by[slot as usize] = slot;
            let is_first = |(other, weights): (Slot, Weights)| {
                weights != Weights::default() && std::mem::replace(&mut last_seen_by[other as usize], slot) != slot
            };
            !is_misplaced
                && self.is_remembered(slot) == self.owns(slot)
                && self.neighbour_slice(slot).iter().all(is_first)
        };
        if self.rank != rank || !self.index.slots_from(0).all(is_sound) {
            return Err(MALFORMED);
        }
        match expected_seal {
            Some(seal) if seal != Counts::of(&self).seal() => Err(FormatError::Checksum("graph")),
            _ => Ok(self),
        }
    }

    pub(crate) fn expect_seal(&mut self, seal: u64) {
        self.expected_seal = Some(seal);
    }

    /// The adjacency lists as they are stored, for prefetching and for what needs no weights.
    #[inline]
    pub(crate) fn lists(&self) -> &Lists<impl Item> {
        self.adjacency.lists()
    }

    /// The window and stream time.
    #[inline]
    pub fn clock(&self) -> Clock {
        let length = self.window_length.get();
        Clock { window: (length > 0).then(|| Window::new(length)), now: self.now.get() }
    }

    pub(crate) fn set_clock(&mut self, clock: Clock) {
        self.window_length = Checked::new(clock.window.map_or(0, Window::length));
        self.now = Checked::new(clock.now);
    }

    pub(crate) fn reserve(&mut self, count: usize) {
        self.index.reserve(count);
    }

    /// The slot of a vertex, made if need be, with its place brought up to date.
    pub(crate) fn admit(&mut self, vertex: VertexRef) -> Slot {
        let (slot, _) = self.slot_for(vertex.id);
        self.set_place(slot, vertex.place);
        slot
    }

    /// Gives a vertex back the slot that it had, which must be free.
    pub(crate) fn readmit(&mut self, slot: Slot, vertex: VertexRef) {
        self.index.insert_at(slot, vertex.id);
        self.set_place(slot, vertex.place);
    }

    /// The slot of an id, and whether it is new, in which case its place has yet to be set.
    #[inline]
    pub(crate) fn slot_for(&mut self, id: VertexId) -> (Slot, bool) {
        let slot_count = self.index.slot_count();
        let (slot, is_new) = self.index.insert(id);
        if slot == slot_count {
            self.places.grow(slot as usize + 1);
            self.adjacency.grow(slot + 1);
        }
        (slot, is_new)
    }

    pub(crate) fn set_edge_pair(&mut self, slot: Slot, other: Slot, edges: EdgePair) {
        self.adjacency.set(slot, Neighbour { other, edges });
    }

    pub(crate) fn set_common(&mut self, slot: Slot, other: Slot, count: u8) {
        self.adjacency.set_common(slot, other, count);
    }

    /// See [`Adjacency::update`].
    #[inline]
    pub(crate) fn update_edge_pair(
        &mut self,
        slot: Slot,
        other: Slot,
        edit: impl FnOnce(EdgePair) -> EdgePair,
    ) -> ([EdgePair; 2], u8) {
        self.adjacency.update(slot, other, edit)
    }

    /// See [`Adjacency::for_each_ending`].
    #[inline]
    pub(crate) fn for_each_ending(&self, slot: Slot, ticks: Range<u64>, visit: impl FnMut(Neighbour)) {
        self.adjacency.for_each_ending(slot, ticks, visit);
    }

    /// See [`Adjacency::add_common`].
    #[inline]
    pub(crate) fn add_common(
        &mut self,
        slot: Slot,
        differences: impl Iterator<Item = (Slot, i32)>,
        changed: impl FnMut(Slot, u8, u8),
    ) -> Option<()> {
        self.adjacency.add_common(slot, differences, changed)
    }

    /// See [`Adjacency::set_all_common`].
    #[inline]
    pub(crate) fn set_all_common(&mut self, slot: Slot, counts: &[u8]) {
        self.adjacency.set_all_common(slot, counts.iter().copied());
    }

    /// For a loop that is at the first of these vertices, fetches what [`Graph::add_common`] needs of later ones.
    #[inline]
    pub(crate) fn prefetch_for_recount(&self, slots: &[Slot]) {
        slots.get(12).into_iter().for_each(|&slot| self.lists().prefetch_page(slot));
        slots.get(6).into_iter().for_each(|&slot| self.lists().prefetch_for_change(slot));
    }

    pub(crate) fn defragment(&mut self) {
        self.adjacency.defragment();
    }

    pub(crate) fn forget_common(&mut self) {
        self.owned.ones().for_each(|slot| self.adjacency.forget_common(slot));
    }

    pub(crate) fn set_neighbours(&mut self, slot: Slot, neighbours: &[Neighbour]) {
        self.adjacency.replace(slot, neighbours);
    }

    /// Notes where a vertex is to be. It moves no edges.
    #[inline]
    pub fn set_place(&mut self, slot: Slot, place: Place) {
        // It seldom differs, and a write would copy a page that a pinned view shares.
        if self.place(slot) != place {
            self.places[slot as usize] = Checked::new(place);
        }
    }

    /// An owned slot's mark.
    #[inline]
    pub fn mark(&self, slot: Slot) -> Option<Mark> {
        self.marks.get(slot)
    }

    pub(crate) fn marked(&self) -> impl Iterator<Item = (Slot, Mark)> {
        Marks::KINDS.into_iter().flat_map(|mark| self.marks.slots(mark).map(move |slot| (slot, mark)))
    }

    #[inline]
    pub(crate) fn set_mark(&mut self, slot: Slot, mark: Option<Mark>) {
        self.marks.set(slot, mark);
    }

    #[inline]
    pub(crate) fn set_owned(&mut self, slot: Slot, is_owned: bool) {
        self.owned.set(slot, is_owned);
    }

    /// Frees slots that nothing refers to.
    pub(crate) fn free(&mut self, slots: &[Slot]) {
        self.index.ensure_layout();
        self.index.remove_all(slots);
    }

    /// Makes an owned vertex a mirror, without its edges, its mark and its activity.
    pub(crate) fn disown(&mut self, slot: Slot) {
        self.owned.set(slot, false);
        self.marks.set(slot, None);
        self.activities.set(slot, StoredActivity::default());
        self.adjacency.replace(slot, &[]);
    }

    /// The same graph in dense slots, owned vertices first and close to their neighbours, without the mirrors that
    /// nothing refers to. Also, for each new slot, the old one.
    /// Each old part is freed as soon as it has been copied, for the next to use.
    pub(crate) fn compacted(self) -> (Self, Vec<Slot>) {
        const UNSEEN: Slot = Slot::MAX;
        let mut old_slots = owned_by_closeness(&self);
        let owned_count = old_slots.len();
        let mut new_slots = vec![UNSEEN; self.index.slot_count() as usize];
        old_slots.iter().zip(0..).for_each(|(&old, new)| new_slots[old as usize] = new);
        // Mirrors are numbered as they are met, which puts them near the mirrors that are read with them.
        let order = old_slots.clone();
        let adjacency = self.adjacency.renumbered(owned_count as Slot, self.prefetching(&order, |_| {}), |old| {
            let new = &mut new_slots[old as usize];
            if *new == UNSEEN {
                *new = old_slots.len() as Slot;
                old_slots.push(old);
            }
            *new
        });
        drop(self.adjacency);
        let vertices =
            old_slots.iter().map(|&old| VertexRef { id: self.index.id(old), place: self.places[old as usize].get() });
        let marks = self.marks.renumbered(&new_slots);
        let copy = Self::assemble(self.rank, vertices, 0..owned_count as Slot, marks, adjacency);
        let activities = self.activities.renumbered(&old_slots[..owned_count]);
        (Self { activities, window_length: self.window_length, now: self.now, ..copy }, old_slots)
    }

    pub(crate) fn assemble(
        rank: Rank,
        vertices: impl ExactSizeIterator<Item = VertexRef> + Clone,
        owned: impl Iterator<Item = Slot>,
        marks: Marks,
        mut adjacency: Adjacency,
    ) -> Self {
        let mut owned_bits = Bits::default();
        owned_bits.grow(vertices.len());
        owned.for_each(|slot| _ = owned_bits.set(slot, true));
        adjacency.grow(vertices.len() as Slot);
        Self {
            rank,
            index: IdIndex::from_ids(vertices.clone().map(|vertex| vertex.id)),
            places: Column::of(vertices.map(|vertex| Checked::new(vertex.place))),
            owned: owned_bits,
            marks,
            adjacency,
            activities: Activities::default(),
            window_length: Checked::default(),
            now: Checked::default(),
            expected_seal: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parity::tests::{flip, is_noticed};

    #[test]
    fn a_stream_time_or_window_that_has_changed_dates_no_call() {
        let mut graph = Graph::new(0);
        graph.set_clock(Clock { window: Some(Window::new(700)), now: 1_000 });
        let mut other = graph.clone();
        flip(std::slice::from_mut(&mut graph.now), 12);
        flip(std::slice::from_mut(&mut other.window_length), 3);
        assert!(is_noticed(|| graph.clock()) && is_noticed(|| other.clock()));
    }
}
