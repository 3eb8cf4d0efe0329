mod blocks;
mod call_fields;
mod conventions;
mod exports;
mod files;
mod numbers;
mod parquet_types;
mod partitions;
mod selections;
mod times;
mod topics;

use std::io::Write;
use std::sync::Arc;

use ::parquet::data_type::{ByteArrayType, DoubleType, Int64Type};
use ::parquet::file::writer::SerializedFileWriter;
use ::parquet::schema::parser::parse_message_type;
use flate2::write::GzEncoder;
use tempfile::NamedTempFile;
use tidewater_model::Edge;

use super::*;

const CSV: &str = "src,dst,weight,time\n18446744073709551615,447700900123,5,7\n3,4,6,8\n";
const CALLS: [Edge; 2] =
    [Edge { src: u64::MAX, dst: 447_700_900_123, weight: 5, time: 7 }, Edge { src: 3, dst: 4, weight: 6, time: 8 }];

fn file_of(bytes: impl AsRef<[u8]>) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(bytes.as_ref()).unwrap();
    file
}

fn rows(bytes: impl AsRef<[u8]>) -> Result<Vec<Row>, Error> {
    let mut file = CallFile::open(file_of(bytes).path(), &Mapping::default(), &Layout::default())?;
    std::iter::from_fn(|| file.next_row().transpose()).collect()
}

/// The calls of a file, or else the first thing that is wrong with it.
fn calls_in(bytes: impl AsRef<[u8]>, mapping: &Mapping, layout: &Layout) -> Result<Vec<Edge>, String> {
    let saved = file_of(bytes);
    let mut file = CallFile::open(saved.path(), mapping, layout).map_err(|error| error.to_string())?;
    let call = |row: Result<Row, Error>| row.map_err(|error| error.to_string())?.call.map_err(|flaw| flaw.to_string());
    std::iter::from_fn(|| file.next_row().transpose()).map(call).collect()
}

fn list(text: &str) -> Result<Vec<u64>, String> {
    let listed = read_numbers(file_of(text).path(), Numbering::Ids, None).map_err(|error| error.to_string())?;
    Ok(listed.numbers.iter().map(|line| line.reading.by_rule.unwrap()).collect())
}

fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

/// The two calls, in types that other tools like to write. The first `dst` is left out unless `is_whole`.
fn parquet(is_whole: bool) -> Vec<u8> {
    let schema =
        "message calls { required int64 time (timestamp(millis, true)); required int64 src (integer(64, false));
                  optional binary dst (string); required double weight; }";
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for values in [[7_900, 8_000], [-1, 3]] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&values, None, None).unwrap();
        column.close().unwrap();
    }
    let mut column = group.next_column().unwrap().unwrap();
    let callees = &["+44 7700 900123".into(), "4".into()][usize::from(!is_whole)..];
    column.typed::<ByteArrayType>().write_batch(callees, Some(&[is_whole.into(), 1]), None).unwrap();
    column.close().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<DoubleType>().write_batch(&[5.0, 6.0], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    writer.into_inner().unwrap()
}

