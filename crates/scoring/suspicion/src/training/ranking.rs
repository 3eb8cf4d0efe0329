//! Subscribers in order of suspicion, and what their flags say of that order.

use rayon::prelude::*;

use super::Evidence;

/// An order is judged by the flags among its first subscribers: so many of them for each flag.
const BUDGETS: [f64; 5] = [1.0, 2.0, 4.0, 8.0, 16.0];

/// Subscribers with equal log odds, who stand or fall together.
#[derive(Clone, Copy, Default)]
struct Step {
    log_odds: f32,
    /// The weight of all who have at least so much, and of the flagged among them.
    all: f64,
    flagged: f64,
}

pub(super) struct Ranking {
    /// The most suspect first.
    steps: Vec<Step>,
}

impl Ranking {
    pub fn new(evidence: &Evidence, log_odds: &[f32]) -> Self {
        let member = |(it, &log_odds)| Some((log_odds, evidence.weight(it)?, evidence.network.is_flagged(it)));
        let mut members: Vec<(f32, f32, bool)> = log_odds.iter().enumerate().filter_map(member).collect();
        members.par_sort_by(|one, other| other.0.total_cmp(&one.0));
        let steps = members.chunk_by(|one, next| one.0 == next.0).scan(Step::default(), |step, equals| {
            for &(log_odds, weight, is_flagged) in equals {
                step.log_odds = log_odds;
                step.all += f64::from(weight);
                step.flagged += if is_flagged { f64::from(weight) } else { 0.0 };
            }
            Some(*step)
        });
        Self { steps: steps.collect() }
    }

    fn last(&self) -> Step {
        self.steps.last().copied().unwrap_or_default()
    }

    /// How many flags the first so many subscribers have. Among equals, they are taken at random.
    fn flags_among(&self, count: f64) -> f64 {
        let next = self.steps.partition_point(|step| step.all <= count);
        let before = next.checked_sub(1).map_or_else(Step::default, |it| self.steps[it]);
        let share = |after: &Step| (after.flagged - before.flagged) * (count - before.all) / (after.all - before.all);
        before.flagged + self.steps.get(next).map_or(0.0, share)
    }

    /// The share of the flags that this share of all subscribers has, if the most suspect are taken.
    pub fn recall(&self, share: f64) -> f64 {
        self.flags_among(share * self.last().all) / self.last().flagged
    }

    /// The mean recall over [`BUDGETS`]. The first few ranks sway it far less than they do an average precision.
    pub fn mean_recall(&self) -> f64 {
        let flags = self.last().flagged;
        BUDGETS.iter().map(|budget| self.flags_among(budget * flags)).sum::<f64>() / BUDGETS.len() as f64 / flags
    }

    /// About how many subscribers are more likely fraud than not. The surest suspects show what share of fraud has a
    /// flag, and the odds are even where flags have become half as dense as that.
    pub fn suspects(&self) -> f64 {
        let flags = self.last().flagged;
        let density = (self.flags_among(2.0 * flags) / (2.0 * flags)).max(0.04);
        let surplus = |step: &&Step| step.flagged - density / 2.0 * step.all;
        let best = self.steps.iter().max_by(|one, other| surplus(one).total_cmp(&surplus(other)));
        best.map_or(0.0, |step| step.all).max(flags)
    }

    /// The log odds of the subscriber at a rank.
    pub fn log_odds_at(&self, rank: f64) -> f32 {
        self.steps.get(self.steps.partition_point(|step| step.all < rank)).copied().unwrap_or(self.last()).log_odds
    }
}
