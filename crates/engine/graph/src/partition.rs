//! A graph that changes, and everything that must change with it.

mod activities;
mod changes;
mod compaction;
mod expiry;
mod migration;
mod pieces;
mod scrub;
mod staging;
#[cfg(test)]
mod tests;
mod undo;

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use tidewater_model::{Edge, Mark, Rank, VertexId, Weights, Window};

use self::activities::RecentEnds;
pub use self::changes::{Changes, Recount, WeightChange};
pub use self::compaction::{Compacted, Renumbering};
use self::compaction::{MissedChange, PendingChanges};
pub use self::expiry::{EdgeExpiry, PendingExpiry};
pub use self::staging::StagedCalls;
use self::undo::{PartitionUndo, UndoRecord};
use crate::clock::{Clock, TimedWeight};
use crate::counts::Sign;
use crate::journal::Entry;
use crate::mirrors::MirrorIndex;
use crate::pieces::PieceWriter;
use crate::schedule::ExpirySchedule;
use crate::seals::Seals;
use crate::{CannotUndo, Counts, EdgePair, Graph, Journal, Neighbour, PREFETCH_BATCH, Place, Slot};

/// A vertex as workers name it to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct VertexRef {
    pub id: VertexId,
    pub place: Place,
}

/// One worker's share of the graph. It reads as a [`Graph`].
///
/// ```
/// # use tidewater_graph::{Graph, Partition, Place, VertexRef};
/// # use tidewater_model::Edge;
/// let (here, there) = (Place::new(0, false), Place::new(1, false));
/// let mut partition = Partition::new(Graph::new(0), None);
/// partition.add_calls(Edge { src: 7, dst: 8, weight: 3, time: 0 }, here, there);
/// let [caller, callee] = [7, 8].map(|id| partition.index().slot(id).unwrap());
/// assert_eq!(partition.commit(), [caller]);
///
/// // The callee is another worker's, so it is only mirrored, and the edge is cut.
/// assert!(partition.mirror_neighbours(callee).eq([caller]));
/// assert_eq!(partition.counts().edges_cut, 1);
///
/// // Both ends go with their last edge.
/// partition.remove_edge(VertexRef { id: 7, place: here }, VertexRef { id: 8, place: there });
/// partition.commit();
/// assert_eq!(partition.index().used_count(), 0);
/// ```
#[derive(Debug)]
pub struct Partition {
    graph: Graph,
    mirrors: MirrorIndex,
    /// Only with a window.
    schedule: Option<ExpirySchedule>,
    recent_ends: RecentEnds,
    counts: Counts,
    seals: Seals,
    changes: Changes,
    journal: Journal,
    pieces: PieceWriter,
    /// The load at the last compaction, and that of the vertices that have arrived since.
    ordered_load: u64,
    arrived_load: u64,
    highest_owner: Rank,
    /// Kept while a compacted copy is being made.
    pending: Option<PendingChanges>,
    undo: PartitionUndo,
}

impl Deref for Partition {
    type Target = Graph;

    #[inline]
    fn deref(&self) -> &Graph {
        &self.graph
    }
}

impl Partition {
    /// Takes charge of a graph, which must always have had this window.
    pub fn new(mut graph: Graph, window: Option<Window>) -> Self {
        graph.set_clock(Clock { window, ..graph.clock() });
        Self::with_counts(graph, None)
    }

    fn with_counts(graph: Graph, counts: Option<Counts>) -> Self {
        let (seals, counts) = Seals::of(&graph, counts);
        let mirrors = MirrorIndex::new(&graph);
        let schedule = graph
            .clock()
            .window
            .map(|window| ExpirySchedule::new(window, graph.owned().map(|slot| (slot, graph.id(slot)))));
        let (changes, journal) = Default::default();
        Self {
            recent_ends: RecentEnds::of(&graph),
            graph,
            mirrors,
            schedule,
            counts,
            seals,
            changes,
            journal,
            pieces: PieceWriter::default(),
            ordered_load: counts.load(),
            arrived_load: 0,
            highest_owner: 0,
            pending: None,
            undo: PartitionUndo::default(),
        }
    }

