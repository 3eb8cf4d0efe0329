//! `substr`, patterns, and the texts of marks.

use std::time::Duration;

use tidewater_frontend::{Frontend, Wanted};
use tidewater_model::{Batch, Change, Mark, Record, Source};

use super::choices::shown;
use super::*;
use crate::marks::Marks;
use crate::memory::LARGE_BYTES_MAX;
use crate::rule::plan as plan_rule;
use crate::{Memory, Naming, answer};

#[test]
fn a_substring_is_text_that_keeps_its_zeros_and_mixes_with_other_text() {
    let mixed = "CASE WHEN dst > 9 THEN substr(dst, 2) ELSE 'hé_%' END";
    for (expression, expected) in [
        ("substr(dst, 2, 2)".into(), " 07 10"),
        ("substr(dst, -2)".into(), "0 00 71"),
        ("substring(dst, -5, 2)".into(), " 3 4"),
        ("substr(-dst, 1, 2)".into(), "-3 -4 0"),
        ("substr(1 / dst, 1, 1)".into(), "0 0 null"),
        ("substr(dst, 2, 2) IN ('07', '7', 'x')".into(), "0 0 1"),
        ("substr(dst, 1, 2) BETWEEN '3' AND '3a'".into(), "0 0 1"),
        ("substr('Zoë''s', 3)".into(), "ë's ë's ë's"),
        (mixed.into(), "071 100 hé_%"),
        (format!("substr({mixed}, 2, 2)"), "00 71 é_"),
        (format!("substr(substr(substr({mixed}, 2), 1, 2), -1)"), "0 1 _"),
        (format!("{mixed} LIKE '0%'"), "0 0 1"),
        (format!("{mixed} LIKE '__!_!%' ESCAPE '!'"), "0 0 1"),
        (format!("{mixed} LIKE '_\\%'"), "0 0 0"),
        (format!("{mixed} NOT ILIKE 'HÉ%'"), "0 1 1"),
    ] {
        assert_eq!(shown(&expression, &[0, 3071, 4100]), expected, "{expression}");
    }
    for (expression, fault) in [
        ("substr(dst, 0, 3)", "counts from 1"),
        ("substr(dst, 1, -1)", "length of substr"),
        ("substr(dst, src)", "constant"),
        ("substr(dst)", "substr(value, start)"),
        ("substr(dst * src, 2)", "at most 24"),
        ("substr(answered, 1)", "whole number"),
        ("substr(dst, 1, 2) = 44", "'44'"),
        ("substr(dst, 1, 3) <> '+44'", "country's code"),
        ("'07' = substr(src, 1, 2)", "country's code"),
        ("substr(dst, 1, 4) IN ('447', '0044')", "country's code"),
        ("substr(dst, 1, 3) BETWEEN '070' AND '079'", "country's code"),
        ("substr(dst, 1, 5) LIKE '+44%'", "country's code"),
        ("CASE substr(dst, 1, 1) WHEN '0' THEN 1 END", "country's code"),
        ("sum(substr(dst, 1, 2))", "not a number"),
        ("substr(substr(substr(substr('abcdef', 2), 2), 2), 2)", "3 deep"),
        ("kind LIKE 'a!' ESCAPE '!'", "cannot end"),
        ("kind LIKE 'a' ESCAPE '!!'", "one letter"),
    ] {
        assert_refused(&format!("SELECT {expression} FROM calls"), fault);
    }
}

#[test]
fn a_rule_may_take_substrings() {
    let catalog = Catalog { stream_time: None, ..catalog() };
    let rule =
        plan_rule("substr(CASE WHEN flagged THEN 'a7' ELSE substr(score, 2, 9) END, 2) LIKE '7'", &catalog).unwrap();
    let outcome = |score, flagged| {
        let mut rows = catalog.vacant_rows();
        (rows[0][1], rows[0][2]) = (score, flagged);
        rule.outcome(&rows)
    };
    assert_eq!([outcome(107, 0), outcome(170, 0), outcome(170, 1)], [1, 0, 1]);
}

#[test]
fn the_work_and_the_memory_that_go_into_the_texts_of_marks_are_bounded() {
    let mut marks = Marks::default();
    (0..4_000).for_each(|id| marks.push(id, Mark::Flagged, None, None, Some(&format!("{id}{}", "a".repeat(490)))));
    let catalog = Catalog { marks: Arc::new(marks), ..catalog() };
    let asking = |item: &str, count| plan(&format!("SELECT {} FROM marks", vec![item; count].join(",")), &catalog);
    for item in ["substr(reason, 2)", &format!("reason LIKE '{}'", "b".repeat(80))] {
        assert!(asking(item, 2).is_ok(), "{item}");
        assert!(matches!(asking(item, 20), Err(QueryError::TooLarge(_))), "{item}");
    }
}

#[test]
fn marks_are_read_from_every_worker_and_count_against_the_memory() {
    let cluster = tidewater_testkit::example_cluster(2);
    let reader = cluster.block_on(Frontend::connect(cluster.host())).unwrap().reader;
    let marks = (1..=9_000).map(|id| if id % 3 == 0 { Change::Clear(id) } else { Change::Flag(id) });
    let record = Record::Batch(Batch::numbered(Source::new("desk").unwrap(), 0, marks));
    let min_cutoff = cluster.block_on(cluster.host().updates.append(record.encode())).unwrap();
    let ask = |sql: &'static str, room: usize| {
        cluster.block_on(async {
            let pin = reader.pin(Wanted { min_superstep: 0, min_cutoff, wait: Duration::from_secs(10) }).await?;
            let memory = Memory::new(async {});
            let mut held = memory.charge();
            held.set(LARGE_BYTES_MAX - room).await?;
            let plan = Plan::of(sql, &pin, &Naming::default(), &memory).await?;
            answer(&plan, &pin, &memory).await.map(|answer| answer.cells)
        })
    };
    let by_state = "SELECT state, count(*), count(set_at), count(reason) FROM marks GROUP BY 1";
    assert_eq!(ask(by_state, 4 << 20).unwrap(), [0, 3_000, 0, 0, 1, 6_000, 0, 0]);
    assert_eq!(ask("SELECT count(*), max(id) FROM flags", 4 << 20).unwrap(), [6_000, 8_999]);
    assert!(matches!(ask(by_state, 100 << 10), Err(QueryError::Memory { .. })));
}
