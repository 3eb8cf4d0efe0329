//! Whether rows that are sorted by rounded times are in the order of the true ones.
//!
//! No one row tells, so this is asked of the answer and not by a probe. All rounded times have bounds of one width, so
//! if each row is surely before the next, it is before all the rest.

use tidewater_scan::{Batch, Expr, Output, Value};

use crate::error::{QueryError, Result};
use crate::tables::{Catalog, Table};

/// An order with a rounded time among its keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RoundedOrder {
    /// For each key.
    is_rounded: Vec<bool>,
    /// The latest that a time in column 0 may be.
    latest: Expr,
    limit: Option<usize>,
    refusal: String,
}

impl RoundedOrder {
    /// Finds one in an output that still has its bounds. That then gives one more row, which may belong before the last.
    pub(crate) fn of(catalog: &Catalog, table: Table, output: &mut Output) -> Option<Self> {
        let is_rounded = output.order.iter().map(|key| table.is_rounded(&output.columns[key.column]));
        let is_rounded = Some(Vec::from_iter(is_rounded)).filter(|it| it.contains(&true))?;
        let limit = output.limit;
        output.limit = limit.map(|limit| limit + 1);
        let refusal = format!("{}. To sort by the rounded time, write ORDER BY time_min", catalog.rounding(table));
        Some(Self { is_rounded, latest: catalog.latest(Expr::Column(0)), limit, refusal })
    }

    /// Refuses the output's rows unless their order is certain, and drops the one beyond the limit.
    pub(crate) fn check(&self, output: &Output, offset: usize, cells: &mut Vec<Value>) -> Result<()> {
        let width = output.columns.len();
        let rows = cells.chunks(width).skip(offset.saturating_sub(1));
        if !rows.clone().zip(rows.skip(1)).all(|(row, next)| self.is_certain(output, row, next)) {
            return Err(QueryError::NotKept(self.refusal.clone()));
        }
        cells.truncate(self.limit.map_or(usize::MAX, |limit| limit * width));
        Ok(())
    }

    fn is_certain(&self, output: &Output, row: &[Value], next: &[Value]) -> bool {
        let mut keys = output.order.iter().zip(&self.is_rounded);
        let deciding = keys.find_map(|(key, &is_rounded)| {
            let (low, high) = (row[key.column].min(next[key.column]), row[key.column].max(next[key.column]));
            let latest = if is_rounded { self.latest.evaluate(&Batch::new(1, vec![vec![low]]), &[])[0] } else { low };
            (low != high || low != latest).then_some(latest < high)
        });
        deciding.unwrap_or(true)
    }
}
