//! Expressions over the columns of a row. None can fail: arithmetic saturates, and division by zero gives null.
//!
//! Null is SQL's: an operation on it gives null, unless its value could not matter.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Batch, NULL, PACKED_LETTERS_MAX, Slice, Spelling, Value, fraction, is_like, ranges};

/// An expression. Whoever makes one bounds its depth.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expr {
    /// The column with this number.
    Column(usize),
    /// The same value in every row.
    Constant(Value),
    /// An operator, and its two operands.
    Binary(Operator, Box<[Expr; 2]>),
    /// Whether the first is at least the second and at most the third.
    Between(Box<[Expr; 3]>),
    /// Whether every condition holds.
    All(Vec<Expr>),
    /// Whether any condition holds.
    Any(Vec<Expr>),
    /// Whether a value is in the set with this number.
    In(Box<Expr>, usize),
    /// Whether a value's decimal digits begin with those of a positive number.
    StartsWith(Box<Expr>, Value),
    /// Whether a value is this one, which may be null. The outcome is never null.
    Is(Box<Expr>, Value),
    /// The first, or null if the second holds.
    Unless(Box<[Expr; 2]>),
    /// Conditions, each followed by its value, and last the value for when none of them holds.
    Case(Vec<Expr>),
    /// The first that is not null.
    Coalesce(Vec<Expr>),
    /// Whether a value's letters match a pattern, as [`is_like`] says.
    Like(Box<Expr>, Spelling, Box<str>),
    /// Some of a value's letters, as a text. Whoever makes one sees that they are few enough to pack.
    Substring(Box<Expr>, Spelling, Slice),
    /// The second of the pair that begins with a value, or null if none does. The pairs are sorted.
    Recode(Box<Expr>, Arc<[(Value, Value)]>),
    /// A value that is known only to lie between these two. It counts as the first, except within the next two.
    Within(Box<[Expr; 2]>),
    /// Whether a condition holds for any of the values that those allow. The outcome is never null.
    MayHold(Box<Expr>),
    /// Whether those may leave an expression more than one value. The outcome is never null.
    IsUnsettled(Box<Expr>),
    /// Whether an operator or a column within an expression has the greatest or the least value. It is never null.
    Saturates(Box<Expr>),
}

/// An operator with two operands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Operator {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    Least,
    /// A division that does not truncate. Its values can be compared, and read by [`as_float`](crate::as_float).
    Ratio,
}

impl Expr {
    /// An operator applied to two operands.
    pub fn binary(operator: Operator, left: Self, right: Self) -> Self {
        Self::Binary(operator, Box::new([left, right]))
    }

    /// Some value between two numbers.
    pub fn within(low: Value, high: Value) -> Self {
        Self::Within(Box::new([low, high].map(Self::Constant)))
    }

