//! What crashes and damage may have left of a folder log. The binary's tests convert folders that the releases wrote.

use std::fs;
use std::ops::RangeInclusive;

use futures::executor::block_on;
use tempfile::TempDir;

use super::segment::{HEADER_BYTES, encode};
use super::*;

fn record(position: Position) -> Bytes {
    format!("record {position}").into()
}

/// A segment whose mark is after all of these records but the `unmarked` last.
fn holding(positions: RangeInclusive<Position>, unmarked: u64) -> Vec<u8> {
    let payloads = Vec::from_iter(positions.clone().map(record));
    encode(positions.start() - 1, &payloads, payloads.len() as u64 - unmarked)
}

/// The first and the last position of the log that these files make, once every record has been found right.
fn read(files: &[(u64, &str, &[u8])]) -> Result<(Position, Position), LogError> {
    let folder = TempDir::new().unwrap();
    for (number, extension, bytes) in files {
        fs::write(folder.path().join(format!("{number:020}.{extension}")), bytes).unwrap();
    }
    let (end, mut first) = (block_on(FolderLog(folder.path().into()).end_hint())?, 1);
    for position in 1..=end {
        match (FolderCursor { folder: folder.path().into(), delivered: position - 1 }).fetch() {
            Err(LogError::Trimmed(_)) if first == position => first += 1,
            entries => {
                let entries = entries?;
                assert!(entries[0].position == position && entries.iter().all(|it| it.payload == record(it.position)));
            }
        }
    }
    Ok((first, end))
}

#[test]
fn a_flipped_bit_anywhere_costs_no_record_and_any_other_changed_byte_is_noticed() {
    for harmed in 0..2 {
        for index in 0..holding(1..=3, 0).len() {
            let with = |flipped: u8| {
                let mut files = [holding(1..=3, 0), holding(4..=6, 0)];
                files[harmed][index] ^= flipped;
                read(&[(1, "log", &files[0]), (2, "log", &files[1])])
            };
            assert_eq!(with(1 << (index % 8)), Ok((1, 6)));
            // A sound record has no need of its locator.
            let is_in_locator = index.checked_sub(HEADER_BYTES).is_some_and(|offset| (12..16).contains(&(offset % 24)));
            assert_eq!(with(6).ok(), is_in_locator.then_some((1, 6)), "byte {index} of file {harmed}");
        }
    }
}

#[test]
fn lost_records_are_noticed() {
    let [first, second, third] = [1..=3, 4..=6, 7..=8].map(|positions| holding(positions, 0));
    let complaint = |files: &[(u64, &str, &[u8])]| read(files).unwrap_err().to_string();
    assert!(complaint(&[(1, "log", &first), (3, "log", &third)]).contains("record 4 is"));
    assert!(complaint(&[(1, "log", &first), (2, "log", &second[..second.len() - 1])]).contains("record 6 is"));
    assert_eq!(read(&[(2, "log", &second), (3, "log", &third)]), Ok((4, 8)));
}

/// The disk may hold a mark that is one sync old, and any part of a record that was being written.
#[test]
fn a_power_cut_loses_nothing_acknowledged() {
    let whole = holding(1..=4, 2);
    for length in holding(1..=3, 0).len()..whole.len() {
        assert_eq!(read(&[(1, "log", &whole[..length])]), Ok((1, 3)));
    }
}

#[test]
fn what_a_frozen_writer_wrote_when_it_thawed_counts_for_nothing() {
    let mut sealed = encode(0, &[record(1), record(2), "late".into()], 3);
    sealed[7] = b'!';
    assert_eq!(read(&[(1, "log", &sealed), (2, "log", &holding(3..=4, 0))]), Ok((1, 4)));
    assert_eq!(read(&[(2, "log", &encode(2, &[], 0)), (5, "log", &holding(8..=9, 0))]), Ok((8, 9)));
}

#[test]
fn any_harm_to_a_segment_or_its_mirror_loses_nothing_but_the_same_to_both_is_noticed() {
    let harms: [fn(&mut Vec<u8>); 5] = [
        |bytes| bytes.truncate(bytes.len() - 10),
        |bytes| bytes.truncate(bytes.len() / 2),
        Vec::clear,
        |bytes| bytes[90..130].fill(0),
        |bytes| bytes[..HEADER_BYTES].fill(0),
    ];
    let sound = holding(1..=5, 0);
    for harm in harms {
        let mut harmed = sound.clone();
        harm(&mut harmed);
        assert_eq!(read(&[(1, "log", &harmed), (1, "mirror", &sound)]), Ok((1, 5)));
        assert_eq!(read(&[(1, "log", &sound), (1, "mirror", &harmed)]), Ok((1, 5)));
        assert!(read(&[(1, "log", &harmed), (1, "mirror", &harmed)]).is_err());
    }
    assert_eq!(read(&[(1, "mirror", &sound), (2, "mirror", &encode(4, &[], 0))]), Ok((1, 5)));
}
