//! `tidewater rebuild` for a cluster under `up`, whose seats are lost, old or damaged.

use std::fs;
use std::path::{Path, PathBuf};

use tidewater_protocol::anchor::Anchors;
use tidewater_storage::{StoreSpec, open_store};
use tokio::runtime::Handle;

use super::restore::{await_checkpoint, files};
use super::*;

fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

fn rebuild(cluster: &Cluster) -> Result<String, String> {
    run(cluster, &["rebuild", "--dir", "."])
}

/// Waits until the store knows that the update log has reached this position.
pub async fn await_anchor(cluster: &Cluster, position: u64) {
    let store = open_store(&StoreSpec::Folder(cluster.dir().join("data/store")), &Handle::current()).unwrap();
    let is_stored = async || Anchors::list(&*store).await.unwrap().iter().any(|it| it.ranges.updates.until >= position);
    eventually("the store to have the anchors", is_stored).await;
}

/// Each seat's folder, and two places for copies of it.
fn seats(cluster: &Cluster) -> [[PathBuf; 3]; 3] {
    [0, 1, 2].map(|seat| {
        [format!("data/coordinator-{seat}/log"), format!("old-{seat}"), format!("new-{seat}")]
            .map(|name| cluster.dir().join(name))
    })
}

#[tokio::test]
async fn logs_that_went_back_are_named_and_rebuilt_with_every_update_id_and_position() {
    let options = ["--workers=2", "--checkpoint-interval=100ms"];
    let mut cluster = start(&options).await;
    let seats = seats(&cluster);
    apply(&cluster, "a", &test_vector()).await;
    cluster.crash();
    seats.iter().for_each(|[own, old, _]| copy(own, old));
    cluster.resume(&options);
    await_checkpoint(&cluster, apply(&cluster, "b", &[insert(20, 21, 1, 70)]).await).await;
    cluster.crash();

    // From here on only the seats have the updates.
    let options = ["--workers=2", "--checkpoint-interval=1h"];
    cluster.resume(&options);
    fs::write(cluster.dir().join("calls"), "src,dst,weight,time\n30,31,3,70\n").unwrap();
    run(&cluster, &["import", "--bulk", "--not-streamed", "calls"]).unwrap();
    let last = apply(&cluster, "c", &[insert(40, 41, 1, 70)]).await;
    let expected = edges(&cluster).await;
    let before = cluster.client().status(Wanted::LATEST).await.unwrap();
    assert!(rebuild(&cluster).unwrap_err().contains("another cluster is running"));
    await_anchor(&cluster, last).await;
    cluster.crash();
    for [own, old, new] in &seats {
        copy(own, new);
        copy(old, own);
    }
    let mut refused = cluster.attempt(&options);
    assert!(!refused.wait().success() && refused.output().contains("`tidewater rebuild`"), "{}", refused.output());
    assert!(rebuild(&cluster).unwrap_err().contains("their disks may be old"));
    fs::remove_dir_all(&seats[0][0]).unwrap();
    seats[1..].iter().for_each(|[own, _, new]| copy(new, own));

    let stored = files(&cluster.dir().join("data"));
    rebuild(&cluster).unwrap();
    rebuild(&cluster).expect("it may be repeated");
    assert!(stored.iter().all(|file| file.exists()), "it has deleted something");
    cluster.resume(&options);
    let after = cluster.client().status(Wanted::including(last)).await.unwrap();
    assert!(after.superstep > before.superstep && after.cutoff >= before.cutoff);
    assert!(apply(&cluster, "c", &[insert(40, 41, 1, 70)]).await > before.cutoff);
    run(&cluster, &["import", "--bulk", "calls"]).unwrap();
    assert_eq!(edges(&cluster).await, expected, "an update is missing, or one that was sent again counts twice");
    assert!(run(&cluster, &["verify"]).unwrap().contains("is exact"));

    // The new logs are lost altogether. They must not be filled again from the first rebuild's backup.
    await_anchor(&cluster, apply(&cluster, "d", &[insert(50, 51, 1, 70)]).await).await;
    let expected = edges(&cluster).await;
    cluster.crash();
    for [own, _, new] in &seats {
        copy(&own.with_file_name("log-rebuilt-1"), new);
        fs::remove_dir_all(own.with_file_name("log-rebuilt-1")).unwrap();
    }
    let mut refused = cluster.attempt(&options);
    assert!(!refused.wait().success() && refused.output().contains("`tidewater rebuild`"), "{}", refused.output());
    seats.iter().for_each(|[own, _, new]| copy(new, &own.with_file_name("log-rebuilt-1")));
    // Only the checkpoint that came with that rebuild is left, and no seat has the records that came with it.
    let checkpoints = cluster.dir().join("data/store/checkpoints");
    let restored = checkpoints.join(format!("{}-0-{:016x}", after.value.cluster, 0));
    files(&checkpoints).iter().filter(|it| !it.starts_with(&restored)).for_each(|it| fs::remove_file(it).unwrap());
    rebuild(&cluster).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
}

