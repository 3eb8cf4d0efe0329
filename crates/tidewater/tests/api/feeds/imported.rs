//! A call that is both in a file and in a topic counts once, whichever comes first, or else the second is refused.

use super::*;
use crate::overlaps::{assert_imported, assert_refused, total_weight};

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_stops_at_an_imported_call_until_it_is_told_what_that_is() {
    let (kafka, cluster) = (Kafka::start(), start(&["--workers", "1"]).await);
    kafka.create("calls", PARTITIONS).await;
    let write = |name, times: Range<u64>| {
        let rows = String::from_iter(times.map(|time| format!("{},0,{time}\n", 1 + time % 100)));
        fs::write(cluster.dir().join(name), format!("src,dst,time\n{rows}")).unwrap();
    };
    let send = async |times: Range<u64>| {
        let records = times.map(|time| json!({"src": 1 + time % 100, "dst": 0, "time": time}).to_string());
        kafka.send("calls", "none", records).await;
    };
    let mut feed = kafka.feed(&cluster, "calls --topic calls");
    send(200_000..200_010).await;
    await_calls(&cluster, 10).await;
    write("fed", 200_005..200_020);
    assert_refused(&cluster, &["fed"], "a feed or another writer may have sent");

    write("history", 1_000..71_000);
    assert_imported(&cluster, &["history"]);
    send(70_970..71_030).await;
    assert_eq!(feed.wait().code(), Some(78));
    assert!(feed.output().contains("is also in the imported file history"), "{}", feed.output());

    let feed = kafka.feed(&cluster, "calls --topic calls --same-calls");
    await_calls(&cluster, 70_040).await;
    assert_eq!(total_weight(&cluster).await, 70_040);
    drop(feed);
    send(1_000..1_003).await;
    let _feed = kafka.feed(&cluster, "calls --topic calls --anyway");
    assert_eq!(await_calls(&cluster, 70_043).await, 70_043);
}
