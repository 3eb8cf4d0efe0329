//! Both ways of backing up that docs/operating/backups.md describes.

use std::fs;

use tidewater_model::export::Decoder;
use tidewater_model::format::Format;
use tidewater_model::{BulkChunk, Record};

use super::restore::{await_checkpoint, files};
use super::*;

const OPTIONS: [&str; 4] = ["--workers", "3", "--window", "100s"];

#[tokio::test]
async fn a_backup_is_replaced_only_when_that_is_asked_for_and_only_by_a_whole_one() {
    let (cluster, empty) = (start(&OPTIONS).await, start(&["--workers", "1"]).await);
    let position = apply(&cluster, "a", &test_vector()).await;
    let last_backup = async || cluster.client().status(Wanted::LATEST).await.unwrap().value.last_backup;
    assert_eq!(last_backup().await, None);
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    eventually("the status to tell", async || last_backup().await.is_some_and(|it| it.cutoff >= position)).await;
    assert!(!get(&cluster, "/metrics").await.text().contains("last_backup_timestamp_seconds 0"));

    let backup = cluster.dir().join("backup");
    let (out, good) = (backup.to_str().unwrap(), files(&backup));
    assert!(run(&cluster, &["backup", "--out", out]).unwrap_err().contains("--overwrite"));
    apply(&empty, "a", &[Change::Flag(1)]).await;
    for (lacking, options) in [(&empty, &[][..]), (&cluster, &["--up-to", "0"])] {
        let said = run(lacking, &[&["backup", "--out", out, "--overwrite"], options].concat()).unwrap_err();
        assert!(said.contains("would lack"), "{said}");
    }

    let heir = start_restored(&cluster, "backup", &["--workers", "1"]).await;
    // Nobody would read an empty chunk, so a checkpoint could pass it, and the backup would not need it either.
    let (lost, _) = BulkChunk::pack(Source::new("lost").unwrap(), 0, &[Edge { src: 1, dst: 2, weight: 1, time: 60 }]);
    super::halts::log(&heir, "updates").append(Record::Bulk(lost).encode()).await.unwrap();
    assert!(run(&heir, &["backup", "--out", out, "--overwrite"]).unwrap_err().contains("--accept-loss"));
    assert_eq!(files(&backup), good);
    assert_eq!(edges(&start_restored(&cluster, "backup", &["--workers", "1"]).await).await, edges(&cluster).await);

    run(&heir, &["backup", "--out", out, "--overwrite", "--accept-loss"]).unwrap();
    assert!(files(&backup).iter().all(|file| !good.contains(file)), "something of the old backup is left");
}

#[tokio::test]
async fn a_backup_that_only_another_release_can_read_is_not_replaced_but_a_damaged_one_is() {
    let cluster = start(&["--workers", "1"]).await;
    let manifest = cluster.dir().join("backup/manifest");
    let theirs = Format { name: "backup's manifest", tag: *b"TWbk", version: u8::MAX }.encode(&"another layout");
    fs::create_dir(cluster.dir().join("backup")).unwrap();
    fs::write(&manifest, &theirs).unwrap();
    let nightly = || run(&cluster, &["backup", "--out", "backup", "--overwrite"]);
    let said = nightly().unwrap_err();
    assert!(said.contains("format version 255") && said.contains("another --out"), "{said}");
    assert_eq!(fs::read(&manifest).unwrap(), theirs);

    fs::write(&manifest, &theirs[..theirs.len() - 1]).unwrap();
    nightly().unwrap();
}

#[tokio::test]
async fn a_backup_passes_over_a_damaged_checkpoint() {
    let cluster = start(&["--workers", "2", "--checkpoint-interval", "50ms"]).await;
    await_checkpoint(&cluster, apply(&cluster, "a", &test_vector()).await).await;
    let mut bases = files(&cluster.dir().join("data/store"));
    bases.retain(|file| file.extension().is_some_and(|kind| kind == "base-1"));
    bases.iter().for_each(|base| fs::write(base, "rot").unwrap());
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    assert_eq!(edges(&start_restored(&cluster, "backup", &["--workers", "1"]).await).await, edges(&cluster).await);
}

/// Both clusters have the same log up to here, and so give the next reservation the same position.
async fn assert_reservations_do_not_collide(old: Cluster, new: &Cluster) {
    let outliving = old.client().reserve(1).await.unwrap();
    drop(old);
    let fresh = new.client().reserve(1).await.unwrap();
    let mut position = 0;
    for (ids, src) in [(fresh, 40), (outliving, 41)] {
        let batch = Batch::numbered(ids.source, ids.first_seq, [insert(src, 42, 1, 60)]);
        position = new.client().write(&batch).await.unwrap();
    }
    await_position(new, position).await;
    assert_eq!(edges(new).await.iter().filter(|edge| edge[1] == 42).count(), 2);
}

