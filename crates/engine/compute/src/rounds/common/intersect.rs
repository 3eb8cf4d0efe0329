//! Finding the triangles that a changed pair makes or breaks, from the neighbours of its two ends.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::SendBuffers;
use tidewater_exchange::sorting::staged;
use tidewater_lanes::{Lane, Place, Slot, Store, Tie, prefetch_all};
use tidewater_model::format::FormatError;
use tidewater_model::hash::mix;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::TriangleLimit;
use tidewater_protocol::error::EpochError;
use tidewater_shard::apply::REFILLED;

use super::eligibility::eligibility;
use super::presence::Presence;
use crate::rounds::phases::{CheckedHeads, known};

/// What to add, modulo 256, to the count that a vertex keeps in its tie with another.
#[derive(Clone, Copy)]
pub(super) struct Difference {
    pub slot: Slot,
    pub other: Slot,
    pub change: u8,
}

/// The graph before a superstep's updates and after them, seen at once.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub store: &'a Store,
    /// Every tie is new then.
    pub is_full_run: bool,
    /// Whether that run is a refill's, which counts only for the pairs of two refilled vertices.
    pub is_refill: bool,
}

impl View<'_> {
    #[inline(always)]
    fn presence(self, tie: Tie) -> Presence {
        Presence::of(!self.is_full_run & !tie.has(Tie::NEW), !tie.is_gone())
    }

    #[inline(always)]
    fn eligibility(self, slot: Slot) -> Presence {
        eligibility(self.store.lane(slot), slot)
    }

    #[inline(always)]
    fn includes(self, slot: Slot) -> bool {
        !self.is_refill || self.store.head(slot).has(REFILLED)
    }

    /// A full run reads neither the weights nor the bits of a receiver's ties.
    #[inline(always)]
    fn fetch_neighbours(self, slot: Slot) {
        let lane = self.store.lane(slot);
        if self.is_full_run { prefetch_all(lane.ties(slot).others()) } else { lane.fetch_ties(slot) }
    }

    /// Of two ends that have both crossed the limit, or that both have not, whether the first is the sender. `place` is
    /// that of the end that may be elsewhere. It goes by a hash, or some lanes and workers would have most of the work.
    #[inline(always)]
    pub(super) fn precedes(self, one: Slot, other: Slot, place: Place) -> bool {
        if place.owner() == self.store.rank() {
            one.wrapping_mul(0x9E37_79B1) < other.wrapping_mul(0x9E37_79B1)
        } else {
            mix(self.store.lane(one).id(one)) < mix(self.store.lane(other).id(other))
        }
    }
}

/// A sender or one of its neighbours, as it travels. A list begins with its sender.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Listed {
    id: VertexId,
    /// The bits of a [`Presence`], or [`SENDER`].
    kind: u8,
}

const SENDER: u8 = 4;

/// A list has the neighbours that its sender had or has while it is eligible.
const LIST_LENGTH_MAX: usize = 2 * TriangleLimit::DEGREE_MAX;

/// Some senders' neighbours, each present only while its sender is eligible.
#[derive(Default)]
pub(super) struct Lists {
    slots: Vec<Slot>,
    presences: Vec<Presence>,
    /// The pairs whose other ends are owned here, and which may have changed.
    pairs: Vec<Pair>,
}

#[derive(Clone)]
struct Pair {
    sender: Slot,
    receiver: Slot,
    /// Of the tie and the sender.
    presence: Presence,
    list: Range<u32>,
}

impl Lists {
    pub(super) fn neighbour_count(&self) -> usize {
        self.slots.len()
    }

