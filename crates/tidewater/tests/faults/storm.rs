//! Nodes of every role fail at random, two at a time, the second often in the recovery from the first.

use std::thread;
use std::time::Duration;

use fastrand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use tidewater_harness::Node;

use crate::fixture::{ALWAYS_CHECKPOINTING, FRAUD, Fixture, SUSPICION, WINDOW};

const SEED: u64 = 1;
const ROUNDS: u64 = 20;
const ROLES: [&str; 8] =
    ["worker", "worker", "worker", "worker", "coordinator", "gateway", "coordinator", "coordinator"];

#[test]
fn two_nodes_fail_at_a_time() {
    storm(FRAUD);
}

#[test]
fn two_nodes_fail_at_a_time_under_the_learned_score() {
    storm(SUSPICION);
}

fn storm(programs: &str) {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut rng = Rng::with_seed(number("STORM_SEED", SEED));
    let fixture = Fixture::start(&["--workers=5", "--spares=1", programs, WINDOW, ALWAYS_CHECKPOINTING]);
    for _ in 0..number("STORM_ROUNDS", ROUNDS) {
        let (mut frozen, mut story) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            let role = ROLES[rng.usize(..ROLES.len())];
            let node = fixture.node(&rng.choice(fixture.named(role)).unwrap());
            // The log's lost disks have a test of their own: too many at once would be more than is promised.
            let what =
                rng.choice(["freezing", "killing", if role == "worker" { "wiping" } else { "killing" }]).unwrap();
            story.push(format!("{what} {}", node.name));
            signal(&node, Signal::STOP);
            if what == "wiping" {
                drop(std::fs::remove_dir_all(&node.dir));
            }
            if what == "freezing" {
                frozen.push(node)
            } else {
                signal(&node, Signal::KILL)
            }
            // This is the harm's shape, not a wait: from within one superstep to well past the failure timeout.
            thread::sleep(Duration::from_millis(rng.choice([5, 50, 200, 1000, 2100, 3500]).unwrap() + rng.u64(..100)));
        }
        frozen.iter().for_each(|node| signal(node, Signal::CONT));
        fixture.carry_on(&story.join(" and "));
    }
    assert!(fixture.assert_promises_held().service.moves > 0, "nothing migrated");
}

/// The node may still be dead from the last blow, which is no reason to fail.
fn signal(node: &Node, signal: Signal) {
    _ = kill_process(Pid::from_raw(node.pid).unwrap(), signal);
}
