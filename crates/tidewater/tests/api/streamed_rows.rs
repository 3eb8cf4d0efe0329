//! A file's row that a writer has sent already does not count twice unasked.

use tidewater_harness::Process;
use tidewater_model::BulkChunk;

use super::gate::Gate;
use super::imports::import_command;
use super::overlaps::{OPTIONS, assert_imported, assert_refused, total_weight};
use super::*;

#[tokio::test]
async fn a_row_that_may_have_been_sent_is_refused_even_after_a_restore_and_others_of_its_time_are_not() {
    let old = start(&OPTIONS).await;
    let hub = (100..6_000).map(|callee| insert(7, callee, 1, 1_000));
    let sent = Vec::from_iter(hub.chain([insert(1, 2, 1, 1_000), insert(3, 4, 1, 2_000)]));
    restore::await_checkpoint(&old, apply(&old, "switch", &sent).await).await;
    run(&old, &["backup", "--out", "backup"]).unwrap();
    for cluster in [&start_restored(&old, "backup", &OPTIONS).await, &old] {
        let write =
            |name, rows: &str| std::fs::write(cluster.dir().join(name), format!("src,dst,time\n{rows}")).unwrap();
        write("other", "1,2,1500\n2,1,1000\n5,6,2000\n7,9000,1000\n");
        assert_imported(cluster, &["other"]);
        write("same", "8,9,10\n3,4,2000\n");
        write("hub", "7,5999,1000\n");
        for arguments in [&["same"][..], &["same", "--same-calls"], &["same", "--bulk"], &["hub"]] {
            assert_refused(cluster, arguments, "another writer may have sent this call");
        }
        assert_eq!(total_weight(cluster).await, sent.len() as u64 + 4);
        assert_imported(cluster, &["same", "--not-streamed"]);
        assert_imported(cluster, &["same"]);
        assert_eq!(total_weight(cluster).await, sent.len() as u64 + 6);
    }
}

fn write_rows(cluster: &Cluster, name: &str, rows: &str) {
    std::fs::write(cluster.dir().join(name), format!("src,dst,time\n{rows}")).unwrap();
}

#[tokio::test]
async fn rows_that_a_killed_importer_had_claimed_are_held_against_what_was_sent_meanwhile() {
    let cluster = start(&OPTIONS).await;
    write_rows(&cluster, "calls", "8,9,10\n1,2,1000\n");
    let gate = Gate::to(&cluster);
    gate.hold("POST /v1/imports/begin");
    let mut importer = Process::spawn(&mut import_command(&gate.url, cluster.dir(), &["calls"]));
    gate.await_request().await;
    importer.crash();
    apply(&cluster, "switch", &[insert(1, 2, 1, 1_000)]).await;
    assert_refused(&cluster, &["calls"], "line 3: a feed or another writer may have sent this call");
    write_rows(&cluster, "rest", "8,9,10\n");
    assert_imported(&cluster, &["rest"]);
    assert_eq!(total_weight(&cluster).await, 2);
}

/// Imports rows of one edge in two claims. They share times with a writer, which sends this call after the first look.
async fn import_beside(call: Change) -> (Cluster, Option<i32>, String) {
    let cluster = start(&OPTIONS).await;
    apply(&cluster, "switch", &[insert(1, 2, 1, 1_000), insert(1, 2, 1, 2_000)]).await;
    write_rows(&cluster, "first", "5,6,1000\n5,6,500\n");
    // A file that leaves out a row of another's is claimed only once that has been sent.
    write_rows(&cluster, "second", "5,6,2000\n5,6,1000\n5,6,3000\n");
    let gate = Gate::to(&cluster);
    gate.hold("POST /v1/imports/files");
    let mut importer =
        Process::spawn(&mut import_command(&gate.url, cluster.dir(), &["first", "second", "--same-calls"]));
    gate.await_request().await;
    apply(&cluster, "other", &[call]).await;
    gate.open();
    (cluster, importer.wait().code(), importer.output())
}

#[tokio::test]
async fn an_import_does_not_stop_at_its_own_edges_for_a_stream_that_goes_on_at_other_times() {
    let (cluster, code, said) = import_beside(insert(1, 2, 1, 9_000)).await;
    assert_eq!(code, Some(0), "{said}");
    assert_eq!(total_weight(&cluster).await, 7);
}

#[tokio::test]
async fn a_row_of_a_later_claim_is_refused_if_it_was_sent_after_the_first_look() {
    let (_cluster, code, said) = import_beside(insert(5, 6, 1, 3_000)).await;
    assert!(code == Some(1) && said.contains("line 4: a feed or another writer may have sent"), "{said}");
}

#[tokio::test]
#[should_panic = "another writer may have sent this call"]
async fn open_bug_an_import_stops_at_its_own_edges_for_a_stream_that_goes_on_at_its_times() {
    let (_cluster, code, said) = import_beside(insert(1, 2, 1, 2_000)).await;
    assert_eq!(code, Some(0), "{said}");
}

#[tokio::test]
async fn a_row_is_refused_while_its_call_waits_for_a_leap() {
    const START: u32 = 1_600_000_000;
    const LATER: u32 = START + 30 * 86_400;
    let cluster = start(&["--workers=1", "--window=7d"]).await;
    let week = Vec::from_iter((0..5_000).map(|number| insert(100 + u64::from(number), 7, 1, START + number * 120)));
    apply(&cluster, "week", &week).await;
    let position = apply(&cluster, "early", &[insert(1, 2, 1, LATER)]).await;
    assert!(cluster.client().status(Wanted::including(position)).await.unwrap().value.waiting_calls.is_some());
    write_rows(&cluster, "calls", &format!("1,2,{LATER}\n"));
    assert_refused(&cluster, &["calls"], "another writer may have sent this call");
}

#[tokio::test]
async fn a_chunk_from_no_file_casts_doubt_only_on_the_times_that_it_spans() {
    let cluster = start(&OPTIONS).await;
    let calls = [2_000, 3_000].map(|time| Edge { src: 1, dst: 2, weight: 1, time });
    let (client, (chunk, object)) = (cluster.client(), BulkChunk::pack(Source::new("loader").unwrap(), 0, &calls));
    client.log_chunk(&client.store_chunk(&chunk, object).await.unwrap()).await.unwrap();
    write_rows(&cluster, "same", "1,2,2000\n");
    assert_refused(&cluster, &["same"], "another writer may have sent this call");
    write_rows(&cluster, "earlier", "1,2,1999\n");
    assert_imported(&cluster, &["earlier"]);
}

#[tokio::test]
async fn a_writers_calls_do_not_pass_for_a_files_by_the_name_of_their_source() {
    let cluster = start(&OPTIONS).await;
    for (source, time) in [("import:march", 1_000), ("lost:import:march", 2_000)] {
        apply(&cluster, source, &[insert(1, 2, 1, time)]).await;
        write_rows(&cluster, "calls", &format!("1,2,{time}\n"));
        assert_refused(&cluster, &["calls"], "another writer may have sent this call");
    }
}

#[tokio::test]
#[should_panic = "counts twice"]
async fn open_bug_a_row_that_is_imported_and_then_written_counts_twice() {
    let cluster = start(&OPTIONS).await;
    std::fs::write(cluster.dir().join("calls"), "src,dst,time\n1,2,1000\n").unwrap();
    assert_imported(&cluster, &["calls"]);
    post_rows(&cluster, "switch,0,insert,1,2,1,1000").await;
    assert_eq!(total_weight(&cluster).await, 1, "the row counts twice");
}
