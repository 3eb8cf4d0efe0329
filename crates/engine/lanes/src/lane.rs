//! One lane's vertices: their slots and heads. The modules below have their blocks.

mod activities;
mod calls;
mod copies;
mod lists;
mod mirrors;
#[cfg(test)]
pub(crate) mod tests;
mod undo;
mod upkeep;

use tidewater_model::{Mark, VertexId, Window};

pub use self::calls::{Edit, Edited};
use self::copies::Copies;
pub(crate) use self::copies::PastLane;
use self::undo::{Record, Undo};
pub use self::upkeep::Bytes;
use crate::arena::Arena;
use crate::heavy::Heavy;
use crate::index::{Entries, Index};
use crate::long::LongLists;
use crate::{Checked, Head, Layout, Place, Slot, Table, ensure_parity, fetch, flag};

/// The vertices of one worker whose ids hash to one lane. Its methods take slots of this lane only.
///
/// Reading checks nothing, unless a method says so. So [`Lane::check`] comes before a vertex is computed with.
// Two threads' lanes must not share a line, nor the pair of lines that a processor fetches together.
#[repr(align(128))]
pub struct Lane {
    number: usize,
    layout: Layout,
    window: Option<Window>,
    /// Zero without a window. Scrubbing compares them.
    window_length: Checked<u32>,
    heads: Table<Head>,
    index: Index,
    /// The numbers of the free slots.
    free: Vec<u32>,
    lists: Arena<u32>,
    longs: LongLists,
    heavy: Heavy,
    activities: Arena<u64>,
    copies: Copies,
    undo: Undo,
    /// The next heads that an evacuation and the scrubbing will look at.
    evacuated: Option<usize>,
    scrubbed: usize,
}

impl Lane {
    pub(crate) fn new(number: usize, layout: Layout, window: Option<Window>) -> Self {
        Self {
            number,
            layout,
            window,
            window_length: Checked::new(window.map_or(0, Window::length)),
            heads: Table::default(),
            index: Index::default(),
            free: Vec::new(),
            lists: Arena::new(),
            longs: LongLists::default(),
            heavy: Heavy::default(),
            activities: Arena::new(),
            copies: Copies::default(),
            undo: Undo::default(),
            evacuated: None,
            scrubbed: 0,
        }
    }

    /// Which lane it is.
    #[inline(always)]
    pub fn number(&self) -> usize {
        self.number
    }

    /// How ids and slots are shared out.
    #[inline(always)]
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The window, if there is one.
    #[inline(always)]
    pub fn window(&self) -> Option<Window> {
        self.window
    }

    /// A slot's number in this lane, which is dense.
    #[inline(always)]
    pub fn local(&self, slot: Slot) -> usize {
        debug_assert_eq!(self.layout.lane_of(slot), self.number, "the slot is another lane's");
        self.layout.local(slot)
    }

    /// The slot with a number.
    #[inline(always)]
    pub fn slot(&self, local: usize) -> Slot {
        self.layout.slot(self.number, local)
    }

    /// The heads by their numbers, those of free slots included.
    #[inline(always)]
    pub fn heads(&self) -> &[Head] {
        &self.heads
    }

    /// One slot's.
    #[inline(always)]
    pub fn head(&self, slot: Slot) -> &Head {
        &self.heads[self.local(slot)]
    }

    /// The slots in use, in order.
    pub fn slots(&self) -> impl Iterator<Item = Slot> + Clone {
        self.slots_with(flag::USED)
    }

    /// The owned ones.
    pub fn owned(&self) -> impl Iterator<Item = Slot> + Clone {
        self.slots_with(flag::OWNED)
    }

    /// Those that have any of some flags.
    pub fn slots_with(&self, flags: u16) -> impl Iterator<Item = Slot> + Clone {
        self.heads.iter().enumerate().filter(move |(_, head)| head.has(flags)).map(|(local, _)| self.slot(local))
    }

    /// How many are in use.
    pub fn used_count(&self) -> usize {
        self.index.len()
    }

    /// Prepares for [`Lane::fetch_guess`].
    #[inline(always)]
    pub fn fetch_bucket(&self, id: VertexId) {
        self.index.fetch_bucket(id);
    }

    /// Prepares for [`Lane::find`]. Returns what is nearly always the id's slot, which is good only for prefetching.
    #[inline(always)]
    pub fn fetch_guess(&self, id: VertexId) -> Option<Slot> {
        self.index.guess(id).map(|local| self.slot(local)).inspect(|&slot| self.fetch_head(slot))
    }

    /// Prepares for anything to do with a slot.
    #[inline(always)]
    pub fn fetch_head(&self, slot: Slot) {
        fetch(self.heads.as_ptr().wrapping_add(self.layout.local(slot)));
    }

    /// The slot of a vertex, owned or mirrored.
    #[inline(always)]
    pub fn find(&self, id: VertexId) -> Option<Slot> {
        let heads = &self.heads[..];
        let has_id = |local: usize| {
            let is_it = heads[local].id == id && heads[local].is_used();
            if !is_it {
                heads[local].check();
            }
            is_it
        };
        self.index.find(id, has_id).map(|local| self.slot(local))
    }

