//! The dashboard and the alert rules, against what a gateway really serves.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use regex::Regex;
use rustix::fs::{CWD, RenameFlags};
use tidewater_client::{AlertEvent, State};

use super::*;

const RULES: &str = include_str!("../../../../deploy/monitoring/rules.yaml");
const DASHBOARD: &str = include_str!("../../../../deploy/monitoring/dashboard.json");

/// The metrics that the rules and the dashboard name: those that a feed must serve, and those that a gateway must.
/// The tests of roles look for a coordinator's.
pub fn named_metrics() -> (BTreeSet<&'static str>, BTreeSet<&'static str>) {
    let pattern = Regex::new(r"tidewater_\w+").unwrap();
    let by_file = [RULES, DASHBOARD].map(|file| BTreeSet::from_iter(pattern.find_iter(file).map(|name| name.as_str())));
    assert!(by_file.iter().all(|named| named.len() > 5));
    let named = by_file.into_iter().flatten().filter(|name| !name.starts_with("tidewater_coordinator_"));
    named.partition(|name| name.starts_with("tidewater_feed_") || *name == "tidewater_ready")
}

async fn await_metric(cluster: &Cluster, name: &str, is_awaited: impl Fn(f64) -> bool) {
    let began = Instant::now();
    loop {
        let metrics = get(cluster, "/metrics").await;
        let value = metrics.text().lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
        if value.is_some_and(&is_awaited) {
            return;
        }
        assert!(began.elapsed() < PATIENCE, "{name} stays at {value:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn the_status_and_the_metrics_count_a_repair() {
    let cluster = start(&["--workers", "4"]).await;
    apply(&cluster, "a", &test_vector()).await;
    await_metric(&cluster, "tidewater_protected_workers", |workers| workers == 4.0).await;
    // The control log takes a repair only once its epoch has declared a second superstep.
    apply(&cluster, "b", &test_vector()).await;
    cluster.node("worker-1").kill();
    await_metric(&cluster, "tidewater_repairs_total", |repairs| repairs >= 1.0).await;
    await_metric(&cluster, "tidewater_repair_fallbacks_total", |fallbacks| fallbacks == 0.0).await;
    assert!(run(&cluster, &["status"]).unwrap().contains("repairs, and 0 fell back"));
}

#[tokio::test]
async fn every_metric_that_is_named_is_served() {
    let cluster = start(&["--workers", "2"]).await;
    post_rows(&cluster, "a,1,insert,1,2,1,50").await;
    await_metric(&cluster, "tidewater_gateway_freshness_seconds_count", |count| count == 1.0).await;

    let metrics = get(&cluster, "/metrics").await;
    let served: BTreeSet<_> = metrics.text().lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    let (_, of_gateways) = named_metrics();
    assert_eq!(Vec::from_iter(of_gateways.difference(&served)), Vec::<&&str>::new());
}

#[tokio::test]
async fn every_report_says_that_results_have_stopped_though_no_coordinator_does() {
    let settings = tempfile::NamedTempFile::new().unwrap();
    fs::write(&settings, "[coordinator]\nfailure_timeout = '1h'").unwrap();
    let cluster = start(&["--workers", "2", "--config", settings.path().to_str().unwrap()]).await;
    await_metric(&cluster, r#"tidewater_state{state="running"}"#, |is| is == 1.0).await;

    let frozen = cluster.node("worker-1");
    frozen.freeze();
    await_metric(&cluster, r#"tidewater_state{state="degraded"}"#, |is| is == 1.0).await;
    let position =
        cluster.client().write(&Batch::numbered(Source::new("a").unwrap(), 0, [Change::Flag(1)])).await.unwrap();
    await_metric(&cluster, "tidewater_behind_seconds", |behind| behind > 1.0).await;
    let (ready, words) = (get(&cluster, "/readyz").await, "worker-1 does not answer");
    assert!(ready.status == 200 && ready.text().starts_with("degraded"), "{}", ready.text());
    get(&cluster, "/readyz?strict=true").await.assert_refused(503, words);
    get(&cluster, "/v1/alerts?threshold=900").await.assert_refused(503, words);
    get(&cluster, &format!("/v1/status?min_cutoff={position}&wait_ms=0")).await.assert_refused(503, words);
    assert_eq!(get(&cluster, "/v1/status").await.json()["health"]["state"], "degraded");
    assert!(run(&cluster, &["status"]).unwrap().contains("DEGRADED"));

    frozen.thaw();
    await_position(&cluster, position).await;
    await_metric(&cluster, r#"tidewater_state{state="running"}"#, |is| is == 1.0).await;
}

#[tokio::test]
async fn a_crash_loop_shows_in_the_status_and_a_feed_is_delayed_only_while_results_are() {
    let cluster = start(&["--workers", "1"]).await;
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE);
    for crash in 0..4 {
        let worker = cluster.node("worker-0");
        worker.kill();
        cluster.successor(&worker);
        apply(&cluster, &format!("after-{crash}"), &[Change::Flag(crash)]).await;
    }
    let status = client.status(Wanted::LATEST).await.unwrap();
    assert_eq!(status.value.health.state, State::Unstable, "{}", status.value.health);

    let mut feed = client.alerts(900, status.superstep);
    for _ in 0..2 {
        let event = feed.next().await.unwrap();
        assert!(matches!(event, AlertEvent::Progress { .. }), "{event:?}");
    }

    // Without most of its seats, the log does not answer.
    cluster.coordinators()[..2].iter().for_each(tidewater_harness::Node::freeze);
    await_metric(&cluster, r#"tidewater_state{state="degraded"}"#, |is| is == 1.0).await;
    let mut feed = client.alerts(900, status.superstep);
    assert!(matches!(feed.next().await.unwrap(), AlertEvent::Progress { .. }));
    for _ in 0..2 {
        let event = feed.next().await.unwrap();
        assert!(matches!(&event, AlertEvent::Delayed { health, .. } if health.state == State::Degraded), "{event:?}");
    }
}

#[tokio::test]
async fn a_feed_ends_when_its_gateway_hears_no_worker() {
    let cluster = start(&["--workers", "1"]).await;
    let feed = request(&cluster, Method::GET, "/v1/alerts?threshold=900").send().await.unwrap();
    assert_eq!(feed.status(), 200);
    cluster.node("worker-0").freeze();
    tokio::time::timeout(PATIENCE, feed.text()).await.expect("the feed goes on").unwrap();
    get(&cluster, "/readyz").await.assert_refused(503, "cut_off");
    cluster.node("worker-0").thaw();
}

#[tokio::test]
async fn checkpoints_age_while_the_store_refuses_them_and_reads_stay_fresh() {
    let cluster = start(&["--workers", "2", "--checkpoint-interval", "100ms"]).await;
    let position = apply(&cluster, "a", &test_vector()).await as f64;
    await_metric(&cluster, "tidewater_checkpoint_cutoff", |cutoff| cutoff == position).await;

    // Nothing can be stored under a file.
    let (store, aside) = (cluster.dir().join("data/store"), cluster.dir().join("aside"));
    fs::write(&aside, "").unwrap();
    let swap = || rustix::fs::renameat_with(CWD, &store, CWD, &aside, RenameFlags::EXCHANGE).unwrap();
    swap();
    apply(&cluster, "b", &[insert(20, 21, 1, 50)]).await;
    await_metric(&cluster, "tidewater_checkpoint_age_seconds", |age| age > 3.0).await;
    await_metric(&cluster, "tidewater_checkpoints_failing", |failing| failing == 1.0).await;
    assert!(run(&cluster, &["status"]).unwrap().contains("the store is refusing checkpoints"));
    let position = apply(&cluster, "c", &[insert(22, 23, 1, 50)]).await as f64;

    swap();
    await_metric(&cluster, "tidewater_checkpoint_cutoff", |cutoff| cutoff == position).await;
    await_metric(&cluster, "tidewater_checkpoint_age_seconds", |age| age < 3.0).await;
    await_metric(&cluster, "tidewater_checkpoints_failing", |failing| failing == 0.0).await;
}

#[tokio::test]
async fn the_refused_checkpoints_of_either_replica_show_in_the_metrics_and_the_status() {
    let cluster = start(&["--workers=1", "--replicas=2", "--checkpoint-interval=100ms"]).await;
    let (store, aside) = (cluster.dir().join("data/store/checkpoints"), cluster.dir().join("aside"));
    fs::write(&aside, "").unwrap();
    let swap = |folder: &std::path::Path| rustix::fs::renameat_with(CWD, folder, CWD, &aside, RenameFlags::EXCHANGE);
    let mut calls = 0;
    for replica in [0, 1] {
        // The file takes the place of the folder of whichever epoch the replica has.
        let mut blocked: Option<std::path::PathBuf> = None;
        eventually("both to tell", async || {
            calls += 1;
            apply(&cluster, &format!("call-{calls}"), &[insert(calls, 0, 1, 50)]).await;
            let Ok(status) = cluster.client().status(Wanted::LATEST).await else { return false };
            let epoch = format!("-{}-", status.value.replicas.get(replica).map_or(0, |it| it.epoch));
            let mut folders = fs::read_dir(&store).into_iter().flatten().flatten();
            let folder = folders.find(|it| it.file_name().to_string_lossy().contains(&epoch)).map(|it| it.path());
            if folder != blocked {
                blocked.take().inspect(|earlier| swap(earlier).unwrap());
                blocked = folder.filter(|folder| swap(folder).is_ok());
            }
            status.value.checkpoints_failing
                && get(&cluster, "/metrics").await.text().contains("\ntidewater_checkpoints_failing 1")
        })
        .await;
        blocked.inspect(|folder| swap(folder).unwrap());
        await_metric(&cluster, "tidewater_checkpoints_failing", |failing| failing == 0.0).await;
    }
}
