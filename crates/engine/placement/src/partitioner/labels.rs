//! Label propagation under a limit on each label's load. It both finds clusters and refines parts.
//!
//! A label is a node's number, and that node's home keeps its load. A node takes a label only if the home grants it,
//! so the limit holds although all workers choose at once. Loads do not travel with labels. A load matters to a choice
//! only if it is a fair share of the whole graph, and everyone is told those few after each round.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use tidewater_model::hash::{Map, mix};

use super::level::{Level, Rating};
use super::link::{Link, Malformed, Messages, Node, items};

/// Everyone knows the load of a cluster that has one part in this many of the graph's.
const HEAVY_RARITY: u64 = 4_096;
/// Modularity's resolution is 1, or one for every so many parts. With less, a growing town swallows others until it
/// fills a part.
const PARTS_PER_RESOLUTION: f64 = 14.0;
/// Labels have converged once a round moves fewer than one node in this many.
const CONVERGED_RARITY: u64 = 500;
/// Clustering may end for want of progress once a round moves fewer than one node in this many.
const STUCK_RARITY: u64 = 25;
/// Stands for the label of a node that is too heavy to share one, so that its neighbours do not ask in vain.
const ALONE: Node = Node::MAX;

/// What the labels are to be.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    /// Clusters of high modularity, in a graph with this much load in all.
    Clusters { total: u64, resolution: f64 },
    /// One part for each worker, with few edges between them.
    Parts,
}

impl Goal {
    /// What it is worth to a node to be among others, to which it has edges of this weight. It is never more than that.
    #[inline]
    fn score(self, weight: u32, load: u32, others_load: u32) -> f64 {
        match self {
            Self::Clusters { total, resolution } => {
                f64::from(weight) - resolution * f64::from(load) * f64::from(others_load) / total as f64
            }
            Self::Parts => weight.into(),
        }
    }

    /// How much heavier a label may get before a move to it has no gain left.
    fn tolerated_growth(self, gain_per_load: f64) -> u32 {
        match self {
            // The load of a light label was never known, so it may have all that a light one can.
            Self::Clusters { total, resolution } => {
                (gain_per_load * total as f64 / resolution).max((total / HEAVY_RARITY) as f64) as u32
            }
            Self::Parts => u32::MAX,
        }
    }
}

/// What propagation has come to on one worker.
pub(super) struct Labels {
    /// By slot.
    pub labels: Vec<Node>,
    /// The weight of the arcs between different labels, as the last round found it.
    pub cut_weight: u64,
}

/// A node's wish for another label.
struct Move {
    slot: usize,
    to: Node,
    gain_per_load: f64,
    /// Beyond this load the label would be no better than the node's own. Many choose it at once by an old figure, and
    /// without this they would all rush in, and out again in the next round.
    others_load_max: u32,
}

/// The cluster of each node here. No cluster of several nodes has more than `load_max`, of the graph's `total`.
pub(super) async fn cluster(
    link: &Link,
    level: &Level,
    total: u64,
    load_max: u64,
    rounds_max: u64,
) -> Result<Vec<Node>, Malformed> {
    let node = |slot| link.numbering.node(slot).expect("every node has a number");
    let first_label = |(&load, slot): (&u32, _)| if u64::from(load) < load_max { node(slot) } else { ALONE };
    let labels = level.loads().iter().zip(0..).map(first_label).collect();
    let resolution = (link.numbering.parts as f64 / PARTS_PER_RESOLUTION).max(1.0);
    let propagation =
        Propagation::new(level, Goal::Clusters { total, resolution }, load_max, labels, level.loads().to_vec());
    let labels = propagation.run(link, rounds_max).await?.labels;
    Ok(labels.into_iter().zip(0..).map(|(label, slot)| if label == ALONE { node(slot) } else { label }).collect())
}

/// Improves the part of each node here, which is a worker's rank, and makes no part fuller than `load_max`.
pub(super) async fn refine(
    link: &Link,
    level: &Level,
    parts: Vec<Node>,
    load_max: u64,
    rounds_max: u64,
) -> Result<Labels, Malformed> {
    let mut shares = vec![0_u32; link.numbering.parts];
    for (&part, &load) in parts.iter().zip(level.loads()) {
        let share = shares.get_mut(part as usize).ok_or(Malformed)?;
        *share = share.saturating_add(load);
    }
    let shares = link.tell((0..).zip(shares)).await;
    let load =
        shares.iter().flat_map(|message| items(message)).fold(0, |sum, [_, share]: [u32; 2]| share.saturating_add(sum));
    Propagation::new(level, Goal::Parts, load_max, parts, vec![load]).run(link, rounds_max).await
}

