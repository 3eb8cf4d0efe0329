//! Whether results are keeping up.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The state of the cluster just now, as one gateway sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// For programs.
    pub state: State,
    /// For people.
    pub detail: String,
}

/// Where several of these hold, the first is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// The cluster has stopped until an operator acts.
    Halted,
    /// This gateway reaches no worker, or cannot reach a log that workers can. Try another.
    CutOff,
    /// Replicas' results have differed, so nothing is read until two of them have computed anew and agree.
    Disputed,
    /// This gateway has no superstep to answer from yet.
    Starting,
    /// A new epoch has completed no superstep yet. Reads come from the last one before it.
    Recovering,
    /// A log or a worker is down, or does not answer this gateway, and no recovery has begun.
    Degraded,
    /// An update has waited over five seconds for a superstep.
    Stale,
    /// Results are up to date, but four epochs or more began in the last three minutes.
    Unstable,
    /// Results are up to date.
    Running,
}

impl State {
    /// Every state.
    pub const ALL: [Self; 9] = {
        use State::*;
        [Halted, CutOff, Disputed, Starting, Recovering, Degraded, Stale, Unstable, Running]
    };

    /// Whether reads show every update that is more than a moment old.
    pub fn is_up_to_date(self) -> bool {
        matches!(self, Self::Unstable | Self::Running)
    }

    /// As JSON and metrics spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Halted => "halted",
            Self::CutOff => "cut_off",
            Self::Disputed => "disputed",
            Self::Starting => "starting",
            Self::Recovering => "recovering",
            Self::Degraded => "degraded",
            Self::Stale => "stale",
            Self::Unstable => "unstable",
            Self::Running => "running",
        }
    }
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.state.name(), self.detail)
    }
}
