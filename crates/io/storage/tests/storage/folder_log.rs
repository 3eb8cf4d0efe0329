//! The folder log under killed writers, power cuts and damage.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use bytes::Bytes;
use rustix::process::Signal;
use tidewater_host::{Entry, Log, LogError};
use tidewater_storage::FolderLog;
use tokio::runtime::Handle;

use crate::any_log::{self, assert_holds, insist};
use crate::servers::{PATIENCE, signal};

const HEADER_BYTES: usize = 56;

fn open(folder: &Path, segment_bytes: u64) -> Arc<dyn Log> {
    Arc::new(FolderLog::with_segment_bytes(folder, segment_bytes, &Handle::current()).unwrap())
}

fn segments(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

async fn fill(log: &dyn Log, records: usize) -> Vec<Entry> {
    let mut entries = Vec::new();
    for number in 0..records {
        let payload = Bytes::from(format!("record {number}"));
        entries.push(Entry { position: log.append(payload.clone()).await.unwrap(), payload });
    }
    entries
}

/// The error that stops a reader before it has `records` records.
async fn complaint(log: &dyn Log, records: usize) -> String {
    let mut reader = log.read_after(0);
    for _ in 0..records {
        if let Err(LogError::Untrustworthy(reason)) = reader.next().await {
            return reason;
        }
    }
    panic!("the damage went unnoticed")
}

#[tokio::test]
async fn conforms() {
    let folder = tempfile::tempdir().unwrap();
    any_log::conforms(|| open(folder.path(), 2_000)).await;
}

/// Puts other bytes under a file's name, as `mv` and `rsync` do.
fn replace(path: &Path, bytes: &[u8]) {
    fs::write(path.with_extension("new"), bytes).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
}

#[tokio::test]
async fn writers_and_readers_move_to_a_file_that_is_put_back_by_renaming() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path(), 2_000);
    let mut reader = log.read_after(0);
    fill(&*log, 1).await;
    reader.next().await.unwrap();
    let path = segments(folder.path()).remove(0);
    replace(&path, &fs::read(&path).unwrap());

    assert_eq!(log.append("second".into()).await, Ok(2));
    assert_eq!(open(folder.path(), 2_000).append("third".into()).await, Ok(3), "a position was given twice");
    for payload in ["second", "third"] {
        assert_eq!(reader.next().await.unwrap().payload, payload);
    }
}

#[tokio::test]
async fn a_reader_notices_that_its_file_has_been_replaced_by_a_shorter_or_a_different_one() {
    for others in [&["record 0"][..], &["record 0", "another", "and one more"]] {
        let (folder, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (log, other) = (open(folder.path(), 2_000), open(elsewhere.path(), 2_000));
        let mut reader = log.read_after(0);
        for entry in fill(&*log, 2).await {
            assert_eq!(reader.next().await, Ok(entry));
        }
        for &payload in others {
            other.append(payload.into()).await.unwrap();
        }
        replace(&segments(folder.path())[0], &fs::read(&segments(elsewhere.path())[0]).unwrap());
        let outcome = tokio::time::timeout(PATIENCE, reader.next()).await;
        assert!(matches!(outcome, Ok(Err(LogError::Untrustworthy(_)))), "{outcome:?}");
    }
}

/// Whether this byte of a file of [`fill`]'s first ten records is in a locator, which a sound record has no need of.
fn is_in_locator(index: usize) -> bool {
    index.checked_sub(HEADER_BYTES).is_some_and(|offset| (12..16).contains(&(offset % 24)))
}

async fn assert_reads(log: &dyn Log, entries: &[Entry]) {
    let mut reader = log.read_after(entries[0].position - 1);
    for entry in entries {
        assert_eq!(reader.next().await.as_ref(), Ok(entry));
    }
}

#[tokio::test]
async fn any_changed_byte_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let entries = fill(&*open(folder.path(), 50), 5).await;
    for path in segments(folder.path()) {
        for index in 0..fs::read(&path).unwrap().len() {
            // One bit would be put right.
            edit(&path, |bytes| bytes[index] ^= 6);
            if is_in_locator(index) {
                assert_reads(&*open(folder.path(), 50), &entries).await;
            } else {
                let reason = complaint(&*open(folder.path(), 50), 5).await;
                assert_eq!(reason.contains("format version"), (8..16).contains(&index), "{reason}");
            }
            edit(&path, |bytes| bytes[index] ^= 6);
        }
    }
}

