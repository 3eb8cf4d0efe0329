//! The program, training and the reference agree on the features that come from the fields of calls.

use serde_json::json;
use tidewater_model::hash::{Map, mix_all};
use tidewater_model::{Activity, CallKind, Change, Edge, GivenFields, Window};
use tidewater_programs::{HANDSET_USERS_MAX, plain};
use tidewater_reference::{self as reference, Graph, Snapshot, Trees};
use tidewater_suspicion::{Model, Network, Suspicion};

const WEEK: u32 = 7 * 86_400;
const START: u32 = 1_800_000_000;

/// One graph, as each of the three takes it.
struct Scene {
    snapshot: Snapshot,
    plain: plain::Graph,
    network: Network,
}

impl Scene {
    fn new(mut calls: Vec<(Edge, GivenFields)>, flagged: &[u64], cleared: &[u64]) -> Self {
        calls.sort_by_key(|(call, _)| call.time);
        let marks = flagged.iter().copied().map(Change::Flag).chain(cleared.iter().copied().map(Change::Clear));
        let mut graph = Graph::new(Some(WEEK));
        calls.into_iter().for_each(|(call, given)| graph.insert(call, given.resolve()));
        marks.clone().for_each(|mark| graph.change(mark));
        let snapshot = graph.snapshot();
        let window = Window::new(WEEK);
        let packed = Map::from_iter(snapshot.activities().iter().map(|(&id, it)| (id, it.pack(id, window))));
        let plain = plain::Graph::of(snapshot.edges().iter().copied().map(Change::Insert).chain(marks))
            .with_activities(window, |id| packed.get(&id).cloned());
        let activity = |id| packed.get(&id).map(|bytes| Activity::new(id, window, bytes)).unwrap_or_default();
        let network = Network::new(snapshot.edges().to_vec(), flagged, cleared);
        Self {
            network: network.with_activities(&"1+88216".parse().expect("these are prefixes"), activity),
            snapshot,
            plain,
        }
    }

    /// The scores under a model, on which all three must agree.
    fn scores(&self, file: &str) -> Vec<u16> {
        let expected = reference::Program::Suspicion(Trees::parse(file).expect("it is a model")).run(&self.snapshot);
        let model: Model = file.parse().expect("it is a model");
        assert_eq!(model.encode().parse::<Model>().ok().as_ref(), Some(&model));
        let scores = self.network.scores(&model);
        assert!(scores.iter().copied().map(u64::from).eq(expected.rows().map(|(_, row)| row[1])), "{file:.300}");
        let found = plain::run(&Suspicion::new(model), &self.plain).expect("its rows fit");
        assert!(found.rows.values().zip(expected.rows()).all(|(found, (_, row))| found.starts_with(row)));
        scores
    }
}

fn number(person: u64) -> u64 {
    [44_000_000, 44_000_000, 44_000_000, 44_000_000, 33_000_000, 882_160_000][person as usize % 6] + person
}

/// Callers of very different habits, of whom the first is a hub and some give no fields or only some.
fn varied() -> Scene {
    let calls = (0..400).flat_map(|person| {
        let habit = move |what: u64, count: u64| mix_all([person, what]) % count;
        (0..if person == 0 { 3_000 } else { 1 << habit(0, 8) }).map(move |nth| {
            let draw = |what: u64, count: u64| mix_all([person, what, nth]) % count;
            let time = START + (habit(1, 400_000) + draw(1, 2_500 << habit(2, 8))) as u32;
            let dst = number(if person == 0 { nth } else { person + 1 + draw(2, 12) });
            let given = GivenFields {
                duration: (habit(3, 9) > 0).then(|| draw(3, 1 << draw(4, 13))),
                kind: (draw(5, 8) < habit(4, 4)).then_some(CallKind::Sms),
                answered: None,
                imei: Some(habit(5, 1 << habit(6, 14)) + draw(6, 1 << habit(7, 3).pow(2))),
                cell: Some(draw(7, 1 + habit(8, 12))),
            };
            let given = if person % 10 == 9 { GivenFields::default() } else { given };
            (Edge { src: number(person), dst, weight: 1, time }, given)
        })
    });
    let every = |first, step| Vec::from_iter((first..400).step_by(step).map(number));
    Scene::new(calls.collect(), &every(2, 14), &every(1, 28))
}

