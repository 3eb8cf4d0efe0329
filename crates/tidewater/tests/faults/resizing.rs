//! The number of workers changes, and things fail while it does.

use std::process::Command;

use tidewater_harness::{Node, Process};

use crate::BINARY;
use crate::fixture::{ALWAYS_CHECKPOINTING, Fixture, WINDOW};

#[test]
fn workers_are_retired_and_added_and_everything_crashes_onto_other_numbers() {
    let mut fixture = Fixture::start(&["--workers=4", WINDOW, ALWAYS_CHECKPOINTING]);
    let workers = fixture.await_workers(4);
    fixture.order(&["retire", &workers[0]]);
    fixture.end(&workers[1], Node::kill);
    fixture.carry_on("retiring the leader and killing another");
    assert!(!fixture.await_workers(3).contains(&workers[0]));

    let disk = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["worker", "--name=added", "--machine=added", "--dir"]).arg(disk.path());
    let added = Process::spawn(command.arg("--config").arg(fixture.cluster.dir().join("tidewater.toml")));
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
