//! Averages and decimals. Each is a numerator over a positive denominator, so that its arithmetic and comparisons are
//! exact, and only a value that is shown or ordered becomes a float. A fraction is null if its numerator is.

use tidewater_scan::{Expr, Operator, Value};

use crate::bind::Typed;
use crate::error::{Result, invalid};
use crate::plan::Planner;
use crate::tables::Type;

const DECIMALS_MAX: usize = 9;
const ONE: Expr = Expr::Constant(1);

pub(crate) fn ratio(numerator: Expr, denominator: Expr) -> Typed {
    Typed::new(Expr::binary(Operator::Ratio, numerator, denominator), Type::Fraction)
}

/// The numerator and the denominator of any number.
pub(crate) fn parts(number: Typed) -> [Expr; 2] {
    match number.expr {
        Expr::Binary(Operator::Ratio, parts) => *parts,
        whole => [whole, ONE],
    }
}

/// Makes any number one that can be looked up among the floats of fractions.
pub(crate) fn make_ratio(number: &mut Expr) {
    if !matches!(number, Expr::Binary(Operator::Ratio, _)) {
        *number = Expr::binary(Operator::Ratio, std::mem::replace(number, ONE), ONE);
    }
}

/// A literal with a decimal point.
pub(crate) fn decimal(digits: &str) -> Option<Typed> {
    let (whole, decimals) = digits.split_once('.')?;
    let decimals = Some(decimals.trim_end_matches('0')).filter(|decimals| decimals.len() <= DECIMALS_MAX)?;
    let numerator = format!("0{whole}{decimals}").parse().ok()?;
    Some(ratio(Expr::Constant(numerator), Expr::Constant(Value::pow(10, decimals.len() as u32))))
}

/// The average of some numerators over one denominator.
pub(crate) fn average(sum: Expr, count: Expr, denominator: Value) -> Typed {
    ratio(sum, times(count, Expr::Constant(denominator)))
}

/// The parts of an aggregate's operand. Fractions with different denominators have no exact sum that is cheap to find.
pub(crate) fn over_a_constant(operand: Typed, aggregate: &str) -> Result<(Expr, Value)> {
    match parts(operand) {
        [numerator, Expr::Constant(denominator)] => Ok((numerator, denominator)),
        _ => invalid(format!(
            "{aggregate} cannot take a fraction whose divisor differs between rows; divide two aggregates, or scale \
             whole numbers, as in {aggregate}(1000 * a / b)"
        )),
    }
}

/// Any operator on any two values. As in most SQL, `/` truncates only if both are whole.
pub(crate) fn apply(planner: &Planner, operator: Operator, left: Typed, right: Typed) -> Result<Typed> {
    if left.shown_as != Type::Fraction && right.shown_as != Type::Fraction {
        let shown_as = if operator.is_comparison() { Type::Boolean } else { Type::Integer };
        return Ok(Typed::new(Expr::binary(operator, left.expr, right.expr), shown_as));
    }
    let ([a, b], [c, d]) = (parts(left), parts(right));
    let repeat = |expr: &Expr| planner.spend(expr.terms()).map(|()| expr.clone());
    Ok(match operator {
        Operator::Remainder => return not_whole(),
        Operator::Multiply => ratio(times(a, c), times(b, d)),
        Operator::Divide => {
            // It is null for a divisor of 0, and keeps the denominator positive.
            let is_negative = whole(Operator::Less, repeat(&c)?, Expr::Constant(0));
            let is_zero = whole(Operator::Equal, repeat(&c)?, Expr::Constant(0));
            let sign = folded(Expr::Case(vec![is_negative, Expr::Constant(-1), ONE]));
            let is_undefined = folded(Expr::Coalesce(vec![is_zero, ONE]));
            let numerator = folded(Expr::Unless(Box::new([times(times(a, d), repeat(&sign)?), is_undefined])));
            ratio(numerator, times(times(b, c), sign))
        }
        _ if operator.is_comparison() => Typed::new(Expr::binary(operator, times(a, d), times(c, b)), Type::Boolean),
        _ if b == d => ratio(whole(operator, a, c), b),
        _ if let (&Expr::Constant(b), &Expr::Constant(d)) = (&b, &d)
            && let Some(common) = common_multiple(b, d) =>
        {
            let [a, c] = [(a, b), (c, d)].map(|(above, below)| times(above, Expr::Constant(common / below)));
            ratio(whole(operator, a, c), Expr::Constant(common))
        }
        _ => ratio(whole(operator, times(a, repeat(&d)?), times(c, repeat(&b)?)), times(b, d)),
    })
}

/// The numerators of some numbers over one denominator, if each has a constant one.
pub(crate) fn over_one_constant(numbers: &[[Expr; 2]]) -> Option<(Vec<Expr>, Expr)> {
    let own = |[_, denominator]: &[Expr; 2]| if let Expr::Constant(it @ 1..) = denominator { Some(*it) } else { None };
    let common = numbers.iter().try_fold(1, |all, it| common_multiple(all, own(it)?))?;
    let numerators = numbers.iter().map(|it| Some(times(it[0].clone(), Expr::Constant(common / own(it)?))));
    Some((numerators.collect::<Option<_>>()?, Expr::Constant(common)))
}

/// The least one, of two positive numbers. Their product would soon overflow in a sum of decimals.
fn common_multiple(one: Value, other: Value) -> Option<Value> {
    let (mut divisor, mut rest) = Some((one, other)).filter(|_| one > 0 && other > 0)?;
    while rest > 0 {
        (divisor, rest) = (rest, divisor % rest);
    }
    (one / divisor).checked_mul(other)
}

pub(crate) fn not_whole<T>() -> Result<T> {
    invalid("a whole number is needed in place of an average or a decimal; sum(x) / count(x) gives one")
}

fn folded(expr: Expr) -> Expr {
    Typed::new(expr, Type::Integer).expr
}

fn whole(operator: Operator, left: Expr, right: Expr) -> Expr {
    folded(Expr::binary(operator, left, right))
}

fn times(left: Expr, right: Expr) -> Expr {
    match (left, right) {
        (Expr::Constant(1), other) | (other, Expr::Constant(1)) => other,
        (left, right) => whole(Operator::Multiply, left, right),
    }
}
