//! Chooses, from all the groups of all levels, those that look most worth moving.
//!
//! The groups form a forest: each is made of groups of the level below. A group is chosen if it makes more by moving
//! whole than its parts could by going their own ways. So a town moves once, and not street by street.

use std::collections::BinaryHeap;

use tidewater_model::Rank;

use super::grouping::{contract, group};
use super::market::{Bid, Market};
use super::resumable::Meter;
use super::sketch::{Piece, Sketch};
use crate::dice::Dice;
use crate::tally::Tally;

/// The load of the largest group of the first level: a household or two.
const FIRST_LOAD_MAX: f32 = 200.0;
/// How much larger a level's groups may be than those of the level below.
const LEVEL_GROWTH: f32 = 8.0;
/// The largest group of all, as a share of the mean load. Whole towns must be able to move.
const LARGEST_SHARE: f32 = 0.5;
/// How far a group that is given up to relieve a worker may overshoot, as a share of the mean load.
const RELIEF_OVERSHOOT: f32 = 0.02;

/// The groups to offer.
#[derive(Debug, Default)]
pub(super) struct Plan {
    /// For each piece of the sketch, its place in an order in which every group is a range.
    pub(super) places: Vec<u32>,
    pub(super) candidates: BinaryHeap<Candidate>,
    /// The edges that they might uncut.
    pub(super) prospect: u64,
}

/// A group that looked worth moving. The greatest is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    /// Its profit for each million of load. Without any, it is a reserve, which goes only to relieve the worker.
    pub(super) merit: i32,
    pub(super) start: u32,
    pub(super) end: u32,
    pub(super) load: u32,
    /// The rounds in which it has failed to move.
    pub(super) setbacks: u8,
}

/// One piece of one level.
#[derive(Clone, Copy, Debug, Default)]
struct Tree {
    load: u32,
    vertices: u32,
    /// Its group, which is a piece of the next level. With nothing left to join it has none, and this is out of range.
    parent: Piece,
    /// Where it would go, with the gain and the profit.
    bid: Option<(u16, f32, f32)>,
    /// The most that its parts could make separately.
    parts_profit: f32,
}

impl Tree {
    fn profit(&self) -> f32 {
        self.bid.map_or(0.0, |(_, _, profit)| profit)
    }
}

pub(super) async fn plan(sketch: Sketch, market: Market, mut dice: Dice, meter: Meter) -> Plan {
    let forest = grow(sketch, &market, &mut dice, &meter).await;
    choose(forest, &market, &meter).await
}

/// The levels, finest first. Each sketch is dropped once the next is made.
async fn grow(mut sketch: Sketch, market: &Market, dice: &mut Dice, meter: &Meter) -> Vec<Vec<Tree>> {
    let mut forest = Vec::new();
    let mut level = vec![Tree { vertices: 1, ..Tree::default() }; sketch.len()];
    for load_max in load_limits(market.mean_load) {
        appraise(&sketch, &mut level, market, dice, meter).await;
        let groups = group(&sketch, load_max, market.mean_load, dice, meter).await;
        sketch = contract(&sketch, &groups, market.workers(), meter).await;
        let mut parents = vec![Tree::default(); sketch.len()];
        for (tree, group) in level.iter_mut().zip(groups) {
            tree.parent = group;
            if let Some(parent) = parents.get_mut(group as usize) {
                parent.vertices += tree.vertices;
                parent.parts_profit += tree.parts_profit.max(tree.profit());
            }
        }
        meter.spend(level.len()).await;
        forest.push(std::mem::replace(&mut level, parents));
    }
    appraise(&sketch, &mut level, market, dice, meter).await;
    forest.push(level);
    forest
}

/// The largest group of each level. The last limit comes twice, for what has not grown up to it the first time.
fn load_limits(mean_load: f32) -> Vec<u32> {
    let largest = mean_load * LARGEST_SHARE;
    let growing = std::iter::successors(Some(FIRST_LOAD_MAX), |limit| Some(limit * LEVEL_GROWTH));
    growing.take_while(|&limit| limit < largest).chain([largest; 2]).map(|limit| limit as u32).collect()
}

