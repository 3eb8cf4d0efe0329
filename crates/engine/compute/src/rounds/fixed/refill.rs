//! Undoing one program's state, and what it needs before and after the rounds of a [refill](crate::refill).
//!
//! Those rounds are a full run's, for the refilled vertices alone. Their mirrors start from zeros too, and end as they
//! were. Nothing that is a difference leaves them: the totals, the groups and other hubs' tallies have that already.

use itertools::izip;
use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Channel, Inbox, Outbox};
use tidewater_lanes::{CannotUndo, Slot, Store, Tie, UndoStep};
use tidewater_programs::Program;
use tidewater_protocol::error::EpochError;
use tidewater_shard::apply::REFILLED;

use super::changes::reset_loud_bits;
use super::compute::outcome_checksum;
use super::messages::TotalsChange;
use super::messages::{Backfills, Sent};
use super::scatter::Scatter;
use super::start::{handsets_of, use_of};
use super::values::AllValues;
use super::{Fixed, Rules, existing};
use crate::refill::Refilled;
use crate::rounds::Refillable;
use crate::rounds::phases::CheckedHeads;
use crate::rounds::wire::Keyed;

impl<P: Program> Refillable for Fixed<P> {
    fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        let Self { rules, values, parts, totals, settled_totals, notices, is_dense, .. } = self;
        if step == UndoStep::Undo {
            totals.clone_from(settled_totals);
            notices.clear();
            *is_dense = false;
            for part in &mut *parts {
                (part.starting, part.changed, part.amended, part.leavers) = Default::default();
                part.scatter = Scatter::new(rules.rounds);
                drop(part.writer.take());
            }
        } else {
            settled_totals.clone_from(totals);
        }
        let step = step.shared_by(parts.len());
        izip!(parts, values).try_for_each(|(part, values)| {
            values.undo_step(step)?;
            part.records.undo_step(step)?;
            part.digests.undo_step(step)?;
            part.tallies.undo_step(step)?;
            part.handsets.iter_mut().try_for_each(|handsets| handsets.undo_step(step))?;
            part.groups.undo_step(step)
        })
    }

    /// Even a hub gets its neighbours' values this once, so that its owner can count its tallies anew.
    fn send_border(&mut self, refilled: &Refilled, store: &Store, outbox: &mut Outbox) {
        let Self { rules, lanes, values, parts, totals, .. } = &*self;
        let sent = lanes.map(izip!(store.lanes(), values, &refilled.readers), |number, (lane, values, readers)| {
            let mut sent = Sent::default();
            for [far, near, now] in staged(readers, 8) {
                far.inspect(|it| values.fetch_summary(it.0));
                near.inspect(|it| values.fetch_row(it.0));
                now.inspect(|&&(slot, rank)| sent.backfills.add(rank, lane.id(slot), values.row(slot), rules.rounds));
            }
            let users = parts[number].handsets.iter().flat_map(|_| existing(lane));
            for [far, now] in staged(&Vec::from_iter(users.filter(|&slot| !lane.head(slot).has(REFILLED))), 8) {
                far.inspect(|&&slot| lane.fetch_stored(slot));
                let Some(&slot) = now else { continue };
                for handset in handsets_of(slot, lane).filter(|&it| refilled.loss.has_lost(refilled.old_homes.of(it))) {
                    let is_suspect = rules.program.is_suspect(values.get(slot, rules.rounds - 1));
                    sent.add_use(rules.homes.of(handset), use_of(slot, handset, lane, Some(is_suspect)));
                }
            }
            (sent.backfills, sent.uses)
        });
        for (backfills, uses) in sent {
            Backfills::post(backfills, Channel::Backfill(rules.number), rules.number, outbox);
            outbox.post(Channel::HandsetUses(rules.number), uses);
        }
        if refilled.loss.survivors.first() == Some(&store.rank()) {
            totals.iter().for_each(|totals| outbox.broadcast(Channel::Totals(rules.number), &totals.get()));
        }
    }

    fn absorb_border(&mut self, refilled: &Refilled, store: &mut Store, inbox: &Inbox) -> Result<(), EpochError> {
        self.absorb_totals(inbox)?;
        let (backfills, uses) = (self.backfills(inbox, Channel::Backfill(self.rules.number))?, self.uses(inbox)?);
        let Self { rules, lanes, values, parts, .. } = self;
        lanes.try_each(izip!(&mut *parts, &mut *values, store.lanes()), |number, (part, values, lane)| {
            values.grow(lane.heads().len());
            part.records.grow(lane.heads().len());
            refilled.vertices[number].iter().chain(&refilled.mirrors[number]).for_each(|&slot| values.clear(slot));
            // A home answers only what is news to it, and the refilled vertices have yet to hear everything.
            part.handsets.iter_mut().for_each(|handsets| handsets.forget_users(|owner| refilled.loss.has_lost(owner)));
            part.store_uses(uses.to(number));
            backfills.store(number, lane, values)
        })?;

        let (values, heads) = (AllValues::new(values), &*store);
        lanes.each(izip!(parts, heads.lanes()), |number, (part, lane)| {
            let is_tallied = |&&slot: &&Slot| !rules.reads_neighbours(lane.place(slot));
            for &hub in refilled.vertices[number].iter().filter(|it| rules.is_tallied() && is_tallied(it)) {
                let others = lane.ties(hub).iter().filter(|tie| !heads.head(tie.other).has(REFILLED));
                let vote = |round, tie: Tie| rules.program.vote(lane.weights(hub, tie), values.get(tie.other, round));
                let others = Vec::from_iter(others);
                part.tallies.count(hub, |round| Vec::from_iter(others.iter().map(|&tie| vote(round, tie))));
            }
        });
        if rules.has_loud_bits() {
            lanes.each(store.lanes_mut(), |number, lane| {
                for [far, near, now] in staged(&refilled.vertices[number], 3) {
                    far.inspect(|&&slot| lane.fetch_ties(slot));
                    let ahead = near.map_or(&[][..], |&slot| lane.ties(slot).others());
                    ahead.iter().take(NEIGHBOURS_AHEAD).for_each(|&other| values.of(other).fetch_summary(other));
                    if let Some(&slot) = now.filter(|&&slot| rules.reads_neighbours(lane.place(slot))) {
                        reset_loud_bits(slot, values, lane);
                    }
                }
            });
        }
        Ok(())
    }

    fn send_outcomes(&mut self, refilled: &Refilled, store: &Store, outbox: &mut Outbox) {
        let Self { rules: Rules { program, homes, number, .. }, lanes, parts, .. } = self;
        let sent = lanes.map(izip!(parts, store.lanes()), |_, (part, lane)| {
            let mut sent = Sent::default();
            for slot in existing(lane) {
                let (id, outcome) = (lane.id(slot), part.records.outcome(slot));
                sent.totals[0] = sent.totals[0].wrapping_add(outcome_checksum(id, outcome)[0]);
                let is_lost = |&key: &u64| refilled.loss.has_lost(refilled.old_homes.of_group(key));
                if let Some(key) = program.group(outcome).filter(is_lost) {
                    sent.members.write_plain(homes.of_group(key), &Keyed { id, data: outcome });
                }
            }
            sent
        });
        sent.into_iter().for_each(|sent| sent.post(*number, outbox));
    }

    fn absorb_outcomes(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        let TotalsChange(found) = inbox.sum_for(self.rules.number);
        if found != self.totals[self.rules.rounds].get() {
            return Err(EpochError::Inconsistent("the outcomes after a refill differ from the settled ones"));
        }
        self.absorb_members(inbox, false)
    }
}

/// More of one vertex's neighbours would push the first ones out of the cache.
const NEIGHBOURS_AHEAD: usize = 64;
