//! The records of a topic, and the verdict on them.

use serde_json::{Value, json};

use super::*;
use crate::{Contents, DurationUnit, FieldMapping, Timestamp, TopicSurvey, Verdict, marked};

const SENT: u32 = 1_778_746_520;
const STAMP: Timestamp = Timestamp { milliseconds: Some(SENT as i64 * 1000), is_trusted: false };

fn call(mut members: Value) -> String {
    (members["src"], members["dst"]) = (1.into(), 2.into());
    members.to_string()
}

fn time_of(contents: Contents) -> Result<u32, String> {
    contents.flaw.map_or_else(|| Ok(contents.calls[0].edge.time), |flaw| Err(flaw.to_string()))
}

#[test]
fn a_timestamp_in_any_unit_dates_a_call_and_one_of_1970_does_not() {
    let time = |milliseconds| {
        time_of(json(Mapping::default()).contents(call(json!({})).as_bytes(), Timestamp { milliseconds, ..STAMP }))
    };
    for per_second in [1, 1_000, 1_000_000, 1_000_000_000] {
        assert_eq!(time(Some(i64::from(SENT) * per_second)), Ok(SENT));
    }
    for unusable in [None, Some(0), Some(-5), Some(20_587)] {
        assert_eq!(time(unusable), Err("it has no `time`".into()));
    }
}

#[test]
fn a_timestamp_never_stands_in_unasked_for_a_time_that_a_record_has() {
    let (objects, began) = (json(Mapping::default()), u64::from(SENT) - 7_200);
    let lines = Decoder::new(Mapping::default(), Encoding::csv(["src", "dst", "other"])).unwrap();
    for (decoder, record, field) in [
        (&objects, call(json!({"t": began})), "t"),
        (&objects, call(json!({"t": began * 1000})), "t"),
        (&objects, call(json!({"t": began as f64 + 0.5})), "t"),
        (&objects, call(json!({"cdr": {"opened": "2026-05-14T06:15:20Z"}})), "cdr.opened"),
        (&objects, call(json!({"opened": "2026-05-14 06:15:20"})), "opened"),
        (&objects, call(json!({"startTime": "14/05/26 06:15"})), "startTime"),
        (&objects, call(json!({"created_at": 20_260_514_061_520_u64})), "created_at"),
        (&objects, call(json!({"callStart": "260514061520"})), "callStart"),
        (&objects, call(json!({"t": "20260414061520"})), "t"),
        (&objects, call(json!({"t": "14/04/2026 06:15:20"})), "t"),
        (&objects, call(json!({"t": "14-APR-26 06.15.20"})), "t"),
        (&objects, call(json!({"t": "Tue, 14 Apr 2026 06:15:20 GMT"})), "t"),
        (&objects, call(json!({"t": "20260414T061520Z"})), "t"),
        (&objects, call(json!({"time": null})), "time"),
        (&lines, format!("1;2;{began}"), "other"),
    ] {
        assert_eq!(decoder.contents(record.as_bytes(), STAMP).flaw.unwrap().field(), Some(field), "{record}");
        assert_eq!(time_of(decoder.contents(record.as_bytes(), Timestamp { is_trusted: true, ..STAMP })), Ok(SENT));
    }
    let others =
        json!({"ring_time": 12, "imsi": 234_150_999_999_999_u64, "via": "10.20.30.40:5060", "b": 2_125_550_100});
    assert_eq!(time_of(objects.contents(call(others).as_bytes(), STAMP)), Ok(SENT));
}

