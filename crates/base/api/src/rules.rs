//! The rules that a cluster keeps, and how numbers stand by one.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most numbers that one request may check.
pub const CHECKED_IDS_MAX: usize = 4096;
/// The most matches that one answer has.
pub const MATCHES_MAX: usize = 50_000;

/// Two conditions in SQL on a subscriber's results, which may read any programs' columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Conditions {
    /// An alert opens when a number begins to meet this, such as `hour_unanswered >= 50 AND NOT flagged`.
    pub when: String,
    /// An alert closes when this holds, and none opens while it does.
    #[serde(default)]
    pub until: Option<String>,
}

impl Conditions {
    /// The one condition under which an alert opens, for a query's `WHERE` or a feed's `where`.
    pub fn opening(&self) -> String {
        // Either may end in a comment, so each has its line to itself.
        match &self.until {
            Some(until) => format!("({}\n) AND CASE WHEN ({until}\n) THEN false ELSE true END", self.when),
            None => format!("({}\n)", self.when),
        }
    }
}

/// A rule that the cluster keeps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rule {
    /// Up to 64 letters, digits, `-`, `_` and `.`.
    pub name: String,
    /// What it says.
    #[serde(flatten)]
    pub conditions: Conditions,
    /// Why it cannot be followed now, as when a program that it reads no longer runs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fault: Option<String>,
}

/// Every stored rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rules {
    /// By name.
    pub rules: Vec<Rule>,
    /// A change that brings this in the header `Tidewater-Orders-Revision` gets 412 if any order has come since.
    #[serde(default)]
    pub orders_revision: Option<u64>,
}

/// A rule to store.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleCreation {
    /// Up to 64 letters, digits, `-`, `_` and `.`.
    pub name: String,
    /// An alert opens when a number begins to meet this.
    pub when: String,
    /// An alert closes when this holds, and none opens while it does.
    #[serde(default)]
    pub until: Option<String>,
    /// Whether it may take the place of another rule of that name.
    #[serde(default)]
    pub replace: bool,
}

/// A rule to drop.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleName {
    /// Its name.
    pub name: String,
}

/// Numbers to hold against a rule, which need not be stored.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleCheck {
    /// The rule.
    pub rule: Conditions,
    /// At most 4,096.
    pub ids: Vec<u64>,
    /// Also list their marks that were logged after this cutoff.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub marks_after: Option<u64>,
}

/// A rule whose matches are wanted. It need not be stored.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MatchesWanted {
    /// The rule.
    pub rule: Conditions,
    /// The lowest id.
    #[serde(default)]
    pub from: u64,
}

/// The first 50,000 numbers that match a rule, or might by what a cap has left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Matches<A = crate::Alert> {
    /// The superstep's stream time, in Unix seconds.
    pub time: u32,
    /// By id, each as the stream of alerts would show it.
    pub numbers: Vec<A>,
}

/// A flag, a clearance, or the removal of either.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoggedMark {
    /// Whose.
    pub id: u64,
    /// The first cutoff that includes it.
    pub position: u64,
    /// `flagged`, `cleared` or `unmarked`.
    pub state: String,
    /// If it has one of those here, it had an effect only on a number in that state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected: Option<String>,
}

/// How some numbers stand by a rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Standings<P = crate::Profile> {
    /// The superstep's stream time, in Unix seconds.
    pub time: u32,
    /// The seconds for which every call counts, if the cluster has a window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window_s: Option<u32>,
    /// For each recent undo of an import, the first cutoff that may have had its rows, and the first that lacks them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undone: Vec<[u64; 2]>,
    /// What `marks_after` asks for, in the order of the log, and perhaps earlier marks of the same numbers. It is missing
    /// if the gateway no longer knows them all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub marks: Option<Vec<LoggedMark>>,
    /// In the order of the request.
    pub numbers: Vec<Standing<P>>,
}

/// All that decides whether a number's alert stays open.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Standing<P = crate::Profile> {
    /// Its `id`, and the columns that the rule's alerts have.
    pub subscriber: P,
    /// Whether `when` holds.
    pub matches: bool,
    /// Whether it does not, but might by what a cap has left out.
    #[serde(default)]
    pub may_match: bool,
    /// Whether `until` holds, whatever a cap has left out.
    pub until: bool,
    /// Whether it is flagged.
    pub flagged: bool,
    /// Whether it is cleared.
    pub cleared: bool,
    /// Its calls in the window, if it has made any.
    pub calls: Option<CallsMade>,
}

/// What the graph knows of when a number last called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CallsMade {
    /// None was later than this. The last may be earlier by up to a seventh of the window.
    pub latest_max: u32,
    /// While this stays the same, it has made no other.
    pub checksum: u32,
    /// How many there are.
    #[serde(default)]
    pub count: u64,
    /// None was earlier than this.
    #[serde(default)]
    pub earliest_min: u32,
}
