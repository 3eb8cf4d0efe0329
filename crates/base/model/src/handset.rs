//! The one number by which a handset is known.
//!
//! An IMEI is a type code of eight digits and a serial number of six. Networks write those fourteen alone, with a check
//! digit, with a spare digit of 0 in its place, or with two digits of the software's version, which makes an IMEISV.

use crate::Fields;

const SERIAL_NUMBERS: u64 = 1_000_000;

impl Fields {
    /// The IMEI with its check digit, from any of its forms. Every other number stands for itself, and so does the result.
    ///
    /// Stored activities are read through this, so it must never change.
    ///
    /// ```
    /// # use tidewater_model::Fields;
    /// for form in [35_209_900_176_148, 352_099_001_761_480, 352_099_001_761_481, 3_520_990_017_614_823] {
    ///     assert_eq!(Fields::handset(form), 352_099_001_761_481);
    /// }
    /// assert_eq!(Fields::handset(7), 7);
    /// ```
    #[inline]
    pub fn handset(number: u64) -> u64 {
        // Type codes begin with 01, or with 30 and above. So a number that begins with 1 has lost its zero.
        let (identity, is_certain) = match number {
            1_000_000_000_000..2_000_000_000_000 | 20_000_000_000_000..100_000_000_000_000 => (number, true),
            10_000_000_000_000..20_000_000_000_000 | 200_000_000_000_000..1_000_000_000_000_000 => {
                if !number.is_multiple_of(10) {
                    return number;
                }
                (number / 10, false)
            }
            100_000_000_000_000..200_000_000_000_000 => (number / 100, false),
            2_000_000_000_000_000..10_000_000_000_000_000 => (number / 100, true),
            _ => return number,
        };
        if is_certain || !is_made_up(number) { 10 * identity + check_digit(identity) } else { number }
    }
}

/// Whether fifteen digits begin like 352099000, 35000000, 11111111 or 12345678. Trial data and placeholders count up from
/// such numbers by one, so every digit tells two handsets apart.
fn is_made_up(number: u64) -> bool {
    let type_code = number / (10 * SERIAL_NUMBERS);
    let is_round = (number / 1_000_000).is_multiple_of(1_000) || type_code.is_multiple_of(100_000);
    is_round || type_code.is_multiple_of(11_111_111) || type_code == 12_345_678
}

/// By Luhn's formula.
fn check_digit(mut identity: u64) -> u64 {
    let mut sum = 0;
    while identity > 0 {
        let doubled = 2 * (identity % 10);
        sum += doubled / 10 + doubled % 10 + identity / 10 % 10;
        identity /= 100;
    }
    (10 - sum % 10) % 10
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::mix;

    #[test]
    fn all_forms_of_an_imei_are_one_handset_and_no_two_imeis_are() {
        assert_eq!(Fields::handset(49_015_420_323_751), 490_154_203_237_518);
        for (seed, body) in (0..9_000).zip([1, 35, 44, 86, 99].into_iter().cycle()) {
            let identity = body * 1_000_000_000_000 + mix(seed) % 1_000_000_000_000;
            let imei = Fields::handset(identity);
            if is_made_up(imei) || is_made_up(100 * identity) {
                continue;
            }
            assert_eq!(imei / 10, identity);
            for form in [imei, 10 * identity, 100 * identity + seed % 100] {
                assert_eq!(Fields::handset(form), imei, "{form}");
            }
        }
    }

    #[test]
    fn a_handset_stays_what_it_is() {
        for seed in 0..100_000 {
            let handset = Fields::handset(mix(seed) >> (seed % 30));
            assert_eq!(Fields::handset(handset), handset);
        }
    }

    #[test]
    fn made_up_numbers_keep_all_their_digits() {
        for first in [
            0,
            100_000_000_000_000,
            111_111_111_111_111,
            123_456_789_012_345,
            350_000_001_000_000,
            352_099_000_200_000,
            u64::MAX - 200,
        ] {
            (first..first + 200).for_each(|number| assert_eq!(Fields::handset(number), number));
        }
    }
}