#[tokio::test]
async fn ids_reserved_after_a_backup_are_not_given_out_again() {
    let old = start(&["--workers", "1"]).await;
    apply(&old, "a", &test_vector()).await;
    run(&old, &["backup", "--out", "backup"]).unwrap();
    let new = start_restored(&old, "backup", &["--workers", "1"]).await;
    assert_reservations_do_not_collide(old, &new).await;
}

#[tokio::test]
async fn a_download_of_the_log_outlasts_its_gateway() {
    // Far more than the sockets hold.
    const RECORDS: u64 = 200;
    let cluster = start(&["--workers", "1"]).await;
    let (client, self_calls) = (cluster.client(), vec![insert(u64::MAX, u64::MAX, 1, 0); BATCH_UPDATES_MAX]);
    let batch = |number| Batch {
        imported: Some(Imported::Refuse),
        ..Batch::numbered(Source::new("a").unwrap(), number << 20, self_calls.clone())
    };
    let mut positions = Vec::new();
    for number in 1..=RECORDS {
        positions.push(client.write(&batch(number)).await.unwrap());
    }
    let end = *positions.last().unwrap();
    await_position(&cluster, end).await;

    let mut log = client.log(end).await.unwrap();
    for position in 1..=end {
        // The log uses some positions for itself.
        let number = (1..).zip(&positions).find_map(|(number, &at)| (at == position).then_some(number));
        let expected = number.map_or(Record::Advance(0), |number| Record::Batch(batch(number)));
        assert!(log.next_record().await.unwrap().unwrap().0 == expected, "at {position}");
        if number == Some(2) {
            ["gateway-0", "gateway-1"].into_iter().for_each(|name| cluster.node(name).kill());
        }
    }
    assert!(log.next_record().await.unwrap().is_none());
}

/// Each piece wakes threads at both ends, on cores that supersteps need.
#[tokio::test]
async fn small_records_of_the_log_travel_together() {
    const RECORDS: u64 = 300;
    let cluster = start(&["--workers", "1"]).await;
    let client = cluster.client();
    for seq in 0..RECORDS {
        client.write(&Batch::numbered(Source::new("a").unwrap(), seq, [Change::Flag(seq)])).await.unwrap();
    }

    let mut response = reqwest::get(format!("{}/v1/log?cutoff={RECORDS}", cluster.gateways()[0])).await.unwrap();
    let (mut decoder, mut pieces) = (Decoder::default(), 0);
    while let Some(piece) = response.chunk().await.unwrap() {
        decoder.feed(&piece);
        pieces += 1;
    }
    assert_eq!(std::iter::from_fn(|| decoder.entry().unwrap()).count() as u64, RECORDS);
    assert!(pieces < RECORDS / 10, "{pieces} pieces");
}

#[tokio::test]
async fn a_cold_copy_resumes_somewhere_else() {
    let (mut old, mut new) = (start(&OPTIONS).await, start(&OPTIONS).await);
    apply(&old, "a", &test_vector()).await;
    let expected = edges(&old).await;
    old.supervisor().stop();
    new.supervisor().stop();

    for folder in ["data", "nodes"] {
        fs::remove_dir_all(new.dir().join(folder)).unwrap();
    }
    assert!(Command::new("cp").arg("-a").arg(old.dir().join("data")).arg(new.dir()).status().unwrap().success());
    let aside = new.dir().join("aside");
    fs::rename(old.dir().join("data"), &aside).unwrap();
    new.resume(&OPTIONS);
    apply(&new, "a", &test_vector()).await;
    assert_eq!(edges(&new).await, expected);

    fs::rename(aside, old.dir().join("data")).unwrap();
    old.resume(&OPTIONS);
    apply(&old, "a", &test_vector()).await;
    assert_reservations_do_not_collide(old, &new).await;
}

#[tokio::test]
async fn a_checkpoint_with_a_vacant_rank_is_backed_up_and_restored() {
    let old = start(&["--workers=3", "--checkpoint-interval=100ms"]).await;
    apply(&old, "calls", &Vec::from_iter((0..300).map(|id| insert(id, (id * 7 + 1) % 300, 1, 70)))).await;
    run(&old, &["retire", "worker-1"]).unwrap();
    eventually("a backup has the bases of ranks 0 and 2 alone", async || {
        run(&old, &["backup", "--out", "backup", "--overwrite"]).unwrap();
        let folders = fs::read_dir(old.dir().join("backup")).unwrap().flatten();
        let objects = folders.flat_map(|folder| fs::read_dir(folder.path().join("checkpoint"))).flatten();
        let kinds = Vec::from_iter(objects.map(|object| object.unwrap().path().extension().unwrap().to_owned()));
        kinds.contains(&"base-2".into()) && !kinds.contains(&"base-1".into())
    })
    .await;
    let new = start_restored(&old, "backup", &["--workers=2"]).await;
    assert_eq!(edges(&new).await, edges(&old).await);
    run(&new, &["verify"]).unwrap();
}
