//! The score of a lone caller, as it rings more and more strangers, or the same ones again.

use tidewater_model::hash::mix_all;
use tidewater_model::{CallKind, Edge, GivenFields, Time, Window};
use tidewater_suspicion::{ALERT_SCORE, ActivitiesBuilder, Input, Labelled, Model, Network, Start};

/// No count of those whom a subscriber may have rung is seen above this.
const REACH_MAX: u64 = 128;
const CALLER: u64 = 447_400_000_000;
const NOW: Time = 1_800_000_000;

/// Callers 0, 1 and so on, each with so many victims of its own, whom it rings so many times.
fn network(victims: &[u64], weight: u32) -> Network {
    let calls = |(src, &count): (u64, &u64)| {
        (0..count).map(move |nth| Edge { src, dst: (src + 1) << 32 | nth, weight, time: 0 })
    };
    Network::new((0..).zip(victims).flat_map(calls).collect(), &[], &[])
}

/// The score by the number of victims, from 1 to 5,000. Above 128, features change only in steps of 8.
fn scores(model: &Model, weight: u32) -> Vec<(u64, u16)> {
    let victims = (1..REACH_MAX).chain((REACH_MAX..=1_024).step_by(8)).chain([1_025, 2_000, 5_000]);
    let victims = Vec::from_iter(victims);
    let scores = network(&victims, weight).scores(model);
    victims.into_iter().zip(scores).collect()
}

fn assert_never_falls(scores: &[(u64, u16)]) {
    for pair in scores.windows(2) {
        let is_sound = if pair[0].0 < REACH_MAX { pair[0].1 <= pair[1].1 } else { pair[0].1 == pair[1].1 };
        assert!(is_sound, "victims and score: {pair:?}");
    }
}

#[test]
fn a_caller_is_an_alert_by_its_sixteenth_victim_and_stays_one() {
    let scores = scores(&Model::built_in(), 1);
    assert_never_falls(&scores);
    assert!(scores.iter().all(|&(victims, score)| victims < 16 || score >= ALERT_SCORE), "{scores:?}");
}

