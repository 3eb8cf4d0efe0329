//! A file's row that a writer has sent already does not count twice unasked.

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

#[tokio::test]
#[should_panic = "counts twice"]
async fn open_bug_a_row_that_is_imported_and_then_written_counts_twice() {
    let cluster = start(&OPTIONS).await;
    std::fs::write(cluster.dir().join("calls"), "src,dst,time\n1,2,1000\n").unwrap();
    assert_imported(&cluster, &["calls"]);
    post_rows(&cluster, "switch,0,insert,1,2,1,1000").await;
    assert_eq!(total_weight(&cluster).await, 1, "the row counts twice");
}