    /// Makes room for about so many vertices and mirrors.
    pub fn reserve(&mut self, count: usize) {
        self.graph.reserve(count);
    }

    /// The running totals.
    pub fn counts(&self) -> Counts {
        self.counts.checked()
    }

    /// What has happened since the last [`Partition::commit`].
    pub fn changes(&self) -> &Changes {
        &self.changes
    }

    /// The highest rank that any update, move or migrated vertex has named, by which a caller can tell that one made no
    /// sense.
    pub fn highest_owner(&self) -> Rank {
        self.highest_owner
    }

    /// The record for the next checkpoint.
    pub fn journal(&mut self) -> &mut Journal {
        &mut self.journal
    }

    /// The owned vertices that are adjacent to a mirror.
    #[inline]
    pub fn mirror_neighbours(&self, mirror: Slot) -> impl Iterator<Item = Slot> {
        self.mirrors.neighbours(mirror)
    }

    /// Calls `visit` with the position of each of some mirrors, and each of its owned neighbours.
    pub fn for_each_mirror_neighbour(&self, mirrors: &[Slot], visit: impl FnMut(usize, Slot)) {
        self.mirrors.for_each_neighbour(mirrors, visit);
    }

    /// Prepares for changes to a batch of edges, given the two ends of one after another.
    pub fn prefetch_for_change(&self, mut ids: impl Iterator<Item = VertexId> + Clone) {
        let index = self.index();
        ids.clone().for_each(|id| index.prefetch_bucket(id));
        let mut edges = Vec::with_capacity(PREFETCH_BATCH);
        while let Some((src, dst)) = ids.next().zip(ids.next()) {
            let [src, dst] = [src, dst].map(|id| index.guess(id));
            edges.extend(src.or(dst).map(|known| [src.unwrap_or(known), dst.unwrap_or(known)]));
        }
        self.prefetch_slots_for_change(edges.iter().copied());
    }

    /// Calls `visit` with every owned vertex that is adjacent to this one, whether this one is owned or mirrored.
    pub fn for_each_owned_neighbour(&self, slot: Slot, mut visit: impl FnMut(Slot)) {
        self.mirror_neighbours(slot).for_each(&mut visit);
        self.neighbours(slot).map(|(other, _)| other).filter(|&other| self.owns(other)).for_each(visit);
    }

    /// Counts every owned vertex as created in this superstep, which makes the details of what changes needless.
    /// Common neighbours are then to be counted anew, so no compaction may be under way.
    pub fn regard_all_as_created(&mut self) {
        self.undo.log.give_up(CannotUndo::FullRun);
        let Self { graph, changes, counts, .. } = self;
        let absent = graph.owned().filter(|&slot| !graph.exists(slot) && !changes.touched.contains(slot));
        counts.count_vertices(Sign::ADD, absent.count() as u64);
        changes.regard_as_created(graph);
        graph.forget_common();
    }

    /// Applies another worker's expiry of an edge to a vertex here. Returns whether there is such an edge.
    #[must_use]
    pub fn apply_expiry(&mut self, EdgeExpiry { src, dst, weight }: EdgeExpiry) -> bool {
        let Some((caller, callee)) = self.index().slot(src).zip(self.index().slot(dst)) else { return false };
        let lower = |edges: EdgePair| EdgePair { received: weight.min(edges.received), ..edges };
        self.edit_edge_pair(callee, caller, lower).received > weight
    }

    /// Adds calls to an edge, at whichever of its ends are owned here, unless they have ended already.
    /// Stream time must have [advanced](Partition::begin_advance) to theirs.
    pub fn add_calls(&mut self, calls: Edge, caller: Place, callee: Place) {
        // Their homes have placed both ends, and hear that they are gone only if they have been here.
        let src = self.admit(VertexRef { id: calls.src, place: caller });
        let dst = self.admit(VertexRef { id: calls.dst, place: callee });
        let clock = self.clock();
        if clock.counts(calls) {
            self.edit_edge(src, dst, |made| clock.add(made, calls), |weight| weight.saturating_add(calls.weight));
        }
    }

