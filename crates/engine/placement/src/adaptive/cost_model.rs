//! What a move is worth: its *gain* (the edges that it uncuts), less a *migration cost* for its bytes and the
//! difference between the two workers' *balance penalties*. What is left is its *net gain*.
//!
//! Penalties do the balancing that quotas cannot. A worker that many want to join gets a high one, so whatever is only
//! loosely attached to it leaves, and makes way for those who have more to gain there.

use tidewater_model::Rank;
use tidewater_model::hash::{below, mix_all};

use super::effective_load;
use crate::LoadReport;
use crate::rating_map::RatingMap;

/// The penalty of a full worker, in edges for each unit of load. It is zero at the mean, and negative below.
const FULL_PENALTY: f32 = 0.015;
/// Below this share of the mean load a worker's penalty falls steeply, so that none is left empty.
const BONUS_SHARE: f32 = 0.8;
/// By this much for each whole share.
const UNDERLOAD_BONUS: f32 = 0.5;
/// Below this share a worker is *underloaded*: the others give it vertices even if that gains nothing.
pub(super) const UNDERLOADED_SHARE: f32 = 0.75;
/// A worker that has used this much of its slack starts to make way.
const NEARLY_FULL: f32 = 0.7;
/// It gives up what it has above the mean over this many steps, since all would overshoot if they did so at once.
const SHEDDING_STEPS: u64 = 4;

/// What a move that leaves an overfull worker adds to its priority. No gain comes to this much for each unit of load.
pub(super) const REBALANCING_BONUS: f32 = 1.0;

/// The rules of a step, which are the same on every worker.
#[derive(Clone, Copy, Debug)]
pub(super) struct Parameters {
    /// How far above the mean a worker may be filled.
    pub(super) slack: f32,
    /// The edges that a move must uncut for each unit of its load.
    pub(super) cost_per_load: f32,
    /// The edges that it must uncut besides.
    pub(super) gain_min: f32,
    /// The number of this step.
    pub(super) step: u64,
    /// The number of this pass.
    pub(super) pass: u64,
}

/// A move of some vertices together, and what it is worth.
#[derive(Clone, Copy, Debug)]
pub(super) struct Move {
    pub(super) to: Rank,
    pub(super) load: u64,
    /// The edges that would no longer be cut, less those that would be.
    pub(super) gain: f32,
    /// The gain, less the migration cost and the difference in penalty.
    pub(super) net_gain: f32,
}

/// One step's penalties and room, as one worker sees them. It keeps count of what that worker offers.
#[derive(Clone, Debug)]
pub(super) struct CostModel {
    rank: Rank,
    mean_load: f32,
    parameters: Parameters,
    rooms: Vec<u64>,
    penalties: Vec<f32>,
    /// The workers that may be offered vertices which have no edges to them.
    fallbacks: Vec<Rank>,
    /// The load that this worker must lose, whatever that does to the cut.
    excess: u64,
    /// The load that it may give up for a lower penalty alone.
    sheddable: u64,
    /// The largest cluster that it gives up so. A larger one would only turn the imbalance around.
    sheddable_cluster_max: u64,
}

impl CostModel {
    pub(super) fn new(rank: Rank, loads: &[LoadReport], parameters: Parameters) -> Self {
        let (mean_load, shares) = effective_load::shares(loads, 0.0);
        let share = |rank: Rank| shares[rank];
        let as_load = |share: f32| (share.max(0.0) * mean_load) as u64;
        let (own, full) = (share(rank), 1.0 + parameters.slack);
        let penalty = |rank| {
            FULL_PENALTY * ((share(rank) - 1.0) / parameters.slack).clamp(-1.0, 1.0)
                - UNDERLOAD_BONUS * (BONUS_SHARE - share(rank)).max(0.0)
        };
        let others_below = |limit: f32| -> Vec<Rank> {
            (0..loads.len()).filter(|&other| other != rank && !loads[other].is_vacant && share(other) < limit).collect()
        };
        let underloaded = others_below(UNDERLOADED_SHARE);
        // Moves that gain nothing themselves are worth their bytes only if they make way for others, or fill an
        // underloaded worker.
        let may_shed = own > 1.0 + NEARLY_FULL * parameters.slack || !underloaded.is_empty();
        let kept = if underloaded.is_empty() { 1.0 } else { UNDERLOADED_SHARE };
        Self {
            rank,
            mean_load,
            parameters,
            rooms: (0..loads.len()).map(|to| if loads[to].is_vacant { 0 } else { as_load(full - share(to)) }).collect(),
            penalties: (0..loads.len()).map(penalty).collect(),
            fallbacks: if underloaded.is_empty() { others_below(1.0) } else { underloaded },
            excess: as_load(own - full),
            sheddable: if may_shed { as_load(own - 1.0) / SHEDDING_STEPS } else { 0 },
            sheddable_cluster_max: as_load(own - kept),
        }
    }

    pub(super) fn rank(&self) -> Rank {
        self.rank
    }

    pub(super) fn mean_load(&self) -> f32 {
        self.mean_load
    }

    pub(super) fn workers(&self) -> usize {
        self.rooms.len()
    }

    pub(super) fn capacity(&self) -> u64 {
        (self.mean_load * (1.0 + self.parameters.slack)) as u64
    }

    pub(super) fn room(&self, rank: Rank) -> u64 {
        self.rooms[rank]
    }

