//! Queries with many groups or values: what is answered, and what a worker spends on the rest.

use serde_json::json;
use tidewater_client::AlertEvent;

use super::*;

const CALLEES_EACH: u64 = 60_000;

#[tokio::test]
async fn groups_by_a_number_are_not_counted_and_no_query_takes_a_worker_past_its_limit() {
    let cluster = start(&["--workers=1", "--memory-limit=256MiB", "--programs=degrees"]).await;
    // Two callers, who have one callee in common.
    for (caller, first) in [(1, 100), (2, 99 + CALLEES_EACH)] {
        let calls = Vec::from_iter((first..first + CALLEES_EACH).map(|callee| insert(caller, callee, 1, 0)));
        apply(&cluster, &format!("switch-{caller}"), &calls).await;
    }
    let before = cluster.client().status(Wanted::LATEST).await.unwrap().value.epoch;

    let client = cluster.client();
    let ask = async |sql: &str| client.query::<Value>(sql, Wanted::LATEST).await.map(|answer| json!(answer.value.rows));
    let rows = async |sql: &str| ask(sql).await.unwrap();
    let many = |aggregate: &str| String::from_iter((0..60).map(|number| format!(", {aggregate} dst + {number})")));
    for sql in [
        format!("SELECT src{} FROM edges GROUP BY src", many("count(DISTINCT")),
        format!("SELECT src{} FROM edges GROUP BY src, dst + 1 LIMIT 1", many("sum(")),
    ] {
        let plain = rows("SELECT src, count(*) FROM edges GROUP BY src");
        let (wide, plain) = tokio::join!(futures::future::join_all([ask(&sql), ask(&sql), ask(&sql)]), plain);
        for refusal in wide.into_iter().map(|answer| answer.unwrap_err().to_string()) {
            assert!(refusal.contains("lacks the memory") && refusal.contains("422"), "{refusal}");
        }
        assert_eq!(plain, json!([[1, CALLEES_EACH], [2, CALLEES_EACH]]));
    }
    let fits_alone = "SELECT src, count(*), sum(weight), max(weight) FROM edges GROUP BY src, dst LIMIT 1";
    for answer in futures::future::join_all([(); 4].map(|()| rows(fits_alone))).await {
        assert_eq!(answer, json!([[1, 1, 1, 1]]));
    }
    assert!(mebibytes(&cluster.node("worker-0"), "VmHWM") <= 256);
    assert_eq!(cluster.client().status(Wanted::LATEST).await.unwrap().value.epoch, before);

    for sql in [
        "SELECT dst FROM edges WHERE src IN (1, 2) GROUP BY dst HAVING count(*) >= 2".to_owned(),
        format!(
            "SELECT id FROM neighbours({}, hops => 2, max_degree => 99999) GROUP BY id HAVING min(hops) = 0",
            99 + CALLEES_EACH
        ),
    ] {
        assert_eq!(rows(&sql).await, json!([[99 + CALLEES_EACH]]));
    }
}

/// So many numbers, each of which has called another.
async fn start_with_pairs(pairs: u64) -> Cluster {
    let cluster = start(&["--workers=2", "--programs=degrees"]).await;
    apply(&cluster, "switch", &Vec::from_iter((0..pairs).map(|src| insert(src, src + pairs, 1, 0)))).await;
    cluster
}

async fn post_sql(cluster: &Cluster, sql: &str) -> Reply {
    post(cluster, "/v1/query", "application/json", json!({ "sql": sql }).to_string()).await
}

#[tokio::test]
async fn a_query_that_would_take_too_much_of_a_gateway_fails_alone_and_the_largest_answer_is_given() {
    let cluster = start_with_pairs(100_000).await;
    let many = |function: &str| String::from_iter((1..64).map(|number| format!(", {function}(weight + {number})")));
    let wide = format!("SELECT src + 1{} FROM edges GROUP BY src + 1", many("sum"));
    let (wide, plain) = tokio::join!(post_sql(&cluster, &wide), post_sql(&cluster, "SELECT * FROM edges"));
    assert_eq!([wide.status, plain.status], [422, 200]);
    wide.assert_refused(422, "of a gateway's memory");
    let largest = post_sql(&cluster, &format!("SELECT src{} FROM edges", many(""))).await;
    assert!(largest.text().ends_with(",63,64]]}") && largest.text().matches('[').count() == 100_002);
}

/// The processor time that the nodes of one role have had, in hundredths of a second.
fn processor_time(cluster: &Cluster, role: &str) -> u64 {
    let of_node = |node: &tidewater_harness::Node| {
        let figures = std::fs::read_to_string(format!("/proc/{}/stat", node.pid)).unwrap();
        figures.split_whitespace().skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>()
    };
    cluster.nodes().iter().filter(|node| node.name.starts_with(role)).map(of_node).sum()
}

#[tokio::test]
async fn a_long_query_that_is_given_up_takes_no_more_time_of_a_gateway_or_a_worker() {
    let cluster = start(&["--workers=1", "--programs=degrees"]).await;
    apply(&cluster, "switch", &Vec::from_iter((2..90_000).map(|dst| insert(1, dst, 1, 0)))).await;
    let (long, conditions) = (" % 99991".repeat(40), " OR long < 0".repeat(350));
    // The gateway finishes the groups of the first, and the caller's owner those of the second.
    for (keys, role) in [("dst + 1", "gateway"), ("src, dst + 1", "worker")] {
        let sql = format!("SELECT sum(dst){long} AS long FROM edges GROUP BY {keys} HAVING false{conditions}");
        let idle = processor_time(&cluster, role);
        tokio::select! {
            reply = post_sql(&cluster, &sql) => panic!("it was to take longer: {}", reply.text()),
            () = eventually("the work", async || processor_time(&cluster, role) > idle + 100) => {}
        }
        let given_up = processor_time(&cluster, role);
        tokio::time::sleep(Duration::from_secs(4)).await;
        let more = processor_time(&cluster, role) - given_up;
        assert!(more < 150, "the {role} went on for {more}0 ms");
    }
}

#[tokio::test]
async fn a_rule_whose_search_of_one_superstep_outlasts_any_request_tells_every_match() {
    const CALLERS: u64 = BATCH_UPDATES_MAX as u64;
    let cluster = start(&["--workers=1", "--programs=degrees"]).await;
    let before = cluster.client().status(Wanted::LATEST).await.unwrap().superstep;
    // All of them then come in one superstep.
    cluster.node("worker-0").freeze();
    for first in (0..4 * CALLERS).step_by(BATCH_UPDATES_MAX) {
        let calls = (first..first + CALLERS).map(|src| insert(src, 1_000_000 + src.max(6), 1, 0));
        cluster.client().write(&Batch::numbered(Source::new("switch").unwrap(), first, calls)).await.unwrap();
    }
    cluster.node("worker-0").thaw();
    let never = format!(" OR (degree+{}){}=1", 10_u128.pow(30), "/1".repeat(55));
    let rule = tidewater_client::Interest::Rule { condition: format!("degree=7{}", never.repeat(100)) };
    let mut feed = cluster.client().alerts_for::<Value>(rule, before);
    eventually("the alert", async || match feed.next().await.unwrap() {
        AlertEvent::Alerts { alerts, .. } => alerts.iter().map(|alert| &alert["id"]).eq([&json!(1_000_006)]),
        AlertEvent::Gap { .. } => panic!("the history was to hold the whole superstep"),
        _ => false,
    })
    .await;
}
