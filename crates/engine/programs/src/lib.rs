//! What a vertex program is, and the standard algorithms that ship.
//!
//! A program says what one vertex computes in each round from its neighbours' previous values. It knows nothing of
//! placement, of transport, or of what changed: the engine works that out, once, for all programs.
//!
//! A [`Program`] has a fixed number of rounds, a [`ConvergingProgram`] runs until nothing changes, and a
//! [`TriangleProgram`] is given a count of the edges among each vertex's neighbours.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod caps;
mod cdlp;
mod converging;
mod counters;
mod handsets;
mod kcore;
mod margin;
mod pagerank;
mod paths;
pub mod plain;
mod program;
mod schema;
mod spec;
mod triangle_limit;
mod triangles;
mod votes;
mod wcc;

pub use caps::Cap;
pub use cdlp::Cdlp;
pub use converging::{ConvergingContext, ConvergingProgram, ROUND_LIMIT_MAX};
pub use counters::{Counters, Counting, Degrees, Prefixes, RecentActivity, WindowActivity};
pub use handsets::{HANDSET_USERS_MAX, UserCounts};
pub use kcore::KCore;
pub use margin::{Margin, NeighbourChange};
pub use pagerank::PageRank;
pub use paths::ShortestPaths;
pub use program::{
    ActivityDigest, ActivityParts, HUB_DEGREE, Hubs, Program, QuietNeighbours, Totals, Vertex, VertexContext, Word,
    is_same,
};
pub use schema::{ABSENT, Column, Meaning, Misfit, ROW_COLUMNS_MAX, Row, Schema, row};
pub use spec::{ModelFile, ParameterError, Parameters, ProgramSpec};
pub use triangle_limit::{TRIANGLE_DEGREE_MAX, TriangleLimit};
pub use triangles::{Lcc, TriangleProgram};
pub use votes::{Vote, Winner, plurality};
pub use wcc::Wcc;
