//! Training learns what it is told, and its report claims no more than it has learned.

use tidewater_model::hash::mix;
use tidewater_model::{Edge, VertexId};
use tidewater_suspicion::{
    ALERT_SCORE, Evidence, Input, Labelled, Method, Model, ModelError, Network, Passes, Signs, Start,
};
use tidewater_workload::{self as workload, Share, World};

const PEOPLE: u64 = 6_000;

/// Ordinary people in circles of twelve, and groups with numbers of their own.
struct Scene {
    edges: Vec<Edge>,
    next_id: VertexId,
    draws: u64,
}

impl Scene {
    fn new(seed: u64) -> Self {
        let mut scene = Self { edges: Vec::new(), next_id: PEOPLE, draws: mix(seed) };
        for person in (0..3 * PEOPLE).map(|contact| contact / 3) {
            let (other, calls) = (person / 12 * 12 + scene.below(12), 1 + scene.below(4));
            scene.call(person, other, calls);
        }
        scene
    }

    fn below(&mut self, count: u64) -> u64 {
        self.draws = self.draws.wrapping_add(1);
        mix(self.draws) % count
    }

    fn call(&mut self, src: VertexId, dst: VertexId, calls: u64) {
        self.edges.push(Edge { src, dst, weight: calls as u32, time: 0 });
    }

    fn group(&mut self, size: u64, density_percent: u64, calls: u64, strangers: u64) -> Vec<VertexId> {
        let members = Vec::from_iter(self.next_id..self.next_id + size);
        self.next_id += size;
        for &src in &members {
            for &dst in &members {
                if self.below(100) < density_percent {
                    self.call(src, dst, calls);
                }
            }
            for _ in 0..strangers {
                let stranger = self.below(PEOPLE);
                self.call(src, stranger, 1);
            }
        }
        members
    }
}

fn alerts(network: &Network, model: &Model, among: &[VertexId]) -> usize {
    let scores = network.ids().iter().zip(network.scores(model));
    scores.filter(|(id, score)| *score >= ALERT_SCORE && among.contains(id)).count()
}

#[test]
fn the_report_shows_chance_when_a_coin_chooses_the_fraud() {
    let precision = |seed| {
        let (mut scene, mut fraud) = (Scene::new(seed), Vec::new());
        for number in 0..100 {
            let [size, density, calls, strangers] = [25, 60, 7, 30].map(|count| scene.below(count));
            let members = scene.group(15 + size, 30 + density, 1 << calls, strangers);
            if number % 2 == 0 {
                fraud.extend(members);
            }
        }
        let labelled = Labelled::new(Network::new(scene.edges, &[], &[]), |id| fraud.binary_search(&id).is_ok());
        labelled.trial(&Model::built_in(), Start::Trees, &|| {}).unwrap().alert_precision.unwrap()
    };
    let precisions = [0, 1, 2].map(precision);
    assert!(precisions.iter().sum::<f64>() / 3.0 < 0.7, "{precisions:?}");
}

#[test]
fn cleared_numbers_teach_and_earn_the_model_no_credit() {
    // Rings and call centres differ only in how often their members call each other.
    let week = |seed| {
        let mut scene = Scene::new(seed);
        let [fraud, agents] = [4, 40].map(|calls| Vec::from_iter((0..20).flat_map(|_| scene.group(14, 60, calls, 70))));
        (scene.edges, fraud, agents)
    };
    let (edges, fraud, cleared) = week(1);
    let labelled = Labelled::new(Network::new(edges, &[], &cleared), |id| fraud.contains(&id));
    let built_in = labelled.quality(&Model::built_in());
    assert!(built_in.alert_precision < Some(0.8), "{built_in:?}");

    let (edges, _, agents) = week(2);
    let next = Network::new(edges, &[], &[]);
    assert!(alerts(&next, &Model::built_in(), &agents) > agents.len() / 2);
    assert!(
        alerts(&next, &labelled.tune(&Model::built_in(), Start::Trees, &|| {}).unwrap(), &agents) < agents.len() / 10
    );
}

