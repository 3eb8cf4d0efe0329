//! One program with a fixed number of rounds, on one worker: the order of its phases.
//!
//! A round has three phases around its exchange:
//!
//! 1. Each lane computes its vertices that are *due*, reading every lane's values of the round before. It passes the
//!    values that changed on to mirrors, to hubs' tallies, and as *notices* to the lanes of the neighbours here.
//! 2. Each lane stores those values, and its mirrors' new ones, of which it sends notices too.
//! 3. Each lane lets its notices use up the next round's margins. A vertex with none left is due.
//!
//! Between the exchange of round 0 and its second phase, each edit of a tie uses up the margins of all rounds at once,
//! against the neighbour's old values. If those change later, that is a second change. A worker that starts to read a
//! mirror has been sent those values by then, as a *backfill*. A neighbour that has just been created has no old
//! values, so it comes in each round as a notice.
//!
//! A round after one that changed a large share of the values is *dense*: every vertex is computed, and no notices are needed.
//!
//! These invariants hold between supersteps:
//!
//! - Every owned vertex has the right values and outcome.
//! - So has every mirror that an owned vertex reads, or values that look alike. Only a hub that is not scanned reads none.
//! - A tallied hub's tallies are the sums of its neighbours' votes, if its program reads them.
//! - If the program keeps the loud bits, a vertex that reads a neighbour with any value but zero has that bit in its tie.

mod changes;
mod compute;
mod context;
mod messages;
mod moves;
mod records;
mod refill;
mod scatter;
mod start;
mod values;

use std::hash::Hash;

use itertools::izip;
use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_graph::SlotSet;
use tidewater_host::{Lanes, Post};
use tidewater_lanes::check::CrcHasher;
use tidewater_lanes::{Checked, Lane, Layout, Place, Slot, Store};
use tidewater_programs::{ActivityParts, Hubs, Program, Schema, Totals, TriangleLimit};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;
use tidewater_publish::Publication;
use tidewater_publish::PublicationWriter;
use tidewater_shard::apply::{Changes, Shard};

use self::changes::Notice;
use self::messages::TotalsChange;
use self::messages::{Backfills, NewValue, NewVotes, ReceivedBackfills, Sent};
use self::records::{Digests, Records};
use self::scatter::{Changed, Scatter, is_dense};
use self::values::{AllValues, Values};
use super::phases::{CheckedHeads, deliver, known_slots, mail_of, runner};
use super::{Computation, Refillable, Step};
use crate::rounds::HandsetUsers;
use crate::rounds::common::Recount;
use crate::rounds::groups::{Groups, MemberChange};
use crate::rounds::handsets::{self, Handsets, ReportedUses, Use};
use crate::rounds::tally::Tallies;
use crate::rounds::wire::Keyed;

pub(crate) struct Fixed<P: Program> {
    rules: Rules<P>,
    lanes: Lanes,
    /// By lane. They are apart from the rest, since a lane reads all of them while it writes its own part.
    values: Vec<Values<P>>,
    parts: Vec<Part<P>>,
    /// By round, over the whole graph. The last round has the checksum of the outcomes here.
    totals: Vec<Checked<Totals, u32>>,
    settled_totals: Vec<Checked<Totals, u32>>,
    notices: Post<Notice<P::Value>>,
    /// Whether the next round computes every vertex.
    is_dense: bool,
}

/// The program, and what every lane must know to run it.
struct Rules<P> {
    program: P,
    schema: Schema,
    /// The program's position in the settings.
    number: u8,
    rounds: usize,
    homes: Homes,
    layout: Layout,
    keeps_loud_bits: bool,
}

/// What only one lane reads and writes.
#[repr(align(128))]
struct Part<P: Program> {
    // What lasts from one superstep to the next.
    records: Records<P>,
    digests: Digests,
    tallies: Tallies,
    /// Those whose keys belong to this lane, as if they were ids.
    groups: Groups<P>,
    /// Only if the program reads shared handsets.
    handsets: Option<Handsets>,

    // What is empty between supersteps.
    /// By their numbers in the lane, the vertices whose starting values are to be computed.
    starting: SlotSet,
    /// This round's new values, until they are stored.
    changed: Vec<Changed<P::Value>>,
    /// The vertices whose outcomes have been amended, with those that they had.
    amended: Vec<(Slot, P::Outcome)>,
    /// The members that have vanished, until the last round tells their groups.
    leavers: SendBuffers,
    scatter: Scatter,
    writer: PublicationWriter,
}

