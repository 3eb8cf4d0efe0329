//! Round 0 of one lane: what the updates have done to its own vertices, and their starting values.

use tidewater_exchange::sorting::staged;
use tidewater_lanes::{Lane, Slot, Store};
use tidewater_model::Weights;
use tidewater_programs::{ActivityParts, Program, is_same};
use tidewater_shard::apply::{Changes, TieEdit};

use super::compute::outcome_checksum;
use super::context::Own;
use super::messages::Sent;
use super::records::{Digests, Record};
use super::scatter::Changed;
use super::values::Values;
use super::{Part, Rules, included};
use crate::rounds::Step;
use crate::rounds::handsets::Use;
use crate::rounds::phases::CheckedHeads;
use crate::rounds::wire::Keyed;

impl<P: Program> Part<P> {
    pub(super) fn start(
        &mut self,
        rules: &Rules<P>,
        step: &Step,
        (store, number): (&Store, usize),
        changes: &Changes,
        values: &mut Values<P>,
    ) -> Sent {
        let (lane, mut sent) = (&store.lanes()[number], Sent::default());
        values.grow(lane.heads().len());
        self.records.grow(lane.heads().len());
        if let Some(slice) = &step.slice {
            self.start_all(rules, &included(step, lane, slice.clone()), lane, &mut sent);
            return sent;
        }

        changes.created.iter().for_each(|&slot| values.create(slot));
        let vanished = changes.vanished.iter().filter(|&&slot| !values.is_created(slot));
        vanished.for_each(|&slot| self.remove(rules, slot, lane, values));
        for &slot in changes.created.iter().chain(&changes.remarked).filter(|&&slot| lane.exists(slot)) {
            self.records.open(slot).use_all_margins(|_| 0);
        }
        self.announce_edits(rules, &changes.ties, store, values, &mut sent);
        if self.handsets.is_some() {
            let users = changes.created.iter().chain(&changes.remarked).chain(&changes.vanished);
            let uses = users.flat_map(|&slot| handsets_of(slot, lane).map(move |handset| (slot, handset)));
            for (slot, handset) in uses.chain(changes.handsets.iter().copied()) {
                // A user is a suspect as it was in the last superstep, until that changes.
                let was_suspect =
                    !values.is_created(slot) && rules.program.is_suspect(values.get(slot, rules.rounds - 1));
                let lasts = lane.exists(slot) && handsets_of(slot, lane).any(|it| it == handset);
                sent.add_use(rules.homes.of(handset), use_of(slot, handset, lane, lasts.then_some(was_suspect)));
            }
        }

        let mut starting = std::mem::take(&mut self.starting);
        let local = |slot| rules.layout.local(slot) as Slot;
        starting.extend(changes.touched.iter().map(|&slot| local(slot)));
        let edited = match rules.activity_parts() {
            ActivityParts::Nothing => &[][..],
            ActivityParts::BucketsAndLinks => &changes.lasting,
            ActivityParts::Everything => &changes.activities,
        };
        self.note_activities(rules, edited, lane, |slot| starting.insert(local(slot)));
        if rules.activity_parts() != ActivityParts::Nothing {
            // A number that was only remembered may have had its activity all along.
            self.note_activities(rules, &changes.created, lane, drop);
        }
        let slots = Vec::from_iter(starting.as_slice().iter().map(|&it| rules.layout.slot(number, it as usize)));
        starting.clear();
        self.starting = starting;
        self.start_again(rules, &slots, lane, values);
        sent
    }

    /// The start of a full run, for some vertices.
    fn start_all(&mut self, rules: &Rules<P>, slots: &[Slot], lane: &Lane, sent: &mut Sent) {
        let reads_activity = rules.activity_parts() != ActivityParts::Nothing;
        for [far, now] in staged(slots, 8) {
            far.filter(|_| reads_activity || self.handsets.is_some())
                .into_iter()
                .for_each(|&slot| lane.fetch_stored(slot));
            let Some(&slot) = now else { continue };
            let mut record = self.records.open(slot);
            if reads_activity {
                digest(rules, &mut self.digests, &mut record, slot, lane);
            }
            lane.head(slot).check();
            let new = rules.program.start(&Own::new::<P>(lane, slot, &self.digests, record.digest()));
            self.changed.push(Changed { slot, old: None, new });
            if self.handsets.is_some() {
                report_uses(rules, slot, lane, false, sent);
            }
        }
    }

    /// Computes the starting values of vertices whose marks, degrees or activities have changed.
    fn start_again(&mut self, rules: &Rules<P>, slots: &[Slot], lane: &Lane, values: &Values<P>) {
        for [far, near, now] in staged(slots, 8) {
            if let Some(&slot) = far {
                lane.fetch_head(slot);
                values.fetch_summary(slot);
                self.records.fetch(slot);
            }
            near.into_iter().for_each(|&slot| values.fetch_value(slot, 0));
            let Some(&slot) = now.filter(|&&slot| lane.head(slot).check().is_owned() && lane.exists(slot)) else {
                continue;
            };
            let digest = self.records.peek_digest(slot);
            let new = rules.program.start(&Own::new::<P>(lane, slot, &self.digests, digest));
            let old = (!values.is_created(slot)).then(|| values.get(slot, 0));
            if old.is_none_or(|old| !is_same(old, new)) {
                self.changed.push(Changed { slot, old, new });
                self.records.open(slot).make_due(1);
            }
        }
    }

