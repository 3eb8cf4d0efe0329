//! What a call record says besides who called whom, and when.

use serde::{Deserialize, Serialize};

use crate::hash::checksum;
use crate::{Edge, Time, VertexId};

/// Whether a record is of a voice call or of a text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum CallKind {
    #[default]
    Voice,
    Sms,
}

impl CallKind {
    /// What writes, files and queries call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Voice => "voice",
            Self::Sms => "sms",
        }
    }

    /// The kind that has this [name](Self::name), in either case.
    pub fn named(name: &[u8]) -> Option<Self> {
        [Self::Voice, Self::Sms].into_iter().find(|kind| name.eq_ignore_ascii_case(kind.name().as_bytes()))
    }
}

/// The fields of one call. [`GivenFields::resolve`] makes them from what a record has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fields {
    /// In seconds. A text's is 0.
    pub duration: u16,
    /// A voice call or a text.
    pub kind: CallKind,
    /// A text counts as answered.
    pub is_answered: bool,
    /// The caller's [handset](Self::handset), or 0 if that is unknown. An older log has it as it was written.
    pub imei: u64,
    /// The caller's cell, or 0 if that is unknown.
    pub cell: u64,
}

impl Fields {
    /// The number that stands for a handset or a cell: digits that fit 64 bits as they are, an
    /// [IMEI](Self::imei)'s digits, and other text's XXH3-64.
    ///
    /// ```
    /// # use tidewater_model::Fields;
    /// assert_eq!(Fields::key(b"0350000000000001"), 350_000_000_000_001);
    /// assert_eq!(Fields::key(b"abc"), 0x78AF_5F94_892F_3950);
    /// ```
    pub fn key(text: &[u8]) -> u64 {
        let number = decimal(text.iter().copied()).or_else(|| Self::imei(str::from_utf8(text).ok()?));
        number.unwrap_or_else(|| checksum(0, text))
    }

    /// The 14 to 16 digits of an IMEI, if they stand alone or in the groups that labels and spreadsheets print.
    ///
    /// A cell's name begins with a country's three digits and goes on in groups of any length, so the same digits can
    /// name several cells. That is why only these groupings are taken.
    ///
    /// ```
    /// # use tidewater_model::Fields;
    /// assert_eq!(Fields::imei("35-209900-176148-1"), Some(352_099_001_761_481));
    /// assert_eq!(Fields::imei("262-01-12345-67890"), None);
    /// ```
    pub fn imei(text: &str) -> Option<u64> {
        let digits = || text.bytes().filter(u8::is_ascii_digit);
        let is_separator =
            |it: char| it.is_whitespace() || matches!(it, '-' | '/' | '.' | ',' | '\u{2010}'..='\u{2015}');
        if !(14..=16).contains(&digits().count()) || !text.chars().all(|it| it.is_ascii_digit() || is_separator(it)) {
            return None;
        }
        let is_usual = match &Vec::from_iter(text.split(is_separator).map(str::len))[..] {
            [8, rest @ ..] | [2, 6, rest @ ..] | [6, 2, rest @ ..] => matches!(rest, [6 | 7] | [6, 1 | 2]),
            [14..=16] | [14, 1 | 2] | [4, 4, 4, _] | [2 | 3, 3, 3, 3, 3] | [1, 3, 3, 3, 3, 3] => true,
            _ => false,
        };
        decimal(digits()).filter(|_| is_usual)
    }

    /// The duration, the kind and the answer, in the low 18 bits.
    #[inline]
    pub fn outcome_bits(self) -> u32 {
        u32::from(self.duration) << 2 | u32::from(self.kind == CallKind::Sms) << 1 | u32::from(self.is_answered)
    }

    /// The inverse of [`Fields::outcome_bits`].
    #[inline]
    pub fn from_outcome_bits(bits: u32, imei: u64, cell: u64) -> Self {
        let kind = if bits & 2 == 0 { CallKind::Voice } else { CallKind::Sms };
        Self { duration: (bits >> 2) as u16, kind, is_answered: bits & 1 == 1, imei, cell }
    }

    /// Whether an insert may have these fields.
    pub(crate) fn suit(self, insert: Edge) -> bool {
        insert.weight == 1 && (self.kind == CallKind::Voice || (self.duration == 0 && self.is_answered))
    }
}