#[tokio::test]
async fn a_flipped_bit_anywhere_costs_no_record_and_stops_no_writer() {
    let folder = tempfile::tempdir().unwrap();
    let mut entries = fill(&*open(folder.path(), 50), 5).await;
    for path in segments(folder.path()) {
        for index in 0..fs::read(&path).unwrap().len() {
            edit(&path, |bytes| bytes[index] ^= 1 << (index % 7));
            assert_reads(&*open(folder.path(), 50), &entries).await;
            edit(&path, |bytes| bytes[index] ^= 1 << (index % 7));
        }
    }
    // In the mark and in the last record.
    edit(&segments(folder.path())[1], |bytes| [32, bytes.len() - 1].into_iter().for_each(|index| bytes[index] ^= 1));
    let log = open(folder.path(), 50);
    entries.extend(fill(&*log, 2).await);
    assert_eq!(entries[6].position, 7);
    assert_reads(&*log, &entries).await;
}

#[tokio::test]
async fn lost_records_are_noticed() {
    let folder = tempfile::tempdir().unwrap();
    fill(&*open(folder.path(), 50), 8).await;
    let [_, middle, last] = &segments(folder.path())[..] else { panic!("expected three segments") };

    edit(last, |bytes| bytes.truncate(bytes.len() - 1));
    let log = open(folder.path(), 50);
    assert!(complaint(&*log, 8).await.contains("cut short"));
    assert!(matches!(log.append("over the gap".into()).await, Err(LogError::Untrustworthy(_))));

    fs::remove_file(middle).unwrap();
    assert!(complaint(&*log, 8).await.contains("after 3 are missing"));
}

#[tokio::test]
async fn a_writer_is_refused_for_as_long_as_the_log_is_damaged_and_no_longer() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path(), 1 << 20);
    let mut entries = fill(&*log, 3).await;
    let path = &segments(folder.path())[0];
    for harm in [|bytes: &mut Vec<u8>| bytes[32] ^= 6, |bytes: &mut Vec<u8>| _ = bytes.pop()] {
        let sound = fs::read(path).unwrap();
        edit(path, harm);
        for _ in 0..2 {
            assert!(matches!(log.append("refused".into()).await, Err(LogError::Untrustworthy(_))));
        }
        fs::write(path, sound).unwrap();
        entries.extend(fill(&*log, 1).await);
    }
    assert_eq!(entries[4].position, 5);
    assert_reads(&*log, &entries).await;
}

/// The disk may hold a mark that is one sync old, and any part of a record that was being written.
#[tokio::test]
async fn a_power_cut_loses_nothing_acknowledged() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path(), 1 << 20);
    let path = &segments(folder.path())[0];
    let mut acknowledged = fill(&*log, 2).await;
    let old_header = fs::read(path).unwrap()[..HEADER_BYTES].to_vec();
    acknowledged.extend(fill(&*log, 1).await);
    let synced_bytes = fs::read(path).unwrap().len();
    fill(&*log, 1).await;
    let whole = [&old_header, &fs::read(path).unwrap()[HEADER_BYTES..]].concat();

    for length in synced_bytes..whole.len() {
        fs::write(path, &whole[..length]).unwrap();
        let log = open(folder.path(), 1 << 20);
        assert_eq!(log.read_after(2).next().await.as_ref(), Ok(&acknowledged[2]));
        assert_eq!(assert_holds(&*log, &acknowledged).await.len(), 4);
    }
}

#[tokio::test]
async fn a_reader_does_not_see_a_record_before_its_sync() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path(), 1 << 20);
    let path = &segments(folder.path())[0];
    let mut reader = log.read_after(0);
    fill(&*log, 1).await;
    reader.next().await.unwrap();

    // Work out on a copy what the file looks like with record 2 synced and record 3 merely written.
    let copy = tempfile::tempdir().unwrap();
    let twin = open(copy.path(), 1 << 20);
    let twin_path = &segments(copy.path())[0];
    fill(&*twin, 2).await;
    let synced = fs::read(twin_path).unwrap();
    fill(&*twin, 1).await;
    let file = fs::File::options().write(true).open(path).unwrap();
    let write_at = |bytes: &[u8], offset| std::os::unix::fs::FileExt::write_all_at(&file, bytes, offset).unwrap();
    write_at(&fs::read(twin_path).unwrap()[HEADER_BYTES..], HEADER_BYTES as u64);
    write_at(&synced[..HEADER_BYTES], 0);
    assert_eq!(reader.next().await.unwrap().position, 2);

    // The power fails, and record 3 never was.
    file.set_len(synced.len() as u64).unwrap();
    assert_eq!(log.append("another".into()).await, Ok(3));
    assert_eq!(reader.next().await.unwrap().payload, "another");
}

