//! Whole numbers as spreadsheets and data frames write them, once a column has been taken for floats.

use crate::strict::{duration, whole_number};

/// A float holds every whole number below this, so one that is written with a point has not been rounded.
pub(crate) const EXACT_FLOAT_END: u64 = 1 << f64::MANTISSA_DIGITS;

/// The number in `447700900101.0`, `4.47700900101E+11` or `447,700,900,101`, unless digits may have been lost.
pub(crate) fn exact_whole_number(text: &str) -> Option<u64> {
    let number = if let Some((digits, zeros_lacking)) = scientific(text) {
        let whole_length = digits.len().checked_add_signed(zeros_lacking)?;
        let (whole, fraction) = digits.split_at_checked(whole_length)?;
        whole_number(whole.as_bytes()).filter(|_| is_zeros(fraction))
    } else if text.matches(',').count() > 1 {
        let is_grouped = text.split(',').skip(1).all(|group| group.len() == 3);
        whole_number(text.replace(',', "").as_bytes()).filter(|_| is_grouped)
    } else {
        let (whole, fraction) = text.split_once(['.', ','])?;
        // `3.000` is three in some countries, and three thousand in others.
        let may_be_thousands = whole.len() <= 3 && fraction.len() == 3;
        let is_padded = whole.len() > 1 && whole.starts_with('0');
        whole_number(whole.as_bytes()).filter(|_| is_zeros(fraction) && !may_be_thousands && !is_padded)
    };
    number.filter(|&number| number < EXACT_FLOAT_END)
}

/// Whether the text is like `4.47701E+11`, which shows fewer digits than its number has.
pub(crate) fn is_rounded(text: &str) -> bool {
    scientific(text).is_some_and(|(_, zeros_lacking)| zeros_lacking > 0)
}

/// Whether the text is a float in scientific notation, where it might also be a name. `12E4` and `1A.2E45` could be
/// hexadecimal, so without a plus sign it must be as Java writes a large number.
pub(crate) fn is_scientific(text: &str) -> bool {
    let is_as_in_java = || {
        let exponent = text.split_once(['E', 'e']).and_then(|(_, exponent)| exponent.parse::<u8>().ok());
        matches!(text.as_bytes(), [_, b'.' | b',', ..]) && exponent.is_some_and(|it| (7..40).contains(&it))
    };
    (text.contains('+') || is_as_in_java()) && scientific(text).is_some()
}

/// A data frame writes whole numbers as `7.0` once their column has a gap.
#[inline]
pub(crate) fn without_zero_fraction(text: &[u8]) -> &[u8] {
    text.strip_suffix(b".0").filter(|digits| whole_number(digits).is_some()).unwrap_or(text)
}

/// A number's whole part, which saturates, and the digits after its point or comma.
#[inline]
pub(crate) fn split_fraction(text: &[u8]) -> Option<(u64, &[u8])> {
    let Some(point) = text.iter().position(|byte| b".,".contains(byte)) else { return Some((duration(text)?, &[])) };
    let (whole, fraction) = (&text[..point], &text[point + 1..]);
    // Oracle writes no zero before the point.
    duration(fraction).and(if whole.is_empty() { Some(0) } else { duration(whole) }).map(|whole| (whole, fraction))
}

/// Whether a number is like `1.234` or `1,234`.
pub(crate) fn may_be_thousands(text: &[u8]) -> bool {
    matches!(text, [b'1'..=b'9', rest @ .., b'.' | b',', _, _, _] if rest.len() <= 2)
}

/// The digits that are shown, and the power of ten by which they are multiplied.
fn scientific(text: &str) -> Option<(String, isize)> {
    let (mantissa, exponent) = text.split_once(['E', 'e'])?;
    let (whole, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let exponent = isize::from(exponent.parse::<i8>().ok()?);
    let is_number = !whole.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then_some((digits, exponent - fraction.len().cast_signed()))
}

fn is_zeros(text: &str) -> bool {
    text.bytes().all(|byte| byte == b'0')
}