/// One row of whole numbers, each with its column's name and annotation.
fn parquet_of<'a>(cells: impl IntoIterator<Item = (&'a str, &'a str, i64)>) -> Vec<u8> {
    let cells = Vec::from_iter(cells);
    let columns = String::from_iter(cells.iter().map(|(name, kind, _)| format!("required int64 {name} {kind};")));
    let schema = Arc::new(parse_message_type(&format!("message calls {{ {columns} }}")).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for (_, _, value) in cells {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&[value], None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn the_same_calls_are_read_from_every_format() {
    let json = r#"{"src": 18446744073709551615, "dst": "+447700900123", "weight": 5, "time": "1970-01-01T00:00:07Z"}
                  {"time": 8.5, "src": "3", "dst": 4, "weight": 6, "cell": [1]}"#;
    let spreadsheet = "\u{feff}\"Time\";Note;SRC;dst;weight\r\n7;\"a;\"\"b\"\"\";18446744073709551615;447700900123;5\r\n\
                       \r\n 8 ;6\" mast; \"3\" ;4;6\r\n";
    let hinted = format!("sep=,\r\n{CSV}");
    for bytes in [CSV.into(), hinted.into(), gzip(CSV), json.into(), gzip(json), spreadsheet.into(), parquet(true)] {
        let rows = rows(&bytes).unwrap();
        assert!(rows.iter().all(|row| !row.is_unfinished));
        assert_eq!(Vec::from_iter(rows.into_iter().map(|row| row.call)), CALLS.map(Ok));
    }
}

#[test]
fn a_bad_row_names_its_line_and_field_and_spoils_no_other() {
    for (line, expected) in [
        ("1,2,-1,9,x", "`weight` is not a number of calls"),
        ("1,2,0,9,x", "--ignore-weights"),
        ("1,two,1,9,x", "`dst` is not a whole number"),
        ("07700900123,2,1,9,x", "--region"),
        ("1,2,1,9", "4 columns, not 5"),
        ("1,2,1,,x", "no `time`"),
        ("1,2,1,1700000000000,x", "--milliseconds"),
        ("1,2,1,2024-05-01 12:00:00,x", "--utc-offset"),
        ("1,2,1,9,\"Old Mill", "opens its field 5"),
        ("1,2,1,9,\"Old\" Mill", "opens its field 5"),
        ("1,2,1,9,x\r5,6,1,9,x", "one line"),
    ] {
        let rows = rows(format!("src,dst,weight,time,cell\n{line}\n3,4,6,8,x\n3,4,6,8,mast 6\"\n")).unwrap();
        let flaw = rows[0].call.as_ref().unwrap_err().to_string();
        assert!(flaw.contains(expected), "{line}: {flaw}");
        assert_eq!((rows.len(), rows[0].place, &rows[1].call), (3, Place::Line(2), &Ok(CALLS[1])));
    }
    let rows = rows(parquet(false)).unwrap();
    assert_eq!((rows[0].place, &rows[0].call), (Place::Row(1), &Err(Flaw::Missing("dst".into()))));
    assert_eq!(rows[1].call, Ok(CALLS[1]));
}

#[test]
fn a_file_that_cannot_be_read_whole_is_an_error() {
    for (bytes, expected) in [
        (b"1,2,3,4\n".to_vec(), "--csv"),
        (b"from,to,time\n1,2,3\n".to_vec(), "no column `src` among from, to"),
        (b"src,dst\n".to_vec(), "no column `time`"),
        (b"src,dst,time,dst\n".to_vec(), "more than one"),
        (b"src,dst,time,cell\r1,2,3,4\n".to_vec(), "line 1: it is not one line"),
        (b"s\0r\0c\0".to_vec(), "UTF-16"),
        ([CSV.as_bytes(), &[b'1'; 2 << 20]].concat(), "line 4"),
        (br#"[{"src": 1}]"#.to_vec(), "one object a line"),
        (Vec::new(), "empty"),
        (parquet(true)[..60].to_vec(), "Parquet"),
    ] {
        let error = rows(&bytes).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    assert!(rows(gzip(CSV).split_last().unwrap().1).is_err());
}

#[test]
fn a_half_written_line_is_marked_and_its_rest_is_never_read_as_a_row() {
    let mut growing = file_of("time,src,dst\n7,1,2\n7,1,44");
    let mut file = CallFile::open(growing.path(), &Mapping::default(), &Layout::default()).unwrap();
    assert_eq!([(); 2].map(|()| file.next_row().unwrap().unwrap().is_unfinished), [false, true]);
    growing.write_all(b"77\n7,1,2\n").unwrap();
    assert_eq!(file.next_row().unwrap(), None);
    assert!(rows(r#"{"src": 1, "time": 7, "dst": 44"#).unwrap()[0].is_unfinished);
}

#[test]
fn a_subscriber_is_one_vertex_however_the_number_is_written() {
    let parse = |region: &str, text: &str| region.parse::<Numbering>().unwrap().parse(text.as_bytes(), None).ok();
    let ways =
        "07400 123456|+44 (0)7400 123456|00447400123456|447400123456|7400123456|447400123456.0|tel:+44-7400-123456";
    ways.split('|').for_each(|text| assert_eq!(parse("gb", text), Some(447_400_123_456), "{text}"));
    assert_eq!(parse("US", "011 44 7400 123456"), Some(447_400_123_456));
    assert_eq!(parse("FR", "447400123456"), Some(447_400_123_456));
    assert_eq!(parse("GB", "14155552671"), parse("US", "(415) 555-2671"));
    // Italy's numbers keep their zero.
    assert_eq!(parse("IT", "06 1234 5678"), Some(390_612_345_678));
    for text in ["999", "4.47401E+11", "740012345.6", "anonymous", "0800 FLOWERS", "+44 7400"] {
        assert_eq!(parse("GB", text), None, "{text}");
    }
    assert_eq!(["0", "007", "+447400123456"].map(|text| parse("none", text)), [0, 7, 447_400_123_456].map(Some));
    assert_eq!(Numbering::Ids.parse(b"0", None), Ok(0));
    assert!(["XX", "Britain", ""].iter().all(|name| name.parse::<Numbering>().is_err()));
}

#[test]
fn a_list_of_numbers_loses_none_silently() {
    let read = list;
    for text in ["sep=,\nid\n7\n8\n", "subscriber\r\n7\r\n\r\n 8\n", "\u{feff}7\n8", "\u{feff}\"id\"\n\"7\"\n8\n"] {
        assert_eq!(read(text).unwrap(), [7, 8]);
    }
    assert!(read("7x\n8\n").unwrap_err().starts_with("line 1"));
    assert!(read("id\n7\nid\n").unwrap_err().starts_with("line 3"));
    assert!(read("id\n7\n8,9\n").unwrap_err().starts_with("line 3"));
}

fn json(mapping: Mapping) -> Decoder {
    Decoder::new(mapping, Encoding::Json).unwrap()
}

fn csv(mapping: Mapping) -> Result<Decoder, Error> {
    Decoder::new(mapping, Encoding::csv(["note", "dst", "src", "weight"]))
}

#[test]
fn fields_are_found_and_defaults_filled_in() {
    let (plain, csv) = (json(Mapping::default()), csv(Mapping::default()).unwrap());
    let time_format = TimeFormat {
        unit: Some(TimeUnit::Milliseconds),
        zone: Zone::at_offset("+01:00").ok(),
        epoch: Some(Epoch::Utc),
        pattern: None,
    };
    let nested = json(Mapping { src: "from.number".into(), time_format, ..Mapping::default() });
    let unweighted = json(Mapping { weight: Weight::Ignored, ..Mapping::default() });
    for (decoder, record, (src, dst, weight, time)) in [
        (&plain, r#"{"src": 18446744073709551615, "dst": "+447700900123"}"#, (u64::MAX, 447_700_900_123, 1, 7)),
        (&plain, r#"{"src": 1, "dst": 2, "weight": 3, "time": "1970-01-01T01:01:00.9+01:00"}"#, (1, 2, 3, 60)),
        (&nested, r#"{"from": {"number": 1}, "dst": 2, "weight": null, "time": 9999}"#, (1, 2, 1, 9)),
        (&nested, r#"{"from": {"number": 1}, "dst": 2, "time": "1970-01-01 01:01:00"}"#, (1, 2, 1, 60)),
        (&unweighted, r#"{"src": 1, "dst": 2, "weight": -1}"#, (1, 2, 1, 7)),
        (&csv, "\"a,\nb\",2, 1,4\r\n", (1, 2, 4, 7)),
        (&csv, ",2,1,", (1, 2, 1, 7)),
    ] {
        assert_eq!(decoder.call(record.as_bytes(), Some(7)), Ok(Edge { src, dst, weight, time }), "{record}");
    }
}

#[test]
fn a_flaw_is_named_without_quoting_the_record() {
    let (plain, columns) = (json(Mapping::default()), csv(Mapping::default()).unwrap());
    let misspelt = json(Mapping { weight: Weight::Field("cuont".into()), ..Mapping::default() });
    for (decoder, record, expected) in [
        (&plain, "", "not a JSON object"),
        (&plain, "[555]", "not a JSON object"),
        (&plain, r#"{"src": 555}"#, "no `dst`"),
        (&plain, r#"{"src": 555.5, "dst": 2}"#, "`src` is not a whole number"),
        (&plain, r#"{"src": 555, "dst": 18446744073709551616}"#, "`dst` is not a whole number"),
        (&plain, r#"{"src": 555, "dst": 2, "weight": 0}"#, "`weight` is not"),
        (&plain, r#"{"src": 555, "dst": 2, "time": 1700000000000}"#, "Unix seconds"),
        (&plain, r#"{"src": 555, "dst": 2, "time": 20587}"#, "days since 1970"),
        (&plain, r#"{"src": 555, "dst": 2}"#, "no `time`"),
        (&misspelt, r#"{"src": 555, "dst": 2, "count": 3}"#, "no `cuont`"),
        (&columns, "a,555,1", "3 columns, not 4"),
        (&columns, "a,555,1,1\na,555,1,1", "one line"),
    ] {
        let flaw = decoder.call(record.as_bytes(), None).unwrap_err().to_string();
        assert!(flaw.contains(expected) && !flaw.contains("555"), "{record}: {flaw}");
    }
    let misspelt = csv(Mapping { time: Some("when".into()), ..Mapping::default() });
    assert!(misspelt.unwrap_err().to_string().contains("no column `when`"));
}

#[test]
fn a_field_that_a_record_has_twice_is_not_guessed() {
    let nested = json(Mapping { src: "from.number".into(), ..Mapping::default() });
    for (record, field) in [
        (r#"{"from": {"number": 1}, "dst": 2, "dst": 3}"#, "dst"),
        (r#"{"from": {"number": 1}, "dst": 2, "\u0064st": 3}"#, "dst"),
        (r#"{"from": {"number": 1}, "dst": 2, "weight": 5, "weight": null}"#, "weight"),
        (r#"{"time": 8, "from": {"number": 1}, "dst": 2, "time": 9}"#, "time"),
        (r#"{"from": {"number": 1, "number": 3}, "dst": 2}"#, "from.number"),
        (r#"{"from": {"number": 1}, "from": {"number": 3}, "dst": 2}"#, "from.number"),
        (r#"{"from": {"number": 1}, "from.number": 3, "dst": 2}"#, "from.number"),
    ] {
        let flaw = nested.call(record.as_bytes(), Some(7)).expect_err(record);
        assert_eq!(flaw.to_string(), format!("it has more than one `{field}`"));
        assert_eq!(flaw.field(), Some(field));
    }
    for record in [
        r#"{"from": {"number": 1, "cell": 4, "cell": 5}, "dst": 2, "note": 1, "note": {"dst": 3}}"#,
        r#"{"from": "mast", "from.number": 1, "dst": 2}"#,
    ] {
        assert_eq!(nested.call(record.as_bytes(), Some(7)), Ok(Edge { src: 1, dst: 2, weight: 1, time: 7 }));
    }
}

#[test]
fn columns_that_differ_only_in_case_are_refused_until_one_is_renamed() {
    for header in ["src,dst,SRC,time", "SRC,dst,src,time", "Src,dst,SRC,time", "src,dst,Time,time"] {
        let error = rows(format!("{header}\n1,2,3,7\n")).expect_err(header).to_string();
        assert!(error.contains("more than one column") && error.contains("rename"), "{error}");
    }
    let renamed = rows("src,dst,note,time,NOTE\n1,2,3,7,4\n").unwrap();
    assert_eq!(renamed[0].call, Ok(Edge { src: 1, dst: 2, weight: 1, time: 7 }));
}

#[test]
fn times_are_read_as_switches_and_databases_write_them_and_never_guessed() {
    const NINE_THIRTY: u32 = 1_772_357_400;
    let read = |pattern: Option<&str>, text: &str| {
        let pattern = pattern.map(|pattern| pattern.parse().unwrap());
        let time_format = TimeFormat { pattern, zone: Zone::at_offset("+01:00").ok(), ..TimeFormat::default() };
        let record = format!(r#"{{"src": 1, "dst": 2, "time": {text}}}"#);
        json(Mapping { time_format, ..Mapping::default() }).call(record.as_bytes(), None).ok().map(|call| call.time)
    };
    for (pattern, text) in [
        (None, r#""2026-03-01 09:30:00+00""#),
        (None, r#""2026-03-01 04:30:00.5 -0500""#),
        (None, r#""2026-03-01 09:30:00 UTC""#),
        (None, r#""2026-03-01 10:30""#),
        (Some("%d/%m/%Y %H:%M:%S"), r#""01/03/2026 10:30:00""#),
        (Some("%m/%d/%y %I:%M %p %z"), r#""03/01/26 11:30 AM +0200""#),
        (Some("%Y%m%d%H%M%S"), "20260301103000"),
        (Some("%Y%m%d%H%M%S"), r#""20260301103000""#),
    ] {
        assert_eq!(read(pattern, text), Some(NINE_THIRTY), "{text}");
    }
    assert_eq!(read(Some("%Y%m%d"), "20260301"), Some(NINE_THIRTY - 10 * 3600 - 1800));
    for (pattern, text) in [
        (None, r#""01/03/2026 10:30:00""#),
        (None, r#""2026-03-01 09:30:00 CET""#),
        (Some("%d/%m/%Y %H:%M:%S"), "1772357400"),
        (Some("%d/%m/%Y %I:%M"), r#""01/03/2026 10:30""#),
    ] {
        assert_eq!(read(pattern, text), None, "{text}");
    }
}

#[test]
fn a_records_own_id_is_the_same_in_every_format_and_must_be_there() {
    let mapping = Mapping { id: Some("weight".into()), weight: Weight::Ignored, ..Mapping::default() };
    let last_row = |bytes: &[u8]| {
        let mut file = CallFile::open(file_of(bytes).path(), &mapping, &Layout::default()).unwrap();
        std::iter::from_fn(|| file.next_row().unwrap()).last().unwrap()
    };
    let json = br#"{"src": 3, "dst": 4, "time": 8, "weight": 6}"#;
    for bytes in [CSV.as_bytes(), json, &parquet(true)] {
        assert_eq!(last_row(bytes).id, Some(6));
    }
    assert_eq!(
        last_row(b"src,dst,time,weight\n1,2,3, a-7 \n").id,
        Some(xxhash_rust::xxh3::xxh3_128(b"a-7") | 1 << 127)
    );
    assert_eq!(last_row(b"src,dst,time,weight\n1,2,3,\n").call, Err(Flaw::Missing("weight".into())));
}
