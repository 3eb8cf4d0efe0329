//! A query's scan of one table, as a worker is asked for it. Workers never see SQL.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::VertexId;
use tidewater_programs::ROW_COLUMNS_MAX;
use tidewater_scan::{OverBudget, Partial, Pipeline};

use super::pins::Cursor;

/// A pipeline, and the rows that one worker is to feed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    /// Where the rows come from.
    pub table: ScannedTable,
    /// What is done with them.
    pub pipeline: Arc<Pipeline>,
    /// If set, no other vertex of the graph has a row that passes the filter. A cursor then counts these, not slots.
    pub only: Option<Arc<[VertexId]>>,
    /// A page ends once it has so many values, since the gateway has no room for more.
    pub page_values_max: usize,
}

/// What a worker has made of some of its rows, and where the rest start.
pub type ScanPage = Result<(Partial, Option<Cursor>), OverBudget>;

/// A table, and which workers read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScannedTable {
    /// Results, at their homes. [`ResultColumn`] numbers the columns.
    Subscribers,
    /// Edges, at their callers' owners. [`edge_columns`] numbers the columns.
    EdgesByCaller,
    /// The same at their callees' owners, which do not know the times.
    EdgesByCallee,
    /// Recent calls, at their callers' owners: caller, callee, time, duration, being a voice call, and being answered.
    Calls,
    /// Handsets and cells, at their users' owners: the user, being a handset, the key, and the time of the last use.
    Links,
    /// Calls that count in the window but are missing from `Calls`, as at most two rows for each caller: the caller,
    /// being left out by the cap and not for their age, and the latest time that they may have.
    OmittedCalls,
    /// The same for `Links`, as one row for each kind that is at its cap: the user, and being a handset.
    OmittedLinks,
    /// Calls that came without fields, as one row for each caller that has any: the caller, 1, and the time of the latest,
    /// rounded down.
    PlainCalls,
}

impl ScannedTable {
    /// The column that names the vertex with which a row is kept. One vertex's rows are read one after another.
    pub fn vertex_column(self) -> usize {
        if self == Self::EdgesByCallee { edge_columns::DST } else { 0 }
    }
}

/// The numbers of the columns of edges.
#[allow(missing_docs)]
pub mod edge_columns {
    pub const SRC: usize = 0;
    pub const DST: usize = 1;
    pub const WEIGHT: usize = 2;
    pub const TIME: usize = 3;
    pub const FIRST_TIME: usize = 4;
}

/// A column of a vertex's results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultColumn {
    /// The vertex.
    Id,
    /// How far it is from the start of a walk. Only the gateway walks.
    Hops,
    /// One of a program's columns.
    #[allow(missing_docs)]
    Published { program: usize, column: usize },
}

impl ResultColumn {
    /// The number by which expressions name it.
    pub fn number(self) -> usize {
        match self {
            Self::Id => 0,
            Self::Hops => 1,
            Self::Published { program, column } => 2 + program * ROW_COLUMNS_MAX + column,
        }
    }

    /// The inverse of [`ResultColumn::number`].
    pub fn numbered(number: usize) -> Self {
        match number {
            0 => Self::Id,
            1 => Self::Hops,
            _ => Self::Published { program: (number - 2) / ROW_COLUMNS_MAX, column: (number - 2) % ROW_COLUMNS_MAX },
        }
    }
}
