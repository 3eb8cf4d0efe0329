//! The three formats agree on good batches, and no damage to one gets past them or makes them panic.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::json;
use tidewater_model::Record;
use tidewater_model::format::Format;

use super::*;

const CLOCK: Clock = Clock { now: Some(1_700_000_000), has_window: false };
const HEADER: &str = "source,seq,op,src,dst,weight,time\n";

fn id() -> impl Strategy<Value = VertexId> {
    prop_oneof![0..4_u64, any::<u64>(), Just(u64::MAX)]
}

fn change() -> impl Strategy<Value = Change> {
    let edge = (id(), id(), 1..=u32::MAX, any::<Time>());
    prop_oneof![
        edge.prop_map(|(src, dst, weight, time)| Change::Insert(Edge { src, dst, weight, time })),
        (id(), id()).prop_map(|(src, dst)| Change::Expire { src, dst }),
        id().prop_map(Change::Flag),
        id().prop_map(Change::Clear),
        id().prop_map(Change::Unflag),
        id().prop_map(|id| Change::Forget(tidewater_model::Forget::all(id))),
        (id(), any::<Time>()).prop_map(|(id, time)| Change::Forget(tidewater_model::Forget::before(id, time))),
        id().prop_map(|id| Change::Unflag(id).only_if(Some(Mark::Cleared))),
    ]
}

type Row = (String, u64, Change);

fn rows() -> impl Strategy<Value = Vec<Row>> {
    vec(("[ab]|[A-Za-z0-9._:-]{1,64}", id(), change()), 0..8)
}

fn rows_of(batch: &Batch) -> Vec<Row> {
    batch.updates.iter().map(|it| (batch.sources[usize::from(it.source)].to_string(), it.seq, it.change)).collect()
}

/// The same rows as CSV, as JSON and in binary.
fn bodies(rows: &[Row]) -> [(Parser, Vec<u8>); 3] {
    let (mut lines, mut objects, mut batch) = (HEADER.to_string(), Vec::new(), Batch::default());
    for &(ref source, seq, change) in rows {
        let (op, src, dst, weight, time) = match change {
            Change::Insert(edge) => ("insert", edge.src, Some(edge.dst), Some(edge.weight), Some(edge.time)),
            Change::Expire { src, dst } => ("expire", src, Some(dst), None, None),
            Change::Clear(src) => ("clear", src, None, None, None),
            Change::Flag(src) => ("flag", src, None, None, Some(5)),
            Change::Unflag(src) => ("unflag", src, None, None, None),
            Change::MarkIf { id, .. } => ("unflag_if_cleared", id, None, None, None),
            Change::Forget(it) => ("forget", it.id, None, None, it.keeps_later.then_some(it.before)),
        };
        let text = |number: Option<u64>| number.map(|number| number.to_string()).unwrap_or_default();
        let rest = [dst, weight.map(u64::from), time.map(u64::from)].map(text).join(",");
        lines += &format!("{source},{seq},{op},{src},{rest}\r\n");
        objects.push(
            json!({"source": source, "seq": seq, "op": op, "src": src, "dst": dst, "weight": weight, "time": time}),
        );
        batch.updates.push(Update { source: batch.sources.len() as u16, seq, change });
        batch.sources.push(Source::new(source).unwrap());
    }
    [
        (csv::parse, lines.into()),
        (json::parse, json!({ "updates": objects }).to_string().into()),
        (binary::parse, Record::Batch(batch).encode().into()),
    ]
}

/// Whatever is accepted must be something that workers can read.
fn assert_sound(outcome: Result<Batch, Refusal>) {
    match outcome.map(Record::Batch) {
        Ok(record) => assert_eq!(Record::decode(&record.encode()), Ok(record)),
        Err(refusal) => assert!(matches!(refusal.status.as_u16(), 400 | 413 | 422) && !refusal.detail.is_empty()),
    }
}

fn damage() -> impl Strategy<Value = Vec<(Index, usize, Vec<u8>)>> {
    let byte = prop_oneof![any::<u8>(), select(&b"\0\n\r\",-.019:[]{}\\e"[..])];
    vec((any::<Index>(), 0..4_usize, vec(byte, 0..4)), 1..4)
}

