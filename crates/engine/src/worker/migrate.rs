//! Moving vertices between supersteps: offer, grant, announce, ship.
//!
//! No message is in flight when this starts, and no superstep starts until it has ended, so nothing is ever sent to a
//! vertex's old owner. Everyone learns every new place before anything is shipped, which is what lets both ends of an
//! edge move at once.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{MigratedVertex, PREFETCH_BATCH, Partition, Place, Slot, VertexRef};
use tidewater_model::Rank;
use tidewater_placement::{LoadReport, MigrationStep, Offer, Request};

use super::run::Run;
use crate::Summary;
use crate::error::EpochError;
use crate::leader::{Placing, SuperstepPlan};
use crate::peers::{Aggregate, Channel, Inbox, Outbox, SendBuffers};

/// So many vertices have about a batch of ties.
const PREFETCH_VERTICES: usize = PREFETCH_BATCH / 8;

/// The offers that were accepted in a migration step.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Granted {
    offers: u64,
}

impl Aggregate for Granted {
    const TAG: [u8; 4] = *b"grnt";
}

impl Run {
    pub(super) async fn migrate(&mut self, plan: &SuperstepPlan, summary: &Summary) -> Result<Placing, EpochError> {
        if self.compaction.is_some() {
            return Ok(Placing::Compaction);
        }
        if plan.load_allowance == 0 {
            return Ok(Placing::PutOff);
        }
        let standings: Vec<LoadReport> = summary.workers.iter().map(|worker| worker.standing).collect();
        let was_placing = std::mem::take(&mut self.is_placement_undecided) || self.is_placing;
        self.is_placing = self.policy.wants_step(&standings);
        let mut granted_anywhere = 0;
        if self.is_placing {
            let SuperstepPlan { load_allowance, effort, .. } = *plan;
            let round = MigrationStep { rank: self.partition.rank(), loads: &standings, load_allowance, effort };
            let moves;
            (moves, granted_anywhere) = self.negotiate(round).await?;
            if granted_anywhere > 0 {
                self.announce_moves(&moves).await?;
                self.ship(&moves.into_iter().map(|(slot, _)| slot).collect::<Vec<_>>()).await?;
            }
        }
        // It takes one more superstep to tell readers that placement has come to rest.
        Ok(Placing::Asked { is_at_work: self.is_placing || was_placing, has_moved: granted_anywhere > 0 })
    }

    /// Returns this worker's granted moves, and how many offers were granted in the whole cluster.
    async fn negotiate(&mut self, round: MigrationStep<'_>) -> Result<(Vec<(Slot, Rank)>, u64), EpochError> {
        let offers = self.policy.offer(&self.partition, round);
        let mut requests = SendBuffers::default();
        offers.iter().enumerate().for_each(|(number, offer)| requests.write(offer.to, &(number, offer.request)));
        let inbox = self.exchange.exchange(Outbox::of(Channel::Offers, requests)).await?;

        let asked = inbox.items::<(usize, Request)>(Channel::Offers).collect::<Result<Vec<_>, _>>()?;
        let verdicts = self.policy.grant(&asked.iter().map(|(_, (_, request))| *request).collect::<Vec<_>>(), round);
        let (mut grants, mut outbox) = (SendBuffers::default(), Outbox::default());
        for ((from, (number, _)), _) in asked.iter().zip(verdicts).filter(|(_, is_granted)| *is_granted) {
            grants.write(*from, number);
            outbox.add(Granted { offers: 1 });
        }
        outbox.post(Channel::Grants, grants);
        let inbox = self.exchange.exchange(outbox).await?;

        let mut moves = Vec::new();
        for item in inbox.items::<usize>(Channel::Grants) {
            let offer = offers.get(item?.1).ok_or(EpochError::Inconsistent("a grant for no offer"))?;
            let Offer { to, vertices, .. } = offer;
            moves.extend(vertices.iter().map(|&slot| (slot, *to)));
        }
        moves.sort_unstable();
        if moves.array_windows().any(|[(first, _), (second, _)]| first == second) {
            return Err(EpochError::Inconsistent("a vertex was granted two moves"));
        }
        Ok((moves, inbox.sum::<Granted>().offers))
    }

    /// Tells each moving vertex's home, its owner, and every worker that mirrors it.
    async fn announce_moves(&mut self, moves: &[(Slot, Rank)]) -> Result<(), EpochError> {
        let (partition, mut buffers, mut audience) = (&self.partition, SendBuffers::default(), Vec::new());
        let slots: Vec<Slot> = moves.iter().map(|&(slot, _)| slot).collect();
        for (slot, &(_, to)) in partition.prefetching(&slots, |slot| partition.prefetch_place(slot)).zip(moves) {
            assert!(partition.owns(slot) && to != partition.rank(), "a policy offers its own vertices to others");
            let vertex = VertexRef { id: partition.id(slot), place: Place::new(to, partition.place(slot).is_hub()) };
            audience.extend([partition.rank(), self.epoch.homes().of(vertex.id)]);
            audience.extend(partition.neighbours(slot).map(|(other, _)| partition.place(other).owner()));
            audience.sort_unstable();
            audience.dedup();
            audience.drain(..).for_each(|rank| buffers.write(rank, &vertex));
        }
        let inbox = self.exchange.exchange(Outbox::of(Channel::Moves, buffers)).await?;
        let moved = self.directory.absorb_places(&mut self.partition, Channel::Moves, &inbox)?;
        if moves.iter().any(|&(slot, to)| self.partition.place(slot).owner() != to) {
            return Err(EpochError::Inconsistent("a vertex was announced to go where it was not sent"));
        }
        for slot in moved.into_iter().filter(|_| self.policy.is_noticing()) {
            self.partition.for_each_owned_neighbour(slot, |neighbour| self.stirred.push(neighbour));
        }
        Ok(())
    }

    async fn ship(&mut self, departing: &[Slot]) -> Result<(), EpochError> {
        let (mut outbox, mut parcels) = (Outbox::default(), SendBuffers::default());
        self.programs.pack(departing, &self.partition, &mut outbox);
        for batch in departing.chunks(PREFETCH_VERTICES) {
            self.partition.prefetch_for_departure(batch);
            for &slot in batch {
                parcels.write(self.partition.place(slot).owner(), &self.partition.pack_vertex(slot));
                self.partition.depart(slot);
            }
        }
        self.moves += departing.len() as u64;
        outbox.post(Channel::MigratedEdges, parcels);
        let inbox = self.exchange.exchange(outbox).await?;

        self.arrived.extend(receive_parcels(&mut self.partition, &inbox)?);
        self.stirred.extend(&self.arrived);
        self.programs.unpack(&self.partition, &inbox)?;
        // Mirrors that only the departed needed must go now: their workers no longer send them anything.
        self.partition.commit();
        Ok(())
    }
}

/// Takes in the vertices that have been sent here, and returns their slots.
pub(super) fn receive_parcels(partition: &mut Partition, inbox: &Inbox) -> Result<Vec<Slot>, EpochError> {
    let mut slots = Vec::new();
    for parcels in inbox.batches::<MigratedVertex>(Channel::MigratedEdges) {
        let (_, parcels) = parcels?;
        for batch in parcels.chunks(PREFETCH_VERTICES) {
            partition.prefetch_for_arrival(batch);
            for parcel in batch {
                slots.push(partition.arrive(parcel).ok_or(EpochError::Inconsistent("a vertex was shipped twice"))?);
            }
        }
    }
    Ok(slots)
}
