//! No cluster is taken for another, by its clients or by its own nodes.

use std::fs;

use tidewater_client::Error;

use super::rebuild::await_anchor;
use super::*;

#[tokio::test]
async fn a_request_for_another_cluster_is_refused_at_once() {
    let (ours, theirs) = (start(&["--workers", "1"]).await, start(&["--workers", "1"]).await);
    let (client, stranger) = (ours.client(), theirs.client());
    let id = client.status(Wanted::LATEST).await.unwrap().value.cluster;
    assert_eq!(client.cluster(), Some(id));
    assert_eq!(get(&ours, "/v1/subscribers/1").await.headers["tidewater-cluster"], id.to_string());

    let far_ahead = request(&theirs, Method::GET, "/v1/status?min_superstep=1000000000");
    Reply::to(far_ahead.header("tidewater-cluster", id.to_string())).await.assert_refused(409, "restored");
    let flag = Batch::numbered(Source::new("a").unwrap(), 0, [Change::Flag(1)]);
    let outcome = stranger.for_cluster(id).write(&flag).await;
    assert!(matches!(outcome, Err(Error::OtherCluster { expected, .. }) if expected == id), "{outcome:?}");
    stranger.for_cluster(id).anew().write(&flag).await.unwrap();
    assert_eq!(written(&theirs).await, 1, "the refused write was logged");
}

/// The other cluster stands for one whose logs went back on every seat, before the store had heard of the write.
#[tokio::test]
async fn a_read_that_names_a_write_is_refused_if_the_log_has_another_in_its_place() {
    let (ours, theirs) = (start(&["--workers", "1"]).await, start(&["--workers", "1"]).await);
    let flag = async |cluster, number| {
        let rows = format!("source,seq,op,src,dst,weight,time\na,0,flag,{number},,,\n");
        post(cluster, "/v1/updates", "text/csv", rows).await.headers["tidewater-write"].to_str().unwrap().to_owned()
    };
    let (write, _) = (flag(&ours, 1).await, flag(&theirs, 2).await);
    let read = |cluster, write: &str| {
        Reply::to(request(cluster, Method::GET, "/v1/subscribers/1?wait_ms=180000").header("tidewater-write", write))
    };
    assert_eq!(read(&ours, &write).await.status, 200);
    read(&theirs, &write).await.assert_refused(409, "that write was lost");
    read(&ours, "1").await.assert_refused(400, "Tidewater-Write");
}

#[tokio::test]
async fn logs_that_went_back_are_refused_until_the_store_and_the_workers_disks_go_back_too() {
    let options = ["--workers", "2"];
    let mut cluster = start(&options).await;
    let dir = cluster.dir().to_owned();
    let copy = |from: &str, to: &str| {
        drop(fs::remove_dir_all(dir.join(to)));
        assert!(Command::new("cp").args(["-r", from, to]).current_dir(&dir).status().unwrap().success());
    };
    apply(&cluster, "a", &[insert(1, 2, 1, 50)]).await;
    assert!(cluster.supervisor().stop().success());
    copy("data", "cold");
    cluster.resume(&options);
    await_anchor(&cluster, apply(&cluster, "b", &[insert(3, 4, 1, 50)]).await).await;
    let disks = ["worker-0", "worker-1"].map(|name| cluster.node(name).dir);
    assert!(cluster.supervisor().stop().success());

    (0..3).for_each(|seat| copy(&format!("cold/coordinator-{seat}/log"), &format!("data/coordinator-{seat}/log")));
    let mut refused = cluster.attempt(&options);
    assert!(!refused.wait().success() && refused.output().contains("rolled back"), "{}", refused.output());

    copy("cold", "data");
    disks.iter().for_each(|disk| fs::remove_dir_all(disk).unwrap());
    cluster.resume(&options);
    assert_eq!(Vec::from_iter(edges(&cluster).await.iter().map(|edge| edge[0])), [1]);
}

#[tokio::test]
async fn up_needs_an_operators_word_once_most_coordinators_have_lost_their_folders() {
    let options = ["--workers", "1"];
    let mut cluster = start(&options).await;
    let disks = [0, 1, 2].map(|number| cluster.node(&format!("coordinator-{number}")).dir);
    await_anchor(&cluster, apply(&cluster, "a", &[insert(1, 2, 1, 50)]).await).await;
    assert!(cluster.supervisor().stop().success());

    disks[..2].iter().for_each(|disk| fs::remove_dir_all(disk).unwrap());
    let mut refused = cluster.attempt(&options);
    assert!(!refused.wait().success() && refused.output().contains("with --accept-loss"), "{}", refused.output());
    cluster.resume(&["--workers", "1", "--accept-loss"]);
    apply(&cluster, "b", &[insert(3, 4, 1, 50)]).await;
    assert_eq!(edges(&cluster).await.len(), 2);
}
