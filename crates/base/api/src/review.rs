//! The numbers that analysts should look at next.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Profile;

/// So many verdicts are about a day's work.
pub const REVIEW_ITEMS_USUAL: usize = 200;

/// Unmarked subscribers whose verdicts would teach a model most. A verdict is a flag or a clearance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Review<P = Profile> {
    /// The three parts take turns, so whoever stops early has seen as many of each.
    pub queue: Vec<ReviewItem<P>>,
}

/// One subscriber to review.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReviewItem<P = Profile> {
    /// Its results.
    #[serde(flatten)]
    pub profile: P,
    /// Why it is in the queue.
    pub part: ReviewPart,
    /// How many contacts it has.
    pub contacts: u64,
    /// How many of those have called it.
    pub callers: u64,
    /// Whether at least 16 of its contacts, and half of all, have never called it. Most false alarms are such callers.
    pub mass_caller: bool,
}

/// A third of the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReviewPart {
    /// The highest scores.
    Top,
    /// Drawn from the scores around an alert's, or the next below.
    Doubtful,
    /// Drawn from all other alerts.
    Alert,
}

impl ReviewPart {
    /// What JSON calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Top => "top",
            Self::Doubtful => "doubtful",
            Self::Alert => "alert",
        }
    }
}
