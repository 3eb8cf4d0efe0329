//! No cluster is taken for another, by its clients or by its own nodes.

use tidewater_client::Error;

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
    assert_eq!(stranger.for_cluster(id).anew().write(&flag).await.unwrap(), 1, "the refused write was logged");
}
