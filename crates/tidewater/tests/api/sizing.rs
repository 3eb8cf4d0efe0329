//! A cluster that is sized by the figures in the guide to sizing does what the guide says.

use regex::Regex;

use super::*;

const GUIDE: &str = include_str!("../../../../docs/operating/sizing.md");

/// The number that the guide has at the group of this pattern.
fn advised(pattern: &str) -> u64 {
    Regex::new(pattern).unwrap().captures(GUIDE).expect(pattern)[1].parse().unwrap()
}

#[tokio::test]
async fn workers_with_the_limit_that_is_advised_for_repairs_with_fields_repair_a_loss() {
    const WORKERS: u64 = 4;
    const EDGES: u64 = 1_750_000;
    let for_edges = (advised(r"or for repairs (\d+)") * EDGES / (WORKERS - 1)) >> 20;
    let limit = format!("--memory-limit={}MiB", for_edges + advised(r"`memory_limit`, summed .*? (\d+) MiB a worker"));
    let cluster = start(&[&format!("--workers={WORKERS}"), "--programs=suspicion", "--window=7d", &limit]).await;
    let load = ["--subscribers=200000", "--fields", "--rate=500", "--duration=2", "--reads=1", "--verify=none"];
    run(&cluster, &[&["bench", "--url", &cluster.gateways()[0]], &load[..]].concat()).unwrap();

    let status = async || cluster.client().status(Wanted::LATEST).await.unwrap().value;
    let is_protected = async || {
        let status = status().await;
        status.repairs.protected_workers == WORKERS && !status.replicas[0].placing
    };
    eventually("every worker to be protected", is_protected).await;
    let before = status().await;
    assert!((EDGES * 97 / 100..=EDGES).contains(&before.edges), "{} edges", before.edges);

    cluster.node("worker-2").kill();
    let position = apply(&cluster, "after", &[Change::Flag(1)]).await;
    let after = cluster.client().status(Wanted::including(position)).await.unwrap().value;
    assert_eq!((after.epoch, after.memory_full), (before.epoch, false), "{:?}", after.repairs);
    eventually("the repair to be counted", async || status().await.repairs.completed > before.repairs.completed).await;
    eventually("every worker to be protected again", is_protected).await;
}
