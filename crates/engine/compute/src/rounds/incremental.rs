//! One program on one worker: the order of a round's steps, over parts that each keep their own state.

mod repair;

use std::hash::Hash;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_graph::check::CrcHasher;
use tidewater_graph::{Checked, Partition, Renumbering, Slot};
use tidewater_model::VertexId;
use tidewater_model::hash::Map;
use tidewater_programs::{ActivityParts, Program, Schema, Totals, TriangleLimit, is_same};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;

use super::active::ActiveSet;
use super::adoption::Repairable;
use super::gather::{Changed, Gather};
use super::groups::Groups;
use super::handsets::{HandsetUsers, Handsets, uses_of};
use super::margins::Margins;
use super::neighbour_changes::NeighbourChanges;
use super::outcomes::Outcomes;
use super::publication::{Publication, PublicationWriter};
use super::routing::{Router, RoutingTable, needed_after_moving};
use super::scatter::{Scatter, TotalsChange, assumes_repeats, is_tallied};
use super::tally::{PackedTallies, Tallies};
use super::values::RoundValues;
use super::visible::VisibleChanges;
use super::wire::{Keyed, known_slot, take_plain};
use super::{Computation, Slice};
use crate::exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};

pub(super) struct Incremental<P: Program> {
    program: P,
    /// The program's position in the settings.
    number: u8,
    rounds: usize,
    workers: usize,

    // What lasts from one superstep to the next.
    values: RoundValues<P::Value>,
    /// By round, over the whole graph.
    totals: Vec<Checked<Totals, u32>>,
    settled_totals: Vec<Checked<Totals, u32>>,
    tallies: Tallies,
    margins: Margins,
    outcomes: Outcomes<P>,
    groups: Groups<P>,
    /// Only if the program reads shared handsets.
    handsets: Option<Handsets>,

    // What is empty between supersteps.
    visible: VisibleChanges,
    active: ActiveSet,
    neighbour_changes: NeighbourChanges<P::Value>,
    routes: Option<RoutingTable>,
    writer: PublicationWriter,
}

/// What only a vertex's owner has, as it travels with the vertex.
#[derive(Serialize, Deserialize)]
struct MigratedState {
    id: VertexId,
    outcome: Vec<u8>,
    tallies: PackedTallies,
}

impl<P: Program> Incremental<P> {
    pub(super) fn new(program: P, number: u8, homes: Homes) -> Self {
        let schema = program.schema();
        let handsets = program.reads_shared_handsets().then(|| Handsets::new(number, homes.clone()));
        Self {
            program,
            number,
            rounds: schema.rounds,
            workers: homes.count(),
            values: RoundValues::new(schema.rounds, P::HAS_FEW_VALUES),
            totals: vec![Checked::default(); schema.rounds],
            settled_totals: Vec::new(),
            tallies: Tallies::new(schema.rounds),
            margins: Margins::new(schema.rounds, P::HAS_FEW_VALUES),
            outcomes: Outcomes::new(homes.clone()),
            groups: Groups::new(),
            handsets,
            visible: VisibleChanges::default(),
            active: ActiveSet::default(),
            neighbour_changes: NeighbourChanges::new(),
            routes: None,
            writer: PublicationWriter::new(schema, homes),
        }
    }

    /// Round 0: sees what the updates did, backfills new mirrors, and computes starting values.
    fn start(&mut self, partition: &Partition, outbox: &mut Outbox) -> Vec<Changed<P::Value>> {
        let new_mirrors;
        (self.visible, new_mirrors) =
            VisibleChanges::of(partition, P::HUBS, |before, after| self.program.distinguishes(before, after));
        outbox.post(Channel::Backfill(self.number), self.values.write_all_rounds(new_mirrors, partition.index()));

        if P::READS_ACTIVITY {
            let changed = match self.program.activity_parts() {
                ActivityParts::Nothing => &[],
                ActivityParts::BucketsAndLinks => partition.changes().buckets_or_links.as_slice(),
                ActivityParts::Everything => partition.changes().activities.as_slice(),
            };
            self.visible.activities = changed.iter().copied().filter(|&slot| partition.exists(slot)).collect();
        }
        let changes = partition.changes();
        let users = changes.created.as_slice().iter().chain(&changes.reflagged).chain(&self.visible.vanished);
        let uses = users.flat_map(|&slot| uses_of(slot, partition)).chain(changes.handsets.iter().copied());
        self.report_uses(uses, partition, outbox);
        self.active.begin_superstep(partition);
        self.active.extend(self.visible.slots().chain(self.visible.activities.iter().copied()));
        let active = self.active.take(partition);
        self.gather(0, partition).start(&active)
    }

