//! The trait of programs that run until nothing changes.

use std::hash::Hasher;

use tidewater_model::{VertexId, Weights};

use crate::{NeighbourChange, Row, Schema, Vertex, Word};

/// The highest limit on rounds that a [`ConvergingProgram`] can have. No graph that fits a cluster has so long a path.
pub const ROUND_LIMIT_MAX: usize = 4_000_000_000;

/// What a vertex of a [`ConvergingProgram`] knows about the previous round. It is not told which round that was.
pub trait ConvergingContext<Value>: Vertex {
    /// Its own value.
    fn value(&self) -> Value;
    /// Its neighbours' values, with the weights of its edges to and from each. Their order must not matter. They are
    /// read only as they are asked for, so stopping early saves work at a hub.
    fn neighbours(&self) -> impl Iterator<Item = (Weights, Value)>;
    /// Whether the round that is being computed is its [waking round](ConvergingProgram::waking_round), or a later one.
    fn is_awake(&self) -> bool;
}

/// A computation in synchronous rounds that goes on until nothing changes. Its results are a pure function of the graph.
///
/// In round 0 every vertex [starts](ConvergingProgram::start) with a value, and in each later round it
/// [steps](ConvergingProgram::step) to a new one. The schema's `rounds` is a limit. The results are the values after
/// that round, and the program has *converged* if that round changed none of them. If it has not, every read says so.
///
/// The engine keeps only the rounds in which a vertex's value changed, and skips the rounds in which none does. So a
/// high limit costs nothing, while each change that a vertex goes through on its way costs memory.
///
/// This program finds every number that a chain of calls, of any length, leads to from a flagged one:
///
/// ```
/// use tidewater_programs::{
///     Column, ConvergingContext, ConvergingProgram, Meaning, ROUND_LIMIT_MAX, Row, Schema, Vertex, row,
/// };
///
/// struct Reached;
///
/// impl ConvergingProgram for Reached {
///     type Value = u8;
///
///     fn schema(&self) -> Schema {
///         let columns = vec![Column::new("reached", Meaning::Boolean, 1)];
///         Schema { name: "reached".into(), rounds: ROUND_LIMIT_MAX, columns, group_columns: Vec::new() }
///     }
///
///     fn start(&self, vertex: &impl Vertex) -> u8 {
///         vertex.is_flagged().into()
///     }
///
///     fn step(&self, vertex: &impl ConvergingContext<u8>) -> u8 {
///         let is_called = || vertex.neighbours().any(|(weights, reached)| weights.received > 0 && reached == 1);
///         (vertex.value() == 1 || is_called()).into()
///     }
///
///     fn row(&self, reached: u8) -> Row {
///         row([reached.into()])
///     }
/// }
/// ```
pub trait ConvergingProgram: Send + Sync + 'static {
    /// What a vertex shows to its neighbours. The engine leaves out high bits that are zero, so it is best if small
    /// numbers are common, and if zero stands for "nothing yet".
    type Value: Word;

    /// The program's name, its limit on rounds, and the columns that it publishes. It has no groups.
    fn schema(&self) -> Schema;

    /// See [`Program::hash_settings`](crate::Program::hash_settings).
    fn hash_settings(&self, _state: &mut impl Hasher) {}

    /// The value in round 0.
    fn start(&self, vertex: &impl Vertex) -> Self::Value;

    /// The value in any later round.
    fn step(&self, vertex: &impl ConvergingContext<Self::Value>) -> Self::Value;

    /// What is published for a vertex that ends with this value.
    fn row(&self, value: Self::Value) -> Row;

    /// The round from which a vertex [is awake](ConvergingContext::is_awake). One beyond the limit counts as the limit.
    /// Where values compete, holding back the likely losers spares every vertex the changes that they would cause.
    fn waking_round(&self, _id: VertexId) -> usize {
        0
    }

    /// Whether the program can tell apart two weights of a neighbour that stays. Saying no saves work on repeated
    /// calls.
    fn distinguishes(&self, before: Weights, after: Weights) -> bool {
        before != after
    }

    /// Whether a vertex that stepped from `previous` to `value` is sure to do so still, once a neighbour has changed,
    /// come or gone. Saying yes spares reading all its other neighbours. The promise must hold whatever those are,
    /// whether or not the vertex is awake, and even though its degrees may have changed too.
    fn stands(&self, _previous: Self::Value, _value: Self::Value, _change: NeighbourChange<Self::Value>) -> bool {
        false
    }
}
