//! `backup --overwrite`: no backup is replaced or spoilt by a worse one, and a better one is not kept out.

use std::fs;
use std::path::Path;

use super::past::{MIN_SCORE_30, RELEASED_SNAPSHOT, copy_released_past, with_changed_bit};
use super::restore::files;
use super::*;

const OPTIONS: [&str; 1] = ["--workers=1"];

fn nightly(cluster: &Cluster) -> Result<String, String> {
    run(cluster, &["backup", "--out", "backup", "--overwrite"])
}

fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn a_backup_from_after_a_cold_copy_outlasts_the_return_to_it_and_one_from_before_is_replaced() {
    let mut cluster = start(&OPTIONS).await;
    let [data, cold] = ["data", "cold"].map(|name| cluster.dir().join(name));
    apply(&cluster, "sunday", &test_vector()).await;
    run(&cluster, &["backup", "--out", "weekly"]).unwrap();
    cluster.supervisor().stop();
    copy(&data, &cold);
    cluster.resume(&OPTIONS);
    apply(&cluster, "monday", &[insert(20, 21, 1, 70)]).await;
    nightly(&cluster).unwrap();
    let kept = files(&cluster.dir().join("backup"));

    cluster.supervisor().stop();
    copy(&cold, &data);
    cluster.resume(&OPTIONS);
    for number in 30..40 {
        apply(&cluster, &format!("tuesday-{number}"), &[insert(number, 21, 1, 70)]).await;
    }
    let said = nightly(&cluster).unwrap_err();
    assert!(said.contains("cold copy") && said.contains("another --out"), "{said}");
    assert_eq!(files(&cluster.dir().join("backup")), kept);
    run(&cluster, &["backup", "--out", "weekly", "--overwrite"]).unwrap();

    rebuild(&mut cluster).await;
    assert!(nightly(&cluster).unwrap_err().contains("cold copy"));
    assert_eq!(files(&cluster.dir().join("backup")), kept);
}

async fn rebuild(cluster: &mut Cluster) {
    cluster.crash();
    run(cluster, &["rebuild", "--dir", "."]).unwrap();
    cluster.resume(&OPTIONS);
    await_position(cluster, 0).await;
}

#[tokio::test]
async fn a_backup_from_before_two_rebuilds_is_replaced() {
    let mut cluster = start(&OPTIONS).await;
    apply(&cluster, "monday", &test_vector()).await;
    nightly(&cluster).unwrap();
    // The rebuilt log begins after this, so it cannot be compared with the backup's.
    super::restore::await_checkpoint(&cluster, apply(&cluster, "tuesday", &[insert(20, 21, 1, 70)]).await).await;
    for _ in 0..2 {
        rebuild(&mut cluster).await;
    }
    nightly(&cluster).unwrap();
    assert_eq!(edges(&start_restored(&cluster, "backup", &OPTIONS).await).await, edges(&cluster).await);
}

#[tokio::test]
async fn a_backup_outlasts_a_rebuild_that_has_lost_some_of_its_updates() {
    let mut cluster = start(&OPTIONS).await;
    let disks = |from: &Path, to: &Path| {
        let names = fs::read_dir(from).unwrap().map(|entry| entry.unwrap().file_name());
        let names = names.filter(|name| name.to_string_lossy().starts_with("coordinator"));
        names.for_each(|name| copy(&from.join(&name), &to.join(&name)));
    };
    let (data, old) = (cluster.dir().join("data"), tempfile::tempdir().unwrap());
    apply(&cluster, "sunday", &test_vector()).await;
    cluster.supervisor().stop();
    disks(&data, old.path());
    cluster.resume(&OPTIONS);
    apply(&cluster, "monday", &[insert(20, 21, 1, 70)]).await;
    nightly(&cluster).unwrap();
    let (kept, end) = (files(&cluster.dir().join("backup")), cluster.client().log_end().await.unwrap().position);
    cluster.supervisor().stop();
    disks(old.path(), &data);

    run(&cluster, &["rebuild", "--dir", ".", "--accept-loss"]).unwrap();
    cluster.resume(&OPTIONS);
    for number in 0..end {
        apply(&cluster, &format!("tuesday-{number}"), &[insert(30 + number, 21, 1, 70)]).await;
    }
    assert!(nightly(&cluster).unwrap_err().contains("cannot show that it has gone on"));
    assert_eq!(files(&cluster.dir().join("backup")), kept);
}

