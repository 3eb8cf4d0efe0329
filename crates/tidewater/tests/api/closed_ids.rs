//! Ids that are closed, used long ago or sent out of order: a writer is told what has no effect.

use std::collections::BTreeSet;

use tidewater_client::Written;
use tidewater_model::{Record, SourceChange, Update};

use super::*;

fn source(name: &str) -> Source {
    Source::new(name).unwrap()
}

#[tokio::test]
async fn an_acknowledgement_counts_the_updates_under_closed_ids_even_after_a_restart() {
    let mut cluster = start(&["--workers=1", "--checkpoint-interval=50ms"]).await;
    let skipped = async |cluster: &Cluster, seqs: &[u64]| {
        let rows = String::from_iter(seqs.iter().map(|seq| format!("switch,{seq},insert,1,2,1,0\n")));
        let reply = post_rows(cluster, &rows).await;
        assert_eq!(reply.status, 200, "{}", reply.text());
        reply.json()["skipped"].as_u64()
    };
    assert_eq!(skipped(&cluster, &[0]).await, None);
    let other = cluster.client().for_each_gateway().nth(1).unwrap();
    await_position(&cluster, other.close(source("switch"), 10).await.unwrap()).await;
    assert_eq!(skipped(&cluster, &[8, 9, 10]).await, Some(2));
    assert_eq!(skipped(&cluster, &[11]).await, None);
    let closing = serde_json::json!({"source": "switch", "runs": [[20, 29]]}).to_string();
    assert_eq!(post(&cluster, "/v1/sources/close", "application/json", closing).await.status, 200);
    assert_eq!(skipped(&cluster, &[25]).await, Some(1));
    assert_eq!(skipped(&cluster, &[12]).await, None);

    restore::await_checkpoint(&cluster, apply(&cluster, "a", &[Change::Flag(1)]).await).await;
    cluster.crash();
    cluster.resume(&["--workers=1"]);
    apply(&cluster, "b", &[Change::Flag(1)]).await;
    assert_eq!(skipped(&cluster, &[3, 13]).await, Some(1));
    assert_eq!(edges(&cluster).await, [[1, 2, 5, 0]]);
}

#[tokio::test]
async fn a_skip_names_the_sources_that_have_closed_ids_or_gaps() {
    let cluster = start(&["--workers=1"]).await;
    let call = |name, seq| Record::Batch(Batch::numbered(source(name), seq, [insert(1, 2, 1, 0)])).encode();
    let mut damaged = call("tidy", 0).to_vec();
    *damaged.last_mut().unwrap() ^= 1;
    let log = halts::log(&cluster, "updates");
    let position = log.append(damaged.into()).await.unwrap();
    let closing = Record::Source(SourceChange::Close { source: source("tidy"), below: 9 }).encode();
    for record in [closing, call("gappy", 1), call("bystander", 0)] {
        log.append(record).await.unwrap();
    }
    halts::await_halt(&cluster, position).await;
    let mut skip = Command::new(BINARY);
    skip.args(["skip", &position.to_string(), "--accept-loss", "--url", &cluster.gateways()[0]]);
    let said = String::from_utf8(skip.output().unwrap().stderr).unwrap();
    assert!(said.contains("new ids:\n  tidy\n") && !said.contains("bystander"), "{said}");
    assert!(said.contains("gappy may lack") || said.contains("After the recovery"), "{said}");
}

#[tokio::test]
async fn old_calls_are_refused_though_their_source_has_used_a_higher_id() {
    let cluster = start(&["--workers=1", "--window=7d", "--until=2020-09-14", "--take-old-calls=false"]).await;
    let old =
        |seqs: std::ops::Range<u64>| String::from_iter(seqs.map(|it| format!("switch,{it},insert,3,4,1,1600000000\n")));
    assert_eq!(post_rows(&cluster, &old(0..900)).await.status, 200);
    run(&cluster, &["advance", "1700000000"]).unwrap();
    assert_eq!(post_rows(&cluster, "switch,1000000,insert,1,2,1,1700000000").await.status, 200);
    post_rows(&cluster, &old(899..5_000)).await.assert_refused(422, "before the window");
    assert_eq!(post_rows(&cluster, &old(0..900)).await.status, 200, "a retry is never refused");
}

#[tokio::test]
async fn reserving_in_each_epoch_takes_one_source_and_the_old_ids_still_apply_once() {
    const OPTIONS: [&str; 3] = ["--workers=1", "--checkpoint-interval=50ms", "--sources-per-token=1"];
    let (mut cluster, mut batches) = (start(&OPTIONS).await, Vec::new());
    for restarts in 0..3 {
        if restarts > 0 {
            cluster.crash();
            cluster.resume(&OPTIONS);
        }
        let ids = cluster.client().reserve(1).await.unwrap();
        batches.push(Batch::numbered(ids.source, ids.first_seq, [insert(1, 2, 1, 0)]));
        let position = cluster.client().write(&batches[restarts]).await.unwrap();
        assert_eq!(cluster.client().sources(None, position).await.unwrap().len(), 1);
        restore::await_checkpoint(&cluster, position).await;
    }
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    for cluster in [&start_restored(&cluster, "backup", &OPTIONS).await, &cluster] {
        for batch in &batches {
            cluster.client().write(batch).await.unwrap();
        }
        assert_eq!(edges(cluster).await, [[1, 2, 3, 0]]);
        run(cluster, &["verify"]).unwrap();
    }
}

