//! Undoing and replacing an import: what is left, what it outlasts, and what is refused.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::{Mutex, mpsc};

use tidewater_client::{ListedImport, UndoOptions};

use super::imports::{import_command, relay};
use super::restore::{await_checkpoint, files};
use super::trimming::trim_past;
use super::*;

mod replacements;

const START: u32 = 1_600_000_000;
const DAY: u32 = 86_400;
const WINDOWED: [&str; 3] = ["--window=7d", "--until=2020-12-01", "--checkpoint-interval=100ms"];
const TRIMMED: [&str; 2] = ["--trim-after=10ms", "--checkpoint-interval=100ms"];

/// A file of so many calls among the same few numbers, from this time on, whose durations and cells depend on `kind`.
fn write_calls(cluster: &Cluster, name: &str, rows: u32, first: u32, kind: u32) {
    let row = |row: u32| {
        format!("{},{},{},{},cell-{}\n", row % 23, 23 + row % (7 + kind), first + row, row * kind % 90, row % kind)
    };
    fs::write(cluster.dir().join(name), format!("src,dst,time,secs,mast\n{}", String::from_iter((0..rows).map(row))))
        .unwrap();
}

fn import(cluster: &Cluster, name: &str, more: &[&str]) -> Result<String, String> {
    run(cluster, &[&["import", name, "--duration=secs", "--cell=mast"], more].concat())
}

fn import_plain(cluster: &Cluster, name: &str, rows: &str, more: &[&str]) -> Result<String, String> {
    fs::write(cluster.dir().join(name), format!("src,dst,time\n{rows}")).unwrap();
    run(cluster, &[&["import", name], more].concat())
}

/// Every table, without the owners, once all writes show.
async fn tables(cluster: &Cluster) -> Vec<Vec<String>> {
    let (position, mut tables) = (cluster.client().log_end().await.unwrap().position, Vec::new());
    await_position(cluster, position).await;
    for table in ["subscribers", "edges", "activity", "flags", "rings"] {
        let text = run(cluster, &["export", table]).unwrap();
        let has_owners = text.lines().next().unwrap().ends_with(",worker");
        let without_owner =
            |line: &str| line.rsplit_once(',').filter(|_| has_owners).map_or(line, |it| it.0).to_owned();
        let mut lines = Vec::from_iter(text.lines().map(without_owner));
        lines.sort();
        tables.push(lines);
    }
    tables
}

async fn listed(cluster: &Cluster, name: &str) -> ListedImport {
    cluster.client().imports().await.unwrap().files.into_iter().rfind(|file| file.name == name).unwrap()
}

fn assert_exact(cluster: &Cluster) {
    let verdict = run(cluster, &["verify"]).unwrap();
    assert!(verdict.contains("is exact"), "{verdict}");
}

fn stored(cluster: &Cluster, part: &str) -> Vec<PathBuf> {
    let mut found = files(&cluster.dir().join("data/store"));
    found.retain(|file| file.to_str().unwrap().contains(part));
    found
}

pub fn with_settings(folder: &tempfile::TempDir, gateway: &str) -> String {
    let path = folder.path().join("settings.toml");
    fs::write(&path, format!("[gateway]\n{gateway}")).unwrap();
    format!("--config={}", path.display())
}