    /// Removes an edge with all its calls, at whichever of its ends are owned here.
    pub fn remove_edge(&mut self, src: VertexRef, dst: VertexRef) {
        let (src, dst) = (self.admit(src), self.admit(dst));
        self.edit_edge(src, dst, |_| TimedWeight::default(), |_| 0);
    }

    /// Flags, clears or unflags a vertex, if it is owned here.
    pub fn set_mark(&mut self, vertex: VertexRef, mark: Option<Mark>) {
        let slot = self.admit(vertex);
        if self.owns(slot) && self.mark(slot) != mark {
            let sum = self.counts.sum();
            self.counts.count_mark(Sign::REMOVE, vertex.id, self.graph.mark(slot));
            self.counts.count_mark(Sign::ADD, vertex.id, mark);
            self.seals.note(slot, sum, self.counts.sum());
            self.undo.log.record(|| UndoRecord::Mark(slot, self.graph.mark(slot)));
            self.graph.set_mark(slot, mark);
            self.changes.touched.insert(slot);
            self.changes.maybe_vanished.insert(slot);
            self.changes.reflagged.push(slot);
            self.journal.record(|| Entry::Mark(vertex, mark));
            self.pieces.note_mark(slot, vertex.id, mark, self.counts.sum().wrapping_sub(sum));
            self.note_for_copy(|_| MissedChange::Mark((vertex, slot), mark));
        }
    }

    /// Adds to the counts of neighbours that owned vertices have in common with others. It is quickest if each vertex's
    /// differences follow each other, in the order of its neighbours. Returns whether there are such edge pairs, and
    /// such counts.
    #[must_use]
    pub fn add_common(&mut self, differences: &[(Slot, Slot, i32)]) -> bool {
        let by_vertex = || differences.chunk_by(|a, b| a.0 == b.0);
        let slots = Vec::from_iter(by_vertex().map(|run| run[0].0));
        let mut for_copy = Vec::new();
        for (index, run) in by_vertex().enumerate() {
            let slot = slots[index];
            let mut lowest = u8::MAX;
            self.graph.prefetch_for_recount(&slots[index..]);
            let note = |other, before: u8, after| {
                lowest = lowest.min(before.min(after));
                self.undo.log.record(|| UndoRecord::Common(slot, other, before));
                if self.pending.is_some() {
                    for_copy.push((other, after));
                }
            };
            if self
                .graph
                .add_common(slot, run.iter().map(|&(_, other, difference)| (other, difference)), note)
                .is_none()
            {
                return false;
            }
            self.changes.note_recount(Recount { slot, lowest });
            for_copy.drain(..).for_each(|(other, count)| self.note_common_for_copy(slot, other, count));
        }
        true
    }

    /// Sets all of an owned vertex's counts, given in the order of its neighbours. It keeps no account of the change, and
    /// so is only for a full run, or for a vertex that has just been adopted.
    pub fn set_all_common(&mut self, slot: Slot, counts: &[u8]) {
        assert!(self.pending.is_none(), "a compacted copy would miss these counts");
        self.graph.set_all_common(slot, counts);
    }

    /// Gives the edge pairs that this superstep has removed and made again the counts that they had. This comes before
    /// any [`Partition::add_common`].
    pub fn restore_common(&mut self) {
        for (slot, other, count) in std::mem::take(&mut self.changes.dropped_common) {
            if self.are_neighbours(slot, other) {
                self.undo.log.record(|| UndoRecord::Common(slot, other, self.graph.common(slot, other)));
                self.graph.set_common(slot, other, count);
                self.note_common_for_copy(slot, other, count);
            }
        }
    }

