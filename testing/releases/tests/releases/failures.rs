//! A program really panics, or never returns.

use std::fs;

use tidewater_client::{Subscription, SwitchedOff};
use tidewater_harness::{await_page, wait_for};

use super::*;

const OPTIONS: [&str; 6] = ["--workers", "2", "--replicas", "2", "--programs", "degree,fraud"];

fn set_fault(cluster: &Cluster, replica: usize, fault: Option<&str>) {
    let file = cluster.dir().join(format!("fault-in-replica-{replica}"));
    fault.map_or_else(|| fs::remove_file(&file), |fault| fs::write(&file, fault)).unwrap();
}

async fn why_off(cluster: &Cluster) -> Option<SwitchedOff> {
    status(cluster).await.programs.remove(0).switched_off
}

fn is_refusal<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Refused(it)) if it.status == 409 && it.detail.contains("\"degree\" panicked: too popular"))
}

async fn fraud_rows(client: &Client, position: Position) -> u64 {
    let (options, mut rows) = (ExportOptions { program: Some("fraud".into()), ..ExportOptions::default() }, 0);
    let table = client.export(Export::Subscribers, &options, Wanted::including(position)).await.unwrap();
    table.for_each_row(|_| rows += 1).await.unwrap();
    rows
}

fn pids(cluster: &Cluster) -> Vec<i32> {
    cluster.nodes().iter().map(|node| node.pid).collect()
}

#[tokio::test]
async fn a_program_that_panics_is_off_for_every_replica_until_it_is_switched_on() {
    let mut cluster = Cluster::start(BINARY, &OPTIONS);
    let client = cluster.client();
    let epochs = all_in_step(&cluster, &[0, 0]).await;
    let processes = pids(&cluster);
    let pin = client.pin(Wanted::including(call(&client, 1).await)).await.unwrap();
    let subscription = Subscription { program: Some("degree".into()), ..Subscription::at(100) };
    let mut feed = client.alerts_for::<serde::de::IgnoredAny>(subscription, pin.stamp.superstep);
    feed.next().await.unwrap();

    set_fault(&cluster, 1, Some("panic"));
    let position = call(&client, 2).await;
    // Asking keeps the pin alive, for as long as its gateway takes to hear of the switch.
    let from_pin = async || pin.export(Export::Subscribers, &ExportOptions::default()).await;
    eventually("the pin's refusal", async || is_refusal(from_pin().await)).await;
    all_in_step(&cluster, &epochs).await;
    let off = why_off(&cluster).await.unwrap();
    assert!(off.cause == "panic" && off.reason.contains("too popular (at testing/releases/src/main.rs:"), "{off:?}");
    assert_eq!((status(&cluster).await.differences, pids(&cluster)), (0, processes));
    assert!(run(&cluster, &["status"]).unwrap().contains("degree is OFF, since it panicked"));
    let gateway = cluster.gateways()[0].trim_start_matches("http://");
    await_page(gateway, "/metrics", "tidewater_program_off{program=\"degree\",cause=\"panic\"} 1");

    // It is the first program, so reads that name none are its own.
    assert!(is_refusal(client.subscriber(0, Wanted::LATEST).await));
    assert!(is_refusal(degree(&client, position).await));
    let ending = loop {
        if let Err(error) = feed.next().await {
            break error;
        }
    };
    assert!(is_refusal::<()>(Err(ending)));
    assert_eq!(fraud_rows(&client, call(&client, 3).await).await, 4);
    assert!(run(&cluster, &["verify"]).unwrap().contains("all of fraud"));

    let backup = cluster.dir().join("backup").display().to_string();
    run(&cluster, &["backup", "--out", &backup]).unwrap();
    let restored = Cluster::start(BINARY, &["--workers", "1", "--restore", &backup]);
    assert!(is_refusal(degree(&restored.client(), 0).await));
    run(&restored, &["program", "on", "degree"]).unwrap();
    assert_eq!(degree(&restored.client(), 0).await.unwrap(), 3);
    drop(restored);

    cluster.crash();
    cluster.resume(&OPTIONS);
    let epochs = all_in_step(&cluster, &[0, 0]).await;
    assert!(is_refusal(degree(&client, position).await));
    assert!(run(&cluster, &["program", "on", "degree"]).unwrap_err().contains("degree is off again: it panicked"));
    assert_eq!(status(&cluster).await.replicas[0].epoch, epochs[0], "only a shadow has tried it");
    set_fault(&cluster, 1, None);
    run(&cluster, &["program", "on", "degree"]).unwrap();
    assert_eq!(degree(&client, call(&client, 4).await).await.unwrap(), 4);
    all_in_step(&cluster, &epochs).await;
    assert_eq!(status(&cluster).await.differences, 0);
    assert!(run(&cluster, &["program", "on", "other"]).unwrap_err().contains("it has degree, fraud"));
}