#[tokio::test]
async fn after_an_undo_results_are_those_of_a_cluster_that_never_had_the_file_whatever_happens_next() {
    let options = [&WINDOWED[..], &["--workers=2"]].concat();
    let (mut cluster, twin) = (start(&options).await, start(&[&WINDOWED[..], &["--workers=1"]].concat()).await);
    for (cluster, has_wrong_file) in [(&twin, false), (&cluster, true)] {
        write_calls(cluster, "first", 300, START, 3);
        import(cluster, "first", &[]).unwrap();
        await_checkpoint(cluster, apply(cluster, "before", &[Change::Flag(1)]).await).await;
        // Its dates end every other call, and its fields push others out of the callers' activities.
        write_calls(cluster, "wrong", 500, START + 30 * DAY, 11);
        if has_wrong_file {
            import(cluster, "wrong", &["--bulk"]).unwrap();
        }
        let later = [Change::Flag(2), Change::Expire { src: 3, dst: 26 }, insert(3, 26, 2, START + DAY)];
        await_checkpoint(cluster, apply(cluster, "later", &later).await).await;
    }
    let expected = tables(&twin).await;
    assert_ne!(tables(&cluster).await, expected);
    let before = cluster.client().status(Wanted::LATEST).await.unwrap();
    assert!(
        run(&cluster, &["imports", "list"]).unwrap().lines().any(|it| it.contains("wrong") && it.contains("until"))
    );

    assert!(run(&cluster, &["imports", "undo", "wrong"]).unwrap().contains("Undid wrong (500 rows)"));
    assert!(cluster.client().status(Wanted::LATEST).await.unwrap().superstep > before.superstep);
    assert_eq!(tables(&cluster).await, expected);
    assert_exact(&cluster);
    assert!(run(&cluster, &["imports", "undo", "wrong"]).unwrap().contains("was undone before"));
    refill_after_a_kill(&cluster, "worker-1").await;
    assert_eq!(tables(&cluster).await, expected);
    cluster.crash();
    cluster.resume(&options);
    assert_eq!(tables(&cluster).await, expected);

    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    let restored = start_restored(&cluster, "backup", &["--workers=1"]).await;
    assert_eq!(tables(&restored).await, expected);
    assert!(run(&restored, &["imports", "undo", "first"]).unwrap_err().contains("not through a restore"));
    for cluster in [&twin, &restored] {
        write_calls(cluster, "wrong", 500, START + 30 * DAY, 11);
        assert!(import(cluster, "wrong", &[]).unwrap().contains("Imported 500 rows"));
    }
    assert_eq!(tables(&restored).await, tables(&twin).await);
    run(&restored, &["imports", "undo", "wrong"]).unwrap();
    assert_eq!(tables(&restored).await, expected);
    assert_exact(&restored);
}

#[tokio::test]
async fn a_file_is_replaced_only_by_one_that_passes_every_check_and_only_once() {
    let cluster = start(&["--workers=1"]).await;
    let rows = |last: &str| format!("1,2,100\n3,4,101\n5,6,102\n7,8,103\n{last}\n");
    let pairs = async || Vec::from_iter(edges(&cluster).await.iter().map(|edge| (edge[0], edge[2])));
    import_plain(&cluster, "other", "20,21,200\n", &[]).unwrap();
    import_plain(&cluster, "calls", &rows("9,10,104"), &[]).unwrap();
    assert!(import_plain(&cluster, "calls", &rows("11,10,104"), &[]).unwrap_err().contains("Give --replaces"));
    for (text, replaced, words) in [
        (rows("11,10,soon"), "calls", "line 6"),
        (rows("20,21,200"), "calls", "--same-calls"),
        (String::new(), "calls", "tidewater imports undo"),
        (rows("11,10,104"), "cals", "no imported file is called"),
    ] {
        let said = import_plain(&cluster, "calls", &text, &["--replaces", replaced]).unwrap_err();
        assert!(said.contains("nothing was imported") && said.contains(words), "{said}");
    }
    assert_eq!(pairs().await, [1, 3, 5, 7, 9, 20].map(|src| (src, 1)));

    for undoes in [true, false] {
        let said = import_plain(&cluster, "calls", &rows("11,10,104"), &["--replaces=./calls"]).unwrap();
        assert_eq!(said.contains("Undid calls"), undoes, "{said}");
        assert_eq!(pairs().await, [1, 3, 5, 7, 11, 20].map(|src| (src, 1)));
    }
    // The same calls with other weights have the same source.
    let weighted = String::from_iter(rows("11,10,104").lines().map(|row| format!("{row},2\n")));
    fs::write(cluster.dir().join("calls"), format!("src,dst,time,weight\n{weighted}")).unwrap();
    let as_of = Some(cluster.client().imports().await.unwrap().position);
    run(&cluster, &["import", "calls", "--replaces=calls", "--bulk"]).unwrap();
    // A retry of that undo finds the first file of this name, and leaves the last alone.
    let retry = cluster.client().undo_import("calls", UndoOptions { as_of, ..UndoOptions::default() }).await.unwrap();
    assert!(retry.files[0].undone_at.is_some());
    assert_eq!(pairs().await, [(1, 2), (3, 2), (5, 2), (7, 2), (11, 2), (20, 1)]);
    assert_exact(&cluster);
}