#[tokio::test]
async fn a_backup_is_known_by_the_log_if_the_store_has_no_note_of_it_and_by_that_note_if_the_log_is_trimmed() {
    let mut cluster = start(&["--workers=1", "--checkpoint-interval=50ms"]).await;
    apply(&cluster, "a", &test_vector()).await;
    nightly(&cluster).unwrap();
    super::restore::await_checkpoint(&cluster, apply(&cluster, "b", &[insert(20, 21, 1, 70)]).await).await;
    fs::remove_dir_all(cluster.dir().join("data/store/backups-begun")).unwrap();
    nightly(&cluster).unwrap();

    // The local log counts as trimmed as far as its imports have been collected.
    cluster.supervisor().stop();
    cluster.resume(&["--workers=1", "--checkpoint-interval=50ms", "--trim-after=10ms"]);
    fs::write(cluster.dir().join("calls"), "src,dst,weight,time\n900,901,3,70\n").unwrap();
    run(&cluster, &["import", "--bulk", "--not-streamed", "calls"]).unwrap();
    let (end, mut number) = (cluster.client().log_end().await.unwrap().position, 100);
    eventually("the log to be trimmed", async || {
        number += 1;
        apply(&cluster, &format!("call-{number}"), &[insert(number, 21, 1, 70)]).await;
        get(&cluster, &format!("/v1/log?after={}&cutoff={end}", end - 1)).await.status == 410
    })
    .await;
    nightly(&cluster).unwrap();
}

#[tokio::test]
async fn a_backup_that_has_a_record_is_not_replaced_by_one_that_leaves_it_out() {
    let cluster = start(&OPTIONS).await;
    super::restore::await_checkpoint(&cluster, 0).await;
    let identity = cluster.client().status(Wanted::LATEST).await.unwrap().value.cluster;
    cluster.node("worker-0").freeze();
    let call = Edge { src: 1, dst: 2, weight: 1, time: 50 };
    let (chunk, object) = tidewater_model::BulkChunk::pack(Source::new("import").unwrap(), 0, &[call]);
    let stored = cluster.dir().join("data/store").join(chunk.key(identity));
    fs::create_dir_all(stored.parent().unwrap()).and_then(|()| fs::write(&stored, object)).unwrap();
    super::halts::log(&cluster, "updates").append(tidewater_model::Record::Bulk(chunk).encode()).await.unwrap();
    nightly(&cluster).unwrap();

    fs::write(&stored, "rot").unwrap();
    let said = run(&cluster, &["backup", "--out", "backup", "--overwrite", "--accept-loss"]).unwrap_err();
    assert!(said.contains("which this one would lack"), "{said}");
}

/// As when a frozen S3 server carries out its requests after all.
#[tokio::test]
async fn no_put_of_an_earlier_backup_spoils_a_later_one_by_arriving_late() {
    let cluster = start(&OPTIONS).await;
    let place = cluster.dir().join("backup");
    let mut puts = Vec::new();
    for number in 1..=3 {
        puts.extend(place.exists().then(|| files(&place)).into_iter().flatten().map(|it| (fs::read(&it).unwrap(), it)));
        apply(&cluster, &format!("day-{number}"), &[insert(number, 21, 1, 70)]).await;
        nightly(&cluster).unwrap();
    }
    for (object, path) in puts {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, object)).unwrap();
    }
    assert_eq!(edges(&start_restored(&cluster, "backup", &OPTIONS).await).await, edges(&cluster).await);

    let before = files(&place);
    nightly(&cluster).unwrap();
    assert!(before.iter().all(|file| !file.exists()), "the next backup clears them all away");
}

#[tokio::test]
async fn old_snapshots_may_be_deleted_but_the_last_copy_of_a_lost_place_or_of_a_case_stays() {
    let cluster = start(&OPTIONS).await;
    let save = |key: &str| {
        let path = cluster.dir().join("past").join(key);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, key)).unwrap();
        path
    };
    let [older, newer] = ["snapshots/1-1.parquet", "snapshots/2-2.parquet"].map(save);
    nightly(&cluster).unwrap();
    fs::remove_file(older).unwrap();
    nightly(&cluster).unwrap();
    let saved = || {
        nightly(&cluster).unwrap();
        let snapshots = files(&cluster.dir().join("backup"))
            .into_iter()
            .filter(|it| it.extension().is_some_and(|it| it == "parquet"));
        Vec::from_iter(snapshots.map(|file| fs::read_to_string(file).unwrap()))
    };
    fs::remove_dir_all(newer.parent().unwrap()).unwrap();
    assert_eq!(saved(), [""; 0]);
    save("snapshots/3-3.parquet");
    assert_eq!(saved(), ["snapshots/3-3.parquet"]);

    let [place, unmounted] = ["past", "unmounted"].map(|name| cluster.dir().join(name));
    fs::rename(&place, &unmounted).unwrap();
    assert_eq!(saved(), ["snapshots/3-3.parquet"]);
    save("snapshots/4-4.parquet");
    for _ in 0..2 {
        assert_eq!(saved(), ["snapshots/3-3.parquet", "snapshots/4-4.parquet"]);
    }
    copy(&unmounted, &place);
    assert_eq!(saved(), ["snapshots/3-3.parquet", "snapshots/4-4.parquet"]);

    let [_, case] = ["snapshots/2-2.parquet", "cases/0123456789ab.json"].map(save);
    nightly(&cluster).unwrap();
    fs::remove_file(case).unwrap();
    assert!(nightly(&cluster).unwrap_err().contains(".json, which this one would lack"));
}