#[tokio::test]
async fn the_one_whole_copy_is_taken_though_the_others_have_held_elections_since_they_went_back() {
    let options = ["--workers=1"];
    let mut cluster = start(&options).await;
    let seats = seats(&cluster);
    apply(&cluster, "a", &test_vector()).await;
    cluster.crash();
    seats.iter().for_each(|[own, old, _]| copy(own, old));
    cluster.resume(&options);
    // So that this seat is one of those that have the last records.
    cluster.node("coordinator-0").freeze();
    let last = apply(&cluster, "b", &[insert(20, 21, 1, 70)]).await;
    let expected = edges(&cluster).await;
    await_anchor(&cluster, last).await;
    cluster.crash();
    copy(&seats[2][0], &seats[2][2]);
    seats.iter().for_each(|[own, old, _]| copy(old, own));
    // Each start has an election, and the lost history has had two at least.
    for _ in 0..4 {
        seats.iter().for_each(|[own, old, _]| (copy(own, old), copy(old, own)).0);
        let mut refused = cluster.attempt(&["--workers=1", "--accept-loss"]);
        assert!(!refused.wait().success() && refused.output().contains("`tidewater rebuild`"), "{}", refused.output());
    }

    copy(&seats[2][2], &seats[2][0]);
    rebuild(&cluster).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
    assert!(run(&cluster, &["verify"]).unwrap().contains("is exact"));
}

#[tokio::test]
async fn logs_that_went_back_behind_every_checkpoint_go_on_from_the_stores_newest_whole_one_and_name_what_is_lost() {
    let options = ["--workers=2", "--trim-after=10ms", "--checkpoint-interval=100ms"];
    let mut cluster = start(&options).await;
    let (seats, store) = (seats(&cluster), cluster.dir().join("data/store/checkpoints"));
    super::trimming::trim_past(&cluster, apply(&cluster, "a", &test_vector()).await).await;
    cluster.crash();
    seats.iter().for_each(|[own, old, _]| copy(own, old));
    let of_then = files(&store);
    cluster.resume(&options);
    let mut calls = 100;
    eventually("the older checkpoints to be deleted", async || {
        calls += 1;
        apply(&cluster, &format!("later-{calls}"), &[insert(calls, calls + 1, 1, 70)]).await;
        !of_then.iter().any(|file| file.exists())
    })
    .await;
    await_checkpoint(&cluster, apply(&cluster, "b", &[insert(20, 21, 1, 70)]).await).await;
    let expected = edges(&cluster).await;
    cluster.crash();

    // The next epoch's only checkpoint has this call too, but one worker never got to save its share.
    let (options, saved) = (["--workers=2", "--checkpoint-interval=1h"], cluster.dir().join("saved"));
    copy(&store, &saved);
    cluster.resume(&options);
    let lost = apply(&cluster, "c", &[insert(30, 31, 1, 70)]).await;
    cluster.crash();
    cluster.resume(&options);
    await_checkpoint(&cluster, lost).await;
    await_anchor(&cluster, lost).await;
    cluster.crash();
    for file in files(&store).into_iter().filter(|file| !file.to_str().unwrap().ends_with("-1")) {
        let copied = saved.join(file.strip_prefix(&store).unwrap());
        fs::create_dir_all(copied.parent().unwrap()).and_then(|()| fs::copy(file, copied)).unwrap();
    }
    copy(&saved, &store);
    seats.iter().for_each(|[own, old, _]| copy(old, own));

    assert!(rebuild(&cluster).unwrap_err().contains("their disks may be old"));
    run(&cluster, &["rebuild", "--dir", ".", "--accept-loss"]).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
    let skipped = cluster.client().status(Wanted::LATEST).await.unwrap().value.skipped;
    assert!(skipped.iter().any(|it| it.position >= lost && it.may_lose_updates), "{skipped:?}");
    let verdict = run(&cluster, &["verify"]).unwrap_or_else(|said| said);
    assert!(verdict.contains("skipped in the log") && !verdict.contains("is exact"), "{verdict}");
}

