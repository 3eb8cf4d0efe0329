//! A file that was corrected is refused under every option, and another export that shares its rows is not.

use std::collections::BTreeSet;
use std::fs;

use itertools::Itertools;

use super::imports::{forget_provenance, import};
use super::overlaps::{OPTIONS, assert_imported, assert_refused, total_weight};
use super::*;

type Rows = Vec<[u64; 4]>;

const ROWS: u64 = 200;
const EVERY_OPTION: [&str; 3] = ["--finished", "--same-calls", "--anyway"];

fn rows(times: impl Iterator<Item = u64>) -> Rows {
    times.map(|time| [time, time + 1, 1, time]).collect()
}

fn write(cluster: &Cluster, name: &str, rows: &Rows) {
    let path = cluster.dir().join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let lines = String::from_iter(rows.iter().map(|row| row.iter().join(",") + "\n"));
    fs::write(path, format!("src,dst,weight,time\n{lines}")).unwrap();
}

#[tokio::test]
async fn a_corrected_file_is_refused_whichever_row_and_column_changed_and_whatever_it_is_called() {
    let cluster = start(&OPTIONS).await;
    let original = rows(1_000..1_000 + ROWS);
    write(&cluster, "calls", &original);
    assert_imported(&cluster, &["calls"]);
    for (row, column) in [0, 100, ROWS as usize - 1].into_iter().cartesian_product([1, 3]) {
        let mut corrected = original.clone();
        corrected[row][column] += 7;
        let grown = [corrected.clone(), rows(5_000..5_010)].concat();
        let reversed = Rows::from_iter(corrected.iter().copied().rev());
        for (name, rows) in [("calls", &corrected), ("calls", &reversed), ("calls", &grown), ("fixed", &grown)] {
            write(&cluster, name, rows);
            EVERY_OPTION.iter().for_each(|option| assert_refused(&cluster, &[name, option], "is an edit of calls"));
        }
    }
    let mut others = [(); 4].map(|()| original.clone());
    others[0].remove(100);
    others[1][100][2] = 5;
    others[2].insert(0, [7, 8, 1, 1_100]);
    others[3][100][0] = 7;
    others[3].swap(3, 4);
    for (name, rows, option, why) in [
        ("calls", &others[0], "--same-calls", "is an edit"),
        ("calls", &others[1], "--same-calls", "other fields or weights"),
        ("calls", &others[2], "--anyway", "the very lines"),
        ("shuffled", &others[3], "--same-calls", "is an edit"),
    ] {
        write(&cluster, name, rows);
        assert_refused(&cluster, &[name, option], why);
    }
    for shift in [-900, 3_600] {
        let moved = |&[src, dst, weight, time]: &[u64; 4]| [src, dst, weight, time.saturating_add_signed(shift)];
        write(&cluster, "calls", &original.iter().map(moved).collect());
        assert_refused(&cluster, &["calls", "--same-calls"], &format!("each moved by {} minutes", shift / 60));
    }
    forget_provenance(&cluster).await;
    write(&cluster, "calls", &others[3]);
    assert_refused(&cluster, &["calls", "--same-calls"], "is an edit");
    assert_eq!(total_weight(&cluster).await, ROWS);
}

#[tokio::test]
async fn a_correction_is_found_beside_its_original_and_among_the_rows_that_were_left_out() {
    let cluster = start(&OPTIONS).await;
    let [monday, mut tuesday] = [rows(1..101), rows(91..201)];
    write(&cluster, "monday", &monday);
    write(&cluster, "tuesday", &tuesday);
    let mut corrected = monday.clone();
    corrected[50][1] = 999;
    write(&cluster, "corrected", &corrected);
    assert_refused(&cluster, &["monday", "corrected", "--same-calls"], "is an edit of monday");
    let said = run(&cluster, &["run", "--edges", "monday", "corrected", "--same-calls", "--out", "out"]).unwrap_err();
    assert!(said.contains("is an edit of monday"), "{said}");

    assert_imported(&cluster, &["monday", "tuesday", "--same-calls"]);
    tuesday[5][1] = 999;
    write(&cluster, "tuesday", &tuesday);
    assert_refused(&cluster, &["tuesday", "--same-calls"], "is an edit of tuesday");
    assert_eq!(total_weight(&cluster).await, 200);

    // Late rows that come between the others replace none.
    let mut growing = monday;
    for place in [10, 20, 30] {
        growing.insert(place, [7, 7 + place as u64, 1, 50]);
        write(&cluster, "monday", &growing);
        assert!(assert_imported(&cluster, &["monday", "--same-calls"]).contains("Imported 1 rows"));
    }
}

