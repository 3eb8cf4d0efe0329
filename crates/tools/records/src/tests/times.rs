//! Times in their many forms, and numbers that only look like Unix seconds.

use super::*;

/// 2026-05-14T08:15:00Z.
const QUARTER_PAST_EIGHT: u32 = 1_778_746_500;

fn read(time_format: TimeFormat, text: &str) -> Result<u32, String> {
    let mapping = Mapping { time_format, ..Mapping::default() };
    calls_in(format!("src;dst;time\n1;2;{text}\n"), &mapping, &Layout::default()).map(|calls| calls[0].time)
}

fn in_london() -> TimeFormat {
    TimeFormat { zone: Some(Zone::named("Europe/London").unwrap()), ..TimeFormat::default() }
}

fn counting(unit: &str) -> TimeFormat {
    TimeFormat { unit: Some(unit.parse().unwrap()), ..as_unix() }
}

fn as_unix() -> TimeFormat {
    TimeFormat { epoch: Some(Epoch::Utc), ..in_london() }
}

#[test]
fn a_form_with_only_one_meaning_is_read() {
    for text in [
        "2026-05-14T08:15Z",
        "2026-05-14T10:15+02:00",
        "2026-05-14T10:15+02:00[Europe/Paris]",
        "2026-05-14 08:15:00,250 GMT",
        "2026/05/14 09:15:00",
        "2026-05-14 9:15 AM",
        "14-MAY-2026 09:15:00",
        "May 14, 2026 09:15",
        "20260514T081500Z",
        "Thu, 14 May 2026 10:15:00 +0200",
        "1778746500,5",
        "1.778746500E+09",
    ] {
        assert_eq!(read(as_unix(), text), Ok(QUARTER_PAST_EIGHT), "{text}");
    }
    assert_eq!(read(in_london(), "2026-05-14"), Ok(QUARTER_PAST_EIGHT - 9 * 3600 - 900));
    let by_hour = TimeFormat { pattern: "%Y%m%d%H".parse().ok(), ..in_london() };
    assert_eq!(read(by_hour, "2026051409"), Ok(QUARTER_PAST_EIGHT - 900));
    for text in ["04/05/2026 08:15", "26/05/14 08:15", "14-May-26 08:15", "2026-05-14T10:15[Europe/Paris]", "1.78E+09"]
    {
        assert!(read(in_london(), text).is_err(), "{text}");
    }
}

#[test]
fn a_named_zone_follows_summer_time_and_never_guesses_at_its_changes() {
    assert_eq!(read(in_london(), "2026-01-14 08:15:00"), Ok(QUARTER_PAST_EIGHT - 120 * 86_400));
    assert_eq!(read(in_london(), "2026-05-14 09:15:00"), Ok(QUARTER_PAST_EIGHT));
    assert!(read(in_london(), "2026-03-29 01:30:00").unwrap_err().contains("skipped"));
    assert!(read(in_london(), "2026-10-25 01:30:00").unwrap_err().contains("twice"));
    assert!(read(in_london(), "2026-10-25 01:30:00+01:00").is_ok());
    assert!(Zone::named("Europe/Londres").is_err());
}

