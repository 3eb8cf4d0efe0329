//! The subscribers that a batch names.
//!
//! Plain digits are an id, since a program wrote them. Anything else is a phone number, read as in a file.

use tidewater_model::{Source, VertexId};
use tidewater_records::{NumberFlaw, Numbering};

use super::{Fault, quoted};
use crate::refusal::Refusal;

/// Reads the subscribers of one batch.
#[derive(Default)]
pub struct Subscribers {
    numbering: Numbering,
    doubts: Vec<Doubt>,
}

/// An id that a file would take for another subscriber, or for a filler. It stands only if the graph has it already.
pub struct Doubt {
    /// The id that it was read as.
    pub id: VertexId,
    /// The source and the `seq` of its update.
    pub update: (Source, u64),
    row: usize,
    field: &'static str,
    by_rule: Result<VertexId, NumberFlaw>,
}

/// Which update of a batch is being read.
#[derive(Clone, Copy)]
pub(super) struct Origin<'a> {
    pub row: usize,
    pub source: &'a Source,
    pub seq: u64,
}

impl Subscribers {
    /// One that reads numbers in this way.
    pub fn new(numbering: Numbering) -> Self {
        Self { numbering, doubts: Vec::new() }
    }

    #[inline]
    pub(super) fn read(&mut self, origin: Origin<'_>, field: &'static str, text: &[u8]) -> Result<VertexId, Fault> {
        if text.is_empty() {
            return Err(Fault::Missing(field));
        }
        let reading = self.numbering.read_sent(text);
        if let Some(id) = reading.doubtful_id() {
            let Origin { row, source, seq } = origin;
            self.doubts.push(Doubt { id, update: (source.clone(), seq), row, field, by_rule: reading.by_rule });
        }
        let id = reading.as_printed.map_or(reading.by_rule, Ok);
        id.map_err(|flaw| Fault::Subscriber { field, found: quoted(text), flaw })
    }

    /// In the order of their rows.
    pub fn into_doubts(self) -> Vec<Doubt> {
        self.doubts
    }
}

impl Doubt {
    /// The refusal of a batch whose doubtful id is not in the graph.
    pub fn refusal(&self) -> Refusal {
        let Self { id, row, field, by_rule, .. } = *self;
        let meaning = match by_rule {
            Ok(other) => format!("in this cluster's region those digits are the national number of {other}; send that"),
            Err(_) => "those digits are a filler for a withheld number; leave the row out".into(),
        };
        Refusal::bad_row(row, format!("`{field}` is {id}, but {meaning}, or \"id:{id}\" if you mean that very id"))
    }
}
