//! The score finds the five frauds in call records from seeds that the built-in model has not learned from.

use std::collections::BTreeMap;

use tidewater_model::Window;
use tidewater_suspicion::{ActivitiesBuilder, Evidence, Input, Labelled, Model, Network, Passes, Start};
use tidewater_workload::{Camouflage, Records, START_TIME, Survey, Trade};

fn network(Records { calls, flags, .. }: &Records) -> Network {
    let mut activities = ActivitiesBuilder::new(Window::new(7 * 86_400), START_TIME);
    calls.iter().for_each(|call| activities.add(Input::Call(call.edge(), Some(call.fields))));
    let activities = activities.finish();
    let edges = calls.iter().map(|call| call.edge()).collect();
    Network::new(edges, flags, &[]).with_activities(Model::built_in().costly(), |id| activities.get(id))
}

#[test]
fn the_built_in_model_finds_each_fraud_at_one_false_alarm_in_a_thousand() {
    for (camouflage, recall_min) in [(Camouflage::None, 0.75), (Camouflage::Careful, 0.4)] {
        let mut found = BTreeMap::<Trade, Vec<bool>>::new();
        for seed in 1..=6 {
            let records = Records::new(Survey { camouflage: Some(camouflage), ..Survey::new(10_000, seed) }).unwrap();
            let network = network(&records);
            let trade = |id| records.roles.get(id).map(|role| role.trade).filter(|trade| trade.is_fraud());
            let scored = network.ids().iter().zip(network.scores(&Model::built_in()));
            let unflagged = scored.filter(|(id, _)| !records.flags.contains(id)).map(|(id, score)| (score, trade(id)));
            let (fraud, mut honest): (Vec<_>, Vec<_>) = unflagged.partition(|(_, trade)| trade.is_some());
            honest.sort_unstable();
            let (too_low, _) = honest[honest.len() - 1 - honest.len() / 1_000];
            fraud.into_iter().for_each(|(score, trade)| found.entry(trade.unwrap()).or_default().push(score > too_low));
        }
        let recall = |found: &[bool]| found.iter().filter(|&&it| it).count() as f64 / found.len() as f64;
        let recalls = Vec::from_iter(found.iter().map(|(trade, found)| (trade, recall(found))));
        assert!(recalls.len() == 5 && recalls.iter().all(|it| it.1 > recall_min), "{camouflage:?}: {recalls:?}");
    }
}

/// Drivers stand for a fraud that the built-in model has learned to take for honest, and a quarter of them are flagged.
fn week_of_drivers(period: u32) -> Labelled {
    let survey = Survey { period, ..Survey::new(20_000, 3) };
    let mut records = Records::new(survey).expect("the size is allowed");
    records.roles.retain(|_, role| role.trade == Trade::Driver || role.trade.is_fraud());
    records.flags = records.roles.keys().copied().step_by(4).collect();
    Labelled::new(Evidence::from(network(&records)), |id| records.roles.contains_key(&id))
}

#[test]
fn flags_and_outcomes_teach_a_fraud_that_the_built_in_model_does_not_know() {
    let [past, next] = [0, 1].map(week_of_drivers);
    let built_in = Model::built_in();
    let from_flags = past.evidence().tune(&built_in, Passes::Both, &|| {}).unwrap();
    let from_outcomes = past.tune(&built_in, Start::Trees, &|| {}).unwrap();
    let recalls = [built_in, from_flags, from_outcomes].map(|it| next.quality(&it).recall_at_few_false_alarms.unwrap());
    assert!(recalls[1] > recalls[0] + 0.1 && recalls[2] > 0.9, "{recalls:?}");
}
