//! The synthetic networks that the built-in model learns from.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::hash::mix_all;
use tidewater_model::{CallKind, Edge, Fields, GivenFields, Time, VertexId, Window};
use tidewater_programs::{Prefixes, TRIANGLE_DEGREE_MAX};
use tidewater_suspicion::{ActivitiesBuilder, Input, Labelled, Network};
use tidewater_workload::{Call, CallFields, Model, Records, Role, START_TIME, Share, Society, Survey, World};

const SUBSCRIBERS: u32 = 10_000;
/// A society with fields has a row for each call, and more kinds of people, so it pays to have more and smaller ones.
const SUBSCRIBERS_WITH_FIELDS: u32 = 6_000;
/// One world in so many has the usual habits and rings.
const USUAL_ONE_IN: u64 = 4;
/// So many societies with fields also have rings that no field betrays, and all of those have flags. With more, close-knit
/// honest groups outrank the five frauds. See `journal/fields-training.md`.
const RINGS_PERCENT: u64 = 20;
const LONE_CALLER: VertexId = 1 << 61;
const SHORT_BURSTERS: [VertexId; 2] = [LONE_CALLER + (1 << 20), LONE_CALLER + (2 << 20)];
const STEADY_CALLERS: [VertexId; 2] = [LONE_CALLER + (3 << 20), LONE_CALLER + (4 << 20)];
const DAY_SECONDS: Time = 86_400;
const WEEK_DAYS: u32 = 7;
/// How many days of calls a society has.
const HISTORIES: [u32; 12] = [1, 2, 3, 5, 7, 7, 7, 7, 7, 8, 14, 28];

pub fn society(seed: u64) -> Labelled {
    let Society { mut edges, flags, rings, .. } = Society::new(SUBSCRIBERS, seed, None).expect("the size is allowed");
    let fraud = BTreeSet::from_iter(rings.into_iter().flatten());
    if seed.is_multiple_of(4) {
        let callers = fraud.iter().copied().filter(|&id| mix_all([id, 0]) % 4 <= seed / 4 % 4);
        add_strangers(callers, &mut edges);
    }
    edges.extend(lone_callers_edges(seed, &Vec::from_iter(edges.iter().map(|edge| edge.src))));
    Labelled::new(Network::new(edges, &flags, &[]), |id| fraud.contains(&id) || is_fraudulent_lone_caller(seed, id))
}

/// The calls of a number that only rings strangers, some of them `people`, and of those who ring back. The strangers are
/// honest. Without such examples they get levels, which they lose when the caller becomes busy, and its score then falls.
fn lone_callers_edges(seed: u64, people: &[VertexId]) -> Vec<Edge> {
    let weight = [1, 1, 1, 2, 2, 3, 8, 40][mix_all([seed, 10]) as usize % 8];
    let ringing_back_percent = [0, 0, 5, 20][mix_all([seed, 15]) as usize % 4];
    let mut edges = Vec::new();
    for nth in 0..10 + mix_all([seed, 11]) % (4 << (mix_all([seed, 12]) % 8)) {
        let known = people[mix_all([!seed, nth]) as usize % people.len()];
        let dst = if chance(seed, 13, 50) { LONE_CALLER + 1 + nth } else { known };
        edges.push(Edge { src: LONE_CALLER, dst, weight, time: 0 });
        if chance(seed, dst, ringing_back_percent) {
            edges.push(Edge { src: dst, dst: LONE_CALLER, weight: 1, time: 0 });
        }
    }
    edges
}

/// Adds the same with fields, as like calls. They come in one burst, or at the times of other people's calls.
fn add_lone_callers_calls(seed: u64, calls: &mut Vec<Call>) {
    let count = calls.len();
    let model = calls[mix_all([seed, 16]) as usize % count];
    for Edge { src, dst, weight, .. } in lone_callers_edges(seed, &Vec::from_iter(calls.iter().map(|call| call.src))) {
        let call = Call { src, dst, fields: Fields { imei: src, ..model.fields }, ..model };
        for nth in 0..weight {
            let other = calls[mix_all([seed, src, dst, nth.into()]) as usize % count];
            calls.push(if chance(seed, 18, 50) { call } else { Call { time: other.time, ..call } });
        }
    }
}

