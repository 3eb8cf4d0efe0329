//! The shapes of answers, and that each comes from one superstep.

use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use serde_json::json;

use super::*;

/// A JSON answer without its superstep and cutoff, which must be those of its headers.
fn unstamped(reply: &Reply) -> Value {
    let mut body = reply.json();
    for name in ["superstep", "cutoff"] {
        assert_eq!(body.as_object_mut().unwrap().remove(name).unwrap(), reply.number(&format!("tidewater-{name}")));
    }
    body
}

fn sorted_lines(reply: &Reply) -> Vec<&str> {
    let mut lines: Vec<_> = reply.text().lines().collect();
    lines[1..].sort_unstable();
    lines
}

#[tokio::test]
async fn answers_have_the_documented_shapes() {
    let cluster = start(&["--workers", "1", "--programs", "fraud,pagerank:1,cdlp:1"]).await;
    apply(&cluster, "a", &test_vector()).await;
    let read = async |path| unstamped(&get(&cluster, path).await);
    assert_eq!(read("/v1/subscribers/2").await, json!({"id": 2, "community": 1, "risk": 64, "score": 217}));
    assert_eq!(read("/v1/subscribers/6?raw=true").await["flagged"], 1);
    assert_eq!(read("/v1/subscribers/2?program=cdlp").await, json!({"id": 2, "label": 1}));
    let rank = read("/v1/subscribers/9?program=pagerank").await["rank"].as_f64().unwrap();
    assert!((rank - (0.15 + 0.85 / 8.0) / 8.0).abs() < 1e-7);
    assert_eq!(read("/v1/subscribers/8").await["status"], 404);
    assert_eq!(
        read("/v1/rings?limit=1").await,
        json!({"rings": [{"label": 1, "score": 153, "size": 4, "flagged": 1}]})
    );
    assert_eq!(read("/v1/rings?limit=100000").await["rings"][1]["score"], 97);
    assert_eq!(get(&cluster, "/v1/rings?wait_ms=600000").await.status, 200);
    assert_eq!(get(&cluster, "/v1/rings?wait_ms=600001").await.status, 400);
    let status = read("/v1/status?workers=true").await;
    assert_eq!([&status["vertices"], &status["edges"], &status["workers"][0]["load"]], [8, 10, 28]);

    let subscribers = get(&cluster, "/v1/export/subscribers").await;
    assert_eq!(sorted_lines(&subscribers)[..3], ["id,community,risk,score,worker", "1,1,1000,1000,0", "2,1,64,217,0"]);
    assert_eq!(sorted_lines(&get(&cluster, "/v1/export/edges").await)[..2], ["src,dst,weight,time", "1,2,4,60"]);
    assert_eq!(get(&cluster, "/v1/export/rings").await.text(), "label,score,size,flagged\n1,153,4,1\n5,97,3,1\n");
    let parquet = get(&cluster, "/v1/export/subscribers?program=pagerank&format=parquet").await.body;
    let parquet = SerializedFileReader::new(bytes::Bytes::from(parquet)).unwrap();
    let ranks: Vec<_> = parquet.get_row_iter(None).unwrap().map(|row| row.unwrap().get_double(1).unwrap()).collect();
    assert!(ranks.len() == 8 && (ranks.iter().sum::<f64>() - 1.0).abs() < 1e-6);

    get(&cluster, "/v1/subscribers/abc").await.assert_refused(400, "whole number");
    get(&cluster, "/v1/rings?limit=-1").await.assert_refused(400, "limit");
    get(&cluster, "/v1/rings?program=cdlp").await.assert_refused(400, "no rings");
    get(&cluster, "/v1/export/subscribers?program=bfs").await.assert_refused(400, "does not run");
    get(&cluster, "/v1/status?min_cutoff=99&wait_ms=10").await.assert_refused(503, "that recent");
    let old_protocol = request(&cluster, Method::GET, "/v1/export/edges").version(reqwest::Version::HTTP_10);
    Reply::to(old_protocol).await.assert_refused(505, "HTTP/1.1");
}

#[tokio::test]
async fn monitors_and_generators_find_what_they_need() {
    let cluster = start(&["--workers", "2"]).await;
    apply(&cluster, "a", &test_vector()).await;
    assert_eq!([get(&cluster, "/healthz").await.status, get(&cluster, "/readyz").await.status], [200, 200]);
    let metrics = get(&cluster, "/metrics").await;
    for expected in ["\ntidewater_edges 10.0\n", r#"_count{route="/healthz",status="200"} 1"#, "{kind=\"values\"}"] {
        assert!(metrics.text().contains(expected), "{expected} is not in {}", metrics.text());
    }

    let document = get(&cluster, "/openapi.json").await;
    let schemas = &document.json()["components"]["schemas"];
    assert!(document.json()["paths"]["/v1/updates"]["post"]["requestBody"]["content"]["text/csv"].is_object());
    for number in [-1, 0, 1] {
        let fits = |it: &&Value| {
            let it = it["$ref"].as_str().map_or(*it, |path| &schemas[path.rsplit('/').next().unwrap()]);
            let [least, most] = ["minimum", "maximum"].map(|bound| it[bound].as_i64().unwrap_or(number));
            it["type"].to_string().contains("integer") && (least..=most).contains(&number)
        };
        let fitting = schemas["Cell"]["oneOf"].as_array().unwrap().iter().filter(fits).count();
        assert_eq!(fitting, 1, "{number} must be exactly one of {}", schemas["Cell"]);
    }
    for reference in document.text().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(schemas[name].is_object(), "{name} is referred to, but not described");
    }
}

