//! Rules: conditions on a subscriber's results, whose changes a feed of alerts tells.

use sqlparser::ast;
use tidewater_programs::{Meaning, ROW_COLUMNS_MAX, Row};
use tidewater_protocol::results::{ResultColumn, Rule};
use tidewater_scan::Expr;

use crate::bind::{Binder, refuse_aggregates};
use crate::dictionary::Dictionary;
use crate::doubts::{as_kept, has_bounds, may_hold_unseen, refuse_beyond_caps};
use crate::error::{QueryError, Result};
use crate::plan::{Planner, Set};
use crate::syntax::{on_large_stack, parse_condition};
use crate::tables::{Catalog, Table};

/// Plans a rule. Its outcome must change only when some program's row does, in a way that the homes remember.
pub async fn plan_rule(text: &str, catalog: &Catalog) -> Result<Rule> {
    let (text, catalog) = (text.to_owned(), catalog.clone());
    on_large_stack(move || plan(&text, &catalog)).await
}

/// Plans a condition that is only ever tried on given numbers, and so may hold for all that are not in the graph.
pub async fn plan_condition(text: &str, catalog: &Catalog) -> Result<Rule> {
    let (text, catalog) = (text.to_owned(), catalog.clone());
    on_large_stack(move || bind(&text, &catalog)).await
}

pub(crate) fn plan(text: &str, catalog: &Catalog) -> Result<Rule> {
    let rule = bind(text, catalog)?;
    if rule.outcome(&catalog.vacant_rows()) != 0 {
        return unwatchable("this rule holds for every number that is not in the graph, whose columns are 0 or empty");
    }
    Ok(rule)
}

impl Catalog {
    /// By program, the rows of a number that is not in the graph.
    pub fn vacant_rows(&self) -> Vec<Row> {
        self.programs.iter().map(|program| program.schema.vacant_row()).collect()
    }
}

fn bind(text: &str, catalog: &Catalog) -> Result<Rule> {
    let tree = parse_condition(text)?;
    Dictionary::plan_with(text, &catalog.marks, |dictionary| bind_tree(&tree, &Planner::new(catalog, dictionary)))
}

fn bind_tree(tree: &ast::Expr, planner: &Planner) -> Result<Rule> {
    let catalog = planner.catalog;
    let mut binder = Binder::new(planner, Some((Table::Subscribers, "subscribers")));
    // As in a `WHERE`, a row for which the condition is null does not match.
    let mut condition = Expr::Is(Box::new(binder.condition(tree)?), 1);
    refuse_aggregates(&condition, "a rule")?;
    refuse_beyond_caps(catalog, Table::Subscribers, &condition, &binder.sets, true)?;
    if has_bounds(&condition) {
        let [kept, unseen] = [condition.replacing(&as_kept), may_hold_unseen(&condition)];
        condition = Expr::Case(vec![kept, Expr::Constant(1), unseen, Expr::Constant(Rule::OPEN), Expr::Constant(0)]);
    }
    let sets = binder.sets.into_iter().map(|set| match set {
        Set::Listed(values) => Ok(values),
        Set::Selected(_) => unwatchable("a rule cannot have a subquery"),
    });
    let sets = sets.collect::<Result<Vec<_>>>()?;
    let mut programs = Vec::new();
    number_columns(&mut condition, catalog, &mut programs)?;
    let Some((&program, others)) = programs.split_first() else {
        return unwatchable("a rule must read some program's columns");
    };
    Ok(Rule { program, others: others.to_vec(), condition, sets })
}

/// Numbers an expression's columns as a [`Rule`] does, and lists the programs in the order in which it names them.
fn number_columns(expr: &mut Expr, catalog: &Catalog, programs: &mut Vec<usize>) -> Result<()> {
    let Expr::Column(number) = expr else {
        return expr.operands_mut().iter_mut().try_for_each(|operand| number_columns(operand, catalog, programs));
    };
    let schema = |program: usize| &catalog.programs[program].schema;
    match ResultColumn::numbered(*number) {
        ResultColumn::Published { program, column } if schema(program).columns[column].meaning != Meaning::Id => {
            if !programs.contains(&program) {
                programs.push(program);
            }
            *number = programs.iter().take_while(|&&it| it != program).count() * ROW_COLUMNS_MAX + column;
            Ok(())
        }
        _ => unwatchable("a rule cannot read a column of ids"),
    }
}

pub(crate) fn unwatchable<T>(why: impl ToString) -> Result<T> {
    Err(QueryError::Unwatchable(why.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_rule(text: &str, catalog: &Catalog) -> Result<Rule> {
        futures::executor::block_on(super::plan_rule(text, catalog))
    }

    #[test]
    fn a_rule_is_refused_unless_the_changes_of_rows_tell_all_about_it() {
        let catalog = Catalog { stream_time: None, ..crate::tests::catalog() };
        let rule = plan_rule("depth < 3 AND second_score IN (1, 2)", &catalog).unwrap();
        assert_eq!((rule.program, Expr::columns_of([&rule.condition])), (1, vec![0, 1]));
        let joined = plan_rule("depth < 3 AND score > 1", &catalog).unwrap();
        assert_eq!((Vec::from_iter(joined.programs()), joined.columns().len()), (vec![1, 0], 2));
        assert!(joined.columns()[1] >= ROW_COLUMNS_MAX);
        for (text, fault) in [
            ("community = 7", "ids"),
            ("flagged AND id = 7", "ids"),
            ("score IN (SELECT weight FROM edges)", "subquery"),
            ("score > stream_time()", "stream_time"),
            ("score < 5", "not in the graph"),
            ("depth IS NULL", "not in the graph"),
            ("false", "columns"),
        ] {
            let outcome = plan_rule(text, &catalog);
            assert!(
                matches!(&outcome, Err(QueryError::Unwatchable(why)) if why.contains(fault)),
                "{text}: {outcome:?}"
            );
        }
        for text in ["", "score", "colour > 1", "count(*) > 1", "flagged;", "flagged) OR (true", "flagged LIMIT 1"] {
            assert!(matches!(plan_rule(text, &catalog), Err(QueryError::Invalid(_))), "{text}");
        }
    }
}
