//! Which vertices, and which end of the edges, a pipeline has to read. The filter still judges every row that is read.

use std::collections::BTreeSet;

use tidewater_model::VertexId;
use tidewater_protocol::results::edge_columns::{DST, SRC, TIME};
use tidewater_scan::{Aggregate, Expr, Operator, Pipeline, ROWS_MAX, Value};

/// Some ids for each of `columns`, such that every row that passes the filter has one of them in its column.
/// `None` if the filter names no such ids, or too many.
pub(crate) fn named_ids<const N: usize>(pipeline: &Pipeline, columns: [usize; N]) -> Option<[Vec<VertexId>; N]> {
    let named =
        fewest_named(&pipeline.filter, &columns, &pipeline.sets).filter(|named| count(named) <= 2 * ROWS_MAX)?;
    Some(columns.map(|column| {
        let values = named.iter().filter(|(named_in, _)| *named_in == column).flat_map(|(_, values)| *values);
        Vec::from_iter(BTreeSet::from_iter(values.filter_map(|&value| VertexId::try_from(value).ok())))
    }))
}

/// Columns, each with some values.
type Named<'a> = Vec<(usize, &'a [Value])>;

fn count(named: &Named) -> usize {
    named.iter().map(|(_, values)| values.len()).sum()
}

fn fewest_named<'a>(conditions: &'a [Expr], columns: &[usize], sets: &'a [Vec<Value>]) -> Option<Named<'a>> {
    conditions.iter().filter_map(|condition| named_by(condition, columns, sets)).min_by_key(count)
}

fn named_by<'a>(condition: &'a Expr, columns: &[usize], sets: &'a [Vec<Value>]) -> Option<Named<'a>> {
    let (column, values) = match (condition, condition.operands()) {
        (Expr::All(_) | Expr::MayHold(_), conditions) => return fewest_named(conditions, columns, sets),
        (Expr::Any(_), conditions) => {
            let each = conditions.iter().map(|condition| named_by(condition, columns, sets));
            return Some(each.collect::<Option<Vec<_>>>()?.concat());
        }
        (Expr::In(_, set), [Expr::Column(column)]) => (column, &sets[*set][..]),
        (
            Expr::Binary(Operator::Equal, _),
            [Expr::Column(column), Expr::Constant(value)] | [Expr::Constant(value), Expr::Column(column)],
        ) => (column, std::slice::from_ref(value)),
        _ => return None,
    };
    columns.contains(column).then(|| vec![(*column, values)])
}

/// Whether a pipeline over edges can read them at their callees, and gains by that: its groups finish there, or it has
/// a condition by which most callees are passed over.
pub(crate) fn prefers_callees(pipeline: &Pipeline) -> bool {
    let filters_callees = pipeline.filter.iter().any(|condition| Expr::columns_of([condition]) == [DST]);
    can_read_callees(pipeline) && (filters_callees || pipeline.groups_by(DST)) && named_ids(pipeline, [SRC]).is_none()
}

/// Whether a pipeline over edges reads no time, which only their callers have.
pub(crate) fn can_read_callees(pipeline: &Pipeline) -> bool {
    pipeline.columns().iter().all(|&column| column < TIME)
}

/// Among the edges of one vertex, each other end occurs once, so counting those needs no set and no budget.
pub(crate) fn simplify_counts_of_edges(pipeline: &mut Pipeline) {
    for (end, other_end) in [(SRC, DST), (DST, SRC)] {
        if pipeline.groups_by(end) {
            let aggregates = pipeline.grouping.iter_mut().flat_map(|grouping| &mut grouping.aggregates);
            let distinct_ends = Aggregate::CountDistinct(Expr::Column(other_end));
            aggregates.filter(|aggregate| **aggregate == distinct_ends).for_each(|it| *it = Aggregate::Count);
        }
    }
}
