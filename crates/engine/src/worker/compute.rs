//! The programs' rounds, which share their exchanges, and the upkeep of hubs, which rides along.
//!
//! Being a hub changes how a vertex gets its inputs, never what it computes. So promotion can wait for the end of a
//! superstep, when its owner has every neighbour's values to tally. Demotion cannot wait: a vertex that has shrunk
//! needs those values again at once, which costs that superstep one more exchange.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{Place, Slot, VertexRef};
use tidewater_programs::HUB_DEGREE;

use super::run::Run;
use crate::error::EpochError;
use crate::peers::{Aggregate, Channel, Inbox, Outbox, SendBuffers};
use crate::publish::Table;

/// Well above the degree for demotion, so that a vertex near the line does not go back and forth.
const PROMOTION_DEGREE: usize = HUB_DEGREE + HUB_DEGREE / 4;

/// The hubs that have shrunk in this superstep.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Demotions {
    count: u64,
}

impl Aggregate for Demotions {
    const TAG: [u8; 4] = *b"demo";
}

impl Run {
    pub(super) async fn compute_rounds(&mut self) -> Result<(), EpochError> {
        let (inbox, demoted) = self.round(0, self.demotions()).await?;
        if inbox.sum::<Demotions>().count > 0 {
            self.introduce_neighbours(&demoted).await?;
        }
        drop(inbox);
        let last = self.table.layout().schemas.iter().map(|schema| schema.rounds).max().unwrap_or(1);
        for round in 1..last {
            self.round(round, Outbox::default()).await?;
        }
        let mut outbox = self.promotions();
        outbox.post(Channel::Vanished, self.vanished());
        self.round(last, outbox).await.map(drop)
    }

    /// Returns what came in, and the vertices that became hubs or stopped being hubs.
    async fn round(&mut self, round: usize, mut outbox: Outbox) -> Result<(Inbox, Vec<Slot>), EpochError> {
        self.check_owners()?;
        for computation in &mut self.computations {
            computation.compute(round, &self.partition, &mut outbox);
        }
        let inbox = self.exchange.exchange(outbox).await?;
        let reclassified = self.absorb_places(Channel::Places, &inbox)?;
        for computation in &mut self.computations {
            for &slot in reclassified.iter().filter(|&&slot| self.partition.owns(slot)) {
                computation.reclassify(slot, &self.partition);
            }
            computation.absorb(round, &self.partition, &inbox)?;
        }
        Ok((inbox, reclassified))
    }

    async fn introduce_neighbours(&mut self, former_hubs: &[Slot]) -> Result<(), EpochError> {
        let mut outbox = Outbox::default();
        for computation in &mut self.computations {
            computation.introduce_to(former_hubs, &self.partition, &mut outbox);
        }
        let inbox = self.exchange.exchange(outbox).await?;
        self.computations
            .iter_mut()
            .try_for_each(|computation| computation.absorb_introductions(&self.partition, &inbox))
    }

    /// Makes this superstep a full run: new computations, for which every vertex is new, and a whole new table.
    pub(super) fn forget_results(&mut self) -> Result<(), EpochError> {
        self.computations =
            self.shared.config.catalog.instantiate(&self.epoch.settings.programs, self.epoch.homes())?;
        self.table = Table::new(&Arc::clone(self.table.layout()), self.partition.rank());
        self.partition.regard_all_as_created();
        self.is_placement_undecided = true;
        Ok(())
    }

    /// Before a full run there are no values to keep in step, so hubs are promoted first and never get any.
    pub(super) async fn review_all_hubs(&mut self) -> Result<(), EpochError> {
        let outbox = self.promotions();
        let inbox = self.exchange.exchange(outbox).await?;
        self.absorb_places(Channel::Places, &inbox).map(drop)
    }

    fn demotions(&self) -> Outbox {
        let shrunk = self.touched_where(|is_hub, degree| is_hub && degree <= HUB_DEGREE);
        let mut outbox = Outbox::of(Channel::Places, self.announce(&shrunk, false));
        outbox.add(Demotions { count: shrunk.len() as u64 });
        outbox
    }

    fn promotions(&self) -> Outbox {
        let grown = self.touched_where(|is_hub, degree| !is_hub && degree > PROMOTION_DEGREE);
        Outbox::of(Channel::Places, self.announce(&grown, true))
    }

    fn touched_where(&self, test: impl Fn(bool, usize) -> bool) -> Vec<Slot> {
        let touched = self.partition.changes().touched.as_slice().iter().copied();
        touched.filter(|&slot| test(self.partition.place(slot).is_hub(), self.partition.degree(slot))).collect()
    }

    /// Hubs have neighbours nearly everywhere, and so do their former ties' mirrors, so every worker is told.
    fn announce(&self, slots: &[Slot], is_hub: bool) -> SendBuffers {
        let mut buffers = SendBuffers::default();
        for &slot in slots {
            let vertex = VertexRef { id: self.partition.id(slot), place: Place::new(self.partition.rank(), is_hub) };
            (0..self.epoch.members.len()).for_each(|rank| buffers.write(rank, &vertex));
        }
        buffers
    }

    fn vanished(&self) -> SendBuffers {
        let mut buffers = SendBuffers::default();
        for slot in self.touched_where(|_, degree| degree == 0).into_iter().filter(|&slot| !self.partition.exists(slot))
        {
            buffers.write(self.epoch.homes().of(self.partition.id(slot)), &self.partition.id(slot));
        }
        buffers
    }

    /// Notes vertices' new places, as a home and as a holder of the vertex or its mirror. Returns their slots here.
    pub(super) fn absorb_places(&mut self, channel: Channel, inbox: &Inbox) -> Result<Vec<Slot>, EpochError> {
        self.directory.absorb(channel, inbox)?;
        let (partition, mut slots) = (&mut self.partition, Vec::new());
        for batch in inbox.batches::<VertexRef>(channel) {
            let (from, batch) = batch?;
            partition.index().prefetch(batch.iter().map(|vertex| vertex.id), |slot| partition.prefetch_place(slot));
            for VertexRef { id, place } in batch {
                let Some(slot) = partition.index().slot(id) else { continue };
                if partition.owns(slot) && from != partition.rank() {
                    return Err(EpochError::Inconsistent("a vertex was moved by a worker that does not own it"));
                }
                partition.set_place(slot, place);
                slots.push(slot);
            }
        }
        self.check_owners().map(|()| slots)
    }

    /// Programs and policies keep tables by rank, so a place that a peer made up must not reach them.
    fn check_owners(&self) -> Result<(), EpochError> {
        let is_known = self.partition.highest_owner() < self.epoch.members.len();
        is_known.then_some(()).ok_or(EpochError::Inconsistent("a vertex is placed on no worker"))
    }
}
