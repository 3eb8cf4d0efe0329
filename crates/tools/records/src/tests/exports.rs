//! What exports hold in place of a value, and the mistakes that only a whole file shows.

use tidewater_model::Fields;

use super::*;

const DATA_FRAME: &[u8] = include_bytes!("../../samples/data-frame.parquet");

/// A file's rows, or else the first thing that is wrong with it.
fn good_rows(bytes: impl AsRef<[u8]>, mapping: &Mapping) -> Result<Vec<Row>, String> {
    let saved = file_of(bytes);
    let mut file = CallFile::open(saved.path(), mapping, &Layout::default()).map_err(|it| it.to_string())?;
    let mut rows = Vec::new();
    while let Some(row) = file.next_row().map_err(|it| it.to_string())? {
        row.call.as_ref().map_err(ToString::to_string)?;
        rows.push(row);
    }
    Ok(rows)
}

fn with_duration(name: &str) -> Mapping {
    Mapping { fields: FieldMapping { duration: Some(name.into()), ..FieldMapping::default() }, ..Mapping::default() }
}

fn fields(bytes: impl AsRef<[u8]>, mapping: &Mapping) -> Result<Vec<Option<Fields>>, String> {
    Ok(good_rows(bytes, mapping)?.iter().map(|row| row.fields).collect())
}

fn durations(written: &str) -> Result<Vec<u16>, String> {
    let rows = String::from_iter(written.split(' ').map(|duration| format!("1;2;3;{duration}\n")));
    let fields = fields(format!("src;dst;time;secs\n{rows}"), &with_duration("secs"))?;
    Ok(fields.iter().flatten().map(|fields| fields.duration).collect())
}

#[test]
fn an_id_that_many_records_would_share_makes_a_bad_row() {
    let mapping = Mapping { id: Some("id".into()), ..Mapping::default() };
    let read = |id| good_rows(format!("src;dst;time;id\n1;2;3;{id}\n"), &mapping);
    for id in ["2.02603E+17", "2,03E+17", "2E+17", "2.02603E17", "1.2345678901234568e+16", "NULL", "\\N", "-1", "#REF!"]
    {
        assert!(read(id).is_err_and(|flaw| flaw.starts_with("`id`")), "{id}");
    }
    for id in ["12E4", "1772409600.17", "a+b", "null-7", "0"] {
        assert!(read(id).is_ok(), "{id}");
    }
}

#[test]
fn no_call_is_taken_for_a_title() {
    let mapping = Mapping { numbering: "US".parse().unwrap(), ..Mapping::default() };
    let rest = "src,dst,time\n2025550111,2025550112,1778746520\n";
    for call in [
        "202-555-0111,202-555-0112,2026-05-14T08:15:20Z",
        "202-555-0111,202-555-0112,2026-05-14 08:15,a spare cell",
        "sip:+12025550111@example.org,sip:+12025550112@example.org,2026-05-14T08:15:20Z",
        "anonymous,202-555-0112,2026-05-14T08:15:20Z",
        "id:1,id:2,2026-05-14T08:15:20Z",
        "%2B12025550111,%2B12025550112,2026-05-14T08:15:20Z",
        "#31#2025550111,2025550112,1778746520",
    ] {
        assert!(good_rows(format!("{call}\n{rest}"), &mapping).is_err_and(|why| why.contains("header")), "{call}");
    }
    for title in [
        "Period,2026-05-01,2026-05-14",
        "Calls of 202-555-0111,,",
        "Account,123456789012,2026-03-02",
        "Exported,,2026-05-14T08:15:20Z",
    ] {
        assert_eq!(good_rows(format!("{title}\n{rest}"), &mapping).map(|rows| rows.len()), Ok(1), "{title}");
    }
    let cut = "\"dst\": 2, \"time\": 3}\n{\"src\": 1, \"dst\": 2, \"time\": 3}\n";
    assert!(good_rows(cut, &Mapping::default()).unwrap_err().starts_with("line 1"));
}

