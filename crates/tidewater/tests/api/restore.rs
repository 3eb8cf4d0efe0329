//! A new cluster from a backup: what it has, what it refuses, and what an interruption leaves.

use std::fs;
use std::path::{Path, PathBuf};

use tidewater_client::Error;
use tidewater_harness::{Ports, Process, wait_for, weed_server};

use super::*;

pub async fn await_checkpoint(cluster: &Cluster, position: Position) {
    let saved = async || {
        let metrics = get(cluster, "/metrics").await;
        metrics.text().lines().find_map(|line| line.strip_prefix("tidewater_checkpoint_cutoff ")?.parse::<f64>().ok())
    };
    eventually("a checkpoint", async || saved().await >= Some(position as f64)).await;
}

/// Every file under a folder, in order.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut found = Vec::from_iter(entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }));
    found.sort();
    found
}

const CALLS: &str = "src,dst,weight,time\n20,21,3,70\n";

/// A cluster with a backup that has a checkpoint, and after that a batch and a bulk import.
async fn backed_up() -> Cluster {
    backed_up_with(false).await
}

/// With a delta, the import gets into the backup's log only if that is made before the next checkpoint.
async fn backed_up_with(has_delta: bool) -> Cluster {
    let options = ["--workers", "3", "--window", "100s", "--programs", "fraud,cdlp:2", "--checkpoint-interval"];
    let mut old = start(&[&options[..], &["50ms"]].concat()).await;
    await_checkpoint(&old, apply(&old, "a", &test_vector()).await).await;
    old.supervisor().stop();
    let store = old.dir().join("data/store");
    let earlier = files(&store);
    old.resume(&[&options[..], &[if has_delta { "10s" } else { "1h" }]].concat());
    // On a busy machine the epoch begins without a worker that is slow to start, and its first base lacks that one.
    eventually("a base of all three workers", async || {
        let epoch = format!("-{}-", old.client().status(Wanted::LATEST).await.unwrap().value.epoch);
        let is_new_base = |file: &str| file.contains(&epoch) && file.ends_with(".base-2");
        files(&store).iter().any(|file| !earlier.contains(file) && is_new_base(file.to_str().unwrap()))
    })
    .await;
    for (source, change) in [("first", Change::Flag(9)), ("c", insert(30, 31, 1, 60))] {
        let position = apply(&old, source, &[change]).await;
        if has_delta {
            await_checkpoint(&old, position).await;
        }
    }
    apply(&old, "b", &[Change::Flag(9)]).await;
    fs::write(old.dir().join("calls"), CALLS).unwrap();
    run(&old, &["import", "--bulk", "--not-streamed", "calls"]).unwrap();
    run(&old, &["backup", "--out", "backup"]).unwrap();
    old
}

/// It has the old cluster's graph, also after everything has been sent again.
async fn assert_restored(new: &Cluster, old: &Cluster) {
    assert_eq!(edges(new).await, edges(old).await);
    apply(new, "a", &test_vector()).await;
    apply(new, "c", &[insert(30, 31, 1, 60)]).await;
    run(new, &["import", old.dir().join("calls").to_str().unwrap()]).unwrap();
    assert_eq!(edges(new).await, edges(old).await);
    assert_eq!(get(new, "/v1/subscribers/2").await.json()["score"], 217);
    assert!(run(new, &["verify"]).unwrap().contains("is exact"));
}

/// A stopped cluster with nothing in its folder.
async fn blank() -> Cluster {
    let mut cluster = start(&["--workers", "1"]).await;
    cluster.supervisor().stop();
    fs::remove_dir_all(cluster.dir().join("data")).unwrap();
    cluster
}

#[track_caller]
fn assert_refused(cluster: &mut Cluster, options: &[&str], words: &str) {
    let mut attempt = cluster.attempt(options);
    assert!(!attempt.wait().success() && attempt.output().contains(words), "{}", attempt.output());
}

#[tokio::test]
async fn a_restored_cluster_has_the_graph_the_ids_and_the_settings_under_a_new_identity() {
    let old = backed_up().await;
    let before = old.client().status(Wanted::LATEST).await.unwrap();
    for options in [&["--workers", "1"][..], &["--workers", "4", "--replicas", "2", "--placement", "hash"]] {
        let mut new = start_restored(&old, "backup", options).await;
        let status = new.client().status(Wanted::LATEST).await.unwrap();
        assert!(status.cutoff >= status.value.restored_cutoff.unwrap() && status.value.edges == 12, "{status:?}");
        let outcome = new.client().for_cluster(before.value.cluster).status(Wanted::LATEST).await;
        assert!(matches!(outcome, Err(Error::OtherCluster { .. })), "{outcome:?}");
        assert_restored(&new, &old).await;

        // The backup's settings go on holding without it.
        new.crash();
        fs::remove_dir_all(new.dir().join("nodes")).unwrap();
        new.resume(options);
        assert_restored(&new, &old).await;
        let status = new.client().status(Wanted::LATEST).await.unwrap().value;
        assert_eq!((status.window_s, status.programs), (Some(100), before.value.programs.clone()));
    }
}

