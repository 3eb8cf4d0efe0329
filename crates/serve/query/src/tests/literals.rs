//! What people write means what they meant, or is refused.

use super::*;

#[test]
fn a_subscriber_is_read_as_a_route_reads_it() {
    let us = Catalog { numbering: "US".parse().unwrap(), absent_ids: [2_025_550_123].into(), ..catalog() };
    let gb = Catalog { numbering: "GB".parse().unwrap(), ..catalog() };
    for (catalog, written, id) in [
        (&gb, "07400123456", 447_400_123_456_u64),
        (&gb, "00447400123456", 447_400_123_456),
        (&gb, "'07400 123456'", 447_400_123_456),
        (&gb, "7", 7),
        (&us, "2025550123", 12_025_550_123),
        (&us, "2025550124", 2_025_550_124),
        (&us, "('(202) 555-0124')", 12_025_550_124),
        (&catalog(), "'+44 7400 123456'", 447_400_123_456),
        (&catalog(), "(+4407400123456)", 447_400_123_456),
        (&catalog(), "+5215512345678", 525_512_345_678),
        (&catalog(), "+7", 7),
    ] {
        for sql in [
            "SELECT id FROM subscribers WHERE id = # OR # <> community",
            "SELECT id FROM path(#, b => #)",
            "SELECT id FROM neighbours(#)",
            "SELECT src AS caller FROM calls WHERE dst IN (1, #) GROUP BY src HAVING caller = #",
            "SELECT value FROM links WHERE subscriber IN (SELECT dst FROM edges WHERE src = #)",
        ] {
            let [found, meant] = [written, &format!("+{id}")].map(|it| plan(&sql.replace('#', it), catalog).unwrap());
            assert_eq!(
                (found.source, found.pipeline, found.sets),
                (meant.source, meant.pipeline, meant.sets),
                "{written}"
            );
        }
    }
    let among_callers =
        |id| plan(&format!("SELECT dst FROM edges WHERE {id} IN (SELECT src FROM edges)"), &us).unwrap();
    assert_eq!(among_callers("2025550123").pipeline, among_callers("12025550123").pipeline);
    let range = plan("SELECT src FROM edges WHERE dst BETWEEN 2025550123 AND 2025550199", &us);
    assert!(range.is_err_and(|fault| fault.to_string().contains("+12025550123")));
    assert!(plan("SELECT id FROM subscribers WHERE id > 2025550124", &us).is_ok(), "paging by ids in the graph works");
}

#[test]
fn what_would_be_worked_out_as_something_else_is_refused() {
    for (condition, fault) in [
        ("src = 07400123456", "begins with 0"),
        ("starts_with(dst, '00371')", "country's code"),
        ("src = 202-555-1234", "in quotes"),
        ("src = +1-202-555-1234", "in quotes"),
        ("src IN (+44-7400123456)", "in quotes"),
        ("weight = 35-209900-176148-1", "key("),
        ("time >= 2030-11-12", "Unix seconds"),
        ("time >= 2030/11/12", "Unix seconds"),
        ("time >= 12/11/2030", "Unix seconds"),
        ("time >= '2030-11-12'", "Unix seconds"),
        ("500 <= weight <= 1000", "chained"),
        ("src = dst = 7", "chained"),
        ("5 < weight BETWEEN 1 AND 9", "chained"),
    ] {
        assert_refused(&format!("SELECT src FROM edges WHERE {condition}"), fault);
    }
    let sound = "SELECT 86400/60/60, 9 - 2 - 3, 86400-3600, (src > 1) = 1, src > 1 = true FROM edges";
    assert_eq!(run(&plan(sound, &catalog()).unwrap(), &[2]), [24, 4, 82_800, 1, 1]);
}

#[test]
fn a_row_of_divisors_is_no_date() {
    plan("SELECT score/2/5/10/1 FROM subscribers", &catalog()).unwrap();
}