#[tokio::test]
async fn a_program_that_never_returns_is_switched_off_by_hand() {
    let cluster = Cluster::start(BINARY, &["--workers", "1", "--programs", "degree,fraud"]);
    let client = cluster.client();
    degree(&client, call(&client, 1).await).await.unwrap();
    set_fault(&cluster, 0, Some("hang"));
    let position = call(&client, 2).await;
    eventually("the delay", async || status(&cluster).await.health.state == tidewater_client::State::Stale).await;
    run(&cluster, &["program", "off", "degree"]).unwrap();
    cluster.node("worker-0").kill();
    assert_eq!(fraud_rows(&client, position).await, 3);
    assert_eq!(why_off(&cluster).await.unwrap().cause, "order");
}

async fn assert_switched_off_unaided(fault: &str, cause: &str, words: &str) {
    let cluster = Cluster::start(BINARY, &["--workers", "2", "--programs", "wcc,degree,fraud"]);
    let client = cluster.client();
    fraud_rows(&client, call(&client, 1).await).await;
    run(&cluster, &["program", "off", "wcc"]).unwrap();
    set_fault(&cluster, 0, Some(fault));
    assert_eq!(fraud_rows(&client, call(&client, 2).await).await, 3);
    let off = status(&cluster).await.programs.remove(1).switched_off.unwrap();
    assert!(off.cause == cause && off.reason.contains(words), "{off:?}");
}

#[tokio::test]
async fn a_program_that_never_returns_is_switched_off_unaided() {
    assert_switched_off_unaided("hang", "stall", "finished no vertex").await;
}

#[tokio::test]
async fn a_release_that_hangs_on_a_shadow_stays_halted_until_its_worker_is_restarted() {
    let cluster = Cluster::start(BINARY, &["--workers", "1", "--replicas", "2", "--programs", "degree,fraud"]);
    let client = cluster.client();
    all_in_step(&cluster, &[0, 0]).await;
    run(&cluster, &["shadow", "start"]).unwrap();
    let processes = pids(&cluster);
    set_fault(&cluster, 1, Some("hang"));
    call(&client, 1).await;
    let is_halted = async || status(&cluster).await.replicas[1].health.state == tidewater_client::State::Halted;
    eventually("the halt", is_halted).await;

    // A serving worker would have ended within this time, and been started again.
    let watched_until = tokio::time::Instant::now() + Duration::from_secs(15);
    while tokio::time::Instant::now() < watched_until {
        assert!(run(&cluster, &["shadow", "stop"]).unwrap_err().contains("would now fail for every replica"));
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    assert_eq!(pids(&cluster), processes);

    set_fault(&cluster, 1, None);
    cluster.node("worker-1").kill();
    eventually("the end of the trial", async || run(&cluster, &["shadow", "stop"]).is_ok()).await;
    all_in_step(&cluster, &[0, 0]).await;
    assert!(why_off(&cluster).await.is_none());
}

#[tokio::test]
async fn a_program_that_overflows_its_stack_is_switched_off_unaided() {
    assert_switched_off_unaided("overflow", "panic", "overflowed its stack").await;
}

#[tokio::test]
async fn a_program_that_panics_again_when_it_is_dropped_is_switched_off_unaided() {
    assert_switched_off_unaided("drop", "panic", "too popular").await;
}

#[tokio::test]
async fn a_broken_invariant_of_the_engines_ends_the_worker_and_switches_nothing_off() {
    let cluster = Cluster::start(BINARY, &["--workers", "1", "--programs", "degree"]);
    let (client, worker) = (cluster.client(), cluster.node("worker-0"));
    degree(&client, call(&client, 1).await).await.unwrap();
    set_fault(&cluster, 0, Some("engine"));
    let position = call(&client, 2).await;
    wait_for("the panic", || cluster.log("worker-0").contains("panicked at crates/engine/exchange/src").then_some(()));
    cluster.successor(&worker);
    set_fault(&cluster, 0, None);
    assert_eq!(degree(&client, position).await.unwrap(), 2);
}

#[tokio::test]
async fn a_scorer_that_panics_fails_its_own_request_and_nothing_else() {
    let cluster = Cluster::start(BINARY, &["--workers", "1", "--programs", "degree,cdlp"]);
    let (client, processes) = (cluster.client(), pids(&cluster));
    degree(&client, call(&client, 1).await).await.unwrap();
    let gateway = cluster.gateways()[0].trim_start_matches("http://");
    await_page(gateway, "/v1/subscribers/1/explanation?program=cdlp", "panicked: lost for words");
    await_page(gateway, "/v1/subscribers/1?program=cdlp", "\"label\":");
    assert_eq!(pids(&cluster), processes);
}
