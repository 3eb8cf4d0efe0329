//! What has happened to a graph since the last checkpoint: the delta of the next one.
//!
//! Entries state outcomes, not causes, so replaying them needs no window, no sequencer and no other worker.

use serde::{Deserialize, Serialize};
use tidewater_model::format::{FormatError, take};

use crate::parts::Parts;
use crate::{EdgePair, Graph, PREFETCH_BATCH, VertexRef};

const PART_BYTES: usize = 64 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// An owned vertex's edge pair with a neighbour is now this.
    EdgePair(VertexRef, VertexRef, EdgePair),
    /// An owned vertex is now flagged, or not.
    Flag(VertexRef, bool),
    /// A vertex is now here. If that is another worker, its edges have gone with it.
    Place(VertexRef),
}

/// A bounded record of changes. One that outgrows its bound gives up, and the next checkpoint must be a base.
#[derive(Debug, Default)]
pub struct Journal {
    /// `None` while nothing is being recorded.
    parts: Option<Parts>,
    bytes_max: usize,
}

impl Journal {
    /// Starts a new record. Returns the record since the last call, in parts, if it is complete.
    pub fn restart(&mut self, bytes_max: usize) -> Option<Vec<Vec<u8>>> {
        self.bytes_max = bytes_max;
        self.parts.replace(Parts::new(PART_BYTES)).map(Parts::finish)
    }

    /// How many bytes the record has, unless it is incomplete.
    pub fn length(&self) -> Option<usize> {
        self.parts.as_ref().map(Parts::bytes)
    }

    #[inline]
    pub(crate) fn record(&mut self, entry: impl FnOnce() -> Entry) {
        if let Some(parts) = &mut self.parts {
            parts.append(&entry());
            if parts.bytes() > self.bytes_max {
                self.parts = None;
            }
        }
    }
}

impl Graph {
    /// Does again what a [`Journal`] recorded.
    pub fn replay(&mut self, mut journal: &[u8]) -> Result<(), FormatError> {
        let mut batch = Vec::with_capacity(PREFETCH_BATCH);
        while !journal.is_empty() {
            batch.push(take(&mut journal)?);
            if batch.len() == PREFETCH_BATCH || journal.is_empty() {
                self.prefetch_for(&batch);
                batch.drain(..).for_each(|entry| self.redo(entry));
            }
        }
        Ok(())
    }

    fn prefetch_for(&self, batch: &[Entry]) {
        let vertices =
            batch.iter().map(|(Entry::EdgePair(vertex, ..) | Entry::Flag(vertex, _) | Entry::Place(vertex))| vertex.id);
        let neighbours = batch.iter().filter_map(|entry| match entry {
            Entry::EdgePair(_, neighbour, _) => Some(neighbour.id),
            _ => None,
        });
        let mut owned = Vec::with_capacity(PREFETCH_BATCH);
        self.index.prefetch(vertices, |slot| {
            self.prefetch_place(slot);
            if self.owns(slot) {
                self.adjacency.lists().prefetch_page(slot);
                owned.push(slot);
            }
        });
        self.index.prefetch(neighbours, |slot| self.prefetch_place(slot));
        owned.into_iter().for_each(|slot| self.adjacency.lists().prefetch_for_change(slot));
    }

    fn redo(&mut self, entry: Entry) {
        let slot = match entry {
            Entry::EdgePair(vertex, other, edges) => {
                let (slot, other) = (self.admit(vertex), self.admit(other));
                self.set_edge_pair(slot, other, edges);
                slot
            }
            Entry::Flag(vertex, is_flagged) => {
                let slot = self.admit(vertex);
                self.flagged.set(slot as usize, is_flagged);
                slot
            }
            Entry::Place(vertex) => {
                let slot = self.admit(vertex);
                if vertex.place.owner() != self.rank && self.owns(slot) {
                    self.disown(slot);
                }
                return;
            }
        };
        let exists = self.exists(slot);
        self.owned.set(slot as usize, exists);
    }
}