    /// A round in the middle: computes the vertices whose margins the last round's changes have used up.
    fn step(&mut self, round: usize, partition: &Partition) -> Vec<Changed<P::Value>> {
        self.note_own_changes(round, partition);
        let (program, previous, current) = (&self.program, self.values.round(round - 1), self.values.round(round));
        let Self { margins, visible, active, neighbour_changes, .. } = self;
        neighbour_changes.drain((margins, round), visible, previous, current, active, |_, value, margin, change| {
            program.update_margin(round, value, margin, change)
        });

        let active = self.active.take(partition);
        self.step_all(round, &active, partition)
    }

    /// Reports uses of handsets in round 0. A user is a suspect as it was in the last superstep, until that changes.
    fn report_uses(&self, uses: impl Iterator<Item = (Slot, u64)>, partition: &Partition, outbox: &mut Outbox) {
        if let Some(handsets) = &self.handsets {
            let was_suspect = |slot| !partition.changes().created.contains(slot) && self.is_suspect(slot);
            handsets.report(uses, was_suspect, partition, outbox);
        }
    }

    /// Reports the uses of those who have become or ceased to be suspects, once their values have been stored.
    fn report_suspects(&self, changed: &[Changed<P::Value>], partition: &Partition, outbox: &mut Outbox) {
        if let Some(handsets) = &self.handsets {
            let is_suspect = |value| self.program.is_suspect(value);
            let turned = changed.iter().filter(|change| change.old.is_some_and(is_suspect) != is_suspect(change.new));
            let uses = turned.flat_map(|change| uses_of(change.slot, partition));
            handsets.report(uses, |slot| self.is_suspect(slot), partition, outbox);
        }
    }

    fn is_suspect(&self, slot: Slot) -> bool {
        self.program.is_suspect(self.values.round(self.rounds - 1).get(slot))
    }

    /// Lets the activities and the counts of common neighbours that have changed use up a round's margins.
    fn note_own_changes(&mut self, round: usize, partition: &Partition) {
        if P::READS_ACTIVITY {
            let update = |margin| self.program.update_margin_for_activity(margin);
            self.margins.update_own(round, &self.visible.activities, &mut self.active, update);
        }
        if P::READS_COMMON_NEIGHBOURS {
            if round == 1 {
                let seen = partition.changes().recounts.iter().filter(|recount| recount.lowest < P::COMMON_MAX);
                self.visible.recounted =
                    seen.map(|recount| recount.slot).filter(|&slot| !partition.has_vanished(slot)).collect();
            }
            let update = |margin| self.program.update_margin_for_counts(margin);
            self.margins.update_own(round, &self.visible.recounted, &mut self.active, update);
        }
    }

    fn step_all(&mut self, round: usize, slots: &[Slot], partition: &Partition) -> Vec<Changed<P::Value>> {
        let (gather, current) = (self.gather(round - 1, partition), self.values.round(round));
        let (changed, margins) = gather.compute(slots, current, |vertex| self.program.step(round, vertex));
        self.margins.set(round, slots, &margins);
        changed
    }

    /// The last round: the same for outcomes, except that the program may amend those without a recomputation.
    fn finish(&mut self, partition: &Partition) -> Vec<Changed<P::Outcome>> {
        let (round, mut amended) = (self.rounds, Map::default());
        self.note_own_changes(round, partition);
        let (program, previous, current) = (&self.program, self.values.round(round - 1), self.outcomes.view());
        let Self { margins, visible, active, neighbour_changes, .. } = self;
        neighbour_changes.drain(
            (margins, round),
            visible,
            previous,
            current,
            active,
            |slot, stored, margin, change| {
                let before = amended.get(&slot).copied().unwrap_or(stored);
                let mut outcome = before;
                let margin = program.update_outcome(&mut outcome, margin, change);
                if !is_same(outcome, before) {
                    amended.insert(slot, outcome);
                }
                margin
            },
        );

        let active = self.active.take(partition);
        let mut changed = self.finish_all(&active, partition);
        if !amended.is_empty() {
            let current = self.outcomes.view();
            active.iter().for_each(|slot| _ = amended.remove(slot));
            changed.extend(amended.into_iter().filter_map(|(slot, new)| Changed::of(slot, new, current, partition)));
        }
        changed
    }

