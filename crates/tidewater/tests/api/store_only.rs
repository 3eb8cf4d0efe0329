//! Where the chunks of imports are kept, and when an import is over.

use std::fs;

use tidewater_client::{Error, Importer, LARGE_IMPORT_ROWS};
use tidewater_model::{BulkChunk, Import};

use super::*;

/// To the cluster, a chunk that went to a store which has since been exchanged is simply gone.
#[tokio::test]
async fn an_import_that_has_exited_0_outlasts_the_loss_of_its_chunks() {
    let folder = tempfile::tempdir().unwrap();
    let [settings, calls] = ["settings.toml", "calls.csv"].map(|name| folder.path().join(name));
    fs::write(&settings, "[gateway]\nimports_in_store_only = true").unwrap();
    fs::write(&calls, "src,dst,time\n1,2,1780000000\n3,4,1780000000\n").unwrap();
    let options = ["--workers=1", "--config", settings.to_str().unwrap()];
    let mut cluster = start(&options).await;
    run(&cluster, &["import", "--bulk", calls.to_str().unwrap()]).unwrap();
    cluster.crash();

    let chunks = super::restore::files(&cluster.dir().join("data/store/log"));
    assert!(!chunks.is_empty());
    chunks.iter().try_for_each(fs::remove_file).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await.len(), 2);
}

/// Declares an import of so many rows, and sends one chunk with one of them.
async fn send_one_of(cluster: &Cluster, rows: u64) -> Result<Position, Error> {
    let (client, source) = (cluster.client(), Source::new(format!("file-{rows}")).unwrap());
    let importer = Importer::new(&client, Import { sources: vec![source.clone()], rows, latest: None });
    let (chunk, object) = BulkChunk::pack(source, 0, &[Edge { src: rows, dst: 2, weight: 1, time: 0 }]);
    let position = importer.log_chunk(&client.store_chunk(&chunk, object).await?, 1).await?;
    importer.end().await.map(|()| position)
}

#[tokio::test]
async fn a_large_import_stays_in_the_store_wherever_the_cluster_trims_unless_a_copy_is_asked_for() {
    let settings = tempfile::NamedTempFile::new().unwrap();
    for (text, has_copy) in [
        ("", false),
        ("[gateway]\nimports_in_store_only = false", true),
        ("[engine]\ntrim_after = 'never'", true),
        ("[engine]\ntrim_after = 'never'\n[gateway]\nimports_in_store_only = true", true),
    ] {
        fs::write(&settings, text).unwrap();
        let cluster = start(&["--workers=1", "--config", settings.path().to_str().unwrap()]).await;
        send_one_of(&cluster, LARGE_IMPORT_ROWS - 1).await.unwrap();
        await_position(&cluster, send_one_of(&cluster, LARGE_IMPORT_ROWS).await.unwrap()).await;
        assert_eq!(super::halts::pieces_in_log(&cluster).await, 1 + usize::from(has_copy), "{text}");
        for (query, must_wait) in [("", !has_copy), ("?rows=1000000", !has_copy), ("?rows=999999", false)] {
            let logged = get(&cluster, &format!("/v1/imports/saved{query}")).await.json()["logged"].clone();
            assert_eq!(logged != 0, must_wait, "{text} {query}");
        }
        assert_eq!(edges(&cluster).await.len(), 2);
    }
}

#[tokio::test]
async fn an_import_that_no_disk_could_hold_is_refused_before_its_first_row() {
    let cluster = start(&["--workers=1"]).await;
    let Err(Error::Refused(problem)) = send_one_of(&cluster, 1 << 50).await else { panic!("it was taken") };
    assert!(problem.status == 413 && problem.detail.contains("MB to spare"), "{problem:?}");
    let import = Import { sources: vec![Source::new("file").unwrap()], rows: 1 << 50, latest: None };
    eventually("the log's disks are known", async || {
        let importer = Importer::new(&cluster.client(), import.clone()).in_batches(true);
        matches!(importer.declare().await, Err(Error::Refused(it)) if it.detail.contains("coordinators' disks"))
    })
    .await;
    assert_eq!(edges(&cluster).await.len(), 0);
}

#[tokio::test]
async fn a_chunk_that_the_store_has_let_go_of_or_damaged_is_stored_again() {
    let cluster = start(&["--workers=1"]).await;
    let (client, source) = (cluster.client(), Source::new("file").unwrap());
    let importer = Importer::new(&client, Import { sources: vec![source.clone()], rows: 2, latest: None });
    for (seq, is_gone) in [(0, true), (1, false)] {
        let (chunk, object) = BulkChunk::pack(source.clone(), seq, &[Edge { src: seq, dst: 2, weight: 1, time: 0 }]);
        client.store_chunk(&chunk, object.clone()).await.unwrap();
        let stored = super::restore::files(&cluster.dir().join("data/store/log"));
        let file = stored.iter().find(|path| path.ends_with(format!("imports/{}", chunk.digest))).unwrap();
        if is_gone { fs::remove_file(file) } else { fs::write(file, "other bytes") }.unwrap();
        importer.log_or_store_again(&chunk, object).await.unwrap();
    }
    importer.end().await.unwrap();
    assert_eq!(edges(&cluster).await.len(), 2);
}

#[tokio::test]
async fn with_wait_an_import_ends_only_once_results_show_it() {
    let cluster = start(&["--workers=2"]).await;
    let rows = String::from_iter((0..300_000).map(|row| format!("{row},{},1780000000\n", row + 1)));
    fs::write(cluster.dir().join("calls.csv"), format!("src,dst,time\n{rows}")).unwrap();
    // The second run has nothing to send.
    for _ in 0..2 {
        let said = run(&cluster, &["import", "--wait", "calls.csv"]).unwrap();
        assert!(said.contains("Results show them"), "{said}");
        assert_eq!(cluster.client().status(Wanted::LATEST).await.unwrap().value.edges, 300_000);
    }
}
