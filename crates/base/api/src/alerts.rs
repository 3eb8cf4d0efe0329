//! The feed of alerts.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewater_model::{ClusterId, Superstep};
use utoipa::ToSchema;

use crate::{Health, Profile};

/// A threshold in one column of one program.
///
/// ```
/// use tidewater_api::Subscription;
///
/// let risks = Subscription { column: Some("risk".into()), ..Subscription::at(500) };
/// assert_eq!((risks.program, risks.threshold), (None, 500));
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// Whose results to watch. By default the first of the cluster's programs that gives scores, or else its first.
    pub program: Option<String>,
    /// Which column. By default the program's score, or else its first column that holds no ids.
    pub column: Option<String>,
    /// Tell of values that reach this, and of those that fall below it again. It is an integer as `raw` shows them.
    pub threshold: u64,
}

impl Subscription {
    /// To the scores that cross a threshold.
    pub fn at(threshold: u64) -> Self {
        Self { program: None, column: None, threshold }
    }
}

/// What a feed is to tell of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Interest {
    /// The values that cross a threshold.
    Threshold(Subscription),
    /// The subscribers that begin or cease to match a rule. Each alert has `id`, `matches`, and the columns of the first
    /// program that it reads.
    Rule {
        /// A condition in SQL on a subscriber's results, such as `score >= 500 AND NOT flagged`.
        #[serde(rename = "where")]
        condition: String,
    },
    /// The same for a rule whose alerts end. None matches while `until` holds, and events list those for whom it has
    /// begun to.
    RuleUntil {
        /// As above.
        #[serde(rename = "where")]
        condition: String,
        /// Another condition.
        until: String,
    },
    /// A threshold that may be read as a rule reads it: values are integers, and an empty one is below it.
    ThresholdAsRule {
        /// The threshold.
        #[serde(flatten)]
        subscription: Subscription,
        /// Whether it is.
        as_rule: bool,
    },
}

impl From<Subscription> for Interest {
    fn from(subscription: Subscription) -> Self {
        Self::Threshold(subscription)
    }
}

/// How far a feed has come, written `CLUSTER:SUPERSTEP`. A superstep's number means nothing in another cluster, or
/// after a restore, so a feed that resumes from another cluster's place tells a gap and goes on from the present.
///
/// ```
/// use tidewater_api::AlertPlace;
///
/// let place: AlertPlace = "00ff00ff00ff00ff:912".parse()?;
/// assert_eq!((place.superstep, &*place.to_string()), (912, "00ff00ff00ff00ff:912"));
/// assert_eq!("912".parse(), Ok(AlertPlace { cluster: None, superstep: 912 }));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AlertPlace {
    /// Without it, the superstep is taken to be of whichever cluster answers.
    pub cluster: Option<ClusterId>,
    /// All that there is to tell up to here has been told.
    pub superstep: Superstep,
}

/// Some text that is not an [`AlertPlace`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a feed resumes after the id of an event, or the number of a superstep")]
pub struct InvalidAlertPlace;

impl FromStr for AlertPlace {
    type Err = InvalidAlertPlace;

    fn from_str(text: &str) -> Result<Self, InvalidAlertPlace> {
        let (cluster, superstep) = match text.split_once(':') {
            Some((cluster, superstep)) => (Some(cluster.parse().map_err(|_| InvalidAlertPlace)?), superstep),
            None => (None, text),
        };
        Ok(Self { cluster, superstep: superstep.parse().map_err(|_| InvalidAlertPlace)? })
    }
}

impl fmt::Display for AlertPlace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.cluster {
            Some(cluster) => write!(formatter, "{cluster}:{}", self.superstep),
            None => write!(formatter, "{}", self.superstep),
        }
    }
}

/// One event of the feed. Its `type` is the event's name too, and its id is the place from which to resume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum AlertEvent<A = Alert> {
    /// Every crossing of the threshold in one superstep.
    Alerts {
        /// The superstep.
        superstep: u64,
        /// The last position of the log that it includes.
        cutoff: u64,
        /// Its stream time, in Unix seconds: that of the latest call.
        #[serde(default)]
        time: u32,
        /// By number.
        alerts: Vec<A>,
        /// Those who had reached the threshold, and have now become hubs under a model that does not score hubs. They
        /// have not fallen below it: nothing is known of their scores.
        #[serde(default = "Vec::new", skip_serializing_if = "Vec::is_empty")]
        unscored: Vec<A>,
        /// Those for whom the feed's `until` has begun to hold for sure. Here `matches` says whether `where` holds too.
        #[serde(default = "Vec::new", skip_serializing_if = "Vec::is_empty")]
        ended: Vec<A>,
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
        /// The last superstep before them. It is 0 if the feed was resumed from another cluster's place.
        after: u64,
        /// The last of them.
        superstep: u64,
    },
}

impl<A> AlertEvent<A> {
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
///
/// For another program or column, the fields are `id`, that program's columns, and `previous_` with the column's name.
/// A rule's alert has `matches` in place of that last one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    /// The subscriber, as of this superstep.
    #[serde(flatten)]
    pub profile: Profile,
    /// Its score in the superstep before.
    pub previous_score: u64,
}
