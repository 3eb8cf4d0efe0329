//! Literals: numbers, text, and subscribers as people write them.

use sqlparser::ast::{self, BinaryOperator};
use sqlparser::tokenizer::{Token, TokenWithSpan};
use tidewater_model::VertexId;
use tidewater_records::Reading;

use crate::error::{Result, invalid};
use crate::plan::Planner;

const MONTH_DAYS_MAX: u64 = 31;

/// What a value is compared for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Comparison {
    Equality,
    Order,
}

/// The literal that a tree is, within any parentheses.
pub(crate) fn literal(tree: &ast::Expr) -> Option<&ast::Value> {
    match tree {
        ast::Expr::Value(literal) => Some(&literal.value),
        ast::Expr::Nested(inner) => literal(inner),
        _ => None,
    }
}

pub(crate) fn text(tree: &ast::Expr) -> Option<&str> {
    if let ast::Value::SingleQuotedString(text) = literal(tree)? { Some(text) } else { None }
}

/// The subscriber that a tree names where an id is expected, read as a route reads it. `None` if the tree is an ordinary
/// expression.
pub(crate) fn subscriber(planner: &Planner, tree: &ast::Expr, comparison: Comparison) -> Result<Option<VertexId>> {
    if let ast::Expr::BinaryOp { left, op: BinaryOperator::Minus, right } = tree
        && let Some(right) = literal(right)
        && let Some(left) = literal(if let ast::Expr::UnaryOp { expr, .. } = &**left { expr } else { left })
    {
        return invalid(format!("{left}-{right} is a subtraction; write a phone number in quotes"));
    }
    let Some((written, is_integer)) = as_written(tree) else { return Ok(None) };
    match planner.catalog.numbering.read(written.as_bytes(), None) {
        Reading { by_rule: Ok(_), as_printed: Some(id) } if planner.takes_as_id(id) => Ok(Some(id)),
        // The end of a range need be nobody's number, so its absence from the graph says nothing.
        Reading { by_rule: Ok(national), as_printed: Some(id) } if comparison == Comparison::Order => {
            invalid(format!("{id} could be an id or a national number; write +{id} or +{national}"))
        }
        Reading { by_rule: Ok(id), .. } | Reading { as_printed: Some(id), .. } => Ok(Some(id)),
        _ if is_integer => Ok(None),
        Reading { by_rule: Err(flaw), .. } => invalid(format!("{written} is not {}", flaw.cause())),
    }
}

/// A literal's text with any plus before it, and whether that may also be an ordinary integer.
pub(crate) fn as_written(tree: &ast::Expr) -> Option<(String, bool)> {
    match (tree, literal(tree)) {
        (_, Some(ast::Value::Number(digits, _))) => Some((digits.clone(), !digits.starts_with('0'))),
        (_, Some(ast::Value::SingleQuotedString(text))) => Some((text.trim().into(), false)),
        (ast::Expr::Nested(inner), _) => as_written(inner),
        (ast::Expr::UnaryOp { op: ast::UnaryOperator::Plus, expr }, _) => {
            as_written(expr).map(|(digits, is_integer)| (format!("+{digits}"), is_integer))
        }
        _ => None,
    }
}

/// Refuses a date, a phone number or an IMEI without its quotes, which would be worked out as arithmetic.
pub(crate) fn refuse_grouped_digits(tokens: &[TokenWithSpan]) -> Result<()> {
    for unspaced in tokens.chunk_by(|one, next| one.span.end == next.span.start) {
        for (at, run) in unspaced.array_windows::<5>().enumerate() {
            let is_divisor = at > 0 && unspaced[at - 1].token == Token::Div;
            if let [Token::Number(first, _), sign, Token::Number(second, _), next_sign, Token::Number(third, _)] =
                run.each_ref().map(|it| &it.token)
                && sign == next_sign
                && (*sign == Token::Minus || (*sign == Token::Div && !is_divisor && is_date([first, second, third])))
            {
                return invalid(format!(
                    "{first}{sign}{second}{sign}{third} would be arithmetic, for which put spaces around {sign}. Write a time \
                     in Unix seconds, a phone number in quotes, and a handset as key('...')"
                ));
            }
        }
    }
    Ok(())
}

fn is_date(groups: [&String; 3]) -> bool {
    let [first, second, third] = groups.map(|digits| digits.parse::<u64>().is_ok_and(|it| it <= MONTH_DAYS_MAX));
    second && (first || third)
}