    /// Notes where a vertex now is. If it changes hands here, [`Partition::depart`] or [`Partition::arrive`] follows.
    pub fn set_place(&mut self, slot: Slot, place: Place) {
        self.highest_owner = self.highest_owner.max(place.owner());
        self.replace_place(slot, place);
        self.journal.record(|| Entry::Place(self.graph.vertex_ref(slot)));
        self.pieces.note_place(slot, &self.graph);
        self.note_for_copy(|graph| MissedChange::Place(graph.vertex_ref(slot)));
    }

    /// Frees the vertices that no longer exist and the mirrors that have no owned neighbour, and forgets the changes.
    /// Returns the touched vertices that remain.
    pub fn commit(&mut self) -> Vec<Slot> {
        let mut touched = self.changes.touched.take_sorted();
        let vanished = Vec::from_iter(touched.extract_if(.., |slot| self.has_vanished(*slot)));
        self.changes.clear();
        for slot in vanished {
            self.counts.count_vertices(Sign::REMOVE, 1);
            if !self.is_remembered(slot) {
                self.disown_empty(slot);
            }
        }
        let unused = self.mirrors.take_unused(|slot| self.graph.owns(slot));
        unused.iter().for_each(|&slot| self.undo.log.record(|| UndoRecord::Freed(slot, self.graph.vertex_ref(slot))));
        self.graph.free(&unused);
        self.graph.defragment();
        self.note_for_copy(|_| MissedChange::Commit);
        touched
    }

    /// How many slots are free, as most are once a good placement has made their mirrors needless.
    pub fn free_slots(&self) -> usize {
        self.index().slot_count() as usize - self.index().used_count()
    }

    /// How much of the load the last compaction knew nothing of: net growth, and the vertices that have moved here.
    pub fn unordered_load(&self) -> u64 {
        self.counts.load().saturating_sub(self.ordered_load).max(self.arrived_load)
    }

    /// Compacts a committed partition on the spot, which takes less memory.
    pub fn compact(&mut self) -> Renumbering {
        (self.mirrors, self.schedule) = Default::default();
        let slot_count = self.index().slot_count();
        let (copy, renumbering) = Compacted::new(std::mem::take(&mut self.graph), self.counts).finish(slot_count);
        self.replace_with(copy, &renumbering);
        renumbering
    }

    /// Returns the work of making a compacted copy of this committed partition.
    /// No vertex may move until that has been adopted.
    ///
    /// ```
    /// # use tidewater_graph::{Graph, Partition, Place, VertexRef};
    /// # use tidewater_model::Mark;
    /// let vertex = |id| VertexRef { id, place: Place::new(0, false) };
    /// let mut partition = Partition::new(Graph::new(0), None);
    /// (0..100).for_each(|id| partition.set_mark(vertex(id), (id == 99).then_some(Mark::Flagged)));
    /// partition.commit();
    /// assert_eq!(partition.free_slots(), 99);
    ///
    /// let background = std::thread::spawn(partition.begin_compaction());
    /// partition.set_mark(vertex(7), Some(Mark::Flagged)); // The copy will catch up with this.
    /// partition.commit();
    /// partition.adopt(background.join().unwrap()).expect("the checksums agree");
    /// assert_eq!((partition.counts().vertices, partition.free_slots()), (2, 0));
    /// ```
    pub fn begin_compaction(&mut self) -> impl FnOnce() -> Compacted + Send + use<> {
        self.pending = Some(PendingChanges::default());
        let (view, counts) = (self.graph.clone(), self.counts);
        move || Compacted::new(view, counts)
    }

    /// Stops noting changes for a copy that will not be adopted.
    pub fn abandon_compaction(&mut self) {
        self.pending = None;
    }

    /// Gives the copy as many changes as have been made since the last call, if any, and `extra` more.
    /// Returns whether that was all.
    pub fn update_copy(&mut self, compacted: &mut Compacted, extra: usize) -> bool {
        self.pending.as_mut().expect("a compaction has begun").apply_to(compacted, extra)
    }

