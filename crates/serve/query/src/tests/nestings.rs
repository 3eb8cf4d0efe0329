//! Statements grown from the grammar's own nestings. One whose work doubled at each level would never be finished.

use super::*;

/// What may stand before and after an expression.
pub(super) const NESTINGS: [(&str, &str); 30] = [
    ("(", ")"),
    ("NOT ", ""),
    ("NOT(", ")"),
    ("a.NOT(", ")"),
    ("a.ALL(", ")"),
    ("a.SELECT(", ")"),
    ("a.(", ")"),
    ("a.-", ""),
    ("f(", ")"),
    ("f(a => ", ")"),
    ("f(DISTINCT ", " ORDER BY a)"),
    ("f(SELECT ", ")"),
    ("(", ").a"),
    ("(1, ", ")"),
    ("(", ", 1)"),
    ("1 IN (", ")"),
    ("1 IN ((SELECT ", "), 2)"),
    ("1 IN ((SELECT ", ") + 2)"),
    ("id IN (SELECT id FROM subscribers WHERE ", ")"),
    ("(SELECT 1 FROM ((SELECT ", ") a))"),
    ("(SELECT 1 FROM (path(", ")))"),
    ("(SELECT 1 GROUP BY (", "))"),
    ("(SELECT 1 LIMIT ", ")"),
    ("1 BETWEEN ", " AND 2"),
    ("1 = ALL(", ")"),
    ("", " IS NULL"),
    ("CASE WHEN ", " THEN true END"),
    ("CASE ", " WHEN 1 THEN true WHEN 0 THEN false END"),
    ("CASE(", ")"),
    ("(1.5 / (", ") > 1)"),
];

#[test]
fn the_parser_gives_up_a_nesting_that_doubles_its_work() {
    assert_refused(
        &format!("SELECT id FROM subscribers WHERE {}1{}", "a.NOT(".repeat(12), ")".repeat(12)),
        "too long to read",
    );
}

#[test]
fn every_nesting_of_the_grammar_is_planned_or_refused() {
    let seeds = std::env::var("NESTING_SEEDS").map_or(3_000, |seeds| seeds.parse().unwrap());
    let (catalog, mut planned) = (catalog(), 0);
    for seed in 0..seeds {
        let mut random = fastrand::Rng::with_seed(seed);
        let kinds = Vec::from_iter((0..random.usize(1..4)).map(|_| NESTINGS[random.usize(..NESTINGS.len())]));
        let levels = Vec::from_iter(kinds.iter().cycle().take(random.usize(20..64)));
        let before = String::from_iter(levels.iter().map(|level| level.0));
        let after = String::from_iter(levels.iter().rev().map(|level| level.1));
        let innermost = ["flagged", "flagged", "", "1 1"][random.usize(..4)];
        let sql = format!("SELECT id FROM subscribers WHERE {before}{innermost}{after}");
        let outcome = plan(&sql, &catalog);
        assert!(matches!(outcome, Ok(_) | Err(QueryError::Invalid(_))), "seed {seed}: {sql}");
        planned += usize::from(outcome.is_ok());
    }
    assert!(planned > seeds as usize / 100, "only {planned} got as far as a plan");
}

#[test]
fn tables_are_not_nested_however_they_are_written() {
    for (before, after) in
        [("((SELECT * FROM ", ") a)"), ("(SELECT * FROM edges, (", ") b c)"), ("((SELECT * FROM ", "), 1)")]
    {
        assert_refused(&format!("SELECT * FROM {}edges{}", before.repeat(32), after.repeat(32)), "");
    }
}
