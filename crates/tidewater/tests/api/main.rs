//! The HTTP API and the commands that use it, against real clusters.
#![cfg(test)]

mod admission;
mod alerts;
mod algorithms;
mod audited_marks;
mod awkward_values;
mod backup;
mod budgets;
mod builds;
mod call_fields;
mod clocks;
mod closed_ids;
mod commands;
mod conditional_marks;
mod corrupt_memory;
mod edited_files;
mod every_route;
mod fast_path;
mod feed_ids;
mod feeds;
mod files;
mod floors;
mod forgetting;
mod gate;
mod halts;
mod hubs;
mod identity;
mod import_dates;
mod imports;
mod indexes;
mod inquiries;
mod large_queries;
mod mark_notes;
mod memory;
mod misread;
mod models;
mod monitoring;
mod numbers;
mod orders;
mod overlaps;
mod overwrites;
mod past;
mod pressure;
mod queries;
mod readings;
mod reads;
mod reasons;
mod rebuild;
mod released;
mod reloading;
mod replicas;
mod reports;
mod restore;
mod review;
mod room;
mod rules;
mod scored_fields;
mod screening;
mod security;
mod served;
mod shadows;
mod shared_budgets;
mod sizing;
mod sources;
mod spans;
mod store_only;
mod surges;
mod time_jumps;
mod trimming;
mod undo;
mod verify;
mod ways_back;
mod whole_imports;
mod writes;
mod wrong_dates;

use std::process::Command;
use std::time::Duration;

use reqwest::header::HeaderMap;
use reqwest::{Method, RequestBuilder};
use serde_json::Value;
use tidewater_client::{Client, Export, ExportOptions, Imported, Wanted, WriteOptions};
use tidewater_harness::{Cluster, PATIENCE, S3_CREDENTIALS};
use tidewater_model::{BATCH_UPDATES_MAX, Batch, Change, Edge, Position, Source};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");
const CSV_HEADER: &str = "source,seq,op,src,dst,weight,time\n";

/// A cluster whose gateways both answer.
async fn start(options: &[&str]) -> Cluster {
    let cluster = Cluster::start(BINARY, options);
    await_position(&cluster, 0).await;
    cluster
}

/// The same, from the backup that `old` has made under this name.
async fn start_restored(old: &Cluster, backup: &str, options: &[&str]) -> Cluster {
    start(&[options, &["--restore", old.dir().join(backup).to_str().unwrap()]].concat()).await
}

/// How many batches the log has.
async fn written(cluster: &Cluster) -> usize {
    let (client, mut batches) = (cluster.client(), 0);
    let end = client.log_end().await.unwrap().position;
    await_position(cluster, end).await;
    let mut log = client.log(end).await.unwrap();
    while let Some(entry) = log.next_entry().await.unwrap() {
        batches += usize::from(matches!(entry.record, tidewater_model::Record::Batch(_)));
    }
    batches
}

async fn await_position(cluster: &Cluster, position: Position) {
    for url in cluster.gateways() {
        Client::new([url]).unwrap().with_patience(PATIENCE).status(Wanted::including(position)).await.unwrap();
    }
}

/// Kills a worker, and waits until the first gateway answers from a later epoch. The cluster needs `--repairs=false`, or
/// it would go on in the same epoch whenever the worker is slow to return.
async fn recover_from_a_kill(cluster: &Cluster, name: &str) {
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE);
    let mut status = client.status(Wanted::LATEST).await.unwrap();
    let (epoch, worker) = (status.value.epoch, cluster.node(name));
    worker.kill();
    cluster.successor(&worker);
    while status.value.epoch == epoch {
        status = client.status(Wanted { min_superstep: status.superstep + 1, ..Wanted::LATEST }).await.unwrap();
    }
}

/// The same under default settings, with which the lost share is refilled in the same epoch.
async fn refill_after_a_kill(cluster: &Cluster, name: &str) {
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE);
    let status = async || client.status(Wanted::LATEST).await.unwrap().value;
    let workers = cluster.nodes().iter().filter(|node| node.role == "worker").count() as u64;
    eventually("every worker to be protected", async || status().await.repairs.protected_workers == workers).await;
    let (before, worker) = (status().await, cluster.node(name));
    worker.kill();
    cluster.successor(&worker);
    eventually("the refill", async || status().await.repairs.completed > before.repairs.completed).await;
    assert_eq!(status().await.epoch, before.epoch);
}

/// Whichever of those the cluster was started for.
async fn outlast_a_kill(cluster: &Cluster, name: &str, has_repairs: bool) {
    if has_repairs { refill_after_a_kill(cluster, name).await } else { recover_from_a_kill(cluster, name).await }
}

