//! Running vertex programs incrementally.
//!
//! A vertex keeps its value for every round, and a mirror keeps its original's. A superstep recomputes only the
//! vertices whose inputs changed, and sends only the values that changed. A full run computes every vertex,
//! a slice of them at a time, so that its lists and messages stay small beside the values.
//!
//! [`Programs`] has the loop of rounds, and `incremental.rs` the steps of one program's round:
//!
//! 1. The changes that vertices have seen around them use up their margins. Those with none left are *active*.
//! 2. *Gather*: the program computes each active vertex from the previous round's values.
//! 3. *Scatter*: the values that changed are passed on to neighbours, mirrors and hubs' tallies.
//! 4. After the exchange, mirrors and tallies take in what other workers scattered.
//!
//! If any program reads counts of common neighbours, `common/` brings those up to date beside round 0.
//! `handsets/` does the same for the other users of each vertex's handsets.
//!
//! That is for programs with a fixed number of rounds. `converging/` runs those that go on until nothing changes, and
//! `triangles/` those that count triangles. Both share the others' exchanges, and then ask for as many more as they need.
//!
//! The core of [lanes](crate::lanes) has rounds of its own. It shares all here that goes by ids or by `view.rs`: the
//! catalog, the watch on programs, groups, handsets, tallies, publications, and the two open-ended kinds of program.
//!
//! A worker that starts to need a mirror is first sent a *backfill*: the vertex's values in all rounds.
//!
//! These invariants hold between supersteps:
//!
//! - Every owned vertex has the right values and outcome.
//! - So has every mirror that an owned vertex reads, or values that look alike. Only a hub that is not scanned reads none.
//! - A tallied hub's tallies are the sums of its neighbours' votes, if its program reads them.

mod active;
mod adoption;
mod blamed;
mod catalog;
pub(crate) mod common;
mod converging;
#[cfg(test)]
pub(crate) mod fixture;
mod gather;
pub(crate) mod groups;
pub(crate) mod handsets;
pub(crate) mod hubs;
mod incremental;
mod margins;
mod members;
mod neighbour_changes;
pub(crate) mod open_ended;
mod outcomes;
mod programs;
pub(crate) mod publication;
mod round_table;
pub(crate) mod routing;
pub(crate) mod scatter;
mod shared_rows;
mod slot_vec;
pub(crate) mod tally;
mod triangles;
mod values;
mod vertex;
pub(crate) mod view;
mod visible;
pub mod watch;
pub(crate) mod wire;
pub(crate) mod words;

use std::sync::Arc;

use tidewater_graph::check::CrcHasher;
use tidewater_graph::{Partition, Renumbering, Slot};
use tidewater_programs::{Schema, TriangleLimit};
use tidewater_protocol::error::EpochError;

use self::adoption::Repairable;
pub use self::adoption::StateDigest;
pub use self::catalog::Catalog;
pub use self::handsets::HandsetUsers;
use self::open_ended::Effort;
pub use self::programs::Programs;
pub(crate) use self::programs::{Waiting, roomy_slice_vertices, slice_vertices};
pub use self::publication::{Publication, RankChange};
use crate::exchange::{Inbox, Outbox, Peers};

/// The vertices that one exchange of a full run is for.
#[derive(Clone, Copy)]
struct Slice<'a> {
    round: usize,
    is_first: bool,
    slots: &'a [Slot],
}

/// One program's state on one worker, with the program's types hidden so that several can share the exchanges.
trait Computation: Send {
    fn schema(&self) -> &Schema;

    /// The last round of every superstep in which it takes part, whether or not it is finished.
    fn fixed_rounds(&self) -> usize {
        self.schema().rounds
    }

    /// The most rounds that its schema may ask for.
    fn rounds_max(&self) -> usize {
        u8::MAX.into()
    }

    /// About what it keeps for each slot, with its results.
    fn slot_bytes(&self) -> u64 {
        tidewater_protocol::memory::program_slot_bytes(None, self.schema())
    }

