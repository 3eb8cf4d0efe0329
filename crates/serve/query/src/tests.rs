//! The planner's refusals, its choices of what to read, and a fuzzer. The Python tests hold answers against DuckDB's.

mod choices;
mod costs;
mod doubts;
mod fallbacks;
mod letters;
mod literals;
mod nestings;
mod nulls;

use std::sync::Arc;

use tidewater_frontend::ReadError;
use tidewater_model::Window;
use tidewater_programs::{Column, Meaning, Schema};
use tidewater_protocol::results::edge_columns::{DST, SRC};
use tidewater_scan::{Batch, Execution, Pipeline};

use crate::access::{named_ids, prefers_callees};
use crate::plan::Set;
use crate::tables::Program;
use crate::{Catalog, Plan, QueryError, SQL_BYTES_MAX, Value};

pub(crate) fn catalog() -> Catalog {
    let program = |name: &str, columns: &[(&str, Meaning)]| {
        let columns = columns.iter().map(|&(name, meaning)| Column::new(name, meaning, 8)).collect();
        let schema = Schema { name: name.into(), rounds: 1, columns, group_columns: Vec::new() };
        Program { schema, state: Ok(()), columns_when_on: None, has_converged: true }
    };
    let programs = vec![
        program("first", &[("community", Meaning::Id), ("score", Meaning::Number), ("flagged", Meaning::Boolean)]),
        program("second", &[("score", Meaning::Number), ("depth", Meaning::Optional)]),
    ];
    Catalog { programs, stream_time: Some(1000), window: Some(Window::new(70)), ..Catalog::default() }
}

fn plan(sql: &str, catalog: &Catalog) -> Result<Plan, QueryError> {
    futures::executor::block_on(Plan::new(sql, catalog))
}

fn names(sql: &str, catalog: &Catalog) -> String {
    Vec::from_iter(plan(sql, catalog).unwrap().columns().iter().map(|column| column.name.clone())).join(" ")
}

/// A plan's pipeline, in which every subquery has found nothing.
fn pipeline_of(plan: &Plan) -> Pipeline {
    let sets = plan.sets.iter().map(|set| if let Set::Listed(values) = set { values.clone() } else { Vec::new() });
    Pipeline { sets: sets.collect(), ..plan.pipeline.clone() }
}

/// Runs a plan over a table in which every column has these values.
fn run(plan: &Plan, values: &[Value]) -> Vec<Value> {
    let pipeline = Arc::new(pipeline_of(plan));
    let mut execution = Execution::new(&pipeline);
    execution.push(Batch::of_columns(values.len(), &pipeline.columns(), |_| values.to_vec())).unwrap();
    execution.finish().unwrap()
}

fn assert_refused(sql: &str, fault: &str) {
    match plan(sql, &catalog()) {
        Err(QueryError::Invalid(detail)) => assert!(detail.contains(fault), "{sql:.80}: {detail}"),
        other => panic!("{sql:.80}: {:?}", other.map(drop)),
    }
}

#[test]
fn a_refusal_names_the_fault() {
    for (sql, fault) in [
        ("", "malformed"),
        ("SELECT 'open", "malformed"),
        ("SELECT id FROM subscribers; SELECT 1", "one statement"),
        ("SELECT 1", "FROM"),
        ("DELETE FROM edges", "DELETE"),
        ("SELECT * FROM nowhere", "nowhere"),
        ("SELECT colour FROM subscribers", "colour"),
        ("SELECT hour_calls FROM subscribers", "`recent` is not running"),
        ("SELECT degrees_degree FROM subscribers", "`degrees` is not running"),
        ("SELECT hops FROM subscribers", "hops"),
        ("SELECT * FROM edges JOIN subscribers ON src = id", "JOIN"),
        ("SELECT * FROM edges, subscribers", "joins"),
        ("SELECT * FROM (SELECT * FROM edges)", "subqueries"),
        ("SELECT * FROM edges e (a, b)", "renaming"),
        ("SELECT src FROM edges UNION SELECT dst FROM edges", "UNION"),
        ("SELECT src FROM edges LIMIT 5 OFFSET -5", "OFFSET"),
        ("SELECT first_time ISNULL FROM edges", "IS NULL"),
        ("SELECT src FROM edges LIMIT -1", "LIMIT"),
        ("SELECT src FROM edges LIMIT 5, 5", "malformed"),
        ("SELECT src FROM edges WHERE true QUALIFY false", "QUALIFY"),
        ("SELECT src FROM edges TABLESAMPLE SYSTEM (1)", "malformed"),
        ("SELECT count(*) OVER () FROM edges", "OVER"),
        ("SELECT sum(DISTINCT src) FROM edges", "sum(value)"),
        ("SELECT max(src ORDER BY dst) FROM edges", "max(value)"),
        ("SELECT median(src) FROM edges", "median"),
        ("SELECT src, count(*) FROM edges", "src must be in GROUP BY"),
        ("SELECT src FROM edges WHERE count(*) > 1", "WHERE"),
        ("SELECT count(*) FROM edges GROUP BY 1", "GROUP BY"),
        ("SELECT sum(max(src)) FROM edges", "another aggregate"),
        ("SELECT DISTINCT src FROM edges ORDER BY dst", "DISTINCT"),
        ("SELECT src FROM edges ORDER BY 2", "position"),
        ("SELECT src FROM edges WHERE weight", "condition"),
        ("SELECT src FROM edges WHERE weight > 5e3", "5e3"),
        ("SELECT src FROM edges WHERE weight = '44'", "'44'"),
        ("SELECT src FROM edges WHERE src IN (dst)", "constants"),
        ("SELECT src FROM edges WHERE src IN (SELECT * FROM edges)", "one column"),
        ("SELECT src FROM edges e WHERE src IN (SELECT id FROM subscribers WHERE id = e.dst)", "correlated"),
        ("SELECT src FROM edges WHERE starts_with(src, '+44')", "digits"),
        ("SELECT src || dst FROM edges", "||"),
        ("SELECT src FROM calls WHERE kind = 'imei'", "'sms' and 'voice'"),
        ("SELECT src FROM calls WHERE kind = 1", "not a number"),
        ("SELECT src FROM calls WHERE kind IN (SELECT kind FROM links)", "compared"),
        ("SELECT sum(kind) FROM links", "not a number"),
        ("SELECT 5k FROM edges", "5k"),
        ("SELECT * FROM neighbours(1, hops => 5)", "from 1 to 4"),
        ("SELECT * FROM neighbours(1, steps => 2)", "hops"),
        ("SELECT * FROM path(1)", "argument b"),
    ] {
        assert_refused(sql, fault);
    }
}

