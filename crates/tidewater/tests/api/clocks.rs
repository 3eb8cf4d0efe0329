//! Wrong clocks, of a sender and of a real gateway.

use std::time::{SystemTime, UNIX_EPOCH};

use tidewater_harness::{Ports, Process};

use super::*;

const SHIM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/blackbox/blackbox/wrong_clock.c");
const YEAR: u64 = 365 * 86_400;

fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

#[tokio::test]
async fn a_call_may_be_early_by_a_hundredth_of_a_short_window_and_no_more() {
    let cluster = start(&["--workers", "2", "--window", "20000s"]).await;
    assert_eq!(post_rows(&cluster, &format!("a,1,insert,1,2,1,{}", now() + 190)).await.status, 200);
    // The request has 100 s in which to arrive.
    let early = post_rows(&cluster, &format!("a,2,insert,1,2,1,{}", now() + 300)).await;
    early.assert_refused(422, "over 200 s ahead");
}

#[tokio::test]
async fn in_a_replay_a_sender_is_told_how_many_of_its_calls_have_already_left_the_window() {
    let cluster = start(&["--workers", "2", "--window", "7d"]).await;
    let (then, today) = (now() - 30 * 86_400, now());
    let history = post_rows(&cluster, &format!("archive,1,insert,1,2,1,{then}")).await.json();
    assert_eq!(history.get("late"), None);
    run(&cluster, &["advance", "now"]).unwrap();
    let live = post_rows(&cluster, "switch,1,insert,3,4,1,").await.json();
    await_position(&cluster, live["position"].as_u64().unwrap()).await;

    let rows = format!("archive,2,insert,5,6,1,{then}\narchive,3,insert,7,8,1,{today}\narchive,4,flag,9,,,{then}");
    assert_eq!(post_rows(&cluster, &rows).await.json()["late"], 1);
    assert!(get(&cluster, "/metrics").await.text().contains("tidewater_gateway_late_inserts_total 1\n"));
    assert_eq!(Vec::from_iter(edges(&cluster).await.iter().map(|edge| edge[0])), [3, 7]);
}

#[cfg(target_os = "linux")]
fn gateway_a_year_ahead(cluster: &Cluster) -> (String, (Process, Ports)) {
    let (ports, library) = (Ports::reserve(), cluster.dir().join("wrong_clock.so"));
    assert!(Command::new("cc").args(["-shared", "-fPIC", SHIM, "-o"]).arg(&library).status().unwrap().success());
    let address = format!("127.0.0.1:{}", ports.at(0));
    let mut gateway = Command::new(BINARY);
    gateway.args(["gateway", "--config", "tidewater.toml", "--audit", "skewed.audit", "--listen", &address]);
    gateway.current_dir(cluster.dir()).env("LD_PRELOAD", library).env("CLOCK_OFFSET", YEAR.to_string());
    (address, (Process::spawn(&mut gateway), ports))
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_gateway_whose_clock_is_a_year_ahead_dates_and_judges_calls_by_the_clusters() {
    let cluster = start(&["--workers", "2", "--window", "7d"]).await;
    let (address, _gateway) = gateway_a_year_ahead(&cluster);

    let client = Client::new([format!("http://{address}")]).unwrap().with_patience(PATIENCE);
    let is_known_to_be_wrong = async || !client.status(Wanted::default()).await.unwrap().value.wrong_clocks.is_empty();
    eventually("the gateway finds its clock wrong", is_known_to_be_wrong).await;
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let send = |row: String| {
        let request = http.post(format!("http://{address}/v1/updates")).header("content-type", "text/csv");
        Reply::to(request.body(format!("{CSV_HEADER}{row}")))
    };
    send(format!("a,1,insert,1,2,1,{}", now() + YEAR)).await.assert_refused(422, "check the sender's clock");
    assert_eq!(send("a,2,insert,3,4,1,".into()).await.status, 200);
    let edges = edges(&cluster).await;
    assert!(matches!(&edges[..], [edge] if edge[3].abs_diff(now()) < YEAR / 100), "{edges:?}");

    let position = send("a,3,flag,3,,,".into()).await.json()["position"].clone();
    let mark = get(&cluster, &format!("/v1/subscribers/3/mark?min_cutoff={position}")).await.json();
    let audit = std::fs::read_to_string(cluster.dir().join("skewed.audit")).unwrap();
    let line: Value = serde_json::from_str(audit.lines().find(|line| line.contains("flag")).unwrap()).unwrap();
    let evidence = Reply::to(http.get(format!("http://{address}/v1/subscribers/3/evidence"))).await.json();
    for date in [&mark["mark"]["set_at"], &line["time"], &evidence["exported_at"]] {
        assert!(date.as_u64().unwrap().abs_diff(now()) < YEAR / 100, "{date}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_gateway_that_has_read_no_other_clock_dates_no_mark_by_its_own() {
    let cluster = start(&["--workers=2"]).await;
    // Its first reading of the clocks waits for this worker.
    cluster.node("worker-1").freeze();
    let (address, _gateway) = gateway_a_year_ahead(&cluster);
    tidewater_harness::await_page(&address, "/healthz", "200");

    let client = Client::new([format!("http://{address}")]).unwrap().with_patience(PATIENCE);
    let position = client.write(&Batch::numbered(Source::new("desk").unwrap(), 0, [Change::Flag(3)])).await.unwrap();
    cluster.node("worker-1").thaw();
    await_position(&cluster, position).await;
    let mark = get(&cluster, &format!("/v1/subscribers/3/mark?min_cutoff={position}&wait_ms=60000")).await.json();
    let audit = std::fs::read_to_string(cluster.dir().join("skewed.audit")).unwrap();
    let lines = audit.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["time"].clone());
    for date in lines.chain([mark["mark"]["set_at"].clone()]) {
        assert!(date.as_u64().unwrap().abs_diff(now()) < YEAR / 100, "{date}");
    }
}
