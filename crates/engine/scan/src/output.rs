//! The rows of an answer: which columns, in which order, and how many.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::row_set::RowSet;
use crate::{Batch, Expr, NULL, Value};

/// Under a limit, at least this many rows gather before the worst are dropped.
const GATHERED_ROWS_MIN: usize = 64;

/// The rows of an answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// There is at least one.
    pub columns: Vec<Expr>,
    /// Whether equal rows count as one.
    pub is_distinct: bool,
    /// Rows that these leave tied are ordered by their columns, from the left.
    pub order: Vec<SortKey>,
    /// How many of the first rows are wanted, if not all.
    pub limit: Option<usize>,
}

/// One of the output's columns, by which its rows are ordered. Nulls come last in both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SortKey {
    pub column: usize,
    pub is_descending: bool,
}

/// Gathers the rows that may yet be in the answer.
pub(crate) struct Collector {
    width: usize,
    /// The output's order, followed by every column.
    order: Vec<SortKey>,
    limit: Option<usize>,
    /// Row after row.
    cells: Vec<Value>,
    /// The same rows, if they are to be distinct.
    seen: Option<RowSet>,
    /// The last row within the limit, when rows were last dropped. Only a row before it can still be wanted.
    bound: Option<Vec<Value>>,
}

impl Collector {
    pub(crate) fn new(output: &Output) -> Self {
        let width = output.columns.len();
        let ties = (0..width).map(|column| SortKey { column, is_descending: false });
        Self {
            width,
            order: output.order.iter().copied().chain(ties).collect(),
            limit: output.limit,
            cells: Vec::new(),
            seen: output.is_distinct.then(|| RowSet::new(width)),
            bound: None,
        }
    }

    /// How many rows the answer would have now.
    pub(crate) fn rows(&self) -> usize {
        (self.cells.len() / self.width).min(self.limit.unwrap_or(usize::MAX))
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        self.cells.capacity() * size_of::<Value>() + self.seen.as_ref().map_or(0, RowSet::heap_bytes)
    }

    pub(crate) fn push(&mut self, output: &Output, batch: &Batch, sets: &[Vec<Value>]) {
        let columns = Vec::from_iter(output.columns.iter().map(|column| column.evaluate(batch, sets)));
        let columns = Vec::from_iter(columns.iter().map(|column| &**column));
        (0..batch.rows()).for_each(|row| self.offer(|column| columns[column][row]));
    }

    pub(crate) fn merge(&mut self, cells: &[Value]) {
        cells.chunks(self.width).for_each(|row| self.offer(|column| row[column]));
    }

    #[inline]
    fn offer(&mut self, row: impl Fn(usize) -> Value) {
        if self.bound.as_ref().is_some_and(|bound| self.compare(&row, bound).is_ge()) {
            return;
        }
        let start = self.cells.len();
        self.cells.extend((0..self.width).map(row));
        if self.seen.as_mut().is_some_and(|seen| !seen.insert(&self.cells[start..]).1) {
            self.cells.truncate(start);
        }
        if self.limit.is_some_and(|limit| self.cells.len() >= (2 * limit).max(GATHERED_ROWS_MIN) * self.width) {
            self.drop_excess();
        }
    }

    #[inline]
    fn compare(&self, row: impl Fn(usize) -> Value, other: &[Value]) -> Ordering {
        let mut orderings = self.order.iter().map(|key| {
            let (own, other) = (row(key.column), other[key.column]);
            // Null is the least value, so it is last already in a descending order.
            if key.is_descending || own == NULL || other == NULL { other.cmp(&own) } else { own.cmp(&other) }
        });
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }

    fn drop_excess(&mut self) {
        let Some(limit) = self.limit.filter(|limit| self.cells.len() > limit * self.width) else { return };
        let mut rows = Vec::from_iter(self.cells.chunks(self.width));
        let last = limit.saturating_sub(1);
        rows.select_nth_unstable_by(last, |left, right| self.compare(|column| left[column], right));
        self.bound = Some(rows[last].to_vec());
        self.cells = rows[..limit].concat();
        if let Some(seen) = &mut self.seen {
            seen.clear();
            self.cells.chunks(self.width).for_each(|row| _ = seen.insert(row));
        }
    }

    /// The rows within the limit, in no order.
    pub(crate) fn into_unordered(mut self) -> Vec<Value> {
        self.drop_excess();
        self.cells
    }

    pub(crate) fn into_ordered(mut self) -> Vec<Value> {
        self.drop_excess();
        let mut rows = Vec::from_iter(self.cells.chunks(self.width));
        rows.sort_unstable_by(|left, right| self.compare(|column| left[column], right));
        rows.concat()
    }
}
