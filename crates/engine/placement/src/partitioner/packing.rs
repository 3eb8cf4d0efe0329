//! The initial partition: the first worker packs the large nodes of the coarsest level into parts.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_model::format::{append, take};

use super::arcs::Batching;
use super::level::{Level, Rating};
use super::link::{Link, Malformed, Node, items};
use crate::rng::Rng;

/// A node is large if this many of it would fill a part. So the packer's work does not grow with the graph.
const LARGE_PER_PART: u64 = 256;
/// The packer hears of only the heaviest arcs of each.
const ARCS_MAX: usize = 32;
/// How many changes it tries for each node, and in all. The latter take about a tenth of a second.
const TRIES_PER_NODE: usize = 2_000;
const TRIES_MAX: usize = 400_000;
/// No superstep waits for an import's plan, and a hundred parts gain a hundredth of their cut from this.
const TRIES_MAX_FOR_IMPORT: usize = 10 * TRIES_MAX;
/// The worst change that it may keep at first, as a share of the edges of an average node.
const FIRST_TEMPERATURE: f64 = 0.2;
/// About how many edges refinement will cut for each unit of load that it must take from an overfull part.
const OVERLOAD_COST: f64 = 0.5;

#[derive(Serialize, Deserialize)]
struct LargeNode {
    node: Node,
    load: u32,
    /// To other large nodes, with their weights.
    arcs: Vec<(Node, u32)>,
}

/// The part of each node here, given a part's `mean` load. Small nodes stay at their homes, until they are refined.
pub(super) async fn pack(link: &Link, level: &Level, mean: u64, load_max: u64) -> Result<Vec<Node>, Malformed> {
    const SMALL: Node = Node::MAX;
    let mut large = BTreeMap::new();
    let mut small_load = 0;
    let mut labels = vec![SMALL; level.loads().len()];
    for (slot, &load) in level.loads().iter().enumerate() {
        if u64::from(load) * LARGE_PER_PART >= mean {
            labels[slot] = link.numbering.node(slot as u32).expect("every node has a number");
            large.insert(slot, LargeNode { node: labels[slot], load, arcs: Vec::new() });
        } else {
            small_load += u64::from(load);
        }
    }
    let keep_heaviest = |slot: usize, ratings: &mut [Rating]| {
        let Some(LargeNode { arcs, .. }) = large.get_mut(&slot) else { return };
        ratings.sort_by_key(|rating| Reverse(rating.weight));
        let heaviest = ratings.iter().filter(|rating| rating.label != SMALL).take(ARCS_MAX);
        arcs.extend(heaviest.map(|rating| (rating.label, rating.weight)));
    };
    level.rate_all(link, &labels, keep_heaviest).await?;

    let mut messages = link.blank();
    append(&mut messages[0], &(small_load, Vec::from_iter(large.into_values())));
    let mut loads = vec![0; link.numbering.parts];
    let mut large = Vec::new();
    for (from, message) in link.exchange(messages).await.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
        let (small_load, nodes): (u64, Vec<LargeNode>) = take(&mut &**message).map_err(|_| Malformed)?;
        let load = &mut loads[from % link.numbering.parts];
        *load = small_load.saturating_add(*load);
        large.extend(nodes);
    }
    large.sort_by_key(|node| Reverse(node.load));
    let mut packing = Packing::largest_first(&large, loads, mean);
    let tries_max = match level.batching() {
        Batching::Small => TRIES_MAX,
        Batching::Large => TRIES_MAX_FOR_IMPORT,
    };
    packing.anneal(load_max, tries_max);

    let verdicts = link.tell(large.iter().zip(packing.parts).map(|(large, part)| (large.node, part as u32))).await;
    let mut parts = vec![(link.numbering.rank % link.numbering.parts) as Node; level.loads().len()];
    for [slot, part] in verdicts.iter().flat_map(|message| items::<[u32; 2]>(message)) {
        *parts.get_mut(slot as usize).ok_or(Malformed)? = part;
    }
    Ok(parts)
}

/// The large nodes, numbered from the largest, and their parts.
struct Packing {
    node_loads: Vec<u64>,
    /// For each node, its neighbours and the weights. Each edge is known at both ends.
    arcs: Vec<Vec<(usize, f64)>>,
    parts: Vec<usize>,
    part_loads: Vec<u64>,
}

