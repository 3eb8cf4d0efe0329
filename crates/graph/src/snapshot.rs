//! A whole graph as bytes: the base of a checkpoint. Ties refer to slots, so reading one back hashes each id only once.

use serde::de::DeserializeOwned;
use tidewater_model::format::{FormatError, take};
use tidewater_model::{Calls, Rank};

use crate::parts::Parts;
use crate::ties::Ties;
use crate::{End, Graph, PREFETCH_BATCH, Slot, Tie};

const MALFORMED: FormatError = FormatError::Malformed("graph");
const FREE: Slot = Slot::MAX;

impl Graph {
    /// The graph without its free slots, as bytes in parts of about `part_bytes`.
    ///
    /// While a pinned view is held, each page that the partition changes exists twice. So this lets go of each page once
    /// it is written, and the two together are never much larger than the parts alone will be.
    pub fn into_parts(self, part_bytes: usize) -> Vec<Vec<u8>> {
        let Self { rank, index, places, flagged, ties, .. } = self;
        let (mut parts, mut dense) = (Parts::new(part_bytes), vec![FREE; places.len()]);
        parts.append(&(rank, index.used_count()));
        for (slot, number) in index.slots_from(0).zip(0..) {
            dense[slot as usize] = number;
            parts.append(&End { id: index.id(slot), place: places[slot as usize] });
        }
        drop((index, places));
        parts.append(&flagged.count_ones(..));
        flagged.ones().for_each(|slot| parts.append(&dense[slot]));
        ties.drain(|slot, ties| {
            if dense.get(slot as usize).is_some_and(|&number| number != FREE) {
                parts.append(&ties.len());
                ties.iter()
                    .for_each(|tie| Tie { other: dense[tie.other as usize], link: tie.link }.write(parts.room()));
            }
        });
        parts.finish()
    }

    /// The inverse of [`Graph::into_parts`].
    pub fn from_parts(parts: &[&[u8]]) -> Result<Self, FormatError> {
        let mut source = Source { part: &[], later: parts };
        let rank = take(source.bytes())?;
        let (vertices, flagged): (Vec<End>, Vec<Slot>) = (source.take_list()?, source.take_list()?);
        let slot_count = vertices.len() as Slot;
        let mut is_sound = flagged.iter().all(|&slot| slot < slot_count);
        let mut read_ties = |ties: &mut Vec<Tie>| -> Result<(), FormatError> {
            for _ in 0..take::<usize>(source.bytes())? {
                ties.push(Some(Tie::read(source.bytes())?).filter(|tie| tie.other < slot_count).ok_or(MALFORMED)?);
            }
            Ok(())
        };
        let ties = Ties::build(slot_count, |_, ties| is_sound = is_sound && read_ties(ties).is_ok());
        if !is_sound || !source.bytes().is_empty() {
            return Err(MALFORMED);
        }
        let owned = (0..slot_count).filter(|&slot| vertices[slot as usize].place.owner() == rank);
        let graph = Self::assemble(rank, vertices.iter().copied(), owned, flagged.into_iter(), ties);
        let are_distinct = vertices.chunks(PREFETCH_BATCH).zip((0..).step_by(PREFETCH_BATCH)).all(|(batch, first)| {
            graph.index.prefetch(batch.iter().map(|vertex| vertex.id), drop);
            batch.iter().zip(first..).all(|(vertex, slot)| graph.index.slot(vertex.id) == Some(slot))
        });
        if are_distinct { Ok(graph) } else { Err(MALFORMED) }
    }

    /// Checks that a graph which was read and replayed is one that the worker `rank` could have held.
    pub fn checked(self, rank: Rank) -> Result<Self, FormatError> {
        let mut last_tied_to = vec![Slot::MAX; self.places.len()];
        let is_sound = |slot: Slot| {
            let is_misplaced = self.owns(slot) && self.place(slot).owner() != rank;
            last_tied_to[slot as usize] = slot;
            let is_first = |(other, calls): (Slot, Calls)| {
                calls != Calls::default() && std::mem::replace(&mut last_tied_to[other as usize], slot) != slot
            };
            !is_misplaced && self.exists(slot) == self.owns(slot) && self.tie_slice(slot).calls().all(is_first)
        };
        if self.rank == rank && self.index.slots_from(0).all(is_sound) { Ok(self) } else { Err(MALFORMED) }
    }
}

/// The parts that are yet to be read. No item lies across two of them.
struct Source<'a> {
    part: &'a [u8],
    later: &'a [&'a [u8]],
}

impl<'a> Source<'a> {
    /// Where the next item is.
    #[inline]
    fn bytes(&mut self) -> &mut &'a [u8] {
        if self.part.is_empty() {
            self.part = self.later.split_off_first().copied().unwrap_or_default();
        }
        &mut self.part
    }

    fn take_list<T: DeserializeOwned>(&mut self) -> Result<Vec<T>, FormatError> {
        (0..take::<usize>(self.bytes())?).map(|_| take(self.bytes())).collect()
    }
}
