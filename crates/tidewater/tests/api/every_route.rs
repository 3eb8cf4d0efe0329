//! Every role sends every route the largest requests that it can, and memory, the logs and the store stay bounded.
//!
//! A new route fails this test until [`largest_requests`] knows it. Give it the largest request that it takes, and the
//! largest of each kind that it refuses only after looking closely. Junk is sent to all routes alike.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use serde_json::json;
use tidewater_client::REASON_BYTES_MAX;
use tidewater_gateway::Role;
use tidewater_model::{
    BulkChunk, FileIndex, FileVersion, IndexEntry, IndexNode, KnownFile, NodeRef, Record, RowClaim, SampledLine,
};

use super::admission::{ROLES, Site};
use super::*;

const MAX: u64 = u64::MAX;
const BINARY_TYPE: &str = "application/vnd.tidewater";
const WORKER_LIMIT_MEBIBYTES: u64 = 256;
const GATEWAY_MEBIBYTES_MAX: u64 = 400;
/// What any request may add to a log or the store, whatever its size and its answer.
const SMALL_BYTES: usize = 1024;

/// One request: what follows the route's path or stands for its parameter, and its body.
#[derive(Clone, Default)]
struct Case {
    segment: &'static str,
    query: String,
    media_type: &'static str,
    body: Bytes,
}

fn query(query: impl Into<String>) -> Case {
    Case { segment: "1", query: query.into(), ..Case::default() }
}

fn body(media_type: &'static str, body: impl Into<Bytes>) -> Case {
    Case { media_type, body: body.into(), ..query("") }
}

fn json(value: Value) -> Case {
    body("application/json", value.to_string())
}

/// The longest name of a source that `role` may take.
fn source(role: &str, number: usize) -> String {
    format!("{role}.{number:0>width$}", width = 63 - role.len())
}

fn rows(row: impl Fn(usize) -> String) -> Case {
    body(
        "text/csv",
        CSV_HEADER.to_owned() + &String::from_iter((0..BATCH_UPDATES_MAX).map(|number| row(number) + "\n")),
    )
}

fn chunk(role: &str, rows: u64) -> (BulkChunk, Bytes) {
    let calls = (0..rows).map(|row| Edge { src: MAX - 2 * row, dst: MAX - 2 * row - 1, weight: u32::MAX, time: 0 });
    BulkChunk::pack(Source::new(format!("{role}.bulk")).unwrap(), 0, &Vec::from_iter(calls))
}

fn leaf() -> (NodeRef, Bytes) {
    let entries = vec![IndexEntry { key: u128::MAX, row: 0, contents: Default::default() }; IndexNode::ENTRIES_MAX];
    IndexNode::Leaf { latest: u32::MAX, entries }.encode()
}

