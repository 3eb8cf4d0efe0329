//! The core in which a worker's vertices are split among lanes, which threads run side by side.

pub mod apply;
pub mod common;
pub mod moves;
pub mod rounds;
pub mod saved;
