//! What is rounded or capped never passes for exact.

use tidewater_programs::{Counting, Program as _, RecentActivity, WindowActivity};

use super::*;
use crate::doubts::Doubt;

/// The doubts that a table raises in which every column has these values.
pub(super) fn raised(plan: &Plan, values: &[Value]) -> Vec<Doubt> {
    let finds = |probe: &&crate::doubts::Probe| {
        let pipeline = Arc::new(Pipeline { sets: pipeline_of(plan).sets, ..probe.pipeline.clone() });
        let mut execution = Execution::new(&pipeline);
        execution.push(Batch::of_columns(values.len(), &pipeline.columns(), |_| values.to_vec())).unwrap();
        !execution.finish().unwrap().is_empty()
    };
    plan.probes.iter().filter(finds).map(|probe| probe.doubt.clone()).collect()
}

fn with_counters() -> Catalog {
    let recent = Counting(RecentActivity { prefixes: Default::default() });
    let schemas = [Counting(WindowActivity).schema(), recent.schema()];
    Catalog {
        programs: schemas
            .map(|schema| Program { schema, state: Ok(()), columns_when_on: None, has_converged: true })
            .into(),
        ..catalog()
    }
}

/// The edges' calls were at 950 to 959, and at 995 to 1000, which is stream time.
#[test]
fn a_rounded_time_is_shown_but_decides_nothing_that_its_bounds_leave_open() {
    for (sql, is_refused) in [
        ("SELECT * FROM edges", false),
        ("SELECT min(first_time), max(time), count(time) FROM edges", false),
        ("SELECT src FROM edges WHERE time >= 950 AND time <= stream_time()", false),
        ("SELECT src FROM edges WHERE time > 959", false),
        ("SELECT src FROM edges WHERE time > 958", true),
        ("SELECT src FROM edges WHERE time > 958 AND src <> 950", false),
        ("SELECT src FROM edges WHERE time > 958 OR src = 950", false),
        ("SELECT src FROM edges WHERE NOT stream_time() - first_time < 45", true),
        ("SELECT src FROM edges WHERE time = 950", true),
        ("SELECT src FROM edges WHERE time IN (1, 955)", true),
        ("SELECT src FROM edges WHERE time_min > 955 OR first_time_max < 955 ORDER BY time_max LIMIT 1", false),
        ("SELECT time - first_time FROM edges", true),
        ("SELECT time / 1100, count(*) FROM edges GROUP BY 1", false),
        ("SELECT time / 3, count(*) FROM edges GROUP BY 1", true),
        ("SELECT sum(CASE WHEN time > 970 THEN 1 END) FROM edges", false),
        ("SELECT sum(CASE WHEN time > 955 THEN 1 END) FROM edges", true),
        ("SELECT count(DISTINCT time) FROM edges", true),
        ("SELECT DISTINCT time FROM edges", true),
        ("SELECT src FROM edges ORDER BY stream_time() - time", true),
        ("SELECT count(*) FROM edges HAVING max(time) > 955", false),
        ("SELECT src FROM edges GROUP BY src HAVING max(time) > 955", true),
        ("SELECT max(time) - min(time) FROM edges", true),
        ("SELECT subscriber FROM links WHERE time > 955", true),
    ] {
        let doubts = raised(&plan(sql, &catalog()).unwrap(), &[950, 995]);
        let refusal = doubts.iter().any(|doubt| matches!(doubt, Doubt::Refusal(why) if why.contains("time_max")));
        assert_eq!(refusal, is_refused, "{sql}");
    }
    let bounds = plan("SELECT time_min, first_time_max FROM edges", &catalog()).unwrap();
    assert_eq!(run(&bounds, &[950, 995]), [950, 959, 995, 1000]);
}

/// Each time may be up to 9 s later, but none after 1000.
#[test]
fn rows_are_sorted_by_a_rounded_time_only_if_that_is_their_true_order() {
    for (rest, times, expected) in [
        ("time", &[950, 960, 995][..], Some(&[950, 960, 995][..])),
        ("time", &[950, 959, 995], None),
        ("time DESC, dst", &[950, 950], None),
        ("time DESC, dst", &[1000, 1000], Some(&[1000, 1000])),
        ("dst, time", &[950, 951], Some(&[950, 951])),
        ("time DESC LIMIT 1", &[950, 959, 995], Some(&[995])),
        ("time DESC LIMIT 2", &[950, 959, 995], None),
        ("time LIMIT 1", &[950, 959, 995], None),
        ("time OFFSET 1", &[950, 959, 995], None),
        ("time OFFSET 2", &[950, 959, 995], Some(&[950, 959, 995])),
    ] {
        let plan = plan(&format!("SELECT time FROM edges ORDER BY {rest}"), &catalog()).unwrap();
        let (output, mut cells) = (&plan.pipeline.output, run(&plan, times));
        let outcome = plan.rounded_order.as_ref().unwrap().check(output, plan.offset, &mut cells);
        let found = outcome.ok().map(|()| Vec::from_iter(cells.into_iter().step_by(output.columns.len())));
        assert_eq!((found.as_deref(), raised(&plan, times)), (expected, Vec::new()), "{rest} of {times:?}");
    }
}