fn damaged(mut body: Vec<u8>, damage: &[(Index, usize, Vec<u8>)]) -> Vec<u8> {
    for (place, removed, added) in damage {
        let start = place.index(body.len() + 1);
        body.splice(start..(start + removed).min(body.len()), added.iter().copied());
    }
    body
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn every_format_gives_back_what_was_sent(rows in rows()) {
        for (parse, body) in bodies(&rows) {
            prop_assert_eq!(&rows_of(&parse(&body, CLOCK, &mut Subscribers::default()).unwrap()), &rows);
        }
    }

    #[test]
    fn a_damaged_body_is_refused_or_sound(rows in rows(), damage in damage()) {
        for (parse, body) in bodies(&rows) {
            assert_sound(parse(&damaged(body, &damage), CLOCK, &mut Subscribers::default()));
        }
    }

    #[test]
    fn a_damaged_record_with_a_good_checksum_is_refused_or_sound(rows in rows(), damage in damage()) {
        let [.., (parse, body)] = bodies(&rows);
        let envelope = Format { name: "record", tag: *body.first_chunk().unwrap(), version: body[4] };
        let payload = damaged(envelope.open(&body).unwrap().to_vec(), &damage);
        assert_sound(parse(&envelope.seal(0, |bytes| bytes.extend(payload)), CLOCK, &mut Subscribers::default()));
    }
}

#[test]
fn a_refusal_names_the_row_and_the_remedy() {
    for (row, remedy) in [
        ("a,2,flag_if_known,1,,,", "may end in _if_unmarked"),
        ("a,2,insert_if_flagged,1,2,1,0", "the last three"),
        ("a,2,merge,1,2,1,0", "insert, expire, forget, flag, clear or unflag"),
        ("a,2,insert,1,,1,0", "`dst` is missing"),
        ("a,2,insert,-1,2,1,0", "from 0 to 2^64-1"),
        ("a,2,insert,18446744073709551616,2,1,0", "from 0 to"),
        ("a,2,flag,07400123456,,,", "begins with 0"),
        ("a,2,insert,1,2,0,0", "from 1 to 4294967295"),
        ("a,2,insert,1,2,4294967296,0", "from 1 to 4294967295"),
        ("a,2,insert,1,2,1,1700000000000", "not milliseconds"),
        ("a,2,flag,1,2,,", "`dst` does not apply"),
        ("a b,2,flag,1,,,", "1 to 64 characters"),
        ("a,2,insert", "all 7"),
    ] {
        let refusal =
            csv::parse(format!("{HEADER}a,1,flag,1,,,\n{row}").as_bytes(), CLOCK, &mut Subscribers::default())
                .unwrap_err();
        assert!(refusal.row == Some(2) && refusal.detail.contains(remedy), "{row}: {refusal:?}");
    }
    let misspelt = br#"{"updates": [{"source": "a", "seq": 1, "op": "insert", "src": 1, "dst": 2, "wieght": 3}]}"#;
    assert_eq!(json::parse(misspelt, CLOCK, &mut Subscribers::default()).unwrap_err().row, Some(1));
}

#[test]
fn weight_defaults_to_one_and_time_to_now() {
    let batch =
        csv::parse(format!("\u{feff}{HEADER}\"a\",1,insert,1,2,,").as_bytes(), CLOCK, &mut Subscribers::default())
            .unwrap();
    assert_eq!(batch.updates[0].change, Change::Insert(Edge { src: 1, dst: 2, weight: 1, time: CLOCK.now.unwrap() }));
}

#[test]
fn every_format_keeps_to_the_same_limits() {
    let insert = |time| ("a".to_string(), 0, Change::Insert(Edge { src: 1, dst: 2, weight: 1, time }));
    for (count, accepted) in [(BATCH_UPDATES_MAX, true), (BATCH_UPDATES_MAX + 1, false)] {
        for (parse, body) in bodies(&vec![insert(0); count]) {
            assert_eq!(parse(&body, CLOCK, &mut Subscribers::default()).is_ok(), accepted);
        }
    }
    assert!(binary::parse(&Record::Advance(Time::MAX).encode(), CLOCK, &mut Subscribers::default()).is_err());
}

