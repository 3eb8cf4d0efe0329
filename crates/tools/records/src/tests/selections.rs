//! Conditions on a topic's rows, and arrays of calls within its records.

use super::*;
use crate::{Contents, FieldMapping, Selector, TimeFormat, Timestamp, TopicSurvey, Verdict, Zone, marked};

const STAMP: Timestamp = Timestamp { milliseconds: Some(1_778_746_520_000), is_trusted: true };

fn only(decoder: Decoder, condition: &str) -> Decoder {
    decoder.only_where(condition.parse().unwrap()).unwrap()
}

/// Whether a record's one row is kept, or else the field at fault.
fn fate(contents: Contents) -> Result<bool, String> {
    assert_eq!(contents.calls.len() + contents.left_out as usize + usize::from(contents.flaw.is_some()), 1);
    contents.flaw.map_or(Ok(contents.left_out == 0), |flaw| Err(flaw.field().unwrap_or_default().into()))
}

#[test]
fn a_condition_has_sqls_answer_or_else_the_row_is_bad() {
    let record = br#"{"src": 18446744073709551615, "dst": "+447700900123", "Type": "MOC", "secs": 12.5, "n": "10",
        "note": "", "cell": null, "roaming": false, "leg": {"kind": "it's"}, "tags": [], "record-id": -3}"#;
    for (condition, expected) in [
        ("type = 'MOC'", Ok(true)),
        ("type = 'moc'", Ok(false)),
        ("type IN ('MTC', 'MOC') AND NOT roaming", Ok(true)),
        ("type NOT IN ('MOC') OR roaming = true", Ok(false)),
        ("secs > 12 AND 13 > secs AND secs BETWEEN 12.5 AND 20 AND n > 5 AND n = 10.0", Ok(true)),
        ("src = 18446744073709551614", Ok(false)),
        ("dst LIKE '+44_7%' AND dst NOT LIKE '+4.%' AND dst NOT LIKE '44%'", Ok(true)),
        (r#"leg.kind = 'it''s' AND "record-id" = -3"#, Ok(true)),
        ("note = '' AND note IS NOT NULL AND cell IS NULL AND absent IS NULL AND tags IS NOT NULL", Ok(true)),
        ("cell <> 'A7'", Ok(false)),
        ("NOT (cell = 'A7' OR cell.mast = 1 OR note > 0)", Ok(false)),
        ("absent = 1 AND type = 'MTC'", Ok(false)),
        ("absent = 1 OR type = 'MOC'", Ok(true)),
        ("absent IS NOT NULL AND absent = 1", Ok(false)),
        ("cell = 1 OR absent = 1", Err("absent")),
        ("absent = 1 AND cell = 1", Err("absent")),
        ("leg.absent = 1", Err("leg.absent")),
        ("type = 1", Err("type")),
        ("type", Err("type")),
        ("leg = 'x'", Err("leg")),
    ] {
        let found = fate(only(json(Mapping::default()), condition).contents(record, STAMP));
        assert_eq!(found, expected.map_err(String::from), "{condition}");
    }
}

#[test]
fn times_and_lengths_are_compared_as_such_however_they_are_spelt() {
    let record = br#"{"src": 1, "dst": 2, "at": "2026-05-14T08:15:20.500Z", "local": "2026-05-14T10:15:20",
        "day": "2026-05-14", "clock": "08:15:20", "length": "PT1M30S", "unix": 1778746520, "note": "14/05/2026"}"#;
    let fate_in = |zone: Option<&str>, condition| {
        let time_format = TimeFormat { zone: zone.map(|it| Zone::at_offset(it).unwrap()), ..TimeFormat::default() };
        fate(only(json(Mapping { time_format, ..Mapping::default() }), condition).contents(record, STAMP))
    };
    for (condition, expected) in [
        ("at >= '2026-05-14T09:15:20+01:00' AND at < '2026-05-14T03:15:21-05:00'", Ok(true)),
        ("at > '2026-05-14T08:15:20Z' AND at = '2026-05-14 09:15:20.5 +01:00'", Ok(true)),
        ("at < '2026-05-14 09:00' AND at > '2026/05/14 08:00:00 UTC' AND at > '2026-05'", Ok(true)),
        ("at <> '2026-05-14T08:15:20.5+00:00' OR at < '2026-05-14'", Ok(false)),
        ("local < '2026-05-14 11:00' AND day = '2026-05-14' AND clock BETWEEN '8:00' AND '10:00'", Ok(true)),
        ("length > 'PT45S' AND length < '2m' AND length = '00:01:30' AND length > 89.5", Ok(true)),
        ("length = '90s' AND length NOT IN ('2m')", Ok(true)),
        ("unix > '90s'", Err("unix")),
        ("at = 'never' OR note = '2026-05-14'", Ok(false)),
        ("at > 'yesterday'", Err("at")),
        ("at > '08:00:00'", Err("at")),
        ("at > 1778746520", Err("at")),
        ("unix > '2026-05-14'", Err("unix")),
        ("note > '2026-05-14'", Err("note")),
        ("local > '2026-05-14T09:00:00Z'", Err("local")),
    ] {
        assert_eq!(fate_in(None, condition), expected.map_err(String::from), "{condition}");
    }
    assert_eq!(fate_in(Some("+02:00"), "local = '2026-05-14T08:15:20Z' AND at > '2026-05-14 10:00'"), Ok(true));
}