    /// The expression's value in each row. Each of `sets` is sorted.
    pub fn evaluate<'a>(&self, batch: &'a Batch, sets: &[Vec<Value>]) -> Cow<'a, [Value]> {
        let of = |operand: &Self| operand.evaluate(batch, sets);
        let constant = |value| vec![value; batch.rows()];
        Cow::Owned(match self {
            Self::Column(column) => return Cow::Borrowed(batch.column(*column)),
            Self::Constant(value) => constant(*value),
            Self::Binary(operator, operands) => match &**operands {
                [left, Self::Constant(right)] => operator.apply(of(left).iter().map(|&left| (left, *right))),
                [left, right] => operator.apply(pairs(&of(left), &of(right))),
            },
            Self::Between(operands) => {
                let [values, lows, highs] = operands.each_ref().map(of);
                let rows = values.iter().zip(pairs(&lows, &highs));
                rows.map(|(value, (low, high))| and(at_most(low, *value), at_most(*value, high))).collect()
            }
            Self::All(conditions) => conditions.iter().fold(constant(1), |so_far, condition| {
                if so_far.iter().all(|&outcome| outcome == 0) {
                    return so_far;
                }
                pairs(&so_far, &of(condition)).map(|(left, right)| and(left, right)).collect()
            }),
            Self::Any(conditions) => conditions.iter().fold(constant(0), |so_far, condition| {
                pairs(&so_far, &of(condition)).map(|(left, right)| or(left, right)).collect()
            }),
            Self::In(operand, set) => {
                let set = &sets[*set];
                let if_missing = if set.first() == Some(&NULL) { NULL } else { 0 };
                let is_member = |value: &Value| match *value {
                    NULL if !set.is_empty() => NULL,
                    _ if set.binary_search(value).is_ok() => 1,
                    _ => if_missing,
                };
                of(operand).iter().map(is_member).collect()
            }
            Self::StartsWith(operand, prefix) => {
                let bounds = prefix_bounds(*prefix);
                let starts = |value| (bounds.partition_point(|&bound| bound <= value) % 2) as Value;
                of(operand).iter().map(|&value| if value == NULL { NULL } else { starts(value) }).collect()
            }
            Self::Is(operand, wanted) => of(operand).iter().map(|value| (value == wanted).into()).collect(),
            Self::Unless(operands) => {
                let [values, conditions] = operands.each_ref().map(of);
                pairs(&values, &conditions).map(|(value, condition)| if condition > 0 { NULL } else { value }).collect()
            }
            Self::Case(operands) => {
                let (branches, otherwise) = operands.as_chunks();
                branches.iter().rfold(of(&otherwise[0]).into_owned(), |rest, [condition, value]| {
                    let choose = |((condition, value), rest)| if condition > 0 { value } else { rest };
                    pairs(&of(condition), &of(value)).zip(rest).map(choose).collect()
                })
            }
            Self::Coalesce(operands) => operands.iter().fold(constant(NULL), |so_far, operand| {
                pairs(&so_far, &of(operand)).map(|(first, next)| if first == NULL { next } else { first }).collect()
            }),
            Self::Like(operand, spelling, pattern) => {
                let matches = |&value| spelling.read(value, |letters| is_like(letters, pattern).into());
                of(operand).iter().map(|value| matches(value).unwrap_or(NULL)).collect()
            }
            Self::Substring(operand, spelling, slice) => {
                let part = |&value| spelling.read(value, |digits| slice.of_digits(digits));
                of(operand).iter().map(|value| part(value).unwrap_or(NULL)).collect()
            }
            Self::Recode(operand, pairs) => {
                let find = |value| pairs.binary_search_by_key(value, |&(known, _)| known);
                of(operand).iter().map(|value| find(value).map_or(NULL, |at| pairs[at].1)).collect()
            }
            Self::Within(bounds) => return bounds[0].evaluate(batch, sets),
            Self::MayHold(it) => ranges::of(it, batch, sets).iter().map(|range| range.may_hold().into()).collect(),
            Self::IsUnsettled(it) => {
                ranges::of(it, batch, sets).iter().map(|range| range.is_unsettled().into()).collect()
            }
            Self::Saturates(it) => {
                let mut found = constant(0);
                Self::clone(it).note_saturation(batch, sets, &mut found);
                found
            }
        })
    }

    /// Evaluates it one operation at a time, and sets `found` in the rows where one saturates.
    fn note_saturation(mut self, batch: &Batch, sets: &[Vec<Value>], found: &mut [Value]) -> Vec<Value> {
        let operands = self.operands_mut().iter_mut().enumerate();
        let operands = operands.map(|(at, operand)| std::mem::replace(operand, Self::Column(at)));
        let columns = Vec::from_iter(operands.map(|operand| operand.note_saturation(batch, sets, found)));
        let input = if columns.is_empty() { batch } else { &Batch::new(batch.rows(), columns) };
        let values = self.evaluate(input, sets).into_owned();
        if matches!(self, Self::Column(_) | Self::Binary(..)) {
            found.iter_mut().zip(&values).filter(|&(_, &value)| is_saturated(value)).for_each(|(found, _)| *found = 1);
        }
        values
    }

    /// The expressions directly within this one.
    pub fn operands(&self) -> &[Self] {
        match self {
            Self::Column(_) | Self::Constant(_) => &[],
            Self::Binary(_, operands) | Self::Unless(operands) | Self::Within(operands) => &**operands,
            Self::Between(operands) => &**operands,
            Self::All(operands) | Self::Any(operands) | Self::Case(operands) | Self::Coalesce(operands) => operands,
            Self::In(operand, _)
            | Self::StartsWith(operand, _)
            | Self::Is(operand, _)
            | Self::Like(operand, ..)
            | Self::Substring(operand, ..)
            | Self::Recode(operand, _)
            | Self::MayHold(operand)
            | Self::IsUnsettled(operand)
            | Self::Saturates(operand) => std::slice::from_ref(operand),
        }
    }

    /// The same, to be changed.
    pub fn operands_mut(&mut self) -> &mut [Self] {
        match self {
            Self::Column(_) | Self::Constant(_) => &mut [],
            Self::Binary(_, operands) | Self::Unless(operands) | Self::Within(operands) => &mut **operands,
            Self::Between(operands) => &mut **operands,
            Self::All(operands) | Self::Any(operands) | Self::Case(operands) | Self::Coalesce(operands) => operands,
            Self::In(operand, _)
            | Self::StartsWith(operand, _)
            | Self::Is(operand, _)
            | Self::Like(operand, ..)
            | Self::Substring(operand, ..)
            | Self::Recode(operand, _)
            | Self::MayHold(operand)
            | Self::IsUnsettled(operand)
            | Self::Saturates(operand) => std::slice::from_mut(operand),
        }
    }

    /// A copy in which each outermost part that has a replacement is replaced.
    pub fn replacing(&self, replacement: &impl Fn(&Self) -> Option<Self>) -> Self {
        let mut copy = self.clone();
        copy.replace(replacement);
        copy
    }

    /// The same in place.
    pub fn replace(&mut self, replacement: &impl Fn(&Self) -> Option<Self>) {
        match replacement(self) {
            Some(new) => *self = new,
            None => self.operands_mut().iter_mut().for_each(|operand| operand.replace(replacement)),
        }
    }

    /// Whether it, or any part of it, passes a test.
    pub fn contains(&self, test: &impl Fn(&Self) -> bool) -> bool {
        test(self) || self.operands().iter().any(|operand| operand.contains(test))
    }

    /// How many columns, constants and operations it has. A pattern counts as one for each of its letters, and a
    /// substring for as many as it may have.
    pub fn terms(&self) -> usize {
        let own = match self {
            Self::Like(_, _, pattern) => 1 + pattern.len(),
            Self::Substring(..) => PACKED_LETTERS_MAX,
            _ => 1,
        };
        own + self.operands().iter().map(Self::terms).sum::<usize>()
    }

    /// The columns that some expressions read, in order.
    pub fn columns_of<'a>(expressions: impl IntoIterator<Item = &'a Self>) -> Vec<usize> {
        let mut columns = BTreeSet::new();
        let mut unvisited = Vec::from_iter(expressions);
        while let Some(expression) = unvisited.pop() {
            if let Self::Column(column) = expression {
                columns.insert(*column);
            }
            unvisited.extend(expression.operands());
        }
        Vec::from_iter(columns)
    }
}

