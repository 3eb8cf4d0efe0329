//! What the [`Migrator`](super::Migrator) asks of a worker's share of the graph.

use tidewater_graph::{Partition, Slot};
use tidewater_model::{Rank, VertexId};
use tidewater_placement::LocalGraph;
use tidewater_protocol::error::EpochError;

use crate::exchange::{Channel, Inbox, Outbox, Peers};
use crate::rounds::Programs;
use crate::shard::Shard;

/// A policy's view of a partition, with what it takes to carry out moves.
pub trait MovableGraph: LocalGraph {
    /// The worker that it belongs to.
    fn rank(&self) -> Rank;
    /// The slot of a vertex that is owned or mirrored here.
    fn slot_of(&self, id: VertexId) -> Option<Slot>;
    /// Whether a slot, which may be empty, has a vertex whose edges are here.
    fn owns(&self, slot: Slot) -> bool;
    /// Calls `visit` with each neighbour that an owned vertex has called.
    fn for_each_callee(&self, slot: Slot, visit: impl FnMut(Slot));
    /// Calls `visit` with every owned vertex that is adjacent to this one, whether this one is owned or mirrored.
    fn for_each_owned_neighbour(&self, slot: Slot, visit: impl FnMut(Slot));
}

/// A share of the graph whose vertices can migrate.
#[allow(async_fn_in_trait, reason = "every use knows the type, and so whether its futures can be sent")]
pub trait Movable {
    /// Its vertices and mirrors.
    type Graph: MovableGraph;
    /// What is computed from those, and travels with them.
    type Programs: ?Sized;

    /// Its vertices and mirrors.
    fn graph(&self) -> &Self::Graph;

    /// The owner of a vertex whose home is this worker, if it exists.
    fn owner_of(&self, id: VertexId) -> Option<Rank>;

    /// Notes vertices' new places, as a home and as a holder of the vertex or its mirror. Returns their slots here.
    fn absorb_places(&mut self, channel: Channel, inbox: &Inbox) -> Result<Vec<Slot>, EpochError>;

    /// Sends the departing vertices with their programs' state, and returns the slots of those that arrive.
    async fn transfer(
        &mut self,
        peers: &mut Peers,
        programs: &mut Self::Programs,
        departing: &[Slot],
    ) -> Result<Vec<Slot>, EpochError>;
}

impl MovableGraph for Partition {
    fn rank(&self) -> Rank {
        (**self).rank()
    }

    fn slot_of(&self, id: VertexId) -> Option<Slot> {
        self.index().slot(id)
    }

    #[inline]
    fn owns(&self, slot: Slot) -> bool {
        (**self).owns(slot)
    }

    fn for_each_callee(&self, slot: Slot, mut visit: impl FnMut(Slot)) {
        self.neighbours(slot).filter(|(_, weights)| weights.made > 0).for_each(|(callee, _)| visit(callee));
    }

    fn for_each_owned_neighbour(&self, slot: Slot, visit: impl FnMut(Slot)) {
        Partition::for_each_owned_neighbour(self, slot, visit);
    }
}

impl Movable for Shard {
    type Graph = Partition;
    type Programs = Programs;

    fn graph(&self) -> &Partition {
        self.partition()
    }

    fn owner_of(&self, id: VertexId) -> Option<Rank> {
        Shard::owner_of(self, id)
    }

    fn absorb_places(&mut self, channel: Channel, inbox: &Inbox) -> Result<Vec<Slot>, EpochError> {
        Shard::absorb_places(self, channel, inbox)
    }

    async fn transfer(
        &mut self,
        peers: &mut Peers,
        programs: &mut Programs,
        departing: &[Slot],
    ) -> Result<Vec<Slot>, EpochError> {
        let mut outbox = Outbox::default();
        programs.pack(departing, self.partition(), &mut outbox);
        self.send_vertices(departing, &mut outbox);
        let inbox = peers.exchange(outbox).await?;

        let arrived = self.receive_vertices(&inbox)?;
        programs.unpack(self.partition(), &inbox)?;
        // Mirrors that only the departed needed must go now: their workers no longer send them anything.
        self.commit();
        Ok(arrived)
    }
}
