//! One program that counts the edges among each vertex's neighbours, on one worker.
//!
//! In a triangle, each corner is credited with the edges of the opposite side. So for each side that a superstep has
//! changed, the end with fewer neighbours sends its list, old and new, to the other end's owner. That worker looks the
//! list up among the other end's neighbours, and credits all three corners of each triangle with the difference. A new
//! contact of a hub therefore costs what the contact's own list is long. A triangle with several changed sides is
//! found from each of them, and credited from the one with the smallest ids.
//!
//! That takes three exchanges, for the sizes, the lists and the credits. A large superstep or a full run takes more,
//! since each carries only a slice. A full run starts from no counts, with every side new.
//!
//! The counts of common neighbours that other programs read are no use here: those ignore directions, and leave out hubs.

mod budget;
mod sides;

use std::hash::Hash;

use itertools::Itertools;
use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_graph::check::CrcHasher;
use tidewater_graph::{Slot, SlotSet};
use tidewater_model::hash::Map;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{Schema, TriangleProgram};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::CREDIT_BYTES_PER_SENT_BYTE;
use tidewater_publish::{Publication, PublicationWriter};

use self::budget::ProbeBudget;
use self::sides::{Side, Sides};
use super::open_ended::{Effort, OpenEnded};
use super::slot_vec::SlotVec;
use super::vertex::OwnedVertex;
use super::view::{Ids, SlotView};
use super::watch::note_progress;
use super::wire::{Keyed, known_slot};

/// The stages, in their order. All workers are in the first that any has not finished.
const SIZES: u32 = 0;
const LISTS: u32 = 1;

/// A slice of lists has at most so many neighbours for each vertex that a slice may have.
const NEIGHBOURS_PER_SLICE_VERTEX: usize = 32;

/// One of a list's neighbours, and whether the list was sent for the side that leads there.
type Listed<Vertex> = (Vertex, Side, bool);

pub(super) struct Triangles<P> {
    program: P,
    /// The program's position in the settings.
    number: u8,
    /// For each owned vertex, the edges among its neighbours. Only this and the budget last from one superstep to the next.
    counts: SlotVec<u64>,

    stage: Option<u32>,
    slice_vertices: usize,
    sides: Sides,
    /// By stage, the vertices that have yet to send anything.
    waiting: [Vec<Slot>; 2],
    /// The sizes of the mirrors at the ends of changed sides.
    sizes: SlotVec<u64>,
    /// What has yet to be added to the counts of vertices, wherever they are.
    credits: Map<Slot, i64>,
    /// The vertices whose rows may have changed.
    stale: SlotSet,
    budget: ProbeBudget,
    writer: PublicationWriter,
}

impl<P: TriangleProgram> Triangles<P> {
    pub(super) fn new(program: P, number: u8, homes: Homes) -> Self {
        Self {
            writer: PublicationWriter::new(program.schema(), homes),
            program,
            number,
            counts: SlotVec::zeroed(),
            stage: None,
            slice_vertices: 0,
            sides: Sides::default(),
            waiting: Default::default(),
            sizes: SlotVec::zeroed(),
            credits: Map::default(),
            stale: SlotSet::default(),
            budget: ProbeBudget::default(),
        }
    }

    fn send_sizes(&mut self, partition: &impl SlotView) -> SendBuffers {
        let (waiting, mut buffers) = (&mut self.waiting[SIZES as usize], SendBuffers::default());
        for slot in waiting.split_off(waiting.len().saturating_sub(self.slice_vertices)) {
            let sides = self.sides.at(slot, partition);
            for rank in other_owners(sides.changed(), partition) {
                buffers.write_plain(rank, &Keyed { id: partition.id(slot), data: sides.size() });
            }
        }
        buffers
    }

