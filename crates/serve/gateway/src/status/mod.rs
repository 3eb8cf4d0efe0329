//! What a gateway measures for operators: its metrics, and the recent figures that the console shows.

pub mod arrivals;
pub mod census;
pub mod metrics;
mod outages;
pub mod timeline;