#[test]
fn a_handset_is_named_as_it_is_in_a_write() {
    let plan = plan("SELECT key('35-209900-176148-1'), key('352099001761481.0') FROM edges", &catalog());
    assert_eq!(run(&plan.unwrap(), &[1]), [352_099_001_761_481; 2]);
}

#[test]
fn no_length_or_depth_overflows_the_stack_or_takes_long() {
    let filled = |piece: &str| piece.repeat((SQL_BYTES_MAX - 100) / piece.len());
    let selecting = |expression: &str| format!("SELECT {expression} FROM edges");
    assert_refused(&selecting(&"1".repeat(SQL_BYTES_MAX)), "too long");
    for piece in ["1+", "1=", "(", "- ", "sum(", "1 IN (", "NOT(", "(SELECT "] {
        assert_refused(&selecting(&(filled(piece) + "1")), "too deep");
    }
    for piece in ["NOT ", "a.", "1 BETWEEN ", "*,"] {
        assert_refused(&selecting(&(filled(piece) + "1")), "");
    }
    // A parser that backtracked at each level would never finish these.
    for piece in ["(", "NOT(", "sum(", "1 IN (", "1 IN ((", "(SELECT ", "f(a=>", "ALL(", "NOT(1,"] {
        assert_refused(&selecting(&piece.repeat(64 / piece.matches('(').count())), "");
    }
    assert_refused(&format!("SELECT 1 FROM {}", "(".repeat(64)), "");
    let long_alias = format!("SELECT {} true AS a FROM edges WHERE {} a", "src=1 OR ".repeat(800), "a OR ".repeat(800));
    assert_refused(&long_alias, "too long");

    let nested = |depth| selecting(&format!("{}src{}", "(".repeat(depth), ")".repeat(depth)));
    assert_refused(&nested(65), "too deep");
    for sql in [nested(64), selecting(&(filled("src=1 OR ") + "true"))] {
        assert_eq!(run(&plan(&sql, &catalog()).unwrap(), &[1]), [1]);
    }
}

#[test]
fn a_bare_name_is_the_first_programs_and_never_falls_to_another_while_that_is_off() {
    let mut catalog = catalog();
    assert_eq!(names("SELECT * FROM path(1, 2)", &catalog), "hops id community score flagged second_score depth");
    assert_eq!(names("SELECT COUNT(*), max(First_Score) AS \"Top\" FROM subscribers", &catalog), "count(*) Top");
    catalog.programs[0].state = Err(ReadError::Unavailable);
    assert!(matches!(plan("SELECT score FROM subscribers", &catalog), Err(QueryError::Read(_))));
    assert_eq!(names("SELECT *, second_score FROM subscribers", &catalog), "id second_score second_depth second_score");

    catalog.programs[0].columns_when_on = Some(catalog.programs[0].schema.columns.clone());
    assert_eq!(names("SELECT *, depth FROM subscribers", &catalog), "id second_score depth depth");
    for name in ["SCORE", "first_score"] {
        assert!(matches!(plan(&format!("SELECT {name} FROM subscribers"), &catalog), Err(QueryError::Read(_))));
    }
}

#[test]
fn an_answer_that_rests_on_unconverged_results_says_so() {
    let mut catalog = catalog();
    catalog.programs[1].has_converged = false;
    assert_eq!(names("SELECT score FROM subscribers", &catalog), "score");
    let sql = "SELECT src FROM edges WHERE dst NOT IN (SELECT depth FROM subscribers) ORDER BY -weight";
    assert_eq!(names(sql, &catalog), "src converged");
    assert_eq!(run(&plan(sql, &catalog).unwrap(), &[4, 5]), [5, 0, -5, 4, 0, -4], "the key of the order comes last");
}