struct Propagation<'a> {
    level: &'a Level,
    goal: Goal,
    load_max: u64,
    /// By slot, the label of each node here.
    labels: Vec<Node>,
    /// The same in one byte each, if they are parts and fit.
    narrow_labels: Option<Vec<u8>>,
    /// The nodes that took another label at their last turn. Every batch has had one turn since, and so hears of it once.
    changed: FixedBitSet,
    /// By slot, the load of each label whose home is here.
    homed_loads: Vec<u32>,
    /// The loads that everyone knows, as last heard. Any other counts as nothing.
    heavy_loads: Map<Node, u32>,
}

impl<'a> Propagation<'a> {
    fn new(level: &'a Level, goal: Goal, load_max: u64, labels: Vec<Node>, homed_loads: Vec<u32>) -> Self {
        let changed = FixedBitSet::with_capacity(labels.len());
        Self { level, goal, load_max, labels, narrow_labels: None, changed, homed_loads, heavy_loads: Map::default() }
    }

    /// In each round, gives every node one chance to take a better label that has room for it, until few do.
    async fn run(mut self, link: &Link, rounds_max: u64) -> Result<Labels, Malformed> {
        if self.goal == Goal::Parts && link.numbering.parts <= 1 << u8::BITS {
            self.narrow_labels = Some(self.labels.iter().map(|&part| part as u8).collect());
        }
        let nodes = link.sum(self.labels.len() as u64).await;
        let mut cut_weight = 0;
        let mut moved_before = nodes;
        let mut heard = vec![None; self.level.batch_count()];
        for round in 0..rounds_max {
            self.share_heavy_loads(link).await;
            let mut left = Vec::new();
            cut_weight = 0;
            for (batch, heard) in heard.iter_mut().enumerate() {
                let moves = self.choose(link, batch, round, heard, &mut cut_weight).await?;
                self.level.slots(batch).for_each(|slot| self.changed.remove(slot));
                self.request(link, moves, &mut left).await?;
            }
            let moved = link.sum(left.len() as u64).await;
            // Some nodes go back and forth for ever, as when two that choose at once take each other's labels.
            let is_stuck = self.goal != Goal::Parts && moved <= nodes / STUCK_RARITY && 10 * moved > 9 * moved_before;
            moved_before = moved;
            if is_stuck || moved <= nodes / CONVERGED_RARITY || round + 1 == rounds_max {
                break;
            }
            // Those who leave make room only for the next round.
            for [slot, load] in link.tell(left.into_iter()).await.iter().flat_map(|message| items::<[u32; 2]>(message))
            {
                let homed = self.homed_loads.get_mut(slot as usize).ok_or(Malformed)?;
                *homed = homed.saturating_sub(load);
            }
        }
        Ok(Labels { labels: self.labels, cut_weight })
    }

    async fn share_heavy_loads(&mut self, link: &Link) {
        let load_min = match self.goal {
            Goal::Clusters { total, .. } if total / HEAVY_RARITY < self.load_max => total / HEAVY_RARITY + 1,
            Goal::Clusters { .. } => return,
            Goal::Parts => 0,
        };
        let heavy = self.homed_loads.iter().zip(0..).filter(|&(&load, _)| u64::from(load) >= load_min);
        let heavy = Vec::from_iter(heavy.filter_map(|(&load, slot)| Some([link.numbering.node(slot)?, load])));
        self.heavy_loads = link.gather(&heavy).await.into_iter().map(|[label, load]| (label, load)).collect();
    }