#[tokio::test]
async fn a_restored_cluster_passes_every_superstep_that_was_shown_even_after_the_backup() {
    let last_shown = async |cluster: &Cluster| {
        for number in 0..30 {
            apply(cluster, &format!("later-{number}"), &[Change::Flag(number)]).await;
        }
        cluster.client().status(Wanted::LATEST).await.unwrap().superstep
    };
    let old = start(&["--workers", "1"]).await;
    run(&old, &["backup", "--out", "backup"]).unwrap();
    let mut shown = last_shown(&old).await;
    for _ in 0..2 {
        let new = start_restored(&old, "backup", &["--workers", "1"]).await;
        let first = new.client().status(Wanted::LATEST).await.unwrap().superstep;
        assert!(first > shown, "superstep {first} came after {shown}");
        shown = last_shown(&new).await;
    }
}

#[tokio::test]
async fn a_restored_cluster_takes_a_model_as_any_other_does() {
    let old = start(&["--workers", "1"]).await;
    await_position(&old, 0).await;
    run(&old, &["backup", "--out", "backup"]).unwrap();
    let model = concat!(env!("CARGO_MANIFEST_DIR"), "/../scoring/suspicion/default-model.json");
    let new = start_restored(&old, "backup", &["--workers", "1", "--model", model]).await;
    assert_eq!(new.client().status(Wanted::LATEST).await.unwrap().value.programs[0].name, "suspicion");
}

/// The sample has every kind of object. If this fails, stored bytes have changed their meaning: raise the format's
/// version and go on reading the old one. Only before a release may the sample be made anew, with `REMAKE_SAMPLE=1`.
#[tokio::test]
async fn a_backup_that_an_earlier_build_made_is_still_restored() {
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/backup");
    let is_remade = std::env::var_os("REMAKE_SAMPLE").is_some();
    let old = backed_up_with(is_remade).await;
    if is_remade {
        drop(fs::remove_dir_all(&sample));
        fs::create_dir_all(sample.parent().unwrap()).unwrap();
        assert!(Command::new("cp").arg("-r").arg(old.dir().join("backup")).arg(&sample).status().unwrap().success());
    }
    for kind in ["base-0", "delta-0", "sequencer", "records/", "imports/"] {
        assert!(files(&sample).iter().any(|file| file.to_str().unwrap().contains(kind)), "it has no {kind}");
    }
    assert_restored(&start(&["--workers", "2", "--restore", sample.to_str().unwrap()]).await, &old).await;
}

#[tokio::test]
async fn a_damaged_or_partial_backup_is_refused_before_anything_is_written() {
    let (old, mut new) = tokio::join!(backed_up(), blank());
    let backup = old.dir().join("backup");
    let options = ["--restore", backup.to_str().unwrap()];
    let parts = files(&backup);
    for kind in ["manifest", "base-2", "sequencer", "records/", "imports/", "settings"] {
        assert!(parts.iter().any(|part| part.to_str().unwrap().contains(kind)), "it has no {kind}");
    }
    for part in parts {
        let sound = fs::read(&part).unwrap();
        fs::write(&part, &sound[..sound.len() - 1]).unwrap();
        assert_refused(&mut new, &options, "checksum");
        fs::remove_file(&part).unwrap();
        assert_refused(&mut new, &options, if part.ends_with("manifest") { "no finished backup" } else { "missing" });
        fs::write(&part, sound).unwrap();
    }
    assert_refused(&mut new, &[&options[..], &["--window", "99s"]].concat(), "--window 100s");
    assert!(!new.dir().join("data").exists());
}

#[tokio::test]
async fn a_cluster_that_has_been_used_is_not_restored_into() {
    let mut old = backed_up().await;
    let backup = old.dir().join("backup");
    let options = ["--workers", "1", "--restore", backup.to_str().unwrap()];
    let mut new = start(&options).await;
    apply(&new, "later", &[Change::Expire { src: 1, dst: 2 }]).await;
    for cluster in [&mut old, &mut new] {
        let said = run(cluster, &["restore", options[3], "--config", "tidewater.toml"]).unwrap_err();
        assert!(said.contains("has been used"), "{said}");
        cluster.supervisor().stop();
        assert_refused(cluster, &options, "has been used");
    }
}

