//! What clients sent and got. The checks judge this and the logs, and nothing inside a node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_engine::{Answer, Summary, VertexResult, Wanted};
use tidewater_model::{Edge, Position, Rank, VertexId};
use tidewater_programs::Row;

#[derive(Default)]
pub(crate) struct History {
    pub acknowledgements: Mutex<Vec<Acknowledgement>>,
    /// In the order in which they were answered.
    pub reads: Mutex<Vec<Read>>,
    /// The objects of imports, as they were sent.
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// The positions that an operator was told are skipped.
    pub skips: Mutex<BTreeSet<Position>>,
}

/// A record that a client was told is durable.
pub(crate) struct Acknowledgement {
    pub payload: Bytes,
    pub position: Position,
}

/// A read that was answered.
pub(crate) struct Read {
    pub gateway: usize,
    pub wanted: Wanted,
    /// How many reads had been answered when this one was asked.
    pub asked_after: usize,
    pub answered_at: Duration,
    pub answer: Answer<Seen>,
}

pub(crate) enum Seen {
    Summary(Arc<Summary>),
    Vertex(VertexId, Option<VertexResult>),
    /// The head of the fraud program's ranking, and how many rows were asked for.
    Ranking(usize, Vec<Row>),
    Export(Export),
}

/// All of one superstep, sorted.
pub(crate) struct Export {
    pub summary: Arc<Summary>,
    pub results: Vec<VertexResult>,
    pub edges: Vec<Edge>,
    pub owners: Vec<(VertexId, Rank)>,
}