#[tokio::test]
async fn a_case_a_snapshot_and_an_index_that_have_been_damaged_come_back_sound() {
    let cluster = start(&OPTIONS).await;
    fs::write(cluster.dir().join("calls"), "src,dst,weight,time\n900,901,3,70\n").unwrap();
    run(&cluster, &["import", "--not-streamed", "calls"]).unwrap();
    apply(&cluster, "a", &test_vector()).await;
    for command in ["case open id:3 --in past --note sound", "snapshot --to past --min-score 0"] {
        run(&cluster, &Vec::from_iter(command.split(' '))).unwrap();
    }
    nightly(&cluster).unwrap();
    let kept_files = |cluster: &Cluster| {
        ["past/cases", "past/snapshots", "data/store/indexes"].map(|it| files(&cluster.dir().join(it)).remove(0))
    };
    let contents = |cluster: &Cluster| kept_files(cluster).map(|file| fs::read(file).unwrap());
    let ([case, snapshot, index], sound) = (kept_files(&cluster), contents(&cluster));
    // This one can still be read.
    fs::write(&case, fs::read_to_string(&case).unwrap().replace("sound", "round")).unwrap();
    for (file, sound) in [&snapshot, &index].into_iter().zip(&sound[1..]) {
        fs::write(file, &sound[..sound.len() / 2]).unwrap();
    }
    for _ in 0..2 {
        nightly(&cluster).unwrap();
    }
    assert!(contents(&start_restored(&cluster, "backup", &OPTIONS).await) == sound, "a sound copy is lost");

    restore_into_same_place(&cluster, "backup").await;
    assert!(fs::read(snapshot).unwrap() == sound[1], "the restore has left a snapshot that cannot be read");
    assert!(fs::read(case).unwrap() == sound[0], "the restore has left a case that does not match its id");
}

#[tokio::test]
async fn an_index_that_the_store_has_lost_stays_in_the_backup() {
    let cluster = start(&OPTIONS).await;
    fs::write(cluster.dir().join("calls"), "src,dst,weight,time\n900,901,3,70\n").unwrap();
    run(&cluster, &["import", "--not-streamed", "calls"]).unwrap();
    nightly(&cluster).unwrap();
    let index = files(&cluster.dir().join("data/store/indexes")).remove(0);
    let only_copy = [fs::read(&index).unwrap()];
    fs::remove_file(index).unwrap();
    for _ in 0..2 {
        nightly(&cluster).unwrap();
    }
    let restored = start_restored(&cluster, "backup", &OPTIONS).await;
    assert_eq!(found_in(&restored.dir().join("data/store/indexes"), &only_copy), [true]);
}

/// Restores a backup into a cluster that uses this one's place for snapshots and cases.
async fn restore_into_same_place(cluster: &Cluster, backup: &str) {
    let settings = cluster.dir().join("same-place.toml");
    fs::write(&settings, format!("[gateway]\npast = '{}'", cluster.dir().join("past").display())).unwrap();
    start_restored(cluster, backup, &[OPTIONS[0], &format!("--config={}", settings.display())]).await;
}

/// Which of these copies are somewhere in a folder.
fn found_in<const N: usize>(folder: &Path, copies: &[Vec<u8>; N]) -> [bool; N] {
    let all = Vec::from_iter(files(folder).into_iter().map(|file| fs::read(file).unwrap()));
    copies.each_ref().map(|copy| all.contains(copy))
}