    /// Takes a vertex that has vanished out of the totals and its group. Its values stay until the edits have been seen.
    fn remove(&mut self, rules: &Rules<P>, slot: Slot, lane: &Lane, values: &Values<P>) {
        let row = values.row(slot);
        (0..rules.rounds)
            .for_each(|round| self.scatter.replace_totals(round, rules.program.totals(row.get(round)), [0; 2]));
        let mut record = self.records.open(slot);
        self.scatter.replace_totals(rules.rounds, outcome_checksum(lane.id(slot), record.outcome()), [0; 2]);
        if let Some(key) = rules.program.group(record.outcome()) {
            self.leavers.write_plain(rules.homes.of_group(key), &Keyed { id: lane.id(slot), data: key });
        }
        self.digests.replace(&mut record, None);
        record.clear();
    }

    /// Backfills the mirrors that new ties need, and changes the votes that edited ties carry to hubs.
    fn announce_edits(
        &mut self,
        rules: &Rules<P>,
        edits: &[TieEdit],
        store: &Store,
        values: &Values<P>,
        sent: &mut Sent,
    ) {
        let is_wanted = |edit: &&TieEdit| {
            if rules.reads_neighbours(edit.other_place) {
                edit.other_place.owner() != store.rank() && edit.before == Weights::default()
            } else {
                rules.is_tallied()
            }
        };
        let wanted = Vec::from_iter(edits.iter().filter(is_wanted));
        for [far, near, now] in staged(&wanted, 8) {
            if let Some(edit) = far {
                values.fetch_summary(edit.slot);
                store.lane(edit.slot).fetch_head(edit.slot);
            }
            near.into_iter().for_each(|edit| values.fetch_row(edit.slot));
            // All of a created vertex's values are about to be sent anyway.
            let Some(edit) = now.filter(|edit| !values.is_created(edit.slot)) else { continue };
            let row = values.row(edit.slot);
            if rules.reads_neighbours(edit.other_place) {
                sent.backfills.add(edit.other_place.owner(), store.lane(edit.slot).id(edit.slot), row, rules.rounds);
                continue;
            }
            for round in 0..rules.rounds {
                let value = row.get(round);
                let vote = |it: Weights| (it != Weights::default()).then(|| rules.program.vote(it.reversed(), value));
                self.scatter.replace_vote((edit.other, round), vote(edit.before), vote(edit.after));
            }
        }
    }

    /// Digests activities that have changed, and lets those that the program can tell apart use up margins.
    fn note_activities(&mut self, rules: &Rules<P>, slots: &[Slot], lane: &Lane, mut seen: impl FnMut(Slot)) {
        for [far, near, now] in staged(slots, 4) {
            if let Some(&slot) = far {
                lane.fetch_head(slot);
                self.records.fetch(slot);
            }
            if let Some(&slot) = near {
                lane.fetch_stored(slot);
                self.digests.fetch(self.records.peek_digest(slot));
            }
            let Some(&slot) = now.filter(|&&slot| lane.exists(slot)) else { continue };
            let mut record = self.records.open(slot);
            if !digest(rules, &mut self.digests, &mut record, slot, lane) {
                record.use_all_margins(|margin| rules.program.update_margin_for_activity(margin));
                seen(slot);
            }
        }
    }
}

/// Brings a vertex's digest up to date. Returns whether it has one, and that has stayed the same.
#[inline]
pub(super) fn digest<P: Program>(
    rules: &Rules<P>,
    digests: &mut Digests,
    record: &mut Record<P>,
    slot: Slot,
    lane: &Lane,
) -> bool {
    // Most graphs have either no activities or few empty ones, and a program is quick with those.
    let activity = Some(lane.activity(slot)).filter(|activity| !activity.is_empty());
    digests.replace(record, activity.and_then(|activity| rules.program.digest_activity(activity)))
}

/// Tells the homes of an existing vertex's handsets how it stands now.
pub(super) fn report_uses<P>(rules: &Rules<P>, slot: Slot, lane: &Lane, is_suspect: bool, sent: &mut Sent) {
    for handset in handsets_of(slot, lane) {
        sent.add_use(rules.homes.of(handset), use_of(slot, handset, lane, Some(is_suspect)));
    }
}

pub(super) fn handsets_of(slot: Slot, lane: &Lane) -> impl Iterator<Item = u64> {
    lane.activity(slot).handsets().map(|link| link.value)
}

/// `is_suspect` is `None` if the use has ended.
pub(super) fn use_of(slot: Slot, handset: u64, lane: &Lane, is_suspect: Option<bool>) -> Use {
    let head = lane.head(slot);
    Use::new(handset, head.id(), head.place().owner(), is_suspect.map(|is_suspect| (head.is_flagged(), is_suspect)))
}