#[tokio::test]
async fn a_pin_holds_one_superstep_while_later_ones_go_on() {
    let cluster = start(&["--workers", "3"]).await;
    apply(&cluster, "before", &test_vector()).await;
    let pinned = post(&cluster, "/v1/pins", "", "").await.json();
    let pin = pinned["pin"].as_str().unwrap();
    let after = apply(&cluster, "after", &[insert(20, 21, 1, 0), Change::Unflag(1), Change::Unflag(9)]).await;

    for (table, rows) in [("subscribers", 8), ("owners", 8), ("edges", 10), ("rings", 2), ("flags", 3)] {
        let reply = get(&cluster, &format!("/v1/export/{table}?pin={pin}")).await;
        assert_eq!(pinned["superstep"], reply.number("tidewater-superstep"));
        assert_eq!(reply.text().lines().count(), 1 + rows, "{table}");
    }
    get(&cluster, &format!("/v1/export/edges?pin={pin}&min_cutoff={after}")).await.assert_refused(400, "older");
    assert_eq!(Reply::to(request(&cluster, Method::DELETE, &format!("/v1/pins/{pin}"))).await.status, 204);
    get(&cluster, &format!("/v1/export/edges?pin={pin}")).await.assert_refused(410, "lapsed");
}

#[tokio::test]
async fn a_pin_that_a_recovery_has_ended_is_gone_and_not_worth_trying_again() {
    let cluster = start(&["--workers", "2", "--repairs=false"]).await;
    apply(&cluster, "a", &test_vector()).await;
    let pinned = post(&cluster, "/v1/pins", "", "").await.json();
    recover_from_a_kill(&cluster, "worker-1").await;
    let pin = pinned["pin"].as_str().unwrap();
    for table in ["edges", "subscribers", "rings"] {
        get(&cluster, &format!("/v1/export/{table}?pin={pin}")).await.assert_refused(410, "make a new pin");
    }
}

#[tokio::test]
async fn after_a_refill_a_pin_is_whole_or_gone() {
    let cluster = start(&["--workers", "2"]).await;
    apply(&cluster, "a", &test_vector()).await;
    let pinned = post(&cluster, "/v1/pins", "", "").await.json();
    let pin = pinned["pin"].as_str().unwrap();
    let export = async |table: &str| get(&cluster, &format!("/v1/export/{table}?pin={pin}")).await;
    let mut before = Vec::new();
    for table in ["edges", "subscribers", "rings"] {
        before.push((table, export(table).await.text().to_owned()));
    }
    apply(&cluster, "b", &[insert(20, 21, 1, 0), Change::Unflag(1)]).await;
    refill_after_a_kill(&cluster, "worker-1").await;
    for (table, rows) in before {
        match export(table).await {
            reply if reply.status == 200 => assert_eq!(reply.text(), rows),
            reply => reply.assert_refused(410, "make a new pin"),
        }
    }
}

#[tokio::test]
async fn an_export_that_loses_its_worker_does_not_look_complete() {
    let cluster = start(&["--workers", "1"]).await;
    // Far more than all the buffers between the worker and this client can hold.
    let long_ids = (0..1_000_000).map(|number| insert(u64::MAX - number / 1000, u64::MAX / 2 + number % 1000, 1, 0));
    apply(&cluster, "a", &Vec::from_iter(long_ids)).await;
    let download = cluster.client().export(Export::Edges, &ExportOptions::default(), Wanted::LATEST).await.unwrap();
    cluster.node("worker-0").kill();
    assert!(download.for_each_row(|_| {}).await.is_err());
}

#[tokio::test]
async fn a_client_refuses_an_answer_from_before_one_that_it_has_had() {
    // A cold copy, which never gets a write, stands for a gateway that is far behind.
    let (mut ahead, mut behind) = (start(&["--workers", "1"]).await, start(&["--workers", "1"]).await);
    ahead.supervisor().stop();
    behind.supervisor().stop();
    std::fs::remove_dir_all(behind.dir().join("data")).unwrap();
    assert!(Command::new("cp").arg("-a").arg(ahead.dir().join("data")).arg(behind.dir()).status().unwrap().success());
    for cluster in [&mut ahead, &mut behind] {
        cluster.resume(&["--workers", "1"]);
        await_position(cluster, 0).await;
    }
    let mut last = 0;
    for number in 0..20 {
        last = apply(&ahead, &format!("source-{number}"), &[Change::Flag(number)]).await;
    }
    let client = Client::new([&ahead.gateways()[0], &behind.gateways()[0]]).unwrap();
    for id in [1, 99, 1, 1] {
        let answer = client.subscriber(id, Wanted { wait_ms: 0, ..Wanted::LATEST }).await.unwrap();
        assert_eq!((answer.cutoff, answer.value.is_some()), (last, id == 1));
    }
}

#[tokio::test]
async fn the_description_requires_no_field_that_some_programs_read_lacks() {
    let cluster = start(&["--workers=1", "--programs=degrees"]).await;
    apply(&cluster, "a", &[insert(1, 2, 1, 0)]).await;
    let (read, document) =
        (get(&cluster, "/v1/subscribers/1").await.json(), get(&cluster, "/openapi.json").await.json());
    let parts = document["components"]["schemas"]["Stamped_Subscriber"]["allOf"].as_array().unwrap();
    for field in parts.iter().flat_map(|part| part["required"].as_array().unwrap()) {
        assert!(read.get(field.as_str().unwrap()).is_some(), "{read} lacks {field}");
    }
}
