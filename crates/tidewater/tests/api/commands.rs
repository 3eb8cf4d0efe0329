//! The commands, run as a user runs them.

use std::fmt::Write;
use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};

use tidewater_model::export::{Decoder, frame_length};
use tidewater_model::{BulkChunk, Record};

use super::*;

fn calls(rows: impl Iterator<Item = [u64; 4]>) -> String {
    rows.fold("src,dst,weight,time\n".into(), |mut text, [src, dst, weight, time]| {
        writeln!(text, "{src},{dst},{weight},{time}").unwrap();
        text
    })
}

fn json(cluster: &Cluster, arguments: &[&str]) -> Value {
    run(cluster, &[arguments, &["--json"]].concat()).unwrap().parse().unwrap()
}

#[tokio::test]
async fn an_import_applies_each_row_once_or_not_at_all() {
    for (mode, rows) in [(&[][..], 35_000), (&["--bulk"], 1_100_000)] {
        let cluster = start(&["--workers", "3"]).await;
        let import = |files: &[&str]| run(&cluster, &[&["import"], mode, files].concat());
        // Every row is a call on the one edge, whose weight therefore counts them.
        let chain = |times: std::ops::Range<u64>| calls(times.map(|time| [1, 2, 1, 60 * time]));
        fs::write(cluster.dir().join("first"), chain(0..rows)).unwrap();
        fs::write(cluster.dir().join("second"), chain(rows..rows + 5)).unwrap();
        fs::write(cluster.dir().join("bad"), chain(0..rows) + "1,2,-1,0\n").unwrap();

        let error = import(&["first", "bad"]).unwrap_err();
        assert!(error.contains(&format!("bad: line {}", rows + 2)) && error.contains("--ignore-weights"), "{error}");
        assert!(edges(&cluster).await.is_empty());
        import(&["first"]).unwrap();
        for _ in 0..2 {
            import(&["first", "second"]).unwrap();
            assert_eq!(edges(&cluster).await, [[1, 2, rows + 5, 60 * (rows + 4)]]);
        }
        run(&cluster, &["verify"]).unwrap();
    }
}

#[tokio::test]
async fn an_interrupted_import_may_be_finished_the_other_way() {
    const ROWS: u64 = 1_100_000;
    for (first, second) in [(&[][..], &["--bulk"][..]), (&["--bulk"], &[])] {
        let (whole, cluster) = (start(&["--workers", "1"]).await, start(&["--workers", "3"]).await);
        let file = whole.dir().join("calls");
        fs::write(&file, calls((0..ROWS).map(|row| [1, 2, 1, 60 * row]))).unwrap();
        // Its rows come without their file's record below, and so pass for a stream's.
        let command = ["import", file.to_str().unwrap(), "--not-streamed"];
        let import = |cluster, mode: &[&str]| run(cluster, &[&command, mode].concat()).unwrap();

        // An interrupted import has sent the first of the records that a whole one sends.
        import(&whole, first);
        let end = whole.client().log_end().await.unwrap().position;
        let (client, mut log) = (cluster.client(), whole.client().log(end).await.unwrap());
        let mut first_rows = log.next_record().await.unwrap().unwrap();
        while first_rows.0.updates() == 0 {
            first_rows = log.next_record().await.unwrap().unwrap();
        }
        match first_rows {
            (Record::Batch(batch), _) => client.write(&batch).await.unwrap(),
            (Record::Bulk(chunk), rows) => {
                let (chunk, object) = BulkChunk::pack(chunk.source, chunk.seq, &rows);
                client.log_chunk(&client.store_chunk(&chunk, object).await.unwrap()).await.unwrap()
            }
            (record, _) => panic!("an import logged {record:?}"),
        };
        assert!((1..ROWS).contains(&edges(&cluster).await[0][2]));

        for mode in [second, first] {
            import(&cluster, mode);
            assert_eq!(edges(&cluster).await, [[1, 2, ROWS, 60 * (ROWS - 1)]]);
        }
        run(&cluster, &["verify"]).unwrap();
    }
}

