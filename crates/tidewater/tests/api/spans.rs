//! Each second of call time is supplied by files or by streams, so that no call counts twice unasked.

use tidewater_harness::Process;
use tidewater_model::BulkChunk;

use super::gate::Gate;
use super::imports::{import, import_command};
use super::overlaps::{OPTIONS, assert_imported, total_weight};
use super::*;

/// The tests' times count from here.
const START: u32 = 1_700_000_000;

fn write_file(cluster: &Cluster, name: &str, calls: &[(u64, u32)]) {
    let rows = String::from_iter(calls.iter().map(|(src, time)| format!("{src},2,{}\n", START + time)));
    std::fs::write(cluster.dir().join(name), format!("src,dst,time\n{rows}")).unwrap();
}

fn call(time: u32) -> Change {
    insert(1, 2, 1, START + time)
}

#[track_caller]
fn assert_kept_out(cluster: &Cluster, arguments: &[&str]) {
    let (code, said) = import(cluster, arguments);
    assert!(code == 1 && said.contains("--not-streamed"), "{arguments:?}: {said}");
}

async fn post_calls(cluster: &Cluster, query: &str, seq: u64, times: &[u32]) -> Reply {
    let rows = (seq..).zip(times).map(|(seq, time)| format!("switch,{seq},insert,1,2,1,{}\n", START + time));
    post(cluster, &format!("/v1/updates{query}"), "text/csv", format!("{CSV_HEADER}{}", String::from_iter(rows))).await
}

#[tokio::test]
async fn a_write_into_a_files_span_has_no_effect_until_its_writer_chooses_even_after_a_restore() {
    let old = start(&OPTIONS).await;
    write_file(&old, "march", &[(1, 1_000), (3, 2_000)]);
    assert_imported(&old, &["march"]);
    restore::await_checkpoint(&old, apply(&old, "marks", &[Change::Flag(1)]).await).await;
    run(&old, &["backup", "--out", "backup"]).unwrap();
    for cluster in [&start_restored(&old, "backup", &OPTIONS).await, &old] {
        for time in [1_000, 1_500, 2_000] {
            let refusal = post_calls(cluster, "", 0, &[2_001, time]).await;
            refusal.assert_refused(409, "imported=skip");
            assert!(refusal.json()["row"] == 2 && refusal.text().contains("march"), "{}", refusal.text());
        }
        assert_eq!(total_weight(cluster).await, 2);
        for (query, seq, imported) in [("?imported=skip", 0, 1), ("?imported=count", 3, 1)] {
            let answer = post_calls(cluster, query, seq, &[999, 1_000, 2_001]).await.json();
            assert!(answer["imported"] == imported && answer["repeats"].is_null(), "{answer}");
            assert_eq!(post_calls(cluster, "", seq, &[999, 1_000, 2_001]).await.json()["repeats"], 3, "a retry");
        }
        assert_eq!(total_weight(cluster).await, 2 + 2 + 3);
        let no_calls = format!("desk,0,insert,5,5,1,{0}\ndesk,1,flag,5,,,{0}\ndesk,2,expire,5,6,,{0}\n", START + 1_000);
        assert_eq!(post_rows(cluster, &no_calls).await.status, 200);
        post_calls(cluster, "?imported=yes", 9, &[1]).await.assert_refused(400, "skip");
        run(cluster, &["verify"]).unwrap();
    }
}

#[tokio::test]
async fn a_file_whose_span_meets_streamed_times_is_refused_even_after_a_restore() {
    let old = start(&OPTIONS).await;
    restore::await_checkpoint(&old, apply(&old, "switch", &[call(1_000), call(2_000)]).await).await;
    run(&old, &["backup", "--out", "backup"]).unwrap();
    for cluster in [&start_restored(&old, "backup", &OPTIONS).await, &old] {
        write_file(cluster, "between", &[(5, 1_001), (5, 1_999)]);
        assert_imported(cluster, &["between"]);
        write_file(cluster, "same", &[(8, 2_500), (1, 2_000)]);
        write_file(cluster, "around", &[(8, 999), (8, 1_001)]);
        for arguments in
            [&["same"][..], &["same", "--same-calls"], &["same", "--anyway"], &["same", "--bulk"], &["around"]]
        {
            assert_kept_out(cluster, arguments);
        }
        write_file(cluster, "between", &[(5, 1_001), (5, 1_999), (1, 2_000)]);
        assert_kept_out(cluster, &["between"]);
        assert_eq!(total_weight(cluster).await, 4);

        assert_imported(cluster, &["same", "--not-streamed"]);
        assert_imported(cluster, &["same"]);
        assert_eq!(post_calls(cluster, "", 2, &[2_400]).await.status, 200, "that file holds no span");
        assert_eq!(total_weight(cluster).await, 7);
    }
}

#[tokio::test]
async fn files_are_refused_together_and_hand_over_to_a_stream_at_the_time_that_the_refusal_names() {
    let cluster = start(&OPTIONS).await;
    apply(&cluster, "switch", &[call(2_000), call(2_001)]).await;
    write_file(&cluster, "first", &[(3, 500), (4, 1_000)]);
    // It leaves out a row of the first, and so is claimed only once that has been sent.
    write_file(&cluster, "second", &[(1, 2_001), (4, 1_000), (1, 2_000), (5, 1_999)]);
    let (code, said) = import(&cluster, &["first", "second", "--same-calls"]);
    assert_eq!((code, total_weight(&cluster).await), (1, 2), "{said}");
    let before = said.split("--before ").nth(1).and_then(|rest| rest.split(',').next()).unwrap();
    for _ in 0..2 {
        let said = assert_imported(&cluster, &["first", "second", "--same-calls", "--before", before]);
        assert!(said.contains("2 rows were left out, because they are not dated before"), "{said}");
        assert_eq!(total_weight(&cluster).await, 5);
    }
    assert_eq!(post_calls(&cluster, "", 2, &[2_000]).await.status, 200);
    post_calls(&cluster, "", 3, &[1_999]).await.assert_refused(409, "second");
    assert!(import(&cluster, &["first", "--before", "1700000000"]).1.contains("no row is dated before"));
}

