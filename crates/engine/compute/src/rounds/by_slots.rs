//! Programs that converge or count triangles, which run on the driving thread and see all lanes as one graph.

use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Inbox, Outbox, Peers};
use tidewater_graph::SlotSet;
use tidewater_lanes::check::CrcHasher;
use tidewater_lanes::{Head, Place, Slot, Store};
use tidewater_model::{Activity, Rank, VertexId, Weights};
use tidewater_programs::Schema;
use tidewater_protocol::error::EpochError;
use tidewater_publish::Publication;
use tidewater_shard::apply::{Changes, Shard, TieEdit};

use super::{Computation, Step};
use crate::rounds::open_ended::{Effort, OpenEnded};
use crate::rounds::view::{Ids, SlotView, WeightChange};

pub(crate) struct BySlots<T> {
    program: T,
    superstep: Superstep,
}

#[derive(Default)]
struct Superstep {
    is_full_run: bool,
    /// Until round 0 has ended, a mirror still lists the vertices whose ties with it have gone.
    is_swept: bool,
    /// Empty in a full run.
    created: SlotSet,
}

impl<T> BySlots<T> {
    pub(crate) fn new(program: T) -> Self {
        Self { program, superstep: Superstep::default() }
    }
}

impl Superstep {
    fn view<'a>(&'a self, store: &'a Store, changes: &'a [Changes]) -> View<'a> {
        View { store, changes, superstep: self }
    }
}

impl<T: OpenEnded> Computation for BySlots<T> {
    fn schema(&self) -> &Schema {
        self.program.schema()
    }

    fn fixed_rounds(&self) -> usize {
        1
    }

    fn rounds_max(&self) -> usize {
        T::ROUNDS_MAX
    }

    fn slot_bytes(&self) -> u64 {
        tidewater_protocol::memory::program_slot_bytes(None, self.schema())
    }

    fn begin(&mut self, slice_vertices: usize, shard: &Shard) {
        self.superstep.is_full_run = shard.is_everything();
        if !self.superstep.is_full_run {
            self.superstep.created.extend(shard.changes().iter().flat_map(|changes| &changes.created).copied());
        }
        self.program.begin(slice_vertices, &self.superstep.view(shard.store(), shard.changes()));
    }

    fn effort(&self) -> Effort {
        self.program.effort()
    }

    fn compute(&mut self, _step: &Step, shard: &Shard, outbox: &mut Outbox) {
        self.program.compute(&self.superstep.view(shard.store(), shard.changes()), outbox);
    }

    fn absorb(&mut self, step: &Step, store: &mut Store, changes: &[Changes], inbox: &Inbox) -> Result<(), EpochError> {
        self.superstep.is_swept = step.round > 0 || self.superstep.is_full_run;
        self.program.absorb(&self.superstep.view(store, changes), inbox)
    }

    fn growth_bytes(&self, inbox: &Inbox) -> u64 {
        self.program.growth_bytes(inbox)
    }

    fn finish(&mut self, _is_full_run: bool) -> Result<Publication, EpochError> {
        self.superstep.is_full_run = false;
        self.superstep.created.clear();
        self.program.ensure_layout();
        self.program.take_publication()
    }

    fn pack(&mut self, departing: &[Slot], store: &Store, outbox: &mut Outbox) {
        self.program.pack(departing, &self.superstep.view(store, &[]), outbox);
    }

    fn unpack(&mut self, store: &mut Store, inbox: &Inbox) -> Result<(), EpochError> {
        self.program.unpack(&self.superstep.view(store, &[]), inbox)
    }

    fn send_buckets(&mut self, peers: &Peers, outbox: &mut Outbox) {
        self.program.send_buckets(peers, outbox);
    }

    fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.program.take_over(inbox);
        Ok(())
    }

    fn hash_settings(&self, state: &mut CrcHasher) {
        self.program.hash_settings(state);
    }
}

/// Ties that have gone are left out, and whatever is read is checked.
struct View<'a> {
    store: &'a Store,
    changes: &'a [Changes],
    superstep: &'a Superstep,
}

impl View<'_> {
    #[inline(always)]
    fn head(&self, slot: Slot) -> &Head {
        self.store.head(slot).check()
    }

    #[inline(always)]
    fn degrees(&self, slot: Slot) -> tidewater_lanes::Degrees {
        self.head(slot);
        self.store.lane(slot).degrees(slot)
    }
}

impl Ids for Store {
    fn slot_count(&self) -> Slot {
        Store::slot_count(self)
    }

    fn is_used(&self, slot: Slot) -> bool {
        self.used_head(slot).is_some()
    }

    #[inline(always)]
    fn id(&self, slot: Slot) -> VertexId {
        self.head(slot).check().id()
    }

    #[inline]
    fn slot(&self, id: VertexId) -> Option<Slot> {
        self.find(id)
    }