/// The holder is played by hand: it writes its record, and even its mark, long after the others have left it behind.
#[tokio::test]
async fn a_frozen_holder_of_the_lock_is_left_behind_and_harms_nothing_when_it_thaws() {
    let (folder, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (log, twin) = (open(folder.path(), 1 << 20), open(copy.path(), 1 << 20));
    let mut acknowledged = fill(&*log, 2).await;
    let mut follower = log.read_after(0);
    let holder = fs::File::options().write(true).open(&segments(folder.path())[0]).unwrap();
    holder.lock().unwrap();
    acknowledged.push(Entry { position: log.append("meanwhile".into()).await.unwrap(), payload: "meanwhile".into() });

    fill(&*twin, 4).await;
    let late = fs::read(&segments(copy.path())[0]).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&holder, &late[8..], 8).unwrap();
    holder.unlock().unwrap();
    let entries = assert_holds(&*open(folder.path(), 1 << 20), &acknowledged).await;
    assert_eq!(entries.len(), 4);
    for entry in entries {
        assert_eq!(follower.next().await, Ok(entry));
    }
}

fn numbered(writer: u32, number: usize) -> Bytes {
    format!("{writer}/{number} ").repeat(1 + number % 7 * 2_000).into()
}

/// The test starts copies of itself as the writers, which print each position that they are given.
#[tokio::test]
async fn writers_may_be_killed_at_any_moment() {
    const FOLDER: &str = "TIDEWATER_TEST_WRITE_TO";
    if let Some(folder) = std::env::var_os(FOLDER) {
        let log = open(folder.as_ref(), 300_000);
        for number in 0.. {
            println!("\nacknowledged {}", insist(&*log, numbered(std::process::id(), number)).await);
        }
    }
    let folder = tempfile::tempdir().unwrap();
    let write_until_killed = |records: usize| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["writers_may_be_killed", "--nocapture"]).env(FOLDER, folder.path()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut entries = Vec::new();
        for position in lines.filter_map(|line| line.strip_prefix("acknowledged ")?.parse().ok()) {
            entries.push(Entry { position, payload: numbered(child.id(), entries.len()) });
            if entries.len() == records {
                child.kill().unwrap();
            }
        }
        assert_eq!(child.wait().unwrap().code(), None, "a writer stopped by itself");
        entries
    };
    let log = open(folder.path(), 300_000);
    let mut follower = log.read_after(0);
    let acknowledged: Vec<Entry> = std::thread::scope(|scope| {
        let writers = [(); 4].map(|()| scope.spawn(|| (1..=25).flat_map(write_until_killed).collect::<Vec<_>>()));
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    for entry in assert_holds(&*log, &acknowledged).await {
        assert!(follower.next().await == Ok(entry));
    }
}

/// Large records keep the writers inside the lock for much of the time, so that many freezes catch one there.
#[tokio::test]
async fn writers_may_be_frozen_at_any_moment() {
    const FOLDER: &str = "TIDEWATER_TEST_WRITE_SLOWLY_TO";
    const SEALS: usize = 12;
    if let Some(folder) = std::env::var_os(FOLDER) {
        let log = open(folder.as_ref(), u64::from(u32::MAX));
        for number in 0.. {
            println!("\nacknowledged {}", insist(&*log, numbered(std::process::id(), number)).await);
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }
    let (folder, outputs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let log = open(folder.path(), u64::from(u32::MAX));
    let mut follower = log.read_after(0);
    let output = |number: usize| outputs.path().join(number.to_string());
    let mut writers = [0, 1, 2].map(|number| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["writers_may_be_frozen", "--nocapture"]).env(FOLDER, folder.path());
        command.stdout(fs::File::create(output(number)).unwrap()).spawn().unwrap()
    });
    // No segment fills up, so each new one is the work of a seal.
    let (began, mut acknowledged) = (std::time::Instant::now(), Vec::new());
    let mut outcome = Ok(());
    for writer in writers.iter().cycle() {
        if segments(folder.path()).len() > SEALS || outcome.is_err() || began.elapsed() > crate::servers::PATIENCE {
            break;
        }
        signal(writer.id(), Signal::STOP);
        // The signal takes a moment to reach every thread.
        for _ in 0..3 {
            let appended = log.append("meanwhile".into()).await;
            outcome = appended.map(|position| acknowledged.push(Entry { position, payload: "meanwhile".into() }));
        }
        signal(writer.id(), Signal::CONT);
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    }
    for (number, writer) in writers.iter_mut().enumerate() {
        writer.kill().unwrap();
        assert_eq!(writer.wait().unwrap().code(), None, "a writer stopped by itself");
        let printed = fs::read_to_string(output(number)).unwrap();
        let positions = printed.lines().filter_map(|line| line.strip_prefix("acknowledged ")?.parse().ok());
        let entry = |(number, position)| Entry { position, payload: numbered(writer.id(), number) };
        acknowledged.extend(positions.enumerate().map(entry));
    }
    assert_eq!((outcome, segments(folder.path()).len() > SEALS), (Ok(()), true));
    for entry in assert_holds(&*log, &acknowledged).await {
        assert!(follower.next().await == Ok(entry));
    }
}

#[tokio::test]
async fn a_damaged_header_stops_only_the_readers_of_its_segment_and_is_trimmed_away() {
    for damaged in 0..6 {
        let folder = tempfile::tempdir().unwrap();
        let log = open(folder.path(), 48);
        let entries = fill(&*log, 14).await;
        let (paths, first) = (segments(folder.path()), 2 * damaged);
        assert_eq!(paths.len(), 7);
        edit(&paths[damaged], |bytes| bytes[..HEADER_BYTES].fill(0));
        for (index, entry) in entries.iter().enumerate() {
            let outcome = log.read_after(entry.position - 1).next().await;
            if (first..first + 2).contains(&index) {
                assert!(outcome.unwrap_err().to_string().contains("its header is damaged"));
            } else {
                assert_eq!(outcome.as_ref(), Ok(entry), "with segment {damaged} damaged");
            }
        }
        log.trim_before(first as u64 + 2).await.unwrap();
        assert!(paths[damaged].exists(), "its last record is still wanted");
        log.trim_before(14).await.unwrap();
        assert_eq!(segments(folder.path()), paths[6..]);
    }
}

#[tokio::test]
async fn an_emptied_folder_is_not_taken_for_a_trimmed_log() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path(), 50);
    fill(&*log, 1).await;
    fs::remove_file(&segments(folder.path())[0]).unwrap();
    let outcome = log.read_after(0).next().await;
    assert!(matches!(outcome, Err(LogError::Untrustworthy(_))), "{outcome:?}");
}

