//! The number of workers changes, and things fail while it does.

use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_harness::{Node, Process, wait_for};

use crate::BINARY;
use crate::fixture::{ALWAYS_CHECKPOINTING, Fixture, WINDOW, get};

/// Starts a worker on a machine of its own. Dropping it kills it.
fn add_worker(fixture: &Fixture, name: &str) -> (Process, TempDir) {
    add_worker_with(fixture, name, &[])
}

pub fn add_worker_with(fixture: &Fixture, name: &str, options: &[&str]) -> (Process, TempDir) {
    let disk = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["worker", "--name", name, "--machine", name, "--dir"]).arg(disk.path()).args(options);
    (Process::spawn(command.arg("--config").arg(fixture.cluster.dir().join("tidewater.toml"))), disk)
}

/// Waits for a status that is no older than any write so far, and passes this test.
pub fn await_status(fixture: &Fixture, what: &str, test: impl Fn(&Value) -> bool) -> Value {
    let cutoff = fixture.progress().acknowledged;
    let url = format!("{}/v1/status?workers=true&min_cutoff={cutoff}", fixture.cluster.gateways()[0]);
    wait_for(what, || get(&url).ok().filter(&test))
}

#[test]
fn workers_join_and_are_drained_under_load_with_no_new_epoch() {
    let fixture = Fixture::start(&["--workers=3", WINDOW, ALWAYS_CHECKPOINTING]);
    let workers = fixture.await_workers(3);
    let epoch = await_status(&fixture, "a status", |_| true)["epoch"].clone();

    let added = ["added-1", "added-2"].map(|name| add_worker(&fixture, name));
    await_status(&fixture, "five workers with vertices", |status| {
        let busy = status["workers"].as_array().unwrap().iter().filter(|worker| worker["vertices"] != 0);
        busy.count() == 5 && status["resizing"].is_null()
    });
    fixture.carry_on("adding two workers");

    let [leaving, _staying] = added;
    fixture.order(&["retire", "added-1"]);
    drop(leaving);
    fixture.order(&["retire", &workers[1]]);
    fixture.end(&workers[1], Node::kill);
    fixture.carry_on("draining two workers and switching them off");
    fixture.order(&["verify"]);
    let status = await_status(&fixture, "three workers", |status| status["worker_count"] == 3);
    assert_eq!(status["epoch"], epoch, "{}", status["epoch_reason"]);
    assert_eq!(status["repairs"]["completed"], 0, "a worker was switched off before it was drained");
    assert_eq!(status["workers"][1]["rank"], 2, "ranks do not shift");

    fixture.order(&["retire", &workers[0]]);
    let status = await_status(&fixture, "two workers", |status| status["worker_count"] == 2);
    assert!(status["epoch_reason"].as_str().unwrap().ends_with("the leader is leaving"), "{status}");
    fixture.carry_on("retiring the leader");
    fixture.assert_promises_held();
}

#[test]
fn workers_are_retired_and_added_and_everything_crashes_onto_other_numbers() {
    let mut fixture = Fixture::start(&["--workers=4", WINDOW, ALWAYS_CHECKPOINTING]);
    let workers = fixture.await_workers(4);
    fixture.order(&["retire", &workers[0]]);
    fixture.end(&workers[1], Node::kill);
    fixture.carry_on("retiring the leader and killing another");
    assert!(!fixture.await_workers(3).contains(&workers[0]));

    let added = add_worker(&fixture, "added");
    fixture.end("coordinator-0", Node::kill);
    assert!(fixture.await_workers(4).contains(&"added".into()));
    fixture.carry_on("adding a worker and killing a coordinator");

    fixture.order(&["retire", "--undo", &workers[0]]);
    drop(added);
    fixture.carry_on("taking one back and losing one for good");
    assert!(fixture.await_workers(4).contains(&workers[0]));

    fixture.crash(&["--workers=7", WINDOW, ALWAYS_CHECKPOINTING]);
    fixture.carry_on("a crash onto more workers");
    fixture.await_workers(7);
    fixture.crash(&["--workers=1", WINDOW, ALWAYS_CHECKPOINTING]);
    fixture.crash(&["--workers=2", WINDOW, ALWAYS_CHECKPOINTING]);
    fixture.carry_on("a crash while recovering from a crash, onto fewer workers");
    fixture.await_workers(2);
    fixture.assert_promises_held();
}
