//! What a vertex program is, and two that ship.
//!
//! A program says what one vertex computes in each round from its neighbours' previous values. It knows nothing of
//! placement, of transport, or of what changed: the engine works that out, once, for all programs.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod cdlp;
mod margin;
mod pagerank;
mod program;
mod schema;
mod votes;

pub use cdlp::Cdlp;
pub use margin::{Margin, NeighbourChange};
pub use pagerank::PageRank;
pub use program::{HUB_DEGREE, Hubs, Program, TRIANGLE_DEGREE_MAX, Totals, Vertex, VertexContext, Word};
pub use schema::{Column, Meaning, Misfit, ROW_COLUMNS_MAX, Row, Schema, row};
pub use votes::{Vote, Winner, plurality};