    /// The same, and whether it is new. A new one is a mirror with this place. An old one keeps its place.
    #[inline(always)]
    pub fn find_or_insert(&mut self, id: VertexId, place: Place) -> (Slot, bool) {
        match self.find(id) {
            Some(slot) => (slot, false),
            None => (self.insert(id, place), true),
        }
    }

    /// Makes room in the index for so many vertices and mirrors in all.
    pub fn reserve(&mut self, count: usize) {
        self.index.reserve(count, ids(&self.heads));
    }

    /// Frees a slot with all that it has. No tie and no mirror's list may still name it.
    pub fn free(&mut self, slot: Slot) {
        let (local, head) = (self.local(slot), *self.head(slot).check());
        assert!(head.is_used(), "a slot is freed once");
        self.make_mirror(slot);
        self.drop_tied(slot);
        let flags = self.head(slot).flags;
        self.undo.record(|| Record::Freed { slot, id: head.id, place: head.place, flags });
        self.before_slot_is_freed(slot);
        self.index.replace(head.id, local, None);
        self.heads[local] = Head::default();
        self.free.push(local as u32);
    }

    /// Notes where a vertex is to be. It moves no edges.
    #[inline]
    pub fn set_place(&mut self, slot: Slot, place: Place) {
        if self.head(slot).place != place {
            self.record_head(slot);
            self.before_head_changes(slot);
            self.edit_head(slot, |head| head.place = place);
        }
    }

    /// Flags, clears or unflags an owned vertex.
    pub fn set_mark(&mut self, slot: Slot, mark: Option<Mark>) {
        assert!(self.head(slot).is_owned(), "only an owned vertex has a mark");
        let bits = match mark {
            Some(Mark::Flagged) => flag::FLAGGED,
            Some(Mark::Cleared) => flag::CLEARED,
            None => 0,
        };
        if self.head(slot).mark() != mark {
            self.record_head(slot);
            self.before_head_changes(slot);
            self.edit_head(slot, |head| head.flags = head.flags & !(flag::FLAGGED | flag::CLEARED) | bits);
        }
    }

    /// Makes a mirror an owned vertex that has nothing yet. Its list is dropped. An owned one stays as it is.
    pub fn make_owned(&mut self, slot: Slot) {
        if !self.head(slot).is_owned() {
            assert!(self.head(slot).is_used(), "a free slot has no vertex");
            self.drop_tied(slot);
            self.record_head(slot);
            self.before_head_changes(slot);
            self.edit_head(slot, |head| head.flags |= flag::OWNED);
        }
    }

    /// Makes an owned vertex a mirror with an empty list. Its ties, mark and activity are dropped. A mirror stays as it is.
    pub fn make_mirror(&mut self, slot: Slot) {
        if self.head(slot).is_owned() {
            self.set_ties(slot, &[]);
            self.set_stored(slot, &[]);
            self.record_head(slot);
            self.before_head_changes(slot);
            self.edit_head(slot, |head| head.flags &= !(flag::OWNED | flag::FLAGGED | flag::CLEARED));
        }
    }

    /// Makes the [flags](flag) in `mask` those of `bits`.
    #[inline(always)]
    pub fn set_flags(&mut self, slot: Slot, mask: u16, bits: u16) {
        assert!(mask & flag::OF_STORE == 0);
        if self.undo.has_derived() && (self.head(slot).flags ^ bits) & mask != 0 {
            self.record_head(slot);
        }
        self.edit_head(slot, |head| head.flags = head.flags & !mask | bits & mask);
    }

    /// Whether an owned slot has what makes a vertex: an edge, a flag, or an activity that stands for edges.
    #[inline]
    pub fn exists(&self, slot: Slot) -> bool {
        let head = self.head(slot);
        head.is_flagged() || self.degrees(slot).all > 0 || (head.has_stored() && self.activity(slot).stands())
    }

    /// Whether it has anything to remember. One that only is cleared or has an activity is no vertex, but it keeps its
    /// owner, and is saved and moved like one.
    #[inline]
    pub fn is_remembered(&self, slot: Slot) -> bool {
        self.head(slot).is_cleared() || self.head(slot).has_stored() || self.exists(slot)
    }

    #[inline(always)]
    fn edit_head(&mut self, slot: Slot, edit: impl FnOnce(&mut Head)) {
        let local = self.local(slot);
        self.heads[local].edit(edit);
    }

    #[inline(never)]
    fn insert(&mut self, id: VertexId, place: Place) -> Slot {
        assert_eq!(self.layout.lane_of_id(id), self.number, "the vertex is another lane's");
        let local = self.free.pop().map_or(self.heads.len(), |local| local as usize);
        assert!(local < self.layout.locals_max(), "a worker holds too many vertices; add workers");
        self.heads.grow(local + 1);
        ensure_parity(self.heads[local] == Head::default());
        let slot = self.slot(local);
        self.undo.record(|| Record::Inserted { slot });
        self.before_head_changes(slot);
        self.index.insert(id, local, ids(&self.heads));
        self.edit_head(slot, |head| (head.id, head.place, head.flags) = (id, place, flag::USED));
        slot
    }
}

/// What the index of some heads has.
fn ids(heads: &[Head]) -> impl Entries {
    heads.iter().enumerate().filter(|(_, head)| head.check().is_used()).map(|(local, head)| (head.id, local))
}
