//! PageRank as LDBC Graphalytics defines it, in fixed point so that the order of a sum cannot matter.

use crate::Snapshot;

/// The rank that every vertex starts with. Graphalytics' value is `rank / RANK_ONE / vertices`.
pub const RANK_ONE: u64 = 1 << 24;

/// Each vertex's rank, with a damping factor of 0.85.
pub fn pagerank(graph: &Snapshot, rounds: usize) -> Vec<u64> {
    let count = graph.vertices().len();
    let out =
        graph.for_each_vertex(|v| graph.contacts(v).iter().filter(|contact| contact.weight_out > 0).count() as u64);
    let mut ranks = vec![RANK_ONE; count];
    for _ in 0..rounds {
        let dangling: u128 = (0..count).filter(|&v| out[v] == 0).map(|v| u128::from(ranks[v])).sum();
        let share = |u: usize| u128::from((ranks[u] + out[u] / 2) / out[u]);
        ranks = graph.for_each_vertex(|v| {
            let callers = graph.contacts(v).iter().filter(|contact| contact.weight_in > 0);
            let received = callers.map(|contact| share(contact.other())).sum::<u128>() + dangling / count as u128;
            ((15 * u128::from(RANK_ONE) + 85 * received + 50) / 100) as u64
        });
    }
    ranks
}