    fn finish_all(&mut self, slots: &[Slot], partition: &Partition) -> Vec<Changed<P::Outcome>> {
        let gather = self.gather(self.rounds - 1, partition);
        let (changed, margins) = gather.compute(slots, self.outcomes.view(), |vertex| self.program.finish(vertex));
        self.margins.set(self.rounds, slots, &margins);
        changed
    }

    /// Sends the changed outcomes on their way, and lets go of what only this superstep needed.
    fn end(&mut self, changed: Vec<Changed<P::Outcome>>, partition: &Partition, outbox: &mut Outbox) {
        self.send_outcomes(changed, partition, outbox);
        (self.visible, self.routes) = Default::default();
        self.active.end_superstep();
        self.neighbour_changes.end_superstep();
    }

    fn send_outcomes(&mut self, changed: Vec<Changed<P::Outcome>>, partition: &Partition, outbox: &mut Outbox) {
        let messages =
            self.outcomes.update(&self.program, changed, &self.visible.vanished, partition, &mut self.writer);
        outbox.post(Channel::Members(self.number), messages.members);
        outbox.post(Channel::Leavers(self.number), messages.leavers);
        outbox.add_for(self.number, messages.checksum_change);
    }

    fn gather<'a>(&'a self, round: usize, partition: &'a Partition) -> Gather<'a, P> {
        Gather::new(&self.program, round, self.values.round(round), self.totals[round].get(), &self.tallies, partition)
            .with_handsets(self.handsets.as_ref(), round + 1 == self.rounds)
    }

    /// Stores a round's changed values and passes them on. Their number decides whether the next round is dense.
    fn scatter(&mut self, round: usize, changed: &[Changed<P::Value>], partition: &Partition, outbox: &mut Outbox) {
        let mut scatter = Scatter::new(&self.program, round, &mut self.values, &self.visible.vanished, partition);
        self.active.note_changes(changed.len(), partition.counts().vertices as usize);
        if self.active.is_dense() {
            scatter
                .dense(changed, self.routes.get_or_insert_with(|| RoutingTable::new(P::HUBS, partition, self.workers)));
        } else {
            scatter.sparse(changed, Router::new(self.workers), &mut self.neighbour_changes, &mut self.active);
        }
        scatter.post(self.number, outbox);
        if round + 1 == self.rounds {
            self.report_suspects(changed, partition, outbox);
        }
    }

    /// Takes in what every worker scattered: the change in the totals, mirrors' values, and votes for hubs.
    fn absorb_values(&mut self, round: usize, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        let TotalsChange(change) = inbox.sum_for(self.number);
        if change != Totals::default() {
            self.totals[round].update(|totals| std::array::from_fn(|index| totals[index].wrapping_add(change[index])));
            self.active.insert_all();
        }

        let bytes = |channel| inbox.messages(channel).map(|(_, message)| message.len()).sum::<usize>();
        let count = bytes(Channel::Values(self.number)) / size_of::<Keyed<P::Value>>()
            + bytes(Channel::Repeats(self.number)) / size_of::<VertexId>();
        self.active.note_changes(count, partition.index().used_count());
        let (is_dense, mut mirrors, mut values) = (self.active.is_dense(), Vec::new(), Vec::new());
        let mut note = |mirror, old_and_new| {
            if !is_dense {
                mirrors.push(mirror);
                values.push(old_and_new);
            }
        };
        for batch in inbox.plain_batches(Channel::Values(self.number))? {
            self.values.update_mirrors(round, &batch, partition.index(), &mut note)?;
        }
        for batch in inbox.plain_batches(Channel::Repeats(self.number))? {
            self.values.repeat_mirrors(round, &batch, partition.index(), &mut note)?;
        }
        self.neighbour_changes.add_mirrors(&mirrors, &values, partition);

        let votes = inbox.items(Channel::Votes(self.number)).map(|item| item.map(|(_, change)| change));
        self.active.extend(self.tallies.absorb(round, votes, partition)?);
        Ok(())
    }

