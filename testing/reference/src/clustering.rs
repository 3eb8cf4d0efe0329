//! The local clustering coefficient, as LDBC Graphalytics defines it.

use crate::Snapshot;

/// A coefficient of 1.
pub const CLUSTERING_ONE: u64 = 1_000_000_000_000;

/// For each vertex, the edges among its n neighbours over n(n - 1), rounded down, or 0 if it has fewer than two.
pub fn clustering(graph: &Snapshot) -> Vec<u64> {
    let between = |a: usize, b: usize| {
        let contacts = graph.contacts(a);
        contacts.binary_search_by_key(&b, |contact| contact.other()).ok().map(|found| contacts[found])
    };
    graph.for_each_vertex(|v| {
        let neighbours = graph.contacts(v);
        // Going through the shorter of two lists keeps a hub from costing its degree for each of its neighbours.
        let edges_from = |a: usize| {
            let shorter = if graph.contacts(a).len() < neighbours.len() { graph.contacts(a) } else { neighbours };
            let is_called = |b: usize| between(a, b).is_some_and(|contact| contact.weight_out > 0);
            shorter.iter().filter(|b| between(v, b.other()).is_some() && is_called(b.other())).count() as u128
        };
        match neighbours.len() as u128 {
            0 | 1 => 0,
            n => {
                let edges: u128 = neighbours.iter().map(|a| edges_from(a.other())).sum();
                (edges * u128::from(CLUSTERING_ONE) / (n * (n - 1))) as u64
            }
        }
    })
}