#[test]
fn a_value_with_several_names_is_known_by_each() {
    let record = serde_json::json!({"src": 1, "dst": 2, "type": marked(true, ["SMSMO", "SMS_MO"])}).to_string();
    for (condition, is_met) in [
        ("type = 'SMSMO' AND type IN ('MOC', 'SMS_MO') AND type LIKE 'SMS_M_'", true),
        ("type <> 'SMSMO' OR type NOT IN ('SMS_MO') OR type = 'MOC'", false),
    ] {
        assert_eq!(fate(only(json(Mapping::default()), condition).contents(record.as_bytes(), STAMP)), Ok(is_met));
    }
    for (name, is_text) in [("SMSMO", true), ("SMS_MO", true), ("MOC", false)] {
        let fields = FieldMapping { kind: Some("type".into()), sms_values: vec![name.into()], ..Default::default() };
        let contents = json(Mapping { fields, ..Mapping::default() }).contents(record.as_bytes(), STAMP);
        assert_eq!(contents.calls[0].fields.unwrap().kind == tidewater_model::CallKind::Sms, is_text, "{name}");
    }
}

#[test]
fn the_name_of_a_type_moves_no_rows_number() {
    let decoder = json(Mapping { dst: "to".into(), ..Mapping::default() }).for_each_in("to".into());
    let name = format!(",\"{}\":{}", crate::TYPE_MEMBER, serde_json::json!(marked(true, ["Leg"])));
    let rows = ["", &name].map(|name| {
        decoder.contents(format!(r#"{{"src":1,"leg":{{"a":1{name}}},"to":[2]}}"#).as_bytes(), STAMP).calls[0].row
    });
    assert_eq!(rows[0], rows[1]);
}

#[test]
fn a_kept_condition_finds_the_very_rows_that_it_left_out() {
    let lines = Decoder::new(Mapping::default(), Encoding::csv(["type", "src", "dst"])).unwrap();
    let each = json(Mapping { dst: "to".into(), ..Mapping::default() }).for_each_in("to".into());
    let object = |src| format!(r#"{{"src": {src}, "dst": 9}}"#);
    for (decoder, condition, record) in [
        (json(Mapping::default()), "src = 1", object(2)),
        (json(Mapping::default()), "src = 1", [2, 1, 3].map(object).join("\n")),
        (json(Mapping::default()), "src = 1", format!("[{}]", [1, 2].map(object).join(","))),
        (lines.clone(), "type = 'A'", "B,1,2".into()),
        (lines, "type = 'A'", "B,1,2\nA,3,4\nB,5,6".into()),
        (each, "\"to\" > 5", r#"{"src": 1, "to": [4, 6, 5]}"#.into()),
    ] {
        let calls = |it: Contents| Vec::from_iter(it.calls.iter().map(|call| (call.row, call.edge.src, call.edge.dst)));
        let (all, decoder) = (calls(decoder.contents(record.as_bytes(), STAMP)), only(decoder, condition));
        let rows = Selector::parse(&decoder.selector().unwrap()).unwrap().rows(record.as_bytes());
        let mut both = calls(decoder.contents_among(record.as_bytes(), STAMP, |row| rows.left_out.contains(&row)));
        assert!(!both.is_empty() && rows.selected.len() + rows.left_out.len() == all.len(), "{record}");
        both.extend(calls(decoder.contents(record.as_bytes(), STAMP)));
        both.sort_unstable();
        assert_eq!(both, all, "{record}");
    }
}

#[test]
fn a_condition_that_would_be_misread_is_refused() {
    let long = ["a = 1"; 20_000].join(" OR ");
    for sql in [
        "",
        "type = MOC",
        r#"type = "MOC""#,
        "a = NULL",
        "a < '5'",
        "a < '14/05/2026 08:00'",
        "a >= '14-MAY-26'",
        "a + 1 = 2",
        "f(a)",
        "a = 1 b",
        "a = 1; x",
        "1 = 1",
        &long,
    ] {
        assert!(sql.parse::<Condition>().is_err(), "{sql:.20}");
    }
    assert!(["a = 1"; 2_000].join(" OR ").parse::<Condition>().is_ok());
}

#[test]
fn a_line_with_other_columns_is_left_out_only_by_its_first() {
    let lines = |columns: [&str; 3]| Decoder::new(Mapping::default(), Encoding::csv(columns)).unwrap();
    let [first, last] = [["type", "src", "dst"], ["src", "dst", "type"]].map(|it| only(lines(it), "TYPE = 'MOC'"));
    for (decoder, line, expected) in [
        (&first, "\"MOC\";1;2", Ok(true)),
        (&first, "MTC;x;y;z", Ok(false)),
        (&first, "MOC;1;2;3", Err(String::new())),
        (&first, "junk", Err(String::new())),
        (&last, "1,2, MOC\r\n", Ok(true)),
        (&last, "1,2,", Ok(false)),
        (&last, "1,2,2,MOC", Err(String::new())),
    ] {
        assert_eq!(fate(decoder.contents(line.as_bytes(), STAMP)), expected, "{line}");
    }
    let several = first.contents(b"MTC,1,2\nMOC,3,4\nSMS,5\n", STAMP);
    assert_eq!((several.calls[0].row, several.calls.len(), several.left_out, several.flaw), (Some(1), 1, 2, None));
    assert!(lines(["src", "dst", "type"]).only_where("kind = 1".parse().unwrap()).is_err());
}

#[test]
fn each_element_of_an_array_is_a_row_with_a_number_that_no_other_arrays_has() {
    let each =
        |array: &str, dst: &str| json(Mapping { dst: dst.into(), ..Mapping::default() }).for_each_in(array.into());
    let one = r#"{"src": 1, "out": {"calls": [{"to": 2}, {"to": "x"}, {"to": 3}]}, "texts": [4, 5], "none": null}"#;
    let record = [one, one].join("\n");
    let calls = each("out.calls", "out.calls.to").contents(record.as_bytes(), STAMP);
    let texts = each("texts", "texts").contents(record.as_bytes(), STAMP);
    let all = Vec::from_iter(calls.calls.iter().chain(&texts.calls));
    assert_eq!(Vec::from_iter(all.iter().map(|it| it.edge.dst)), [2, 3, 2, 3, 4, 5, 4, 5]);
    assert_eq!((calls.flaw.as_ref().unwrap().field(), texts.flaw.as_ref()), (Some("out.calls.to"), None));
    let numbers = std::collections::BTreeSet::from_iter(all.iter().map(|it| it.row.unwrap()).chain([0, 1]));
    assert_eq!(numbers.len(), 10);

    let read = |decoder: Decoder| decoder.contents(one.as_bytes(), STAMP);
    assert_eq!(fate(read(each("none", "dst"))), Ok(false));
    assert_eq!(fate(read(each("absent", "dst"))), Err("absent".into()));
    assert_eq!(fate(read(each("src", "dst"))), Err("src".into()));
    assert_eq!(fate(read(only(each("absent", "dst"), "src = 2"))), Ok(false));
    assert_eq!(read(only(each("texts", "texts"), "texts > 4")).calls[0].edge.dst, 5);
    assert!(each("texts", "texts").contents(b" ", STAMP).flaw.is_some());

    let wide = format!(r#"{{"src": 1, "pad": "{}", "texts": [{}2]}}"#, "x".repeat(100_000), "2,".repeat(10_000));
    assert!(each("texts", "texts").contents(wide.as_bytes(), STAMP).flaw.unwrap().to_string().contains("small enough"));
}

#[test]
fn nothing_is_left_out_until_some_record_has_met_the_condition() {
    let decoder = only(json(Mapping::default()), "type = 'MOC'");
    let mut survey = TopicSurvey::new(&decoder);
    survey.add(&decoder.contents(br#"{"type": "MTC"}"#, STAMP));
    assert!(matches!(survey.verdict(), Verdict::Unproven { why, is_final: false } if why.contains("--where")));
    survey.add(&decoder.contents(br#"{"type": "MOC", "src": 1, "dst": 2}"#, STAMP));
    assert_eq!(survey.verdict(), Verdict::Sound);
}

#[test]
fn a_long_run_without_a_call_is_doubted_unless_the_topic_has_had_such_runs() {
    let (decoder, mut sent) = (only(json(Mapping::default()), "type = 'MOC'"), 0);
    let mut survey = TopicSurvey::new(&decoder);
    for (kind, count, is_doubted) in [
        ("MOC", 1, false),
        ("MO", 999, false),
        ("MO", 1, true),
        ("MOC", 1, false),
        ("MO", 2_000, false),
        ("MO", 1, true),
    ] {
        let record = format!(r#"{{"type": "{kind}", "src": 1, "dst": 2}}"#);
        for _ in 0..count {
            sent += 1;
            let milliseconds = STAMP.milliseconds.map(|first| first + sent);
            survey.add(&decoder.contents(record.as_bytes(), Timestamp { milliseconds, ..STAMP }));
        }
        assert_eq!(survey.doubt_of_selection().is_some(), is_doubted, "{sent}");
    }
}
