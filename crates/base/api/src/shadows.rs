//! Trying programs, a model or a release on one replica before anybody is answered from them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a shadow is to run. With neither programs nor a model it runs what is served, which is how a release is tried.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct ShadowOrder {
    /// The replica that is to be the shadow. By default it is the last.
    pub replica: Option<usize>,
    /// As in the setting `programs`. Served programs that are not named go on running, after these.
    pub programs: Option<Vec<String>>,
    /// The names of served programs to leave out. A promotion ends them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// The text of a model, for the one program that takes one, or `built-in` for the release's own.
    pub model: Option<String>,
}

/// What to give in the place of a model, to ask for the one that the release comes with.
pub const BUILT_IN_MODEL: &str = "built-in";

/// The programs that readers are answered from, and the shadow if there is one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Serving {
    /// Each with its parameters, and the start of its model's digest.
    pub programs: Vec<String>,
    /// Every superstep that is shown with a higher number than this has those programs.
    pub boundary: u64,
    /// The replica that is on trial.
    pub shadow: Option<Shadow>,
    /// It rises with each order. One that brings it in the header `Tidewater-Orders-Revision` cannot undo a later one.
    #[serde(default)]
    pub orders_revision: u64,
}

/// A replica that follows the log, and that no reader is answered from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shadow {
    /// Its number.
    pub replica: usize,
    /// What it runs.
    pub programs: Vec<String>,
    /// Whether it has become a shadow and caught up. It waits for as long as it is the last replica in step.
    pub in_step: bool,
    /// Why it has halted, if it has.
    pub halted: Option<String>,
    /// Whether its graph and all its results were the served ones, when the two were last compared.
    pub agrees: Option<bool>,
}

/// How much of a shadow's results to compare, and what to judge them by.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct ComparisonWanted {
    /// The most subscribers to look at. By default it is a million.
    pub subscribers: Option<u64>,
    /// All the numbers that are known to be fraud, at most 150,000. Everyone else counts as honest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcomes: Option<Vec<u64>>,
    /// Vouches that a model which does not say what it has learned from was trained on none of the outcomes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub held_out: bool,
}

/// The most outcomes that a comparison takes.
pub const OUTCOMES_MAX: usize = 150_000;

/// How a shadow's results differ from the served ones, at one cutoff.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Comparison {
    /// The cutoff of both.
    pub cutoff: u64,
    /// Whether both have the same vertices and edges, by their checksums. If not, one of them is at fault.
    pub same_graph: bool,
    /// How many subscribers there are.
    pub vertices: u64,
    /// How many of them were compared.
    pub compared: u64,
    /// The columns that both have: in programs of the same name, and in the first program of each.
    pub columns: Vec<ColumnDifference>,
    /// The programs of either side that have reached their limits on rounds, so that their results are not final.
    pub unconverged: Vec<String>,
    /// Which score is better, if outcomes were given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdict: Option<Verdict>,
    /// How many unflagged outcomes in the graph are left out of the verdict, since either model may have learned from them.
    #[serde(default)]
    pub learned_outcomes: u64,
    /// Why there is no verdict, though outcomes were given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub why_no_verdict: Option<String>,
}

/// How well the `score` that is on trial finds the outcomes, beside the one that it would replace. Flagged subscribers are
/// left out, since they are known, and so are outcomes that either model has learned from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    /// How many of the outcomes are in the graph, and neither flagged nor learned from.
    pub fraud: u64,
    /// By the served score.
    pub served: Detection,
    /// By the shadow's.
    pub shadow: Detection,
    /// The side that finds more, unless chance could explain its lead. A ring is one piece of evidence, whatever its size.
    pub better: Option<Side>,
}

/// How well one score finds fraud.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Detection {
    /// Whose score it is.
    pub program: String,
    /// The lowest score that at most one in a thousand of the honest reach.
    pub threshold: u64,
    /// How much of the fraud reaches it.
    pub found: u64,
    /// The mean, over the fraud, of the share of fraud among all who score as high.
    pub average_precision: f64,
}

/// One of the two that are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Side {
    Served,
    Shadow,
}

/// How one column differs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ColumnDifference {
    /// Its name.
    pub column: String,
    /// The served program that has it.
    pub served_program: String,
    /// The shadow's program that has it.
    pub shadow_program: String,
    /// For how many subscribers the two differ.
    pub different: u64,
    /// Left out for a column of ids, whose order means nothing.
    pub shift: Option<Shift>,
}

/// Which way a column's values have moved. They are raw, as with `raw=true` in a read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Shift {
    /// For how many subscribers the shadow's value is the higher.
    pub higher: u64,
    /// The mean of the served values, without any that are empty.
    pub served_mean: f64,
    /// The mean of the shadow's.
    pub shadow_mean: f64,
    /// The subscribers whose values differ most, from the largest difference down.
    pub largest: Vec<ValueChange>,
}

/// One subscriber's two values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValueChange {
    /// The subscriber.
    pub id: u64,
    /// The served value.
    pub served: u64,
    /// The shadow's value.
    pub shadow: u64,
}

/// Has a replica served again although its results have differed from another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Trust {
    /// Its number.
    pub replica: usize,
}

impl Serving {
    /// What ends the description of a program that is switched off.
    pub const OFF: &str = " (off)";
}
