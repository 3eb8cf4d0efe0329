//! Why a query has no answer.

use tidewater_frontend::ReadError;
use tidewater_scan::OverBudget;

/// Why a query has no answer. It may quote the query, and so subscribers' numbers, so only its sender may see it.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// The SQL is malformed, unsupported, too long or too deep, or names something that does not exist.
    #[error("{0}")]
    Invalid(String),
    /// A pipeline is over one of its budgets.
    #[error(transparent)]
    OverBudget(#[from] OverBudget),
    /// A walk or a subquery is over its budget.
    #[error("{0}")]
    TooLarge(String),
    /// It would take too much of its gateway's memory.
    #[error(
        "the query needs over {mebibytes_max} MiB of a gateway's memory; ask for fewer columns, aggregates or rows"
    )]
    Memory {
        /// What one query may take.
        mebibytes_max: usize,
    },
    /// The answer depends on times or calls that the cluster has not kept.
    #[error("{0}")]
    NotKept(String),
    /// A condition is sound SQL, but no feed of alerts could follow it.
    #[error("{0}")]
    Unwatchable(String),
    /// The workers did not answer, or a program is switched off.
    #[error(transparent)]
    Read(#[from] ReadError),
}

pub(crate) type Result<T> = std::result::Result<T, QueryError>;

pub(crate) fn invalid<T>(fault: impl ToString) -> Result<T> {
    Err(QueryError::Invalid(fault.to_string()))
}
