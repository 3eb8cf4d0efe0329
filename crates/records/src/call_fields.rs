//! Which fields of a record hold a call's duration, kind, answer, handset and cell, and the rules for their values.

use tidewater_model::{CallKind, Fields, GivenFields};

use crate::decimal::{exact_whole_number, is_rounded};
use crate::mapping::Value;
use crate::{links, strict};

/// The names of those fields. One that has no name is not read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct FieldMapping {
    pub duration: Option<String>,
    pub kind: Option<String>,
    /// The values of `kind` that mean a text. If there are any, every other value means a voice call.
    pub sms_values: Vec<String>,
    pub answered: Option<String>,
    pub imei: Option<String>,
    pub cell: Option<String>,
}

/// Which of the five is wrong, and what it should be.
type Unexpected = (usize, &'static str);

impl FieldMapping {
    pub(crate) const COUNT: usize = 5;

    /// Whether no field is read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.names() == [None; Self::COUNT]
    }

    #[inline]
    pub(crate) fn names(&self) -> [Option<&str>; Self::COUNT] {
        [&self.duration, &self.kind, &self.answered, &self.imei, &self.cell].map(Option::as_deref)
    }

    pub(crate) fn read(&self, values: [Value<'_>; Self::COUNT]) -> Result<Option<Fields>, Unexpected> {
        const CELL: &str = "text or a number with all its digits (a spreadsheet may have rounded it)";
        const KIND: &str = "voice or sms (name the values that mean a text with --sms-values)";
        let given = GivenFields {
            duration: field(&values, 0, duration, "a whole number of seconds")?,
            kind: field(&values, 1, |text| self.kind(text), KIND)?,
            answered: field(&values, 2, strict::boolean, "true, false, 1 or 0")?,
            imei: field(&values, 3, links::handset, links::HANDSET)?,
            cell: field(&values, 4, cell, CELL)?,
        };
        Ok(given.resolve())
    }

    fn kind(&self, text: &[u8]) -> Option<CallKind> {
        if self.sms_values.is_empty() {
            return CallKind::named(text);
        }
        let is_text = self.sms_values.iter().any(|value| text.eq_ignore_ascii_case(value.trim().as_bytes()));
        Some(if is_text { CallKind::Sms } else { CallKind::Voice })
    }
}

fn field<T>(
    values: &[Value<'_>],
    index: usize,
    read: impl Fn(&[u8]) -> Option<T>,
    expected: &'static str,
) -> Result<Option<T>, Unexpected> {
    let value = match values[index] {
        Value::Missing => return Ok(None),
        Value::Text(text) => read(without_zero_fraction(text)),
        Value::Integer(number) => read(number.to_string().as_bytes()),
        Value::Timestamp { .. } => None,
    };
    value.map(Some).ok_or((index, expected))
}

/// A data frame writes whole numbers as `7.0` once their column has a gap, and these columns often have.
fn without_zero_fraction(text: &[u8]) -> &[u8] {
    text.strip_suffix(b".0").filter(|digits| strict::whole_number(digits).is_some()).unwrap_or(text)
}

fn duration(text: &[u8]) -> Option<u64> {
    strict::duration(text).or_else(|| exact_whole_number(str::from_utf8(text).ok()?))
}

/// A spreadsheet shows every cell of one area as `2.62011E+14`. Without a plus sign, that could be hexadecimal.
fn cell(text: &[u8]) -> Option<u64> {
    match text.contains(&b'+').then(|| String::from_utf8_lossy(text)) {
        Some(number) if is_rounded(&number) => None,
        number => number.and_then(|number| exact_whole_number(&number)).or_else(|| Some(links::key(text))),
    }
}
