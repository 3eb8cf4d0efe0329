//! Running a vertex program incrementally.
//!
//! A vertex keeps its value for every round, and a mirror keeps its original's. A superstep recomputes only the
//! vertices whose inputs changed, and sends only the values that changed.
//! A full run is the same code with every vertex new.
//!
//! Between supersteps these hold, and [`Computation`] exists to keep them so:
//!
//! - Every owned vertex has the right values and outcome.
//! - So has every mirror that is tied to an owned vertex which *listens*: any but a hub that is spared its neighbours.
//! - A tallied hub's tallies are the sums of its neighbours' votes.

mod catalog;
mod columns;
mod context;
mod groups;
mod hubs;
mod luggage;
mod margins;
mod programs;
mod recompute;
mod rounds;
mod spread;
mod tally;

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{Partition, Place, Slot, SlotSet, WeightChange};
use tidewater_model::hash::Map;
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{Hubs, Margin, NeighbourChange, Program, Schema, Totals};

pub use self::catalog::{Catalog, CatalogError};
use self::columns::{lengthen, permute};
use self::groups::Groups;
pub(crate) use self::groups::{Publication, RankChange};
pub(crate) use self::programs::Programs;
use self::spread::Audiences;
use self::tally::Tally;
use crate::epoch::Homes;
use crate::error::EpochError;
use crate::peers::{Aggregate, Channel, Inbox, Outbox};

/// One program's state on one worker, with the program's types hidden so that several can share the exchanges.
trait Computation: Send {
    fn schema(&self) -> &Schema;

    /// Computes a round: 0 is the start, and the last one sends outcomes to their groups. Later ones do nothing.
    fn compute(&mut self, round: usize, partition: &Partition, outbox: &mut Outbox);

    /// Takes in what the others computed in that round.
    fn absorb(&mut self, round: usize, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError>;

    /// The results that this superstep changed.
    fn take_publication(&mut self) -> Result<Publication, EpochError>;

    /// Sends the values of their neighbours to remote vertices that have just stopped being hubs.
    fn introduce_to(&mut self, former_hubs: &[Slot], partition: &Partition, outbox: &mut Outbox);

    /// Takes in what [`Computation::introduce_to`] sent.
    fn absorb_introductions(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError>;

    /// An owned vertex has stopped being a hub, or has become one while its neighbours' values are all up to date.
    fn reclassify(&mut self, slot: Slot, partition: &Partition);

    /// Sends what departing vertices will need at their new places.
    fn pack(&mut self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox);

    /// Takes in what [`Computation::pack`] sent, once the vertices have arrived.
    fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError>;

    /// Follows a compaction, given the old slot for each new one.
    fn compact(&mut self, old_slots: &[Slot], partition: &Partition);
}

/// An id with some plain data, as it travels.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Keyed<T> {
    id: VertexId,
    data: T,
}

/// How one round has changed a program's totals.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
struct TotalsChange(Totals);

impl Aggregate for TotalsChange {
    const TAG: [u8; 4] = *b"totl";
}

struct Incremental<P: Program> {
    program: P,
    schema: Schema,
    /// The program's position in the settings.
    number: u8,
    homes: Homes,
    /// By round, then by slot. The last round gives outcomes instead.
    values: Vec<Vec<P::Value>>,
    /// By slot; meaningful only for owned vertices.
    outcomes: Vec<P::Outcome>,
    /// For round 1 and each later one, then by slot; meaningful only for owned vertices.
    margins: Vec<Vec<Margin>>,
    /// By round, over the whole graph.
    totals: Vec<Totals>,
    /// For each owned hub, by round.
    tallies: Map<Slot, Vec<Tally>>,
    groups: Groups<P>,
    publication: Publication,
    work: Work<P::Value>,
}

/// What is left to do in this superstep.
struct Work<Value> {
    /// Vertices that are new, or whose flag changed. They are due in every round.
    agitated: Vec<Slot>,
    /// The changes that the program can see to the other vertices' ties.
    ties: Vec<WeightChange>,
    /// Vertices that have ceased to exist, and still count in totals and groups.
    vanished: Vec<Slot>,
    /// The vertices and mirrors whose values changed in the last round, and what their neighbours here saw of that.
    changed: SlotSet,
    nudges: Vec<(Slot, NeighbourChange<Value>)>,
    /// Vertices to be recomputed in the next round.
    due: SlotSet,
    /// So much changed that every vertex is due. That is cheaper than marking them.
    is_sweep: bool,
    /// Worked out by the first round that is a sweep.
    audiences: Option<Audiences>,
}

impl<Value> Default for Work<Value> {
    fn default() -> Self {
        let (agitated, ties, vanished, changed, nudges, due) = Default::default();
        Self { agitated, ties, vanished, changed, nudges, due, is_sweep: false, audiences: None }
    }
}

impl<Value> Work<Value> {
    /// The sets keep their bitmaps, which are as large as the partition.
    fn forget_superstep(&mut self) {
        (self.agitated, self.ties, self.nudges, self.audiences) = Default::default();
    }
}

impl<P: Program> Incremental<P> {
    fn new(program: P, number: u8, homes: Homes) -> Self {
        let schema = program.schema();
        Self {
            values: vec![Vec::new(); schema.rounds],
            totals: vec![Totals::default(); schema.rounds],
            outcomes: Vec::new(),
            margins: vec![Vec::new(); schema.rounds],
            tallies: Map::default(),
            groups: Groups::default(),
            publication: Publication::default(),
            work: Work::default(),
            program,
            schema,
            number,
            homes,
        }
    }

