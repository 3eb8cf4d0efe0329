//! Finds which of a worker's vertices belong together: households, then circles of them, up to whole districts.
//!
//! Each level is label propagation under a size limit, followed by contraction, as in a multilevel partitioner. Only
//! the worker's own vertices take part, so it needs no messages.

use std::hint::select_unpredictable;

use super::coarse_graph::{CoarseGraph, Node};
use super::resumable::Budget;
use crate::rating_map::RatingMap;
use crate::rng::Rng;

/// How often each node chooses its cluster, in one level.
const ITERATIONS: usize = 2;
/// How much a cluster's size counts against joining it. Without this, a large cluster swallows whatever touches it.
const RESOLUTION: f32 = 0.5;

/// The cluster of a node that has nothing left to join.
/// From hash placement that is nearly every node, and the levels above are spared them.
const NO_CLUSTER: Node = Node::MAX;

/// Returns each node's cluster, numbered from zero without gaps.
pub(super) async fn propagate_labels(
    coarse: &CoarseGraph,
    load_max: u32,
    mean_load: f32,
    rng: &mut Rng,
    budget: &Budget,
) -> Vec<Node> {
    let mut clusters: Vec<Node> = (0..coarse.len() as Node).collect();
    let mut loads = coarse.loads().to_vec();
    let mut edges_to = RatingMap::default();
    for _ in 0..ITERATIONS {
        let first = rng.below(coarse.len());
        for node in (first..coarse.len()).chain(0..first) {
            edges_to.reset(coarse.len());
            for (neighbour, edges) in coarse.inner(node) {
                edges_to.add(clusters[neighbour] as usize, edges);
            }
            let (load, current) = (coarse.loads()[node], clusters[node] as usize);
            loads[current] -= load;
            // Edges beyond those that chance would give, as in modularity.
            let chance = RESOLUTION * load as f32 / mean_load;
            let rating = |cluster: usize, edges: u32| edges as f32 - chance * loads[cluster] as f32;
            let mut best = (current, rating(current, edges_to.get(current)));
            for (cluster, edges) in edges_to.iter() {
                let is_better = (rating(cluster, edges) > best.1) & (loads[cluster] + load <= load_max);
                best = select_unpredictable(is_better, (cluster, rating(cluster, edges)), best);
            }
            clusters[node] = best.0 as Node;
            loads[best.0] += load;
            budget.spend(coarse.inner(node).len() + 2).await;
        }
    }
    number(&mut clusters, coarse);
    budget.spend(clusters.len()).await;
    clusters
}

fn number(clusters: &mut [Node], coarse: &CoarseGraph) {
    let (mut numbers, mut count) = (vec![NO_CLUSTER; clusters.len()], 0);
    for (node, &cluster) in clusters.iter().enumerate() {
        if numbers[cluster as usize] == NO_CLUSTER && coarse.inner(node).len() > 0 {
            numbers[cluster as usize] = count;
            count += 1;
        }
    }
    clusters.iter_mut().for_each(|cluster| *cluster = numbers[*cluster as usize]);
}

/// The coarse graph with one node for each cluster.
pub(super) async fn contract(coarse: &CoarseGraph, clusters: &[Node], workers: usize, budget: &Budget) -> CoarseGraph {
    // Each cluster's members, as a linked list.
    let last = clusters.iter().filter(|&&cluster| cluster != NO_CLUSTER).max();
    let mut firsts = vec![None; last.map_or(0, |&last| last as usize + 1)];
    let nexts: Vec<Option<Node>> =
        (0..).zip(clusters).map(|(node, &cluster)| firsts.get_mut(cluster as usize)?.replace(node)).collect();

    let (mut contracted, mut inner, mut outer) = (CoarseGraph::default(), RatingMap::default(), RatingMap::default());
    for cluster in 0..firsts.len() {
        inner.reset(firsts.len());
        outer.reset(workers);
        let (mut load, mut next) = (0, firsts[cluster]);
        while let Some(member) = next.map(|member| member as usize) {
            for (neighbour, edges) in coarse.inner(member).filter(|&(neighbour, _)| clusters[neighbour] != NO_CLUSTER) {
                inner.add(clusters[neighbour] as usize, edges);
            }
            coarse.outer(member).for_each(|(rank, edges)| outer.add(rank, edges));
            (load, next) = (load + coarse.loads()[member], nexts[member]);
            budget.spend(coarse.inner(member).len() + coarse.outer(member).len() + 4).await;
        }
        inner
            .iter()
            .filter(|&(other, _)| other != cluster)
            .for_each(|(other, edges)| contracted.add_inner(other, edges));
        outer.iter().for_each(|(rank, edges)| contracted.add_outer(rank, edges));
        contracted.end_node(load);
    }
    contracted
}