#[tokio::test]
async fn an_analyst_flags_looks_and_exports() {
    let (cluster, copy) = (start(&["--workers", "3"]).await, start(&["--workers", "2"]).await);
    let cutoff = apply(&cluster, "a", &test_vector()[..10]).await.to_string();
    assert!(run(&cluster, &["rings"]).unwrap().contains("No rings"));
    await_position(&cluster, json(&cluster, &["flag", "1", "6", "9"])["position"].as_u64().unwrap()).await;
    assert_eq!(json(&cluster, &["get", "2"])["score"], 217);
    assert!(run(&cluster, &["get", "2"]).unwrap().contains("217"));
    assert!(run(&cluster, &["get", "8"]).unwrap_err().contains("no subscriber 8"));
    assert!(run(&cluster, &["rings"]).unwrap().lines().nth(2).unwrap().split_whitespace().eq(["1", "153", "4", "1"]));
    await_position(&cluster, json(&cluster, &["unflag", "1"])["position"].as_u64().unwrap()).await;
    assert_eq!(json(&cluster, &["rings"])["rings"][0]["label"], 5);
    assert!(run(&cluster, &["status", "--workers"]).unwrap().contains("8 vertices, 10 edges"));

    let digests = || json(&cluster, &["verify", "--full-run"]);
    let flagged = digests();
    assert_eq!(flagged["incremental_digest"], flagged["full_run_digest"]);
    await_position(&cluster, json(&cluster, &["unflag", "6"])["position"].as_u64().unwrap()).await;
    let unflagged = digests();
    assert_ne!(unflagged["full_run_digest"], flagged["full_run_digest"]);
    json(&cluster, &["flag", "6", "8"]);
    await_position(&cluster, json(&cluster, &["clear", "6", "8"])["position"].as_u64().unwrap()).await;
    assert_eq!(digests()["incremental_digest"], unflagged["incremental_digest"], "`fraud` sees no clearance");

    run(&cluster, &["verify", "--cutoff", &cutoff, "--out", "past.csv"]).unwrap();
    let past = fs::read_to_string(cluster.dir().join("past.csv")).unwrap();
    assert!(past.starts_with("id,community,risk,score,flagged\n1,1,0,0,0\n") && past.lines().count() == 8);

    let file = cluster.dir().join("edges.parquet");
    run(&cluster, &["export", "edges", "--out", "edges.parquet"]).unwrap();
    run(&copy, &["import", file.to_str().unwrap()]).unwrap();
    assert_eq!(edges(&copy).await, edges(&cluster).await);
}

#[tokio::test]
async fn an_operator_steers_migration_and_retires_a_worker() {
    let cluster = start(&["--workers", "2"]).await;
    assert_eq!(json(&cluster, &["migration", "pause"])["migration_bytes_per_s"], 0);
    // Each member first calls someone in another group, so it starts out on the wrong worker.
    let strays = (0..2000).map(|id| insert(id, (id * 37 + 11) % 2000, 1, 0));
    let groups = (0..2000).flat_map(|id| (1..8).map(move |step| insert(id, id / 20 * 20 + (id + step) % 20, 3, 0)));
    apply(&cluster, "a", &Vec::from_iter(strays.chain(groups))).await;
    run(&cluster, &["verify"]).unwrap();
    assert_eq!(json(&cluster, &["status"])["moves"], 0);
    assert!(run(&cluster, &["migration", "2MiB"]).unwrap().contains("capped at 2.0 MiB"));
    assert!(run(&cluster, &["migration", "resume"]).unwrap().contains("not capped"));
    tidewater_harness::wait_for("a move", || (json(&cluster, &["status"])["moves"] != 0).then_some(()));

    assert!(run(&cluster, &["retire", "worker-7"]).unwrap_err().contains("no worker called"));
    assert!(run(&cluster, &["retire", "worker-0"]).unwrap().contains("may be switched off"));
    assert!(run(&cluster, &["retire", "worker-1"]).unwrap_err().contains("the last worker"));
    run(&cluster, &["verify"]).unwrap();
    run(&cluster, &["retire", "worker-0", "--undo"]).unwrap();
    tidewater_harness::wait_for("its return", || (json(&cluster, &["status"])["worker_count"] == 2).then_some(()));
}

#[tokio::test]
async fn an_idle_cluster_builds_its_placement_once_migration_resumes() {
    // No checkpoint comes due to start a superstep by chance.
    let cluster = start(&["--workers", "4", "--checkpoint-interval", "1h"]).await;
    run(&cluster, &["migration", "pause"]).unwrap();
    let groups = (0..2000).flat_map(|id| (1..8).map(move |step| insert(id, id / 20 * 20 + (id + step) % 20, 3, 0)));
    apply(&cluster, "a", &Vec::from_iter(groups)).await;
    let paused = json(&cluster, &["status"]);
    assert!(paused["cut"].as_f64().unwrap() > 0.3 && paused["placing"] == false);

    run(&cluster, &["migration", "resume"]).unwrap();
    let is_built = |status: &serde_json::Value| status["cut"].as_f64().unwrap() < 0.05 && status["placing"] == false;
    let status = tidewater_harness::wait_for("a placement", || Some(json(&cluster, &["status"])).filter(is_built));
    assert!(status["imbalance"].as_f64().unwrap() <= 1.06);
    run(&cluster, &["verify"]).unwrap();
}

