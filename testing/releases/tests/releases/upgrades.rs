//! Rolling upgrades between releases whose formats differ, and going back, as `docs/operating/upgrading.md` describes them.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use super::*;

/// Restarts these nodes with a release, and waits for their new processes.
fn install(cluster: &Cluster, owner: &str, nodes: &[&str], release: &str) {
    fs::write(cluster.dir().join(format!("release-of-{owner}")), release).unwrap();
    let old = Vec::from_iter(nodes.iter().map(|name| cluster.node(name)));
    old.iter().for_each(|node| node.kill());
    old.iter().for_each(|node| drop(cluster.successor(node)));
}

/// The other replica's epoch must last throughout, so that readers always have one in step.
async fn install_on_replica(cluster: &Cluster, replica: usize, release: &str) {
    let mut before = all_in_step(cluster, &[0, 0]).await;
    let workers = [0, 1].map(|rank| format!("worker-{}", 2 * replica + rank));
    install(cluster, &format!("replica-{replica}"), &[&workers[0], &workers[1]], release);
    let other = std::mem::take(&mut before[1 - replica]);
    assert_eq!(all_in_step(cluster, &before).await[1 - replica], other);
}

async fn roll(cluster: &Cluster, release: &str) {
    run(cluster, &["shadow", "start"]).unwrap();
    install_on_replica(cluster, 1, release).await;
    let comparison = cluster.client().compare_shadow(None).await.unwrap();
    assert!(comparison.same_graph && comparison.columns.iter().all(|column| column.different == 0), "{comparison:?}");
    run(cluster, &["shadow", "promote"]).unwrap();
    install_on_replica(cluster, 0, release).await;
    for coordinator in cluster.coordinators() {
        install(cluster, "coordinator", &[&coordinator.name], release);
    }
    for number in 0..2 {
        install(cluster, "gateway", &[&format!("gateway-{number}")], release);
        let gateway = Client::new(&cluster.gateways()[number..=number]).unwrap().with_patience(PATIENCE);
        gateway.status(Wanted::LATEST).await.unwrap();
    }
}

/// Whether any file in a folder of the cluster's data holds something of this format in the later releases' version.
fn has_new_version(folder: &std::path::Path, tag: &[u8; 4]) -> bool {
    let header = [&tag[..], &[200]].concat();
    fs::read_dir(folder).into_iter().flatten().flatten().any(|entry| match fs::read(entry.path()) {
        Ok(bytes) => bytes.windows(header.len()).any(|window| window == header),
        Err(_) => has_new_version(&entry.path(), tag),
    })
}

/// Rolls through these releases while a client writes, and checks every result. Returns the cluster.
async fn roll_through(releases: &[&str]) -> Cluster {
    let cluster = Cluster::start(BINARY, &["--workers", "2", "--replicas", "2", "--programs", "degree"]);
    all_in_step(&cluster, &[0, 0]).await;
    let is_done = std::sync::Arc::new(AtomicBool::new(false));
    let (gateways, shared) = (cluster.gateways().to_vec(), is_done.clone());
    let load = std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let client = Client::new(gateways).unwrap().with_patience(PATIENCE);
            for number in (1..).take_while(|_| !shared.load(Ordering::Relaxed)) {
                let position = call(&client, number).await;
                // An export breaks with its gateway or its replica, and says so.
                let mut found = None;
                eventually("an export", async || {
                    found = degree(&client, position).await.ok();
                    found.is_some()
                })
                .await;
                assert_eq!(found, Some(number));
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
    });
    for release in releases {
        roll(&cluster, release).await;
    }
    is_done.store(true, Ordering::Relaxed);
    load.join().unwrap();
    cluster
}

#[tokio::test]
async fn a_release_with_new_frames_is_rolled_out_and_back() {
    let cluster = roll_through(&["reading", "present"]).await;
    assert!(!has_new_version(&cluster.dir().join("data"), b"TWct"));
}

#[tokio::test]
async fn a_release_that_writes_new_logs_and_checkpoints_is_rolled_out_and_back() {
    let cluster = roll_through(&["reading", "writing", "reading"]).await;
    for tag in [b"TWct", b"TWup"] {
        assert!(has_new_version(&cluster.dir().join("data"), tag));
    }
    let fallbacks = (0..4).filter(|number| cluster.log(&format!("worker-{number}")).contains("falling back"));
    assert_eq!(fallbacks.count(), 0, "each release reads the other's checkpoints");
}
