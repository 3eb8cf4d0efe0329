//! One program that runs until nothing changes, on one worker.
//!
//! Each vertex has a *history*: its value in every round, kept as the rounds in which it changed. A superstep mends the
//! histories in the order of their rounds, so a deletion is no harder than an insertion, and the outcome is exactly what
//! a run from nothing would give.
//!
//! At any moment, every round of every owned vertex either follows from the round before, or is *in doubt* on the
//! agenda. A change of weights or an edit of a neighbour's history puts rounds in doubt, unless the program says that
//! they stand. Each exchange finds the first round that is in doubt on any worker, and all go there next, so a round
//! in which nothing is due costs nothing. A round with many vertices takes several exchanges, a slice at a time.
//!
//! Hubs are not special here: every mirror has its original's whole history.

mod agenda;
mod histories;
mod inspect;
#[cfg(test)]
mod tests;

use std::hash::Hash;

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_graph::check::CrcHasher;
use tidewater_graph::{Checked, PREFETCH_BATCH, Slot, SlotSet};
use tidewater_model::{Rank, Weights};
use tidewater_programs::{ConvergingProgram, Hubs, ROUND_LIMIT_MAX, Schema, is_same};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::HISTORY_BYTES_PER_SENT_BYTE;
use tidewater_publish::{Publication, PublicationWriter};

use self::agenda::{Agenda, Due};
use self::histories::{Edit, Histories, NEVER, Round};
use self::inspect::{Inspector, after};
use super::open_ended::{Effort, OpenEnded};
use super::routing::{Recipient, Router, needed_after_moving};
use super::vertex::OwnedVertex;
use super::view::{Ids, SlotView, WeightChange};
use super::visible::net_changes;
use super::wire::{Keyed, known_slot};

/// How one exchange has changed the number of vertices whose values change in the round that is the limit.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(transparent)]
struct Restless(u64);

impl Aggregate for Restless {
    const TAG: [u8; 4] = *b"limt";
}

pub(super) struct Converging<P: ConvergingProgram> {
    program: P,
    /// The program's position in the settings.
    number: u8,
    limit: Round,
    workers: usize,

    // What lasts from one superstep to the next.
    histories: Histories<P::Value>,
    /// Over the whole graph.
    restless: Checked<u64>,

    // What is empty between supersteps.
    /// The round that all workers are in.
    round: Option<Round>,
    slice_vertices: usize,
    agenda: Agenda,
    /// The vertices whose whole histories go out in the next exchange, each with the worker that lacks it.
    backfills: Vec<(Slot, Rank)>,
    restless_change: u64,
    /// The edge pairs that are new. They are judged after round 0, by when their mirrors have histories.
    new_pairs: Vec<WeightChange>,
    /// The vertices whose last values have been edited, and what those were before the superstep.
    edited: SlotSet,
    former_results: Vec<P::Value>,
    writer: PublicationWriter,
}

impl<P: ConvergingProgram> Converging<P> {
    pub(super) fn new(program: P, number: u8, homes: Homes) -> Self {
        let schema = program.schema();
        let limit = schema.rounds.min(ROUND_LIMIT_MAX) as Round;
        Self {
            program,
            number,
            limit,
            workers: homes.count(),
            histories: Histories::new(),
            restless: Checked::default(),
            round: None,
            slice_vertices: 0,
            agenda: Agenda::new(limit),
            backfills: Vec::new(),
            restless_change: 0,
            new_pairs: Vec::new(),
            edited: SlotSet::default(),
            former_results: Vec::new(),
            writer: PublicationWriter::new(schema, homes),
        }
    }

