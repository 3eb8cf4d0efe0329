//! `CASE` and `COALESCE`.

use sqlparser::ast::{self, BinaryOperator};
use tidewater_scan::{Expr, NULL};

use crate::bind::{Binder, Typed, check_comparable};
use crate::error::Result;
use crate::fractions;
use crate::literal::{literal, text};
use crate::tables::Type;

pub(crate) fn case(
    binder: &mut Binder,
    operand: Option<&ast::Expr>,
    branches: &[ast::CaseWhen],
    otherwise: Option<&ast::Expr>,
) -> Result<Typed> {
    let conditions = branches.iter().map(|branch| {
        let Some(operand) = operand else { return binder.condition(&branch.condition) };
        let is_equal = binder.binary(operand, &BinaryOperator::Eq, &branch.condition)?.expr;
        binder.refuse_unknown_times(&is_equal).map(|()| is_equal)
    });
    let conditions = conditions.collect::<Result<Vec<_>>>()?;
    let results = Vec::from_iter(branches.iter().map(|branch| Some(&branch.result)).chain([otherwise]));
    let (results, shown_as) = of_one_type(binder, &results)?;
    if shown_as != Type::Fraction {
        return Ok(Typed::new(choice(conditions, results.into_iter().map(|it| it.expr)), shown_as));
    }
    choice_of_fractions(binder, conditions, results.into_iter().map(fractions::parts).collect())
}

pub(crate) fn coalesce(binder: &mut Binder, operands: &[&ast::Expr]) -> Result<Typed> {
    let (values, shown_as) = of_one_type(binder, &Vec::from_iter(operands.iter().copied().map(Some)))?;
    if shown_as != Type::Fraction {
        return Ok(Typed::new(Expr::Coalesce(values.into_iter().map(|it| it.expr).collect()), shown_as));
    }
    let values = Vec::from_iter(values.into_iter().map(fractions::parts));
    let is_known = |[numerator, _]: &[Expr; 2]| {
        binder.planner.spend(numerator.terms())?;
        Ok(Typed::condition(Expr::Is(Box::new(numerator.clone()), NULL), true).expr)
    };
    let conditions = values[..values.len() - 1].iter().map(is_known).collect::<Result<_>>()?;
    choice_of_fractions(binder, conditions, values)
}

/// There is one more value than conditions.
fn choice(conditions: Vec<Expr>, values: impl IntoIterator<Item = Expr>) -> Expr {
    let mut conditions = conditions.into_iter();
    Expr::Case(values.into_iter().flat_map(|value| conditions.next().into_iter().chain([value])).collect())
}

fn choice_of_fractions(binder: &Binder, conditions: Vec<Expr>, values: Vec<[Expr; 2]>) -> Result<Typed> {
    if let Some((numerators, denominator)) = fractions::over_one_constant(&values) {
        return Ok(fractions::ratio(choice(conditions, numerators), denominator));
    }
    binder.planner.spend(conditions.iter().map(Expr::terms).sum())?;
    let (numerators, denominators): (Vec<_>, Vec<_>) = values.into_iter().map(|[above, below]| (above, below)).unzip();
    Ok(fractions::ratio(choice(conditions.clone(), numerators), choice(conditions, denominators)))
}

/// Binds the values among which a choice is made, where none is null, and finds the type that holds them all.
fn of_one_type(binder: &mut Binder, trees: &[Option<&ast::Expr>]) -> Result<(Vec<Typed>, Type)> {
    let values = trees.iter().map(|tree| match tree {
        Some(tree) if let Some(text) = text(tree) => binder.planner.shown_text(text).map(Some),
        Some(tree) if literal(tree) != Some(&ast::Value::Null) => binder.bind(tree).map(Some),
        _ => Ok(None),
    });
    let mut values = values.collect::<Result<Vec<_>>>()?;
    if values.iter().flatten().any(|it| it.shown_as == Type::Text) {
        for value in values.iter_mut().flatten() {
            if let Type::Kind(names) = value.shown_as {
                *value = kind_as_text(binder, value, names)?;
            }
        }
    }
    let mut types = values.iter().flatten().map(|it| it.shown_as);
    let first = types.next().unwrap_or(Type::Count);
    let shown_as = types.try_fold(first, |all, next| check_comparable(all, next).map(|()| wider(all, next)))?;
    let null = || Typed::new(Expr::Constant(NULL), Type::Count);
    Ok((values.into_iter().map(|value| value.unwrap_or_else(null)).collect(), shown_as))
}

fn kind_as_text(binder: &Binder, kind: &Typed, names: &[&str]) -> Result<Typed> {
    let mut operands = Vec::new();
    for (name, position) in names.iter().zip(0..) {
        operands.push(Expr::Is(Box::new(binder.planner.copy(kind)?.expr), position));
        operands.push(binder.planner.text(name).expr);
    }
    operands.push(Expr::Constant(NULL));
    Ok(Typed::new(Expr::Case(operands), Type::Text))
}

/// A count is never negative, so it fits beside an id.
fn wider(one: Type, other: Type) -> Type {
    let order = [Type::Boolean, Type::Count, Type::Id, Type::Unsigned, Type::Integer, Type::Fraction];
    std::cmp::max_by_key(one, other, |shown_as| order.iter().position(|it| it == shown_as))
}
