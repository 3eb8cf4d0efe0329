//! Applying the updates that have reached the owners of their ends.
//!
//! An update's ends are mostly in two lanes, and each needs the other's slot. So the lanes first split the updates into
//! [`End`]s, then each finds the slots of its own, and then each edits its ties.

use tidewater_exchange::sorting::in_stages;
use tidewater_host::{Mail, Post};
use tidewater_lanes::{Clock, Edit, Layout, MINUTE, Slot, VertexRef};
use tidewater_model::format::FormatError;
use tidewater_model::{Change, Edge, Mark, MarkNote, Window};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{MemoryGuard, REHASH_SLOT_BYTES};

use super::Editor;
use super::editor::OtherEnd;
use crate::directory::RoutedUpdate;
use crate::limits::shard::STEPS_BETWEEN_CHECKS;

/// An update, for the lane of one of its ends.
#[derive(Clone, Copy)]
pub(super) struct End {
    update: RoutedUpdate,
    is_callee: bool,
    /// The other end is at this position among those that the same sender has for that lane.
    other_lane: u8,
    other_at: u32,
}

impl End {
    /// This end and the other.
    #[inline]
    fn vertices(&self) -> [VertexRef; 2] {
        let [src, dst] = self.update.ends();
        let [caller, callee] =
            [(src, self.update.caller()), (dst, self.update.callee())].map(|(id, place)| VertexRef { id, place });
        if self.is_callee { [callee, caller] } else { [caller, callee] }
    }
}

/// Sends the ends of some updates to their lanes.
pub(super) fn split(updates: &[RoutedUpdate], layout: Layout, mail: &mut Mail<End>) -> Result<(), FormatError> {
    for &update in updates {
        let [from, to] = update.ends().map(|id| layout.lane_of_id(id));
        let caller_at = mail.to(from).len();
        let end =
            |is_callee, lane: usize, at: usize| End { update, is_callee, other_lane: lane as u8, other_at: at as u32 };
        if update.change()?.is_mark() {
            mail.send(from, end(false, from, caller_at));
        } else {
            let callee_at = mail.to(to).len() + usize::from(from == to);
            mail.send(from, end(false, to, callee_at));
            mail.send(to, end(true, from, caller_at));
        }
    }
    Ok(())
}

/// What the ends of one wave have in common.
#[derive(Clone, Copy)]
pub(super) struct Wave<'a> {
    pub ends: &'a Post<End>,
    pub clock: Clock,
    pub notes: &'a [MarkNote],
    pub memory: &'a MemoryGuard,
}

impl Editor<'_> {
    /// Finds or makes the slots of this lane's ends, and posts each in the place that its end has in the sender's mail.
    pub(super) fn admit_ends(&mut self, wave: Wave<'_>, slots: &mut Mail<Slot>) -> Result<(), EpochError> {
        let senders = wave.ends.batches(self.lane.number()).enumerate();
        let vertices =
            Vec::from_iter(senders.flat_map(|(from, ends)| ends.iter().map(move |it| (from, it.vertices()[0]))));
        for (step, [far, near, now]) in in_stages(&vertices).enumerate() {
            far.inspect(|(_, vertex)| self.lane.fetch_bucket(vertex.id));
            near.inspect(|(_, vertex)| _ = self.lane.fetch_guess(vertex.id));
            if let Some(&(from, vertex)) = now {
                slots.send(from, self.admit(vertex)?);
            }
            if step % STEPS_BETWEEN_CHECKS == STEPS_BETWEEN_CHECKS - 1 {
                let slots = self.lane.heads().len() * self.lane.layout().count();
                wave.memory.ensure_room(slots as u64 * REHASH_SLOT_BYTES)?;
            }
        }
        Ok(())
    }

    /// Applies the ends that this lane owns. Returns the numbers of the conditional marks that have taken effect.
    pub(super) fn apply_ends(&mut self, wave: Wave<'_>, slots: &Post<Slot>) -> Result<Vec<u32>, EpochError> {
        let (lane, rank) = (self.lane.number(), self.ledger.rank);
        let (mut work, mut met_conditions) = (Vec::new(), Vec::new());
        for (from, ends) in wave.ends.batches(lane).enumerate() {
            let other = |end: &End| slots.between(end.other_lane.into(), from)[end.other_at as usize];
            let owned =
                ends.iter().zip(slots.between(lane, from)).filter(|it| it.0.vertices()[0].place.owner() == rank);
            work.extend(owned.map(|(end, &slot)| (slot, other(end), end)));
        }
        for (step, [far, near, now]) in in_stages(&work).enumerate() {
            far.inspect(|&&(slot, ..)| self.lane.fetch_head(slot));
            near.inspect(|&&(slot, ..)| self.lane.fetch_ties(slot));
            let Some(&(slot, other, end)) = now else { continue };
            let other = OtherEnd { slot: other, vertex: end.vertices()[1] };
            let note = || wave.notes.get(end.update.note()?);
            match end.update.change()? {
                Change::Insert(calls) if !wave.clock.counts(calls) => {}
                Change::Insert(calls) if end.is_callee => _ = self.edit_tie(slot, other, Edit::Received(calls.weight)),
                Change::Insert(calls) => _ = self.edit_tie(slot, other, made(calls, wave.clock.window)),
                Change::Expire { .. } if end.is_callee => _ = self.edit_tie(slot, other, Edit::LimitReceived(0)),
                Change::Expire { .. } => _ = self.edit_tie(slot, other, Edit::RemoveMade),
                Change::Flag(_) => self.set_mark(slot, Some(Mark::Flagged), note()),
                Change::Clear(_) => self.set_mark(slot, Some(Mark::Cleared), note()),
                Change::Unflag(_) | Change::Forget(_) => self.set_mark(slot, None, None),
                Change::MarkIf { expected, mark, .. } if self.lane.head(slot).check().mark() == expected => {
                    met_conditions.extend(end.update.condition());
                    self.set_mark(slot, mark, note());
                }
                Change::MarkIf { .. } => {}
            }
            if step % STEPS_BETWEEN_CHECKS == STEPS_BETWEEN_CHECKS - 1 {
                wave.memory.check()?;
            }
        }
        Ok(met_conditions)
    }
}

/// What calls that count do at their caller.
#[inline]
fn made(Edge { src, weight: calls, time, .. }: Edge, window: Option<Window>) -> Edit {
    match window {
        Some(window) => Edit::Made { tick: (window.last_tick(src, time) % Window::TICKS as u64) as u32, calls },
        None => Edit::MadeAt { minute: time / MINUTE, calls },
    }
}