#[test]
fn lines_are_read_the_same_in_one_record_as_in_several() {
    let time_format = crate::TimeFormat { zone: crate::Zone::at_offset("+00:00").ok(), ..Default::default() };
    let decoder = |columns: &[&str]| {
        Decoder::new(
            Mapping { time_format: time_format.clone(), ..Mapping::default() },
            Encoding::csv(columns.to_vec()),
        )
        .unwrap()
    };
    let selective = decoder(&["type", "src", "dst", "time"]).only_where("type = 'MOC'".parse().unwrap()).unwrap();
    for (decoder, skipped) in [(selective, 0), (decoder(&["src", "dst", "time"]), 1)] {
        for (separator, time) in [(",", "2026-05-14 06:15:20"), ("\t", "2026-05-14T06:15:20"), (" ", "1778739320")] {
            let line = |src: usize| [["MTC", "MOC"][src % 2], &src.to_string(), "9", time][skipped..].join(separator);
            let callers = |record: String| {
                let contents = decoder.contents(record.as_bytes(), STAMP);
                assert_eq!(contents.flaw, None, "{record}");
                Vec::from_iter(contents.calls.iter().map(|call| call.edge.src))
            };
            for lines in [1..3, 2..4, 1..4, 2..6] {
                let apart = Vec::from_iter(lines.clone().map(line).flat_map(callers));
                assert_eq!(callers(Vec::from_iter(lines.map(line)).join("\n")), apart);
            }
        }
    }
    assert_eq!(decoder(&["src", "dst", "note"]).contents(b"1,2,\"two\nlines\"", STAMP).calls[0].row, None);
}

#[test]
fn no_row_is_read_below_a_header_with_other_columns() {
    let decoder = Decoder::new(Mapping::default(), Encoding::csv(["src", "dst", "type"])).unwrap();
    let decoder = decoder.only_where("type = 'A'".parse().unwrap()).unwrap();
    for (record, callers, changes_columns) in [
        ("DST;SRC;type\r\n", &[][..], true),
        ("src,dst,type", &[], false),
        ("1,2,A\ndst,src,type\n4,3,A", &[1], true),
        ("dst,src,type\n2,1,A\nsrc,dst,type\n3,4,A", &[3], false),
    ] {
        let contents = decoder.contents(record.as_bytes(), STAMP);
        assert_eq!(Vec::from_iter(contents.calls.iter().map(|call| call.edge.src)), callers, "{record}");
        assert_eq!(decoder.changes_columns(record.as_bytes()), changes_columns, "{record}");
        assert_eq!(contents.flaw.is_some(), record != "src,dst,type", "{record}");
    }
}

#[test]
fn a_number_that_a_file_is_refused_for_is_no_time_in_a_record() {
    for count in [20_587_u64, 46_156, 20_260_514, 2_026_051_408, 2_605_140_815, 3_987_735_320, 1_778_746_520_000] {
        let record = call(json!({"time": count}));
        assert!(time_of(json(Mapping::default()).contents(record.as_bytes(), STAMP)).is_err(), "{count}");
    }
}

#[test]
fn the_rows_of_a_record_keep_their_numbers_and_a_bad_one_spoils_no_other() {
    let (objects, lines) = (json(Mapping::default()), Decoder::new(Mapping::default(), Encoding::csv(["src", "dst"])));
    let (lines, good) = (lines.unwrap(), call(json!({})));
    for (decoder, record, rows, is_flawed) in [
        (&objects, good.replace(',', ",\n"), &[None][..], false),
        (&objects, format!("{good}\r\n\r\n{good}\n"), &[Some(0), Some(1)], false),
        (&objects, format!("{good}{}", good.replace(',', ",\n")), &[Some(0), Some(1)], false),
        (&objects, format!("[{good}]"), &[Some(0)], false),
        (&objects, format!("[{good}, {{}}, {good}]"), &[Some(0), Some(2)], true),
        (&objects, format!("{good}\n{{\"src\n{good}"), &[Some(0), Some(2)], true),
        (&objects, "[]".into(), &[], true),
        (&objects, "junk\n".into(), &[], true),
        (&lines, "1,2\n".into(), &[None], false),
        (&lines, "1,2\r\n1;2\n".into(), &[Some(0), Some(1)], false),
        (&lines, "1,x\n1,2".into(), &[Some(1)], true),
    ] {
        let Contents { calls, flaw, .. } = decoder.contents(record.as_bytes(), STAMP);
        assert_eq!((&Vec::from_iter(calls.iter().map(|it| it.row))[..], flaw.is_some()), (rows, is_flawed), "{record}");
    }
}

