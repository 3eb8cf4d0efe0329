//! Arithmetic that does not fit 128 bits. Workers saturate, and a value worked out from that would pass for an answer.
//!
//! The sizes of the columns show that most queries cannot overflow. Only the others are searched for a row that does.

use tidewater_scan::{Aggregate, Expr, Grouping, NULL, Operator, Pipeline, Value};

use crate::doubts::{Doubt, Probe, search};
use crate::tables::{Catalog, Table};

/// No table has so many rows.
const ROWS_MAX: u128 = 1 << 40;
const REFUSAL: &str = "a value overflows: whole numbers, and the two parts of a fraction, have 128 bits. Divide earlier, or \
                       write fewer decimals";

/// The probes for a pipeline that has lost its bounds.
pub(crate) fn probes(catalog: &Catalog, table: Table, pipeline: &Pipeline) -> Vec<Probe> {
    let Pipeline { filter, grouping, output, .. } = pipeline;
    let probe = |filter, grouping| Probe {
        doubt: Doubt::Refusal(REFUSAL.into()),
        table: None,
        pipeline: search(filter, grouping),
    };
    let of_table = |column| Some(catalog.greatest(table, column).into());
    let of_rows = overflowing(filter, pipeline.row_values(), &of_table).map(|filter| probe(filter, None));
    let of_groups = grouping.as_ref().and_then(|Grouping { keys, aggregates, having }| {
        let of_aggregates = aggregates.iter().map(|aggregate| match aggregate {
            Aggregate::Sum(operand) => size(operand, &of_table)?.checked_mul(ROWS_MAX),
            Aggregate::Min(operand) | Aggregate::Max(operand) => size(operand, &of_table),
            Aggregate::Count | Aggregate::CountValues(_) | Aggregate::CountDistinct(_) => Some(ROWS_MAX),
        });
        let sizes = Vec::from_iter(keys.iter().map(|key| size(key, &of_table)).chain(of_aggregates));
        let having = overflowing(having, &output.columns, &|column| sizes[column])?;
        Some(probe(filter.clone(), Some(Grouping { keys: keys.clone(), aggregates: aggregates.clone(), having })))
    });
    of_rows.into_iter().chain(of_groups).collect()
}

/// The filter for rows that may meet some conditions, and in which one of those or of some values overflows. `None` if
/// none can.
fn overflowing<'a>(
    conditions: &'a [Expr],
    values: impl IntoIterator<Item = &'a Expr>,
    of_column: &impl Fn(usize) -> Option<u128>,
) -> Option<Vec<Expr>> {
    let fits = |expr: &&Expr| size(expr, of_column).is_some();
    let suspects = conditions.iter().chain(values).filter(|expr| !fits(expr));
    let suspects = Vec::from_iter(suspects.map(|expr| Expr::Saturates(Box::new(expr.clone()))));
    (!suspects.is_empty()).then(|| conditions.iter().filter(fits).cloned().chain([Expr::Any(suspects)]).collect())
}

/// How far from 0 an expression can be. `None` if any part of it may saturate.
fn size(expr: &Expr, of_column: &impl Fn(usize) -> Option<u128>) -> Option<u128> {
    let size = match expr {
        Expr::Column(column) => of_column(*column)?,
        Expr::Constant(NULL) => 0,
        Expr::Constant(value) => value.unsigned_abs(),
        Expr::Binary(operator, operands) => {
            let (left, right) = (size(&operands[0], of_column)?, size(&operands[1], of_column)?);
            match operator {
                Operator::Add | Operator::Subtract => left.checked_add(right)?,
                Operator::Multiply => left.checked_mul(right)?,
                Operator::Divide | Operator::Remainder => left,
                Operator::Least => left.max(right),
                Operator::Ratio => u64::MAX.into(),
                _ => 1,
            }
        }
        _ => expr.operands().iter().try_fold(1, |most, operand| Some(size(operand, of_column)?.max(most)))?,
    };
    Some(size).filter(|&size| size < Value::MAX.unsigned_abs())
}