impl<P: Program> Rules<P> {
    #[inline(always)]
    fn has_loud_bits(&self) -> bool {
        P::HAS_FEW_VALUES && self.keeps_loud_bits
    }

    /// Whether the vertex in this place reads its neighbours' values.
    #[inline(always)]
    fn reads_neighbours(&self, place: Place) -> bool {
        !place.is_hub() || P::HUBS.are_scanned()
    }

    /// Whether hubs keep tallies.
    #[inline(always)]
    fn is_tallied(&self) -> bool {
        P::HUBS == Hubs::Tallied && self.program.reads_votes()
    }

    #[inline(always)]
    fn activity_parts(&self) -> ActivityParts {
        if P::READS_ACTIVITY { self.program.activity_parts() } else { ActivityParts::Nothing }
    }
}

impl<P: Program> Fixed<P> {
    pub(crate) fn new(program: P, number: u8, homes: Homes, lanes: &Lanes) -> Self {
        let (schema, layout) = (program.schema(), Layout::new(lanes.count()));
        let rounds = schema.rounds;
        let part = |_| Part {
            records: Records::new(layout, rounds),
            digests: Digests::default(),
            tallies: Tallies::new(rounds),
            groups: Groups::new(),
            handsets: program.reads_shared_handsets().then(|| Handsets::new(number, homes.clone())),
            starting: SlotSet::default(),
            changed: Vec::new(),
            amended: Vec::new(),
            leavers: SendBuffers::default(),
            scatter: Scatter::new(rounds),
            writer: PublicationWriter::new(schema.clone(), homes.clone()),
        };
        Self {
            lanes: lanes.clone(),
            values: (0..lanes.count()).map(|_| Values::new(layout, rounds)).collect(),
            parts: (0..lanes.count()).map(part).collect(),
            totals: vec![Checked::default(); rounds + 1],
            settled_totals: Vec::new(),
            notices: Post::new(lanes),
            is_dense: false,
            rules: Rules { program, schema, number, rounds, homes, layout, keeps_loud_bits: false },
        }
    }