impl Operator {
    /// Whether it gives true or false.
    pub fn is_comparison(self) -> bool {
        use Operator::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
        matches!(self, Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual)
    }

    /// Each arm is a loop of its own, so that the operator is chosen once for a batch.
    pub(crate) fn apply(self, pairs: impl Iterator<Item = (Value, Value)>) -> Vec<Value> {
        match self {
            Self::Add => each(pairs, Value::saturating_add),
            Self::Subtract => each(pairs, Value::saturating_sub),
            Self::Multiply => each(pairs, Value::saturating_mul),
            Self::Divide => each(without_zero_divisors(pairs), |left, right| left / right),
            Self::Remainder => each(without_zero_divisors(pairs), |left, right| left % right),
            Self::Equal => each(pairs, |left, right| left == right),
            Self::NotEqual => each(pairs, |left, right| left != right),
            Self::Less => each(pairs, |left, right| left < right),
            Self::LessOrEqual => each(pairs, |left, right| left <= right),
            Self::Greater => each(pairs, |left, right| left > right),
            Self::GreaterOrEqual => each(pairs, |left, right| left >= right),
            Self::Least => each(pairs, Value::min),
            Self::Ratio => each(without_zero_divisors(pairs), fraction::encode),
        }
    }
}

/// Whether a value is one at which arithmetic stops.
pub fn is_saturated(value: Value) -> bool {
    value == Value::MAX || value == -Value::MAX
}

