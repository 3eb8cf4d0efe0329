//! Filters, groups and orders rows of integers, a batch of columns at a time.
//!
//! A [`Pipeline`] says what to do with the rows of a table. Each worker feeds its share of them to an [`Execution`] and
//! takes out a [`Partial`] result, and the gateway merges those in an execution of its own. The answer depends neither
//! on how the rows were shared out nor on their order. This crate knows no SQL, and no table.
//!
//! ```
//! use std::sync::Arc;
//!
//! use tidewater_scan::{Aggregate, Batch, Execution, Expr, Grouping, Output, Pipeline};
//!
//! let aggregates = vec![Aggregate::Sum(Expr::Column(1))];
//! let grouping = Grouping { keys: vec![Expr::Column(0)], aggregates, ..Grouping::default() };
//! let output = Output { columns: vec![Expr::Column(0), Expr::Column(1)], ..Output::default() };
//! let pipeline = Arc::new(Pipeline { grouping: Some(grouping), output, ..Pipeline::default() });
//!
//! let mut gateway = Execution::new(&pipeline);
//! for share in [vec![vec![7, 8], vec![1, 2]], vec![vec![7], vec![10]]] {
//!     let mut worker = Execution::new(&pipeline);
//!     worker.push(Batch::new(share[0].len(), share))?;
//!     gateway.merge(worker.into_partial())?;
//! }
//! assert_eq!(gateway.finish()?, [7, 11, 8, 2]);
//! # Ok::<(), tidewater_scan::OverBudget>(())
//! ```

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod batch;
mod expr;
mod fraction;
mod groups;
mod output;
mod pipeline;
mod ranges;
mod row_set;
mod text;

use serde::{Deserialize, Serialize};

pub use self::batch::Batch;
pub use self::expr::{Expr, Operator, is_saturated};
pub use self::fraction::as_float;
pub use self::groups::{Aggregate, Grouping};
pub use self::output::{Output, SortKey};
pub use self::pipeline::{Execution, Partial, Pipeline};
pub use self::text::{PACKED_LETTERS_MAX, Slice, Spelling, Texts, is_like};

/// What every expression gives. It holds any id, and the sum of any column. A condition is 1, 0 or [`NULL`].
pub type Value = i128;

/// SQL's null. No number is this, since arithmetic saturates just above it.
pub const NULL: Value = Value::MIN;

/// The most rows, groups, distinct values or values of a subquery that a query may have.
pub const ROWS_MAX: usize = 100_000;

/// What a query has too much of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum OverBudget {
    #[error(
        "the answer has over {ROWS_MAX} rows, with any that OFFSET skips; add a condition or a LIMIT, or stream it"
    )]
    Rows,
    #[error("the query has over {ROWS_MAX} groups; add a condition, or group by fewer values")]
    Groups,
    #[error("the query counts over {ROWS_MAX} distinct values; add a condition")]
    DistinctValues,
    #[error(
        "a worker lacks the memory for this query; ask for fewer aggregates, leave out the busiest numbers, or run fewer queries at once"
    )]
    Memory,
}
