//! A write that the log has lost, and that an operator has given up, is never forgotten.

use super::*;

#[tokio::test]
async fn the_status_and_verify_name_a_lost_write_that_was_given_up() {
    let cluster = ByHand::new();
    let nodes = cluster.start_all();
    extend_and_check(&cluster.site.client(), 0).await;
    drop(nodes);
    let go_back = cluster.save(&["updates"]);
    let without_worker = [cluster.coordinator(0), cluster.coordinator(1), cluster.gateway(0)];
    cluster.anchor_flag(100).await;
    drop(without_worker);

    go_back();
    let _without_worker = [cluster.coordinator(0), cluster.coordinator(1), cluster.gateway(0)];
    symlink(cluster.path("log"), cluster.site.folder.path().join("log")).unwrap();
    let lost = std::cell::Cell::new(0);
    cluster
        .site
        .await_control(|state| state.lost_writes().open().next().map(|it| lost.set(it.position)).is_some())
        .await;
    let (client, lost) = (cluster.site.client(), lost.get());
    let skipped = client.skip(lost, true).await.unwrap();
    assert!(skipped.iter().any(|it| it.position == lost && it.may_lose_updates), "{skipped:?}");

    let _worker = cluster.worker();
    let position = cluster.must_flag(0, 101).await;
    let status = client.status(Wanted::including(position)).await.unwrap().value;
    assert_eq!(status.skipped, skipped);
    let url = format!("http://127.0.0.1:{}", cluster.site.ports.at(0));
    let mut verify = Process::spawn(&mut crate::tidewater(&["verify", "--url", &url]));
    verify.wait();
    let said = verify.output();
    assert!(said.contains(&format!("skipped in the log: position {lost}")) && !said.contains("exact"), "{said}");

    let backup = cluster.path("backup");
    let backup = backup.to_str().unwrap();
    assert!(crate::tidewater(&["backup", "--url", &url, "--out", backup]).status().unwrap().success());
    let mut restored = tidewater_harness::Cluster::start(crate::BINARY, &["--workers=1", "--restore", backup]);
    assert_eq!(restored.client().status(Wanted::LATEST).await.unwrap().value.skipped, skipped);
    restored.supervisor().stop();
    assert!(crate::tidewater(&["rebuild", "--dir"]).arg(restored.dir()).status().unwrap().success());
    restored.resume(&["--workers=1"]);
    let rebuilt = restored.client().status(Wanted::including(position)).await.unwrap().value;
    assert_eq!((rebuilt.skipped, rebuilt.edges), (skipped, status.edges));
}