    /// Sends a slice of the lists, and looks up those that are needed here. Returns `None` if none is for another worker.
    fn send_lists(&mut self, partition: &impl SlotView) -> Option<SendBuffers> {
        let (mut buffers, mut listed) = (None::<SendBuffers>, 0);
        // The work is the square of a dense vertex's list, and only between slices can it be given up.
        let spent_max = self.budget.next_check();
        while listed < self.slice_vertices * NEIGHBOURS_PER_SLICE_VERTEX
            && self.budget.spent() <= spent_max
            && let Some(slot) = self.waiting[LISTS as usize].pop()
        {
            let (sides, order) = (self.sides.at(slot, partition), self.order(slot, partition));
            let is_larger = |other| self.order(other, partition) > order;
            if !sides.changed().any(is_larger) {
                continue;
            }
            let list =
                Vec::from_iter(sides.all().map(|(other, side)| (other, side, side.has_changed() && is_larger(other))));
            let asked = list.iter().filter(|&&(_, _, is_asked)| is_asked).map(|&(other, ..)| other);
            let mut by_id = Vec::new();
            for rank in other_owners(asked, partition) {
                if by_id.is_empty() {
                    by_id.extend(list.iter().map(|&(other, side, is_asked)| (partition.id(other), side, is_asked)));
                }
                buffers.get_or_insert_default().write(rank, &(partition.id(slot), &by_id));
                listed += list.len();
            }
            listed += list.len();
            let pairs = list.iter().filter(|&&(_, _, is_asked)| is_asked).count() as u64;
            self.budget.spend(pairs, list.len() as u64);
            self.look_up(slot, &list, partition);
        }
        buffers
    }

    /// Of a changed side's two ends, the one that is lower in this order sends its list.
    fn order(&self, slot: Slot, partition: &impl SlotView) -> (u64, VertexId) {
        let size =
            if partition.owns(slot) { self.sides.at(slot, partition).size() } else { self.sizes.view().get(slot) };
        (size, partition.id(slot))
    }

    /// Credits the triangles on each side for which `sender` has sent its list here.
    fn look_up(&mut self, sender: Slot, list: &[Listed<Slot>], partition: &impl SlotView) {
        let ids = |a, b| {
            let (a, b) = (partition.id(a), partition.id(b));
            (a.min(b), a.max(b))
        };
        for &(receiver, base, _) in list.iter().filter(|&&(other, _, is_asked)| is_asked && partition.owns(other)) {
            let (receivers_sides, base_ids) = (self.sides.at(receiver, partition), ids(sender, receiver));
            note_progress();
            for &(third, at_sender, _) in list {
                let comes_first = |end, side: Side| side.has_changed() && ids(end, third) < base_ids;
                if third == receiver || comes_first(sender, at_sender) {
                    continue;
                }
                let at_receiver = receivers_sides.to(third);
                let sides = [at_receiver, at_sender, base];
                let was_whole = sides.iter().all(|side| side.before > 0);
                let is_whole = sides.iter().all(|side| side.after > 0);
                if (was_whole || is_whole) && !comes_first(receiver, at_receiver) {
                    for (corner, opposite) in [sender, receiver, third].into_iter().zip(sides) {
                        let edges = |count, is_whole| if is_whole { i64::from(count) } else { 0 };
                        *self.credits.entry(corner).or_default() +=
                            edges(opposite.after, is_whole) - edges(opposite.before, was_whole);
                    }
                }
            }
        }
    }

    fn send_credits(&mut self, partition: &impl SlotView) -> SendBuffers {
        let mut buffers = SendBuffers::default();
        for (slot, credit) in std::mem::take(&mut self.credits).into_iter().filter(|&(_, it)| it != 0).sorted() {
            buffers.write_plain(partition.place(slot).owner(), &Keyed { id: partition.id(slot), data: credit });
        }
        buffers
    }

    fn write_results(&mut self, partition: &impl SlotView) {
        for slot in self.stale.take_sorted().into_iter().filter(|&slot| partition.exists(slot)) {
            let row =
                self.program.row(&OwnedVertex { partition, slot, reads_activity: false }, self.counts.view().get(slot));
            self.writer.row(partition.id(slot), &row);
        }
        self.sides = Sides::default();
        self.waiting = Default::default();
        self.sizes = SlotVec::zeroed();
    }
}

/// The other workers that own any of these vertices, each once.
fn other_owners(slots: impl Iterator<Item = Slot>, partition: &impl SlotView) -> impl Iterator<Item = Rank> {
    let owners = slots.map(|slot| partition.place(slot).owner());
    owners.filter(|&owner| owner != partition.rank()).sorted_unstable().dedup()
}

/// Each number in a channel, with the slot of its vertex.
fn for_each_number<T: bytemuck::Pod>(
    channel: Channel,
    partition: &impl SlotView,
    inbox: &Inbox,
    mut visit: impl FnMut(Slot, T),
) -> Result<(), EpochError> {
    for batch in inbox.plain_batches::<Keyed<T>>(channel)? {
        partition.index().prefetch(batch.iter().map(|item| item.id), drop);
        for Keyed { id, data } in batch {
            visit(known_slot(partition.index(), id)?, data);
        }
    }
    Ok(())
}

impl<P: TriangleProgram> OpenEnded for Triangles<P> {
    const ROUNDS_MAX: usize = u8::MAX as usize;

