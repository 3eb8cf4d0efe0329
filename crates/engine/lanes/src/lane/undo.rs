//! Taking a lane back to the state in which it was last settled, wherever the work on it was dropped.
//!
//! Each write notes what it has replaced, and undoing makes the opposite writes, newest first. So snapshots get their
//! copies as for any write, and every vertex gets its old slot, by which the programs know it.

use tidewater_model::VertexId;

use super::{Edit, Lane};
use crate::{CannotUndo, EdgePair, Place, Slot, Tie, UndoLog, UndoStep, ensure_parity, flag};

/// An emptied list of bytes keeps this much of its room.
const KEPT_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Undo {
    log: UndoLog<Record>,
    /// What the [`Record::Stored`] had, end to end.
    stored: Vec<u8>,
    /// Whether the users' flags and the ties' counts and bits are recorded too.
    has_derived: bool,
}

/// What a write has replaced.
pub(super) enum Record {
    Inserted { slot: Slot },
    Freed { slot: Slot, id: VertexId, place: Place, flags: u16 },
    Head { slot: Slot, place: Place, flags: u16 },
    Pushed { slot: Slot, other: Slot },
    Removed { slot: Slot, tie: Tie },
    Calls { slot: Slot, tie: Tie },
    HeavyCalls { slot: Slot, other: Slot, edges: Box<EdgePair> },
    Meta { slot: Slot, tie: Tie },
    Ties { slot: Slot, ties: Box<[(Slot, EdgePair, u8, u16)]> },
    Stored { slot: Slot, length: usize },
    Link { mirror: Slot, owned: Slot, was_tied: bool },
    Tied { mirror: Slot, tied: Box<[Slot]> },
}

impl Undo {
    #[inline(always)]
    pub(super) fn record(&mut self, record: impl FnOnce() -> Record) {
        self.log.record(record);
    }

    #[inline(always)]
    pub(super) fn has_derived(&self) -> bool {
        self.has_derived
    }
}

impl Lane {
    /// Makes the present state the one to which [`Lane::undo`] goes back, as long as the records fit in `bytes_max`.
    pub fn settle(&mut self, bytes_max: usize) {
        let Undo { log, stored, has_derived } = &mut self.undo;
        *log = std::mem::take(log).step(UndoStep::Settle { bytes_max }, drop).expect("only undoing can fail");
        stored.clear();
        stored.shrink_to(KEPT_BYTES);
        *has_derived = bytes_max > 0;
    }

    /// From now until the next [`Lane::settle`], only the graph can be undone. The [flags](flag) of its users and the
    /// ties' counts and bits cannot. A full run writes all of those.
    pub fn stop_recording_derived(&mut self) {
        self.undo.has_derived = false;
    }

    /// Goes back to the state that was last settled, but for the order of ties. Returns whether that includes what is
    /// [derived](Lane::stop_recording_derived).
    pub fn undo(&mut self) -> Result<bool, CannotUndo> {
        let Undo { log, mut stored, has_derived } = std::mem::take(&mut self.undo);
        let log = log.step(UndoStep::Undo, |record| self.restore(record, &mut stored))?;
        self.undo = Undo { log, stored, has_derived };
        Ok(has_derived)
    }

    fn restore(&mut self, record: Record, stored: &mut Vec<u8>) {
        match record {
            Record::Inserted { slot } => self.free(slot),
            Record::Freed { slot, id, place, flags } => {
                // The last slot to be freed is the first to be used again.
                ensure_parity(self.find_or_insert(id, place) == (slot, true));
                self.edit_head(slot, |head| head.flags = flags);
            }
            Record::Head { slot, place, flags } => {
                if flags & flag::OWNED == 0 {
                    self.make_mirror(slot)
                } else {
                    self.make_owned(slot)
                }
                self.before_head_changes(slot);
                self.edit_head(slot, |head| (head.place, head.flags) = (place, flags));
            }
            Record::Pushed { slot, other } => self.remove_tie(slot, self.recorded_tie(slot, other)),
            Record::Removed { slot, tie } => {
                let at = self.push_tie(slot, tie.other, tie.meta);
                self.set_common(slot, at, tie.common());
            }
            Record::Calls { slot, tie } => {
                let edges = tie.light_edge_pair(self.window.is_some());
                self.edit_calls(slot, self.recorded_tie(slot, tie.other), Edit::Set(edges));
            }
            Record::HeavyCalls { slot, other, edges } => {
                self.edit_calls(slot, self.recorded_tie(slot, other), Edit::Set(*edges));
            }
            Record::Meta { slot, tie } => {
                let at = self.recorded_tie(slot, tie.other);
                self.set_common(slot, at, tie.common());
                self.set_tie_bits(slot, at, Tie::BITS, tie.meta);
            }
            Record::Ties { slot, ties } => self.set_ties(slot, &ties),
            Record::Stored { slot, length } => {
                let start = stored.len() - length;
                self.set_stored(slot, &stored[start..]);
                stored.truncate(start);
            }
            Record::Link { mirror, owned, was_tied: true } => self.add_tied(mirror, owned),
            Record::Link { mirror, owned, was_tied: false } => ensure_parity(self.remove_tied(mirror, owned)),
            Record::Tied { mirror, tied } => self.set_tied(mirror, &tied),
        }
    }

    fn recorded_tie(&self, slot: Slot, other: Slot) -> usize {
        let at = self.find_tie(slot, other);
        ensure_parity(at.is_some());
        at.unwrap_or_default()
    }

    #[inline(always)]
    pub(super) fn record_head(&mut self, slot: Slot) {
        let head = *self.head(slot);
        self.undo.record(|| Record::Head { slot, place: head.place, flags: head.flags });
    }

    #[inline(always)]
    pub(super) fn record_calls(&mut self, slot: Slot, tie: Tie) {
        if tie.is_heavy() {
            let edges = || Box::new(self.heavy.get(slot, tie.other));
            let record = || Record::HeavyCalls { slot, other: tie.other, edges: edges() };
            self.undo.log.record_with_heap(size_of::<EdgePair>(), record);
        } else {
            self.undo.record(|| Record::Calls { slot, tie });
        }
    }

    pub(super) fn record_ties(&mut self, slot: Slot) {
        if self.undo.log.is_recording() {
            let whole = |tie: Tie| (tie.other, self.edge_pair(slot, tie), tie.common(), tie.meta);
            let ties = Box::from_iter(self.ties(slot).iter().map(whole));
            self.undo.log.record_with_heap(size_of_val::<[_]>(&ties), || Record::Ties { slot, ties });
        }
    }

    pub(super) fn record_tied(&mut self, mirror: Slot) {
        if self.undo.log.is_recording() {
            let tied = Box::<[Slot]>::from(self.tied(mirror));
            self.undo.log.record_with_heap(size_of_val(&*tied), || Record::Tied { mirror, tied });
        }
    }

    /// The bytes are not checked here. The graph's checksums are, after undoing.
    #[inline(always)]
    pub(super) fn record_stored(&mut self, slot: Slot) {
        if self.undo.log.is_recording() {
            let head = *self.head(slot);
            let bytes = super::activities::unchecked(&self.activities, &head);
            self.undo.stored.extend_from_slice(bytes);
            self.undo.log.record_with_heap(bytes.len(), || Record::Stored { slot, length: bytes.len() });
        }
    }
}