impl Packing {
    /// Each node goes to a part with room, preferring many edges and much room, or else to the emptiest.
    fn largest_first(nodes: &[LargeNode], mut part_loads: Vec<u64>, mean: u64) -> Self {
        let numbers = BTreeMap::from_iter(nodes.iter().map(|large| large.node).zip(0..));
        let mut edges = BTreeMap::new();
        for (one, large) in nodes.iter().enumerate() {
            for (other, weight) in large.arcs.iter().filter_map(|(node, weight)| Some((*numbers.get(node)?, *weight))) {
                edges.insert((one.min(other), one.max(other)), f64::from(weight));
            }
        }
        let mut arcs = vec![Vec::new(); nodes.len()];
        for ((one, other), weight) in edges {
            arcs[one].push((other, weight));
            arcs[other].push((one, weight));
        }

        let node_loads = Vec::from_iter(nodes.iter().map(|large| u64::from(large.load)));
        let mut parts = Vec::<usize>::new();
        for (arcs, &load) in arcs.iter().zip(&node_loads) {
            let mut weights = vec![1.0; part_loads.len()];
            arcs.iter().filter(|arc| arc.0 < parts.len()).for_each(|&(other, weight)| weights[parts[other]] += weight);
            let merit = |&part: &usize| {
                let room = mean.saturating_sub(part_loads[part]);
                let pull = if room >= load { weights[part] as u128 * u128::from(room) } else { 0 };
                (pull, Reverse(part_loads[part]))
            };
            let part = (0..part_loads.len()).max_by_key(merit).expect("there is a worker");
            part_loads[part] = part_loads[part].saturating_add(load);
            parts.push(part);
        }
        Self { node_loads, arcs, parts, part_loads }
    }

    /// Simulated annealing. It tries a node in a neighbour's part, alone or in exchange for another node, and keeps a
    /// change for the worse ever more rarely.
    fn anneal(&mut self, load_max: u64, tries_max: usize) {
        let nodes = self.parts.len();
        let tries = (nodes * TRIES_PER_NODE).min(tries_max);
        let mean_weight = self.arcs.iter().flatten().map(|arc| arc.1).sum::<f64>() / nodes as f64;
        let mut rng = Rng::new(0);
        for tried in 0..tries {
            let node = rng.below(nodes);
            let Some(&(neighbour, _)) = self.arcs[node].get(rng.below(self.arcs[node].len())) else { continue };
            let (from, to) = (self.parts[node], self.parts[neighbour]);
            if from == to {
                continue;
            }
            let mut cost = self.shift(node, to, load_max);
            let mut partner = None;
            if self.part_loads[to] > load_max {
                // Nodes with near numbers have near loads.
                let start = node.saturating_sub(rng.below(2 * self.part_loads.len()));
                partner = (start..nodes).take(8 * self.part_loads.len()).find(|&it| it != node && self.parts[it] == to);
                cost += partner.map_or(0.0, |partner| self.shift(partner, from, load_max));
            }
            let temperature = mean_weight * FIRST_TEMPERATURE * (1.0 - tried as f64 / tries as f64).powi(2);
            if cost > temperature * rng.below(1_000) as f64 / 1_000.0 {
                self.set(node, from);
                partner.into_iter().for_each(|partner| self.set(partner, to));
            }
        }
    }

    /// Moves a node, and returns how many more edges that can be expected to cut.
    fn shift(&mut self, node: usize, to: usize, load_max: u64) -> f64 {
        let from = self.parts[node];
        let overload =
            |loads: &[u64]| [from, to].map(|part| loads[part].saturating_sub(load_max) as f64).iter().sum::<f64>();
        let before = overload(&self.part_loads);
        self.set(node, to);
        let sign = |part: usize| f64::from(i8::from(part == from) - i8::from(part == to));
        let cut: f64 = self.arcs[node].iter().map(|&(other, weight)| sign(self.parts[other]) * weight).sum();
        cut + OVERLOAD_COST * (overload(&self.part_loads) - before)
    }

    fn set(&mut self, node: usize, to: usize) {
        let from = std::mem::replace(&mut self.parts[node], to);
        self.part_loads[from] = self.part_loads[from].saturating_sub(self.node_loads[node]);
        self.part_loads[to] = self.part_loads[to].saturating_add(self.node_loads[node]);
    }
}