fn survey_of(mapping: &Mapping, records: &[String]) -> TopicSurvey {
    let decoder = json(mapping.clone());
    let mut survey = TopicSurvey::new(&decoder);
    records.iter().for_each(|record| survey.add(&decoder.contents(record.as_bytes(), STAMP)));
    survey
}

fn lasting(durations: impl IntoIterator<Item = f64>) -> Vec<String> {
    durations.into_iter().map(|length| call(json!({"time": SENT, "length": length, "imei": "a"}))).collect()
}

fn with_duration(name: &str, duration_unit: Option<DurationUnit>) -> Mapping {
    let fields = FieldMapping { duration: Some(name.into()), duration_unit, ..FieldMapping::default() };
    Mapping { fields, ..Mapping::default() }
}

#[test]
fn enough_records_are_sound_just_if_a_file_of_them_is_taken() {
    let mast = FieldMapping { imei: Some("imei".into()), cell: Some("mast".into()), ..FieldMapping::default() };
    let mut refusals = 0;
    for mapping in [
        with_duration("length", None),
        with_duration("lenght", None),
        with_duration("length", "seconds".parse().ok()),
        Mapping { fields: mast, ..Mapping::default() },
    ] {
        for unit in [1.0, 1e3, 1e6, 1.0 / 65_536.0] {
            let records = lasting((0..200).map(|seconds| f64::from(seconds) * unit));
            let mut file = CallFile::open(file_of(records.join("\n").as_bytes()).path(), &mapping, &Layout::default());
            let refusal = std::iter::from_fn(|| file.as_mut().unwrap().next_row().transpose()).find_map(Result::err);
            refusals += u32::from(refusal.is_some());
            match (survey_of(&mapping, &records).verdict(), refusal.map(|error| error.to_string())) {
                (Verdict::Sound, None) => {}
                (Verdict::Wrong(why) | Verdict::Unproven { why, is_final: true }, Some(error)) => {
                    assert_eq!(why, error)
                }
                other => panic!("{other:?} for {unit} by {mapping:?}"),
            }
        }
    }
    assert_eq!(refusals, 11);
}

#[test]
fn milliseconds_of_short_calls_are_never_taken_for_hours_however_few() {
    let verdict = |length, count| survey_of(&with_duration("length", None), &lasting(vec![length; count])).verdict();
    for count in 1..=200 {
        assert!(!matches!(verdict(30_409.0, count), Verdict::Sound | Verdict::Odd(_)), "{count}");
        assert!(matches!(verdict(7_200.0, count), Verdict::Sound | Verdict::Odd(_)), "{count}");
    }
    assert!(matches!(verdict(30_409.0, 100), Verdict::Wrong(_)));
}

#[test]
fn texts_need_no_duration_and_do_not_vouch_for_its_name() {
    let mut mapping = with_duration("length", None);
    mapping.fields.kind = Some("kind".into());
    let verdict = |calls| {
        let kinds = [vec!["sms"; 200], vec!["voice"; calls]].concat();
        survey_of(&mapping, &Vec::from_iter(kinds.iter().map(|kind| call(json!({"kind": kind}))))).verdict()
    };
    assert_eq!(verdict(0), Verdict::Sound);
    assert!(matches!(verdict(1), Verdict::Unproven { is_final: false, .. }));
    assert!(matches!(verdict(100), Verdict::Unproven { is_final: true, .. }));
}

#[test]
fn a_long_past_does_not_outweigh_a_change_of_unit() {
    let records = lasting([60.0; 50_000].into_iter().chain([95_409.0; 250]));
    assert!(matches!(survey_of(&with_duration("length", None), &records).verdict(), Verdict::Wrong(_)));
}