#[test]
fn an_alias_hides_a_column_only_where_the_column_cannot_be_meant() {
    let sql = "SELECT src % 2, sum(weight) AS weight FROM edges WHERE weight > 1 GROUP BY 1 \
               HAVING weight > 7 AND min(weight) = 3";
    assert_eq!(run(&plan(sql, &catalog()).unwrap(), &[1, 2, 3, 4, 5]), [1, 8]);
}

#[test]
fn only_the_vertices_and_the_end_that_a_condition_needs_are_read() {
    let pipeline = |rest: &str| pipeline_of(&plan(&format!("SELECT dst FROM edges {rest}"), &catalog()).unwrap());
    let named = |rest| named_ids(&pipeline(rest), [SRC, DST]);
    assert_eq!(named("WHERE src IN (3, -1, 2) AND weight = 1"), Some([vec![2, 3], vec![]]));
    assert_eq!(named("WHERE 1 + 1 = src OR (dst = 7 AND src IN (4, 5))"), Some([vec![2], vec![7]]));
    for rest in ["", "WHERE src = 1 OR weight = 1", "WHERE src NOT IN (1)", "WHERE NOT src = 1", "WHERE src + 1 = 2"] {
        assert_eq!(named(rest), None, "{rest}");
    }
    for (rest, expected) in [
        ("WHERE starts_with(dst, '37')", true),
        ("GROUP BY dst", true),
        ("WHERE dst > 5 AND time > 9", false),
        ("WHERE dst > 5 AND src = 9", false),
    ] {
        assert_eq!(prefers_callees(&pipeline(rest)), expected, "{rest}");
    }
}

/// Queries are spliced, cut and garbled. Each must be refused, or give a plan that runs over the most awkward values.
#[test]
fn no_mutation_of_a_query_makes_the_planner_or_its_plan_panic() {
    let corpus = [
        "SELECT max ( kind ) , answered FROM calls WHERE 'sms' <> kind OR kind IN ( 'voice' ) GROUP BY answered",
        "SELECT id , score FROM neighbours ( 44 , hops => 2 ) WHERE NOT flagged ORDER BY score DESC LIMIT 50",
        "SELECT DISTINCT src , - weight % 0 FROM edges e WHERE e . dst IN ( SELECT id FROM path ( 1 , 2 ) )",
        "SELECT src , sum ( weight * src * dst ) AS n FROM edges WHERE starts_with ( dst , '37' ) GROUP BY src ORDER BY n",
        "SELECT count ( * ) , count ( DISTINCT depth ) , avg ( score ) FROM subscribers GROUP BY id / 3 HAVING min ( id ) < 2",
        "SELECT * FROM subscribers WHERE depth IS NULL OR score NOT BETWEEN key ( 'x' ) AND stream_time ( ) LIMIT 0 ;",
        "SELECT 170141183460469231731687303715884105727 + id , true FROM subscribers WHERE id IN ( 1 , 2 ) ORDER BY 2 , - id",
    ];
    let corpus = [&corpus[..], &[
        "SELECT CASE WHEN dst LIKE '%3_' THEN 'a' ELSE kind END , coalesce ( duration / 0.5 , NULL , 2 ) FROM calls LIMIT 2 OFFSET 1",
        "SELECT substr ( CASE WHEN src > 1 THEN substr ( dst , - 2 ) ELSE kind END , 2 , 3 ) ILIKE 'é!%' ESCAPE '!' FROM calls",
        "SELECT substr ( max ( reason ) , 2 ) , coalesce ( set_by , 'x' ) LIKE '_%' FROM flags GROUP BY set_by",
        "SELECT CASE max ( time ) WHEN 1 THEN avg ( weight * 1.5 ) END FROM edges WHERE first_time > 9 HAVING avg ( dst ) > 1",
    ]].concat();
    let odd = ["'", "\"", "--", "/*", "é", "\0", "1e9", "1.", "ALL", "NULL", "[", "::", "$1", "x'0'", "\"\""];
    let words = Vec::from_iter(corpus.iter().flat_map(|sql| sql.split(' ')).chain(odd));
    let catalog = catalog();
    let (mut planned, awkward) = (0, [0, 1, 1, 37, u64::MAX.into()]);
    for seed in 0..12_000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut query = Vec::from_iter(corpus[random.usize(..corpus.len())].split(' '));
        for _ in 0..random.usize(1..3) {
            let start = random.usize(..=query.len());
            let removed = start..query.len().min(start + random.usize(..3));
            query.splice(removed, words[random.usize(..words.len())..].iter().copied().take(random.usize(..4)));
        }
        let sql = query.join(" ");
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            plan(&sql, &catalog).map(|plan| (run(&plan, &awkward), doubts::raised(&plan, &awkward))).is_ok()
        }));
        planned += usize::from(outcome.unwrap_or_else(|_| panic!("seed {seed}: {sql}")));
    }
    assert!(planned > 500, "only {planned} mutations got as far as a plan");
}