    fn backfills<'a>(&self, inbox: &'a Inbox, channel: Channel) -> Result<ReceivedBackfills<'a>, EpochError> {
        let Rules { number, rounds, layout, .. } = self.rules;
        ReceivedBackfills::of::<P::Value>(inbox, (channel, number), rounds, (&self.lanes, layout))
    }

    /// Gives new mirrors their old values, and then lets the edits of ties use up margins.
    fn absorb_edits(
        &mut self,
        started: &Post<NewValue<P::Value>>,
        (store, changes): (&mut Store, &[Changes]),
        inbox: &Inbox,
    ) -> Result<(), EpochError> {
        let backfills = self.backfills(inbox, Channel::Backfill(self.rules.number))?;
        let Self { rules, lanes, values, parts, .. } = self;
        let items = izip!(&mut *values, store.lanes());
        runner(lanes, backfills.len() + started.len()).try_each(items, |number, (values, lane)| {
            backfills.store(number, lane, values)?;
            let created = Vec::from_iter(started.to(number).filter(|it| it.is_first != 0).map(|it| it.id));
            known_slots(lane, &created, |&id| id)?.into_iter().for_each(|slot| values.create(slot));
            Ok::<_, EpochError>(())
        })?;
        let (values, edits) = (AllValues::new(values), changes.iter().map(|it| it.ties.len()).sum());
        runner(lanes, edits).each(izip!(parts, store.lanes_mut(), changes), |_, (part, lane, changes)| {
            part.note_edits(rules, values, lane, &changes.ties);
        });
        Ok(())
    }

    /// The second and third phases of a round.
    fn absorb_values(
        &mut self,
        step: &Step,
        (store, changes): (&mut Store, &[Changes]),
        inbox: &Inbox,
    ) -> Result<(), EpochError> {
        let (&Rules { number, layout, .. }, round) = (&self.rules, step.round);
        let lane_of_value = |it: &NewValue<P::Value>| layout.lane_of_id(it.id);
        let mirrored = deliver(inbox, Channel::Values(number), &self.lanes, lane_of_value)?;
        let votes = deliver(inbox, Channel::Votes(number), &self.lanes, |it: &NewVotes| layout.lane_of_id(it.hub))?;
        let is_start = round == 0 && step.slice.is_none();
        if is_start {
            self.absorb_edits(&mirrored, (store, changes), inbox)?;
        }

        if inbox.sum::<ReportedUses>().0 == 0 {
            self.store_uses(inbox)?;
        }

        let change = self.add_to_totals(round, inbox);
        self.is_dense |= change != Totals::default() || is_dense(mirrored.len(), store.slot_count() as usize);

        let Self { rules, lanes, values, parts, notices, is_dense, .. } = self;
        let is_dense = *is_dense;
        let count = mirrored.len() + votes.len() + parts.iter().map(|part| part.changed.len() / 4).sum::<usize>();
        let items = izip!(&mut *parts, &mut *values, store.lanes(), notices.appenders());
        runner(lanes, count).try_each(items, |number, (part, values, lane, mail)| {
            if is_start {
                changes[number].vanished.iter().for_each(|&slot| values.clear(slot));
            }
            part.store_changed(round, values);
            changes::store_mirrored(rules, (step, is_dense), &mail_of(&mirrored, number), values, lane, mail)?;
            part.tally(step, &mail_of(&votes, number), lane)
        })?;
        if !notices.is_empty() {
            let items = izip!(parts, &*values, store.lanes_mut());
            runner(lanes, notices.len()).try_each(items, |number, (part, values, lane)| {
                part.note_values(rules, (round, is_dense), &mail_of(notices, number), values, lane)
            })?;
        }
        Ok(())
    }

    /// Returns what a round has added.
    fn add_to_totals(&mut self, round: usize, inbox: &Inbox) -> Totals {
        let TotalsChange(change) = inbox.sum_for(self.rules.number);
        self.totals[round].update(|totals| std::array::from_fn(|index| totals[index].wrapping_add(change[index])));
        change
    }

    /// Takes in the totals that another worker has sent, if one has.
    fn absorb_totals(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        for (totals, item) in self.totals.iter_mut().zip(inbox.items(Channel::Totals(self.rules.number))) {
            *totals = Checked::new(item?.1);
        }
        Ok(())
    }

    /// Takes in the members that have joined, changed or left. A full run publishes them only at its end.
    fn absorb_members(&mut self, inbox: &Inbox, publishes: bool) -> Result<(), EpochError> {
        let Self { rules: Rules { program, number, layout, .. }, lanes, parts, .. } = self;
        let leavers = deliver(inbox, Channel::Leavers(*number), lanes, |it: &Keyed<u64>| layout.lane_of_id(it.data))?;
        let lane_of_member = |it: &Keyed<P::Outcome>| layout.lane_of_id(program.group(it.data).unwrap_or(0));
        let members = deliver(inbox, Channel::Members(*number), lanes, lane_of_member)?;
        runner(lanes, leavers.len() + members.len()).try_each(parts, |number, part| {
            let changes = MemberChange::all(program, leavers.to(number), members.to(number))?;
            part.groups.apply(program, changes, publishes.then_some(&mut part.writer));
            Ok(())
        })
    }

    fn uses(&self, inbox: &Inbox) -> Result<Post<Use>, EpochError> {
        let Rules { number, layout, .. } = self.rules;
        deliver(inbox, Channel::HandsetUses(number), &self.lanes, |it: &Use| layout.lane_of_id(it.handset))
    }

    /// Takes in uses of handsets that need no answers.
    fn store_uses(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        if inbox.bytes(Channel::HandsetUses(self.rules.number)) > 0 {
            let uses = self.uses(inbox)?;
            runner(&self.lanes, uses.len()).each(&mut self.parts, |lane, part| part.store_uses(uses.to(lane)));
        }
        Ok(())
    }

    fn other_users(&self, inbox: &Inbox) -> Result<Post<handsets::Notice>, EpochError> {
        let Rules { number, layout, .. } = self.rules;
        deliver(inbox, Channel::OtherUsers(number), &self.lanes, |it: &handsets::Notice| layout.lane_of_id(it.id))
    }
}

impl<P: Program> Computation for Fixed<P> {
    fn schema(&self) -> &Schema {
        &self.rules.schema
    }

    fn fixed_rounds(&self) -> usize {
        self.rules.rounds
    }

    fn slot_bytes(&self) -> u64 {
        let value_bytes = self.rules.rounds * size_of::<P::Value>() + size_of::<P::Outcome>();
        tidewater_protocol::memory::program_slot_bytes(
            Some(value_bytes.max(self.table_bytes() as usize)),
            self.schema(),
        )
    }

    fn table_bytes(&self) -> u64 {
        (Values::<P>::slot_bytes(self.rules.rounds) + Records::<P>::slot_bytes(self.rules.rounds)) as u64
    }