#[test]
fn other_records_settle_the_doubt_about_a_few_and_never_clear_many_that_are_wrong() {
    let mapping = with_duration("length", None);
    let [seconds, milliseconds] = [60.0, 95_409.0].map(|length| survey_of(&mapping, &lasting([length; 200])));
    let consulting = |records: &[String], other| {
        let mut survey = survey_of(&mapping, records);
        let first = survey.verdict();
        survey.consult(other);
        (first, survey.verdict())
    };
    assert!(matches!(consulting(&[call(json!({}))], &seconds), (Verdict::Unproven { .. }, Verdict::Sound)));
    assert!(matches!(consulting(&lasting([86_400.0]), &seconds), (Verdict::Unlikely(_), Verdict::Sound)));
    assert!(matches!(consulting(&lasting([45_409.0]), &milliseconds), (Verdict::Unlikely(_), Verdict::Wrong(_))));
    assert!(matches!(consulting(&lasting([4_409.0]), &milliseconds), (Verdict::Odd(_), Verdict::Wrong(_))));
    assert!(matches!(consulting(&lasting([0.4; 3]), &seconds), (Verdict::Unproven { .. }, Verdict::Sound)));
    assert!(matches!(consulting(&lasting([95_409.0; 100]), &seconds), (Verdict::Wrong(_), Verdict::Wrong(_))));
}

/// The verdict after each record, which comes with the second in which it was sent.
fn verdicts(mapping: &Mapping, records: impl IntoIterator<Item = (u32, Value)>) -> Vec<Verdict> {
    let decoder = json(mapping.clone());
    let mut survey = TopicSurvey::new(&decoder);
    let add = |(second, members): (u32, Value)| {
        let stamp = Timestamp { milliseconds: Some(i64::from(SENT + second) * 1000), ..STAMP };
        let contents = decoder.contents(call(members).as_bytes(), stamp);
        assert!(contents.flaw.is_none(), "{contents:?}");
        survey.add(&contents);
        survey.verdict()
    };
    records.into_iter().map(add).collect()
}

fn is_final(verdict: &Verdict) -> bool {
    matches!(verdict, Verdict::Wrong(_) | Verdict::Unproven { is_final: true, .. })
}

#[test]
fn no_call_applies_without_a_field_that_was_renamed_in_whichever_order_the_partitions_are_read() {
    let fields = FieldMapping { imei: Some("imei".into()), cell: Some("at.cell".into()), ..FieldMapping::default() };
    let mapping = Mapping { fields: FieldMapping { duration: Some("secs".into()), ..fields }, ..Mapping::default() };
    let old = json!({"secs": 60, "imei": "a", "at": {"cell": "b"}, "weight": 1});
    for (name, new) in [
        ("`secs`", json!({"length": 60, "imei": "a", "at": {"cell": "b"}, "weight": 1})),
        ("`secs`", json!({"imei": "a", "at": {"cell": "b", "secs": 60}, "weight": 1})),
        ("`imei`", json!({"secs": 60, "handset": "a", "at": {"cell": "b"}, "weight": 1})),
        ("`at.cell`", json!({"secs": 60, "imei": "a", "at": {"mast": "b"}, "weight": 1})),
        ("`weight`", json!({"secs": 60, "imei": "a", "at": {"cell": "b"}, "calls": 1})),
    ] {
        let records = |seconds: std::ops::Range<u32>, members: &Value| seconds.zip(std::iter::repeat(members.clone()));
        let lagging = records(200..250, &old);
        let all = records(0..200, &old).chain(records(300..310, &new)).chain(lagging).chain(records(310..400, &new));
        let found = verdicts(&mapping, all);
        assert!(found[..200].iter().all(|it| *it == Verdict::Sound));
        assert!(found[200..349].iter().all(|it| matches!(it, Verdict::Unlikely(why) if why.contains(name))), "{name}");
        assert!(is_final(&found[349]));
        // The feed may also have been given the later name.
        assert!(is_final(&verdicts(&mapping, records(0..100, &new).chain(records(100..101, &old)))[100]), "{name}");
    }
}