/// `None` for a route that nobody has thought about.
fn largest_requests(route: &str, role: &str) -> Option<Vec<Case>> {
    let own = source(role, 0);
    let names = |count| Vec::from_iter((0..count).map(|number| source(role, number)));
    let (ids, long) = (|count| json!({ "ids": vec![1; count] }), "x".repeat(3_900));
    // The second is more than the workers have room for.
    let chunks = || [50_000, 600_000].map(|rows| chunk(role, rows)).into_iter();
    let version = FileVersion { rows: MAX, hash: [MAX; 2] };
    Some(match route {
        "POST /v1/updates" => vec![
            rows(|row| format!("{own},{},insert,{},{},,", 2 * row + 1, MAX - row as u64, row)),
            rows(|row| format!("{},{MAX},flag,{},,,", source(role, row), MAX - row as u64)),
            rows(|row| format!("{},0,unflag,1,,,", if row == 0 { "star".into() } else { source(role, row + 50_000) })),
            Case {
                query: format!("reason={}", "%22".repeat(REASON_BYTES_MAX)),
                ..rows(|row| format!("{own},{},unflag,1,,,", 100_000 + row))
            },
            body(BINARY_TYPE, {
                let sources = names(BATCH_UPDATES_MAX).into_iter().map(|name| Source::new(name).unwrap()).collect();
                Record::Batch(Batch { sources, updates: Vec::new(), ..Batch::default() }).encode()
            }),
        ],
        "POST /v1/imports/chunks" => chunks()
            .map(|(chunk, object)| Case {
                query: format!("source={}&seq=0", chunk.source),
                ..body(BINARY_TYPE, object)
            })
            .collect(),
        "POST /v1/imports" => {
            chunks().map(|(it, _)| json(json!({ "source": it.source, "seq": 0, "digest": it.digest }))).collect()
        }
        "POST /v1/imports/begin" => [names(10_000), names(50_000), [names(9_999), vec!["star".into()]].concat()]
            .map(|sources| json(json!({ "sources": sources, "rows": MAX, "latest": 0 })))
            .into(),
        "POST /v1/query" => ["1+".repeat(8_000), "src=1 OR ".repeat(1_800), "src,".repeat(63)]
            .map(|start| json(json!({ "sql": format!("SELECT {start}true FROM edges") })))
            .into(),
        "POST /v1/rules/create" => ["flagged OR ".repeat(370), "flagged OR ".repeat(40_000)]
            .map(|start| json(json!({ "name": own, "when": start + "flagged" })))
            .into(),
        "POST /v1/rules/drop" => vec![json(json!({ "name": own })), json(json!({ "name": long }))],
        "POST /v1/rules/check" => {
            [4_096, 20_000].map(|count| json(json!({ "rule": { "when": "flagged" }, "ids": vec![1; count] }))).into()
        }
        "POST /v1/rules/matches" => ["flagged OR ".repeat(1_400), "flagged OR ".repeat(40_000)]
            .map(|start| json(json!({ "rule": { "when": start + "flagged" } })))
            .into(),
        "POST /v1/imports/{file}/undo" => [399, 50_000].map(|count| json(json!({ "with": names(count) }))).into(),
        "POST /v1/imports/end" => vec![json(json!({ "import": MAX }))],
        "POST /v1/imports/files" => {
            let index = Some(FileIndex { earliest: 0, latest: u32::MAX, line: MAX });
            let line = SampledLine { text: MAX, call: u32::MAX, id: Some(u32::MAX) };
            let file = KnownFile {
                name: long[..KnownFile::NAME_BYTES_MAX].into(),
                versions: vec![version; 8],
                provenance: None,
                samples: None,
                index,
                claim: Some(RowClaim { lines: vec![line; RowClaim::LINES_MAX], ..RowClaim::default() }),
            };
            let files = BTreeMap::from_iter(names(KnownFile::PER_RECORD_MAX).into_iter().map(|name| (name, &file)));
            vec![json(json!({ "based_on": MAX, "files": files }))]
        }
        "POST /v1/imports/indexes" => {
            let node = leaf().1;
            [&*own, "star"].map(|it| Case { query: format!("source={it}"), ..body(BINARY_TYPE, node.clone()) }).into()
        }
        "GET /v1/imports/indexes" => {
            [leaf().0.name(&Source::new(&*own).unwrap()), long].map(|it| query(format!("name={it}"))).into()
        }
        "POST /v1/sources/close" => {
            let runs = Vec::from_iter((0..BATCH_UPDATES_MAX as u64).map(|number| [MAX - 2 * number; 2]));
            [&*own, "star"].map(|source| json(json!({ "source": source, "runs": runs }))).into()
        }
        "POST /v1/sources/reserve" => vec![json(json!({ "count": 1_000_000 }))],
        "POST /v1/lookup" => vec![json(ids(10_000)), json(ids(200_000))],
        "POST /v1/neighbourhoods" => vec![Case { query: "limit=1000".into(), ..json(ids(1_000)) }],
        "POST /v1/activities" => vec![json(ids(256))],
        "GET /v1/rings"
        | "GET /v1/suspects"
        | "GET /v1/review"
        | "GET /v1/subscribers/{id}/contacts"
        | "GET /v1/subscribers/{id}/explanation"
        | "GET /v1/subscribers/{id}/ring"
        | "GET /v1/rings/{label}" => vec![query("limit=1000"), query(format!("limit={MAX}"))],
        "GET /v1/export/{table}" => ["edges", "subscribers"].map(|segment| Case { segment, ..query("") }).into(),
        "GET /v1/numbers" => vec![query(format!("region=GB&text={}", "1".repeat(100))), query(format!("text={long}"))],
        "GET /v1/subscribers/{id}/history" => {
            vec![query(format!("limit=200&skip={MAX}")), query(format!("limit={MAX}"))]
        }
        "POST /v1/cases/open" => vec![json(json!({ "id": 1, "note": long }))],
        "GET /v1/alerts" => vec![query("threshold=1&after=0")],
        "GET /v1/status" => vec![query("workers=true")],
        "GET /v1/log" => vec![query("cutoff=2")],
        "POST /v1/admin/hand-over" => vec![json(json!({ "source": own, "token": long }))],
        "POST /v1/admin/retire" => vec![json(json!({ "worker": long, "retired": true }))],
        "POST /v1/admin/advance" => vec![json(json!({ "until": "now" })), json(json!({ "until": long }))],
        "POST /v1/admin/skip" => vec![json(json!({ "position": MAX, "accept_loss": true }))],
        "POST /v1/admin/holds" => vec![json(json!({ "id": MAX, "mark_end": true }))],
        "POST /v1/admin/holds/end" => vec![json(json!({ "id": MAX }))],
        "GET /v1/admin/objects" => vec![query(format!("key={long}"))],
        "POST /v1/admin/shadow/start" => vec![json(json!({ "programs": [long], "model": long.repeat(250) }))],
        // These take nothing whose size the caller chooses.
        "GET /healthz"
        | "GET /readyz"
        | "GET /metrics"
        | "GET /v1/region"
        | "GET /v1/whoami"
        | "GET /v1/timeline"
        | "GET /v1/models/{digest}"
        | "GET /v1/screen/{id}"
        | "GET /v1/subscribers/{id}"
        | "GET /v1/subscribers/{id}/evidence"
        | "GET /v1/subscribers/{id}/mark"
        | "GET /v1/rules"
        | "GET /v1/cases"
        | "GET /v1/cases/{case}"
        | "GET /v1/cases/{case}/members"
        | "GET /v1/rings/{label}/evidence"
        | "GET /v1/sources"
        | "GET /v1/imports"
        | "GET /v1/imports/spans"
        | "GET /v1/log/end"
        | "GET /v1/imports/saved"
        | "POST /v1/pins"
        | "DELETE /v1/pins/{pin}"
        | "GET /v1/admin/indexes"
        | "GET /v1/admin/shadow"
        | "POST /v1/admin/shadow/stop"
        | "POST /v1/admin/shadow/promote"
        | "POST /v1/admin/shadow/compare"
        | "POST /v1/admin/trust"
        | "POST /v1/admin/program"
        | "POST /v1/admin/migration"
        | "POST /v1/admin/recompute" => vec![query("")],
        _ => return None,
    })
}

