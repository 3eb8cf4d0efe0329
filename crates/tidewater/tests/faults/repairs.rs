//! Workers are lost under load, and the others go on in the same epoch.

use serde_json::Value;
use tidewater_harness::Node;

use crate::fixture::{ALWAYS_CHECKPOINTING, FRAUD, Fixture, SUSPICION, WINDOW};
use crate::resizing::await_status;

fn await_protected(fixture: &Fixture, workers: u64) -> Value {
    await_status(fixture, "every worker to be protected", |status| status["repairs"]["protected_workers"] == workers)
}

#[test]
fn workers_and_leaders_that_die_or_freeze_are_repaired_in_place() {
    lose_workers(&[FRAUD, "--threads=2"]);
}

#[test]
fn the_learned_score_is_repaired_in_place() {
    lose_workers(&[SUSPICION, "--threads=2"]);
}

fn lose_workers(options: &[&str]) {
    let fixture = Fixture::start(&[options, &["--workers=4", WINDOW, ALWAYS_CHECKPOINTING]].concat());
    let epoch = await_protected(&fixture, 4)["epoch"].clone();
    for (position, is_killed) in [(2, true), (0, true), (3, false), (0, false)] {
        let before = await_protected(&fixture, 4)["repairs"]["completed"].as_u64();
        let lost = fixture.node(&fixture.await_workers(4)[position]);
        if is_killed {
            fixture.end(&lost.name, Node::kill);
        } else {
            lost.freeze();
        }
        fixture.carry_on(&format!("losing {}", lost.name));
        let status = await_status(&fixture, "a status", |_| true);
        assert_eq!(status["epoch"], epoch, "{}", status["epoch_reason"]);
        await_status(&fixture, "the repair to be counted", |status| status["repairs"]["completed"].as_u64() > before);
        if !is_killed {
            lost.thaw();
        }
    }
    await_protected(&fixture, 4);
    fixture.order(&["verify"]);

    // The second of these holds the first one's tail.
    let pair = Vec::from_iter(fixture.await_workers(4)[1..3].iter().map(|name| fixture.node(name)));
    pair.iter().for_each(Node::freeze);
    pair.iter().for_each(Node::kill);
    fixture.carry_on("losing two workers at once");
    let status = await_status(&fixture, "the fallback to be counted", |status| status["repairs"]["fallbacks"] == 1);
    assert!(status["repairs"]["last_fallback"].as_str().unwrap().contains("tail"), "{status}");
    fixture.assert_promises_held();
}
