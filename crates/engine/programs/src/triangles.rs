//! Programs that need to know how a vertex's neighbours are linked to each other, and the one that ships.

use std::hash::Hasher;

use crate::{Column, Meaning, Row, Schema, Vertex, row};

/// A result that follows from the triangles that a vertex is in. The engine counts those exactly, at hubs too.
pub trait TriangleProgram: Send + Sync + 'static {
    /// The program's name and the columns that it publishes. It has one round, and no groups.
    fn schema(&self) -> Schema;

    /// See [`Program::hash_settings`](crate::Program::hash_settings).
    fn hash_settings(&self, _state: &mut impl Hasher) {}

    /// What is published for a vertex, given the number of directed edges that have a neighbour of it at both ends.
    fn row(&self, vertex: &impl Vertex, edges_among_neighbours: u64) -> Row;
}

/// A coefficient of 1, in fixed point.
const ONE: u64 = 1_000_000_000_000;

/// The local clustering coefficient, as LDBC Graphalytics defines it: the share of the possible directed edges among a
/// vertex's neighbours that exist. It is rounded down to twelve places.
#[derive(Clone, Copy, Debug)]
pub struct Lcc;

impl TriangleProgram for Lcc {
    fn schema(&self) -> Schema {
        let columns = vec![Column::new("clustering", Meaning::Fraction { one: ONE }, 5)];
        Schema { name: "lcc".into(), rounds: 1, columns, group_columns: Vec::new() }
    }

    fn row(&self, vertex: &impl Vertex, edges_among_neighbours: u64) -> Row {
        let degree = vertex.degree() as u128;
        let possible = degree * degree.saturating_sub(1);
        row([(u128::from(edges_among_neighbours) * u128::from(ONE)).checked_div(possible).unwrap_or(0) as u64])
    }
}
