//! Expressions over the columns of a row. None can fail: arithmetic saturates, and division by zero gives 0.

use std::borrow::Cow;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Batch, Value};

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
}

impl Expr {
    /// An operator applied to two operands.
    pub fn binary(operator: Operator, left: Self, right: Self) -> Self {
        Self::Binary(operator, Box::new([left, right]))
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
                rows.map(|(value, (low, high))| (low..=high).contains(value).into()).collect()
            }
            Self::All(conditions) => conditions.iter().fold(constant(1), |so_far, condition| {
                pairs(&so_far, &of(condition)).map(|(left, right)| left & Value::from(right != 0)).collect()
            }),
            Self::Any(conditions) => conditions.iter().fold(constant(0), |so_far, condition| {
                pairs(&so_far, &of(condition)).map(|(left, right)| left | Value::from(right != 0)).collect()
            }),
            Self::In(operand, set) => {
                of(operand).iter().map(|value| sets[*set].binary_search(value).is_ok().into()).collect()
            }
            Self::StartsWith(operand, prefix) => {
                let bounds = prefix_bounds(*prefix);
                of(operand).iter().map(|value| (bounds.partition_point(|bound| bound <= value) % 2) as Value).collect()
            }
        })
    }

    /// The expressions directly within this one.
    pub fn operands(&self) -> &[Self] {
        match self {
            Self::Column(_) | Self::Constant(_) => &[],
            Self::Binary(_, operands) => &**operands,
            Self::Between(operands) => &**operands,
            Self::All(operands) | Self::Any(operands) => operands,
            Self::In(operand, _) | Self::StartsWith(operand, _) => std::slice::from_ref(operand),
        }
    }

    /// The same, to be changed.
    pub fn operands_mut(&mut self) -> &mut [Self] {
        match self {
            Self::Column(_) | Self::Constant(_) => &mut [],
            Self::Binary(_, operands) => &mut **operands,
            Self::Between(operands) => &mut **operands,
            Self::All(operands) | Self::Any(operands) => operands,
            Self::In(operand, _) | Self::StartsWith(operand, _) => std::slice::from_mut(operand),
        }
    }

    /// How many columns, constants and operations it has.
    pub fn terms(&self) -> usize {
        1 + self.operands().iter().map(Self::terms).sum::<usize>()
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
    /// Each arm is a loop of its own, so that the operator is chosen once for a batch.
    fn apply(self, pairs: impl Iterator<Item = (Value, Value)>) -> Vec<Value> {
        match self {
            Self::Add => pairs.map(|(left, right)| left.saturating_add(right)).collect(),
            Self::Subtract => pairs.map(|(left, right)| left.saturating_sub(right)).collect(),
            Self::Multiply => pairs.map(|(left, right)| left.saturating_mul(right)).collect(),
            Self::Divide => {
                pairs.map(|(left, right)| if right == 0 { 0 } else { left.saturating_div(right) }).collect()
            }
            Self::Remainder => pairs.map(|(left, right)| left.checked_rem(right).unwrap_or(0)).collect(),
            Self::Equal => pairs.map(|(left, right)| (left == right).into()).collect(),
            Self::NotEqual => pairs.map(|(left, right)| (left != right).into()).collect(),
            Self::Less => pairs.map(|(left, right)| (left < right).into()).collect(),
            Self::LessOrEqual => pairs.map(|(left, right)| (left <= right).into()).collect(),
            Self::Greater => pairs.map(|(left, right)| (left > right).into()).collect(),
            Self::GreaterOrEqual => pairs.map(|(left, right)| (left >= right).into()).collect(),
        }
    }
}

fn pairs(left: &[Value], right: &[Value]) -> impl Iterator<Item = (Value, Value)> {
    left.iter().copied().zip(right.iter().copied())
}

/// Where the runs of numbers with a prefix begin and end, by turns: for 37, they are 37, 38, 370, 380 and so on.
fn prefix_bounds(prefix: Value) -> Vec<Value> {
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
            (Operator::Subtract, Value::MIN, 1, Value::MIN),
            (Operator::Multiply, Value::MAX, -2, Value::MIN),
            (Operator::Divide, -7, 2, -3),
            (Operator::Divide, 7, 0, 0),
            (Operator::Divide, Value::MIN, -1, Value::MAX),
            (Operator::Remainder, -7, 2, -1),
            (Operator::Remainder, 7, 0, 0),
            (Operator::Remainder, Value::MIN, -1, 0),
        ] {
            assert_eq!(operator.apply([(left, right)].into_iter()), [expected], "{left} {operator:?} {right}");
        }
    }

    #[test]
    fn a_prefix_matches_as_it_does_in_text() {
        let values = Vec::from_iter((-20..2000).chain([u64::MAX.into(), Value::MAX, Value::MAX / 10, Value::MIN]));
        let batch = Batch::new(values.len(), vec![values.clone()]);
        for prefix in [1, 9, 10, 17, 18, 99, 170, 1999, Value::MAX] {
            let expected = values.iter().map(|value| value.to_string().starts_with(&prefix.to_string()).into());
            let found = Expr::StartsWith(Box::new(Expr::Column(0)), prefix).evaluate(&batch, &[]);
            assert_eq!(found, Vec::<Value>::from_iter(expected), "{prefix}");
        }
    }
}