#[test]
fn a_number_that_is_no_unix_time_is_refused_with_the_option_that_reads_it() {
    let with_zone = [
        (in_london(), "20587", "--time-unit days"),
        (in_london(), "46156.385417", "spreadsheet-days"),
        (in_london(), "46156\n1;2;46157\n1;3;46157", "spreadsheet-days"),
        (in_london(), "20260514", "--time-format"),
        (in_london(), "2026051408", "--time-format"),
        (in_london(), "20260514081500", "--time-format"),
        (in_london(), "2605140815", "%y%m%d%H%M"),
        (in_london(), "260514\n1;2;260514", "%y%m%d"),
        (in_london(), "202605\n1;2;202605", "without its day"),
        (in_london(), "2026134\n1;2;2026134", "%Y%j"),
        (in_london(), "2461174.84", "Julian"),
        (in_london(), "3987735300", "--time-unit ntp-seconds"),
        (in_london(), "1778746500000000", "--time-unit microseconds"),
        (counting("milliseconds"), "1778746500", "leave out --milliseconds"),
        (counting("milliseconds"), "202605140815", "--time-format"),
        (counting("microseconds"), "1778746500000", "give --milliseconds"),
    ];
    let without_zone =
        with_zone.clone().map(|(format, text, advice)| (TimeFormat { zone: None, ..format }, text, advice));
    for (time_format, text, advice) in with_zone.into_iter().chain(without_zone) {
        let error = read(time_format, text).unwrap_err();
        assert!(error.contains(advice), "{text}: {error}");
    }
    for (unit, text) in [
        ("spreadsheet-days", "46156.385417"),
        ("ntp-seconds", "3987735300"),
        ("microseconds", "1778746500250000"),
        ("nanoseconds", "1778746500000000009"),
    ] {
        assert_eq!(read(counting(unit), text), Ok(QUARTER_PAST_EIGHT), "{unit}");
    }
    assert_eq!(read(counting("seconds"), "46156"), Ok(46_156));
    let record = br#"{"src": 1, "dst": 2, "time": 20260514}"#;
    assert!(json(Mapping::default()).call(record, None).unwrap_err().to_string().contains("looks like a date"));
}

#[test]
fn a_graph_may_count_its_times_from_one() {
    let calls = calls_in("src,dst,time\n1,2,1\n1,2,46156\n1,2,20260514\n", &Mapping::default(), &Layout::default());
    assert_eq!(Vec::from_iter(calls.unwrap().iter().map(|call| call.time)), [1, 46_156, 20_260_514]);
    let many = String::from_iter((20_588..20_700).map(|time| format!("\n1;2;{time}")));
    assert_eq!(read(as_unix(), &format!("20587{many}")), Ok(20_587));
    assert_eq!(read(as_unix(), "46156\n1;2;46157\n1;2;50000"), Ok(46_156));
    assert_eq!(read(as_unix(), "260514\n1;2;260515\n1;2;260532"), Ok(260_514));
}

#[test]
fn a_day_never_passes_for_a_second_of_1970_wherever_it_stands() {
    let times = |texts: &[&str], edition| {
        let text = String::from_iter(texts.iter().map(|time| format!("1,2,{time}\n")));
        let mapping = Mapping { edition, ..Mapping::default() };
        let saved = file_of(format!("src,dst,time\n{text}"));
        let mut file = CallFile::open(saved.path(), &mapping, &Layout::default())?;
        let rows = std::iter::from_fn(|| file.next_row().transpose());
        rows.map(|row| Ok(row?.call.ok().map(|call| call.time))).collect::<Result<Vec<_>, Error>>()
    };
    let real = "1778746500";
    for (day, next) in [("20587", "20588"), ("46156", "46157"), ("260514", "260515"), ("2461174", "2461175")] {
        for texts in [&[day][..], &[day, next], &["0", day, next]] {
            assert!(times(texts, Edition::Present).is_err(), "{texts:?}");
            assert!(times(texts, Edition::Previous).is_ok(), "{texts:?}");
        }
        let real_time = Some(QUARTER_PAST_EIGHT);
        assert_eq!(times(&[real, day, real], Edition::Present).unwrap(), [real_time, None, real_time]);
        assert_eq!(times(&[day, day, real], Edition::Present).unwrap(), [None, None, real_time]);
        assert_eq!(times(&[real, day], Edition::Previous).unwrap(), [real_time, day.parse().ok()]);
    }
    let two_units = read(counting("milliseconds"), "1778746500000\n1;2;1778746500");
    assert!(two_units.unwrap_err().contains("looks like Unix seconds"));
    assert_eq!(read(counting("days"), "20587"), Ok(QUARTER_PAST_EIGHT - 9 * 3600 - 900));
}

