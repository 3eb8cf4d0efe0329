//! The score of a lone caller, as it rings more and more strangers who never ring back.

use tidewater_model::Edge;
use tidewater_suspicion::{ALERT_SCORE, Labelled, Model, Network};

/// No count of those whom a subscriber may have rung is seen above this.
const REACH_MAX: u64 = 128;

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

fn assert_level_beyond_the_limit(scores: &[(u64, u16)]) {
    for pair in scores.windows(2).filter(|pair| pair[0].0 >= REACH_MAX) {
        assert_eq!(pair[0].1, pair[1].1, "victims and score: {pair:?}");
    }
}

#[test]
fn a_caller_stays_an_alert_from_its_twentieth_victim_on() {
    let mut highest = ALERT_SCORE;
    for (victims, score) in scores(&Model::built_in(), 1).into_iter().filter(|&(victims, _)| victims >= 20) {
        // The largest step down is from 561 to 545, at the 59th victim.
        assert!(score >= ALERT_SCORE && score + 16 >= highest, "{score} with {victims} victims, after {highest}");
        highest = highest.max(score);
    }
}

#[test]
fn ringing_each_victim_again_brings_no_fall_back() {
    for weight in [2, 3, 8] {
        assert_level_beyond_the_limit(&scores(&Model::built_in(), weight));
    }
}

#[test]
fn training_cannot_teach_that_the_largest_callers_are_honest() {
    // The callers with 150 victims are fraud, and those with 300 are lawful.
    let victims = [[150; 40].as_slice(), &[300; 10]].concat();
    let model = Labelled::new(network(&victims, 1), |id| id < 40).tune(&Model::built_in(), &|| {}).unwrap();
    assert_ne!(model, Model::built_in());
    let scores = scores(&model, 1);
    assert_level_beyond_the_limit(&scores);
    assert!(scores.last().is_some_and(|&(_, score)| score >= ALERT_SCORE), "{scores:?}");
}

#[test]
fn a_model_of_version_3_keeps_its_fall() {
    let model = Model::built_in().encode().replacen("\"version\":4", "\"version\":3", 1).parse().unwrap();
    assert_eq!(network(&[543, 544], 1).scores(&model)[..2], [603, 411]);
}

/// An expected failure, which passes while the bug is there. Once it fails, delete it and its line in the README, and
/// start [`a_caller_stays_an_alert_from_its_twentieth_victim_on`] at the first alert.
#[test]
fn open_bug_an_alert_pauses_at_the_eighteenth_and_nineteenth_victims() {
    let since_alert = scores(&Model::built_in(), 1).into_iter().skip_while(|&(_, score)| score < ALERT_SCORE);
    assert_eq!(Vec::from_iter(since_alert.filter(|&(_, score)| score < ALERT_SCORE)), [(18, 477), (19, 477)]);
}
