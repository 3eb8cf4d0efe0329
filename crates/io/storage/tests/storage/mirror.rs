//! Whatever befalls one of a mirrored log's two files is mended, so that the other may be harmed next.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use tidewater_host::Log;
use tidewater_storage::FolderLog;
use tokio::runtime::Handle;

const HARMS: [&str; 6] = ["its end cut off", "halved", "emptied", "a hole", "no header", "deleted"];

fn inflict(harm: &str, folder: &Path, extension: &str) {
    let path = folder.join(format!("{:020}.{extension}", 1));
    let mut bytes = fs::read(&path).unwrap();
    match harm {
        "its end cut off" => bytes.truncate(bytes.len() - 10),
        "halved" => bytes.truncate(bytes.len() / 2),
        "emptied" => bytes.clear(),
        "a hole" => bytes[200..500].fill(0),
        "no header" => bytes[..56].fill(0),
        _ => return fs::remove_file(path).unwrap(),
    }
    fs::write(path, bytes).unwrap();
}

fn record(position: u64) -> Bytes {
    format!("record {position} ").repeat(12).into()
}

async fn filled(folder: &Path) -> FolderLog {
    let log = open(folder);
    for position in 1..=5 {
        log.append(record(position)).await.unwrap();
    }
    log
}

fn open(folder: &Path) -> FolderLog {
    FolderLog::mirrored(folder, &Handle::current()).unwrap()
}

async fn assert_goes_on(log: &FolderLog, next: u64, scene: &str) {
    assert_eq!(log.append(record(next)).await, Ok(next), "{scene}");
    let mut reader = log.read_after(0);
    for position in 1..=next {
        assert_eq!(reader.next().await.map(|entry| entry.payload), Ok(record(position)), "{scene}");
    }
}

#[tokio::test]
async fn any_harm_to_one_file_and_later_any_to_the_other_loses_nothing() {
    for files in [["log", "mirror"], ["mirror", "log"]] {
        for harms in HARMS.into_iter().flat_map(|first| HARMS.map(|second| [first, second])) {
            let folder = tempfile::tempdir().unwrap();
            filled(folder.path()).await;
            for (index, next) in [(0, 6), (1, 7)] {
                inflict(harms[index], folder.path(), files[index]);
                assert_goes_on(&open(folder.path()), next, &format!("{files:?}: {harms:?}")).await;
            }
        }
    }
}

#[tokio::test]
async fn a_writer_goes_on_when_the_first_file_is_cut_short_under_it() {
    for harm in &HARMS[..3] {
        let folder = tempfile::tempdir().unwrap();
        let log = filled(folder.path()).await;
        inflict(harm, folder.path(), "log");
        assert_goes_on(&log, 6, harm).await;
    }
}

#[tokio::test]
async fn a_first_file_that_is_deleted_while_in_use_comes_back_from_its_mirror() {
    let folder = tempfile::tempdir().unwrap();
    let log = FolderLog::mirrored(folder.path(), &Handle::current()).unwrap();
    let mut reader = log.read_after(0);
    for (record, position) in ["first", "second", "third"].into_iter().zip(1..) {
        assert_eq!(log.append(record.into()).await, Ok(position));
        assert_eq!(reader.next().await.unwrap().payload, record);
        fs::remove_file(folder.path().join(format!("{:020}.log", 1))).unwrap();
    }
    assert_eq!(log.read_after(0).next().await.unwrap().payload, "first");
}
