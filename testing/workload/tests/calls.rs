//! Calls with fields have the habits, the frauds and the disorder that the documents state.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::hash::mix_all;
use tidewater_model::{CallKind, Change, Time, VertexId};
use tidewater_workload::{Call, CallFields, Camouflage, Model, Records, Share, Society, Survey, Trade, Traffic, World};

const WEEK: Time = 7 * 86_400;

fn world(subscribers: u32, camouflage: Option<Camouflage>, time_zones: u32) -> World {
    let fields = Some(CallFields { camouflage, time_zones });
    World::new(Model { window: Some(WEEK), fields, ..Model::new(subscribers, 3) }).expect("the model is valid")
}

/// The busiest hour of the day over the quietest.
fn contrast(times: impl Iterator<Item = Time>) -> f64 {
    let mut hours = [0_u32; 24];
    times.for_each(|time| hours[time as usize / 3_600 % 24] += 1);
    f64::from(*hours.iter().max().expect("a day has hours")) / f64::from(*hours.iter().min().expect("a day has hours"))
}

/// The digests are of what the generator gave before it knew of fields.
#[test]
fn without_fields_a_seed_means_what_it_always_has() {
    let digest = |model: Model| {
        let world = World::new(model).unwrap();
        let base = world.base(Share::WHOLE).flat_map(|it| [it.src, it.dst, it.weight.into(), it.time.into()]);
        let traffic = Traffic { flash_crowd: "0.1@0+1".parse().ok(), ..Traffic::new(5_000.0) };
        let sent = world.stream(traffic, Share::WHOLE).unwrap().take(100_000);
        let sent = sent.flat_map(|it| [it.seq, it.change.ends().0, it.change.ends().1, it.time.into()]);
        base.chain(world.flags(Share::WHOLE)).chain(sent).fold(0, |digest, word| mix_all([digest, word]))
    };
    let usual = Model::new(10_000, 1);
    let digests = [usual, Model { varied: true, ..usual }, Model { window: Some(WEEK), ..usual }].map(digest);
    let society = Society::new(2_000, 1, None).unwrap().edges;
    let society = society.iter().fold(0, |digest, it| mix_all([digest, it.src, it.dst, it.weight.into()]));
    assert_eq!(
        (digests, society),
        ([5230821091224755077, 11896900086475894907, 6472808696809587806], 546964774837650536)
    );
}

#[test]
fn records_come_up_to_two_hours_out_of_order() {
    for subscribers in [20_000, 400_000_000] {
        let substream = Share::WHOLE.split(subscribers / 20_000).next().unwrap();
        let stream = world(subscribers, None, 24).stream(Traffic::new(1e6), substream).unwrap();
        let mut latest = 0;
        let mut worst = 0;
        for sent in stream.filter(|sent| !sent.is_retry).take(100_000) {
            assert_eq!(sent.fields.is_some(), matches!(sent.change, Change::Insert(edge) if edge.weight == 1));
            latest = sent.time.max(latest);
            worst = worst.max(latest - sent.time);
        }
        assert!((6_000..=7_200).contains(&worst), "{worst} s");
    }
}

#[test]
fn people_sleep_at_night_and_all_time_zones_together_are_level() {
    assert!(contrast(world(20_000, None, 1).base_calls(Share::WHOLE).map(|call| call.time)) > 4.0);
    assert!(contrast(world(400_000_000, None, 24).base_calls(Share::WHOLE).take(2_000_000).map(|it| it.time)) < 1.3);
}

