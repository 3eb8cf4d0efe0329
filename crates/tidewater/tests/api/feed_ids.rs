//! Other writers under the names of a feed's sources. These tests make a feed's requests themselves, and need no Kafka.

use tidewater_gateway::Role;
use tidewater_model::{Attributed, Record, SourceChange};

use super::admission::Site;
use super::*;

fn source(name: &str) -> Source {
    Source::new(name).unwrap()
}

fn call(name: &str, caller: u64) -> Batch {
    Batch::numbered(source(name), 0, [insert(caller, 9, 1, 0)])
}

/// A batch with a flag waits for the audit log after its source has been claimed, and that waits for the file's lock.
#[tokio::test]
async fn a_write_that_waited_while_a_feed_started_has_no_effect_and_is_not_acknowledged() {
    let site = Site::start(&["--workers", "1"]).await;
    let [other, feed] = [0, 1].map(|gateway| site.client(Role::Writer).for_each_gateway().nth(gateway).unwrap());
    let (feed, calls) = (feed.for_feed(), source("kafka:calls:0"));
    let audit = std::fs::File::open(site.cluster.dir().join("data/gateway-0.audit")).unwrap();
    audit.lock().unwrap();
    let late = Batch::numbered(calls.clone(), 0, [Change::Flag(1)]);
    let (written, ()) = tokio::join!(other.write(&late), async {
        eventually("the claim", async || !feed.sources(None, 0).await.unwrap().is_empty()).await;
        feed.close(source("kafka:calls:0:lost"), 0).await.unwrap();
        audit.unlock().unwrap();
    });
    let refusal = written.unwrap_err().to_string();
    assert!(refusal.contains("belongs to a feed"), "{refusal}");
    assert_eq!(feed.sources(Some(calls), site.log_end().await).await.unwrap()[0].highest, None);
}

/// A gateway that stalls in its append logs the very bytes that it would have, only later.
#[tokio::test]
async fn a_write_that_is_logged_after_a_feed_has_announced_itself_leaves_it_its_ids() {
    let cluster = start(&["--workers", "1"]).await;
    let (other, feed) = (cluster.client(), cluster.client().for_feed());
    let first = other.write(&call("kafka:calls:5", 1)).await.unwrap();
    let logged = other.log_after(first - 1, first).await.unwrap().next_entry().await.unwrap().unwrap();
    feed.close(source("kafka:calls:0:read"), 0).await.unwrap();

    let closing = Record::Source(SourceChange::Close { source: source("kafka:calls:1"), below: 99 });
    for record in [Record::Batch(call("kafka:calls:0", 2)), closing, Record::Batch(call("kafka:calls2:0", 3))] {
        let late = Attributed { yields_to_feeds: logged.yields_to_feeds, ..record.into() };
        super::halts::log(&cluster, "updates").append(late.encode()).await.unwrap();
    }
    feed.write(&call("kafka:calls:0", 4)).await.unwrap();
    await_position(&cluster, feed.write(&call("kafka:calls:1", 5)).await.unwrap()).await;
    let mut callers = Vec::from_iter(edges(&cluster).await.iter().map(|edge| edge[0]));
    callers.sort_unstable();
    assert_eq!(callers, [1, 3, 4, 5]);
    run(&cluster, &["verify"]).unwrap();
}

/// A feed would take the ids under such a mark for its own, and pass over the records at those offsets.
#[tokio::test]
async fn no_handover_makes_a_mark_that_says_a_feed_has_checked_a_partition() {
    let site = Site::start(&["--workers", "1"]).await;
    let (admin, feed) = (site.client(Role::Admin), site.client(Role::Writer).for_feed());
    for name in ["kafka:calls", "kafka:calls:1", "kafka:calls:0:lost", "kafka:calls:1:read-on", "kafka:read"] {
        admin.hand_over(source(name), "writer").await.unwrap();
    }
    for mark in ["kafka:calls:1:read", "kafka:calls:1:void"].map(source) {
        let refusal = admin.hand_over(mark.clone(), "writer").await.unwrap_err().to_string();
        assert!(refusal.contains("no feed has made"), "{refusal}");
        feed.close(mark.clone(), 0).await.unwrap();
        admin.hand_over(mark, "admin").await.unwrap();
    }
}

#[tokio::test]
async fn a_handover_that_was_held_up_undoes_no_later_one() {
    let cluster = start(&["--workers", "1"]).await;
    let order = serde_json::json!({"source": "switch", "token": "stand-in", "as_of": 0}).to_string();
    let send = async || post(&cluster, "/v1/admin/hand-over", "application/json", order.clone()).await;
    assert_eq!([send().await.status, send().await.status], [200; 2]);
    cluster.client().hand_over(source("switch"), "writer").await.unwrap();
    send().await.assert_refused(409, "another token since");
    cluster.client().hand_over(source("switch"), "stand-in").await.unwrap();
}

#[tokio::test]
async fn not_even_a_feeds_own_token_closes_ids_that_the_feed_has_not_passed() {
    let cluster = start(&["--workers", "1"]).await;
    let (feed, calls) = (cluster.client().for_feed(), source("kafka:calls:0"));
    // The feed has read up to the record at offset 9, which like all before it was a dead letter.
    for (mark, below) in [(":0:lost", 0), (":0:read", 0), ("", 77), (":0:last", 9 << 20 | 5)] {
        feed.close(source(&format!("kafka:calls{mark}")), below).await.unwrap();
    }
    for closing in [
        feed.close(calls.clone(), 1_000).await,
        feed.close(calls.clone(), 5).await,
        feed.close_runs(calls.clone(), &[3..=3, 10..=10]).await,
    ] {
        let refusal = closing.unwrap_err().to_string();
        assert!(refusal.contains("belongs to a feed"), "{refusal}");
    }
    feed.close_runs(calls.clone(), &[7..=8]).await.unwrap();
    feed.close(source("kafka:calls:0:lost"), 1_000).await.unwrap();
    assert!(feed.close(calls.clone(), 11).await.is_err());
    feed.close(calls, 10).await.unwrap();
}