    /// Makes this committed partition its compacted copy. Returns what it was, and how the slots have changed.
    /// `None` if the copy's checksums differ.
    pub fn adopt(&mut self, mut compacted: Compacted) -> Option<(Self, Renumbering)> {
        self.update_copy(&mut compacted, usize::MAX);
        let (mut copy, renumbering) = compacted.finish(self.index().slot_count());
        copy.graph.set_clock(self.clock());
        let contents = |partition: &Self| (partition.counts, partition.index().used_count());
        (contents(&copy) == contents(self)).then(|| (self.replace_with(copy, &renumbering), renumbering))
    }

    fn replace_with(&mut self, mut copy: Self, renumbering: &Renumbering) -> Self {
        copy.undo = std::mem::take(&mut self.undo);
        copy.undo.note_compaction();
        copy.pieces = std::mem::take(&mut self.pieces);
        copy.pieces.renumber(&copy.graph, renumbering);
        (copy.journal, copy.highest_owner) = (std::mem::take(&mut self.journal), self.highest_owner);
        std::mem::replace(self, copy)
    }

    #[inline]
    fn note_for_copy(&mut self, change: impl FnOnce(&Graph) -> MissedChange) {
        if let Some(pending) = &mut self.pending {
            pending.push(change(&self.graph));
        }
    }

    fn are_neighbours(&self, slot: Slot, other: Slot) -> bool {
        self.weights(slot, other) != Weights::default()
    }

    #[inline]
    fn note_common_for_copy(&mut self, slot: Slot, other: Slot, count: u8) {
        let original = |graph: &Graph, slot| (graph.vertex_ref(slot), slot);
        self.note_for_copy(|graph| MissedChange::Common(original(graph, slot), original(graph, other), count));
    }

    /// The slot of one end of an update. An end that its home has placed here is created if need be.
    fn admit(&mut self, vertex: VertexRef) -> Slot {
        let slot = self.admit_as_mirror(vertex);
        if vertex.place.owner() == self.rank() && !self.owns(slot) {
            self.own_empty(slot);
            self.create(slot);
        } else if self.outlasts_edges(slot) && !self.exists(slot) && !self.changes.touched.contains(slot) {
            self.create(slot);
        }
        slot
    }

    fn own_empty(&mut self, slot: Slot) {
        self.undo.log.record(|| UndoRecord::Owned(slot));
        self.graph.set_owned(slot, true);
        self.count_owned(Sign::ADD, slot);
    }

    fn disown_empty(&mut self, slot: Slot) {
        self.undo.log.record(|| UndoRecord::Disowned(slot));
        self.undo.note_disowned(slot);
        self.count_owned(Sign::REMOVE, slot);
        self.pieces.note_leaver(slot, &self.graph, 0);
        self.graph.set_owned(slot, false);
        self.mirrors.make_mirror(slot, &[]);
    }

    /// The slot counts as a vertex until the commit, and after that if it exists.
    fn create(&mut self, slot: Slot) {
        self.counts.count_vertices(Sign::ADD, 1);
        self.changes.maybe_vanished.insert(slot);
        self.changes.created.insert(slot);
        self.changes.touched.insert(slot);
    }

    fn admit_as_mirror(&mut self, vertex: VertexRef) -> Slot {
        self.highest_owner = self.highest_owner.max(vertex.place.owner());
        let (slot, is_new) = self.graph.slot_for(vertex.id);
        if is_new {
            self.undo.log.record(|| UndoRecord::Admitted(slot));
            self.graph.set_place(slot, vertex.place);
            self.mirrors.add_slot(slot);
        } else {
            self.replace_place(slot, vertex.place);
        }
        slot
    }

    #[inline]
    fn replace_place(&mut self, slot: Slot, place: Place) {
        let old = self.place(slot);
        if old != place {
            self.undo.log.record(|| UndoRecord::Place(slot, old));
            self.graph.set_place(slot, place);
        }
    }