#[tokio::test]
async fn damage_stops_only_the_readers_that_want_the_damaged_record() {
    let folder = tempfile::tempdir().unwrap();
    let entries = fill(&*open(folder.path(), 1 << 20), 9).await;
    let segment = segments(folder.path()).pop().unwrap();
    let sound = fs::read(&segment).unwrap();
    let record_bytes = (sound.len() - HEADER_BYTES) / entries.len();
    let third = HEADER_BYTES + 2 * record_bytes;
    // Two bits of each byte of the third record, its length included, and then all of it and half of the next.
    let flips = (third..third + record_bytes).filter(|&at| !is_in_locator(at)).map(|at| (at..at + 1, sound[at] ^ 3));
    for (range, byte) in flips.chain([(third..third + record_bytes * 3 / 2, 0)]) {
        fs::write(&segment, &sound).unwrap();
        edit(&segment, |bytes| bytes[range].fill(byte));
        let log = open(folder.path(), 1 << 20);
        for after in [4, 8] {
            let mut reader = log.read_after(after);
            for entry in &entries[after as usize..] {
                assert_eq!(reader.next().await.as_ref(), Ok(entry));
            }
        }
        assert!(matches!(log.read_after(2).next().await, Err(LogError::Untrustworthy(_))));
        assert!(complaint(&*log, 9).await.contains("record 3 is damaged"));
        let mut at_the_end = log.read_after(9);
        log.append("one more".into()).await.unwrap();
        assert_eq!(at_the_end.next().await.unwrap().payload, "one more");
    }
}

#[tokio::test]
async fn a_mirrored_log_is_read_and_written_through_damage_to_either_file_but_not_to_both() {
    let records = ["first", "second", "third"].map(|text| Bytes::from(text.repeat(20)));
    for (damaged, is_readable) in [(&["log"][..], true), (&["mirror"], true), (&["log", "mirror"], false)] {
        for bytes in [8..24, 60..80, 100..300] {
            let folder = tempfile::tempdir().unwrap();
            let open = || FolderLog::mirrored(folder.path(), &Handle::current()).unwrap();
            for record in &records {
                open().append(record.clone()).await.unwrap();
            }
            for extension in damaged {
                let path = folder.path().join(format!("{:020}.{extension}", 1));
                let mut contents = fs::read(&path).unwrap();
                contents[bytes.clone()].fill(0xA5);
                fs::write(path, contents).unwrap();
            }
            if !is_readable {
                assert!(matches!(open().read_after(0).next().await, Err(LogError::Untrustworthy(_))));
                continue;
            }
            assert_eq!(open().append("fourth".into()).await, Ok(4));
            let mut reader = open().read_after(0);
            for record in records.iter().chain([&"fourth".into()]) {
                assert_eq!(reader.next().await.unwrap().payload, record, "{damaged:?} at {bytes:?}");
            }
        }
    }
}