#[tokio::test]
async fn one_workers_share_is_no_checkpoint_though_no_edge_leads_to_the_other() {
    let options = ["--workers=2", "--checkpoint-interval=1h"];
    let mut cluster = start(&options).await;
    let (seats, store) = (seats(&cluster), cluster.dir().join("data/store/checkpoints"));
    await_position(&cluster, apply(&cluster, "a", &[Change::Unflag(1)]).await).await;
    cluster.crash();
    seats.iter().for_each(|[own, old, _]| copy(own, old));
    cluster.resume(&options);
    let lost = apply(&cluster, "b", &Vec::from_iter((1..=100).map(Change::Flag))).await;
    cluster.crash();
    cluster.resume(&options);
    await_checkpoint(&cluster, lost).await;
    await_anchor(&cluster, lost).await;
    cluster.crash();
    let of_second = files(&store).into_iter().filter(|file| file.file_name().unwrap().to_str().unwrap().contains("-1"));
    of_second.for_each(|file| fs::remove_file(file).unwrap());
    seats.iter().for_each(|[own, old, _]| copy(old, own));

    run(&cluster, &["rebuild", "--dir", ".", "--accept-loss"]).unwrap();
    cluster.resume(&options);
    // The flags are lost, and so their ids are free for them to be sent again.
    await_position(&cluster, apply(&cluster, "b", &Vec::from_iter((1..=100).map(Change::Flag))).await).await;
    assert_eq!(get(&cluster, "/v1/export/flags").await.text().lines().count(), 1 + 100);
}

#[tokio::test]
async fn it_refuses_unless_most_seats_can_be_read_and_none_is_known_to_have_had_more() {
    let options = ["--workers=1"];
    let mut cluster = start(&options).await;
    let seats = seats(&cluster);
    apply(&cluster, "a", &test_vector()).await;
    cluster.crash();
    seats.iter().for_each(|[own, old, _]| copy(own, old));
    cluster.resume(&options);
    apply(&cluster, "b", &[insert(20, 21, 1, 70)]).await;
    cluster.node("coordinator-0").freeze();
    let last = apply(&cluster, "c", &[insert(30, 31, 1, 70)]).await;
    let expected = edges(&cluster).await;
    await_anchor(&cluster, last).await;
    cluster.crash();
    seats.iter().for_each(|[own, _, new]| fs::rename(own, new).unwrap());

    let [_, [second, _, newest], [third, _, other_newest]] = &seats;
    copy(newest, second);
    let refusal = rebuild(&cluster).unwrap_err();
    assert!(refusal.contains("the disks of 2 of the 3 voters"), "{refusal}");
    seats[1..].iter().for_each(|[own, old, _]| copy(old, own));
    let refusal = rebuild(&cluster).unwrap_err();
    assert!(refusal.contains("their disks may be old"), "{refusal}");

    copy(other_newest, third);
    rebuild(&cluster).unwrap();
    fs::remove_dir_all(second).unwrap();
    run(&cluster, &["rebuild", "--dir", ".", "--accept-loss"]).expect("one voter will do for whoever says so");
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
}

#[tokio::test]
async fn damage_to_the_control_log_stops_nothing_and_is_passed_by_a_rebuild_unless_every_seat_has_it() {
    let options = ["--workers=2", "--checkpoint-interval=100ms"];
    let mut cluster = start(&options).await;
    await_checkpoint(&cluster, apply(&cluster, "a", &test_vector()).await).await;
    let (expected, seats) = (edges(&cluster).await, seats(&cluster));
    let damage = |seat: usize| {
        let path = seats[seat][0].join(format!("control-{:020}.segment", 1));
        let mut contents = fs::read(&path).unwrap();
        let offset = contents.windows(8).position(|bytes| bytes == b"worker-1").unwrap();
        contents[offset] ^= 0xFF;
        fs::write(path, contents).unwrap();
    };
    assert!(cluster.supervisor().stop().success());
    damage(0);
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);

    assert!(cluster.supervisor().stop().success());
    seats.iter().for_each(|[own, old, _]| copy(own, old));
    (0..3).for_each(damage);
    let mut refused = cluster.attempt(&options);
    assert!(!refused.wait().success() && refused.output().contains("damaged"), "{}", refused.output());
    // That start has added records, which the sound copy lacks.
    seats.iter().for_each(|[own, old, _]| copy(old, own));
    (0..3).for_each(damage);
    assert!(rebuild(&cluster).unwrap_err().contains("of the control log; restore a backup"));
    copy(&seats[2][1], &seats[2][0]);
    rebuild(&cluster).unwrap();
    cluster.resume(&options);
    assert_eq!(edges(&cluster).await, expected);
}
