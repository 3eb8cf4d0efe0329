//! What has happened to a graph since the last checkpoint: the delta of the next one.
//!
//! Entries state outcomes, not causes, so replaying them needs no window, no sequencer and no other worker.

mod buffer;

use serde::{Deserialize, Serialize};
use tidewater_model::Mark;
use tidewater_model::format::{append, take};

pub use self::buffer::EntryBuffer;
use crate::activities::{ActivityPatch, StoredActivity};
use crate::parts::Parts;
use crate::{Counts, EdgePair, Graph, PREFETCH_BATCH, VertexRef};

const PART_BYTES: usize = 64 << 10;

/// One change, as a delta has it.
#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    /// An owned vertex's edge pair with a neighbour is now this.
    EdgePair(VertexRef, VertexRef, EdgePair),
    /// An owned vertex now has this mark, or none.
    Mark(VertexRef, Option<Mark>),
    /// A vertex is now here. If that is another worker, its edges have gone with it.
    Place(VertexRef),
    /// The graph now has this [seal](Counts::seal).
    Seal(u64),
    /// An owned vertex's activity has changed in this way.
    Activity(VertexRef, ActivityPatch),
}

/// A bounded record of changes. One that outgrows its bound gives up, and the next checkpoint must be a base.
///
/// ```
/// # use tidewater_graph::{Graph, Partition, Place, VertexRef};
/// # use tidewater_model::Mark;
/// let mut partition = Partition::new(Graph::new(0), None);
/// let mut restored = Graph::clone(&partition);
/// partition.journal().restart(1 << 20);
/// partition.set_mark(VertexRef { id: 7, place: Place::new(0, false) }, Some(Mark::Flagged));
///
/// for part in partition.journal().restart(1 << 20).expect("it is within its bound") {
///     restored.replay(&part)?;
/// }
/// assert!(restored.index().slot(7).is_some_and(|slot| restored.is_flagged(slot)));
/// # Ok::<(), tidewater_model::format::FormatError>(())
/// ```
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

    /// One more part for a record that ends when the graph has these counts. An entry states a whole edge pair, and so
    /// may carry what faulty memory made of it. [`Graph::checked`] then refuses the graph.
    pub fn closing_part(counts: &Counts) -> Vec<u8> {
        let mut part = Vec::new();
        append(&mut part, &Entry::Seal(counts.seal()));
        part
    }

    /// How many bytes the record has, unless it is incomplete.
    pub fn length(&self) -> Option<usize> {
        self.parts.as_ref().map(Parts::bytes)
    }

    /// The entries that have been added since it had this [length](Journal::length), unless it is incomplete.
    pub fn since(&self, length: usize) -> Option<Vec<u8>> {
        self.parts.as_ref().map(|parts| parts.since(length))
    }

    /// Adds entries that have been [appended](append) to a buffer.
    pub fn extend(&mut self, entries: &[u8]) {
        if let Some(parts) = &mut self.parts {
            parts.extend(entries);
            if parts.bytes() > self.bytes_max {
                self.parts = None;
            }
        }
    }

    /// Adds an entry, if anything is being recorded.
    #[inline]
    pub fn record(&mut self, entry: impl FnOnce() -> Entry) {
        if let Some(parts) = &mut self.parts {
            parts.append(&entry());
            if parts.bytes() > self.bytes_max {
                self.parts = None;
            }
        }
    }
}

/// Does again what a [`Journal`] recorded, up to the first entry that cannot be read. Returns how many bytes that took.
pub(crate) fn replay(graph: &mut Graph, journal: &[u8]) -> usize {
    let (mut rest, mut batch) = (journal, Vec::with_capacity(PREFETCH_BATCH));
    loop {
        batch.extend(std::iter::from_fn(|| take::<Entry>(&mut rest).ok()).take(PREFETCH_BATCH));
        if batch.is_empty() {
            return journal.len() - rest.len();
        }
        prefetch_for(graph, &batch);
        batch.drain(..).for_each(|entry| redo(graph, entry));
    }
}

fn prefetch_for(graph: &Graph, batch: &[Entry]) {
    let vertices = batch.iter().filter_map(|entry| match entry {
        Entry::EdgePair(vertex, ..) | Entry::Mark(vertex, _) | Entry::Place(vertex) => Some(vertex.id),
        Entry::Activity(..) | Entry::Seal(_) => None,
    });
    let neighbours = batch.iter().filter_map(|entry| match entry {
        Entry::EdgePair(_, neighbour, _) => Some(neighbour.id),
        _ => None,
    });
    let mut owned = Vec::with_capacity(PREFETCH_BATCH);
    graph.index().prefetch(vertices, |slot| {
        graph.prefetch_place(slot);
        if graph.owns(slot) {
            graph.lists().prefetch_page(slot);
            owned.push(slot);
        }
    });
    graph.index().prefetch(neighbours, |slot| graph.prefetch_place(slot));
    owned.into_iter().for_each(|slot| graph.lists().prefetch_for_change(slot));
}

fn redo(graph: &mut Graph, entry: Entry) {
    let slot = match entry {
        Entry::EdgePair(vertex, other, edges) => {
            let (slot, other) = (graph.admit(vertex), graph.admit(other));
            graph.set_edge_pair(slot, other, edges);
            slot
        }
        Entry::Mark(vertex, mark) => {
            let slot = graph.admit(vertex);
            graph.set_mark(slot, mark);
            slot
        }
        Entry::Activity(vertex, patch) => {
            let slot = graph.admit(vertex);
            // A patch that does not fit leaves the graph unlike its seal.
            let bytes = patch.apply(graph.activities().get(slot).bytes).unwrap_or_default();
            graph.activities_mut().set(slot, StoredActivity::of(&bytes));
            slot
        }
        Entry::Place(vertex) => {
            let slot = graph.admit(vertex);
            if vertex.place.owner() != graph.rank() && graph.owns(slot) {
                graph.disown(slot);
            }
            return;
        }
        Entry::Seal(seal) => return graph.expect_seal(seal),
    };
    graph.set_owned(slot, graph.is_remembered(slot));
}
