//! Rows that come again with other options neither count twice nor lose their fields.

use std::fs;
use std::ops::Range;

use itertools::Itertools;

use super::imports::{forget_provenance, import};
use super::overlaps::{OPTIONS, assert_imported, assert_refused, total_weight};
use super::*;

const FIRST: [&str; 6] =
    ["--src=a", "--dst=b", "--time=start", "--time-format=%d/%m/%Y %H:%M:%S", "--time-zone=UTC", "--region=GB"];

/// With a note in each line, so that no sample of another file's lines can show that this one has its calls.
fn write(cluster: &Cluster, name: &str, calls: impl Iterator<Item = u32>) {
    let time = |second: u32| format!("05/06/2024 12:{:02}:{:02}", second / 60, second % 60);
    let line = |it| format!("0740010{it:04},0740020{it:04},{},{},{it},r{it},{name}\n", time(it), time(it + 7));
    let lines = String::from_iter(calls.map(line));
    fs::write(cluster.dir().join(name), format!("a,b,start,end,number,ref,note\n{lines}")).unwrap();
}

/// The options of the first file, but for these.
fn reading<'a>(file: &'a str, others: &[&'a str]) -> Vec<&'a str> {
    let name = |option: &'a str| option.split('=').next().unwrap().replace("utc-offset", "time-zone");
    let kept = FIRST.into_iter().filter(|option| others.iter().all(|other| name(other) != name(option)));
    [file].into_iter().chain(kept).chain(others.iter().copied()).collect()
}

#[tokio::test]
async fn one_shared_row_is_found_whichever_option_reads_it_as_another_call() {
    let cluster = start(&OPTIONS).await;
    write(&cluster, "first", 0..1_000);
    assert_imported(&cluster, &reading("first", &["--id=ref"]));
    write(&cluster, "second", (1_000..1_500).chain([321]).chain(1_500..2_000));
    for others in [
        &["--time-zone=Africa/Lagos"][..],
        &["--utc-offset=-03:30"],
        &["--time-format=%m/%d/%Y %H:%M:%S"],
        &["--time=end"],
        &["--src=b", "--dst=a"],
        &["--region=none"],
        &["--id=number"],
    ] {
        for option in ["--finished", "--same-calls"] {
            let arguments = reading("second", &[others, &[option]].concat());
            assert_refused(&cluster, &arguments, "line 502: this row is also in first");
        }
    }
    let renamed = fs::read_to_string(cluster.dir().join("second")).unwrap().replace("a,b,", "from,to,");
    fs::write(cluster.dir().join("renamed"), renamed).unwrap();
    let arguments = reading("renamed", &["--src=from", "--dst=to", "--time-zone=Asia/Tokyo"]);
    assert_refused(&cluster, &arguments, "--time-zone UTC");
    assert_imported(&cluster, &reading("second", &["--utc-offset=+00:00", "--same-calls"]));
    assert_eq!(total_weight(&cluster).await, 2_000);
}

#[tokio::test]
async fn a_second_zone_is_asked_about_once_and_its_files_are_still_told_from_those_of_the_first() {
    let cluster = start(&OPTIONS).await;
    let lagos = |file, option| reading(file, &["--time-zone=Africa/Lagos", option]);
    for (name, calls) in [("north", 0..100), ("south", 100..200), ("south-2", 200..300), ("north-2", 99..100)] {
        write(&cluster, name, calls);
    }
    assert_imported(&cluster, &reading("north", &[]));
    assert_refused(&cluster, &lagos("south", "--same-calls"), "give --anyway this once");
    assert_imported(&cluster, &lagos("south", "--anyway"));
    assert_imported(&cluster, &lagos("south-2", "--finished"));
    assert_refused(&cluster, &lagos("north", "--anyway"), "the very lines");
    assert_refused(&cluster, &lagos("north-2", "--same-calls"), "also in north");

    // A row that is equal shows that the two readings fit.
    let rows = "src,dst,time\n1,2,2024-06-05T12:00:00Z\n447400100000,447400200000,2024-06-05T12:00:00Z\n";
    fs::write(cluster.dir().join("utc"), rows).unwrap();
    assert_imported(&cluster, &["utc", "--same-calls"]);
    assert_eq!(total_weight(&cluster).await, 301);
}

#[tokio::test]
async fn fields_that_differ_from_those_of_a_known_call_never_go_missing_with_exit_code_0() {
    let cluster = start(&["--workers=1", "--window=7d", "--programs=degrees"]).await;
    let write = |name: &str, calls: Range<u32>, seconds: u32| {
        let lines = String::from_iter(
            calls.map(|it| format!("{it},0,{},{},5,sms,false,7\n", 1_700_000_000 + it, seconds + it)),
        );
        fs::write(cluster.dir().join(name), format!("src,dst,time,seconds,other,kind,answered,cell\n{lines}")).unwrap();
    };
    let assert_all_refused = |name, fields: &[&str]| {
        for option in ["--finished", "--same-calls", "--anyway", "--reindex"] {
            assert_refused(&cluster, &[&[name, option], fields].concat(), "with other fields or weights");
        }
    };
    write("plain", 1..11, 30);
    assert_imported(&cluster, &["plain"]);
    for field in ["--duration=seconds", "--kind=kind", "--answered=answered", "--cell=cell"] {
        assert_all_refused("plain", &[field]);
    }

    write("timed", 101..111, 30);
    for fields in [&["--duration=seconds"][..], &["--duration=SECONDS"], &[]] {
        assert_imported(&cluster, &[&["timed"], fields].concat());
    }
    assert_all_refused("timed", &["--duration=other"]);
    for (calls, seconds, fields) in
        [(101..111, 31, &["--duration=seconds"][..]), (101..121, 31, &["--duration=seconds"]), (101..121, 30, &[])]
    {
        write("timed", calls, seconds);
        assert_all_refused("timed", fields);
    }
    assert_imported(&cluster, &["timed", "--duration=seconds"]);

    write("overlap", 8..20, 30);
    let (code, said) = import(&cluster, &["overlap", "--duration=seconds", "--same-calls"]);
    assert!(code == 3 && said.contains("3 of its calls came without `--duration seconds`"), "{said}");
    // What an earlier release took is not known, so a job that repeats its import must go on working.
    forget_provenance(&cluster).await;
    write("timed", 101..131, 30);
    assert!(assert_imported(&cluster, &["timed", "--duration=seconds"]).contains("none were added for those rows"));
    assert_eq!(total_weight(&cluster).await, 49);
}

#[tokio::test]
async fn the_advice_for_a_second_zone_doubles_no_row() {
    let cluster = start(&OPTIONS).await;
    let lagos = |file, others: &[&'static str]| reading(file, &[&["--time-zone=Africa/Lagos"], others].concat());
    for (name, calls) in [
        ("north", 0..100),
        ("south", 100..200),
        ("south-2", 190..300),
        ("east", 1_000..1_100),
        ("east-2", 1_090..1_200),
    ] {
        write(&cluster, name, calls);
    }
    assert_imported(&cluster, &reading("east", &["--time-zone=Asia/Tokyo"]));
    forget_provenance(&cluster).await;
    assert_imported(&cluster, &reading("north", &[]));
    assert_imported(&cluster, &reading("east-2", &["--time-zone=Asia/Tokyo", "--same-calls"]));

    assert_refused(&cluster, &lagos("south", &["south-2", "--same-calls"]), "for this file alone");
    assert_imported(&cluster, &lagos("south", &["--anyway"]));
    assert_imported(&cluster, &lagos("south", &["south-2", "--same-calls"]));
    assert_eq!(total_weight(&cluster).await, 500);
}

#[tokio::test]
async fn one_shared_row_with_another_weight_or_field_is_reported_in_any_overlap() {
    let cluster = start(&["--workers=1", "--window=7d", "--programs=degrees"]).await;
    // The row 15 has these values, and the others have none that could differ.
    let write = |name: &str, first: u32, calls: Range<u32>, values: &str| {
        let line =
            |it| format!("{0},1,{0},{1}\n", 1_700_000_000 + first + it, if it == 15 { values } else { "1,30,30,7" });
        let lines = String::from_iter(calls.map(line));
        fs::write(cluster.dir().join(name), format!("src,dst,time,weight,seconds,billed,cell\n{lines}")).unwrap();
    };
    const FIELDS: &[&str] = &["--duration=seconds", "--cell=cell"];
    let cases: [(&str, &[&str], &[&str], _); 7] = [
        ("5,30,30,7", &[], &[], Some("with other weights")),
        ("1,31,30,7", FIELDS, FIELDS, Some("with other fields")),
        ("1,30,30,8", FIELDS, FIELDS, Some("with other fields")),
        ("1,30,30,7", FIELDS, FIELDS, None),
        ("1,30,30,7", FIELDS, &["--duration=seconds"], None),
        ("1,30,31,7", FIELDS, &["--duration=billed", "--cell=cell"], None),
        ("5,30,30,7", &[], &["--ignore-weights"], None),
    ];
    let ways = [(&[][..], false), (&["--id=src"], false), (&[], true), (&["--id=src"], true)];
    for (((values, then, now, lost), (id, is_together)), first) in
        cases.into_iter().cartesian_product(ways).zip((0..).step_by(100))
    {
        write("first", first, 0..20, "1,30,30,7");
        write("second", first, 10..30, values);
        let files: &[&str] = if is_together && then == now { &["first", "second"] } else { &["second"] };
        if files.len() == 1 {
            assert_imported(&cluster, &[&["first"], then, id].concat());
        }
        let (code, said) = import(&cluster, &[files, &["--same-calls"], now, id].concat());
        let is_told = lost.is_none_or(|lost| said.contains(&format!("1 of its calls came {lost} in first")));
        assert!(code == lost.map_or(0, |_| 3) && is_told, "{values} {now:?} {id:?} {files:?}: {said}");
    }
}

#[tokio::test]
async fn a_field_that_is_named_for_a_file_of_an_earlier_release_is_reported_if_its_calls_came_without() {
    let cluster = start(&["--workers=1", "--window=7d", "--programs=degrees"]).await;
    let fields = ["--duration=seconds", "--answered=answered", "--imei=imei", "--cell=cell", "--kind=kind"];
    for named in 0..=fields.len() {
        let line = |it| {
            let values = ["30,true,5,7,voice", "9,false,5,7,voice", "0,true,5,7,sms"][it % 3];
            format!("{it},1,{},{values}\n", 1_700_000_000 + it)
        };
        let lines = String::from_iter((10 + 10 * named..20 + 10 * named).map(line));
        fs::write(cluster.dir().join("calls"), format!("src,dst,time,seconds,answered,imei,cell,kind\n{lines}"))
            .unwrap();
        let naming = |count: usize| [&["calls"], &fields[..count.min(fields.len())]].concat();
        assert_imported(&cluster, &naming(named));
        forget_provenance(&cluster).await;
        assert_imported(&cluster, &naming(named));
        let (code, said) = import(&cluster, &naming(named + 1));
        assert_eq!((code == 3, said.contains("without these fields")), (named < 5, named < 5), "{named}: {said}");
    }
}

#[tokio::test]
async fn no_question_is_asked_of_a_zone_that_changes_nothing_nor_of_one_that_a_file_has_always_had() {
    let cluster = start(&OPTIONS).await;
    write(&cluster, "growing", 0..100);
    assert_imported(&cluster, &reading("growing", &["--time-zone=Asia/Tokyo"]));
    forget_provenance(&cluster).await;
    for (name, options) in [("plain", &[][..]), ("zoned", &["--time-zone=Africa/Lagos", "--epoch=utc"])] {
        fs::write(cluster.dir().join(name), format!("src,dst,time\n1,{},1717588800\n", 2 + options.len())).unwrap();
        assert_imported(&cluster, &[&[name], options].concat());
    }
    write(&cluster, "growing", 0..110);
    assert_imported(&cluster, &reading("growing", &["--time-zone=Asia/Tokyo"]));
    assert_eq!(total_weight(&cluster).await, 112);
}

#[tokio::test]
async fn two_shared_rows_are_found_in_any_zone_though_an_earlier_release_kept_no_options() {
    let cluster = start(&OPTIONS).await;
    write(&cluster, "first", 0..1_000);
    assert_imported(&cluster, &reading("first", &[]));
    forget_provenance(&cluster).await;
    write(&cluster, "second", (1_000..1_500).chain([321, 654]).chain(1_500..2_000));
    for (zone, minutes) in
        [("--time-zone=Africa/Lagos", -60), ("--utc-offset=-03:30", 210), ("--utc-offset=+12:45", -765)]
    {
        assert_refused(
            &cluster,
            &reading("second", &[zone, "--same-calls"]),
            &format!("each moved by {minutes} minutes"),
        );
    }
    write(&cluster, "third", 2_000..3_000);
    assert_imported(&cluster, &reading("third", &["--time-zone=Africa/Lagos"]));
    assert_eq!(total_weight(&cluster).await, 2_000);
}
