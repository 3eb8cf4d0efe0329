//! The scenarios, over fixed ranges of seeds.

use std::num::NonZero;
use std::process::Command;

use tidewater_sim::Scenario;

/// Every seed must pass, and between them they must reach each of `reached`.
fn passes(scenario: Scenario, seeds: u64, reached: &[&str]) {
    let campaign = scenario.campaign(0..seeds, std::thread::available_parallelism().map_or(1, NonZero::get));
    assert!(campaign.violations.is_empty(), "{campaign}\nReplay one: cargo run -p tidewater-sim -- SCENARIO --seed N");
    for what in reached {
        assert!(campaign.coverage.get(what).is_some_and(|&count| count > 0), "{campaign}\nNever reached: {what}");
    }
}

#[test]
fn without_faults_every_superstep_equals_the_reference() {
    passes(Scenario::Calm, 400, &["moves", "hubs promoted", "hubs demoted", "hubs offered", "compactions"]);
}

#[test]
fn a_seed_replays_exactly_in_another_process() {
    let mut simulator = Command::new(env!("CARGO_BIN_EXE_tidewater-sim"));
    let output = simulator.args(["calm", "--count", "20", "--threads", "2"]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout).trim_end(), Scenario::Calm.campaign(0..20, 1).to_string());
}
