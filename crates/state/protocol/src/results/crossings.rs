//! Results that have crossed a threshold, or begun or ceased to match a rule, from which alerts are made.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_model::{Superstep, Time, VertexId};
use tidewater_programs::Row;
use tidewater_scan::{Batch, Expr, Value};

use super::answer::Stamp;

/// With several replicas a history reaches back over this many consistency checks, so that it outlasts a feed's wait for a lost one.
pub const HISTORY_CONSISTENCY_CHECKS: usize = 3;
/// A gateway holds all homes' crossings of one superstep at once, so more than this many are told as a gap.
pub const CROSSINGS_MAX: usize = 1 << 20;

/// A level in one column of a program's results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Threshold {
    /// The program's number.
    pub program: usize,
    /// The column's position. It must not hold ids.
    pub column: usize,
    /// The lowest value that counts as above it.
    pub value: u64,
}

/// A condition on a vertex's results. Each change of its outcome, which is 0, 1 or [`Rule::OPEN`], is a crossing.
/// One with an `until` has [two more](Rule::ENDED), and crosses too when that begins to hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    /// The number of the first program that it reads, whose row its crossings have.
    pub program: usize,
    /// Those of any others.
    pub others: Vec<usize>,
    /// It names columns by their positions among the [`Row`]s of those programs, laid end to end. It must read none
    /// that holds ids.
    pub condition: Expr,
    /// The sets that it names.
    pub sets: Vec<Vec<Value>>,
}

impl Rule {
    /// The outcome for a row that does not match by what is kept, but may by what a cap has left out.
    pub const OPEN: Value = 2;

    /// The outcome while its `until` surely holds, and its `when` does not.
    pub const ENDED: Value = 3;
    /// The same while both hold.
    pub const ENDED_THOUGH_MET: Value = 4;

    /// What a crossing to this outcome has as its [`before`](Crossing::before).
    pub const fn shown(outcome: Value) -> u64 {
        match outcome {
            1 => 0,
            Self::OPEN => 2,
            _ => 1,
        }
    }

    /// Every program that it reads, in the order of their columns.
    pub fn programs(&self) -> impl Iterator<Item = usize> {
        [self.program].into_iter().chain(self.others.iter().copied())
    }

    /// The positions of the columns that it reads.
    pub fn columns(&self) -> Vec<usize> {
        Expr::columns_of([&self.condition])
    }

    /// Its outcome for a vertex that has these rows, by program.
    pub fn outcome(&self, rows: &[Row]) -> Value {
        let columns = self.programs().flat_map(|program| rows[program]).map(|value| vec![value.into()]);
        self.condition.evaluate(&Batch::new(1, columns.collect()), &self.sets)[0]
    }
}

/// What a crossing of a [`Rule`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleChange {
    /// The new outcome, as it is [shown](Rule::shown).
    pub shown: u64,
    /// Whether that differs from the one before.
    pub is_new: bool,
    /// If `until` has begun to hold, whether `when` does too.
    pub ends: Option<bool>,
}

impl RuleChange {
    /// `None` if going from one outcome to the other is no crossing.
    #[inline]
    pub fn between(old: Value, new: Value) -> Option<Self> {
        let ends = (old < Rule::ENDED && new >= Rule::ENDED).then_some(new == Rule::ENDED_THOUGH_MET);
        let (shown, is_new) = (Rule::shown(new), Rule::shown(old) != Rule::shown(new));
        (is_new || ends.is_some()).then_some(Self { shown, is_new, ends })
    }

    /// As a crossing's [`before`](Crossing::before), which without an `until` is just the outcome as it is shown.
    pub fn pack(self) -> u64 {
        self.shown | u64::from(!self.is_new) << 2 | self.ends.map_or(0, |is_met| 1 << 3 | u64::from(is_met) << 4)
    }

    /// The inverse.
    pub fn unpack(packed: u64) -> Self {
        let bit = |number: u32| packed >> number & 1 == 1;
        Self { shown: packed & 3, is_new: !bit(2), ends: bit(3).then_some(bit(4)) }
    }
}

/// What a feed of alerts watches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Trigger {
    Threshold(Threshold),
    Rule(Arc<Rule>),
    /// A threshold that an empty value is below, as it would be in a rule.
    ThresholdAsRule(Threshold),
}

impl From<Threshold> for Trigger {
    fn from(threshold: Threshold) -> Self {
        Self::Threshold(threshold)
    }
}

/// A vertex's passing from one side of a threshold to the other, or to or from where a cap leaves that open. One that is not in the graph has the
/// [vacant row](tidewater_programs::Schema::vacant_row).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    /// The superstep in which it crossed.
    pub stamp: Stamp,
    /// The stream time of that superstep.
    pub stream_time: Time,
    /// The vertex.
    pub id: VertexId,
    /// The watched column's value in the superstep before. For a rule it is 0 if the vertex now matches, 1 if it does
    /// not, and 2 if a cap leaves that [open](Rule::OPEN). An `until` [adds to that](RuleChange::pack).
    pub before: u64,
    /// Its row in this one. The columns of ids say nothing if a rule reads several programs.
    pub after: Row,
    /// False if the program reached its limit on rounds in this one.
    pub has_converged: bool,
}

/// Every crossing in a run of supersteps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossings {
    /// The run starts after this superstep. If that is later than was asked for, those between are not known.
    pub after: Superstep,
    /// It ends with this one.
    pub through: Superstep,
    /// By superstep.
    pub crossings: Vec<Crossing>,
}

/// How far one home has come with a search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrossingSearch {
    /// What it has found.
    pub found: Crossings,
    /// If it ran out of time within the last superstep of that run, how many of that one's changes it has searched.
    pub stopped_at: Option<usize>,
}

impl From<Crossings> for CrossingSearch {
    fn from(found: Crossings) -> Self {
        Self { found, stopped_at: None }
    }
}

impl CrossingSearch {
    /// Where an unfinished search goes on: after this superstep, and so many changes of the next.
    pub fn rest(&self) -> Option<(Superstep, usize)> {
        Some((self.found.through.saturating_sub(1), self.stopped_at?))
    }

    /// Takes in a search of the [rest](Self::rest), whose superstep the home may have forgotten meanwhile.
    pub fn extend(&mut self, mut rest: Self) {
        if rest.found.after < self.found.through {
            self.found.crossings.append(&mut rest.found.crossings);
            (self.found.through, self.stopped_at) = (rest.found.through, rest.stopped_at);
        } else {
            *self = rest;
        }
    }
}

impl Crossings {
    /// The run that every home's answer covers.
    pub fn merge(homes: Vec<Self>) -> Option<Self> {
        let after = homes.iter().map(|home| home.after).max()?;
        let through = homes.iter().map(|home| home.through).min()?;
        let mut crossings = Vec::with_capacity(homes.iter().map(|home| home.crossings.len()).sum());
        let is_covered = |crossing: &Crossing| after < crossing.stamp.superstep && crossing.stamp.superstep <= through;
        crossings.extend(homes.into_iter().flat_map(|home| home.crossings).filter(is_covered));
        crossings.sort_unstable_by_key(|crossing| (crossing.stamp.superstep, crossing.id));
        Some(Self { after, through: through.max(after), crossings })
    }

    /// An empty run, before which nothing is known.
    pub fn gap(through: Superstep) -> Self {
        Self { after: through, through, crossings: Vec::new() }
    }
}