fn junk() -> Vec<Case> {
    let types = ["text/csv", "application/json", BINARY_TYPE];
    let bodies = types.map(|media_type| body(media_type, vec![b'['; 400 << 10]));
    bodies.into_iter().chain([query(format!("after={}", "9".repeat(60_000)))]).collect()
}

/// The bytes of the files under `folder`, but for checkpoints, which come and go with the graph.
fn stored_bytes(folder: &Path) -> usize {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let sizes = entries.filter(|entry| entry.file_name() != "checkpoints").filter_map(|entry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { stored_bytes(&entry.path()) } else { metadata.len() as usize })
    });
    sizes.sum()
}

/// Returns the status. No answer at all counts as a refusal, since a gateway need not read a body that it refuses.
async fn send(site: &Site, role: Option<Role>, method: &str, path: &str, case: &Case) -> Option<u16> {
    let path = Vec::from_iter(path.split('/').map(|part| if part.starts_with('{') { case.segment } else { part }));
    let mut request = request(&site.cluster, method.parse().unwrap(), &format!("{}?{}", path.join("/"), case.query));
    if let Some(role) = role {
        request = request.bearer_auth(site.token(role));
    }
    let response = request.header("content-type", case.media_type).body(case.body.clone()).send().await.ok()?;
    let status = response.status().as_u16();
    if response.headers().get("content-type").is_none_or(|media_type| media_type != "text/event-stream") {
        response.bytes().await.ok()?;
    }
    Some(status)
}

