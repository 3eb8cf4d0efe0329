//! The number of workers changes, and things fail while it does.

use std::process::Command;

use tidewater_harness::{Node, Process};

use crate::BINARY;
use crate::trial::{ALWAYS_CHECKPOINTING, Trial, WINDOW};

#[test]
fn workers_are_retired_and_added_and_everything_crashes_onto_other_numbers() {
    let mut trial = Trial::start(&["--workers=4", WINDOW, ALWAYS_CHECKPOINTING]);
    let workers = trial.await_workers(4);
    trial.order(&["retire", &workers[0]]);
    trial.end(&workers[1], Node::kill);
    trial.carry_on("retiring the leader and killing another");
    assert!(!trial.await_workers(3).contains(&workers[0]));

    let disk = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["worker", "--name=added", "--machine=added", "--dir"]).arg(disk.path());
    let added = Process::spawn(command.arg("--config").arg(trial.cluster.dir().join("tidewater.toml")));
    trial.end("coordinator-0", Node::kill);
    assert!(trial.await_workers(4).contains(&"added".into()));
    trial.carry_on("adding a worker and killing a coordinator");

    trial.order(&["retire", "--undo", &workers[0]]);
    drop(added);
    trial.carry_on("taking one back and losing one for good");
    assert!(trial.await_workers(4).contains(&workers[0]));

    trial.crash(&["--workers=7", WINDOW, ALWAYS_CHECKPOINTING]);
    trial.carry_on("a crash onto more workers");
    trial.await_workers(7);
    trial.crash(&["--workers=1", WINDOW, ALWAYS_CHECKPOINTING]);
    trial.crash(&["--workers=2", WINDOW, ALWAYS_CHECKPOINTING]);
    trial.carry_on("a crash while recovering from a crash, onto fewer workers");
    trial.await_workers(2);
    trial.acquit();
}
