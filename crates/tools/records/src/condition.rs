//! Which rows of a topic are calls: a condition in SQL on their fields.
//!
//! Where the answer rests on a member that the row lacks, or on a value of the wrong kind, there is no answer but a
//! [`Flaw`]. A cluster keeps a feed's conditions, by which it is later told what was left out. So a change in which rows
//! meet one would apply calls twice, or never.

mod moment;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::str::FromStr;

use jiff::SignedDuration;
use jiff::tz::TimeZone;
use regex::{Regex, RegexBuilder};
use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator, Value};
use sqlparser::dialect::GenericDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use self::moment::{Moment, has_year_last};
use crate::call_fields::boolean;
use crate::{Flaw, Zone, marked};

const BYTES_MAX: usize = 65_536;
const ABSENT: &str =
    "a member of it, and --where needs that (if some records rightly lack it, test it with IS NULL first)";

/// A condition, such as `type = 'MOC' AND secs > 0`.
#[derive(Clone, Debug)]
pub struct Condition {
    sql: String,
    test: Test,
    fields: Vec<String>,
}

/// What a row has in one of a condition's fields.
pub(crate) enum Cell<'a> {
    Absent,
    Null,
    Text(Cow<'a, str>),
    /// An object or an array.
    Nested,
}

/// Each names its field by its index.
#[derive(Clone, Debug)]
enum Test {
    All(Vec<Self>),
    Any(Vec<Self>),
    Not(Box<Self>),
    IsNull(usize),
    Equals(usize, Literal),
    Compare(usize, fn(Ordering) -> bool, Literal),
    Like(usize, Regex),
}

#[derive(Clone, Debug)]
enum Literal {
    /// With the time or the length that it spells, if any.
    Text(String, Option<Moment>),
    Number(Number),
    Boolean(bool),
}

/// Whole numbers keep every digit, since they may be subscribers.
#[derive(Clone, Copy, Debug)]
struct Number {
    whole: Option<i128>,
    rounded: f64,
}

impl Number {
    fn of(text: &str) -> Option<Self> {
        let rounded = text.parse::<f64>().ok().filter(|it| it.is_finite())?;
        Some(Self { whole: text.parse().ok(), rounded })
    }

    fn order(self, other: Self) -> Option<Ordering> {
        self.whole.zip(other.whole).map(|(one, other)| one.cmp(&other)).or(self.rounded.partial_cmp(&other.rounded))
    }
}

impl FromStr for Condition {
    type Err = String;

    fn from_str(sql: &str) -> Result<Self, String> {
        if sql.len() > BYTES_MAX {
            return Err(format!("a condition may have {BYTES_MAX} bytes"));
        }
        let tree = Parser::new(&GenericDialect {}).try_with_sql(sql).and_then(|mut parser| {
            let tree = parser.parse_expr()?;
            parser.expect_token(&Token::EOF).map(|_| tree)
        });
        let mut planner = Planner::default();
        let test = planner.test(&tree.map_err(|error| error.to_string())?)?;
        Ok(Self { sql: sql.into(), test, fields: planner.fields })
    }
}

impl Condition {
    pub(crate) fn fields(&self) -> &[String] {
        &self.fields
    }

    pub(crate) fn sql(&self) -> &str {
        &self.sql
    }

