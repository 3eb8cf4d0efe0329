//! The policies that an operator can choose between.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewater_model::Rank;
use tidewater_model::hash::mix_all;

use crate::adaptive::{Adaptive, Mode};
use crate::classic::{Classic, Rule};
use crate::rng::Rng;
use crate::{LocalGraph, Policy, Stationary};

/// A policy, by name.
///
/// ```
/// # use tidewater_placement::Strategy;
/// assert_eq!("adaptive".parse(), Ok(Strategy::default()));
/// ```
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
    /// xDGP's single-vertex rule, for comparison.
    Xdgp,
    /// Spinner's single-vertex rule, for comparison.
    Spinner,
}

impl Strategy {
    /// Every strategy.
    pub const ALL: [Self; 5] = [Self::Adaptive, Self::Hash, Self::Frozen, Self::Xdgp, Self::Spinner];

    /// The policy of worker `rank`, with its own stream of random numbers.
    pub fn policy<Graph: LocalGraph>(self, rank: Rank, seed: u64) -> Box<dyn Policy<Graph>> {
        let rng = Rng::new(mix_all([seed, rank as u64]));
        match self {
            Self::Hash => Box::new(Stationary),
            Self::Adaptive => Box::new(Adaptive::new(rank, Mode::Maintain, rng)),
            Self::Xdgp => Box::new(Classic::new(Rule::Xdgp, rng)),
            Self::Frozen => Box::new(Adaptive::new(rank, Mode::Freeze, rng)),
            Self::Spinner => Box::new(Classic::new(Rule::Spinner, rng)),
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Adaptive => "adaptive",
            Self::Hash => "hash",
            Self::Frozen => "frozen",
            Self::Xdgp => "xdgp",
            Self::Spinner => "spinner",
        }
    }
}

impl fmt::Display for Strategy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

/// A name that is no [`Strategy`]'s.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no placement called {0:?}; choose from {names}", names = Strategy::ALL.map(Strategy::name).join(", "))]
pub struct UnknownStrategy(String);

impl FromStr for Strategy {
    type Err = UnknownStrategy;

    fn from_str(name: &str) -> Result<Self, UnknownStrategy> {
        Self::ALL.into_iter().find(|strategy| strategy.name() == name).ok_or_else(|| UnknownStrategy(name.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_step_trip_and_a_wrong_one_lists_the_choices() {
        for strategy in Strategy::ALL {
            assert_eq!(strategy.to_string().parse(), Ok(strategy));
        }
        assert!("metis".parse::<Strategy>().unwrap_err().to_string().contains("adaptive, hash"));
    }
}
