//! What it costs to plan statements that are grown from the grammar, both deep and wide, up to the longest allowed.
//!
//! Work is counted as allocations, which the parser and the planner make for every token and term that they pass.

use allocation_counter::measure;
use fastrand::Rng;

use super::nestings::NESTINGS;
use super::*;
use crate::syntax::on_large_stack;

/// Both limits are for each byte of a statement, so that nothing may grow faster than its length.
const ALLOCATIONS_MAX: u64 = 100;
const PEAK_BYTES_MAX: u64 = 2_000;
/// A shorter statement may cost as much as one of this length.
const LENGTH_MIN: usize = 200;

/// In these rules `?` is a condition, `#` a value, and `$` a subquery. What is in braces is repeated.
const CONDITIONS: [&str; 14] = [
    "flagged",
    "# > #",
    "(?)",
    "NOT ?",
    "(?{ AND ?})",
    "(?{ OR ?})",
    "(# BETWEEN # AND #)",
    "# IN (1{,2})",
    "# IN ($)",
    "# NOT IN ($)",
    "(# IS NULL)",
    "(?) IS NOT TRUE",
    "(?) = (?)",
    "starts_with(#, '44')",
];
const VALUES: [&str; 12] = [
    "score",
    "depth",
    "7",
    "(#)",
    "CASE WHEN ? THEN #{ WHEN ? THEN #} END",
    "coalesce(#{,#})",
    "(#/2.5>#)",
    "-(#)",
    "(#{+#})",
    "(#%#)",
    "(?)",
    "key('{a}')",
];
const SUBQUERIES: [&str; 4] = [
    "SELECT id FROM subscribers",
    "SELECT # FROM subscribers WHERE ?",
    "SELECT avg(#) AS a FROM neighbours(1) GROUP BY #{,#} HAVING a>1{ OR a>1} ORDER BY a{,1} LIMIT 5",
    "SELECT max(src>1{ OR src>1}) AS a FROM edges HAVING a{ AND a}",
];
const STATEMENTS: [&str; 5] = [
    "$",
    "SELECT *{,*} FROM subscribers WHERE ?",
    "SELECT DISTINCT #{,#} FROM subscribers WHERE ?",
    "SELECT # AS a, sum(#){,avg(#)} FROM subscribers GROUP BY a{,1} HAVING a>1{ AND a>1}",
    "SELECT # AS a FROM subscribers ORDER BY a{+a}{,a}",
];

/// Writes out a rule, and shares about so many bytes among its parts.
fn grow(rule: &str, bytes: usize, random: &mut Rng) -> String {
    if let Some((before, (repeated, after))) = rule.split_once('{').and_then(|it| Some((it.0, it.1.split_once('}')?))) {
        let times = (bytes / repeated.len() / 3) >> random.u32(..12);
        return grow(&format!("{before}{}{after}", repeated.repeat(times)), bytes, random);
    }
    let share = bytes.saturating_sub(rule.len()) / rule.matches(['?', '#', '$']).count().max(1);
    let write = |symbol| {
        let (rules, leaves) = match symbol {
            '?' => (&CONDITIONS[..], 1),
            '#' => (&VALUES[..], 3),
            '$' => (&SUBQUERIES[..], 1),
            letter => return String::from(letter),
        };
        let choice = if share < 20 { random.usize(..leaves) } else { random.usize(leaves..rules.len()) };
        grow(rules[choice], share, random)
    };
    rule.chars().map(write).collect()
}

/// Wraps a condition in nestings at which the parser may backtrack, and so read it many times.
fn nest(mut condition: String, random: &mut Rng) -> String {
    let kinds = [(); 2].map(|()| NESTINGS[random.usize(..NESTINGS.len())]);
    for (before, after) in kinds[random.usize(..2)..].iter().cycle().take(64 >> random.u32(..8)) {
        condition = format!("{before}{condition}{after}");
    }
    condition
}

#[test]
fn the_work_and_memory_of_planning_grow_only_with_a_statements_length() {
    let seeds: u64 = std::env::var("NESTING_SEEDS").map_or(1_000, |seeds| seeds.parse().unwrap());
    let (mut planned, mut worst) = (0, [0; 3]);
    for seed in 0..seeds {
        let (sql, cost, is_planned) = futures::executor::block_on(on_large_stack(move || {
            let (catalog, random) = (catalog(), &mut Rng::with_seed(seed));
            let (bytes, is_rule) = (SQL_BYTES_MAX >> random.u32(..4), seed % 4 == 0);
            let sql = match seed % 4 {
                0 => nest(grow("?", bytes, random), random),
                1 => format!("SELECT id FROM subscribers WHERE {}", nest(grow("?", bytes, random), random)),
                _ => grow(STATEMENTS[random.usize(..STATEMENTS.len())], bytes, random),
            };
            let mut is_planned = false;
            let cost = measure(|| {
                is_planned = match is_rule {
                    true => crate::rule::plan(&sql, &catalog).is_ok(),
                    false => Plan::on_this_thread(&sql, &catalog).is_ok(),
                };
            });
            (sql, cost, is_planned)
        }));
        let [work, peak] = [cost.count_total, cost.bytes_max].map(|total| total / sql.len().max(LENGTH_MIN) as u64);
        assert!(work <= ALLOCATIONS_MAX && peak <= PEAK_BYTES_MAX, "seed {seed} took {cost:?}: {sql}");
        worst = [worst[0].max(work), worst[1].max(peak), worst[2].max(cost.bytes_max)];
        planned += u64::from(is_planned);
    }
    println!("{planned} planned; the most allocations a byte, bytes a byte, and bytes: {worst:?}");
    assert!(planned > seeds / 10, "only {planned} got as far as a plan");
}

/// Each `CASE` with an operand plans that twice, and each `substr` of a text needs another pass.
#[test]
fn all_the_passes_over_a_statement_together_cost_no_more_than_its_budget_of_terms() {
    let allocations = |innermost: &str| {
        let condition =
            format!("{}{innermost}{}", "CASE ".repeat(20), " WHEN true THEN true WHEN false THEN false END".repeat(20));
        let sql = format!("SELECT id FROM subscribers WHERE {condition}");
        futures::executor::block_on(on_large_stack(move || {
            measure(|| assert!(Plan::on_this_thread(&sql, &catalog()).is_err())).count_total
        }))
    };
    let [one_pass, four_passes] =
        ["123456", "'abcdef'"].map(|it| allocations(&format!("substr(substr(substr({it}, 2), 2), 2) LIKE '%'")));
    assert!(four_passes < 2 * one_pass, "{four_passes} allocations, and {one_pass} in one pass");
}
