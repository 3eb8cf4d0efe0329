//! Finds which of a worker's vertices belong together: households, then circles of them, up to whole districts.
//!
//! Each level is label propagation under a size limit, followed by contraction, as in a multilevel partitioner. Only
//! the worker's own vertices take part, so it needs no messages.

use super::resumable::Meter;
use super::sketch::{Node, Sketch};
use crate::dice::Dice;
use crate::tally::Tally;

/// How often each node chooses its group, in one level.
const SWEEPS: usize = 2;
/// How much a group's size counts against joining it. Without this, a large group swallows whatever touches it.
const RESOLUTION: f32 = 0.5;

/// Returns each node's group, numbered from zero without gaps. Every worker's node stays alone, under its own number.
pub(super) async fn group(sketch: &Sketch, load_max: u32, mean_load: f32, dice: &mut Dice, meter: &Meter) -> Vec<Node> {
    let mut groups: Vec<Node> = (0..sketch.len() as Node).collect();
    let mut loads = sketch.loads.clone();
    let mut edges_to = Tally::default();
    for _ in 0..SWEEPS {
        let first = sketch.workers + dice.below(sketch.len() - sketch.workers);
        for node in (first..sketch.len()).chain(sketch.workers..first) {
            edges_to.reset(sketch.len());
            for (neighbour, edges) in sketch.links(node) {
                edges_to.add(groups[neighbour] as usize, edges);
            }
            let (load, current) = (sketch.loads[node], groups[node] as usize);
            loads[current] -= load;
            // Edges beyond those that chance would give, as in modularity.
            let appeal =
                |group: usize, edges: u32| edges as f32 - RESOLUTION * load as f32 * loads[group] as f32 / mean_load;
            let mut best = (current, appeal(current, edges_to.get(current)));
            for (group, edges) in edges_to.iter() {
                if group >= sketch.workers && loads[group] + load <= load_max && appeal(group, edges) > best.1 {
                    best = (group, appeal(group, edges));
                }
            }
            groups[node] = best.0 as Node;
            loads[best.0] += load;
            meter.spend(sketch.links(node).len() + 4).await;
        }
    }
    renumber(&mut groups);
    meter.spend(groups.len()).await;
    groups
}

fn renumber(groups: &mut [Node]) {
    let mut numbers = vec![Node::MAX; groups.len()];
    let mut count = 0;
    for group in groups {
        let number = &mut numbers[*group as usize];
        if *number == Node::MAX {
            *number = count;
            count += 1;
        }
        *group = *number;
    }
}

/// The sketch with one node for each group.
pub(super) async fn contract(sketch: &Sketch, groups: &[Node], meter: &Meter) -> Sketch {
    // Each group's members, as a linked list.
    let mut firsts = vec![None; groups.iter().max().map_or(0, |&last| last as usize + 1)];
    let nexts: Vec<Option<Node>> =
        (0..).zip(groups).map(|(node, &group)| firsts[group as usize].replace(node)).collect();

    let mut coarse = Sketch::new(sketch.workers);
    let mut edges_to = Tally::default();
    for group in sketch.workers..firsts.len() {
        edges_to.reset(firsts.len());
        let (mut load, mut next) = (0, firsts[group]);
        while let Some(member) = next.map(|member| member as usize) {
            for (neighbour, edges) in sketch.links(member) {
                edges_to.add(groups[neighbour] as usize, edges);
            }
            (load, next) = (load + sketch.loads[member], nexts[member]);
            meter.spend(sketch.links(member).len() + 4).await;
        }
        for (neighbour, edges) in edges_to.iter().filter(|&(neighbour, _)| neighbour != group) {
            coarse.link(neighbour, edges);
        }
        coarse.end_node(load);
    }
    coarse
}
