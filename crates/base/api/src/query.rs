//! Queries in SQL.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::openapi::schema::SchemaType;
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
#[schema(bound = "")]
pub struct Rows<List = Vec<Vec<Cell>>> {
    /// The cluster's stream time in this superstep, in Unix seconds.
    pub stream_time: u32,
    /// The names of the columns.
    pub columns: Vec<String>,
    /// Each row has a value for each column.
    #[schema(value_type = Vec<Vec<CellSchema>>)]
    pub rows: List,
    /// False if the answer may depend on what a cap has left out, such as a caller's calls beyond its last 1,024.
    #[serde(default = "crate::yes", skip_serializing_if = "Clone::clone")]
    pub complete: bool,
    /// If it shows the times of edges or links, each is less than so many seconds early.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_resolution_s: Option<u32>,
}

/// One value of a query's answer. To read numbers that need over 64 bits, take the rows as `i128`s instead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum Cell {
    /// An empty result.
    Null,
    Boolean(bool),
    Unsigned(u64),
    Negative(i64),
    /// An average, or another number that need not be whole.
    #[serde(deserialize_with = "fraction")]
    Fraction(f64),
    /// The kind of a call or a link, or a text that the query has chosen.
    Kind(String),
}

/// A whole number that is too long for the other variants is read as a float too, and must not be taken rounded.
fn fraction<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    let number = Some(f64::deserialize(deserializer)?).filter(|&it| (i64::MIN as f64) < it && it < u64::MAX as f64);
    number.ok_or_else(|| D::Error::custom("a number needs over 64 bits"))
}

/// One value of a query's answer. A whole number may need 128 bits.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[schema(as = Cell)]
#[expect(dead_code, reason = "a value must fit exactly one variant's schema, and those of `Cell`'s numbers overlap")]
enum CellSchema {
    Null,
    Boolean(bool),
    #[schema(value_type = CellNumber)]
    Number(f64),
    Text(String),
}

/// A generated client that read every number as a float would round ids.
struct CellNumber;

impl ToSchema for CellNumber {}

impl PartialSchema for CellNumber {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new().schema_type(SchemaType::from_iter([Type::Integer, Type::Number])).into()
    }
}
