//! Which fields of a record hold a call's duration, kind, answer, handset and cell, and the rules for their values.

use tidewater_model::{CallKind, Fields, GivenFields};

use crate::absent::{is_among, is_null};
use crate::decimal::without_zero_fraction;
use crate::duration::Length;
use crate::mapping::Value;
use crate::{DurationUnit, Edition, links, strict};

const BOOLEAN: &str = "true, false, 1 or 0";

/// The names of those fields. One that has no name is not read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct FieldMapping {
    pub duration: Option<String>,
    /// What a duration counts. Without this it is seconds, unless the durations together look otherwise.
    pub duration_unit: Option<DurationUnit>,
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
    /// What the five are called in options and in writes. Other arrays are in this order too.
    pub const OPTIONS: [&str; 5] = ["duration", "kind", "answered", "imei", "cell"];
    pub(crate) const COUNT: usize = Self::OPTIONS.len();

    /// Whether no field is read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.names() == [None; Self::COUNT]
    }

    #[inline]
    pub(crate) fn names(&self) -> [Option<&str>; Self::COUNT] {
        [&self.duration, &self.kind, &self.answered, &self.imei, &self.cell].map(Option::as_deref)
    }

    /// Whether the text of the field with this index is empty, or says that there is no value.
    #[inline]
    pub fn is_absent(index: usize, text: &[u8]) -> bool {
        text.is_empty() || if index < 3 { is_null(text.trim_ascii()) } else { links::is_unknown(text) }
    }

    /// Reads the fields of a write. They mean what they do in a file, but a program must send a duration and an answer
    /// in their [strict] forms. The error has the index of the field that is wrong, and what it should be.
    #[inline]
    pub fn read_sent(texts: [&[u8]; Self::COUNT]) -> Result<Option<Fields>, Unexpected> {
        let [duration, kind, answered, ..] = texts;
        let forms = [
            (strict::duration(duration).is_some(), "a whole number of seconds"),
            (CallKind::named(kind).is_some(), "voice or sms"),
            (strict::boolean(answered).is_some(), BOOLEAN),
        ];
        match (0..).zip(forms).find(|&(index, (is_strict, _))| !is_strict && !Self::is_absent(index, texts[index])) {
            Some((index, (_, expected))) => Err((index, expected)),
            None => Self::default().read(texts.map(Value::text), Edition::Present),
        }
    }

    pub(crate) fn read(
        &self,
        values: [Value<'_>; Self::COUNT],
        edition: Edition,
    ) -> Result<Option<Fields>, Unexpected> {
        const KIND: &str = "voice or sms (name the values that mean a text with --sms-values)";
        let duration = |text: &[u8]| {
            let spelt_out = || Length::spelt_out(text).filter(|_| edition == Edition::Present);
            Length::counted(text, self.duration_unit).or_else(spelt_out)
        };
        let length = field(values[0], is_null, duration).ok_or((0, Length::EXPECTED))?;
        let is_no_kind = |text: &[u8]| is_null(text) && !self.means_sms(text);
        let given = GivenFields {
            duration: length.map(|length| length.seconds),
            kind: field(values[1], is_no_kind, |text| self.kind(text)).ok_or((1, KIND))?,
            // A call of under a second was answered, though it counts as none.
            answered: field(values[2], is_null, boolean).ok_or((2, BOOLEAN))?.or(length.map(|it| !it.is_zero)),
            imei: field(values[3], links::is_unknown, links::handset).ok_or((3, links::HANDSET))?,
            cell: field(values[4], links::is_unknown, links::cell).ok_or((4, links::CELL))?,
        };
        Ok(given.resolve())
    }

    /// The one that decides, among the names of a kind.
    pub(crate) fn name_of_kind<'a>(&self, mut names: impl Iterator<Item = &'a str> + Clone) -> Option<&'a str> {
        let kind = |name: &&str| self.kind(name.as_bytes());
        let of_text = names.clone().find(|name| kind(name) == Some(CallKind::Sms));
        of_text.or_else(|| names.find(|name| kind(name).is_some()))
    }

    fn kind(&self, text: &[u8]) -> Option<CallKind> {
        if self.sms_values.is_empty() {
            return CallKind::named(text);
        }
        Some(if self.means_sms(text) { CallKind::Sms } else { CallKind::Voice })
    }

    fn means_sms(&self, text: &[u8]) -> bool {
        self.sms_values.iter().any(|value| text.eq_ignore_ascii_case(value.trim().as_bytes()))
    }
}

/// `None` if the value cannot be read, and `Some(None)` if there is none.
#[inline]
pub(crate) fn field<T>(
    value: Value<'_>,
    is_absent: impl Fn(&[u8]) -> bool,
    read: impl Fn(&[u8]) -> Option<T>,
) -> Option<Option<T>> {
    match value {
        Value::Missing => Some(None),
        Value::Text(text) if is_absent(text) => Some(None),
        Value::Text(text) => read(without_zero_fraction(text)).map(Some),
        Value::Integer(number) => field(Value::Text(number.to_string().as_bytes()), is_absent, read),
        Value::Timestamp { .. } => None,
    }
}

pub(crate) fn boolean(text: &[u8]) -> Option<bool> {
    let word =
        || is_among(text, &["t", "y", "yes"]).then_some(true).or(is_among(text, &["f", "n", "no"]).then_some(false));
    strict::boolean(text).or_else(word)
}
