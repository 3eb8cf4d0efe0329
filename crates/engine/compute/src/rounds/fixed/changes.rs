//! Letting what has changed around the vertices of one lane use up their margins.
//!
//! The changes must lead, one neighbour at a time, from what a vertex saw when it was last computed to what it sees now.
//! Edits of ties come first, with the neighbours' old values, and new values follow with the present weights.

use std::ops::Range;

use bytemuck::Zeroable;
use tidewater_exchange::sorting::staged;
use tidewater_host::Mail;
use tidewater_lanes::{Lane, Slot, Tie};
use tidewater_model::Weights;
use tidewater_programs::{NeighbourChange, Program, is_same};
use tidewater_protocol::error::EpochError;
use tidewater_shard::apply::TieEdit;

use super::messages::{NewValue, NewVotes};
use super::records::{AMENDED, Record, SHARES};
use super::scatter::assumed_rounds;
use super::values::{AllValues, Row, Values};
use super::{Part, Rules};
use crate::rounds::Step;
use crate::rounds::common::Recount;
use crate::rounds::handsets::{self, Use};
use crate::rounds::phases::{CheckedHeads, known_slots};
use crate::rounds::wire::MALFORMED;

/// Tells an owned vertex that a neighbour has a new value.
#[derive(Clone, Copy)]
pub(super) struct Notice<Value> {
    pub slot: Slot,
    pub other: Slot,
    /// `None` from a mirror, which has no ties.
    pub weights: Option<Weights>,
    /// `None` if the neighbour has just been created.
    pub old: Option<Value>,
    pub new: Value,
    /// Whether the neighbour is loud now, if that has changed.
    pub is_loud: Option<bool>,
}

impl<Value> Notice<Value> {
    #[inline(always)]
    fn needs_tie(&self) -> bool {
        self.weights.is_none() || self.is_loud.is_some()
    }
}

impl<P: Program> Part<P> {
    /// Lets each edit use up the margins of all rounds, and gives new ties their loud bits.
    pub(super) fn note_edits(&mut self, rules: &Rules<P>, values: AllValues<P>, lane: &mut Lane, edits: &[TieEdit]) {
        let is_visible = |edit: &&TieEdit| {
            let is_reshaped = edit.before == Weights::default() || edit.after == Weights::default();
            is_reshaped || rules.program.distinguishes(edit.before, edit.after)
        };
        let Some(own) = edits.first().map(|edit| values.of(edit.slot)) else { return };
        for [far, near, now] in staged(&Vec::from_iter(edits.iter().filter(is_visible)), 8) {
            if let Some(&&TieEdit { slot, other, .. }) = far {
                self.records.fetch(slot);
                own.fetch_summary(slot);
                values.of(other).fetch_summary(other);
            }
            if let Some(&&TieEdit { slot, other, .. }) = near {
                own.fetch_row(slot);
                values.of(other).fetch_row(other);
            }
            let Some(&&TieEdit { slot, other, before, after, .. }) = now else { continue };
            let mut record = self.records.open(slot);
            if values.of(other).is_created(other) {
                // It comes with its notices. A hub that gets none has no margins, and so is due.
                record.use_all_margins(|margin| margin);
                continue;
            }
            let (mine, theirs) = (own.row(slot), values.of(other).row(other));
            let (rounds, amended) = ((slot, 1..rules.rounds + 1), &mut self.amended);
            let with = |value| NeighbourChange { before: (before, value), after: (after, value) };
            if P::HAS_FEW_VALUES && !mine.is_loud() && !theirs.is_loud() {
                // Most edits are such, and the program's tests of the values are then settled when it is compiled.
                note_change(rules, rounds, (&mut record, Row::ZEROS), amended, |_| with(Zeroable::zeroed()));
                continue;
            }
            note_change(rules, rounds, (&mut record, mine), amended, |round| with(theirs.get(round - 1)));
            if rules.has_loud_bits() && before == Weights::default() {
                // A tie that went and has come back may have the bit from before, which does no harm.
                let at = theirs.is_loud().then(|| lane.find_tie(slot, other)).flatten();
                at.into_iter().for_each(|at| lane.set_tie_bits(slot, at, Tie::LOUD, Tie::LOUD));
            }
        }
    }

