//! Null means what it does in SQL.

use tidewater_programs::ABSENT;

use super::*;
use crate::NULL;

/// The answer over subscribers whose depths are 1, 4 and null.
fn answer(sql: &str) -> Vec<Value> {
    run(&plan(sql, &catalog()).unwrap(), &[1, 4, ABSENT.into()])
}

#[test]
fn a_null_meets_no_condition_unless_its_value_could_not_matter() {
    for (condition, depths) in [
        ("depth > 2", &[4][..]),
        ("NOT depth > 2", &[1]),
        ("depth = depth", &[1, 4]),
        ("depth + 1 <> 2", &[4]),
        ("depth NOT IN (1, 2)", &[4]),
        ("depth NOT IN (1, 1 / 0)", &[]),
        ("depth NOT IN (SELECT src FROM edges)", &[1, 4, NULL]),
        ("depth NOT BETWEEN 2 AND 3", &[1, 4]),
        ("9 NOT BETWEEN depth AND 3", &[1, 4, NULL]),
        ("NOT starts_with(depth, '4')", &[1]),
        ("depth > 2 OR id > 2", &[4, NULL]),
        ("NOT (depth > 2 AND id < 9)", &[1, NULL]),
        ("(depth > 2) IS NOT TRUE", &[1, NULL]),
        ("(depth > 2) IS FALSE", &[1]),
        ("-depth IS NULL", &[NULL]),
    ] {
        assert_eq!(answer(&format!("SELECT depth FROM subscribers WHERE {condition}")), depths, "{condition}");
    }
}

#[test]
fn aggregates_pass_over_nulls_and_orders_put_them_last() {
    let aggregates = "SELECT count(*), count(depth + 0), count(DISTINCT depth), sum(depth), avg(depth) = 2.5, min(depth), \
                      max(depth) FROM subscribers";
    assert_eq!(answer(aggregates), [3, 2, 2, 5, 1, 1, 4]);
    assert_eq!(answer(&format!("{aggregates} WHERE id > 4")), [1, 0, 0, NULL, NULL, NULL, NULL]);
    assert_eq!(answer(&format!("{aggregates} WHERE false")), [0, 0, 0, NULL, NULL, NULL, NULL]);
    assert_eq!(answer("SELECT depth FROM subscribers ORDER BY depth DESC"), [4, 1, NULL]);
    assert_eq!(answer("SELECT depth > 2, count(*) FROM subscribers GROUP BY 1"), [0, 1, 1, 1, NULL, 1]);
}

#[test]
fn a_score_that_was_not_given_is_null() {
    let mut catalog = catalog();
    catalog.programs[0].schema.columns.push(Column::new("unscored", Meaning::Unscored, 1));
    let plan = plan("SELECT community, score, flagged, second_score FROM subscribers", &catalog).unwrap();
    assert_eq!(run(&plan, &[0, 1]), [0, 0, 0, 0, 1, NULL, 1, 1]);
}

#[test]
fn without_a_window_first_times_are_shown_but_not_compared() {
    let catalog = Catalog { window: None, ..catalog() };
    assert!(plan("SELECT first_time FROM edges WHERE first_time IS NULL", &catalog).is_ok());
    for rest in [
        "WHERE first_time >= stream_time() - 9",
        "WHERE time - first_time < 9",
        "GROUP BY src HAVING min(first_time) > 9",
    ] {
        let outcome = plan(&format!("SELECT src FROM edges {rest}"), &catalog);
        assert!(outcome.is_err_and(|fault| fault.to_string().contains("window")), "{rest}");
    }
}
