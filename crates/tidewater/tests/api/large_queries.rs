//! Queries with many groups or values: what is answered, and what a worker spends on the rest.

use serde_json::json;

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
