//! Who owns each of the vertices whose home is this worker. No node has a map of all of them.

use tidewater_graph::{IdIndex, Partition, Place, Slot, VertexRef, owner_checksum, prefetch};
use tidewater_model::{Rank, VertexId};
use tidewater_placement::Strategy;

use crate::epoch::Homes;
use crate::error::EpochError;
use crate::peers::{Channel, Inbox, SendBuffers};
use crate::{Epoch, WorkerReport};

/// New vertices stop joining a worker whose load is this many percent of the mean.
const JOIN_LOAD_PERCENT_MAX: u64 = 104;
/// What a new vertex is expected to weigh by the end of its first superstep.
const NEWCOMER_LOAD: u64 = 8;

pub(crate) struct Directory {
    rank: Rank,
    homes: Homes,
    index: IdIndex,
    places: Vec<Place>,
    checksum: u64,
    /// For each worker, how many new vertices this home may still send there in this superstep.
    vacancies: Vec<u64>,
}

impl Directory {
    pub(super) fn new(epoch: &Epoch, rank: Rank) -> Self {
        let homes = epoch.homes();
        let vacancies = if epoch.settings.placement == Strategy::Hash { Vec::new() } else { vec![0; homes.count()] };
        Self { rank, homes, index: IdIndex::default(), places: Vec::new(), checksum: 0, vacancies }
    }

    /// Messages that tell vertices' homes where they are.
    pub(super) fn announce(vertices: impl Iterator<Item = VertexRef>, homes: Homes) -> SendBuffers {
        let mut buffers = SendBuffers::default();
        vertices.for_each(|vertex| buffers.write(homes.of(vertex.id), &vertex));
        buffers
    }

    /// The wrapping sum of [`owner_checksum`] over the entries.
    pub(super) fn checksum(&self) -> u64 {
        self.checksum
    }

    pub(super) fn find(&self, id: VertexId) -> Option<Place> {
        self.index.slot(id).map(|slot| self.places[slot as usize])
    }

    pub(super) fn prefetch(&self, ids: impl Iterator<Item = VertexId> + Clone) {
        self.index.prefetch(ids, |slot| prefetch(&self.places[slot as usize]));
    }

    /// A new vertex joins its counterparty, if that is known, no hub, and on a worker with room.
    /// Otherwise it stays here.
    pub(super) fn find_or_place(&mut self, id: VertexId, counterparty: Option<Place>) -> Place {
        self.find(id).unwrap_or_else(|| {
            let joined = counterparty.filter(|place| !place.is_hub()).map(Place::owner).filter(|&owner| {
                let vacancies = self.vacancies.get_mut(owner).filter(|vacancies| **vacancies > 0);
                vacancies.map(|vacancies| *vacancies -= 1).is_some()
            });
            let place = Place::new(joined.unwrap_or(self.rank), false);
            self.set(id, Some(place));
            place
        })
    }

    /// Shares each worker's spare room among the homes, so that newcomers cannot herd.
    pub(super) fn allot_vacancies(&mut self, workers: &[WorkerReport]) {
        let homes = self.homes.count() as u64;
        let mean = workers.iter().map(|worker| worker.standing.load).sum::<u64>() / homes;
        for (vacancies, worker) in self.vacancies.iter_mut().zip(workers) {
            let room = (mean * JOIN_LOAD_PERCENT_MAX / 100).saturating_sub(worker.standing.load);
            *vacancies = room.div_ceil(homes * NEWCOMER_LOAD);
        }
    }

    /// Takes in the new places on a channel, which may be meant for mirrors too, and forgets the vertices that vanished.
    pub(super) fn absorb(&mut self, channel: Channel, inbox: &Inbox) -> Result<(), EpochError> {
        let (rank, homes) = (self.rank, self.homes);
        for batch in inbox.batches::<VertexRef>(channel) {
            let (_, batch) = batch?;
            let homed = batch.iter().filter(|vertex| homes.of(vertex.id) == rank);
            self.prefetch(homed.clone().map(|vertex| vertex.id));
            homed.for_each(|vertex| self.set(vertex.id, Some(vertex.place)));
        }
        for item in inbox.items(Channel::Vanished) {
            self.set(item?.1, None);
        }
        if let Some(old_slots) = self.index.shrink() {
            self.places = old_slots.into_iter().map(|slot| self.places[slot as usize]).collect();
        }
        Ok(())
    }

    /// Notes vertices' new places, as a home and as a holder of the vertex or its mirror. Returns their slots here.
    pub(crate) fn absorb_places(
        &mut self,
        partition: &mut Partition,
        channel: Channel,
        inbox: &Inbox,
    ) -> Result<Vec<Slot>, EpochError> {
        self.absorb(channel, inbox)?;
        let mut slots = Vec::new();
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
        self.check_owners(partition).map(|()| slots)
    }

    /// Programs and policies keep tables by rank, so a place that a peer made up must not reach them.
    pub(crate) fn check_owners(&self, partition: &Partition) -> Result<(), EpochError> {
        let is_known = partition.highest_owner() < self.homes.count();
        is_known.then_some(()).ok_or(EpochError::Inconsistent("a vertex is placed on no worker"))
    }

    fn set(&mut self, id: VertexId, place: Option<Place>) {
        let (slot, is_new) = self.index.insert(id);
        self.places.resize(self.index.slot_count() as usize, Place::default());
        let old = (!is_new).then_some(self.places[slot as usize]);
        match place {
            Some(place) => self.places[slot as usize] = place,
            None => self.index.remove(slot),
        }
        let checksum = |place: Option<Place>| place.map_or(0, |place| owner_checksum(id, place.owner()));
        self.checksum = self.checksum.wrapping_sub(checksum(old)).wrapping_add(checksum(place));
    }
}
