//! What clients sent and got. The checks judge this and the logs, and nothing inside a node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_frontend::{Answer, Wanted};
use tidewater_model::{Edge, Position, Rank, Superstep, VertexId};
use tidewater_programs::{ProgramSpec, Row};
use tidewater_protocol::results::{Crossings, Score, Summary, VertexResult};
use tidewater_protocol::sources::Outcome;

#[derive(Default)]
pub(crate) struct History {
    pub acknowledgements: Mutex<Vec<Acknowledgement>>,
    /// What gateways have said of some of those records, by position.
    pub outcomes: Mutex<Vec<(Position, Outcome)>>,
    /// In the order in which they were answered.
    pub reads: Mutex<Vec<Read>>,
    /// Its one feed of alerts, if it has followed any.
    pub feed: Mutex<Option<Followed>>,
    /// The objects of imports, as they were sent, by digest.
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// The positions that an operator was told are skipped.
    pub skips: Mutex<BTreeSet<Position>>,
}

/// A record that a client was told is durable.
pub(crate) struct Acknowledgement {
    pub payload: Bytes,
    pub position: Position,
}

/// A threshold, and everything that its feed has told.
#[derive(Clone)]
pub(crate) struct Followed {
    pub program: ProgramSpec,
    pub column: usize,
    pub value: u64,
    /// The program's row for a number that is not in the graph.
    pub vacant: Row,
    /// The superstep after which it began.
    pub start: Superstep,
    pub runs: Vec<Crossings>,
}

impl Followed {
    /// Whether a value is on the other side of the threshold from that of a number which is not in the graph.
    pub(crate) fn is_across(&self, value: u64) -> bool {
        (value >= self.value) != (self.vacant[self.column] >= self.value)
    }

    pub(crate) fn told(&self) -> Superstep {
        self.runs.last().map_or(self.start, |run| run.through)
    }

    /// The client reads the results of this superstep, and gives up what lies before.
    pub(crate) fn skip_to(&mut self, superstep: Superstep) {
        if superstep > self.told() {
            self.runs.push(Crossings { after: superstep, through: superstep, crossings: Vec::new() });
        }
    }
}

/// A read that was answered.
pub(crate) struct Read {
    pub gateway: usize,
    pub wanted: Wanted,
    /// If not, no gateway's earlier answers may be newer.
    pub has_floor: bool,
    /// How many reads had been answered when this one was asked.
    pub asked_after: usize,
    pub answered_at: Duration,
    pub answer: Answer<Seen>,
}

pub(crate) enum Seen {
    Summary(Arc<Summary>),
    Vertex(VertexId, Option<VertexResult>),
    /// By the first program that gives scores.
    Screening(VertexId, Score),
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
    pub activities: Vec<(VertexId, [u64; 8])>,
}