    fn read_all_rounds(&mut self, channel: Channel, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.values.read_all_rounds(inbox.messages(channel).map(|(_, message)| message), partition.index())
    }
}

impl<P: Program> Computation for Incremental<P> {
    fn schema(&self) -> &Schema {
        self.writer.schema()
    }

    fn slot_bytes(&self) -> u64 {
        let value_bytes = self.rounds * size_of::<P::Value>() + size_of::<P::Outcome>();
        tidewater_protocol::memory::program_slot_bytes(Some(value_bytes), self.schema())
    }

    fn triangle_limit(&self) -> Option<TriangleLimit> {
        P::READS_COMMON_NEIGHBOURS.then(|| self.program.triangle_limit())
    }

    fn compute(&mut self, round: usize, partition: &Partition, outbox: &mut Outbox) {
        if round < self.rounds {
            let changed = if round == 0 { self.start(partition, outbox) } else { self.step(round, partition) };
            self.scatter(round, &changed, partition, outbox);
        } else if round == self.rounds {
            let changed = self.finish(partition);
            self.end(changed, partition, outbox);
        }
    }

    fn absorb(&mut self, round: usize, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        if round < self.rounds {
            self.absorb_backfill(partition, inbox)?;
            self.absorb_values(round, partition, inbox)?;
        } else if round == self.rounds {
            self.outcomes.add_to_checksum(inbox.sum_for(self.number));
            self.groups.absorb(&self.program, self.number, inbox, Some(&mut self.writer))?;
        }
        Ok(())
    }

    fn answer_uses(&mut self, inbox: &Inbox, outbox: &mut Outbox) -> Result<(), EpochError> {
        self.handsets.iter_mut().try_for_each(|handsets| handsets.answer(inbox, outbox))
    }

    fn absorb_other_users(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        let Some(handsets) = &mut self.handsets else { return Ok(()) };
        for id in handsets.absorb_answers(inbox)? {
            let slot = known_slot(partition.index(), id)?;
            if partition.exists(slot) && !partition.changes().is_everything() {
                self.active.insert_for_superstep(slot);
            }
        }
        Ok(())
    }

    fn handset_users(&self) -> Option<HandsetUsers> {
        self.handsets.as_ref().map(Handsets::users)
    }

    fn growth_bytes(&self, inbox: &Inbox) -> u64 {
        self.groups.growth_bytes(self.number, inbox)
    }

    fn compute_slice(&mut self, slice: Slice<'_>, partition: &Partition, outbox: &mut Outbox) {
        let Slice { round, is_first, slots } = slice;
        if round < self.rounds {
            if is_first && assumes_repeats(round, partition) {
                self.values.repeat_previous(round);
            }
            if round == 0 {
                self.report_uses(slots.iter().flat_map(|&slot| uses_of(slot, partition)), partition, outbox);
            }
            let changed = match round {
                0 => self.gather(0, partition).start(slots),
                _ => self.step_all(round, slots, partition),
            };
            self.active.insert_all();
            self.scatter(round, &changed, partition, outbox);
        } else if round == self.rounds {
            self.routes = None;
            let changed = self.finish_all(slots, partition);
            self.send_outcomes(changed, partition, outbox);
        }
    }

    fn absorb_slice(&mut self, round: usize, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        if round < self.rounds {
            self.absorb_values(round, partition, inbox)?;
        } else if round == self.rounds {
            self.outcomes.add_to_checksum(inbox.sum_for(self.number));
            self.groups.absorb(&self.program, self.number, inbox, None)?;
        }
        Ok(())
    }

    fn end_full_run(&mut self) {
        self.active = ActiveSet::default();
        self.groups.publish_all(&self.program, &mut self.writer);
    }

    fn take_publication(&mut self) -> Result<Publication, EpochError> {
        self.writer.take()
    }

    fn backfill(&mut self, former_hubs: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        if P::HUBS.are_scanned() {
            return;
        }
        self.routes = None;
        // A backfill replaces a mirror's starting value unnoticed, and the old one is what went with the old weights.
        self.active.extend(self.visible.slots());
        let neighbours =
            |&hub: &Slot| partition.mirror_neighbours(hub).map(move |slot| (slot, partition.place(hub).owner()));
        let wanted = former_hubs.iter().flat_map(neighbours).collect();
        outbox.post(Channel::Backfill(self.number), self.values.write_all_rounds(wanted, partition.index()));
    }