fn each<T: Into<Value>>(
    pairs: impl Iterator<Item = (Value, Value)>,
    operation: impl Fn(Value, Value) -> T,
) -> Vec<Value> {
    pairs.map(|(left, right)| unless_null(left, right, &operation)).collect()
}

#[inline]
fn unless_null<T: Into<Value>>(left: Value, right: Value, operation: impl Fn(Value, Value) -> T) -> Value {
    if left == NULL || right == NULL { NULL } else { operation(left, right).into().max(-Value::MAX) }
}

fn without_zero_divisors(pairs: impl Iterator<Item = (Value, Value)>) -> impl Iterator<Item = (Value, Value)> {
    pairs.map(|(left, right)| (left, if right == 0 { NULL } else { right }))
}

fn at_most(left: Value, right: Value) -> Value {
    unless_null(left, right, |left, right| left <= right)
}

pub(crate) fn and(left: Value, right: Value) -> Value {
    if left == 0 || right == 0 { 0 } else { unless_null(left, right, |_, _| true) }
}

pub(crate) fn or(left: Value, right: Value) -> Value {
    if left > 0 || right > 0 { 1 } else { unless_null(left, right, |_, _| false) }
}

fn pairs(left: &[Value], right: &[Value]) -> impl Iterator<Item = (Value, Value)> {
    left.iter().copied().zip(right.iter().copied())
}

/// Where the runs of numbers with a prefix begin and end, by turns: for 37, they are 37, 38, 370, 380 and so on.
pub(crate) fn prefix_bounds(prefix: Value) -> Vec<Value> {
    let scales = std::iter::successors(Some(1), |scale: &Value| scale.checked_mul(10));
    let bounds = scales.flat_map(|scale| {
        let start = prefix.checked_mul(scale);
        [start, start.and_then(|start| start.checked_add(scale))]
    });
    bounds.map_while(|bound| bound).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arithmetic_saturates_truncates_and_never_fails() {
        for (operator, left, right, expected) in [
            (Operator::Add, Value::MAX, 1, Value::MAX),
            (Operator::Subtract, -Value::MAX, 1, -Value::MAX),
            (Operator::Multiply, Value::MAX, -2, -Value::MAX),
            (Operator::Divide, -7, 2, -3),
            (Operator::Divide, 7, 0, NULL),
            (Operator::Divide, -Value::MAX, -1, Value::MAX),
            (Operator::Remainder, -7, 2, -1),
            (Operator::Remainder, 7, 0, NULL),
            (Operator::Remainder, -Value::MAX, -1, 0),
        ] {
            assert_eq!(operator.apply([(left, right)].into_iter()), [expected], "{left} {operator:?} {right}");
        }
    }

    #[test]
    fn a_prefix_matches_as_it_does_in_text() {
        let values = Vec::from_iter((-20..2000).chain([u64::MAX.into(), Value::MAX, Value::MAX / 10, -Value::MAX]));
        let batch = Batch::new(values.len(), vec![values.clone()]);
        for prefix in [1, 9, 10, 17, 18, 99, 170, 1999, Value::MAX] {
            let expected = values.iter().map(|value| value.to_string().starts_with(&prefix.to_string()).into());
            let found = Expr::StartsWith(Box::new(Expr::Column(0)), prefix).evaluate(&batch, &[]);
            assert_eq!(found, Vec::<Value>::from_iter(expected), "{prefix}");
        }
    }
}
