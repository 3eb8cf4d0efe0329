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