    /// Lets a round's notices use up the next one's margins, unless that is dense, and keeps the loud bits.
    pub(super) fn note_values(
        &mut self,
        rules: &Rules<P>,
        (round, is_dense): (usize, bool),
        notices: &[Notice<P::Value>],
        values: &Values<P>,
        lane: &mut Lane,
    ) -> Result<(), EpochError> {
        for [far, near, now] in staged(notices, 10) {
            if let Some(notice) = far {
                if !is_dense {
                    self.records.fetch(notice.slot);
                    values.fetch_summary(notice.slot);
                }
                if notice.needs_tie() {
                    lane.fetch_head(notice.slot);
                }
            }
            if let Some(notice) = near {
                if !is_dense && round + 1 < rules.rounds {
                    values.fetch_value(notice.slot, round + 1);
                }
                if notice.needs_tie() {
                    lane.fetch_ties(notice.slot);
                }
            }
            let Some(notice @ &Notice { slot, other, mut weights, old, new, is_loud }) = now else { continue };
            if notice.needs_tie() {
                if !rules.reads_neighbours(lane.place(slot)) {
                    continue;
                }
                let at = lane.find_tie(slot, other).ok_or(EpochError::Inconsistent("a tie has only one end"))?;
                lane.check_at(slot, at);
                let tie = lane.ties(slot).get(at);
                weights = (!tie.is_gone()).then(|| lane.weights(slot, tie));
                if let Some(is_loud) = is_loud {
                    lane.set_tie_bits(slot, at, Tie::LOUD, if is_loud { Tie::LOUD } else { 0 });
                }
            }
            if let Some(weights) = weights.filter(|_| !is_dense) {
                let before = old.map_or((Weights::default(), new), |old| (weights, old));
                let change = |_| NeighbourChange { before, after: (weights, new) };
                let vertex = (&mut self.records.open(slot), values.row(slot));
                note_change(rules, (slot, round + 1..round + 2), vertex, &mut self.amended, change);
            }
        }
        Ok(())
    }

    pub(super) fn note_recounts(&mut self, rules: &Rules<P>, recounts: &[Recount]) {
        let seen = Vec::from_iter(recounts.iter().filter(|it| it.lowest < P::COMMON_MAX).map(|it| it.slot));
        for [far, now] in staged(&seen, 12) {
            far.into_iter().for_each(|&slot| self.records.fetch(slot));
            if let Some(&slot) = now {
                self.records.open(slot).use_all_margins(|margin| rules.program.update_margin_for_counts(margin));
            }
        }
    }

    /// Takes in what the homes say of the other users of handsets. Those who see a change are due from `first_round` on.
    pub(super) fn note_other_users(
        &mut self,
        first_round: Option<usize>,
        answers: &[handsets::Notice],
        lane: &Lane,
    ) -> Result<(), EpochError> {
        let Some(handsets) = &mut self.handsets else { return Ok(()) };
        let last_round = self.records.rounds();
        for (slot, &answer) in known_slots(lane, answers, |answer| answer.id)?.into_iter().zip(answers) {
            if handsets.store_notice(answer) && lane.exists(slot) {
                let mut record = self.records.open(slot);
                record.set_flag(SHARES, handsets.others(answer.id).next().is_some());
                first_round.into_iter().for_each(|round| record.use_margins(round..last_round + 1, |_, _| 0));
            }
        }
        Ok(())
    }

    /// Takes in uses that have another home or owner now, which changes no count.
    pub(super) fn store_uses<'a>(&mut self, uses: impl Iterator<Item = &'a Use>) {
        if let Some(handsets) = &mut self.handsets {
            uses.for_each(|&moved| handsets.store_use(moved));
        }
    }

    /// Takes in changes of votes, and has their hubs computed in the rounds that read them.
    pub(super) fn tally(&mut self, step: &Step, votes: &[NewVotes], lane: &Lane) -> Result<(), EpochError> {
        let mut changed = Vec::new();
        for (hub, votes) in known_slots(lane, votes, |votes| votes.hub)?.into_iter().zip(votes) {
            if usize::from(votes.round) >= self.records.rounds() || usize::from(votes.round) < step.round {
                return Err(MALFORMED.into());
            }
            // Votes may have been sent before the news that their hub is no longer one.
            if lane.place(hub).is_hub() {
                self.tallies.add(hub, votes.round.into(), votes.key, votes.change);
                changed.push((hub, usize::from(votes.round)));
            }
        }
        changed.sort_unstable();
        changed.dedup();
        for (hub, round) in changed {
            self.tallies.settle(hub, round);
            if step.slice.is_none() {
                self.records.open(hub).make_due(round + 1);
            }
        }
        Ok(())
    }

    /// A former hub has lost ties, and so is due in every round already.
    pub(super) fn reclassify(&mut self, rules: &Rules<P>, slot: Slot, lane: &Lane, values: AllValues<P>) {
        self.tallies.remove(slot);
        if !lane.head(slot).is_owned() || rules.reads_neighbours(lane.place(slot)) {
            return;
        }
        let mut record = self.records.open(slot);
        (1..=rules.rounds).for_each(|round| record.settle(round, 0));
        if rules.is_tallied() {
            self.tallies.count(slot, |round| {
                let vote = move |tie: Tie| rules.program.vote(lane.weights(slot, tie), values.get(tie.other, round));
                lane.ties(slot).iter().map(vote)
            });
        }
    }
}