/// Posts calls with these ids to one gateway, until it acknowledges them.
async fn acknowledged(cluster: &Cluster, gateway: usize, source: &str, seqs: impl IntoIterator<Item = u64>) -> Written {
    let updates = seqs.into_iter().map(|seq| Update { source: 0, seq, change: insert(1, 2, 1, 0) }).collect();
    let batch = Batch { sources: vec![self::source(source)], updates, ..Batch::default() };
    let client = Client::new([&cluster.gateways()[gateway]]).unwrap().with_patience(PATIENCE);
    client.write_with(&batch, WriteOptions::default()).await.unwrap()
}

#[tokio::test]
async fn while_no_worker_answers_ids_can_be_closed_and_every_write_is_told_of_that() {
    let cluster = start(&["--workers=1"]).await;
    let (other, worker) = (cluster.client().for_each_gateway().nth(1).unwrap(), cluster.node("worker-0"));
    other.close(source("switch"), 10).await.unwrap();
    worker.freeze();
    other.close_runs(source("switch"), &[20..=29]).await.unwrap();
    for (source, seqs, skipped) in
        [("switch", &[25][..], 1), ("switch", &[5, 9, 30], 2), ("switch", &[12, 31], 0), ("new", &[5], 0)]
    {
        let written = acknowledged(&cluster, 0, source, seqs.iter().copied()).await;
        assert_eq!([written.skipped, written.repeats], [skipped; 2], "{source} {seqs:?}");
    }
    worker.thaw();
    assert_eq!(edges(&cluster).await, [[1, 2, 4, 0]]);
}

#[tokio::test]
async fn a_gateway_that_has_heard_of_no_superstep_tells_a_writer_of_closed_ids() {
    let cluster = start(&["--workers=1"]).await;
    await_position(&cluster, cluster.client().close(source("switch"), 10).await.unwrap()).await;
    let gateway = cluster.node("gateway-0");
    cluster.node("worker-0").freeze();
    gateway.kill();
    cluster.successor(&gateway);
    assert_eq!(acknowledged(&cluster, 0, "switch", [5]).await.skipped, 1);
}

#[tokio::test]
async fn every_answer_counts_just_the_ids_that_were_used_through_any_gateway_however_lately() {
    let cluster = start(&["--workers=1", "--checkpoint-interval=50ms", "--trim-after=10ms"]).await;
    let (mut random, mut used) = (fastrand::Rng::with_seed(1), BTreeSet::new());
    let mut write_some = async |count| {
        for _ in 0..count {
            let (source, first) = (["one", "other"][random.usize(..2)], random.u64(..600));
            let seqs = Vec::from_iter((first..first + random.u64(1..20)).step_by(random.usize(1..3)));
            let repeats = seqs.iter().filter(|&&seq| !used.insert((source, seq))).count() as u64;
            let written = acknowledged(&cluster, random.usize(..2), source, seqs.iter().copied()).await;
            assert!(written.repeats == repeats || (written.is_retried && written.repeats == seqs.len() as u64));
        }
    };
    write_some(40).await;
    // A gateway that starts now has only the leader's word for those.
    trimming::trim_past(&cluster, cluster.client().write(&Batch::default()).await.unwrap()).await;
    let gateway = cluster.node("gateway-0");
    gateway.kill();
    cluster.successor(&gateway);
    write_some(40).await;
    let worker = cluster.node("worker-0");
    worker.freeze();
    write_some(20).await;
    worker.thaw();
    assert_eq!(edges(&cluster).await[0], [1, 2, used.len() as u64, 0]);
}

#[tokio::test]
async fn two_writers_that_race_for_the_same_ids_are_told_which_has_lost() {
    let cluster = start(&["--workers=1"]).await;
    for first in (0..300).step_by(10) {
        let write = |gateway| acknowledged(&cluster, gateway, "switch", first..first + 10);
        let (one, other) = tokio::join!(write(0), write(1));
        assert!(one.reused_ids() + other.reused_ids() == 10 || one.is_retried || other.is_retried);
    }
}

#[tokio::test]
async fn a_feeds_marks_are_closed_with_its_calls_or_not_at_all() {
    let cluster = start(&["--workers=1"]).await;
    std::fs::write(cluster.dir().join("calls"), "src,dst,time\n8,9,1700000000\n").unwrap();
    overlaps::assert_imported(&cluster, &["calls"]);
    let (calls, mark) = (source("kafka:calls:0"), source("kafka:calls:0:last"));
    let batch = |seq, time, closed: &Source| Batch {
        closings: vec![SourceChange::Close { source: closed.clone(), below: seq + 7 }],
        ..Batch::numbered(calls.clone(), seq, [insert(1, 2, 1, time)])
    };
    let feed = cluster.client().for_feed();
    feed.write(&batch(0, 60, &mark)).await.unwrap();
    assert!(feed.write(&batch(1, 1_700_000_000, &mark)).await.unwrap_err().meets_a_file());
    for (client, closed) in [(&feed, &calls), (&cluster.client(), &mark)] {
        assert!(client.write(&batch(1, 60, closed)).await.unwrap_err().to_string().contains("only a feed may close"));
    }
    let listed = feed.sources(Some(calls.clone()), 0).await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.lowest_open)), [Some(1), Some(7)]);
    run(&cluster, &["verify"]).unwrap();
}