    /// Accounts for a slot that comes to be owned here, or ceases to be.
    fn count_owned(&mut self, sign: Sign, slot: Slot) {
        let id = self.id(slot);
        self.counts.count_owned(sign, id, self.graph.rank());
        if sign == Sign::ADD {
            self.pieces.note_newcomer(slot);
        }
        if let Some(schedule) = &mut self.schedule {
            schedule.set(slot, id, sign == Sign::ADD);
        }
    }

    #[inline]
    fn edit_edge(
        &mut self,
        src: Slot,
        dst: Slot,
        at_caller: impl Fn(TimedWeight) -> TimedWeight,
        at_callee: impl Fn(u32) -> u32,
    ) {
        if self.owns(src) {
            self.edit_edge_pair(src, dst, |edges| EdgePair { made: at_caller(edges.made), ..edges });
        }
        if self.owns(dst) {
            self.edit_edge_pair(dst, src, |edges| EdgePair { received: at_callee(edges.received), ..edges });
        }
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

    /// Returns the edge pair as it was.
    fn edit_edge_pair(&mut self, slot: Slot, other: Slot, edit: impl Fn(EdgePair) -> EdgePair) -> EdgePair {
        let ([before, after], common) = self.graph.update_edge_pair(slot, other, edit);
        if after == before {
            return before;
        }
        self.undo.log.record(|| UndoRecord::EdgePair(slot, other, before, common));
        let (vertex, neighbour, is_cut) = (self.vertex_ref(slot), self.vertex_ref(other), !self.owns(other));
        let change = WeightChange { slot, other, before: before.weights(), after: after.weights() };
        if after.is_empty() && common > 0 {
            self.changes.note_dropped_common(slot, other, common);
        }
        let sum = self.counts.sum();
        self.counts.replace_edges(vertex.id, neighbour.id, [before, after], is_cut);
        self.seals.note(slot, sum, self.counts.sum());
        self.journal.record(|| Entry::EdgePair(vertex, neighbour, after));
        let seal_change = self.counts.sum().wrapping_sub(sum);
        self.pieces.note_edges(slot, [vertex.id, neighbour.id], before.is_empty(), after, seal_change);
        self.note_for_copy(|_| MissedChange::EdgePair((vertex, slot), (neighbour, other), after));
        if is_cut && before.is_empty() {
            self.mirrors.add_neighbour(other, slot);
        } else if is_cut && after.is_empty() {
            self.mirrors.remove_neighbour(other, slot);
        }
        self.changes.note_weights(change, self.graph.degree(slot), neighbour.place);
        before
    }

    fn prefetch_slots_for_change(&self, edges: impl Iterator<Item = [Slot; 2]> + Clone) {
        edges.clone().flatten().for_each(|slot| {
            self.prefetch_owned(slot);
            self.lists().prefetch_pointer(slot);
            self.mirrors.prefetch_pointer(slot);
        });
        edges.clone().flatten().for_each(|slot| self.prefetch_page(slot));
        edges.clone().flatten().for_each(|slot| self.prefetch_list(slot));
        edges.flat_map(|[src, dst]| [[src, dst], [dst, src]]).for_each(|[slot, other]| {
            if self.owns(slot) {
                self.lists().prefetch_bucket(slot, other)
            } else {
                self.mirrors.prefetch_bucket(slot, other)
            }
        });
    }

    #[inline]
    fn prefetch_page(&self, slot: Slot) {
        self.index().prefetch_id(slot);
        self.prefetch_place(slot);
        if self.owns(slot) {
            self.lists().prefetch_page(slot);
            self.seals.prefetch(slot);
            self.pieces.prefetch(slot);
        } else {
            self.mirrors.prefetch_page(slot);
        }
    }

    #[inline]
    fn prefetch_list(&self, slot: Slot) {
        if self.owns(slot) { self.lists().prefetch_for_change(slot) } else { self.mirrors.prefetch_for_change(slot) }
    }
}
