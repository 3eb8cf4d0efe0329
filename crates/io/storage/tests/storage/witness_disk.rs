//! A witness's disk, in memory and in a folder.

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewater_host::{Anchor, LogError, LogName, MemoryWitnessDisk, PerLog, WitnessDisk, WitnessedRecord};
use tidewater_model::Position;
use tidewater_storage::{FolderWitnessDisk, RECORD_BYTES_MAX};
use tokio::runtime::Handle;

fn open(dir: &Path) -> FolderWitnessDisk {
    FolderWitnessDisk::with_segment_bytes(dir, 300, &Handle::current()).unwrap().expect("nobody else has it")
}

fn records(positions: RangeInclusive<Position>, text: &str) -> Vec<WitnessedRecord> {
    let record = |position| WitnessedRecord {
        anchor: Anchor { position, checksum: position * 7 },
        payload: format!("{text} {position}").into(),
    };
    positions.map(record).collect()
}

fn updates(updates: Vec<WitnessedRecord>) -> PerLog<Vec<WitnessedRecord>> {
    PerLog { updates, control: Vec::new() }
}

async fn all_after(disk: &dyn WitnessDisk, log: LogName, position: Position) -> Vec<WitnessedRecord> {
    let mut all: Vec<WitnessedRecord> = Vec::new();
    loop {
        let more = disk.read_after(log, all.last().map_or(position, |last| last.anchor.position)).await.unwrap();
        if more.is_empty() {
            return all;
        }
        all.extend(more);
    }
}

fn newest_segment(dir: &Path) -> PathBuf {
    fs::read_dir(dir.join("records")).unwrap().map(|entry| entry.unwrap().path()).max().unwrap()
}

#[tokio::test]
async fn both_kinds_keep_records_at_their_own_positions_through_trims_gaps_and_new_beginnings() {
    let dir = tempfile::tempdir().unwrap();
    for disk in [&MemoryWitnessDisk::default() as &dyn WitnessDisk, &open(dir.path())] {
        for step in 0..50 {
            let batch = PerLog {
                updates: records(1001 + 3 * step..=1003 + 3 * step, "call"),
                control: records(7 + step..=7 + step, "epoch"),
            };
            disk.append(batch, format!("note {step}").into()).await.unwrap();
        }
        let summary = disk.summary().await.unwrap();
        assert_eq!((summary.anchors.updates.position, summary.anchors.control.checksum), (1150, 56 * 7));
        assert_eq!(summary.note, "note 49");
        for after in 990..=1150 {
            assert_eq!(all_after(disk, LogName::Updates, after).await, records(after.max(1000) + 1..=1150, "call"));
        }

        disk.keep_only(PerLog { updates: vec![1100..=u64::MAX], control: vec![30..=u64::MAX] }).await.unwrap();
        assert_eq!(all_after(disk, LogName::Updates, 1099).await, records(1100..=1150, "call"));
        assert_eq!(all_after(disk, LogName::Control, 29).await, records(30..=56, "epoch"));
        assert!(all_after(disk, LogName::Updates, 0).await.len() < 100, "nothing was trimmed");

        disk.append(updates(records(2000..=2001, "call")), Bytes::new()).await.unwrap();
        let around_gap = [records(1150..=1150, "call"), records(2000..=2001, "call")].concat();
        assert_eq!(all_after(disk, LogName::Updates, 1149).await, around_gap);

        disk.append(updates(records(1120..=1121, "other")), Bytes::new()).await.unwrap();
        assert_eq!(all_after(disk, LogName::Updates, 0).await, records(1120..=1121, "other"));
        assert_eq!(all_after(disk, LogName::Control, 29).await, records(30..=56, "epoch"));

        disk.reset().await.unwrap();
        assert_eq!(disk.summary().await.unwrap(), Default::default());
        assert_eq!(all_after(disk, LogName::Control, 0).await, []);
    }
    assert!(dir.path().join("records.old-1").exists());
}

#[tokio::test]
async fn a_folder_has_one_user_and_keeps_its_summary_through_any_trim() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let mut large = records(1..=3, "call");
    large.iter_mut().for_each(|record| record.payload = vec![7; RECORD_BYTES_MAX].into());
    disk.append(updates(large.clone()), "first".into()).await.unwrap();
    disk.append(updates(records(4..=40, "call")), "second".into()).await.unwrap();
    assert!(all_after(&disk, LogName::Updates, 0).await[..3] == large);
    disk.keep_only(PerLog::default()).await.unwrap();
    let summary = disk.summary().await.unwrap();

    assert!(FolderWitnessDisk::open(dir.path(), &Handle::current()).unwrap().is_none());
    drop(disk);
    assert_eq!(open(dir.path()).summary().await.unwrap(), summary);
}

