//! Chooses, from all the clusters of all levels, those that look most worth moving.
//!
//! The clusters form a forest: each is made of clusters of the level below. A cluster is chosen if it gains more by
//! moving whole than its parts could by going their own ways. So a town moves once, and not street by street.

use std::collections::BinaryHeap;

use tidewater_model::Rank;

use super::coarse_graph::{CoarseGraph, Node};
use super::coarsening::{contract, propagate_labels};
use super::cost_model::{CostModel, Move};
use super::resumable::Budget;
use crate::rating_map::RatingMap;
use crate::rng::Rng;

/// The load of the largest cluster of the first level: a household or two.
const FIRST_LOAD_MAX: f32 = 200.0;
/// How much larger a level's clusters may be than those of the level below.
const LEVEL_GROWTH: f32 = 8.0;
/// The largest cluster of all, as a share of the mean load. Whole towns must be able to move.
const LARGEST_SHARE: f32 = 0.5;
/// How far a cluster that is given up to rebalance may overshoot, as a share of the mean load.
const REBALANCING_OVERSHOOT: f32 = 0.02;

/// The clusters to offer.
#[derive(Debug, Default)]
pub(super) struct Plan {
    /// For each node of the coarse graph, its position in an order in which every cluster is a range.
    pub(super) positions: Vec<u32>,
    pub(super) candidates: BinaryHeap<Candidate>,
    /// The edges that they might uncut.
    pub(super) expected_gain: u64,
}

/// A cluster that looked worth moving. The greatest is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    /// Its net gain for each million of load. Without any, it is a reserve, which goes only if the worker is overfull.
    pub(super) priority: i32,
    pub(super) start: u32,
    pub(super) end: u32,
    pub(super) load: u32,
    /// The steps in which it has failed to move.
    pub(super) failures: u8,
}

/// One node of one level.
#[derive(Clone, Copy, Debug, Default)]
struct Cluster {
    load: u32,
    vertices: u32,
    /// The node of the next level that it joins. With nothing left to join it has none, and this is out of range.
    parent: Node,
    /// Where it would go, with the gain and the net gain.
    best_move: Option<(u16, f32, f32)>,
    /// The most that its parts could gain separately.
    parts_net_gain: f32,
}

impl Cluster {
    fn net_gain(&self) -> f32 {
        self.best_move.map_or(0.0, |(_, _, net_gain)| net_gain)
    }
}

pub(super) async fn plan(coarse: CoarseGraph, costs: CostModel, mut rng: Rng, budget: Budget) -> Plan {
    let levels = coarsen(coarse, &costs, &mut rng, &budget).await;
    choose(levels, &costs, &budget).await
}

/// The levels, finest first. Each coarse graph is dropped once the next is made.
async fn coarsen(mut coarse: CoarseGraph, costs: &CostModel, rng: &mut Rng, budget: &Budget) -> Vec<Vec<Cluster>> {
    let mut levels = Vec::new();
    let mut level = vec![Cluster { vertices: 1, ..Cluster::default() }; coarse.len()];
    for load_max in load_limits(costs.mean_load()) {
        evaluate(&coarse, &mut level, costs, rng, budget).await;
        let clusters = propagate_labels(&coarse, load_max, costs.mean_load(), rng, budget).await;
        coarse = contract(&coarse, &clusters, costs.workers(), budget).await;
        let mut parents = vec![Cluster::default(); coarse.len()];
        for (cluster, parent) in level.iter_mut().zip(clusters) {
            cluster.parent = parent;
            if let Some(parent) = parents.get_mut(parent as usize) {
                parent.vertices += cluster.vertices;
                parent.parts_net_gain += cluster.parts_net_gain.max(cluster.net_gain());
            }
        }
        budget.spend(level.len()).await;
        levels.push(std::mem::replace(&mut level, parents));
    }
    evaluate(&coarse, &mut level, costs, rng, budget).await;
    levels.push(level);
    levels
}

/// The largest cluster of each level. The last limit comes twice, for what has not grown up to it the first time.
fn load_limits(mean_load: f32) -> Vec<u32> {
    let largest = mean_load * LARGEST_SHARE;
    let growing = std::iter::successors(Some(FIRST_LOAD_MAX), |limit| Some(limit * LEVEL_GROWTH));
    growing.take_while(|&limit| limit < largest).chain([largest; 2]).map(|limit| limit as u32).collect()
}