    fn triangle_limit(&self) -> Option<TriangleLimit> {
        P::READS_COMMON_NEIGHBOURS.then(|| self.rules.program.triangle_limit())
    }

    fn take_loud_bits(&mut self) -> bool {
        self.rules.keeps_loud_bits = P::HAS_FEW_VALUES;
        P::HAS_FEW_VALUES
    }

    fn compute(&mut self, step: &Step, shard: &Shard, outbox: &mut Outbox) {
        let Self { rules, lanes, values, parts, totals, notices, is_dense, .. } = self;
        let (store, round) = (shard.store(), step.round);
        let outputs = if round == 0 {
            let touched = shard.changes().iter().map(|it| it.touched.len() + it.ties.len() + it.activities.len());
            let items = izip!(parts, values, shard.changes(), notices.senders());
            // A full run or a refill starts every vertex of its slice, though no update has touched it.
            let count = if step.slice.is_some() { store.slot_count() as usize } else { touched.sum() };
            runner(lanes, count).map(items, |number, (part, values, changes, mail)| {
                let mut sent = part.start(rules, step, (store, number), changes, values);
                (part.pass_on(rules, step, (store, number), values, mail, &mut sent), sent)
            })
        } else if round <= rules.rounds {
            let is_all = *is_dense || step.slice.is_some();
            let count = |part: &Part<P>| part.records.due_count(round) + part.amended.len();
            let count = if is_all { store.slot_count() as usize } else { parts.iter().map(count).sum() };
            let totals = totals[round - 1].get();
            // Computing a vertex is several times the work that other phases have with an item.
            runner(lanes, 4 * count).map(izip!(parts, notices.senders()), |number, (part, mail)| {
                let mut sent = part.compute(rules, (step, is_all), (store, number), (AllValues::new(values), totals));
                let is_last = round == rules.rounds;
                (!is_last && part.pass_on(rules, step, (store, number), &values[number], mail, &mut sent), sent)
            })
        } else {
            return;
        };
        *is_dense = outputs.iter().any(|output| output.0);
        for (_, sent) in outputs {
            Sent { totals: if step.is_refill { Totals::default() } else { sent.totals }, ..sent }
                .post(rules.number, outbox);
        }
    }

    fn absorb(&mut self, step: &Step, store: &mut Store, changes: &[Changes], inbox: &Inbox) -> Result<(), EpochError> {
        match step.round.cmp(&self.rules.rounds) {
            std::cmp::Ordering::Less => self.absorb_values(step, (store, changes), inbox),
            std::cmp::Ordering::Equal => {
                self.add_to_totals(step.round, inbox);
                self.absorb_members(inbox, step.slice.is_none())
            }
            std::cmp::Ordering::Greater => Ok(()),
        }
    }

    fn growth_bytes(&self, inbox: &Inbox) -> u64 {
        let arriving = inbox.bytes(Channel::Members(self.rules.number)) as usize / size_of::<Keyed<P::Outcome>>();
        self.parts.iter().map(|part| part.groups.growth_bytes_for(arriving.div_ceil(self.parts.len()))).sum()
    }

    fn follow_up(
        &mut self,
        round: &Inbox,
        former_hubs: &[Slot],
        store: &Store,
        outbox: &mut Outbox,
    ) -> Result<(), EpochError> {
        let (uses, number) = (self.uses(round)?, self.rules.number);
        let answers = runner(&self.lanes, 4 * uses.len()).map(&mut self.parts, |lane, part| {
            part.handsets.as_mut().map(|handsets| handsets.answer_all(mail_of(&uses, lane).into_owned()))
        });
        outbox.post_all(Channel::OtherUsers(number), answers.into_iter().flatten());

        let (values, mut backfills) = (AllValues::new(&self.values), Backfills::default());
        for &hub in former_hubs.iter().filter(|_| !P::HUBS.are_scanned()) {
            let (lane, head) = (store.lane(hub), store.head(hub));
            lane.check(hub);
            for &slot in lane.tied(hub) {
                let row = values.of(slot).row(slot);
                backfills.add(head.place().owner(), store.lane(slot).id(slot), row, self.rules.rounds);
            }
        }
        backfills.post(Channel::Backfill(number), number, outbox);
        Ok(())
    }