#[test]
fn each_fraud_shows_in_its_fields_and_less_so_when_it_is_careful() {
    let [bold, careful] = [Camouflage::None, Camouflage::Careful].map(|camouflage| {
        let world = world(200_000, Some(camouflage), 1);
        let mut by_trade = BTreeMap::<Option<Trade>, Vec<Call>>::new();
        for call in world.base_calls(Share::WHOLE) {
            by_trade.entry(world.role_of(call.src).map(|role| role.trade)).or_default().push(call);
        }
        by_trade
    });
    assert_eq!(bold.len(), 16, "{:?}", bold.keys());
    let distinct = |calls: &[Call], key: fn(&Call) -> (u64, u64)| {
        BTreeSet::from_iter(calls.iter().filter(|call| call.fields.imei != 0).map(key)).len() as f64
    };
    let mean = |calls: &[Call], of: fn(&Call) -> f64| calls.iter().map(of).sum::<f64>() / calls.len() as f64;
    let callees = |calls: &[Call]| {
        let count = |key: fn(&Call) -> (u64, u64)| BTreeSet::from_iter(calls.iter().map(key)).len() as f64;
        count(|it| (it.src, it.dst)) / count(|it| (it.src, 0))
    };
    let sims =
        |calls: &[Call]| distinct(calls, |it| (it.fields.imei, it.src)) / distinct(calls, |it| (it.fields.imei, 0));
    let abroad =
        |calls: &[Call]| mean(calls, |it| f64::from(it.fields.duration) * f64::from(it.record().is_international()));
    let check = |trade: Trade, sign: &dyn Fn(&[Call]) -> f64| {
        let signs = [&bold[&None], &careful[&Some(trade)], &bold[&Some(trade)]].map(|calls| sign(calls));
        assert!(1.5 * signs[0] < signs[1] && 1.5 * signs[1] < signs[2], "{trade:?}: {signs:?}");
    };
    [Trade::Wangiri, Trade::SimBox, Trade::ScamCentre].into_iter().for_each(|trade| check(trade, &callees));
    check(Trade::SubscriptionRing, &sims);
    check(Trade::Irsf, &abroad);
    assert!(mean(&bold[&Some(Trade::Wangiri)], |it| it.fields.duration.into()) < 3.0);
    assert!(mean(&bold[&Some(Trade::Machine)], |it| (it.fields.kind == CallKind::Sms).into()) > 0.7);
}

#[test]
fn honest_handsets_are_unknown_shared_or_junk_now_and_then() {
    let world = world(60_000, None, 1);
    let mut sims = BTreeMap::<u64, BTreeSet<VertexId>>::new();
    for call in world.base_calls(Share::WHOLE).filter(|call| world.role_of(call.src).is_none()) {
        assert_eq!(call.fields.imei == 0, call.fields.cell == 0);
        sims.entry(call.fields.imei).or_default().insert(call.src);
    }
    assert!(sims.remove(&0).unwrap().len() > 6_000);
    let count = |sizes: std::ops::Range<usize>| sims.values().filter(|it| sizes.contains(&it.len())).count();
    assert!((500..3_000).contains(&count(2..8)) && count(8..100) == 0 && count(100..1_000) == 1);
}

#[test]
fn most_private_calls_of_a_society_are_domestic_and_many_name_a_handset() {
    for seed in 0..8 {
        let Records { mut calls, roles, .. } = Records::new(Survey::new(2_000, seed)).unwrap();
        calls.retain(|call| !roles.contains_key(&call.src));
        let share = |test: fn(&&Call) -> bool| calls.iter().filter(test).count() as f64 / calls.len() as f64;
        assert!(share(|call| call.record().is_international()) < 0.3, "seed {seed}");
        assert!(share(|call| call.fields.imei != 0) > 0.35, "seed {seed}");
    }
}

#[test]
fn another_week_of_a_society_has_other_fraudsters_among_the_same_people() {
    let [first, again, second] =
        [0, 0, 1].map(|period| Records::new(Survey { period, ..Survey::new(6_000, 5) }).unwrap());
    assert!(first == again);
    let overlap =
        |of: fn(&Records) -> BTreeSet<VertexId>| (&of(&first) & &of(&second)).len() as f64 / of(&first).len() as f64;
    assert!(overlap(|it| it.calls.iter().map(|call| call.src).collect()) > 0.6);
    assert!(overlap(|it| it.roles.iter().filter(|it| it.1.trade.is_fraud()).map(|it| *it.0).collect()) < 0.1);
}