    /// Lists the neighbours of some owned vertices, here and for the other workers that may need them. Returns about how
    /// many neighbours and differences that will come to.
    pub(super) fn add_owned(&mut self, view: View, lane: &Lane, senders: &[Slot], buffers: &mut SendBuffers) -> usize {
        let (store, mut work) = (view.store, 0);
        // Each changed pair, with its sender's eligibility.
        let mut changed = Vec::<(Pair, Presence)>::new();
        for [far, near, now] in staged(senders, 6) {
            far.into_iter().for_each(|&slot| lane.fetch_head(slot));
            near.into_iter().for_each(|&slot| lane.fetch_ties(slot));
            let Some(&sender) = now else { continue };
            let (eligible, start, first_pair) = (eligibility(lane, sender), self.slots.len(), changed.len());
            if eligible == Presence::Never {
                continue;
            }
            lane.check(sender);
            for tie in lane.ties(sender).iter() {
                let presence = view.presence(tie) & eligible;
                if presence != Presence::Never {
                    self.slots.push(tie.other);
                    self.presences.push(presence);
                }
                // A pair that goes breaks only the triangles that it has counted.
                if presence == Presence::New || presence == Presence::Gone && tie.common() > 0 {
                    changed.push((Pair { sender, receiver: tie.other, presence, list: 0..0 }, eligible));
                }
            }
            if changed.len() == first_pair {
                self.slots.truncate(start);
                self.presences.truncate(start);
            }
            changed[first_pair..].iter_mut().for_each(|(pair, _)| pair.list = start as u32..self.slots.len() as u32);
            // Each pair can give a difference for each neighbour, except in a full run, where it gives two in all.
            work += 1 + (self.slots.len() - start) * if view.is_full_run { 2 } else { changed.len() - first_pair };
        }

        let mut remote = Vec::<(Slot, Rank, Range<u32>)>::new();
        for [far, now] in staged(&changed, 16) {
            far.into_iter().for_each(|(pair, _)| store.lane(pair.receiver).fetch_head(pair.receiver));
            let Some((pair @ &Pair { sender, receiver, .. }, eligible)) = now.map(|it| (&it.0, it.1)) else { continue };
            let place = store.lane(receiver).place(receiver);
            // A mirror passes for what it was until its owner is heard, so the receiver has the last word.
            let is_first = || view.precedes(sender, receiver, place) && view.eligibility(receiver) == Presence::Kept;
            if !eligible.has_changed() && !is_first() || !view.includes(receiver) {
                continue;
            }
            if place.owner() == store.rank() {
                self.pairs.push(pair.clone());
            } else if !remote.iter().rev().take_while(|it| it.0 == sender).any(|it| it.1 == place.owner()) {
                remote.push((sender, place.owner(), pair.list.clone()));
            }
        }
        for [far, now] in staged(&remote, 2) {
            let range = |list: &Range<u32>| list.start as usize..list.end as usize;
            let ahead = far.map_or(&[][..], |(.., list)| &self.slots[range(list)]);
            ahead.iter().for_each(|&other| store.lane(other).fetch_head(other));
            let Some((sender, rank, list)) = now else { continue };
            buffers.write_plain(*rank, &Listed { id: lane.id(*sender), kind: SENDER });
            for (&other, &presence) in self.slots[range(list)].iter().zip(&self.presences[range(list)]) {
                buffers.write_plain(*rank, &Listed { id: store.lane(other).id(other), kind: presence as u8 });
            }
        }
        work
    }

    /// Adds the lists that another worker has sent.
    pub(super) fn read(&mut self, message: &[u8], view: View) -> Result<(), EpochError> {
        const MALFORMED: FormatError = FormatError::Malformed("list of neighbours");
        let store = view.store;
        let items: &[Listed] = bytemuck::try_cast_slice(message).map_err(|_| MALFORMED)?;
        let mut found = Vec::with_capacity(items.len());
        for [far, near, now] in staged(items, 12) {
            far.into_iter().for_each(|it| store.lane_of_id(it.id).fetch_bucket(it.id));
            near.into_iter().for_each(|it| _ = store.lane_of_id(it.id).fetch_guess(it.id));
            found.extend(now.map(|it| (store.find(it.id), it.kind)));
        }
        for list in found.chunk_by(|_, next| next.1 != SENDER) {
            let ([(sender, SENDER), neighbours @ ..], ..=LIST_LENGTH_MAX) = (list, list.len() - 1) else {
                return Err(MALFORMED.into());
            };
            let (sender, start, first_pair) = (known(*sender)?, self.slots.len(), self.pairs.len());
            // A vertex that is not known here neither is nor was a neighbour of any vertex here.
            for (other, presence) in neighbours.iter().filter_map(|it| Some((it.0?, Presence::from_bits(it.1)))) {
                self.slots.push(other);
                self.presences.push(presence);
                if presence.has_changed() && store.lane(other).head(other).is_owned() && view.includes(other) {
                    self.pairs.push(Pair { sender, receiver: other, presence, list: 0..0 });
                }
            }
            self.pairs[first_pair..].iter_mut().for_each(|pair| pair.list = start as u32..self.slots.len() as u32);
        }
        Ok(())
    }
}

/// A vertex that is or was a neighbour of both ends of a pair.
struct Third {
    pair: u32,
    slot: Slot,
    /// Of its ties with the sender and with the receiver, and of those two.
    sides: [Presence; 2],
}

/// Most of the stamps are clear, so most neighbours of a receiver take one look.
const STAMPS: usize = 4096;
/// In place of a position: several of the sender's neighbours have this stamp.
const SEVERAL: u16 = u16::MAX;
/// So many pairs' third corners are collected before their heads are read.
const PAIRS_IN_BATCH: usize = 256;

pub(super) struct Intersector<'a> {
    view: View<'a>,
    /// By a hash of each of the present sender's neighbours, one more than its position in the list.
    stamps: Box<[u16; STAMPS]>,
    stamped: Range<usize>,
}

#[inline(always)]
fn stamp(slot: Slot) -> usize {
    (slot.wrapping_mul(0x9E37_79B1) >> (Slot::BITS - STAMPS.ilog2())) as usize
}

