//! Interval arithmetic: what an expression may be when some of its values are [known only by bounds](Expr::Within).
//!
//! A range holds every value that its expression may have. It may hold more, as that of `x - x` does.

use crate::expr::{and, or, prefix_bounds};
use crate::{Batch, Expr, NULL, Operator, Spelling, Value};

/// The numbers from `low` to `high`, of which there may be none, and perhaps null.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Range {
    low: Value,
    high: Value,
    has_null: bool,
}

impl Range {
    const EMPTY: Self = Self { low: Value::MAX, high: -Value::MAX, has_null: false };
    const ANYTHING: Self = Self { low: -Value::MAX, high: Value::MAX, has_null: true };
    const TRUE_OR_FALSE: Self = Self { low: 0, high: 1, has_null: false };

    fn only(value: Value) -> Self {
        match value {
            NULL => Self { has_null: true, ..Self::EMPTY },
            _ => Self { low: value, high: value, has_null: false },
        }
    }

    fn union(self, other: Self) -> Self {
        Self { low: self.low.min(other.low), high: self.high.max(other.high), has_null: self.has_null | other.has_null }
    }

    fn has_numbers(self) -> bool {
        self.low <= self.high
    }

    fn has(self, value: Value) -> bool {
        if value == NULL { self.has_null } else { (self.low..=self.high).contains(&value) }
    }

    pub(crate) fn may_hold(self) -> bool {
        self.has(1)
    }

    fn may_fail(self) -> bool {
        self.has(0) || self.has_null
    }

    pub(crate) fn is_unsettled(self) -> bool {
        self.low < self.high || (self.has_numbers() && self.has_null)
    }

    fn outcomes(self) -> impl Iterator<Item = Value> + Clone {
        [0, 1, NULL].into_iter().filter(move |&outcome| self.has(outcome))
    }
}

pub(crate) fn of(expr: &Expr, batch: &Batch, sets: &[Vec<Value>]) -> Vec<Range> {
    let of = |operand: &Expr| of(operand, batch, sets);
    let everywhere = |range| vec![range; batch.rows()];
    match expr {
        Expr::Within(bounds) => {
            let [lows, highs] = bounds.each_ref().map(|bound| bound.evaluate(batch, sets));
            lows.iter().zip(&*highs).map(|(&low, &high)| Range::only(low).union(Range::only(high))).collect()
        }
        Expr::Column(_) | Expr::Constant(_) | Expr::MayHold(_) | Expr::IsUnsettled(_) | Expr::Saturates(_) => {
            expr.evaluate(batch, sets).iter().copied().map(Range::only).collect()
        }
        Expr::Binary(operator, operands) => binary(*operator, &of(&operands[0]), &of(&operands[1])),
        Expr::Between(operands) => {
            let [values, lows, highs] = operands.each_ref().map(of);
            let at_most = |left, right| binary(Operator::LessOrEqual, left, right);
            logical(and, at_most(&lows, &values), at_most(&values, &highs))
        }
        Expr::All(conditions) => {
            conditions.iter().fold(everywhere(Range::only(1)), |so_far, it| logical(and, so_far, of(it)))
        }
        Expr::Any(conditions) => {
            conditions.iter().fold(everywhere(Range::only(0)), |so_far, it| logical(or, so_far, of(it)))
        }
        Expr::In(operand, set) => {
            let below = |value| sets[*set].partition_point(|&member| member < value);
            let has_no_member = |low, high| sets[*set].get(below(low)).is_none_or(|&member| member > high);
            let is_null_missing = sets[*set].first() == Some(&NULL);
            let either = Range { has_null: is_null_missing, ..Range::TRUE_OR_FALSE };
            test(|value| Expr::In(value, *set), of(operand), sets, has_no_member, either)
        }
        Expr::StartsWith(operand, prefix) => {
            let bounds = prefix_bounds(*prefix);
            let run = |value| bounds.partition_point(|&bound| bound <= value);
            let is_one_run = |low, high| run(low) == run(high);
            test(|value| Expr::StartsWith(value, *prefix), of(operand), sets, is_one_run, Range::TRUE_OR_FALSE)
        }
        Expr::Like(operand, spelling, pattern) => {
            let either = Range { has_null: *spelling == Spelling::Text, ..Range::TRUE_OR_FALSE };
            test(|value| Expr::Like(value, *spelling, pattern.clone()), of(operand), sets, |_, _| false, either)
        }
        Expr::Substring(operand, spelling, slice) => {
            let any = Range { has_null: *spelling == Spelling::Text, ..Range::ANYTHING };
            test(|value| Expr::Substring(value, *spelling, *slice), of(operand), sets, |_, _| false, any)
        }
        Expr::Recode(operand, pairs) => {
            test(|value| Expr::Recode(value, pairs.clone()), of(operand), sets, |_, _| false, Range::ANYTHING)
        }
        Expr::Is(operand, wanted) => {
            let lacks_it = |low, high| !(low..=high).contains(wanted);
            test(|value| Expr::Is(value, *wanted), of(operand), sets, lacks_it, Range::TRUE_OR_FALSE)
        }
        Expr::Unless(operands) => choose(of(&operands[1]), everywhere(Range::only(NULL)), of(&operands[0])),
        Expr::Case(operands) => {
            let (branches, otherwise) = operands.as_chunks();
            branches.iter().rfold(of(&otherwise[0]), |rest, [condition, value]| choose(of(condition), of(value), rest))
        }
        Expr::Coalesce(operands) => operands.iter().rfold(everywhere(Range::only(NULL)), |rest, operand| {
            let first_or = |(first, rest): (Range, Range)| {
                if first.has_null { Range { has_null: false, ..first }.union(rest) } else { first }
            };
            of(operand).into_iter().zip(rest).map(first_or).collect()
        }),
    }
}