#[test]
fn a_member_of_json_is_found_in_either_case_and_must_be_in_some_row() {
    let file = |member| format!("{{\"src\":1,\"dst\":2,\"time\":3}}\n{{\"src\":1,\"dst\":2,\"time\":3,{member}}}\n");
    let read = |member| fields(file(member), &with_duration("secs")).map(|it| it[1].map(|fields| fields.duration));
    assert_eq!([r#""Secs":9"#, r#""SECS":8,"secs":9"#].map(read), [Ok(Some(9)), Ok(Some(9))]);
    assert_eq!(read(r#""secs":null"#), Ok(None));
    assert!(read(r#""seconds":9"#).unwrap_err().contains("--duration"));
    assert!(read(r#""Secs":8,"SECS":9"#).unwrap_err().contains("more than one"));
    assert_eq!(rows(file(r#""Weight":5"#)).unwrap()[1].call.as_ref().unwrap().weight, 5);
}

#[test]
fn durations_are_judged_by_the_whole_file() {
    assert_eq!(durations("136.298 12.000 0.000 74 12,5 .5 \\N"), Ok(vec![136, 12, 0, 74, 12, 0]));
    assert_eq!(durations("74 136.298"), Ok(vec![74, 136]));
    assert_eq!(durations("12.000 1.234"), Ok(vec![12, 1]));
    assert_eq!(durations("74 90000 3"), Ok(vec![74, 65_535, 3]));
    for (written, why) in [
        ("3000 74000 0", "milliseconds"),
        ("3120 74305 91777 800 120453", "milliseconds"),
        ("0.003889 0 0.04169 0.000139", "fractions of a day"),
        ("74 1.234", "thousands"),
        ("74 1.234 86.400", "thousands"),
        ("12,5 1.234", "thousands"),
        ("1,234", "number of seconds"),
    ] {
        assert!(durations(written).is_err_and(|error| error.contains(why)), "{written}");
    }
}

#[test]
fn a_data_frames_durations_gaps_and_local_times_are_not_misread() {
    for column in ["s", "ms", "us", "ns", "call.length"] {
        let mut mapping = with_duration(column);
        mapping.fields.imei = Some("imei".into());
        let call = fields(DATA_FRAME, &mapping).unwrap()[0].unwrap();
        assert_eq!((call.duration, call.imei), (74, 0), "{column}");
        mapping.fields.cell = Some("cell".into());
        assert!(fields(DATA_FRAME, &mapping).unwrap_err().contains("rounded"));
    }
}

#[test]
fn local_times_in_parquet_need_a_zone_as_in_any_file() {
    let mut local = Mapping { time: Some("local".into()), ..Mapping::default() };
    assert!(good_rows(DATA_FRAME, &local).unwrap_err().contains("--time-zone"));
    assert!(good_rows(DATA_FRAME, &Mapping { needs_times: false, ..local.clone() }).is_ok());
    local.time_format.zone = Zone::at_offset("+01:00").ok();
    assert_eq!(good_rows(DATA_FRAME, &local).unwrap()[0].call.as_ref().unwrap().time, 1_778_746_520 - 3600);
}

#[test]
fn rows_may_end_with_a_separator_if_all_do() {
    let are_good = |text: &str| Vec::from_iter(rows(text).unwrap().iter().map(|row| row.call.is_ok()));
    assert_eq!(are_good("src,dst,time\n1,2,3,\n1,2,3,\n1,2,3,4\n1,2,3,,\n"), [true, true, false, false]);
    assert_eq!(are_good("src,dst,time,note\n1,2,3,\n1,000,2,3,\n"), [true, false]);
    assert_eq!(are_good("src,dst,time,note\n1,200,2,3,\n1,2,3,\n"), [false, true]);
    let shifted = format!("src,dst,time,note\n{}1,2,3,\n", "1,200,2,3,\n".repeat(200));
    assert!(rows(shifted).unwrap_err().to_string().contains("shifted"));
}

#[test]
fn a_title_does_not_decide_the_separator_of_rows_without_a_header() {
    let named = Layout { columns: Some(["src", "dst", "weight", "time"].map(Into::into).into()), charset: None };
    let read = |text: &str| calls_in(text, &Mapping::default(), &named);
    for title in ["Call report", "Calls of the month", "Calls, by caller\n;;;", "Report;;;"] {
        assert_eq!(read(&format!("{title}\n3;4;6;8\n")), Ok(vec![CALLS[1]]), "{title}");
    }
    assert!(read("dst;src;weight;time\n3;4;6;8\n").is_err());
    assert!(read("anonymous;4;6;8\n3;4;6;8\n").is_err());
}

#[test]
fn mexican_and_chinese_mobiles_with_one_meaning_are_read() {
    for (region, numbers, expected) in [
        ("GB", "+5215555550101,005215555550101", vec![525_555_550_101; 2]),
        ("DE", "5215555550101,+5215555550101", vec![495_215_555_550_101, 525_555_550_101]),
        ("MX", "5215555550101,12125550111", vec![525_555_550_101, 12_125_550_111]),
        (
            "CN",
            "13800138000,13125550111\n13900139000,15125550112",
            vec![8_613_800_138_000, 8_613_125_550_111, 8_613_900_139_000, 8_615_125_550_112],
        ),
    ] {
        let mapping = Mapping { numbering: region.parse().unwrap(), needs_times: false, ..Mapping::default() };
        let calls = calls_in(format!("src,dst\n{numbers}\n"), &mapping, &Layout::default()).unwrap();
        assert_eq!(Vec::from_iter(calls.iter().flat_map(|call| [call.src, call.dst])), expected);
    }
}

#[test]
fn a_second_header_is_passed_over_only_if_it_has_the_same_columns() {
    let joined = |header: &str| rows(format!("src,dst,time\n1,2,3\n{header}\n4,5,6\n")).map_err(|it| it.to_string());
    assert_eq!(joined("\"SRC\",\"DST\",\"TIME\"").unwrap().len(), 2);
    for header in ["dst,src,time", "src,dst,weight"] {
        assert!(joined(header).unwrap_err().starts_with("line 3: it is a header"), "{header}");
    }
}

#[test]
fn a_row_that_was_commented_out_is_no_call() {
    let rows = rows("record,src,dst,time\n# 1,2,3,4\n#2,2,3,4\n").unwrap();
    assert_eq!((&rows[0].call, rows[1].call.is_ok()), (&Err(Flaw::Commented), true));
}

#[test]
fn a_source_that_is_national_only_with_a_lost_zero_stays_the_id_that_it_was() {
    let mut programs = Some(vec!["bfs:source=33612345678".into(), "sssp:source=017612345678:limit=3".into()]);
    "DE".parse::<Numbering>().unwrap().resolve_sources(&mut programs).unwrap();
    assert_eq!(programs.unwrap(), ["bfs:source=33612345678", "sssp:source=4917612345678:limit=3"]);
}
