//! Running the program for the vertices of one lane that are due in a round.

use std::cell::Cell;

use bytemuck::{Pod, bytes_of};
use tidewater_exchange::sorting::staged;
use tidewater_lanes::{Eight, Lane, Slot, Store, Tie, Ties};
use tidewater_model::VertexId;
use tidewater_model::hash::checksum;
use tidewater_programs::{Hubs, Program, Row, Totals, is_same};
use tidewater_publish::PublicationWriter;

use super::context::{Context, Inputs, Own};
use super::messages::Sent;
use super::records::{AMENDED, Digests, Record, Records, SHARES};
use super::scatter::Changed;
use super::values::{self, AllValues};
use super::{Part, Rules, included};
use crate::rounds::Step;
use crate::rounds::phases::CheckedHeads;
use crate::rounds::wire::Keyed;

/// How many vertices lie between two stages of prefetching.
const DISTANCE: usize = 3;
/// Where the loud neighbours of so many vertices end is remembered, which is more than are between the stages.
const ENDS: usize = (2 * DISTANCE + 2).next_power_of_two();
const LOUD_KEPT_MAX: usize = 1 << 10;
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
        let Self { records, digests, tallies, handsets, changed, amended, leavers, scatter, writer, .. } = self;
        let (lane, round, is_full_run) = (&store.lanes()[number], step.round, step.slice.is_some());
        let mut due = records.take_due(round);
        if is_all {
            due.retain(|&slot| !lane.exists(slot));
            due.extend(included(step, lane, step.slice.clone().unwrap_or(0..lane.heads().len())));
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

        (sent.leavers, sent.totals) = (std::mem::take(leavers), scatter.take_totals(round));
        for_each_vertex(inputs, &due, lane, records, digests, |vertex, record| {
            let (slot, new) = (vertex.own.slot, rules.program.finish(vertex));
            let old = (!is_full_run && !values.of(slot).is_created(slot)).then(|| record.outcome());
            record.set_outcome(new);
            if !record.has(AMENDED) && !step.is_refill {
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
    let distance = DISTANCE.min(slots.len());
    // For a program with few values: the neighbours that are not quiet, and where those of each vertex end.
    let (mut found, mut ends, mut loud) = (Vec::<Loud<P::Value>>::new(), [0_usize; ENDS], Vec::new());
    for (step, [first, second, third, fourth, now]) in staged(slots, distance).enumerate() {
        // Those that have been computed are dropped now and then, or a dense round would list every tie.
        let done = ends[step.wrapping_sub(2 * distance + 1) % ENDS];
        if done > LOUD_KEPT_MAX {
            found.drain(..done);
            ends = ends.map(|end| end.saturating_sub(done));
        }
        if let Some(&slot) = first {
            lane.fetch_head(slot);
            records.fetch(slot);
            own.fetch_summary(slot);
        }
        if let Some(&slot) = second {
            lane.fetch_ties(slot);
            digests.fetch(records.peek_digest(slot));
            own.fetch_row(slot);
        }
        if let Some(&slot) = third
            && let Some(ties) = scanned_ties(rules, lane, slot)
        {
            let near = &ties.others()[..ties.len().min(PREFETCHED_NEIGHBOURS_MAX)];
            if P::HAS_FEW_VALUES {
                find_loud(rules, (lane, slot), ties, |tie| {
                    values.of(tie.other).fetch_summary(tie.other);
                    found.push(Loud { tie, row: values::Row::ZEROS });
                });
            } else if P::HUBS != Hubs::IgnoredAbove(0) {
                near.iter().for_each(|&other| values.of(other).fetch_value(other, previous));
            }
            if P::READS_IDS_FIRST && previous == 0 {
                near.iter().for_each(|&other| store.lane(other).fetch_head(other));
            }
        }
        ends[step % ENDS] = found.len();
        let found_at =
            |behind: usize| ends[step.wrapping_sub(behind + 1) % ENDS]..ends[step.wrapping_sub(behind) % ENDS];
        if P::HAS_FEW_VALUES && fourth.is_some() {
            for Loud { tie, row } in &mut found[found_at(distance)] {
                *row = values.of(tie.other).row(tie.other);
                row.fetch(previous);
            }
        }

        let Some(&slot) = now else { continue };
        let (mut record, ties) = (records.open(slot), scanned_ties(rules, lane, slot));
        if ties.is_some() {
            lane.check(slot)
        } else {
            _ = lane.head(slot).check()
        }
        if !lane.exists(slot) {
            record.settle(previous + 1, 0);
            continue;
        }
        if P::HAS_FEW_VALUES {
            loud.clear();
            for &Loud { tie, row } in &found[found_at(2 * distance)] {
                loud.push((lane.weights(slot, tie), row.get(previous), tie.common()));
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

/// `None` for a hub that is not scanned.
#[inline(always)]
fn scanned_ties<'a, P: Program>(rules: &Rules<P>, lane: &'a Lane, slot: Slot) -> Option<Ties<'a>> {
    if rules.reads_neighbours(lane.head(slot).place()) { Some(lane.ties(slot)) } else { None }
}

/// A neighbour whose value has to be looked up.
struct Loud<'a, Value> {
    tie: Tie,
    row: values::Row<'a, Value>,
}

/// Gives `visit` the ties that [`Lane::visit_eights`] leaves out, or all if the program does not keep the loud bits.
#[inline(always)]
fn find_loud<P: Program>(rules: &Rules<P>, (lane, slot): (&Lane, Slot), ties: Ties, mut visit: impl FnMut(Tie)) {
    if !rules.has_loud_bits() {
        return ties.iter().for_each(visit);
    }
    lane.visit_eights(
        slot,
        #[inline(always)]
        |first, Eight { mut loud, .. }| {
            while loud != 0 {
                visit(ties.get(first + loud.trailing_zeros() as usize));
                loud &= loud - 1;
            }
        },
    );
}

/// One vertex's share of the last round's totals, by which a refill knows that it has found the outcomes that were lost.
#[inline]
pub(super) fn outcome_checksum(id: VertexId, outcome: impl Pod) -> Totals {
    [checksum(id, bytes_of(&outcome)), 0]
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
    let [gone, come] = [old.map_or(0, |old| outcome_checksum(id, old)[0]), outcome_checksum(id, new)[0]];
    sent.totals[0] = sent.totals[0].wrapping_sub(gone).wrapping_add(come);
    let group = program.group(new);
    if let Some(former) = old.and_then(|old| program.group(old)).filter(|&former| Some(former) != group) {
        sent.leavers.write_plain(homes.of_group(former), &Keyed { id, data: former });
    }
    match group {
        Some(key) => sent.members.write_plain(homes.of_group(key), &Keyed { id, data: new }),
        None => writer.row(id, &program.row(new, &Row::default())),
    }
}