/// Most operators have their extremes at the corners of their operands' ranges.
fn binary(operator: Operator, lefts: &[Range], rights: &[Range]) -> Vec<Range> {
    let end = |range: &Range, is_high| if is_high { range.high } else { range.low };
    let corners = [(false, false), (false, true), (true, false), (true, true)].map(|(first, second)| {
        operator.apply(lefts.iter().zip(rights).map(|(left, right)| (end(left, first), end(right, second))))
    });
    let rows = lefts.iter().zip(rights).enumerate().map(|(row, (left, right))| {
        let hull = corners.iter().map(|corner| Range::only(corner[row])).fold(Range::EMPTY, Range::union);
        let numbers = match operator {
            _ if !left.has_numbers() || !right.has_numbers() => Range::EMPTY,
            _ if left.low == left.high && right.low == right.high => hull,
            Operator::Equal | Operator::NotEqual if left.low <= right.high && right.low <= left.high => {
                Range::TRUE_OR_FALSE
            }
            Operator::Divide | Operator::Remainder | Operator::Ratio if right.has(0) => Range::ANYTHING,
            Operator::Remainder if right.low < right.high || left.low / right.low != left.high / right.low => {
                let size = right.low.abs().max(right.high.abs()) - 1;
                Range { low: if left.low < 0 { -size } else { 0 }, high: size, has_null: false }
            }
            _ => hull,
        };
        Range { has_null: numbers.has_null | left.has_null | right.has_null, ..numbers }
    });
    rows.collect()
}

fn logical(operation: fn(Value, Value) -> Value, lefts: Vec<Range>, rights: Vec<Range>) -> Vec<Range> {
    let combine = |(left, right): (Range, Range)| {
        let outcomes = left.outcomes().flat_map(|left| right.outcomes().map(move |right| operation(left, right)));
        outcomes.map(Range::only).fold(Range::EMPTY, Range::union)
    };
    lefts.into_iter().zip(rights).map(combine).collect()
}

/// A function of one value, which has one outcome for all the numbers of a range that `is_uniform`, and otherwise `either`.
fn test(
    of_value: impl Fn(Box<Expr>) -> Expr,
    operands: Vec<Range>,
    sets: &[Vec<Value>],
    is_uniform: impl Fn(Value, Value) -> bool,
    either: Range,
) -> Vec<Range> {
    let values = Vec::from_iter(operands.iter().map(|range| range.low).chain([NULL]));
    let batch = Batch::new(values.len(), vec![values]);
    let outcomes = of_value(Box::new(Expr::Column(0))).evaluate(&batch, sets);
    let of_null = Range::only(outcomes[operands.len()]);
    let rows = operands.into_iter().zip(&*outcomes).map(|(range, &of_low)| {
        let of_numbers = match range {
            _ if !range.has_numbers() => Range::EMPTY,
            Range { low, high, .. } if low == high || is_uniform(low, high) => Range::only(of_low),
            _ => either,
        };
        if range.has_null { of_numbers.union(of_null) } else { of_numbers }
    });
    rows.collect()
}

