//! Weakly connected components, and core numbers. Both ignore directions and weights.

use tidewater_model::VertexId;
use tidewater_model::hash::mix;

use crate::Snapshot;

/// Each vertex's component, named after its member whose id has the highest hash.
pub fn components(graph: &Snapshot) -> Vec<VertexId> {
    let ids = graph.vertices();
    let mut labels = vec![None; ids.len()];
    let mut by_hash = Vec::from_iter(0..ids.len());
    by_hash.sort_by_cached_key(|&v| mix(ids[v]));
    for &first in by_hash.iter().rev() {
        let mut stack = vec![first];
        while let Some(v) = stack.pop() {
            if labels[v].is_none() {
                labels[v] = Some(ids[first]);
                stack.extend(graph.contacts(v).iter().map(|contact| contact.other()));
            }
        }
    }
    labels.into_iter().flatten().collect()
}

/// Each vertex's core number, found by peeling: the vertices with fewest neighbours left are taken away first.
pub fn cores(graph: &Snapshot) -> Vec<u64> {
    let mut left = graph.for_each_vertex(|v| graph.contacts(v).len());
    let mut by_degree = vec![Vec::new(); left.iter().max().map_or(0, |most| most + 1)];
    left.iter().enumerate().for_each(|(v, &degree)| by_degree[degree].push(v));
    for core in 0..by_degree.len() {
        while let Some(v) = by_degree[core].pop() {
            // A vertex is listed under each degree that it has had, and is taken away under its last.
            if left[v] != core {
                continue;
            }
            for other in graph.contacts(v).iter().map(|contact| contact.other()) {
                if left[other] > core {
                    left[other] -= 1;
                    by_degree[left[other]].push(other);
                }
            }
        }
    }
    left.into_iter().map(|core| core as u64).collect()
}