/// A model whose last round gives each subscriber 500 and the value of one feature, after one that makes suspects of some.
fn model_that_shows(feature: &str) -> String {
    let tree = |name: &str, first: u32, points: u32| {
        let leaves = Vec::from_iter((0..32_u32).map(|leaf| points * leaf.count_ones()));
        json!({"splits": Vec::from_iter((first..first + 5).map(|it| (name, it))), "leaves": leaves})
    };
    let prior = json!({"splits": vec![("level", 0); 5], "leaves": vec![-400; 32]});
    let last = Vec::from_iter((0..255).step_by(5).map(|first| tree(feature, first, 1)));
    json!({"version": 4, "costly": "1+88216", "rounds": [vec![prior, tree("cells", 0, 100)], last]}).to_string()
}

#[test]
fn every_feature_has_the_value_of_the_reference() {
    let scene = varied();
    for feature in reference::features_of_fields() {
        let scores = scene.scores(&model_that_shows(feature));
        assert!(scores.contains(&500) && scores.iter().any(|&score| score > 500), "{feature} never varies");
    }
}

#[test]
fn scores_are_those_of_the_reference_with_any_number_of_rounds() {
    let scene = varied();
    for rounds in 1..=5 {
        let scores = scene.scores(&reference::model_of_every_field(rounds, rounds));
        assert!(scores.iter().any(|&score| score < 192) && scores.iter().any(|&score| score >= 384));
    }
    scene.scores(&Model::built_in().with_costly("1+88216".parse().unwrap()).encode());
}

#[test]
fn a_handset_with_too_many_users_is_shared_with_nobody() {
    let score = |users: usize| {
        let given = GivenFields { imei: Some(7), cell: Some(1), ..GivenFields::default() };
        let calls = (0..users as u64).map(|src| (Edge { src, dst: src + 9_000, weight: 1, time: START }, given));
        Scene::new(calls.collect(), &[], &[]).scores(&model_that_shows("handset_sims"))[0]
    };
    assert_eq!([1, 2, 18, HANDSET_USERS_MAX, HANDSET_USERS_MAX + 1].map(score), [500, 501, 516, 563, 500]);
}

#[test]
fn a_model_of_release_0_1_0_sees_no_fields() {
    let scene = varied();
    let file = include_str!("model-0.1.0.json");
    let without = scene.network.clone().with_activities(&Default::default(), |_| Activity::default());
    assert_eq!(scene.scores(file), without.scores(&file.parse().unwrap()));
}

/// The number that a crew rings hovers about the level of a suspect, and a flag on a member moves it either way.
#[test]
fn a_crew_that_rings_one_number_is_one_ring_whichever_members_are_flagged() {
    let file = Model::built_in().with_costly("1+88216".parse().unwrap()).encode();
    let given = GivenFields { duration: Some(1_500), ..GivenFields::default() };
    for (size, calls) in [3, 6, 12].into_iter().flat_map(|size| [8, 30].map(|calls| (size, calls))) {
        let call = |src, nth: u32| (Edge { src, dst: 882_160_000, weight: 1, time: START - 900 * nth }, given);
        let members = Vec::from_iter((0..size).map(|nth| 44_000_000 + nth));
        for flags in 0..3 {
            let calls = members.iter().flat_map(|&src| (0..calls).map(move |nth| call(src, nth)));
            let scene = Scene::new(calls.collect(), &members[..flags], &[]);
            scene.scores(&file);
            let found = plain::run(&Suspicion::new(file.parse().unwrap()), &scene.plain).unwrap();
            let labels = Vec::from_iter(members.iter().map(|member| found.rows[member][0]));
            let is_one_ring = found.ranking.len() == 1 && labels.iter().all(|&label| label == labels[0]);
            assert!(is_one_ring, "{size} members and {flags} flags: {labels:?}");
        }
    }
}