fn choose(conditions: Vec<Range>, values: Vec<Range>, others: Vec<Range>) -> Vec<Range> {
    let rows = conditions.into_iter().zip(values.into_iter().zip(others));
    let chosen = rows.map(|(condition, (value, other))| match (condition.may_hold(), condition.may_fail()) {
        (true, true) => value.union(other),
        (true, false) => value,
        (false, _) => other,
    });
    chosen.collect()
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;
    use crate::Slice;

    /// A number that reads the columns 0 and 1.
    fn number(random: &mut Rng, depth: u32) -> Expr {
        use Operator::{Add, Divide, Least, Multiply, Ratio, Remainder, Subtract};
        let Some(depth) = depth.checked_sub(1) else {
            let constant = Expr::Constant(random.choice([NULL, -2, 0, 1, 3, 10]).unwrap());
            return random.choice([Expr::Column(0), Expr::Column(1), constant]).unwrap();
        };
        let [left, right] = [(); 2].map(|()| number(random, depth));
        match random.u8(..7) {
            0 => Expr::Case(vec![condition(random, depth), left, right]),
            1 => Expr::Coalesce(vec![left, right]),
            2 => Expr::Unless(Box::new([left, condition(random, depth)])),
            3 => condition(random, depth),
            _ => Expr::binary(
                random.choice([Add, Subtract, Multiply, Divide, Remainder, Least, Ratio]).unwrap(),
                left,
                right,
            ),
        }
    }

    fn condition(random: &mut Rng, depth: u32) -> Expr {
        use Operator::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
        let value = number(random, depth);
        match random.u8(..11) {
            0 => Expr::In(Box::new(value), random.usize(..3)),
            1 => Expr::StartsWith(Box::new(value), 1),
            2 => Expr::Like(Box::new(value), Spelling::Number, "%2".into()),
            3 => Expr::Is(Box::new(value), random.choice([NULL, 1]).unwrap()),
            4 => Expr::Between(Box::new([value, number(random, 0), number(random, 0)])),
            5 => Expr::All(vec![condition(random, 0), condition(random, 0)]),
            6 => Expr::Any(vec![condition(random, 0), condition(random, 0)]),
            7 => {
                let last = Expr::Substring(Box::new(value), Spelling::Number, Slice { start: -1, length: 1 });
                Expr::Like(Box::new(last), Spelling::Text, "2".into())
            }
            8 => Expr::Recode(Box::new(value), [(2, 1), (3, 0)].into()),
            _ => {
                let operator = random.choice([Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual]).unwrap();
                Expr::binary(operator, value, number(random, 0))
            }
        }
    }

    #[test]
    fn a_range_holds_every_value_that_its_expression_can_have_and_no_other_if_all_is_known() {
        let sets = [vec![], vec![2, 9], vec![NULL, 3]];
        for seed in 0..20_000 {
            let random = &mut Rng::with_seed(seed);
            let expr = number(random, 1 + seed as u32 % 3);
            let spans = [(); 2].map(|()| random.i128(-4..12)).map(|low| low..=low + random.i128(0..3).pow(2));
            let bounded = expr.replacing(&|part| match part {
                Expr::Column(column) => Some(Expr::within(*spans[*column].start(), *spans[*column].end())),
                _ => None,
            });
            let range = of(&bounded, &Batch::new(1, Vec::new()), &sets)[0];
            let points = spans[0].clone().flat_map(|first| spans[1].clone().map(move |second| (first, second)));
            let (firsts, seconds): (Vec<_>, Vec<_>) = points.unzip();
            let batch = Batch::new(firsts.len(), vec![firsts, seconds]);
            let values = expr.evaluate(&batch, &sets);
            assert!(values.iter().all(|&value| range.has(value)), "seed {seed}: {range:?} lacks one of {values:?}");
            assert!(values.len() > 1 || !range.is_unsettled(), "seed {seed}: {range:?}");
        }
    }
}
