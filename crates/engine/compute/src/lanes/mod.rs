//! A worker's vertices, split among lanes, which threads run side by side.
//!
//! [`apply`] changes the graph and knows no program, [`rounds`] brings the programs up to date with those changes,
//! [`moves`] takes vertices to other workers, [`saved`] serves readers and scrubs, and [`refill`] makes good the loss of workers.

pub mod apply;
pub mod common;
pub mod moves;
pub mod refill;
pub mod rounds;
pub mod saved;
