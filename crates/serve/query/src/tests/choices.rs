//! `CASE`, `COALESCE`, `LIKE` and fractions.

use super::*;
use crate::{NULL, Type, as_float};

/// What an expression shows for calls in which every column is 0, 1 and so on, or over all of them.
pub(super) fn shown(expression: &str, values: &[Value]) -> String {
    let plan = plan(&format!("SELECT {expression} FROM calls"), &catalog()).unwrap();
    let show = |cell| match plan.columns()[0].shown_as {
        _ if cell == NULL => "null".into(),
        Type::Fraction => format!("{:?}", as_float(cell)),
        Type::Text => plan.texts().text(cell).into_owned(),
        _ => cell.to_string(),
    };
    Vec::from_iter(run(&plan, values).into_iter().map(show)).join(" ")
}

#[test]
fn averages_and_decimals_are_exact_and_whole_numbers_divide_as_before() {
    for (expression, expected) in [
        ("avg(duration)", "1.75"),
        ("avg(duration) > 1", "1"),
        ("avg(duration) IN (1, 2)", "0"),
        ("avg(duration) BETWEEN 1.7 AND 1.75", "1"),
        ("avg(duration) * 100 - 0.5", "174.5"),
        ("avg(duration > 1)", "0.75"),
        ("avg(duration * 0.1) = 0.175", "1"),
        ("avg(duration) / avg(-duration) < 0", "1"),
        ("sum(duration) / count(*)", "1"),
        ("sum(duration) * 1.0 / count(*)", "1.75"),
        ("max(duration / -4.0)", "-0.25"),
        ("1.5 / (count(*) - 4) > 0", "null"),
        ("coalesce(1.5 / (1 / (count(*) - 4)), avg(duration))", "1.75"),
        ("sum(CASE WHEN duration > 1 THEN 0.5 ELSE 2 END)", "3.5"),
    ] {
        assert_eq!(shown(expression, &[2, 2, 2, 1]), expected, "{expression}");
    }
}

#[test]
fn a_choice_gives_numbers_or_texts_and_a_pattern_matches_digits() {
    for (expression, expected) in [
        ("CASE WHEN duration < 1 THEN 7 WHEN duration < 371 THEN 8 END", "7 8 null"),
        ("CASE duration WHEN 0 THEN 'none' WHEN 1 THEN NULL ELSE 'long' END", "long none null"),
        ("CASE WHEN duration > 1 THEN 'other' ELSE kind END", "other sms voice"),
        ("coalesce(1 / duration, 9)", "0 1 9"),
        ("dst LIKE '37%'", "0 0 1"),
        ("dst LIKE '%1'", "0 1 1"),
        ("dst NOT LIKE '%7%_'", "0 1 1"),
        ("dst LIKE '_'", "0 1 1"),
        ("kind LIKE 'v%e'", "0 0 1"),
    ] {
        assert_eq!(shown(expression, &[0, 1, 371]), expected, "{expression}");
    }
    for (expression, fault) in [
        ("CASE WHEN true THEN 'a' ELSE 1 END", "text"),
        ("sum(CASE WHEN true THEN 'a' END)", "text"),
        ("CASE WHEN duration THEN 1 END", "condition"),
        ("dst LIKE '+44%'", "only digits"),
        ("dst LIKE '07%'", "country's code"),
        ("dst LIKE src", "in quotes"),
        ("avg(duration) % 2", "whole number"),
        ("avg(1.0 / duration)", "divisor"),
    ] {
        assert_refused(&format!("SELECT {expression} FROM calls"), fault);
    }
}
