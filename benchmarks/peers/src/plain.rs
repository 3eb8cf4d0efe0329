//! No framework and nothing incremental: every batch costs a rerun over compressed sparse rows.
//! Building the rows is not timed.

use std::cell::RefCell;
use std::collections::VecDeque;

use anyhow::Result;
use rayon::prelude::*;

use crate::figures::{Figures, measure};
use crate::task::{Algorithm, ROUNDS, Rank, Task, UNREACHED};

const RUNS: usize = 3;

pub fn run(task: &Task) -> Result<Vec<Figures>> {
    let after = |phases: usize| {
        let (rows, results) = (Rows::new(task, phases), RefCell::new(Vec::new()));
        let rerun = |_| {
            results.replace(match task.algorithm {
                Algorithm::Cdlp => rows.propagate(),
                Algorithm::Wcc => rows.components(),
                Algorithm::Bfs => rows.depths(task.source),
            });
        };
        let counts =
            |&(vertex, _): &(Rank, u32)| task.algorithm != Algorithm::Cdlp || !rows.neighbours(vertex).is_empty();
        let terms = || (0..).zip(results.take()).filter(counts).map(|(vertex, it)| task.algorithm.digest(vertex, it));
        measure(0..RUNS, rerun, || terms().fold(0, u64::wrapping_add))
    };
    (0..=task.phases.len()).map(after).collect()
}

/// The lowest rank in each vertex's component, after all the phases.
pub fn components(task: &Task) -> Vec<Rank> {
    Rows::new(task, task.phases.len()).components()
}

struct Rows {
    starts: Vec<u32>,
    /// An edge is listed at both ends, so a pair who call each other vote twice. A search lists it only at its start.
    neighbours: Vec<Rank>,
}

impl Rows {
    fn new(task: &Task, phases: usize) -> Self {
        let (edges, directions) = (task.edges_after(phases), if task.algorithm == Algorithm::Bfs { 1 } else { 2 });
        let ends = edges.iter().flat_map(|&(src, dst)| [(src, dst), (dst, src)].into_iter().take(directions));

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

    fn components(&self) -> Vec<Rank> {
        let mut labels = vec![UNREACHED; self.starts.len() - 1];
        for first in 0..labels.len() as Rank {
            if labels[first as usize] == UNREACHED {
                self.search(first, first, 0, &mut labels);
            }
        }
        labels
    }

    fn depths(&self, source: Rank) -> Vec<u32> {
        let mut depths = vec![UNREACHED; self.starts.len() - 1];
        self.search(source, 0, 1, &mut depths);
        depths
    }

    /// Gives a vertex a number, and each that is reached from it that number plus `step` for each edge on the way.
    /// This runs on one thread.
    fn search(&self, first: Rank, number: u32, step: u32, numbers: &mut [u32]) {
        numbers[first as usize] = number;
        let mut queue = VecDeque::from([first]);
        while let Some(vertex) = queue.pop_front() {
            for &other in self.neighbours(vertex) {
                if numbers[other as usize] == UNREACHED {
                    numbers[other as usize] = numbers[vertex as usize] + step;
                    queue.push_back(other);
                }
            }
        }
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
