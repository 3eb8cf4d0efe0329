//! Running the program for the vertices of one lane that are due in a round.

use std::cell::Cell;

use tidewater_lanes::{Eight, Lane, Slot, Store};
use tidewater_model::VertexId;
use tidewater_programs::{Hubs, Program, Row, Totals, is_same};

use super::context::{Context, Inputs, Own};
use super::messages::Sent;
use super::records::{AMENDED, Digests, Record, Records, SHARES};
use super::scatter::Changed;
use super::values::AllValues;
use super::{Part, Rules, existing};
use crate::lanes::rounds::Step;
use crate::lanes::rounds::phases::{CheckedHeads, staged};
use crate::rounds::publication::PublicationWriter;
use crate::rounds::wire::Keyed;

/// How many vertices lie between two stages of prefetching.
const DISTANCE: usize = 3;
/// More of one vertex's neighbours would push the first ones out of the cache.
const PREFETCHED_NEIGHBOURS_MAX: usize = 256;

impl<P: Program> Part<P> {
    /// Computes a round. New values are left for [`Part::pass_on`], and new outcomes go to their groups or their rows.
    pub(super) fn compute(
        &mut self,
        rules: &Rules<P>,
        (step, is_all): (&Step, bool),
        (store, number): (&Store, usize),
        (values, totals): (AllValues<P>, Totals),
    ) -> Sent {
        let Self { records, digests, tallies, handsets, changed, amended, leavers, writer, .. } = self;
        let (lane, round, is_full_run) = (&store.lanes()[number], step.round, step.slice.is_some());
        let mut due = records.take_due(round);
        if is_all {
            due.retain(|&slot| !lane.exists(slot));
            due.extend(existing(lane, step.slice.clone().unwrap_or(0..lane.heads().len())));
        }
        let inputs =
            &Inputs { rules, store, values, previous: round - 1, totals, tallies, handsets: handsets.as_ref() };
        let mut sent = Sent::default();
        if round < rules.rounds {
            for_each_vertex(inputs, &due, lane, records, digests, |vertex, record| {
                let (slot, new) = (vertex.own.slot, rules.program.step(round, vertex));
                let old = (!is_full_run && !values.of(slot).is_created(slot)).then(|| values.get(slot, round));
                if old.is_none_or(|old| !is_same(old, new)) {
                    changed.push(Changed { slot, old, new });
                    if !is_full_run {
                        record.make_due(round + 1);
                    }
                }
            });
            return sent;
        }

        sent.leavers = std::mem::take(leavers);
        for_each_vertex(inputs, &due, lane, records, digests, |vertex, record| {
            let (slot, new) = (vertex.own.slot, rules.program.finish(vertex));
            let old = (!is_full_run && !values.of(slot).is_created(slot)).then(|| record.outcome());
            record.set_outcome(new);
            if !record.has(AMENDED) {
                send_outcome(rules, vertex.own.head.id(), (old, new), writer, &mut sent);
            }
        });
        for [far, now] in staged(&std::mem::take(amended), 12) {
            if let Some(&(slot, _)) = far {
                records.fetch(slot);
                lane.fetch_head(slot);
            }
            let Some(&(slot, old)) = now else { continue };
            let mut record = records.open(slot);
            record.set_flag(AMENDED, false);
            send_outcome(rules, lane.id(slot), (Some(old), record.outcome()), writer, &mut sent);
        }
        sent
    }
}