    fn inspector<'a, G>(&'a mut self, partition: &'a G) -> (Inspector<'a, P, G>, &'a mut Agenda) {
        let histories = self.histories.view();
        (Inspector { program: &self.program, limit: self.limit, histories, partition }, &mut self.agenda)
    }

    fn is_restless(&self, slot: Slot) -> bool {
        self.histories.view().of(slot).last_round() == self.limit
    }

    /// Round 0. Created vertices get histories, and of the others it returns the starting values that have changed.
    fn start(&mut self, due: &[Due], partition: &impl SlotView) -> Vec<(Slot, P::Value)> {
        let (mut changed, mut router) = (Vec::new(), Router::new(self.workers));
        for &Due { slot, until } in due {
            let value = self.program.start(&OwnedVertex { partition, slot, reads_activity: false });
            if partition.is_created(slot) {
                self.histories.reset(slot, value);
                // In a full run, every mirror starts with zeros.
                if !partition.is_everything() || !is_same(value, P::Value::zeroed()) {
                    let backfill = |recipient| self.backfills.push((slot, worker(recipient)));
                    router.route(slot, Hubs::Scanned, partition, |_, _| {}, backfill);
                }
            } else if !is_same(value, self.histories.view().of(slot).at(0).0) {
                changed.push((slot, value));
            }
            if until > 1 {
                self.agenda.add(slot, 1..until);
            }
        }
        changed
    }

    /// Stores an owned vertex's new value, which puts its own later rounds in doubt.
    fn store(&mut self, slot: Slot, round: Round, value: P::Value, partition: &impl SlotView) -> Edit<P::Value> {
        let was_restless = self.is_restless(slot);
        let edit = self.histories.set(slot, round, value);
        if was_restless || round == self.limit {
            let change = i64::from(self.is_restless(slot)) - i64::from(was_restless);
            self.restless_change = self.restless_change.wrapping_add_signed(change);
        }
        if edit.end == NEVER && !self.edited.contains(slot) && !partition.is_created(slot) {
            self.edited.insert(slot);
            self.former_results.push(edit.old);
        }
        self.agenda.add(slot, round + 1..after(edit.end));
        edit
    }

    /// Stores a round's changed values, and passes them on to the neighbours here. Returns them for the mirrors too, if
    /// there are any.
    fn scatter(
        &mut self,
        round: Round,
        changed: &[(Slot, P::Value)],
        partition: &impl SlotView,
    ) -> Option<SendBuffers> {
        let slots = Vec::from_iter(changed.iter().map(|&(slot, _)| slot));
        let edits = Vec::from_iter(changed.iter().map(|&(slot, value)| self.store(slot, round, value, partition)));
        let (mut router, mut to_mirrors) = (Router::new(self.workers), None::<SendBuffers>);
        let (inspector, agenda) = self.inspector(partition);
        let prefetch = |slot| {
            partition.prefetch_place(slot);
            inspector.histories.prefetch(slot);
        };
        for (slot, edit) in partition.prefetching(&slots, prefetch).zip(edits) {
            let item = Keyed { id: partition.id(slot), data: edit.new };
            let local = |neighbour, weights| inspector.note_edit(neighbour, weights, round, edit, agenda);
            let send = |recipient| to_mirrors.get_or_insert_default().write_plain(worker(recipient), &item);
            router.route(slot, Hubs::Scanned, partition, local, send);
        }
        to_mirrors
    }

    /// Makes the edits that another worker has made to its vertices, and passes them on to their neighbours here.
    fn edit_mirrors(
        &mut self,
        round: Round,
        message: &[Keyed<P::Value>],
        partition: &impl SlotView,
    ) -> Result<(), EpochError> {
        let (mut mirrors, mut edits) = (Vec::with_capacity(message.len()), Vec::with_capacity(message.len()));
        for batch in message.chunks(PREFETCH_BATCH) {
            partition.index().prefetch(batch.iter().map(|item| item.id), |slot| self.histories.view().prefetch(slot));
            for &Keyed { id, data } in batch {
                let mirror = known_slot(partition.index(), id)?;
                mirrors.push(mirror);
                edits.push(self.histories.set(mirror, round, data));
            }
        }
        let (mut positions, mut slots) = (Vec::new(), Vec::new());
        partition.for_each_mirror_neighbour(&mirrors, |position, slot| {
            positions.push(position);
            slots.push(slot);
        });
        let (inspector, agenda) = self.inspector(partition);
        for (slot, position) in partition.prefetching(&slots, drop).zip(positions) {
            inspector.note_edit(slot, partition.weights(slot, mirrors[position]), round, edits[position], agenda);
        }
        Ok(())
    }

    fn read_histories(&mut self, channel: Channel, partition: &impl SlotView, inbox: &Inbox) -> Result<(), EpochError> {
        inbox.messages(channel).try_for_each(|(_, message)| self.histories.read(message, partition.index()))
    }

    fn write_results(&mut self, partition: &impl SlotView) {
        let histories = self.histories.view();
        let edited = self.edited.as_slice().iter().zip(std::mem::take(&mut self.former_results));
        let changed =
            edited.filter(|&(&slot, former)| !is_same(histories.of(slot).last(), former)).map(|(&slot, _)| slot);
        let created = partition.created().filter(|&slot| partition.exists(slot));
        for slot in changed.chain(created) {
            self.writer.row(partition.id(slot), &self.program.row(histories.of(slot).last()));
        }
        self.edited.clear();
    }
}

fn worker(recipient: Recipient) -> Rank {
    match recipient {
        Recipient::Worker(rank) => rank.into(),
        Recipient::Hub(..) => unreachable!("hubs that are scanned are sent no votes"),
    }
}

impl<P: ConvergingProgram> OpenEnded for Converging<P> {
    const ROUNDS_MAX: usize = ROUND_LIMIT_MAX;

    fn schema(&self) -> &Schema {
        self.writer.schema()
    }