    fn schema(&self) -> &Schema {
        self.writer.schema()
    }

    fn begin(&mut self, slice_vertices: usize, partition: &impl SlotView) {
        (self.stage, self.slice_vertices) = (Some(SIZES), slice_vertices);
        self.sides = Sides::of(partition);
        self.budget.begin(self.sides.changed_ends() as u64);
        let vertices = self.sides.vertices(partition);
        partition.created().for_each(|slot| _ = self.counts.set(slot, 0));
        // An edge that has only turned round changes no side, and yet the program can see it in an out-degree.
        let turned =
            partition.weight_changes().filter(|it| (it.before.made > 0) != (it.after.made > 0)).map(|it| it.slot);
        self.stale.extend(vertices.iter().copied().chain(partition.created()).chain(partition.remarked()));
        self.stale.extend(turned);
        self.waiting = [vertices.clone(), vertices];
    }

    fn compute(&mut self, partition: &impl SlotView, outbox: &mut Outbox) {
        match self.stage {
            None => return,
            Some(SIZES) => outbox.post(Channel::Sizes(self.number), self.send_sizes(partition)),
            Some(_) => {
                if let Some(lists) = self.send_lists(partition) {
                    outbox.post(Channel::Lists(self.number), lists);
                    // Their receivers will have credits to send.
                    outbox.propose_least(self.number, LISTS);
                }
                outbox.post(Channel::Credits(self.number), self.send_credits(partition));
            }
        }
        if let Some(stage) = self.waiting.iter().position(|waiting| !waiting.is_empty()) {
            outbox.propose_least(self.number, stage as u32);
        }
    }

    fn absorb(&mut self, partition: &impl SlotView, inbox: &Inbox) -> Result<(), EpochError> {
        if self.stage.is_none() {
            return Ok(());
        }
        for_each_number(Channel::Sizes(self.number), partition, inbox, |slot, size| _ = self.sizes.set(slot, size))?;
        for_each_number(Channel::Credits(self.number), partition, inbox, |slot, credit| {
            self.counts.set(slot, self.counts.view().get(slot).wrapping_add_signed(credit));
            self.stale.insert(slot);
        })?;
        let (index, mut list) = (partition.index(), Vec::new());
        for item in inbox.items::<(VertexId, Vec<Listed<VertexId>>)>(Channel::Lists(self.number)) {
            let (_, (sender, by_id)) = item?;
            index.prefetch(by_id.iter().map(|&(id, ..)| id), drop);
            list.clear();
            // A vertex that is not known here neither is nor was a neighbour of any vertex here.
            list.extend(by_id.into_iter().filter_map(|(id, side, is_asked)| Some((index.slot(id)?, side, is_asked))));
            self.look_up(known_slot(index, sender)?, &list, partition);
        }
        self.stage = inbox.least(self.number);
        if self.stage.is_none() {
            self.write_results(partition);
        }
        Ok(())
    }

    fn effort(&self) -> Effort {
        Effort { is_unfinished: self.stage.is_some(), is_overworked: self.budget.is_overspent(), ..Effort::default() }
    }

    fn growth_bytes(&self, inbox: &Inbox) -> u64 {
        inbox.bytes(Channel::Lists(self.number)) * CREDIT_BYTES_PER_SENT_BYTE
    }

    fn take_publication(&mut self) -> Result<Publication, EpochError> {
        self.writer.take()
    }

    fn pack(&mut self, departing: &[Slot], partition: &impl SlotView, outbox: &mut Outbox) {
        let mut buffers = SendBuffers::default();
        for &slot in departing {
            let item = Keyed { id: partition.id(slot), data: self.counts.view().get(slot) };
            buffers.write_plain(partition.place(slot).owner(), &item);
        }
        outbox.post(Channel::MigratedState(self.number), buffers);
    }

    fn unpack(&mut self, partition: &impl SlotView, inbox: &Inbox) -> Result<(), EpochError> {
        let channel = Channel::MigratedState(self.number);
        for_each_number(channel, partition, inbox, |slot, count| _ = self.counts.set(slot, count))
    }

    fn send_buckets(&mut self, peers: &Peers, _outbox: &mut Outbox) {
        let homes = &peers.homes();
        self.writer.set_homes(homes);
    }

    fn ensure_layout(&self) {
        self.counts.ensure_layout();
    }

    fn hash_settings(&self, state: &mut CrcHasher) {
        self.program.hash_settings(state);
        (self.number, self.schema()).hash(state);
    }
}