#[test]
fn a_zone_holds_for_every_time_that_does_not_state_its_own_or_the_file_is_refused() {
    const LOCAL: i64 = QUARTER_PAST_EIGHT as i64 + 3600;
    let text = |time: i64| format!("src,dst,time\n1,2,{time}\n").into_bytes();
    let column = |kind, time| parquet_of([("src", "", 1), ("dst", "", 2), ("time", kind, time)]);
    for (unit, pattern, bytes) in [
        ("", None, text(LOCAL)),
        ("", None, format!("{{\"src\": 1, \"dst\": 2, \"time\": {LOCAL}.5}}\n").into()),
        ("", Some("%s"), text(LOCAL)),
        ("seconds", None, text(LOCAL)),
        ("milliseconds", None, text(LOCAL * 1_000)),
        ("microseconds", None, column("", LOCAL * 1_000_000)),
        ("nanoseconds", None, text(LOCAL * 1_000_000_000)),
        ("ntp-seconds", None, text(LOCAL + 2_208_988_800)),
        ("", None, column("(TIMESTAMP_MILLIS)", LOCAL * 1_000)),
        ("", None, int96(LOCAL)),
    ] {
        let read = |zone: Option<&str>, epoch| {
            let (pattern, zone) = (pattern.map(|it| it.parse().unwrap()), zone.map(|it| Zone::named(it).unwrap()));
            let time_format = TimeFormat { unit: unit.parse().ok(), zone, epoch, pattern };
            let saved = file_of(&bytes);
            let mapping = Mapping { time_format, ..Mapping::default() };
            let row = CallFile::open(saved.path(), &mapping, &Layout::default()).unwrap().next_row();
            row.map(|row| i64::from(row.unwrap().call.unwrap().time)).map_err(|error| error.to_string())
        };
        let london = Some("Europe/London");
        assert!(read(london, None).unwrap_err().contains("--epoch local"), "{unit}");
        assert_eq!(read(london, Some(Epoch::Local)), Ok(LOCAL - 3600), "{unit}");
        assert_eq!(
            [read(london, Some(Epoch::Utc)), read(None, None), read(Some("UTC"), None)],
            [const { Ok(LOCAL) }; 3]
        );
    }
}

