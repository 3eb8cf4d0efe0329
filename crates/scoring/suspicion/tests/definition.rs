//! What training computes is what the definition says, and the built-in model finds fraud that it never saw.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::hash::{mix, mix_all};
use tidewater_model::{Change, Edge};
use tidewater_programs::plain;
use tidewater_reference::{self as reference, Graph, Trees, suspicion};
use tidewater_suspicion::{ALERT_SCORE, Labelled, Model, Network, Suspicion};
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

/// The built-in trees, without bridges.
fn version_4() -> String {
    Model::built_in().encode().replacen(r#""version":5"#, r#""version":4"#, 1)
}

/// The built-in trees for calls without fields.
fn version_3() -> String {
    let mut file: serde_json::Value = Model::built_in().encode().parse().expect("a model is JSON");
    file["version"] = 3.into();
    for trees in file["rounds"].as_array_mut().into_iter().flatten().filter_map(|round| round.as_array_mut()) {
        trees.retain_mut(|tree| tree["fields"].take() != true);
    }
    file.to_string()
}

/// The same, with nobody above the splits that the caps of version 4 put out of reach.
fn version_3_with_caps() -> String {
    let kinds = ["all.contacts", "warm.contacts", "heavy.contacts", "open.contacts", "cold_out.contacts"];
    let mut file = version_3();
    for name in kinds.into_iter().chain(["warm_out", "unknit", "unclosed", "unsuspected"]) {
        for threshold in 128..255 {
            file = file.replace(&format!("[\"{name}\",{threshold}]"), &format!("[\"{name}\",255]"));
        }
    }
    file
}

/// A society with hubs of every kind: ring members and strangers, who call and are called, and who know each other.
///
/// With `calls_back`, everyone with 65 to 255 contacts is called by all of them, so that both versions take the same
/// subscribers for busy.
fn society_with_hubs(seed: u64, calls_back: bool) -> Vec<Change> {
    let Society { mut edges, flags, rings, .. } = Society::new(3_000, seed, None).expect("the size is allowed");
    let people = Vec::from_iter(BTreeSet::from_iter(edges.iter().map(|edge| edge.src)));
    let hubs = Vec::from_iter(rings.iter().flatten().take(4).copied().chain(0..5));
    for (number, &hub) in (0..).zip(&hubs) {
        let draw = |what: u64, nth: u64| mix_all([seed, hub, what, nth]);
        let others = (0..1_000 + 400 * number).map(|nth| (nth, people[draw(0, nth) as usize % people.len()]));
        for (nth, other) in others.chain((0..).zip(hubs.iter().copied().step_by(2))) {
            let (src, dst) = if draw(1, nth) % 16 < number.pow(2) / 4 { (other, hub) } else { (hub, other) };
            let weight = if hubs.contains(&other) || draw(2, nth) % 40 < number { 1 + draw(3, nth) % 20 } else { 1 };
            edges.push(Edge { src, dst, weight: weight as u32, time: 0 });
        }
    }
    let mut contacts = BTreeMap::<u64, BTreeSet<u64>>::new();
    for (own, other) in edges.iter().flat_map(|edge| [(edge.src, edge.dst), (edge.dst, edge.src)]) {
        contacts.entry(own).or_default().insert(other);
    }
    for (dst, callers) in
        contacts.into_iter().filter(|(_, contacts)| calls_back && (65..=255).contains(&contacts.len()))
    {
        edges.extend(callers.into_iter().map(|src| Edge { src, dst, weight: 1, time: 0 }));
    }
    let marks = flags.into_iter().chain([0]).map(Change::Flag).chain([Change::Clear(1)]);
    edges.into_iter().map(Change::Insert).chain(marks).collect()
}

#[test]
fn the_program_training_and_the_reference_agree_on_hubs_and_versions_differ_only_by_hubs_caps_and_who_is_busy() {
    for (seed, calls_back) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let changes = society_with_hubs(seed, calls_back);
        let mut graph = Graph::new(None);
        changes.iter().for_each(|&change| graph.change(change));
        let (graph, plain_graph) = (graph.snapshot(), plain::Graph::of(changes));
        let flagged = graph.vertices().iter().zip(graph.flagged()).filter(|(_, is)| **is).map(|(&id, _)| id);
        let network = Network::new(graph.edges().to_vec(), &Vec::from_iter(flagged), &[1]);

        let [_, old, new, _] =
            [version_3(), version_3_with_caps(), version_4(), Model::built_in().encode()].map(|file| {
                let expected = reference::Program::Suspicion(Trees::parse(&file).unwrap()).run(&graph);
                let model: Model = file.parse().unwrap();
                assert!(network.scores(&model).into_iter().map(u64::from).eq(expected.rows().map(|(_, row)| row[1])));
                let found = plain::run(&Suspicion::new(model), &plain_graph).unwrap();
                assert!(found.rows.values().zip(expected.rows()).all(|(found, (_, row))| found.starts_with(row)));
                assert!(found.ranking.iter().copied().eq(expected.ranking()));
                found
            });
        let changed = old.rows.values().zip(new.rows.values()).filter(|(old, new)| old[..5] != new[..5]);
        let changed = Vec::from_iter(changed.map(|(&[.., unscored], _)| unscored));
        let are_all_hubs = changed.iter().all(|&unscored| unscored == 1);
        assert!(changed.len() >= 2 && are_all_hubs == calls_back, "seed {seed}: {changed:?}");
        assert!(!calls_back || old.ranking == new.ranking, "seed {seed}");
    }
}

#[test]
fn no_alert_ends_because_a_number_becomes_a_hub() {
    let call = |src, dst, weight| Edge { src, dst, weight, time: 0 };
    // Number 0 is one of a ring, of whose members the first so many have this many contacts.
    let score = |size: u64, callers: u64, contacts: u64, flagged: &[u64]| {
        let inside = (0..size).flat_map(|src| (0..src).map(move |dst| call(src, dst, 9)));
        let victims = |src| 0..if src < callers { contacts + 1 - size } else { 200 };
        let outside = (0..size).flat_map(|src| victims(src).map(move |nth| call(src, (src + 1) << 32 | nth, 1)));
        Network::new(inside.chain(outside).collect(), flagged, &[]).scores(&Model::built_in())[0]
    };
    for (size, callers, flagged) in [(1, 1, &[0][..]), (12, 1, &[]), (12, 1, &[3, 4]), (12, 12, &[]), (4, 4, &[])] {
        let scores = [1_024, 1_025, 5_000].map(|contacts| score(size, callers, contacts, flagged));
        assert!(scores.iter().all(|&it| it >= ALERT_SCORE), "{callers} of {size}, with flags {flagged:?}: {scores:?}");
    }
    assert_eq!([1_024, 1_025, 5_000].map(|contacts| score(1, 1, contacts, &[])), [599; 3]);
}

#[test]
fn the_built_in_model_finds_the_rest_of_flagged_rings() {
    let recall = |seed| {
        let world = World::new(workload::Model::new(60_000, seed)).unwrap();
        let network = Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]);
        Labelled::new(network, |id| world.ring_of(id).is_some()).quality(&Model::built_in()).with_flag.found.unwrap()
    };
    // A network has only a few rings, so one of them moves its recall by a tenth.
    let recalls = Vec::from_iter((1..=8).map(recall));
    assert!(recalls[0] > 0.85 && recalls.iter().sum::<f64>() / 8.0 > 0.9, "{recalls:?}");
}
