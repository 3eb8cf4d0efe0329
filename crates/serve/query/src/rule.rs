//! Rules: conditions on a subscriber's results, whose changes a feed of alerts tells.

use sqlparser::ast;
use tidewater_frontend::Pin;
use tidewater_model::VertexId;
use tidewater_programs::{Meaning, ROW_COLUMNS_MAX, Row};
use tidewater_protocol::results::{ResultColumn, Rule};
use tidewater_scan::Expr;

use crate::bind::{Binder, refuse_aggregates};
use crate::dictionary::Dictionary;
use crate::doubts::{as_kept, has_bounds, idle_cause, may_hold_unseen, refuse_beyond_caps};
use crate::error::{QueryError, Result};
use crate::memory::Memory;
use crate::plan::{Plan, Planner, Set};
use crate::syntax::{on_large_stack, parse_condition};
use crate::tables::{Catalog, Table};

/// Plans a rule. Its outcome must change only when some program's row does, in a way that the homes remember.
pub async fn plan_rule(when: &str, until: Option<&str>, catalog: &Catalog) -> Result<Rule> {
    let (when, until, catalog) = (when.to_owned(), until.map(String::from), catalog.clone());
    on_large_stack(move || plan_until(&when, until.as_deref(), &catalog)).await
}

/// Plans a condition that is only ever tried on given numbers, and so may hold for all that are not in the graph.
pub async fn plan_condition(text: &str, catalog: &Catalog) -> Result<Rule> {
    let (text, catalog) = (text.to_owned(), catalog.clone());
    on_large_stack(move || bind(&text, None, &catalog)).await
}

/// The first numbers from some id on that match a rule, or that a cap may hide. The workers work out the rule's own
/// expression, so this agrees with its crossings.
pub async fn first_matches(
    rule: &Rule,
    from: VertexId,
    limit: usize,
    pin: &Pin,
    memory: &Memory,
) -> Result<Vec<VertexId>> {
    let sql = format!("SELECT id FROM subscribers WHERE id >= 'id:{from}' ORDER BY id LIMIT {limit}");
    let (mut plan, programs) = (Plan::new(&sql, &Catalog::default()).await?, Vec::from_iter(rule.programs()));
    let outcome = rule.condition.replacing(&|part| {
        let &Expr::Column(number) = part else { return None };
        let (program, column) = (programs[number / ROW_COLUMNS_MAX], number % ROW_COLUMNS_MAX);
        Some(Expr::Column(ResultColumn::Published { program, column }.number()))
    });
    plan.pipeline.filter.push(Expr::Between(Box::new([outcome, Expr::Constant(1), Expr::Constant(Rule::OPEN)])));
    plan.sets = rule.sets.iter().cloned().map(Set::Listed).collect();
    Ok(crate::answer(&plan, pin, memory).await?.cells.into_iter().map(|id| id as VertexId).collect())
}

#[cfg(test)]
pub(crate) fn plan(text: &str, catalog: &Catalog) -> Result<Rule> {
    plan_until(text, None, catalog)
}

fn plan_until(when: &str, until: Option<&str>, catalog: &Catalog) -> Result<Rule> {
    let rule = bind(when, until, catalog)?;
    if [1, Rule::OPEN].contains(&rule.outcome(&catalog.vacant_rows())) {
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

fn bind(when: &str, until: Option<&str>, catalog: &Catalog) -> Result<Rule> {
    let text = [when, until.unwrap_or_default()].join("\n");
    let (when, until) = (parse_condition(when)?, until.map(parse_condition).transpose()?);
    Dictionary::plan_with(&text, &catalog.marks, |dictionary| {
        bind_trees(&when, until.as_ref(), &Planner::new(catalog, dictionary))
    })
}

fn bind_trees(when: &ast::Expr, until: Option<&ast::Expr>, planner: &Planner) -> Result<Rule> {
    let catalog = planner.catalog;
    let mut binder = Binder::new(planner, Some((Table::Subscribers, "subscribers")));
    let mut bind = |tree| {
        // As in a `WHERE`, a row for which the condition is null does not match.
        let condition = Expr::Is(Box::new(binder.condition(tree)?), 1);
        refuse_aggregates(&condition, "a rule")?;
        refuse_beyond_caps(catalog, Table::Subscribers, &condition, &binder.sets, true)?;
        Ok::<_, QueryError>(condition)
    };
    let (mut when, mut until) = (bind(when)?, until.map(bind).transpose()?);
    let sets = binder.sets.into_iter().map(|set| match set {
        Set::Listed(values) => Ok(values),
        Set::Selected(_) => unwatchable("a rule cannot have a subquery"),
    });
    let sets = sets.collect::<Result<Vec<_>>>()?;
    if let Some(why) = idle_cause(catalog, &when, &sets) {
        return unwatchable(format!("this rule can never hold: {why}"));
    }
    let mut programs = Vec::new();
    [&mut when].into_iter().chain(&mut until).try_for_each(|it| number_columns(it, catalog, &mut programs))?;
    let Some((&program, others)) = programs.split_first() else {
        return unwatchable("a rule must read some program's columns");
    };
    let condition = match until {
        None => outcome(when),
        Some(until) => {
            let lasts = Expr::Is(Box::new(until), 0);
            let [ended, though_met] = [Rule::ENDED, Rule::ENDED_THOUGH_MET].map(Expr::Constant);
            let ended = Expr::Case(vec![when.replacing(&as_kept), though_met, ended]);
            let has_surely_ended = Expr::Is(Box::new(outcome(lasts.clone())), 0);
            Expr::Case(vec![has_surely_ended, ended, outcome(Expr::All(vec![when, lasts]))])
        }
    };
    Ok(Rule { program, others: others.to_vec(), condition, sets })
}

/// 1 if a condition holds by what is kept, [`Rule::OPEN`] if it may by what a cap has left out, and otherwise 0.
fn outcome(condition: Expr) -> Expr {
    if !has_bounds(&condition) {
        return condition;
    }
    let [kept, unseen] = [condition.replacing(&as_kept), may_hold_unseen(&condition)];
    Expr::Case(vec![kept, Expr::Constant(1), unseen, Expr::Constant(Rule::OPEN), Expr::Constant(0)])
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
        futures::executor::block_on(super::plan_rule(text, None, catalog))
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
