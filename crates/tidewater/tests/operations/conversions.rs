//! `up --log replicated` on a folder that has other logs.

use std::fs;
use std::path::Path;
use std::process::Command;

use tidewater_client::Wanted;
use tidewater_harness::{Cluster, Folder, wait_for};

use crate::{BATCH_EDGES, BINARY, extend_and_check, tidewater};

const LOCAL: [&str; 2] = ["--workers=1", "--log=local"];
const REPLICATED: [&str; 2] = ["--workers=1", "--log=replicated"];

fn assert_exact(cluster: &Cluster) {
    let output = tidewater(&["verify", "--url", &cluster.gateways()[0]]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[track_caller]
fn assert_no_start(cluster: &mut Cluster, options: &[&str], words: &str) {
    let mut attempt = cluster.attempt(options);
    assert!(!attempt.wait().success() && attempt.output().contains(words));
}

#[tokio::test]
async fn a_local_log_becomes_three_seats_and_then_five_though_each_conversion_is_killed_at_every_step() {
    let mut cluster = Cluster::start(BINARY, &LOCAL);
    let client = cluster.client();
    extend_and_check(&client, 0).await;
    let five = [&REPLICATED[..], &["--coordinators=5"]].concat();
    for (number, options, seat) in [(1, &REPLICATED[..], "log"), (2, &five, "log-resized-1")] {
        cluster.crash();
        for sign in
            [format!("coordinator-0/{seat}.new"), format!("coordinator-0/{seat}"), format!("coordinator-2/{seat}")]
        {
            let (_attempt, sign) = (cluster.attempt(options), cluster.dir().join("data").join(sign));
            // The usual pause between two looks is longer than a whole conversion.
            wait_for("a step", || {
                (0..100_000).any(|_| sign.exists() || sign.with_extension("").exists()).then_some(())
            });
        }
        cluster.resume(options);
        // This client has seen the old logs, and would notice another identity or an earlier position.
        extend_and_check(&client, number).await;
        assert_exact(&cluster);
    }
    cluster.crash();
    assert_no_start(&mut cluster, &LOCAL, "keeps its updates with --log replicated");
    cluster.resume(&REPLICATED);
    extend_and_check(&client, 3).await;
    assert_eq!(cluster.coordinators().len(), 5);
    assert!(cluster.dir().join("data/log/updates").is_dir());
    cluster.crash();
    cluster.resume(&[&REPLICATED[..], &["--coordinators=3"]].concat());
    extend_and_check(&client, 4).await;
}

#[tokio::test]
async fn a_folder_that_had_kafka_gets_five_seats() {
    let mut cluster = Cluster::start(BINARY, &["--workers=1", "--log=kafka"]);
    let client = cluster.client();
    extend_and_check(&client, 0).await;
    cluster.crash();
    cluster.resume(&REPLICATED);
    extend_and_check(&client, 1).await;
    assert_exact(&cluster);
    let roles = Vec::from_iter(cluster.nodes().into_iter().map(|node| node.role));
    assert_eq!(roles, [&["coordinator"; 5][..], &["worker", "gateway", "gateway"]].concat());
}

#[tokio::test]
async fn a_log_that_has_gone_back_is_not_converted() {
    let (mut cluster, aside) = (Cluster::start(BINARY, &LOCAL), Folder::default());
    let (log, [old, new]) = (cluster.dir().join("data/log/updates"), ["old", "new"].map(|it| aside.path().join(it)));
    for (number, copied) in [(0, &old), (1, &new)] {
        extend_and_check(&cluster.client(), number).await;
        cluster.crash();
        copy(&log, copied);
        cluster.resume(&LOCAL);
    }
    cluster.crash();
    copy(&log, &new);
    copy(&old, &log);
    assert_no_start(&mut cluster, &REPLICATED, "the old logs may lack acknowledged writes");
    copy(&new, &log);
    cluster.resume(&REPLICATED);
    extend_and_check(&cluster.client(), 2).await;
}

#[tokio::test]
async fn seats_are_backed_up_restored_and_rebuilt_and_do_not_start_without_most_of_their_disks() {
    let (mut cluster, backup) = (Cluster::start(BINARY, &REPLICATED), Folder::default());
    let place = backup.path().join("backup").display().to_string();
    extend_and_check(&cluster.client(), 0).await;
    assert!(tidewater(&["backup", "--out", &place, "--url", &cluster.gateways()[0]]).status().unwrap().success());
    extend_and_check(&cluster.client(), 1).await;
    cluster.crash();
    for number in 0..2 {
        fs::remove_dir_all(cluster.dir().join(format!("data/coordinator-{number}/log"))).unwrap();
    }
    assert_no_start(&mut cluster, &REPLICATED, "the folders of coordinators 0, 1 have lost it");
    assert!(tidewater(&["rebuild", "--dir"]).arg(cluster.dir()).status().unwrap().success());
    cluster.resume(&REPLICATED);
    extend_and_check(&cluster.client(), 2).await;
    drop(cluster);

    let restored = Cluster::start(BINARY, &[&REPLICATED[..], &["--restore", &place]].concat());
    assert_eq!(restored.client().status(Wanted::LATEST).await.unwrap().value.edges, BATCH_EDGES);
    extend_and_check(&restored.client(), 1).await;
    assert_exact(&restored);
}
