//! The loop of rounds, whose exchanges all programs share.

use tidewater_graph::{Partition, Slot};

use super::hubs::{self, Demotions};
use super::{Catalog, CatalogError, Computation, Publication};
use crate::epoch::Homes;
use crate::error::EpochError;
use crate::peers::{Channel, Inbox, Outbox, Peers, SendBuffers};
use crate::shard::Shard;

/// Every program's state on one worker. The default has no programs.
#[derive(Default)]
pub struct Programs {
    computations: Vec<Box<dyn Computation>>,
}

impl Programs {
    /// The named programs with no values yet, so their first superstep must be a full run.
    pub(crate) fn new(catalog: &Catalog, names: &[String], homes: Homes) -> Result<Self, CatalogError> {
        Ok(Self { computations: catalog.instantiate(names, homes)? })
    }

    /// Brings every program up to date with the partition's changes. Returns the results that changed, by program.
    pub(crate) async fn run(&mut self, peers: &mut Peers, shard: &mut Shard) -> Result<Vec<Publication>, EpochError> {
        let demotions = hubs::demotions(shard.partition(), peers.size());
        let (inbox, demoted) = self.round(0, demotions, peers, shard).await?;
        if inbox.sum::<Demotions>().count > 0 {
            self.backfill(&demoted, peers, shard.partition()).await?;
        }
        drop(inbox);

        let last = self.computations.iter().map(|computation| computation.schema().rounds).max().unwrap_or(1);
        for round in 1..last {
            self.round(round, Outbox::default(), peers, shard).await?;
        }

        let mut outbox = hubs::promotions(shard.partition(), peers.size());
        outbox.post(Channel::Vanished, vanished(shard.partition(), peers.homes()));
        self.round(last, outbox, peers, shard).await?;
        self.computations.iter_mut().map(|computation| computation.take_publication()).collect()
    }

    /// Before a full run there are no values to keep in step, so hubs are promoted first and never get any.
    pub(crate) async fn promote_hubs(peers: &mut Peers, shard: &mut Shard) -> Result<(), EpochError> {
        let inbox = peers.exchange(hubs::promotions(shard.partition(), peers.size())).await?;
        shard.absorb_places(Channel::Places, &inbox).map(drop)
    }

    /// Sends what departing vertices will need at their new places.
    pub(crate) fn pack(&mut self, departing: &[Slot], partition: &Partition, outbox: &mut Outbox) {
        self.computations.iter_mut().for_each(|computation| computation.pack(departing, partition, outbox));
    }

    /// Takes in what [`Programs::pack`] sent, once the vertices have arrived.
    pub(crate) fn unpack(&mut self, partition: &Partition, inbox: &Inbox) -> Result<(), EpochError> {
        self.computations.iter_mut().try_for_each(|computation| computation.unpack(partition, inbox))
    }

    /// Follows a compaction, given the old slot for each new one.
    pub(crate) fn compact(&mut self, old_slots: &[Slot], partition: &Partition) {
        self.computations.iter_mut().for_each(|computation| computation.compact(old_slots, partition));
    }

    /// Returns what came in, and the vertices that became hubs or stopped being hubs.
    async fn round(
        &mut self,
        round: usize,
        mut outbox: Outbox,
        peers: &mut Peers,
        shard: &mut Shard,
    ) -> Result<(Inbox, Vec<Slot>), EpochError> {
        shard.check_owners()?;
        for computation in &mut self.computations {
            computation.compute(round, shard.partition(), &mut outbox);
        }
        let inbox = peers.exchange(outbox).await?;
        let reclassified = shard.absorb_places(Channel::Places, &inbox)?;
        let partition = shard.partition();
        for computation in &mut self.computations {
            for &slot in reclassified.iter().filter(|&&slot| partition.owns(slot)) {
                computation.reclassify(slot, partition);
            }
            computation.absorb(round, partition, &inbox)?;
        }
        Ok((inbox, reclassified))
    }

    /// Sends former hubs the values of their neighbours, which they have not been getting.
    async fn backfill(
        &mut self,
        former_hubs: &[Slot],
        peers: &mut Peers,
        partition: &Partition,
    ) -> Result<(), EpochError> {
        let mut outbox = Outbox::default();
        for computation in &mut self.computations {
            computation.backfill(former_hubs, partition, &mut outbox);
        }
        let inbox = peers.exchange(outbox).await?;
        self.computations.iter_mut().try_for_each(|computation| computation.absorb_backfill(partition, &inbox))
    }
}

/// Tells the homes of the vertices that have ceased to exist.
fn vanished(partition: &Partition, homes: Homes) -> SendBuffers {
    let mut buffers = SendBuffers::default();
    for &slot in partition.changes().touched.as_slice().iter().filter(|&&slot| !partition.exists(slot)) {
        buffers.write(homes.of(partition.id(slot)), &partition.id(slot));
    }
    buffers
}