    /// Whether it is true of a row with these cells, one for each of its fields. Local times are the zone's.
    pub(crate) fn is_met(&self, cells: &[Cell<'_>], zone: Option<&Zone>) -> Result<bool, Flaw> {
        let flaw = |(field, expected): (usize, _)| Flaw::Invalid { field: self.fields[field].clone(), expected };
        Ok(self.test.outcome(cells, zone.map(Zone::rules)).map_err(flaw)? == Some(true))
    }
}

/// `None` is SQL's unknown. The error has a field's index, and what that should have been.
type Outcome = Result<Option<bool>, (usize, &'static str)>;

impl Test {
    fn outcome(&self, cells: &[Cell<'_>], zone: Option<&TimeZone>) -> Outcome {
        let of_text = |field: usize, test: &dyn Fn(&str) -> Result<Option<bool>, &'static str>| match &cells[field] {
            Cell::Absent => Err((field, ABSENT)),
            Cell::Nested => Err((field, "one value, which --where could compare")),
            Cell::Null => Ok(None),
            // A value with several names passes a test by any of them.
            Cell::Text(text) => joined(marked::names(text).map(|name| test(name).map_err(|why| (field, why))), true),
        };
        match self {
            Self::All(tests) => joined(tests.iter().map(|test| test.outcome(cells, zone)), false),
            Self::Any(tests) => joined(tests.iter().map(|test| test.outcome(cells, zone)), true),
            Self::Not(test) => Ok(test.outcome(cells, zone)?.map(|is_true| !is_true)),
            Self::IsNull(field) => Ok(Some(matches!(cells[*field], Cell::Absent | Cell::Null))),
            Self::Equals(field, literal) => of_text(*field, &|text| literal.equals(text, zone)),
            Self::Compare(field, holds, literal) => {
                of_text(*field, &|text| Ok(literal.order_of(text, zone)?.map(holds)))
            }
            Self::Like(field, pattern) => of_text(*field, &|text| Ok(Some(pattern.is_match(text)))),
        }
    }
}

/// One test whose outcome is `decisive` settles it, whatever is wrong with the others.
fn joined(outcomes: impl Iterator<Item = Outcome>, decisive: bool) -> Outcome {
    let mut so_far = Ok(Some(!decisive));
    for outcome in outcomes {
        match outcome {
            Ok(Some(is_true)) if is_true == decisive => return Ok(Some(decisive)),
            Ok(Some(_)) => {}
            doubt => so_far = so_far.and(doubt),
        }
    }
    so_far
}

impl Literal {
    /// Any text may happen to look like a time, and is then simply not equal to one that does not.
    fn equals(&self, text: &str, zone: Option<&TimeZone>) -> Result<Option<bool>, &'static str> {
        match self {
            Self::Text(own, moment) if moment.and_then(|_| Moment::of(text)).is_none() => Ok(Some(text == own)),
            _ => Ok(self.order_of(text, zone)?.map(Ordering::is_eq)),
        }
    }

    /// How a field's text stands to it. An empty one is no time, no number and no truth value.
    fn order_of(&self, text: &str, zone: Option<&TimeZone>) -> Result<Option<Ordering>, &'static str> {
        Ok(match self {
            Self::Text(own, None) if Moment::of(text).is_none() => Some(text.cmp(own)),
            _ if text.trim().is_empty() => None,
            Self::Text(_, moment) => Some(Moment::order(Moment::of(text), *moment, zone)?),
            Self::Number(own) => {
                let seconds = || match Moment::of(text)? {
                    Moment::Length(length) => Some(Number { whole: None, rounded: length.as_secs_f64() }),
                    Moment::Dated(..) | Moment::Clock(_) => None,
                };
                Number::of(text.trim()).or_else(seconds).ok_or("a number, with which --where compares it")?.order(*own)
            }
            Self::Boolean(own) => {
                Some(boolean(text.trim().as_bytes()).ok_or("true or false, as --where needs")?.cmp(own))
            }
        })
    }
}

#[derive(Default)]
struct Planner {
    fields: Vec<String>,
}

impl Planner {
    fn test(&mut self, tree: &Expr) -> Result<Test, String> {
        let unless = |negated: bool, test| if negated { Test::Not(Box::new(test)) } else { test };
        Ok(match tree {
            Expr::Nested(inner) => self.test(inner)?,
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => Test::Not(Box::new(self.test(expr)?)),
            Expr::BinaryOp { op: op @ BinaryOperator::And, .. } => Test::All(self.operands(tree, op)?),
            Expr::BinaryOp { op: op @ BinaryOperator::Or, .. } => Test::Any(self.operands(tree, op)?),
            Expr::BinaryOp { left, op, right } => self.comparison(left, op, right)?,
            Expr::IsNull(field) => Test::IsNull(self.field(field)?),
            Expr::IsNotNull(field) => unless(true, Test::IsNull(self.field(field)?)),
            Expr::In { expr, target: InTarget::List(list), negated, .. } => {
                let each = list.iter().map(|value| self.comparison(expr, &BinaryOperator::Eq, value));
                unless(*negated, Test::Any(each.collect::<Result<_, _>>()?))
            }
            Expr::Between { expr, negated, low, high } => {
                let low = self.comparison(expr, &BinaryOperator::GtEq, low)?;
                unless(*negated, Test::All(vec![low, self.comparison(expr, &BinaryOperator::LtEq, high)?]))
            }
            Expr::Like { negated, any: false, expr, pattern, escape_char: None } => {
                unless(*negated, Test::Like(self.field(expr)?, like(pattern)?))
            }
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => {
                Test::Equals(self.field(tree)?, Literal::Boolean(true))
            }
            _ => return Err(unsupported(tree)),
        })
    }

