//! Running vertex programs incrementally, on the lanes of a worker.
//!
//! A vertex keeps its value for every round, and a mirror keeps its original's. A superstep recomputes only the vertices
//! whose margins are used up, and sends only the values that changed. A full run computes every vertex, a slice of them
//! at a time, so that its lists and messages stay small beside the values.
//!
//! [`Programs`] has the loop of rounds, whose exchanges all programs share. `fixed/` runs one program with a fixed number
//! of rounds, and `common/` counts common neighbours beside round 0. Programs that converge or count triangles share those
//! exchanges, and then ask for as many more as they need. They run on one thread, as `by_slots.rs` shows them the graph.

mod blamed;
mod by_slots;
mod catalog;
mod common;
mod converging;
mod fixed;
#[cfg(test)]
mod fixture;
mod groups;
mod handsets;
mod hubs;
mod members;
mod open_ended;
pub(super) mod phases;
mod programs;
mod routing;
mod slot_vec;
mod tally;
#[cfg(test)]
pub(crate) mod tests;
mod triangles;
mod vertex;
mod view;
mod visible;
pub mod watch;
pub(crate) mod wire;
mod words;

use std::ops::Range;

use tidewater_exchange::{Inbox, Outbox, Peers};
use tidewater_lanes::check::CrcHasher;
use tidewater_lanes::{CannotUndo, Lane, Slot, Store, UndoStep};
use tidewater_programs::{Schema, TriangleLimit};
use tidewater_protocol::error::EpochError;
use tidewater_publish::Publication;
use tidewater_shard::apply::{Changes, REFILLED, Shard};

pub(crate) use self::by_slots::BySlots;
pub use self::catalog::Catalog;
use self::common::Recount;
pub(crate) use self::fixed::Fixed;
pub use self::handsets::HandsetUsers;
use self::open_ended::Effort;
pub use self::programs::Programs;
use crate::refill::Refilled;

/// What one exchange is for.
#[derive(Clone)]
pub(crate) struct Step {
    /// 0 is the start, and a program's last round sends outcomes to their groups.
    round: usize,
    /// In a full run, the numbers within each lane of the vertices that are computed.
    slice: Option<Range<usize>>,
    /// Whether that run is a refill's, which leaves out all vertices but the refilled ones.
    is_refill: bool,
}

impl Step {
    /// One of an ordinary superstep.
    fn of_changes(round: usize) -> Self {
        Self { round, slice: None, is_refill: false }
    }

    /// Whether a vertex or a mirror has a part in it.
    #[inline(always)]
    fn includes(&self, lane: &Lane, slot: Slot) -> bool {
        !self.is_refill || lane.head(slot).has(REFILLED)
    }
}

/// A program's state that can be undone, and computed for refilled vertices alone.
pub(crate) trait Refillable {
    fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo>;

    /// Before the rounds: sends what the refilled vertices read of the others, and what lost homes knew of those.
    fn send_border(&mut self, refilled: &Refilled, store: &Store, outbox: &mut Outbox);

    /// Takes in what [`Refillable::send_border`] sent.
    fn absorb_border(&mut self, refilled: &Refilled, store: &mut Store, inbox: &Inbox) -> Result<(), EpochError>;

    /// After the rounds: sends the members of the groups whose homes were lost, and the checksum of all outcomes.
    fn send_outcomes(&mut self, refilled: &Refilled, store: &Store, outbox: &mut Outbox);

    /// Takes in what [`Refillable::send_outcomes`] sent. It fails unless the outcomes are the settled ones.
    fn absorb_outcomes(&mut self, inbox: &Inbox) -> Result<(), EpochError>;
}

/// One program's state on one worker, with the program's types hidden so that several can share the exchanges.
pub(crate) trait Computation: Send {
    fn schema(&self) -> &Schema;

    /// The last round of every superstep in which it takes part, whether or not it is finished.
    fn fixed_rounds(&self) -> usize;

    /// The most rounds that its schema may ask for.
    fn rounds_max(&self) -> usize {
        u8::MAX.into()
    }

    /// About what it keeps for each slot, with its results.
    fn slot_bytes(&self) -> u64;

    /// What its tables take for each slot as soon as it starts.
    fn table_bytes(&self) -> u64 {
        0
    }

    /// `None` unless it reads counts of common neighbours.
    fn triangle_limit(&self) -> Option<TriangleLimit> {
        None
    }

    /// Offers it the bit in each tie that says whether the neighbour has any value but zero. Returns whether it takes it.
    fn take_loud_bits(&mut self) -> bool {
        false
    }

    /// Comes before a superstep's first exchange. One that makes its own slices gives each so many vertices at most.
    fn begin(&mut self, _slice_vertices: usize, _shard: &Shard) {}

    fn effort(&self) -> Effort {
        Effort::default()
    }

    /// Computes a round, and sends what has changed. Rounds after its last do nothing.
    fn compute(&mut self, step: &Step, shard: &Shard, outbox: &mut Outbox);

    /// Takes in what every worker computed in that round.
    fn absorb(&mut self, step: &Step, store: &mut Store, changes: &[Changes], inbox: &Inbox) -> Result<(), EpochError>;

    /// What taking in this inbox may allocate all at once, besides what it takes for each vertex.
    fn growth_bytes(&self, inbox: &Inbox) -> u64;

    /// Sends what can only follow a round's exchange: the homes' answers to the uses of handsets that came in `round`,
    /// and the values of their neighbours to `former_hubs`, which have not been getting those.
    fn follow_up(
        &mut self,
        _round: &Inbox,
        _former_hubs: &[Slot],
        _: &Store,
        _: &mut Outbox,
    ) -> Result<(), EpochError> {
        Ok(())
    }

    /// Takes in what [`Computation::follow_up`] sent after this step.
    fn absorb_follow_up(
        &mut self,
        _: &Step,
        _former_hubs: &[Slot],
        _: &mut Store,
        _: &Inbox,
    ) -> Result<(), EpochError> {
        Ok(())
    }

    /// Counts of common neighbours have changed at these vertices, which are listed by lane.
    fn note_recounts(&mut self, _recounts: &[Vec<Recount>]) {}

    /// These vertices have stopped being hubs, or have become hubs while their neighbours' values are all up to date.
    /// Some may be mirrors.
    fn reclassify(&mut self, _slots: &[Slot], _store: &Store) {}

    /// `None` unless the program reads shared handsets.
    fn handset_users(&self) -> Option<HandsetUsers> {
        None
    }

    /// The results that this superstep changed. It lets go of what only this superstep needed.
    fn finish(&mut self, is_full_run: bool) -> Result<Publication, EpochError>;

    /// Sends what departing vertices will need at their new places.
    fn pack(&mut self, departing: &[Slot], store: &Store, outbox: &mut Outbox);

    /// Takes in what [`Computation::pack`] sent, once the vertices have arrived.
    fn unpack(&mut self, store: &mut Store, inbox: &Inbox) -> Result<(), EpochError>;

    /// Goes by a new term's homes from now on, and sends what other workers need for that.
    fn send_buckets(&mut self, peers: &Peers, outbox: &mut Outbox);

    /// Takes in what [`Computation::send_buckets`] sent. A worker that has just joined has had nothing else.
    fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError>;

    /// `None` for a program that converges or counts triangles.
    fn refillable(&mut self) -> Option<&mut dyn Refillable> {
        None
    }

    /// Hashes all that stays the same from one superstep to the next.
    fn hash_settings(&self, state: &mut CrcHasher);
}
