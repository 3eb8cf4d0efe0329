//! Plain one-machine versions of the graph and of every program, to check the engine against.
//!
//! Everything here is written straight from the definitions and computes from scratch. It shares no logic with the
//! engine, so that the two cannot share a mistake.
//!
//! ```
//! use tidewater_model::{Batch, Change, Edge, Record, Source};
//! use tidewater_reference::{Graph, Program};
//!
//! let call = Change::Insert(Edge { src: 1, dst: 2, weight: 3, time: 100 });
//! let mut graph = Graph::new(None);
//! graph.apply(&Record::Batch(Batch::numbered(Source::new("switch")?, 0, [call, Change::Flag(1)])), &[]);
//!
//! let results = "cdlp:1".parse::<Program>()?.run(&graph.snapshot());
//! assert_eq!(results.get(1), Some(&[2][..]));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod activity;
mod callers;
mod cdlp;
mod clustering;
mod common;
mod components;
mod counters;
mod field_features;
mod fraud;
mod graph;
mod ids;
mod pagerank;
mod paths;
mod probe;
mod program;
mod snapshot;
mod spans;
mod suspicion;
mod time_jumps;
mod vicinity;

pub use cdlp::cdlp;
pub use clustering::{CLUSTERING_ONE, clustering};
pub use common::{CommonNeighbours, common_neighbours};
pub use components::{components, cores};
pub use counters::activity_totals;
pub use fraud::{Fraud, Ring, Subscriber, fraud};
pub use graph::{Graph, Undone};
pub use pagerank::{RANK_ONE, pagerank};
pub use paths::{Search, UNREACHABLE};
pub use probe::{features_of_fields, model_of_every_field};
pub use program::{Program, Results, UnknownProgram};
pub use snapshot::Snapshot;
pub use suspicion::{Suspect, Trees, suspicion};
pub use vicinity::{Calls, Unknowns, Vicinity};
