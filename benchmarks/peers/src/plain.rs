//! No framework and nothing incremental: every batch costs a rerun over compressed sparse rows.
//! Building the rows is not timed.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use procfs::process::Process;
use rayon::prelude::*;

use crate::figures::{Figures, resident_bytes, timed};
use crate::task::{Delta, ROUNDS, Rank, Task, digest};

const RUNS: usize = 3;

pub fn run(task: &Task) -> Result<Vec<Figures>> {
    let after = |phases: usize| {
        let rows = Rows::new(task, task.phases[..phases].iter().flatten().flatten());
        let mut labels = Vec::new();
        let (latencies, cpu): (Vec<_>, Vec<_>) = (0..RUNS).map(|_| timed(|| labels = rows.propagate())).unzip();
        let present = (0..).zip(labels).filter(|&(vertex, _)| !rows.neighbours(vertex).is_empty());
        let digest = present.map(|(vertex, label)| digest(vertex, label)).fold(0, u64::wrapping_add);
        Ok(Figures::new(latencies, cpu.into_iter().sum::<Duration>(), resident_bytes(&Process::myself()?)?, digest))
    };
    (0..=task.phases.len()).map(after).collect()
}

struct Rows {
    starts: Vec<u32>,
    /// An edge is listed at both ends, so a pair who call each other vote twice.
    neighbours: Vec<Rank>,
}

impl Rows {
    fn new<'a>(task: &Task, deltas: impl Iterator<Item = &'a Delta>) -> Self {
        let latest: HashMap<_, _> = deltas.copied().collect();
        let added = latest.iter().filter(|&(_, &sign)| sign > 0).map(|(edge, _)| edge);
        let edges = task.base.iter().filter(|edge| !latest.contains_key(edge)).chain(added);
        let ends = edges.flat_map(|&(src, dst)| [(src, dst), (dst, src)]);

        let mut starts = vec![0; task.ids.len() + 1];
        ends.clone().for_each(|(vertex, _)| starts[vertex as usize] += 1);
        (1..starts.len()).for_each(|vertex| starts[vertex] += starts[vertex - 1]);
        let mut neighbours = vec![0; starts[task.ids.len()] as usize];
        for (vertex, other) in ends {
            starts[vertex as usize] -= 1;
            neighbours[starts[vertex as usize] as usize] = other;
        }
        Self { starts, neighbours }
    }

    fn neighbours(&self, vertex: Rank) -> &[Rank] {
        &self.neighbours[self.starts[vertex as usize] as usize..self.starts[vertex as usize + 1] as usize]
    }

    fn propagate(&self) -> Vec<Rank> {
        let vertices = 0..self.starts.len() as Rank - 1;
        (0..ROUNDS).fold(vertices.clone().collect(), |labels: Vec<Rank>, _| {
            let relabel = |heard: &mut Vec<Rank>, vertex| {
                heard.clear();
                heard.extend(self.neighbours(vertex).iter().map(|&other| labels[other as usize]));
                heard.sort_unstable();
                // Of equal maxima the last is kept, so going backwards keeps the smallest label.
                heard.chunk_by(Rank::eq).rev().max_by_key(|same| same.len()).map_or(vertex, |same| same[0])
            };
            vertices.clone().into_par_iter().map_init(Vec::new, relabel).collect()
        })
    }
}