    pub(super) fn excess(&self) -> u64 {
        self.excess
    }

    /// The best worker with room for `load`, among those that `edges_to` names and one fallback, chosen by `random`.
    ///
    /// Vertices with no neighbour here, and some on a worker that is full, wait: they do not move for balance alone
    /// unless this worker is overfull.
    /// Those neighbours may be on their way here, and the vertices would have to come back.
    #[inline]
    pub(super) fn best_move(&self, load: u64, edges_to: &RatingMap, random: u64) -> Option<Move> {
        let staying = edges_to.get(self.rank) as f32;
        let fallback =
            self.fallbacks.get(below(random, self.fallbacks.len())).map(|&fallback| (fallback, edges_to.get(fallback)));
        let (mut best, mut is_waiting) = (None::<Move>, false);
        for (to, edges) in edges_to.iter().chain(fallback) {
            let gain = edges as f32 - staying;
            let net_gain =
                gain - self.migration_cost(load) - load as f32 * (self.penalties[to] - self.penalties[self.rank]);
            let proposal = Move { to, load, gain, net_gain };
            if load > self.rooms[to] {
                is_waiting |= staying == 0.0 && self.is_worthwhile(proposal);
            } else if best.is_none_or(|best| net_gain > best.net_gain) && to != self.rank {
                best = Some(proposal);
            }
        }
        best.filter(|&proposal| !is_waiting || self.is_worthwhile(proposal) || self.excess > 0)
    }

    fn migration_cost(&self, load: u64) -> f32 {
        self.parameters.gain_min + self.parameters.cost_per_load * load as f32
    }

    /// Whether the move repays its own bytes.
    pub(super) fn is_worthwhile(&self, proposal: Move) -> bool {
        proposal.net_gain > 0.0 && proposal.gain > self.migration_cost(proposal.load)
    }

    /// Whether there is a reason to make the move, for its own sake or for balance.
    pub(super) fn accepts(&self, proposal: Move) -> bool {
        self.is_worthwhile(proposal)
            || (proposal.net_gain > 0.0 && self.sheddable > 0 && proposal.load <= self.sheddable_cluster_max)
            || self.excess > 0
    }

    /// What the destination is told that each unit of the load is worth.
    pub(super) fn priority(&self, proposal: Move) -> f32 {
        proposal.net_gain / proposal.load as f32 + if self.excess > 0 { REBALANCING_BONUS } else { 0.0 }
    }

    /// Counts a move as made.
    pub(super) fn count_move(&mut self, proposal: Move) {
        if !self.is_worthwhile(proposal) {
            self.sheddable = self.sheddable.saturating_sub(proposal.load);
        }
        self.excess = self.excess.saturating_sub(proposal.load);
        self.rooms[proposal.to] -= proposal.load;
    }

    /// Between two workers, vertices travel one way in a step and the other way in the next. So neighbours that want
    /// to join each other never just change places.
    pub(super) fn is_open_this_step(&self, to: Rank) -> bool {
        self.is_open(to, self.parameters.step)
    }

    /// The same, for clusters that take several steps to move.
    pub(super) fn is_open_this_pass(&self, to: Rank) -> bool {
        self.is_open(to, self.parameters.pass)
    }

    fn is_open(&self, to: Rank, period: u64) -> bool {
        let pair = mix_all([self.rank.min(to) as u64, self.rank.max(to) as u64, self.parameters.pass / 2]);
        (pair ^ period ^ u64::from(self.rank < to)) & 1 == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn costs(rank: Rank, loads: [u64; 2], step: u64) -> CostModel {
        let parameters = Parameters { slack: 0.1, cost_per_load: 0.1, gain_min: 1.0, step, pass: 0 };
        CostModel::new(rank, &loads.map(|load| LoadReport { load, ..LoadReport::default() }), parameters)
    }

    fn best_move(costs: &CostModel, load: u64, edges: [u32; 2]) -> Option<Move> {
        let mut edges_to = RatingMap::default();
        edges_to.reset(2);
        edges.into_iter().enumerate().for_each(|(rank, edges)| edges_to.add(rank, edges));
        costs.best_move(load, &edges_to, 0)
    }

    #[test]
    fn a_move_must_gain_more_than_its_migration_cost_unless_the_worker_is_overfull() {
        let accepts = |costs: CostModel, edges| best_move(&costs, 20, edges).is_some_and(|best| costs.accepts(best));
        assert!(accepts(costs(0, [1_000, 1_000], 0), [5, 9]));
        assert!(!accepts(costs(0, [1_000, 1_000], 0), [5, 7]));
        assert!(accepts(costs(0, [1_150, 850], 0), [18, 1]));
    }

    #[test]
    fn moves_use_up_the_room_at_their_destination() {
        let mut costs = costs(0, [1_000, 1_000], 0);
        costs.count_move(best_move(&costs, 60, [1, 50]).unwrap());
        assert!(best_move(&costs, 60, [1, 50]).is_none());
    }

    #[test]
    fn one_direction_between_two_workers_is_open_at_a_time() {
        let is_open = |from: Rank, step| costs(from, [1_000, 1_000], step).is_open_this_step(1 - from);
        assert!((0..4).all(|step| is_open(0, step) != is_open(1, step) && is_open(0, step) != is_open(0, step + 1)));
    }
}