    /// A long chain is a deep tree, so this does not recurse along it.
    fn operands(&mut self, mut tree: &Expr, joiner: &BinaryOperator) -> Result<Vec<Test>, String> {
        let mut operands = Vec::new();
        while let Expr::BinaryOp { left, op, right } = tree
            && op == joiner
        {
            operands.push(&**right);
            tree = left;
        }
        operands.into_iter().chain([tree]).rev().map(|operand| self.test(operand)).collect()
    }

    fn comparison(&mut self, left: &Expr, operator: &BinaryOperator, right: &Expr) -> Result<Test, String> {
        use BinaryOperator as Operator;
        let [holds, holds_reversed]: [fn(Ordering) -> bool; 2] = match operator {
            Operator::Eq | Operator::NotEq => [Ordering::is_eq; 2],
            Operator::Lt => [Ordering::is_lt, Ordering::is_gt],
            Operator::LtEq => [Ordering::is_le, Ordering::is_ge],
            Operator::Gt => [Ordering::is_gt, Ordering::is_lt],
            Operator::GtEq => [Ordering::is_ge, Ordering::is_le],
            _ => return Err(unsupported(operator)),
        };
        let (field, holds, literal) = match (literal(left), literal(right)) {
            (_, Some(literal)) => (left, holds, literal),
            (Some(literal), None) => (right, holds_reversed, literal),
            (None, None) => return Err(unsupported(&format!("{left} {operator} {right}"))),
        };
        let field = self.field(field)?;
        match (operator, literal) {
            (Operator::Eq, literal) => Ok(Test::Equals(field, literal)),
            (Operator::NotEq, literal) => Ok(Test::Not(Box::new(Test::Equals(field, literal)))),
            // As text 10 is less than '5', and as a number 2341012 is not between '23410' and '23411'.
            (_, Literal::Text(text, _)) if Number::of(&text).is_some() => {
                Err(format!("'{text}' may be meant as a number or as text. Leave its quotes out, or use LIKE"))
            }
            (_, Literal::Text(text, None)) if has_year_last(&text) => {
                Err(format!("'{text}' has no order as text. A time is written like '2026-05-14T08:15:20Z'"))
            }
            (_, literal) => Ok(Test::Compare(field, holds, literal)),
        }
    }

    fn field(&mut self, tree: &Expr) -> Result<usize, String> {
        let name = match tree {
            Expr::Identifier(name) => name.value.clone(),
            Expr::CompoundIdentifier(path) => Vec::from_iter(path.iter().map(|name| &*name.value)).join("."),
            _ => return Err(unsupported(tree)),
        };
        Ok(self.fields.iter().position(|known| *known == name).unwrap_or_else(|| {
            self.fields.push(name);
            self.fields.len() - 1
        }))
    }
}

fn literal(tree: &Expr) -> Option<Literal> {
    match tree {
        Expr::Value(value) => match &value.value {
            Value::SingleQuotedString(text) => {
                let in_words = || text.parse::<SignedDuration>().ok().map(Moment::Length);
                Some(Literal::Text(text.clone(), Moment::of(text).or_else(in_words)))
            }
            Value::Boolean(is_true) => Some(Literal::Boolean(*is_true)),
            Value::Number(digits, _) => Number::of(digits).map(Literal::Number),
            _ => None,
        },
        Expr::UnaryOp { op: UnaryOperator::Minus | UnaryOperator::Plus, .. } => {
            Number::of(&tree.to_string()).map(Literal::Number)
        }
        _ => None,
    }
}

fn like(pattern: &Expr) -> Result<Regex, String> {
    let Some(Literal::Text(pattern, _)) = literal(pattern) else { return Err(unsupported(pattern)) };
    let pattern = regex::escape(&pattern).replace('%', ".*").replace('_', ".");
    RegexBuilder::new(&format!("^{pattern}$")).dot_matches_new_line(true).build().map_err(|error| error.to_string())
}

fn unsupported(part: &impl std::fmt::Display) -> String {
    format!(
        "`{:.100}` is not understood. Compare a field with a number or with a text in single quotes, as in type = 'MOC'. \
         There are also AND, OR, NOT, IN, BETWEEN, LIKE and IS NULL",
        part.to_string()
    )
}