#[test]
fn a_restarted_feed_finds_the_renaming_again_and_goes_on_with_both_names() {
    let [old, new] = ["secs", "length"].map(|name| vec![call(json!({name: 60})); 120]);
    let both = [old, new.clone()].concat();
    for (names, is_sound) in [("secs", false), ("length", false), ("secs,length", true), ("secs,", true)] {
        let mapping = with_duration(names, None);
        for own in [&both[..], if names == "length" { &both[..5] } else { &new[..5] }] {
            let mut survey = survey_of(&mapping, own);
            survey.consult(&survey_of(&mapping, &both));
            assert_eq!(
                (survey.verdict() == Verdict::Sound, is_final(&survey.verdict())),
                (is_sound, !is_sound),
                "{names}"
            );
        }
    }
    let decoder = json(with_duration("secs,length", None));
    assert!(both.iter().all(|it| decoder.contents(it.as_bytes(), STAMP).calls[0].fields.unwrap().duration == 60));
}

#[test]
fn the_first_name_that_has_a_value_is_read() {
    let decoder = json(with_duration("secs,answer.length", None));
    for (secs, answer, expected) in [
        (Value::Null, json!({"length": 60}), Some(60)),
        (json!(""), json!({"length": 60}), Some(60)),
        (json!(marked(false, ["0"])), json!({"length": 60}), Some(60)),
        (json!(marked(false, ["0"])), Value::Null, Some(0)),
        (json!(0), json!({"length": 60}), Some(0)),
        (Value::Null, Value::Null, None),
    ] {
        let record = call(json!({"secs": secs, "answer": answer}));
        let fields = decoder.contents(record.as_bytes(), STAMP).calls[0].fields;
        assert_eq!(fields.map(|it| it.duration), expected, "{record}");
    }
}

#[test]
fn a_number_as_bytes_is_no_handset_and_no_cell() {
    let fields = FieldMapping { imei: Some("imei".into()), cell: Some("cell".into()), ..FieldMapping::default() };
    let decoder = json(Mapping { fields, ..Mapping::default() });
    let packed = crate::undecoded("0x5302990071168401");
    for (text, is_bad) in
        [("AA==", true), ("AUA7f2tXyQ==", true), (&packed, true), ("AAAA1", false), ("q83vEjRWeJA=", false)]
    {
        for name in ["imei", "cell"] {
            let flaw = decoder.contents(call(json!({name: text})).as_bytes(), STAMP).flaw;
            assert_eq!(flaw.as_ref().and_then(crate::Flaw::field), is_bad.then_some(name), "{text}");
        }
    }
}

#[test]
fn a_number_that_was_not_sent_is_no_subscriber() {
    let record = json!({"src": marked(false, ["0"]), "dst": 2}).to_string();
    let read = |src: &str| json(Mapping { src: src.into(), ..Mapping::default() }).contents(record.as_bytes(), STAMP);
    assert_eq!(read("src").flaw, Some(crate::Flaw::Missing("src".into())));
    assert_eq!(read("src,").calls[0].edge.src, 0);
}

/// For runs of records, each with its schema and its length: how many calls of the last run would apply at once.
fn applied_of_last(name: &str, runs: &[(Option<u32>, Value, u32)]) -> u32 {
    let decoder = json(with_duration(name, None));
    let (mut survey, mut sent, mut applied) = (TopicSurvey::new(&decoder), 0, 0);
    for (schema, members, length) in runs {
        applied = 0;
        for _ in 0..*length {
            sent += 1;
            let contents = decoder.contents(call(members.clone()).as_bytes(), STAMP);
            let mut contents = Contents { schema: *schema, sent, ..contents };
            survey.add(&contents);
            survey.refuse_if_moved(&mut contents);
            applied += u32::from(survey.verdict() == Verdict::Sound && contents.flaw.is_none());
        }
    }
    applied
}

