//! What a rebuild and a restore bring back besides the graph, and that the cluster then starts as the command says.

use std::fs;
use std::path::Path;

use tidewater_protocol::control::PAST_MARKS;

use super::restore::{await_checkpoint, files};
use super::*;

const ONE_WORKER: [&str; 1] = ["--workers=1"];

fn rebuild(cluster: &mut Cluster) -> Result<String, String> {
    cluster.crash();
    run(cluster, &["rebuild", "--dir", "."])
}

async fn resume(cluster: &mut Cluster, options: &[&str]) {
    cluster.resume(options);
    await_position(cluster, 0).await;
}

fn copy_into(from: &Path, folder: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, folder]).status().unwrap().success());
}

async fn status_of(cluster: &Cluster, fields: &[&str]) -> Vec<Value> {
    let status = serde_json::to_value(cluster.client().status(Wanted::LATEST).await.unwrap().value).unwrap();
    fields.iter().map(|field| status.get(field).expect(field).clone()).collect()
}

#[tokio::test]
async fn unusual_settings_orders_and_cases_outlast_each_way_back() {
    let options = ["--workers=3", "--programs=fraud"];
    let mut cluster = start(&[&options[..], &["--window=100s", "--region=GB", "--repairs=false"]].concat()).await;
    apply(&cluster, "a", &test_vector()).await;
    for command in ["retire worker-2", "migration pause", "case open id:3 --in past", "snapshot --to past"] {
        run(&cluster, &Vec::from_iter(command.split(' '))).unwrap();
    }
    let state = async |cluster: &Cluster| {
        let past = cluster.dir().join("past");
        let file = |path: &std::path::PathBuf| (path.strip_prefix(&past).unwrap().to_owned(), fs::read(path).unwrap());
        let past = std::collections::BTreeMap::from_iter(files(&past).iter().map(file));
        let (edges, region) = (edges(cluster).await, cluster.client().region().await.unwrap());
        (edges, region, status_of(cluster, &["window_s"]).await, past)
    };
    let (mut expected, orders) = (state(&cluster).await, status_of(&cluster, &["orders"]).await);
    assert_eq!(expected.3.len(), 2);

    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    // The first backup marks the place, and that mark must come back too.
    expected.3.extend(state(&cluster).await.3.into_iter().filter(|(path, _)| path.starts_with(PAST_MARKS)));
    assert_eq!(expected.3.len(), 3);
    for _ in 0..2 {
        rebuild(&mut cluster).unwrap();
        resume(&mut cluster, &options).await;
        assert_eq!(state(&cluster).await, expected);
        assert_eq!(status_of(&cluster, &["orders"]).await, orders);
    }
    let restored = start_restored(&cluster, "backup", &ONE_WORKER).await;
    assert_eq!(state(&restored).await, expected);
    assert!(fs::read_to_string(restored.dir().join("tidewater.toml")).unwrap().contains("repairs = false"));

    let place = fs::read_dir(cluster.dir().join("data/store/rebuilds")).unwrap().next().unwrap().unwrap().path();
    let (edges, region, window, _) = state(&start_restored(&cluster, place.to_str().unwrap(), &ONE_WORKER).await).await;
    assert_eq!((edges, region, window), (expected.0, expected.1, expected.2));
}

#[tokio::test]
async fn a_backup_of_several_replicas_keeps_repairs_off() {
    let cluster = start(&["--workers=1", "--replicas=2", "--repairs=false"]).await;
    apply(&cluster, "a", &test_vector()).await;
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    let restored = start_restored(&cluster, "backup", &ONE_WORKER).await;
    assert!(fs::read_to_string(restored.dir().join("tidewater.toml")).unwrap().contains("repairs = false"));
}

#[tokio::test]
async fn a_backup_keeps_a_trim_after_of_an_hour_only_if_that_was_given() {
    for (options, is_kept) in [(&["--workers=1", "--trim-after=1h"][..], true), (&ONE_WORKER, false)] {
        let cluster = start(options).await;
        apply(&cluster, "a", &test_vector()).await;
        run(&cluster, &["backup", "--out", "backup"]).unwrap();
        let restored = start_restored(&cluster, "backup", &ONE_WORKER).await;
        let settings = fs::read_to_string(restored.dir().join("tidewater.toml")).unwrap();
        assert_eq!(settings.contains("trim_after = \"1h\""), is_kept, "{settings}");
    }
}

#[tokio::test]
async fn a_restored_cluster_is_started_as_before_after_a_rebuild_and_another_backup_changes_nothing() {
    let old = start(&ONE_WORKER).await;
    apply(&old, "a", &test_vector()).await;
    let [own, other] = ["own", "other"].map(|name| {
        run(&old, &["backup", "--out", name]).unwrap();
        format!("--restore={}", old.dir().join(name).display())
    });
    let mut cluster = start(&["--workers=1", &own]).await;
    apply(&cluster, "b", &[insert(20, 21, 1, 70)]).await;
    let expected = edges(&cluster).await;
    for _ in 0..2 {
        rebuild(&mut cluster).unwrap();
        let mut refused = cluster.attempt(&["--workers=1", &other]);
        assert!(!refused.wait().success() && refused.output().contains("has been used"), "{}", refused.output());
        resume(&mut cluster, &["--workers=1", &own]).await;
        assert_eq!(edges(&cluster).await, expected);
    }
}

#[tokio::test]
async fn a_folder_may_be_moved_before_a_rebuild_and_after_it() {
    let (mut first, mut last) = tokio::join!(start(&["--workers=1", "--checkpoint-interval=50ms"]), start(&ONE_WORKER));
    fs::write(first.dir().join("calls"), "src,dst,weight,time\n30,31,3,70\n").unwrap();
    run(&first, &["import", "--not-streamed", "calls"]).unwrap();
    await_checkpoint(&first, apply(&first, "a", &test_vector()).await).await;
    let expected = (edges(&first).await, first.client().index_names().await.unwrap());
    first.crash();
    last.crash();
    let move_folder = |from: &Path, to: &Path| {
        drop(fs::remove_dir_all(to.join("data")));
        ["data", "tidewater.toml"].iter().for_each(|name| copy_into(&from.join(name), to));
        fs::remove_dir_all(from.join("data")).unwrap();
    };

    let second = tempfile::tempdir().unwrap();
    move_folder(first.dir(), second.path());
    run(&first, &["rebuild", "--dir", second.path().to_str().unwrap()]).unwrap();
    assert!(!first.dir().join("data").exists(), "it has written to the old place");
    move_folder(second.path(), last.dir());
    resume(&mut last, &ONE_WORKER).await;
    assert_eq!((edges(&last).await, last.client().index_names().await.unwrap()), expected);
}

#[tokio::test]
async fn a_rebuild_does_not_take_an_empty_store_for_the_clusters() {
    let mut cluster = start(&["--workers=1", "--checkpoint-interval=50ms"]).await;
    await_checkpoint(&cluster, apply(&cluster, "a", &test_vector()).await).await;
    let expected = edges(&cluster).await;
    cluster.crash();
    let [store, unmounted] = ["data/store", "unmounted"].map(|name| cluster.dir().join(name));
    fs::rename(&store, &unmounted).unwrap();
    let said = run(&cluster, &["rebuild", "--dir", "."]).unwrap_err();
    assert!(said.contains("is the share mounted"), "{said}");

    fs::rename(&unmounted, &store).unwrap();
    resume(&mut cluster, &ONE_WORKER).await;
    assert_eq!(edges(&cluster).await, expected, "the refusal has changed nothing");
}