/// Gives the URL of what passes for this gateway, but leaves the first update of each batch out of the log.
fn without_the_first_call(url: &str) -> String {
    let (url, listener) = (url.to_owned(), TcpListener::bind("127.0.0.1:0").unwrap());
    let relay = move |mut client: TcpStream| -> std::io::Result<()> {
        let mut request = BufReader::new(&client);
        let head = Vec::from_iter(request.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let (head, is_log) = (head.join("\r\n") + "\r\nconnection: close\r\n\r\n", head[0].starts_with("GET /v1/log?"));
        let (mut gateway, mut answer) = (TcpStream::connect(url.trim_start_matches("http://"))?, Vec::new());
        std::io::copy(&mut head.as_bytes().chain(request.take(length.unwrap_or(0))), &mut gateway)?;
        gateway.read_to_end(&mut answer)?;
        if is_log {
            let (mut log, url) = (Decoder::default(), format!("{url}{}", head.split(' ').nth(1).unwrap()));
            log.feed(&ureq::get(url).config().proxy(None).build().call().unwrap().body_mut().read_to_vec().unwrap());
            // Without chunks, the answer ends with its connection.
            answer.truncate(answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
            answer = String::from_utf8(answer)
                .unwrap()
                .to_lowercase()
                .replace("transfer-encoding: chunked\r\n", "")
                .replacen("http", "HTTP", 1)
                .into();
            while let Some(mut entry) = log.entry().unwrap() {
                if let Record::Batch(batch) = &mut entry.record {
                    batch.updates.remove(0);
                    entry.bytes = entry.record.encode();
                }
                answer.extend(frame_length(&entry.bytes).unwrap().iter().chain(&entry.bytes));
            }
        }
        std::io::Write::write_all(&mut client, &answer)
    };
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().flatten().for_each(|client| drop(relay(client))));
    url
}

#[tokio::test]
async fn verify_fails_when_the_results_are_not_those_of_the_log() {
    let options = ["--workers", "3", "--programs", "fraud,cdlp:3,pagerank:4"];
    let cluster = start(&options).await;
    apply(&cluster, "a", &test_vector()).await;
    assert_eq!(json(&cluster, &["verify"])["checked"], serde_json::json!(["fraud", "cdlp", "pagerank"]));

    let url = without_the_first_call(&cluster.gateways()[0]);
    let report = run(&cluster, &["verify", "--url", &url]).unwrap_err();
    for expected in ["WRONG", "edges (weight, time): 1 wrong; (1, 2)", "of fraud", "of pagerank", "ring list"] {
        assert!(report.contains(expected), "{expected} is not in {report}");
    }
}

#[test]
fn a_model_is_trained_and_used_without_a_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let tidewater = |arguments: &str| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tidewater"));
        let output = command.args(arguments.split(' ')).current_dir(&folder).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    };
    let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
    tidewater("simulate --subscribers 10000 --seed 3 --varied --duration 0 --out .").unwrap();
    let graph = "--edges base.csv --flags flags.csv";
    let report = tidewater(&format!("train {graph} --outcomes outcomes.csv --out model")).unwrap();
    assert!(report.contains("Recall at precision 0.9"), "{report}");

    assert!(report.contains("Of the built-in model's alerts"), "{report}");
    let verdicts = "subscriber\n7\n";
    fs::write(folder.path().join("next.review.csv"), verdicts).unwrap();
    let refusal = tidewater(&format!("train {graph} --cleared ./next.review.csv --out next")).unwrap_err();
    assert!(refusal.contains("overwritten") && read("next.review.csv") == verdicts, "{refusal}");
    let refusal = tidewater("train --edges base.csv --flags next.review.csv --out none").unwrap_err();
    assert!(refusal.contains("no flagged number is among these calls"), "{refusal}");
    assert!(refusal.contains("1 of the 1 flagged numbers have no calls here"), "{refusal}");

    tidewater(&format!("run {graph} --out built-in.csv")).unwrap();
    tidewater(&format!("run {graph} --model model --out trained.csv")).unwrap();
    let (scores, outcomes) = (read("trained.csv"), read("outcomes.csv"));
    assert!(scores.starts_with("id,community,score,flagged,cleared,level\n") && scores != read("built-in.csv"));
    let rows = scores.lines().skip(1).map(|line| line.split(',').collect::<Vec<_>>());
    let alerts: Vec<_> = rows.filter(|row| row[2].parse::<u16>().unwrap() >= 500).map(|row| row[0]).collect();
    let hits = alerts.iter().filter(|id| outcomes.contains(**id)).count();
    assert!(hits * 10 > 8 * alerts.len().max(outcomes.lines().count() - 1), "{hits} of {}", alerts.len());

    tidewater(&format!("run {graph} --programs fraud --out fraud.csv")).unwrap();
    assert!(read("fraud.csv").starts_with("id,community,risk,score\n"));
    let refusal = tidewater(&format!("run {graph} --model flags.csv --out none.csv")).unwrap_err();
    assert!(refusal.contains("flags.csv") && refusal.contains("it is not a model"), "{refusal}");
}