#[test]
fn a_ring_stays_an_alert_when_strangers_make_all_its_members_too_large_for_triangles() {
    let call = |src, dst, weight| Edge { src, dst, weight, time: 0 };
    for size in [6, 12, 24, 40, 60] {
        let styles = [1, 2, 3, 8].into_iter().flat_map(|rings| [(9, &[][..], rings), (1, &[0, 1], rings)]);
        for (weight, flagged, rings) in styles {
            let scores = [64, 65, 100, 255, 256].map(|contacts| {
                let inside = (0..size).flat_map(|src| (0..src).map(move |dst| call(src, dst, weight)));
                let outside = (0..size)
                    .flat_map(|src| (size - 1..contacts).map(move |nth| call(src, (src + 1) << 32 | nth, rings)));
                Network::new(inside.chain(outside).collect(), flagged, &[]).scores(&Model::built_in())
                    [size as usize / 2]
            });
            assert!(
                scores.iter().all(|&score| score >= ALERT_SCORE),
                "{size} members, {weight} and {rings} calls: {scores:?}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "scores have fallen")]
fn open_bug_the_score_of_a_rings_member_can_drop_at_its_256th_contact() {
    let call = |src, dst, weight| Edge { src, dst, weight, time: 0 };
    let mut falls = Vec::new();
    for (size, others_victims) in [6, 12, 24, 40].into_iter().flat_map(|size| [0, 20, 100, 300].map(|it| (size, it))) {
        for (weight, flagged) in [(9, &[][..]), (3, &[]), (1, &[1, 2]), (9, &[1, 2])] {
            let [before, after] = [255, 256].map(|contacts| {
                let inside = (0..size).flat_map(|src| (0..src).map(move |dst| call(src, dst, weight)));
                let victims = |src| 0..if src == size / 2 { contacts + 1 - size } else { others_victims };
                let outside =
                    (0..size).flat_map(|src| victims(src).map(move |nth| call(src, (src + 1) << 32 | nth, 1)));
                Network::new(inside.chain(outside).collect(), flagged, &[]).scores(&Model::built_in())
                    [size as usize / 2]
            });
            falls.extend((after < before).then(|| before - after));
        }
    }
    assert!(falls.is_empty(), "{} of 64 scores have fallen, by {falls:?}", falls.len());
}

#[test]
fn the_score_of_a_rings_member_does_not_drop_at_its_1025th_contact() {
    let call = |src, dst, weight| Edge { src, dst, weight, time: 0 };
    for (size, others_victims) in [6, 12, 24].into_iter().flat_map(|size| [0, 20, 100, 300].map(|it| (size, it))) {
        for (weight, flagged) in [(9, &[][..]), (1, &[1, 2]), (9, &[1, 2])] {
            let [before, after] = [1_024, 1_025].map(|contacts| {
                let inside = (0..size).flat_map(|src| (0..src).map(move |dst| call(src, dst, weight)));
                let victims = |src| 0..if src == size / 2 { contacts + 1 - size } else { others_victims };
                let outside =
                    (0..size).flat_map(|src| victims(src).map(move |nth| call(src, (src + 1) << 32 | nth, 1)));
                Network::new(inside.chain(outside).collect(), flagged, &[]).scores(&Model::built_in())
                    [size as usize / 2]
            });
            assert!(
                after >= ALERT_SCORE && after + 15 >= before,
                "{size}, {others_victims}, {weight}: {before}, {after}"
            );
        }
    }
}

#[test]
fn a_number_keeps_its_triangles_and_its_contacts_keep_theirs_while_it_rings_strangers() {
    let splits = vec![("triangles", 2); 5];
    let leaves = [[-100; 16], [100; 16]].concat();
    let scores = |version: u32, contacts: u64| {
        let file = serde_json::json!({"version": version, "rounds": [[{"splits": splits, "leaves": leaves}]]});
        let pairs = (1..=contacts).map(|dst| (0, dst)).chain([(1, 2), (2, 3), (3, 1)]);
        let network = Network::new(pairs.map(|(src, dst)| Edge { src, dst, weight: 1, time: 0 }).collect(), &[], &[]);
        network.scores(&file.to_string().parse().unwrap())[..4].to_vec()
    };
    assert_eq!([64, 65, 255].map(|contacts| scores(4, contacts)), [[600; 4]; 3]);
    assert_eq!([64, 65].map(|contacts| scores(3, contacts)), [[600; 4], [400; 4]]);
}

#[test]
fn ringing_each_victim_again_brings_no_fall_back() {
    for weight in [2, 3, 8] {
        assert_never_falls(&scores(&Model::built_in(), weight));
    }
}

/// The score of a caller that rings each victim so many times in one burst, while every `ringing_back`th rings back.
fn score_of_burst(model: &Model, victims: u64, rings: u32, fields: GivenFields, ringing_back: u64) -> u16 {
    let call = |src, dst| Edge { src, dst, weight: 1, time: NOW };
    let mut calls = Vec::from_iter((1..=victims).map(|nth| call(CALLER, CALLER + nth))).repeat(rings as usize);
    calls.extend((1..=victims / ringing_back).map(|nth| call(CALLER + nth, CALLER)));
    score_of_caller(model, calls, fields)
}

fn score_of_caller(model: &Model, calls: Vec<Edge>, fields: GivenFields) -> u16 {
    let mut activities = ActivitiesBuilder::new(Window::new(7 * 86_400), NOW);
    calls.iter().for_each(|&call| activities.add(Input::Call(call, fields.resolve())));
    let activities = activities.finish();
    Network::new(calls, &[], &[]).with_activities(model.costly(), |id| activities.get(id)).scores(model)[0]
}

fn kinds_of_call() -> [GivenFields; 6] {
    let lasting = |seconds| GivenFields { duration: Some(seconds), ..GivenFields::default() };
    let text = GivenFields { kind: Some(CallKind::Sms), ..GivenFields::default() };
    [GivenFields::default(), text, lasting(0), lasting(5), lasting(60), lasting(900)]
}

#[test]
fn a_caller_of_any_kind_loses_no_point_by_ringing_old_or_new_victims_over_days() {
    for fields in kinds_of_call() {
        for (victims, new_each_day) in [16, 24, 40, 150, 600].into_iter().flat_map(|it| [(it, 0), (it, it / 2)]) {
            let of_day = |day: u64| {
                let time = move |nth| NOW - ((5 - day) * 86_400 + mix_all([victims, day, nth]) % 86_400) as Time;
                let called = 1 + day * new_each_day..=victims + day * new_each_day;
                called.map(move |nth| Edge { src: CALLER, dst: CALLER + nth, weight: 1, time: time(nth) })
            };
            let scores = [1, 2, 3, 4, 5, 6]
                .map(|days| score_of_caller(&Model::built_in(), (0..days).flat_map(of_day).collect(), fields));
            assert!(
                scores[0] >= ALERT_SCORE && scores.is_sorted(),
                "{victims} and {new_each_day}, {fields:?}: {scores:?}"
            );
        }
    }
}

#[test]
fn a_caller_of_any_kind_stays_an_alert_however_often_it_rings_its_victims() {
    for fields in kinds_of_call() {
        for victims in [16, 24, 40, 64, 65, 128, 255, 256, 1_024, 1_025, 3_000] {
            let scores = |ringing_back| {
                [1, 2, 3, 4, 8, 20, 130]
                    .map(|rings| score_of_burst(&Model::built_in(), victims, rings, fields, ringing_back))
            };
            let alone = scores(u64::MAX);
            assert!(alone[0] >= ALERT_SCORE && alone.is_sorted(), "{victims} victims, {fields:?}: {alone:?}");
            let rung_back = scores(20);
            let are_alerts = rung_back.map(|score| score >= ALERT_SCORE);
            assert!(are_alerts.is_sorted(), "{victims} victims, some ringing back, {fields:?}: {rung_back:?}");
        }
    }
}

#[test]
fn training_cannot_teach_that_the_largest_callers_are_honest() {
    for (fraud_victims, lawful_victims) in [(20, 40), (150, 300)] {
        let victims = [[fraud_victims; 40].as_slice(), &[lawful_victims; 10]].concat();
        let model =
            Labelled::new(network(&victims, 1), |id| id < 40).tune(&Model::built_in(), Start::Trees, &|| {}).unwrap();
        assert_ne!(model, Model::built_in());
        let scores = scores(&model, 1);
        assert_never_falls(&scores);
        assert!(scores.last().is_some_and(|&(_, score)| score >= ALERT_SCORE), "{scores:?}");
    }
}

#[test]
fn the_model_of_release_0_1_0_keeps_its_digest_and_its_falls() {
    let model: Model = include_str!("model-0.1.0.json").parse().unwrap();
    assert_eq!(model.digest(), "bebfba96210daf5dad0ff69a7639a2eb62dd06f690095da4e74b449a3bf72856");
    assert_eq!(network(&[17, 18, 543, 544], 1).scores(&model)[..4], [549, 477, 603, 411]);
}