    #[inline(always)]
    fn prefetch_id(&self, slot: Slot) {
        self.lane(slot).fetch_head(slot);
    }

    #[inline]
    fn prefetch(&self, ids: impl Iterator<Item = VertexId> + Clone, also: impl FnMut(Slot)) {
        ids.clone().for_each(|id| self.lane_of_id(id).fetch_bucket(id));
        ids.filter_map(|id| self.lane_of_id(id).fetch_guess(id)).for_each(also);
    }
}

impl SlotView for View<'_> {
    #[inline(always)]
    fn index(&self) -> &impl Ids {
        self.store
    }

    #[inline(always)]
    fn rank(&self) -> Rank {
        self.store.rank()
    }

    #[inline(always)]
    fn place(&self, slot: Slot) -> Place {
        self.head(slot).place()
    }

    #[inline(always)]
    fn owns(&self, slot: Slot) -> bool {
        self.head(slot).is_owned()
    }

    fn owned(&self) -> impl Iterator<Item = Slot> {
        (0..self.store.slot_count()).filter(|&slot| self.store.used_head(slot).is_some_and(|it| it.check().is_owned()))
    }

    #[inline]
    fn exists(&self, slot: Slot) -> bool {
        self.owns(slot) && self.store.lane(slot).exists(slot)
    }

    #[inline]
    fn is_flagged(&self, slot: Slot) -> bool {
        self.head(slot).is_flagged()
    }

    #[inline]
    fn is_cleared(&self, slot: Slot) -> bool {
        self.head(slot).is_cleared()
    }

    #[inline]
    fn degree(&self, slot: Slot) -> usize {
        self.degrees(slot).all as usize
    }

    #[inline]
    fn out_degree(&self, slot: Slot) -> u32 {
        self.degrees(slot).outgoing
    }

    #[inline]
    fn in_degree(&self, slot: Slot) -> u32 {
        self.degrees(slot).incoming
    }

    fn activity(&self, slot: Slot) -> Activity<'_> {
        self.store.lane(slot).activity(slot)
    }

    #[inline(always)]
    fn neighbours(&self, slot: Slot) -> impl Iterator<Item = (Slot, Weights)> {
        let lane = self.store.lane(slot);
        lane.check(slot);
        lane.ties(slot).iter().filter(|tie| !tie.is_gone()).map(move |tie| (tie.other, lane.weights(slot, tie)))
    }

    #[inline]
    fn weights(&self, slot: Slot, other: Slot) -> Weights {
        let lane = self.store.lane(slot);
        let Some(at) = lane.find_tie(slot, other) else { return Weights::default() };
        lane.check_at(slot, at);
        lane.weights(slot, lane.ties(slot).get(at))
    }

    fn for_each_mirror_neighbour(&self, mirrors: &[Slot], mut visit: impl FnMut(usize, Slot)) {
        let mut position = 0;
        for [far, near, now] in staged(mirrors, 8) {
            far.into_iter().for_each(|&mirror| self.prefetch_place(mirror));
            near.into_iter().for_each(|&mirror| self.store.lane(mirror).fetch_ties(mirror));
            let Some(&mirror) = now else { continue };
            self.store.lane(mirror).check(mirror);
            let tied = self.store.lane(mirror).tied(mirror).iter().copied();
            let is_neighbour =
                |&slot: &Slot| self.superstep.is_swept || self.weights(slot, mirror) != Weights::default();
            tied.filter(is_neighbour).for_each(|slot| visit(position, slot));
            position += 1;
        }
    }

    #[inline(always)]
    fn prefetching(&self, slots: &[Slot], also: impl Fn(Slot)) -> impl Iterator<Item = Slot> {
        self.store.prefetching(slots, also)
    }

    #[inline(always)]
    fn prefetch_place(&self, slot: Slot) {
        self.store.prefetch_id(slot);
    }

    #[inline]
    fn is_everything(&self) -> bool {
        self.superstep.is_full_run
    }

    fn created(&self) -> impl Iterator<Item = Slot> {
        self.changes.iter().flat_map(|changes| &changes.created).copied()
    }

    #[inline]
    fn is_created(&self, slot: Slot) -> bool {
        self.superstep.is_full_run || self.superstep.created.contains(slot)
    }

    fn remarked(&self) -> impl Iterator<Item = Slot> {
        self.changes.iter().flat_map(|changes| &changes.remarked).copied()
    }

    fn vanished(&self) -> impl Iterator<Item = Slot> {
        self.changes.iter().flat_map(|changes| &changes.vanished).copied()
    }

    fn weight_changes(&self) -> impl Iterator<Item = WeightChange> {
        let edits = self.changes.iter().flat_map(|changes| &changes.ties);
        edits.map(|&TieEdit { slot, other, before, after, .. }| WeightChange { slot, other, before, after })
    }
}