async fn eventually(what: &str, mut is_so: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !is_so().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, polling).await.expect(what);
}

fn insert(src: u64, dst: u64, weight: u32, time: u32) -> Change {
    Change::Insert(Edge { src, dst, weight, time })
}

/// For calls that are other calls than any imported file's, though their times may meet.
fn counting() -> WriteOptions<'static> {
    WriteOptions { imported: Imported::Count, ..WriteOptions::default() }
}

/// Writes changes under a source that has not been used yet, and waits until reads show them.
async fn apply(cluster: &Cluster, source: &str, changes: &[Change]) -> Position {
    let (client, mut position) = (cluster.client(), 0);
    for (number, changes) in changes.chunks(BATCH_UPDATES_MAX).enumerate() {
        let first = (number * BATCH_UPDATES_MAX) as u64;
        position = client.write(&Batch::numbered(Source::new(source).unwrap(), first, changes.to_vec())).await.unwrap();
    }
    await_position(cluster, position).await;
    position
}

/// The graph of the scoring's published test vector.
fn test_vector() -> Vec<Change> {
    let first_ring = [(1, 2, 4), (2, 1, 1), (2, 3, 2), (3, 1, 1), (1, 4, 3), (3, 4, 1)];
    let edges = first_ring.into_iter().chain([(4, 5, 1), (5, 6, 9), (6, 7, 2), (7, 5, 1)]);
    edges.map(|(src, dst, weight)| insert(src, dst, weight, 70)).chain([1, 6, 9].map(Change::Flag)).collect()
}

/// All edges, sorted, once every write so far shows.
async fn edges(cluster: &Cluster) -> Vec<Vec<u64>> {
    let (client, mut rows) = (cluster.client(), Vec::new());
    let wanted = Wanted::including(client.write(&Batch::default()).await.unwrap());
    let download = client.export(Export::Edges, &ExportOptions::default(), wanted).await.unwrap();
    download.for_each_row(|row| rows.push(row.to_vec())).await.unwrap();
    rows.sort();
    rows
}

/// Runs a command against a cluster. It gives what was printed: as an error if the command failed.
fn run(cluster: &Cluster, arguments: &[&str]) -> Result<String, String> {
    let mut command = Command::new(BINARY);
    command
        .envs(S3_CREDENTIALS)
        .args(arguments)
        .current_dir(cluster.dir())
        .env("TIDEWATER_URL", cluster.gateways().join(","));
    let output = command.output().unwrap();
    let [out, errors] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(out) } else { Err(out + &errors) }
}

/// One figure of a node's memory, in MiB: `VmRSS` for the present, or `VmHWM` for its peak.
fn mebibytes(node: &tidewater_harness::Node, figure: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
    let line = status.lines().find(|line| line.starts_with(figure)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

/// An answer as it came, with no client in between.
#[derive(Debug)]
struct Reply {
    status: u16,
    headers: HeaderMap,
    body: Vec<u8>,
}

impl Reply {
    async fn to(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        let (url, body) = (response.url().clone(), Vec::from(response.bytes().await.unwrap()));
        if status >= 400 {
            // Only a failing test shows this, and its assertion may name no more than the status.
            eprintln!("{:.100} got {:.400}", url.as_str(), String::from_utf8_lossy(&body));
        }
        Self { status, headers, body }
    }

    fn text(&self) -> &str {
        str::from_utf8(&self.body).unwrap()
    }

    fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    fn number(&self, header: &str) -> u64 {
        self.headers[header].to_str().unwrap().parse().unwrap()
    }

    #[track_caller]
    fn assert_refused(&self, status: u16, words: &str) {
        assert_eq!(self.status, status, "{}", self.text());
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert!(self.json()["detail"].as_str().unwrap().contains(words), "{}", self.text());
    }
}

/// A request to the first gateway, on a connection of its own.
fn request(cluster: &Cluster, method: Method, path: &str) -> RequestBuilder {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    http.request(method, format!("{}{path}", cluster.gateways()[0]))
}

async fn get(cluster: &Cluster, path: &str) -> Reply {
    Reply::to(request(cluster, Method::GET, path)).await
}

async fn post(cluster: &Cluster, path: &str, media_type: &str, body: impl Into<reqwest::Body>) -> Reply {
    Reply::to(request(cluster, Method::POST, path).header("content-type", media_type).body(body)).await
}

async fn post_rows(cluster: &Cluster, rows: &str) -> Reply {
    post(cluster, "/v1/updates", "text/csv; charset=utf-8", format!("{CSV_HEADER}{rows}")).await
}
