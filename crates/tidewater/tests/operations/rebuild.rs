//! `tidewater rebuild` for nodes that are started one by one.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tidewater_client::Wanted;
use tidewater_harness::Process;
use tidewater_model::Batch;

use crate::roles::{Site, await_output};
use crate::{assert_refused, extend_and_check, write};

pub fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

pub fn succeed(command: &mut Command) -> String {
    let mut process = Process::spawn(command);
    assert!(process.wait().success(), "{}", process.output());
    process.output()
}

/// A command that hosts new logs has said so before it fails.
#[track_caller]
pub fn assert_fails(command: &mut Command, expected: &str) {
    let mut process = Process::spawn(command);
    let (has_failed, output) = (!process.wait().success(), process.output());
    assert!(has_failed && output.lines().last().is_some_and(|last| last.contains(expected)), "{output}");
}

#[tokio::test]
async fn most_of_the_coordinators_folders_rebuild_the_logs_beside_the_old_ones_which_then_take_no_write() {
    let site = Site::new("");
    let addresses = [1, 2, 3].map(|offset| format!("127.0.0.1:{}", site.ports.at(offset)));
    let listed = format!("--coordinators={}", addresses.join(","));
    let coordinators = |more: &[&str]| {
        let own = |seat: usize| ["--listen", &addresses[seat], "--dir", ["a", "b", "c"][seat]];
        [0, 1, 2].map(|seat| site.start(&[&["coordinator", &listed], &own(seat)[..], more].concat()))
    };
    let start = |log| (coordinators(&[log]), ["gateway", "worker"].map(|role| site.start(&[role, &listed, log])));
    let (old, rebuilt) = ("--log=replicated", "--log=replicated://rebuilt");
    let rebuild = |more: &[&str]| site.command(&[&["rebuild", &listed, old], more].concat());

    let nodes = start(old);
    extend_and_check(&site.client(), 0).await;
    write(&site.client(), 1).await;
    drop(nodes);
    fs::remove_dir_all(site.folder.path().join("a")).unwrap();
    let hosts = coordinators(&[rebuilt, "--log-only"]);
    let into = "--into=replicated://rebuilt";
    assert_refused(&mut rebuild(&["--into=replicated"]), "other logs");
    assert_refused(&mut rebuild(&[into]), "with --voter");
    assert_refused(&mut rebuild(&[into, "--voter=a", "--voter=b"]), "2 of the 3");
    assert!(succeed(&mut rebuild(&[into, "--voter=a", "--voter=b", "--witness=c"])).contains("Rebuilt the logs"));
    drop(hosts);

    // Whatever the old logs acknowledged now would be missing from the new ones.
    for batch in [2, 3] {
        let nodes = start(old);
        await_output(&nodes.0[0], "has replaced these logs");
        site.client().with_patience(Duration::from_secs(2)).write(&Batch::default()).await.unwrap_err();
        drop(nodes);

        let _nodes = start(rebuilt);
        extend_and_check(&site.client(), batch).await;
    }
}

#[tokio::test]
async fn rebuilt_logs_that_have_had_no_epoch_are_rebuilt_again() {
    let site = Site::new("");
    let logs = ["log", "second", "third"].map(|name| site.folder.path().join(name).display().to_string());
    let start = |log: &str| ["coordinator", "gateway", "worker"].map(|role| site.start(&[role, "--log", log]));
    let [coordinator, gateway, worker] = start(&logs[0]);
    let position = write(&site.client(), 0).await;
    site.await_control(|state| state.carried_cutoff() >= position).await;
    extend_and_check(&site.client(), 1).await;
    drop((coordinator, gateway, worker));
    succeed(&mut site.command(&["rebuild", "--into", &logs[1]]));

    fs::remove_dir_all(&logs[0]).and_then(|()| fs::rename(&logs[1], &logs[0])).unwrap();
    let coordinator = site.start(&["coordinator"]);
    site.await_control(|state| !state.enrolled_coordinators().is_empty()).await;
    drop(coordinator);
    succeed(&mut site.command(&["rebuild", "--into", &logs[2]]));
    let _nodes = start(&logs[2]);
    extend_and_check(&site.client(), 2).await;
}

#[tokio::test]
async fn programs_that_wait_for_their_promotion_are_served_after_a_rebuild() {
    let site = Site::new("");
    let [coordinator, gateway, worker] = ["coordinator", "gateway", "worker"].map(|role| site.start(&[role]));
    extend_and_check(&site.client(), 0).await;
    drop(coordinator);
    let coordinator = site.start(&["coordinator", "--programs=degrees"]);
    site.await_control(|state| state.served().trial.is_some()).await;
    extend_and_check(&site.client(), 1).await;
    let rebuilt = site.folder.path().join("rebuilt").display().to_string();
    drop((coordinator, gateway, worker));
    succeed(&mut site.command(&["rebuild", "--into", &rebuilt]));

    let _coordinator = site.start(&["coordinator", "--programs=degrees", "--log", &rebuilt]);
    let _others = ["gateway", "worker"].map(|role| site.start(&[role, "--log", &rebuilt]));
    extend_and_check(&site.client(), 2).await;
    assert_eq!(site.client().status(Wanted::LATEST).await.unwrap().value.programs[0].name, "degrees");
}

#[tokio::test]
async fn a_coordinator_with_the_old_logs_keeps_no_worker_from_the_rebuilt_cluster() {
    let site = Site::new("");
    let addresses = [1, 2, 3].map(|offset| format!("127.0.0.1:{}", site.ports.at(offset)));
    let listed = format!("--coordinators={}", addresses.join(","));
    let node = |role, log| site.start(&[role, &listed, "--log", log]);
    let coordinator =
        |number: usize, log| site.start(&["coordinator", &listed, "--log", log, "--listen", &addresses[number]]);
    let [first, second, third] = [0, 1, 2].map(|number| coordinator(number, "log"));
    // Each start takes an epoch, so the old numbers are the higher ones.
    for batch in 0..3 {
        let _nodes = ["gateway", "worker"].map(|role| node(role, "log"));
        extend_and_check(&site.client(), batch).await;
    }
    drop((first, second, third));
    succeed(&mut site.command(&["rebuild", &listed, "--into", "rebuilt"]));

    let [first, second] = [0, 1].map(|number| coordinator(number, "log"));
    let host = site.start(&["coordinator", "--log=rebuilt", "--log-only", "--listen=127.0.0.1:0", "--dir=host"]);
    let early = node("worker", "rebuilt");
    await_output(&early, "giving up the epoch");
    drop((first, second, host));
    let _nodes = [coordinator(0, "rebuilt"), coordinator(1, "rebuilt"), node("gateway", "rebuilt")];
    extend_and_check(&site.client(), 3).await;

    let _late = coordinator(2, "log");
    await_output(&early, "a coordinator is of cluster");
    extend_and_check(&site.client(), 4).await;
}
