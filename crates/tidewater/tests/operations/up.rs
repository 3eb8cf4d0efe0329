//! `tidewater up`.

use std::net::TcpListener;

use tidewater_client::Wanted;
use tidewater_harness::{Cluster, Node, Ports, wait_for};

use crate::{BATCH_EDGES, BINARY, assert_refused, extend_and_check, tidewater, write};

pub fn is_alive(node: &Node) -> bool {
    std::fs::read_to_string(format!("/proc/{}/stat", node.pid)).is_ok_and(|stat| !stat.contains(") Z "))
}

#[tokio::test]
async fn an_empty_cluster_answers_and_says_what_it_is() {
    let mut cluster = Cluster::start(BINARY, &["--workers", "3", "--spares", "1"]);
    assert_eq!(cluster.client().status(Wanted::LATEST).await.unwrap().value.vertices, 0);
    assert!(cluster.supervisor().output().contains("not the loss of this disk"));

    let nodes = cluster.nodes();
    let count = |role| nodes.iter().filter(|node| node.role == role).count();
    assert_eq!([count("worker"), count("coordinator"), count("gateway")], [4, 3, 2]);
    assert!(nodes.iter().all(|node| node.dir.is_dir() && node.dir.starts_with(cluster.dir())));
}

#[tokio::test]
async fn every_kind_of_node_is_restarted_even_without_its_disk() {
    let cluster = Cluster::start(BINARY, &["--workers", "2"]);
    let client = cluster.client();
    extend_and_check(&client, 0).await;
    for (name, number) in ["worker-0", "worker-1", "coordinator-0", "gateway-0"].into_iter().zip(1..) {
        let victim = cluster.node(name);
        victim.wipe();
        assert!(cluster.successor(&victim).dir.is_dir());
        extend_and_check(&client, number).await;
    }
}

#[tokio::test]
async fn a_spare_takes_the_place_of_a_frozen_worker() {
    let cluster = Cluster::start(BINARY, &["--workers", "2", "--spares", "1"]);
    extend_and_check(&cluster.client(), 0).await;
    wait_for("the spare", || cluster.log("spare-0").contains("listening").then_some(()));
    assert!(cluster.log("worker-1").contains("joining an epoch"));

    cluster.node("worker-1").freeze();
    extend_and_check(&cluster.client(), 1).await;
    wait_for("the spare to join", || cluster.log("spare-0").contains("joining an epoch").then_some(()));
}

#[tokio::test]
async fn a_crash_loses_nothing_acknowledged_whatever_the_next_size() {
    let mut cluster = Cluster::start(BINARY, &["--workers", "3"]);
    let client = cluster.client();
    let mut written = 0;
    for workers in ["5", "1", "3"] {
        let mut position = 0;
        for _ in 0..20 {
            position = write(&client, written).await;
            written += 1;
        }
        cluster.crash();
        cluster.resume(&["--workers", workers]);
        assert_eq!(client.status(Wanted::including(position)).await.unwrap().value.edges, written * BATCH_EDGES);
    }
}

#[test]
fn no_node_outlives_the_supervisor_even_if_frozen() {
    let mut cluster = Cluster::start(BINARY, &["--workers", "2"]);
    let nodes = cluster.nodes();
    assert!(nodes.iter().all(is_alive));
    cluster.node("worker-1").freeze();
    assert!(cluster.supervisor().stop().success());
    assert!(!nodes.iter().any(is_alive));

    cluster.resume(&["--workers", "2"]);
    let nodes = cluster.nodes();
    cluster.node("worker-1").freeze();
    cluster.crash();
    wait_for("the nodes to die", || (!nodes.iter().any(is_alive)).then_some(()));
}

#[test]
fn a_port_in_use_is_said_in_one_line() {
    let (ports, folder) = (Ports::reserve(), tempfile::tempdir().unwrap());
    let _taken = TcpListener::bind(("127.0.0.1", ports.at(1))).unwrap();
    let mut up = tidewater(&["up", "--port", &ports.at(0).to_string(), "--dir"]);
    assert_refused(up.arg(folder.path()), &format!("cannot listen on port {}", ports.at(1)));
}