    /// `None` unless it reads counts of common neighbours.
    fn triangle_limit(&self) -> Option<TriangleLimit> {
        None
    }

    /// Comes before a superstep's first exchange. One that makes its own slices gives each so many vertices at most.
    fn begin(&mut self, _slice_vertices: usize, _partition: &Partition) {}

    fn effort(&self) -> Effort {
        Effort::default()
    }

    /// Computes a round: 0 is the start, and the last one sends outcomes to their groups. Later ones do nothing.
    fn compute(&mut self, round: usize, partition: &Partition, outbox: &mut Outbox);

    /// Takes in what the others computed in that round.
    fn absorb(&mut self, round: usize, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError>;

    /// Takes in the uses of handsets that came with a round's values, and tells the users' owners what they change.
    fn answer_uses(&mut self, _inbox: &Inbox, _outbox: &mut Outbox) -> Result<(), EpochError> {
        Ok(())
    }

    /// Takes in what [`Computation::answer_uses`] sent.
    fn absorb_other_users(&mut self, _partition: &Partition, _inbox: &Inbox) -> Result<(), EpochError> {
        Ok(())
    }

    /// `None` unless the program reads shared handsets.
    fn handset_users(&self) -> Option<HandsetUsers> {
        None
    }

    /// What taking in this inbox may allocate all at once, besides what it takes for each vertex.
    fn growth_bytes(&self, inbox: &Inbox) -> u64;

    /// Computes some vertices' round in a full run. Every worker is asked about every slice, even if it is empty.
    fn compute_slice(&mut self, slice: Slice<'_>, partition: &Partition, outbox: &mut Outbox) {
        self.compute(slice.round, partition, outbox);
    }

    /// Takes in what the others computed in that slice.
    fn absorb_slice(&mut self, round: usize, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.absorb(round, partition, inbox)
    }

    /// Writes the results that had to wait for the last slice.
    fn end_full_run(&mut self) {}

    /// The results that this superstep changed.
    fn take_publication(&mut self) -> Result<Publication, EpochError>;

    /// Sends the values of their neighbours to remote vertices that have just stopped being hubs.
    fn backfill(&mut self, _former_hubs: &[Slot], _partition: &Partition, _outbox: &mut Outbox) {}

    /// Takes in what [`Computation::backfill`] sent.
    fn absorb_backfill(&mut self, _partition: &Partition, _inbox: &Inbox) -> Result<(), EpochError> {
        Ok(())
    }

    /// An owned vertex has stopped being a hub, or has become one while its neighbours' values are all up to date.
    fn reclassify(&mut self, _slot: Slot, _partition: &Partition) {}

    /// Sends what departing vertices will need at their new places.
    fn pack(&mut self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox);

    /// Takes in what [`Computation::pack`] sent, once the vertices have arrived.
    fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError>;

    /// Goes by a new term's homes from now on, and sends what other workers need for that.
    fn hand_over(&mut self, peers: &Peers, outbox: &mut Outbox);

    /// Takes in what [`Computation::hand_over`] sent. A worker that has just joined has had nothing else.
    fn take_over(&mut self, _inbox: &Inbox) -> Result<(), EpochError> {
        Ok(())
    }

    /// Itself, if it can take part in a repair.
    fn repairable(&self) -> Option<&dyn Repairable> {
        None
    }

    fn repairable_mut(&mut self) -> Option<&mut dyn Repairable> {
        None
    }

    /// Follows a compaction, without moving any value yet.
    fn compact(&mut self, renumbering: &Arc<Renumbering>, partition: &Partition);

    /// Hashes all that stays the same from one superstep to the next.
    fn hash_settings(&self, state: &mut CrcHasher);

    /// Moves values to their new slots, and takes their number from `budget`, until none or nothing is left.
    fn continue_compaction(&mut self, partition: &Partition, budget: &mut usize);
}