    fn absorb_backfill(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.read_all_rounds(Channel::Backfill(self.number), partition, inbox)
    }

    fn reclassify(&mut self, vertex: Slot, partition: &Partition) {
        self.tallies.remove(vertex);
        self.margins.forget(vertex);
        if is_tallied(&self.program) && partition.place(vertex).is_hub() {
            let (program, values) = (&self.program, &self.values);
            self.tallies.count(vertex, |round| {
                let values = values.round(round);
                partition.neighbours(vertex).map(move |(other, weights)| program.vote(weights, values.get(other)))
            });
        }
    }

    fn pack(&mut self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        let wanted = needed_after_moving(departing, P::HUBS, partition);
        outbox.post(Channel::MigratedValues(self.number), self.values.write_all_rounds(wanted, partition.index()));
        let mut states = SendBuffers::default();
        for &slot in departing {
            let outcome = bytemuck::bytes_of(&self.outcomes.view().get(slot)).to_vec();
            let state = MigratedState { id: partition.id(slot), outcome, tallies: self.tallies.pack(slot) };
            states.write(partition.place(slot).owner(), &state);
        }
        outbox.post(Channel::MigratedState(self.number), states);
        if let Some(handsets) = &mut self.handsets {
            let values = self.values.round(self.rounds - 1);
            handsets.pack(departing, |slot| self.program.is_suspect(values.get(slot)), partition, outbox);
        }
    }

    fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.read_all_rounds(Channel::MigratedValues(self.number), partition, inbox)?;
        for item in inbox.items(Channel::MigratedState(self.number)) {
            let (_, MigratedState { id, outcome, tallies }) = item?;
            let slot = known_slot(partition.index(), id)?;
            self.outcomes.adopt(slot, take_plain(&mut outcome.as_slice())?);
            self.margins.forget(slot);
            self.tallies.unpack(slot, &tallies);
        }
        self.handsets.iter_mut().try_for_each(|handsets| handsets.absorb_moved(inbox))
    }

    fn hand_over(&mut self, peers: &Peers, outbox: &mut Outbox) {
        let homes = &peers.homes();
        self.workers = homes.count();
        self.outcomes.set_homes(homes);
        self.writer.set_homes(homes);
        self.handsets.iter_mut().for_each(|handsets| handsets.hand_over(homes, peers.rank(), outbox));
        outbox.post(Channel::Members(self.number), self.groups.hand_over(homes, peers.rank()));
        if peers.is_leader() {
            outbox.add_for(self.number, self.outcomes.checksum());
            self.totals.iter().for_each(|totals| outbox.broadcast(Channel::Totals(self.number), &totals.get()));
        }
    }

    fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.outcomes.set_checksum(inbox.sum_for(self.number));
        for (totals, item) in self.totals.iter_mut().zip(inbox.items(Channel::Totals(self.number))) {
            *totals = Checked::new(item?.1);
        }
        self.handsets.iter_mut().try_for_each(|handsets| handsets.absorb_moved(inbox))?;
        self.groups.absorb(&self.program, self.number, inbox, None)
    }

    fn repairable(&self) -> Option<&dyn Repairable> {
        Some(self)
    }

    fn repairable_mut(&mut self) -> Option<&mut dyn Repairable> {
        Some(self)
    }

    fn compact(&mut self, renumbering: &Arc<Renumbering>, partition: &Partition) {
        self.values.table().compact(renumbering);
        self.outcomes.column().compact(renumbering);
        self.margins.table().compact(renumbering);
        self.tallies.compact(renumbering, partition);
    }

    fn hash_settings(&self, state: &mut CrcHasher) {
        self.program.hash_settings(state);
        (self.number, self.rounds, self.schema()).hash(state);
    }

    fn continue_compaction(&mut self, partition: &Partition, budget: &mut usize) {
        let (slot_count, is_owned) = (partition.index().slot_count(), |slot| partition.owns_or_may_regain(slot));
        self.values.table().continue_compaction(slot_count, |_| true, budget);
        self.outcomes.column().continue_compaction(slot_count, is_owned, budget);
        self.margins.table().continue_compaction(slot_count, is_owned, budget);
    }
}
