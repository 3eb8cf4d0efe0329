//! What the status and the timeline tell operators.

use tidewater_client::{Importer, State};
use tidewater_model::Import;

use super::*;

#[tokio::test]
async fn a_first_import_that_is_not_served_yet_is_reported_as_loading() {
    let cluster = start(&["--workers", "2", "--window", "7d"]).await;
    let empty = run(&cluster, &["status"]).unwrap();
    assert!(empty.contains("0 vertices") && !empty.contains("loading") && !empty.contains("1970"), "{empty}");

    // Results wait for the rest of a declared import, as they do while a large one is loaded.
    let (client, source) = (cluster.client(), Source::new("file").unwrap());
    let importer = Importer::new(&client, Import { sources: vec![source.clone()], rows: 1_000_000, latest: None });
    let calls = (0..100).map(|src| insert(src, src + 1, 1, 1_700_000_000));
    let position = importer.write(&Batch::numbered(source, 0, calls)).await.unwrap();
    let is_loading = || {
        let said = run(&cluster, &["status"]).unwrap();
        let is_alarming = ["STALE", "0 vertices", "1970"].iter().any(|words| said.contains(words));
        assert!(said.contains("loading the first updates") && !is_alarming, "{said}");
    };
    is_loading();
    let is_overdue = async || client.status(Wanted::LATEST).await.unwrap().value.health.state == State::Stale;
    eventually("the import to be overdue", is_overdue).await;
    is_loading();

    importer.end().await.unwrap();
    await_position(&cluster, position).await;
    let served = run(&cluster, &["status"]).unwrap();
    assert!(
        served.contains("101 vertices") && served.contains("up to 2023") && !served.contains("loading"),
        "{served}"
    );
}

#[tokio::test]
async fn a_restarted_gateway_tells_the_same_history() {
    let cluster = start(&["--workers", "2", "--repairs=false"]).await;
    recover_from_a_kill(&cluster, "worker-1").await;
    let history = async || get(&cluster, "/v1/timeline").await.json()["epochs"].as_array().unwrap().clone();
    let is_final = |epoch: &Value| epoch["dated"] == true && !epoch["ready_ms"].is_null();
    eventually("the recovery to be dated", async || history().await.last().is_some_and(is_final)).await;
    let before = history().await;
    assert!(before.len() > 1 && is_final(&before[0]), "{before:?}");

    let gateway = cluster.node("gateway-0");
    gateway.kill();
    cluster.successor(&gateway);
    await_position(&cluster, 0).await;
    assert_eq!(history().await[..before.len()], before);
}
