//! What training computes is what the definition says, and the built-in model finds fraud that it never saw.

use tidewater_model::Change;
use tidewater_model::hash::mix;
use tidewater_reference::{Graph, Trees, suspicion};
use tidewater_suspicion::{Labelled, Model, Network};
use tidewater_workload::{self as workload, Share, World};

fn world(subscribers: u32, seed: u64, varied: bool) -> World {
    World::new(workload::Model { varied, ..workload::Model::new(subscribers, seed) }).expect("the size is allowed")
}

#[test]
fn scores_equal_the_reference() {
    for seed in 0..4 {
        let world = world(6_000, seed, true);
        // Some rows come twice, as they may in a file.
        let edges: Vec<_> = world.base(Share::WHOLE).chain(world.base(Share::WHOLE).step_by(7)).collect();
        let flagged = world.flags(Share::WHOLE);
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
    let world = world(150_000, 1, false);
    let labelled =
        Labelled::new(Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]), |id| {
            world.ring_of(id).is_some()
        });
    let recall = labelled.held_out_quality(&Model::built_in()).with_flag;
    assert!(recall.found > Some(0.5), "{recall:?}");
}