/// Lets a change of one neighbour use up the margins of some rounds. In the last, the program may amend the outcome instead.
#[inline(always)]
fn note_change<P: Program>(
    Rules { program, rounds: last, .. }: &Rules<P>,
    (slot, rounds): (Slot, Range<usize>),
    (record, row): (&mut Record<P>, Row<P::Value>),
    amended: &mut Vec<(Slot, P::Outcome)>,
    change: impl Fn(usize) -> NeighbourChange<P::Value>,
) {
    record.use_margins(
        rounds.start..rounds.end.min(*last),
        #[inline(always)]
        |round, margin| program.update_margin(round, row.get(round), margin, change(round)),
    );
    if rounds.end > *last {
        let (old, mut new) = (record.outcome(), record.outcome());
        record.use_margins(
            *last..*last + 1,
            #[inline(always)]
            |round, margin| program.update_outcome(&mut new, margin, change(round)),
        );
        if !is_same(old, new) {
            if !record.has(AMENDED) {
                record.set_flag(AMENDED, true);
                amended.push((slot, old));
            }
            record.set_outcome(new);
        }
    }
}

/// Stores the new values of one lane's mirrors, and tells their neighbours, unless the next round is dense.
pub(super) fn store_mirrored<P: Program>(
    rules: &Rules<P>,
    (step, is_dense): (&Step, bool),
    received: &[NewValue<P::Value>],
    values: &mut Values<P>,
    lane: &Lane,
    mail: &mut Mail<Notice<P::Value>>,
) -> Result<(), EpochError> {
    let round = step.round;
    let later_rounds = round + 1..if step.slice.is_some() { assumed_rounds(round).end.min(rules.rounds) } else { 0 };
    let work = Vec::from_iter(known_slots(lane, received, |it| it.id)?.into_iter().zip(received));
    for [far, near, now] in staged(&work, 8) {
        if let Some(&(mirror, _)) = far {
            values.fetch_summary(mirror);
            lane.fetch_head(mirror);
        }
        if let Some(&(mirror, _)) = near {
            if later_rounds.is_empty() {
                values.fetch_value(mirror, round)
            } else {
                values.fetch_row(mirror)
            }
            if !is_dense || rules.has_loud_bits() {
                lane.fetch_ties(mirror);
            }
        }
        let Some(&(mirror, &NewValue { value: new, is_first, .. })) = now else { continue };
        if lane.head(mirror).is_owned() {
            return Err(EpochError::Inconsistent("a value came for a vertex that is owned here"));
        }
        let old = (is_first == 0).then(|| values.get(mirror, round));
        let is_loud = values.set(mirror, round, new).filter(|_| rules.has_loud_bits());
        // They make it no more or less loud, since a zero is sent only after a round that has none.
        later_rounds.clone().for_each(|later| _ = values.set(mirror, later, new));
        if !is_dense || is_loud.is_some() {
            lane.check(mirror);
            for &slot in lane.tied(mirror) {
                mail.send(rules.layout.lane_of(slot), Notice { slot, other: mirror, weights: None, old, new, is_loud });
            }
        }
    }
    Ok(())
}

/// Gives each of a vertex's ties the bit that its neighbour's values call for.
pub(super) fn reset_loud_bits<P: Program>(slot: Slot, values: AllValues<P>, lane: &mut Lane) {
    for at in 0..lane.ties(slot).len() {
        let tie = lane.ties(slot).get(at);
        let is_loud = values.of(tie.other).row(tie.other).is_loud();
        if is_loud != tie.has(Tie::LOUD) {
            lane.set_tie_bits(slot, at, Tie::LOUD, if is_loud { Tie::LOUD } else { 0 });
        }
    }
}
