//! A file whose rows lie outside the window is the same file whenever it is imported, and says what it has left out.

use std::fs;

use tidewater_model::{Time, date};

use super::imports::import;
use super::overlaps::{assert_imported, assert_refused, total_weight};
use super::*;

const DAY: Time = 86_400;
const END: Time = 1_700_000_000;

async fn start_at_the_end() -> Cluster {
    let until = format!("--until={}", date(END));
    start(&["--workers=1", "--window=7d", "--programs=degrees", "--take-old-calls=false", &until]).await
}

async fn advance(cluster: &Cluster, time: Time) {
    run(cluster, &["advance", &date(time).to_string()]).unwrap();
}

fn write(cluster: &Cluster, name: &str, times: &[Time]) {
    let rows = String::from_iter(times.iter().map(|time| format!("{time},1,{time}\n")));
    fs::write(cluster.dir().join(name), format!("src,dst,time\n{rows}")).unwrap();
}

#[tokio::test]
async fn old_rows_are_left_out_and_counted_and_the_file_stays_known_as_more_become_old() {
    let cluster = start_at_the_end().await;
    let month = [END - 30 * DAY, END - 6 * DAY, END - 20 * DAY, END];
    write(&cluster, "month", &month);
    write(&cluster, "old", &[END - 20 * DAY, END - 25 * DAY]);
    let said = assert_imported(&cluster, &["old", "month", "--bulk"]);
    assert!(
        said.contains("Imported 2 rows") && said.contains("4 rows were left out, because they are older"),
        "{said}"
    );
    assert_eq!(total_weight(&cluster).await, 2);
    assert_refused(&cluster, &["old"], "all 2 calls are older than the window");

    // An old row that two files share counts for nothing either way, so it raises no question.
    write(&cluster, "other", &[END - 20 * DAY, END - 1]);
    assert!(assert_imported(&cluster, &["other"]).contains("Imported 1 rows"));
    advance(&cluster, END + 3 * DAY).await;
    write(&cluster, "month", &[&month[..], &[END + 3 * DAY]].concat());
    let said = assert_imported(&cluster, &["month"]);
    assert!(said.contains("Imported 1 rows") && said.contains("3 rows were left out"), "{said}");
    assert_eq!(total_weight(&cluster).await, 3);
    advance(&cluster, END + 30 * DAY).await;
    assert!(assert_imported(&cluster, &["month"]).contains("Imported 0 rows"));
}

#[tokio::test]
async fn a_row_that_was_rejected_for_its_date_does_not_count_beside_its_correction_once_that_date_has_come() {
    let cluster = start_at_the_end().await;
    let mut weight = 0;
    for (place, end) in (0..3).zip((END..).step_by(1_000)) {
        let (name, wrong) = (format!("calls-{place}"), end + 500);
        let mut times = vec![end - 2, end - 1];
        times.insert(place, wrong);
        write(&cluster, &name, &times);
        assert_refused(&cluster, &[&name], &format!("`tidewater advance {}`", date(wrong)));
        let rejecting = |rejects: &str| import(&cluster, &[&name, "--rejects", &format!("{rejects}-{place}")]);
        assert_eq!(rejecting("first").0, 3);

        advance(&cluster, end + 1_000).await;
        assert_refused(&cluster, &[&name], "rejected it for its date");
        for (rejects, later) in [("second", end + 600), ("third", end + 700)] {
            times.push(later);
            write(&cluster, &name, &times);
            let (code, said) = rejecting(rejects);
            assert!(code == 3 && said.contains("Imported 1 rows"), "{said}");
        }
        // A job may give the option every day, and its export may roll on, or be written in another way.
        assert_refused(&cluster, &[&name, "--same-calls"], "as a file that has no others");
        let rolled = format!("time,dst,src\n{wrong},1,{wrong}\n{0},1,{0}\n", end + 700);
        fs::write(cluster.dir().join("rolled"), rolled).unwrap();
        assert_refused(&cluster, &["rolled", "--same-calls"], "rejected it for its date");
        write(&cluster, "right-after-all", &[wrong]);
        for imported in ["Imported 1 rows", "Imported 0 rows"] {
            assert!(assert_imported(&cluster, &["right-after-all"]).contains(imported));
        }
        weight += 5;
        assert_eq!(total_weight(&cluster).await, weight);
    }
}

#[tokio::test]
async fn the_rest_of_a_file_that_goes_beyond_the_window_is_taken_after_the_one_command_that_it_names() {
    let cluster = start_at_the_end().await;
    write(&cluster, "calls", &Vec::from_iter(END - 99..=END + 100));
    let (code, said) = import(&cluster, &["calls", "--rejects=later"]);
    assert!(code == 3 && said.contains(&format!("`tidewater advance {}`", date(END + 100))), "{said}");
    advance(&cluster, END + 100).await;
    assert!(assert_imported(&cluster, &["calls"]).contains("Imported 100 rows"));
    assert_eq!(total_weight(&cluster).await, 200);
    assert!(import(&cluster, &["calls", "--trust-times"]).1.contains("tidewater advance"));
}

#[tokio::test]
async fn a_file_among_streamed_times_is_told_of_before_only_if_that_would_take_some_rows() {
    let cluster = start_at_the_end().await;
    apply(&cluster, "stream", &[insert(7, 8, 1, END - 100)]).await;
    write(&cluster, "later", &[END - 100, END - 50]);
    assert_refused(&cluster, &["later"], "rows of other times, as a file of their own");
    write(&cluster, "around", &[END - 200, END - 50]);
    let before = date(END - 100).to_string();
    assert_refused(&cluster, &["around"], &format!("--before {before}"));
    assert!(assert_imported(&cluster, &["around", "--before", &before]).contains("Imported 1 rows"));
}
