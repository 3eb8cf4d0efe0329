//! Both ways of backing up that docs/operations.md describes.

use std::fs;

use tidewater_model::Record;
use tidewater_model::export::Decoder;

use super::*;

const OPTIONS: [&str; 4] = ["--workers", "3", "--window", "100s"];

fn restore(cluster: &Cluster, file: &std::path::Path) -> Result<String, String> {
    run(cluster, &["restore", file.to_str().unwrap(), "--config", "tidewater.toml"])
}

#[tokio::test]
async fn a_backup_of_a_running_cluster_restores_its_graph_and_the_ids_that_it_has_seen() {
    let (old, new) = (start(&OPTIONS).await, start(&["--workers", "2", "--window", "100s"]).await);
    let back_up = async |name: &str| {
        let position = apply(&old, name, &[insert(30, 31, 1, 60)]).await;
        run(&old, &["backup", "--out", name, "--min-cutoff", &position.to_string()]).unwrap();
        old.dir().join(name)
    };
    apply(&old, "a", &test_vector()).await;
    let early = back_up("early").await;
    fs::write(old.dir().join("calls"), "src,dst,weight,time\n20,21,3,70\n").unwrap();
    run(&old, &["import", "--bulk", "calls"]).unwrap();
    let (whole, damaged) = (back_up("whole").await, old.dir().join("damaged"));

    let mut bytes = fs::read(&whole).unwrap();
    fs::write(&damaged, &bytes[..bytes.len() - 1]).unwrap();
    assert!(restore(&new, &damaged).unwrap_err().contains("cut short"));
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&damaged, &bytes).unwrap();
    assert!(restore(&new, &damaged).unwrap_err().contains("checksum"));
    assert!(restore(&start(&["--workers", "1"]).await, &whole).unwrap_err().contains("--window 100s"));
    let used = start(&OPTIONS).await;
    apply(&used, "other", &[Change::Flag(1)]).await;
    assert!(restore(&used, &whole).unwrap_err().contains("other updates"));

    // The earlier backup leaves what an interrupted restore of the later one would.
    for file in [&early, &whole, &whole] {
        restore(&new, file).unwrap();
    }
    apply(&new, "a", &test_vector()).await;
    run(&new, &["import", old.dir().join("calls").to_str().unwrap()]).unwrap();
    assert_eq!(edges(&new).await, edges(&old).await);
    assert_eq!(get(&new, "/v1/subscribers/2").await.json()["score"], 217);
    run(&new, &["verify"]).unwrap();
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
    let (old, new) = (start(&["--workers", "1"]).await, start(&["--workers", "1"]).await);
    apply(&old, "a", &test_vector()).await;
    run(&old, &["backup", "--out", "backup"]).unwrap();
    restore(&new, &old.dir().join("backup")).unwrap();
    assert_reservations_do_not_collide(old, &new).await;
}

#[tokio::test]
async fn a_download_of_the_log_outlasts_its_gateway() {
    // Far more than the sockets hold.
    const RECORDS: u64 = 200;
    let cluster = start(&["--workers", "1"]).await;
    let (client, self_calls) = (cluster.client(), vec![insert(u64::MAX, u64::MAX, 1, 0); BATCH_UPDATES_MAX]);
    let batch = |number| Batch::numbered(Source::new("a").unwrap(), number << 20, self_calls.clone());
    for position in 1..=RECORDS {
        assert_eq!(client.write(&batch(position)).await.unwrap(), position);
    }
    await_position(&cluster, RECORDS).await;

    let mut log = client.log(RECORDS).await.unwrap();
    for position in 1..=RECORDS {
        assert!(log.next_record().await.unwrap().unwrap().0 == Record::Batch(batch(position)), "at {position}");
        if position == 2 {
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
