//! The references against answers worked out elsewhere.

use tidewater_model::{Change, Edge};
use tidewater_reference::{Graph, Program, RANK_ONE, Snapshot, cdlp, fraud, pagerank};

fn graph(edges: impl IntoIterator<Item = (u64, u64, u32)>, flagged: &[u64]) -> Snapshot {
    let mut graph = Graph::new(None);
    for (src, dst, weight) in edges {
        graph.change(Change::Insert(Edge { src, dst, weight, time: 0 }));
    }
    flagged.iter().for_each(|&id| graph.change(Change::Flag(id)));
    graph.snapshot()
}

#[test]
fn fraud_gives_the_published_test_vector() {
    let first_ring = [(1, 2, 4), (2, 1, 1), (2, 3, 2), (3, 1, 1), (1, 4, 3), (3, 4, 1)];
    let second_ring = [(4, 5, 1), (5, 6, 9), (6, 7, 2), (7, 5, 1)];
    let results = Program::Fraud.run(&graph(first_ring.into_iter().chain(second_ring), &[1, 6, 9]));
    let column = |index: usize| results.rows().map(|(_, row)| row[index]).collect::<Vec<_>>();
    assert_eq!(column(0), [1, 1, 1, 1, 5, 5, 5, 9]);
    assert_eq!(column(1), [1000, 64, 36, 64, 64, 1000, 64, 1000]);
    assert_eq!(column(2), [1000, 217, 189, 178, 136, 1000, 161, 1000]);
    assert_eq!(results.ranking().collect::<Vec<_>>(), [[1, 153, 4, 1, 16, 17], [5, 97, 3, 1, 10, 11]]);
}

#[test]
fn the_busy_keep_only_repeated_contacts_and_hubs_keep_none() {
    let risk_spreads = |degree: u64, calls: u32| {
        fraud(&graph((1..=degree).map(|contact| (0, contact, calls)), &[0])).subscribers[1].risk > 0
    };
    assert!(risk_spreads(64, 1) && !risk_spreads(65, 2));
    assert!(risk_spreads(1024, 3) && !risk_spreads(1025, 9));
}

#[test]
fn in_cdlp_a_neighbour_linked_both_ways_votes_twice() {
    assert_eq!(cdlp(&graph([(5, 1, 9), (5, 7, 1), (7, 5, 1)], &[8]), 1), [5, 7, 5, 8]);
}

#[test]
fn pagerank_shares_dangling_rank_among_all() {
    let ranks = pagerank(&graph([(1, 2, 1)], &[]), 1);
    let as_float = |rank: u64| rank as f64 / RANK_ONE as f64 / 2.0;
    assert!((as_float(ranks[0]) - 0.2875).abs() < 1e-7 && (as_float(ranks[1]) - 0.7125).abs() < 1e-7);
    assert!(pagerank(&graph([], &[]), 3).is_empty());
}
