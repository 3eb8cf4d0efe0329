//! The steps from a table's rows to an answer.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::groups::{Groups, PartialGroups};
use crate::output::Collector;
use crate::{Aggregate, Batch, Expr, Grouping, Output, OverBudget, ROWS_MAX, Value};

/// The operations of one step, after which its thread may turn to other work, or give the query up.
const STEP_WORK_MAX: usize = 1 << 20;

/// What is done with the rows of a table, in this order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pipeline {
    /// The conditions that a row must meet.
    pub filter: Vec<Expr>,
    /// With this, the output reads the groups' rows instead of the table's.
    pub grouping: Option<Grouping>,
    /// The rows of the answer.
    pub output: Output,
    /// The sorted sets that [`Expr::In`] names.
    pub sets: Vec<Vec<Value>>,
}

/// A pipeline, part of the way through its rows.
pub struct Execution {
    pipeline: Arc<Pipeline>,
    step_rows: usize,
    groups: Groups,
    /// The rows of groups that have been closed, and are not in the output yet.
    closed: Batch,
    collector: Collector,
}

/// What an [`Execution`] has made of some of the rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partial {
    /// The groups that may have more rows elsewhere.
    groups: PartialGroups,
    cells: Vec<Value>,
}

impl Pipeline {
    /// The table's columns that it reads, in order.
    pub fn columns(&self) -> Vec<usize> {
        Expr::columns_of(self.filter.iter().chain(self.row_values()))
    }

    /// What it works out from each of the table's rows that passes the filter.
    pub fn row_values(&self) -> Vec<&Expr> {
        match &self.grouping {
            Some(Grouping { keys, aggregates, .. }) => {
                Vec::from_iter(keys.iter().chain(aggregates.iter().filter_map(Aggregate::operand)))
            }
            None => Vec::from_iter(&self.output.columns),
        }
    }

    /// How many values each of the table's rows can add.
    pub fn width(&self) -> usize {
        self.grouping.as_ref().map_or(0, |it| it.keys.len() + it.aggregates.len()).max(self.output.columns.len())
    }

    /// How many rows or groups make a step of some milliseconds, however long the expressions are.
    pub fn step_rows(&self) -> usize {
        let grouped = self.grouping.iter().flat_map(|Grouping { keys, aggregates, having }| {
            keys.iter().chain(aggregates.iter().filter_map(Aggregate::operand)).chain(having)
        });
        let terms: usize = self.filter.iter().chain(grouped).chain(&self.output.columns).map(Expr::terms).sum();
        STEP_WORK_MAX.div_ceil(terms.max(1))
    }

    /// Whether a page of it holds fewer values than two pages of half its rows would.
    pub fn is_reducing(&self) -> bool {
        self.grouping.is_some() || self.output.limit.is_some()
    }

    /// Whether all the rows of any group have the same value in this column.
    pub fn groups_by(&self, column: usize) -> bool {
        self.grouping.as_ref().is_some_and(|grouping| grouping.keys.contains(&Expr::Column(column)))
    }
}

impl Partial {
    /// How many values it has.
    pub fn size(&self) -> usize {
        self.groups.size() + self.cells.len()
    }

    /// Its finished rows, one after another and in no order.
    pub fn into_cells(self) -> Vec<Value> {
        self.cells
    }
}

impl Execution {
    /// An execution that has seen no rows.
    pub fn new(pipeline: &Arc<Pipeline>) -> Self {
        let groups = Groups::new(pipeline.grouping.as_ref().unwrap_or(&Grouping::default()));
        let (step_rows, collector) = (pipeline.step_rows(), Collector::new(&pipeline.output));
        Self { pipeline: Arc::clone(pipeline), step_rows, groups, closed: Batch::default(), collector }
    }

    /// Takes in some of the table's rows.
    pub fn push(&mut self, mut batch: Batch) -> Result<(), OverBudget> {
        let Pipeline { filter, grouping, output, sets } = &*self.pipeline;
        batch.filter(filter, sets);
        match grouping {
            Some(grouping) => self.groups.push(grouping, &batch, sets)?,
            None => self.collector.push(output, &batch, sets),
        }
        Ok(())
    }

    /// Begins to turn the groups so far into rows of the output, with one step of that. The caller knows that they have
    /// no more rows, here or elsewhere.
    pub fn close_groups(&mut self) {
        self.finish_closing();
        if let Some(grouping) = &self.pipeline.grouping {
            self.closed = self.groups.drain(grouping);
            self.continue_closing();
        }
    }

    /// Whether that takes more steps.
    pub fn is_closing(&self) -> bool {
        self.closed.rows() > 0
    }

    /// Takes the next of them.
    pub fn continue_closing(&mut self) {
        if let Pipeline { grouping: Some(grouping), output, sets, .. } = &*self.pipeline
            && self.closed.rows() > 0
        {
            let mut batch = self.closed.take_last(self.step_rows);
            batch.filter(&grouping.having, sets);
            self.collector.push(output, &batch, sets);
        }
    }

    fn finish_closing(&mut self) {
        while self.is_closing() {
            self.continue_closing();
        }
    }

    /// How many values its [`Partial`] would have now.
    pub fn size(&self) -> usize {
        self.groups.size() + self.collector.rows() * self.pipeline.output.columns.len()
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        self.groups.heap_bytes() + self.collector.heap_bytes()
    }

