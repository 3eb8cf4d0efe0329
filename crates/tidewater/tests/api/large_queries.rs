//! Queries with many groups or values: what is answered, and what a worker spends on the rest.

use std::path::{Path, PathBuf};
use std::time::Instant;

use serde_json::json;
use tidewater_client::AlertEvent;

use super::*;

const CALLEES_EACH: u64 = 60_000;
/// How long a gateway waits for one page from a worker, which is the shortest of its limits on a query.
const PAGE_LIMIT: Duration = Duration::from_secs(10);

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

/// What the kernel says of a process or a thread.
struct Activity {
    /// It has a processor, or waits for one.
    is_at_work: bool,
    /// In hundredths of a second.
    processor_time: u64,
    niceness: i32,
}

impl Activity {
    fn read(folder: &Path) -> Option<Self> {
        let text = std::fs::read_to_string(folder.join("stat")).ok()?;
        let figures = Vec::from_iter(text.rsplit_once(')')?.1.split_whitespace());
        let processor_time = figures[11..13].iter().map(|ticks| ticks.parse::<u64>().unwrap()).sum();
        Some(Self { is_at_work: figures[0] == "R", processor_time, niceness: figures[16].parse().unwrap() })
    }
}

fn processor_time(processes: &[PathBuf]) -> u64 {
    processes.iter().map(|process| Activity::read(process).unwrap().processor_time).sum()
}

/// Queries run on threads of a lower priority than their process has.
fn may_be_querying(process: &Path) -> bool {
    let threads = process.join("task").read_dir().unwrap().flatten();
    let usual = Activity::read(process).unwrap().niceness;
    threads.filter_map(|thread| Activity::read(&thread.path())).any(|it| it.niceness > usual && it.is_at_work)
}

#[tokio::test]
async fn a_long_query_that_is_given_up_takes_no_more_time_of_a_gateway_or_a_worker() {
    let cluster = start(&["--workers=1", "--programs=degrees"]).await;
    apply(&cluster, "switch", &Vec::from_iter((2..90_000).map(|dst| insert(1, dst, 1, 0)))).await;
    let (long, conditions) = (" % 99991".repeat(40), " OR long < 0".repeat(350));
    // The gateway finishes the groups of the first, and the caller's owner those of the second.
    for (keys, role) in [("dst + 1", "gateway"), ("src, dst + 1", "worker")] {
        let sql = format!("SELECT sum(dst){long} AS long FROM edges GROUP BY {keys} HAVING false{conditions}");
        let nodes = cluster.nodes().into_iter().filter(|node| node.name.starts_with(role));
        let processes = Vec::from_iter(nodes.map(|node| PathBuf::from(format!("/proc/{}", node.pid))));
        let (idle, began) = (processor_time(&processes), Instant::now());
        tokio::select! {
            () = eventually("the work", async || processor_time(&processes) > idle + 100) => {}
            // On a busy machine, one of the gateway's time limits gives the query up before its client does.
            reply = post_sql(&cluster, &sql) => {
                let is_time_limit = ["cannot be reached", "this inquiry took over"].iter().any(|words| reply.text().contains(words));
                assert!(is_time_limit && reply.status == 503 && began.elapsed() >= PAGE_LIMIT, "{}", reply.text());
            }
        }
        // A worker rests between its turns, so one look does not show that it has stopped.
        let (given_up, watched_from, mut quiet_looks) = (processor_time(&processes), Instant::now(), 0);
        eventually("the end of the work", async || {
            let more = processor_time(&processes) - given_up;
            assert!(more < 150, "the {role} went on for {more}0 ms");
            quiet_looks = if processes.iter().any(|process| may_be_querying(process)) { 0 } else { quiet_looks + 1 };
            quiet_looks >= 20 && watched_from.elapsed() >= Duration::from_secs(4)
        })
        .await;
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