#[tokio::test]
async fn no_request_of_any_role_to_any_route_leaves_more_behind_than_it_brought() {
    let site = Site::start(&["--workers", "2", "--memory-limit", &format!("{WORKER_LIMIT_MEBIBYTES}MiB")]).await;
    let star = Batch::numbered(Source::new("star").unwrap(), 0, (0..1_000).map(|number| insert(1, MAX - number, 1, 0)));
    let owner = site.client(Role::Admin);
    owner.write(&star).await.unwrap();
    site.await_position(owner.hand_over(star.sources[0].clone(), "nobody here").await.unwrap()).await;
    let (store, nodes) = (site.cluster.dir().join("data/store"), site.cluster.nodes());
    assert!(store.is_dir());

    let document = get(&site.cluster, "/openapi.json").await.json();
    let mut routes = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        routes.extend(operations.as_object().unwrap().keys().map(|method| (method.to_uppercase(), path)));
    }
    // A chunk is stored before it is logged.
    routes.sort_by_key(|(_, path)| std::cmp::Reverse(path.len()));
    let unknown = routes.iter().filter(|(method, path)| largest_requests(&format!("{method} {path}"), "").is_none());
    let unknown = Vec::from_iter(unknown);
    assert!(unknown.is_empty(), "add the largest requests of {unknown:?} to this test");

    for (method, path) in &routes {
        let (route, mut statuses) = (format!("{method} {path}"), Vec::new());
        for role in ROLES.map(Some).into_iter().chain([None]) {
            let name = role.map_or("stranger".into(), |role| role.to_string());
            for case in largest_requests(&route, &name).unwrap().into_iter().chain(junk()) {
                let (position, stored) = (site.log_end().await, stored_bytes(&store));
                let status = send(&site, role, method, path, &case).await;
                // A new source's name is logged twice, once in its claim.
                let allowed = SMALL_BYTES + if status == Some(200) { 2 * case.body.len() } else { 0 };
                let logged = match (&*route, status) {
                    // A download of the log shows a chunk's rows, where the log itself has only their name.
                    ("POST /v1/imports", Some(200)) => (site.log_end().await - position) as usize * SMALL_BYTES / 2,
                    _ => site.logged_after(position).await,
                };
                let left = [logged, stored_bytes(&store).saturating_sub(stored)];
                assert!(
                    left.iter().all(|&bytes| bytes <= allowed),
                    "{name}: {route} got {status:?}, and left {left:?}"
                );
                assert_ne!(status, Some(500), "{name}: {route}");
                statuses.extend(status);
            }
        }
        statuses.sort_unstable();
        statuses.dedup();
        println!("{route}: {statuses:?}");
        site.await_position(site.log_end().await).await;
    }

    // By their first pids, so that a node which has died fails this too.
    for node in &nodes {
        let bound = if node.role == "worker" { WORKER_LIMIT_MEBIBYTES * 5 / 4 } else { GATEWAY_MEBIBYTES_MAX };
        let peak = mebibytes(node, "VmHWM");
        println!("{}: {peak} MiB", node.name);
        assert!(peak <= bound, "{} reached {peak} MiB", node.name);
    }
    let after = Batch::numbered(Source::new("afterwards").unwrap(), 0, [insert(1, 2, 1, 0)]);
    site.await_position(site.client(Role::Writer).write(&after).await.unwrap()).await;
}
