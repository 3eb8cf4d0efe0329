//! Control records as they were once written. The control log outlives releases, so each must still read the same.
//!
//! A file holds two lines for each record: its bytes, and what they mean.

use std::fmt::Write;

use super::scenes::every_kind_of_record;
use super::state::{ControlRecord, ControlState, RECORD};
use crate::control::{version_14, version_15, version_16, version_17, version_18};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/control/samples");
const ADVICE: &str = "The layout of control records has changed. Raise its version, and run `cargo test --workspace --lib \
                      write_samples -- --ignored`. If the old version was released, keep its file and a reader of it";
const FROZEN: &str =
    "A type that version 14 shares has changed. Copy its old form into `version_14.rs`, and convert it there";

fn describe(record: &ControlRecord) -> String {
    let bytes = record.encode().iter().fold(String::new(), |mut text, byte| {
        write!(text, "{byte:02x}").unwrap();
        text
    });
    format!("{bytes}\n{record:?}\n")
}

#[test]
fn every_sample_is_read_and_those_of_this_version_are_written_as_they_were() {
    let mut has_own_version = false;
    for file in std::fs::read_dir(FOLDER).unwrap() {
        let text = std::fs::read_to_string(file.unwrap().path()).unwrap();
        for [digits, meaning] in Vec::from_iter(text.lines()).as_chunks().0 {
            let byte = |pair: &[u8]| u8::from_str_radix(str::from_utf8(pair).unwrap(), 16).unwrap();
            let bytes = Vec::from_iter(digits.as_bytes().chunks(2).map(byte));
            if bytes[RECORD.tag.len()] == version_14::VERSION {
                let old = RECORD.at_version(version_14::VERSION).decode::<version_14::ControlRecord>(&bytes);
                assert_eq!(old.map(|old| format!("{old:?}")).as_deref(), Ok(*meaning), "{FROZEN}");
            }
            let record = ControlRecord::decode(&bytes).unwrap_or_else(|error| panic!("{error}. {ADVICE}"));
            for (version, first_added) in [
                (version_15::VERSION, ", renumbered_epoch"),
                (version_16::VERSION, ", dates"),
                (version_17::VERSION, ", rules"),
                (version_18::VERSION, ", undos"),
            ] {
                if bytes[RECORD.tag.len()] == version {
                    let blank = format!("{:?}", ControlState::default());
                    let added = &blank[blank.find(first_added).unwrap()..];
                    assert_eq!(format!("{record:?}").replace(added, " }"), *meaning);
                }
            }
            if bytes[RECORD.tag.len()] == RECORD.version {
                assert!(describe(&record) == format!("{digits}\n{meaning}\n"), "{ADVICE}: {record:?}");
                has_own_version = true;
            }
        }
    }
    assert!(has_own_version, "{ADVICE}");
}

#[test]
#[ignore = "it writes the samples of a new version"]
fn write_samples() {
    let text = String::from_iter(every_kind_of_record().iter().map(describe));
    std::fs::write(format!("{FOLDER}/{}.txt", RECORD.version), text).unwrap();
}