/// Adds the least that should be an alert: one burst of like calls to a dozen strangers or so. The constraints on the
/// trees then see to every number that calls more.
fn add_short_bursts(seed: u64, calls: &mut Vec<Call>) {
    for src in SHORT_BURSTERS {
        let model = calls[mix_all([seed, src, 0]) as usize % calls.len()];
        let victims = (1..=12 + mix_all([seed, src, 1]) % 8).map(|nth| src + nth);
        calls.extend(victims.map(|dst| Call { src, dst, fields: Fields { imei: src, ..model.fields }, ..model }));
    }
}

/// Adds numbers that make like calls to strangers round the clock, for some days. Lawful services would
/// otherwise teach the trees that such a number is no alert.
fn add_steady_callers(seed: u64, days_max: u32, calls: &mut Vec<Call>) {
    for src in STEADY_CALLERS {
        let draw = |what: u64, count: u64| mix_all([seed, src, what]) % count;
        let Call { fields, .. } = calls[draw(0, calls.len() as u64) as usize];
        let fields = match draw(1, 4) {
            0 => Fields { kind: CallKind::Sms, duration: 0, is_answered: true, ..fields },
            _ => fields,
        };
        let fields =
            if draw(2, 2) == 0 { Fields { imei: src, ..fields } } else { Fields { imei: 0, cell: 0, ..fields } };
        let victims = 14 + draw(3, 4 << draw(4, 7));
        let new_each_day = victims * draw(5, 3) / 2;
        for day in 0..=draw(6, days_max.min(WEEK_DAYS).into()) {
            for nth in 1 + day * new_each_day..=victims + day * new_each_day {
                let age = day * u64::from(DAY_SECONDS) + mix_all([seed, src, day, nth]) % u64::from(DAY_SECONDS);
                calls.push(Call { src, dst: src + nth, time: START_TIME - 1 - age as Time, fields, is_in_role: true });
            }
        }
    }
}

/// However often it rings each stranger, or redialling would make it innocent.
fn is_fraudulent_lone_caller(seed: u64, id: VertexId) -> bool {
    SHORT_BURSTERS.contains(&id) || STEADY_CALLERS.contains(&id) || (id == LONE_CALLER && chance(seed, 14, 92))
}

/// Has each caller ring strangers until it has over 64 contacts. Without such examples, a ring's member loses its
/// alert as strangers dilute its circle.
fn add_strangers(callers: impl Iterator<Item = VertexId>, edges: &mut Vec<Edge>) {
    let mut contacts = BTreeMap::from_iter(callers.map(|id| (id, BTreeSet::new())));
    for (own, other) in edges.iter().flat_map(|edge| [(edge.src, edge.dst), (edge.dst, edge.src)]) {
        contacts.entry(own).and_modify(|contacts| _ = contacts.insert(other));
    }
    let mut strangers = 1 << 60..;
    for (src, contacts) in contacts {
        let wanted = TRIANGLE_DEGREE_MAX + 1 + (mix_all([src, 1]) % (1 << (mix_all([src, 2]) % 7))) as usize;
        let called = strangers.by_ref().take(wanted.saturating_sub(contacts.len()));
        let weight = [1, 1, 1, 2, 3, 8][mix_all([src, 3]) as usize % 6];
        edges.extend(called.map(|dst| Edge { src, dst, weight, time: 0 }));
    }
}

pub fn world(seed: u64) -> Labelled {
    let world = World::new(model(seed)).expect("the size is allowed");
    let network = Network::new(world.base(Share::WHOLE).collect(), &world.flags(Share::WHOLE), &[]);
    Labelled::new(network, |id| world.ring_of(id).is_some())
}

pub fn is_usual(seed: u64) -> bool {
    seed.is_multiple_of(USUAL_ONE_IN)
}

fn model(seed: u64) -> Model {
    Model { varied: !is_usual(seed), ..Model::new(SUBSCRIBERS, seed) }
}