/// Another cluster could replay its update log from the start. This one would show only what came after the backup.
#[tokio::test]
async fn a_restored_cluster_that_has_lost_its_control_log_and_its_store_does_not_start() {
    let old = start(&["--workers", "1"]).await;
    apply(&old, "a", &test_vector()).await;
    run(&old, &["backup", "--out", "backup"]).unwrap();
    let mut new = start_restored(&old, "backup", &["--workers", "1"]).await;
    apply(&new, "later", &[insert(30, 31, 1, 60)]).await;
    new.supervisor().stop();
    fs::remove_dir_all(new.dir().join("data/store")).unwrap();
    for seat in 0..3 {
        let files = fs::read_dir(new.dir().join(format!("data/coordinator-{seat}/log"))).unwrap().flatten();
        let of_control = files.filter(|file| file.file_name().to_string_lossy().starts_with("control"));
        of_control.for_each(|file| fs::remove_file(file.path()).unwrap());
    }
    assert_refused(&mut new, &["--workers", "1"], "lacks all that its backup held");
}

#[tokio::test]
async fn an_interrupted_restore_starts_nothing_and_can_be_repeated_whatever_has_been_read_since() {
    let (old, mut new) = tokio::join!(backed_up(), blank());
    let backup = old.dir().join("backup");
    let options = ["--workers", "2", "--replicas", "2", "--restore", backup.to_str().unwrap()];
    // The checkpoint can be stored, and then the log cannot.
    let obstacle = new.dir().join("data/store/log");
    fs::create_dir_all(new.dir().join("data/store")).unwrap();
    fs::write(&obstacle, "").unwrap();
    assert_refused(&mut new, &options, "run it again");
    fs::remove_file(obstacle).unwrap();
    assert_refused(&mut new, &options[..4], "has not finished");

    new.resume(&options);
    let client = new.client();
    for _ in 0..150 {
        client.suspects(1, Wanted::LATEST).await.unwrap();
    }
    new.crash();
    new.resume(&options);
    assert_eq!(new.client().status(Wanted::LATEST).await.unwrap().value.cluster, client.cluster().unwrap());
    assert_restored(&new, &old).await;
}

