//! Fractions as values: the bits of the nearest float, arranged so that they are in the order of the fractions.

use crate::Value;

pub(crate) fn encode(numerator: Value, denominator: Value) -> Value {
    let float = numerator as f64 / denominator as f64;
    let size = Value::from(float.abs().to_bits());
    if float < 0.0 { -size } else { size }
}

/// The float that a value of [`Operator::Ratio`](crate::Operator::Ratio) stands for.
pub fn as_float(ratio: Value) -> f64 {
    f64::from_bits(ratio.unsigned_abs() as u64).copysign(ratio as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_values_of_fractions_are_in_their_order() {
        let fractions = [(-Value::MAX, 1), (-7, 4), (-1, Value::MAX), (0, 3), (1, 3), (1, 2), (7, 4), (Value::MAX, 1)];
        let values = fractions.map(|(numerator, denominator)| encode(numerator, denominator));
        assert!(values.is_sorted_by(|one, next| one < next));
        assert_eq!([1, 3, 6].map(|at| as_float(values[at])), [-1.75, 0.0, 1.75]);
    }
}
