//! Reading files. Sending them is tested against a real cluster.

use std::io::Write;
use std::sync::Arc;

use ::parquet::data_type::{Int32Type, Int64Type};
use ::parquet::file::writer::SerializedFileWriter;
use ::parquet::schema::parser::parse_message_type;
use flate2::write::GzEncoder;
use tempfile::NamedTempFile;
use tidewater_model::{BATCH_UPDATES_MAX, Edge, Source};

use super::*;

const RULES: Rules = Rules { ignore_weights: false, time_max: None, bulk: false, may_differ: false };

fn file_of(bytes: &[u8]) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    file
}

fn read(bytes: &[u8], rules: Rules) -> Result<Vec<(Source, Vec<Edge>)>, String> {
    read_after(&mut Vec::new(), bytes, rules)
}

fn checked(file: &NamedTempFile, rules: Rules, imported: &mut Vec<Version>) -> Result<CheckedFile> {
    let family = family_of(file.path(), rules)?.unwrap();
    CheckedFile::check(file.path().into(), rules, family, imported, &ProgressBar::hidden())
}

fn read_after(imported: &mut Vec<Version>, bytes: &[u8], rules: Rules) -> Result<Vec<(Source, Vec<Edge>)>, String> {
    let file = file_of(bytes);
    let checked = checked(&file, rules, imported);
    let mut blocks = Vec::new();
    let deliver = |block: Block| {
        blocks.push((block.source, block.edges));
        Ok(())
    };
    checked.and_then(|checked| checked.read_again(deliver)).map_err(|error| format!("{error:#}"))?;
    Ok(blocks)
}

/// Two rows, in types that other tools like to write. The second `dst` is left out unless `whole`.
fn parquet(whole: bool) -> Vec<u8> {
    let schema =
        "message calls { required int64 time (timestamp(millis, true)); required int64 src (integer(64, false));
                  optional int64 dst; required int32 weight; }";
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let levels = [1, whole.into()];
    for (values, levels) in [([7_900, 8_000], None), ([-1, 3], None), ([2, 4], Some(&levels[..]))] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&values, levels, None).unwrap();
        column.close().unwrap();
    }
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int32Type>().write_batch(&[5, 6], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    writer.into_inner().unwrap()
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

const CSV: &[u8] = b"src,dst,weight,time\n18446744073709551615,2,5,7\n3,4,6,8\n";

#[test]
fn the_same_rows_get_the_same_ids_in_any_format() {
    let blocks = read(CSV, RULES).unwrap();
    assert_eq!(blocks[0].1[0], Edge { src: u64::MAX, dst: 2, weight: 5, time: 7 });
    assert_eq!(read(&gzip(CSV), RULES).unwrap(), blocks);
    assert_eq!(read(&parquet(true), RULES).unwrap(), blocks);
    assert_ne!(read(&[CSV, b"1,2,3,4"].concat(), RULES).unwrap()[0].0, blocks[0].0);
}

#[test]
fn a_grown_file_keeps_the_ids_of_its_old_rows_and_a_changed_one_is_refused() {
    let mut imported = Vec::new();
    let mut import = |more: &str, rules| read_after(&mut imported, &[CSV, more.as_bytes()].concat(), rules);
    let first = import("", RULES).unwrap();
    let second = import("1,2,3,4\n5,6,7,8\n", Rules { bulk: true, ..RULES }).unwrap();
    let third = import("1,2,3,4\n5,6,7,8\n1,2,3,4\n", RULES).unwrap();
    assert_eq!((&second[..1], &third[..2], third.len()), (&first[..], &second[..], 3));
    assert_eq!(Version::of(&third[2].0).unwrap().rows, 5);
    assert_eq!(import("", RULES).unwrap(), first);
    for changed in ["1,2,3,4\n", "1,2,3,4\n5,6,7,9\n1,2,3,4\n1,1,1,1\n"] {
        assert!(import(changed, RULES).unwrap_err().contains("begins like a file of 4 rows"));
    }
    assert_eq!(import("9,9,9,9\n", Rules { may_differ: true, ..RULES }).unwrap()[..1], first);
}

#[test]
fn a_bad_file_is_refused_with_the_place_and_the_remedy() {
    let with_line = |line: &str| [CSV, line.as_bytes()].concat();
    for (bytes, expected) in [
        (with_line("1,2,-1,9"), "line 4: `weight` is -1"),
        (with_line("1,2,0,9"), "--ignore-weights"),
        (with_line("1,two,1,9"), "line 4: `dst` is \"two\""),
        (with_line("1,2,1"), "line 4: it has 3 fields"),
        (with_line("1,2,1,1700000000000"), "not milliseconds"),
        (with_line("1,2,1,101"), "line 4: `time` is 101"),
        (b"1,2,3,4\n".to_vec(), "no column `src`"),
        (Vec::new(), "no column `src`"),
        (parquet(false), "row 2: `dst` is missing"),
        (parquet(true)[..60].to_vec(), "Parquet"),
    ] {
        let error = read(&bytes, Rules { time_max: Some(100), ..RULES }).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    assert!(read(gzip(CSV).split_last().unwrap().1, RULES).is_err());
    assert_eq!(read(&with_line("1,2,-1,9"), Rules { ignore_weights: true, ..RULES }).unwrap()[0].1[2].weight, 1);
}

#[test]
fn nothing_is_sent_from_a_part_that_changed_after_the_check() {
    let text = format!("src,dst,weight,time\n{}", "1,2,3,4\n".repeat(BATCH_UPDATES_MAX + 1));
    let (grown, edited) = (format!("{text}5,6,7,8\n"), format!("{}5\n", text.strip_suffix("4\n").unwrap()));
    for (changed, unchanged_rows) in [(grown, BATCH_UPDATES_MAX + 1), (edited, BATCH_UPDATES_MAX)] {
        let file = file_of(text.as_bytes());
        let checked = checked(&file, RULES, &mut Vec::new()).unwrap();
        std::fs::write(file.path(), changed).unwrap();
        let mut sent = 0;
        let outcome = checked.read_again(|block| {
            sent += block.edges.len();
            Ok(())
        });
        assert!(outcome.is_err());
        assert_eq!(sent, unchanged_rows);
    }
}