#[tokio::test]
async fn an_undo_stops_the_import_of_its_file() {
    let cluster = start(&["--workers=1"]).await;
    fs::write(cluster.dir().join("calls"), "src,dst,time\n1,2,100\n3,4,101\n").unwrap();
    for (options, route) in [(&["calls"][..], "POST /v1/updates"), (&["calls", "--bulk"], "POST /v1/imports/chunks")] {
        // The first rows wait in the relay until the file has been undone.
        let ((held, is_held), (undone, is_undone)) = (mpsc::channel(), mpsc::channel::<()>());
        let is_undone = Mutex::new(is_undone);
        let url = relay(&cluster, move |sent| {
            if sent.starts_with(route.as_bytes()) {
                held.send(()).ok();
                is_undone.lock().unwrap().recv().ok();
            }
        });
        let importer = import_command(&url, cluster.dir(), options).stderr(Stdio::piped()).spawn().unwrap();
        is_held.recv_timeout(Duration::from_secs(60)).unwrap();
        run(&cluster, &["imports", "undo", "calls"]).unwrap();
        drop(undone);
        let output = importer.wait_with_output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains("it was undone while it was being imported"), "{said}");
        assert!(edges(&cluster).await.is_empty());
    }
    run(&cluster, &["import", "calls"]).unwrap();
    assert_eq!(edges(&cluster).await.len(), 2);
    assert_exact(&cluster);
}

#[tokio::test]
async fn an_undo_that_would_lose_the_calls_of_another_file_or_of_a_stream_says_so() {
    let cluster = start(&["--workers=1"]).await;
    import_plain(&cluster, "monday", "1,2,100\n3,4,110\n", &[]).unwrap();
    import_plain(&cluster, "tuesday", "3,4,110\n5,6,120\n", &["--same-calls"]).unwrap();
    import_plain(&cluster, "night", "7,8,300\n7,9,310\n", &[]).unwrap();
    let skipping = WriteOptions { imported: Imported::Skip, ..WriteOptions::default() };
    let stream = |seq, time| Batch::numbered(Source::new("switch").unwrap(), seq, [insert(7, 8, 1, time)]);
    assert_eq!(cluster.client().write_with(&stream(0, 300), skipping).await.unwrap().imported, 1);
    fs::create_dir(cluster.dir().join("elsewhere")).unwrap();
    import_plain(&cluster, "elsewhere/tuesday", "10,11,500\n", &[]).unwrap();

    let list = run(&cluster, &["imports", "list"]).unwrap();
    for (name, words) in [("monday", "left out of \"tuesday\""), ("night", "a stream has skipped")] {
        assert!(
            run(&cluster, &["imports", "undo", name]).unwrap_err().contains(words) && list.contains(words),
            "{list}"
        );
    }
    post(&cluster, "/v1/imports/tuesday/undo", "", "").await.assert_refused(409, "several imported files");
    post(&cluster, "/v1/imports/friday/undo", "", "").await.assert_refused(404, "tidewater imports list");
    assert_eq!(edges(&cluster).await.len(), 6);

    let tuesday = cluster.client().imports().await.unwrap().files[1].source.to_string();
    run(&cluster, &["imports", "undo", "monday", &tuesday]).unwrap();
    run(&cluster, &["imports", "undo", "night", "--accept-loss"]).unwrap();
    assert_eq!(post(&cluster, "/v1/imports/tuesday/undo", "", "").await.status, 200);
    // Their spans are free again.
    cluster.client().write(&stream(1, 305)).await.unwrap();
    assert_eq!(edges(&cluster).await.len(), 1);
    assert_exact(&cluster);
}