async fn appraise(sketch: &Sketch, level: &mut [Tree], market: &Market, dice: &mut Dice, meter: &Meter) {
    let mut edges_to = Tally::default();
    for (piece, tree) in level.iter_mut().enumerate() {
        edges_to.reset(market.workers());
        sketch.outer.of(piece).for_each(|(rank, edges)| edges_to.add(rank, edges));
        let inner_edges = sketch.inner.of(piece).map(|(_, edges)| edges).sum();
        if inner_edges > 0 {
            edges_to.add(market.rank, inner_edges);
        }
        tree.load = sketch.loads[piece];
        let bid = market.bid(tree.load.into(), &edges_to, dice.roll());
        tree.bid = bid.map(|Bid { to, gain, profit, .. }| (to as u16, gain, profit));
        meter.spend(sketch.outer.of(piece).len() + 4).await;
    }
}

/// Walks down the forest, giving each tree its range of places and choosing the candidates.
async fn choose(forest: Vec<Vec<Tree>>, market: &Market, meter: &Meter) -> Plan {
    #[derive(Clone, Copy, Default)]
    struct Parent {
        next_place: u32,
        vertices: u32,
        is_chosen: bool,
    }
    let mut plan = Plan::default();
    let mut prospect = Prospect::new(market);
    let mut reserves = BinaryHeap::new();
    let reserve_load_max = market.excess() + (RELIEF_OVERSHOOT * market.mean_load) as u64;
    let (mut parents, mut root) = (Vec::new(), Parent::default());
    for level in forest.into_iter().rev() {
        let mut children = Vec::with_capacity(level.len());
        for tree in &level {
            let parent = parents.get_mut(tree.parent as usize).unwrap_or(&mut root);
            let (start, end) = (parent.next_place, parent.next_place + tree.vertices);
            parent.next_place = end;
            let mut is_chosen = parent.is_chosen;
            if let Some((to, gain, profit)) = tree.bid.filter(|_| !is_chosen && tree.load > 0) {
                let merit = (1e6 * profit / tree.load as f32).ceil() as i32;
                let candidate = Candidate { merit, start, end, load: tree.load, setbacks: 0 };
                if profit > 0.0 && profit >= tree.parts_profit {
                    is_chosen = true;
                    plan.candidates.push(candidate);
                    prospect.add(to.into(), tree.load, gain);
                } else if profit <= 0.0
                    && market.excess() > 0
                    && tree.vertices != parent.vertices
                    && u64::from(tree.load) <= reserve_load_max
                {
                    reserves.push(candidate);
                }
            }
            children.push(Parent { next_place: start, vertices: tree.vertices, is_chosen });
            meter.spend(4).await;
        }
        parents = children;
    }
    // Reserves overlap, and some will be refused, so it takes several times the excess to be sure of enough.
    let mut reserved = 0;
    while reserved < 4 * market.excess()
        && let Some(reserve) = reserves.pop()
    {
        reserved += u64::from(reserve.load);
        plan.candidates.push(reserve);
        meter.spend(16).await;
    }
    plan.places = parents.iter().map(|vertex| vertex.next_place).collect();
    plan.prospect = prospect.gain as u64;
    plan
}

/// Adds up gains, leaving out the wishes for which a destination could not find room even over several passes.
struct Prospect {
    rooms: Vec<u64>,
    gain: f64,
}

impl Prospect {
    fn new(market: &Market) -> Self {
        Self { rooms: (0..market.workers()).map(|rank| 4 * market.room(rank)).collect(), gain: 0.0 }
    }

    fn add(&mut self, to: Rank, load: u32, gain: f32) {
        if let Some(room) = self.rooms[to].checked_sub(load.into()) {
            self.rooms[to] = room;
            self.gain += f64::from(gain.max(0.0));
        }
    }
}