#[tokio::test]
async fn exports_that_overlap_go_in_under_one_name_or_many_and_each_knows_which_it_leans_on() {
    let cluster = start(&OPTIONS).await;
    let exports = [
        ("latest", rows((100..200).filter(|&time| time != 150))),
        // It has rolled on, and then gained a late row and been sorted the other way.
        ("latest", rows((120..220).filter(|&time| time != 150))),
        ("latest", rows((120..230).rev())),
        // Another switch has seen some of the same calls.
        ("north/latest", rows((100..300).step_by(3))),
        ("apart", rows((1_000..1_100).step_by(2))),
        // The next export has just one of its calls.
        ("apart", rows((1_001..1_100).step_by(2).chain([1_050]))),
    ];
    let mut calls = BTreeSet::<&[u64; 4]>::new();
    for (name, rows) in &exports {
        write(&cluster, name, rows);
        let (code, said) = import(&cluster, &[name, "--same-calls"]);
        calls.extend(rows);
        assert_eq!((code, total_weight(&cluster).await), (0, calls.len() as u64), "{name}: {said}");
    }
    let sources = cluster.client().sources(Source::new("import:").ok(), 0).await.unwrap();
    let files = sources.into_iter().map(|it| (it.source, it.file.unwrap()));
    let files = Vec::from_iter(exports.iter().map(|(_, rows)| {
        let first = rows.iter().map(|row| row[3] as u32).min();
        let is_it = |file: &tidewater_model::KnownFile| file.index.map(|index| index.earliest) == first;
        files.clone().find(|(_, file)| is_it(file) && file.rows() == rows.len() as u64).unwrap()
    }));
    for ((_, file), expected) in files.iter().zip([&[][..], &[0], &[0, 1], &[0, 1, 2], &[], &[4]]) {
        let expected = BTreeSet::from_iter(expected.iter().map(|&number| files[number].0.clone()));
        assert_eq!(file.provenance.as_ref().unwrap().leans_on, expected);
    }
}

#[tokio::test]
async fn a_correction_is_found_though_it_has_moved_the_other_rows_or_changed_them_all() {
    let cluster = start(&OPTIONS).await;
    let original = rows(10_000..20_000);
    write(&cluster, "calls", &original);
    assert_imported(&cluster, &["calls"]);
    let mut others = [(); 2].map(|()| original.clone());
    others[0].remove(10);
    others[1].insert(10, [7, 8, 1, 10_010]);
    for mut rows in others {
        rows[100][1] = 7;
        write(&cluster, "fixed", &rows);
        EVERY_OPTION.iter().for_each(|option| assert_refused(&cluster, &["fixed", option], "is an edit of calls"));
    }
    let each = |change: fn([u64; 4]) -> [u64; 4]| Rows::from_iter(original.iter().copied().map(change));
    write(&cluster, "calls", &each(|[src, dst, weight, time]| [src, 4_400_000 + dst, weight, time]));
    assert_refused(&cluster, &["calls", "--same-calls"], "each with other numbers");
    let moved = each(|[src, dst, weight, time]| [src, dst, weight, time + 3_600]);
    write(&cluster, "calls", &[moved, rows(30_000..30_010)].concat());
    assert_refused(&cluster, &["calls", "--same-calls"], "each moved by 60 minutes");
    assert_eq!(total_weight(&cluster).await, 10_000);

    // Another switch has missed one call and seen one more.
    let calls = original[..50].iter().chain(&original[51..]).chain([&[7, 8, 1, 15_000], &[7, 9, 1, 15_000]]);
    let lines = String::from_iter(calls.map(|row| row.iter().join(",") + ",south\n"));
    fs::write(cluster.dir().join("south"), format!("src,dst,weight,time,switch\n{lines}")).unwrap();
    assert!(assert_imported(&cluster, &["south", "--same-calls"]).contains("Imported 2 rows"));
}