    /// Asks the labels' homes for the moves, and makes those that are granted. Adds each old label to `left`, with the load.
    async fn request(&mut self, link: &Link, moves: Vec<Move>, left: &mut Vec<(Node, u32)>) -> Result<(), Malformed> {
        let loads = self.level.loads();
        let requests = Vec::from_iter(moves.iter().map(|wish| (wish.to, [loads[wish.slot], wish.others_load_max])));
        // The reply is the label's new load, or 0 for a refusal.
        let grant = |label: usize, [load, others_load_max]: [u32; 2]| {
            let homed = self.homed_loads.get_mut(label)?;
            if *homed > others_load_max || u64::from(*homed) + u64::from(load) > self.load_max {
                return Some(0);
            }
            *homed = homed.saturating_add(load);
            Some(*homed)
        };
        let replies: Vec<u32> = link.ask(requests.iter().copied(), grant).await?;
        for (Move { slot, to, .. }, load) in moves.into_iter().zip(replies).filter(|&(_, load)| load > 0) {
            left.push((std::mem::replace(&mut self.labels[slot], to), loads[slot]));
            self.changed.insert(slot);
            if let Some(narrow) = &mut self.narrow_labels {
                narrow[slot] = to as u8;
            }
            if let Some(known) = self.heavy_loads.get_mut(&to) {
                *known = load;
            }
        }
        Ok(())
    }

    /// The moves that one batch's nodes want, best first. An overfull part also gives up what costs least to lose.
    async fn choose(
        &self,
        link: &Link,
        batch: usize,
        round: u64,
        heard: &mut Option<Messages>,
        cut_weight: &mut u64,
    ) -> Result<Vec<Move>, Malformed> {
        let Self { level, goal, load_max, .. } = *self;
        let seed = mix(round << 32 | link.numbering.rank as u64);
        let load_of = |label: Node| self.heavy_loads.get(&label).copied().unwrap_or(0);
        let emptiest = (0..link.numbering.parts as Node).min_by_key(|&part| load_of(part)).unwrap_or(0);
        let mut moves = Vec::new();
        // For each overfull part, this batch's share of the load that must leave it.
        let mut excess = BTreeMap::<Node, f64>::new();
        let consider = |slot: usize, ratings: &mut [Rating]| {
            let (own, load) = (self.labels[slot], level.loads()[slot]);
            if own == ALONE {
                return;
            }
            let own_weight = ratings.iter().find(|rating| rating.label == own).map_or(0, |rating| rating.weight);
            *cut_weight += ratings.iter().map(|rating| u64::from(rating.weight)).sum::<u64>() - u64::from(own_weight);
            let own_load = load_of(own);
            let staying = goal.score(own_weight, load, own_load.saturating_sub(load));
            let must_shrink = goal == Goal::Parts && u64::from(own_load) > load_max;
            let coin = mix(seed ^ slot as u64);
            // Equal scores are told apart by a toss. Staying wins every toss.
            let mut best = if must_shrink { (0.0, 0) } else { (staying, u64::MAX) };
            let mut to = must_shrink.then_some(emptiest);
            for &Rating { label, weight } in &*ratings {
                if f64::from(weight) < best.0 || label == own || label == ALONE {
                    continue;
                }
                let others_load = load_of(label);
                let merit = (goal.score(weight, load, others_load), mix(coin ^ u64::from(label)));
                if merit > best && u64::from(others_load) + u64::from(load) <= load_max {
                    (best, to) = (merit, Some(label));
                }
            }
            if must_shrink {
                *excess.entry(own).or_default() += f64::from(load) * (1.0 - load_max as f64 / f64::from(own_load));
            }
            if let Some(to) = to {
                let gain_per_load = (best.0 - staying) / f64::from(load);
                let others_load_max = load_of(to).saturating_add(goal.tolerated_growth(gain_per_load));
                moves.push(Move { slot, to, gain_per_load, others_load_max });
            }
        };
        match &self.narrow_labels {
            Some(labels) => level.rate_again(link, batch, (labels, &self.changed), heard, consider).await?,
            None => level.rate_again(link, batch, (&self.labels, &self.changed), heard, consider).await?,
        }
        if goal == Goal::Parts {
            moves.sort_by(|one, other| other.gain_per_load.total_cmp(&one.gain_per_load));
            moves.retain(|wish| {
                let Some(excess) = excess.get_mut(&self.labels[wish.slot]) else { return true };
                let load = f64::from(level.loads()[wish.slot]);
                *excess -= load;
                wish.gain_per_load > 0.0 || *excess > -load / 2.0
            });
        }
        Ok(moves)
    }
}
