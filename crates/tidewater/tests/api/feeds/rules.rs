//! `tidewater feed alerts --where`.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_rules_feed_names_its_rule_and_sends_every_match_at_first_and_after_a_gap() {
    let kafka = Kafka::start();
    let cluster = start(&["--workers", "2", "--programs", "pagerank,fraud"]).await;
    kafka.create("alerts", 1).await;
    let reader = kafka.reader("alerts");
    let next = async || serde_json::from_slice::<Value>(reader().await.payload().unwrap()).unwrap();
    let feed = |name: &str| kafka.feed(&cluster, &format!("alerts --topic alerts --name {name} --where flagged--why"));
    apply(&cluster, "before", &[insert(1, 2, 1, 70), Change::Flag(5)]).await;

    let first = feed("marked");
    let present = next().await;
    assert_eq!([&present["id"], &present["matches"], &present["catch_up"]], [&json!(5), &json!(true), &json!(true)]);
    let cutoff = apply(&cluster, "after", &[Change::Flag(6)]).await;
    let alert = next().await;
    let mut expected = json!({
        "type": "alert", "superstep": alert["superstep"], "cutoff": cutoff, "time": 70, "rule": "marked",
        "id": 6, "community": 6, "risk": 1000, "score": 1000, "flagged": true, "matches": true,
        "cluster": alert["cluster"],
    });
    assert_eq!(alert, expected);

    let mut assert_catches_up = async |rule: &str| {
        let mut record = next().await;
        assert_eq!([&record["type"], &record["rule"]], ["gap", rule]);
        while record["type"] == "gap" {
            record = next().await;
        }
        for (id, record) in [(5, record), (6, next().await)] {
            let fields = json!({
                "id": id, "community": id, "rule": rule, "catch_up": true,
                "superstep": record["superstep"], "cutoff": record["cutoff"],
            });
            expected.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
            assert_eq!(record, expected);
        }
    };
    recover_from_a_kill(&cluster, "worker-1").await;
    assert_catches_up("marked").await;
    // A second rule has a group of its own, and so no place.
    let _second = feed("other");
    assert_catches_up("other").await;

    let await_record = async |field: &str, value: Value| {
        while !matches!(next().await, record if record["rule"] == "marked" && record[field] == value) {}
    };
    // The feed notes its place before it sends the next alert, and that place is none for another condition.
    for id in [7, 8] {
        apply(&cluster, &format!("later-{id}"), &[Change::Flag(id)]).await;
        await_record("id", id.into()).await;
    }
    drop(first);
    let _changed = kafka.feed(&cluster, "alerts --topic alerts --name marked --where score>=1000");
    await_record("type", "gap".into()).await;
    await_record("catch_up", true.into()).await;
}