/// Gives `compute` what each of these vertices sees, if it exists, and keeps the margin that it sets.
#[inline(always)]
fn for_each_vertex<P: Program>(
    inputs: &Inputs<P>,
    slots: &[Slot],
    lane: &Lane,
    records: &mut Records<P>,
    digests: &Digests,
    mut compute: impl FnMut(&Context<P>, &mut Record<P>),
) {
    let Inputs { rules, store, values, previous, .. } = *inputs;
    let Some(own) = slots.first().map(|&slot| values.of(slot)) else { return };
    let scans = |slot| rules.reads_neighbours(lane.head(slot).place());
    // For a program with few values: the neighbours that are not quiet, and where those of each vertex end.
    let (mut found, mut ends, mut loud) = (Vec::<(u32, Slot)>::new(), vec![0], Vec::new());
    let (mut fetched, mut computed) = (0, 0);
    ends.reserve(if P::HAS_FEW_VALUES { slots.len() } else { 0 });
    for [first, second, third, fourth, now] in staged(slots, DISTANCE) {
        if let Some(&slot) = first {
            lane.fetch_head(slot);
            records.fetch(slot);
            own.fetch_number(slot);
        }
        if let Some(&slot) = second {
            lane.fetch_ties(slot);
            digests.fetch(records.peek_digest(slot));
            own.fetch_row(slot);
        }
        if let Some(&slot) = third {
            let others = if scans(slot) { lane.ties(slot).others() } else { &[] };
            let near = &others[..others.len().min(PREFETCHED_NEIGHBOURS_MAX)];
            if P::HAS_FEW_VALUES {
                let start = found.len();
                if !rules.has_loud_bits() {
                    found.extend((0..).zip(others.iter().copied()));
                } else if !others.is_empty() {
                    lane.visit_eights(
                        slot,
                        #[inline(always)]
                        |first, Eight { mut loud, .. }| {
                            while loud != 0 {
                                let at = first + loud.trailing_zeros() as usize;
                                found.push((at as u32, others[at]));
                                loud &= loud - 1;
                            }
                        },
                    );
                }
                found[start..].iter().for_each(|&(_, other)| values.of(other).fetch_number(other));
                ends.push(found.len());
            } else if P::HUBS != Hubs::IgnoredAbove(0) {
                near.iter().for_each(|&other| values.of(other).fetch_value(other, previous));
            }
            if P::READS_IDS_FIRST && previous == 0 {
                near.iter().for_each(|&other| store.lane(other).fetch_head(other));
            }
        }
        if P::HAS_FEW_VALUES && fourth.is_some() {
            let others = &found[ends[fetched]..ends[fetched + 1]];
            others.iter().for_each(|&(_, other)| values.of(other).fetch_value(other, previous));
            fetched += 1;
        }

        let Some(&slot) = now else { continue };
        let mut record = records.open(slot);
        computed += 1;
        if !lane.exists(slot) {
            lane.head(slot).check();
            record.settle(previous + 1, 0);
            continue;
        }
        let ties = scans(slot).then(|| lane.ties(slot));
        if ties.is_none() {
            lane.head(slot).check();
        }
        if let Some(ties) = ties {
            lane.check(slot);
            if P::HAS_FEW_VALUES {
                loud.clear();
                loud.extend(found[ends[computed - 1]..ends[computed]].iter().map(|&(at, other)| {
                    let tie = ties.get(at as usize);
                    (lane.weights(slot, tie), values.get(other, previous), tie.common())
                }));
            }
        }
        let vertex = Context {
            inputs,
            own: Own::new::<P>(lane, slot, digests, record.digest()),
            value: own.get(slot, previous),
            ties,
            loud: &loud,
            shares_handsets: record.has(SHARES),
            margin: Cell::new(0),
        };
        compute(&vertex, &mut record);
        record.settle(previous + 1, vertex.margin.get());
    }
}

/// Sends an outcome that has changed to its group's home, or writes its row if it has no group.
#[inline]
fn send_outcome<P: Program>(
    Rules { program, homes, .. }: &Rules<P>,
    id: VertexId,
    (old, new): (Option<P::Outcome>, P::Outcome),
    writer: &mut PublicationWriter,
    sent: &mut Sent,
) {
    if old.is_some_and(|old| is_same(old, new)) {
        return;
    }
    let group = program.group(new);
    if let Some(former) = old.and_then(|old| program.group(old)).filter(|&former| Some(former) != group) {
        sent.leavers.write_plain(homes.of_group(former), &Keyed { id, data: former });
    }
    match group {
        Some(key) => sent.members.write_plain(homes.of_group(key), &Keyed { id, data: new }),
        None => writer.row(id, &program.row(new, &Row::default())),
    }
}