#[tokio::test]
async fn of_a_file_and_a_stream_that_race_for_a_second_just_one_supplies_it() {
    let cluster = start(&OPTIONS).await;
    let gate = Gate::to(&cluster);
    let importer = |name, held| {
        gate.hold(held);
        Process::spawn(&mut import_command(&gate.url, cluster.dir(), &[name]))
    };
    write_file(&cluster, "late", &[(1, 1_000)]);
    let mut late = importer("late", "POST /v1/imports/files");
    gate.await_request().await;
    assert_eq!(post_calls(&cluster, "", 0, &[1_000]).await.status, 200);
    gate.open();
    assert!(late.wait().code() == Some(1) && late.output().contains("--not-streamed"), "{}", late.output());

    // This one has its span before it has sent a row. It keeps that, and goes on whatever others have had counted there.
    write_file(&cluster, "early", &[(7, 2_000)]);
    let mut early = importer("early", "POST /v1/imports/begin");
    gate.await_request().await;
    early.crash();
    post_calls(&cluster, "", 1, &[2_000]).await.assert_refused(409, "early");
    assert_eq!(post_calls(&cluster, "?imported=count", 1, &[2_000]).await.status, 200);
    assert_imported(&cluster, &["early"]);
    assert_eq!(total_weight(&cluster).await, 3);
}

#[tokio::test]
async fn a_gateway_that_has_heard_of_no_superstep_refuses_a_call_within_a_span() {
    let cluster = start(&OPTIONS).await;
    write_file(&cluster, "calls", &[(1, 1_000)]);
    assert_imported(&cluster, &["calls"]);
    let gateway = cluster.node("gateway-0");
    cluster.node("worker-0").freeze();
    gateway.kill();
    cluster.successor(&gateway);
    let client = Client::new(&cluster.gateways()[..1]).unwrap().with_patience(PATIENCE);
    let batch = Batch::numbered(Source::new("switch").unwrap(), 0, [call(1_000)]);
    assert!(client.write(&batch).await.unwrap_err().meets_a_file());
    let skipping = WriteOptions { imported: Imported::Skip, ..WriteOptions::default() };
    assert_eq!(client.write_with(&batch, skipping).await.unwrap().imported, 1);
}

#[tokio::test]
async fn a_chunk_from_no_file_is_a_stream_of_all_the_times_that_it_spans() {
    let cluster = start(&OPTIONS).await;
    let client = cluster.client();
    let log = async |seq, times: [u32; 2]| {
        let calls = times.map(|time| Edge { src: 1, dst: 2, weight: 1, time: START + time });
        let (chunk, object) = BulkChunk::pack(Source::new("loader").unwrap(), seq, &calls);
        client.log_chunk(&client.store_chunk(&chunk, object).await.unwrap()).await
    };
    log(0, [2_000, 3_000]).await.unwrap();
    write_file(&cluster, "within", &[(1, 2_500)]);
    assert_kept_out(&cluster, &["within"]);
    write_file(&cluster, "earlier", &[(1, 1_999)]);
    assert_imported(&cluster, &["earlier"]);
    assert!(log(2, [1_999, 4_000]).await.unwrap_err().meets_a_file());
    log(2, [4_000, 4_000]).await.unwrap();
    assert_eq!(total_weight(&cluster).await, 5);
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn a_writers_calls_do_not_pass_for_a_files_by_the_name_of_their_source() {
    let cluster = start(&OPTIONS).await;
    for (source, time) in [("import:march", 1_000), ("lost:import:march", 2_000)] {
        apply(&cluster, source, &[call(time)]).await;
        write_file(&cluster, "calls", &[(1, time)]);
        assert_kept_out(&cluster, &["calls"]);
    }
}

#[tokio::test]
async fn without_a_window_a_row_that_is_dated_years_ahead_shuts_out_no_live_call() {
    const AHEAD: u32 = 2_000_000_000;
    let cluster = start(&OPTIONS).await;
    assert_eq!(post_calls(&cluster, "", 0, &[3_000]).await.status, 200);
    write_file(&cluster, "typo", &[(1, 1_000), (3, AHEAD), (4, 2_000)]);
    let (code, said) = import(&cluster, &["typo"]);
    assert!(code == 0 && said.contains("dated in the future"), "{said}");
    assert_eq!(post_calls(&cluster, "", 1, &[2_001, 4_000]).await.status, 200);
    post_calls(&cluster, "", 3, &[2_000]).await.assert_refused(409, "typo");
    // Made-up calls may all be in the future.
    write_file(&cluster, "made-up", &[(5, AHEAD + 10), (6, AHEAD + 20)]);
    assert_imported(&cluster, &["made-up"]);
    post_calls(&cluster, "", 3, &[AHEAD + 15]).await.assert_refused(409, "made-up");
    assert_eq!(total_weight(&cluster).await, 8);
}