#[test]
fn a_field_that_turns_null_for_good_is_noticed() {
    let (one, two) = (Some(1), Some(2));
    for vacant in [Value::Null, json!(marked(false, ["0"]))] {
        let [old, new] = [json!({"secs": 60}), json!({"secs": vacant, "length": 60})];
        let before = |length: Value| json!({"secs": 60, "length": length});
        for runs in [
            vec![(one, old.clone(), 200), (two, new.clone(), 200)],
            vec![(one, old.clone(), 200), (two, json!({"secs": vacant, "dauer": 60}), 200)],
            vec![(one, before(vacant.clone()), 200), (one, new.clone(), 200)],
            vec![(one, before(60.into()), 200), (one, new.clone(), 200)],
            vec![(one, old.clone(), 200), (two, before(60_000.into()), 200), (two, new.clone(), 200)],
            vec![(None, old.clone(), 200), (None, new.clone(), 200)],
            vec![(two, new.clone(), 200)],
            // Two producers, of which one has changed.
            [(one, old.clone(), 1), (two, new.clone(), 1)].iter().cycle().take(50).cloned().collect(),
        ] {
            assert_eq!(applied_of_last("secs", &runs), 0, "{:?}", &runs[..runs.len().min(3)]);
        }
    }
}

#[test]
fn a_run_of_missed_calls_is_no_renaming() {
    for schema in [None, Some(1)] {
        for (name, answered, missed) in [
            ("a.secs", json!({"a": {"secs": 60}, "b": null}), json!({"a": null, "b": {"sip": 480}})),
            ("a.secs", json!({"a": {"secs": 60}}), json!({"a": {"failure": {"sip": 480}}})),
            ("secs", json!({"secs": 60, "sip": null}), json!({"secs": null, "sip": 480})),
            ("secs", json!({"secs": 60}), json!({"cause": 19, "ring_secs": 2})),
            ("secs", json!({"secs": 60, "duration": 64}), json!({"secs": marked(false, ["0"]), "duration": 2})),
        ] {
            assert_eq!(
                applied_of_last(name, &[(schema, answered.clone(), 5), (schema, missed, 300)]),
                300,
                "{answered}"
            );
        }
        let runs =
            [(schema, json!({"a": null, "b": {"sip": 480}}), 300), (schema, json!({"a": {"secs": 6}, "b": null}), 5)];
        assert_eq!([&runs[..1], &runs].map(|runs| applied_of_last("a.secs", runs)), [300, 5]);
    }
}

#[test]
fn a_later_member_of_missed_calls_and_another_kinds_schema_are_no_renaming() {
    let (calls, missed) = (json!({"secs": 60, "trunk": "T1"}), json!({"secs": null, "trunk": "T1", "busy": true}));
    let (later, texts) = (json!({"secs": 60, "trunk": "T1", "busy": null}), json!({"secs": null, "letters": 160}));
    for runs in [
        vec![(Some(1), calls.clone(), 5), (Some(2), later, 5), (Some(2), missed, 300)],
        vec![(Some(1), calls.clone(), 5), (Some(2), texts.clone(), 300)],
        vec![(Some(2), texts, 150), (Some(1), calls, 300)],
    ] {
        assert_eq!(applied_of_last("secs", &runs), 300, "{runs:?}");
    }
}

#[test]
fn optional_fields_other_kinds_and_calls_left_open_seldom_hold_a_feed_and_never_stop_it() {
    let mut random = fastrand::Rng::with_seed(1);
    let record = |second| match random.u32(..100) {
        0..20 => (second, json!({})),
        20..50 => (second, json!({"letters": 160})),
        50 => (second, json!({"secs": 86_400})),
        _ => (second, json!({"secs": random.u32(..1_100)})),
    };
    let found = verdicts(&with_duration("secs", None), (0..20_000).map(record));
    assert!(!found.iter().any(is_final) && found.iter().filter(|it| **it != Verdict::Sound).count() < 20);
}

#[test]
fn no_call_of_hours_applies_unasked_after_a_change_to_milliseconds() {
    let mut random = fastrand::Rng::with_seed(1);
    let record = |second| {
        let length = if second < 1_900 { random.u32(1..300) } else { random.u32(1_000..120_000) };
        (second, json!({"secs": if second == 1_900 { 45_409 } else { length }}))
    };
    let found = verdicts(&with_duration("secs", None), (0..2_050).map(record));
    assert!(found[..1_900].iter().all(|it| *it == Verdict::Sound));
    assert!(found[1_900..].iter().all(|it| *it != Verdict::Sound) && is_final(&found[2_049]));
    assert!(found[1_905..].iter().all(|it| !matches!(it, Verdict::Odd(_))));
}
