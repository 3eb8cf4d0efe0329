//! Budgets of gaps and of sources, closing, and the commands that must stay within them.

use std::fs;

use tidewater_model::BulkChunk;

use super::*;

#[tokio::test]
async fn budgets_refuse_through_every_gateway_and_what_was_acknowledged_applies_once() {
    let cluster = start(&["--workers", "2", "--gaps-per-source", "20000", "--sources-per-token", "20"]).await;
    let clients = Vec::from_iter(cluster.gateways().iter().map(|url| Client::new([url]).unwrap()));
    let sparse = |first: u64| {
        let mut batch = Batch::numbered(Source::new("switch").unwrap(), first, vec![insert(1, 2, 1, 0); 10_000]);
        batch.updates.iter_mut().for_each(|update| update.seq = 2 * update.seq + 1);
        batch
    };
    for first in [0, 10_000, 20_000] {
        await_position(&cluster, clients[0].write(&sparse(first)).await.unwrap()).await;
    }
    for client in &clients {
        let refusal = client.write(&sparse(30_000)).await.unwrap_err().to_string();
        assert!(refusal.contains("switch has 30000 gaps") && refusal.contains("budget of 20000"), "{refusal}");
        client.write(&sparse(0)).await.unwrap();
    }
    run(&cluster, &["sources", "close", "switch", "--below", "60000"]).unwrap();
    clients[1].write(&sparse(30_000)).await.unwrap();
    apply(&cluster, "switch", &[insert(3, 4, 1, 0)]).await;
    assert_eq!(edges(&cluster).await, [[1, 2, 40_000, 0]]);
    assert_eq!(get(&cluster, "/v1/status").await.json()["repeats"], 20_001);
    assert!(get(&cluster, "/metrics").await.text().contains("tidewater_repeats_total 20001"));

    for _ in 0..3 {
        run(&cluster, &["flag", "7"]).unwrap();
    }
    let sources = clients[0].sources(None, 0).await.unwrap();
    assert_eq!(Vec::from_iter(sources.iter().map(|source| source.gaps)), [0, 10_000]);

    let first_writes = (0..30).map(async |number| {
        let batch = Batch::numbered(Source::new(format!("s{number}")).unwrap(), 0, [insert(5, 6, 1, 0)]);
        clients[number % 2].write(&batch).await.err()
    });
    let refusals = Vec::from_iter(futures::future::join_all(first_writes).await.into_iter().flatten());
    assert_eq!(refusals.len(), 12);
    assert!(refusals.iter().all(|refusal| refusal.to_string().contains("budget of 20")));
    assert_eq!(edges(&cluster).await[1], [5, 6, 18, 0]);
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn ids_that_have_yet_to_be_reserved_can_be_neither_closed_nor_used() {
    let cluster = start(&["--workers", "1"]).await;
    let client = cluster.client();
    let unused = client.reserve(1).await.unwrap();
    let (source, far) = (unused.source, 1 << 50);
    let refusals = [
        client.close(source.clone(), far).await,
        client.close_runs(source.clone(), &[0..=1, unused.first_seq + 2..=far]).await,
        client.write(&Batch::numbered(source.clone(), far, [Change::Flag(8)])).await,
    ];
    for refusal in refusals {
        assert!(refusal.unwrap_err().to_string().contains("have yet to be given out"));
    }

    client.close(source, unused.first_seq + 1).await.unwrap();
    run(&cluster, &["flag", "7"]).unwrap();
    await_position(&cluster, client.log_end().await.unwrap().position).await;
    assert_eq!(get(&cluster, "/v1/subscribers/7").await.json()["score"], 1000);
}

#[tokio::test]
async fn a_token_that_has_used_up_its_sources_can_still_flag_and_goes_on_with_a_higher_budget() {
    let mut cluster = start(&["--workers", "1", "--sources-per-token", "2"]).await;
    for name in ["a", "b"] {
        apply(&cluster, name, &[insert(1, 2, 1, 0)]).await;
    }
    let third = Batch::numbered(Source::new("c").unwrap(), 0, [insert(1, 2, 1, 0)]);
    let refusal = cluster.client().write(&third).await.unwrap_err().to_string();
    assert!(refusal.contains("raise the budget"), "{refusal}");
    run(&cluster, &["flag", "7"]).unwrap();

    cluster.crash();
    cluster.resume(&["--workers", "1", "--sources-per-token", "10"]);
    eventually("the new budget to hold", async || cluster.client().write(&third).await.is_ok()).await;
    assert_eq!(edges(&cluster).await, [[1, 2, 3, 0]]);
}

#[tokio::test]
async fn a_repeated_row_of_a_chunk_does_not_move_the_window() {
    let cluster = start(&["--workers", "2", "--window", "7s"]).await;
    apply(&cluster, "file", &[insert(1, 2, 1, 100)]).await;
    let rows = [Edge { src: 3, dst: 4, weight: 1, time: 1_000 }, Edge { src: 5, dst: 6, weight: 1, time: 101 }];
    let object = BulkChunk::pack(Source::new("file").unwrap(), 0, &rows).1;
    let stored = post(&cluster, "/v1/imports/chunks?source=file&seq=0", "application/vnd.tidewater", object).await;
    let logged = post(&cluster, "/v1/imports", "application/json", stored.json().to_string()).await;
    await_position(&cluster, logged.json()["position"].as_u64().unwrap()).await;
    assert_eq!(edges(&cluster).await, [[1, 2, 1, 100], [5, 6, 1, 101]]);
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn a_file_that_has_grown_adds_only_its_new_rows() {
    let cluster = start(&["--workers", "2"]).await;
    let import = |rows: &str, options: &[&str]| {
        fs::write(cluster.dir().join("calls"), format!("src,dst,weight,time\n{rows}")).unwrap();
        run(&cluster, &[&["import", "calls"], options].concat())
    };
    import("1,2,1,0\n", &[]).unwrap();
    import("1,2,1,0\n3,4,1,0\n", &["--bulk"]).unwrap();
    import("1,2,1,0\n3,4,1,0\n3,4,1,0\n", &[]).unwrap();
    assert!(import("1,2,1,0\n3,4,2,0\n3,4,1,0\n", &["--bulk"]).unwrap_err().contains("imported before"));
    assert_eq!(edges(&cluster).await, [[1, 2, 1, 0], [3, 4, 2, 0]]);
}
