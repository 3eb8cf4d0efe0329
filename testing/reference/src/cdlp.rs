//! Community detection by label propagation, as LDBC Graphalytics defines it.

use std::cmp::Reverse;

use tidewater_model::VertexId;

use crate::Snapshot;

/// Each vertex's label. Every edge at a vertex, in or out, casts one vote, and the smallest label wins a draw.
pub fn cdlp(graph: &Snapshot, rounds: usize) -> Vec<VertexId> {
    let mut labels = graph.vertices().to_vec();
    for _ in 0..rounds {
        labels = graph.for_each_vertex(|v| {
            let mut votes = Vec::with_capacity(2 * graph.contacts(v).len());
            for contact in graph.contacts(v) {
                let edges = [contact.weight_out, contact.weight_in].into_iter().filter(|&weight| weight > 0);
                votes.extend(edges.map(|_| labels[contact.other()]));
            }
            votes.sort_unstable();
            let winner = votes.chunk_by(|a, b| a == b).max_by_key(|same| (same.len(), Reverse(same[0])));
            winner.map_or(labels[v], |same| same[0])
        });
    }
    labels
}