#[tokio::test]
async fn the_sound_copy_of_a_case_or_a_snapshot_wins_whichever_side_has_it() {
    let cluster = start(&OPTIONS).await;
    apply(&cluster, "a", &test_vector()).await;
    let open = async |request: Value| {
        post(&cluster, "/v1/cases/open", "application/json", request.to_string()).await.json()["case"].clone()
    };
    let plain = open(serde_json::json!({ "id": 3, "note": "sound" })).await;
    // This one's id is no digest of its contents.
    let keyed = open(serde_json::json!({ "id": 3, "note": "sound", "idempotency_key": "once" })).await;
    run(&cluster, &["snapshot", "--to", "past", "--min-score", "30"]).unwrap();
    let (place, backup) = (cluster.dir().join("past"), cluster.dir().join("backup"));
    let [plain, keyed] = [plain, keyed].map(|id| place.join(format!("cases/{}.json", id.as_str().unwrap())));
    let paths = [plain, keyed, files(&place.join("snapshots")).remove(0)];
    let sound = paths.each_ref().map(|path| fs::read(path).unwrap());
    // The snapshot then claims every score from 20, as one that was taken again would.
    let damaged =
        [(0, "sound"), (1, "sound"), (2, MIN_SCORE_30)].map(|(file, word)| with_changed_bit(&sound[file], word));
    let save = |contents: &[Vec<u8>; 3]| paths.iter().zip(contents).for_each(|(path, it)| fs::write(path, it).unwrap());

    save(&damaged);
    for backup in ["backup", "first"] {
        run(&cluster, &["backup", "--out", backup]).unwrap();
    }
    for contents in [&sound, &sound, &damaged] {
        save(contents);
        nightly(&cluster).unwrap();
        assert_eq!([&sound, &damaged].map(|copies| found_in(&backup, copies)), [[true; 3], [false; 3]]);
    }
    for backup in ["backup", "first"] {
        restore_into_same_place(&cluster, backup).await;
        assert!(paths.each_ref().map(|path| fs::read(path).unwrap()) == sound, "after a restore of {backup}");
    }

    run(&cluster, &["snapshot", "--to", "past", "--min-score", "0"]).unwrap();
    nightly(&cluster).unwrap();
    let newest =
        files(&place.join("snapshots")).into_iter().map(|file| fs::read(file).unwrap()).find(|it| *it != sound[2]);
    assert_eq!(found_in(&backup, &[newest.unwrap()]), [true]);
}

#[tokio::test]
async fn of_two_copies_that_no_checksum_can_judge_neither_is_lost() {
    let cluster = start(&OPTIONS).await;
    let (path, backup) = (copy_released_past(&cluster).join(RELEASED_SNAPSHOT), cluster.dir().join("backup"));
    let sound = fs::read(&path).unwrap();
    let copies = [with_changed_bit(&sound, MIN_SCORE_30), sound];
    nightly(&cluster).unwrap();

    fs::write(&path, &copies[0]).unwrap();
    restore_into_same_place(&cluster, "backup").await;
    assert!(fs::read(&path).unwrap() == copies[0]);
    // A checksum that is added after the damage vouches for nothing.
    for _ in 0..2 {
        assert!(nightly(&cluster).unwrap_err().contains("no checksum tells which is sound"));
        assert_eq!(found_in(&backup, &copies), [false, true]);
        run(&cluster, &["checksum", "--in", "past"]).unwrap();
    }

    fs::write(&path, &copies[1]).unwrap();
    run(&cluster, &["checksum", "--in", "past"]).unwrap();
    nightly(&cluster).unwrap();
    assert_eq!(found_in(&backup, &[fs::read(&path).unwrap()]), [true]);
}

#[tokio::test]
async fn a_backup_beside_which_an_earlier_release_has_written_is_not_deleted_unless_it_too_may_be_replaced() {
    let (upgraded, returned) = tokio::join!(start(&OPTIONS), start(&OPTIONS));
    let place = returned.dir().join("backup");
    apply(&returned, "monday", &test_vector()).await;
    nightly(&returned).unwrap();
    fs::rename(&files(&place.join("manifests"))[0], place.join("manifest")).unwrap();
    apply(&upgraded, "tuesday", &[insert(20, 21, 1, 70)]).await;
    nightly(&upgraded).unwrap();
    assert!(Command::new("cp").arg("-a").arg(upgraded.dir().join("backup/.")).arg(&place).status().unwrap().success());

    let kept = files(&place);
    assert!(nightly(&returned).unwrap_err().contains("would lack"));
    assert_eq!(files(&place), kept);
}

#[tokio::test]
async fn of_an_earlier_releases_backup_and_a_numbered_one_in_one_place_the_later_counts() {
    let cluster = start(&OPTIONS).await;
    let [released, place] = ["released", "backup"].map(|name| cluster.dir().join(name));
    apply(&cluster, "monday", &[insert(1, 21, 1, 70)]).await;
    run(&cluster, &["backup", "--out", "released"]).unwrap();
    fs::rename(&files(&released.join("manifests"))[0], released.join("manifest")).unwrap();
    let of_release = edges(&cluster).await;
    apply(&cluster, "tuesday", &[insert(2, 21, 1, 70)]).await;
    // The release's backup has the lower superstep. It is written last, or is left by a replacement that was interrupted.
    for (is_left_over, expected) in [(false, of_release), (true, edges(&cluster).await)] {
        if is_left_over {
            copy(&released, &place);
        }
        run(&cluster, &["backup", "--out", "backup", "--overwrite"]).unwrap();
        assert!(Command::new("cp").arg("-a").arg(released.join(".")).arg(&place).status().unwrap().success());
        assert_eq!(edges(&start_restored(&cluster, "backup", &OPTIONS).await).await, expected);
    }
}
