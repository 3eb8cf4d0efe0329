//! Queries in SQL.

use serde::{Deserialize, Serialize};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{IntoParams, PartialSchema, ToSchema};

/// A question in SQL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    /// One `SELECT`, of at most 16 KiB.
    #[schema(example = "SELECT id, score FROM subscribers WHERE NOT flagged ORDER BY score DESC LIMIT 10")]
    pub sql: String,
    /// Send CSV or Parquet of any length, in no order. It allows no aggregates, `DISTINCT`, `ORDER BY` or `LIMIT`.
    #[serde(default)]
    pub stream: bool,
}

/// How a query's answer is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum QueryFormat {
    Json,
    Csv,
    Parquet,
}

/// The details of a query.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct QueryOptions {
    /// By default JSON, or CSV for a stream.
    #[param(inline)]
    pub format: Option<QueryFormat>,
    /// Answer from the superstep that this pin holds.
    pub pin: Option<String>,
}

/// A query's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rows<List = Vec<Vec<Cell>>> {
    /// The cluster's stream time in this superstep, in Unix seconds.
    pub stream_time: u32,
    /// The names of the columns.
    pub columns: Vec<String>,
    /// Each row has a value for each column.
    #[schema(value_type = Vec<Vec<Cell>>)]
    pub rows: List,
}

/// One value of a query's answer. To read numbers that need over 64 bits, take the rows as `i128`s instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum Cell {
    /// An empty result.
    Null,
    Boolean(bool),
    Unsigned(u64),
    #[schema(value_type = NegativeInteger)]
    Negative(i64),
    /// The kind of a call or a link.
    Kind(String),
}

/// A cell must fit exactly one variant's schema, and that of `i64` would fit most unsigned numbers too.
struct NegativeInteger;

impl ToSchema for NegativeInteger {}

impl PartialSchema for NegativeInteger {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new().schema_type(Type::Integer).maximum(Some(-1)).into()
    }
}
