//! What training computes is what the definition says, and the built-in model finds fraud that it never saw.

use tidewater_model::hash::mix;
use tidewater_model::{Change, Edge};
use tidewater_reference::{Graph, Trees, suspicion};
use tidewater_suspicion::{Labelled, Model, Network};
use tidewater_workload::{self as workload, Share, Society, World};

#[test]
fn scores_equal_the_reference() {
    for seed in 0..4 {
        let Society { edges, flags: mut flagged, .. } = Society::new(4_000, seed, None).unwrap();
        // Some rows come twice, as they may in a file. About half of one ring is crowded.
        let mut edges = Vec::from_iter(edges.iter().chain(edges.iter().step_by(7)).copied());
        let pairs = (0..160).flat_map(|src| (0..src).map(move |dst| Edge { src, dst, weight: 4, time: 0 }));
        edges.extend(pairs.filter(|edge| !mix(edge.src << 8 | edge.dst).is_multiple_of(5)));
        flagged.extend(0..9);
        let cleared: Vec<_> = edges.iter().map(|edge| edge.src).filter(|&id| mix(id).is_multiple_of(20)).collect();
        let mut graph = Graph::new(None);
        edges.iter().for_each(|&edge| graph.change(Change::Insert(edge)));
        flagged.iter().for_each(|&id| graph.change(Change::Flag(id)));
        cleared.iter().for_each(|&id| graph.change(Change::Clear(id)));

        let expected = suspicion(&graph.snapshot(), &Trees::built_in());
        let scores = Network::new(edges, &flagged, &cleared).scores(&Model::built_in());
        assert!(scores.iter().any(|&score| score > 0));
        assert!(scores.into_iter().map(u64::from).eq(expected.iter().map(|it| it.score)), "seed {seed}");
    }
}

#[test]
fn the_built_in_model_finds_the_rest_of_flagged_rings() {
    let world = World::new(workload::Model::new(60_000, 1)).unwrap();
    let labelled =
        Labelled::new(Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]), |id| {
            world.ring_of(id).is_some()
        });
    let recall = labelled.quality(&Model::built_in()).with_flag;
    assert!(recall.found > Some(0.85), "{recall:?}");
}
