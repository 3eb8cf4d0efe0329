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
    TimeFormat { unit: Some(unit.parse().unwrap()), ..in_london() }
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
        assert_eq!(read(in_london(), text), Ok(QUARTER_PAST_EIGHT), "{text}");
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
    for (time_format, text, advice) in [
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
    ] {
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
    assert_eq!(read(in_london(), "46156\n1;2;46157\n1;2;46158"), Ok(46_156));
    assert_eq!(read(in_london(), "260514\n1;2;260515\n1;2;260516"), Ok(260_514));
}