/// The number in these bytes, if all are digits and it fits.
fn decimal(mut bytes: impl Iterator<Item = u8>) -> Option<u64> {
    bytes.try_fold(0_u64, |number, byte| number.checked_mul(10)?.checked_add(char::from(byte).to_digit(10)?.into()))
}

/// The fields as a write or a row of a file has them. Any may be absent.
///
/// ```
/// # use tidewater_model::GivenFields;
/// let missed = GivenFields { duration: Some(0), cell: Some(7), ..GivenFields::default() };
/// assert!(missed.resolve().is_some_and(|fields| !fields.is_answered));
/// assert_eq!(GivenFields::default().resolve(), None);
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct GivenFields {
    pub duration: Option<u64>,
    pub kind: Option<CallKind>,
    pub answered: Option<bool>,
    pub imei: Option<u64>,
    pub cell: Option<u64>,
}

impl GivenFields {
    /// Fills in what is absent. `None` if everything is, which makes a plain insert.
    #[inline]
    pub fn resolve(self) -> Option<Fields> {
        let kind = self.kind.unwrap_or_default();
        let is_text = kind == CallKind::Sms;
        (self != Self::default()).then(|| Fields {
            duration: if is_text { 0 } else { self.duration.unwrap_or(0).try_into().unwrap_or(u16::MAX) },
            kind,
            is_answered: is_text || self.answered.unwrap_or(self.duration != Some(0)),
            imei: self.imei.map_or(0, Fields::handset),
            cell: self.cell.unwrap_or(0),
        })
    }
}

/// One call with its fields, as it enters its caller's [activity](crate::Activity).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct CallRecord {
    pub src: VertexId,
    pub dst: VertexId,
    pub time: Time,
    pub fields: Fields,
}

impl CallRecord {
    /// The record of an insert that has these fields.
    #[inline]
    pub fn new(Edge { src, dst, time, .. }: Edge, fields: Fields) -> Self {
        Self { src, dst, time, fields }
    }

    /// Whether the two numbers, read as international ones, begin with different country codes.
    #[inline]
    pub fn is_international(self) -> bool {
        country_code(self.src) != country_code(self.dst)
    }
}

/// E.164 fixes the length of a country code by its first two digits, so this needs no table that could go out of date.
/// Stored activities depend on it, so it must never change.
#[inline]
fn country_code(number: VertexId) -> u64 {
    let further_digits = number.checked_ilog10().unwrap_or(0).saturating_sub(2);
    let first_three = number / 10_u64.pow(further_digits);
    match first_three / 10 {
        10..=19 | 70..=79 => first_three / 100,
        20 | 27 | 30..=34 | 36 | 39..=41 | 43..=49 | 51..=58 | 60..=66 | 81 | 82 | 84 | 86 | 90..=95 | 98 => {
            first_three / 10
        }
        _ => first_three,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absent_fields_follow_from_the_given_ones() {
        let resolve = |duration, kind, answered| {
            let fields = GivenFields { duration, kind, answered, imei: Some(0), cell: None }.resolve().unwrap();
            assert_eq!(Fields::from_outcome_bits(fields.outcome_bits(), 0, 0), fields);
            (fields.duration, fields.is_answered)
        };
        assert_eq!(resolve(None, None, None), (0, true));
        assert_eq!(resolve(Some(0), None, None), (0, false));
        assert_eq!(resolve(Some(0), None, Some(true)), (0, true));
        assert_eq!(resolve(Some(70_000), None, Some(false)), (65_535, false));
        assert_eq!(resolve(Some(9), Some(CallKind::Sms), Some(false)), (0, true));
    }

    #[test]
    fn only_digits_that_fit_stand_for_themselves() {
        assert_eq!(Fields::key(b"18446744073709551615"), u64::MAX);
        for text in ["18446744073709551616", "+7", "-7", "7.0", "234-15-7"] {
            assert_eq!(Fields::key(text.as_bytes()), xxhash_rust::xxh3::xxh3_64(text.as_bytes()));
        }
    }

    #[test]
    fn country_codes_have_one_to_three_digits() {
        let numbers = [12_025_550_123, 79_161_234_567, 447_700_900_123, 37_120_912_345, 8_821_612_345, 0, u64::MAX];
        assert_eq!(numbers.map(country_code), [1, 7, 44, 371, 882, 0, 1]);
    }
}