#[tokio::test]
async fn a_torn_batch_is_lost_whole_and_damage_to_a_synced_one_is_reported() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    disk.append(updates(records(1..=2, "call")), "first".into()).await.unwrap();
    let segment = newest_segment(dir.path());
    let before = fs::read(&segment).unwrap();
    disk.append(updates(records(3..=4, "call")), "second".into()).await.unwrap();
    drop(disk);
    let after = fs::read(&segment).unwrap();

    fs::write(&segment, [&before, &after[before.len()..after.len() - 1]].concat()).unwrap();
    let disk = open(dir.path());
    assert_eq!(disk.summary().await.unwrap().note, "first");
    assert_eq!(all_after(&disk, LogName::Updates, 0).await, records(1..=2, "call"));
    drop(disk);

    fs::write(&segment, [&after[..after.len() - 4], b"????"].concat()).unwrap();
    let disk = open(dir.path());
    assert!(matches!(disk.summary().await, Err(LogError::Untrustworthy(_))));
    disk.reset().await.unwrap();
    assert_eq!(disk.summary().await.unwrap(), Default::default());
}

#[tokio::test]
async fn what_is_not_kept_goes_wherever_it_lies_and_whichever_log_stands_still() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    for position in 1..=100 {
        disk.append(updates(records(position..=position, "call")), Bytes::new()).await.unwrap();
    }
    for position in 1..=100 {
        let batch = PerLog { updates: Vec::new(), control: records(position..=position, "marker") };
        disk.append(batch, Bytes::new()).await.unwrap();
    }
    let kept = PerLog { updates: vec![3..=9, 95..=u64::MAX], control: vec![95..=u64::MAX] };
    disk.keep_only(kept.clone()).await.unwrap();
    drop(disk);
    let disk = open(dir.path());
    for (log, kept_count) in [(LogName::Updates, 13), (LogName::Control, 6)] {
        let left = all_after(&disk, log, 0).await;
        let is_kept = |record: &&WitnessedRecord| kept[log].iter().any(|it| it.contains(&record.anchor.position));
        assert_eq!(left.iter().filter(is_kept).count(), kept_count);
        assert!(left.len() < 45, "{} records of {log:?} are left", left.len());
    }
}

/// Each stretch of each segment is zeroed in turn, headers included.
#[tokio::test]
async fn damage_costs_only_the_batches_that_it_strikes_and_those_can_be_put_back() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, all) = (open(dir.path()), records(1..=24, "call"));
    for record in &all {
        disk.append(updates(vec![record.clone()]), "note".into()).await.unwrap();
    }
    drop(disk);
    let files = || fs::read_dir(dir.path().join("records")).unwrap().map(|entry| entry.unwrap().path());
    let sound = Vec::from_iter(files().map(|path| (fs::read(&path).unwrap(), path)));
    assert!(sound.len() >= 3);
    for (bytes, path) in &sound {
        for offset in (0..bytes.len() - 8).step_by(7) {
            fs::write(path, [&bytes[..offset], &[0; 8], &bytes[offset + 8..]].concat()).unwrap();
            let disk = open(dir.path());
            let left = all_after(&disk, LogName::Updates, 0).await;
            assert!(left.len() >= 22 && left.iter().all(|it| all.contains(it)), "{path:?} at {offset}: {left:?}");
            if disk.summary().await.is_ok() {
                let lost = Vec::from_iter(all.iter().filter(|it| !left.contains(it)).cloned());
                disk.fill_gap(LogName::Updates, lost).await.unwrap();
                assert_eq!(all_after(&disk, LogName::Updates, 0).await, all);
                assert_eq!(disk.summary().await.unwrap().anchors.updates.position, 24);
            } else {
                assert_eq!(*path, newest_segment(dir.path()));
            }
            files().filter(|it| it.extension().unwrap() == "patch").for_each(|it| fs::remove_file(it).unwrap());
        }
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test]
async fn records_that_fill_a_gap_are_trimmed_and_are_no_part_of_a_copy_that_begins_anew() {
    let dir = tempfile::tempdir().unwrap();
    for disk in [&MemoryWitnessDisk::default() as &dyn WitnessDisk, &open(dir.path())] {
        disk.append(updates(records(9..=9, "call")), Bytes::new()).await.unwrap();
        for gap in [5..=8, 1..=4] {
            disk.fill_gap(LogName::Updates, records(gap, "call")).await.unwrap();
        }
        assert_eq!(all_after(disk, LogName::Updates, 2).await, records(3..=9, "call"));
        disk.keep_only(PerLog { updates: vec![5..=u64::MAX], control: Vec::new() }).await.unwrap();
        assert_eq!(all_after(disk, LogName::Updates, 0).await, records(5..=9, "call"));
        disk.append(updates(records(7..=7, "other")), Bytes::new()).await.unwrap();
        assert_eq!(all_after(disk, LogName::Updates, 0).await, records(7..=7, "other"));
    }
}

#[tokio::test]
async fn a_folder_that_is_removed_while_in_use_is_damaged_and_begins_again_with_one_user() {
    for removed in ["witness/records", "witness"] {
        let parent = tempfile::tempdir().unwrap();
        let dir = parent.path().join("witness");
        let disk = open(&dir);
        disk.append(updates(records(1..=1, "call")), Bytes::new()).await.unwrap();
        fs::remove_dir_all(parent.path().join(removed)).unwrap();
        disk.append(updates(records(2..=2, "call")), Bytes::new()).await.unwrap_err();
        assert!(matches!(disk.summary().await, Err(LogError::Untrustworthy(_))));
        disk.reset().await.unwrap();
        disk.append(updates(records(1..=2, "call")), Bytes::new()).await.unwrap();
        assert!(FolderWitnessDisk::open(&dir, &Handle::current()).unwrap().is_none());
    }
}
