//! Label propagation under a limit on each label's load. It both finds clusters and refines parts.
//!
//! A label is a node's number, and that node's home keeps its load. A node takes a label only if the home grants it,
//! so the limit holds although all workers choose at once.

use std::collections::BTreeMap;

use tidewater_model::hash::{below, mix};

use super::level::{BATCHES, Labelled, Level, Rating};
use super::messages::{Node, Numbering, ask, sum};
use crate::EpochError;
use crate::peers::Peers;

/// Labels have converged once a round moves fewer than one node in this many.
const CONVERGED_RARITY: u64 = 500;

/// What the labels are to be.
#[derive(Clone, Copy)]
pub(super) enum Goal {
    /// Clusters of high modularity, in a graph with this much load in all.
    Clusters { total: u64 },
    /// One part for each worker, with few edges between them.
    Parts,
}

impl Goal {
    /// What it is worth to a node to be among others, to which it has edges of this weight.
    fn score(self, weight: u32, load: u32, others_load: u32) -> f64 {
        match self {
            Self::Clusters { total } => f64::from(weight) - f64::from(load) * f64::from(others_load) / total as f64,
            Self::Parts => weight.into(),
        }
    }
}

/// A node's wish for another label.
struct Move {
    slot: usize,
    to: Node,
    gain_per_load: f64,
}

/// By slot, the label of each node here, with that label's load as last heard.
pub(super) struct Labels(Vec<Labelled>);

impl Labels {
    /// Each node by itself.
    pub(super) fn singletons(peers: &Peers, level: &Level) -> Self {
        let (numbering, rank) = (Numbering::of(peers), peers.rank());
        let node = |slot| numbering.node(rank, slot).expect("every node has a number");
        Self(level.loads().iter().zip(0..).map(|(&load, slot)| [node(slot), load]).collect())
    }

    /// Each node in the part of the worker with the given rank.
    pub(super) fn parts(ranks: Vec<Node>) -> Self {
        Self(ranks.into_iter().map(|rank| [rank, 0]).collect())
    }

    pub(super) fn as_slice(&self) -> &[Labelled] {
        &self.0
    }

    /// The parts of the next finer level, whose nodes have these parents.
    pub(super) async fn project(self, peers: &mut Peers, parents: &[Node]) -> Result<Self, EpochError> {
        let answer = |asked: &mut [(usize, u32)]| asked.iter_mut().for_each(|(slot, part)| *part = self.0[*slot][0]);
        let questions = parents.iter().map(|&parent| (parent, 0)).collect();
        Ok(Self::parts(ask(peers, questions, self.0.len(), answer).await?))
    }

    /// In each round, gives every node one chance to take a better label that has room for it, until few do.
    pub(super) async fn propagate(
        &mut self,
        peers: &mut Peers,
        level: &Level,
        goal: Goal,
        load_max: u64,
        rounds_max: u64,
    ) -> Result<(), EpochError> {
        let nodes = sum(peers, self.0.len() as u64).await?;
        for round in 0..rounds_max {
            // Those who leave make room only for the next round.
            let mut homed_loads = self.weigh(peers, level).await?;
            let mut moved = 0;
            for batch in 0..BATCHES {
                let moves = self.choose(peers, level, batch, goal, load_max, round).await?;
                let requests = moves.iter().map(|wish| (wish.to, level.loads()[wish.slot])).collect();
                // The reply is the label's new load, or 0 for a refusal.
                let replies = ask(peers, requests, homed_loads.len(), |requests| {
                    for (label, load) in requests {
                        let joined = homed_loads[*label].saturating_add(*load);
                        *load = if u64::from(joined) <= load_max { joined } else { 0 };
                        homed_loads[*label] = homed_loads[*label].max(*load);
                    }
                });
                for (wish, load) in moves.iter().zip(replies.await?).filter(|&(_, load)| load > 0) {
                    self.0[wish.slot] = [wish.to, load];
                    moved += 1;
                }
            }
            if sum(peers, moved).await? <= nodes / CONVERGED_RARITY {
                break;
            }
        }
        Ok(())
    }

    /// Tells every node its label's load, and returns those of the labels whose home is here.
    async fn weigh(&mut self, peers: &mut Peers, level: &Level) -> Result<Vec<u32>, EpochError> {
        // A worker with no nodes is still the home of its part.
        let mut homed_loads = vec![0_u32; self.0.len().max(1)];
        let members = self.0.iter().zip(level.loads()).map(|(&[label, _], &load)| (label, load)).collect();
        let loads = ask(peers, members, homed_loads.len(), |members| {
            members.iter().for_each(|&(label, load)| homed_loads[label] = homed_loads[label].saturating_add(load));
            members.iter_mut().for_each(|(label, load)| *load = homed_loads[*label]);
        });
        let loads = loads.await?;
        self.0.iter_mut().zip(loads).for_each(|([_, known], load)| *known = load);
        Ok(homed_loads)
    }

    /// The moves that one batch's nodes want, best first. An overfull part also gives up what costs least to lose.
    async fn choose(
        &self,
        peers: &mut Peers,
        level: &Level,
        batch: usize,
        goal: Goal,
        load_max: u64,
        round: u64,
    ) -> Result<Vec<Move>, EpochError> {
        let (workers, seed) = (peers.size(), mix(round << 32 | peers.rank() as u64));
        // For each overfull part, this batch's share of the load that must leave it.
        let (mut moves, mut excess) = (Vec::new(), BTreeMap::<Node, f64>::new());
        let consider = |slot: usize, ratings: &mut [Rating]| {
            let ([own, own_load], load, coin) = (self.0[slot], level.loads()[slot], mix(seed ^ slot as u64));
            let own_weight = ratings.iter().find(|rating| rating.label == own).map_or(0, |rating| rating.weight);
            let staying = goal.score(own_weight, load, own_load.saturating_sub(load));
            let best = ratings
                .iter()
                .filter(|rating| rating.label != own && u64::from(rating.load) + u64::from(load) <= load_max)
                .map(|rating| (goal.score(rating.weight, load, rating.load), rating.label))
                .max_by(|one, other| {
                    let toss = |label: Node| mix(coin ^ u64::from(label));
                    one.0.total_cmp(&other.0).then_with(|| toss(one.1).cmp(&toss(other.1)))
                });
            let must_shrink = matches!(goal, Goal::Parts) && u64::from(own_load) > load_max;
            if must_shrink {
                *excess.entry(own).or_default() += f64::from(load) * (1.0 - load_max as f64 / f64::from(own_load));
            }
            let (score, to) = best.unwrap_or((0.0, below(coin, workers) as Node));
            if must_shrink || (best.is_some() && score > staying) {
                moves.push(Move { slot, to, gain_per_load: (score - staying) / f64::from(load) });
            }
        };
        level.rate(peers, batch, &self.0, consider).await?;
        if matches!(goal, Goal::Parts) {
            moves.sort_by(|one, other| other.gain_per_load.total_cmp(&one.gain_per_load));
            moves.retain(|wish| {
                let Some(excess) = excess.get_mut(&self.0[wish.slot][0]) else { return true };
                let load = f64::from(level.loads()[wish.slot]);
                *excess -= load;
                wish.gain_per_load > 0.0 || *excess > -load / 2.0
            });
        }
        Ok(moves)
    }
}
