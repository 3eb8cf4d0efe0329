//! A whole graph as bytes: the base of a checkpoint. Ties refer to slots, so reading one back hashes each id only once.

use tidewater_model::Rank;
use tidewater_model::format::{FormatError, append, take};

use crate::ties::Ties;
use crate::{End, Graph, Slot, Tie};

const MALFORMED: FormatError = FormatError::Malformed("graph");

impl Graph {
    /// Appends the graph to `bytes`, leaving out the free slots.
    pub fn write(&self, bytes: &mut Vec<u8>) {
        let slots: Vec<Slot> = self.index.slots_from(0).collect();
        let mut dense = vec![0; self.places.len()];
        slots.iter().zip(0..).for_each(|(&slot, number): (_, Slot)| dense[slot as usize] = number);
        append(bytes, &self.rank);
        append(bytes, &slots.iter().map(|&slot| self.end(slot)).collect::<Vec<_>>());
        append(bytes, &self.flagged.ones().map(|slot| dense[slot]).collect::<Vec<_>>());
        let mut ties = Vec::new();
        for slot in slots {
            ties.clear();
            ties.extend(self.ties(slot).map(|tie| Tie { other: dense[tie.other as usize], link: tie.link }));
            append(bytes, &ties);
        }
    }

    /// The inverse of [`Graph::write`].
    pub fn read(mut bytes: &[u8]) -> Result<Self, FormatError> {
        let (rank, vertices, flagged): (_, Vec<End>, Vec<Slot>) = take(&mut bytes)?;
        let slot_count = vertices.len() as Slot;
        let mut is_sound = flagged.iter().all(|&slot| slot < slot_count);
        let mut read_ties = |ties: &mut Vec<Tie>| -> Result<(), FormatError> {
            for _ in 0..take::<usize>(&mut bytes)? {
                ties.push(Some(take::<Tie>(&mut bytes)?).filter(|tie| tie.other < slot_count).ok_or(MALFORMED)?);
            }
            Ok(())
        };
        let ties = Ties::build(slot_count, |_, ties| is_sound = is_sound && read_ties(ties).is_ok());
        if !is_sound || !bytes.is_empty() {
            return Err(MALFORMED);
        }
        let owned = (0..slot_count).filter(|&slot| vertices[slot as usize].place.owner() == rank);
        let graph = Self::assemble(rank, vertices.iter().copied(), owned, flagged.into_iter(), ties);
        let are_distinct = vertices.iter().zip(0..).all(|(vertex, slot)| graph.index.slot(vertex.id) == Some(slot));
        if are_distinct { Ok(graph) } else { Err(MALFORMED) }
    }

    /// Checks that a graph which was read and replayed is one that the worker `rank` could have held.
    pub fn checked(self, rank: Rank) -> Result<Self, FormatError> {
        let mut last_tied_to = vec![Slot::MAX; self.places.len()];
        let is_sound = |slot: Slot| {
            let is_misplaced = self.owns(slot) && self.place(slot).owner() != rank;
            last_tied_to[slot as usize] = slot;
            let is_first = |tie: Tie| {
                !tie.link.is_empty() && std::mem::replace(&mut last_tied_to[tie.other as usize], slot) != slot
            };
            !is_misplaced && self.exists(slot) == self.owns(slot) && self.ties(slot).all(is_first)
        };
        if self.rank == rank && self.index.slots_from(0).all(is_sound) { Ok(self) } else { Err(MALFORMED) }
    }
}
