//! SQL over HTTP and on the command line. The Python tests hold its answers against DuckDB's.

use serde_json::json;
use tidewater_client::Cell;

use super::*;

async fn ask(cluster: &Cluster, parameters: &str, statement: Value) -> Reply {
    post(cluster, &format!("/v1/query?{parameters}"), "application/json", statement.to_string()).await
}

pub(super) async fn rows(cluster: &Cluster, sql: &str) -> Value {
    let reply = ask(cluster, "", json!({ "sql": sql })).await;
    assert_eq!(reply.status, 200, "{sql}: {}", reply.text());
    reply.json()["rows"].take()
}

#[tokio::test]
async fn a_query_and_every_inquiry_answer_from_a_pin_until_it_is_lost() {
    let cluster = start(&["--workers", "3", "--programs", "fraud,bfs:source=5", "--repairs=false"]).await;
    apply(&cluster, "vector", &test_vector()).await;
    let pinned = post(&cluster, "/v1/pins", "application/json", "").await.json();
    let pin = format!("pin={}", pinned["pin"].as_str().unwrap());
    apply(&cluster, "later", &[Change::Flag(2)]).await;

    let sql = "SELECT id, flagged, depth, -id AS \"minus, id\" FROM subscribers WHERE flagged";
    let expected = json!({
        "superstep": pinned["superstep"], "cutoff": pinned["cutoff"], "stream_time": 70,
        "columns": ["id", "flagged", "depth", "minus, id"],
        "rows": [[1, true, null, -1], [6, true, 1, -6], [9, true, null, -9]],
    });
    assert_eq!(ask(&cluster, &pin, json!({ "sql": sql })).await.json(), expected);
    assert_eq!(
        run(&cluster, &["query", sql]).unwrap(),
        "id,flagged,depth,\"minus, id\"\n1,1,,-1\n2,1,,-2\n6,1,1,-6\n9,1,,-9\n"
    );
    let first = cluster.client().query::<Vec<Cell>>(sql, Wanted::LATEST).await.unwrap().value.rows.remove(0);
    assert_eq!(first, [Cell::Unsigned(1), Cell::Boolean(true), Cell::Null, Cell::Negative(-1)]);
    let wide = format!("SELECT sum(id * {}) FROM subscribers WHERE id < 3", u64::MAX);
    let answer = cluster.client().query::<(i128,)>(&wide, Wanted::LATEST).await.unwrap();
    assert_eq!(answer.value.rows, [(3 * i128::from(u64::MAX),)]);
    assert_eq!(rows(&cluster, "SELECT count(id), count(depth) FROM subscribers").await, json!([[8, 3]]));
    assert_eq!(rows(&cluster, "SELECT * FROM edges LIMIT 1").await, json!([[1, 2, 4, 60, null]]));

    let audit = std::fs::read_to_string(cluster.dir().join("data/gateway-0.audit")).unwrap();
    let line: Value = serde_json::from_str(audit.lines().find(|line| line.contains("minus")).unwrap()).unwrap();
    assert_eq!(
        [&line["action"], &line["sql"], &line["superstep"]],
        [&json!("query"), &json!(sql), &pinned["superstep"]]
    );

    let label = &rows(&cluster, "SELECT community FROM subscribers WHERE id = 6").await[0][0];
    let of_subscriber = ["contacts", "explanation", "ring", "evidence"].map(|it| format!("subscribers/1/{it}"));
    let others = ["suspects".into(), format!("rings/{label}"), format!("rings/{label}/evidence")];
    for path in of_subscriber.iter().chain(&others) {
        assert_eq!(
            get(&cluster, &format!("/v1/{path}?{pin}")).await.json()["superstep"],
            pinned["superstep"],
            "{path}"
        );
    }
    for path in ["lookup", "neighbourhoods"] {
        let reply = post(&cluster, &format!("/v1/{path}?{pin}"), "application/json", r#"{"ids": [2]}"#).await;
        assert_eq!(reply.json()["superstep"], pinned["superstep"], "{path}");
    }

    ask(&cluster, &format!("{pin}&min_cutoff=99"), json!({ "sql": sql })).await.assert_refused(400, "older");
    recover_from_a_kill(&cluster, "worker-1").await;
    for stream in [false, true] {
        ask(&cluster, &pin, json!({ "sql": sql, "stream": stream })).await.assert_refused(410, "new pin");
    }
    get(&cluster, &format!("/v1/suspects?{pin}")).await.assert_refused(410, "new pin");

    cluster.client().switch_program("fraud", false).await.unwrap();
    eventually("the program is off", async || ask(&cluster, "", json!({ "sql": sql })).await.status == 409).await;
}

#[tokio::test]
async fn what_is_over_a_budget_is_refused_whole_and_a_hub_is_counted_whole() {
    const CALLERS: u64 = 110_000;
    let cluster = start(&["--workers", "3", "--programs", "fraud"]).await;
    let calls = (1..=CALLERS).flat_map(|caller| [insert(caller, 0, 1, 70), insert(0, caller, 2, 70)]);
    apply(&cluster, "star", &Vec::from_iter(calls)).await;

    for (sql, status, words) in [
        ("SELECT id FROM subscribers", 422, "100000 rows"),
        ("SELECT id FROM subscribers LIMIT 100001", 422, "100000 rows"),
        ("SELECT id + 1 FROM subscribers GROUP BY 1 LIMIT 1", 422, "100000 groups"),
        ("SELECT count(DISTINCT src) FROM edges", 422, "100000 distinct"),
        ("SELECT count(*) FROM edges WHERE src IN (SELECT id FROM subscribers)", 422, "subquery"),
        ("SELECT colour FROM subscribers", 400, "colour"),
        (&" ".repeat(20_000), 400, "too long"),
    ] {
        ask(&cluster, "", json!({ "sql": sql })).await.assert_refused(status, words);
    }
    for (sql, expected) in [
        (
            "SELECT src, sum(weight) AS n FROM edges GROUP BY src ORDER BY n DESC LIMIT 2",
            json!([[0, 2 * CALLERS], [1, 1]]),
        ),
        ("SELECT dst, count(DISTINCT src) AS n FROM edges GROUP BY dst HAVING n > 1", json!([[0, CALLERS]])),
        ("SELECT src, count(*) FROM edges WHERE dst = 0 GROUP BY src ORDER BY src DESC LIMIT 1", json!([[CALLERS, 1]])),
        ("SELECT count(*), max(time) FROM edges WHERE dst = 0 OR src = 0", json!([[2 * CALLERS, 60]])),
        ("SELECT count(*) FROM neighbours(7)", json!([[2]])),
        ("SELECT count(*) FROM neighbours(0, hops => 1)", json!([[CALLERS + 1]])),
    ] {
        assert_eq!(rows(&cluster, sql).await, expected, "{sql}");
    }
    assert_eq!(rows(&cluster, "SELECT id FROM subscribers LIMIT 100000").await[99_999], json!([99_999]));

    let streamed = run(&cluster, &["query", "--stream", "SELECT src + dst FROM edges"]).unwrap();
    let sum: u64 = streamed.lines().skip(1).map(|line| line.parse::<u64>().unwrap()).sum();
    assert_eq!(sum, CALLERS * (CALLERS + 1));
    let limited = json!({ "sql": "SELECT src FROM edges LIMIT 1", "stream": true });
    ask(&cluster, "", limited.clone()).await.assert_refused(400, "LIMIT");
    ask(&cluster, "format=json", limited).await.assert_refused(400, "csv or parquet");
}

#[tokio::test]
async fn a_walk_over_a_million_contacts_is_refused() {
    let cluster = start(&["--workers", "2", "--programs", "degrees"]).await;
    let calls = (0..710).flat_map(|src| (1_000..1_710).map(move |dst| insert(src, dst, 1, 70)));
    apply(&cluster, "dense", &Vec::from_iter(calls)).await;
    assert_eq!(rows(&cluster, "SELECT count(*) FROM neighbours(0)").await, json!([[1_420]]));
    let walk = json!({ "sql": "SELECT count(*) FROM neighbours(0, hops => 3)" });
    ask(&cluster, "", walk).await.assert_refused(422, "1000000 contacts");
}

#[tokio::test]
async fn a_query_means_the_subscriber_that_a_route_means() {
    let cluster = start(&["--workers", "2", "--programs", "fraud", "--region", "US"]).await;
    apply(&cluster, "calls", &[insert(12_025_550_100, 6_598_765_432, 1, 70), insert(16_598_765_432, 7, 1, 70)]).await;
    for written in ["2025550100", "12025550100", "6598765432", "0116598765432", "'659-876-5432'", "7"] {
        let meant = get(&cluster, &format!("/v1/subscribers/{}", written.trim_matches('\''))).await.json()["id"].take();
        for rest in [format!("subscribers WHERE id = {written}"), format!("neighbours({written}) WHERE hops = 0")] {
            assert_eq!(rows(&cluster, &format!("SELECT id FROM {rest}")).await, json!([[meant]]), "{rest}");
        }
    }
}

#[tokio::test]
async fn a_hub_that_is_not_scored_has_no_score_in_queries_or_snapshots() {
    let model = concat!(env!("CARGO_MANIFEST_DIR"), "/../scoring/suspicion/tests/model-0.1.0.json");
    let cluster = start(&["--workers", "2", "--programs", "suspicion", "--window", "7d", "--model", model]).await;
    for time in [1_700_000_000, 1_700_003_600] {
        let calls = (10..4_010).map(|dst| insert(dst % 2, dst, 1, time));
        apply(&cluster, &format!("at{time}"), &Vec::from_iter(calls.chain([Change::Flag(1)]))).await;
        run(&cluster, &["snapshot", "--to", "past"]).unwrap();
    }
    let hubs = rows(&cluster, "SELECT id, score, flagged FROM subscribers WHERE id < 2").await;
    assert_eq!(hubs, json!([[0, null, false], [1, null, true]]));
    let row = &get(&cluster, "/v1/subscribers/1/history").await.json()["history"][0]["row"];
    assert_eq!((row.get("score"), &row["flagged"]), (Some(&Value::Null), &json!(true)));
    for options in [&[][..], &["--from", "past"]] {
        run(&cluster, &[&["threshold", "--alerts-a-day", "5"], options].concat()).unwrap();
    }
}