#[test]
fn hubs_are_learned_from() {
    // Fraud rings each stranger twice and lawful mass callers once, which no subscriber below a hub's size does.
    let week = |seed| {
        let mut scene = Scene::new(seed);
        let [fraud, lawful] = [2, 1].map(|calls| {
            let hubs = scene.group(12, 0, 0, 0);
            for &hub in &hubs {
                let first = scene.below(PEOPLE - 1_100);
                (first..first + 1_100).for_each(|stranger| scene.call(hub, stranger, calls));
            }
            hubs
        });
        (Network::new(scene.edges, &[], &[]), fraud, lawful)
    };
    let (network, fraud, _) = week(1);
    let model =
        Labelled::new(network, |id| fraud.contains(&id)).tune(&Model::built_in(), Start::Trees, &|| {}).unwrap();
    let (next, fraud, lawful) = week(2);
    assert_eq!(alerts(&next, &Model::built_in(), &lawful), 12);
    assert_eq!([&fraud, &lawful].map(|hubs| alerts(&next, &model, hubs)), [12, 0]);
}

/// Rings of one style, of which two in three have four flags, and clubs of another. Returns the members of the rings
/// without a flag, the flags, and the clubs.
fn rings_and_clubs(scene: &mut Scene) -> (Vec<VertexId>, Vec<VertexId>, Vec<Vec<VertexId>>) {
    let rings = Vec::from_iter((0..30).map(|_| scene.group(12, 50, 3, 2)));
    let flags = rings[..20].iter().flat_map(|ring| &ring[..4]).copied().collect();
    (rings[20..].concat(), flags, (0..24).map(|_| scene.group(40, 50, 20, 2)).collect())
}

#[test]
fn flags_alone_teach_the_shape_of_rings_that_have_none() {
    let mut scene = Scene::new(1);
    let (unflagged, flags, clubs) = rings_and_clubs(&mut scene);
    let network = Network::new(scene.edges, &flags, &[]);
    let (evidence, built_in) = (Evidence::from(network.clone()), Model::built_in());
    let signs = evidence.trial(&built_in, &|| {}).unwrap();
    assert!(!Signs::doubt_second_pass(&signs), "{signs:#?}");
    let model = evidence.tune(&built_in, Signs::choose(&signs), &|| {}).unwrap();
    assert!(alerts(&network, &built_in, &unflagged) < unflagged.len() / 4);
    assert!(alerts(&network, &model, &unflagged) > unflagged.len() * 3 / 4);
    assert_eq!(alerts(&network, &model, &clubs.concat()), 0);
}

#[test]
fn ruin_by_flagged_look_alikes_shows_in_the_trial_and_a_review_cures_it() {
    let mut scene = Scene::new(1);
    let (unflagged, mut flags, clubs) = rings_and_clubs(&mut scene);
    flags.extend(clubs[..20].iter().flat_map(|club| &club[..3]));
    let (network, built_in) = (Network::new(scene.edges.clone(), &flags, &[]), Model::built_in());
    let (evidence, unflagged_clubs) = (Evidence::from(network.clone()), clubs[20..].concat());
    let ruined = evidence.tune(&built_in, Passes::Both, &|| {}).unwrap();
    assert!(alerts(&network, &ruined, &unflagged_clubs) > unflagged_clubs.len() / 2);
    let signs = evidence.trial(&built_in, &|| {}).unwrap();
    assert!(Signs::doubt_second_pass(&signs), "{signs:#?}");
    let changes = evidence.alert_changes(&built_in, &ruined);
    assert!(changes.are_many() && changes.added > unflagged_clubs.len() as f64 / 2.0, "{changes:?}");
    assert!(!evidence.alert_changes(&built_in, &built_in).are_many());

    // An analyst clears the new alerts that are in clubs, and then the flags there.
    let reviewed = evidence.new_alerts(&built_in, &ruined).into_iter().map(|alert| alert.subscriber);
    let cleared = Vec::from_iter(reviewed.chain(flags.iter().copied()).filter(|&id| id >= clubs[0][0]));
    let cured =
        Evidence::from(Network::new(scene.edges, &flags, &cleared)).tune(&built_in, Passes::Both, &|| {}).unwrap();
    assert_eq!(alerts(&network, &cured, &unflagged_clubs), 0);
    assert!(alerts(&network, &cured, &unflagged) > unflagged.len() * 3 / 4);
}

