//! What is taken, what is refused, and that a refusal changes nothing.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use serde_json::json;
use tidewater_client::{BINARY as OWN_ENCODING, StoredChunk};
use tidewater_model::BulkChunk;

use super::*;

#[tokio::test]
async fn a_refused_batch_changes_nothing_and_an_awkward_one_applies_exactly() {
    // A window this short keeps times to the second.
    let cluster = start(&["--workers", "2", "--window", "7s"]).await;
    let refused = post_rows(&cluster, "a,1,insert,901,902,1,50\na,2,insert,1,2,1,4000000000").await;
    refused.assert_refused(422, "check the sender's clock");
    assert_eq!(refused.json()["row"], 2);
    post(&cluster, "/v1/updates", "image/png", "x").await.assert_refused(415, "text/csv");
    post(&cluster, "/v1/updates", "application/json", "[".repeat(100_000)).await.assert_refused(400, "updates");
    post_rows(&cluster, &"a,1,insert,901,902,1,50\n".repeat(10_001)).await.assert_refused(413, "split");
    get(&cluster, "/v1/updates").await.assert_refused(405, "openapi");

    let updates = json!({"updates": [
        {"source": "a", "seq": u64::MAX, "op": "insert", "src": 0, "dst": u64::MAX, "weight": u32::MAX, "time": 50},
        {"source": "a", "seq": 1, "op": "insert", "src": 0, "dst": u64::MAX, "time": 56},
        {"source": "a", "seq": 2, "op": "insert", "src": 5, "dst": 6, "time": 50},
        {"source": "a", "seq": 3, "op": "expire", "src": 5, "dst": 6},
        {"source": "a", "seq": 2, "op": "insert", "src": 5, "dst": 6, "time": 50},
        {"source": "b", "seq": 2, "op": "insert", "src": 3, "dst": 4, "time": 50},
    ]});
    let first = post(&cluster, "/v1/updates", "application/json", updates.to_string()).await.json();
    let again = post(&cluster, "/v1/updates", "application/json", updates.to_string()).await.json();
    let position = first["position"].as_u64().unwrap();
    assert_eq!(first, json!({"position": position, "repeats": 1}));
    assert_eq!(again, json!({"position": position + 1, "repeats": 6}));
    assert_eq!(written(&cluster).await, 2, "a refused batch was logged");
    assert_eq!(edges(&cluster).await, [[0, u64::MAX, u32::MAX.into(), 56], [3, 4, 1, 50]]);
}

#[tokio::test]
async fn an_edge_weighs_only_the_calls_in_the_window_at_both_its_ends() {
    const DAY: u32 = 86_400;
    let cluster = start(&["--workers", "3", "--window", "7d", "--placement", "hash"]).await;
    let time = |number: u32| 1_700_000_000 + number * 6 * DAY;
    for number in 0..20 {
        let calls = Vec::from_iter((1..10).map(|caller| insert(caller, 0, 1, time(number))));
        apply(&cluster, &format!("day-{number}"), &calls).await;
    }
    let edges = edges(&cluster).await;
    let contacts = get(&cluster, "/v1/subscribers/0/contacts").await.json();
    assert_eq!(edges.len(), 9);
    for (edge, contact) in edges.iter().zip(contacts["contacts"].as_array().unwrap()) {
        assert!(edge[2] == 2 && u64::from(time(19)) - edge[3] < DAY.into(), "{edge:?}");
        assert_eq!([&contact["id"], &contact["calls_received"], &contact["last_call"]], [edge[0], 2, edge[3]]);
    }
}

#[tokio::test]
async fn only_a_sound_chunk_that_is_in_the_store_can_be_logged() {
    let cluster = start(&["--workers", "2", "--window", "7s"]).await;
    let (client, source) = (cluster.client(), Source::new("bulk").unwrap());
    let pack = |weight, time| BulkChunk::pack(source.clone(), 0, &[Edge { src: 1, dst: 2, weight, time }]);
    for (chunk, object) in [pack(0, 50), pack(1, u32::MAX)] {
        assert!(client.store_chunk(&chunk, object).await.is_err());
        let stored = StoredChunk { source: source.clone(), seq: 0, digest: chunk.digest };
        assert!(client.log_chunk(&stored).await.unwrap_err().to_string().contains("store it first"));
    }

    let (chunk, object) = BulkChunk::pack(source.clone(), u64::MAX, &[Edge { src: 1, dst: 2, weight: 1, time: 50 }; 2]);
    assert!(client.store_chunk(&chunk, object).await.unwrap_err().to_string().contains("start lower"));

    let (chunk, object) = pack(3, 50);
    let stored = client.store_chunk(&chunk, object).await.unwrap();
    assert!(edges(&cluster).await.is_empty());
    for _ in 0..2 {
        client.log_chunk(&stored).await.unwrap();
        assert_eq!(edges(&cluster).await, [[1, 2, 3, 50]]);
    }
}