#[tokio::test]
async fn two_replicas_undo_a_file_that_the_log_was_trimmed_past_and_so_does_a_backup_that_is_taken_meanwhile() {
    let options = [&TRIMMED[..], &["--workers=1", "--replicas=2"]].concat();
    let mut cluster = start(&options).await;
    await_checkpoint(&cluster, apply(&cluster, "before", &test_vector()).await).await;
    import_plain(&cluster, "wrong", "1,900,50\n", &["--bulk"]).unwrap();
    import_plain(&cluster, "right", "2,901,60\n", &["--bulk"]).unwrap();
    trim_past(&cluster, cluster.client().log_end().await.unwrap().position).await;
    eventually("the chunks to be collected", async || {
        edges(&cluster).await;
        stored(&cluster, "/imports/").is_empty()
    })
    .await;
    let mut expected = edges(&cluster).await;
    expected.retain(|edge| edge[1] != 900);

    let workers = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "worker"));
    workers.iter().for_each(tidewater_harness::Node::freeze);
    run(&cluster, &["imports", "undo", "wrong", "--no-wait"]).unwrap();
    run(&cluster, &["backup", "--out", "backup"]).unwrap();
    cluster.crash();
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
    assert_exact(&cluster);
    let are_in_step = async || {
        let replicas = cluster.client().status(Wanted::LATEST).await.unwrap().value.replicas;
        edges(&cluster).await == expected && replicas.iter().all(|replica| replica.in_step && !replica.disputed)
    };
    eventually("both replicas to agree", are_in_step).await;

    let restored = start_restored(&cluster, "backup", &["--workers=1", "--replicas=1"]).await;
    assert_eq!(edges(&restored).await, expected);
    assert_exact(&restored);
}

#[tokio::test]
async fn what_is_kept_for_an_undo_goes_after_its_time_or_beyond_its_size() {
    let keep_no_longer = async |setting: &str| {
        let folder = tempfile::tempdir().unwrap();
        let cluster = start(&[&TRIMMED[..], &["--workers=1", &with_settings(&folder, setting)]].concat()).await;
        await_checkpoint(&cluster, apply(&cluster, "before", &test_vector()).await).await;
        let bases = stored(&cluster, ".base-");
        import_plain(&cluster, "wrong", "1,900,50\n", &[]).unwrap();
        trim_past(&cluster, cluster.client().log_end().await.unwrap().position).await;
        eventually("the store to be rid of it", async || {
            edges(&cluster).await;
            let is_collected = stored(&cluster, "before-leaps").is_empty() && !bases.iter().any(|base| base.exists());
            is_collected && listed(&cluster, "wrong").await.undoable_until.is_none()
        })
        .await;
        assert!(run(&cluster, &["imports", "undo", "wrong"]).unwrap_err().contains("came too long ago"));
    };
    tokio::join!(keep_no_longer("undo_for = '1s'"), keep_no_longer("undo_size = '10kB'"));
}

#[tokio::test]
async fn a_store_that_has_lost_what_an_undo_needs_costs_only_the_undo() {
    let cluster = start(&[&TRIMMED[..], &["--workers=1"]].concat()).await;
    await_checkpoint(&cluster, apply(&cluster, "before", &test_vector()).await).await;
    import_plain(&cluster, "wrong", "1,900,50\n", &[]).unwrap();
    trim_past(&cluster, cluster.client().log_end().await.unwrap().position).await;
    let (expected, copies) = (edges(&cluster).await, stored(&cluster, "before-leaps/records"));
    // A listing shows what is missing, and only the replay what is damaged.
    copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    let refusal = run(&cluster, &["imports", "undo", "wrong"]).unwrap_err();
    assert!(refusal.contains("the store has lost some records"), "{refusal}");
    fs::create_dir_all(copies[0].parent().unwrap()).unwrap();
    copies.iter().for_each(|copy| fs::write(copy, "damaged").unwrap());
    // The frozen worker cannot halt the cluster before a stream has written into the span that the undo frees.
    let worker = cluster.node("worker-0");
    worker.freeze();
    let position = cluster.client().undo_import("wrong", UndoOptions::default()).await.unwrap().position;
    cluster.client().write(&Batch::numbered(Source::new("switch").unwrap(), 0, [insert(1, 901, 1, 50)])).await.unwrap();
    worker.thaw();
    let advice = format!("`tidewater skip {position} --accept-loss`");
    eventually("the cluster to halt", async || run(&cluster, &["status"]).unwrap_or_else(|it| it).contains(&advice))
        .await;
    super::wrong_dates::follow_advice(&cluster, &advice);
    let (streamed, others): (Vec<_>, Vec<_>) = edges(&cluster).await.into_iter().partition(|edge| edge[1] == 901);
    assert_eq!((streamed.len(), others), (1, expected));
    assert!(listed(&cluster, "wrong").await.undone_at.is_none());
    assert!(run(&cluster, &["verify"]).unwrap().contains("no difference found"));
}