    /// Whether a vertex needs its neighbours' values.
    #[inline]
    fn listens(place: Place) -> bool {
        P::HUBS.are_scanned() || !place.is_hub()
    }

    fn make_room(&mut self, partition: &Partition) {
        let slot_count = partition.index().slot_count() as usize;
        self.values.iter_mut().for_each(|values| lengthen(values, slot_count));
        self.margins.iter_mut().for_each(|margins| lengthen(margins, slot_count));
        lengthen(&mut self.outcomes, slot_count);
    }
}

impl<P: Program> Computation for Incremental<P> {
    fn schema(&self) -> &Schema {
        &self.schema
    }

    fn compute(&mut self, round: usize, partition: &Partition, outbox: &mut Outbox) {
        if round == 0 {
            self.begin(partition, outbox);
        }
        if round < self.schema.rounds {
            self.compute_values(round, partition, outbox);
        } else if round == self.schema.rounds {
            self.compute_outcomes(partition, outbox);
        }
    }

    fn absorb(&mut self, round: usize, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        if round < self.schema.rounds {
            self.absorb_introductions(partition, inbox)?;
            self.absorb_values(round, partition, inbox)?;
        } else if round == self.schema.rounds {
            let Self { groups, program, schema, number, homes, publication, .. } = self;
            groups.absorb(program, *number, inbox, &mut publication.writer(schema, *homes))?;
        }
        Ok(())
    }

    fn take_publication(&mut self) -> Result<Publication, EpochError> {
        match self.publication.misfit.take() {
            Some(misfit) => Err(EpochError::Misfit { program: self.schema.name.clone(), misfit }),
            None => Ok(std::mem::take(&mut self.publication)),
        }
    }

    fn introduce_to(&mut self, former_hubs: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        if !P::HUBS.are_scanned() {
            self.work.audiences = None;
            // An introduction replaces a mirror's starting value unnoticed, and a tie that is gone led to the old one.
            self.work.due.extend(self.work.ties.iter().map(|change| change.slot));
            let watchers =
                |&hub: &Slot| partition.mirror_neighbours(hub).map(move |slot| (slot, partition.place(hub).owner()));
            let wanted: Vec<(Slot, Rank)> = former_hubs.iter().flat_map(watchers).collect();
            outbox.post(Channel::Introductions(self.number), self.write_all_rounds(wanted, partition));
        }
    }

    fn absorb_introductions(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.read_all_rounds(Channel::Introductions(self.number), partition, inbox)
    }

    fn reclassify(&mut self, slot: Slot, partition: &Partition) {
        self.tallies.remove(&slot);
        self.forget_margins(slot);
        if P::HUBS == Hubs::Tallied && partition.place(slot).is_hub() {
            let tally = |values: &Vec<P::Value>| {
                partition
                    .neighbours(slot)
                    .map(|(other, calls)| self.program.vote(calls, values[other as usize]))
                    .collect()
            };
            self.tallies.insert(slot, self.values.iter().map(tally).collect());
        }
    }

    fn pack(&mut self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        self.pack_luggage(departing, partition, outbox);
    }

    fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.unpack_luggage(partition, inbox)
    }

    fn compact(&mut self, old_slots: &[Slot], partition: &Partition) {
        self.values.iter_mut().for_each(|values| permute(values, old_slots, 0..old_slots.len() as Slot));
        permute(&mut self.outcomes, old_slots, partition.owned());
        self.margins.iter_mut().for_each(|margins| permute(margins, old_slots, partition.owned()));
        let mut tallies = std::mem::take(&mut self.tallies);
        let hubs = partition.owned().filter(|&slot| partition.place(slot).is_hub());
        self.tallies.extend(hubs.filter_map(|hub| Some((hub, tallies.remove(&old_slots[hub as usize])?))));
    }
}

fn known_slot(partition: &Partition, id: VertexId) -> Result<Slot, EpochError> {
    partition.index().slot(id).ok_or(EpochError::Inconsistent("a value came for a vertex that is not known here"))
}