#[test]
fn arithmetic_is_exact_or_refused_and_only_what_could_overflow_is_searched() {
    let weights = ["0.528949", "0.400679", "0.53728", "0.129559", "0.2167", "0.497157", "0.956183", "0.186717"];
    let weighted = format!("sum(0.5 + {} * weight) = 3.953224", weights.join(" * weight + "));
    let (greatest, large) = (Value::from(u64::MAX), Value::from(1_u64 << 63));
    for (selected, values, probes, expected) in [
        (&*weighted, &[1][..], 0, Some(1)),
        ("avg(weight) / avg(weight * 2) = 0.5", &[3], 0, Some(1)),
        ("src * dst / src", &[large], 1, Some(large)),
        ("src * dst / src", &[greatest], 1, None),
        ("CASE WHEN -src * dst + 1 < 0 THEN 1 END", &[greatest], 1, None),
        ("sum(src * dst) / 4", &[large], 2, Some(large * large / 4)),
        ("sum(src * dst) / 4", &[large, large], 2, None),
        ("avg(src * 0.5) * avg(dst * 0.5) > 1", &[greatest], 1, None),
        ("99999999999999999999 * 99999999999999999999 / 7 + weight", &[1], 1, None),
    ] {
        let plan = plan(&format!("SELECT {selected} FROM edges"), &catalog()).unwrap();
        let found = raised(&plan, values).is_empty().then(|| run(&plan, values)[0]);
        assert_eq!((plan.probes.len(), found), (probes, expected), "{selected} of {values:?}");
    }
}

#[test]
fn a_count_at_its_cap_marks_only_an_answer_that_it_could_change() {
    for (rest, value, is_marked) in [
        ("cells FROM subscribers", 7, false),
        ("cells FROM subscribers", 8, true),
        ("handsets FROM subscribers", 8, false),
        ("id FROM subscribers WHERE cells >= 8", 8, false),
        ("id FROM subscribers WHERE cells = 1", 8, false),
        ("id FROM subscribers WHERE cells = 8", 8, true),
        ("id FROM subscribers ORDER BY cells LIMIT 1", 8, true),
        ("count(cells) FROM subscribers", 8, false),
        ("max(cells) FROM subscribers", 8, true),
        ("hour_seconds FROM subscribers", 511, false),
        ("hour_seconds FROM subscribers", 512, true),
        ("id FROM subscribers WHERE hour_unanswered >= 600", 512, true),
        ("id FROM subscribers WHERE hour_unanswered >= 200", 512, false),
        ("seconds FROM subscribers", (1 << 24) - 1, true),
    ] {
        let doubts = raised(&plan(&format!("SELECT {rest}"), &with_counters()).unwrap(), &[value]);
        assert_eq!(doubts.contains(&Doubt::Cap), is_marked, "{rest}, of {value}");
    }
}

#[test]
fn a_comparison_that_a_cap_makes_impossible_is_refused_in_queries_and_rules() {
    let catalog = with_counters();
    for (condition, is_query_refused, is_rule_refused) in [
        ("hour_calls >= 1024", false, false),
        ("hour_calls > 1024", true, true),
        ("handsets = 17", true, true),
        ("cells IN (9, 10)", true, true),
        ("2 * cells BETWEEN 17 AND 30", true, true),
        ("hour_texts + hour_calls > 1024", true, true),
        ("hour_callees + hour_calls > 1024", false, false),
        ("hour_seconds > 5000 * hour_calls", false, false),
        ("hour_calls > 5 AND NOT hour_calls < 2000", false, true),
    ] {
        let is_refused = |fault: Option<QueryError>| fault.is_some_and(|it| it.to_string().contains("stops counting"));
        let query = plan(&format!("SELECT id FROM subscribers WHERE {condition}"), &catalog);
        let outcomes = [query.err(), crate::rule::plan(condition, &catalog).err()].map(is_refused);
        assert_eq!(outcomes, [is_query_refused, is_rule_refused], "{condition}");
    }
}