/// The calls and the flags of rings, clubs and offices, and the 440 unflagged staff of the offices.
fn flagged_offices(seed: u64) -> (Vec<Edge>, Vec<VertexId>, Vec<VertexId>) {
    let mut scene = Scene::new(seed);
    let (_, mut flags, _) = rings_and_clubs(&mut scene);
    // They are wired exactly as the rings are, and each has one flag.
    let offices = Vec::from_iter((0..40).map(|_| scene.group(12, 50, 3, 2)));
    flags.extend(offices.iter().map(|office| office[0]));
    let staff = Vec::from_iter(offices.iter().flat_map(|office| &office[1..]).copied());
    (scene.edges, flags, staff)
}

/// Trains on offices with mistaken flags. Returns the passes that the trial chooses, and how many of the 440 staff are alerts
/// before the first pass, after it, and after a review.
fn train_on_flagged_offices(seed: u64) -> Result<(Passes, [usize; 3]), ModelError> {
    let (edges, flags, staff) = flagged_offices(seed);
    let (network, built_in) = (Network::new(edges.clone(), &flags, &[]), Model::built_in());
    let evidence = Evidence::from(network.clone());
    let passes = Signs::choose(&evidence.trial(&built_in, &|| {})?);
    let model = evidence.tune(&built_in, Passes::First, &|| {})?;

    let reviewed = evidence.new_alerts(&built_in, &model).into_iter().map(|alert| alert.subscriber);
    let cleared = Vec::from_iter(reviewed.filter(|id| staff.contains(id)));
    let cured = Evidence::new(edges, &flags, &cleared).tune(&built_in, Passes::First, &|| {})?;
    Ok((passes, [&built_in, &model, &cured].map(|model| alerts(&network, model, &staff))))
}

#[test]
fn a_second_pass_that_flagged_offices_mislead_is_dropped_and_the_review_alone_helps() {
    let (passes, [untrained, trained, reviewed]) = train_on_flagged_offices(1).unwrap();
    assert_eq!(passes, Passes::First);
    assert!(trained < untrained && reviewed < trained && reviewed < 440 / 20, "{untrained}, {trained}, {reviewed}");
}

