//! The table of marks. Its texts must be listed before a query can be planned, so the gateway reads it whole.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use tidewater_frontend::Pin;
use tidewater_model::{Mark, Time, VertexId};
use tidewater_scan::{Batch, NULL, Texts, Value};

use crate::error::Result;
use crate::memory::Memory;
use crate::tables::mark_columns::{ID, REASON, SET_AT, SET_BY, STATE};

/// What a text takes besides its letters, with its places in the lists.
const TEXT_OVERHEAD_BYTES: usize = 64;
/// For each byte of the marks' texts, so many are set aside for what `substr` makes of them.
const DERIVED_BYTES_PER_BYTE: usize = 2;

/// How much of the marks a statement reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    #[default]
    Nothing,
    Numbers,
    Texts,
}

/// The marks of one superstep.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Marks {
    rows: Vec<Row>,
    tokens: BTreeSet<Arc<str>>,
    reasons: BTreeSet<Arc<str>>,
    text_bytes: usize,
}

#[derive(Debug, PartialEq, Eq)]
struct Row {
    id: VertexId,
    mark: Mark,
    set_at: Option<Time>,
    set_by: Option<Arc<str>>,
    reason: Option<Arc<str>>,
}

impl Marks {
    /// They count against the memory for as long as that lasts.
    pub(crate) async fn read(pin: &Pin, need: Need, memory: &Memory) -> Result<Self> {
        let (mut marks, mut charge, mut pages) = (Self::default(), memory.charge(), pin.noted_marks());
        while let Some(page) = pages.try_next().await? {
            for (id, mark, note) in page {
                let set_at = note.as_ref().map(|note| note.time);
                let (token, reason) = note.filter(|_| need == Need::Texts).map(|it| (it.token, it.reason)).unzip();
                marks.push(id, mark, set_at, token.flatten().as_deref(), reason.flatten().as_deref());
            }
            charge.set(marks.rows.capacity() * size_of::<Row>() + marks.text_bytes + marks.derived_bytes_max()).await?;
        }
        charge.keep();
        Ok(marks)
    }

    pub(crate) fn push(
        &mut self,
        id: VertexId,
        mark: Mark,
        set_at: Option<Time>,
        set_by: Option<&str>,
        reason: Option<&str>,
    ) {
        let mut share = |known: &mut BTreeSet<Arc<str>>, text: &str| {
            known.get(text).cloned().unwrap_or_else(|| {
                let text = Arc::<str>::from(text);
                self.text_bytes += text.len() + TEXT_OVERHEAD_BYTES;
                known.insert(Arc::clone(&text));
                text
            })
        };
        let set_by = set_by.map(|text| share(&mut self.tokens, text));
        let reason = reason.map(|text| share(&mut self.reasons, text));
        self.rows.push(Row { id, mark, set_at, set_by, reason });
    }

    pub(crate) fn len(&self) -> usize {
        self.rows.len()
    }

    /// The memory that has been charged for texts that are made of these.
    pub(crate) fn derived_bytes_max(&self) -> usize {
        DERIVED_BYTES_PER_BYTE * self.text_bytes
    }

    /// The distinct values of a column of text.
    pub(crate) fn texts_of(&self, column: usize) -> &BTreeSet<Arc<str>> {
        if column == SET_BY { &self.tokens } else { &self.reasons }
    }

    pub(crate) fn texts(&self) -> impl Iterator<Item = &Arc<str>> {
        self.tokens.iter().chain(&self.reasons)
    }

    /// Some columns of up to `count` rows. `texts` must list all of its own.
    pub(crate) fn batch(&self, first: usize, count: usize, columns: &[usize], texts: &Texts) -> Batch {
        let rows = &self.rows[first..self.rows.len().min(first + count)];
        let text = |text: &Option<Arc<str>>| text.as_ref().map(|text| texts.value(text).expect("it is listed"));
        let cell = |row: &Row, column| match column {
            ID => Some(row.id.into()),
            STATE => Some((row.mark == Mark::Flagged).into()),
            SET_BY => text(&row.set_by),
            SET_AT => row.set_at.map(Value::from),
            REASON => text(&row.reason),
            _ => unreachable!("the table has no such column"),
        };
        Batch::of_columns(rows.len(), columns, |at| rows.iter().map(|row| cell(row, at).unwrap_or(NULL)).collect())
    }
}