#[tokio::test]
async fn a_held_folder_is_said_in_one_line_and_left_alone() {
    let (cluster, ports) = (Cluster::start(BINARY, &["--workers", "1"]), Ports::reserve());
    let mut up = tidewater(&["up", "--port", &ports.at(0).to_string(), "--dir"]);
    assert_refused(up.arg(cluster.dir()), "another cluster is running in");
    assert!(cluster.nodes().iter().all(is_alive));
    extend_and_check(&cluster.client(), 0).await;
}

#[tokio::test]
async fn a_node_that_is_slow_to_die_is_waited_for() {
    let mut cluster = Cluster::start(BINARY, &["--workers", "1"]);
    extend_and_check(&cluster.client(), 0).await;
    cluster.crash();
    let dying = std::fs::File::open(cluster.dir().join("lock")).unwrap();
    dying.lock().unwrap();

    let mut up = cluster.attempt(&["--workers", "1"]);
    wait_for("it to say what it waits for", || {
        assert_eq!(up.ended(), None);
        up.output().contains("waiting for the nodes that last ran").then_some(())
    });
    drop(dying);
    extend_and_check(&cluster.client(), 1).await;
}

#[test]
fn an_unknown_program_is_refused_before_anything_starts() {
    let folder = tempfile::tempdir().unwrap();
    assert_refused(tidewater(&["up", "--programs", "fraud,frod", "--dir"]).arg(folder.path()), "no program \"frod\"");
}

#[tokio::test]
async fn a_changed_window_is_shown_and_harms_nothing() {
    let mut cluster = Cluster::start(BINARY, &["--workers", "2", "--window", "7d"]);
    extend_and_check(&cluster.client(), 0).await;
    cluster.crash();
    assert_stops(&mut cluster, &["--workers", "2", "--window", "600s"], "created with a window of 604800s");

    cluster.resume(&["--workers", "2", "--window", "604800s"]);
    extend_and_check(&cluster.client(), 1).await;
}

#[tokio::test]
async fn a_log_that_lost_updates_is_shown() {
    let mut cluster = Cluster::start(BINARY, &["--workers", "2"]);
    extend_and_check(&cluster.client(), 0).await;
    assert!(cluster.supervisor().stop().success());
    // As in a young cluster, the store knows of nothing.
    for folder in ["anchors", "checkpoints", "clusters"] {
        drop(std::fs::remove_dir_all(cluster.dir().join("data/store").join(folder)));
    }
    for seat in ["0", "1", "2"].map(|number| cluster.dir().join(format!("data/coordinator-{number}/log"))) {
        let files = std::fs::read_dir(seat).unwrap().flatten();
        let of_updates = files.filter(|file| file.file_name().to_string_lossy().starts_with("updates"));
        of_updates.for_each(|file| std::fs::remove_file(file.path()).unwrap());
    }
    assert_stops(&mut cluster, &["--workers", "2"], "have lost it");
}

#[track_caller]
fn assert_stops(cluster: &mut Cluster, options: &[&str], reason: &str) {
    let mut attempt = cluster.attempt(options);
    assert!(!attempt.wait().success());
    let output = attempt.output();
    let last_words = output.lines().last().unwrap();
    assert!(last_words.starts_with("error: ") && last_words.contains(reason), "{output}");
}

#[tokio::test]
async fn five_seats_die_with_the_supervisor_and_resume_without_one_disk() {
    let options = ["--workers", "2", "--coordinators", "5"];
    let mut cluster = Cluster::start(BINARY, &options);
    let client = cluster.client();
    extend_and_check(&client, 0).await;
    assert_eq!(cluster.coordinators().len(), 5);

    let victim = cluster.node("coordinator-0");
    victim.kill();
    cluster.successor(&victim);
    extend_and_check(&client, 1).await;

    let nodes = cluster.nodes();
    cluster.node("coordinator-1").freeze();
    cluster.crash();
    wait_for("the nodes to die", || (!nodes.iter().any(is_alive)).then_some(()));
    std::fs::remove_dir_all(&victim.dir).unwrap();
    // With no checkpoint, everything must come from the log.
    std::fs::remove_dir_all(cluster.dir().join("data/store")).unwrap();
    std::fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.resume(&options);
    extend_and_check(&client, 2).await;
}