fn int96(seconds: i64) -> Vec<u8> {
    const JULIAN_DAY_OF_1970: i64 = 2_440_588;
    let schema = "message calls { required int64 src; required int64 dst; required int96 time; }";
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for id in [1, 2] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&[id], None, None).unwrap();
        column.close().unwrap();
    }
    let nanoseconds = seconds % 86_400 * 1_000_000_000;
    let words = [nanoseconds, nanoseconds >> 32, JULIAN_DAY_OF_1970 + seconds / 86_400].map(|word| word as u32);
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<::parquet::data_type::Int96Type>().write_batch(&[words.to_vec().into()], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn an_abbreviation_is_read_only_as_the_named_zone_used_it() {
    const GOING_BACK: u32 = 1_792_890_000;
    let with_pattern = TimeFormat { pattern: "%d/%m/%Y %H:%M (%Z)".parse().ok(), ..in_london() };
    assert_eq!(read(with_pattern.clone(), "25/10/2026 01:30 (BST)"), Ok(GOING_BACK - 1800));
    assert_eq!(read(with_pattern.clone(), "25/10/2026 01:30 (GMT)"), Ok(GOING_BACK + 1800));
    assert_eq!(read(with_pattern, "14/05/2026 08:15 (UTC)"), Ok(QUARTER_PAST_EIGHT));
    for text in ["2026-05-14 09:15:00 BST", "May 14 2026 09:15:00 BST", "Thu May 14 09:15:00 BST 2026"] {
        assert_eq!(read(in_london(), text), Ok(QUARTER_PAST_EIGHT), "{text}");
        assert!(read(TimeFormat::default(), text).unwrap_err().contains("--time-zone"), "{text}");
        assert!(read(in_london(), &text.replace("BST", "IST")).is_err(), "{text}");
        assert!(in_london().parse_by(Edition::Previous, text.as_bytes()).is_err(), "{text}");
    }
    assert!(read(in_london(), "2026-01-14 09:15:00 BST").is_err());
}

#[test]
fn a_zones_whole_name_needs_no_option_and_overrides_one() {
    for format in [TimeFormat::default(), in_london()] {
        assert_eq!(read(format.clone(), "2026-05-14 10:15:00.000 Europe/Berlin"), Ok(QUARTER_PAST_EIGHT));
        assert!(read(format.clone(), "2026-10-25 02:30:00 Europe/Berlin").unwrap_err().contains("ambiguous"));
        assert!(read(format.clone(), "2026-05-14 10:15:00 Europe/Atlantis").unwrap_err().contains("tzdata"));
        assert!(format.parse_by(Edition::Previous, b"2026-05-14 10:15:00 Europe/Berlin").is_err());
    }
}

#[test]
fn a_date_and_a_time_of_day_are_joined_once_both_are_named() {
    let joined = |pattern: Option<&str>, bytes: &[u8]| {
        let time_format = TimeFormat { pattern: pattern.map(|it| it.parse().unwrap()), ..in_london() };
        let mapping = Mapping { date: Some("date".into()), time_format, ..Mapping::default() };
        calls_in(bytes, &mapping, &Layout::default()).map(|calls| calls[0].time)
    };
    let csv = |cells| format!("src,dst,Date,Time\n1,2,{cells}\n").into_bytes();
    let typed =
        [("date", "(timestamp(millis, false))", 1_778_716_800_000), ("time", "(time(micros, false))", 33_300_000_000)];
    for (pattern, bytes) in [
        (None, csv("2026-05-14,09:15:00")),
        (None, csv("2026-05-14 00:00:00,9:15 AM")),
        (None, csv("14-MAY-2026,10:15:00+02:00")),
        (None, parquet_of([("src", "", 1), ("dst", "", 2)].into_iter().chain(typed))),
        (Some("%d/%m/%Y %H:%M"), csv("14/05/2026,09:15")),
        (Some("%Y%m%d %H%M%S"), csv("20260514,91500")),
    ] {
        assert_eq!(joined(pattern, &bytes), Ok(QUARTER_PAST_EIGHT), "{}", String::from_utf8_lossy(&bytes));
    }
    for cells in ["2026-05-14,", ",09:15", "2026-05-14 03:00:00,09:15", "2026-05-14,2026-05-14 09:15", "2026-05-14,9"] {
        assert!(joined(None, &csv(cells)).is_err(), "{cells}");
    }
    for (pattern, whole, short) in
        [("%d%m%y %H%M%S", "011125,091500", "11125,91500"), ("%m%d%Y %H:%M", "01122026,09:15", "1122026,09:15")]
    {
        assert_eq!(joined(Some(pattern), &csv(short)), Ok(joined(Some(pattern), &csv(whole)).unwrap()), "{short}");
    }
    let unjoined = calls_in(csv("20260514,91500"), &Mapping::default(), &Layout::default());
    assert!(unjoined.unwrap_err().contains("--date"));
    assert!(read(in_london(), "09:15:20").unwrap_err().contains("--date"));
}

#[test]
fn a_date_of_digits_gets_back_the_zero_that_a_spreadsheet_dropped() {
    for (pattern, whole) in [("%d%m%y", "011126"), ("%m%d%y", "011226"), ("%d%m%Y%H%M%S", "01052026081500")] {
        let read = |text: &str| read(TimeFormat { pattern: pattern.parse().ok(), ..in_london() }, text).unwrap();
        assert_eq!([read(&whole[1..]), read(&format!("{}.0", &whole[1..]))], [read(whole); 2], "{pattern}");
    }
}

#[test]
fn minutes_hours_and_days_since_1970_are_read_only_in_their_own_unit() {
    for (count, unit, time) in [
        ("29645775", "minutes", QUARTER_PAST_EIGHT),
        ("494096", "hours", QUARTER_PAST_EIGHT - 900),
        ("494096.25", "hours", QUARTER_PAST_EIGHT),
        ("20587", "days", QUARTER_PAST_EIGHT - 9 * 3600 - 900),
    ] {
        for wrong in [TimeFormat::default(), counting("milliseconds")] {
            assert!(read(wrong, count).unwrap_err().contains(&format!("--time-unit {unit}")), "{count}");
        }
        assert_eq!(read(counting(unit), count), Ok(time), "{count}");
    }
    let in_zone = |epoch| read(TimeFormat { epoch, ..counting("hours") }, "494096.25");
    assert!(in_zone(None).unwrap_err().contains("--epoch"));
    assert_eq!(in_zone(Some(Epoch::Local)), Ok(QUARTER_PAST_EIGHT - 3600));
}