#[tokio::test]
async fn a_restore_for_separate_machines_succeeds_only_once_the_workers_have_found_it() {
    let (old, new) = tokio::join!(backed_up(), blank());
    let file = new.dir().join("tidewater.toml");
    let settings = fs::read_to_string(&file).unwrap().replace("log = \"replicated\"", "log = \"shared\"");
    fs::write(&file, settings.replace(r#"programs = ["fraud"]"#, "")).unwrap();
    let start = |arguments: &str| {
        Process::spawn(
            Command::new(BINARY).args(arguments.split(' ')).arg("--config").arg(&file).current_dir(new.dir()),
        )
    };
    let restore = |store: &str| {
        let process = start(&format!("restore {} --store={store}", old.dir().join("backup").display()));
        wait_for("the store to be filled", || process.output().contains("Start the nodes").then_some(()));
        process
    };
    let start_nodes = || {
        let listed = &settings.parse::<toml::Table>().unwrap()["cluster"]["coordinators"];
        let coordinator =
            |it: &toml::Value| format!("coordinator --workers=2 --window=100s --listen={}", it.as_str().unwrap());
        let workers = (0..2).map(|number| format!("worker --name=worker-{number} --dir=nodes/worker-{number}"));
        let gateways = new
            .gateways()
            .iter()
            .map(|url| format!("gateway --listen={0} --audit={0}", url.trim_start_matches("http://")));
        Vec::from_iter(
            listed.as_array().unwrap().iter().map(coordinator).chain(workers).chain(gateways).map(|it| start(&it)),
        )
    };
    let (mut mistaken, nodes) = (restore("bare-mount-point"), start_nodes());
    assert!(!mistaken.wait().success() && mistaken.output().contains("another store"), "{}", mistaken.output());
    drop(nodes);

    let (mut again, _nodes) = (restore("data/store"), start_nodes());
    assert!(again.wait().success(), "{}", again.output());
    assert_restored(&new, &old).await;
    let programs = async |of: &Cluster| of.client().status(Wanted::LATEST).await.unwrap().value.programs;
    assert_eq!(programs(&new).await, programs(&old).await);
}

/// The old cluster has five seats and the new one has a real S3 store, and then the other way round.
#[tokio::test]
async fn a_trimmed_cluster_is_backed_up_to_s3_under_load_and_restored_onto_three_seats_and_five() {
    let (ports, disk) = (Ports::reserve_for_seaweed(), tempfile::tempdir().unwrap());
    let _server = Process::spawn(&mut weed_server(disk.path(), ports.at(0)));
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let probe = || http.put(format!("http://127.0.0.1:{}/buckets/tide/probe", ports.at(4))).body("probe").send();
    eventually("the bucket", async || probe().await.is_ok_and(|reply| reply.status().is_success())).await;
    eventually("S3", async || http.get(format!("http://127.0.0.1:{}", ports.at(6))).send().await.is_ok()).await;
    let [backup, store, second] = ["backup", "store", "second"]
        .map(|prefix| format!("s3://tide/{prefix}?endpoints=http://127.0.0.1:{}", ports.at(6)));

    let old = start(&["--workers=2", "--coordinators=5", "--trim-after=10ms", "--checkpoint-interval=20ms"]).await;
    let client = old.client();
    let batch = |number: u64| {
        let calls = (0..50).map(|row| insert(number % 7, 100 + row, 1, 60));
        Batch::numbered(Source::new("switch").unwrap(), number * 50, calls)
    };
    let mut sent = 0;
    let mut send = async || {
        client.write(&batch(sent)).await.unwrap();
        sent += 1;
        sent
    };
    // A seat drops whole files, which these fill.
    let (self_calls, mut padded) = (vec![insert(u64::MAX, u64::MAX, 1, 60); BATCH_UPDATES_MAX], 0);
    eventually("the log to be trimmed", async || {
        padded += 1;
        client
            .write(&Batch::numbered(Source::new("padding").unwrap(), padded << 20, self_calls.clone()))
            .await
            .unwrap();
        send().await > 0 && get(&old, "/v1/log?cutoff=1").await.status == 410
    })
    .await;
    let acknowledged = send().await;
    let mut command = Command::new(BINARY);
    let mut backing_up =
        Process::spawn(command.envs(S3_CREDENTIALS).args(["backup", "--out", &backup, "--url", &old.gateways()[0]]));
    eventually("the backup", async || send().await > 0 && backing_up.ended().is_some()).await;
    assert!(backing_up.wait().success(), "{}", backing_up.output());
    assert!(run(&old, &["verify"]).unwrap().contains("taken on trust"));
    let expected = edges(&old).await;
    drop(old);

    let three = start(&["--workers=3", "--restore", &backup, "--store", &store]).await;
    run(&three, &["backup", "--out", &second]).unwrap();
    let five = start(&["--workers=1", "--replicas=2", "--coordinators=5", "--restore", &second]).await;
    for new in [three, five] {
        assert!(edges(&new).await.iter().map(|edge| edge[2]).sum::<u64>() >= 50 * acknowledged);
        let client = new.client();
        let batches = Vec::from_iter((0..sent).map(batch));
        futures::future::try_join_all(batches.chunks(batches.len().div_ceil(8)).map(async |batches| {
            for batch in batches {
                client.write(batch).await?;
            }
            Ok::<_, Error>(())
        }))
        .await
        .unwrap();
        assert_eq!(edges(&new).await, expected);
    }
}

/// Without their `+`, the first number is one of the region's, and the second fits two readings.
#[tokio::test]
async fn a_search_keeps_its_source_through_a_restore_whatever_the_region_makes_of_its_digits() {
    for (region, source) in [("DE", 15_101_234_567), ("US", 6_598_765_432)] {
        let old = start(&["--workers=1", "--region", region, &format!("--programs=bfs:source=+{source}")]).await;
        apply(&old, "a", &[insert(source, 2, 1, 60)]).await;
        run(&old, &["backup", "--out", "backup"]).unwrap();
        let new = start_restored(&old, "backup", &["--workers=1"]).await;
        assert_eq!(edges(&new).await.len(), 1);
        assert_eq!(get(&new, "/v1/subscribers/id:2?wait_ms=30000").await.json()["depth"], 1);
    }
}

#[tokio::test]
async fn a_restore_onto_new_logs_is_refused_until_the_old_coordinators_are_stopped() {
    let mut old = backed_up().await;
    let restore = ["restore", "backup", "--no-wait", "--config=tidewater.toml", "--log=new-log", "--store=new-store"];
    let said = run(&old, &restore).unwrap_err();
    assert!(said.contains("Stop every old node"), "{said}");
    old.supervisor().stop();
    // The same goes for one that this build cannot talk to.
    let other_release = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let coordinators = format!("--coordinators={}", other_release.local_addr().unwrap());
    let said = run(&old, &[&restore[..], &[&coordinators]].concat()).unwrap_err();
    assert!(said.contains("Stop every old node"), "{said}");
    run(&old, &restore).unwrap();
}
