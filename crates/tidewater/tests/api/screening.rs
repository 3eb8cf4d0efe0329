//! Screenings, which gateways answer from their own memory.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;
use tidewater_gateway::Role;

use super::admission::Site;
use super::*;

const UNKNOWN: u64 = 999_999;

async fn start_with(settings: &str, workers: &str) -> Cluster {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, settings).unwrap();
    start(&["--workers", workers, "--config", file.path().to_str().unwrap()]).await
}

/// The value of a gateway's gauge about screening.
async fn gauge(url: &str, name: &str) -> f64 {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let metrics = Reply::to(http.get(format!("{url}/metrics"))).await;
    let prefix = format!("tidewater_gateway_screening_{name} ");
    metrics.text().lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

async fn await_tables(cluster: &Cluster) {
    for url in cluster.gateways() {
        eventually("the gateway has the scores", async || gauge(url, "ratio").await > 0.0).await;
    }
}

/// Rings of four, of which every other has a flag.
fn rings(count: u64) -> Vec<Change> {
    let calls = (0..4 * count).map(|id| insert(id, id / 4 * 4 + (id + 1) % 4, 1 + id as u32 % 3, 70));
    calls.chain((0..count).step_by(2).map(|ring| Change::Flag(4 * ring))).collect()
}

/// Every number's score by the homes' export, and that of one which is unknown.
async fn exported_scores(cluster: &Cluster) -> BTreeMap<u64, u64> {
    let export = get(cluster, "/v1/export/subscribers?wait_ms=120000").await;
    let mut lines = export.text().lines().map(|line| Vec::from_iter(line.split(',')));
    let score = lines.next().unwrap().iter().position(|&name| name == "score").unwrap();
    let scores = lines.map(|cells| (cells[0].parse().unwrap(), cells[score].parse().unwrap()));
    let scores = BTreeMap::from_iter(scores.chain([(UNKNOWN, 0)]));
    assert!(scores.values().any(|&score| score > 0));
    scores
}

/// Every gateway must give each of these at its first attempt.
async fn assert_screened(cluster: &Cluster, scores: &BTreeMap<u64, u64>, query: &str) {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    for (url, (&id, &score)) in itertools::iproduct!(cluster.gateways(), scores) {
        let reply = Reply::to(http.get(format!("{url}/v1/screen/{id}?wait_ms=120000{query}"))).await;
        assert_eq!(reply.status, 200, "{}", reply.text());
        let [superstep, cutoff] = ["tidewater-superstep", "tidewater-cutoff"].map(|header| reply.number(header));
        assert_eq!(reply.json(), json!({ "id": id, "score": score, "superstep": superstep, "cutoff": cutoff }));
    }
}

#[tokio::test]
async fn no_worker_is_needed_and_scores_follow_flags_restarts_and_restores() {
    let cluster = start_with("[coordinator]\nfailure_timeout = \"3m\"", "3").await;
    apply(&cluster, "calls", &rings(20)).await;
    let scores = exported_scores(&cluster).await;
    let position = apply(&cluster, "nothing", &[Change::Unflag(UNKNOWN)]).await;
    await_tables(&cluster).await;
    let workers = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "worker"));
    // A gateway may have heard of the last superstep, and yet lack one worker's part of it.
    let is_independent = async || {
        workers.iter().for_each(tidewater_harness::Node::freeze);
        for client in cluster.client().with_patience(Duration::ZERO).for_each_gateway() {
            if client.screen(0, Wanted { wait_ms: 1000, ..Wanted::including(position) }).await.is_err() {
                workers.iter().for_each(tidewater_harness::Node::thaw);
                return false;
            }
        }
        true
    };
    eventually("both gateways answer with every worker frozen", is_independent).await;
    assert_screened(&cluster, &scores, "").await;
    assert_screened(&cluster, &scores, "&min_superstep=0").await;
    get(&cluster, "/v1/subscribers/0?wait_ms=0").await.assert_refused(503, "cannot be reached");
    workers.iter().for_each(tidewater_harness::Node::thaw);

    let gateway = cluster.node("gateway-1");
    gateway.kill();
    cluster.successor(&gateway);
    apply(&cluster, "flags", &[Change::Unflag(0), Change::Flag(5)]).await;
    let later = exported_scores(&cluster).await;
    assert!(later[&0] == 0 && scores[&0] > 0 && later[&5] > scores[&5]);
    assert_screened(&cluster, &later, "").await;

    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    let restored = start_restored(&cluster, "backup", &["--workers", "2"]).await;
    await_tables(&restored).await;
    assert_screened(&restored, &later, "").await;
}

