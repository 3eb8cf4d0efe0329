//! The feed of alerts.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Health, Profile};

/// One event of the feed. Its `type` is the event's name too, and its `superstep` is the event's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum AlertEvent {
    /// Every crossing of the threshold in one superstep.
    Alerts {
        /// The superstep.
        superstep: u64,
        /// The last position of the log that it includes.
        cutoff: u64,
        /// By number.
        alerts: Vec<Alert>,
    },
    /// There is nothing more to tell up to here. The feed opens with this, and repeats it while it is quiet and
    /// results are up to date.
    Progress {
        /// Resume after this.
        superstep: u64,
    },
    /// Results are held up, so quiet does not mean that nothing has happened. It is repeated while they are.
    Delayed {
        /// Resume after this. Nothing is lost meanwhile.
        superstep: u64,
        /// Why.
        #[serde(flatten)]
        health: Health,
    },
    /// The crossings of some supersteps are not known. Read the present scores to catch up.
    Gap {
        /// The last superstep before them.
        after: u64,
        /// The last of them.
        superstep: u64,
    },
}

impl AlertEvent {
    /// Where to resume after this event.
    pub fn superstep(&self) -> u64 {
        let (Self::Alerts { superstep, .. }
        | Self::Progress { superstep }
        | Self::Delayed { superstep, .. }
        | Self::Gap { superstep, .. }) = self;
        *superstep
    }

    /// Its `type`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Alerts { .. } => "alerts",
            Self::Progress { .. } => "progress",
            Self::Delayed { .. } => "delayed",
            Self::Gap { .. } => "gap",
        }
    }
}

/// A score that has reached the threshold, or fallen below it. Outside the graph, a subscriber's results are all 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    /// The subscriber, as of this superstep.
    #[serde(flatten)]
    pub profile: Profile,
    /// Its score in the superstep before.
    pub previous_score: u64,
}
