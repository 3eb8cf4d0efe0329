//! What has happened to a graph since the last checkpoint: the delta of the next one.
//!
//! Entries state outcomes, not causes, so replaying them needs no window, no sequencer and no other worker.

mod buffer;

use serde::{Deserialize, Serialize};
use tidewater_model::Mark;
use tidewater_model::format::append;

pub use self::buffer::EntryBuffer;
use crate::activities::ActivityPatch;
use crate::parts::Parts;
use crate::{Counts, EdgePair, VertexRef};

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
/// # use tidewater_graph::{Counts, Journal};
/// let (mut journal, entry) = (Journal::default(), Journal::closing_part(&Counts::default()));
/// journal.restart(entry.len());
/// journal.extend(&entry);
/// assert_eq!(journal.restart(entry.len()).map(|parts| parts.concat()), Some(entry.clone()));
///
/// (0..2).for_each(|_| journal.extend(&entry));
/// assert_eq!(journal.restart(entry.len()), None);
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
    /// may carry what faulty memory made of it. Whoever loads it then refuses the graph.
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
}