impl<'a> Intersector<'a> {
    pub(super) fn new(view: View<'a>) -> Self {
        Self { view, stamps: Box::new([0; STAMPS]), stamped: 0..0 }
    }

    /// Examines each pair that has changed, unless that is its other end's task.
    pub(super) fn intersect_all(&mut self, lists: &Lists, mut send: impl FnMut(Difference)) {
        let (view, store) = (self.view, self.view.store);
        let (mut tasks, mut thirds) = (Vec::new(), Vec::new());
        for batch in lists.pairs.chunks(PAIRS_IN_BATCH) {
            tasks.clear();
            for [far, now] in staged(batch, 12) {
                let ends = far.into_iter().flat_map(|pair| [pair.sender, pair.receiver]);
                ends.for_each(|end| store.lane(end).fetch_head(end));
                let Some(pair @ &Pair { sender, receiver, .. }) = now else { continue };
                let (has_crossed, eligible) = (view.eligibility(sender).has_changed(), view.eligibility(receiver));
                let is_alike = has_crossed == eligible.has_changed();
                let is_task = if is_alike {
                    view.precedes(sender, receiver, store.lane(sender).place(sender))
                } else {
                    has_crossed
                };
                if is_task && (pair.presence & eligible).has_changed() {
                    tasks.push((Pair { presence: pair.presence & eligible, ..pair.clone() }, eligible));
                }
            }

            thirds.clear();
            let mut number = 0;
            for [far, now] in staged(&tasks, 6) {
                far.into_iter().for_each(|(pair, _)| view.fetch_neighbours(pair.receiver));
                let Some((pair, eligible)) = now else { continue };
                self.intersect(lists, pair, |slot, at_sender, at_receiver| {
                    store.lane(slot).fetch_head(slot);
                    thirds.push(Third { pair: number, slot, sides: [at_sender, at_receiver & *eligible] });
                });
                number += 1;
            }
            for thirds in thirds.chunk_by(|one, next| one.pair == next.pair) {
                count(view, &tasks[thirds[0].pair as usize].0, thirds, &mut send);
            }
        }
    }

    /// Gives `found` each vertex in the sender's list that the receiver has a tie with, with its presence at each.
    #[inline(always)]
    fn intersect(&mut self, lists: &Lists, pair: &Pair, mut found: impl FnMut(Slot, Presence, Presence)) {
        let list = pair.list.start as usize..pair.list.end as usize;
        let (slots, presences) = (&lists.slots[list.clone()], &lists.presences[list.clone()]);
        if self.stamped != list {
            lists.slots[std::mem::replace(&mut self.stamped, list)].iter().for_each(|&it| self.stamps[stamp(it)] = 0);
            for (&slot, position) in slots.iter().zip(1..) {
                let stamp = &mut self.stamps[stamp(slot)];
                *stamp = if *stamp == 0 { position } else { SEVERAL };
            }
        }
        let lane = self.view.store.lane(pair.receiver);
        // A full run reads each list many times. It checks it once here, as a sender's, and again in every round.
        if !self.view.is_full_run {
            lane.check(pair.receiver);
        }
        let ties = lane.ties(pair.receiver);
        for (at, &third) in ties.others().iter().enumerate() {
            let position = match self.stamps[stamp(third)] {
                0 => continue,
                SEVERAL => slots.iter().position(|&it| it == third),
                position => Some(usize::from(position) - 1).filter(|&position| slots[position] == third),
            };
            if let Some(position) = position {
                let at_receiver = if self.view.is_full_run { Presence::New } else { self.view.presence(ties.get(at)) };
                found(third, presences[position], at_receiver);
            }
        }
    }
}

/// Sends what one pair's triangles do to the counts.
#[inline(always)]
fn count(
    view: View,
    &Pair { sender, receiver, presence, .. }: &Pair,
    thirds: &[Third],
    send: &mut impl FnMut(Difference),
) {
    let (change, mut sum) = (if presence == Presence::New { 1 } else { 1_u8.wrapping_neg() }, 0_u8);
    for &Third { slot: third, sides, .. } in thirds {
        let eligible = view.eligibility(third);
        let [at_sender, at_receiver] = [sides[0] & eligible, sides[1] & eligible];
        if presence & at_sender & at_receiver == Presence::Never {
            continue;
        }
        sum = sum.wrapping_add(change);
        // A side that has changed counts its own triangles. Each end of one that has not is told by the other side at that
        // end, or if that has not changed either, by the opposite one.
        for (end, side, opposite) in [(sender, at_sender, at_receiver), (receiver, at_receiver, at_sender)] {
            if side == Presence::Kept {
                send(Difference { slot: end, other: third, change });
                if opposite == Presence::Kept {
                    send(Difference { slot: third, other: end, change });
                }
            }
        }
    }
    if sum != 0 {
        send(Difference { slot: sender, other: receiver, change: sum });
        send(Difference { slot: receiver, other: sender, change: sum });
    }
}
