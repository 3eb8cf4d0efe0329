//! Several replicas, as real processes.

use super::*;

pub async fn await_in_step(cluster: &Cluster, due: [bool; 2]) {
    let waiting = async {
        let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE);
        while !client.status(Wanted::LATEST).await.unwrap().value.replicas.iter().map(|it| it.in_step).eq(due) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.unwrap_or_else(|_| panic!("the replicas never came to {due:?}"));
}

#[tokio::test]
async fn results_go_on_while_either_replica_is_frozen_and_operators_are_told() {
    let cluster = start(&["--workers", "1", "--replicas", "2"]).await;
    apply(&cluster, "a", &test_vector()).await;
    for replica in 0..2 {
        await_in_step(&cluster, [true, true]).await;
        // With its only worker frozen, it cannot recover.
        let worker = cluster.node(&format!("worker-{replica}"));
        worker.freeze();
        apply(&cluster, &format!("b{replica}"), &[insert(20 + replica, 30, 1, 70)]).await;
        assert_eq!(edges(&cluster).await.len() as u64, 11 + replica);
        await_in_step(&cluster, [replica != 0, replica != 1]).await;
        assert!(get(&cluster, "/metrics").await.text().contains(&format!("in_step{{replica=\"{replica}\"}} 0")));
        worker.thaw();
    }
}
