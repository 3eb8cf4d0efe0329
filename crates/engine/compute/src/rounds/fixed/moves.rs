//! What a program sends along with the vertices that move, and takes in at their new places. Margins stay behind.

use itertools::izip;
use serde::{Deserialize, Serialize};
use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Channel, Inbox, Outbox, SendBuffers};
use tidewater_host::Post;
use tidewater_lanes::{Slot, Store};
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{ActivityParts, Program};
use tidewater_protocol::error::EpochError;

use super::changes::reset_loud_bits;
use super::messages::{Backfills, Sent};
use super::start::{digest, report_uses};
use super::values::AllValues;
use super::{Fixed, Rules};
use crate::rounds::phases::{CheckedHeads, known_slots, mail_of, runner};
use crate::rounds::tally::PackedTallies;
use crate::rounds::wire::take_plain;

/// What only a vertex's owner has, as it travels with the vertex.
#[derive(Serialize, Deserialize)]
struct MigratedState {
    id: VertexId,
    outcome: Vec<u8>,
    tallies: PackedTallies,
}

impl<P: Program> Fixed<P> {
    pub(super) fn pack_vertices(&mut self, departing: &[Slot], store: &Store, outbox: &mut Outbox) {
        let Self { rules, lanes, values, parts, .. } = self;
        let (&Rules { number, layout, rounds, .. }, values) = (&*rules, AllValues::new(values));
        // Each lane learns which of its vertices and mirrors are needed where, so that it sends each row once.
        let (runner, mut needed) = (runner(lanes, 8 * departing.len()), Post::<(Slot, Rank)>::new(lanes));
        let packed = runner.map(izip!(parts, store.lanes(), needed.senders()), |own, (part, lane, mail)| {
            let (mut sent, mut states, mut others) = (Sent::default(), SendBuffers::default(), SendBuffers::default());
            // A number that is only remembered moves too, and has nothing here.
            for &slot in departing.iter().filter(|&&slot| layout.lane_of(slot) == own && lane.exists(slot)) {
                let (id, place) = (lane.id(slot), lane.place(slot));
                mail.send(own, (slot, place.owner()));
                let neighbours = if rules.reads_neighbours(place) { lane.ties(slot).others() } else { &[] };
                neighbours.iter().for_each(|&other| mail.send(layout.lane_of(other), (other, place.owner())));

                let mut record = part.records.open(slot);
                let outcome = bytemuck::bytes_of(&record.outcome()).to_vec();
                states.write(place.owner(), &MigratedState { id, outcome, tallies: part.tallies.pack(slot) });
                part.digests.replace(&mut record, None);
                record.clear();
                if let Some(handsets) = &mut part.handsets {
                    report_uses(rules, slot, lane, rules.program.is_suspect(values.get(slot, rounds - 1)), &mut sent);
                    handsets.send_others(id, place.owner(), &mut others);
                }
            }
            (sent.uses, states, others)
        });
        for (uses, states, others) in packed {
            outbox.post(Channel::HandsetUses(number), uses);
            outbox.post(Channel::MigratedState(number), states);
            outbox.post(Channel::OtherUsers(number), others);
        }

        let backfills = runner.map(store.lanes(), |own, lane| {
            let (mut needed, mut backfills) = (mail_of(&needed, own).into_owned(), Backfills::default());
            needed.sort_unstable();
            needed.dedup();
            for [far, near, now] in staged(&needed, 8) {
                if let Some(&(slot, _)) = far {
                    lane.fetch_head(slot);
                    values.of(slot).fetch_summary(slot);
                }
                near.into_iter().for_each(|&(slot, _)| values.of(slot).fetch_row(slot));
                // A vertex that is there already has its own values, and one that goes there from elsewhere brings them.
                let is_needed =
                    |&&(slot, rank): &&(Slot, Rank)| lane.place(slot).owner() != rank || lane.head(slot).is_owned();
                if let Some(&(slot, rank)) = now.filter(is_needed) {
                    backfills.add(rank, lane.id(slot), values.of(slot).row(slot), rounds);
                }
            }
            backfills
        });
        backfills.into_iter().for_each(|it| it.post(Channel::MigratedValues(number), number, outbox));
    }

    pub(super) fn unpack_vertices(&mut self, store: &mut Store, inbox: &Inbox) -> Result<(), EpochError> {
        let Rules { number, layout, .. } = self.rules;
        let backfills = self.backfills(inbox, Channel::MigratedValues(number))?;
        let (uses, others) = (self.uses(inbox)?, self.other_users(inbox)?);
        let Self { rules, lanes, values, parts, .. } = self;
        let (runner, mut states) = (runner(lanes, backfills.len() + uses.len()), Post::new(lanes));
        runner.try_each(izip!(&mut *values, store.lanes(), states.senders()), |own, (values, lane, mail)| {
            values.grow(lane.heads().len());
            for item in inbox.shared_items::<MigratedState>(Channel::MigratedState(number), lanes, own) {
                let (_, state) = item?;
                mail.send(layout.lane_of_id(state.id), state);
            }
            backfills.store(own, lane, values)
        })?;

        let values = AllValues::new(values);
        runner.try_each(izip!(parts, store.lanes_mut()), |own, (part, lane)| {
            part.records.grow(lane.heads().len());
            let states = Vec::from_iter(states.to(own));
            for (slot, state) in known_slots(lane, &states, |state| state.id)?.into_iter().zip(states) {
                let mut record = part.records.open(slot);
                record.set_outcome(take_plain(&mut state.outcome.as_slice())?);
                if rules.activity_parts() != ActivityParts::Nothing {
                    digest(rules, &mut part.digests, &mut record, slot, lane);
                }
                part.tallies.unpack(slot, &state.tallies);
                if rules.has_loud_bits() && rules.reads_neighbours(lane.place(slot)) {
                    reset_loud_bits(slot, values, lane);
                }
            }
            part.store_uses(uses.to(own));
            part.note_other_users(None, &mail_of(&others, own), lane)
        })
    }
}