#[test]
fn no_body_with_a_field_twice_is_taken() {
    let update = r#"{"source": "a", "seq": 1, "op": "flag", "src": 1}"#;
    assert!(
        json::parse(format!(r#"{{"updates": [{update}]}}"#).as_bytes(), CLOCK, &mut Subscribers::default()).is_ok()
    );
    for body in [
        format!(r#"{{"updates": [{update}], "updates": []}}"#),
        format!(r#"{{"updates": [{}]}}"#, update.replace('}', r#", "src": 3}"#)),
    ] {
        assert!(json::parse(body.as_bytes(), CLOCK, &mut Subscribers::default()).is_err(), "{body}");
    }
    let files = |second: &str| {
        let file = r#"{"name": "calls.csv", "versions": []}"#;
        let body = format!(r#"{{"based_on": 0, "files": {{"a": {file}, "{second}": {file}}}}}"#);
        serde_json::from_str::<tidewater_api::ImportedFiles>(&body)
    };
    assert_eq!(files("b").unwrap().files.len(), 2);
    assert!(files("a").unwrap_err().to_string().contains("duplicate field `a`"));
}

#[test]
fn a_phone_number_is_read_as_in_a_file_and_an_id_that_a_file_would_read_otherwise_is_doubted() {
    let read = |parse: Parser, body: String| {
        let mut subscribers = Subscribers::new("GB".parse().unwrap());
        let change = parse(body.as_bytes(), CLOCK, &mut subscribers).ok()?.updates[0].change;
        Some((change, !subscribers.into_doubts().is_empty()))
    };
    let in_json = |src: &str| {
        read(json::parse, format!(r#"{{"updates": [{{"source": "a", "seq": 1, "op": "flag", "src": {src}}}]}}"#))
    };
    for (text, id, is_doubted) in [
        ("07400 123456", 447_400_123_456, false),
        ("+447400123456", 447_400_123_456, false),
        ("447400123456", 447_400_123_456, false),
        ("7", 7, false),
        ("7400123456", 7_400_123_456, true),
        ("266696687", 266_696_687, true),
        ("id:7400123456", 7_400_123_456, false),
    ] {
        let expected = Some((Change::Flag(id), is_doubted));
        assert_eq!(read(csv::parse, format!("{HEADER}a,1,flag,{text},,,")), expected, "{text}");
        let value =
            if text.starts_with(|first| matches!(first, '1'..='9')) { text.into() } else { format!("{text:?}") };
        assert_eq!(in_json(&value), expected, "{value}");
    }
    for value in [r#""7""#, r#""anonymous""#, r#""""#, "7.0", "-7400123456"] {
        assert_eq!(in_json(value), None, "{value}");
    }
}

#[test]
fn a_calls_fields_are_checked_and_need_an_insert_of_weight_one() {
    let parse = |members: &str| {
        let body = format!(r#"{{"updates": [{{"source": "s", "seq": 1, "src": 1, "dst": 2, {members}}}]}}"#);
        json::parse(body.as_bytes(), CLOCK, &mut Subscribers::default())
    };
    let long = parse(r#""op": "insert", "duration": 99999999999999999999, "answered": 0, "cell": "a\u0062c""#);
    let fields = long.unwrap().fields.get(0).unwrap();
    assert_eq!((fields.duration, fields.is_answered, fields.cell), (65_535, false, 0x78AF_5F94_892F_3950));
    let grouped = parse(r#""op": "insert", "imei": "35 209900 176148 1""#);
    assert_eq!(grouped.unwrap().fields.get(0).unwrap().imei, 352_099_001_761_481);
    for (members, words) in [
        (r#""op": "insert", "imei": "3.52099E+14""#, "may have rounded it"),
        (r#""op": "insert", "duration": -1"#, "`duration` is `-1`"),
        (r#""op": "insert", "duration": 1.5"#, "whole number of seconds"),
        (r#""op": "insert", "kind": "fax""#, "voice or sms"),
        (r#""op": "insert", "answered": "perhaps""#, "true, false, 1 or 0"),
        (r#""op": "insert", "imei": 3.5e14"#, "a whole number or a string"),
        (r#""op": "insert", "cell": {}"#, "a whole number or a string"),
        (r#""op": "insert", "weight": 2, "cell": 7"#, "`weight` must be 1"),
        (r#""op": "expire", "imei": 7"#, "`imei` does not apply"),
    ] {
        let refusal = parse(members).unwrap_err();
        assert!(refusal.row == Some(1) && refusal.detail.contains(words), "{members}: {}", refusal.detail);
    }
}
