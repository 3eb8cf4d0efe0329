//! One lane's share of a directory.

use std::sync::Arc;

use tidewater_graph::{CannotUndo, Place, UndoLog, UndoStep, VertexRef, owner_checksum};
use tidewater_model::{Rank, VertexId};
use tidewater_placement::partitioner::Hints;

use super::table::PlaceTable;

/// Where the vertices of a placed import are to go.
pub(super) struct Plan {
    pub hints: Hints,
    /// The rank of each member. Hints name workers by their positions here.
    pub ranks: Vec<Rank>,
}

/// Aligned, so that no two lanes write one line of the cache.
#[repr(align(128))]
pub(super) struct Part {
    rank: Rank,
    table: PlaceTable,
    checksum: u64,
    /// For each worker, how many new vertices this part may still send there in this superstep.
    vacancies: Vec<u64>,
    /// Set while an import that has been placed is being applied.
    plan: Option<Arc<Plan>>,
    /// The entries that have been replaced.
    undo: UndoLog<(VertexId, Option<Place>)>,
}

impl Part {
    pub(super) fn new(rank: Rank) -> Self {
        let table = PlaceTable::new(rank as u64);
        Self { rank, table, checksum: 0, vacancies: Vec::new(), plan: None, undo: UndoLog::default() }
    }

    /// The wrapping sum of [`owner_checksum`] over the entries.
    pub(super) fn checksum(&self) -> u64 {
        self.checksum
    }

    pub(super) fn entries(&self) -> impl Iterator<Item = VertexRef> {
        self.table.iter()
    }

    #[inline]
    pub(super) fn prefetch(&self, id: VertexId) {
        self.table.prefetch(id);
    }

    #[inline]
    pub(super) fn find(&self, id: VertexId) -> Option<Place> {
        self.table.get(id)
    }

    /// A new vertex goes where its hint says. Without one it joins the other end of its edge, if that is known, no hub,
    /// and on a worker with room. Otherwise it stays here.
    #[inline]
    pub(super) fn find_or_place(&mut self, id: VertexId, other_end: Option<Place>) -> Place {
        self.find(id).unwrap_or_else(|| {
            let hinted = self.plan.as_ref().and_then(|plan| plan.ranks.get(plan.hints.owner(id)?).copied());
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

    pub(super) fn set(&mut self, id: VertexId, place: Option<Place>) {
        let old = self.table.set(id, place);
        self.undo.record(|| (id, old));
        let checksum = |place: Option<Place>| place.map_or(0, |place| owner_checksum(id, place.owner()));
        self.checksum = self.checksum.wrapping_sub(checksum(old)).wrapping_add(checksum(place));
    }

    pub(super) fn reserve(&mut self, count: usize) {
        self.table.reserve(count);
    }

    pub(super) fn shrink(&mut self) {
        self.table.shrink();
    }

    pub(super) fn follow(&mut self, plan: Option<Arc<Plan>>) {
        self.plan = plan;
    }

    pub(super) fn set_vacancies(&mut self, by_rank: impl Iterator<Item = u64>) {
        self.vacancies.clear();
        self.vacancies.extend(by_rank);
    }

    pub(super) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.undo = std::mem::take(&mut self.undo).step(step, |(id, place)| self.set(id, place))?;
        Ok(())
    }
}
