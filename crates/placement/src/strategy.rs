//! The policies that an operator can choose between.

use serde::{Deserialize, Serialize};
use tidewater_model::Rank;

use crate::{LocalGraph, Policy, Still};

/// A policy, by name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Strategy {
    /// Builds a placement, and keeps it good as the graph changes.
    #[default]
    Adaptive,
    /// Every vertex stays at its home.
    Hash,
    /// Builds a placement, and then stops.
    Frozen,
}

impl Strategy {
    /// The policy of worker `rank`, with its own stream of coin tosses.
    pub fn policy<Graph: LocalGraph>(self, _rank: Rank, _seed: u64) -> Box<dyn Policy<Graph>> {
        Box::new(Still)
    }
}
