//! How many triangles one worker may have looked for in a superstep, before its calls count as far from ordinary.
//!
//! The allowance grows with the superstep's changes, at a price above what earlier ones cost. So a backlog of the usual
//! calls stays within it, however long the backlog is and whichever of its calls come first.

use crate::limits::rounds_programs::{PROBES_MIN, PROBES_PER_END_MIN};

/// Each end of a changed pair is allowed this many times what a whole pair has cost on average.
const TIMES_USUAL: u64 = 2;

#[derive(Default)]
pub(super) struct ProbeBudget {
    /// The pairs of the last full run and every superstep since, and their probes.
    pairs: u64,
    probes: u64,
    /// What `probes` may come to in this superstep.
    probes_max: u64,
}

impl ProbeBudget {
    /// Begins a superstep in which this worker owns so many ends of changed pairs.
    pub(super) fn begin(&mut self, changed_ends: u64) {
        let price = PROBES_PER_END_MIN.max(TIMES_USUAL * (self.probes / self.pairs.max(1)));
        self.probes_max = self.probes + PROBES_MIN + changed_ends * price;
    }

    /// Counts a list of so many neighbours, which is looked up for each of so many pairs.
    pub(super) fn spend(&mut self, pairs: u64, neighbours: u64) {
        self.pairs += pairs;
        self.probes += pairs * neighbours;
    }

    /// The probes of all supersteps together.
    pub(super) fn spent(&self) -> u64 {
        self.probes
    }

    /// What may have been spent before a slice ends, so that the work can be given up.
    pub(super) fn next_check(&self) -> u64 {
        if self.is_overspent() { self.probes + PROBES_MIN } else { self.probes_max }
    }

    pub(super) fn is_overspent(&self) -> bool {
        self.probes > self.probes_max
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the last of these supersteps is too much. Each has so many pairs, with lists of such a length.
    fn is_overspent(supersteps: &[(u64, u64)]) -> bool {
        let mut budget = ProbeBudget::default();
        for &(pairs, neighbours) in supersteps {
            budget.begin(2 * pairs);
            budget.spend(pairs, neighbours);
        }
        budget.is_overspent()
    }

    #[test]
    fn costly_calls_may_pile_up_only_in_a_graph_where_they_are_usual() {
        let backlog = (1_000_000, 2_000);
        assert!(!is_overspent(&[(1_000, 2_000), backlog]));
        assert!(is_overspent(&[(10_000_000, 10), (1_000, 2_000), backlog]));
    }
}