async fn evaluate(coarse: &CoarseGraph, level: &mut [Cluster], costs: &CostModel, rng: &mut Rng, budget: &Budget) {
    let mut edges_to = RatingMap::default();
    for (node, cluster) in level.iter_mut().enumerate() {
        edges_to.reset(costs.workers());
        coarse.outer(node).for_each(|(rank, edges)| edges_to.add(rank, edges));
        let inner_edges = coarse.inner(node).map(|(_, edges)| edges).sum();
        if inner_edges > 0 {
            edges_to.add(costs.rank(), inner_edges);
        }
        cluster.load = coarse.loads()[node];
        let best_move = costs.best_move(cluster.load.into(), &edges_to, rng.next_u64());
        cluster.best_move = best_move.map(|Move { to, gain, net_gain, .. }| (to as u16, gain, net_gain));
        budget.spend(coarse.outer(node).len() + 4).await;
    }
}

/// Walks down the levels, giving each cluster its range of positions and choosing the candidates.
async fn choose(levels: Vec<Vec<Cluster>>, costs: &CostModel, budget: &Budget) -> Plan {
    #[derive(Clone, Copy, Default)]
    struct Parent {
        next_position: u32,
        vertices: u32,
        is_chosen: bool,
    }
    let mut plan = Plan::default();
    let mut expected_gain = ExpectedGain::new(costs);
    let mut reserves = BinaryHeap::new();
    let reserve_load_max = costs.excess() + (REBALANCING_OVERSHOOT * costs.mean_load()) as u64;
    let (mut parents, mut root) = (Vec::new(), Parent::default());
    for level in levels.into_iter().rev() {
        let mut children = Vec::with_capacity(level.len());
        for cluster in &level {
            let parent = parents.get_mut(cluster.parent as usize).unwrap_or(&mut root);
            let (start, end) = (parent.next_position, parent.next_position + cluster.vertices);
            parent.next_position = end;
            let mut is_chosen = parent.is_chosen;
            if let Some((to, gain, net_gain)) = cluster.best_move.filter(|_| !is_chosen && cluster.load > 0) {
                let priority = (1e6 * net_gain / cluster.load as f32).ceil() as i32;
                let candidate = Candidate { priority, start, end, load: cluster.load, failures: 0 };
                if net_gain > 0.0 && net_gain >= cluster.parts_net_gain {
                    is_chosen = true;
                    plan.candidates.push(candidate);
                    expected_gain.add(to.into(), cluster.load, gain);
                } else if net_gain <= 0.0
                    && costs.excess() > 0
                    && cluster.vertices != parent.vertices
                    && u64::from(cluster.load) <= reserve_load_max
                {
                    reserves.push(candidate);
                }
            }
            children.push(Parent { next_position: start, vertices: cluster.vertices, is_chosen });
            budget.spend(4).await;
        }
        parents = children;
    }
    // Reserves overlap, and some will be refused, so it takes several times the excess to be sure of enough.
    let mut reserved = 0;
    while reserved < 4 * costs.excess()
        && let Some(reserve) = reserves.pop()
    {
        reserved += u64::from(reserve.load);
        plan.candidates.push(reserve);
        budget.spend(16).await;
    }
    plan.positions = parents.iter().map(|vertex| vertex.next_position).collect();
    plan.expected_gain = expected_gain.gain as u64;
    plan
}

/// Adds up gains, leaving out the moves for which a destination could not find room even over several passes.
struct ExpectedGain {
    rooms: Vec<u64>,
    gain: f64,
}

impl ExpectedGain {
    fn new(costs: &CostModel) -> Self {
        Self { rooms: (0..costs.workers()).map(|rank| 4 * costs.room(rank)).collect(), gain: 0.0 }
    }

    fn add(&mut self, to: Rank, load: u32, gain: f32) {
        if let Some(room) = self.rooms[to].checked_sub(load.into()) {
            self.rooms[to] = room;
            self.gain += f64::from(gain.max(0.0));
        }
    }
}