#[tokio::test]
async fn a_frozen_worker_and_a_lost_one_fail_no_screening_under_a_stream() {
    let cluster = start(&["--workers", "3"]).await;
    apply(&cluster, "calls", &rings(10)).await;
    let scores = exported_scores(&cluster).await;
    await_tables(&cluster).await;
    let (client, is_over) = (cluster.client().with_patience(PATIENCE), AtomicBool::new(false));
    // Each flag gives a number of its own a score, so supersteps go on, and the rings' scores stay.
    let flag = async |id: u64| {
        client.write(&Batch::numbered(Source::new("stream").unwrap(), id, [Change::Flag(id)])).await.unwrap()
    };
    let streaming = async {
        for id in (2_000_000..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
            flag(id).await;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let screening = async {
        while !is_over.load(Ordering::Relaxed) {
            assert_screened(&cluster, &scores, "").await;
        }
    };
    let harming = async {
        for (name, id) in [("worker-1", 1_000_001), ("worker-0", 1_000_000)] {
            let worker = cluster.node(name);
            match name {
                "worker-1" => worker.freeze(),
                _ => worker.kill(),
            }
            let screened = client.screen(id, Wanted::including(flag(id).await)).await.unwrap();
            assert!(screened.value.score > 0, "{screened:?}");
            if name == "worker-1" {
                worker.thaw();
            }
            // A second fault before the copies are whole again could take both of some scores.
            eventually("it is back", async || client.status(Wanted::LATEST).await.unwrap().value.worker_count == 3)
                .await;
            await_tables(&cluster).await;
        }
        is_over.store(true, Ordering::Relaxed);
    };
    tokio::join!(streaming, screening, harming);
}

#[tokio::test]
async fn scores_that_do_not_fit_are_asked_of_the_workers() {
    let cluster = start_with("[gateway]\nscreening_memory = \"1200B\"", "2").await;
    apply(&cluster, "calls", &rings(150)).await;
    let scores = exported_scores(&cluster).await;
    for url in cluster.gateways() {
        eventually("it holds some", async || (0.01..0.6).contains(&gauge(url, "ratio").await)).await;
        assert!(gauge(url, "bytes").await <= 1200.0);
    }
    assert_screened(&cluster, &scores, "").await;
}

#[tokio::test]
async fn a_number_is_taken_as_it_is_dialled_and_another_program_only_by_name() {
    const MOBILE: u64 = 447_400_123_456;
    const LONDON: u64 = 442_079_460_000;
    let cluster = start(&["--workers", "1", "--region", "GB", "--programs", "wcc,fraud,suspicion"]).await;
    apply(&cluster, "calls", &[Change::Flag(MOBILE), insert(MOBILE, 7, 3, 70), Change::Flag(2_079_460_000)]).await;
    let client = cluster.client();
    for (dialled, id, score) in [
        ("07400123456", MOBILE, 1000),
        ("+44 7400 123456", MOBILE, 1000),
        ("+447400123456", MOBILE, 1000),
        ("00447400123456", MOBILE, 1000),
        ("447400123456", MOBILE, 1000),
        ("+447400123456;cpc=ordinary", MOBILE, 1000),
        ("07400123456;verstat=TN-Validation-Failed", MOBILE, 1000),
        ("2079460000", LONDON, 0),
        ("id:2079460000", 2_079_460_000, 1000),
    ] {
        let screened = client.screen_dialled(dialled, Wanted::LATEST).await.unwrap().value;
        assert_eq!((screened.id, screened.score), (id, score), "{dialled}");
    }
    assert_eq!(get(&cluster, "/v1/screen/%2B447400123456").await.json()["id"], MOBILE);
    for (query, program) in [("", "fraud"), ("?program=fraud", "fraud"), ("?program=suspicion", "suspicion")] {
        let home = get(&cluster, &format!("/v1/subscribers/7?program={program}")).await.json();
        assert_eq!(get(&cluster, &format!("/v1/screen/7{query}")).await.json()["score"], home["score"], "{query}");
    }
    get(&cluster, "/v1/screen/7?program=wcc").await.assert_refused(400, "named score");
    get(&cluster, "/v1/screen/7?program=none").await.assert_refused(400, "does not run");
    get(&cluster, "/v1/screen/7?min_cutof=1").await.assert_refused(400, "no parameter");
    get(&cluster, "/v1/screen/anonymous").await.assert_refused(400, "the id in the path");
    get(&cluster, "/v1/screen/7?min_cutoff=999&wait_ms=0").await.assert_refused(503, "has completed yet");

    client.switch_program("fraud", false).await.unwrap();
    eventually("no other score takes its place", async || get(&cluster, "/v1/screen/7").await.status == 409).await;
}

#[tokio::test]
async fn without_a_region_two_zeros_stand_for_a_plus_and_one_is_refused() {
    let cluster = start(&["--workers", "1"]).await;
    apply(&cluster, "flag", &[Change::Flag(447_400_123_456)]).await;
    for dialled in ["00447400123456", "00447400123456;cpc=ordinary", "+447400123456;cpc=ordinary"] {
        let screened = cluster.client().screen_dialled(dialled, Wanted::LATEST).await.unwrap().value;
        assert_eq!((screened.id, screened.score), (447_400_123_456, 1000), "{dialled}");
    }
    for national in ["07400123456", "007"] {
        get(&cluster, &format!("/v1/screen/{national}")).await.assert_refused(400, "begins with 0");
    }
}

#[tokio::test]
async fn scores_and_rings_need_no_name_while_an_earlier_program_without_them_is_off() {
    let cluster = start(&["--workers", "1", "--programs", "wcc,fraud,suspicion"]).await;
    let calls =
        itertools::iproduct!(1..=5, 1..=5).filter(|(src, dst)| src < dst).map(|(src, dst)| insert(src, dst, 9, 70));
    apply(&cluster, "calls", &Vec::from_iter(calls.chain([Change::Flag(1)]))).await;
    let switch_off = async |program: &str| {
        cluster.client().switch_program(program, false).await.unwrap();
        let path = format!("/v1/subscribers/1?program={program}");
        eventually("it is off", async || get(&cluster, &path).await.status == 409).await;
        apply(&cluster, program, &[Change::Unflag(UNKNOWN)]).await;
    };
    switch_off("wcc").await;
    // A gateway that has never seen the program's columns must know too.
    let gateway = cluster.node("gateway-0");
    gateway.kill();
    cluster.successor(&gateway);
    for client in cluster.client().with_patience(PATIENCE).for_each_gateway() {
        client.status(Wanted::LATEST).await.unwrap();
    }
    await_tables(&cluster).await;
    assert_screened(&cluster, &BTreeMap::from([(1, 1000), (UNKNOWN, 0)]), "").await;
    let (unnamed, named) = (get(&cluster, "/v1/rings").await, get(&cluster, "/v1/rings?program=fraud").await);
    assert_eq!((unnamed.status, &unnamed.json()["rings"]), (named.status, &named.json()["rings"]));
    assert_eq!(get(&cluster, "/v1/export/rings").await.text().lines().count(), 2);

    switch_off("fraud").await;
    for path in ["/v1/screen/1", "/v1/rings", "/v1/export/rings"] {
        get(&cluster, path).await.assert_refused(409, "fraud");
    }
}

#[tokio::test]
async fn it_takes_a_reader_and_is_counted_in_the_audit_file() {
    let site = Site::start(&["--workers", "1"]).await;
    assert_eq!(get(&site.cluster, "/v1/screen/7").await.status, 401);
    let as_role =
        async |role| Reply::to(request(&site.cluster, Method::GET, "/v1/screen/7").bearer_auth(site.token(role))).await;
    assert_eq!((as_role(Role::Monitor).await.status, as_role(Role::Reader).await.status), (403, 200));
    let audit = site.cluster.dir().join("data/gateway-0.audit");
    let is_counted =
        |line: &str| line.contains(r#""who":"reader""#) && line.contains(r#""GET /v1/screen/{id}","requests":1,"#);
    eventually("it is counted", async || std::fs::read_to_string(&audit).unwrap().lines().any(is_counted)).await;
}

#[tokio::test]
async fn a_token_is_not_slowed_because_the_gateway_must_ask_the_workers() {
    let folder = tempfile::tempdir().unwrap();
    let [file, settings] = ["tokens", "settings"].map(|name| folder.path().join(name));
    let token = tidewater_gateway::issue_token(&file, "switch", Role::Reader).unwrap();
    std::fs::write(
        &settings,
        format!("[gateway]\ntokens = {file:?}\ntoken_request_rate = 1\nscreening_memory = \"0B\""),
    )
    .unwrap();
    let cluster =
        Cluster::start(BINARY, &["--workers", "1", "--programs", "suspicion", "--config", settings.to_str().unwrap()]);
    let screen = async |query: &str| {
        let path = format!("/v1/screen/7?wait_ms=120000{query}");
        assert_eq!(Reply::to(request(&cluster, Method::GET, &path).bearer_auth(&token)).await.status, 200);
    };
    screen("").await;
    // As screenings they take the token 5 s, and as whole requests 100.
    let screening = futures::future::join_all((0..50).map(async |_| {
        screen("").await;
        screen("&program=suspicion").await;
    }));
    tokio::time::timeout(Duration::from_secs(40), screening).await.unwrap();
}