    fn absorb_follow_up(
        &mut self,
        step: &Step,
        former_hubs: &[Slot],
        store: &mut Store,
        inbox: &Inbox,
    ) -> Result<(), EpochError> {
        let (answers, backfills) =
            (self.other_users(inbox)?, self.backfills(inbox, Channel::Backfill(self.rules.number))?);
        let Self { rules, lanes, values, parts, .. } = self;
        let items = izip!(parts, &mut *values, store.lanes());
        runner(lanes, 4 * answers.len() + backfills.len()).try_each(items, |number, (part, values, lane)| {
            backfills.store(number, lane, values)?;
            part.note_other_users(step.slice.is_none().then_some(step.round + 1), &mail_of(&answers, number), lane)
        })?;
        for &hub in former_hubs.iter().filter(|_| rules.has_loud_bits()) {
            if store.lane(hub).head(hub).is_owned() {
                changes::reset_loud_bits(hub, AllValues::new(values), store.lane_mut(hub));
            }
        }
        Ok(())
    }

    fn note_recounts(&mut self, recounts: &[Vec<Recount>]) {
        if P::READS_COMMON_NEIGHBOURS {
            let count = recounts.iter().map(Vec::len).sum();
            runner(&self.lanes, count).each(izip!(&mut self.parts, recounts), |_, (part, recounts)| {
                part.note_recounts(&self.rules, recounts);
            });
        }
    }

    fn reclassify(&mut self, slots: &[Slot], store: &Store) {
        let (rules, values) = (&self.rules, AllValues::new(&self.values));
        for &slot in slots {
            let (part, lane) = (&mut self.parts[rules.layout.lane_of(slot)], store.lane(slot));
            part.reclassify(rules, slot, lane, values);
        }
        if !slots.is_empty() {
            self.parts.iter_mut().for_each(|part| part.scatter.forget_routes());
        }
    }

    fn handset_users(&self) -> Option<HandsetUsers> {
        self.parts.iter().map(|part| part.handsets.as_ref().map(Handsets::users)).collect()
    }

    fn finish(&mut self, is_full_run: bool) -> Result<Publication, EpochError> {
        self.notices.clear();
        self.is_dense = false;
        let items = izip!(&mut self.parts, &mut self.values);
        let publications =
            runner(&self.lanes, if is_full_run { usize::MAX } else { 0 }).map(items, |_, (part, values)| {
                if is_full_run {
                    part.groups.publish_all(&self.rules.program, &mut part.writer);
                }
                values.end_superstep();
                part.scatter.forget_routes();
                part.changed = Vec::new();
                part.writer.take()
            });
        publications.into_iter().try_fold(Publication::default(), |all, one| Ok(all.merged(one?)))
    }

    fn pack(&mut self, departing: &[Slot], store: &Store, outbox: &mut Outbox) {
        self.pack_vertices(departing, store, outbox);
    }

    fn unpack(&mut self, store: &mut Store, inbox: &Inbox) -> Result<(), EpochError> {
        self.unpack_vertices(store, inbox)
    }

    fn send_buckets(&mut self, peers: &Peers, outbox: &mut Outbox) {
        let (homes, number) = (peers.homes(), self.rules.number);
        for part in &mut self.parts {
            part.writer.set_homes(&homes);
            part.handsets.iter_mut().for_each(|handsets| handsets.send_buckets(&homes, peers.rank(), outbox));
            outbox.post(Channel::Members(number), part.groups.send_buckets(&homes, peers.rank()));
        }
        self.rules.homes = homes;
        if peers.is_leader() {
            self.totals.iter().for_each(|totals| outbox.broadcast(Channel::Totals(number), &totals.get()));
        }
    }

    fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.absorb_totals(inbox)?;
        self.store_uses(inbox)?;
        self.absorb_members(inbox, false)
    }

    fn refillable(&mut self) -> Option<&mut dyn Refillable> {
        Some(self)
    }

    fn hash_settings(&self, state: &mut CrcHasher) {
        self.rules.program.hash_settings(state);
        (self.rules.number, self.rules.rounds, self.rules.keeps_loud_bits, self.schema()).hash(state);
    }
}

/// The owned vertices that exist and have a part in a step, among those of a lane with these numbers.
fn included(step: &Step, lane: &Lane, numbers: std::ops::Range<usize>) -> Vec<Slot> {
    let slots = (numbers.start..numbers.end.min(lane.heads().len())).map(|local| lane.slot(local));
    slots.filter(|&slot| step.includes(lane, slot) && lane.head(slot).check().is_owned() && lane.exists(slot)).collect()
}

/// All of a lane's owned vertices that exist.
fn existing(lane: &Lane) -> Vec<Slot> {
    included(&Step::of_changes(0), lane, 0..lane.heads().len())
}