#[test]
fn no_clearance_raises_anybodys_score() {
    for (seed, passes) in [(5, Passes::First), (6, Passes::Both)] {
        let (edges, flags, staff) = flagged_offices(seed);
        let network = Network::new(edges.clone(), &flags, &[]);
        let [trained, after_one, after_many] = [0, 1, 30].map(|count| {
            let cleared = Vec::from_iter(staff.iter().copied().step_by(11).take(count));
            network.scores(
                &Evidence::new(edges.clone(), &flags, &cleared).tune(&Model::built_in(), passes, &|| {}).unwrap(),
            )
        });
        assert!(after_many != trained, "seed {seed}: the clearances have taught nothing");
        for reviewed in [after_one, after_many] {
            assert_eq!(
                reviewed.iter().zip(&trained).filter(|(after, before)| after > before).count(),
                0,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn flagged_numbers_without_calls_are_not_learned_from() {
    let mut scene = Scene::new(1);
    let (_, mut flags, _) = rings_and_clubs(&mut scene);
    let with_calls = flags.len();
    flags.extend(1_000_000..1_000_200);
    let read = |visit: &mut dyn FnMut(Input)| {
        scene.edges.iter().copied().map(Input::from).for_each(visit);
        Ok::<_, ()>(())
    };
    assert_eq!(Evidence::sample(10_000, [&flags, &[]], None, read).unwrap().counts()[1], with_calls);
    assert_eq!(Evidence::new(scene.edges, &flags, &[]).counts()[1], with_calls);
}

#[test]
fn flags_that_a_coin_chose_leave_the_model_alone() {
    let mut scene = Scene::new(1);
    rings_and_clubs(&mut scene);
    let flags = Vec::from_iter((0..scene.next_id).filter(|&id| mix(!id).is_multiple_of(40)));
    let built_in = Model::built_in();
    let lesson = Evidence::new(scene.edges, &flags, &[]).learn(&built_in, &built_in, None, &|| {}).unwrap();
    assert_eq!(lesson.method, Method::Tuned(Some(Passes::None)), "{:#?}", lesson.recalls);
    assert!(lesson.model == built_in);
}

#[test]
fn a_few_flags_that_show_no_gain_leave_the_model_alone_unless_a_method_is_asked_for() {
    let world = World::new(workload::Model { varied: true, ..workload::Model::new(30_000, 9_004) }).unwrap();
    let network = Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]);
    let (truth, built_in) = (Labelled::new(network, |id| world.ring_of(id).is_some()), Model::built_in());
    let [chosen, asked] =
        [None, Some(Method::Tuned(None))].map(|it| truth.evidence().learn(&built_in, &built_in, it, &|| {}).unwrap());
    assert!(chosen.is_outdone && chosen.model == built_in, "{:?}", chosen.recalls);
    let [kept, ruined] = [chosen, asked].map(|it| truth.quality(&it.model).recall_at_few_false_alarms.unwrap());
    assert!(ruined < kept - 0.3, "{kept} and {ruined}");
}

#[test]
fn flags_overrule_a_built_in_model_that_is_sure_of_lawful_callers_and_so_do_clearances() {
    // The call centres are the built-in model's surest alerts, and the fraud is quiet.
    let mut scene = Scene::new(1);
    let fraud = Vec::from_iter((0..30).flat_map(|_| scene.group(8, 30, 2, 6)));
    let [agents, pollsters] = [(40, 150), (2, 14)]
        .map(|(calls, strangers)| Vec::from_iter((0..10).flat_map(|_| scene.group(12, 60, calls, strangers))));
    // Most of the pollsters' teams have mistaken flags, more often than the fraud has true ones.
    let (wronged, unseen) = pollsters.split_at(pollsters.len() * 7 / 10);
    let one_in =
        |ids: &[VertexId], count| Vec::from_iter(ids.iter().copied().filter(|&id| mix(id).is_multiple_of(count)));
    let flags = [one_in(&fraud, 5), one_in(wronged, 3)].concat();
    let (network, built_in) = (Network::new(scene.edges.clone(), &flags, &[]), Model::built_in());
    let learn = |cleared: &[VertexId]| {
        Evidence::new(scene.edges.clone(), &flags, cleared).learn(&built_in, &built_in, None, &|| {}).unwrap()
    };
    let lesson = learn(&[]);
    let [served, .., blend] = lesson.recalls;
    assert!(matches!(lesson.method, Method::Fresh | Method::Blend) && blend.mean > served.mean, "{:?}", lesson.recalls);
    assert!(alerts(&network, &built_in, &agents) > agents.len() * 3 / 4);
    assert_eq!(alerts(&network, &lesson.model, &agents), 0);
    assert!(alerts(&network, &lesson.model, &fraud) > fraud.len() * 3 / 4);
    assert!(alerts(&network, &lesson.model, unseen) > unseen.len() / 2);

    let reviewed = learn(wronged).model;
    assert!(alerts(&network, &reviewed, unseen) < unseen.len() / 3);
    assert!(alerts(&network, &reviewed, &fraud) > fraud.len() * 3 / 4);
}

/// A ring is held together by those who are suspects in the earlier rounds.
#[test]
fn under_a_model_from_nothing_a_flag_lowers_no_score_before_the_last_round() {
    let (edges, mut flags, staff) = flagged_offices(1);
    let built_in = Model::built_in();
    let lesson = Evidence::new(edges.clone(), &flags, &[]).learn(&built_in, &built_in, Some(Method::Fresh), &|| {});
    let mut file: serde_json::Value = lesson.unwrap().model.encode().parse().unwrap();
    file["rounds"].as_array_mut().unwrap().pop();
    let earlier_rounds: Model = file.to_string().parse().unwrap();
    assert_eq!(earlier_rounds.rounds(), 2);
    let before = Network::new(edges.clone(), &flags, &[]).scores(&earlier_rounds);
    flags.extend(
        staff
            .iter()
            .step_by(5)
            .copied()
            .chain((0..PEOPLE).step_by(50).filter(|&id| edges.iter().any(|it| it.src == id && it.dst != id))),
    );
    let after = Network::new(edges, &flags, &[]).scores(&earlier_rounds);
    assert!(before != after && before.iter().zip(&after).all(|(before, after)| before <= after));
}

#[test]
fn a_ring_has_a_flag_only_if_a_member_has() {
    // A path, on which every tenth subscriber is honest.
    let edges = (0..400).map(|src| Edge { src, dst: src + 1, weight: 1, time: 0 }).collect();
    let quality = Labelled::new(Network::new(edges, &[15, 20], &[]), |id| id % 10 != 0).quality(&Model::built_in());
    assert_eq!([quality.with_flag.members, quality.without_flag.members], [8.0, 39.0 * 9.0]);
}
