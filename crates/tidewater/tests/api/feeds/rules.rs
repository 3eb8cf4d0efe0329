//! `tidewater feed alerts --where`.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_rules_feed_names_its_rule_and_sends_every_match_at_first_and_after_a_gap() {
    follow_a_rule(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rules_feed_sends_every_match_after_the_gap_of_a_refill() {
    follow_a_rule(true).await;
}

async fn follow_a_rule(has_repairs: bool) {
    let repairs = format!("--repairs={has_repairs}");
    let kafka = Kafka::start();
    let cluster = start(&["--workers", "2", "--programs", "pagerank,fraud", &repairs]).await;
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
    outlast_a_kill(&cluster, "worker-1", has_repairs).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_is_killed_amid_its_records_leaves_every_alert_open_once_or_closed() {
    const NUMBERS: u64 = 2_000;
    let kafka = Kafka::start();
    let cluster = start(&["--workers", "2", "--replicas", "2", "--programs", "fraud,degrees"]).await;
    let when = "out_degree % 2 = 1 AND NOT flagged";
    run(&cluster, &["rule", "create", "odd", "--when", when, "--until", "out_degree % 2 = 0"]).unwrap();
    kafka.create("alerts", 1).await;
    let (reader, mut seen, mut open) = (kafka.reader("alerts"), BTreeSet::new(), std::collections::BTreeMap::new());
    // Takes in the next record that is no repeat, and tells how many alerts are then open.
    let mut next = async || loop {
        let record = serde_json::from_slice::<Value>(reader().await.payload().unwrap()).unwrap();
        let (id, name) = (record["id"].as_u64(), record["alert_id"].to_string());
        if record["type"] == "alert" && seen.insert((name.clone(), record["alert_state"].to_string())) {
            match record["alert_state"] == "open" {
                true => assert_eq!(open.insert(id, name), None, "{record}"),
                false => assert_eq!(open.remove(&id), Some(name), "{record}"),
            }
            return open.len() as u64;
        }
    };
    let flip = async |round: u64| {
        let calls = Vec::from_iter((1..=NUMBERS).map(|src| insert(src, (round + 1) << 32 | src, 1, 0)));
        apply(&cluster, &format!("round-{round}"), &calls).await
    };
    let start_feed = || kafka.feed(&cluster, "alerts --topic alerts --rule odd");
    let mut feed = start_feed();
    flip(0).await;
    while next().await < NUMBERS {}
    for round in [1, 3, 5] {
        // It dies among its closings, and misses the rises that undo them. Then it dies among the openings for those.
        flip(round).await;
        next().await;
        feed.crash();
        flip(round + 1).await;
        feed = start_feed();
        while next().await > 0 {}
        next().await;
        feed.crash();
        feed = start_feed();
        while next().await < NUMBERS {}
    }
}
