//! Finds which of a worker's vertices belong together: households, then circles of them, up to whole districts.
//!
//! Each level is label propagation under a size limit, followed by contraction, as in a multilevel partitioner. Only
//! the worker's own vertices take part, so it needs no messages.

use std::hint::select_unpredictable;

use super::resumable::Meter;
use super::sketch::{Piece, Sketch};
use crate::dice::Dice;
use crate::tally::Tally;

/// How often each piece chooses its group, in one level.
const SWEEPS: usize = 2;
/// How much a group's size counts against joining it. Without this, a large group swallows whatever touches it.
const RESOLUTION: f32 = 0.5;

/// The group of a piece that has nothing left to join.
/// From hash placement that is nearly every piece, and the levels above are spared them.
const NO_GROUP: Piece = Piece::MAX;

/// Returns each piece's group, numbered from zero without gaps.
pub(super) async fn group(
    sketch: &Sketch,
    load_max: u32,
    mean_load: f32,
    dice: &mut Dice,
    meter: &Meter,
) -> Vec<Piece> {
    let mut groups: Vec<Piece> = (0..sketch.len() as Piece).collect();
    let mut loads = sketch.loads.clone();
    let mut edges_to = Tally::default();
    for _ in 0..SWEEPS {
        let first = dice.below(sketch.len());
        for piece in (first..sketch.len()).chain(0..first) {
            edges_to.reset(sketch.len());
            for (neighbour, edges) in sketch.inner.of(piece) {
                edges_to.add(groups[neighbour] as usize, edges);
            }
            let (load, current) = (sketch.loads[piece], groups[piece] as usize);
            loads[current] -= load;
            // Edges beyond those that chance would give, as in modularity.
            let chance = RESOLUTION * load as f32 / mean_load;
            let appeal = |group: usize, edges: u32| edges as f32 - chance * loads[group] as f32;
            let mut best = (current, appeal(current, edges_to.get(current)));
            for (group, edges) in edges_to.iter() {
                let is_better = (appeal(group, edges) > best.1) & (loads[group] + load <= load_max);
                best = select_unpredictable(is_better, (group, appeal(group, edges)), best);
            }
            groups[piece] = best.0 as Piece;
            loads[best.0] += load;
            meter.spend(sketch.inner.of(piece).len() + 2).await;
        }
    }
    number(&mut groups, sketch);
    meter.spend(groups.len()).await;
    groups
}

fn number(groups: &mut [Piece], sketch: &Sketch) {
    let (mut numbers, mut count) = (vec![NO_GROUP; groups.len()], 0);
    for (piece, &group) in groups.iter().enumerate() {
        if numbers[group as usize] == NO_GROUP && sketch.inner.of(piece).len() > 0 {
            numbers[group as usize] = count;
            count += 1;
        }
    }
    groups.iter_mut().for_each(|group| *group = numbers[*group as usize]);
}

/// The sketch with one piece for each group.
pub(super) async fn contract(sketch: &Sketch, groups: &[Piece], workers: usize, meter: &Meter) -> Sketch {
    // Each group's members, as a linked list.
    let last = groups.iter().filter(|&&group| group != NO_GROUP).max();
    let mut firsts = vec![None; last.map_or(0, |&last| last as usize + 1)];
    let nexts: Vec<Option<Piece>> =
        (0..).zip(groups).map(|(piece, &group)| firsts.get_mut(group as usize)?.replace(piece)).collect();

    let (mut coarse, mut inner, mut outer) = (Sketch::default(), Tally::default(), Tally::default());
    for group in 0..firsts.len() {
        inner.reset(firsts.len());
        outer.reset(workers);
        let (mut load, mut next) = (0, firsts[group]);
        while let Some(member) = next.map(|member| member as usize) {
            for (neighbour, edges) in sketch.inner.of(member).filter(|&(neighbour, _)| groups[neighbour] != NO_GROUP) {
                inner.add(groups[neighbour] as usize, edges);
            }
            sketch.outer.of(member).for_each(|(rank, edges)| outer.add(rank, edges));
            (load, next) = (load + sketch.loads[member], nexts[member]);
            meter.spend(sketch.inner.of(member).len() + sketch.outer.of(member).len() + 4).await;
        }
        inner.iter().filter(|&(other, _)| other != group).for_each(|(other, edges)| coarse.inner.add(other, edges));
        outer.iter().for_each(|(rank, edges)| coarse.outer.add(rank, edges));
        coarse.end_piece(load);
    }
    coarse
}
