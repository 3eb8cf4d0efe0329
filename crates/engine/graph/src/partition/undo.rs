//! Taking a partition back to where it was last settled.
//!
//! Every vertex and mirror gets back the slot that it had, so whatever else is kept by slot can be undone by itself.
//! Undoing goes through the ordinary edits, and so the counts, the seals and the pieces follow.

use tidewater_model::Mark;
use tidewater_model::hash::mix_all;

use super::{Partition, VertexRef};
use crate::activities::ActivityPatch;
use crate::clock::Clock;
use crate::counts::Sign;
use crate::{CannotUndo, Counts, EdgePair, Journal, MigratedVertex, Place, Slot, SlotSet, UndoLog, UndoStep};

/// What one change replaced.
#[derive(Debug)]
pub(super) enum UndoRecord {
    /// An owned vertex's edge pair with a neighbour, and its count of common neighbours.
    EdgePair(Slot, Slot, EdgePair, u8),
    Common(Slot, Slot, u8),
    Mark(Slot, Option<Mark>),
    /// The patch that gives the old activity.
    Activity(Slot, ActivityPatch),
    Place(Slot, Place),
    /// The slot was free.
    Admitted(Slot),
    Freed(Slot, VertexRef),
    /// The slot came to be owned, with nothing in it.
    Owned(Slot),
    /// It ceased to be, likewise.
    Disowned(Slot),
    Arrived(Slot),
    Departed(Slot, Box<MigratedVertex>),
}

/// A partition's way back.
#[derive(Debug, Default)]
pub(super) struct PartitionUndo {
    pub(super) log: UndoLog<UndoRecord>,
    /// The slots that have ceased to be owned since the partition was settled.
    formerly_owned: SlotSet,
    counts: Counts,
    clock: Clock,
    arrived_load: u64,
}

impl PartitionUndo {
    pub(super) fn note_compaction(&mut self) {
        self.log.note_compaction();
        self.arrived_load = 0;
    }

    pub(super) fn note_disowned(&mut self, slot: Slot) {
        if self.log.is_recording() {
            self.formerly_owned.insert(slot);
        }
    }
}

impl Partition {
    /// Settles this partition, which must be committed, or takes it back. Undoing abandons a compaction, and also
    /// the journal, since the first checkpoint after a repair is a base.
    ///
    /// ```
    /// # use tidewater_graph::{Graph, Partition, Place, UndoStep, VertexRef};
    /// # use tidewater_model::Mark;
    /// let vertex = VertexRef { id: 7, place: Place::new(0, false) };
    /// let mut partition = Partition::new(Graph::new(0), None);
    /// partition.set_mark(vertex, Some(Mark::Flagged));
    /// partition.commit();
    /// partition.undo_step(UndoStep::Settle { bytes_max: 1 << 20 })?;
    ///
    /// partition.set_mark(vertex, None);
    /// partition.commit();
    /// assert_eq!(partition.index().slot(7), None);
    /// partition.undo_step(UndoStep::Undo)?;
    /// assert!(partition.index().slot(7).is_some_and(|slot| partition.is_flagged(slot)));
    /// # Ok::<(), tidewater_graph::CannotUndo>(())
    /// ```
    pub fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        if step == UndoStep::Undo {
            self.abandon_compaction();
            self.journal = Journal::default();
        }
        self.undo.log = std::mem::take(&mut self.undo.log).step(step, |record| self.restore(record))?;
        self.undo.formerly_owned.clear();
        match step {
            UndoStep::Settle { bytes_max } => {
                assert!(
                    bytes_max == 0 || self.changes.touched.as_slice().is_empty(),
                    "only a committed partition is settled"
                );
                self.undo.counts = self.counts;
                self.undo.clock = self.clock();
                self.undo.arrived_load = self.arrived_load;
                Ok(())
            }
            UndoStep::Undo => {
                self.changes.clear();
                self.mirrors.forget_unused();
                self.graph.set_clock(self.undo.clock);
                self.arrived_load = self.undo.arrived_load;
                // Only a commit keeps this count exact. The others follow each edit, and so they check the records.
                self.counts.count_vertices(Sign::REMOVE, self.counts.vertices);
                self.counts.count_vertices(Sign::ADD, self.undo.counts.vertices);
                (self.counts == self.undo.counts).then_some(()).ok_or(CannotUndo::Mismatch)
            }
        }
    }

    /// Whether a slot is owned, or may be so again after undoing.
    #[inline]
    pub fn owns_or_may_regain(&self, slot: Slot) -> bool {
        self.owns(slot) || self.undo.formerly_owned.contains(slot)
    }

    /// A hash of all that undoing must bring back, for tests. It reads the whole partition.
    pub fn undo_digest(&self) -> u64 {
        let of_slot = |slot: Slot| {
            let mut contents = Counts::default();
            contents.count_contents(&self.graph, slot);
            let counts = self.neighbour_slice(slot);
            let counts = counts.with_common().map(|(other, _, count)| mix_all([other.into(), count.into()]));
            let readers = self.mirror_neighbours(slot).map(|owned| mix_all([owned.into()]));
            let lists = counts.chain(readers).fold(0, u64::wrapping_add);
            let place = self.place(slot).to_bits();
            mix_all([slot.into(), self.id(slot), place.into(), self.owns(slot).into(), contents.seal(), lists])
        };
        let scheduled = self.schedule.iter().flat_map(|schedule| schedule.ticking(0..u32::MAX));
        let whole = mix_all([self.counts.vertices, self.counts.seal(), self.stream_time().into()]);
        let slots = self.index().slots_from(0).map(of_slot);
        slots.chain(scheduled.map(|slot| mix_all([slot.into()]))).fold(whole, u64::wrapping_add)
    }

    fn restore(&mut self, record: UndoRecord) {
        match record {
            UndoRecord::EdgePair(slot, other, edges, common) => {
                self.edit_edge_pair(slot, other, |_| edges);
                self.graph.set_common(slot, other, common);
            }
            UndoRecord::Common(slot, other, count) => self.graph.set_common(slot, other, count),
            UndoRecord::Mark(slot, mark) => self.set_mark(self.vertex_ref(slot), mark),
            UndoRecord::Activity(slot, patch) => self.patch_activity(slot, &patch),
            UndoRecord::Place(slot, place) => self.set_place(slot, place),
            UndoRecord::Admitted(slot) => self.graph.free(&[slot]),
            UndoRecord::Freed(slot, vertex) => self.graph.readmit(slot, vertex),
            UndoRecord::Owned(slot) => self.disown_empty(slot),
            UndoRecord::Disowned(slot) => self.own_empty(slot),
            UndoRecord::Arrived(slot) => self.remove_vertex(slot),
            UndoRecord::Departed(slot, migrated) => self.insert_vertex(slot, &migrated),
        }
    }
}
