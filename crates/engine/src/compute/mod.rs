//! Running vertex programs incrementally.
//!
//! A vertex keeps its value for every round, and a mirror keeps its original's. A superstep recomputes only the
//! vertices whose inputs changed, and sends only the values that changed. A full run is the same code with every vertex
//! new.
//!
//! [`Programs`] has the loop of rounds, and `incremental.rs` the steps of one program's round:
//!
//! 1. The changes that vertices have seen around them use up their margins. Those with none left are *active*.
//! 2. *Gather*: the program computes each active vertex from the previous round's values.
//! 3. *Scatter*: the values that changed are passed on to neighbours, mirrors and hubs' tallies.
//! 4. After the exchange, mirrors and tallies take in what other workers scattered.
//!
//! If any program reads counts of common neighbours, `common/` brings those up to date before the first round.
//!
//! A worker that starts to need a mirror is first sent a *backfill*: the vertex's values in all rounds.
//!
//! These invariants hold between supersteps:
//!
//! - Every owned vertex has the right values and outcome.
//! - So has every mirror that an owned vertex reads. Only a hub that is not scanned reads none.
//! - A tallied hub's tallies are the sums of its neighbours' votes.

mod active;
mod catalog;
mod common;
#[cfg(test)]
mod fixture;
mod gather;
mod groups;
mod hubs;
mod incremental;
mod margins;
mod neighbour_changes;
mod outcomes;
mod programs;
mod publication;
mod routing;
mod scatter;
mod slot_vec;
mod tally;
mod values;
mod visible;
mod wire;

use tidewater_graph::{Partition, Slot};
use tidewater_programs::Schema;

pub use self::catalog::{Catalog, CatalogError};
pub use self::programs::Programs;
pub use self::publication::{Publication, RankChange};
use crate::error::EpochError;
use crate::peers::{Inbox, Outbox};

/// One program's state on one worker, with the program's types hidden so that several can share the exchanges.
trait Computation: Send {
    fn schema(&self) -> &Schema;

    fn reads_common_neighbours(&self) -> bool;

    /// Computes a round: 0 is the start, and the last one sends outcomes to their groups. Later ones do nothing.
    fn compute(&mut self, round: usize, partition: &Partition, outbox: &mut Outbox);

    /// Takes in what the others computed in that round.
    fn absorb(&mut self, round: usize, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError>;

    /// The results that this superstep changed.
    fn take_publication(&mut self) -> Result<Publication, EpochError>;

    /// Sends the values of their neighbours to remote vertices that have just stopped being hubs.
    fn backfill(&mut self, former_hubs: &[Slot], partition: &Partition, outbox: &mut Outbox);

    /// Takes in what [`Computation::backfill`] sent.
    fn absorb_backfill(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError>;

    /// An owned vertex has stopped being a hub, or has become one while its neighbours' values are all up to date.
    fn reclassify(&mut self, slot: Slot, partition: &Partition);

    /// Sends what departing vertices will need at their new places.
    fn pack(&mut self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox);

    /// Takes in what [`Computation::pack`] sent, once the vertices have arrived.
    fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError>;

    /// Follows a compaction, given the old slot for each new one.
    fn compact(&mut self, old_slots: &[Slot], partition: &Partition);
}
