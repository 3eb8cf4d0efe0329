//! Who owns each of the vertices whose home is this worker. No node has a map of all of them.

use tidewater_graph::{CannotUndo, Checked, IdIndex, Place, UndoLog, UndoStep, VertexRef, owner_checksum, prefetch};
use tidewater_model::hash::mix_all;
use tidewater_model::{Rank, VertexId};
use tidewater_placement::Strategy;
use tidewater_placement::partitioner::Hints;
use tidewater_protocol::epoch::{Epoch, Homes};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::WorkerReport;

use crate::exchange::{Channel, Inbox, SendBuffers};
use crate::limits::shard_directory::JOIN_LOAD_PERCENT_MAX;

/// What a new vertex is expected to weigh by the end of its first superstep.
const NEWCOMER_LOAD: u64 = 8;

pub(super) struct Directory {
    rank: Rank,
    homes: Homes,
    /// The rank of each member. Hints and reports name workers by their positions here.
    ranks: Vec<Rank>,
    /// Those that are not draining.
    staying_ranks: Vec<Rank>,
    index: IdIndex,
    places: Vec<Checked<Place>>,
    checksum: u64,
    /// For each worker, how many new vertices this home may still send there in this superstep.
    vacancies: Vec<u64>,
    /// Set while an import that has been placed is being applied.
    hints: Option<Hints>,
    /// The entries that have been replaced.
    undo: UndoLog<(VertexId, Option<Place>)>,
}

impl Directory {
    pub(super) fn new(epoch: &Epoch, rank: Rank) -> Self {
        Self {
            rank,
            homes: epoch.homes(),
            ranks: epoch.ranks().collect(),
            staying_ranks: epoch.staying_ranks().collect(),
            index: IdIndex::default(),
            places: Vec::new(),
            checksum: 0,
            vacancies: vec![0; if epoch.settings.placement == Strategy::Hash { 0 } else { epoch.rank_count() }],
            hints: None,
            undo: UndoLog::default(),
        }
    }

    #[inline]
    pub(super) fn homes(&self) -> Homes {
        self.homes.clone()
    }

    /// Goes by a new term from now on. Returns the entries that have another home in it, for [`Directory::absorb`].
    pub(super) fn hand_over(&mut self, epoch: &Epoch) -> SendBuffers {
        Self {
            homes: self.homes,
            ranks: self.ranks,
            staying_ranks: self.staying_ranks,
            vacancies: self.vacancies,
            ..
        } = Self::new(epoch, self.rank);
        let leaving = self.index.slots_from(0).filter(|&slot| self.homes.of(self.index.id(slot)) != self.rank);
        let mut buffers = SendBuffers::default();
        for slot in Vec::from_iter(leaving) {
            let entry = VertexRef { id: self.index.id(slot), place: self.places[slot as usize].get() };
            buffers.write(self.homes.of(entry.id), &entry);
            self.set(entry.id, None);
        }
        buffers
    }

    /// The wrapping sum of [`owner_checksum`] over the entries.
    pub(super) fn checksum(&self) -> u64 {
        self.checksum
    }

    pub(super) fn find(&self, id: VertexId) -> Option<Place> {
        self.index.slot(id).map(|slot| self.places[slot as usize].get())
    }

    pub(super) fn prefetch(&self, ids: impl Iterator<Item = VertexId> + Clone) {
        self.index.prefetch(ids, |slot| prefetch(&self.places[slot as usize]));
    }

    /// Makes room for about so many vertices.
    pub(super) fn reserve(&mut self, count: usize) {
        self.index.reserve(count);
    }

    pub(super) fn follow(&mut self, hints: Option<Hints>) {
        self.hints = hints;
    }

    /// A new vertex goes where its hint says. Without one it joins the other end of its edge, if that is known, no hub,
    /// and on a worker with room. Otherwise it stays here.
    pub(super) fn find_or_place(&mut self, id: VertexId, other_end: Option<Place>) -> Place {
        self.find(id).unwrap_or_else(|| {
            let hinted = self.hints.as_ref().and_then(|hints| self.ranks.get(hints.owner(id)?).copied());
            let joined = || {
                other_end.filter(|place| !place.is_hub()).map(Place::owner).filter(|&owner| {
                    let vacancies = self.vacancies.get_mut(owner).filter(|vacancies| **vacancies > 0);
                    vacancies.map(|vacancies| *vacancies -= 1).is_some()
                })
            };
            let place = Place::new(hinted.or_else(joined).unwrap_or(self.rank), false);
            self.set(id, Some(place));
            place
        })
    }

    /// Shares each worker's spare room among the homes, so that newcomers cannot all pick the same worker.
    pub(super) fn allot_vacancies(&mut self, workers: &[WorkerReport]) {
        let homes = self.staying_ranks.len() as u64;
        let mean = workers.iter().map(|worker| worker.share.load).sum::<u64>() / homes;
        for (rank, worker) in self.ranks.iter().zip(workers) {
            let is_staying = self.staying_ranks.binary_search(rank).is_ok();
            if let Some(vacancies) = self.vacancies.get_mut(*rank).filter(|_| is_staying) {
                let room = (mean * JOIN_LOAD_PERCENT_MAX / 100).saturating_sub(worker.share.load);
                *vacancies = room.div_ceil(homes * NEWCOMER_LOAD);
            }
        }
    }

    /// Takes in the new places on a channel, which may be meant for mirrors too, and forgets the vertices that vanished.
    pub(super) fn absorb(&mut self, channel: Channel, inbox: &Inbox) -> Result<(), EpochError> {
        let (rank, homes) = (self.rank, self.homes());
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

    pub(super) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.undo = std::mem::take(&mut self.undo).step(step, |(id, place)| self.set(id, place))?;
        Ok(())
    }

    /// A hash of the entries, for tests.
    pub(super) fn digest(&self) -> u64 {
        let entries = self.index.slots_from(0).map(|slot| (self.index.id(slot), self.places[slot as usize].get()));
        let hashes = entries.map(|(id, place)| mix_all([id, place.owner() as u64, place.is_hub().into()]));
        hashes.fold(self.checksum, u64::wrapping_add)
    }

    fn set(&mut self, id: VertexId, place: Option<Place>) {
        let (slot, is_new) = self.index.insert(id);
        self.places.resize(self.index.slot_count() as usize, Checked::default());
        let old = (!is_new).then(|| self.places[slot as usize].get());
        self.undo.record(|| (id, old));
        match place {
            Some(place) => self.places[slot as usize] = Checked::new(place),
            None => self.index.remove(slot),
        }
        let checksum = |place: Option<Place>| place.map_or(0, |place| owner_checksum(id, place.owner()));
        self.checksum = self.checksum.wrapping_sub(checksum(old)).wrapping_add(checksum(place));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_placement::LoadReport;

    use super::*;

    #[test]
    fn a_new_vertex_joins_its_neighbour_only_while_that_worker_has_room() {
        let mut directory = Directory::new(&Epoch::on_machines(0..2), 0);
        let report =
            |load| WorkerReport { share: LoadReport { load, ..LoadReport::default() }, ..WorkerReport::default() };
        directory.allot_vacancies(&[report(120), report(80)]);
        assert_eq!(directory.find_or_place(9, Some(Place::new(1, true))).owner(), 0, "nobody joins a hub");
        let owners = [1, 2, 3, 1].map(|id| directory.find_or_place(id, Some(Place::new(1, false))).owner());
        assert_eq!(owners, [1, 1, 0, 1]);
    }
}