#[tokio::test]
async fn an_export_of_the_last_records_rolls_on_though_they_are_not_in_the_order_of_their_times() {
    let cluster = start(&OPTIONS).await;
    for (name, first, is_reversed) in [("oldest-first", 1_000, false), ("newest-first", 2_000, true)] {
        // Several calls begin in one second, and a long one is written late.
        let record = |number: u64| [number, 1, 1, number / 3 - if number.is_multiple_of(7) { 5 } else { 0 }];
        let export = |from: u64, corrected: Option<usize>| {
            let mut rows = Rows::from_iter((first + from..first + from + 100).map(record));
            corrected.into_iter().for_each(|row| rows[row][1] = 2);
            if is_reversed {
                rows.reverse();
            }
            write(&cluster, name, &rows);
        };
        for from in (0..=155).step_by(31) {
            // The last two are the first and the last of the rows that the export before has brought.
            for corrected in [20, 38, 68].into_iter().filter(|_| from > 0) {
                export(from, Some(corrected));
                assert_refused(&cluster, &[name, "--same-calls"], "is an edit");
            }
            export(from, None);
            assert_imported(&cluster, &[name, "--same-calls"]);
        }
    }
    assert_eq!(total_weight(&cluster).await, 2 * 255);
}

#[tokio::test]
async fn a_record_that_is_corrected_under_its_id_is_set_aside_as_the_refusal_says() {
    let cluster = start(&OPTIONS).await;
    write(&cluster, "calls", &rows(1..101));
    assert_imported(&cluster, &["calls", "--id=src"]);
    for (first, last) in [(1, 100), (1, 110), (21, 120)] {
        let mut corrected = rows(first..=last);
        corrected[50 - first as usize][1] = 999;
        write(&cluster, "calls", &corrected);
        assert_refused(&cluster, &["calls", "--id=src", "--same-calls"], "set them aside with --rejects");
        let (code, said) = import(&cluster, &["calls", "--id=src", "--same-calls", &format!("--rejects=bad-{last}")]);
        assert_eq!((code, total_weight(&cluster).await), (3, last), "{said}");
    }
}

#[tokio::test]
async fn a_correction_is_found_in_a_rolling_export_that_changes_its_name() {
    let cluster = start(&OPTIONS).await;
    // A fifth of each export is in the next, and the last is of the calls that ended in its span.
    write(&cluster, "monday", &rows(1_000..2_000));
    assert_imported(&cluster, &["monday"]);
    let tuesday = rows(1_800..2_800);
    for (row, column) in [1, 100, 199].into_iter().cartesian_product([1, 3]) {
        let mut corrected = tuesday.clone();
        corrected[row][column] += 5_000;
        write(&cluster, "tuesday", &corrected);
        assert_refused(&cluster, &["tuesday", "--same-calls"], "is an edit of monday");
    }
    let mut corrected = tuesday.clone();
    corrected[100][1] = 7;
    corrected.insert(50, [7, 8, 1, 1_850]);
    write(&cluster, "tuesday", &corrected);
    assert_refused(&cluster, &["tuesday", "--same-calls"], "is an edit of monday");

    corrected[101] = tuesday[100];
    write(&cluster, "tuesday", &corrected);
    assert_imported(&cluster, &["tuesday", "--same-calls"]);
    let mut wednesday = rows((2_500..2_600).step_by(7).chain(2_600..3_600));
    wednesday.insert(150, [7, 8, 1, 2_735]);
    write(&cluster, "wednesday", &wednesday);
    assert_imported(&cluster, &["wednesday", "--same-calls"]);
    assert_eq!(total_weight(&cluster).await, 2_602);
}