    fn begin(&mut self, slice_vertices: usize, partition: &impl SlotView) {
        (self.round, self.slice_vertices) = (Some(0), slice_vertices);
        let is_created = |slot| partition.is_created(slot);
        for slot in partition.created().chain(partition.remarked()) {
            if partition.exists(slot) {
                self.agenda.add(slot, 0..NEVER);
            }
        }
        // A history has a change in the last round only if some earlier superstep has counted it.
        if self.restless.get() > 0 {
            let restless = partition.vanished().filter(|&slot| self.is_restless(slot)).count();
            self.restless_change = (restless as u64).wrapping_neg();
        }

        let mut pairs = net_changes(partition, |before, after| self.program.distinguishes(before, after));
        pairs.retain(|pair| !is_created(pair.slot) && partition.exists(pair.slot));
        pairs.chunk_by(|a, b| a.slot == b.slot).for_each(|pairs| self.agenda.add(pairs[0].slot, 0..1));
        let old_pairs: Vec<_>;
        (self.new_pairs, old_pairs) = pairs.into_iter().partition(|pair| pair.before == Weights::default());
        let cut = self.new_pairs.iter().filter(|pair| !partition.owns(pair.other));
        self.backfills = cut.map(|pair| (pair.slot, partition.place(pair.other).owner())).collect();
        // What the old weights carried is in the histories as they are now, before any edit.
        let (inspector, agenda) = self.inspector(partition);
        inspector.note_weights(&old_pairs, agenda);
    }

    fn compute(&mut self, partition: &impl SlotView, outbox: &mut Outbox) {
        let Some(round) = self.round else { return };
        let due = self.agenda.take(round, self.slice_vertices);
        let changed = if round == 0 {
            self.start(&due, partition)
        } else {
            let (inspector, agenda) = self.inspector(partition);
            inspector.step(round, &due, agenda)
        };
        // Backfills are written before this round's edits are made, since their receivers go on to make those too.
        let backfills = self.histories.write(std::mem::take(&mut self.backfills), partition.index());
        outbox.post(Channel::Backfill(self.number), backfills);
        let to_mirrors = self.scatter(round, &changed, partition);

        // Whom the messages make due is not known until they have arrived, so the next round cannot be skipped.
        let may_be_due = (to_mirrors.is_some() || !self.new_pairs.is_empty()) && round < self.limit;
        let next_rounds = self.agenda.next_round().into_iter().chain(may_be_due.then_some(round + 1));
        next_rounds.for_each(|round| outbox.propose_least(self.number, round));
        outbox.post(Channel::Values(self.number), to_mirrors.unwrap_or_default());
        outbox.add_for(self.number, Restless(std::mem::take(&mut self.restless_change)));
    }

    fn absorb(&mut self, partition: &impl SlotView, inbox: &Inbox) -> Result<(), EpochError> {
        let Some(round) = self.round else { return Ok(()) };
        self.read_histories(Channel::Backfill(self.number), partition, inbox)?;
        for message in inbox.plain_items(Channel::Values(self.number)) {
            self.edit_mirrors(round, message?, partition)?;
        }
        self.histories.sweep_if_due(partition.index());
        self.restless.update(|restless| restless.wrapping_add(inbox.sum_for::<Restless>(self.number).0));

        self.round = inbox.least(self.number);
        if self.round != Some(0) {
            let new_pairs = std::mem::take(&mut self.new_pairs);
            let (inspector, agenda) = self.inspector(partition);
            inspector.note_weights(&new_pairs, agenda);
        }
        if self.agenda.next_round().is_some_and(|due| self.round.is_none_or(|next| due < next)) {
            return Err(EpochError::Inconsistent("a round was skipped in which a vertex is due"));
        }
        if self.round.is_none() {
            self.write_results(partition);
        }
        Ok(())
    }

    fn effort(&self) -> Effort {
        Effort {
            is_unfinished: self.round.is_some(),
            is_unconverged: self.restless.get() > 0,
            long_history_bytes: self.histories.own_list_bytes(),
            is_overworked: false,
        }
    }

    fn growth_bytes(&self, inbox: &Inbox) -> u64 {
        let sent = inbox.bytes(Channel::Backfill(self.number)) + inbox.bytes(Channel::Values(self.number));
        sent * HISTORY_BYTES_PER_SENT_BYTE + self.histories.list_bytes()
    }

    fn take_publication(&mut self) -> Result<Publication, EpochError> {
        self.writer.take()
    }

    fn pack(&mut self, departing: &[Slot], partition: &impl SlotView, outbox: &mut Outbox) {
        let wanted = needed_after_moving(departing, Hubs::Scanned, partition);
        outbox.post(Channel::MigratedValues(self.number), self.histories.write(wanted, partition.index()));
    }

    fn unpack(&mut self, partition: &impl SlotView, inbox: &Inbox) -> Result<(), EpochError> {
        self.read_histories(Channel::MigratedValues(self.number), partition, inbox)
    }

    fn send_buckets(&mut self, peers: &Peers, outbox: &mut Outbox) {
        let homes = &peers.homes();
        self.workers = homes.count();
        self.writer.set_homes(homes);
        if peers.is_leader() {
            outbox.add_for(self.number, Restless(self.restless.get()));
        }
    }

    fn take_over(&mut self, inbox: &Inbox) {
        self.restless = Checked::new(inbox.sum_for::<Restless>(self.number).0);
    }

    fn ensure_layout(&self) {
        self.histories.ensure_layout();
    }

    fn hash_settings(&self, state: &mut CrcHasher) {
        self.program.hash_settings(state);
        (self.number, self.limit, self.schema()).hash(state);
    }
}