#[tokio::test]
async fn a_client_writes_and_reads_through_the_loss_of_either_gateway() {
    let cluster = start(&["--workers", "2"]).await;
    let (client, mut latest) = (cluster.client(), 0);
    for seq in 0..40 {
        if seq % 20 == 5 {
            cluster.node(&format!("gateway-{}", seq / 20)).kill();
        }
        client.write(&Batch::numbered(Source::new("a").unwrap(), seq, [insert(1, 2, 1, 0)])).await.unwrap();
        let superstep = client.subscriber(seq, Wanted::LATEST).await.unwrap().superstep;
        assert!(superstep >= std::mem::replace(&mut latest, superstep));
    }
    await_position(&cluster, 40).await;
    assert_eq!(edges(&cluster).await, [[1, 2, 40, 0]]);

    cluster.node("gateway-0").freeze();
    assert!(run(&cluster, &["status"]).unwrap().contains("1 edges"));
}

/// Requests made of pieces of good ones, so that many get past the first check.
fn muddled_request() -> impl Strategy<Value = (String, &'static str, Vec<u8>)> {
    // Each path with the parameters that it knows, since any other is refused before the route is reached.
    let routes = vec![
        ("updates imports sources/close sources/reserve log/end admin/retire admin/skip admin/hand-over", ""),
        ("imports/begin imports/end imports/files", ""),
        ("updates imports", "import"),
        ("sources", "prefix after"),
        ("imports/chunks", "source seq"),
        ("log", "cutoff after"),
        ("subscribers/1 subscribers/%ff", "program raw min_superstep"),
        ("rings", "limit program raw min_superstep"),
        ("status", "workers min_superstep"),
        ("export/subscribers export/rings export/%00", "program raw format pin min_superstep"),
    ];
    let values = "0 1 -1 true fraud cdlp parquet %ff 18446744073709551616";
    let words = |text: &'static str| select(Vec::from_iter(text.split(' ')));
    let targets = routes.into_iter().flat_map(|(paths, names)| paths.split(' ').map(move |path| (path, names)));
    let path = select(Vec::from_iter(targets)).prop_flat_map(move |(path, names)| {
        let wait = if names.contains("min_superstep") { "wait_ms=0" } else { "" };
        let parameter = (words(names), words(values)).prop_map(|(name, value)| format!("&{name}={value}"));
        let query = vec(parameter, if names.is_empty() { 0..1 } else { 0..3 });
        query.prop_map(move |query| format!("/v1/{path}?{wait}{}", query.concat()))
    });

    let pieces = r#"{"updates":[ {"source":"a","seq":1,"op":"flag","src":1} ]} , {"worker": null } "\ud800" 1e999"#;
    let piece = prop_oneof![
        words(pieces).prop_map(Vec::from),
        Just(Vec::from(CSV_HEADER)),
        "a,[0-9]{1,2},(insert|expire|flag),[0-9],[0-9]?,[0-9]?,[0-9]{0,11}\n".prop_map(Vec::from),
        vec(any::<u8>(), 0..8),
    ];
    let body = (select(vec!["", CSV_HEADER, "{\"updates\":["]), vec(piece, 0..4));
    let body = body.prop_map(|(start, pieces)| [start.into(), pieces.concat()].concat());
    (path, select(vec!["text/csv", "application/json", OWN_ENCODING, ""]), body)
}

#[tokio::test]
async fn no_request_harms_a_gateway_or_the_graph() {
    let cluster = start(&["--workers", "2", "--programs", "fraud,cdlp"]).await;
    let (pids, mut runner) =
        (|| Vec::from_iter(cluster.nodes().iter().map(|node| node.pid)), TestRunner::deterministic());
    let (before, requests) = (pids(), muddled_request());
    for _ in 0..2250 {
        let (path, media_type, body) = requests.new_tree(&mut runner).unwrap().current();
        let mut reply = post(&cluster, &path, media_type, body).await;
        if reply.status == 405 {
            reply = get(&cluster, &path).await;
        }
        if reply.status != 200 {
            assert!([400, 404, 410, 413, 415, 422, 503].contains(&reply.status), "{path}: {}", reply.text());
            reply.assert_refused(reply.status, "");
        }
    }
    run(&cluster, &["verify"]).unwrap();
    assert_eq!(pids(), before);
}
