//! The dashboard and the alert rules, against what a gateway really serves.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use regex::Regex;
use rustix::fs::{CWD, RenameFlags};

use super::*;

const RULES: &str = include_str!("../../../../deploy/monitoring/rules.yaml");
const DASHBOARD: &str = include_str!("../../../../deploy/monitoring/dashboard.json");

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
async fn every_metric_that_is_named_is_served() {
    let cluster = start(&["--workers", "2"]).await;
    post_rows(&cluster, "a,1,insert,1,2,1,50").await;
    await_metric(&cluster, "tidewater_gateway_freshness_seconds_count", |count| count == 1.0).await;

    let metrics = get(&cluster, "/metrics").await;
    let served: BTreeSet<_> = metrics.text().lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    let pattern = Regex::new(r"tidewater_\w+").unwrap();
    for file in [RULES, DASHBOARD] {
        let named: BTreeSet<_> = pattern.find_iter(file).map(|name| name.as_str()).collect();
        assert!(named.len() > 5);
        assert_eq!(Vec::from_iter(named.difference(&served)), Vec::<&&str>::new());
    }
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