pub fn society_with_fields(seed: u64, is_crowded: bool, costly: &Prefixes) -> Labelled {
    let days = HISTORIES[mix_all([seed, 0]) as usize % HISTORIES.len()];
    let has_rings = chance(seed, 1, RINGS_PERCENT);
    let survey = Survey { days, has_rings, is_crowded, ..Survey::new(SUBSCRIBERS_WITH_FIELDS, seed) };
    let Records { mut calls, mut flags, roles, .. } = Records::new(survey).expect("the size is allowed");
    if !has_rings && chance(seed, 8, 35) {
        flags.clear();
    }
    // A short history is that of a short window, or of a cluster's first days.
    let window_days = if chance(seed, 2, 50) { days } else { days.max(WEEK_DAYS) };
    add_short_bursts(seed, &mut calls);
    add_steady_callers(seed, days, &mut calls);
    if chance(seed, 17, 50) {
        add_lone_callers_calls(seed, &mut calls);
    }
    let network = network(&calls, &flags, window_days, Columns::of(seed), costly);
    Labelled::new(network, |id| is_fraud(&roles, id) || is_fraudulent_lone_caller(seed, id))
}

pub fn world_with_fields(seed: u64, costly: &Prefixes) -> Labelled {
    let fields = Some(CallFields { camouflage: None, time_zones: 1 });
    let model = Model { window: Some(WEEK_DAYS * DAY_SECONDS), fields, ..model(seed) };
    let world = World::new(model).expect("the size is allowed");
    let calls = Vec::from_iter(world.base_calls(Share::WHOLE));
    let network = network(&calls, &world.flags(Share::WHOLE), WEEK_DAYS, Columns::of(seed), costly);
    let roles = world.base_roles();
    Labelled::new(network, |id| is_fraud(&roles, id))
}

fn is_fraud(roles: &BTreeMap<VertexId, Role>, id: VertexId) -> bool {
    roles.get(&id).is_some_and(|role| role.trade.is_fraud())
}

/// What a cluster with a window of so many days holds after these calls.
pub fn network(calls: &[Call], flags: &[VertexId], window_days: u32, columns: Columns, costly: &Prefixes) -> Network {
    let window = Window::new(window_days * DAY_SECONDS);
    let now = calls.iter().map(|call| call.time).max().unwrap_or(0);
    let mut activities = ActivitiesBuilder::new(window, now);
    let mut edges = Vec::new();
    for call in calls.iter().filter(|call| window.counts(call.src, call.time, now)) {
        if columns.kind || call.fields.kind == CallKind::Voice {
            edges.push(call.edge());
            activities.add(Input::Call(call.edge(), columns.keep(call.fields)));
        }
    }
    // Most of an edge's calls follow each other, and a network is made far sooner from their sums.
    let edges = edges.chunk_by(|one, next| (one.src, one.dst) == (next.src, next.dst));
    let edges = edges.map(|calls| Edge { weight: calls.len() as u32, ..calls[0] });
    let activities = activities.finish();
    Network::new(edges.collect(), flags, &[]).with_activities(costly, |id| activities.get(id))
}

/// Which fields an operator sends. One that sends no kind sends no texts.
#[derive(Clone, Copy)]
pub struct Columns {
    pub duration: bool,
    pub kind: bool,
    pub imei: bool,
    pub cell: bool,
}

impl Columns {
    fn of(seed: u64) -> Self {
        let [duration, kind, imei, cell] = [4, 5, 6, 7].map(|column| chance(seed, 3, 75) || chance(seed, column, 60));
        Self { duration, kind, imei, cell }
    }

    fn keep(self, fields: Fields) -> Option<Fields> {
        let given = GivenFields {
            duration: self.duration.then_some(fields.duration.into()),
            kind: self.kind.then_some(fields.kind),
            answered: None,
            imei: self.imei.then_some(fields.imei),
            cell: self.cell.then_some(fields.cell),
        };
        given.resolve()
    }
}

/// One of a seed's independent coins.
fn chance(seed: u64, coin: u64, percent: u64) -> bool {
    mix_all([seed, coin]) % 100 < percent
}