    /// The most memory that it would hold if it were finished now: its groups become rows, which are copied in order.
    pub fn peak_bytes(&self) -> usize {
        let (groups, width) = (self.groups.count(), self.pipeline.width());
        let kept = groups.min(self.pipeline.output.limit.map_or(groups, |limit| 2 * limit));
        self.heap_bytes() + (groups + kept + self.collector.rows()) * (width + 1) * size_of::<Value>()
    }

    /// Ends this execution, for another to [merge](Self::merge).
    pub fn into_partial(mut self) -> Partial {
        self.finish_closing();
        Partial { groups: self.groups.into_partial(), cells: self.collector.into_unordered() }
    }

    /// Takes in what another execution of the same pipeline has made of other rows.
    pub fn merge(&mut self, partial: Partial) -> Result<(), OverBudget> {
        if let Some(grouping) = &self.pipeline.grouping {
            self.groups.merge(grouping, &partial.groups)?;
        }
        self.collector.merge(&partial.cells);
        self.check_budget()
    }

    /// The answer's cells, row after row.
    pub fn finish(mut self) -> Result<Vec<Value>, OverBudget> {
        self.close_groups();
        self.into_answer()
    }

    /// The same, once the groups have been [closed](Self::close_groups).
    pub fn into_answer(mut self) -> Result<Vec<Value>, OverBudget> {
        self.finish_closing();
        self.check_budget()?;
        drop(self.groups);
        Ok(self.collector.into_ordered())
    }

    /// Only merged rows count, since those of a stream go straight to its client.
    fn check_budget(&self) -> Result<(), OverBudget> {
        if self.collector.rows() > ROWS_MAX { Err(OverBudget::Rows) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NULL, SortKey};

    const VALUE: Expr = Expr::Column(0);

    /// Runs a pipeline over a table of one column, of which each worker has `share` rows.
    fn run(pipeline: &Pipeline, values: &[Value], share: usize) -> Result<Vec<Value>, OverBudget> {
        let pipeline = Arc::new(pipeline.clone());
        let mut gateway = Execution::new(&pipeline);
        for rows in values.chunks(share) {
            let mut worker = Execution::new(&pipeline);
            rows.chunks(100).try_for_each(|rows| worker.push(Batch::new(rows.len(), vec![rows.to_vec()])))?;
            gateway.merge(worker.into_partial())?;
        }
        gateway.finish()
    }

    fn aggregating(keys: Vec<Expr>, aggregates: Vec<Aggregate>) -> Pipeline {
        let columns = (0..keys.len() + aggregates.len()).map(Expr::Column).collect();
        let grouping = Some(Grouping { keys, aggregates, having: Vec::new() });
        Pipeline { grouping, output: Output { columns, ..Output::default() }, ..Pipeline::default() }
    }

    #[test]
    fn a_sum_saturates_only_at_the_end_so_that_order_does_not_matter() {
        let sum = aggregating(Vec::new(), vec![Aggregate::Sum(VALUE)]);
        for share in 1..=5 {
            assert_eq!(run(&sum, &[Value::MAX, Value::MAX, 5, -Value::MAX, -Value::MAX], share), Ok(vec![5]));
            assert_eq!(run(&sum, &[Value::MAX, Value::MAX, -5], share), Ok(vec![Value::MAX]));
            assert_eq!(run(&sum, &[-Value::MAX, -1, 0], share), Ok(vec![-Value::MAX]));
            assert_eq!(run(&sum, &[-Value::MAX, -1, NULL, 3], share), Ok(vec![2 - Value::MAX]));
        }
    }

    #[test]
    fn over_no_rows_a_count_is_zero_the_rest_are_null_and_there_are_no_groups() {
        let aggregates = vec![Aggregate::Count, Aggregate::Min(VALUE), Aggregate::Max(VALUE)];
        let of_none = |keys| Pipeline { filter: vec![Expr::Constant(0)], ..aggregating(keys, aggregates.clone()) };
        assert_eq!(run(&of_none(Vec::new()), &[4, 5], 1), Ok(vec![0, NULL, NULL]));
        assert_eq!(run(&of_none(vec![VALUE]), &[4, 5], 1), Ok(Vec::new()));
    }

    #[test]
    fn the_first_distinct_rows_are_kept_however_often_the_rest_are_dropped() {
        let values = Vec::from_iter((0..5000).map(|row| row * 7919 % 500));
        for limit in [0, 1, 40, 499, 600] {
            let order = vec![SortKey { column: 0, is_descending: true }];
            let output = Output { columns: vec![VALUE], is_distinct: true, order, limit: Some(limit) };
            let found = run(&Pipeline { output, ..Pipeline::default() }, &values, 1700);
            assert_eq!(found, Ok((0..500).rev().take(limit).collect()));
        }
    }

    #[test]
    fn each_budget_is_exact_however_the_rows_are_shared_out() {
        let rows = Pipeline { output: Output { columns: vec![VALUE], ..Output::default() }, ..Pipeline::default() };
        let values = Vec::from_iter(0..=ROWS_MAX as Value);
        for (pipeline, excess) in [
            (rows, OverBudget::Rows),
            (aggregating(vec![VALUE], Vec::new()), OverBudget::Groups),
            (aggregating(Vec::new(), vec![Aggregate::CountDistinct(VALUE)]), OverBudget::DistinctValues),
        ] {
            for share in [30_000, usize::MAX] {
                assert!(run(&pipeline, &values[1..], share).is_ok());
                assert_eq!(run(&pipeline, &values, share), Err(excess));
            }
        }
    }
}
