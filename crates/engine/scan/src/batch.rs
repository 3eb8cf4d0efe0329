//! Some rows of a table, by column.

use crate::{Expr, Value};

/// Some rows, by column. A column that no expression reads may be left empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    rows: usize,
    columns: Vec<Vec<Value>>,
}

impl Batch {
    /// A batch of about this many rows pays for walking an expression's tree, and still fits the processor's cache.
    pub const ROWS: usize = 1024;

    /// A batch of so many rows.
    pub fn new(rows: usize, columns: Vec<Vec<Value>>) -> Self {
        assert!(columns.iter().all(|column| column.is_empty() || column.len() == rows), "a column is whole or empty");
        Self { rows, columns }
    }

    /// A batch with only the `wanted` columns, each of which `read` makes.
    pub fn of_columns(rows: usize, wanted: &[usize], mut read: impl FnMut(usize) -> Vec<Value>) -> Self {
        let mut columns = vec![Vec::new(); wanted.iter().max().map_or(0, |last| last + 1)];
        wanted.iter().for_each(|&column| columns[column] = read(column));
        Self::new(rows, columns)
    }

    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// One column's values.
    pub fn column(&self, column: usize) -> &[Value] {
        assert_eq!(self.columns[column].len(), self.rows, "a column that is read has been filled");
        &self.columns[column]
    }

    /// Takes out its last rows, of which there may be fewer than so many.
    pub fn take_last(&mut self, rows: usize) -> Self {
        if rows >= self.rows {
            return std::mem::take(self);
        }
        self.rows -= rows;
        let columns = self.columns.iter_mut().map(|column| column.split_off(self.rows.min(column.len())));
        Self { rows, columns: columns.collect() }
    }

    /// Keeps the rows that meet every condition. Each condition sees only the rows that the earlier ones have left.
    pub fn filter(&mut self, conditions: &[Expr], sets: &[Vec<Value>]) {
        for condition in conditions {
            let mut kept = vec![0; self.rows];
            let mut count = 0;
            // The loop has no branch, since a condition's outcomes are seldom predictable.
            for (row, &outcome) in condition.evaluate(self, sets).iter().enumerate() {
                kept[count] = row;
                count += usize::from(outcome > 0);
            }
            for column in self.columns.iter_mut().filter(|column| column.len() > count) {
                kept[..count].iter().enumerate().for_each(|(place, &row)| column[place] = column[row]);
                column.truncate(count);
            }
            self.rows = count;
        }
    }
}
