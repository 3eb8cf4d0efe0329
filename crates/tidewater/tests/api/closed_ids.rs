//! Ids that are closed, used long ago or sent out of order: a writer is told what has no effect.

use tidewater_model::{Record, SourceChange};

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
async fn a_long_run_of_late_calls_is_refused_though_its_source_has_used_a_higher_id() {
    let cluster = start(&["--workers=1", "--window=7d"]).await;
    let trial = Batch::numbered(source("switch"), 1_000_000, [insert(1, 2, 1, 1_700_000_000)]);
    await_position(&cluster, cluster.client().write(&trial).await.unwrap()).await;
    let late =
        |seqs: std::ops::Range<u64>| String::from_iter(seqs.map(|it| format!("switch,{it},insert,3,4,1,1600000000\n")));
    assert_eq!(post_rows(&cluster, &late(0..900)).await.json()["late"], 900);
    post_rows(&cluster, &late(900..5_000)).await.assert_refused(422, "left the window");
    assert_eq!(post_rows(&cluster, &late(0..900)).await.status, 200, "a retry is never refused");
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

#[tokio::test]
async fn while_no_worker_answers_a_write_under_a_closed_id_is_told_or_refused_and_any_other_is_taken() {
    let cluster = start(&["--workers=1"]).await;
    let other = cluster.client().for_each_gateway().nth(1).unwrap();
    other.close(source("switch"), 10).await.unwrap();
    await_position(&cluster, other.close_runs(source("switch"), &[20..=29]).await.unwrap()).await;
    let write = async |source: &str, seqs: &[u64]| {
        let rows = String::from_iter(seqs.iter().map(|seq| format!("{source},{seq},insert,1,2,1,0\n")));
        post_rows(&cluster, &rows).await
    };
    // A gateway makes its list a moment after the superstep.
    let worker = cluster.node("worker-0");
    eventually("a refusal", async || {
        worker.freeze();
        let is_refused = write("switch", &[25]).await.text().contains("which ids are closed");
        if !is_refused {
            worker.thaw();
            apply(&cluster, "marks", &[Change::Flag(1)]).await;
        }
        is_refused
    })
    .await;

    assert_eq!(write("switch", &[5, 9, 30]).await.json()["skipped"], 2);
    for reply in [write("switch", &[31]).await, write("new", &[5]).await] {
        assert!(reply.status == 200 && reply.json()["skipped"].is_null(), "{}", reply.text());
    }
    write("switch", &[12]).await.assert_refused(503, "which ids are closed");
    let closing = serde_json::json!({"source": "new", "below": 10}).to_string();
    post(&cluster, "/v1/sources/close", "application/json", closing).await.assert_refused(503, "which ids are closed");

    worker.thaw();
    cluster.client().write(&Batch::numbered(source("new"), 6, [insert(1, 2, 1, 0)])).await.unwrap();
    assert_eq!(edges(&cluster).await, [[1, 2, 4, 0]]);
}

#[tokio::test]
#[should_panic = "is not told"]
async fn open_bug_a_gateway_that_has_heard_of_no_superstep_gives_a_write_under_a_closed_id_a_plain_acknowledgement() {
    let cluster = start(&["--workers=1"]).await;
    await_position(&cluster, cluster.client().close(source("switch"), 10).await.unwrap()).await;
    let gateway = cluster.node("gateway-0");
    cluster.node("worker-0").freeze();
    gateway.kill();
    cluster.successor(&gateway);
    eventually("the gateway", async || request(&cluster, Method::GET, "/healthz").send().await.is_ok()).await;
    eventually("an acknowledgement", async || {
        let reply = post_rows(&cluster, "switch,5,insert,1,2,1,0").await;
        assert!(reply.status != 200 || reply.json()["skipped"] == 1, "the writer is not told");
        reply.status == 200
    })
    .await;
}
