//! A record may hold several calls, and each counts once.

use super::remedies::{assert_each_once, closed_below};
use super::stops::transactional_producer;
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn each_row_of_a_record_counts_once_through_letters_restarts_and_a_restore() {
    let (kafka, mut cluster) = (Kafka::start(), start(&["--workers", "1"]).await);
    kafka.create("packed", 1).await;
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    let rows =
        |callers: Range<u64>, field: &str| Vec::from_iter(callers.map(|it| json!({field: it, "dst": 0}).to_string()));
    let records = [
        rows(1..2, "src").concat(),
        rows(2..5, "src").join("\r\n") + "\n",
        format!("[{}]", rows(5..8, "src").join(",")),
        [rows(8..9, "src"), rows(9..11, "origin"), rows(11..12, "src")].concat().join("\n"),
        rows(12..13, "src").concat(),
        rows(13..25_000, "src").concat(),
    ];
    let producer = transactional_producer(&kafka, "packed");
    for record in &records {
        producer.begin_transaction().unwrap();
        producer.send(FutureRecord::<(), _>::to("packed").payload(record), PATIENCE).await.unwrap();
        producer.commit_transaction(PATIENCE).unwrap();
    }
    for round in 0..2 {
        let feed = |options: &str| kafka.feed(&cluster, &format!("calls --topic {options}"));
        let first = feed(&format!("packed --group first-{round}"));
        eventually("every record", async || closed_below(&cluster, "kafka:packed:0:read").await >= Some(11)).await;
        assert_each_once(&cluster, 24_997).await;
        drop(first);
        let mended = feed(&format!("packed --group second-{round} --src origin"));
        wait_for("the letters to be tried", || mended.output().contains(" other records").then_some(()));
        assert_each_once(&cluster, 24_999).await;
        // Only the letter's rows are open, and those before the first record that had several.
        let rows = cluster.client().sources(Source::new("kafka:packed:0:rows").ok(), 0).await.unwrap();
        assert!(rows[0].gaps <= 4, "{rows:?}");
        drop(mended);
        if round == 0 {
            restore_under(&[], &mut cluster, "backup");
        }
    }
}
